//! A histogram of waits, some of which never ended.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// The wait for an answer that never came.
pub const NEVER: Micros = Micros::MAX;

/// Exact to three digits, and rounded up. It is saved as the gaps between the waits that it holds,
/// each with a count, as those compress well.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(Micros, u64)>", into = "Vec<(Micros, u64)>")]
pub struct Latencies {
    ended: Histogram<u64>,
    never: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { ended: Histogram::new(3).expect("three digits are allowed"), never: 0 }
    }
}

impl Latencies {
    pub fn add(&mut self, wait: Micros) {
        self.add_many(wait, 1);
    }

    fn add_many(&mut self, wait: Micros, count: u64) {
        if wait == NEVER || self.ended.record_n(wait, count).is_err() {
            self.never += count;
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.ended.add(&other.ended).expect("the histogram grows as needed");
        self.never += other.never;
    }

    pub fn count(&self) -> u64 {
        self.ended.len() + self.never
    }

    pub fn never(&self) -> u64 {
        self.never
    }

    /// The time within which this share of the waits ended. It is infinite if too many never did,
    /// and not a number without any.
    pub fn ms(&self, share: f64) -> f64 {
        if self.count() == 0 {
            return f64::NAN;
        }
        let rank = ((self.count() as f64 * share).ceil() as u64).max(1);
        let mut seen = 0;
        let reached = self.ended.iter_recorded().find(|step| {
            seen += step.count_at_value();
            seen >= rank
        });
        reached.map_or(f64::INFINITY, |step| step.value_iterated_to() as f64 / 1000.0)
    }
}

impl FromIterator<Micros> for Latencies {
    fn from_iter<I: IntoIterator<Item = Micros>>(waits: I) -> Self {
        let mut latencies = Self::default();
        waits.into_iter().for_each(|wait| latencies.add(wait));
        latencies
    }
}

impl From<Vec<(Micros, u64)>> for Latencies {
    fn from(counts: Vec<(Micros, u64)>) -> Self {
        let mut latencies = Self::default();
        let mut wait: Micros = 0;
        for (gap, count) in counts {
            wait = wait.saturating_add(gap);
            latencies.add_many(wait, count);
        }
        latencies
    }
}

impl From<Latencies> for Vec<(Micros, u64)> {
    fn from(latencies: Latencies) -> Self {
        let steps = latencies.ended.iter_recorded();
        let ended = steps.scan(0, |last, step| {
            let wait = step.value_iterated_to();
            Some((wait - std::mem::replace(last, wait), step.count_at_value()))
        });
        ended.chain([(NEVER, latencies.never)]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_that_never_ended_is_slower_than_all_others_also_after_a_merge() {
        let mut merged: Latencies = (1..=49).map(|step| step * 10).collect();
        let part: Latencies = (50..=99).map(|step| step * 10).chain([NEVER]).collect();
        merged.absorb(&serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());
        assert_eq!([0.5, 0.99, 0.999].map(|share| merged.ms(share)), [0.5, 0.99, f64::INFINITY]);
        assert!(Latencies::default().ms(0.5).is_nan());
    }
}
