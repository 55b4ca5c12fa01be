//! Ways in which writers of such systems have lost or repeated commits.

use std::sync::{Arc, OnceLock};

use fencepost_core::{Changes, Error, Lsn, PAGE_BYTES, Proposal, Write};
use fencepost_log::{Content, overlap::REACH};
use fencepost_service::{At, Service};
use fencepost_sim::world::{Fate, Kind, Request, ms, spawn};
use fencepost_sim::{Cluster, sale, script};
use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::stage::*;

/// The keys of so many slots in a row.
fn slots_from(first: &str, count: u64) -> Vec<String> {
    let (epoch, number) = first.rsplit_once('/').unwrap();
    let number: u64 = number.parse().unwrap();
    (number..number + count).map(|slot| format!("{epoch}/{slot:012}")).collect()
}

#[test]
fn a_sequencer_that_wakes_after_collection_acknowledges_nothing() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let trap = Trap::freeze(cluster, old, puts_commits);
        let doomed = sale(&shop(), clients.acknowledged(&shop()));
        let (sleeper, node) = (clients.clone(), cluster.node(old).within(ms(1_000_000)));
        let answer = spawn(async move { sleeper.commit(&node, &doomed).await });
        let slot = trap.sprung().await;

        let epoch = &slot[..=slot.rfind('/').unwrap()];
        let collected = || cluster.store.keys(epoch) == slots_from(&slot, REACH + 1);
        sell(&clients, others[0]).await;
        sell_until(&clients, others[0], "only the fences are left", collected).await;
        sleep(ms(300_000)).await;
        trap.release().await;
        cluster.process(old).resume();

        assert!(matches!(answer.await, Some(Err(_))));
        sell(&clients, old).await;
    });
}

#[test]
fn a_fence_that_lands_in_a_collected_slot_takes_nothing() {
    a_contender_sleeps_through_collection(false);
}

#[test]
fn a_contender_that_reads_again_and_finds_its_slots_collected_takes_nothing() {
    a_contender_sleeps_through_collection(true);
}

fn a_contender_sleeps_through_collection(reads_late: bool) {
    script(
        || brisk(2),
        async move |clients| {
            let (cluster, (holder, others)) = (&clients.cluster, open_shop(&clients).await);
            let (epoch, contender) = (manifest(cluster).await.epoch, others[0]);
            let trap = Trap::freeze(cluster, contender, puts_a_fence);
            // The reads that go out with the fences are then answered only after the collection.
            let process = cluster.process(contender);
            let reads = Trap::hold(cluster, move |r| {
                reads_late && r.node == contender && r.kind == Kind::Get && process.is_paused()
            });
            cluster.process(holder).pause();
            let slot = trap.sprung().await;
            cluster.process(holder).resume();

            // The contender's whole run of fences falls within these.
            let run = slots_from(&slot, 2 * REACH);
            sell_many(&clients, holder, run.len() + 2).await;
            let collected = || run.iter().all(|slot| cluster.store.read(slot).is_none());
            sell_until(&clients, holder, "they are collected", collected).await;
            reads.release().await;
            trap.release().await;
            let landed = content(&slot, &cluster.store.read(&slot).unwrap());
            assert!(matches!(landed, Some(Content::Fence(_))));
            cluster.process(contender).resume();
            sleep(ms(5000)).await;

            assert_eq!(manifest(cluster).await.epoch, epoch);
            sell(&clients, contender).await;
            cluster.restart_cold().await;
            verify(cluster).await;
        },
    );
}

/// Gives the puts of the next slot a fate. The second trap holds back the slots that would carry its batch.
fn trap_next_slot(
    cluster: &Cluster,
    fate: impl Fn(usize) -> Option<Fate> + Send + 'static,
) -> (Trap, Trap) {
    let first = Arc::new(OnceLock::new());
    let is_next = move |r: Request<'_>| first.get_or_init(|| r.key.to_owned()) == r.key;
    let is_it = is_next.clone();
    let next = Trap::new(cluster, move |r| puts_commits(r) && is_it(r), move |_, n| fate(n));
    (next, Trap::hold(cluster, move |r| puts_commits(r) && !is_next(r)))
}

#[test]
fn a_put_whose_reply_is_lost_is_acknowledged_once() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        for fate in [Fate::ReplyFails, Fate::ReplyLost] {
            let next = clients.acknowledged(&shop()).next();
            let first = move |before| (before == 0).then(|| fate.clone());
            let (trap, later) = trap_next_slot(&clients.cluster, first);
            assert_eq!(sell(&clients, others[0]).await, next);
            assert_eq!(trap.keys()[0], trap.keys()[1]);
            later.release().await;
            let head = clients.head(&clients.cluster.node(others[1]), &shop(), At::Head).await;
            assert_eq!(head.unwrap().unwrap().lsn, next);
        }
    });
}

#[test]
fn a_batch_that_later_slots_may_carry_as_well_is_acknowledged_once() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        for (fate, puts) in [(Fate::ReplyFails, 1), (Fate::ReplyLost, 1), (Fate::Contended, 3)] {
            let next = clients.acknowledged(&shop()).next();
            let first = move |_: &_, before| (before < puts).then(|| fate.clone());
            let trap = Trap::new(cluster, puts_commits, first);
            assert_eq!(sell(&clients, others[0]).await, next);
            assert!(trap.keys().len() > puts);
            sleep(ms(3000)).await;
            let head = clients.head(&cluster.node(others[1]), &shop(), At::Head).await;
            assert_eq!(head.unwrap().unwrap().lsn, next);
        }
        cluster.restart_cold().await;
        verify(cluster).await;
    });
}

#[test]
fn a_create_that_gets_409_tries_the_same_slot_again() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let thrice = |before| (before < 3).then_some(Fate::Contended);
        let (trap, later) = trap_next_slot(&clients.cluster, thrice);
        sell(&clients, others[0]).await;
        later.release().await;
        let keys = trap.keys();
        assert!(keys.len() > 3 && keys.iter().all(|key| *key == keys[0]), "{keys:?}");
        clients.cluster.restart_cold().await;
    });
}

#[test]
fn two_sales_with_the_same_bytes_both_count() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let set_stock = |base, stock: u8| {
            let changes =
                Changes::of(vec![Write::whole(0, vec![stock; PAGE_BYTES].into())]).unwrap();
            Proposal { changes, reads: Some([0].into_iter().collect()), ..sale(&shop(), base) }
        };
        let tills = [others[0], others[1]].map(|node| clients.cluster.node(node));
        let stock = async |till| {
            let (head, pages) = clients.read(till, &shop(), At::Head, &[0]).await.unwrap().unwrap();
            (head.lsn, pages[0][0])
        };
        let delivery = set_stock(clients.acknowledged(&shop()), 10);
        let base = clients.commit(&tills[0], &delivery).await.unwrap().unwrap();

        let sell_one = async |till| clients.commit(till, &set_stock(base, 9)).await.unwrap();
        let mut answers = join_all(tills.iter().map(sell_one)).await;
        answers.sort_by_key(Result::is_err);
        assert_eq!(answers, [Ok(base.next()), Err(Error::Conflict { head: base.next() })]);

        let (base, left) = stock(&tills[1]).await;
        clients.commit(&tills[1], &set_stock(base, left - 1)).await.unwrap().unwrap();
        assert_eq!(stock(&tills[0]).await.1, 8);
    });
}

#[test]
fn a_commit_that_timed_out_and_was_overwritten_keeps_its_lsn() {
    script(
        || brisk(3),
        async |clients| {
            let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
            for writes_a_page in [true, false] {
                let base = clients.acknowledged(&shop());
                let mut proposal = sale(&shop(), base);
                if !writes_a_page {
                    (proposal.changes, proposal.reads) =
                        (Changes::default(), Some([].into_iter().collect::<Vec<_>>().into()));
                }
                let trap = Trap::hold(cluster, puts_commits);
                let hasty = cluster.node(others[0]).within(ms(200));
                assert_eq!(clients.commit(&hasty, &proposal).await, None);
                trap.release().await;
                assert_eq!(sell(&clients, others[1]).await, Lsn(base.0 + 2));

                let resend = async || clients.commit(&cluster.node(others[1]), &proposal).await;
                assert_eq!(resend().await, Some(Ok(base.next())));
                sell_many(&clients, others[1], 60).await;
                cluster.restart_cold().await;
                assert_eq!(resend().await, Some(Ok(base.next())));
            }
        },
    );
}

#[test]
fn the_slowest_writer_finishes_in_bounded_time() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let (turns, stop) = ((None, Some(ms(100))), CancellationToken::new());
        let till = async |number: usize| {
            let (node, mut slowest) = (clients.cluster.node(number % 3), ms(0));
            while !stop.is_cancelled() {
                let (volume, pages) = (shop(), (&[0][..], &[0][..]));
                let (sold, took) =
                    timed(clients.transact(&node, &volume, pages, turns, ms(0))).await;
                assert!(sold.is_some());
                slowest = slowest.max(took);
            }
            slowest
        };
        let stocktaking = async {
            sleep(ms(1000)).await;
            let (node, pages) = (clients.cluster.node(0), Vec::from_iter(0..200));
            let done =
                timed(clients.transact(&node, &shop(), (&pages, &pages), turns, ms(50))).await;
            stop.cancel();
            done
        };
        let (small, (large, took)) = futures::join!(join_all((0..12).map(till)), stocktaking);
        assert!(large.is_some() && took < ms(1000), "the large transaction took {took:?}");
        assert!(small.iter().all(|slowest| *slowest < ms(1000)), "{small:?}");
    });
}

#[test]
fn the_last_transaction_of_a_long_turn_reads_from_memory() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let (node, volume) = (clients.cluster.node(others[0]), shop());
        let (pages, hold) = ((&[0][..], &[0][..]), Some(ms(500)));
        clients.read(&node, &volume, At::Head, &[0]).await.unwrap().unwrap();
        let writers =
            (0..40).map(|_| clients.transact(&node, &volume, pages, (hold, hold), ms(100)));
        let last = node.wait(async {
            let (attempt, waited) = timed(node.engine.begin(&volume, hold, &[0])).await;
            let (read, took) = timed(attempt.unwrap().read(&[0])).await;
            assert!(read.is_ok() && waited >= ms(4000), "{waited:?}");
            took
        });
        let (sold, took) = futures::join!(join_all(writers), last);
        assert!(sold.iter().all(Option::is_some));
        assert_eq!(took, Some(ms(0)));
    });
}

#[test]
fn a_store_that_fails_between_two_writes_needs_no_repair() {
    script(
        || brisk(2),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            // Between them, these rounds cut a takeover, an upload, a commit and a flush at each step.
            for writes_allowed in 0..10 {
                let victim = sequencer(cluster).await;
                let outage =
                    move |_: &_, before| (before >= writes_allowed).then_some(Fate::Refused);
                let trap = Trap::new(cluster, |request| request.kind != Kind::Get, outage);
                cluster.kill(victim);
                clients.commit(&cluster.node(1 - victim), &whole_pages(&clients, 0..260)).await;
                sleep(ms(10_000)).await;
                assert!(trap.keys().len() > writes_allowed);

                trap.release().await;
                cluster.start_all().await;
                sell(&clients, victim).await;
                verify(cluster).await;
            }
        },
    );
}
