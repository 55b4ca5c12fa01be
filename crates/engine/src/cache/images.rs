//! One volume's pages in memory.
//!
//! Images are kept at the head, where most reads are. Each recent commit keeps the bytes that it
//! replaced, so a read a little behind the head undoes the later commits on a copy.
//!
//! Eviction follows S3-FIFO. A new image waits in the *probation* queue, and leaves memory from
//! there unless it was used again. So a scan or a bulk load pushes out only its own pages.

use std::{collections::VecDeque, hint::black_box, mem, ops::BitXor, sync::Arc};

use bytes::BytesMut;
use fencepost_core::{
    Commit, Head, Lsn, PAGE_BYTES, Page, PageNo, Patch, Stretch, Timestamp, WriteRun, zero_page,
};
use rustc_hash::FxHashMap;

use super::budget::{Budget, Charge};
use super::{by_page, is_sweeping, sweeps};

/// An image's memory, with its reference count and its share of the map and the queues.
pub const IMAGE_BYTES: usize = PAGE_BYTES + 128;
/// The uses that end an image's probation. The transaction that fetched it accounts for one.
const PROMOTING_USES: u8 = 2;
/// The most rounds of the main queue that an image lasts without a use.
const USES_MAX: u8 = 3;
/// Work on a state walks the commits since, and the volume's writers wait for it. So a state that is
/// further behind than this is left to the bucket, unless its undos have been kept for a reader.
const WALK_COMMITS_MAX: u64 = 1024;

/// Where an image waits for eviction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Queue {
    Probation,
    Main,
}

struct Image {
    /// Readers share it, so a commit changes it in place only when none has it.
    content: Page,
    /// No commit after this one has changed the page.
    changed: Lsn,
    uses: u8,
}

impl Image {
    fn touch(&mut self) {
        self.uses = USES_MAX.min(self.uses + 1);
    }

    /// Whether it was used enough to stay, now that it is first in that queue.
    fn stays(&self, queue: Queue) -> bool {
        self.uses >= if queue == Queue::Probation { PROMOTING_USES } else { 1 }
    }
}

/// What one commit replaced. For each of its writes there is a byte that says whether the page was
/// cached, and then room for the old bytes.
struct Undo {
    time: Timestamp,
    replaced: Vec<u8>,
}

/// Pages as of the end of the window that each method is given.
pub struct Images {
    charge: Charge,
    pages: FxHashMap<PageNo, Image>,
    /// By [`Queue`], oldest first.
    queues: [VecDeque<PageNo>; 2],
    /// One for each of the window's last commits.
    undos: VecDeque<Undo>,
}

impl Images {
    pub fn new(budget: Arc<Budget>) -> Self {
        let (pages, queues, undos) = Default::default();
        Self { charge: Charge::new(budget), pages, queues, undos }
    }

    pub fn has(&self, page: PageNo) -> bool {
        self.pages.contains_key(&page)
    }

    pub fn has_only(&self, page: PageNo) -> bool {
        self.pages.len() == 1 && self.has(page)
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The numbers of its pages, in no order.
    pub fn numbers(&self) -> impl Iterator<Item = PageNo> {
        self.pages.keys().copied()
    }

    /// The page at the head.
    pub fn get(&self, page: PageNo) -> Option<Page> {
        Some(self.pages.get(&page)?.content.clone())
    }

    /// Whether the state `at` is near enough to the head for its pages to be rebuilt, or admitted.
    pub fn reaches(&self, window: &Stretch, at: Lsn) -> bool {
        let behind = window.end().lsn.since(at);
        at >= window.start() && behind <= WALK_COMMITS_MAX.max(self.undos.len() as u64)
    }

    /// The state at `at`, if admitting all of its pages would give all of the head's. Else the head.
    pub fn admissible(&self, window: &Stretch, at: Lsn) -> Head {
        let is_patch = |commit: &Arc<Commit>| !is_sweeping(commit) && commit.grown().is_empty();
        let will_do =
            self.reaches(window, at) && window.between(at, window.end().lsn).all(is_patch);
        window.state_at(at).filter(|_| will_do).unwrap_or(window.end())
    }

    pub fn queued(&self, queue: Queue) -> usize {
        self.queues[queue as usize].len()
    }

    /// Applies the commit that the window gets next. With `adopt`, pages that need no earlier
    /// content are cached.
    pub fn advance(&mut self, commit: &Commit, adopt: bool) {
        if self.pages.is_empty() && !adopt {
            return self.undos.clear();
        }
        if is_sweeping(commit) {
            self.pages.retain(|page, _| !sweeps(commit, *page));
            self.queues.iter_mut().for_each(|queue| queue.retain(|page| !sweeps(commit, *page)));
            self.settle();
        }
        let bytes = undo_bytes(&commit.changes.inline());
        let mut undo = Undo { time: commit.head.time, replaced: vec![0; bytes] };
        apply(commit, &mut self.pages, Some(&mut undo), Image::touch);
        self.undos.push_back(undo);
        for (page, writes) in by_page(commit).filter(|_| adopt) {
            if (writes.clone().all(Patch::is_whole) || commit.grown().contains(&page))
                && !self.has(page)
            {
                let mut content = zero_page();
                edit(&mut content, |bytes| writes.for_each(|write| write.apply(bytes)));
                self.insert(page, Image { content, changed: commit.lsn(), uses: 0 });
            }
        }
    }

    /// Gives up undoing the oldest commits, for as long as `is_old` says so of their time and of
    /// the number that can be undone.
    pub fn forget_undos(&mut self, is_old: impl Fn(Timestamp, u64) -> bool) {
        while self.undos.front().is_some_and(|undo| is_old(undo.time, self.undos.len() as u64)) {
            self.undos.pop_front();
        }
    }

    /// The pages as of `at`, which is not after the window. `None` for those that need fetching.
    /// With `is_use`, the read helps them to stay in memory.
    pub fn read(
        &mut self,
        window: &Stretch,
        at: Lsn,
        pages: &[PageNo],
        is_use: bool,
    ) -> Vec<Option<Page>> {
        // The pages that have changed since, each with its place in the answer.
        let mut changed = Vec::new();
        let look_up = |(place, page): (usize, &PageNo)| {
            let image = self.pages.get_mut(page)?;
            changed.extend((image.changed > at).then_some((*page, place)));
            is_use.then(|| image.touch());
            Some(image.content.clone())
        };
        let mut found: Vec<_> = pages.iter().enumerate().map(look_up).collect();
        if !self.reaches(window, at) {
            changed.iter().for_each(|(_, place)| found[*place] = None);
        } else if !changed.is_empty() {
            changed.sort_unstable();
            self.undo(window, at, &changed, &mut found);
        }
        found
    }

    fn undo(
        &self,
        window: &Stretch,
        at: Lsn,
        changed: &[(PageNo, usize)],
        found: &mut [Option<Page>],
    ) {
        let mut undos = self.undos.iter().rev();
        for commit in window.between(at, window.end().lsn).rev() {
            if is_sweeping(commit) {
                let swept = changed.iter().filter(|(page, _)| sweeps(commit, *page));
                swept.for_each(|(_, place)| found[*place] = None);
            }
            let mut rest = undos.next().map_or(&[][..], |undo| &undo.replaced);
            for (page, writes) in by_page(commit) {
                let bytes = undo_bytes(&writes);
                let replaced = rest.split_off(..bytes).filter(|replaced| replaced[0] != 0);
                let first = changed.partition_point(|(other, _)| *other < page);
                for (_, place) in changed[first..].iter().take_while(|(other, _)| *other == page) {
                    let (Some(content), Some(mut replaced)) = (&mut found[*place], replaced) else {
                        found[*place] = None;
                        continue;
                    };
                    edit(content, |bytes| {
                        for write in writes.clone() {
                            let (old, later) = replaced[1..].split_at(write.span().len());
                            bytes[write.span()].copy_from_slice(old);
                            replaced = later;
                        }
                    });
                }
            }
        }
    }

    /// Caches pages that were fetched as of `at`, which the window covers. Each must have a buffer
    /// of its own.
    pub fn admit(&mut self, window: &Stretch, at: Lsn, pages: Vec<(PageNo, Page)>) {
        let order: Vec<_> = pages.iter().map(|(page, _)| *page).collect();
        // The disk's index has room for every page up to the highest that it is given.
        let end = window.state_at(at).map_or(0, |state| state.page_count);
        let new = pages.into_iter().filter(|(page, _)| *page < end && !self.has(*page));
        let image = |(page, content)| (page, Image { content, changed: at, uses: 0 });
        let mut fetched: FxHashMap<_, _> = new.map(image).collect();
        if fetched.is_empty() {
            return;
        }
        for commit in window.between(at, window.end().lsn) {
            if is_sweeping(commit) {
                fetched.retain(|page, _| !sweeps(commit, *page));
            }
            let later = window.end().lsn.since(commit.lsn()) as usize;
            let undo = self.undos.len().checked_sub(later + 1).map(|place| &mut self.undos[place]);
            apply(commit, &mut fetched, undo, |_| {});
        }
        for (page, image) in order.iter().filter_map(|page| fetched.remove_entry(page)) {
            self.insert(page, image);
        }
    }

    /// Takes in the pages of `other`, which has reached the same head.
    pub fn absorb(&mut self, mut other: Self) {
        if other.pages.len() > self.pages.len() {
            mem::swap(&mut self.pages, &mut other.pages);
            mem::swap(&mut self.queues, &mut other.queues);
        }
        other.charge.set(0, 0);
        self.settle();
        other.pages.drain().for_each(|(page, image)| self.insert(page, image));
    }

    /// What [`Images::evict`] would give up now.
    pub fn leaving(&self, queue: Queue, count: usize) -> Vec<(PageNo, Page)> {
        let first = self.queues[queue as usize].iter().take(count).map(|n| (*n, &self.pages[n]));
        let leaving = first.filter(|(_, image)| !image.stays(queue));
        leaving.map(|(page, image)| (page, image.content.clone())).collect()
    }

    /// Looks at the first `count` images of a queue, and gives up those that were not used enough.
    pub fn evict(&mut self, queue: Queue, count: usize) -> Vec<(PageNo, Page)> {
        let mut evicted = Vec::new();
        for _ in 0..count {
            let Some(page) = self.queues[queue as usize].pop_front() else { break };
            let image = self.pages.get_mut(&page).expect("a queued page has an image");
            if image.stays(queue) {
                image.uses -= 1;
                self.queues[Queue::Main as usize].push_back(page);
            } else {
                evicted.extend(self.pages.remove(&page).map(|image| (page, image.content)));
            }
        }
        self.settle();
        evicted
    }

    fn insert(&mut self, page: PageNo, image: Image) {
        let budget = &self.charge.budget;
        if budget.used_bytes() + IMAGE_BYTES <= budget.limit_bytes && !self.has(page) {
            self.pages.insert(page, image);
            self.queues[Queue::Probation as usize].push_back(page);
            self.charge.set(self.pages.len() * IMAGE_BYTES, 0);
        }
    }

    /// Gives back the memory of images that have gone.
    fn settle(&mut self) {
        if self.pages.capacity() > 4 * self.pages.len() {
            self.pages.shrink_to_fit();
            self.queues.iter_mut().for_each(VecDeque::shrink_to_fit);
        }
        self.charge.set(self.pages.len() * IMAGE_BYTES, 0);
    }
}

/// Applies a commit's writes to those of its pages that are among `images`, and notes in `undo`
/// what they replace.
fn apply(
    commit: &Commit,
    images: &mut FxHashMap<PageNo, Image>,
    undo: Option<&mut Undo>,
    on_change: impl Fn(&mut Image),
) {
    // The pages have left the CPU's cache. These reads miss side by side, and the edits would in turn.
    let old_byte = |write: Patch| Some(images.get(&write.page)?.content[write.span().start]);
    black_box(commit.changes.inline().filter_map(old_byte).fold(0, BitXor::bitxor));
    let mut rest = undo.map_or(&mut [][..], |undo| &mut undo.replaced);
    for (page, writes) in by_page(commit) {
        let bytes = undo_bytes(&writes);
        let mut replaced = rest.split_off_mut(..bytes).unwrap_or_default();
        let Some(image) = images.get_mut(&page) else { continue };
        image.changed = commit.lsn();
        on_change(image);
        edit(&mut image.content, |bytes| {
            for write in writes {
                if let Some([is_known, old @ ..]) = replaced.split_off_mut(..1 + write.span().len())
                {
                    *is_known = 1;
                    old.copy_from_slice(&bytes[write.span()]);
                }
                write.apply(bytes);
            }
        });
    }
}

/// The room that some writes take in an [`Undo`].
fn undo_bytes(writes: &WriteRun) -> usize {
    writes.len() + writes.span_bytes()
}

/// Changes a page in place, or a copy of it if it is shared.
pub fn edit(page: &mut Page, change: impl FnOnce(&mut [u8])) {
    let mut bytes = BytesMut::from(mem::take(page));
    change(&mut bytes);
    *page = bytes.freeze();
}
