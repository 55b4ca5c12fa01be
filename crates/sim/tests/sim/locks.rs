//! A turn on a whole volume, or a reservation, as a lock while sequencers stop, fail and pass shards on.

use std::{rc::Rc, time::Duration};

use fencepost_core::{CommitId, Lsn, VolumeName};
use fencepost_outcome::Inquiry;
use fencepost_service::Service;
use fencepost_sim::world::{Fate, Request, dice, ms, spawn};
use fencepost_sim::{Clients, Cluster, Node, Setup, long_trial, script};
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
    assert_lease_holds(true, |cluster, [sequencer, ..]| {
        cluster.cut(&[sequencer], &Vec::from_iter(cluster.numbers().filter(|it| *it != sequencer)));
        let never = CancellationToken::new();
        let hang = move |request: Request<'_>| {
            (request.node == sequencer).then(|| Fate::Held(never.clone()))
        };
        cluster.store.intercept(hang);
    });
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
            futures::future::join_all((0..8).map(hold_one)).await;
        }
    });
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
