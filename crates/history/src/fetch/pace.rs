//! Lets feeds catch up as fast as the node can bear without keeping commits waiting.
//!
//! Sending a backlog takes the threads that serve commits. How late a timer fires shows how long
//! anything waits for them, so the rate rises while timers are punctual and falls when they are not.

use std::time::Duration;

use fencepost_core::{Lsn, VolumeName};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Commits a second. This is the first rate, and a busy node's: it must be well above the rate at
/// which a node's feeds get new commits.
const RATE_MIN: f64 = 64_000.0;
/// On a node that is overloaded, feeds fall further behind rather than commits.
const RATE_OVERLOADED: f64 = 8_000.0;
const RATE_MAX: f64 = 4_000_000.0;
/// Readers pass together until they are this far ahead of the rate.
const STEP: Duration = Duration::from_millis(4);
/// A timer may fire this late on a node that has time to spare.
const LATE_MAX: Duration = Duration::from_millis(3);
/// One that fires this late shows an overloaded node.
const LATE_OVERLOADED: Duration = Duration::from_millis(25);
/// The rate is multiplied by this for each second of punctual waiting, and by that for a late timer.
const RISE_PER_S: f64 = 3.0;
const FALL: f64 = 0.8;
/// After this long without a reader, the rate says nothing about the next crowd.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pace(Mutex<State>);

#[derive(Default)]
struct State {
    /// The rate, and the time at which those who have passed are paid for.
    account: Option<(f64, Instant)>,
    last_read: Option<(VolumeName, Lsn)>,
}

impl Pace {
    /// Waits, in order of arrival, until `commits` that follow `after` may be read.
    pub async fn admit(&self, volume: &VolumeName, after: Lsn, commits: u64) {
        let mut state = self.0.lock().await;
        let last_read = state.last_read.replace((volume.clone(), after));
        // A feed that nobody else reads beside takes one thread at most.
        if last_read.is_some_and(|(last, lsn)| last == *volume && lsn < after) {
            return;
        }
        let now = Instant::now();
        let recent = state.account.filter(|(_, paid_at)| now < *paid_at + MEMORY);
        let (mut rate, paid_at) = recent.unwrap_or((RATE_MIN, now));
        if paid_at > now + STEP {
            sleep_until(paid_at).await;
            let rise = RISE_PER_S.powf((paid_at - now).as_secs_f64());
            rate = match paid_at.elapsed() {
                late if late > LATE_OVERLOADED => RATE_OVERLOADED.max(rate * FALL),
                late if late > LATE_MAX && rate >= RATE_MIN => RATE_MIN.max(rate * FALL),
                late if late > LATE_MAX => rate,
                _ => RATE_MAX.min(rate * rise),
            };
        }
        state.account =
            Some((rate, paid_at.max(now) + Duration::from_secs_f64(commits as f64 / rate)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time for a million commits, on a node whose threads are taken for `busy` at a time.
    async fn catch_up(busy: Duration) -> f64 {
        let (pace, began) = (Pace::default(), Instant::now());
        let volume = "shop".parse().unwrap();
        let feeds = futures::future::join_all((0..1000).map(|_| pace.admit(&volume, Lsn(1), 1000)));
        let other_work = async {
            while !busy.is_zero() {
                tokio::time::advance(busy).await;
            }
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            _ = feeds => began.elapsed().as_secs_f64(),
            () = other_work => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_feed_never_waits() {
        let (pace, volume, began) = (Pace::default(), "shop".parse().unwrap(), Instant::now());
        for after in (0..1_000_000).step_by(1000) {
            pace.admit(&volume, Lsn(after), 1000).await;
        }
        assert!(began.elapsed().is_zero());
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_node_speeds_up_and_a_busy_one_keeps_the_least_rate() {
        let (idle, busy) = (catch_up(Duration::ZERO).await, catch_up(STEP * 5).await);
        let slowest = 1e6 / RATE_MIN;
        assert!(idle < slowest / 5.0, "{idle} s");
        assert!((0.9 * slowest..1.3 * slowest).contains(&busy), "{busy} s");
    }

    #[tokio::test(start_paused = true)]
    async fn an_overloaded_node_slows_feeds_down_further() {
        let took = catch_up(LATE_OVERLOADED * 8).await;
        assert!(took > 3.0 * 1e6 / RATE_MIN, "{took} s");
    }
}
