//! What a lane that rations tells its nodes, so that they can hold starts back without asking.
//!
//! Starts behave as if they stood in one queue for the whole cluster. Each waits on its own node
//! until a clock, which runs behind the real one, reaches the moment of its arrival. A clock at half
//! speed lets starts in at half the rate at which they came, however they are spread over the nodes.

use std::time::Duration;

use fencepost_core::VolumeName;
use serde::{Deserialize, Serialize};

/// The terms for one queue of starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gate {
    /// How far its clock is behind.
    pub wait: Duration,
    /// How fast the clock runs. Below 1, the wait grows.
    pub speed: f32,
    /// The share of starts that go on after their wait. The others are refused.
    pub share: f32,
}

impl Gate {
    /// It holds nothing back.
    pub const OPEN: Self = Self { wait: Duration::ZERO, speed: 1.0, share: 1.0 };

    /// The wait, when this much time has passed.
    pub fn wait_after(&self, time: Duration) -> Duration {
        let gained = Duration::try_from_secs_f64(time.as_secs_f64() * f64::from(self.speed));
        self.wait.saturating_add(time).saturating_sub(gained.unwrap_or_default())
    }
}

/// The gates of one lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// The few volumes that make much of the load, each with a gate of its own.
    pub heavy: Vec<(VolumeName, Gate)>,
    /// The gate of all other volumes.
    pub light: Gate,
}

impl Default for Terms {
    fn default() -> Self {
        Self { heavy: Vec::new(), light: Gate::OPEN }
    }
}

impl Terms {
    /// The gate that a volume's starts must pass.
    pub fn gate(&self, volume: &VolumeName) -> Gate {
        self.heavy.iter().find(|(name, _)| name == volume).map_or(self.light, |(_, gate)| *gate)
    }
}
