//! Turns commits' shifts back into bytes, for feeds of changes, whose readers may lack the pages.
//!
//! A feed that is behind would read the same leaves of an index from the bucket again and again. So
//! each run of commits leaves the starts of its pages for the next. A start is enough, since a shift
//! moves bytes only towards the page's end.

use std::collections::BTreeMap;
use std::{iter::Peekable, sync::Arc};

use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{Commit, Error, Head, Lsn, PAGE_BYTES, PageNo, Result, VolumeName, Write};
use fencepost_service::At;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use rustc_hash::FxHashMap;

use super::feed::{Content, Part};
use super::{Caller, detached, rows::is_old};

/// Of a run's writes, once those are plain.
const RUN_BYTES: usize = 4 << 20;
const READS_AT_ONCE: usize = 8;
/// What is kept of a page that a commit makes. That covers the pointers of 500 cells.
const NEW_PAGE_BYTES: usize = 1 << 10;
/// What a page's start counts as beside its bytes.
const ENTRY_BYTES: usize = 64;

/// The pages that runs have left, by the LSN of the commit that would need them next.
pub struct ShiftedPages(Mutex<Cache<(VolumeName, Lsn), Starts, ByBytes>>);

/// The first bytes of some pages in one state.
#[derive(Default)]
struct Starts {
    state: Head,
    pages: FxHashMap<PageNo, Box<[u8]>>,
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

/// Consecutive commits of a volume, whose shifts need one read of the state before the first.
#[derive(Default)]
pub struct ShiftedRun {
    commits: Vec<Arc<Commit>>,
    /// Where the last shift in each page ends.
    ends: BTreeMap<PageNo, usize>,
    plain_bytes: usize,
}

impl ShiftedPages {
    pub fn new(bytes: usize) -> Self {
        Self(Cache::with_weighter(bytes as u64, ByBytes).into())
    }
}

impl<K> Weighter<K, Starts> for ByBytes {
    fn weight(&self, _: &K, starts: &Starts) -> u64 {
        (size_of::<Starts>() + ENTRY_BYTES + starts.bytes) as u64
    }
}

impl Starts {
    fn insert(&mut self, page: PageNo, start: &[u8]) {
        let replaced = self.pages.insert(page, start.into());
        self.bytes += ENTRY_BYTES + start.len();
        self.bytes -= replaced.map_or(0, |start| ENTRY_BYTES + start.len());
    }

    /// Applies the next commit, and gives its plain writes.
    fn advance(&mut self, commit: &Commit) -> Vec<Write> {
        if !commit.cut().is_empty() {
            let cut = self.pages.iter_mut().filter(|(page, _)| commit.cut().contains(page));
            cut.for_each(|(_, start)| start.fill(0));
        }
        // Past its start, each is right only where the commit has written.
        let mut shifted = BTreeMap::new();
        for (page, patches) in commit.changes.inline().by_page() {
            if commit.grown().contains(&page) && !self.pages.contains_key(&page) {
                self.insert(page, &[0; NEW_PAGE_BYTES]);
            }
            let Some(start) = self.pages.get_mut(&page) else { continue };
            let (mut image, kept) = (vec![0; PAGE_BYTES], ..start.len());
            image[kept].copy_from_slice(start);
            patches.clone().for_each(|patch| patch.apply(&mut image));
            start.copy_from_slice(&image[kept]);
            shifted.extend(patches.has_shifts().then_some((page, image)));
        }
        self.state = commit.head;
        commit.unshifted(|page| &shifted[&page])
    }
}

impl ShiftedRun {
    /// Takes the next run, if the next commit carries its writes.
    pub fn take(commits: &mut Peekable<impl Iterator<Item = Arc<Commit>>>) -> Option<Self> {
        let mut run = Self::default();
        while run.plain_bytes < RUN_BYTES
            && let Some(commit) = commits.next_if(|commit| commit.changes.uncarried().is_none())
        {
            for shift in commit.changes.inline().filter(|patch| patch.is_shift()) {
                let end = run.ends.entry(shift.page).or_default();
                *end = shift.span().end.max(*end);
            }
            run.plain_bytes += commit.changes.inline().span_bytes();
            run.commits.push(commit);
        }
        (!run.commits.is_empty()).then_some(run)
    }

    /// Roughly the memory that it holds once it is loaded.
    pub fn weight_bytes(&self) -> usize {
        self.plain_bytes
    }

    /// A part for each commit.
    pub async fn load(self, caller: Caller, volume: VolumeName) -> Result<Vec<Part>> {
        let (left, first) = (&caller.node().shifted_pages.0, self.commits[0].clone());
        let found = left.lock().remove(&(volume.clone(), first.lsn())).map(|(_, starts)| starts);
        let mut starts = found.filter(|it| first.follows(&it.state)).unwrap_or_default();
        let lacks = |(page, end): &(PageNo, usize)| {
            starts.pages.get(page).is_none_or(|start| start.len() < *end)
        };
        let lacking = Vec::from_iter(self.ends.into_iter().filter(lacks));
        let reads =
            Vec::from_iter(lacking.chunks(READ_PAGES_MAX).map(|ends| {
                read_starts(caller.clone(), volume.clone(), first.clone(), ends.to_vec())
            }));
        let at_once = if caller.client().check_room().is_ok() { READS_AT_ONCE } else { 1 };
        let mut reads = stream::iter(reads).map(detached).buffer_unordered(at_once).boxed();
        while let Some(read) = reads.try_next().await? {
            read.iter().for_each(|(page, start)| starts.insert(*page, start));
        }
        let is_behind = self.commits.last().is_some_and(|last| is_old(last));
        let mut parts = Vec::with_capacity(self.commits.len());
        for commit in self.commits {
            tokio::task::consume_budget().await;
            let content = Content::Writes(starts.advance(&commit));
            parts.push(Part { volume: volume.clone(), commit, content, rows: None, more: false });
        }
        if is_behind {
            left.lock().insert((volume, starts.state.lsn.next()), starts);
        }
        Ok(parts)
    }
}

/// Some pages before a commit, each up to twice its end, as its array of pointers will grow.
async fn read_starts(
    caller: Caller,
    volume: VolumeName,
    commit: Arc<Commit>,
    ends: Vec<(PageNo, usize)>,
) -> Result<Vec<(PageNo, Vec<u8>)>> {
    let pages = ends.iter().map(|(page, _)| *page);
    let existing = Vec::from_iter(pages.take_while(|page| *page < commit.page_count_before));
    let mut images = Vec::new();
    if !existing.is_empty() {
        let before = At::Lsn(commit.lsn().previous());
        let (state, found) = caller.service().read(&volume, before, &existing).await?;
        if !commit.follows(&state) {
            let why = "the bucket was put back from a copy during this read; try again";
            return Err(Error::Unavailable(why.into()));
        }
        images = found;
    }
    images.resize(ends.len(), fencepost_core::zero_page());
    let starts = ends.into_iter().zip(images);
    Ok(starts.map(|((page, end), image)| (page, image[..PAGE_BYTES.min(2 * end)].into())).collect())
}
