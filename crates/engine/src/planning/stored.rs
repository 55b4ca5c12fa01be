//! Keeps the planner in step with the bucket, which has its settings and what it has learned.
//!
//! So the next planner goes on where this one stopped. The lanes themselves are in the manifests.

use std::time::Duration;

use fencepost_consumers::LanePlan;
use fencepost_sequencer::{Aims, LaneLoad, Plan, Planner};
use tokio::time::{Instant, timeout};

use crate::config::Env;

/// The settings are read once in so many looks.
const READ_GAP_LOOKS: u32 = 10;
/// Lanes matter more than their settings, so the planner waits no longer for those.
const STORE_PATIENCE: Duration = Duration::from_secs(2);

/// One node's time as the planner.
#[derive(Default)]
pub struct StoredPlanner {
    planner: Planner,
    stored: LanePlan,
    read_at: Option<Instant>,
    /// Strains that the bucket does not have yet.
    unsaved: Option<Vec<u16>>,
}

impl StoredPlanner {
    /// Reads the settings, and saves the strains, if it is time.
    pub async fn sync(&mut self, env: &Env) {
        let gap = env.config.tuning.plan_gap * READ_GAP_LOOKS;
        if self.read_at.is_some_and(|at| at.elapsed() < gap) {
            return;
        }
        self.read_at = Some(Instant::now());
        let now = env.host.now();
        let save = |plan: &mut LanePlan| {
            if let Some(strains) = &self.unsaved {
                (plan.strains, plan.strained_at) = (strains.clone(), now);
            }
        };
        match timeout(STORE_PATIENCE, LanePlan::update(&env.store, save)).await {
            Ok(Ok(stored)) => {
                let age = Duration::from_micros(now.0.saturating_sub(stored.strained_at.0));
                self.planner.set_strains(&stored.strains, age);
                (self.stored, self.unsaved) = (stored, None);
            }
            Ok(Err(error)) => tracing::warn!("lanes are planned as before: {error}"),
            Err(_) => {}
        }
    }

    /// The next change.
    pub fn look(&mut self, env: &Env, lanes: &[LaneLoad], hubs: &[String]) -> Option<Plan> {
        let (config, LanePlan { lane_rate, min_lanes, .. }) = (&env.config, &self.stored);
        let aims = Aims {
            lane_rate: lane_rate.map_or(config.tuning.lane_aim, |rate| rate.get().into()),
            lanes_min: min_lanes.map_or(config.lanes_min, |lanes| lanes.get().into()),
            shrink_delay: config.tuning.shrink_delay,
        };
        let before = self.planner.strains();
        let plan = self.planner.look(env.host.uptime(), aims, lanes, hubs);
        if self.planner.strains() != before {
            (self.unsaved, self.read_at) = (Some(self.planner.strains()), None);
        }
        plan
    }
}
