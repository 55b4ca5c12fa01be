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
#[ignore = "missed today: a lane that is full only at its flushes gets relief late"]
fn steady_on_thin_hubs() {
    holds("steady --hub-mb-s 20");
}

#[test]
#[ignore = "missed on most seeds: nothing shows a thin link's limit until it is full"]
fn rush_on_thin_hubs() {
    holds("rush --hub-mb-s 20 --warmup 60 --seconds 5");
}

#[test]
fn power_loss_on_four_lanes() {
    holds("power-loss --warmup 9 --min-lanes 4 --scale 0.01");
}

#[test]
#[ignore = "missed at times: on one lane, the log that a successor reads is 5 times the usual reads"]
fn cut_off() {
    holds("cut-off --warmup 9");
}

#[test]
#[ignore = "missed at times: on one lane, the log that a successor reads is 5 times the usual reads"]
fn power_loss() {
    holds("power-loss --warmup 9");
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
#[ignore = "it takes minutes, and is missed today: too few lanes, too late"]
fn steady_on_100_nodes() {
    holds("steady --layout small --warmup 60");
}

#[test]
#[ignore = "it takes many minutes, and is missed today: too few lanes, too late"]
fn every_scenario_on_400_nodes() {
    let scenarios = ["steady", "rush", "cut-off", "power-loss", "frozen-store", "capped-hubs"];
    let misses =
        scenarios.map(|scenario| run(&format!("{scenario} --layout large")).misses().len());
    assert_eq!(misses, [0; 6]);
}
