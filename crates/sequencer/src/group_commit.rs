//! The gap between a lane's puts.
//!
//! A shorter gap saves a commit some of its wait, and costs puts. What is worth saving depends on
//! how long a put takes, so the gap is a share of that time. A fast store so gets many slots, up to
//! the operator's budget. A queue on the way to the store gets fewer, and does not feed itself.

use std::{num::NonZeroU32, time::Duration};

use fencepost_wire::overlap::REACH;

/// The most slots that a lane starts in a second, unless the operator sets another budget.
pub const LANE_PUTS_DEFAULT: NonZeroU32 = NonZeroU32::new(500).unwrap();
/// A lane with this many commits a second starts [`REACH`] slots in a put's time, which is as many
/// as can carry one batch. A quieter one starts fewer in proportion, down to half as many.
const BUSY_COMMITS_PER_S: f64 = 6500.0;
/// A still busier one shortens its gap to this share. That makes up for timers, which are always late.
const QUIETNESS_MIN: f64 = 0.93;
/// Quietness alone lengthens the gap to no more than this.
const QUIET_GAP_MAX: Duration = Duration::from_millis(13);
/// Writers of a volume with this many commits a second are few, and each waits for its commit. So
/// the time to durable bounds their rate, and a lane that is mostly theirs starts this many slots.
/// The same holds at any rate for a volume that is reserved, as its writers wait for each other's locks.
const HOT_COMMITS_PER_S: f64 = 400.0;
const HOT_SLOTS: u32 = 16;
/// A put counts as taking this long until some have been timed.
const PUT_TIME_FIRST: Duration = Duration::from_millis(50);
/// It counts as no longer than this, so that the gap leaves most of a lease.
const PUT_TIME_MAX: Duration = Duration::from_millis(700);
const PUT_TIME_MIN: Duration = Duration::from_millis(1);
/// Each put moves the estimate by this factor, so it settles at the median, whatever the tail.
const PUT_TIME_STEP: f64 = 1.03;

pub(crate) struct GroupCommit {
    /// The budget.
    pub puts_per_s_max: NonZeroU32,
    put_time: Duration,
    /// From about 1 for a busy lane to 2.
    quietness: f64,
    is_hot: bool,
}

impl Default for GroupCommit {
    fn default() -> Self {
        let (puts_per_s_max, put_time) = (LANE_PUTS_DEFAULT, PUT_TIME_FIRST);
        Self { puts_per_s_max, put_time, quietness: 1.0, is_hot: false }
    }
}

impl GroupCommit {
    /// About the median of the last puts.
    pub fn put_time(&self) -> Duration {
        self.put_time
    }

    pub fn put_took(&mut self, took: Duration) {
        let step = if took > self.put_time { PUT_TIME_STEP } else { PUT_TIME_STEP.recip() };
        self.put_time = self.put_time.mul_f64(step).clamp(PUT_TIME_MIN, PUT_TIME_MAX);
    }

    /// Takes each volume's commits a second, and whether a node has reserved it.
    pub fn set_rates(&mut self, volumes: impl Iterator<Item = (f64, bool)> + Clone) {
        let all: f64 = volumes.clone().map(|(rate, _)| rate).sum();
        let hot = volumes.filter(|(rate, is_reserved)| *is_reserved || *rate >= HOT_COMMITS_PER_S);
        self.is_hot = hot.map(|(rate, _)| rate).sum::<f64>() > all / 2.0;
        self.quietness = (BUSY_COMMITS_PER_S / all.max(1.0)).clamp(QUIETNESS_MIN, 2.0);
    }

    pub fn quietness(&self) -> f64 {
        self.quietness
    }

    pub fn gap(&self) -> Duration {
        let least = Duration::from_secs(1) / self.puts_per_s_max.get();
        if self.is_hot {
            return least.max(self.put_time / HOT_SLOTS);
        }
        let busy = self.put_time / REACH as u32;
        busy.mul_f64(self.quietness).min(QUIET_GAP_MAX.max(busy)).max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After puts that take these times in turn, with so many volumes at this rate each.
    fn lane(put_ms: &[u64], volumes: usize, rate: f64) -> GroupCommit {
        let mut lane = GroupCommit::default();
        put_ms.iter().cycle().take(300).for_each(|ms| lane.put_took(Duration::from_millis(*ms)));
        lane.set_rates(std::iter::repeat_n((rate, false), volumes));
        lane
    }

    fn gap_ms(lane: GroupCommit) -> u64 {
        (lane.gap().as_secs_f64() * 1000.0).round() as u64
    }

    #[test]
    fn the_gap_follows_the_puts_median_time_and_not_their_tail() {
        let times: [&[u64]; _] = [&[21], &[50], &[50, 50, 50, 50, 5000, 50], &[98], &[60_000]];
        assert_eq!(times.map(|put_ms| gap_ms(lane(put_ms, 1000, 6.5))), [3, 7, 7, 14, 100]);
    }

    #[test]
    fn a_quieter_lane_starts_fewer_slots_unless_it_is_a_hot_volumes() {
        let gaps = |put_ms| [8000, 4600, 1000].map(|volumes| gap_ms(lane(&[put_ms], volumes, 1.0)));
        assert_eq!([gaps(50), gaps(5)], [[7, 10, 13], [2, 2, 2]]);
        assert_eq!(gap_ms(lane(&[50], 1, 500.0)), 3);
    }

    #[test]
    fn a_lane_that_mostly_serves_reserved_volumes_counts_as_hot_at_any_rate() {
        let gaps = [30.0, 90.0].map(|others| {
            let mut lane = GroupCommit::default();
            lane.set_rates([(60.0, true), (others, false)].into_iter());
            gap_ms(lane)
        });
        assert_eq!(gaps, [3, 13]);
    }

    #[test]
    fn no_load_and_no_store_gets_more_than_the_budget() {
        for (put_ms, volumes, rate) in [(1, 9000, 1.0), (1, 1, 900.0), (50, 1, 1.0)] {
            let puts_per_s_max = NonZeroU32::new(40).unwrap();
            assert_eq!(
                gap_ms(GroupCommit { puts_per_s_max, ..lane(&[put_ms], volumes, rate) }),
                25
            );
        }
    }
}
