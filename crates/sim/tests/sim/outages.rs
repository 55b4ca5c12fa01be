//! Nodes fail and come back. That holds nobody else up for long, and costs the bucket little.

use std::{rc::Rc, sync::Arc, time::Duration};

use fencepost_core::Lsn;
use fencepost_sim::world::{Kind, ms, now, trace};
use fencepost_sim::{Clients, Follower, Setup, script};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::stage::*;

const DETOUR: &str = "the sequencer cannot be reached directly; check the network";

/// Who has read segments from the bucket.
type SegmentReaders = Arc<Mutex<Vec<usize>>>;

/// Makes commits that only a young segment has. Gives the nodes that have never heard of them.
async fn young_history(clients: &Rc<Clients>) -> (Vec<usize>, SegmentReaders) {
    let cluster = &clients.cluster;
    cluster.start_all().await;
    sell_many(clients, 0, 2).await;
    sleep(ms(20_000)).await;
    let (sequencer, readers) = (sequencer(cluster).await, SegmentReaders::default());
    let noted = readers.clone();
    let _for_good = cluster.store.intercept(move |request| {
        touches_a_segment(Kind::Get, request).then(|| noted.lock().push(request.node));
        None
    });
    (cluster.numbers().filter(|node| ![0, sequencer].contains(node)).collect(), readers)
}

/// How long a subscriber takes to get the shop's whole history through a node.
async fn replay(clients: &Clients, node: usize) -> Duration {
    let mut subscriber = Follower::of([(shop(), Some(Lsn::EMPTY))]);
    let catch_up = async {
        subscriber.connect(clients, clients.cluster.node(node)).await.expect("the feed starts");
        while !subscriber.is_caught_up(clients, &[shop()]) {
            subscriber.next(clients).await.expect("the feed goes on");
        }
    };
    let ((), took) = timed(catch_up).await;
    subscriber.record(clients, true);
    took
}

/// The same, with the shard's reader and the nodes that are still cold.
async fn known_reader(clients: &Rc<Clients>) -> (usize, Vec<usize>, SegmentReaders) {
    let (mut cold, readers) = young_history(clients).await;
    replay(clients, cold.remove(0)).await;
    let reader = readers.lock().drain(..).next().expect("the segment was read");
    cold.retain(|node| *node != reader);
    (reader, cold, readers)
}

#[test]
fn a_frozen_reader_is_soon_passed_over_for_its_stand_in() {
    script(
        || Setup::nodes(16),
        async |clients| {
            let (reader, cold, readers) = known_reader(&clients).await;
            clients.cluster.process(reader).pause();
            for node in cold {
                let took = replay(&clients, node).await;
                assert!(took < ms(1000), "n{node} took {took:?}");
            }
            // The stand-in's read, and one of its own if it asked before it was asked.
            assert!(readers.lock().len() <= 2, "{readers:?}");
            clients.cluster.process(reader).resume();
        },
    );
}

#[test]
fn a_reader_that_waits_for_the_bucket_is_not_passed_over() {
    script(
        || Setup::nodes(16),
        async |clients| {
            let (cold, readers) = young_history(&clients).await;
            let slow = Trap::hold(&clients.cluster, |r| touches_a_segment(Kind::Get, r));
            let later = async {
                sleep(ms(2000)).await;
                slow.release().await;
            };
            let one_by_one = cold.iter().zip(0..).map(async |(node, place)| {
                sleep(ms(100 * place)).await;
                replay(&clients, *node).await
            });
            futures::join!(join_all(one_by_one), later);
            readers.lock().dedup();
            assert_eq!(readers.lock().len(), 1, "{readers:?}");
        },
    );
}

#[test]
fn a_node_that_has_just_started_or_is_on_a_detour_asks_the_reader_too() {
    script(
        || Setup::nodes(60),
        async |clients| {
            let (cluster, (_, cold, readers)) = (&clients.cluster, known_reader(&clients).await);
            cluster.kill(cold[0]);
            cluster.start(cold[0]).await.unwrap();
            replay(&clients, cold[0]).await;
            assert_eq!(*readers.lock(), [0; 0], "after a start");

            cluster.cut(&cold[1..2], &[sequencer(cluster).await]);
            sleep(ms(4000)).await;
            assert_eq!(cluster.lanes_seen_by(cold[1])[0].1.route, "relay");
            replay(&clients, cold[1]).await;
            assert_eq!(*readers.lock(), [0; 0], "on a detour");
        },
    );
}

/// After an outage, each connection waits for TCP's next try. So any of them may be back first.
#[test]
fn nodes_that_were_cut_off_together_come_back_without_detours() {
    for is_store_first in [true, false] {
        script(
            || Setup::nodes(20),
            async move |clients| {
                let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
                let standby = cluster.lanes_seen_by(sequencer)[0].1.standby.clone().unwrap();
                let (mut lost, mut rest) = (others[..6].to_vec(), others[6..].to_vec());
                // One watcher at least still answers them.
                lost.extend(rest.extract_if(.., |node| format!("n{node}") == standby));
                let cut_off = lost.clone();
                let no_store = Trap::hold(cluster, move |r| cut_off.contains(&r.node));
                cluster.cut(&lost, &[&rest[..], &[sequencer]].concat());
                sleep(ms(12_000)).await;
                match is_store_first {
                    true => no_store.release().await,
                    false => cluster.mend(&lost, &rest),
                }
                sleep(ms(250)).await;
                match is_store_first {
                    true => cluster.mend(&lost, &[&rest[..], &[sequencer]].concat()),
                    false => cluster.mend(&lost, &[sequencer]),
                }
                no_store.release().await;
                sleep(ms(3000)).await;
                assert_eq!(trace::counted(DETOUR), 0);
                sell(&clients, lost[0]).await;
            },
        );
    }
}

#[test]
fn a_full_sequencer_that_only_the_bucket_reaches_passes_its_lane_on() {
    script(
        || Setup::nodes(8),
        async |clients| {
            let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
            // It has been slow, and its log grows. So its heirs leave it alone.
            for _ in 0..10 {
                cluster.cut(&[old], &others);
                sleep(ms(300)).await;
                cluster.mend(&[old], &others);
                sleep(ms(5)).await;
            }
            cluster.cut(&[old], &others);
            let until = now() + ms(12_000);
            sell_until(&clients, old, "the time is over", || now() > until).await;
            assert_ne!(sequencer(cluster).await, old);
            assert_eq!(cluster.lanes_seen_by(others[0])[0].1.route, "direct");
        },
    );
}

#[test]
fn nodes_that_are_late_themselves_blame_no_sequencer_and_no_reader() {
    script(
        || Setup::nodes(24),
        async |clients| {
            let (cluster, (_, cold, readers)) = (&clients.cluster, known_reader(&clients).await);
            let keep_waiting = |wait| {
                cold.iter().for_each(|node| cluster.process(*node).processor.keep_waiting(wait));
            };
            for wait_ms in [100, 200, 300] {
                keep_waiting(ms(wait_ms));
                sleep(ms(3000)).await;
            }
            let doubts = trace::counted("the sequencer is silent");
            join_all(cold.iter().map(|node| replay(&clients, *node))).await;
            sleep(ms(20_000)).await;
            assert_eq!(trace::counted("the sequencer is silent"), doubts);
            assert_eq!(*readers.lock(), [0; 0]);
            keep_waiting(Duration::ZERO);
        },
    );
}
