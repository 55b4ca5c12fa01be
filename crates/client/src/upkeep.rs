//! Fills and refreshes the page cache between transactions, for volumes where that pays.
//!
//! A miss inside a turn holds up every writer of the volume for a round trip. Beside the node, on a
//! quiet volume, that is nothing, and the client only caches what it reads. Once a volume's misses
//! have cost enough, a task keeps its pages current. It fetches those that other writers change, and
//! then the rest of the volume if that fits.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use fencepost_cache::Held;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::{Client, VolumeName};

/// Misses may cost each transaction this much for good, which is a twentieth of a put.
const FREE_WAIT: Duration = Duration::from_micros(2500);
/// What they may cost beyond that before the task starts.
const DEBT_MAX: Duration = Duration::from_millis(50);
/// A node whose quickest answer takes this long is far away, and misses count with no rival too.
const FAR: Duration = Duration::from_millis(2);
/// A quiet volume has this many commits on their way now and then. Nobody is waiting behind them.
const RIVALS_BY_CHANCE: u64 = 2;
/// A miss counts as at most this many of the quickest.
const ROUND_TRIPS_MAX: u32 = 4;
/// 1 MiB. One such request is in flight at a time, so a commit waits for at most one on a thin link.
const BATCH_PAGES: usize = 256;
/// How often the task asks for changes. A hot volume makes most of one update in this time.
const REFRESH_GAP: Duration = Duration::from_millis(200);
const FAILURE_GAP: Duration = Duration::from_secs(2);
/// The task ends when its volume has had no transaction for this long.
const IDLE_MAX: Duration = Duration::from_secs(600);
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

struct Volume {
    debt: Duration,
    has_task: bool,
    current_at: Instant,
    used_at: Instant,
}

impl Upkeep {
    /// `None` if the transaction must have its pages sent whole.
    pub fn use_cache<'a>(&'a self, volume: &'a VolumeName) -> Option<CacheUser<'a>> {
        let mut state = self.0.lock();
        let users = state.cache_users.entry(volume.clone()).or_default();
        (*users < CACHE_USERS_MAX).then(|| {
            *users += 1;
            CacheUser(self, volume)
        })
    }

    /// Notes the start of a transaction, and says whether to bring the cache up to date first.
    pub fn starts_behind(&self, volume: &VolumeName, held: &Held) -> bool {
        let mut state = self.0.lock();
        let Some(known) = state.volumes.get_mut(volume) else { return false };
        (known.debt, known.used_at) = (known.debt.saturating_sub(FREE_WAIT), Instant::now());
        is_large(held) && known.current_at.elapsed() > CURRENT_FOR
    }

    /// Notes that an update has arrived.
    pub fn note_current(&self, volume: &VolumeName, held: &Held) {
        if is_large(held) {
            self.0.lock().volume(volume).current_at = Instant::now();
        }
    }
}

impl State {
    fn volume(&mut self, name: &VolumeName) -> &mut Volume {
        if self.volumes.len() >= VOLUMES_MAX {
            self.volumes.retain(|_, volume| volume.has_task);
        }
        let now = Instant::now();
        let new = Volume { debt: Duration::ZERO, has_task: false, current_at: now, used_at: now };
        self.volumes.entry(name.clone()).or_insert(new)
    }
}

fn is_large(held: &Held) -> bool {
    held.have.behind_max >= TRACKED_PAGES_MIN
}

impl Client {
    /// Counts a round trip for pages inside an attempt. `rivals` other writers are about.
    pub(crate) fn note_miss(&self, name: &VolumeName, took: Duration, rivals: u64) {
        let mut state = self.upkeep.0.lock();
        let round_trip = state.round_trip.map_or(took, |quickest| quickest.min(took));
        // The first miss alone cannot tell a distant node from a cold one.
        let is_first = state.round_trip.replace(round_trip).is_none();
        let volume = state.volume(name);
        if !is_first {
            let waiting =
                rivals.min(64).saturating_sub(RIVALS_BY_CHANCE) + u64::from(round_trip >= FAR);
            volume.debt += took.min(ROUND_TRIPS_MAX * round_trip) * waiting as u32;
        }
        if volume.debt > DEBT_MAX && !std::mem::replace(&mut volume.has_task, true) {
            tokio::spawn(keep_up(self.clone(), name.clone()));
        }
    }
}

/// It holds the client only while it works, so that it ends with the client's last handle.
async fn keep_up(Client { nodes, cache, upkeep }: Client, volume: VolumeName) {
    let handle = Arc::downgrade(&nodes);
    drop(nodes);
    while let Some(nodes) = handle.upgrade() {
        let client = Client { nodes, cache: cache.clone(), upkeep: upkeep.clone() };
        let Some(pause) = client.refresh(&volume).await else { return };
        drop(client);
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

impl Client {
    /// One step of the task, and the pause before the next. `None` if there is to be none.
    async fn refresh(&self, name: &VolumeName) -> Option<Duration> {
        let is_current = {
            let mut state = self.upkeep.0.lock();
            let volume = state.volume(name);
            if volume.used_at.elapsed() > IDLE_MAX {
                (volume.debt, volume.has_task) = (Duration::ZERO, false);
                return None;
            }
            volume.current_at.elapsed() < REFRESH_GAP
        };
        let pages = self.cache.wanted(name, BATCH_PAGES);
        if pages.is_empty() && is_current {
            return Some(REFRESH_GAP);
        }
        Some(match self.sync(name, &pages).await {
            Ok(_) if pages.len() > BATCH_PAGES / 2 => Duration::ZERO,
            Ok(_) => REFRESH_GAP,
            // The next transaction meets the same failure, and reports it.
            Err(_) => FAILURE_GAP,
        })
    }
}
