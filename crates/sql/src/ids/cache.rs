//! The searches that a node keeps. Any of them may be dropped, which costs only another pass.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use fencepost_core::{Attributes, Head, Lsn, VolumeName};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use super::id::Key;
use super::search::{Answer, Search};
use crate::sqlite::memory::Charge;

/// A volume with more searches gives up its least recently used, since each look goes through all.
const VOLUME_SEARCHES_MAX: usize = 64;

#[derive(Default)]
pub struct Cache {
    volumes: FxHashMap<VolumeName, Vec<Arc<Cached>>>,
    bytes: Arc<AtomicUsize>,
    /// Counts the uses of searches.
    uses: u64,
    swept_at: u64,
}

/// A search that requests share. It is in use while anything but the cache has it.
pub struct Cached {
    search: Mutex<(Search, Charge)>,
    /// Held by the one task that reads the history for it.
    pub reader: Arc<tokio::sync::Mutex<()>>,
    used_at: AtomicU64,
    all_bytes: Arc<AtomicUsize>,
}

impl Cache {
    /// The search for `key` that has come furthest, if one has come to `least`.
    pub fn furthest(&mut self, volume: &VolumeName, key: Key, least: Lsn) -> Option<Arc<Cached>> {
        let candidates = self.volumes.get(volume)?.iter().filter_map(|cached| {
            let search = cached.search();
            let through = search.through().lsn;
            (search.covers(key) && through >= least).then_some((through, cached))
        });
        let (_, cached) = candidates.max_by_key(|(through, _)| *through)?;
        self.uses += 1;
        cached.used_at.store(self.uses, Relaxed);
        Some(cached.clone())
    }

    pub fn insert(&mut self, volume: &VolumeName, search: Search) -> Arc<Cached> {
        self.uses += 1;
        self.bytes.fetch_add(search.bytes(), Relaxed);
        let cached = Arc::new(Cached {
            search: Mutex::new((search, Charge::default())),
            reader: Arc::default(),
            used_at: self.uses.into(),
            all_bytes: self.bytes.clone(),
        });
        let searches = self.volumes.entry(volume.clone()).or_default();
        if searches.len() >= VOLUME_SEARCHES_MAX {
            let oldest = searches.iter().filter_map(idle_since).min();
            searches.retain(|it| oldest.is_none() || idle_since(it) != oldest);
        }
        searches.push(cached.clone());
        cached
    }

    pub fn remove(&mut self, volume: &VolumeName, cached: &Arc<Cached>) {
        let searches = self.volumes.get_mut(volume);
        searches.into_iter().for_each(|all| all.retain(|it| !Arc::ptr_eq(it, cached)));
    }

    /// Past `bytes_max`, drops the least recently used until an eighth of that is free.
    pub fn make_room(&mut self, bytes_max: usize) {
        let bytes = self.bytes.load(Relaxed);
        if bytes <= bytes_max {
            return;
        }
        let all = self.volumes.values().flatten();
        let mut idle = Vec::from_iter(all.filter_map(|it| Some((idle_since(it)?, it))));
        idle.sort_unstable_by_key(|(since, _)| *since);
        let (mut excess, mut upto) = (bytes - bytes_max / 8 * 7, 0);
        for (since, cached) in idle {
            if excess > 0 {
                (excess, upto) = (excess.saturating_sub(cached.search().bytes()), since);
            }
        }
        self.drop_idle(upto);
    }

    /// Drops those that were not used since the last sweep.
    pub fn sweep(&mut self) {
        let last = std::mem::replace(&mut self.swept_at, self.uses);
        self.drop_idle(last);
    }

    fn drop_idle(&mut self, upto: u64) {
        self.volumes.retain(|_, searches| {
            searches.retain(|it| idle_since(it).is_none_or(|since| since > upto));
            !searches.is_empty()
        });
    }
}

fn idle_since(cached: &Arc<Cached>) -> Option<u64> {
    (Arc::strong_count(cached) == 1).then(|| cached.used_at.load(Relaxed))
}

impl Cached {
    pub fn search(&self) -> impl std::ops::Deref<Target = Search> {
        MutexGuard::map(self.search.lock(), |(search, _)| search)
    }

    pub fn answer(&self, key: Key, upto: Lsn) -> Answer {
        self.search().answer(key, upto)
    }

    /// See [`Search::fail_after`].
    pub fn fail_after(&self, lsn: Lsn) {
        self.search.lock().0.fail_after(lsn);
    }

    /// See [`Search::take`].
    pub fn take<'a>(&self, commits: impl Iterator<Item = (Head, &'a Attributes)>, wanted: Key) {
        let (search, charge) = &mut *self.search.lock();
        let before = search.bytes();
        commits.for_each(|(head, attributes)| search.take(head, attributes, wanted));
        let grown = search.bytes() - before;
        if grown > 0 {
            self.all_bytes.fetch_add(grown, Relaxed);
            // It cannot do with less. `Cache::make_room` drops others.
            charge.add(grown);
        }
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.search.get_mut().0.bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shop(number: usize) -> VolumeName {
        format!("shop-{number}").parse().unwrap()
    }

    fn has(cache: &mut Cache, number: usize) -> bool {
        cache.furthest(&shop(number), Key::first(Lsn(1)), Lsn::EMPTY).is_some()
    }

    #[test]
    fn a_full_cache_keeps_the_searches_that_are_in_use_and_the_latest() {
        let (cache, new) = (&mut Cache::default(), || Search::new(Head::default()));
        let (_reading, bytes_max) = (cache.insert(&shop(0), new()), 16 * new().bytes());
        for number in 1..100 {
            cache.insert(&shop(number), new());
            assert!(has(cache, 1));
            cache.make_room(bytes_max);
            assert!(cache.bytes.load(Relaxed) <= bytes_max);
        }
        assert_eq!([0, 2, 90].map(|number| has(cache, number)), [true, false, true]);
        cache.sweep();
        assert!(has(cache, 99));
        cache.sweep();
        assert_eq!([0, 90, 99].map(|number| has(cache, number)), [true, false, true]);
    }

    #[test]
    fn a_volume_keeps_few_searches() {
        let mut cache = Cache::default();
        (0..1000).for_each(|_| drop(cache.insert(&shop(0), Search::new(Head::default()))));
        assert_eq!(cache.volumes[&shop(0)].len(), VOLUME_SEARCHES_MAX);
    }
}
