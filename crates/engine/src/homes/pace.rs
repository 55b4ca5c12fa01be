//! How fast a volume is written, going by the LSNs that this node's clients are shown, and how much
//! all the volumes that have their home here come to.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Lsn, VolumeName};
use tokio::time::Instant;

/// A volume is busy while it takes this many commits a second. Below that, turns seldom queue.
const BUSY_PER_S: f64 = 25.0;
/// The rate is measured over at least this long, and is believed for the second. That is also about
/// the time over which its mean is taken.
const PACE_SPAN: Duration = Duration::from_millis(250);
const BUSY_SPAN: Duration = Duration::from_secs(5);
/// So many commits a second of other volumes are as much of a burden as being late for 1% of the time.
const COMMITS_PER_PERCENT: f64 = 15.0;
/// It leaves room in a byte for the lateness.
const LOAD_PERCENT_MAX: f64 = 150.0;

#[derive(Default)]
pub struct Pace {
    start: Option<(Lsn, Instant)>,
    busy_until: Option<Instant>,
    mean_per_s: f64,
}

impl Pace {
    pub fn note(&mut self, lsn: Lsn, now: Instant) {
        let (first, since) = *self.start.get_or_insert((lsn, now));
        if now - since >= PACE_SPAN {
            let per_s = lsn.0.saturating_sub(first.0) as f64 / (now - since).as_secs_f64();
            if per_s >= BUSY_PER_S {
                self.note_busy(now);
            }
            let weight = (now - since).div_duration_f64(BUSY_SPAN).min(1.0);
            self.mean_per_s += weight * (per_s - self.mean_per_s);
            self.start = Some((lsn, now));
        }
    }

    pub fn note_busy(&mut self, now: Instant) {
        self.busy_until = Some(now + BUSY_SPAN);
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.busy_until.is_some_and(|until| now < until)
    }

    /// Its mean rate, if even that is a busy volume's. A quiet volume's backlog, as after a takeover,
    /// makes it busy but not hot.
    pub fn hot_per_s(&self, now: Instant) -> Option<f64> {
        Some(self.mean_per_s).filter(|mean| *mean >= BUSY_PER_S && self.is_busy(now))
    }
}

/// The hot volumes whose home is this node, each with its rate and until when that is believed.
#[derive(Default)]
pub struct Load(BTreeMap<VolumeName, (f64, Instant)>);

impl Load {
    /// `per_s` is `None` if the volume is not among them.
    pub fn note(&mut self, volume: &VolumeName, per_s: Option<f64>, until: Instant) {
        match per_s {
            Some(per_s) => self.0.insert(volume.clone(), (per_s, until)),
            None => self.0.remove(volume),
        };
    }

    /// That of all other volumes, in the unit of a node's lateness.
    pub fn percent_beside(&mut self, volume: &VolumeName, now: Instant) -> u8 {
        self.0.retain(|_, (_, until)| now < *until);
        let others = self.0.iter().filter(|(name, _)| *name != volume);
        let per_s: f64 = others.map(|(_, (per_s, _))| per_s).sum();
        (per_s / COMMITS_PER_PERCENT).min(LOAD_PERCENT_MAX) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_busy_for_a_while_after_it_takes_many_commits() {
        let start = Instant::now();
        let at = |step: u64| start + Duration::from_millis(50 * step);
        for (lsns_per_step, is_busy) in [(1, false), (2, true)] {
            let mut pace = Pace::default();
            (0..20).for_each(|step| pace.note(Lsn(step * lsns_per_step), at(step)));
            assert_eq!(pace.is_busy(at(20)), is_busy);
            assert!(!pace.is_busy(at(20) + BUSY_SPAN));
        }
    }

    #[test]
    fn a_backlog_does_not_make_a_quiet_volume_hot() {
        let start = Instant::now();
        let at = |step: u64| start + PACE_SPAN * step as u32;
        for (lsns_per_step, is_hot) in [(1, false), (10, true)] {
            let mut pace = Pace::default();
            (0..40).for_each(|step| pace.note(Lsn(step * lsns_per_step), at(step)));
            // After a pause of three seconds, all that fell due meanwhile is saved at once.
            pace.note(Lsn(40 * lsns_per_step), at(52));
            pace.note(Lsn(53 * lsns_per_step), at(53));
            assert!(pace.is_busy(at(53)));
            assert_eq!(pace.hot_per_s(at(53)).is_some(), is_hot);
        }
    }
}
