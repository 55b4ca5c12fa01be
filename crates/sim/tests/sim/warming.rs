//! How a node comes by the pages that its clients use.

use std::{ops::Range, rc::Rc, time::Duration};

use fencepost_core::{PAGE_BYTES, Proposal, VolumeName};
use fencepost_service::{At, Service};
use fencepost_sim::world::{ms, trace};
use fencepost_sim::{Clients, Setup, script};
use tokio::time::sleep;

use crate::stage::*;

const PAGES: Range<u32> = 0..100;

/// Reads pages one by one. Gives the time that the slowest took, and the calls to other nodes.
async fn read(
    clients: &Clients,
    node: usize,
    volume: &VolumeName,
    pages: Range<u32>,
) -> (Duration, u64) {
    let (node, calls) = (clients.cluster.node(node), trace::counted("network: call"));
    let mut slowest = Duration::ZERO;
    for page in pages {
        let (answer, took) = timed(clients.read(&node, volume, At::Head, &[page])).await;
        answer.unwrap().unwrap();
        slowest = slowest.max(took);
    }
    (slowest, trace::counted("network: call") - calls)
}

/// Gives a node that writes the shop and has its pages, and one that has none.
async fn warm_and_cold(clients: &Rc<Clients>) -> (usize, usize) {
    let (_, others) = open_shop(clients).await;
    let filling = whole_pages(clients, PAGES);
    clients.commit(&clients.cluster.node(others[0]), &filling).await.unwrap().unwrap();
    sleep(ms(12_000)).await;
    read(clients, others[0], &shop(), PAGES).await;
    sell(clients, others[0]).await;
    (others[0], others[1])
}

#[test]
fn a_cold_node_copies_pages_from_another_writer_in_a_few_calls() {
    script(three_nodes, async |clients| {
        let (_, cold) = warm_and_cold(&clients).await;
        let segments = Trap::hold(&clients.cluster, |request| request.key.starts_with(SEGMENTS));
        let (_, calls) = read(&clients, cold, &shop(), PAGES).await;
        assert_eq!((calls, segments.keys()), (4, Vec::new()));
        segments.release().await;
    });
}

#[test]
fn a_frozen_writer_delays_a_cold_node_only_briefly() {
    script(three_nodes, async |clients| {
        let (warm, cold) = warm_and_cold(&clients).await;
        clients.cluster.process(warm).pause();
        let (first, _) = read(&clients, cold, &shop(), 0..1).await;
        let (rest, _) = read(&clients, cold, &shop(), PAGES).await;
        assert!((ms(200)..ms(1000)).contains(&first) && rest < ms(200), "{first:?}, then {rest:?}");
        clients.cluster.process(warm).resume();
    });
}

#[test]
fn idle_volumes_make_room_for_warming_one_that_is_used() {
    // The pages of one volume fill 93% of the room for images, which is too little to shed any.
    let cache_bytes = PAGES.len() * (PAGE_BYTES + 48) * 6 / 5 * 100 / 93;
    let setup = || Setup::nodes(1).configured(move |_, config| config.cache_bytes = cache_bytes);
    script(setup, async |clients| {
        clients.cluster.start_all().await;
        let (node, next) = (clients.cluster.node(0), "next".parse::<VolumeName>().unwrap());
        let filling = whole_pages(&clients, PAGES);
        let smaller = Proposal { volume: next.clone(), ..whole_pages(&clients, 0..20) };
        for proposal in [filling, smaller] {
            clients.commit(&node, &proposal).await.unwrap().unwrap();
        }
        read(&clients, 0, &shop(), PAGES).await;
        sleep(ms(10_000)).await;
        let cached_pages = || node.engine.status().page_cache_bytes / (PAGE_BYTES + 48);
        read(&clients, 0, &next, 0..1).await;
        assert_eq!(cached_pages(), PAGES.len() + 1);
        sleep(ms(1500)).await;
        let after_making_room = cached_pages();
        read(&clients, 0, &next, 1..2).await;
        sleep(ms(500)).await;
        assert_eq!(cached_pages(), after_making_room + 19);
    });
}
