//! What a large cluster must not do to its sequencers and its store.

use fencepost_core::Lsn;
use fencepost_service::At;
use fencepost_sim::world::{Kind, ms};
use fencepost_sim::{Setup, script};
use tokio::time::sleep;

use crate::stage::*;

#[test]
fn only_a_small_cluster_reads_young_segments_through_the_sequencer() {
    for (nodes, is_relayed) in [(64, true), (65, false)] {
        script(
            || Setup::nodes(nodes),
            async move |clients| {
                let cluster = &clients.cluster;
                cluster.start_all().await;
                sell_many(&clients, 0, 2).await;
                sleep(ms(10_000)).await;
                let sequencer = sequencer(cluster).await;
                let reader = cluster.numbers().rfind(|node| *node != sequencer).unwrap();
                let own_reads = Trap::watch(cluster, move |request| {
                    request.node == reader && touches_a_segment(Kind::Get, request)
                });
                let read =
                    clients.read(&cluster.node(reader), &shop(), At::Lsn(Lsn(1)), &[0]).await;
                read.unwrap().unwrap();
                assert_eq!(own_reads.keys().is_empty(), is_relayed, "with {nodes} nodes");
            },
        );
    }
}

#[test]
fn nodes_that_lose_their_peers_together_do_not_storm_the_inbox() {
    const NODES: usize = 40;
    script(
        || Setup::nodes(NODES),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start_all().await;
            sell(&clients, 0).await;
            sleep(ms(3000)).await;
            let rings = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("/inbox/"));
            let all = Vec::from_iter(cluster.numbers());
            cluster.cut(&all, &all);
            rings.sprung().await;
            // The first few races have no pause.
            sleep(ms(1000)).await;
            let before = rings.keys().len();
            sleep(ms(1000)).await;
            let puts = rings.keys().len() - before;
            assert!((NODES..5 * NODES).contains(&puts), "{puts} puts in a second");
            sleep(ms(8000)).await;
            sell(&clients, NODES - 1).await;
        },
    );
}
