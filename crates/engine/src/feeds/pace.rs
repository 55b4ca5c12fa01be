//! Gives late feeds and long batches the processor time that sales leave.
//!
//! A feed that is behind takes a *turn* before each read of the archive, and before each large item
//! of old commits from a window. Turns are given at a rate, in commits a second for the whole node.
//! Decoding old rows and running a long batch take turns too, and count as a number of commits.
//! Those numbers need only be roughly right. The node measures how long its own tasks wait to run, and
//! the rate rises while that is short and falls while it is long. So it also allows for a quota, a
//! slow host, and subscribers on the same machine. `journal/late-feeds-pace.md` has the measurements.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::{sync::Arc, time::Duration};

use fencepost_bucket::Host;
use fencepost_core::{Commit, Lsn, VolumeName};
use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::{reads::READ_COMMITS, replicas::Replica};

/// The least rate, and the one at which a catch-up begins. It takes about a quarter of a core.
const RATE_MIN: f64 = 30_000.0;
/// Once feeds have queued for this long, their volumes' new commits come on top of that rate. So a
/// backlog shrinks even on a machine that is always late. Until then, sales work off theirs first.
const PATIENCE: Duration = Duration::from_secs(60);
/// How fast backlogs grow is remembered for about this long, as a feed waits only part of the time.
const GROWTH_MEMORY: Duration = Duration::from_secs(4);
/// So many commits may be taken ahead of the rate.
const BURST: f64 = 4_000.0;
/// The rate settles where [`delay`] is this on average. A node with time to spare has about half of it.
const DELAY_MAX: Duration = Duration::from_micros(1300);
/// Without any delay the rate doubles in half a second. It must rise slowly, as a read's work comes
/// only after the bucket has answered. It falls up to so many times as fast.
const GAIN_PER_S: f64 = 1.4;
const FALL_MAX: f64 = 4.0;
/// A large commit counts once more for each of these.
const COMMIT_BYTES: f64 = 8192.0;
/// What is done once for all feeds at a place, such as their read, counts as so many commits.
const PLACE_COMMITS: f64 = 32.0;
/// A commit counts so many times in a feed of rows, which fetches, unpacks and sends those too.
pub const WITH_ROWS: f64 = 2.0;
/// Decoding a commit's rows counts as so many.
const DECODED_COMMITS: f64 = 8.0;
/// A new decoder must read pages too. Each of its volume's counts as so many, up to a limit.
const COLD_PAGE_COMMITS: f64 = 6.0;
const COLD_DECODER_COMMITS_MAX: f64 = 3000.0;
/// A statement counts as so many, with the decoding of its rows.
const STATEMENT_COMMITS: f64 = 4.0;
/// A batch has a client that waits, so it starts after this long even without a turn. Nor does it
/// count as more than so many commits, which keeps a lone loader's next batch from waiting long.
const BATCH_PATIENCE: Duration = Duration::from_secs(1);
const BATCH_COMMITS_MAX: f64 = 2.0 * BURST;
/// The time between two measurements, and how late a timer may be on an idle machine.
const TICK: Duration = Duration::from_millis(5);
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// A longer pause of the process counts as this long.
const PAUSE_MAX: Duration = Duration::from_millis(100);

pub struct Pace {
    host: Arc<dyn Host>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The commits that have been taken and that the rate has yet to cover.
    debt: f64,
    /// The places at which feeds wait, each after its finish time. As in self-clocked fair queueing,
    /// that is `clock` plus its cost, so a small turn does not wait for a round of large ones.
    order: BTreeSet<(u64, u64)>,
    /// The finish time of the last turn, in commits.
    clock: u64,
    waiters: FxHashMap<u64, Vec<Waiter>>,
    /// The sum over all waiters.
    new_per_s: f64,
    /// Whether a task is paying the debt off.
    is_running: bool,
}

struct Waiter {
    commits: f64,
    /// How fast its backlog grows.
    new_per_s: f64,
    turn: oneshot::Sender<()>,
}

/// What these count as.
pub fn count(commits: &[Arc<Commit>]) -> f64 {
    commits.iter().map(|commit| 1.0 + commit.weight_bytes() as f64 / COMMIT_BYTES).sum()
}

impl Pace {
    pub fn new(host: Arc<dyn Host>) -> Arc<Self> {
        Arc::new(Self { host, state: Mutex::default() })
    }

    /// Waits until so many commits may be sent. Feeds that wait at about the same place of a volume go
    /// together, so that they share their reads. Each counts `weight` times.
    pub async fn turn(self: &Arc<Self>, replica: &Replica, after: Lsn, commits: f64, weight: f64) {
        let place = FxBuildHasher.hash_one((&replica.volume, after.0 / READ_COMMITS));
        self.wait(place, weight * commits, weight * replica.commits_per_s()).await;
    }

    /// Waits until the rows of so many old commits may be decoded.
    pub async fn turn_to_decode(
        self: &Arc<Self>,
        volume: &VolumeName,
        commits: usize,
        cold_pages: u32,
        new_per_s: f64,
    ) {
        let cold = COLD_DECODER_COMMITS_MAX.min(COLD_PAGE_COMMITS * f64::from(cold_pages));
        let commits = cold + DECODED_COMMITS * commits as f64;
        self.wait(FxBuildHasher.hash_one(volume), commits, DECODED_COMMITS * new_per_s).await;
    }

    /// Waits until a long batch may start.
    pub async fn turn_to_run(self: &Arc<Self>, statements: usize) {
        let commits = BATCH_COMMITS_MAX.min(STATEMENT_COMMITS * statements as f64);
        _ = timeout(BATCH_PATIENCE, self.wait(self.host.random(), commits, 0.0)).await;
    }

    async fn wait(self: &Arc<Self>, place: u64, commits: f64, new_per_s: f64) {
        let (turn, has_come) = oneshot::channel();
        self.change(|state| {
            let waiters = state.waiters.entry(place).or_default();
            let finish = state.clock + (PLACE_COMMITS + commits) as u64;
            state.order.extend(waiters.is_empty().then_some((finish, place)));
            waiters.push(Waiter { commits, new_per_s, turn });
            state.new_per_s += new_per_s;
        });
        _ = has_come.await;
    }

    /// Counts commits that had no turn. A negative number gives back what a turn did not use.
    pub fn charge(self: &Arc<Self>, commits: f64) {
        self.change(|state| state.debt += commits);
    }

    /// Whether feeds are waiting for their turns.
    pub fn is_crowded(&self) -> bool {
        !self.state.lock().order.is_empty()
    }

    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        state.give_turns();
        let was_running = std::mem::replace(&mut state.is_running, true);
        drop(state);
        if !was_running {
            self.host.detach(self.clone().run());
        }
    }

    /// Ends once no feed is late, so that a quiet node is not woken.
    async fn run(self: Arc<Self>) {
        let (mut rate, mut crowded_for, mut growth) = (RATE_MIN, Duration::ZERO, 0.0);
        loop {
            let began = Instant::now();
            let delay = delay(&*self.host).await;
            let (passed, state) = (began.elapsed().min(PAUSE_MAX), &mut *self.state.lock());
            let is_used_up = state.debt > BURST / 2.0 || !state.order.is_empty();
            crowded_for = match is_used_up {
                true => PATIENCE.min(crowded_for + passed),
                false => crowded_for.saturating_sub(passed),
            };
            growth = state.new_per_s.max(growth * (1.0 - passed.div_duration_f64(GROWTH_MEMORY)));
            let floor = RATE_MIN + growth * crowded_for.div_duration_f64(PATIENCE);
            rate = next_rate(rate, delay, passed, is_used_up).max(floor);
            state.debt = (state.debt - rate * passed.as_secs_f64()).max(0.0);
            state.give_turns();
            if state.debt <= 0.0 && rate <= RATE_MIN {
                return *state = State::default();
            }
        }
    }
}

impl State {
    fn give_turns(&mut self) {
        while let Some(&(finish, place)) = self.order.first() {
            // A turn waits for its own cost, or a small one would wait for the large one before it.
            let waiters = self.waiters[&place].iter().filter(|it| !it.turn.is_closed());
            let cost: f64 = waiters.map(|waiter| waiter.commits).sum();
            if self.debt + cost.min(BURST) > BURST {
                return;
            }
            self.order.pop_first();
            self.clock = finish;
            let mut taken = None;
            for waiter in self.waiters.remove(&place).into_iter().flatten() {
                self.new_per_s -= waiter.new_per_s;
                if waiter.turn.send(()).is_ok() {
                    *taken.get_or_insert(PLACE_COMMITS) += waiter.commits;
                }
            }
            self.debt += taken.unwrap_or(0.0);
        }
    }
}

/// Waits for a tick, and then passes the loop as a sale does. Gives how long it had to wait to run.
async fn delay(host: &dyn Host) -> Duration {
    let began = Instant::now();
    sleep(TICK).await;
    let (woke, (passed, has_passed)) = (Instant::now(), oneshot::channel());
    host.spawn_on_loop(async move { _ = passed.send(()) }.boxed());
    _ = has_passed.await;
    (woke - began).saturating_sub(TICK + TIMER_SLACK) + woke.elapsed()
}

/// A rate that is not used up falls, as nothing shows that the machine could bear it.
fn next_rate(rate: f64, delay: Duration, passed: Duration, is_used_up: bool) -> f64 {
    let room = (1.0 - delay.div_duration_f64(DELAY_MAX)).max(-FALL_MAX);
    let room = if is_used_up { room } else { room.min(-0.5) };
    rate * (1.0 + GAIN_PER_S * room * passed.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use fencepost_bucket::SystemHost;
    use fencepost_core::Timestamp;
    use futures::future::{BoxFuture, join_all};

    use super::*;

    static REAL: LazyLock<Arc<dyn Host>> = LazyLock::new(SystemHost::shared);

    /// Its loop takes this long to come to a task.
    struct Late(Duration);

    impl Host for Late {
        fn spawn(&self, task: BoxFuture<'static, ()>) {
            REAL.spawn(task);
        }

        fn spawn_on_loop(&self, task: BoxFuture<'static, ()>) {
            self.spawn(sleep(self.0).then(|()| task).boxed());
        }

        fn offload(&self, _: Box<dyn FnOnce() + Send>) {
            unreachable!("a pace computes nothing")
        }

        fn uptime(&self) -> Duration {
            Duration::ZERO
        }

        fn now(&self) -> Timestamp {
            Timestamp(0)
        }

        fn random(&self) -> u64 {
            REAL.random()
        }
    }

    /// The seconds until 100 feeds have had a backlog, and all that has come meanwhile.
    async fn level_after(delay_ms: u64, backlog: f64, new_per_s: f64) -> f64 {
        let pace = Pace::new(Arc::new(Late(Duration::from_millis(delay_ms))));
        let began = Instant::now();
        let feed = async |place| {
            let mut sent = 0.0;
            while sent < backlog + new_per_s * began.elapsed().as_secs_f64() {
                assert!(began.elapsed().as_secs() < 600, "a feed starves");
                pace.wait(place, 1000.0, new_per_s).await;
                sent += 1000.0;
            }
        };
        join_all((0..100).map(feed)).await;
        began.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_rises_on_an_idle_node_and_stays_at_its_floor_on_a_late_one() {
        let (idle, late) = (level_after(0, 1e4, 0.0).await, level_after(3, 1e4, 0.0).await);
        assert!(idle < 4.0 && (30.0..40.0).contains(&late), "{idle} and {late} s");
    }

    #[tokio::test(start_paused = true)]
    async fn small_turns_and_large_ones_share_the_rate_of_a_late_node() {
        let (pace, began) = (Pace::new(Arc::new(Late(Duration::from_millis(3)))), Instant::now());
        let pace = &pace;
        let feeds = |places: std::ops::Range<u64>, turns, commits| {
            let feed = move |place| async move {
                for _ in 0..turns {
                    pace.wait(place, commits, 0.0).await;
                }
            };
            join_all(places.map(feed)).map(|_| began.elapsed().as_secs())
        };
        // In order of arrival the small ones would end last. Their fair share takes 8 s or more.
        let (large, small) = tokio::join!(feeds(0..20, 10, 2048.0), feeds(20..28, 250, 1.0));
        assert!(small + 3 <= large && large < 18, "{small} and {large} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_batch_gives_way_on_a_late_node_but_only_for_a_while() {
        let (pace, began) = (Pace::new(Arc::new(Late(Duration::from_millis(3)))), Instant::now());
        let batches = (0..20).map(|_| pace.turn_to_run(1000).map(|()| began.elapsed()));
        let waits = join_all(batches).await;
        let early = waits.iter().filter(|wait| **wait < BATCH_PATIENCE).count();
        assert!(waits[0].is_zero() && (5..10).contains(&early), "{waits:?}");
        assert_eq!(waits.iter().max(), Some(&BATCH_PATIENCE));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_feed_that_works_between_its_turns_catches_up_on_a_node_that_is_always_late() {
        let (pace, began) = (Pace::new(Arc::new(Late(Duration::from_millis(3)))), Instant::now());
        let (new_per_s, mut sent) = (1.5 * RATE_MIN, 0.0);
        while sent <= new_per_s * began.elapsed().as_secs_f64() + 1e5 {
            assert!(began.elapsed().as_secs() < 150, "it starves");
            pace.wait(0, 2000.0, new_per_s).await;
            sleep(Duration::from_millis(20)).await;
            sent += 2000.0;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_that_grows_faster_than_the_floor_ends_on_a_node_that_is_always_late() {
        let took = level_after(3, 1e4, 600.0).await;
        assert!(took < 150.0, "{took} s");
    }
}
