//! Backlogs of sales that all write one page, from tills that are some way from their nodes.

use std::{rc::Rc, time::Duration};

use fencepost_bench::traffic::{Heat, Sale, Volume};
use fencepost_core::{Lsn, Proposal, Resize};
use fencepost_sim::world::{dice, ms, now, trace};
use fencepost_sim::{Clients, Setup, Till, sale, trial};
use futures::future::join_all;
use tokio::time::sleep;

const NODES: usize = 3;

/// The audit replays each saved sale against the pages that it read.
fn with_shop<T: 'static>(
    seed: u64,
    story: impl AsyncFnOnce(Rc<Clients>, Volume) -> T + 'static,
) -> T {
    trial(seed, Setup::nodes(NODES), async move |clients| {
        clients.cluster.start_all().await;
        let (name, pages) = ("shop".parse().unwrap(), 256);
        let first = Proposal { resize: Resize::To(pages), ..sale(&name, Lsn(0)) };
        clients.commit(&clients.cluster.node(0), &first).await.unwrap().unwrap();
        clients.paths.delay.set(ms(5));
        let shop = Volume {
            name,
            heat: Heat::Contended,
            hot_set: None,
            pages,
            per_s: 0.0,
            writers: Vec::new(),
        };
        story(clients, shop).await
    })
}

/// Starts a sale after each gap, at these tills in turn. Gives how many were saved.
async fn sell(tills: &[Rc<Till>], shop: &Volume, sales: u32, gap: Duration) -> usize {
    let sell = async |(number, till): (u32, &Rc<Till>)| {
        sleep(gap * number).await;
        till.sell(&shop.name, &Sale::new(shop, number.into())).await
    };
    join_all((0..sales).zip(tills.iter().cycle()).map(sell)).await.iter().flatten().count()
}

#[test]
fn a_chained_page_works_off_its_backlog_twice_as_fast_as_round_trips_allow() {
    let per_s = with_shop(0, async |clients, shop| {
        let (till, began) = (Till::new(clients, vec![1]), now());
        assert_eq!(sell(&[till], &shop, 400, Duration::ZERO).await, 400);
        400.0 / (now() - began).as_secs_f64()
    });
    // A round trip takes 10 ms.
    assert!(per_s > 200.0, "{per_s:.0} sales a second");
}

#[test]
fn no_sale_rests_on_a_commit_that_was_lost_or_overtaken() {
    for seed in 0..6 {
        with_shop(seed, async move |clients, shop| {
            let routes = [vec![0], vec![0], vec![1, 2]];
            let tills = routes.map(|route| Till::new(clients.clone(), route));
            clients.paths.trouble.set(0.02);
            let faults = async {
                for _ in 0..2 {
                    sleep(dice::time(300..900)).await;
                    let node = dice::within(0..NODES);
                    if seed % 2 == 1 {
                        clients.cluster.kill(node);
                        clients.cluster.launch(node);
                    }
                }
            };
            let (saved, ()) = futures::join!(sell(&tills, &shop, 450, ms(4)), faults);
            let chained = trace::counted("till: builds on its chain");
            assert!(saved > 200 && chained > 100, "{saved} were saved, and {chained} chained");
        });
    }
}

/// The sales a second at which tills on all nodes work off a backlog, when a busy machine makes their
/// round trips 30 ms long.
fn rate_of_a_shared_backlog(heat: Heat) -> f64 {
    with_shop(0, async move |clients, shop| {
        clients.paths.delay.set(ms(15));
        let tills = Vec::from_iter((0..NODES).map(|node| Till::new(clients.clone(), vec![node])));
        let (began, shop) = (now(), Volume { heat, ..shop });
        sell(&tills, &shop, 1200, Duration::ZERO).await as f64 / (now() - began).as_secs_f64()
    })
}

#[test]
fn a_hot_shops_backlog_on_many_nodes_goes_at_thrice_its_usual_rate_despite_long_round_trips() {
    let per_s = [Heat::Hot, Heat::Contended].map(rate_of_a_shared_backlog);
    assert!(per_s.iter().all(|per_s| *per_s > 900.0), "{per_s:.0?} sales a second");
}
