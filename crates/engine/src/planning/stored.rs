//! Keeps the planner in step with the bucket, which has its settings and what it has learned.
//!
//! So the next planner goes on where this one stopped. The lanes themselves are in the manifests.

use std::time::Duration;

use fencepost_consumers::LanePlan;
use fencepost_core::Timestamp;
use fencepost_sequencer::{Aims, Hub, LaneLoad, Plan, Planner};
use tokio::time::{Instant, timeout};

use crate::env::Env;

/// The settings are read once in so many looks.
const READ_GAP_LOOKS: u32 = 10;
/// Lanes matter more than their settings, so the planner waits no longer for those.
const STORE_PATIENCE: Duration = Duration::from_secs(2);
/// A slow hub gets another chance after this time.
const SHUNNED_FOR: Duration = Duration::from_secs(6 * 3600);

/// One node's time as the planner.
#[derive(Default)]
pub struct StoredPlanner {
    planner: Planner,
    stored: LanePlan,
    read_at: Option<Instant>,
    /// What the bucket does not have yet.
    unsaved_shunned: Vec<String>,
    unsaved_pardoned: Vec<String>,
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
            let new = &self.unsaved_shunned;
            plan.shunned.retain(|(hub, at)| age(*at, now) < SHUNNED_FOR && !new.contains(hub));
            plan.shunned.retain(|(hub, _)| !self.unsaved_pardoned.contains(hub));
            plan.shunned.extend(new.iter().map(|hub| (hub.clone(), now)));
        };
        match timeout(STORE_PATIENCE, LanePlan::update(&env.store, save)).await {
            Ok(Ok(stored)) => {
                self.planner.shunned = stored.shunned.iter().map(|(hub, _)| hub.clone()).collect();
                self.stored = stored;
                self.unsaved_shunned.clear();
                self.unsaved_pardoned.clear();
            }
            Ok(Err(error)) => tracing::warn!("lanes are planned as before: {error}"),
            Err(_) => {}
        }
    }

    /// The next change.
    pub fn look(&mut self, env: &Env, lanes: &[LaneLoad], hubs: &[Hub]) -> Option<Plan> {
        let (config, LanePlan { lane_rate, min_lanes, hub_bytes_per_s, .. }) =
            (&env.config, &self.stored);
        let aims = Aims {
            lane_rate: lane_rate.map_or(config.tuning.lane_aim, |rate| rate.get().into()),
            lanes_min: min_lanes.map_or(config.lanes_min, |lanes| lanes.get().into()),
            hub_bytes_per_s: hub_bytes_per_s
                .map(|(bytes, _)| bytes as f64)
                .or(config.tuning.hub_bytes_per_s),
            shrink_delay: config.tuning.shrink_delay,
        };
        let before = self.planner.shunned.clone();
        let plan = self.planner.look(env.host.uptime(), aims, lanes, hubs);
        for hub in self.planner.shunned.iter().filter(|hub| !before.contains(hub)) {
            tracing::warn!(
                hub,
                "a hub is slower than the others, and lanes avoid it; look at its host and its link"
            );
            self.unsaved_shunned.push(hub.clone());
            self.read_at = None;
        }
        for hub in before.into_iter().filter(|hub| !self.planner.shunned.contains(hub)) {
            tracing::info!(hub, "a hub is no longer slow, and may have a lane again");
            self.unsaved_shunned.retain(|other| *other != hub);
            self.unsaved_pardoned.push(hub);
        }
        plan
    }
}

fn age(of: Timestamp, now: Timestamp) -> Duration {
    Duration::from_micros(now.0.saturating_sub(of.0))
}
