//! A node that others rely on still runs, and cannot do their work.

use fencepost_core::{CommitId, Lsn, VolumeName};
use fencepost_outcome::Inquiry;
use fencepost_service::{Homes, Service};
use fencepost_sim::world::{Fate, Kind, Request, dice, ms, trace};
use fencepost_sim::{Cluster, Setup, sale, script};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::stage::*;

/// It is enough that they lose its segments.
fn cut_from_the_store(cluster: &Cluster, nodes: Vec<usize>, fate: fn() -> Fate) -> Trap {
    let fits = move |it: Request<'_>| nodes.contains(&it.node) && it.key.starts_with(SEGMENTS);
    Trap::new(cluster, fits, move |_, _| Some(fate()))
}

#[test]
fn a_reader_without_its_store_holds_up_no_read_of_another_node() {
    for fate in [|| Fate::Refused, || Fate::Lost] {
        script(three_nodes, async move |clients| {
            let (cluster, (hub, others)) = (&clients.cluster, open_shop(&clients).await);
            let names = (0..40).map(|number| format!("till-{number}").parse().unwrap());
            let (volumes, hub) = (Vec::<VolumeName>::from_iter(names), cluster.node(hub));
            for volume in &volumes {
                hub.wait(hub.engine.commit(sale(volume, Lsn::EMPTY))).await.unwrap().unwrap();
            }
            sleep(ms(20_000)).await;

            let trap = cut_from_the_store(cluster, vec![others[0]], fate);
            let node = cluster.node(others[1]);
            let reads = volumes.iter().map(|volume| node.engine.commits(volume, Lsn::EMPTY, 1));
            let (logs, took) = timed(node.wait(join_all(reads))).await;
            assert!(logs.unwrap().into_iter().all(|log| log.unwrap().len() == 1));
            assert!(took < ms(2500), "the reads took {took:?}");
            trap.release().await;
        });
    }
}

/// Otherwise each node would fetch every shop after an outage of the store.
#[test]
fn a_home_without_its_store_is_given_up_only_by_a_node_that_has_it() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (home, node) = (format!("n{}", others[0]), cluster.node(others[1]));
        let homes: &dyn Homes = node.engine.homes().unwrap();
        let gives_up = async |within| node.wait(timeout(within, homes.give_up(&home))).await;

        let outage = cut_from_the_store(cluster, others.clone(), || Fate::Refused);
        let ending = async {
            sleep(ms(4000)).await;
            outage.release().await;
        };
        assert!(futures::join!(gives_up(ms(9000)), ending).0.unwrap().is_err());

        let trap = cut_from_the_store(cluster, vec![others[0]], || Fate::Refused);
        assert!(gives_up(ms(3000)).await.unwrap().is_ok());
        trap.release().await;
    });
}

#[test]
fn a_home_whose_uploads_hang_is_given_up_until_it_can_write() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (sick, guest) = (others[0], cluster.node(others[1]));
        let (homes, home): (&dyn Homes, _) = (guest.engine.homes().unwrap(), format!("n{sick}"));
        let gives_up = async || guest.wait(timeout(ms(6000), homes.give_up(&home))).await.unwrap();
        let fate = dice::pick(&[Fate::Refused, Fate::Lost]);
        let is_its_put = move |it: Request<'_>| it.node == sick && it.kind == Kind::Put;
        let trap = Trap::new(cluster, is_its_put, move |_, _| Some(fate.clone()));
        let (node, large) = (cluster.node(sick), whole_pages(&clients, 0..300));
        let (_, given_up) = futures::join!(clients.commit(&node, &large), gives_up());
        assert!(given_up.is_ok());
        trap.release().await;
        sleep(ms(15_000)).await;
        let (saved, given_up) = futures::join!(clients.commit(&node, &large), gives_up());
        assert!(saved.unwrap().is_ok() && given_up.is_err());
    });
}

#[test]
fn a_hub_that_reads_the_bucket_but_cannot_write_it_gets_no_lane_until_it_can() {
    let setup = || Setup::nodes(3).configured(|_, config| config.lanes_min = 3);
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        let has_a_lane = || cluster.lanes_seen_by(1).iter().any(|(hub, _)| *hub == 0);
        sell_until(&clients, 1, "each hub had a lane", || cluster.lanes_seen_by(1).len() == 3)
            .await;
        sleep(ms(3000)).await;
        let fate = dice::pick(&[Fate::Refused, Fate::Lost, Fate::Late(ms(3000))]);
        let is_its_put = |request: Request<'_>| request.node == 0 && request.kind == Kind::Put;
        let trap = Trap::new(cluster, is_its_put, move |_, _| Some(fate.clone()));
        sell(&clients, 1).await;
        for number in 0..20 {
            let shop = format!("shop-{number}").parse().unwrap();
            clients.sell(&cluster.node(1), &shop).await.unwrap().unwrap();
        }
        sleep(ms(15_000)).await;
        let takeovers = trace::counted("took the lane");
        sleep(ms(30_000)).await;
        assert_eq!(trace::counted("took the lane"), takeovers);
        assert!(!has_a_lane());
        trap.release().await;
        sell_until(&clients, 1, "it had a lane again", has_a_lane).await;
    });
}

/// Its shop waits for that read, since the home's open transactions keep their turns.
#[test]
fn a_home_without_its_store_has_a_peer_read_a_ban() {
    for fate in [|| Fate::Refused, || Fate::Lost] {
        script(three_nodes, async move |clients| {
            let (cluster, (hub, others)) = (&clients.cluster, open_shop(&clients).await);
            let [banned, free] = [1, 2].map(CommitId::from_random);
            let (hub, home, shop) = (cluster.node(hub), cluster.node(others[0]), shop());
            let cancel =
                hub.engine.homes().unwrap().inquire(&shop, &banned, Inquiry::cancel(Lsn(0)));
            hub.wait(cancel).await.unwrap().unwrap();

            let is_its = move |it: Request<'_>| it.node == others[0];
            let trap = Trap::new(cluster, is_its, move |_, _| Some(fate()));
            for (id, is_banned) in [(banned, true), (free, false)] {
                let (read, took) =
                    timed(home.wait(home.engine.homes().unwrap().is_banned(&id))).await;
                assert_eq!(read, Some(Ok(is_banned)));
                assert!(took < ms(500), "{took:?}");
            }
            trap.release().await;
        });
    }
}

/// A till whose `COMMIT` has no answer sends a `ROLLBACK`, which is for the same holder.
#[test]
fn a_frozen_holder_has_its_grace_only_once() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (holder, node) = (format!("n{}", others[0]), cluster.node(others[1]));
        let wait = || timed(node.wait(node.engine.homes().unwrap().suspect(&holder, ms(1000))));
        cluster.process(others[0]).pause();
        let waits = [wait().await.1, wait().await.1];
        assert!((ms(1400)..ms(1700)).contains(&waits[0]) && waits[1] < ms(300), "{waits:?}");
        cluster.process(others[0]).resume();
    });
}

/// As when it has restarted, and a `COMMIT` there takes a while.
#[test]
fn a_holder_is_not_given_up_for_an_earlier_silence() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (holder, node) = (format!("n{}", others[0]), cluster.node(others[1]));
        let homes = node.engine.homes().unwrap();
        cluster.process(others[0]).pause();
        node.wait(homes.give_up(&holder)).await;
        tokio::time::sleep(ms(1500)).await;
        cluster.process(others[0]).resume();
        let suspected = node.wait(homes.suspect(&holder, ms(1000)));
        assert!(tokio::time::timeout(ms(3000), suspected).await.is_err());
    });
}
