//! Measures for what share of the time this node's tasks cannot run, by how late a timer fires.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{ticks::Ticks, transport::Detector};

/// The time between two looks, until so many in a row have been on time.
const TIMER_GAP: Duration = Duration::from_millis(20);
const TIMELY_LOOKS: u32 = 4;
/// From then on it looks when the links do. A stall that is shorter than this may pass unseen.
const QUIET_GAP: Duration = Duration::from_millis(125);
/// A timer may fire this late on a node that has time to spare.
const SLACK: Duration = Duration::from_millis(2);
/// A longer stall counts as this long, so that one pause of the process is soon forgotten.
const STALL_MAX: Duration = Duration::from_millis(250);
/// The share is a running mean over about this time.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub enum Threads {
    Pool,
    Loop,
}

#[derive(Default)]
pub struct Lateness {
    /// By [`Threads`].
    percents: [AtomicU8; 2],
}

impl Lateness {
    pub fn percent(&self) -> u8 {
        self.percents.iter().fold(0, |most, percent| most.max(percent.load(Relaxed)))
    }

    /// Measures the threads that it is run `on`, and tells the failure detector too. Never returns.
    pub async fn measure(&self, on: Threads, ticks: Ticks, detector: &Detector) {
        let (mut share, mut before, mut timely) = (0.0, Duration::ZERO, 0);
        loop {
            let began = Instant::now();
            let due = if timely < TIMELY_LOOKS { began + TIMER_GAP } else { ticks.next(QUIET_GAP) };
            sleep_until(due).await;
            let late = due.elapsed().saturating_sub(SLACK);
            timely = if late.is_zero() { TIMELY_LOOKS.min(timely + 1) } else { 0 };
            // One late timer was a pause, which is over.
            detector.note_lateness(late.min(std::mem::replace(&mut before, late)));
            let late = late.min(STALL_MAX);
            share *= 1.0 - (due - began + late).div_duration_f64(MEMORY);
            share += late.div_duration_f64(MEMORY);
            self.percents[on as usize].store((share * 100.0_f64).round() as u8, Relaxed);
        }
    }
}
