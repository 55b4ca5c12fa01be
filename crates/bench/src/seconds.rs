//! What became of the sales in each second, in few enough bytes to save from hundreds of parts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Report;
use crate::clock::{MINUTE, Micros, SECOND};
use crate::latencies::NEVER;

/// Each step of a second's histogram is this many times as long as the one before.
const STEP: f64 = 1.01;

/// Whose sales. Each sale is in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Group {
    /// At a healthy node, on any volume but a contended one.
    Uncontended,
    /// At a healthy node, on a contended volume.
    Contended,
    /// At a node of `--failing`.
    Failing,
}

/// The waits of the sales that were due in one second, and the acknowledgements that came in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Second {
    /// How many waits ended within each step, from `first_step` on.
    counts: Vec<u32>,
    first_step: usize,
    longest: Micros,
    failed: u64,
    commits: u64,
}

impl Second {
    fn count(&mut self, step: usize, waits: u32) {
        if self.counts.is_empty() {
            self.first_step = step;
        } else if step < self.first_step {
            self.counts.splice(..0, std::iter::repeat_n(0, self.first_step - step));
            self.first_step = step;
        }
        let index = step - self.first_step;
        self.counts.resize(self.counts.len().max(index + 1), 0);
        self.counts[index] += waits;
    }

    fn absorb(&mut self, other: &Self) {
        (other.first_step..).zip(&other.counts).for_each(|(step, waits)| self.count(step, *waits));
        self.longest = self.longest.max(other.longest);
        self.failed += other.failed;
        self.commits += other.commits;
    }

    fn due(&self) -> u64 {
        self.counts.iter().copied().map(u64::from).sum::<u64>() + self.failed
    }

    /// As [`Latencies::ms`](crate::latencies::Latencies::ms), but up to one step too long.
    fn ms(&self, share: f64) -> f64 {
        if self.due() == 0 {
            return f64::NAN;
        }
        let (rank, mut seen) = (((self.due() as f64 * share).ceil() as u64).max(1), 0);
        let reached = self.counts.iter().position(|waits| {
            seen += u64::from(*waits);
            seen >= rank
        });
        let micros = |index| STEP.powi((self.first_step + index) as i32).min(self.longest as f64);
        reached.map_or(f64::INFINITY, |index| micros(index) / 1000.0)
    }
}

/// Each second of the timed part. Times count from its start.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seconds {
    length: usize,
    groups: BTreeMap<Group, Vec<Second>>,
}

impl Seconds {
    pub fn new(length: Micros) -> Self {
        Self { length: length.div_ceil(SECOND) as usize, groups: BTreeMap::new() }
    }

    fn of(&mut self, group: Group) -> &mut [Second] {
        self.groups.entry(group).or_insert_with(|| vec![Second::default(); self.length])
    }

    pub fn add_wait(&mut self, group: Group, due: Micros, wait: Micros) {
        let second = &mut self.of(group)[(due / SECOND) as usize];
        if wait == NEVER {
            second.failed += 1;
        } else {
            second.count((wait.max(1) as f64).log(STEP).ceil() as usize, 1);
            second.longest = second.longest.max(wait);
        }
    }

    pub fn add_commit(&mut self, group: Group, acknowledged: Micros) {
        self.of(group)[(acknowledged / SECOND) as usize].commits += 1;
    }

    pub fn absorb(&mut self, other: &Self) {
        for (group, theirs) in &other.groups {
            self.of(*group).iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.absorb(theirs));
        }
    }

    fn sum(&self, takes: impl Fn(Group) -> bool) -> Vec<Second> {
        let mut sums = vec![Second::default(); self.length];
        for (_, seconds) in self.groups.iter().filter(|(group, _)| takes(**group)) {
            sums.iter_mut().zip(seconds).for_each(|(sum, second)| sum.absorb(second));
        }
        sums
    }

    /// The p99 of the sales that were due in each minute, and its acknowledgements.
    pub fn minutes(&self) -> Vec<(f64, u64)> {
        let minute = |seconds: &[Second]| {
            let mut sum = Second::default();
            seconds.iter().for_each(|second| sum.absorb(second));
            (sum.ms(0.99), sum.commits)
        };
        self.sum(|_| true).chunks((MINUTE / SECOND) as usize).map(minute).collect()
    }

    pub fn print(&self) {
        for (number, second) in self.sum(|_| true).iter().enumerate() {
            let (due, p50, p99) = (second.due(), second.ms(0.5), second.ms(0.99));
            let failed = second.failed;
            eprintln!(
                "{number:>4} s {due:>7} due  p50 {p50:>6.1}  p99 {p99:>7.1} ms  failed {failed}"
            );
        }
    }

    pub fn report(&self, report: &mut Report) {
        let all = self.sum(|_| true);
        let worst = all.iter().map(|second| second.ms(0.99)).fold(f64::NAN, f64::max);
        report.figure("worst_second_p99_ms", worst);
        let mut lists = vec![("", all)];
        if self.groups.contains_key(&Group::Failing) {
            lists.push(("healthy_", self.sum(|group| group != Group::Failing)));
            lists.push(("failing_", self.sum(|group| group == Group::Failing)));
        }
        lists.push(("healthy_uncontended_", self.sum(|group| group == Group::Uncontended)));
        for (class, seconds) in lists {
            let mut series = |name: &str, of: fn(&Second) -> f64| {
                report.series(&format!("{class}each_second_{name}"), seconds.iter().map(of));
            };
            series("p99_ms", |second| second.ms(0.99));
            series("commits", |second| second.commits as f64);
            series("failed", |second| second.failed as f64);
            series("max_ms", |second| second.longest as f64 / 1000.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn each_minute_has_its_own_sales() {
        let mut seconds = Seconds::new(MINUTE + SECOND);
        for (due, ms) in [(0, 70), (MINUTE - 1, 20), (MINUTE, 30)] {
            seconds.add_wait(Group::Uncontended, due, ms * 1000);
            seconds.add_commit(Group::Uncontended, due + ms * 1000);
        }
        assert_eq!(seconds.minutes(), [(70.0, 1), (30.0, 2)]);
    }

    #[test]
    fn parts_add_up_second_by_second_with_failing_nodes_apart() {
        let [mut whole, mut part] = [0; 2].map(|_| Seconds::new(2 * SECOND));
        (51..=100).for_each(|ms| whole.add_wait(Group::Uncontended, 0, ms * 1000));
        (1..=50).rev().for_each(|ms| part.add_wait(Group::Uncontended, SECOND - 1, ms * 1000));
        part.add_wait(Group::Contended, SECOND, 300_000);
        part.add_wait(Group::Failing, SECOND, NEVER);
        part.add_commit(Group::Contended, SECOND);
        whole.absorb(&serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());

        let first = &whole.sum(|_| true)[0];
        assert!((50.0..=50.5).contains(&first.ms(0.5)) && first.ms(1.0) == 100.0);
        let mut report = Report::default();
        whole.report(&mut report);
        let figures = serde_json::to_value(&report).unwrap();
        assert_eq!(figures["each_second_p99_ms"][1], json!(null));
        assert_eq!(figures["healthy_each_second_p99_ms"][1], json!(300));
        assert_eq!(figures["healthy_uncontended_each_second_max_ms"], json!([100, 0]));
        assert_eq!(figures["failing_each_second_failed"], json!([0, 1]));
        assert_eq!(figures["each_second_commits"], json!([0, 1]));
    }
}
