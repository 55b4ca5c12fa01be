//! Runs drawn from seeds.

use fencepost_sim::{
    FIRST_SEED_WITH_FORKS, FIRST_SEED_WITH_LOG_BUCKETS, FIRST_SEED_WITH_RESERVATIONS, run_seed,
    sweep,
};

const SEEDS: u64 = 1500;

/// What a good share of the runs must get to, or else they prove little about it.
const DEPTHS: &[&str] = &[
    "flushed",
    "merged",
    "took the lane",
    "left the lane: handed over",
    "left the lane: another node fenced it",
    "gave shards to other lanes",
    "adopted shards",
    "a node reaches this one only through the bucket",
    "dropped an idle replica",
    "commit of an upload: ok",
    "read: expired",
    "turn: chained",
    "peeked",
    "took a relay",
    "left a relay",
    "pulled commits",
    "was granted an excerpt",
    "an excerpt was not enough",
    "client: resend",
    "disk: hit",
    "fetched a chunk",
    "made a checkpoint",
    "recovered a cache",
    "folded patches into pages on disk",
    "a page on disk is not what was written",
    "feed: heartbeat",
    "fault: Pause for minutes",
];

#[test]
fn fifteen_hundred_seeds_break_no_promise() {
    assert_sound(0, SEEDS, DEPTHS);
}

#[test]
fn two_hundred_seeds_with_forks_break_no_promise() {
    let depths =
        ["fork: ok", "fork: conflict", "fork: dropped", "a fork outlived its parent's state"];
    assert_sound(FIRST_SEED_WITH_FORKS, 200, &depths);
}

#[test]
fn three_hundred_seeds_with_log_buckets_break_no_promise() {
    let depths = [
        "survey: ok",
        "left the lane: handed over",
        "left the lane: another node fenced it",
        "a log bucket has lost its objects, and joins again in the next epoch",
        "fault: Log(Split)",
        "fault: Log(Switch)",
    ];
    assert_sound(FIRST_SEED_WITH_LOG_BUCKETS, 300, &depths);
}

#[test]
fn two_hundred_seeds_with_reservations_break_no_promise() {
    let depths = [
        "reservation: kept",
        "reservation: leased",
        "reservation: wanted",
        "reservation: lost",
        "begin inside: ok",
    ];
    assert_sound(FIRST_SEED_WITH_RESERVATIONS, 200, &depths);
}

fn assert_sound(first: u64, count: u64, depths: &[&str]) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    let sweep = sweep(first..first + count, threads, 10);
    let replay = "cargo run -p fencepost-sim -- replay SEED";
    assert!(sweep.failures.is_empty(), "{:#?}\nsee each with: {replay}", sweep.failures);
    for what in depths {
        let seeds = sweep.seeds_with.get(*what).copied().unwrap_or(0);
        assert!(seeds >= count / 100, "only {seeds} seeds got to {what:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in (0..40).chain((FIRST_SEED_WITH_LOG_BUCKETS..).take(10)) {
        let (first, second) = (run_seed(seed, true), run_seed(seed, true));
        let mut lines = first.story.lines().zip(second.story.lines());
        assert_eq!(lines.find(|(first, second)| first != second), None, "seed {seed}");
        assert_eq!(first.counts, second.counts, "seed {seed}");
        assert_eq!(first.counts, run_seed(seed, false).counts, "seed {seed}, with no story");
    }
    assert_ne!(run_seed(0, true).story, run_seed(1, true).story);
}
