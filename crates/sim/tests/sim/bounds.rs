//! What a node's queues and caches hold, however much is asked of them.

use fencepost_core::{Error, Fork, Lsn, PageSet, Proposal, VolumeName};
use fencepost_service::{At, Service};
use fencepost_sim::{Setup, sale, script, world::ms, world::trace};
use futures::future::{join, join_all, try_join_all};
use tokio::time::sleep;

use crate::stage::*;

#[test]
fn reads_of_volumes_that_do_not_exist_leave_few_replicas() {
    script(three_nodes, async |clients| {
        let engine = clients.cluster.node(open_shop(&clients).await.1[0]).engine;
        for round in 0..20 {
            let name = |number| format!("none-{round}-{number}").parse().unwrap();
            let names: Vec<VolumeName> = (0..1000).map(name).collect();
            let reads = join_all(names.iter().map(|name| engine.read(name, At::Head, &[0]))).await;
            assert!(reads.iter().all(|read| matches!(read, Err(Error::NoSuchVolume { .. }))));
            assert!(engine.status().volumes_followed < 6000);
        }
    });
}

#[test]
fn a_grant_with_all_that_may_be_queued_arrives() {
    script(three_nodes, async |clients| {
        let (sequencer, others) = open_shop(&clients).await;
        let [hub, edge] = [sequencer, others[0]].map(|node| clients.cluster.node(node).engine);
        let shop: VolumeName = "large".parse().unwrap();
        hub.commit(sale(&shop, Lsn::EMPTY)).await.unwrap();
        let holder = hub.begin(&shop, Some(ms(2000)), &[]).await.unwrap();
        let large = |number: u32| {
            let changes = whole_pages(&clients, number * 200..(number + 1) * 200).changes;
            blind(Proposal { changes, ..sale(&shop, Lsn(1)) })
        };
        let commits = try_join_all((1..100).map(|number| hub.commit(large(number))));
        let turn = async {
            sleep(ms(300)).await;
            let release = async {
                sleep(ms(300)).await;
                drop(holder);
            };
            join(timed(edge.begin(&shop, Some(ms(100)), &[])), release).await.0
        };
        let links = trace::counted("linked");
        let (commits, (turn, took)) = join(commits, turn).await;
        assert_eq!(trace::counted("linked"), links, "a link broke");
        assert!(commits.is_ok() && turn.is_ok());
        assert!(took < ms(500), "{took:?}");
    });
}

#[test]
fn readers_that_queue_for_turns_do_not_shut_writers_out() {
    script(three_nodes, async |clients| {
        let edge = open_shop(&clients).await.1[0];
        let (engine, shop) = (clients.cluster.node(edge).engine, shop());
        let readers = try_join_all((0..400).map(|_| engine.begin(&shop, None, &[]))).await.unwrap();
        sell(&clients, edge).await;
        let _holder = engine.begin(&shop, Some(ms(3000)), &[]).await.unwrap();
        let confirms =
            readers.into_iter().map(|reader| reader.confirm(PageSet::all(), Some(ms(10))));
        let writer = async {
            sleep(ms(1000)).await;
            engine.begin(&shop, None, &[]).await.map(drop)
        };
        let (confirms, writer) = join(join_all(confirms), writer).await;
        assert_eq!(writer, Ok(()));
        assert!(confirms.iter().any(Result::is_ok));
    });
}

#[test]
fn a_hub_without_room_for_more_volumes_refuses_new_ones_and_serves_all_that_exist() {
    let small = || {
        Setup::nodes(1).configured(|_, config| {
            (config.tuning.lanes_own_bytes, config.cache_bytes) = (0, 1 << 20);
        })
    };
    script(small, async |clients| {
        clients.cluster.start_all().await;
        let name = |number: usize| format!("shop-{number}").parse::<VolumeName>().unwrap();
        let sell = async |number, base| {
            clients.cluster.node(0).engine.commit(sale(&name(number), base)).await
        };
        let mut made = 0;
        let refusal = loop {
            match sell(made, Lsn::EMPTY).await {
                Ok(_) => made += 1,
                Err(refusal) => break refusal,
            }
            assert!(made < 3000, "it refuses none");
        };
        assert!(matches!(&refusal, Error::Overloaded(why) if why.contains("more volumes")));
        assert!(made > 100, "{made}");
        assert_eq!(sell(0, Lsn(1)).await, Ok(Lsn(2)));
        let fence = Fork::fence(&name(made), Lsn::EMPTY);
        assert_eq!(clients.cluster.node(0).engine.commit(fence).await, Ok(Lsn(1)));

        clients.cluster.restart_cold().await;
        for number in 1..made {
            assert_eq!(sell(number, Lsn(1)).await, Ok(Lsn(2)));
        }
    });
}
