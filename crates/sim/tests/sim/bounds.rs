//! What readers cannot take from a node, however many they are.

use fencepost_core::{Error, PageSet, VolumeName};
use fencepost_service::{At, Service};
use fencepost_sim::{script, world::ms};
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
