//! The traffic, running against a cluster: loading, warm-up, the timed part, and the audit.

mod core_waits;
mod extras;
mod neighbours;
mod places;
mod schedule;
mod start;
mod subscribers;
mod threads;
mod till;
mod timeline;
mod writers;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use fencepost_client::Client;
use fencepost_cluster::{Disk, Stats};
use fencepost_core::Shard;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::task::JoinHandle;
use tokio_util::{sync::DropGuard, task::AbortOnDropHandle};

use crate::checks::Checks;
use crate::clock::{self, Micros};
use crate::ledger::{Ledger, has_stalled};
use crate::measured::{Measured, StoreUse};
use crate::network::Traffic;
use crate::rig::{Lane, Rig};
use crate::stores::Stores;
use crate::traffic::{Arrivals, Census, Heat, Pace, Placement, Plan, Volume};
use extras::Extras;
use neighbours::{Counter, receipt_time_max};
pub use neighbours::{Neighbour, Neighbours};
use schedule::Schedule;
use start::wait_for_start;
use subscribers::Subscribers;
use threads::Threads;
use timeline::Timeline;
pub use writers::Sample;
use writers::Writers;

/// How many volumes are loaded, warmed or audited at once.
const VOLUMES_AT_ONCE: usize = 256;
/// The same for volumes of more than a few MiB.
const LARGE_VOLUMES_AT_ONCE: usize = 16;
const LARGE_PAGES: u32 = 1024;
const POLL_GAP: Duration = Duration::from_millis(20);

/// What all the clients of a run share.
pub struct Chain {
    plan: Plan,
    /// For each of the plan's volumes.
    ledgers: Vec<Arc<Ledger>>,
    /// With real stores, the volumes' tills.
    stores: Option<Arc<Stores>>,
    neighbours: Neighbours,
    threads: Threads,
    timed_start: AtomicU64,
    timed_end: AtomicU64,
}

impl Chain {
    /// The timed part. Each end is `Micros::MAX` until it is known.
    fn timed(&self) -> Range<Micros> {
        self.timed_start.load(Relaxed)..self.timed_end.load(Relaxed)
    }
}

/// What a scenario may change about the traffic.
pub struct Shape {
    pub census: Census,
    pub placement: Placement,
    pub surge: Option<(Range<f64>, f64)>,
    pub stalling: bool,
}

impl Shape {
    pub fn usual(rig: &Rig) -> Self {
        let placement = Placement::anywhere(rig.urls.len());
        Self { census: rig.options.census(), placement, surge: None, stalling: false }
    }
}

pub struct Load {
    pub subscribers: Subscribers,
    chain: Arc<Chain>,
    writers: Arc<Writers>,
    counter: Option<Counter>,
    extras: Arc<Extras>,
    pacer: Pacer,
    _threads: DropGuard,
    timeline: Timeline,
    traffic: Option<Traffic>,
    store_at_start: Option<(Micros, Stats)>,
    lanes_at_start: Option<Vec<Lane>>,
    /// The store's counts and the lanes, as the timed part ended.
    ended: Option<(Option<StoreUse>, Option<Vec<Lane>>)>,
}

/// The tasks that start sales. They end when this is dropped, if not before.
struct Pacer(Arc<Chain>, Vec<JoinHandle<std::io::Result<()>>>);

impl Pacer {
    fn start(rig: &Rig, chain: &Arc<Chain>, writers: &Arc<Writers>, pace: Pace) -> Self {
        let seed = !rig.seed ^ rig.options.part().index as u64;
        let (mut paced, mut rng) = (chain.plan.volumes.clone(), SmallRng::seed_from_u64(!seed));
        for (number, volume) in paced.iter_mut().enumerate() {
            if rig.options.stores.flat_out && volume.heat != Heat::Ordinary {
                volume.per_s = 0.0;
                for node in &volume.writers {
                    writers.clone().sell_flat_out(number, *node, rng.fork());
                }
            }
        }
        if paced.iter().all(|volume| volume.per_s == 0.0) {
            return Self(chain.clone(), Vec::new());
        }
        let arrivals = Arrivals::new(&paced, pace, seed);
        let schedule =
            Arc::new(Mutex::new(Schedule::new(arrivals, chain.timed().start, &chain.threads)));
        let threads = chain.threads.all_of_writers().iter().enumerate();
        let tasks = threads
            .map(|(number, thread)| thread.spawn(writers.clone().pace(number, schedule.clone())));
        Self(chain.clone(), tasks.collect())
    }
}

impl Drop for Pacer {
    fn drop(&mut self) {
        self.0.timed_end.fetch_min(clock::now(), Relaxed);
    }
}

/// A run that has ended and been audited.
pub struct Run {
    pub measured: Measured,
    pub timed: Range<Micros>,
    /// Each volume with its sales, those of the warm-up included.
    pub volumes: Vec<(Volume, Vec<Sample>)>,
}

impl Load {
    /// Loads the volumes and warms up. It returns as the timed part begins.
    pub async fn start(rig: &mut Rig, shape: Shape) -> Result<Self> {
        let (threads, _threads) = Threads::start(rig).await?;
        let clients = rig.clients()?;
        let counter = Counter::open(rig, &threads, &clients).await?;
        let chain = preload(rig, &shape, threads).await?;
        let warmup_s = rig.options.untimed_s();
        if warmup_s == 0.0 && rig.cluster().is_some() {
            rig.cluster_mut().restart_all(Disk::Empty).await?;
        }
        let writers = Writers::new(rig, chain.clone(), clients);
        let mut subscribers = Subscribers::new(rig, &chain, shape.stalling)?;
        subscribers.arrive();
        let unconnected = drain(|| subscribers.unconnected()).await;
        ensure!(unconnected == 0, "{unconnected} subscribers cannot connect");

        let start = wait_for_start(&rig.options).await? + clock::micros(warmup_s);
        chain.timed_start.store(start, Relaxed);
        let warming = clock::until(start.saturating_sub(clock::micros(warmup_s / 2.0)));
        match &chain.stores {
            _ if rig.options.idle.is_some() => {}
            Some(_) if warming.is_zero() => {}
            Some(stores) => stores.connect(warming),
            // Volumes that are not reached in half of the warm-up are warmed by their sales.
            None => {
                drop(tokio::time::timeout(warming, warm(&chain, &writers, rig.clients()?)).await)
            }
        }
        let left_s = clock::until(start).as_secs_f64();
        let ramp = if rig.options.idle.is_some() {
            0.0..rig.options.ramp
        } else {
            -left_s..-left_s * 2.0 / 3.0
        };
        let options = &rig.options.traffic;
        let pace = Pace {
            rate: options.rate,
            ramp,
            surge: shape.surge,
            burst: options.burst,
            hot_turn_s: options.move_hot,
            broadcast_every_s: options.broadcast,
        };
        let pacer = Pacer::start(rig, &chain, &writers, pace);
        let tills = chain.stores.as_deref().map(Stores::pids).unwrap_or_default();
        let (extras, timeline) =
            (Extras::start(rig, &chain, &writers)?, Timeline::new(rig, start, tills).await?);
        let mut load = Self {
            subscribers,
            chain,
            writers,
            counter,
            extras,
            pacer,
            _threads,
            timeline,
            traffic: None,
            store_at_start: None,
            lanes_at_start: None,
            ended: None,
        };
        load.watch_until(rig, start).await;
        load.timeline.meter.reset(rig.cluster());
        load.store_at_start = store_now(rig).await;
        load.timeline.take_traffic().await;
        load.lanes_at_start = lanes_now(rig).await;
        Ok(load)
    }

    /// Lets the traffic run for some time.
    pub async fn watch(&mut self, rig: &Rig, seconds: f64) {
        self.watch_until(rig, clock::now() + clock::micros(seconds)).await;
    }

    /// Lets the traffic run until some work is done.
    pub async fn watch_while<T>(&mut self, rig: &Rig, work: impl Future<Output = T>) -> T {
        tokio::select! {
            done = work => done,
            () = self.watch_until(rig, Micros::MAX) => unreachable!("that time never comes"),
        }
    }

    /// How many sales wait for their answers.
    pub fn unanswered(&self) -> u64 {
        self.writers.unanswered.load(Relaxed)
    }

    /// The processor time that a group of processes has used so far, up to the last whole second.
    pub fn cpu_seconds(&self, group: &str) -> f64 {
        self.timeline.meter.groups.get(group).map_or(0.0, |used| used.cpu_seconds)
    }

    pub fn stores(&self) -> Option<Arc<Stores>> {
        self.chain.stores.clone()
    }

    async fn watch_until(&mut self, rig: &Rig, end: Micros) {
        while clock::now() < end {
            tokio::time::sleep(clock::until(end.min(self.timeline.next_tick()))).await;
            self.timeline.tick(rig, &self.writers).await;
        }
    }

    /// Ends the timed part after `--seconds`.
    pub async fn complete(mut self, rig: &Rig) -> Result<Run> {
        let end = self.chain.timed().start + clock::micros(rig.options.seconds);
        self.chain.timed_end.store(end, Relaxed);
        self.watch_until(rig, end).await;
        self.finish(rig).await
    }

    /// Ends the timed part now, unless it has ended, and waits for every sale's answer.
    pub async fn stop_writers(&mut self, rig: &Rig) -> Result<()> {
        if self.ended.is_some() {
            return Ok(());
        }
        self.chain.timed_end.fetch_min(clock::now(), Relaxed);
        self.timeline.meter.sample(rig.cluster());
        let store = self.store_at_start.take().zip(store_now(rig).await);
        self.traffic = self.timeline.take_traffic().await;
        let lanes = lanes_now(rig).await;
        let minutes = &self.timeline.store_minutes;
        let store =
            store.map(|(start, end)| StoreUse::between(&start, minutes, &end, &rig.options));
        self.ended = Some((store, lanes));
        for task in &mut self.pacer.1 {
            task.await??;
        }
        let unanswered = drain(|| self.writers.unanswered.load(Relaxed)).await;
        ensure!(unanswered == 0, "{unanswered} sales got no answer, not even an error");
        self.extras.finish().await;
        self.chain.neighbours.hang_up();
        Ok(())
    }

    /// Stops the writers, lets the subscribers catch up, and checks every answer.
    pub async fn finish(mut self, rig: &Rig) -> Result<Run> {
        self.stop_writers(rig).await?;
        let (store, lanes) = self.ended.unwrap_or_default();
        let (chain, timed) = (&self.chain, self.chain.timed());
        let samples =
            self.writers.samples.iter().map(|samples| std::mem::take(&mut *samples.lock()));
        let volumes: Vec<_> = chain.plan.volumes.iter().cloned().zip(samples).collect();
        let ends = self.lanes_at_start.as_deref().zip(lanes.as_deref());
        let mut measured = Measured {
            subscribers: chain.plan.subscribers.len(),
            lanes: lanes.as_ref().map(Vec::len),
            takeovers: ends.map(|(start, end)| takeovers(start, end)),
            shards_moved: ends.and_then(|(start, end)| shards_moved(start, end)),
            errors: self.writers.errors.lock().clone(),
            timed_errors: self.writers.timed_errors.lock().clone(),
            resendings: chain.stores.as_deref().map(Stores::resendings).unwrap_or_default(),
            store,
            network: self.traffic,
            used: self.timeline.meter.groups,
            machine: self.timeline.meter.machine,
            ..Measured::of_sales(rig, &timed, &volumes)
        };
        let Extras { heads, cached_pages, bulk_loads, bulk_ledgers, .. } = &*self.extras;
        let others =
            [("head_read", heads), ("cached_read", cached_pages), ("bulk_load", bulk_loads)];
        measured.waits.extend(others.map(|(name, waits)| (name.into(), waits.lock().clone())));
        // A part that is ended from here on still leaves its figures.
        measured.checks.unchecked = volumes.len();
        measured.save(&rig.options)?;

        drain(|| self.subscribers.owed(Micros::MAX)).await;
        let (feed, verdict) = self.subscribers.finish().await;
        measured.waits.insert("feed".into(), feed);
        measured.checks = Checks { verdict, unchecked: 0 };
        let (began, bulk) = (clock::now(), bulk_ledgers.lock().clone());
        measured.checks.audit(rig, bulk, LARGE_VOLUMES_AT_ONCE).await?;
        if let Some(stores) = &chain.stores {
            stores.audit(rig, &mut measured.checks).await?;
        } else {
            for (volumes, at_once) in by_size(&chain.plan, &chain.ledgers) {
                let ledgers = volumes.into_iter().map(|(_, ledger)| ledger).collect();
                measured.checks.audit(rig, ledgers, at_once).await?;
            }
        }
        measured.audit_s = clock::seconds(clock::now() - began);
        eprintln!("checked in {:.1} s: {}", measured.audit_s, measured.checks.verdict);
        measured.save(&rig.options)?;
        if let Some(counter) = self.counter {
            // A part that has died may never hang up.
            let last_receipt = timed.end + receipt_time_max(rig).as_micros() as Micros;
            drop(tokio::time::timeout(clock::until(last_receipt), counter.close()).await);
        }
        Ok(Run { measured, timed, volumes })
    }
}

/// How often the lanes that ran from `start` to `end` changed their sequencer. Each change begins
/// an epoch.
fn takeovers(start: &[Lane], end: &[Lane]) -> u32 {
    let changes = |before: &Lane| {
        let after = end.iter().find(|after| after.number == before.number)?;
        after.epoch.checked_sub(before.epoch)
    };
    start.iter().filter_map(changes).sum()
}

/// How many shards have another lane at `end` than at `start`. One that is on its way has none.
/// `None` if the nodes do not list their shards.
fn shards_moved(start: &[Lane], end: &[Lane]) -> Option<usize> {
    let home = |lanes: &[Lane], shard| {
        lanes.iter().find(|lane| lane.shard_numbers.contains(&shard)).map(|lane| lane.number)
    };
    let are_listed = start.iter().chain(end).any(|lane| !lane.shard_numbers.is_empty());
    are_listed
        .then(|| Shard::all().filter(|shard| home(start, *shard) != home(end, *shard)).count())
}

/// Where each node has a part, the first asks for all, so that hundreds do not ask one node at once.
async fn lanes_now(rig: &Rig) -> Option<Vec<Lane>> {
    let asks = rig.options.running.beside.is_empty() || rig.options.part().index == 0;
    if asks { rig.lanes().await.ok() } else { None }
}

/// A store that does not answer costs the run its counts, and nothing else.
async fn store_now(rig: &Rig) -> Option<(Micros, Stats)> {
    let stats = rig.store_stats().await.inspect_err(|error| eprintln!("{error:#}"));
    Some((clock::now(), stats.ok()??))
}

type Volumes = Vec<(Volume, Arc<Ledger>)>;

/// The small volumes and the large ones, each with how many to work on at once.
fn by_size(plan: &Plan, ledgers: &[Arc<Ledger>]) -> [(Volumes, usize); 2] {
    let all = plan.volumes.iter().cloned().zip(ledgers.iter().cloned());
    let (large, small) = all.partition(|(volume, _)| volume.pages >= LARGE_PAGES);
    [(small, VOLUMES_AT_ONCE), (large, LARGE_VOLUMES_AT_ONCE)]
}

async fn preload(rig: &Rig, shape: &Shape, threads: Threads) -> Result<Arc<Chain>> {
    let mut plan = Plan::new(shape.census, &shape.placement, rig.seed, rig.options.part());
    if !rig.options.running.beside.is_empty() {
        plan.settle_at(rig.options.part().index);
    }
    if rig.options.stores.at_home {
        for Volume { writers, .. } in &mut plan.volumes {
            *writers = vec![writers[0]; writers.len()];
        }
    }
    ensure!(!plan.volumes.is_empty(), "this part has no volume: use fewer parts or a larger scale");
    let ledgers: Vec<_> =
        plan.volumes.iter().map(|volume| Ledger::new(volume.name.clone())).collect();
    eprintln!("loading {} volumes, with seed {}", ledgers.len(), rig.seed);
    let neighbours = Neighbours::meet(rig, &plan, &threads).await?;
    let began = clock::now();
    let stores = if rig.options.has_stores() {
        // Every sale of a real store changes its last pages, so none is more contended than another.
        let hot = plan.volumes.iter_mut().filter(|volume| volume.heat == Heat::Contended);
        hot.for_each(|volume| volume.heat = Heat::Hot);
        Some(Arc::new(Stores::load(rig, &mut plan, &ledgers, &neighbours).await?))
    } else {
        fill(rig, &plan, &ledgers).await?;
        None
    };
    eprintln!("loaded in {:.1} s", clock::seconds(clock::now() - began));
    let (timed_start, timed_end) = (Micros::MAX.into(), Micros::MAX.into());
    Ok(Arc::new(Chain { plan, ledgers, stores, neighbours, threads, timed_start, timed_end }))
}

async fn fill(rig: &Rig, plan: &Plan, ledgers: &[Arc<Ledger>]) -> Result<()> {
    let (clients, content) = (rig.clients()?, rig.options.content());
    for (volumes, at_once) in by_size(plan, ledgers) {
        let loads = stream::iter(volumes).map(|(volume, ledger)| {
            let client = clients[volume.writers[0]].clone();
            let load = async move { ledger.fill(&client, volume.pages, content).await };
            async { AbortOnDropHandle::new(tokio::spawn(load)).await? }
        });
        loads
            .buffer_unordered(at_once.div_ceil(rig.options.part().count))
            .try_collect::<()>()
            .await?;
    }
    Ok(())
}

/// Reads one page of each volume at each of its writers' nodes. Where another part will run the
/// sales, it uses one of `visitors`, as a connection that stayed open would go on sending pings.
async fn warm(chain: &Chain, writers: &Writers, visitors: Vec<Client>) {
    let volumes = chain.plan.volumes.iter().zip(&chain.ledgers);
    let visits = volumes.flat_map(|(volume, ledger)| {
        BTreeSet::from_iter(&volume.writers).into_iter().map(move |node| (ledger, *node))
    });
    let visit = |(ledger, node): (&Arc<Ledger>, usize)| {
        let ledger = ledger.clone();
        let visitor = chain.neighbours.beside(node).map(|_| visitors[node].clone());
        // The record has the answer, and a failure only leaves the volume cold.
        let read = async move |own| drop(ledger.read(&visitor.unwrap_or(own), None, &[0]).await);
        writers.call(node, read).map(drop)
    };
    stream::iter(visits).for_each_concurrent(2 * VOLUMES_AT_ONCE, visit).await;
}

/// Waits until `left` gives 0 or has long stopped falling, and returns what it last gave.
async fn drain(left: impl Fn() -> u64) -> u64 {
    let (mut least, mut since) = (left(), clock::now());
    while least > 0 && !has_stalled(since) {
        tokio::time::sleep(POLL_GAP).await;
        let now = left();
        if now < least {
            (least, since) = (now, clock::now());
        }
    }
    least
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lane(number: u8, shards: Range<usize>) -> Lane {
        let shard_numbers = Shard::all().filter(|shard| shards.contains(&shard.index())).collect();
        Lane { number, epoch: 1, sequencer: String::new(), commits_per_s: 0.0, shard_numbers }
    }

    #[test]
    fn a_move_counts_even_if_only_part_of_its_pause_is_timed() {
        let (whole, paused) = ([lane(0, 0..64)], [lane(0, 0..24)]);
        let split = [lane(0, 0..24), lane(1, 24..64)];
        assert_eq!(shards_moved(&split, &split), Some(0));
        assert_eq!(shards_moved(&whole, &split), Some(40));
        assert_eq!(shards_moved(&paused, &split), Some(40));
        assert_eq!(shards_moved(&whole, &paused), Some(40));
        assert_eq!(shards_moved(&[lane(0, 0..0)], &[lane(0, 0..0)]), None);
    }
}
