//! Keeps the process within the memory that its options promise.
//!
//! The allocator keeps freed memory for a minute, since getting it again is slow. That is harmless
//! while there is room, but after a burst it would come on top of full caches.

use std::{thread, time::Duration};

use fencepost_cluster::Usage;

/// A node's memory beside its cache and its window: requests, connections, lanes and merges.
const FIXED_BYTES: u64 = 512 << 20;
/// Freed memory is given back this far below the limit, as more may be taken before the next look.
const MARGIN_BYTES: u64 = 192 << 20;
const LOOK_GAP: Duration = Duration::from_millis(100);
/// The allocator cannot use every gap between cached items, so this much of the cache is left to it.
const GAPS_SHARE: u64 = 8;
const GAPS_BYTES_MAX: u64 = 256 << 20;

/// What may be cached in this much memory.
pub fn usable(cache_bytes: u64) -> u64 {
    cache_bytes - GAPS_BYTES_MAX.min(cache_bytes / GAPS_SHARE)
}

/// From now on, gives freed memory back whenever the process nears its limit.
pub fn stay_within(cache_bytes: u64, window_bytes: u64) -> std::io::Result<()> {
    let tight_bytes =
        cache_bytes.saturating_add(window_bytes).saturating_add(FIXED_BYTES - MARGIN_BYTES);
    let watch = move || {
        loop {
            thread::sleep(LOOK_GAP);
            if Usage::of(std::process::id()).is_ok_and(|usage| usage.rss_bytes > tight_bytes) {
                give_back();
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

#[allow(unsafe_code)]
fn give_back() {
    // SAFETY: any thread may call it at any time, and it touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
}
