//! The one clock by which calls are timed and checked.

use std::time::{Duration, Instant};
use std::{io, os::fd::OwnedFd, sync::LazyLock};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::{Interest, unix::AsyncFd};

/// Microseconds since the clock was first read.
pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;
pub const MINUTE: Micros = 60 * SECOND;

pub fn now() -> Micros {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as Micros
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}

pub fn until(time: Micros) -> Duration {
    Duration::from_micros(time.saturating_sub(now()))
}

/// Runs a call, and gives its span with its result.
pub async fn timed<T>(call: impl Future<Output = T>) -> (std::ops::Range<Micros>, T) {
    let began = now();
    let result = call.await;
    (began..now(), result)
}

/// A timer that is finer than Tokio's, which count whole milliseconds.
pub struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// `time` must not be zero, which would stop the timer.
    pub async fn sleep(&self, time: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(time).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_alarm_never_rings_early_though_it_has_rung_before() {
        let alarm = Alarm::new().unwrap();
        for time in [300, 20_000, 1].map(Duration::from_micros) {
            let began = Instant::now();
            alarm.sleep(time).await.unwrap();
            assert!(began.elapsed() >= time);
        }
    }
}
