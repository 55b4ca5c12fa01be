//! Commits that reach a node in grants.

use std::sync::Arc;

use fencepost_core::{Head, Lsn};
use fencepost_sequencer::{Answer, Borrowed, LinkId, Question, Reply, Request};

use crate::rig::{Rig, sale, shop};

/// The LSNs of the commits in a reply.
fn lsns(reply: &Reply) -> Vec<u64> {
    match reply {
        Reply::Answer(_, Ok(Answer::Turn(grant))) => {
            grant.queued.iter().map(|c| c.lsn().0).collect()
        }
        Reply::Commit(_, commit) => vec![commit.lsn().0],
        _ => Vec::new(),
    }
}

#[test]
fn each_commit_crosses_a_link_once_and_is_there_whenever_it_is_needed() {
    let (mut rig, mut borrowed) = (Rig::new(), Borrowed::default());
    let sell = |rig: &mut Rig, page: u32| rig.commit(sale(&page.to_string(), Lsn(1), page));
    rig.request(Request::Follow(shop(), Some(Lsn(1))));
    sell(&mut rig, 2);
    let first = rig.put();
    sell(&mut rig, 3);
    rig.turn(1, &[0]);
    sell(&mut rig, 4);
    rig.sequencer.slot_stored(first);
    rig.turn(2, &[1]);
    sell(&mut rig, 5);
    rig.store();
    rig.turn(3, &[8]);

    let replies: Vec<_> = rig.sequencer.poll_replies().map(|(_, reply)| reply).collect();
    assert_eq!(replies.iter().flat_map(lsns).collect::<Vec<_>>(), [2, 3, 4, 5]);
    let completed = replies.into_iter().map(|mut reply| {
        borrowed.complete(&mut reply);
        lsns(&reply)
    });
    let completed: Vec<_> = completed.filter(|lsns| !lsns.is_empty()).collect();
    assert_eq!(completed, [&[2, 3][..], &[2], &[3, 4], &[3], &[4], &[5]]);
}

#[test]
fn a_proposer_gets_a_stamp_that_makes_the_same_commit_as_other_followers_get() {
    let (mut rig, other) = (Rig::new(), LinkId(2));
    rig.sequencer.link_opened(other, None);
    for link in [LinkId(1), other] {
        rig.sequencer.send_stamps(link);
        rig.sequencer.handle(link, Request::Follow(shop(), Some(Lsn(1))));
    }
    rig.sequencer.poll_replies().for_each(drop);
    let proposal = sale("grows", Lsn(1), 12);
    let asked = rig.commit(proposal.clone());
    rig.store();

    let replies: Vec<_> =
        rig.sequencer.poll_replies().map(|(link, reply)| (link.0, reply)).collect();
    let [
        (1, Reply::Stamped { question, head, page_count_before }),
        (1, Reply::Answer(_, Ok(Answer::Saved(Lsn(2))))),
        (2, Reply::Commit(_, whole)),
    ] = &replies[..]
    else {
        panic!("{replies:?}")
    };
    assert_eq!(
        (*question, proposal.stamped(*head, *page_count_before)),
        (asked, (**whole).clone())
    );
}

#[test]
fn a_proposer_that_was_lent_its_commit_gets_no_stamp_as_well() {
    let mut rig = Rig::new();
    rig.sequencer.send_stamps(LinkId(1));
    rig.request(Request::Follow(shop(), Some(Lsn(1))));
    rig.commit(sale("lent", Lsn(1), 2));
    rig.turn(1, &[0]);
    rig.sequencer.poll_replies().for_each(drop);
    rig.store();

    let replies: Vec<_> = rig.sequencer.poll_replies().map(|(_, reply)| reply).collect();
    assert!(matches!(replies[..], [Reply::Durable(_), Reply::Answer(..)]), "{replies:?}");
}

#[test]
fn a_node_keeps_no_proposal_that_was_refused_with_a_peek() {
    let (mut rig, mut borrowed) = (Rig::new(), Borrowed::default());
    rig.commit(sale("rival", Lsn(1), 0));
    let lost = Arc::new(sale("lost", Lsn(1), 0));
    let (proposal, peek) = (lost.clone(), Some(Head::default()));
    let question = Question::Commit { proposal, only_copy: true, place: None, peek };
    borrowed.asked(rig.ask(question.clone()), &question);
    drop(question);
    let (_, mut refusal) = rig.sequencer.poll_replies().last().unwrap();
    assert!(matches!(refusal, Reply::Answer(_, Ok(Answer::Turn(_)))), "{refusal:?}");
    borrowed.complete(&mut refusal);
    assert_eq!(Arc::strong_count(&lost), 1);
}
