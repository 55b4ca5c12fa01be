//! Each volume's cached state, and the pages of them all.

use std::mem;

use bytes::BytesMut;
use fencepost_core::{Change, Head, Lsn, Page, PageNo, VolumeName, Write, zero_page};
use quick_cache::{OptionsBuilder, UnitWeighter, unsync::Cache};
use rustc_hash::FxBuildHasher;

/// A smaller cache could not hold the pages of one read.
const PAGES_MIN: u64 = 512;
const VOLUMES_MAX: u64 = 1 << 16;
/// Pages noted as wanted. Those that others write while it is full are fetched when they are read.
const WANTED_MAX: usize = 4096;
/// The share of the cache for pages that were read again. A scan passes through the rest.
const HOT_SHARE: f64 = 0.75;

/// Pages are kept under this, and not under their volume's name. So a copy is dropped by giving the
/// volume a new one, and views that still use the old one stay right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CopyId(u64);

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
}

#[derive(Clone)]
pub struct Entry {
    pub content: Page,
    /// The page has had this content from this LSN up to its copy's.
    pub since: Lsn,
}

type Lru<K, V> = Cache<K, V, UnitWeighter, FxBuildHasher>;

pub struct Copies {
    volumes: Lru<VolumeName, VolumeCopy>,
    pages: Lru<(CopyId, PageNo), Entry>,
    last_id: u64,
}

impl Copies {
    pub fn new(pages: u64) -> Self {
        Self { volumes: lru(VOLUMES_MAX), pages: lru(pages.max(PAGES_MIN)), last_id: 0 }
    }

    pub fn capacity(&self) -> u64 {
        self.pages.capacity()
    }

    /// How many more pages fit without an eviction.
    pub fn room(&self) -> usize {
        (self.capacity() as usize).saturating_sub(self.pages.len())
    }

    pub fn get(&self, volume: &VolumeName) -> Option<&VolumeCopy> {
        self.volumes.get(volume)
    }

    pub fn new_id(&mut self) -> CopyId {
        self.last_id += 1;
        CopyId(self.last_id)
    }

    /// Gives the volume an empty copy. The old one's pages are evicted in time.
    pub fn restart(&mut self, volume: &VolumeName, state: Head) -> CopyId {
        let id = self.new_id();
        let copy = VolumeCopy { id, state, pages_kept: 0, wanted: None, whole_upto: 0 };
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
        self.pages.insert((id, page), entry);
    }

    pub fn take(&mut self, id: CopyId, page: PageNo) -> Option<Entry> {
        self.pages.remove(&(id, page)).map(|(_, entry)| entry)
    }

    /// Adds a page to the volume's copy.
    pub fn keep(&mut self, volume: &VolumeName, page: PageNo, entry: Entry) {
        if let Some(mut copy) = self.volumes.get_mut(volume)
            && !self.pages.contains_key(&(copy.id, page))
        {
            self.pages.insert((copy.id, page), entry);
            copy.pages_kept += 1;
        }
    }

    /// Moves the volume's copy on by its next changes, which must be durable.
    pub fn advance(&mut self, volume: &VolumeName, changes: &[Change]) {
        let Some(mut copy) = self.volumes.get_mut(volume) else { return };
        for change in changes {
            let since = change.head.lsn;
            for page in change.dropped.iter() {
                if self.pages.remove(&(copy.id, page)).is_some() {
                    copy.want(page);
                }
                copy.whole_upto = copy.whole_upto.min(page);
            }
            for writes in change.writes.chunk_by(|one, next| one.page == next.page) {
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
    }

    pub fn wanted(&mut self, volume: &VolumeName, limit: usize, whole: bool) -> Vec<PageNo> {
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

fn lru<K: Eq + std::hash::Hash, V>(capacity: u64) -> Lru<K, V> {
    let mut options = OptionsBuilder::new();
    let options = options.weight_capacity(capacity).hot_allocation(HOT_SHARE).build();
    let options = options.expect("the capacity is given");
    Cache::with_options(options, UnitWeighter, FxBuildHasher, <_>::default())
}
