//! A commit that is sent again gets a true answer, and gets it in time.

use fencepost_core::limits::SCAN_BYTES_MAX;
use fencepost_core::{Base, Changes, Error, PAGE_BYTES, PageSet, Proposal, Write};
use fencepost_service::{Outcome, Service};
use fencepost_sim::world::ms;
use fencepost_sim::{Clients, sale, script};
use futures::future::join_all;

use crate::stage::*;

/// A successor saves a commit. The old sequencer wakes, still trusts its lease, and gets a copy.
async fn resend_to_a_sequencer_whose_clock_stood_still(clients: &Clients, base: Base, old: usize) {
    let cluster = &clients.cluster;
    let proposal = Proposal { base, ..sale(&shop(), base.lsn) };
    let saved = clients.commit(&cluster.node((old + 1) % 3), &proposal).await.unwrap().unwrap();
    // It would otherwise learn of its successor within one round trip to the store.
    let trap = Trap::hold(cluster, move |request| request.node == old);
    cluster.process(old).resume();
    let (node, release) = (cluster.node(old), async {
        tokio::time::sleep(ms(200)).await;
        trap.release().await
    });
    let (answer, ()) = futures::join!(clients.commit(&node, &proposal), release);
    assert_eq!(answer, Some(Ok(saved)));
}

#[test]
fn a_deposed_sequencer_with_a_stopped_clock_does_not_refuse_a_commit_on_its_successors_tip() {
    script(three_nodes, async |clients| {
        let (cluster, (old, _)) = (&clients.cluster, open_shop(&clients).await);
        cluster.process(old).pause_with_its_clock();
        sell(&clients, (old + 1) % 3).await;
        let (node, volume) = (cluster.node((old + 1) % 3), shop());
        let begun = node.wait(node.engine.begin(&volume, Some(ms(500)), &[])).await;
        let base = begun.unwrap().unwrap().base();
        resend_to_a_sequencer_whose_clock_stood_still(&clients, base, old).await;
    });
}

#[test]
fn a_deposed_sequencer_with_a_stopped_clock_does_not_refuse_a_commit_on_its_successors_head() {
    script(three_nodes, async |clients| {
        let (cluster, (old, _)) = (&clients.cluster, open_shop(&clients).await);
        cluster.process(old).pause_with_its_clock();
        let base = sell(&clients, (old + 1) % 3).await.into();
        resend_to_a_sequencer_whose_clock_stood_still(&clients, base, old).await;
    });
}

#[test]
fn a_base_that_is_far_behind_is_judged_by_the_index() {
    const PAGES: u32 = 30;
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (base, node) = (clients.acknowledged(&shop()), cluster.node(others[0]));
        let blind = |base, writes| Proposal {
            reads: Some(PageSet::default()),
            changes: Changes::of(writes).unwrap(),
            ..sale(&shop(), base)
        };
        let write = |page| Write::whole(page, vec![7; PAGE_BYTES].into());
        let busy =
            |base, till| blind(base, (till * PAGES..(till + 1) * PAGES).map(write).collect());
        let rounds = 3 * SCAN_BYTES_MAX / (16 * PAGES as usize * PAGE_BYTES);
        for _ in 0..rounds {
            let round: Vec<_> =
                (0..16).map(|till| busy(clients.acknowledged(&shop()), till)).collect();
            join_all(round.iter().map(|proposal| clients.commit(&node, proposal))).await;
        }
        let overwritten = blind(clients.acknowledged(&shop()), vec![write(1001)]);
        let head = clients.commit(&node, &overwritten).await.unwrap().unwrap();
        assert_eq!(head.since(base), 16 * rounds as u64 + 1);
        let (untouched, late) = (blind(base, vec![write(1000)]), blind(base, vec![write(1001)]));

        for (proposal, expected) in [
            (&untouched, Ok(head.next())),
            (&untouched, Ok(head.next())),
            (&late, Err(Error::Conflict { head: head.next() })),
        ] {
            tokio::time::sleep(ms(20_000)).await;
            cluster.restart_cold().await;
            let node = cluster.node(others[0]);
            let answers = join_all((0..4).map(|_| clients.commit(&node, proposal))).await;
            assert_eq!(answers, [(); 4].map(|()| Some(expected.clone())));
        }
    });
}

/// Its first copy could still arrive, so to run the transaction again might apply it twice.
#[test]
fn a_resend_waits_for_a_turn_that_would_refuse_a_first_sending() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        let (till, rival, volume) = (cluster.node(others[0]), cluster.node(others[1]), shop());
        let attempt = till.wait(till.engine.begin(&volume, None, &[])).await.unwrap().unwrap();
        let turn = rival.wait(rival.engine.begin(&volume, Some(ms(1000)), &[])).await;
        let base = attempt.base();
        let proposal = Proposal { base, ..sale(&volume, base.lsn) };
        cluster.wires.cut(others[0], sequencer);
        let lose_the_first_copy = async {
            tokio::time::sleep(ms(10)).await;
            cluster.wires.reset(others[0]);
            cluster.wires.mend(others[0], sequencer);
        };
        let commit = till.wait(attempt.commit(proposal.clone(), Some(ms(500))));
        let (outcome, ()) = futures::join!(commit, lose_the_first_copy);
        let Some(Ok(Outcome::Done(lsn))) = outcome else { panic!("it was not saved") };
        assert_eq!(clients.commit(&till, &proposal).await, Some(Ok(lsn)));
        drop(turn);
    });
}

#[test]
fn a_commit_that_was_lost_with_its_sequencer_is_not_in_doubt_behind_a_long_turn() {
    for is_an_attempt in [false, true] {
        script(three_nodes, async move |clients| {
            let (cluster, (old, mut others)) = (&clients.cluster, open_shop(&clients).await);
            others.sort_by_key(|node| *node == standby(cluster, old));
            let (till, rival, volume) = (cluster.node(others[0]), cluster.node(others[1]), shop());
            let attempt = till.wait(till.engine.begin(&volume, None, &[])).await.unwrap().unwrap();
            let proposal = Proposal { base: attempt.base(), ..sale(&volume, attempt.base().lsn) };
            let commit = async {
                match is_an_attempt {
                    true => till.wait(attempt.commit(proposal, None)).await.unwrap().err(),
                    false => clients.commit(&till, &proposal).await.unwrap().err(),
                }
            };
            let take_the_next_turn = async {
                tokio::time::sleep(ms(10)).await;
                cluster.process(others[0]).pause();
                let turn = rival.wait(rival.engine.begin(&volume, Some(ms(20_000)), &[])).await;
                cluster.process(others[0]).resume();
                turn.unwrap().unwrap()
            };
            cluster.wires.cut(others[0], old);
            let lose_the_lane = async {
                tokio::time::sleep(ms(5)).await;
                cluster.kill(old);
            };
            let (refusal, turn, ()) = futures::join!(commit, take_the_next_turn, lose_the_lane);
            assert!(matches!(refusal, Some(Error::Overloaded(_))), "{refusal:?}");
            let next = turn.base().lsn.next();
            drop(turn);
            cluster.wires.mend(others[0], old);
            assert_eq!(sell(&clients, others[0]).await, next);
        });
    }
}
