//! Each volume's cached state, and the pages of them all.

use std::mem;

use bytes::BytesMut;
use fencepost_core::{Change, Head, Lsn, Page, PageNo, VolumeName, Write, zero_page};
use quick_cache::{
    Lifecycle, OptionsBuilder, UnitWeighter, unsync::Cache, unsync::DefaultLifecycle,
};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// A smaller cache could not hold the pages of one read.
const PAGES_MIN: u64 = 512;
const VOLUMES_MAX: u64 = 1 << 16;
/// Pages noted as wanted. Those that others write while it is full are fetched when they are read.
const WANTED_MAX: usize = 4096;
/// The share of the cache for pages that were read again. A scan passes through the rest.
const HOT_SHARE: f64 = 0.75;
/// One part in this many of the budget is for [pages on their way](crate::Allowance).
const AHEAD_PARTS: u64 = 8;

/// A volume, with the number of its cluster.
pub type Key = (u64, VolumeName);

/// Pages are kept under this, and not under their volume's name. So a copy is dropped by giving the
/// volume a new one, and views that still use the old one stay right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CopyId(pub u64);

/// Some pages of a durable state. It only moves forward, along one history.
pub struct VolumeCopy {
    pub id: CopyId,
    pub state: Head,
    /// How many pages it has been given. Some may have been evicted since.
    pub pages_kept: u64,
    /// Pages that commits wrote and that it lacks, once somebody has asked for them.
    wanted: Option<Vec<PageNo>>,
    /// It has had every page before this one.
    whole_upto: PageNo,
    /// [`Copies::altered`] has all its changes after this LSN, unless that is in a later round.
    altered_after: Lsn,
    round: u64,
}

#[derive(Clone)]
pub struct Entry {
    pub content: Page,
    /// The page has had this content from this LSN up to its copy's.
    pub since: Lsn,
}

type Lru<K, V, L = DefaultLifecycle<K, V>> = Cache<K, V, UnitWeighter, FxBuildHasher, L>;

/// Hands an evicted page's memory to [`Copies::spare`].
#[derive(Default)]
struct Reuse;

impl Lifecycle<(CopyId, PageNo), Entry> for Reuse {
    type RequestState = Vec<Page>;

    fn before_evict(&self, spare: &mut Vec<Page>, _: &(CopyId, PageNo), entry: &mut Entry) {
        spare.push(mem::take(&mut entry.content));
    }
}

pub struct Copies {
    volumes: Lru<Key, VolumeCopy>,
    pages: Lru<(CopyId, PageNo), Entry, Reuse>,
    /// The memory of pages that have gone, for the next ones. An allocator would keep it for the
    /// thread that first asked for it, and many threads would take twice the budget.
    spare: Vec<Page>,
    last_id: u64,
    /// When pages last changed, cached or not. It lets a reader that the copy has left behind still
    /// add pages. It has at most an entry for each page of the budget, and then starts a new round.
    altered: FxHashMap<(CopyId, PageNo), Lsn>,
    round: u64,
    /// Pages on their way to readers, and how many the budget has room for.
    pub ahead: u64,
    pub ahead_max: u64,
}

impl Copies {
    pub fn new(pages: u64) -> Self {
        let (capacity, ahead_max) = split(pages);
        let (spare, last_id, altered, round, ahead) = Default::default();
        let (volumes, pages) = (lru(VOLUMES_MAX), lru(capacity));
        Self { volumes, pages, spare, last_id, altered, round, ahead, ahead_max }
    }

    pub fn resize(&mut self, pages: u64) {
        let (capacity, ahead_max) = split(pages);
        if capacity != self.capacity() {
            self.pages.set_capacity(capacity);
            self.spare.clear();
        }
        self.ahead_max = ahead_max;
    }

    /// The LSN since which the page is known to have had the content that it has in the copy.
    pub fn unchanged_since(&self, copy: &VolumeCopy, page: PageNo) -> Lsn {
        match copy.round == self.round {
            true => *self.altered.get(&(copy.id, page)).unwrap_or(&copy.altered_after),
            false => copy.state.lsn,
        }
    }

    pub fn capacity(&self) -> u64 {
        self.pages.capacity()
    }

    /// How many more pages fit without an eviction.
    pub fn room(&self) -> usize {
        (self.capacity() as usize).saturating_sub(self.pages.len())
    }

    pub fn get(&self, volume: &Key) -> Option<&VolumeCopy> {
        self.volumes.get(volume)
    }

    pub fn new_id(&mut self) -> CopyId {
        self.last_id += 1;
        CopyId(self.last_id)
    }

    /// Gives the volume an empty copy. The old one's pages are evicted in time.
    pub fn restart(&mut self, volume: &Key, state: Head) -> CopyId {
        let id = self.new_id();
        let (pages_kept, wanted, whole_upto) = Default::default();
        let (altered_after, round) = (state.lsn, self.round);
        let copy = VolumeCopy { id, state, pages_kept, wanted, whole_upto, altered_after, round };
        self.volumes.insert(volume.clone(), copy);
        id
    }

    pub fn has(&self, id: CopyId, page: PageNo) -> bool {
        self.pages.contains_key(&(id, page))
    }

    pub fn page(&self, id: CopyId, page: PageNo) -> Option<&Entry> {
        self.pages.get(&(id, page))
    }

    /// Keeps a page that belongs to no volume's copy.
    pub fn set_aside(&mut self, id: CopyId, page: PageNo, entry: Entry) {
        self.pages.insert_with_lifecycle((id, page), entry, &mut self.spare);
    }

    /// A page with these bytes, in spare memory if there is any.
    pub fn page_from(&mut self, content: &[u8]) -> Page {
        let spare = self.spare.pop().and_then(|page| page.try_into_mut().ok());
        let mut page = spare.unwrap_or_else(|| BytesMut::with_capacity(content.len()));
        page.clear();
        page.extend_from_slice(content);
        page.freeze()
    }

    pub fn discard(&mut self, id: CopyId, page: PageNo) {
        let entry = self.take(id, page);
        self.spare.extend(entry.map(|entry| entry.content));
    }

    pub fn take(&mut self, id: CopyId, page: PageNo) -> Option<Entry> {
        self.pages.remove(&(id, page)).map(|(_, entry)| entry)
    }

    /// Adds a page to the volume's copy.
    pub fn keep(&mut self, volume: &Key, page: PageNo, entry: Entry) {
        let Some(mut copy) = self.volumes.get_mut(volume) else { return };
        if let Some(mut kept) = self.pages.peek_mut(&(copy.id, page)) {
            kept.since = kept.since.min(entry.since);
            self.spare.push(entry.content);
            return;
        }
        self.pages.insert_with_lifecycle((copy.id, page), entry, &mut self.spare);
        copy.pages_kept += 1;
    }

    /// Moves the volume's copy on by its next changes, which must be durable.
    pub fn advance(&mut self, volume: &Key, changes: &[Change]) {
        let Some(mut copy) = self.volumes.get_mut(volume) else { return };
        for change in changes {
            let since = change.head.lsn;
            if copy.round != self.round {
                (copy.altered_after, copy.round) = (copy.state.lsn, self.round);
            }
            let written = change.writes.chunk_by(|one, next| one.page == next.page);
            for page in change.dropped.iter().chain(written.clone().map(|writes| writes[0].page)) {
                if self.altered.len() as u64 >= self.pages.capacity() {
                    self.altered.clear();
                    self.round += 1;
                    break;
                }
                self.altered.insert((copy.id, page), since);
            }
            for page in change.dropped.iter() {
                if self.pages.remove(&(copy.id, page)).is_some() {
                    copy.want(page);
                }
                copy.whole_upto = copy.whole_upto.min(page);
            }
            for writes in written {
                let page = writes[0].page;
                // Another writer's use of a page is no reason to keep it.
                if let Some(mut entry) = self.pages.peek_mut(&(copy.id, page)) {
                    let content = patched(mem::take(&mut entry.content), writes);
                    *entry = Entry { content, since };
                } else if writes[0].is_whole() || page >= copy.state.page_count {
                    let content = patched(zero_page(), writes);
                    self.pages.insert((copy.id, page), Entry { content, since });
                    copy.pages_kept += 1;
                } else {
                    copy.want(page);
                }
            }
            copy.state = change.head;
        }
        drop(copy);
        // The pages that came whole took new memory.
        self.spare.truncate(self.room() + 1);
    }

    pub fn wanted(&mut self, volume: &Key, limit: usize, whole: bool) -> Vec<PageNo> {
        // With no room to spare, each batch would evict an earlier one.
        let room = self.room();
        let Some(mut copy) = self.volumes.get_mut(volume) else { return Vec::new() };
        let (id, end) = (copy.id, copy.state.page_count);
        let lacks = |page: &PageNo| *page < end && !self.pages.contains_key(&(id, *page));
        let noted = copy.wanted.get_or_insert_default();
        noted.sort_unstable();
        noted.dedup();
        noted.retain(lacks);
        let mut wanted = noted.split_off(noted.len().saturating_sub(limit));
        if whole && u64::from(end) < self.pages.capacity() && room > limit {
            copy.whole_upto = (copy.whole_upto..end).find(lacks).unwrap_or(end);
            let rest = (copy.whole_upto..end).filter(lacks);
            wanted.extend(rest.take(limit - wanted.len()));
            wanted.sort_unstable();
            wanted.dedup();
        }
        wanted
    }
}

impl VolumeCopy {
    fn want(&mut self, page: PageNo) {
        if let Some(wanted) = self.wanted.as_mut().filter(|wanted| wanted.len() < WANTED_MAX) {
            wanted.push(page);
        }
    }
}

/// Changes the page in place, unless somebody else holds it too.
pub fn patched(page: Page, writes: &[Write]) -> Page {
    let mut page = BytesMut::from(page);
    writes.iter().for_each(|write| write.apply(&mut page));
    page.freeze()
}

/// A budget's pages for the cache itself, and for those on their way.
fn split(pages: u64) -> (u64, u64) {
    let ahead = pages / AHEAD_PARTS;
    ((pages - ahead).max(PAGES_MIN), ahead)
}

fn lru<K: Eq + std::hash::Hash, V, L: Lifecycle<K, V> + Default>(capacity: u64) -> Lru<K, V, L> {
    let mut options = OptionsBuilder::new();
    let options = options.weight_capacity(capacity).hot_allocation(HOT_SHARE).build();
    let options = options.expect("the capacity is given");
    Cache::with_options(options, UnitWeighter, FxBuildHasher, <_>::default())
}
