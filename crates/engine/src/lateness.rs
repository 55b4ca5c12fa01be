//! Measures for what share of the time this node's tasks cannot run, by how late a timer fires.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::transport::Detector;

/// A stall that is shorter than this may pass unseen.
const TIMER_GAP: Duration = Duration::from_millis(20);
/// A timer may fire this late on a node that has time to spare.
const SLACK: Duration = Duration::from_millis(2);
/// A longer stall counts as this long, so that one pause of the process is soon forgotten.
const STALL_MAX: Duration = Duration::from_millis(250);
/// The share is a running mean over about this time.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Lateness {
    percent: AtomicU8,
}

impl Lateness {
    pub fn percent(&self) -> u8 {
        self.percent.load(Relaxed)
    }

    /// Also tells the failure detector. Never returns.
    pub async fn measure(&self, detector: &Detector) {
        let (mut share, mut before) = (0.0, Duration::ZERO);
        loop {
            let began = Instant::now();
            sleep(TIMER_GAP).await;
            let late = began.elapsed().saturating_sub(TIMER_GAP + SLACK);
            // One late timer was a pause, which is over.
            detector.note_lateness(late.min(std::mem::replace(&mut before, late)));
            let late = late.min(STALL_MAX);
            share *= 1.0 - (TIMER_GAP + late).div_duration_f64(MEMORY);
            share += late.div_duration_f64(MEMORY);
            self.percent.store((share * 100.0_f64).round() as u8, Relaxed);
        }
    }
}
