//! Finds the end of a run of numbered objects, in few reads.

use fencepost_bucket::Store;
use fencepost_core::Result;

/// A number that was free when it was read, and is `first` or just after one that was not.
pub async fn end_of_run(store: &Store, mut first: u64, key: impl Fn(u64) -> String) -> Result<u64> {
    let mut free = first;
    for step in (0..32).map(|power| 1 << power) {
        if !exists(store, &key(free)).await? {
            break;
        }
        (first, free) = (free.saturating_add(1), free.saturating_add(step));
    }
    while first < free {
        let middle = first.midpoint(free);
        match exists(store, &key(middle)).await? {
            true => first = middle + 1,
            false => free = middle,
        }
    }
    Ok(free)
}

pub async fn exists(store: &Store, key: &str) -> Result<bool> {
    Ok(store.get_range(key, 0..1).await?.is_some())
}
