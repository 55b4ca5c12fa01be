//! Keeps the planner in step with the bucket, which has its settings and what it has learned.
//!
//! So the next planner goes on where this one stopped. The lanes themselves are in the manifests.

use std::time::Duration;

use fencepost_consumers::LanePlan;
use fencepost_core::Timestamp;
use fencepost_sequencer::{Aims, Hub, LaneLoad, Lessons, Plan, Planner};
use tokio::time::{Instant, timeout};

use crate::env::Env;

/// The settings are read once in so many looks.
const READ_GAP_LOOKS: u32 = 10;
/// Lanes matter more than their settings, so the planner waits no longer for those.
const STORE_PATIENCE: Duration = Duration::from_secs(2);
/// Machines get better, and a bad day should not cost writes for good. So a link's capacity is taken
/// to double in this time, and a slow hub gets another chance after that one.
const CAPACITY_DOUBLES_IN: Duration = Duration::from_secs(7 * 24 * 3600);
const SHUNNED_FOR: Duration = Duration::from_secs(6 * 3600);

/// One node's time as the planner.
#[derive(Default)]
pub struct StoredPlanner {
    planner: Planner,
    stored: LanePlan,
    read_at: Option<Instant>,
    /// What the bucket does not have yet.
    is_capacity_unsaved: bool,
    unsaved_shunned: Vec<String>,
}

impl StoredPlanner {
    /// Reads the settings, and saves what has been learned, if it is time.
    pub async fn sync(&mut self, env: &Env) {
        let gap = env.config.tuning.plan_gap * READ_GAP_LOOKS;
        if self.read_at.is_some_and(|at| at.elapsed() < gap) {
            return;
        }
        self.read_at = Some(Instant::now());
        let now = env.host.now();
        let save = |plan: &mut LanePlan| {
            if self.is_capacity_unsaved {
                let link = self.planner.lessons.link_bytes_per_s;
                plan.link_bytes_per_s = link.map(|bytes| (bytes as u64, now));
            }
            let new = &self.unsaved_shunned;
            plan.shunned.retain(|(hub, at)| age(*at, now) < SHUNNED_FOR && !new.contains(hub));
            plan.shunned.extend(new.iter().map(|hub| (hub.clone(), now)));
        };
        match timeout(STORE_PATIENCE, LanePlan::update(&env.store, save)).await {
            Ok(Ok(stored)) => {
                let faded = |(bytes, at): (u64, Timestamp)| {
                    bytes as f64 * age(at, now).div_duration_f64(CAPACITY_DOUBLES_IN).exp2()
                };
                self.planner.lessons = Lessons {
                    link_bytes_per_s: stored.link_bytes_per_s.map(faded),
                    shunned: stored.shunned.iter().map(|(hub, _)| hub.clone()).collect(),
                };
                (self.stored, self.is_capacity_unsaved) = (stored, false);
                self.unsaved_shunned.clear();
            }
            Ok(Err(error)) => tracing::warn!("lanes are planned as before: {error}"),
            Err(_) => {}
        }
    }

    /// The next change.
    pub fn look(&mut self, env: &Env, lanes: &[LaneLoad], hubs: &[Hub]) -> Option<Plan> {
        let (config, LanePlan { lane_rate, min_lanes, .. }) = (&env.config, &self.stored);
        let aims = Aims {
            lane_rate: lane_rate.map_or(config.tuning.lane_aim, |rate| rate.get().into()),
            lanes_min: min_lanes.map_or(config.lanes_min, |lanes| lanes.get().into()),
            shrink_delay: config.tuning.shrink_delay,
        };
        let before = self.planner.lessons.clone();
        let plan = self.planner.look(env.host.uptime(), aims, lanes, hubs);
        let Lessons { link_bytes_per_s, shunned } = &self.planner.lessons;
        if *link_bytes_per_s != before.link_bytes_per_s {
            let is_lower = |bytes: &f64| before.link_bytes_per_s.is_none_or(|known| *bytes < known);
            match link_bytes_per_s.filter(is_lower).map(|bytes| (bytes / 1e6).round()) {
                Some(mb_per_s) => {
                    tracing::info!(
                        mb_per_s,
                        "the hubs' links are full, so lanes are planned smaller"
                    );
                }
                None => {
                    tracing::warn!("links are slow however small the lanes; look at the network")
                }
            }
            (self.is_capacity_unsaved, self.read_at) = (true, None);
        }
        for hub in shunned.iter().filter(|hub| !before.shunned.contains(hub)) {
            tracing::warn!(
                hub,
                "a hub is slower than the others, and lanes avoid it; look at its host and its link"
            );
            self.unsaved_shunned.push(hub.clone());
            self.read_at = None;
        }
        plan
    }
}

fn age(of: Timestamp, now: Timestamp) -> Duration {
    Duration::from_micros(now.0.saturating_sub(of.0))
}
