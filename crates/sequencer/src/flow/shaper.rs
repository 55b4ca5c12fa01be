//! Spaces a sequencer's packets while its link is full.
//!
//! One stored slot makes replies for many links at once. A short buffer would lose most of them. Each
//! loss stalls a connection, whose bytes then come in the next burst. So that queue is kept here.

use std::time::Duration;

use super::TICK;

/// A packet takes no further reply once it has this size, so that none fills a buffer by itself.
const PACKET_BYTES: usize = 14 << 10;
/// Packets leave at least at this multiple of the usual rate.
const HEADROOM: f64 = 1.15;
/// The weight of the latest tick in that rate. It is low, so that a burst does not count as usual.
const WEIGHT: f64 = 0.04;
/// A burst is spread over this many times the links' queue, up to a limit. With no queue it is not.
const SPREAD_FACTOR: u32 = 30;
const SPREAD_MAX: Duration = Duration::from_millis(600);
/// Packets may leave this much before their time, as timers are no finer.
const LEAD: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Shaper {
    /// What has joined the links' next packets in this tick, and the running mean a second.
    bytes_now: usize,
    usual_rate: f64,
    /// What is in those packets.
    waiting_bytes: usize,
    /// Zero while the link is not full.
    spread: Duration,
    free_at: Duration,
}

impl Shaper {
    /// Ends a tick. `queue` is how long packets wait on their way out.
    pub fn tick(&mut self, waiting_bytes: usize, queue: Duration) {
        let latest = std::mem::take(&mut self.bytes_now) as f64 / TICK.as_secs_f64();
        self.usual_rate += (latest - self.usual_rate) * WEIGHT;
        (self.waiting_bytes, self.spread) = (waiting_bytes, SPREAD_MAX.min(queue * SPREAD_FACTOR));
    }

    pub fn is_active(&self) -> bool {
        !self.spread.is_zero()
    }

    pub fn packet_bytes(&self) -> usize {
        if self.is_active() { PACKET_BYTES } else { usize::MAX }
    }

    /// A reply has joined a link's next packet.
    pub fn add(&mut self, bytes: usize) {
        self.bytes_now += bytes;
        self.waiting_bytes += bytes;
    }

    /// When the next packet may leave.
    pub fn free_at(&self) -> Duration {
        self.free_at.saturating_sub(LEAD)
    }

    /// A packet has left, and the next waits until its bytes have had their time.
    pub fn sent(&mut self, now: Duration, bytes: usize) {
        if self.is_active() && bytes > 0 {
            let least = self.waiting_bytes.max(bytes) as f64 / self.spread.as_secs_f64();
            let time =
                Duration::from_secs_f64(bytes as f64 / least.max(self.usual_rate * HEADROOM));
            self.free_at = self.free_at.max(now) + time;
        }
        self.waiting_bytes = self.waiting_bytes.saturating_sub(bytes);
    }
}
