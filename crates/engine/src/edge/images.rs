//! One volume's cached pages.
//!
//! Images are kept at the head, where most reads are. Each recent commit keeps the bytes that it
//! replaced, so a read a little behind the head undoes the later commits on a copy.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::BytesMut;
use fencepost_core::{Commit, Lsn, PAGE_BYTES, Page, PageNo, Stretch, Timestamp, Write};
use rustc_hash::FxHashMap;

/// An image's memory, with its share of the map.
const IMAGE_BYTES: usize = PAGE_BYTES + 48;

/// The memory for images that all of a node's volumes share.
pub struct Budget {
    pub limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: AtomicUsize::new(0) }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// The share that is in use.
    pub fn fill(&self) -> f64 {
        self.used_bytes() as f64 / self.limit_bytes.max(1) as f64
    }
}

/// What one commit replaced. For each of its writes there is a 0 if the page was not cached, or a 1
/// and the old bytes.
struct Undo {
    time: Timestamp,
    replaced: Vec<u8>,
}

impl Undo {
    /// The old bytes under each of its commit's writes.
    fn parts<'a>(&'a self, writes: &'a [Write]) -> impl Iterator<Item = Option<&'a [u8]>> {
        let mut rest = &self.replaced[..];
        writes.iter().map(move |write| match rest.split_off_first()? {
            0 => None,
            _ => rest.split_off(..write.data.len()),
        })
    }
}

/// Pages as of the end of the window that each method is given.
pub struct Images {
    budget: Arc<Budget>,
    pages: FxHashMap<PageNo, Box<[u8]>>,
    /// One for each of the window's last commits.
    undos: VecDeque<Undo>,
}

impl Images {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, pages: FxHashMap::default(), undos: VecDeque::new() }
    }

    pub fn has(&self, page: PageNo) -> bool {
        self.pages.contains_key(&page)
    }

    /// Forgets everything, for a window that starts anew.
    pub fn restart(&mut self) {
        self.shed(usize::MAX);
        self.undos.clear();
    }

    /// Drops pages worth about `bytes`, or all there are.
    pub fn shed(&mut self, bytes: usize) {
        let mut count = bytes.div_ceil(IMAGE_BYTES);
        self.retain(|_| {
            let keep = count == 0;
            count = count.saturating_sub(1);
            keep
        });
        self.pages.shrink_to_fit();
    }

    /// Applies the commit that the window gets next. With `adopt`, pages written whole are cached.
    pub fn advance(&mut self, commit: &Commit, adopt: bool) {
        if self.pages.is_empty() && !adopt {
            return self.undos.clear();
        }
        let bytes = commit.changes.inline().iter().map(|write| 1 + write.data.len());
        let mut replaced = Vec::with_capacity(bytes.sum());
        self.sweep(commit);
        for write in commit.changes.inline() {
            let image = self.pages.get_mut(&write.page);
            replaced.push(image.is_some().into());
            match image {
                Some(image) => {
                    replaced.extend_from_slice(&image[write.span()]);
                    write.apply(image);
                }
                None if adopt && write.is_whole() => self.insert(write.page, &write.data),
                None => {}
            }
        }
        self.undos.push_back(Undo { time: commit.head.time, replaced });
    }

    /// Gives up undoing the oldest commits, for as long as `is_old` says so of their time and of
    /// the number that can be undone.
    pub fn forget_undos(&mut self, is_old: impl Fn(Timestamp, u64) -> bool) {
        while self.undos.front().is_some_and(|undo| is_old(undo.time, self.undos.len() as u64)) {
            self.undos.pop_front();
        }
    }

    /// The pages as of `at`, which the window covers. `None` for those that need fetching.
    pub fn read(&self, window: &Stretch, at: Lsn, pages: &[PageNo]) -> Vec<Option<Page>> {
        let mut buffer = BytesMut::with_capacity(pages.len() * PAGE_BYTES);
        // Looked up first, so that the waits for memory overlap.
        let mut images: Vec<_> = pages.iter().map(|page| self.pages.get(page)).collect();
        for image in &images {
            buffer.extend_from_slice(image.map_or(&[0; PAGE_BYTES], |image| image));
        }
        let later = window.between(at, window.end().lsn).rev();
        let mut places = Vec::new();
        if at < window.end().lsn {
            places.extend(pages.iter().copied().zip(0usize..));
            places.sort_unstable();
        }
        let mut undos = self.undos.iter().rev();
        for commit in later {
            if is_sweeping(commit) {
                let swept = places.iter().filter(|(page, _)| sweeps(commit, *page));
                swept.for_each(|(_, place)| images[*place] = None);
            }
            let writes = commit.changes.inline();
            let mut parts = undos.next().map(|undo| undo.parts(writes));
            for write in writes {
                let old = parts.as_mut().and_then(Iterator::next).flatten();
                let first = places.partition_point(|(page, _)| *page < write.page);
                for (_, place) in places[first..].iter().take_while(|(page, _)| *page == write.page)
                {
                    match old {
                        Some(old) => {
                            buffer[place * PAGE_BYTES..][write.span()].copy_from_slice(old)
                        }
                        None => images[*place] = None,
                    }
                }
            }
        }
        let mut buffer = buffer.freeze();
        images
            .iter()
            .map(|image| Some(buffer.split_to(PAGE_BYTES)).filter(|_| image.is_some()))
            .collect()
    }

    /// Caches pages that were fetched as of `at`, which the window covers.
    pub fn admit(&mut self, window: &Stretch, at: Lsn, pages: &[PageNo], contents: &[Page]) {
        let mut fetched = Self::new(self.budget.clone());
        for (page, content) in pages.iter().zip(contents).filter(|(page, _)| !self.has(**page)) {
            fetched.insert(*page, content);
        }
        for commit in window.between(at, window.end().lsn) {
            fetched.sweep(commit);
            for write in commit.changes.inline() {
                fetched.pages.entry(write.page).and_modify(|image| write.apply(image));
            }
        }
        self.pages.extend(fetched.pages.drain());
    }

    /// Drops the pages that the commit changes other than by writes that it carries.
    fn sweep(&mut self, commit: &Commit) {
        if is_sweeping(commit) {
            self.retain(|page| !sweeps(commit, page));
        }
    }

    fn insert(&mut self, page: PageNo, content: &[u8]) {
        if self.budget.used_bytes() + IMAGE_BYTES <= self.budget.limit_bytes
            && self.pages.insert(page, content.into()).is_none()
        {
            self.budget.used_bytes.fetch_add(IMAGE_BYTES, Relaxed);
        }
    }

    fn retain(&mut self, mut keep: impl FnMut(PageNo) -> bool) {
        let before = self.pages.len();
        self.pages.retain(|page, _| keep(*page));
        self.budget.used_bytes.fetch_sub((before - self.pages.len()) * IMAGE_BYTES, Relaxed);
    }
}

impl Drop for Images {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.pages.len() * IMAGE_BYTES, Relaxed);
    }
}

fn is_sweeping(commit: &Commit) -> bool {
    commit.changes.bulk().is_some() || !commit.cut().is_empty()
}

fn sweeps(commit: &Commit, page: PageNo) -> bool {
    commit.cut().contains(&page)
        || commit.changes.bulk().is_some_and(|bulk| bulk.pages.contains(page))
}

#[cfg(test)]
mod tests {
    use fencepost_core::{Bulk, Changes, CommitId, Proposal, Resize, zero_page};
    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

    use super::*;

    const PAGES: [PageNo; 6] = [3, 0, 4, 1, 2, 0];

    #[derive(Clone, Debug)]
    enum Step {
        /// For each page written, whether it is written whole.
        Write(std::collections::BTreeMap<PageNo, bool>),
        Upload(PageNo),
        Resize(u32),
        Admit(Index, PageNo),
        Adopt(bool),
        ForgetUndos(u64),
        Forget(Index),
        Shed,
    }

    fn steps() -> impl Strategy<Value = Step> {
        prop_oneof![
            6 => prop::collection::btree_map(0..5u32, any::<bool>(), 0..3).prop_map(Step::Write),
            1 => (0..5u32).prop_map(Step::Upload),
            1 => (0..6u32).prop_map(Step::Resize),
            5 => (any::<Index>(), 0..5u32).prop_map(|(at, page)| Step::Admit(at, page)),
            1 => any::<bool>().prop_map(Step::Adopt),
            1 => (0..4u64).prop_map(Step::ForgetUndos),
            1 => any::<Index>().prop_map(Step::Forget),
            1 => Just(Step::Shed),
        ]
    }

    /// A window, and every page at every LSN.
    struct Volume {
        window: Stretch,
        states: Vec<Vec<Page>>,
        images: Images,
        adopts: bool,
    }

    impl Volume {
        fn pick(&self, at: Index) -> Lsn {
            let start = self.window.start().0 as usize;
            Lsn((start + at.index(self.states.len() - start)) as u64)
        }

        fn commit(&mut self, pages: &[(PageNo, bool)], is_uploaded: bool, resize: Resize) {
            let (filler, mut state) =
                (self.states.len() as u8, self.states.last().unwrap().clone());
            let patch = |page, offset| Write { page, offset, data: vec![filler; 3].into() };
            let writes = pages.iter().flat_map(|&(page, is_whole)| match is_whole {
                true => vec![Write::whole(page, vec![filler; PAGE_BYTES].into())],
                false => vec![patch(page, filler.into()), patch(page, 4000)],
            });
            let mut changes = Changes::Inline(writes.collect());
            for write in changes.inline() {
                let mut page = state[write.page as usize].to_vec();
                write.apply(&mut page);
                state[write.page as usize] = page.into();
            }
            if is_uploaded {
                let (pages, content, layout) = (changes.pages(), changes.content(), Page::new());
                let bulk = Bulk { tenure: Default::default(), nonce: 0, pages, content, layout };
                changes = Changes::Bulk(Box::new(bulk));
            }
            let proposal = Proposal {
                volume: "shop".parse().unwrap(),
                id: CommitId::from_random(0),
                base: self.window.end().lsn.into(),
                reads: None,
                changes,
                resize,
                note: String::new(),
            };
            let commit = proposal.into_commit(&self.window.end(), Timestamp(0));
            state[commit.head.page_count as usize..].fill(zero_page());
            self.images.advance(&commit, self.adopts);
            self.window.push(Arc::new(commit));
            self.states.push(state);
        }
    }

    #[test]
    fn a_page_stays_readable_at_the_lsns_before_its_last_changes() {
        let images = Images::new(Arc::new(Budget::new(usize::MAX)));
        let states = vec![vec![zero_page(); 5]];
        let mut volume = Volume { window: Stretch::default(), states, images, adopts: true };
        for is_whole in [true, false, true, false] {
            volume.commit(&[(2, is_whole)], false, Resize::Fit);
        }
        volume.images.forget_undos(|_, count| count > 2);
        let read = |at| volume.images.read(&volume.window, Lsn(at), &[2]).remove(0);
        assert_eq!(read(1), None);
        assert!((2..=4).all(|at| read(at).as_ref() == Some(&volume.states[at as usize][2])));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 500,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_cached_page_is_right_at_every_lsn_of_the_window(
            steps in prop::collection::vec(steps(), 0..50),
            room in prop::sample::select(&[2, 100][..]),
        ) {
            let budget = Arc::new(Budget::new(room * IMAGE_BYTES));
            let (images, states) = (Images::new(budget.clone()), vec![vec![zero_page(); 5]]);
            let mut volume = Volume { window: Stretch::default(), states, images, adopts: true };
            for step in steps {
                match step {
                    Step::Write(pages) => {
                        let before = volume.window.end().lsn;
                        let cached: Vec<_> = (0..5).filter(|page| volume.images.has(*page)).collect();
                        volume.commit(&Vec::from_iter(pages), false, Resize::Fit);
                        prop_assert!(volume.images.read(&volume.window, before, &cached).iter().all(Option::is_some));
                    }
                    Step::Upload(page) => volume.commit(&[(page, false)], true, Resize::Fit),
                    Step::Resize(size) => volume.commit(&[], false, Resize::To(size)),
                    Step::Admit(at, page) => {
                        let at = volume.pick(at);
                        let content = volume.states[at.0 as usize][page as usize].clone();
                        volume.images.admit(&volume.window, at, &[page], &[content]);
                        let head = volume.window.end().lsn;
                        if room > PAGES.len() && !volume.window.between(at, head).any(|c| sweeps(c, page)) {
                            prop_assert!(volume.images.read(&volume.window, head, &[page])[0].is_some());
                            let only = [page].into_iter().collect();
                            let is_unchanged = !volume.window.between(at, head).any(|c| c.alters(&only));
                            prop_assert!(!is_unchanged || volume.images.read(&volume.window, at, &[page])[0].is_some());
                        }
                    }
                    Step::Adopt(adopts) => volume.adopts = adopts,
                    Step::ForgetUndos(kept) => volume.images.forget_undos(|_, count| count > kept),
                    Step::Forget(at) => volume.window.forget_through(volume.pick(at)),
                    Step::Shed => volume.images.shed(1),
                }
                let images = &volume.images;
                for (at, state) in (0..).zip(&volume.states).skip(volume.window.start().0 as usize) {
                    for (page, found) in PAGES.iter().zip(images.read(&volume.window, Lsn(at), &PAGES)) {
                        let is_right = found.is_none_or(|found| found == state[*page as usize]);
                        prop_assert!(is_right, "page {page} at LSN {at}");
                    }
                }
                prop_assert_eq!(budget.used_bytes(), images.pages.len() * IMAGE_BYTES);
                prop_assert!(budget.used_bytes() <= budget.limit_bytes);
            }
            drop(volume);
            prop_assert_eq!(budget.used_bytes(), 0);
        }
    }
}
