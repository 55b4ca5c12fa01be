//! Decides when each of compaction's puts may start, and how fast its bytes leave.
//!
//! Segments share a sequencer's link with commits. So they leave one after another, at the rate that
//! gets all of them out in the time allowed. While the link is full, that time is stretched.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Pace;

/// No slower than this unless it is stretched, so a little work is hardly delayed.
const BYTES_PER_S_MIN: f64 = 4e6;
/// A put that waits looks at the rate this often.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// One put's bytes leave within this time, as a move may come to wait for it.
const PUT_TIME_MAX: Duration = Duration::from_secs(4);

/// A queue of puts. Their sizes are counted before compression.
pub struct Pacer {
    /// The time for all that waits.
    time: Duration,
    state: Mutex<State>,
    /// How many bytes of earlier puts had yet to leave, and when.
    ahead: tokio::sync::Mutex<(f64, Instant)>,
}

struct State {
    stretch: f64,
    waiting_bytes: usize,
    /// The most that has waited since the queue was last empty.
    peak_bytes: usize,
}

/// A put's bytes count as waiting until this is dropped.
struct Waiting<'a>(&'a Mutex<State>, usize);

impl<'a> Waiting<'a> {
    fn new(state: &'a Mutex<State>, bytes: usize) -> Self {
        let State { waiting_bytes, peak_bytes, .. } = &mut *state.lock();
        let before = if *waiting_bytes == 0 { 0 } else { *peak_bytes };
        *waiting_bytes += bytes;
        *peak_bytes = before.max(*waiting_bytes);
        Self(state, bytes)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().waiting_bytes -= self.1;
    }
}

impl Pacer {
    /// A queue that empties in `time`.
    pub fn new(time: Duration) -> Self {
        let state = State { stretch: 1.0, waiting_bytes: 0, peak_bytes: 0 };
        Self { time, state: state.into(), ahead: (0.0, Instant::now()).into() }
    }

    /// Makes everything take `factor` times as long, which is at least 1.
    pub fn stretch(&self, factor: f64) {
        self.state.lock().stretch = factor;
    }

    /// Waits until the puts before this one have had their time. That goes by the clock, so one that
    /// hangs holds up no other.
    pub async fn turn(&self, bytes: usize) -> Pace {
        let _waiting = Waiting::new(&self.state, bytes);
        let (ahead_bytes, at) = &mut *self.ahead.lock().await;
        loop {
            let State { stretch, peak_bytes, .. } = *self.state.lock();
            let rate = BYTES_PER_S_MIN.max(peak_bytes as f64 / self.time.as_secs_f64()) / stretch;
            let time_for = |bytes| Duration::from_secs_f64(bytes / rate);
            *ahead_bytes = (*ahead_bytes - at.elapsed().as_secs_f64() * rate).max(0.0);
            *at = Instant::now();
            let wait = time_for(*ahead_bytes).min(LOOK_GAP);
            if wait.as_millis() == 0 {
                *ahead_bytes += bytes as f64;
                return Pace(time_for(bytes as f64).min(PUT_TIME_MAX));
            }
            sleep(wait).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};

    use super::*;

    /// When each of so many puts of 10 MB starts, in tenths of a second.
    async fn starts(pacer: &Pacer, puts: usize) -> Vec<u128> {
        let began = Instant::now();
        let start = async |_| (pacer.turn(10_000_000).await, began.elapsed().as_millis() / 100).1;
        join_all((0..puts).map(start)).await
    }

    #[tokio::test(start_paused = true)]
    async fn puts_start_evenly_within_the_time() {
        assert_eq!(starts(&Pacer::new(Duration::from_secs(2)), 5).await, [0, 5, 10, 15, 20]);
    }

    #[tokio::test(start_paused = true)]
    async fn puts_that_wait_speed_up_once_the_link_has_room() {
        let pacer = Pacer::new(Duration::from_secs(2));
        pacer.stretch(10.0);
        let relieve = async {
            sleep(Duration::from_millis(6050)).await;
            pacer.stretch(1.0);
        };
        assert_eq!(join(starts(&pacer, 5), relieve).await.0, [0, 50, 64, 69, 74]);
    }
}
