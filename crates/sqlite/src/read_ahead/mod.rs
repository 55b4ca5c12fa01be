//! The guess at which pages SQLite will want after a missing one.
//!
//! A lone miss fetches one page. Once misses follow one another, along a [b-tree](tree) or through
//! the [file](file), a growing window of the next pages is kept on its way while SQLite works.
//! Many misses in one part of a tree fetch their [siblings].

mod file;
mod siblings;
mod tree;

use bytesize::ByteSize;
use fencepost_client::{Attempt, Head, Lsn, PAGE_BYTES, Page, PageNo, Result, View};
use tokio::time::Instant;

use file::FileScans;
use siblings::Siblings;
use tree::TreeScans;

/// 32 MiB, which hides the bucket's latency if the node is cold.
const WINDOW_PAGES_MAX: u64 = 8192;
/// How much wider each miss of a scan makes its window.
const GROWTH: usize = 4;
/// A smaller window is one request, which the miss waits for.
const SCAN_PAGES_MIN: usize = 128;

/// One state of a volume: a reader's or a turn's.
pub trait Source {
    fn head(&self) -> Head;
    fn cached(&self, page: PageNo) -> Option<Page>;
    async fn read(&mut self, pages: &[PageNo]) -> Result<Vec<Page>>;
    fn read_ahead(&mut self, pages: &[PageNo]);
}

macro_rules! impl_source {
    ($($name:ty),*) => {$(
        impl Source for $name {
            fn head(&self) -> Head {
                Self::head(self)
            }

            fn cached(&self, page: PageNo) -> Option<Page> {
                Self::cached(self, page)
            }

            async fn read(&mut self, pages: &[PageNo]) -> Result<Vec<Page>> {
                Self::read(self, pages).await
            }

            fn read_ahead(&mut self, pages: &[PageNo]) {
                Self::read_ahead(self, pages);
            }
        }
    )*};
}

impl_source!(View, Attempt);

pub struct ReadAhead {
    trees: TreeScans,
    file: FileScans,
    siblings: Siblings,
    /// The state that the scans are of.
    lsn: Lsn,
    window_max: usize,
    /// How many pages followed the last miss.
    window: usize,
}

impl ReadAhead {
    /// Pages that are not read yet live in the quarter of the cache that is not hot, which must have
    /// room for several windows.
    pub fn new(cache: ByteSize) -> Self {
        let window_max = (cache.0 / PAGE_BYTES as u64 / 16).clamp(16, WINDOW_PAGES_MAX) as usize;
        let (trees, file, siblings) = Default::default();
        Self { trees, file, siblings, lsn: Lsn::EMPTY, window_max, window: 0 }
    }

    /// To be told of every page that SQLite reads.
    pub fn note(&mut self, page: PageNo, content: &Page) {
        self.trees.note(page, content);
    }

    /// Whether the last miss left many pages on their way.
    pub fn is_scanning(&self) -> bool {
        self.window >= SCAN_PAGES_MIN
    }

    /// Gets a page that is not cached, and asks for those that a scan will want next.
    pub async fn fetch(&mut self, source: &mut impl Source, page: PageNo) -> Result<Page> {
        let Head { lsn, page_count, .. } = source.head();
        // Otherwise the sale after a report could be taken for its next step.
        if std::mem::replace(&mut self.lsn, lsn) != lsn {
            self.trees.end_scans();
            (self.file, self.siblings) = Default::default();
        }
        let mut place = self.trees.place_of(source, page);
        let next = match place.take_if(|place| self.trees.continues(place)) {
            Some(place) => self.trees.advance(source, place, self.window_max).await?,
            None => self.file.after(page, self.window_max),
        };
        let others = |pages: Vec<PageNo>| {
            pages.into_iter().filter(|other| *other != page && *other < page_count)
        };
        self.window = next.len();
        if !next.is_empty() {
            source.read_ahead(&Vec::from_iter([page].into_iter().chain(others(next))));
        }
        if let Some(siblings) = place.as_ref().and_then(|place| self.siblings.due(source, place)) {
            source.read_ahead(&Vec::from_iter(others(siblings).take(self.window_max)));
        }
        let began = Instant::now();
        let content = source.read(&[page]).await?.remove(0);
        place.inspect(|place| self.siblings.count_miss(place, began.elapsed()));
        Ok(content)
    }
}

#[cfg(test)]
mod tests;
