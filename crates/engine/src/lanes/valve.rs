//! Holds a lane's commits to what its node's network link carries.
//!
//! A commit comes in once and goes out to every follower, so a full link does not slow the writers
//! down. Left alone, the backlog grows until pings and puts time out and nothing gets through.

use std::time::Duration;

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;

/// The valve narrows by half when nodes have waited this long, at this many looks in a row. A
/// stall that is over shows at fewer.
const NARROW_AT: Duration = Duration::from_millis(200);
const NARROW_LOOKS: u32 = 3;
/// With fewer commits than this between two looks, they are not why nodes wait.
const USUAL_MIN: f64 = 30.0;
/// It then widens at each look while they wait less than this, and narrows while they wait more.
const AIM: Duration = Duration::from_millis(80);
const STEP: f64 = 1.05;
/// It gets at most this many times narrower than the load was. Other traffic may be the cause.
const NARROWING_MAX: f64 = 8.0;
/// The longer they wait, the less of its width is used, so that a backlog drains. Here, none is.
const SHUT_AT: Duration = Duration::from_millis(400);
/// So many commits pass between two looks in any case.
const QUOTA_MIN: usize = 2;
/// One volume gets at most this fraction of a quota, or one commit.
const VOLUME_SHARE: usize = 16;
/// It opens fully after this many looks without a refusal.
const OPEN_LOOKS: u32 = 20;

/// Looked at about ten times a second.
#[derive(Default)]
pub struct Valve {
    /// The commits that the link is thought to carry between two looks. `None` while it is open.
    width: Option<f64>,
    width_min: f64,
    quota: usize,
    passed: usize,
    passed_by_volume: FxHashMap<VolumeName, usize>,
    /// A running mean of `passed`.
    usual: f64,
    looks_late: u32,
    looks_unrefused: u32,
}

impl Valve {
    /// Whether one more commit may be judged.
    pub fn admit(&mut self, volume: &VolumeName) -> bool {
        if self.width.is_some() {
            let own = self.passed_by_volume.entry(volume.clone()).or_default();
            if self.passed >= self.quota || *own > self.quota / VOLUME_SHARE {
                self.looks_unrefused = 0;
                return false;
            }
            *own += 1;
        }
        self.passed += 1;
        true
    }

    /// Sets the next quota, given how long most nodes are kept waiting.
    pub fn look(&mut self, wait: Duration) {
        self.usual += (std::mem::take(&mut self.passed) as f64 - self.usual) / 4.0;
        self.passed_by_volume.clear();
        self.looks_late = if wait > NARROW_AT { self.looks_late.saturating_add(1) } else { 0 };
        self.looks_unrefused = if wait < AIM { self.looks_unrefused.saturating_add(1) } else { 0 };
        if self.looks_late == NARROW_LOOKS && self.width.is_none() && self.usual >= USUAL_MIN {
            tracing::warn!(?wait, "nodes wait for this one, so it refuses some commits");
            (self.width, self.width_min) = (Some(self.usual), self.usual / NARROWING_MAX);
        }
        let factor = match wait {
            _ if self.looks_late == NARROW_LOOKS => 0.5,
            _ if wait < AIM => STEP,
            _ if wait < SHUT_AT => 1.0 / STEP,
            _ => 1.0,
        };
        let narrowed = self.width.filter(|_| self.looks_unrefused < OPEN_LOOKS);
        self.width = narrowed.map(|width| self.width_min.max(width * factor));
        let used = 1.0 - wait.div_duration_f64(SHUT_AT);
        self.quota = QUOTA_MIN.max((self.width.unwrap_or_default() * used) as usize);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A link that carries so many commits for each look, and whose queue is reported late.
    struct Bottleneck {
        valve: Valve,
        backlog: usize,
        reports: VecDeque<Duration>,
    }

    impl Bottleneck {
        fn new() -> Self {
            Self { valve: Valve::default(), backlog: 0, reports: [Duration::ZERO; 2].into() }
        }

        /// Gives the mean of the commits that passed, and the longest wait.
        fn run(&mut self, looks: usize, offered: usize, carried: usize) -> (usize, Duration) {
            let (mut passed, mut longest) = (0, Duration::ZERO);
            for _ in 0..looks {
                let admit = |n: &usize| self.valve.admit(&format!("v{n}").parse().unwrap());
                let admitted = (0..offered).filter(admit).count();
                self.backlog = (self.backlog + admitted).saturating_sub(carried);
                let wait = Duration::from_millis((100 * self.backlog / carried) as u64);
                self.reports.push_back(wait);
                self.valve.look(self.reports.pop_front().unwrap());
                (passed, longest) = (passed + admitted, longest.max(wait));
            }
            (passed / looks, longest)
        }
    }

    #[test]
    fn past_what_the_link_carries_the_rest_is_refused() {
        let mut link = Bottleneck::new();
        assert_eq!(link.run(20, 500, 600), (500, Duration::ZERO));
        link.run(80, 500, 100);
        let (passed, longest) = link.run(300, 500, 100);
        assert!(passed >= 85 && longest < SHUT_AT, "{passed} passed, after up to {longest:?}");
        link.run(40, 500, 600);
        assert_eq!(link.run(40, 500, 600).0, 500);
        assert!(link.valve.width.is_none());
    }

    #[test]
    fn a_stall_that_is_over_refuses_nothing() {
        let mut link = Bottleneck::new();
        link.reports = [0, 0, 0, 900, 900, 0].map(Duration::from_millis).into();
        assert_eq!(link.run(10, 500, 600).0, 500);
    }

    #[test]
    fn a_light_load_is_not_blamed() {
        let mut link = Bottleneck::new();
        link.reports = [Duration::from_secs(1); 20].into();
        assert_eq!(link.run(20, 20, 600).0, 20);
    }

    #[test]
    fn a_busy_volume_leaves_room_for_the_others() {
        let mut link = Bottleneck::new();
        link.run(100, 500, 100);
        let (busy, quiet) = ("busy".parse().unwrap(), "quiet".parse().unwrap());
        assert!((0..500).filter(|_| link.valve.admit(&busy)).count() < 10);
        assert!(link.valve.admit(&quiet));
    }
}
