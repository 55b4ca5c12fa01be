//! Decides when a client's page cache is worth filling ahead of need.
//!
//! A miss inside a turn holds up every writer of the volume for a round trip. Beside the node, on a
//! quiet volume, that is nothing, and the client only caches what it reads. Once a volume's misses
//! have cost enough, a [task](crate::prefetch) fetches the trees that they fell into, and the pages
//! that other writers change. Far from the node it then fetches the rest, and keeps it all current.

use std::{collections::hash_map::Entry, time::Duration};

use fencepost_cache::{Held, Trees};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{Client, VolumeName, prefetch};

/// Misses may cost each transaction this much for good, which is a twentieth of a put.
const FREE_WAIT: Duration = Duration::from_micros(2500);
/// What they may cost beyond that before the task starts.
const DEBT_MAX: Duration = Duration::from_millis(50);
/// A node whose quickest answer takes this long is far away.
const FAR: Duration = Duration::from_millis(2);
/// Pages that have not been current for this long are brought up to date before a turn is asked
/// for, and not inside it.
const CURRENT_FOR: Duration = Duration::from_secs(1);
/// Fewer pages are cheaper to fetch again than to track.
const TRACKED_PAGES_MIN: u64 = 256;
const VOLUMES_MAX: usize = 4096;
/// Each transaction that uses the cache is sent all commits since the cached state. With no limit,
/// a backlog on a busy volume would cost as much as its length squared, and never clear.
const CACHE_USERS_MAX: u32 = 2;

/// What a client knows of the cost of its misses.
#[derive(Default)]
pub struct Upkeep(Mutex<State>);

#[derive(Default)]
struct State {
    /// The quickest miss so far. A slower one waited for the node, which no cache here would cure.
    round_trip: Option<Duration>,
    volumes: FxHashMap<VolumeName, Volume>,
    /// Whether a transaction has ever started in less than [`FAR`].
    is_near: bool,
    cache_users: FxHashMap<VolumeName, u32>,
}

/// One transaction's right to use its volume's cached pages.
pub struct CacheUser<'a>(&'a Upkeep, &'a VolumeName);

impl Drop for CacheUser<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut users) = self.0.0.lock().cache_users.entry(self.1.clone()) {
            *users.get_mut() -= 1;
            if *users.get() == 0 {
                users.remove();
            }
        }
    }
}

pub struct Volume {
    debt: Duration,
    has_task: bool,
    /// When the cache last had an update, and when a transaction last began.
    pub current_at: Instant,
    pub used_at: Instant,
    /// When an attempt last began or ceased to wait for a page.
    pub missed_at: Option<Instant>,
    pub trees: Trees,
}

impl Volume {
    pub fn end_prefetch(&mut self) {
        (self.debt, self.has_task, self.trees) = Default::default();
    }
}

impl Upkeep {
    /// `None` if the transaction is to have its pages sent whole. Beside the node that costs less
    /// than caching them, unless the volume's transactions read in several steps.
    pub fn use_cache<'a>(&'a self, volume: &'a VolumeName) -> Option<CacheUser<'a>> {
        let mut state = self.0.lock();
        if state.is_near && !state.volumes.contains_key(volume) {
            return None;
        }
        let users = state.cache_users.entry(volume.clone()).or_default();
        (*users < CACHE_USERS_MAX).then(|| {
            *users += 1;
            CacheUser(self, volume)
        })
    }

    /// Notes how long a transaction took to start.
    pub fn note_start(&self, took: Duration) {
        self.0.lock().is_near |= took < FAR;
    }

    /// Notes that a transaction without the cache has gone back for more pages.
    pub fn note_second_read(&self, volume: &VolumeName) {
        self.0.lock().volume(volume);
    }

    /// Notes the start of a transaction, and says whether to bring the cache up to date first.
    pub fn starts_behind(&self, volume: &VolumeName, held: &Held) -> bool {
        let mut state = self.0.lock();
        let Some(known) = state.volumes.get_mut(volume) else { return false };
        (known.debt, known.used_at) = (known.debt.saturating_sub(FREE_WAIT), Instant::now());
        is_large(held) && known.current_at.elapsed() > CURRENT_FOR
    }

    pub fn is_far(&self) -> bool {
        self.0.lock().round_trip >= Some(FAR)
    }

    pub fn with<T>(&self, volume: &VolumeName, work: impl FnOnce(&mut Volume) -> T) -> T {
        work(self.0.lock().volume(volume))
    }

    /// Notes that an update has arrived.
    pub fn note_current(&self, volume: &VolumeName, held: &Held) {
        if is_large(held) {
            self.with(volume, |volume| volume.current_at = Instant::now());
        }
    }
}

impl State {
    fn volume(&mut self, name: &VolumeName) -> &mut Volume {
        if self.volumes.len() >= VOLUMES_MAX {
            self.volumes.retain(|_, volume| volume.has_task);
        }
        let now = Instant::now();
        let (debt, has_task, missed_at, trees) = Default::default();
        let new = Volume { debt, has_task, current_at: now, used_at: now, missed_at, trees };
        self.volumes.entry(name.clone()).or_insert(new)
    }
}

fn is_large(held: &Held) -> bool {
    held.have.behind_max >= TRACKED_PAGES_MIN
}

impl Client {
    /// Counts a round trip for pages inside an attempt, and the time that it `queued` for its turn.
    /// The writers of a volume are alike, so that is about what its own misses cost the others.
    pub(crate) fn note_miss(&self, name: &VolumeName, took: Duration, queued: Duration) {
        let mut state = self.upkeep.0.lock();
        let round_trip = state.round_trip.map_or(took, |quickest| quickest.min(took));
        // The first miss alone cannot tell a distant node from a cold one.
        let is_far = state.round_trip.replace(round_trip).is_some() && round_trip >= FAR;
        let volume = state.volume(name);
        volume.missed_at = Some(Instant::now());
        volume.debt += queued + if is_far { round_trip } else { Duration::ZERO };
        if volume.debt > DEBT_MAX && !std::mem::replace(&mut volume.has_task, true) {
            tokio::spawn(prefetch::run(self.clone(), name.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beside_the_node_only_volumes_that_are_read_in_steps_use_the_cache() {
        let upkeep = Upkeep::default();
        let [flat, tree] = ["flat", "tree"].map(|name| name.parse().unwrap());
        upkeep.note_start(FAR);
        assert!(upkeep.use_cache(&flat).is_some());
        upkeep.note_start(FAR / 2);
        upkeep.note_second_read(&tree);
        assert!(upkeep.use_cache(&flat).is_none());
        let users = [(); 3].map(|()| upkeep.use_cache(&tree));
        assert_eq!(users.map(|user| user.is_some()), [true, true, false]);
        assert!(upkeep.use_cache(&tree).is_some());
    }
}
