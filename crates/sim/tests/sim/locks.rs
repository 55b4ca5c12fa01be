//! A turn on a whole volume, or a reservation, as a lock while sequencers stop, fail and pass shards on.

use std::{rc::Rc, time::Duration};

use fencepost_consumers::LanePlan;
use fencepost_core::{CommitId, Lane, Lsn, VolumeName};
use fencepost_outcome::Inquiry;
use fencepost_service::Service;
use fencepost_sim::world::{Fate, Request, dice, ms, now, spawn, trace};
use fencepost_sim::{Clients, Cluster, Node, Setup, address, long_trial, script};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::stage::*;

#[derive(Clone, Copy)]
enum Kind {
    Turn,
    Reservation,
}

/// Holds a volume for this long, or until the lock is lost. Gives until when its leases have vouched for it.
async fn hold(node: Node, volume: VolumeName, kind: Kind, time: Duration) -> Instant {
    let (homes, end) = (node.engine.homes().unwrap(), Instant::now() + time);
    let (id, _turn) = match kind {
        Kind::Turn => {
            let turn = node.wait(node.engine.begin(&volume, Some(time), &[])).await;
            let turn = turn.unwrap().unwrap();
            (turn.base().tip.unwrap().turn, Some(turn))
        }
        Kind::Reservation => (node.wait(homes.reserve(&volume, 7)).await.map(|_| 7).unwrap(), None),
    };
    let mut vouched = Instant::now();
    while Instant::now() < end
        && let Some(Ok(Some(until))) = node.wait(homes.lease(&volume, id)).await
    {
        vouched = vouched.max(until.into());
        if matches!(kind, Kind::Reservation) {
            node.wait(homes.keep(&volume, id)).await;
        }
        sleep(ms(20)).await;
    }
    node.wait(async { homes.release(&volume, id) }).await;
    vouched.min(end)
}

/// When a turn on the whole volume comes.
async fn enter(node: Node, volume: VolumeName) -> Instant {
    node.wait(node.engine.begin(&volume, Some(ms(100)), &[])).await.unwrap().unwrap();
    Instant::now()
}

/// `fault` is given the sequencer, the holder's node and the rival's.
fn assert_lease_holds(is_on_sequencer: bool, fault: fn(&Cluster, [usize; 3])) {
    for kind in [Kind::Turn, Kind::Reservation] {
        script(three_nodes, async move |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            let holder = if is_on_sequencer { sequencer } else { others[0] };
            let held = spawn(hold(cluster.node(holder), shop(), kind, ms(8000)));
            sleep(ms(300)).await;
            let rival = spawn(enter(cluster.node(others[1]), shop()));
            sleep(ms(300)).await;
            let failed_at = Instant::now();
            fault(cluster, [sequencer, holder, others[1]]);
            let (vouched, entered) = tokio::join!(held, rival);
            // It may never reach the bucket again, and the audit reads through every node.
            cluster.kill(holder);
            assert!(
                failed_at < vouched && vouched <= entered,
                "{failed_at:?} {vouched:?} {entered:?}"
            );
        });
    }
}

#[test]
fn nobody_gets_in_during_a_lease_whose_sequencer_is_killed() {
    assert_lease_holds(false, |cluster, [sequencer, ..]| cluster.kill(sequencer));
}

#[test]
fn nor_during_one_whose_link_breaks() {
    assert_lease_holds(false, |cluster, [_, holder, _]| cluster.wires.reset(holder));
}

#[test]
fn nor_during_one_whose_node_hears_nothing() {
    assert_lease_holds(false, |cluster, [sequencer, holder, _]| {
        cluster.wires.cut(sequencer, holder)
    });
}

#[test]
fn nor_during_one_whose_sequencer_does_not_know_that_it_is_replaced() {
    assert_lease_holds(true, isolate_sequencer);
}

fn isolate_sequencer(cluster: &Cluster, [sequencer, ..]: [usize; 3]) {
    cluster.cut(&[sequencer], &Vec::from_iter(cluster.numbers().filter(|it| *it != sequencer)));
    let never = CancellationToken::new();
    let hang =
        move |request: Request<'_>| (request.node == sequencer).then(|| Fate::Held(never.clone()));
    cluster.store.intercept(hang);
}

fn far_apart() -> Setup {
    Setup { network_latency_ms: 125..126, ..three_nodes() }
}

#[test]
fn a_far_node_waits_for_its_first_lease_only() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        cluster.wires.set_latency(125..126);
        sleep(ms(3000)).await;
        let (node, volume) = (cluster.node(others[0]), shop());
        let turn =
            node.wait(node.engine.begin(&volume, Some(ms(5000)), &[])).await.unwrap().unwrap();
        let (homes, id) = (node.engine.homes().unwrap(), turn.base().tip.unwrap().turn);
        let confirm = async || node.wait(homes.lease(&volume, id)).await.unwrap().unwrap().unwrap();
        confirm().await;
        for pause in [[50; 20].as_slice(), &[1500]].concat() {
            sleep(ms(pause)).await;
            assert!(timed(confirm()).await.1 < ms(10));
        }
        node.wait(async { drop(turn) }).await;
        let (_, waited) = timed(enter(cluster.node(others[1]), shop())).await;
        assert!(waited < ms(1000), "{waited:?}");
    });
}

/// A far node's lock must not be confirmed once the rival is in.
fn assert_grace_holds(fault: fn(&Cluster, [usize; 3])) {
    script(far_apart, async move |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        let (node, volume) = (cluster.node(others[0]), shop());
        let turn =
            node.wait(node.engine.begin(&volume, Some(ms(8000)), &[])).await.unwrap().unwrap();
        let (homes, id) = (node.engine.homes().unwrap(), turn.base().tip.unwrap().turn);
        let confirm = async {
            let mut confirmed = Instant::now();
            while let Some(Ok(Some(_))) = node.wait(homes.lease(&volume, id)).await {
                confirmed = Instant::now();
                sleep(ms(10)).await;
            }
            confirmed
        };
        let fail = async {
            sleep(ms(1000)).await;
            fault(cluster, [sequencer, others[0], others[1]]);
        };
        let (confirmed, entered, ()) =
            tokio::join!(confirm, enter(cluster.node(others[1]), shop()), fail);
        cluster.kill(sequencer);
        // The grant has taken this long to reach the rival.
        assert!(confirmed + ms(125) <= entered, "{confirmed:?} {entered:?}");
    });
}

#[test]
fn nobody_gets_in_during_a_far_nodes_grace() {
    assert_grace_holds(|cluster, [sequencer, ..]| cluster.kill(sequencer));
    assert_grace_holds(|cluster, [_, holder, _]| cluster.wires.reset(holder));
    assert_grace_holds(|cluster, [sequencer, holder, _]| cluster.wires.cut(sequencer, holder));
    assert_grace_holds(isolate_sequencer);
}

/// The longest that a turn on another volume takes, until the sequencer has stopped.
async fn longest_wait_beside(clients: Rc<Clients>, node: usize, sequencer: usize) -> Duration {
    let mut longest = Duration::ZERO;
    while clients.cluster.process(sequencer).is_alive() {
        let (_, waited) = timed(enter(clients.cluster.node(node), "other".parse().unwrap())).await;
        longest = longest.max(waited);
        sleep(ms(20)).await;
    }
    longest
}

#[test]
fn a_clean_stop_waits_for_a_holder_while_other_volumes_go_on() {
    for (kind, time) in [Kind::Turn, Kind::Reservation]
        .into_iter()
        .flat_map(|kind| [ms(600), ms(1500), ms(4900)].map(|time| (kind, time)))
    {
        script(three_nodes, async move |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            let began = Instant::now();
            let held = spawn(hold(cluster.node(others[0]), shop(), kind, time));
            sleep(ms(100)).await;
            let rival = spawn(enter(cluster.node(others[1]), shop()));
            let beside = spawn(longest_wait_beside(clients.clone(), others[1], sequencer));
            let (vouched, entered, longest, ()) =
                tokio::join!(held, rival, beside, cluster.stop(sequencer));
            assert!(
                began + time <= vouched && vouched <= entered,
                "{time:?} {:?}",
                vouched - began
            );
            assert!(longest < ms(1000), "{time:?} {longest:?}");
        });
    }
}

#[test]
fn a_clean_stop_waits_for_no_holder_past_its_time() {
    for (kind, most) in [(Kind::Turn, ms(7000)), (Kind::Reservation, ms(12_500))] {
        script(three_nodes, async move |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            let held = spawn(hold(cluster.node(others[0]), shop(), kind, ms(60_000)));
            sleep(ms(100)).await;
            let stopping = cluster.node(sequencer).within(most);
            let (_, took) = timed(stopping.wait(stopping.engine.stop())).await;
            cluster.kill(sequencer);
            let entered = enter(cluster.node(others[1]), shop()).await;
            assert!(held.await <= entered && ms(5000) < took && took < most, "{took:?}");
        });
    }
}

#[test]
fn shards_that_move_take_no_reservation_away() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        set_min_lanes(cluster, 3).await;
        let deadline = Instant::now() + ms(120_000);
        while cluster.lanes_known_to(others[0]) < 3 {
            assert!(Instant::now() < deadline, "no shard has moved");
            let hold_one = async |number| {
                let (node, volume) = (cluster.node(others[0]), format!("shop-{number}"));
                let (homes, volume) = (node.engine.homes().unwrap(), volume.parse().unwrap());
                let id = dice::any();
                node.wait(homes.reserve(&volume, id)).await.unwrap().unwrap();
                for _ in 0..20 {
                    sleep(ms(100)).await;
                    assert!(node.wait(homes.keep(&volume, id)).await.unwrap().is_some());
                }
                node.wait(async { homes.release(&volume, id) }).await;
            };
            join_all((0..8).map(hold_one)).await;
        }
    });
}

/// A volume's name, and when its writer asks for it and lets it go, in milliseconds.
type Span = (&'static str, u64, u64);

/// The sequencer is stopped after 0.1 s. The `quick` writer must be in before the end of its span.
fn assert_served_in_a_stop(slow: &'static [Span], quick: Span) {
    script(three_nodes, async move |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        let pause = async |&(volume, from, until): &Span| {
            sleep(ms(from)).await;
            hold(cluster.node(others[0]), volume.parse().unwrap(), Kind::Turn, ms(until - from))
                .await
        };
        let stop = async {
            sleep(ms(100)).await;
            let stopping = cluster.node(sequencer).within(ms(16_000));
            stopping.wait(stopping.engine.stop()).await;
            cluster.kill(sequencer);
        };
        let sell = async {
            sleep(ms(quick.1)).await;
            enter(cluster.node(others[1]), quick.0.parse().unwrap()).await
        };
        let began = Instant::now();
        let (_, (), entered) = tokio::join!(join_all(slow.iter().map(pause)), stop, sell);
        assert!(entered < began + ms(quick.2), "waited too long: {:?}", entered - began);
    });
}

#[test]
fn a_writer_that_has_queued_behind_one_slow_holder_waits_for_no_other_volumes() {
    assert_served_in_a_stop(
        &[("a", 0, 4600), ("a", 200, 4700), ("b", 4400, 9000)],
        ("a", 500, 5000),
    );
    assert_served_in_a_stop(
        &[("a", 0, 4600), ("b", 1000, 5600), ("c", 4400, 9000)],
        ("b", 1100, 6000),
    );
}

/// The second holder of `b` is let in late, as it has queued for long. See docs/known-issues.md.
#[test]
#[should_panic(expected = "Overloaded")]
fn known_issue_two_slow_holders_in_a_row_keep_other_volumes_waiting_in_a_stop() {
    let slow = &[("a", 0, 4600), ("b", 2500, 7400), ("b", 7000, 12_300), ("d", 4400, 9000)];
    assert_served_in_a_stop(slow, ("c", 4700, 10_700));
}

/// Eight tills that pause for 3 s in every sale, and take over from each other.
async fn pause_for_ever(node: Node) {
    let till = async |number: u64| {
        sleep(ms(number * 370)).await;
        loop {
            let volume = format!("shop-{number}").parse().unwrap();
            let turn = node.wait(node.engine.begin(&volume, Some(ms(5000)), &[])).await;
            sleep(ms(3000)).await;
            node.wait(async { drop(turn) }).await;
        }
    };
    join_all((0..8).map(till)).await;
}

#[test]
fn a_successor_that_is_slow_to_read_gets_the_lane_while_slow_holders_keep_coming() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        // Each reading of the log begins with a trial put, and takes 2.4 s.
        let read_at = Mutex::new(now());
        cluster.store.intercept(move |request| {
            if request.body.starts_with(b"A trial.") {
                *read_at.lock() = now() + ms(2400);
            }
            let reads_the_log = request.node != old
                && request.kind == fencepost_sim::world::Kind::Get
                && request.key.starts_with("lanes/")
                && !request.key.ends_with("/manifest");
            read_at.lock().checked_sub(now()).filter(|_| reads_the_log).map(Fate::ReplyLate)
        });
        let _tills = spawn(pause_for_ever(cluster.node(others[0])));
        let store = cluster.operator();
        let shun = |plan: &mut LanePlan| plan.shunned = vec![(address(old), store.host().now())];
        LanePlan::update(&store, shun).await.unwrap();
        let has_left = async {
            while trace::counted("left the lane: handed over") == 0 {
                sleep(ms(100)).await;
            }
        };
        tokio::time::timeout(ms(60_000), has_left).await.expect("the lane was not handed over");
        assert_eq!(trace::counted("waiting for open transactions"), 1);
    });
}

fn puts_a_notice(request: Request<'_>) -> bool {
    request.body.starts_with(b"A lane was about to give")
}

#[test]
fn a_lane_that_waits_for_a_holder_serves_the_shards_that_it_is_given() {
    let setup = || three_nodes().configured(|_, config| config.tuning.shrink_delay = ms(1000));
    script(setup, async |clients| {
        let (cluster, _) = (&clients.cluster, open_shop(&clients).await);
        set_min_lanes(cluster, 2).await;
        sleep(ms(20_000)).await;
        let (first, receiver) = (manifest(cluster).await, sequencer(cluster).await);
        let volume = |is_first: bool| {
            let mut names = (0..).map(|it| format!("shop-{it}").parse::<VolumeName>().unwrap());
            names.find(|it| (first.shards[&it.shard()].lane == Lane::FIRST) == is_first).unwrap()
        };
        let node = cluster.node((receiver + 1) % 3);
        let notice = Trap::hold(cluster, puts_a_notice);
        set_min_lanes(cluster, 1).await;
        notice.sprung().await;

        let held = spawn(hold(node.clone(), volume(true), Kind::Turn, ms(4900)));
        sleep(ms(100)).await;
        let sales = async {
            sleep(ms(800)).await;
            let given = trace::counted("gave shards to other lanes");
            notice.release().await;
            let until = Instant::now() + ms(2500);
            while Instant::now() < until {
                let (sold, took) = timed(clients.sell(&node, &volume(false))).await;
                assert!(matches!(sold, Some(Ok(_))) && took < ms(1000), "{took:?}");
            }
            assert!(trace::counted("gave shards to other lanes") > given);
        };
        tokio::join!(cluster.stop(receiver), sales, held);
    });
}

#[test]
fn a_notice_names_the_manifest_of_its_transfer_although_others_were_saved_while_it_waited() {
    script(
        || brisk(3),
        async |clients| {
            let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
            let (_tills, notices) = (
                spawn(pause_for_ever(cluster.node(others[0]))),
                Trap::watch(cluster, puts_a_notice),
            );
            set_min_lanes(cluster, 2).await;
            let transfer = async {
                loop {
                    let stored = manifest(cluster).await;
                    if stored.shards.values().any(|it| it.lane != Lane::FIRST) {
                        break stored.counter;
                    }
                    sleep(ms(5)).await;
                }
            };
            let has_given = || trace::counted("gave shards to other lanes") > 0;
            let (counter, ()) =
                tokio::join!(transfer, sell_until(&clients, others[1], "shards moved", has_given));
            assert!(trace::counted("waiting for open transactions") > 0);
            assert!(notices.keys().last().unwrap().ends_with(&format!("-{counter:020}")));
        },
    );
}

#[test]
fn a_ban_outlasts_any_pause_of_its_transactions_holder() {
    long_trial(Setup::nodes(1), async |clients| {
        open_shop(&clients).await;
        let (node, id) = (clients.cluster.node(0), CommitId::from_random(1));
        let homes = node.engine.homes().unwrap();
        let cancelled = node.wait(homes.inquire(&shop(), &id, Inquiry::cancel(Lsn(1)))).await;
        assert!(cancelled.unwrap().unwrap().is_none());
        sleep(Duration::from_secs(3700)).await;
        assert_eq!(node.wait(homes.is_banned(&id)).await, Some(Ok(true)));
    });
}
