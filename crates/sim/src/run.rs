//! The course of a run: faults under load, healing, a demand for progress, and the audit.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{cell::Cell, rc::Rc, time::Duration};

use fencepost_bucket::envelope;
use fencepost_core::VolumeName;
use futures::future::{RemoteHandle, join_all};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::faults::{Fault, Saboteur};
use crate::plan::{Plan, Role};
use crate::surveys::Surveys;
use crate::world::trace::{self, Trace};
use crate::world::{Weather, block_on, dice, ms, now, spawn};
use crate::{Clients, Cluster, Follower, Setup};

/// A run that takes longer than this is stuck.
const RUN_TIME_MAX: Duration = Duration::from_secs(3600);
/// How long after the last fault a call may still fail: the longest that one request can take.
const RECOVERY: Duration = Duration::from_secs(10);
/// How long a healthy cluster has to bring a subscriber up to date.
const CATCH_UP: Duration = Duration::from_secs(15);
/// About how long retention takes to drop all that it may.
const EXPIRY: Duration = Duration::from_secs(25);

/// What a node logs when it drops a replica as being of another history.
pub const STARTED_AFRESH: &str = "the sequencer's history is not the cached one; starting afresh";

/// The runs from this seed on have forks.
pub const FIRST_SEED_WITH_FORKS: u64 = 1_000_000_000;

/// Those from this seed on have three log buckets, and no forks.
pub const FIRST_SEED_WITH_LOG_BUCKETS: u64 = 2_000_000_000;

/// Those from this seed on have reservations, and neither of those.
pub const FIRST_SEED_WITH_RESERVATIONS: u64 = 3_000_000_000;

/// Runs one seed.
pub fn run_seed(seed: u64, tells_story: bool) -> Trace {
    simulate(seed, tells_story, async move {
        let plan = Plan::draw();
        let plan = match seed {
            FIRST_SEED_WITH_RESERVATIONS.. => plan.with_reservations(),
            FIRST_SEED_WITH_LOG_BUCKETS.. => plan.with_log_buckets(),
            FIRST_SEED_WITH_FORKS.. => plan.with_forks(),
            _ => plan,
        };
        trace::tell(format_args!("{plan:#?}"));
        let clients = Clients::new(Cluster::new(plan.setup()));
        Run::new(plan, clients).all_phases().await;
    })
}

/// Runs a story on a cluster that has not started, and then audits what its clients were told.
///
/// # Panics
/// On any violation or failed assertion, after printing the trace.
pub fn script(setup: impl Fn() -> Setup, story: impl AsyncFn(Rc<Clients>) + Copy + 'static) {
    outcomes(setup, story);
}

/// A [`script`] that gives what its story came to for each seed.
pub fn outcomes<T: 'static>(
    setup: impl Fn() -> Setup,
    story: impl AsyncFn(Rc<Clients>) -> T + Copy + 'static,
) -> Vec<T> {
    (0..8).map(|seed| audited(seed, true, RUN_TIME_MAX, setup(), story)).collect()
}

/// A [`script`] under load: it runs for one seed, and keeps no trace of single events.
pub fn trial<T: 'static>(
    seed: u64,
    setup: Setup,
    story: impl AsyncFnOnce(Rc<Clients>) -> T + 'static,
) -> T {
    audited(seed, false, RUN_TIME_MAX, setup, story)
}

/// A [`trial`] that may take a day.
pub fn long_trial(setup: Setup, story: impl AsyncFnOnce(Rc<Clients>) + 'static) {
    audited(0, false, 24 * RUN_TIME_MAX, setup, story);
}

fn audited<T: 'static>(
    seed: u64,
    tells_story: bool,
    time_max: Duration,
    setup: Setup,
    story: impl AsyncFnOnce(Rc<Clients>) -> T + 'static,
) -> T {
    let outcome = Rc::new(Cell::new(None));
    let made = outcome.clone();
    let trace = simulate_within(time_max, seed, tells_story, async move {
        let clients = Clients::new(Cluster::new(setup));
        made.set(Some(story(clients.clone()).await));
        clients.audit().await;
    });
    assert!(trace.violations.is_empty(), "{}seed {seed}: {:#?}", trace.story, trace.violations);
    outcome.take().expect("a story that panics is a violation")
}

pub(crate) fn simulate(
    seed: u64,
    tells_story: bool,
    run: impl Future<Output = ()> + 'static,
) -> Trace {
    simulate_within(RUN_TIME_MAX, seed, tells_story, run)
}

fn simulate_within(
    time_max: Duration,
    seed: u64,
    tells_story: bool,
    run: impl Future<Output = ()> + 'static,
) -> Trace {
    // It is set for the process. Otherwise a seed's first saves would depend on the seeds before it.
    envelope::raise_written_format(envelope::FORMAT_VERSION);
    trace::record(tells_story, || {
        let bounded = async move { timeout(time_max, run).await.expect("the run ends") };
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| block_on(seed, bounded))) {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            trace::violation(format_args!("panic: {text}"));
        }
    })
}

#[derive(Clone)]
struct Run {
    plan: Rc<Plan>,
    clients: Rc<Clients>,
    /// Faults end, and clients start no more calls.
    heal: CancellationToken,
    /// The last commit has been acknowledged.
    written: CancellationToken,
    /// While a node sleeps for minutes, clients slow down, which keeps the run cheap.
    slow_down: Rc<Cell<u32>>,
    surveys: Rc<Surveys>,
}

impl Run {
    fn new(plan: Plan, clients: Rc<Clients>) -> Self {
        let (heal, written) = (CancellationToken::new(), CancellationToken::new());
        Self {
            plan: Rc::new(plan),
            clients,
            heal,
            written,
            slow_down: Rc::new(1.into()),
            surveys: Rc::default(),
        }
    }

    async fn all_phases(self) {
        let (plan, cluster) = (&self.plan, &self.clients.cluster);
        if let Some(keep) = plan.retention {
            self.clients.retains.set(true);
            self.clients.spills_past.set(dice::pick(&[None, Some(0), Some(1)]));
            assert!(self.clients.consume(None, &plan.volumes).await, "the store is sound");
            let set = fencepost_consumers::set_retention(&cluster.operator(), Some(keep)).await;
            set.expect("the store is sound");
        }
        self.clients.quitting.set(dice::pick(&[0.0, 0.1, 0.7]));
        self.clients.caching.set(dice::pick(&[1.0, 1.0, 0.02]));
        self.clients.straying.set(dice::pick(&[0.0, 0.1]));
        if !plan.log_weather.is_empty() {
            cluster.set_log_buckets(&[0, 1, 2]).await.expect("the stores are sound");
        }
        self.set_weather(Weather::clone);
        cluster.numbers().for_each(|node| cluster.launch(node));
        let workers: Vec<_> =
            plan.roles.iter().map(|role| spawn(self.clone().work(*role))).collect();
        let followers: Vec<_> = (0..plan.followers).map(|_| spawn(self.clone().follow())).collect();
        self.suffer().await;
        self.recover(workers).await;
        self.demand_progress().await;
        self.written.cancel();
        if timeout(CATCH_UP, join_all(followers)).await.is_err() {
            trace::violation("a subscriber does not catch up");
        }
        self.inspect().await;
    }

    /// Gives each bucket what `of` makes of the plan's weather for it.
    fn set_weather(&self, of: impl Fn(&Weather) -> Weather) {
        let (plan, cluster) = (&self.plan, &self.clients.cluster);
        cluster.store.set_weather(of(&plan.weather));
        cluster.logs.iter().zip(&plan.log_weather).for_each(|(log, it)| log.set_weather(of(it)));
    }

    async fn suffer(&self) {
        let plan = &self.plan;
        let saboteur = Saboteur {
            cluster: self.clients.cluster.clone(),
            clients: self.clients.clone(),
            heal: self.heal.clone(),
        };
        if let Some(pause) = plan.long_pause {
            sleep(plan.length / 2).await;
            self.slow_down.set(200);
            trace::count("fault: Pause for minutes");
            saboteur.inject(Fault::Pause, pause).await;
            self.slow_down.set(1);
        }
        self.clients.demanding.set(plan.is_calm());
        let faults = plan.faults.clone();
        let faults =
            (!faults.is_empty()).then(|| spawn(saboteur.run(faults, plan.fault_gap_ms_max)));
        sleep(plan.length).await;
        trace::tell(format_args!("HEAL"));
        self.heal.cancel();
        self.set_weather(|weather| Weather { mishap_rate: 0.0, ..weather.clone() });
        join_all(faults).await;
    }

    async fn recover(&self, workers: Vec<RemoteHandle<()>>) {
        self.clients.cluster.start_all().await;
        let recovered = now() + if self.plan.is_calm() { ms(0) } else { RECOVERY };
        join_all(workers).await;
        // A cluster that is well again early need not sit the time out.
        while now() < recovered && !self.sell_everywhere().await {
            sleep(ms(200)).await;
        }
    }

    /// Whether each node could commit to each volume.
    async fn sell_everywhere(&self) -> bool {
        let cluster = &self.clients.cluster;
        let sell = async |volume: &VolumeName| {
            for node in cluster.numbers() {
                self.clients.sell(&cluster.node(node), volume).await?.ok()?;
            }
            Some(())
        };
        join_all(self.plan.volumes.iter().map(sell)).await.iter().all(Option::is_some)
    }

    async fn demand_progress(&self) {
        trace::tell(format_args!("DEMAND"));
        self.clients.demanding.set(true);
        self.clients.settle_all().await;
        if !self.sell_everywhere().await {
            trace::violation("a healed cluster does not commit");
        }
    }

    /// Reads everything back, often from the bucket alone, and checks the record and the bucket.
    async fn inspect(&self) {
        let cluster = &self.clients.cluster;
        let has_forks = self.plan.roles.contains(&Role::Forker);
        if has_forks && self.plan.retention.is_some() {
            self.clients.consume(Some(&cluster.any_node().await), &self.plan.volumes).await;
            sleep(EXPIRY).await;
        }
        if dice::chance(0.7) {
            cluster.restart_cold().await;
        }
        if has_forks {
            self.clients.read_forks(&self.plan.volumes).await;
        }
        let read =
            async |_| self.clients.read_any(&cluster.any_node().await, &self.plan.volumes).await;
        join_all((0..12).map(read)).await;
        self.clients.audit().await;
        if trace::counted(STARTED_AFRESH) > 0 {
            trace::violation("a replica was dropped, though the bucket has had only one history");
        }
        self.surveys.check(&self.clients);
        cluster.numbers().for_each(|node| cluster.kill(node));
        if let Err(error) = fencepost_log::verify(&cluster.operator()).await {
            trace::violation(format_args!("verify: {error}"));
        }
    }

    async fn any_node(&self) -> crate::Node {
        let node = self.clients.cluster.any_node().await;
        match dice::within(0..20) {
            0 => node.within(dice::time(1..300)),
            1..10 => node.within(dice::time(1000..4000)),
            _ => node,
        }
    }

    async fn work(self, role: Role) {
        let (clients, plan) = (&self.clients, &self.plan);
        let mut node = self.any_node().await;
        loop {
            let rest = ms(dice::within(0..plan.rest_ms_max)) * self.slow_down.get();
            let rest = if matches!(role, Role::Consumer | Role::Forker | Role::Surveyor) {
                rest + ms(500)
            } else {
                rest
            };
            if self.heal.run_until_cancelled(sleep(rest.min(ms(10_000)))).await.is_none() {
                return;
            }
            if dice::chance(plan.roaming) || !node.process.is_alive() {
                node = self.any_node().await;
            }
            let volume = &plan.any_volume();
            match role {
                Role::Writer if dice::chance(0.1) => clients.repeat_any(&node).await,
                Role::Writer => _ = clients.write_plainly(&node, volume, plan.uploads).await,
                Role::Till => _ = clients.transact_any(&node, volume).await,
                Role::Rush => {
                    let sales =
                        (0..dice::within(2..7)).map(|_| clients.transact_any(&node, volume));
                    join_all(sales).await;
                }
                Role::Witness => _ = clients.sell_and_look(&node, volume).await,
                Role::Reader => _ = clients.read_any(&node, &plan.volumes).await,
                Role::Forker => {
                    _ = clients.fork_anew(&node, &dice::pick(&plan.volumes), volume).await
                }
                Role::Reserver => clients.reserve(&node, volume).await,
                Role::Surveyor => self.surveys.look(clients, &plan.volumes).await,
                Role::Consumer => _ = clients.consume(Some(&node), &plan.volumes).await,
            }
        }
    }

    async fn follow(self) {
        let (clients, volumes) = (&self.clients, &self.plan.volumes);
        sleep(ms(dice::within(0..self.plan.length.as_millis() as u64))).await;
        let cursor = |volume: VolumeName| {
            let past = fencepost_core::Lsn(dice::within(0..clients.acknowledged(&volume).0 + 1));
            (volume, dice::chance(0.6).then_some(past))
        };
        let mut follower = match dice::within(0..3) {
            0 => Follower::of([cursor(self.plan.any_volume())]),
            1 => Follower::of(dice::some(volumes).into_iter().map(cursor)),
            _ => Follower::of_prefix(dice::pick(&["", "a", "b-"]), dice::chance(0.5)),
        };
        let (fickle, sleepy) = (dice::pick(&[0.0, 0.02, 0.2]), dice::pick(&[0.0, 0.0, 0.05]));
        while !(self.written.is_cancelled() && follower.is_caught_up(clients, &clients.written())) {
            let healed = self.heal.is_cancelled();
            if !follower.is_connected() {
                sleep(dice::time(10..1000) * self.slow_down.get().min(10)).await;
                // A patient subscriber shows whether a feed can get stuck.
                let patience = dice::pick(&[ms(3000), RUN_TIME_MAX]);
                follower.connect(clients, clients.cluster.any_node().await.within(patience)).await;
            } else if !healed && dice::chance(fickle) {
                follower.disconnect();
            } else if !healed && dice::chance(sleepy) {
                self.heal.run_until_cancelled(sleep(dice::time(100..8000))).await;
            } else {
                follower.next(clients).await;
            }
        }
        follower.record(clients, true);
    }
}
