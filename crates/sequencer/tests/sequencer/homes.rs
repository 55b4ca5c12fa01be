//! Requests that are recalled from a silent home.

use fencepost_core::{Lsn, Proposal, Tenure};
use fencepost_sequencer::{Answer, Question};

use crate::rig::*;

fn recall(rig: &mut Rig, proposal: &Proposal, tenure: Tenure) -> String {
    let id = proposal.id.clone();
    let asked = rig.ask(Question::Recall { volume: shop(), id, tenure, until: Lsn(100) });
    rig.answers([asked]).concat()
}

fn recalled_at(durable: u64, tip: u64) -> String {
    format!("{:?}", Answer::Recalled { tenure: TENURE, durable: Lsn(durable), tip: Lsn(tip) })
}

#[test]
fn a_recalled_proposal_is_refused_though_nothing_conflicts_with_it() {
    let (mut rig, late) = (Rig::new(), sale("late", in_turn(1, 1, 0), 0));
    rig.turn(1, &[0]);
    assert_eq!(recall(&mut rig, &late, TENURE), recalled_at(1, 1));
    recall(&mut rig, &sale("another", Lsn(1), 0), TENURE);
    let copies = [rig.attempt(late.clone(), None), rig.commit(late)];
    let rerun = rig.attempt(sale("rerun", in_turn(1, 1, 0), 0), None);
    rig.store();
    assert_eq!(rig.answers(copies), ["Stale", "conflict"]);
    assert_eq!(rig.answers([rerun]), ["saved 2"]);
}

#[test]
fn a_proposal_that_came_before_its_recall_is_in_the_tip_and_stays() {
    let (mut rig, early) = (Rig::new(), sale("early", in_turn(1, 1, 0), 0));
    rig.turn(1, &[0]);
    let first = rig.attempt(early.clone(), None);
    assert_eq!(recall(&mut rig, &early, TENURE), recalled_at(1, 2));
    let copy = rig.commit(early);
    rig.store();
    assert_eq!(rig.answers([first, copy]), ["saved 2", "saved 2"]);
}
