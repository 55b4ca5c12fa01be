//! Spaces a sequencer's packets while its link is full.
//!
//! One stored slot makes replies for many links at once. A short buffer would lose most of them. Each
//! loss stalls a connection, whose bytes then come in the next burst. So that queue is kept here.

use std::{ops::RangeInclusive, time::Duration};

use super::TICK;

/// A packet takes no further reply once it has this size, so that none fills a buffer by itself.
/// On a thin link that is less: what usually leaves in this time.
const PACKET_BYTES: RangeInclusive<usize> = 1 << 10..=14 << 10;
const PACKET_TIME: Duration = Duration::from_millis(6);
/// Packets leave at least at this multiple of the usual rate.
const HEADROOM: f64 = 1.15;
/// The weight of the latest tick in that rate. It is low, so that a stall or a burst hardly counts.
const WEIGHT: f64 = 0.04;
/// They leave faster if what waits would take over this many times the links' queue.
const SPREAD_FACTOR: u32 = 30;
/// While the lane rations, they may take at most this.
const SPREAD_MAX: Duration = Duration::from_millis(600);
/// Packets may leave this much before their time, as timers are no finer.
const LEAD: Duration = Duration::from_millis(2);
/// A slow start begins at this rate. That grows by this factor in each tick in which packets waited
/// and the links delivered half of it with no queue, and it ends after so many ticks without one.
const SLOW_START_BYTES_PER_S: f64 = 40e3;
const SLOW_START_GROWTH: f64 = 1.4;
const SLOW_START_TICKS: u32 = 50;
/// In a slow start, a large packet holds the next back for at most this, as its receipt may never come.
const HOLD_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Shaper {
    /// What has joined the links' next packets in this tick.
    added_bytes: usize,
    /// A running mean of bytes a second.
    usual_rate: f64,
    /// The size of the replies that could leave.
    waiting_bytes: usize,
    /// Zero while the link is not full.
    spread: Duration,
    free_at: Duration,
    /// The most bytes a second in a slow start, and the ticks that are left of it.
    slow_start: Option<(f64, u32)>,
    /// The size of the last packet, if a slow start needs over a tick for it, and until when the next
    /// waits unless as much is delivered. A commit is never split, so a few could fill a thin link.
    hold: Option<(u64, Duration)>,
}

impl Shaper {
    /// For a link that may be too thin for its followers' backlogs. If those left at once, nothing
    /// would get through to show that it is full.
    pub fn start_slowly(&mut self) {
        self.slow_start = Some((SLOW_START_BYTES_PER_S, SLOW_START_TICKS));
    }

    /// Ends a tick. `queue` is how long packets wait on their way out.
    ///
    /// Rationing does not see what waits here, so while it sets the load the shaper keeps up with that.
    /// Otherwise the load is a backlog that nothing else holds back, and it goes by what is delivered.
    pub fn tick(&mut self, delivered: u64, waiting: usize, queue: Duration, is_rationing: bool) {
        let (added, spread) = (std::mem::take(&mut self.added_bytes), queue * SPREAD_FACTOR);
        let (bytes, spread) = match is_rationing {
            true => (added as f64, spread.min(SPREAD_MAX)),
            false => (delivered as f64, spread),
        };
        self.usual_rate += (bytes / TICK.as_secs_f64() - self.usual_rate) * WEIGHT;
        (self.waiting_bytes, self.spread) = (waiting, spread);
        self.hold.take_if(|(bytes, _)| delivered >= *bytes);
        if let Some((rate, ticks)) = self.slow_start.as_mut().filter(|_| queue.is_zero()) {
            // Links that have fallen silent show no queue either.
            let gets_through = delivered as f64 / TICK.as_secs_f64() >= *rate / 2.0;
            *rate *= if waiting > 0 && gets_through && self.hold.is_none() {
                SLOW_START_GROWTH
            } else {
                1.0
            };
            *ticks -= 1;
        }
        self.slow_start.take_if(|(_, ticks)| *ticks == 0 || is_rationing);
        self.hold.take_if(|_| self.slow_start.is_none());
    }

    pub fn is_active(&self) -> bool {
        !self.spread.is_zero() || self.slow_start.is_some()
    }

    pub fn packet_bytes(&self) -> usize {
        let bytes = (self.usual_rate * PACKET_TIME.as_secs_f64()) as usize;
        let bytes = bytes.clamp(*PACKET_BYTES.start(), *PACKET_BYTES.end());
        if self.is_active() { bytes } else { usize::MAX }
    }

    /// A reply has joined a link's next packet.
    pub fn add(&mut self, bytes: usize) {
        self.added_bytes += bytes;
        self.waiting_bytes += bytes;
    }

    /// When the next packet may leave.
    pub fn free_at(&self) -> Duration {
        self.hold.map_or(self.free_at, |(_, until)| until.max(self.free_at)).saturating_sub(LEAD)
    }

    /// A packet has left, and the next waits until its bytes have had their time, or for a tick.
    pub fn sent(&mut self, now: Duration, bytes: usize) {
        if self.is_active() && bytes > 0 {
            let least = self.waiting_bytes.max(bytes) as f64 / self.spread.as_secs_f64();
            let most = self.slow_start.map_or(f64::INFINITY, |(rate, _)| rate);
            let rate = least.max(self.usual_rate * HEADROOM).min(most);
            let time = Duration::from_secs_f64(bytes as f64 / rate);
            self.free_at = self.free_at.max(now) + time.min(TICK);
            let needed = Duration::from_secs_f64(bytes as f64 / most);
            self.hold = (needed > TICK).then(|| (bytes as u64, now + needed.min(HOLD_MAX)));
        }
        self.waiting_bytes = self.waiting_bytes.saturating_sub(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_QUEUE: Duration = Duration::ZERO;

    /// A shaper that has long seen 1 MB/s delivered, and now sees this queue.
    fn with_queue(queue_ms: u64, is_rationing: bool) -> Shaper {
        let mut shaper = Shaper::default();
        (0..300).for_each(|_| shaper.tick(100_000, 0, NO_QUEUE, false));
        shaper.add(100_000);
        shaper.tick(100_000, 0, Duration::from_millis(queue_ms), is_rationing);
        shaper
    }

    /// Sends a burst in packets of 1,000 bytes, and gives the ms that it takes for `share` to leave.
    fn ms_to_send(shaper: &mut Shaper, bytes: usize, share: f64) -> u128 {
        let began = shaper.free_at;
        shaper.add(bytes);
        for _ in 0..(bytes as f64 * share) as usize / 1000 {
            shaper.sent(shaper.free_at().max(began), 1000);
        }
        (shaper.free_at - began).as_millis()
    }

    #[test]
    fn nothing_waits_while_the_links_show_no_queue() {
        let mut shaper = with_queue(0, true);
        assert_eq!((shaper.packet_bytes(), ms_to_send(&mut shaper, 1 << 20, 1.0)), (usize::MAX, 0));
    }

    #[test]
    fn a_small_burst_leaves_a_little_faster_than_usual_in_packets_of_6_ms() {
        let mut shaper = with_queue(40, true);
        assert_eq!((shaper.packet_bytes() / 10, ms_to_send(&mut shaper, 116_000, 1.0)), (599, 100));
    }

    #[test]
    fn a_backlog_leaves_the_faster_the_shorter_the_queue_and_rationing_bounds_its_wait() {
        let first_tenth = |queue_ms, is_rationing| {
            ms_to_send(&mut with_queue(queue_ms, is_rationing), 10_000_000, 0.1)
        };
        assert_eq!([10, 100].map(|queue_ms| first_tenth(queue_ms, false)), [31, 316]);
        assert_eq!([10, 100].map(|queue_ms| first_tenth(queue_ms, true)), [31, 63]);
    }

    #[test]
    fn one_large_packet_holds_the_next_for_a_tick_at_most() {
        let mut shaper = with_queue(1000, false);
        shaper.sent(Duration::ZERO, 4 << 20);
        assert_eq!(shaper.free_at(), TICK - LEAD);
    }

    #[test]
    fn a_slow_start_gains_speed_only_while_packets_wait_and_links_are_quick() {
        let ms_after_a_tick = |delivered, waiting, queue| {
            let mut shaper = Shaper::default();
            shaper.start_slowly();
            shaper.tick(delivered, waiting, queue, false);
            ms_to_send(&mut shaper, 1_000_000, 0.01)
        };
        assert_eq!(ms_after_a_tick(4000, 0, NO_QUEUE), 250);
        assert_eq!(ms_after_a_tick(4000, 1, TICK), 250);
        assert_eq!(ms_after_a_tick(0, 1, NO_QUEUE), 250);
        assert_eq!(ms_after_a_tick(4000, 1, NO_QUEUE), 178);
    }

    #[test]
    fn in_a_slow_start_a_large_packet_holds_the_next_until_it_is_delivered_or_for_a_second() {
        let free_at = |delivered, is_rationing| {
            let mut shaper = Shaper::default();
            shaper.start_slowly();
            shaper.sent(Duration::ZERO, 64_000);
            shaper.tick(delivered, 1, NO_QUEUE, is_rationing);
            shaper.free_at() + LEAD
        };
        assert_eq!([free_at(3000, false), free_at(64_000, false)], [HOLD_MAX, TICK]);
        assert_eq!(free_at(0, true), TICK);
    }

    #[test]
    fn a_slow_start_ends_after_five_quick_seconds_or_when_rationing_begins() {
        let ticks_until_it_ends = |is_rationing| {
            let mut shaper = Shaper::default();
            shaper.start_slowly();
            (1..100).find(|_| {
                shaper.tick(0, 0, NO_QUEUE, is_rationing);
                !shaper.is_active()
            })
        };
        assert_eq!([false, true].map(ticks_until_it_ends), [Some(50), Some(1)]);
    }
}
