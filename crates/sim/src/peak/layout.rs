//! The machines of a run. Hubs may carry lanes, and have the first numbers. Edges may not.

use std::time::Duration;

use tokio::time::sleep;

use super::Options;
use crate::world::{Capacity, Processor, Servers, Way, dice, ms, spawn};
use crate::{Cluster, Setup};

/// What a real machine's link carried. One that is full delays much before it loses anything.
pub const LINK: Capacity = Capacity { bytes_per_s: 90e6, packets_per_s: 25e3, buffer: ms(250) };
/// A busy host withholds a machine's cores for so long, about twice a second. That makes a timer
/// 10 ms late at p99.
const STALL_MS: std::ops::Range<u64> = 5..25;
const STALL_GAP_MS: std::ops::Range<u64> = 0..1000;
/// A starved one withholds them for so long, and then lets the machine run for so long.
const STARVED_MS: std::ops::Range<f64> = 10.0..250.0;
const STARVED_GAP_MS: std::ops::Range<u64> = 0..300;
/// It begins once the first lanes have been placed.
const STARVED_FROM: Duration = Duration::from_secs(5);
/// With late links, the median delay of what a node sends, and of what a starved hub does.
const JITTER: Duration = ms(1);
const STARVED_JITTER: Duration = ms(8);
/// All nodes share one process here, so each keeps fewer recent commits than a real one.
const WINDOW_BYTES: usize = 24 << 20;

/// A set of machines, with the share of the peak that they should hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Layout {
    /// 40 nodes and 2,400 sales a second
    Tiny,
    /// 100 nodes and 15,000 sales a second, with hubs of 20 MB/s
    Small,
    /// 400 nodes and 60,000 sales a second
    Large,
    /// 1,000 nodes and 60,000 sales a second
    Huge,
}

/// Whether nodes are told their zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Zones {
    /// Each has its `--zone`
    Named,
    /// None has
    Unnamed,
}

/// So many machines with so many cores each.
#[derive(Clone, Copy)]
pub struct Group {
    pub count: usize,
    cores: f64,
}

#[derive(Clone, Copy)]
pub struct Machines {
    pub hubs: Group,
    pub hub_link: Capacity,
    edges: Group,
    /// The nodes of one machine share its cores and its link evenly.
    nodes_on_an_edge: usize,
    store: Group,
    starved_hubs: usize,
    starved_edges: bool,
    late_links: bool,
    pub scale: f64,
}

impl Machines {
    pub fn of(options: &Options) -> Self {
        let of = |count, cores| Group { count, cores };
        let (hubs, edges, nodes_on_an_edge, store, scale, hub_mb_s) = match options.layout {
            Layout::Tiny => (of(10, 2.0), of(10, 2.0), 3, of(4, 2.0), 0.04, 90.0),
            Layout::Small => (of(16, 2.0), of(12, 4.0), 7, of(4, 2.0), 0.25, 20.0),
            Layout::Large => (of(32, 4.0), of(184, 2.0), 2, of(32, 4.0), 1.0, 90.0),
            Layout::Huge => (of(64, 4.0), of(468, 2.0), 2, of(32, 4.0), 1.0, 90.0),
        };
        let hub_link = Capacity { bytes_per_s: options.hub_mb_s.unwrap_or(hub_mb_s) * 1e6, ..LINK };
        let scale = options.scale.unwrap_or(scale);
        Self {
            hubs,
            hub_link,
            edges,
            nodes_on_an_edge,
            store,
            starved_hubs: options.starved_hubs,
            starved_edges: options.starved_edges,
            late_links: options.late_links,
            scale,
        }
    }

    pub fn is_starved(&self, node: usize) -> bool {
        match node < self.hubs.count {
            true => node < 2 * self.starved_hubs && node.is_multiple_of(2),
            false => self.starved_edges && node.is_multiple_of(10),
        }
    }

    pub fn nodes(&self) -> usize {
        self.hubs.count + self.edges.count * self.nodes_on_an_edge
    }

    /// Gives each node and the store their cores and links.
    pub fn limit(&self, cluster: &Cluster, are_hosts_busy: bool) -> Servers {
        let share = 1.0 / self.nodes_on_an_edge as f64;
        let edge_link = Capacity {
            bytes_per_s: LINK.bytes_per_s * share,
            packets_per_s: LINK.packets_per_s * share,
            ..LINK
        };
        for node in cluster.numbers() {
            let (cores, link) = match node < self.hubs.count {
                true => (self.hubs.cores, self.hub_link),
                false => (self.edges.cores * share, edge_link),
            };
            let processor = cluster.process(node).processor;
            processor.limit(cores);
            cluster.interfaces.limit(node, Way::Out, Some(link));
            cluster.interfaces.limit(node, Way::In, Some(link));
            let has_late_link = self.is_starved(node) && self.late_links && node < self.hubs.count;
            if self.late_links {
                let median = if has_late_link { STARVED_JITTER } else { JITTER };
                cluster.interfaces.jitter(node, median);
            }
            if self.is_starved(node) && !has_late_link {
                spawn(starve(processor)).forget();
            } else if are_hosts_busy {
                spawn(stall_at_times(processor)).forget();
            }
        }
        let Group { count, cores } = self.store;
        let servers = Servers::new(count, cores, LINK, cluster.interfaces.clone());
        cluster.store.run_on(servers.clone());
        servers
    }
}

async fn stall_at_times(processor: Processor) {
    loop {
        sleep(ms(dice::within(STALL_GAP_MS))).await;
        processor.withhold(Duration::from_millis(dice::within(STALL_MS)));
    }
}

/// Short stalls are the most frequent: each doubling of the length is as likely as the next.
async fn starve(processor: Processor) {
    sleep(STARVED_FROM).await;
    loop {
        let stall_ms = dice::within(STARVED_MS.start.ln()..STARVED_MS.end.ln()).exp();
        processor.withhold(ms(stall_ms as u64));
        sleep(ms(stall_ms as u64 + dice::within(STARVED_GAP_MS))).await;
    }
}

pub fn setup(options: &Options) -> Setup {
    let (machines, min_lanes) = (Machines::of(options), options.min_lanes);
    // A limited interface holds a frame until the clock's next step, which stands for the wire.
    let setup = Setup { network_latency_ms: 0..1, ..Setup::nodes(machines.nodes()) };
    let setup = setup.configured(move |node, config| {
        config.sequences = node < machines.hubs.count;
        config.lanes_min = min_lanes.unwrap_or(config.lanes_min);
        (config.disk, config.window_bytes) = (None, WINDOW_BYTES);
    });
    if options.zones == Some(Zones::Named) { setup.in_zones() } else { setup }
}
