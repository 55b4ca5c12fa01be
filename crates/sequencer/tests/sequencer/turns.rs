//! The queue for turns, and commits that build on each other in one.

use std::time::Duration;

use fencepost_core::{Head, Lsn, Proposal};
use fencepost_sequencer::{Excerpt, LinkId, Request};

use crate::rig::*;

#[test]
fn a_small_turn_does_not_pass_a_large_one_that_wants_its_pages() {
    let mut rig = Rig::new();
    let turns = [rig.turn(1, &[0]), rig.turn(2, &[0, 1]), rig.turn(3, &[1]), rig.turn(4, &[2])];
    assert_eq!(rig.answers(turns), ["turn", "waits", "waits", "turn"]);
    rig.request(Request::Release(shop(), 1));
    assert_eq!(rig.answers(turns), ["turn", "turn", "waits", "turn"]);
}

#[test]
fn a_turn_that_is_widened_keeps_its_place_and_holds_the_new_pages() {
    let mut rig = Rig::new();
    let [_, widened, behind] = [1, 2, 3].map(|id| rig.turn(id, &[0]));
    let more = Excerpt { pages: [1].into_iter().collect(), after: Head::default() };
    rig.request(Request::Widen(shop(), 2, more, Duration::ZERO));
    rig.request(Request::Release(shop(), 1));
    let turns = [widened, behind, rig.turn(4, &[1])];
    assert_eq!(rig.answers(turns), ["turn", "waits", "waits"]);
}

#[test]
fn a_slow_writer_waits_longer_than_a_quick_one_but_not_for_ever() {
    let (quick, slow) = (["waits", "turn"], ["turn", "waits"]);
    for (slow_wait_ms, both_wait_ms, expected) in
        [(14, 1, quick), (16, 1, slow), (99, 50, quick), (101, 50, slow)]
    {
        let mut rig = Rig::new();
        rig.turn(1, &[0]);
        let slow = rig.turn_to_run(Duration::from_secs(3), 2, &[0]);
        rig.pass(Duration::from_millis(slow_wait_ms));
        let quick = rig.turn(3, &[0]);
        rig.pass(Duration::from_millis(both_wait_ms));
        rig.request(Request::Release(shop(), 1));
        assert_eq!(rig.answers([slow, quick]), expected);
    }
}

#[test]
fn a_turn_lasts_only_while_it_is_renewed() {
    let mut rig = Rig::new();
    let [_, next] = [rig.turn(1, &[0]), rig.turn(2, &[0])];
    rig.wait(LAPSE / 2);
    rig.request(Request::Renew(shop(), 1));
    rig.wait(LAPSE / 2);
    assert_eq!(rig.answers([next]), ["waits"]);
    rig.wait(LAPSE / 2);
    assert_eq!(rig.answers([next]), ["turn"]);
}

#[test]
fn a_plain_commit_waits_for_a_turn_but_not_for_ever() {
    let mut rig = Rig::new();
    rig.turn(1, &[0]);
    let plain = rig.commit(sale("a", Lsn(1), 0));
    let answered = (1..40).find_map(|steps| {
        rig.wait(LAPSE / 2);
        rig.request(Request::Renew(shop(), 1));
        let [answer] = rig.answers([plain]);
        (answer != "waits").then_some((steps, answer))
    });
    assert_eq!(answered, Some((24, "overloaded".into())), "6 s");
    let holder = rig.attempt(sale("b", in_turn(1, 1, 0), 0), Some(0));
    rig.store();
    assert_eq!(rig.answers([holder]), ["saved 2"]);
}

#[test]
fn a_chained_commit_needs_all_that_it_built_on_and_a_living_turn() {
    let mut rig = Rig::new();
    rig.turn(7, &[0]);
    let mut send = |id, seen, place| rig.attempt(sale(id, in_turn(1, 7, seen), 0), Some(place));
    let sent = [send("a", 0, 0), send("b", 1, 1), send("blind", 1, 2), send("on-blind", 3, 3)];
    rig.request(Request::Release(shop(), 7));
    let late = rig.attempt(sale("late", in_turn(1, 7, 2), 0), None);
    rig.store();
    assert_eq!(rig.answers(sent), ["saved 2", "saved 3", "Stale", "Stale"]);
    assert_eq!(rig.answers([late]), ["Stale"]);
}

#[test]
fn a_final_conflict_holds_for_a_copy_that_arrives_after_its_base() {
    let mut rig = Rig::new();
    rig.turn(7, &[0]);
    let resent = rig.commit(sale("b", in_turn(1, 7, 1), 0));
    let first = rig.attempt(sale("a", in_turn(1, 7, 0), 0), Some(0));
    let overtaken = rig.attempt(sale("b", in_turn(1, 7, 1), 0), Some(1));
    rig.store();
    assert_eq!(rig.answers([resent, first, overtaken]), ["conflict", "saved 2", "Stale"]);
}

#[test]
fn the_last_commit_of_a_long_turn_is_saved_after_its_base_was_compacted() {
    let mut rig = Rig::new();
    rig.turn(7, &[0]);
    let first = rig.attempt(sale("a", in_turn(1, 7, 0), 0), Some(0));
    rig.store();
    drop(rig.sequencer.cut());
    rig.sequencer.compacted(shop().shard(), Default::default(), &[(shop(), Lsn(2))]);
    drop(rig.sequencer.cut());
    let last = rig.attempt(sale("b", in_turn(1, 7, 1), 0), Some(1));
    rig.request(Request::Release(shop(), 7));
    rig.store();
    assert_eq!(rig.answers([first, last]), ["saved 2", "saved 3"]);
}

#[test]
fn a_plain_commit_is_saved_behind_a_queue_that_is_longer_than_its_wait() {
    let mut rig = Rig::new();
    let turns = Vec::from_iter((1..=40).map(|id| rig.turn(id, &[0])));
    let plain = rig.commit(sale("a", Lsn(1), 0));
    for id in 1..=30 {
        rig.wait(LAPSE / 2);
        rig.request(Request::Release(shop(), id));
        if id == 12 {
            rig.store();
        }
    }
    assert_eq!(rig.answers([plain, turns[30], turns[31]]), ["saved 2", "turn", "waits"]);
}

#[test]
fn the_commit_of_a_lapsed_turn_is_refused_for_good_if_the_next_turn_lasts() {
    let mut rig = Rig::new();
    let late = Proposal { reads: None, ..sale("a", in_turn(1, 7, 0), 0) };
    rig.turn(8, &[0]);
    let resent = rig.commit(late.clone());
    for _ in 0..24 {
        rig.wait(LAPSE / 2);
        rig.request(Request::Renew(shop(), 8));
    }
    rig.request(Request::Release(shop(), 8));
    let overtaken = rig.attempt(late, None);
    let probe = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(probe);
    assert_eq!(rig.answers([resent, overtaken]), ["conflict", "Stale"]);
}

/// Sends a commit again while another writer keeps its page for long, and gives the answer.
fn resend_behind_a_long_turn(rig: &mut Rig, proposal: Proposal) -> String {
    rig.turn(8, &[0]);
    let resent = rig.commit(proposal);
    for _ in 0..24 {
        rig.wait(LAPSE / 2);
        rig.request(Request::Renew(shop(), 8));
    }
    let probe = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(probe);
    rig.answers([resent]).concat()
}

#[test]
fn so_is_one_that_lists_its_reads_although_later_commits_leave_those_alone() {
    let (mut rig, late) = (Rig::new(), sale("a", in_turn(1, 7, 0), 0));
    assert_eq!(resend_behind_a_long_turn(&mut rig, late.clone()), "conflict");
    rig.request(Request::Release(shop(), 8));
    let other = rig.commit(sale("b", Lsn(1), 5));
    rig.store();
    let copies = [rig.attempt(late.clone(), None), rig.commit(late)];
    let rerun = rig.attempt(sale("a", in_turn(2, 9, 0), 0), None);
    rig.store();
    assert_eq!(rig.answers(copies), ["Stale", "conflict"]);
    assert_eq!(rig.answers([other, rerun]), ["saved 2", "saved 3"]);
}

#[test]
#[should_panic(expected = "it stays in doubt")]
fn a_commit_of_no_turn_is_settled_behind_a_long_turn() {
    let answer = resend_behind_a_long_turn(&mut Rig::new(), sale("a", Lsn(1), 0));
    assert_ne!(answer, "overloaded", "it stays in doubt");
}

#[test]
fn a_strict_commit_that_was_refused_so_keeps_its_id_in_its_next_turn() {
    let strict = |turn| Proposal { reads: None, ..sale("a", in_turn(1, turn, 0), 0) };
    let mut rig = Rig::new();
    assert_eq!(resend_behind_a_long_turn(&mut rig, strict(7)), "conflict");
    rig.request(Request::Release(shop(), 8));
    let (copy, rerun) = (rig.attempt(strict(7), None), rig.attempt(strict(9), None));
    assert_eq!(rig.answers([copy]), ["Stale"]);
    assert_ne!(rig.answers([rerun]), ["Stale"], "its id stays refused");
    rig.store();
    assert_eq!(rig.answers([rerun]), ["saved 2"]);
}

#[test]
fn its_copy_is_refused_also_once_the_next_commit_has_ended_the_bar() {
    let (mut rig, late) = (Rig::new(), Proposal { reads: None, ..sale("a", in_turn(1, 7, 0), 0) });
    assert_eq!(resend_behind_a_long_turn(&mut rig, late.clone()), "conflict");
    rig.request(Request::Release(shop(), 8));
    let sent = [rig.commit(sale("b", Lsn(1), 5)), rig.commit(late)];
    rig.store();
    assert_eq!(rig.answers(sent), ["saved 2", "conflict"]);
}

#[test]
fn only_so_many_commits_wait_for_a_turn() {
    let mut rig = Rig::new();
    rig.turn(1, &[0]);
    let sent = Vec::from_iter((0..2049).map(|id| rig.commit(sale(&id.to_string(), Lsn(1), 0))));
    assert_eq!(rig.answers([sent[2047], sent[2048]]), ["waits", "overloaded"]);
}

#[test]
fn a_starved_node_must_use_its_turn_at_once_while_others_wait() {
    for (own, others, renews, expected) in
        [(30, 2, false, "turn"), (30, 2, true, "waits"), (30, 25, false, "waits")]
    {
        let mut rig = Rig::new();
        for (link, late_percent) in [(1, own), (2, others), (3, others)] {
            rig.sequencer.set_late_percent(LinkId(link), late_percent);
        }
        rig.wait(Duration::ZERO);
        let [.., next] = [1, 2, 3].map(|id| rig.turn(id, &[0]));
        rig.request(Request::Release(shop(), 1));
        if renews {
            rig.request(Request::Renew(shop(), 2));
        }
        rig.pass(LAPSE / 5);
        assert_eq!(rig.answers([next]), [expected]);
    }
}
