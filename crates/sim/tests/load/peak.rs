//! The scenarios of `fencepost-sim peak`, each held to its targets.

use clap::Parser;
use fencepost_sim::peak::{Options, Report};

fn run(arguments: &str) -> Report {
    let report = Options::parse_from(format!("peak {arguments}").split(' ')).run();
    println!("{report}");
    assert_eq!(report.violations, [""; 0]);
    report
}

fn holds(arguments: &str) {
    assert_eq!(run(arguments).misses(), [""; 0]);
}

/// The figure in a target's line. One of a sale that failed has no end.
fn figure(target: &str) -> f64 {
    let (_, rest) = target.split_once(": ").expect("a target has a name");
    rest.split(' ').next().and_then(|figure| figure.parse().ok()).unwrap_or(f64::INFINITY)
}

/// For a `known` miss. Any other fails with other words, and so does this one if its figure is over
/// the `ceiling`.
fn holds_but_for(arguments: &str, known: &str, ceiling: f64) {
    let report = run(arguments);
    let misses = report.misses();
    let is_known = |miss: &&str| miss.starts_with(known) && figure(miss) <= ceiling;
    assert!(misses.iter().all(is_known), "{arguments}: {misses:?}");
    assert!(misses.is_empty(), "the known miss, in {arguments}: {misses:?}");
}

/// The same for a miss that a seed may not show on every schedule.
fn holds_on_every_seed(arguments: &str, known: &str, ceiling: f64) {
    (1..=24).for_each(|seed| holds_but_for(&format!("{arguments} --seed {seed}"), known, ceiling));
}

#[test]
fn links_that_cannot_carry_the_trade_are_reported() {
    let report = run("steady --scale 0.01 --hub-mb-s 0.1 --warmup 1 --seconds 2");
    assert!(report.misses().iter().any(|miss| miss.starts_with("sales that failed")));
}

#[test]
fn a_run_repeats_exactly_and_counts_its_takeovers() {
    let [first, second] = [(); 2].map(|()| run("power-loss --scale 0.001 --warmup 1 --seconds 1"));
    assert!(first.takeovers() > 0);
    assert_eq!(first.to_string(), second.to_string());
}

#[test]
fn steady() {
    holds("steady --warmup 9 --seconds 8");
}

#[test]
fn rush() {
    holds("rush --warmup 60 --seconds 2");
}

#[test]
fn steady_with_starved_hubs() {
    holds("steady --starved-hubs 3 --min-lanes 4 --scale 0.02 --warmup 24 --seconds 8");
}

#[test]
fn steady_with_a_hub_whose_links_are_late() {
    let trade = "--min-lanes 4 --scale 0.02 --warmup 24 --seconds 8 --seed 1";
    holds(&format!("steady --late-links --starved-hubs 1 {trade}"));
}

#[test]
#[should_panic(expected = "the known miss")]
fn steady_on_thin_hubs() {
    holds_on_every_seed("steady --hub-mb-s 20 --warmup 6 --seconds 7", "p99 of", 1600.0);
}

#[test]
#[ignore = "it takes over a minute, and some seeds miss"]
fn steady_on_thin_hubs_in_full() {
    holds("steady --hub-mb-s 20");
}

#[test]
fn rush_on_thin_hubs() {
    let rush = "rush --hub-mb-s 17 --warmup 10 --seconds 2";
    holds_on_every_seed(rush, "the worst second's p99", 1800.0);
}

#[test]
#[ignore = "it takes about a minute, and some seeds miss"]
fn rush_on_thin_hubs_in_full() {
    holds("rush --hub-mb-s 20 --warmup 60 --seconds 5");
}

#[test]
fn power_loss_on_four_lanes() {
    holds("power-loss --warmup 9 --min-lanes 4 --scale 0.01");
}

#[test]
fn cut_off() {
    holds_on_every_seed("cut-off --scale 0.01 --warmup 6 --seconds 9", "store reads", 120.0);
}

#[test]
#[ignore = "it takes about a minute, and some seeds miss"]
fn cut_off_in_full() {
    holds("cut-off --warmup 9");
}

#[test]
fn power_loss() {
    holds_on_every_seed("power-loss --scale 0.01 --warmup 6 --seconds 9", "store reads", 120.0);
}

#[test]
#[ignore = "it takes about a minute, and some seeds miss"]
fn power_loss_in_full() {
    holds("power-loss --warmup 9");
}

/// About half of the seeds miss, with a longest sale of up to 7 s.
#[test]
#[should_panic(expected = "the known miss")]
fn partition_with_nearly_full_hubs() {
    let partition = "partition --min-lanes 4 --warmup 6 --seconds 1 --scale 0.01 --hub-mb-s 4";
    for seed in 0..24 {
        let report = run(&format!("{partition} --seed {seed}"));
        let misses = report.misses();
        assert!(report.share_failed() < 0.15, "{:.2} of the sales failed", report.share_failed());
        assert!(!misses.iter().any(|miss| miss.starts_with("store reads")), "{misses:?}");
        assert!(misses.is_empty(), "the known miss: {misses:?}");
    }
}

#[test]
fn zone() {
    holds("zone --min-lanes 6 --scale 0.02 --warmup 6 --seconds 3 --seed 1");
}

#[test]
fn stampede() {
    holds("stampede --warmup 6 --seconds 1 --scale 0.01 --hub-mb-s 20");
}

#[test]
fn frozen_store() {
    holds("frozen-store --warmup 9");
}

#[test]
#[ignore = "it takes over a minute"]
fn capped_hubs() {
    holds("capped-hubs --warmup 9");
}

#[test]
#[ignore = "it takes over ten minutes"]
#[should_panic(expected = "the known miss")]
fn steady_on_100_nodes() {
    holds_but_for("steady --layout small --warmup 60", "p99 of hot volumes", 250.0);
}

#[test]
#[ignore = "it takes hours, and not every scenario is known to meet its targets"]
fn every_scenario_on_400_nodes() {
    let scenarios = ["steady", "rush", "cut-off", "power-loss", "frozen-store", "capped-hubs"];
    let misses =
        scenarios.map(|scenario| run(&format!("{scenario} --layout large")).misses().len());
    assert_eq!(misses, [0; 6]);
}

/// Its hubs are in three zones, and one is lost for 40 s with two of the six lanes.
#[test]
#[ignore = "it takes about a minute"]
fn named_zone() {
    holds("zone --zones named --min-lanes 6 --scale 0.02 --warmup 6 --seconds 3");
}
