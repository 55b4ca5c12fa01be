//! Looks at the tip that hold nothing.

use fencepost_core::{Head, Lsn, PageNo, PageSet, Proposal};
use fencepost_sequencer::{Excerpt, Question, Request, TurnTerms};

use crate::rig::*;

fn peek(rig: &mut Rig, page: PageNo) -> u64 {
    let wanted = Excerpt { pages: [page].into_iter().collect(), after: Head::default() };
    rig.ask(Question::Peek(shop(), wanted))
}

/// Sends a proposal whose refusal should bring a peek.
fn commit_or_peek(rig: &mut Rig, proposal: Proposal, only_copy: bool) -> u64 {
    let (proposal, peek) = (proposal.into(), Some(Head::default()));
    rig.ask(Question::Commit { proposal, only_copy, place: None, peek })
}

#[test]
fn a_peek_waits_for_no_turn_and_no_turn_waits_for_it() {
    let mut rig = Rig::new();
    let asked = [peek(&mut rig, 0), rig.turn(1, &[0]), peek(&mut rig, 0)];
    assert_eq!(rig.answers(asked), ["turn", "turn", "turn"]);
}

#[test]
fn a_peek_is_refused_where_many_queue_and_while_all_pages_are_held() {
    let mut rig = Rig::new();
    (1..=3).for_each(|id| _ = rig.turn(id, &[0]));
    let behind_two = peek(&mut rig, 0);
    rig.turn(4, &[0]);
    let asked = [behind_two, peek(&mut rig, 0), peek(&mut rig, 1)];
    assert_eq!(rig.answers(asked), ["turn", "Stale", "turn"]);

    (1..=4).for_each(|id| rig.request(Request::Release(shop(), id)));
    let terms = TurnTerms { id: 5, lapse: LAPSE, run: Default::default(), excerpt: None };
    rig.ask(Question::Turn(shop(), PageSet::all(), terms));
    let asked = peek(&mut rig, 1);
    assert_eq!(rig.answers([asked]), ["Stale"]);
}

#[test]
fn a_long_queue_for_one_page_does_not_draw_in_those_who_want_another() {
    let mut rig = Rig::new();
    (1..=5).for_each(|id| _ = rig.turn(id, &[0]));
    (6..=9).for_each(|id| _ = rig.turn(id, &[0, 1]));
    let asked = [peek(&mut rig, 0), peek(&mut rig, 1)];
    assert_eq!(rig.answers(asked), ["Stale", "turn"]);
}

#[test]
fn a_commit_that_is_answered_with_a_peek_never_applies() {
    let mut rig = Rig::new();
    rig.turn(1, &[0]);
    let blocked = commit_or_peek(&mut rig, sale("blocked", Lsn(1), 0), true);
    rig.request(Request::Release(shop(), 1));
    let winner = rig.commit(sale("winner", Lsn(1), 0));
    let beaten = commit_or_peek(&mut rig, sale("beaten", Lsn(1), 0), true);
    let next = rig.commit(sale("next", Lsn(1), 1));
    rig.store();
    let answers = rig.answers([blocked, winner, beaten, next]);
    assert_eq!(answers, ["turn", "saved 2", "turn", "saved 3"]);
}

#[test]
fn a_copy_in_doubt_gets_no_peek_but_a_conflict_once_that_is_durable() {
    let mut rig = Rig::new();
    rig.commit(sale("winner", Lsn(1), 0));
    let changes = sale("other", Lsn(1), 1).changes;
    let copy = commit_or_peek(&mut rig, Proposal { changes, ..sale("copy", Lsn(1), 0) }, false);
    assert_eq!(rig.answers([copy]), ["waits"]);
    rig.store();
    assert_eq!(rig.answers([copy]), ["conflict"]);
}
