//! Nodes that name their zones.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use fencepost_core::{Lsn, Proposal, Resize, VolumeName};
use fencepost_service::{At, Service};
use fencepost_sim::world::{Fate, Kind, Request, ms, now, spawn, trace};
use fencepost_sim::{Clients, Cluster, Setup, address, sale, script};
use futures::future::{RemoteHandle, join_all};
use tokio::time::sleep;

use crate::stage::*;

/// Neighbours share a zone, so the order of their names does not spread anything.
fn zone(node: usize) -> usize {
    node / 3
}

fn nine_hubs(lanes: usize) -> Setup {
    Setup::nodes(9).configured(move |node, config| {
        (config.zone, config.lanes_min) = (zone(node).to_string().parse().unwrap(), lanes);
    })
}

fn zones_with_lanes(cluster: &Cluster, seen_by: usize) -> BTreeSet<usize> {
    cluster.lanes_seen_by(seen_by).iter().map(|(hub, _)| zone(*hub)).collect()
}

/// Gives what ends the loss.
fn lose_zone(cluster: &Rc<Cluster>, lost: usize) -> impl FnOnce() + use<> {
    let (inside, outside): (Vec<_>, Vec<_>) = cluster.numbers().partition(|it| zone(*it) == lost);
    cluster.cut(&inside, &outside);
    let rule = cluster.store.intercept(move |it| (zone(it.node) == lost).then_some(Fate::Lost));
    let cluster = cluster.clone();
    move || {
        cluster.mend(&inside, &outside);
        rule.cancel();
    }
}

#[test]
fn lanes_are_spread_over_zones_and_return_to_one_that_was_lost() {
    script(
        || nine_hubs(3),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start_all().await;
            sleep(ms(12_000)).await;
            assert_eq!(zones_with_lanes(cluster, 8).len(), 3);
            for (hub, lane) in cluster.lanes_seen_by(8) {
                let standby = cluster.number_of(&lane.standby.unwrap()).unwrap();
                assert_ne!(zone(standby), zone(hub));
            }

            let (heal, began) = (lose_zone(cluster, 0), now());
            while cluster.lanes_seen_by(8).iter().filter(|(hub, _)| zone(*hub) != 0).count() < 3 {
                assert!(now() - began < ms(2000), "the lane stays away");
                sleep(ms(20)).await;
            }
            sleep(ms(10_000)).await;
            heal();
            sleep(ms(30_000)).await;
            assert_eq!(
                zones_with_lanes(cluster, 8).len(),
                2,
                "a zone that is just back gets a lane"
            );
            sleep(ms(50_000)).await;
            assert_eq!(zones_with_lanes(cluster, 8).len(), 3);
        },
    );
}

/// Every hub but one shares the sequencer's zone, and by lot they would be all its heirs.
#[test]
fn a_lane_has_an_heir_in_another_zone_however_few_are_there() {
    let setup = || {
        Setup::nodes(24).configured(|node, config| {
            config.zone = if node < 10 { "a" } else { "b" }.parse().unwrap();
            config.sequences = node <= 10;
        })
    };
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start(0).await.unwrap();
        sleep(ms(2000)).await;
        cluster.start_all().await;
        sleep(ms(5000)).await;
        assert_eq!((sequencer(cluster).await, standby(cluster, 23)), (0, 10));
    });
}

async fn open_large_shop(clients: &Rc<Clients>) {
    clients.cluster.start_all().await;
    let first = Proposal { resize: Resize::To(512), ..sale(&shop(), Lsn(0)) };
    clients.commit(&clients.cluster.node(0), &first).await.unwrap().unwrap();
    sleep(ms(3000)).await;
}

/// Has a node look for the shop's home as for so many sales a second, and pass them there.
fn open_till(cluster: &Rc<Cluster>, number: usize, per_s: f64) -> RemoteHandle<()> {
    open_till_of(shop(), cluster, number, per_s)
}

fn open_till_of(
    shop: VolumeName,
    cluster: &Rc<Cluster>,
    number: usize,
    per_s: f64,
) -> RemoteHandle<()> {
    let (cluster, node) = (cluster.clone(), cluster.node(number));
    spawn(async move {
        let homes = node.engine.homes().unwrap();
        loop {
            homes.note_lsn(&shop, Lsn((now().as_secs_f64() * per_s) as u64));
            if let Some(home) = node.wait(homes.find(&shop)).await.unwrap() {
                let host = cluster.node(cluster.number_of(&home.address).unwrap());
                let from = address(number);
                let hosts = host.engine.homes().unwrap().host(&shop, &from, home.permit);
                if host.wait(hosts).await == Some(false) {
                    homes.note_declined(&shop, home.permit);
                }
            }
            sleep(Duration::from_secs_f64(1.0 / per_s).max(ms(200))).await;
        }
    })
}

async fn homes(cluster: &Cluster) -> Vec<usize> {
    homes_of(&shop(), cluster, 0).await
}

async fn homes_of(shop: &VolumeName, cluster: &Cluster, seen_by: usize) -> Vec<usize> {
    let node = cluster.node(seen_by);
    let activity = node.wait(node.engine.homes().unwrap().activity(shop)).await;
    Vec::from_iter(activity.unwrap().unwrap().homes.iter().flat_map(|at| cluster.number_of(at)))
}

#[test]
fn a_busy_shops_standby_home_is_in_another_zone() {
    script(
        || nine_hubs(1),
        async |clients| {
            let (cluster, mut tills) = (&clients.cluster, Vec::new());
            open_large_shop(&clients).await;
            for (node, expected) in [(0, &[0][..]), (1, &[0, 1]), (4, &[0, 4]), (7, &[0, 4])] {
                tills.push(open_till(cluster, node, 300.0));
                sleep(ms(12_000)).await;
                assert_eq!(homes(cluster).await, expected);
            }
        },
    );
}

#[test]
fn hot_shops_that_share_a_home_spread_out_and_then_stay() {
    script(
        || nine_hubs(1),
        async |clients| {
            let (cluster, mut tills) = (&clients.cluster, Vec::new());
            cluster.start_all().await;
            let shops = Vec::from_iter((0..6).map(|it| format!("hot-{it}").parse().unwrap()));
            for shop in &shops {
                let first = Proposal { resize: Resize::To(8), ..sale(shop, Lsn(0)) };
                clients.commit(&cluster.node(0), &first).await.unwrap().unwrap();
            }
            for node in cluster.numbers() {
                for shop in &shops {
                    tills.push(open_till_of(shop.clone(), cluster, node, 300.0));
                    sleep(ms(130)).await;
                }
            }
            let seats = async || join_all(shops.iter().map(|it| homes_of(it, cluster, 0))).await;
            sleep(ms(60_000)).await;
            let spread = seats().await;
            let count = |node| spread.iter().filter(|seats| seats[0] == node).count();
            assert!(cluster.numbers().all(|node| count(node) <= 2), "{spread:?}");
            assert!(spread.iter().all(|seats| zone(seats[0]) != zone(seats[1])), "{spread:?}");
            assert!(trace::counted("the standby has become the home") <= 12);
            sleep(ms(30_000)).await;
            assert_eq!(seats().await, spread);
        },
    );
}

#[test]
fn a_hot_shop_keeps_its_home_and_its_standby_when_its_sequencer_fails() {
    script(
        || Setup::nodes(5).configured(|node, config| config.sequences = node >= 3),
        async |clients| {
            let (cluster, mut tills) = (&clients.cluster, Vec::new());
            open_large_shop(&clients).await;
            for node in 0..3 {
                tills.push(open_till(cluster, node, 300.0));
                sleep(ms(2000)).await;
            }
            sleep(ms(8000)).await;
            assert_eq!(homes(cluster).await, [0, 1]);
            // The standby is the first to ask the next sequencer, as its request is declined.
            let standby = cluster.node(1);
            let permit = standby.engine.homes().unwrap().last_permit(&shop());
            cluster.kill(sequencer(cluster).await);
            standby.engine.homes().unwrap().note_declined(&shop(), permit);
            sleep(ms(25_000)).await;
            assert_eq!(homes(cluster).await, [0, 1]);
        },
    );
}

#[test]
fn only_a_node_that_has_lost_both_the_store_and_most_nodes_counts_itself_cut_off() {
    script(
        || nine_hubs(1),
        async |clients| {
            let cluster = &clients.cluster;
            open_large_shop(&clients).await;
            let _tills = Vec::from_iter(cluster.numbers().map(|it| open_till(cluster, it, 300.0)));
            let cut_off_after = async |time| {
                sleep(ms(time)).await;
                let is_cut_off =
                    |it: &usize| cluster.node(*it).engine.homes().unwrap().is_cut_off();
                Vec::from_iter(cluster.numbers().filter(is_cut_off))
            };
            assert!(cut_off_after(3000).await.is_empty());
            let outage = cluster.store.intercept(|_| Some(Fate::Lost));
            assert!(cut_off_after(6000).await.is_empty(), "the store has failed for all");
            outage.cancel();
            sleep(ms(20_000)).await;
            let lost = (zone(sequencer(cluster).await) + 1) % 3;
            let heal = lose_zone(cluster, lost);
            assert_eq!(cut_off_after(4000).await, [0, 1, 2].map(|node| 3 * lost + node));
            heal();
            assert!(cut_off_after(2000).await.is_empty());
        },
    );
}

/// Most nodes reach only the first two, as from behind NAT.
#[test]
fn a_node_that_never_reached_most_others_is_not_cut_off_by_the_loss_of_its_store() {
    for (are_hubs, is_lost_for_all) in [(false, false), (false, true), (true, false)] {
        let setup = move || {
            Setup::nodes(7).configured(move |node, config| config.sequences = node < 2 || are_hubs)
        };
        script(setup, async move |clients| {
            let cluster = &clients.cluster;
            open_large_shop(&clients).await;
            let node = cluster.node(2);
            let homes = node.engine.homes().unwrap();
            node.wait(homes.find(&shop())).await.unwrap();
            sleep(ms(10_000)).await;
            cluster.cut(&[2], &[3, 4, 5, 6]);
            let is_lost = move |node| is_lost_for_all || node == 2;
            let outage = cluster.store.intercept(move |it| is_lost(it.node).then_some(Fate::Lost));
            for _ in 0..12 {
                node.wait(async { homes.note_failed(&shop(), &address(3)) }).await.unwrap();
                sleep(ms(500)).await;
                assert!(!homes.is_cut_off());
            }
            outage.cancel();
            cluster.mend(&[2], &[3, 4, 5, 6]);
        });
    }
}

#[test]
fn a_node_whose_zone_returns_passes_its_first_request_to_the_home() {
    script(
        || nine_hubs(1),
        async |clients| {
            let cluster = &clients.cluster;
            open_large_shop(&clients).await;
            let home = sequencer(cluster).await;
            let (_till, node) = (open_till(cluster, home, 4.0), cluster.node((home + 3) % 9));
            let homes = node.engine.homes().unwrap();
            let find = async || Some(node.wait(homes.find(&shop())).await??.address);
            sleep(ms(1000)).await;
            assert_eq!(find().await, Some(address(home)));
            let heal = lose_zone(cluster, zone(node.number()));
            node.wait(async { homes.note_failed(&shop(), &address(home)) }).await;
            sleep(ms(10_000)).await;
            heal();
            sleep(ms(5000)).await;
            assert_eq!(find().await, Some(address(home)));
        },
    );
}

/// No one guest passes it as many requests as would make it give way.
#[test]
fn a_home_gives_a_shop_up_only_if_its_zone_has_none_of_the_tills() {
    for (nodes, stays) in [([3, 4, 5, 6, 7, 8], false), ([1, 4, 5, 6, 7, 8], true)] {
        script(
            || nine_hubs(1),
            async move |clients| {
                let cluster = &clients.cluster;
                open_large_shop(&clients).await;
                let visitor = cluster.node(0);
                visitor.wait(visitor.engine.homes().unwrap().find(&shop())).await;
                let _tills = nodes.map(|node| open_till(cluster, node, 0.4));
                sleep(ms(70_000)).await;
                assert_eq!(homes(cluster).await == [0], stays);
            },
        );
    }
}

#[test]
fn a_zone_that_returns_brings_its_caches_up_to_date_little_by_little() {
    script(
        || nine_hubs(1),
        async |clients| {
            let (cluster, hub) = (&clients.cluster, open_shop(&clients).await.0);
            let (lost, seller) = ((zone(hub) + 1) % 3, cluster.node(hub));
            let names = (0..120).map(|number| format!("shop-{number}").parse().unwrap());
            let shops = Vec::<VolumeName>::from_iter(names);
            let sell_everywhere = async || {
                let sold = join_all(shops.iter().map(|shop| clients.sell(&seller, shop))).await;
                assert!(sold.iter().all(|sold| matches!(sold, Some(Ok(_)))));
            };
            sell_everywhere().await;
            let node = cluster.node(3 * lost);
            node.wait(join_all(shops.iter().map(|it| node.engine.read(it, At::Head, &[0])))).await;

            let heal = lose_zone(cluster, lost);
            for _ in 0..3 {
                sell_everywhere().await;
                sleep(ms(10_000)).await;
            }
            heal();
            let is_a_read = |it: Request<'_>| touches_a_segment(Kind::Get, it);
            let (mut reads, recovered) = (Vec::new(), fencepost_sim::world::trace::counted);
            for _ in 0..45 {
                let trap = Trap::watch(cluster, is_a_read);
                sleep(ms(1000)).await;
                reads.push(trap.keys().len());
                trap.disarm();
            }
            assert!(recovered("recovered a cache") >= 120, "{}", recovered("recovered a cache"));
            let (most, all) = (*reads.iter().max().unwrap(), reads.iter().sum::<usize>());
            assert!(4 * most < all, "{reads:?}");
        },
    );
}
