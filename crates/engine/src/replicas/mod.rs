//! All of a node's replicas, kept current, and their windows within one budget.

mod alerts;
mod predictor;
mod relay;
mod replica;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::{cmp::Reverse, collections::BTreeSet, collections::VecDeque, time::Duration};

use fencepost_core::attachment::WANTED_COMMITS;
use fencepost_core::{Commit, Head, Lsn, Shard, VolumeName};
use fencepost_sequencer::Request;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::cache::Budget;
use crate::config::Config;
use crate::env::Env;
use crate::links::{Followers, Link, Routes};
pub use alerts::Alerts;
use relay::Source;
pub use replica::{After, Rejoined, Replica};
use replica::{Diverged, Pushed};

/// Feeds are woken at most this often, so that the commits of several lanes leave in one write.
const NEWS_GAP: Duration = Duration::from_millis(4);
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// The replica of a volume that does not exist is dropped after this many sweeps.
const ABSENT_SWEEPS: u32 = 10;
/// It goes sooner once its shard has this many newer replicas, as such names have no end.
const ABSENT_MAX: usize = 64;
/// A replica takes about 2 KiB beside its pages and commits. A node keeps one for each so many bytes
/// of its cache. Past that, those that have been idle longest go.
const CACHE_BYTES_PER_REPLICA: usize = 32 << 10;

/// The commits in all windows, oldest first.
#[derive(Default)]
struct Arrivals {
    commits: VecDeque<(Weak<Replica>, Lsn, usize)>,
    weight_bytes: usize,
}

pub struct Replicas {
    env: Arc<Env>,
    routes: Arc<Routes>,
    /// Following starts and stops under these locks, so its requests cannot pass each other.
    shards: [Mutex<FxHashMap<VolumeName, Arc<Replica>>>; Shard::COUNT],
    /// The latest replicas of each shard, the oldest first. Locked under the shard's lock.
    newest: [Mutex<VecDeque<VolumeName>>; Shard::COUNT],
    arrivals: Mutex<Arrivals>,
    /// See [`Replicas::in_upkeep`].
    in_upkeep: Mutex<Vec<Weak<Replica>>>,
    /// The shards whose windows may have commits that have expired.
    trimmed: Mutex<BTreeSet<Shard>>,
    /// Replicas whose feeds have yet to hear of new commits.
    news: UnboundedSender<Arc<Replica>>,
    pub budget: Arc<Budget>,
    /// How many replicas have been made.
    made: AtomicU64,
}

impl Replicas {
    pub fn start(env: Arc<Env>, routes: Arc<Routes>) -> Arc<Self> {
        let (shards, budget) = (std::array::from_fn(|_| Mutex::default()), env.cache.clone());
        let (news, untold) = unbounded_channel();
        let (arrivals, newest) = (Mutex::default(), std::array::from_fn(|_| Mutex::default()));
        let this = Arc::new(Self {
            env,
            routes,
            shards,
            newest,
            arrivals,
            in_upkeep: Mutex::default(),
            trimmed: Mutex::default(),
            news,
            budget,
            made: 0.into(),
        });
        this.env.host.spawn_on_loop(Box::pin(tell_feeds(untold)));
        this.env.host.detach(this.clone().sweep());
        this
    }

    pub fn count(&self) -> usize {
        self.shards.iter().map(|shard| shard.lock().len()).sum()
    }

    pub fn window_bytes(&self) -> usize {
        self.arrivals.lock().weight_bytes
    }

    pub fn get(&self, volume: &VolumeName) -> Option<Arc<Replica>> {
        self.shards[volume.shard().index()].lock().get(volume).cloned()
    }

    /// The volume's replica. A new one has no state until its sequencer has replied.
    pub fn follow(&self, volume: &VolumeName) -> Arc<Replica> {
        let mut shard = self.shards[volume.shard().index()].lock();
        if let Some(replica) = shard.get(volume) {
            return replica.clone();
        }
        let replica = Arc::new(Replica::new(
            volume.clone(),
            self.made.fetch_add(1, Relaxed),
            self.budget.clone(),
        ));
        shard.insert(volume.clone(), replica.clone());
        self.request(volume.shard(), Request::Follow(volume.clone(), None));
        self.make_room(&mut shard, volume);
        replica
    }

    fn make_room(&self, shard: &mut FxHashMap<VolumeName, Arc<Replica>>, new: &VolumeName) {
        let mut newest = self.newest[new.shard().index()].lock();
        newest.push_back(new.clone());
        // Two for each new one, so that those which were in use do not pile up.
        for _ in 0..newest.len().saturating_sub(ABSENT_MAX).min(2) {
            let Some(volume) = newest.pop_front() else { return };
            match shard.get(&volume).filter(|replica| is_absent(replica)).map(Arc::strong_count) {
                None => {}
                Some(1) => {
                    shard.remove(&volume);
                    self.request(volume.shard(), Request::Unfollow(volume));
                }
                Some(_) => newest.push_back(volume),
            }
        }
    }

    /// Wakes every feed.
    pub fn alert_all(&self) {
        self.all().iter().for_each(|replica| replica.alert());
    }

    fn push_to(&self, replica: &Arc<Replica>, commit: Arc<Commit>) {
        let (lsn, weight_bytes) = (commit.lsn(), commit.carried_bytes());
        let needs_alert = match replica.push(commit, self.env.config.tuning.undos_max) {
            Ok(Pushed::Added { needs_alert }) => needs_alert,
            Ok(Pushed::Ignored) => return,
            Err(Diverged) => return self.follow_anew(replica),
        };
        if needs_alert {
            // The receiver lasts as long as the node.
            drop(self.news.send(replica.clone()));
        }
        let mut arrivals = self.arrivals.lock();
        arrivals.commits.push_back((Arc::downgrade(replica), lsn, weight_bytes));
        arrivals.weight_bytes += weight_bytes;
        while arrivals.weight_bytes > self.env.config.window_bytes
            && let Some((oldest, lsn, weight_bytes)) = arrivals.commits.pop_front()
        {
            arrivals.weight_bytes -= weight_bytes;
            parking_lot::MutexGuard::unlocked(&mut arrivals, || {
                oldest.upgrade().inspect(|oldest| oldest.forget_through(lsn))
            });
        }
    }

    fn follow_anew(&self, replica: &Replica) {
        let volume = &replica.volume;
        tracing::warn!(%volume, "the sequencer's history is not the cached one; starting afresh");
        self.follow_directly(replica);
    }

    /// Has the sequencer itself send the commits that follow the replica's.
    pub fn follow_directly(&self, replica: &Replica) {
        let shard = replica.volume.shard();
        if self.shards[shard.index()].lock().contains_key(&replica.volume) {
            self.request(shard, follow_from_head(replica));
        }
    }

    /// A feed's quiet volume has no replica, and must not be woken in its sequencer.
    pub fn want_rows(&self, volume: &VolumeName) {
        if self.get(volume).is_some() {
            self.request(volume.shard(), Request::WantRows(volume.clone()));
        }
    }

    fn request(&self, shard: Shard, request: Request) {
        self.routes.link_now(shard).inspect(|link| link.request(request));
    }

    pub fn all(&self) -> Vec<Arc<Replica>> {
        self.shards
            .iter()
            .flat_map(|shard| shard.lock().values().cloned().collect::<Vec<_>>())
            .collect()
    }

    /// The shards that retention may have trimmed since the last call.
    pub fn take_trimmed(&self) -> BTreeSet<Shard> {
        std::mem::take(&mut self.trimmed.lock())
    }

    /// A volume of the shard whose window is not empty.
    pub fn any_with_commits(&self, shard: Shard) -> Option<VolumeName> {
        let has_commits = |replica: &&Arc<Replica>| {
            replica.with_cache(|_, window| window.start() < window.end().lsn) == Some(true)
        };
        self.shards[shard.index()].lock().values().find(has_commits).map(|it| it.volume.clone())
    }

    /// Those that needed upkeep at the last sweep.
    pub fn in_upkeep(&self) -> Vec<Arc<Replica>> {
        self.in_upkeep.lock().iter().filter_map(Weak::upgrade).collect()
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP_GAP).await;
            let mut in_upkeep = Vec::new();
            Shard::all().for_each(|shard| self.sweep_shard(shard, &mut in_upkeep));
            *self.in_upkeep.lock() = in_upkeep;
        }
    }

    fn sweep_shard(&self, shard: Shard, in_upkeep: &mut Vec<Weak<Replica>>) {
        let Config { cache_bytes, tuning, .. } = &self.env.config;
        let idle_sweeps = tuning.replica_idle.div_duration_f64(SWEEP_GAP) as u32;
        let room = tuning.replicas_min.max(cache_bytes / CACHE_BYTES_PER_REPLICA) / Shard::COUNT;
        let mut replicas = self.shards[shard.index()].lock();
        let excess = replicas.len().saturating_sub(room);
        let (mut idle, mut spare) = (Vec::new(), Vec::new());
        for (volume, replica) in replicas.iter() {
            let (age, is_unheld) = (replica.age(), Arc::strong_count(replica) == 1);
            if is_unheld && (age > idle_sweeps || (age > ABSENT_SWEEPS && is_absent(replica))) {
                idle.push(volume.clone());
            } else if is_unheld && excess > 0 {
                spare.push((Reverse(age), volume));
            }
            if replica.needs_upkeep(tuning.small_pages) {
                in_upkeep.push(Arc::downgrade(replica));
            }
        }
        spare.sort_unstable_by_key(|(age, _)| *age);
        spare.truncate(excess.saturating_sub(idle.len()));
        idle.extend(spare.into_iter().map(|(_, volume)| volume.clone()));
        let dropped = Vec::from_iter(idle.into_iter().map(|volume| {
            tracing::debug!(%volume, "dropped an idle replica");
            self.request(shard, Request::Unfollow(volume.clone()));
            replicas.remove(&volume)
        }));
        // Their pages are freed after the lock.
        drop((replicas, dropped));
    }
}

impl Followers for Replicas {
    fn follow_again(&self, shard: Shard, link: &Link) {
        for replica in self.shards[shard.index()].lock().values() {
            link.request(follow_from_head(replica));
            // A new sequencer does not know, and a new home's first commits would go without rows.
            let both = replica.head().zip(replica.rows_wanted_at());
            if both.is_some_and(|(head, (at, _))| head.lsn.since(at) < WANTED_COMMITS) {
                link.request(Request::WantRows(replica.volume.clone()));
            }
        }
        // That news may have been missed too.
        if self.any_with_commits(shard).is_some() {
            self.note_trimmed(shard);
        }
    }

    fn note_trimmed(&self, shard: Shard) {
        self.trimmed.lock().insert(shard);
    }

    fn resume(&self, volume: &VolumeName, from: Head, head: Lsn) {
        if let Some(replica) = self.get(volume) {
            replica.source.lock().leave_relay(&replica.volume);
            if let Err(Diverged) = replica.resume(from) {
                self.follow_anew(&replica);
            }
            // Any sooner, a feed on another thread could take the replica for current.
            *replica.source.lock() = Source::sequencer(head);
        }
    }

    fn start_afresh(&self, volume: &VolumeName) {
        if let Some(replica) = self.get(volume) {
            replica.clear();
            self.follow_anew(&replica);
        }
    }

    fn doubt(&self, volume: &VolumeName) {
        self.get(volume).inspect(|replica| self.follow_directly(replica));
    }

    fn push(&self, volume: &VolumeName, commit: Arc<Commit>) {
        if let Some(replica) = self.get(volume) {
            self.push_to(&replica, commit);
        }
    }

    fn follow_through(self: Arc<Self>, volume: &VolumeName, relay: String) {
        if let Some(replica) = self.get(volume) {
            self.start_relayed(&replica, relay);
        }
    }

    fn expect(&self, volume: &VolumeName, head: Lsn) {
        self.get(volume).inspect(|replica| replica.expect(head));
    }

    fn note_rows_wanted(&self, volume: &VolumeName) {
        self.get(volume).inspect(|replica| replica.note_rows_wanted());
    }
}

fn is_absent(replica: &Replica) -> bool {
    replica.head().is_none_or(|head| head.lsn == Lsn::EMPTY)
}

/// Leaves the replica's relay, as the sequencer will send the commits itself.
fn follow_from_head(replica: &Replica) -> Request {
    replica.source.lock().leave_relay(&replica.volume);
    Request::Follow(replica.volume.clone(), replica.head().map(|head| head.lsn))
}

/// It sets a timer only if news comes within the gap, as on a quiet node each wake-up is dear.
async fn tell_feeds(mut untold: UnboundedReceiver<Arc<Replica>>) {
    let mut due = tokio::time::Instant::now();
    while let Some(first) = untold.recv().await {
        if tokio::time::Instant::now() < due {
            tokio::time::sleep_until(due).await;
        }
        first.alert();
        std::iter::from_fn(|| untold.try_recv().ok()).for_each(|replica| replica.alert());
        due = tokio::time::Instant::now() + NEWS_GAP;
    }
}
