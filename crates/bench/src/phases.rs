//! Where the time of the typical sales went, and that of the slowest.
//!
//! No part of a run knows which of its sales are among the slowest of all. So each adds up its
//! sales by the step of a histogram in which their waits lie, and the report picks the steps.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use crate::Report;
use crate::clock::Micros;
use crate::latencies::NEVER;
use crate::load::Sample;
use crate::traffic::Heat;

/// Each step is this many times as long as the one before.
const STEP: f64 = 1.05;
const PHASES: [&str; 5] = ["late", "between_parts", "reading", "retrying", "committing"];
/// Each kind of sale, and its place among all, from the fastest.
const KINDS: [(&str, Range<f64>); 2] = [("typical", 0.45..0.55), ("slowest", 0.99..1.0)];

/// The sales whose waits lie in one step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Step {
    sales: u64,
    hot: u64,
    contended: u64,
    /// The sum of each of [`PHASES`].
    times: [Micros; PHASES.len()],
    /// How many had their tills at each node.
    at_nodes: BTreeMap<u16, u64>,
}

/// Of the sales that were saved.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Phases(BTreeMap<u16, Step>);

impl Phases {
    pub fn add(&mut self, heat: Heat, sample: &Sample) {
        if sample.wait == NEVER {
            return;
        }
        let (late, [first, last]) = (Micros::from(sample.lateness), sample.sent.map(Micros::from));
        let between_parts = sample.wait.saturating_sub(late + sample.at_till);
        let times = [late, between_parts, first, last - first, sample.at_till.saturating_sub(last)];
        let step = self.0.entry((sample.wait as f64).log(STEP) as u16).or_default();
        step.sales += 1;
        step.hot += u64::from(heat == Heat::Hot);
        step.contended += u64::from(heat == Heat::Contended);
        step.times.iter_mut().zip(times).for_each(|(sum, time)| *sum += time);
        *step.at_nodes.entry(sample.node).or_default() += 1;
    }

    pub fn absorb(&mut self, part: &Self) {
        for (number, theirs) in &part.0 {
            let ours = self.0.entry(*number).or_default();
            ours.sales += theirs.sales;
            ours.hot += theirs.hot;
            ours.contended += theirs.contended;
            ours.times.iter_mut().zip(theirs.times).for_each(|(sum, time)| *sum += time);
            for (node, sales) in &theirs.at_nodes {
                *ours.at_nodes.entry(*node).or_default() += sales;
            }
        }
    }

    /// Adds up a figure over the sales in these places. A step at their edge counts in part.
    fn sum(&self, places: &Range<f64>, figure: impl Fn(&Step) -> u64) -> f64 {
        let all = self.0.values().map(|step| step.sales).sum::<u64>() as f64;
        let mut before = 0.0;
        let parts = self.0.values().map(|step| {
            let (start, end) = (before, before + step.sales as f64);
            before = end;
            let inside = end.min(places.end * all) - start.max(places.start * all);
            figure(step) as f64 * inside.max(0.0) / step.sales as f64
        });
        parts.sum()
    }

    pub fn report(&self, nodes: usize, report: &mut Report) {
        for (kind, places) in &KINDS {
            let sales = self.sum(places, |step| step.sales);
            for (index, phase) in PHASES.iter().enumerate() {
                let micros = self.sum(places, |step| step.times[index]) / sales;
                report.figure(format!("{kind}_{phase}_ms"), micros / 1000.0);
            }
            let percent = |count: fn(&Step) -> u64| 100.0 * self.sum(places, count) / sales;
            report.figure(format!("{kind}_hot_percent"), percent(|step| step.hot));
            report.figure(format!("{kind}_contended_percent"), percent(|step| step.contended));
        }
        for (name, places) in [("sales", &(0.0..1.0)), ("slowest_sales", &KINDS[1].1)] {
            let at = |node| self.sum(places, |step| *step.at_nodes.get(&node).unwrap_or(&0));
            report.series(&format!("each_node_{name}"), (0..nodes as u16).map(at));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sale(node: u16, retrying: u32) -> Sample {
        let at_till = 53_000 + Micros::from(retrying);
        Sample {
            due: 0,
            wait: at_till + 3000,
            at_till,
            lateness: 1000,
            sent: [3000, 3000 + retrying],
            node,
            attempts: 1,
            pages_written: 1,
            broadcast: false,
        }
    }

    #[test]
    fn the_slowest_are_those_of_the_whole_run_although_one_part_has_them_all() {
        let (mut whole, mut part) = (Phases::default(), Phases::default());
        (0..980).for_each(|_| whole.add(Heat::Ordinary, &sale(0, 0)));
        (0..10).for_each(|_| part.add(Heat::Hot, &sale(1, 100_000)));
        (0..10).for_each(|_| part.add(Heat::Contended, &sale(1, 200_000)));
        part.add(Heat::Hot, &Sample { wait: NEVER, at_till: NEVER, ..sale(0, 0) });
        whole.absorb(&serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());

        let mut report = Report::default();
        whole.report(2, &mut report);
        let figures = serde_json::to_value(&report).unwrap();
        let times =
            |kind| PHASES.map(|phase| figures[format!("{kind}_{phase}_ms")].as_f64().unwrap());
        assert_eq!(times("typical"), [1.0, 2.0, 3.0, 0.0, 50.0]);
        assert_eq!(times("slowest"), [1.0, 2.0, 3.0, 200.0, 50.0]);
        assert_eq!(figures["slowest_contended_percent"], 100.0);
        assert_eq!(figures["each_node_sales"], serde_json::json!([980, 20]));
        assert_eq!(figures["each_node_slowest_sales"], serde_json::json!([0, 10]));
    }
}
