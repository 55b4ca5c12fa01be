//! The part of a cache's budget that holds pages which were asked for ahead of a scan.

use crate::PageCache;

/// 512 KiB. A scan may always have this much, so that stalled scans never stop another.
const PAGES_MIN: u64 = 128;

/// One reader's part of it, until this is dropped.
pub struct Allowance {
    cache: PageCache,
    pages: u64,
}

impl Allowance {
    pub(crate) fn new(cache: PageCache) -> Self {
        Self { cache, pages: 0 }
    }

    /// Half of what the other readers leave. So a newcomer finds room, and busy readers come to
    /// have equal parts.
    pub fn pages_max(&self) -> usize {
        let copies = self.cache.copies.read();
        let left = copies.ahead_max.saturating_sub(copies.ahead - self.pages);
        (left / 2).max(PAGES_MIN) as usize
    }

    /// Notes how many pages the reader now has on their way or unread.
    pub fn set(&mut self, pages: usize) {
        let copies = &mut *self.cache.copies.write();
        copies.ahead = copies.ahead - self.pages + pages as u64;
        self.pages = pages as u64;
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_share_an_eighth_of_the_budget_and_give_it_back() {
        let cache = PageCache::new(512 << 20);
        let mut scans = [(); 31].map(|()| Allowance::new(cache.for_another_cluster()));
        assert_eq!(scans[0].pages_max(), 8192);
        for _ in 0..30 {
            scans.iter_mut().for_each(|scan| scan.set(scan.pages_max()));
            assert!(cache.copies.read().ahead <= 16_384 + 31 * PAGES_MIN);
        }
        assert!(scans.iter().all(|scan| scan.pages > 256));
        drop(scans);
        assert_eq!(Allowance::new(cache).pages_max(), 8192);
    }
}
