//! A busy node works in ticks, and on one thread while that keeps up.
//!
//! Much of a small commit's cost is in waking threads and in system calls. So a thread that has run
//! out of work does not wait for the next packet. It sleeps until the next tick, takes all that has
//! arrived by then, and writes once to each peer and client. Network cards moderate their
//! interrupts in the same way.
//!
//! The other threads stand by meanwhile, since sharing the work would mean waking each other and
//! moving its data between cores.
//!
//! A node with few commits does not tick, nor does one whose clients ask for turns or commit mostly
//! in them: writers who wait for each other would each pay a tick.
//!
//! `journal/cpu.md` has the measurements.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The load is judged over windows of this length.
const WINDOW: Duration = Duration::from_millis(100);
/// With fewer commits a second, a tick would seldom find more than one of them.
const RATE_MIN: f64 = 1500.0;
/// One thread keeps up if it runs out of work this often. The others look as often.
const STANDBY: Duration = Duration::from_millis(3);
/// They help for this long once it has not.
const HELP: Duration = Duration::from_millis(12);

/// Decides when the threads of a node's runtime sleep. By default they never do.
#[derive(Default)]
pub struct Ticks {
    commits: AtomicU32,
    has_turns: AtomicBool,
    schedule: Option<Mutex<Schedule>>,
}

impl Ticks {
    /// Ticks that are `gap` apart, or none if that is zero.
    pub fn new(gap: Duration) -> Self {
        let schedule = (!gap.is_zero()).then(|| Schedule::new(gap, Instant::now()).into());
        Self { schedule, ..Self::default() }
    }

    /// Counts a transaction's commit outside any turn.
    pub(crate) fn note_commit(&self) {
        self.commits.fetch_add(1, Relaxed);
    }

    /// Notes that a client has asked for a turn on a whole volume.
    pub(crate) fn note_turn(&self) {
        self.has_turns.store(true, Relaxed);
    }

    /// For a thread that has run out of work. It returns when the thread should look for more.
    pub fn rest(&self) {
        let Some(schedule) = &self.schedule else { return };
        let take_load = || (self.commits.swap(0, Relaxed), self.has_turns.swap(false, Relaxed));
        let now = Instant::now();
        let rest = schedule.lock().judge(now, take_load).rest(now);
        match rest {
            Rest::None => {}
            Rest::Until(tick) => sleep(tick - now),
            Rest::StandBy => loop {
                sleep(STANDBY);
                if schedule.lock().needs_help(Instant::now()) {
                    break;
                }
            },
        }
    }
}

#[derive(Debug, PartialEq)]
enum Rest {
    None,
    Until(Instant),
    StandBy,
}

/// The decisions, with time as an argument.
struct Schedule {
    gap: Duration,
    window_began: Instant,
    is_ticking: bool,
    /// The last tick, or the one that a thread is sleeping for.
    tick: Instant,
    /// Until then no thread stands by.
    helped_until: Instant,
}

impl Schedule {
    fn new(gap: Duration, now: Instant) -> Self {
        Self { gap, window_began: now, is_ticking: false, tick: now, helped_until: now }
    }

    /// At a window's end, takes its number of commits and whether it had turns.
    fn judge(&mut self, now: Instant, take_load: impl FnOnce() -> (u32, bool)) -> &mut Self {
        let elapsed = now.saturating_duration_since(self.window_began);
        if elapsed >= WINDOW {
            let (commits, has_turns) = take_load();
            self.is_ticking = !has_turns && f64::from(commits) >= RATE_MIN * elapsed.as_secs_f64();
            self.window_began = now;
        }
        self
    }

    fn rest(&mut self, now: Instant) -> Rest {
        if !self.is_ticking {
            return Rest::None;
        }
        if self.tick <= now {
            self.tick = now.max(self.tick + self.gap);
        } else if now >= self.helped_until {
            // Only now is it sure that another thread is about to watch the sockets.
            return Rest::StandBy;
        }
        Rest::Until(self.tick)
    }

    /// Whether a thread that stands by should go back to work. Ticks stop when one thread has more
    /// work than time, and when the load has gone.
    fn needs_help(&mut self, now: Instant) -> bool {
        if now >= self.tick + STANDBY {
            self.helped_until = now + HELP;
        }
        now < self.helped_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(1);

    /// A schedule that has just seen one window of this load, and the time.
    fn after(load: (u32, bool)) -> (Schedule, Instant) {
        let began = Instant::now();
        let mut schedule = Schedule::new(GAP, began);
        schedule.judge(began + WINDOW, || load);
        (schedule, began + WINDOW)
    }

    #[test]
    fn light_load_and_turns_never_wait_for_a_tick() {
        for load in [(1, false), (149, false), (5000, true)] {
            let (mut schedule, now) = after(load);
            assert_eq!([schedule.rest(now), schedule.rest(now)], [Rest::None, Rest::None]);
        }
        let (mut schedule, now) = after((5000, false));
        assert_eq!(schedule.judge(now + WINDOW, || (1, false)).rest(now + WINDOW), Rest::None);
    }

    #[test]
    fn other_threads_stand_by_until_the_first_falls_behind() {
        let (mut schedule, now) = after((5000, false));
        assert_eq!(schedule.rest(now), Rest::Until(now));
        assert_eq!(schedule.rest(now + GAP / 4), Rest::Until(now + GAP));
        assert_eq!(schedule.rest(now + GAP / 2), Rest::StandBy);
        assert!(!schedule.needs_help(now + STANDBY));

        let late = now + 2 * STANDBY;
        assert!(schedule.needs_help(late));
        assert_eq!(schedule.rest(late), Rest::Until(late));
        for _thread in 0..2 {
            assert_eq!(schedule.rest(late + GAP / 2), Rest::Until(late + GAP));
        }
    }
}
