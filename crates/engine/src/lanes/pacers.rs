//! How fast a lane compacts: quickly enough to keep up, and much more slowly while its link is full.

use std::{convert::Infallible, sync::Arc, time::Duration};

use fencepost_bucket::Pacer;
use fencepost_sequencer::flow::TICK;
use tokio::time::sleep;

use super::Running;

/// Merges have this many times as long as a flush, as nothing waits for them.
const MERGE_FACTOR: u32 = 8;
/// On a full link both take up to this many times as long. Less so, the nearer the backlog is to its limit.
const STRETCH_MAX: f64 = 30.0;
/// That factor changes by these in each tick. It falls over a quarter of a minute, or what has piled
/// up would leave in a burst just as the commits that have waited do.
const STRETCH_RISES: f64 = 2.0;
const STRETCH_FALLS: f64 = 0.98;

/// Merges have a queue of their own, or a flush would wait behind them.
pub struct Pacers {
    pub flushes: Pacer,
    pub merges: Pacer,
}

impl Pacers {
    /// A flush has half of the least gap between two.
    pub fn new(flush_gap: Duration) -> Self {
        let time = flush_gap / 2;
        Self { flushes: Pacer::new(time), merges: Pacer::new(time * MERGE_FACTOR) }
    }

    /// Follows the state of the lane's link.
    pub async fn give_way(&self, lane: &Arc<Running>) -> Infallible {
        let mut stretch = 1.0_f64;
        loop {
            let bytes = lane.with(|core| core.sequencer.uncompacted_bytes());
            let room = 1.0 - bytes as f64 / lane.backlog_limit().urgent_bytes() as f64;
            stretch *= if lane.is_congested() { STRETCH_RISES } else { STRETCH_FALLS };
            stretch = stretch.min(STRETCH_MAX * room).max(1.0);
            self.flushes.stretch(stretch);
            self.merges.stretch(stretch);
            sleep(TICK).await;
        }
    }
}
