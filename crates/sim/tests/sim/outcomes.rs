//! What a till is told of a sale that ran on another node is true.

use fencepost_sim::outcomes::run_seed;

const SEEDS: u64 = 100;

/// What a tenth of the runs must get to, or else they prove little about it.
const DEPTHS: [&str; 8] = [
    "sale: saved",
    "recall: saved",
    "recall: not saved",
    "cancel: saved",
    "cancel: not saved",
    "run: outside its permit",
    "run: banned",
    "run: saved without a turn",
];

#[test]
fn a_sale_that_is_passed_on_applies_at_most_once_and_as_its_till_is_told() {
    let traces = Vec::from_iter((0..SEEDS).map(|seed| run_seed(seed, false)));
    for (seed, trace) in (0..).zip(&traces) {
        let violations = &trace.violations;
        assert!(
            violations.is_empty(),
            "{}seed {seed}: {violations:#?}",
            run_seed(seed, true).story
        );
    }
    for what in DEPTHS {
        let seeds = traces.iter().filter(|trace| trace.counts.contains_key(what)).count();
        println!("{seeds} seeds got to {what:?}");
        assert!(seeds >= traces.len() / 10, "too few got to {what:?}");
    }
}
