//! A node's reservation of a volume, and the turns inside it.

use std::time::Duration;

use fencepost_core::Lsn;
use fencepost_sequencer::{LinkId, Lock, Question, Request, TurnTerms};

use crate::rig::*;

fn inside(id: u64) -> Question {
    let terms = TurnTerms { id, lapse: LAPSE, run: Duration::ZERO, excerpt: None };
    Question::ReservedTurn(shop(), terms)
}

#[test]
fn only_its_own_commits_pass_a_reservation_and_its_node_learns_who_else_waits() {
    let mut rig = Rig::new();
    let reserved = rig.ask(Question::Reserve(shop(), 1));
    let own = rig.ask(inside(2));
    let sale = rig.attempt(sale("own", in_turn(1, 2, 0), 0), Some(0));
    let next = rig.ask(inside(3));
    let kept = rig.ask(Question::Keep(shop(), 1));
    assert_eq!(
        rig.answers([reserved, own, sale, next, kept]),
        ["reserved at 1 of 1", "turn", "waits", "waits", "reserved at 1 of 2"]
    );
    rig.request(Request::Release(shop(), 2));
    rig.request(Request::Release(shop(), 3));
    let (other, later) = (rig.turn(4, &[5]), rig.ask(inside(5)));
    let kept = rig.ask(Question::Keep(shop(), 1));
    assert_eq!(rig.answers([other, later, kept]), ["waits", "turn", "wanted"]);

    rig.request(Request::Release(shop(), 1));
    let again = rig.ask(Question::Reserve(shop(), 6));
    assert_eq!(rig.answers([other]), ["waits"], "the last turn inside is not over");
    rig.request(Request::Release(shop(), 5));
    assert_eq!(rig.answers([other, again]), ["turn", "waits"]);
    rig.request(Request::Release(shop(), 4));
    rig.store();
    assert_eq!(rig.answers([again, sale]), ["reserved at 1 of 2", "saved 2"]);
}

#[test]
fn a_commit_without_a_turn_waits_until_the_reservation_lapses() {
    let mut rig = Rig::new();
    rig.ask(Question::Reserve(shop(), 1));
    let hasty = rig.attempt(sale("hasty", Lsn(1), 0), None);
    let plain = rig.commit(sale("plain", Lsn(1), 0));
    for _ in 0..3 {
        rig.wait(Duration::from_millis(300));
        let kept = rig.ask(Question::Keep(shop(), 1));
        assert_eq!(rig.answers([hasty, plain, kept]), ["Stale", "waits", "wanted"]);
    }
    rig.wait(Duration::from_millis(500));
    rig.store();
    let kept = rig.ask(Question::Keep(shop(), 1));
    assert_eq!(rig.answers([plain, kept]), ["saved 2", "Stale"]);
}

#[test]
fn another_nodes_turn_does_not_pass_and_a_reservation_ends_with_its_link() {
    let mut rig = Rig::new();
    rig.sequencer.handle(LinkId(2), Request::Ask(100, Question::Reserve(shop(), 1)));
    let ours = rig.ask(inside(2));
    assert_eq!(rig.answers([ours]), ["waits"]);
    rig.sequencer.link_closed(LinkId(2));
    assert_eq!(rig.answers([ours]), ["turn"]);
}

#[test]
fn a_leased_reservation_outlasts_its_link_and_goes_on_with_the_next() {
    let mut rig = Rig::new();
    rig.sequencer.handle(LinkId(2), Request::Ask(100, Question::Reserve(shop(), 1)));
    rig.sequencer.handle(LinkId(2), Request::Ask(101, Question::Lease(shop(), 1, Duration::ZERO)));
    rig.sequencer.link_closed(LinkId(2));
    let (other, own) = (rig.turn(2, &[5]), rig.ask(inside(3)));
    assert_eq!(rig.answers([other, own]), ["waits", "waits"]);
    let kept = rig.ask(Question::Keep(shop(), 1));
    assert_eq!(rig.answers([other, own, kept]), ["waits", "turn", "wanted"]);
}

#[test]
fn a_closing_shard_grants_no_lock_but_lets_its_holders_finish() {
    let (mut rig, shard) = (Rig::new(), shop().shard());
    rig.ask(Question::Reserve(shop(), 1));
    rig.sequencer.set_closing(shard, true);
    let (own, kept) = (rig.ask(inside(2)), rig.ask(Question::Keep(shop(), 1)));
    assert_eq!(rig.answers([own, kept]), ["turn", "wanted"]);
    rig.request(Request::Release(shop(), 1));
    assert_eq!(rig.sequencer.locks(&[shard]), [(shard, Lock::Turn(2))]);
    rig.request(Request::Release(shop(), 2));

    let (next, small) = (rig.ask(Question::Reserve(shop(), 3)), rig.turn(4, &[5]));
    assert_eq!(rig.answers([next, small]), ["waits", "turn"]);
    rig.request(Request::Release(shop(), 4));
    assert_eq!(rig.sequencer.locks(&[shard]), []);
    rig.sequencer.set_closing(shard, false);
    assert_eq!(rig.answers([next]), ["reserved at 1 of 1"]);
}
