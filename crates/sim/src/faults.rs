//! What a seeded run does to its cluster. Each fault lasts a while, and then undoes itself.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use fencepost_bucket::envelope::Stored;
use fencepost_core::Lsn;
use fencepost_log::{Content, Slot};
use futures::{StreamExt, channel::mpsc};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::log_faults::LogFault;
use crate::world::{Fate, Kind, Request, Weather, dice, ms, spawn, trace};
use crate::{Clients, Cluster, sale};

/// The kinds of fault.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill,
    KillAll,
    /// A kill that closes no connection.
    PowerLoss,
    CleanStop,
    Pause,
    /// The next node to write a certain kind of object is paused or killed, with that write held.
    Ambush,
    /// A sequencer starts many slots in a row, which land late or never, among late fences.
    Scramble,
    CutLink,
    Isolate,
    /// Isolation with reads that come late, so that others take a lane while its holder feels well.
    Deceive,
    Partition,
    ResetConnections,
    CutFromStore,
    StoreOutage,
    /// As when S3 throttles one prefix.
    SomeKeysFail,
    ClockJump,
    DiskRot,
    DiskFull,
    /// Only runs with log buckets draw it.
    Log(LogFault),
}

impl Fault {
    pub const ALL: [Self; 18] = [
        Self::Kill,
        Self::KillAll,
        Self::PowerLoss,
        Self::CleanStop,
        Self::Pause,
        Self::Ambush,
        Self::Scramble,
        Self::CutLink,
        Self::Isolate,
        Self::Deceive,
        Self::Partition,
        Self::ResetConnections,
        Self::CutFromStore,
        Self::StoreOutage,
        Self::SomeKeysFail,
        Self::ClockJump,
        Self::DiskRot,
        Self::DiskFull,
    ];
}

/// Injects faults until it is told to heal.
#[derive(Clone)]
pub struct Saboteur {
    pub cluster: Rc<Cluster>,
    pub clients: Rc<Clients>,
    pub heal: CancellationToken,
}

impl Saboteur {
    /// Draws faults of these kinds, which may overlap. Returns once all are undone.
    pub async fn run(self, kinds: Vec<Fault>, gap_ms_max: u64) {
        let mut running = Vec::new();
        while self.wait(ms(dice::within(0..gap_ms_max))).await {
            let (this, fault) = (self.clone(), dice::pick(&kinds));
            // Some outlast the patience of a request to the store.
            let lasting = dice::time(dice::pick(&[50, 50, 50, 6000])..12_000);
            running.push(spawn(async move { this.inject(fault, lasting).await }));
        }
        futures::future::join_all(running).await;
    }

    /// Whether that much time has passed with no order to heal.
    pub async fn wait(&self, time: Duration) -> bool {
        tokio::time::timeout(time, self.heal.cancelled()).await.is_err()
    }

    /// Most often a sequencer, since that is where a fault hurts.
    fn victim(&self) -> usize {
        let any = dice::within(self.cluster.numbers());
        let lanes = self.cluster.lanes_seen_by(any);
        if lanes.is_empty() || dice::chance(0.3) { any } else { dice::pick(&lanes).0 }
    }

    pub async fn inject(&self, fault: Fault, lasting: Duration) {
        let (cluster, victim) = (&self.cluster, self.victim());
        trace::count(&format!("fault: {fault:?}"));
        trace::tell(format_args!("FAULT {fault:?} n{victim} for {lasting:?}"));
        let others: Vec<_> = cluster.numbers().filter(|node| *node != victim).collect();
        match fault {
            Fault::Kill => self.kill(&[victim], lasting).await,
            Fault::KillAll => self.kill(&Vec::from_iter(cluster.numbers()), lasting / 4).await,
            Fault::PowerLoss => {
                let silence = self.cut(both_ways(&[victim], &others), lasting);
                futures::future::join(silence, self.kill(&[victim], lasting)).await;
            }
            Fault::CleanStop => {
                cluster.stop(victim).await;
                self.restart(&[victim], lasting).await;
            }
            Fault::Pause => self.pause(victim, lasting).await,
            Fault::Ambush => self.ambush(lasting).await,
            Fault::Scramble => self.scramble(victim, &others, lasting).await,
            Fault::CutLink => {
                let links = both_ways(&[victim], &[dice::within(cluster.numbers())]);
                self.cut(dice::some(&links), lasting).await;
            }
            Fault::Isolate => {
                let mut links = both_ways(&[victim], &others);
                let spared = dice::within(0..4);
                links.retain(|(from, _)| spared != usize::from(*from == victim));
                self.cut(links, lasting).await;
            }
            Fault::Deceive => {
                let late = move |request: Request<'_>| {
                    (request.node == victim && request.kind == Kind::Get)
                        .then(|| Fate::ReplyLate(ms(dice::within(50..200))))
                };
                let _rule = cluster.store.intercept(late).drop_guard();
                self.cut(both_ways(&[victim], &others), lasting).await;
            }
            Fault::Partition => {
                let (left, right): (Vec<_>, Vec<_>) =
                    cluster.numbers().partition(|_| dice::chance(0.5));
                self.cut(both_ways(&left, &right), lasting).await;
            }
            Fault::ResetConnections => cluster.wires.reset(victim),
            Fault::CutFromStore => self.cut_store(Some(victim), "", lasting).await,
            Fault::StoreOutage => self.cut_store(None, "", lasting).await,
            Fault::SomeKeysFail => {
                let part = dice::pick(&["shards/", "shards/", "manifest", "lanes/"]);
                self.cut_store(None, part, lasting).await;
            }
            Fault::ClockJump => {
                let skew_us = dice::time(1..100_000_000).as_micros() as i64;
                cluster.process(victim).skew_clock(skew_us * dice::pick(&[-1, 1]));
            }
            Fault::DiskRot => match dice::within(0..3) {
                0 => cluster.disk(victim).rot_indexes(),
                1 => cluster.disk(victim).lose_writes(),
                _ => _ = cluster.disk(victim).rot(),
            },
            Fault::DiskFull => {
                cluster.disk(victim).set_full(true);
                self.wait(lasting).await;
                cluster.disk(victim).set_full(false);
            }
            Fault::Log(fault) => self.inject_in_log(fault, victim, lasting).await,
        }
        trace::tell(format_args!("UNDONE {fault:?} n{victim}"));
    }

    async fn kill(&self, nodes: &[usize], lasting: Duration) {
        nodes.iter().for_each(|node| self.cluster.kill(*node));
        self.restart(nodes, lasting).await;
    }

    async fn restart(&self, nodes: &[usize], after: Duration) {
        self.wait(after).await;
        for &node in nodes {
            if dice::chance(0.5) {
                self.cluster.disk(node).wipe();
            }
            self.cluster.launch(node);
        }
    }

    async fn pause(&self, node: usize, lasting: Duration) {
        let process = self.cluster.process(node);
        process.pause();
        self.wait(lasting).await;
        process.resume();
    }

    async fn ambush(&self, lasting: Duration) {
        let (kind, part) = dice::pick(&[
            (Kind::Put, ""),
            (Kind::Put, "manifest"),
            (Kind::Put, "shards/"),
            (Kind::Get, "shards/"),
            (Kind::Get, "manifest"),
            (Kind::Delete, ""),
            (Kind::List, ""),
        ]);
        let (release, holds) = (CancellationToken::new(), dice::chance(0.5));
        let (spring, mut sprung) = mpsc::unbounded();
        let (held, nodes) = (release.clone(), self.cluster.numbers());
        let trap = self.cluster.store.intercept(move |request| {
            let fits = request.kind == kind && request.key.contains(part);
            (fits && nodes.contains(&request.node)).then_some(())?;
            spring.unbounded_send(request.node).ok()?;
            holds.then(|| Fate::Held(held.clone()))
        });
        let victim = self.heal.run_until_cancelled(sprung.next()).await.flatten();
        trap.cancel();
        if let Some(victim) = victim {
            trace::tell(format_args!("AMBUSH n{victim}"));
            if dice::chance(0.7) {
                self.pause(victim, lasting).await;
            } else {
                self.kill(&[victim], lasting).await;
            }
        }
        release.cancel();
    }

    async fn scramble(&self, victim: usize, others: &[usize], lasting: Duration) {
        let (release, mut fates) = (CancellationToken::new(), BTreeMap::new());
        let (held, share) = (release.clone(), dice::pick(&[0.3, 0.7, 0.9]));
        let rule = self.cluster.store.intercept(move |request| {
            let is_fence =
                matches!(Slot::open(request.key, request.body).ok()?.content, Content::Fence(_));
            let late = Fate::Late(ms(dice::within(100..2500)));
            // Each repeat meets the same fate as the first put, or it would mend the log.
            let fate = fates
                .entry((request.node, request.log, request.key.to_owned()))
                .or_insert_with(|| match is_fence {
                    true => dice::chance(0.3).then_some(late),
                    false => (request.node == victim && dice::chance(share))
                        .then(|| dice::pick(&[late, Fate::Lost, Fate::Held(held.clone())])),
                });
            fate.clone()
        });
        let node = self.cluster.serving(victim);
        let mut commits = Vec::new();
        for node in node.iter().cycle().take(dice::within(2..14)) {
            let (clients, node) = (self.clients.clone(), node.clone());
            // No consumer would keep a new volume from retention.
            let makes_volume = !clients.retains.get() && dice::chance(0.3);
            commits.push(spawn(async move {
                if makes_volume {
                    let volume = format!("new-{}", dice::any()).parse().expect("it is a name");
                    clients.commit(&node, &sale(&volume, Lsn::EMPTY)).await;
                } else {
                    clients.write_nothing(&node).await;
                }
            }));
            sleep(ms(15)).await;
        }
        let process = self.cluster.process(victim);
        match dice::within(0..4) {
            0 => self.cut(both_ways(&[victim], others), lasting).await,
            1 => self.kill(&[victim], lasting).await,
            _ => {
                process.pause();
                self.wait(lasting).await;
            }
        }
        rule.cancel();
        release.cancel();
        sleep(ms(100)).await;
        process.resume();
        futures::future::join_all(commits).await;
    }

    pub async fn cut(&self, links: Vec<(usize, usize)>, lasting: Duration) {
        trace::tell(format_args!("CUT {links:?}"));
        links.iter().for_each(|(from, to)| self.cluster.wires.cut(*from, *to));
        self.wait(lasting).await;
        links.iter().for_each(|(from, to)| self.cluster.wires.mend(*from, *to));
    }

    async fn cut_store(&self, victim: Option<usize>, part: &'static str, lasting: Duration) {
        let hits = move |request: Request<'_>| {
            victim.is_none_or(|node| node == request.node) && request.key.contains(part)
        };
        self.spoil(hits, lasting).await;
    }

    /// Has the requests that it `hits` meet one kind of mishap.
    pub async fn spoil(
        &self,
        hits: impl Fn(Request<'_>) -> bool + Send + 'static,
        lasting: Duration,
    ) {
        let release = CancellationToken::new();
        let mishap = dice::pick(&Weather::MISHAPS);
        let held = dice::chance(0.25).then(|| Fate::Held(release.clone()));
        let only_puts = dice::chance(0.25);
        let rule = self.cluster.store.intercept(move |request| {
            let spared = only_puts && request.kind != Kind::Put;
            (hits(request) && !spared).then(|| held.clone().unwrap_or_else(mishap))
        });
        self.wait(lasting).await;
        rule.cancel();
        sleep(ms(1)).await;
        release.cancel();
    }
}

/// Every link between two sets of nodes.
pub fn both_ways(left: &[usize], right: &[usize]) -> Vec<(usize, usize)> {
    left.iter().flat_map(|&a| right.iter().flat_map(move |&b| [(a, b), (b, a)])).collect()
}
