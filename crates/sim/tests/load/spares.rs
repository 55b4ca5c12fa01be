//! A client whose zone is lost, and with it all of its nodes but one.

use std::{rc::Rc, time::Duration};

use fencepost_bench::traffic::{Heat, Sale, Volume};
use fencepost_core::{Lsn, Proposal, Resize};
use fencepost_sim::world::{Fate, Request, ms};
use fencepost_sim::{Clients, Setup, Till, sale, trial};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

/// It runs the lane, and is not among the client's nodes.
const HUB: usize = 8;
const SURVIVOR: usize = 4;

async fn open(clients: &Clients, name: &str) -> Volume {
    let (name, pages) = (name.parse().unwrap(), 1024);
    let first = Proposal { resize: Resize::To(pages), ..sale(&name, Lsn(0)) };
    clients.commit(&clients.cluster.node(HUB), &first).await.unwrap().unwrap();
    Volume { name, heat: Heat::Ordinary, hot_set: None, pages, per_s: 0.0, writers: Vec::new() }
}

/// Starts a sale after each gap, for a minute. Gives the time of each that was saved.
async fn sell(till: &Rc<Till>, shop: &Volume, gap_ms: u64) -> Vec<Option<Duration>> {
    let sell = async |number| {
        sleep(ms(number * gap_ms)).await;
        let began = Instant::now();
        till.sell(&shop.name, &Sale::new(shop, number)).await.ok().map(|()| began.elapsed())
    };
    join_all((0..60_000 / gap_ms).map(sell)).await
}

/// The sales of one shop run out of time, as the bucket does not give its pages.
fn other_shops_sell_beside_a_stuck_one(gap_ms: u64) {
    let setup = Setup::nodes(HUB + 1).configured(|node, config| config.sequences = node == HUB);
    trial(0, setup, async move |clients| {
        clients.cluster.start_all().await;
        let (shop, stuck) = (open(&clients, "shop").await, open(&clients, "stuck").await);
        sleep(ms(15_000)).await;
        clients.cluster.restart_cold().await;
        let till = Till::new(clients.clone(), (0..HUB).collect());
        till.sell(&shop.name, &Sale::new(&shop, 0)).await.unwrap();
        (0..HUB).filter(|node| *node != SURVIVOR).for_each(|node| clients.paths.cut(node));
        till.sell(&shop.name, &Sale::new(&shop, 1)).await.unwrap();

        let folder = format!("shards/{}/", stuck.name.shard());
        let hangs =
            move |request: Request<'_>| request.key.starts_with(&folder).then_some(Fate::Lost);
        let fault = clients.cluster.store.intercept(hangs);
        let (sold, stuck) = futures::join!(sell(&till, &shop, gap_ms), sell(&till, &stuck, 9000));
        fault.cancel();
        assert!(stuck.iter().all(Option::is_none));
        let (failed, longest) = (sold.iter().filter(|it| it.is_none()).count(), sold.iter().max());
        assert_eq!(failed, 0, "of {}", sold.len());
        assert!(longest < Some(&Some(ms(2000))), "{longest:?}");
    });
}

#[test]
fn one_stuck_shop_does_not_drive_a_busy_client_from_its_last_node() {
    other_shops_sell_beside_a_stuck_one(50);
}

#[test]
fn nor_a_quiet_client() {
    other_shops_sell_beside_a_stuck_one(1700);
}
