//! `fencepost lanes`.

use std::num::{NonZeroU8, NonZeroU32};

use anyhow::Context;
use clap::builder::BoolishValueParser;
use fencepost_consumers::LanePlan;
use fencepost_core::Shard;
use fencepost_engine::Tuning;

use super::{
    output::show_setting,
    store_options::{self, StoreOptions},
};

const MB: u64 = 1_000_000;

// The variables differ from a node's, or a look at the settings from its shell would change them.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// Keep at least this many lanes, from 1 to 64, however low the load.
    #[arg(long, env = "FENCEPOST_LANES_MIN_LANES", value_name = "N|default", value_parser = min_lanes)]
    min_lanes: Option<Setting<NonZeroU8>>,

    /// The commits a second for which one lane is planned. A lane's packets and bytes scale with it.
    #[arg(long, env = "FENCEPOST_LANES_LANE_RATE", value_name = "N|default", value_parser = lane_rate)]
    lane_rate: Option<Setting<NonZeroU32>>,

    /// The megabytes a second that a hub's link carries. Under 120, lanes are planned smaller.
    #[arg(long, env = "FENCEPOST_LANES_HUB_BANDWIDTH", value_name = "MB|default", value_parser = hub_bandwidth)]
    hub_bandwidth: Option<Setting<NonZeroU32>>,

    /// Forget which hubs have been slow, as after a move to stronger machines.
    #[arg(long, env = "FENCEPOST_LANES_FORGET", value_parser = BoolishValueParser::new())]
    forget: bool,
}

#[derive(Clone, Copy)]
struct Setting<T>(Option<T>);

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let is_changed = args.min_lanes.is_some()
        || args.lane_rate.is_some()
        || args.hub_bandwidth.is_some()
        || args.forget;
    let (store, _) = match is_changed {
        true => args.store.open_to_change().await?,
        false => args.store.open_existing().await?,
    };
    let now = store.host().now();
    let change = |plan: &mut LanePlan| {
        plan.min_lanes = args.min_lanes.map_or(plan.min_lanes, |setting| setting.0);
        plan.lane_rate = args.lane_rate.map_or(plan.lane_rate, |setting| setting.0);
        if let Some(Setting(mb)) = args.hub_bandwidth {
            plan.hub_bytes_per_s = mb.map(|mb| (u64::from(mb.get()) * MB, now));
        }
        if args.forget {
            plan.shunned.clear();
        }
    };
    let update = LanePlan::update(&store, change);
    let plan = if is_changed { store_options::change(update).await? } else { update.await? };
    let show = |name, set: Option<u32>, default: f64| match set {
        Some(value) => format!("{name}: {value}"),
        None => format!("{name}: default ({default}, unless the nodes have --{name})"),
    };
    let mut lines = vec![
        show("min-lanes", plan.min_lanes.map(|lanes| lanes.get().into()), 1.0),
        show("lane-rate", plan.lane_rate.map(NonZeroU32::get), Tuning::default().lane_aim),
        match plan.hub_bytes_per_s {
            Some((bytes, _)) => format!("hub-bandwidth: {} MB a second", bytes / MB),
            None => "hub-bandwidth: default (120 MB a second or more)".into(),
        },
    ];
    for (hub, _) in &plan.shunned {
        lines.push(format!("{hub} is chosen last, as it has been slower than the other hubs."));
    }
    show_setting(&lines.join("\n"), is_changed)
}

fn min_lanes(text: &str) -> anyhow::Result<Setting<NonZeroU8>> {
    let fits = |lanes: &NonZeroU8| usize::from(lanes.get()) <= Shard::COUNT;
    setting(text, fits).context("give a number from 1 to 64, or `default`")
}

fn lane_rate(text: &str) -> anyhow::Result<Setting<NonZeroU32>> {
    setting(text, |_| true).context("give a whole number above 0, such as 8000, or `default`")
}

fn hub_bandwidth(text: &str) -> anyhow::Result<Setting<NonZeroU32>> {
    setting(text, |_| true)
        .context("give megabytes a second as a whole number, such as 20, or `default`")
}

fn setting<T: std::str::FromStr>(text: &str, fits: impl Fn(&T) -> bool) -> Option<Setting<T>> {
    if text.trim().eq_ignore_ascii_case("default") {
        return Some(Setting(None));
    }
    text.trim().parse().ok().filter(fits).map(|value| Setting(Some(value)))
}
