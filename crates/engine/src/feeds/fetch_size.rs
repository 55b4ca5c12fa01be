//! How much a late feed fetches: less after the [buffer](super::prefetch) has cut one of its
//! prefetches, and more after its reader has taken one whole. So a slow reader has
//! little fetched in vain.

use super::portions::FETCH_BYTES;
use super::prefetch::SMALL_ITEM_BYTES;

/// From here on only a feed's other limits hold.
const FULL_BYTES: usize = 256 * FETCH_BYTES;

pub struct FetchSize {
    /// For all of the feed's fetches together.
    bytes: usize,
    commit_bytes: usize,
}

impl FetchSize {
    pub const FULL: Self = Self { bytes: FULL_BYTES, commit_bytes: 1 };

    /// Learns from a prefetch that has ended.
    pub fn note(&mut self, was_cut: bool, commit_bytes: usize) {
        let bytes = if was_cut { self.bytes.min(FETCH_BYTES) / 2 } else { self.bytes / 2 * 3 };
        *self = Self { bytes: bytes.clamp(SMALL_ITEM_BYTES, FULL_BYTES), commit_bytes };
    }

    pub fn fetches_max(&self) -> usize {
        self.bytes.div_ceil(FETCH_BYTES)
    }

    /// In one fetch.
    pub fn commits_max(&self) -> u64 {
        if self.bytes < FETCH_BYTES {
            self.bytes.div_ceil(self.commit_bytes) as u64
        } else {
            u64::MAX
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_reader_has_little_fetched_in_vain_and_gets_all_again_once_it_is_quick() {
        let (mut fetch_size, mut in_vain) = (FetchSize::FULL, 0);
        for _ in 0..1000 {
            let fetched = fetch_size.commits_max().min(512);
            in_vain += fetched.saturating_sub(20);
            fetch_size.note(fetched > 20, 4096);
        }
        assert!(in_vain < 4000, "{in_vain}");
        (0..20).for_each(|_| fetch_size.note(false, 4096));
        assert!(fetch_size.commits_max() == u64::MAX && fetch_size.fetches_max() >= 8);
    }
}
