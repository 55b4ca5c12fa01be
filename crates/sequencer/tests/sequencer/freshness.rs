//! The lease counts only if a second clock agrees with it.

use std::time::Duration;

use fencepost_core::{Head, Lsn, Timestamp};
use fencepost_sequencer::{LEASE, LinkId, Question};

use crate::rig::*;

const ASKER: LinkId = LinkId(1);
const OTHER: LinkId = LinkId(2);
const MOMENT: Duration = Duration::from_millis(1);

/// It has a lease, and knows no other clock.
fn alone() -> Rig {
    let mut rig = Rig::compacted_at(Head::default());
    rig.tells_time = false;
    rig.commit(sale("opening", Lsn::EMPTY, 9));
    rig.store();
    rig
}

/// Both links' clocks were at zero just before the last proof.
fn leased() -> Rig {
    let mut rig = alone();
    rig.wait(LEASE);
    for link in [ASKER, OTHER] {
        rig.sequencer.read_clock(link, Duration::ZERO, None);
    }
    rig.pass(MOMENT);
    let probe = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(probe);
    rig
}

#[test]
fn a_head_needs_the_lease_by_the_askers_clock_and_by_the_sequencers() {
    let long = LEASE + 2 * MOMENT;
    for (own, askers, answer) in
        [(MOMENT, LEASE / 2, "head 1"), (Duration::ZERO, long, "waits"), (long, MOMENT, "waits")]
    {
        let mut rig = leased();
        rig.pass(own);
        // The first reading after a pause must not pass for one from before the proof.
        for _ in 0..2 {
            let head = rig.ask(Question::Head(shop()));
            assert_eq!(rig.answers([head]), ["waits"]);
            rig.sequencer.read_clock(ASKER, askers, None);
            assert_eq!(rig.answers([head]), [answer]);
        }
    }
}

#[test]
fn another_nodes_clock_counts_only_if_it_was_asked_for_after_the_question() {
    let mut rig = leased();
    let early = rig.ask(Question::Head(shop()));
    rig.sequencer.read_clock(OTHER, MOMENT, None);
    assert_eq!(rig.answers([early]), ["waits"]);
    let round = rig.sequencer.poll_clock_round();
    let late = rig.ask(Question::Head(shop()));
    assert_eq!(rig.sequencer.poll_clock_round(), None);
    rig.sequencer.read_clock(OTHER, MOMENT, round);
    assert_eq!(rig.answers([early, late]), ["head 1", "waits"]);
    assert!(rig.sequencer.poll_clock_round() > round);
    assert_eq!(rig.sequencer.poll_manifest_read(), None);
}

#[test]
fn without_a_second_clock_a_head_waits_for_a_later_read_of_the_manifest() {
    let mut rig = alone();
    let early = rig.ask(Question::Head(shop()));
    let failed = rig.sequencer.poll_manifest_read().unwrap();
    rig.sequencer.manifest_read(failed, false);
    assert_eq!(rig.answers([early]), ["waits"]);
    rig.pass(LEASE / 10);
    let read = rig.sequencer.poll_manifest_read().unwrap();
    let late = rig.ask(Question::Head(shop()));
    rig.sequencer.manifest_read(read, true);
    assert_eq!(rig.answers([early, late]), ["head 1", "waits"]);
}

#[test]
fn a_successor_dates_no_commit_within_the_earlier_lease() {
    let mut rig = Rig::compacted_at(Head::default());
    rig.sequencer.keep_silent_until(LEASE);
    rig.sequencer.set_time(LEASE / 3, Timestamp(7_100_000));
    rig.commit(sale("early", Lsn::EMPTY, 0));
    let put = rig.sequencer.poll_put().unwrap();
    assert_eq!(put.batches[0].commits()[0].1.head.time, Timestamp(7_300_000));
}
