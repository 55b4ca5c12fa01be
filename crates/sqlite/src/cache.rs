//! Pages kept in memory.

use bytesize::ByteSize;
use fencepost_client::{PAGE_BYTES, Page, PageNo, limits::PAGES_MAX};
use quick_cache::{OptionsBuilder, UnitWeighter, unsync::Cache};

use crate::read_ahead::ReadAhead;

/// A smaller cache could not hold the pages that come along with a turn.
const PAGES_MIN: u64 = 256;

pub struct PageCache {
    pages: Cache<PageNo, Page>,
    ahead: ReadAhead,
}

impl PageCache {
    pub fn new(size: ByteSize) -> Self {
        let capacity = (size.0 / PAGE_BYTES as u64).clamp(PAGES_MIN, PAGES_MAX.into());
        let options = OptionsBuilder::new()
            .weight_capacity(capacity)
            .hot_allocation(0.75)
            .build()
            .expect("the capacity is given");
        let pages = Cache::with_options(options, UnitWeighter, <_>::default(), <_>::default());
        // Pages that are not read yet live in the quarter that is not hot, with room for several steps.
        Self { pages, ahead: ReadAhead::new(capacity / 32) }
    }

    pub fn get(&self, page: PageNo) -> Option<&Page> {
        self.pages.get(&page)
    }

    pub fn insert(&mut self, page: PageNo, data: &[u8]) {
        // A copy, or one page would keep its whole message in memory.
        self.pages.insert(page, Page::copy_from_slice(data));
    }

    pub fn invalidate(&mut self, pages: impl Iterator<Item = PageNo>) {
        pages.for_each(|page| drop(self.pages.remove(&page)));
    }

    pub fn clear(&mut self) {
        self.pages.clear();
    }

    /// Returns `page`, and fetches it if need be, with the pages that a scan will want next.
    pub fn get_or_fetch<E>(
        &mut self,
        page_count: u32,
        page: PageNo,
        fetch: impl FnOnce(&[PageNo]) -> Result<Vec<Page>, E>,
    ) -> Result<Page, E> {
        if let Some(data) = self.get(page) {
            return Ok(data.clone());
        }
        let others = self.ahead.around(page).filter(|other| *other != page && *other < page_count);
        let missing = others.filter(|page| !self.pages.contains_key(page));
        let wanted: Vec<_> = std::iter::once(page).chain(missing).collect();
        let mut fetched = fetch(&wanted)?;
        wanted.iter().zip(&fetched).for_each(|(page, data)| self.insert(*page, data));
        Ok(fetched.swap_remove(0))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const PAGES: u32 = 40_000;

    /// The requests made and the pages fetched, with a cache of a fifth of the volume.
    fn cost(reads: impl Iterator<Item = PageNo>) -> (usize, usize) {
        let mut cache = PageCache::new(ByteSize::mib(32));
        let (mut requests, mut fetched) = (0, 0);
        let content = |page: &PageNo| Page::copy_from_slice(&page.to_le_bytes());
        for page in reads {
            let read = cache.get_or_fetch(PAGES, page, |pages| {
                assert!(pages.iter().all(|page| *page < PAGES));
                (requests, fetched) = (requests + 1, fetched + pages.len());
                Ok::<_, ()>(pages.iter().map(content).collect())
            });
            assert_eq!(read, Ok(content(&page)));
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
