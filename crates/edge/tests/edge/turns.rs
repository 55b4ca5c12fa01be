//! Transactions that meet rivals.

use std::{num::NonZeroU64, time::Duration};

use fencepost_edge::{Call, Start};
use fencepost_wire::{peers::Path, requests::Answer};

use crate::rig::*;

/// Quick sales of these pages have been refused as stale, and wait for one turn.
fn queued(pages: &[u32]) -> Rig {
    queued_after(ms(1), pages)
}

fn queued_after(run: Duration, pages: &[u32]) -> Rig {
    let mut rig = Rig::new();
    for (attempt, page) in (0..).zip(pages) {
        rig.begin(attempt, Start::Durable);
        assert_eq!(rig.sell(attempt, *page, run), "commit or peek");
    }
    assert_eq!(rig.answer(Some(Ok(Answer::Stale))), "ask for a turn");
    pages[1..].iter().for_each(|_| drop(rig.answer(Some(Ok(Answer::Stale)))));
    rig
}

#[test]
fn a_quick_loser_gets_six_peeks_and_then_queues() {
    let mut rig = Rig::new();
    rig.begin(0, Start::Durable);
    for _ in 0..6 {
        assert_eq!(rig.sell(0, 7, ms(1)), "commit or peek");
        assert_eq!(rig.answer(granted()), "0 runs on the tip and 0 more");
    }
    assert_eq!(rig.sell(0, 7, ms(1)), "commit");
    assert_eq!(rig.answer(Some(Ok(Answer::Stale))), "ask for a turn");
}

#[test]
fn rivals_run_one_on_top_of_another_and_the_turn_ends_behind_the_last_commit() {
    let mut rig = queued(&[7, 7, 8]);
    assert_eq!(rig.answer(granted()), "0 runs on the tip and 0 more; 2 runs on the tip and 0 more");
    assert_eq!(rig.sell(2, 8, ms(1)), "commit 0 of the turn");
    assert_eq!(rig.sell(0, 7, ms(1)), "commit 1 of the turn; 1 runs on the tip and 2 more");
    assert_eq!(rig.sell(1, 7, ms(1)), "commit 2 of the turn; release");
}

#[test]
fn nobody_builds_on_a_commit_that_was_refused() {
    let mut rig = queued(&[7, 7, 7]);
    rig.answer(granted());
    assert_eq!(rig.sell(0, 7, ms(1)), "commit 0 of the turn; 1 runs on the tip and 1 more");
    assert_eq!(rig.answer(Some(Ok(Answer::Stale))), "");
    assert_eq!(rig.sell(1, 7, ms(1)), "commit 1 of the turn; release; ask for a turn");
}

#[test]
fn a_turn_ends_with_its_link() {
    let mut rig = queued(&[7, 7]);
    rig.answer(granted());
    rig.node.relink(Path::Direct);
    assert_eq!(rig.abandon(0), "ask for a turn");
}

#[test]
fn a_holder_that_stalls_is_renewed_for_and_then_passed_by() {
    let mut rig = queued(&[7, 7]);
    rig.answer(granted());
    assert_eq!(rig.pass(ms(999)), ["renew"; 7].join("; "));
    assert_eq!(rig.pass(ms(1)), "release; ask for a turn");
    assert_eq!(rig.answer(granted()), "1 runs on the tip and 0 more");
}

#[test]
fn a_turn_has_time_for_one_slow_writer() {
    let mut rig = queued_after(ms(40), &[7, 7]);
    rig.answer(granted());
    rig.pass(ms(40));
    assert_eq!(rig.sell(0, 7, ms(40)), "commit 0 of the turn; release; ask for a turn");
}

#[test]
fn a_turn_that_was_long_in_coming_has_time_for_more() {
    let mut rig = queued_after(ms(40), &[7, 7, 7]);
    rig.pass(ms(300));
    rig.answer(granted());
    rig.pass(ms(40));
    assert_eq!(rig.sell(0, 7, ms(40)), "commit 0 of the turn; 1 runs on the tip and 1 more");
    rig.pass(ms(40));
    assert_eq!(rig.sell(1, 7, ms(40)), "commit 1 of the turn; release; ask for a turn");
}

#[test]
fn a_quick_writer_passes_a_slow_one_until_that_has_waited_in_proportion() {
    for (slow_wait, first) in [(80, 1), (100, 0)] {
        let mut rig = queued_after(ms(40), &[7]);
        rig.pass(ms(slow_wait));
        assert_eq!(rig.begin(1, Start::Busy([7].into_iter().collect())), "widen");
        rig.pass(ms(10));
        assert_eq!(rig.answer(granted()), format!("{first} runs on the tip and 0 more"));
    }
}

#[test]
fn a_turn_that_nobody_wants_any_more_is_given_up() {
    let mut rig = queued(&[7]);
    assert_eq!(rig.abandon(0), "");
    assert_eq!(rig.pass(ms(200)), "release");
    assert!(rig.edge.is_empty());
}

#[test]
fn a_client_that_asks_again_keeps_its_place_and_the_seat_that_came_meanwhile() {
    let (mut rig, wait) =
        (Rig::new(), || Call::AwaitTurn { hold: ms(2000), waiter: NonZeroU64::MIN });
    rig.begin(0, Start::Durable);
    assert_eq!(rig.call(0, wait()), "ask for a turn");
    rig.pass(ms(1000));
    assert_eq!(rig.begin(1, Start::Turn(ms(2000))), "");
    assert_eq!(rig.pass(PATIENCE - ms(1000)), "0 fails: overloaded");
    assert_eq!(rig.answer(granted()), "");
    rig.begin(2, Start::Durable);
    assert_eq!(rig.call(2, wait()), "2 runs on the tip and 0 more");
    assert_eq!(rig.abandon(2), "1 runs on the tip and 0 more");
}

#[test]
fn a_full_queue_refuses_new_transactions_until_one_leaves() {
    let mut rig = Rig::new();
    (100..356).for_each(|attempt| drop(rig.begin(attempt, Start::Turn(ms(10)))));
    assert_eq!(rig.begin(0, Start::Durable), "0 fails: overloaded");
    rig.abandon(100);
    assert_eq!(rig.begin(1, Start::Durable), "1 runs");
}

#[test]
fn a_volume_on_which_nobody_waits_keeps_no_commit_of_its_last_grant() {
    let mut rig = Rig::new();
    rig.begin(0, Start::Turn(ms(100)));
    rig.answer(granted_on_a_sale());
    assert_eq!(rig.preview.len(), 1);
    assert_eq!(rig.abandon(0), "release");
    assert!(rig.preview.is_empty());
}
