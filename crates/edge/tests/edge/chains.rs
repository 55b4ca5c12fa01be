//! Turns whose commits a client chains itself.

use fencepost_core::Chainer;
use fencepost_edge::Start;
use fencepost_wire::requests::Answer;

use crate::rig::*;

/// Sales of one page by these clients have lost, and get their turn. Gives who runs. Client 0 cannot chain.
fn seated(clients: &[usize]) -> (Rig, String) {
    let (mut rig, chainers) =
        (Rig::new(), [None, Some(Chainer::default()), Some(Chainer::default())]);
    for (attempt, client) in (0..).zip(clients) {
        rig.chainers[attempt as usize] = chainers[*client];
        rig.begin(attempt, Start::Durable);
        rig.sell(attempt, 7, ms(1));
    }
    clients.iter().for_each(|_| drop(rig.answer(Some(Ok(Answer::Stale)))));
    let running = rig.answer(granted());
    (rig, running)
}

#[test]
fn one_clients_rivals_are_seated_at_once_and_their_commits_get_their_places() {
    let (mut rig, running) = seated(&[1, 1, 1]);
    assert_eq!(running, "0 opens; 1 joins; 2 joins");
    assert_eq!(rig.sell_on(1, &[], true), "commit 0 of the turn");
    assert_eq!(rig.sell_on(0, &[1], true), "commit 1 of the turn");
    assert_eq!(rig.sell_on(2, &[1, 0], true), "commit 2 of the turn; release");
}

#[test]
fn nobody_else_runs_in_a_chained_turn_even_once_its_seats_are_empty() {
    let (mut rig, running) = seated(&[1, 0, 1, 2]);
    assert_eq!(running, "0 opens; 2 joins");
    assert_eq!(rig.abandon(0) + &rig.abandon(2), "release; ask for a turn");
}

#[test]
fn a_turn_is_ordinary_unless_its_first_client_has_half_of_the_waiters() {
    for clients in [&[0, 0, 0][..], &[0, 1, 1], &[1, 2, 2], &[1]] {
        assert_eq!(seated(clients).1, "0 runs on the tip and 0 more");
    }
}

#[test]
fn a_commit_is_not_sent_if_its_predecessor_is_missing_or_another() {
    let (mut rig, _) = seated(&[1, 1, 1, 1]);
    assert_eq!(rig.sell_on(1, &[0], true), "");
    assert_eq!(rig.sell_on(0, &[], true), "commit 0 of the turn");
    assert_eq!(rig.sell_on(2, &[1], true), "");
    assert_eq!(rig.sell_on(3, &[0, 1], true), "release; ask for a turn; widen");
}

#[test]
fn only_the_commit_that_its_client_has_put_there_takes_a_place() {
    let (mut rig, _) = seated(&[1, 1, 1, 1]);
    assert_eq!(rig.sell_on(0, &[], false), "commit");
    assert_eq!(rig.sell_on(1, &[], true), "commit 0 of the turn");
    assert_eq!(rig.sell_on(2, &[], true), "commit");
}

#[test]
fn a_chain_ends_with_its_turn() {
    let (mut rig, _) = seated(&[1, 1]);
    rig.sell_on(0, &[], true);
    assert!(rig.pass(ms(2000)).ends_with("release"));
    assert_eq!(rig.sell_on(1, &[0], true), "ask for a turn");
}

/// One client's sales of these pages have lost, and get their turn. Gives who runs.
fn seated_on(pages: [u32; 4]) -> String {
    let mut rig = Rig::new();
    rig.chainers = [Some(Chainer::default()); 4];
    for (attempt, page) in (0..).zip(pages) {
        rig.begin(attempt, Start::Durable);
        rig.sell(attempt, page, ms(1));
    }
    (0..4).for_each(|_| drop(rig.answer(Some(Ok(Answer::Stale)))));
    rig.answer(granted())
}

#[test]
fn a_turn_is_ordinary_if_its_waiters_share_no_page() {
    let running = seated_on([0, 1, 2, 3]);
    assert!(running.starts_with("0 runs on the tip"), "{running}");
}

#[test]
fn a_turn_is_chained_if_any_two_of_its_waiters_share_a_page() {
    assert_eq!(seated_on([0, 1, 2, 1]), "0 opens; 1 joins; 2 joins; 3 joins");
}
