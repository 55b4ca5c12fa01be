//! Paces a sequencer's packets: how long a reply waits for others to share one, and how fast they leave.
//!
//! Packets cost more than bytes, so replies that nobody awaits wait a little, the longer the more links
//! there are. While starts have to wait, the lane's link is full, and all replies wait as long as they
//! do, up to a limit. Bursts are spread as soon as anything waits, in the network too: one stored slot
//! makes replies for many links at once, and a short buffer would lose most of them. Each loss stalls a
//! connection, whose bytes then come in the next burst.

use std::{mem, ops::RangeInclusive, time::Duration};

use super::TICK;
use crate::{Answer, Reply};

/// For each link, a commit may wait this long for an answer to share a packet with, and a proof this.
const COMMIT_GAP: Duration = Duration::from_micros(100);
const PROOF_GAP: Duration = Duration::from_millis(1);
/// Nodes would take a longer wait for silence.
const GAP_MAX: Duration = Duration::from_millis(200);
/// A burst is spread over so many times that wait, up to a limit.
const SPREAD_WAITS: u32 = 30;
const SPREAD_MAX: Duration = Duration::from_millis(600);
/// A packet takes no further reply once it has this size, so that none fills a buffer by itself.
/// On a thin link that is less: what usually leaves in this time.
const PACKET_BYTES: RangeInclusive<usize> = 1 << 10..=14 << 10;
const PACKET_TIME: Duration = Duration::from_millis(6);
/// Packets leave at least at this multiple of the usual rate, as rationing does not see what waits here.
const HEADROOM: f64 = 1.15;
/// The weight of the latest tick in that rate. It is low, so that a stall or a burst hardly counts.
const WEIGHT: f64 = 0.04;
/// Packets may leave this much before their time, as timers are no finer.
const LEAD: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Shaper {
    /// Both are zero while the link is not full.
    gap_min: Duration,
    spread: Duration,
    /// What has joined the links' next packets in this tick.
    added_bytes: usize,
    /// A running mean of bytes a second.
    usual_rate: f64,
    /// The size of the replies that could leave.
    waiting_bytes: usize,
    free_at: Duration,
}

impl Shaper {
    /// Ends a tick. `queue` is how long packets wait on a link that is full.
    pub fn tick(&mut self, waiting_bytes: usize, starts_wait: Duration, queue: Duration) {
        let rate = mem::take(&mut self.added_bytes) as f64 / TICK.as_secs_f64();
        self.usual_rate += (rate - self.usual_rate) * WEIGHT;
        (self.waiting_bytes, self.gap_min) = (waiting_bytes, starts_wait.min(GAP_MAX));
        self.spread = SPREAD_MAX.min(starts_wait.max(queue) * SPREAD_WAITS);
    }

    pub fn is_active(&self) -> bool {
        !self.spread.is_zero()
    }

    pub fn packet_bytes(&self) -> usize {
        let bytes = (self.usual_rate * PACKET_TIME.as_secs_f64()) as usize;
        let bytes = bytes.clamp(*PACKET_BYTES.start(), *PACKET_BYTES.end());
        if self.is_active() { bytes } else { usize::MAX }
    }

    /// A reply joins the next packet of one of so many links. Gives how long after the link's last
    /// packet it is due, in whole milliseconds.
    pub fn add(&mut self, reply: &Reply, links: usize) -> Duration {
        self.added_bytes += reply.size_bytes();
        self.waiting_bytes += reply.size_bytes();
        let for_each_link = match reply {
            // Other nodes wait for as long as this one has the turn.
            Reply::Answer(_, Ok(Answer::Turn(_))) => return Duration::ZERO,
            Reply::Commit(..) | Reply::Durable(_) | Reply::Stamped { .. } => COMMIT_GAP,
            Reply::Fresh(_) => PROOF_GAP,
            _ => Duration::ZERO,
        };
        let gap = (for_each_link * links as u32).clamp(self.gap_min, GAP_MAX);
        Duration::from_millis(gap.subsec_millis().into())
    }

    /// When the next packet may leave.
    pub fn free_at(&self) -> Duration {
        self.free_at.saturating_sub(LEAD)
    }

    /// A packet has left, and the next waits until its bytes have had their time, or for a tick.
    pub fn sent(&mut self, now: Duration, bytes: usize) {
        if self.is_active() && bytes > 0 {
            let least = self.waiting_bytes.max(bytes) as f64 / self.spread.as_secs_f64();
            let rate = least.max(self.usual_rate * HEADROOM);
            let time = Duration::from_secs_f64(bytes as f64 / rate);
            self.free_at = self.free_at.max(now) + time.min(TICK);
        }
        self.waiting_bytes = self.waiting_bytes.saturating_sub(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A shaper that has long sent 1 MB/s, with so many bytes to send while starts wait so long.
    fn shaper(bytes: usize, wait_ms: u64) -> Shaper {
        let mut shaper = Shaper { added_bytes: 100_000, usual_rate: 1e6, ..Shaper::default() };
        shaper.tick(bytes, Duration::from_millis(wait_ms), Duration::ZERO);
        shaper
    }

    /// How long so many packets of 1,000 bytes take to leave.
    fn ms_to_send(mut shaper: Shaper, packets: usize) -> u128 {
        (0..packets).for_each(|_| shaper.sent(shaper.free_at(), 1000));
        shaper.free_at.as_millis()
    }

    #[test]
    fn an_answer_waits_only_as_long_as_starts_do_and_a_proof_longer_among_many_links() {
        let gap_ms = |reply, links, wait_ms| shaper(0, wait_ms).add(&reply, links).as_millis();
        assert_eq!([0, 30, 2000].map(|wait_ms| gap_ms(Reply::Pong, 400, wait_ms)), [0, 30, 200]);
        assert_eq!([3, 400].map(|links| gap_ms(Reply::Fresh(Vec::new()), links, 0)), [3, 200]);
    }

    #[test]
    fn a_burst_leaves_at_once_while_no_start_waits() {
        let shaper = shaper(1 << 20, 0);
        assert_eq!((shaper.packet_bytes(), ms_to_send(shaper, 1000)), (usize::MAX, 0));
    }

    #[test]
    fn a_queue_in_the_network_spreads_bursts_but_delays_no_lone_answer() {
        let mut shaper = Shaper::default();
        shaper.tick(0, Duration::ZERO, TICK);
        assert!(shaper.is_active() && shaper.add(&Reply::Pong, 400).is_zero());
    }

    #[test]
    fn a_small_burst_leaves_a_little_faster_than_usual_in_packets_of_6_ms() {
        let shaper = shaper(116_000, 200);
        assert_eq!((shaper.packet_bytes(), ms_to_send(shaper, 116)), (6000, 100));
    }

    #[test]
    fn a_backlog_leaves_the_faster_the_less_starts_wait() {
        let first_tenth = |wait_ms| ms_to_send(shaper(10_000_000, wait_ms), 1000);
        assert_eq!([10, 20, 2000].map(first_tenth), [31, 63, 63]);
    }

    #[test]
    fn one_large_packet_holds_the_next_for_a_tick_at_most() {
        let mut shaper = shaper(0, 200);
        shaper.sent(Duration::ZERO, 4 << 20);
        assert_eq!(shaper.free_at(), TICK - LEAD);
    }
}
