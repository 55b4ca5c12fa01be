//! Where a busy shop's SQL runs while machines are short of CPU.

use std::{rc::Rc, time::Duration};

use fencepost_core::{Lsn, Proposal, Resize, VolumeName};
use fencepost_service::Service;
use fencepost_sim::world::{dice, ms, now, spawn, trace};
use fencepost_sim::{Clients, Cluster, Node, Setup, sale, trial};
use futures::future::RemoteHandle;
use tokio::time::sleep;

/// It runs the lane, and the others have the shop's tills.
const HUB: usize = 4;

fn shop() -> VolumeName {
    "shop".parse().unwrap()
}

async fn home_for(node: &Node, cluster: &Cluster) -> usize {
    let home = node.wait(node.engine.homes().unwrap().find(&shop())).await.unwrap();
    home.map_or(node.number(), |home| cluster.number_of(&home.address).unwrap())
}

/// Has each node look for the home as for 300 sales a second. The first becomes the home, and the
/// second its standby.
async fn open_tills(clients: &Rc<Clients>, pages: u32) -> Vec<RemoteHandle<()>> {
    clients.cluster.start_all().await;
    let first = Proposal { resize: Resize::To(pages), ..sale(&shop(), Lsn(0)) };
    clients.commit(&clients.cluster.node(HUB), &first).await.unwrap().unwrap();
    let mut tills = Vec::new();
    for number in 0..HUB {
        let (cluster, node) = (clients.cluster.clone(), clients.cluster.node(number));
        tills.push(spawn(async move {
            loop {
                let lsn = Lsn((now().as_secs_f64() * 300.0) as u64);
                node.engine.homes().unwrap().note_lsn(&shop(), lsn);
                home_for(&node, &cluster).await;
                sleep(ms(200)).await;
            }
        }));
        sleep(ms(2000)).await;
    }
    tills
}

/// Its host withholds about a seventh of its time.
fn starve(cluster: &Cluster, node: usize) -> RemoteHandle<()> {
    let processor = cluster.process(node).processor;
    processor.limit(2.0);
    spawn(async move {
        loop {
            let stall = dice::time(10..150);
            processor.withhold(stall);
            sleep(stall + dice::time(0..1000)).await;
        }
    })
}

fn setup() -> Setup {
    Setup::nodes(HUB + 1).configured(|node, config| config.sequences = node == HUB)
}

#[test]
fn a_shop_whose_home_and_standby_are_both_starved_gets_another_home() {
    for (seed, pages) in (0..).zip([2048, 2048, 2048, 8]) {
        trial(seed, setup(), async move |clients| {
            let (cluster, _tills) = (&clients.cluster, open_tills(&clients, pages).await);
            assert_eq!(home_for(&cluster.node(3), cluster).await, 0);
            let (_starved, began) = ([0, 1].map(|node| starve(cluster, node)), now());
            while home_for(&cluster.node(3), cluster).await < 2 {
                assert!(now() - began < Duration::from_secs(180), "it stays on a starved node");
                sleep(ms(1000)).await;
            }
            println!("it had another home after {:?}", now() - began);
        });
    }
}

#[test]
fn a_starved_home_gives_way_within_seconds() {
    for seed in 0..3 {
        trial(seed, setup(), async move |clients| {
            let (cluster, _tills) = (&clients.cluster, open_tills(&clients, 8).await);
            sleep(ms(3000 * seed)).await;
            let (processor, began) = (cluster.process(0).processor, now());
            processor.limit(2.0);
            while trace::counted("the standby has become the home") == 0 {
                assert!(now() - began < ms(5000), "it stays on the starved node");
                processor.withhold(ms(100));
                sleep(ms(200)).await;
            }
        });
    }
}

#[test]
fn a_shop_seldom_moves_between_nodes_that_are_equally_starved() {
    let swaps_in_five_minutes = |seed| {
        trial(seed, setup(), async |clients| {
            let _tills = open_tills(&clients, 2048).await;
            let _starved = Vec::from_iter((0..HUB).map(|node| starve(&clients.cluster, node)));
            sleep(Duration::from_secs(300)).await;
            trace::counted("the standby has become the home")
        })
    };
    let swaps = Vec::from_iter((0..4).map(swaps_in_five_minutes));
    println!("swaps: {swaps:?}");
    assert!(swaps.iter().sum::<u64>() <= 8, "{swaps:?}");
}
