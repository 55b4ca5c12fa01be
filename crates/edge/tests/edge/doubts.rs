//! Commits whose links break.

use fencepost_core::{Error, Lane, Lsn};
use fencepost_edge::{SequencerId, Start};
use fencepost_wire::{peers::Path, requests::Answer};

use crate::rig::*;

fn unavailable() -> Error {
    Error::Unavailable("the store is away".into())
}

/// Transaction 0 has sent its commit, and the link has broken.
fn in_doubt() -> Rig {
    let mut rig = Rig::new();
    assert_eq!(rig.begin(0, Start::Durable), "0 runs");
    assert_eq!(rig.sell(0, 7, ms(1)), "commit or peek");
    rig.node.link = None;
    assert_eq!(rig.answer(None), "");
    assert_eq!(rig.pass(ms(5)), "await a link");
    rig
}

#[test]
fn the_next_sequencer_gets_the_same_commit_and_knows_that_it_is_a_copy() {
    let mut rig = in_doubt();
    rig.node.relink(Path::Direct);
    assert_eq!(rig.linked(Ok(())), "resend");
    assert_eq!(rig.answer(Some(Ok(Answer::Saved(Lsn(1))))), "0 is saved at 1");
    assert!(rig.edge.is_empty());
}

#[test]
fn no_refusal_of_a_later_copy_is_passed_on_as_a_refusal_of_the_commit() {
    let mut rig = in_doubt();
    assert_eq!(rig.linked(Err(unavailable())), "");
    rig.node.relink(Path::Direct);
    assert_eq!(rig.pass(ms(50)), "resend");
    assert_eq!(rig.answer(Some(Err(Error::Overloaded("full".into())))), "");
    assert_eq!(rig.pass(ms(50)), "resend");
    assert_eq!(rig.answer(Some(Err(Error::damaged("key", "torn")))), "0 fails: outcome_unknown");
    assert_eq!(in_doubt().pass(PATIENCE), "0 fails: outcome_unknown");
}

#[test]
fn a_commit_is_refused_at_its_deadline_only_if_it_never_left() {
    for (has_link, sent, outcome) in
        [(false, "await a link", "unavailable"), (true, "commit", "outcome_unknown")]
    {
        let mut rig = Rig::new();
        rig.begin(0, Start::Durable);
        rig.node.link.take_if(|_| !has_link);
        assert_eq!(rig.sell(0, 7, ms(100)), sent);
        assert_eq!(rig.pass(PATIENCE), format!("0 fails: {outcome}"));
        assert!(rig.edge.is_empty());
    }
}

#[test]
fn a_resend_through_the_bucket_asks_for_its_turn_in_the_same_letter() {
    let mut rig = in_doubt();
    rig.node.relink(Path::Inbox);
    assert_eq!(rig.linked(Ok(())), "resend; ask for a turn");
    assert_eq!(rig.answer(Some(Err(Error::Conflict { head: Lsn(1) }))), "");
    assert_eq!(rig.answer(granted()), "0 runs on the tip and 0 more");
}

#[test]
fn only_a_successor_of_all_who_got_a_copy_can_end_the_doubt_without_a_conflict() {
    let copies = |sequencers: &[(u8, u32)]| {
        let mut rig = in_doubt();
        Vec::from_iter(sequencers.iter().map(|&(lane, epoch)| {
            rig.node.sequencer = SequencerId { lane: Lane(lane), epoch };
            rig.node.relink(Path::Direct);
            let sent = rig.linked(Ok(()));
            rig.node.link = None;
            rig.answer(None);
            rig.pass(ms(5));
            sent
        }))
    };
    assert_eq!(copies(&[(0, 0), (0, 1), (0, 2)]), ["resend", "resend", "commit"]);
    assert_eq!(copies(&[(0, 3), (0, 3), (0, 2), (0, 4)]), ["commit", "resend", "resend", "commit"]);
    assert_eq!(copies(&[(1, 2), (0, 3)]), ["resend", "resend"]);
}

#[test]
fn a_successor_that_is_overloaded_ends_no_doubt() {
    let mut rig = in_doubt();
    rig.node.sequencer.epoch += 1;
    rig.node.relink(Path::Direct);
    assert_eq!(rig.linked(Ok(())), "commit");
    assert_eq!(rig.answer(Some(Err(Error::Overloaded("full".into())))), "");
    assert_eq!(rig.pass(ms(50)), "commit");
    assert_eq!(rig.answer(Some(Ok(Answer::Stale))), "ask for a turn");
}
