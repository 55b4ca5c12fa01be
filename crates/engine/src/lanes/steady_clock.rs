//! The bucket's clock, as far as this node's uptime bears it out.
//!
//! Retention deletes only what is old by both the node's clock and the bucket's. But those may be one
//! clock, or be set by one server, and so jump ahead together.

use std::time::Duration;

use fencepost_core::Timestamp;

/// A smaller step ahead is believed at once.
const STEP_MAX: Duration = Duration::from_mins(10);
/// A larger one is believed once it has lasted this long, as it may have mended a clock that was behind.
const DOUBT_TIME: Duration = Duration::from_hours(24);

#[derive(Default)]
pub struct SteadyClock {
    /// The last reading that it believed, and the uptime then.
    believed: Option<(Timestamp, Duration)>,
    /// The uptime at the first of the readings that it doubts.
    doubted_since: Option<Duration>,
}

impl SteadyClock {
    /// Gives the bucket's `time`, or after a jump ahead the time that it would be without that.
    pub fn steady(&mut self, time: Timestamp, uptime: Duration) -> Timestamp {
        if let Some((last, at)) = self.believed {
            let expected = Timestamp(last.0 + uptime.saturating_sub(at).as_micros() as u64);
            let jump = Duration::from_micros(time.0.saturating_sub(expected.0));
            if jump > STEP_MAX && uptime < *self.doubted_since.get_or_insert(uptime) + DOUBT_TIME {
                tracing::warn!(
                    "the object store's clock has jumped {} s ahead, which retention ignores for a \
                     day; if it is wrong, set it right before you restart any node",
                    jump.as_secs()
                );
                return expected;
            }
        }
        *self = Self { believed: Some((time, uptime)), doubted_since: None };
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_is_believed_only_once_it_has_lasted_for_a_day() {
        let (mut clock, hour_us) = (SteadyClock::default(), 3_600_000_000);
        let mut read = |hour: u64, uptime_hours| {
            clock.steady(Timestamp(hour * hour_us), Duration::from_hours(uptime_hours)).0 / hour_us
        };
        assert_eq!([read(100, 0), read(901, 1), read(102, 2)], [100, 101, 102]);
        assert_eq!([read(910, 10), read(933, 33), read(934, 34)], [110, 133, 934]);
    }
}
