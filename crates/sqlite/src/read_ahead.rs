//! The guess at which pages to fetch with a missing one.

use std::ops::Range;

use bytesize::ByteSize;
use fencepost_client::{PAGE_BYTES, PageNo};

/// 8 MiB, which the client asks for in several parallel requests.
const STEP_PAGES_MAX: u64 = 2048;
/// How far beyond its last step a scan may jump, as it does over an index's pages.
const GAP_PAGES: u32 = 8;
/// Scans followed at once, since a join or a table with an index reads several places in step.
const SCANS_MAX: usize = 4;

pub struct ReadAhead {
    /// Latest first.
    scans: Vec<Scan>,
    step_max: u32,
}

struct Scan {
    covered: Range<PageNo>,
    step: u32,
}

impl ReadAhead {
    /// Pages that are not read yet live in the quarter of the cache that is not hot, which must have
    /// room for several steps.
    pub fn new(cache: ByteSize) -> Self {
        let step_max = (cache.0 / PAGE_BYTES as u64 / 32).clamp(8, STEP_PAGES_MAX);
        Self { scans: Vec::new(), step_max: step_max as u32 }
    }

    /// A page that is missing, and then those that a scan will want next and that it `lacks` too.
    pub fn with(
        &mut self,
        page: PageNo,
        end: PageNo,
        lacks: impl Fn(PageNo) -> bool,
    ) -> Vec<PageNo> {
        let others =
            self.around(page).filter(|&other| other != page && other < end && lacks(other));
        std::iter::once(page).chain(others).collect()
    }

    /// A lone miss fetches one page. A miss near either end of a scan takes four times the last
    /// step: `ORDER BY ... DESC` and `integrity_check` go backwards.
    fn around(&mut self, page: PageNo) -> Range<PageNo> {
        let continued = self.scans.iter().position(|scan| scan.leads_to(page));
        let (pages, scan) = match continued.map(|index| self.scans.remove(index)) {
            None => (page..page + 1, Scan { covered: page..page + 1, step: 1 }),
            Some(Scan { covered: Range { start, end }, step }) => {
                let step = (step * 4).min(self.step_max);
                let pages = match page < start {
                    true => start.saturating_sub(step).min(page)..start,
                    false => page..page + step,
                };
                let covered = start.min(pages.start)..end.max(pages.end);
                (pages, Scan { covered, step })
            }
        };
        self.scans.insert(0, scan);
        self.scans.truncate(SCANS_MAX);
        pages
    }
}

impl Scan {
    fn leads_to(&self, page: PageNo) -> bool {
        let reach = self.step + GAP_PAGES;
        let near = self.covered.start.saturating_sub(reach)..self.covered.end + reach;
        near.contains(&page) && !self.covered.contains(&page)
    }
}

#[cfg(test)]
mod tests {
    use fencepost_cache::PageCache;
    use fencepost_client::Head;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const PAGES: u32 = 40_000;

    /// The requests made and the pages fetched, with a cache of a fifth of the volume.
    fn cost(reads: impl Iterator<Item = PageNo>) -> (usize, usize) {
        let (size, head) = (ByteSize::mib(32), Head { page_count: PAGES, ..Head::default() });
        let mut view = PageCache::new(size.0).view_at(&"shop".parse().unwrap(), head);
        let (mut ahead, mut requests, mut fetched) = (ReadAhead::new(size), 0, 0);
        for page in reads {
            if view.page(page).is_none() {
                let pages = ahead.with(page, PAGES, |page| view.page(page).is_none());
                assert!(pages[0] == page && pages.iter().all(|page| *page < PAGES));
                (requests, fetched) = (requests + 1, fetched + pages.len());
                pages.iter().for_each(|page| view.keep(*page, &page.to_le_bytes()));
            }
        }
        (requests, fetched)
    }

    #[test]
    fn scans_in_any_direction_take_few_requests() {
        let rows_last_to_first = (0..PAGES / 100).rev().flat_map(|row| row * 100..row * 100 + 100);
        let two_in_step = (0..PAGES / 2).flat_map(|page| [page, PAGES / 2 + page]);
        let costs =
            [cost(0..PAGES), cost((0..PAGES).rev()), cost(rows_last_to_first), cost(two_in_step)];
        for (requests, fetched) in costs {
            assert!(requests < 400 && fetched < PAGES as usize * 11 / 10, "{costs:?}");
        }
    }

    #[test]
    fn random_reads_fetch_little_else() {
        let mut rng = StdRng::seed_from_u64(1);
        let (requests, fetched) = cost((0..50_000).map(|_| rng.random_range(0..PAGES)));
        assert!(fetched < requests * 11 / 10, "{fetched} pages in {requests} requests");
    }
}
