//! What happens in each scenario, and when.

use std::{rc::Rc, time::Duration};

use tokio::time::sleep;

use super::layout::Machines;
use super::{Options, Report, shops::Shops};
use crate::world::{Capacity, Fate, Request, Servers, Way, Weather, dice, ms, trace, zone_of};
use crate::{Clients, Cluster, Meters, Span};

const RUSH_S: u32 = 20;
const FAILURE_S: u32 = 12;
const ZONE_S: u32 = 40;
const FREEZE_S: u32 = 10;
const CAP_S: u32 = 30;
const AWAY_S: u32 = 10;
const STAMPEDE_S: u32 = 10;
/// For how long the p99 is measured once the cluster should have recovered.
const AFTER_S: u32 = 4;

/// What happens to the trade or to the machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The peak, with nothing wrong
    Steady,
    /// No sales, and then the peak within 20 s
    Rush,
    /// A tenth of the hubs and edges reach neither the others nor the store for 12 s
    CutOff,
    /// The same, but their clients lose them too, and they include two sequencers and the standby of one
    Partition,
    /// A third of the hubs and edges are cut off from all others, their clients included, for 12 s
    Zone,
    /// As in `cut-off`, but they have no power for 12 s
    PowerLoss,
    /// One machine of the store is frozen for 10 s
    FrozenStore,
    /// All hubs are capped for 30 s at half of what the busiest sent
    CappedHubs,
    /// Subscribers leave for 10 s. They return as all nodes start again with empty caches
    Stampede,
}

/// The spans of a run that are measured.
pub struct Phases {
    /// The peak with nothing wrong.
    pub usual: Span,
    /// The rush, or the fault.
    pub during: Option<Span>,
    /// From when a cluster should be over its fault.
    pub after: Option<Span>,
    /// The nodes that failed. The sales that began there are left out from then on.
    pub failed: Vec<usize>,
}

struct Stage<'a> {
    cluster: &'a Rc<Cluster>,
    machines: Machines,
    servers: Servers,
    meters: Meters,
}

pub async fn play(options: &Options, clients: &Rc<Clients>) -> Report {
    let (cluster, machines) = (&clients.cluster, Machines::of(options));
    let servers = machines.limit(cluster, !options.quiet_hosts);
    if options.tail {
        let mishaps = vec![(|| Fate::Late(dice::time(200..800))) as fn() -> Fate];
        cluster.store.set_weather(Weather { mishap_rate: 0.01, mishaps, ..Weather::default() });
    }
    cluster.start_all().await;
    while cluster.lanes_known_to(0) < options.min_lanes.unwrap_or(1) {
        sleep(ms(1000)).await;
    }
    let shops = Shops::make(clients, &machines, options).await;
    let stage = Stage { cluster, machines, servers, meters: Meters::new(cluster.clone()) };
    let phases = match options.scenario {
        Scenario::Rush => stage.rush(options, &shops).await,
        _ => stage.peak(options, &shops).await,
    };
    shops.close().await;
    // The audit reads all history back, which thin links could not carry in time.
    for node in cluster.numbers() {
        cluster.interfaces.limit(node, Way::Out, None);
        cluster.interfaces.limit(node, Way::In, None);
    }
    Report::new(options, &shops, &stage.meters, &phases)
}

impl Stage<'_> {
    /// Lets seconds pass, with a sign of life for each.
    async fn pass(&self, seconds: u32) -> Span {
        let mut span = self.meters.pass(0).await;
        for _ in 0..seconds {
            let second = self.meters.pass(1).await;
            let (saved, lanes) =
                (self.meters.counted("sale: saved", &second), self.meters.lanes(&second));
            if saved > 0 {
                eprint!("{}", trace::line(format_args!("{saved} sales saved, on {lanes} lanes")));
            }
            span.end = second.end;
        }
        span
    }

    async fn rush(&self, options: &Options, shops: &Rc<Shops>) -> Phases {
        self.pass(options.warmup.unwrap_or(300)).await;
        shops.open(Duration::from_secs(RUSH_S.into()));
        let rush = self.pass(RUSH_S).await;
        let usual = self.pass(options.seconds.unwrap_or(20)).await;
        Phases { during: Some(rush.start..usual.end), usual, after: None, failed: Vec::new() }
    }

    async fn peak(&self, options: &Options, shops: &Rc<Shops>) -> Phases {
        let warmup = options.warmup.unwrap_or(30);
        shops.open(ms(1000) * warmup / 3);
        self.pass(warmup).await;
        let seconds = if options.scenario == Scenario::Steady { 20 } else { 5 };
        let usual = self.pass(options.seconds.unwrap_or(seconds)).await;
        // The last usual sales must not meet the fault.
        self.pass(1).await;
        let mut failed = Vec::new();
        let (during, recovery_s) = match options.scenario {
            Scenario::Steady | Scenario::Rush => {
                return Phases { usual, during: None, after: None, failed };
            }
            Scenario::CutOff | Scenario::PowerLoss => {
                failed = self.one_in(10);
                (self.cut_off(&failed, options.scenario == Scenario::PowerLoss, FAILURE_S).await, 2)
            }
            Scenario::Partition | Scenario::Zone => {
                let seconds;
                (failed, seconds) = match options.scenario {
                    Scenario::Zone if options.zones.is_some() => (self.busiest_zone(), ZONE_S),
                    Scenario::Zone => (self.one_in(3), FAILURE_S),
                    _ => (self.with_a_standby(self.one_in(10)), FAILURE_S),
                };
                failed.iter().for_each(|node| shops.clients.paths.cut(*node));
                let during = self.cut_off(&failed, false, seconds).await;
                shops.clients.paths.mend();
                (during, if options.scenario == Scenario::Zone { 5 } else { 2 })
            }
            Scenario::FrozenStore => {
                let _thaws = self.servers.freeze(0).drop_guard();
                (self.pass(FREEZE_S).await, 5)
            }
            Scenario::CappedHubs => (self.cap_hubs(&usual).await, 5),
            Scenario::Stampede => (self.stampede(shops).await, 0),
        };
        self.pass(recovery_s).await;
        Phases { usual, during: Some(during), after: Some(self.pass(AFTER_S).await), failed }
    }

    /// One in so many hubs, of which one at least runs a lane, and as many of the edges.
    fn one_in(&self, parts: usize) -> Vec<usize> {
        let (hubs, nodes) = (self.machines.hubs.count, self.machines.nodes());
        let part = |numbers: std::ops::Range<usize>| {
            let mut all = Vec::from_iter(numbers);
            dice::shuffle(&mut all);
            all.truncate(all.len().div_ceil(parts));
            all
        };
        let (mut failed, lanes) = (part(0..hubs), self.cluster.lanes_seen_by(0));
        if !lanes.is_empty() && !lanes.iter().any(|(node, _)| failed.contains(node)) {
            failed[0] = dice::pick(&lanes).0;
        }
        // The last node tells the meters how many lanes there are.
        failed.extend(part(hubs..nodes - 1));
        failed
    }

    /// The nodes of the zone with the most lanes, but for the last node, which the meters ask.
    fn busiest_zone(&self) -> Vec<usize> {
        let lanes = self.cluster.lanes_seen_by(0);
        let held = |zone: &usize| lanes.iter().filter(|(hub, _)| zone_of(*hub) == *zone).count();
        let busiest = lanes.iter().map(|(hub, _)| zone_of(*hub)).max_by_key(held);
        Vec::from_iter((0..self.machines.nodes() - 1).filter(|it| Some(zone_of(*it)) == busiest))
    }

    /// Puts two sequencers, and the standby of one, in the place of the first hubs that fail.
    fn with_a_standby(&self, mut failed: Vec<usize>) -> Vec<usize> {
        let mut lanes = self.cluster.lanes_seen_by(0);
        dice::shuffle(&mut lanes);
        let standby = lanes[0].1.standby.as_ref().and_then(|at| self.cluster.number_of(at));
        let hubs = Vec::from_iter(lanes.iter().take(2).map(|(node, _)| *node).chain(standby));
        let tenth = failed.iter().filter(|node| **node < self.machines.hubs.count).count();
        failed.splice(..hubs.len().min(tenth), hubs);
        failed.sort_unstable();
        failed.dedup();
        failed
    }

    /// A machine without power resets no connection, so it is cut off too.
    async fn cut_off(&self, failed: &[usize], loses_power: bool, seconds: u32) -> Span {
        let (cluster, cut) = (self.cluster, failed.to_vec());
        let everyone = Vec::from_iter(cluster.numbers());
        cluster.cut(failed, &everyone);
        let lose = move |request: Request<'_>| cut.contains(&request.node).then_some(Fate::Lost);
        let store_cut = cluster.store.intercept(lose);
        failed.iter().filter(|_| loses_power).for_each(|node| cluster.kill(*node));
        let during = self.pass(seconds).await;
        cluster.mend(failed, &everyone);
        store_cut.cancel();
        failed.iter().for_each(|node| cluster.launch(*node));
        during
    }

    async fn stampede(&self, shops: &Shops) -> Span {
        shops.are_subscribers_away.set(true);
        self.pass(AWAY_S).await;
        for node in self.cluster.numbers() {
            self.cluster.kill(node);
            self.cluster.launch(node);
        }
        shops.are_subscribers_away.set(false);
        self.pass(STAMPEDE_S).await
    }

    async fn cap_hubs(&self, usual: &Span) -> Span {
        let Machines { hubs, hub_link, .. } = self.machines;
        let limit = |link| {
            (0..hubs.count)
                .for_each(|hub| self.cluster.interfaces.limit(hub, Way::Out, Some(link)));
        };
        limit(Capacity { bytes_per_s: self.meters.busiest(usual, Way::Out).0 / 2.0, ..hub_link });
        let during = self.pass(CAP_S).await;
        limit(hub_link);
        during
    }
}
