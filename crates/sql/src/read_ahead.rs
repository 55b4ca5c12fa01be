//! Which pages to fetch with one of a past state, or of a report.
//!
//! A node warms only a volume's head. SQLite asks for one page at a time, so a scan of a cold past
//! would wait for the bucket again and again.

use std::ops::Range;

use fencepost_core::PageNo;
use rustc_hash::FxHashSet;

/// A statement that needs no more pages than this fetches only its own.
const LONE_PAGES: u32 = 32;
const CHUNK_PAGES: PageNo = 512;
/// So many pages in a row from one chunk are a scan.
const RUN_PAGES: u32 = 8;

#[derive(Default)]
pub struct ReadAhead {
    misses: u32,
    /// The node has cached the stored blocks of these chunks, if it has room.
    fetched: FxHashSet<PageNo>,
    /// The chunk of the last page, and how many in a row it has had.
    run: (PageNo, u32),
}

impl ReadAhead {
    /// The pages around `page`, if they are worth fetching together.
    pub fn around(&mut self, page: PageNo, page_count: u32) -> Option<Range<PageNo>> {
        let chunk = page / CHUNK_PAGES;
        self.misses = self.misses.saturating_add(1);
        self.run = (chunk, if self.run.0 == chunk { self.run.1 + 1 } else { 1 });
        let is_worth_it =
            self.misses > LONE_PAGES && (self.fetched.insert(chunk) || self.run.1 == RUN_PAGES);
        is_worth_it.then(|| chunk * CHUNK_PAGES..page_count.min((chunk + 1) * CHUNK_PAGES))
    }
}
