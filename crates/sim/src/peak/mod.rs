//! The benchmark's traffic on machines of a limited capacity, with the engine's default settings.
//!
//! A [`Layout`] has the machines, and a [`Scenario`] says what happens to them. The [`Report`] has the
//! figures, and the targets that were missed. Every answer is audited.

mod layout;
mod report;
mod scenario;
mod shops;
mod targets;

use std::{cell::Cell, rc::Rc};

use clap::builder::RangedU64ValueParser;
use tracing::Level;

pub use layout::{Layout, Zones};
pub use report::Report;
pub use scenario::Scenario;

use crate::world::trace;
use crate::{Clients, Cluster, run::simulate};

/// What the meters call a lane with commits that was taken without a hand-over.
const TAKEOVER: &str = "peak: takeover";
const SHARD_MOVED: &str = "peak: shard moved";
const AUDITED_TOGETHER: usize = 512;

/// One run.
#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// What happens
    pub scenario: Scenario,
    /// The machines, and their share of the peak
    #[arg(long, env = "FENCEPOST_SIM_LAYOUT", default_value = "tiny")]
    pub layout: Layout,
    /// Chooses the traffic and every chance event
    #[arg(long, env = "FENCEPOST_SIM_FROM", default_value_t = 0)]
    pub seed: u64,
    /// Seconds before anything is measured. The trade rises through the first third. In `rush`
    /// they are idle [default: 30, or 300 in `rush`]
    #[arg(long, env = "FENCEPOST_SIM_WARMUP", value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub warmup: Option<u32>,
    /// Seconds at the peak with nothing wrong [default: 20 in `steady` and `rush`, or else 5]
    #[arg(long, env = "FENCEPOST_SIM_SECONDS", value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub seconds: Option<u32>,
    /// Another share of the peak than the layout's
    #[arg(long, env = "FENCEPOST_SIM_SCALE", value_parser = positive)]
    pub scale: Option<f64>,
    /// An ordinary volume's pages. The benchmark's 128 need 50 GB for the whole peak
    #[arg(long, env = "FENCEPOST_SIM_PAGES", default_value_t = 32, value_parser = clap::value_parser!(u32).range(32..=1024))]
    pub pages: u32,
    /// Another capacity for each hub's link, in MB/s each way
    #[arg(long, env = "FENCEPOST_SIM_HUB_MB_S", value_parser = positive)]
    pub hub_mb_s: Option<f64>,
    /// The fewest lanes, to see the engine apart from its planner
    #[arg(long, env = "FENCEPOST_SIM_MIN_LANES", value_parser = RangedU64ValueParser::<usize>::new().range(1..=64))]
    pub min_lanes: Option<usize>,
    /// One request to the store in a hundred takes 200-800 ms more
    #[arg(long, env = "FENCEPOST_SIM_TAIL")]
    pub tail: bool,
    /// Hosts withhold no CPU time
    #[arg(long, env = "FENCEPOST_SIM_QUIET_HOSTS")]
    pub quiet_hosts: bool,
    /// So many hubs are on hosts that withhold a third of their CPU time: the first, the third, and so on.
    /// The sales that begin on them are left out
    #[arg(long, env = "FENCEPOST_SIM_STARVED_HUBS", default_value_t = 0)]
    pub starved_hubs: usize,
    /// One edge in ten is on such a host. The sales that begin on those are left out
    #[arg(long, env = "FENCEPOST_SIM_STARVED_EDGES")]
    pub starved_edges: bool,
    /// In `zone`, lose one of three real zones for 40 s [default: a third of the nodes, drawn at random]
    #[arg(long, env = "FENCEPOST_SIM_ZONES")]
    pub zones: Option<Zones>,
    /// Round trips take about 2 ms, and 20 at p99. Starved hubs keep their CPU time, and theirs take 9 and 80
    #[arg(long, env = "FENCEPOST_SIM_LATE_LINKS")]
    pub late_links: bool,
    /// Print the engine's log to standard error, down to this level
    #[arg(long, env = "FENCEPOST_SIM_LOG")]
    pub log: Option<Level>,
}

fn positive(text: &str) -> Result<f64, String> {
    let number = text.trim().parse().ok().filter(|number| (0.001..=1000.0).contains(number));
    number.ok_or_else(|| "it is a number from 0.001 to 1000".into())
}

impl Options {
    /// Runs it, on this thread.
    pub fn run(&self) -> Report {
        let report = Rc::new(Cell::new(None));
        let (options, made) = (self.clone(), report.clone());
        let trace = simulate(self.seed, false, async move {
            let log = options.log;
            trace::listen(move |level, message, fields| {
                count_moves(message, fields);
                if log.is_some_and(|lowest| level <= lowest) {
                    eprint!("{}", trace::line(format_args!("{level} {message}{fields}")));
                }
            });
            let clients = Clients::new(Cluster::new(layout::setup(&options)));
            made.set(Some(scenario::play(&options, &clients).await));
            clients.audit_in_groups(AUDITED_TOGETHER).await;
        });
        Report { violations: trace.violations, ..report.take().unwrap_or_default() }
    }
}

fn count_moves(message: &str, fields: &str) {
    let field =
        |name| fields.split(' ').find_map(|field| field.strip_prefix(name)?.strip_prefix('='));
    let number = |name| field(name).and_then(|text| text.parse().ok()).expect("it is logged");
    match message {
        "took the lane" if number("recovered") > 0 && field("handed_over") != Some("true") => {
            trace::count(TAKEOVER);
        }
        "adopted shards" => trace::add(SHARD_MOVED, number("shards")),
        _ => {}
    }
}
