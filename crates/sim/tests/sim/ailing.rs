//! Segments cannot be read or written, while the log can.

use fencepost_core::{Lsn, VolumeName};
use fencepost_service::Service;
use fencepost_sim::world::{Fate, Kind, ms};
use fencepost_sim::{sale, script, trial};
use tokio::time::sleep;

use crate::stage::*;

#[test]
fn a_shard_that_hangs_keeps_only_its_own_volumes_away_after_a_takeover() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        sleep(ms(15_000)).await;
        let folder = format!("{SEGMENTS}{}/", shop().shard());
        let trap = Trap::hold(cluster, move |request| request.key.starts_with(&folder));
        let in_the_log = sell(&clients, others[0]).await;
        cluster.kill(old);
        sleep(ms(12_000)).await;

        let (node, ledger) = (cluster.node(others[0]), "ledger".parse::<VolumeName>().unwrap());
        for base in 0..30 {
            node.wait(node.engine.commit(sale(&ledger, Lsn(base)))).await.unwrap().unwrap();
            sleep(ms(1000)).await;
        }
        let refusal = clients.sell(&node, &shop()).await.unwrap().unwrap_err();
        assert!(refusal.is_transient(), "{refusal}");
        trap.release().await;
        sleep(ms(10_000)).await;
        assert_eq!(sell(&clients, others[0]).await, in_the_log.next());
        sleep(ms(15_000)).await;
        verify(cluster).await;
    });
}

#[test]
fn a_lane_leaves_a_node_that_cannot_write_segments_before_it_must_refuse_commits() {
    trial(0, three_nodes(), async |clients| {
        let (cluster, (sick, others)) = (&clients.cluster, open_shop(&clients).await);
        let _trap = Trap::new(
            cluster,
            move |request| request.node == sick && touches_a_segment(Kind::Put, request),
            |_, _| Some(Fate::Refused),
        );
        let node = cluster.node(others[0]);
        for _ in 0..40 {
            clients.commit(&node, &whole_pages(&clients, 0..240)).await.unwrap().unwrap();
        }
        sleep(ms(40_000)).await;
        assert_ne!(sequencer(cluster).await, sick);
        assert!(cluster.store.keys(SEGMENTS).iter().any(|key| key.ends_with(".young")));
        sell(&clients, sick).await;
    });
}

#[test]
fn a_shard_that_hangs_keeps_only_its_own_volumes_away_after_a_start_of_all_nodes() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        let folder = format!("{SEGMENTS}{}/", shop().shard());
        let trap = Trap::hold(cluster, move |request| request.key.starts_with(&folder));
        cluster.restart_cold().await;
        sleep(ms(30_000)).await;
        let (node, ledger) = (cluster.node(0), "ledger".parse::<VolumeName>().unwrap());
        let sold = node.wait(node.engine.commit(sale(&ledger, Lsn(0)))).await.unwrap();
        assert!(sold.is_ok(), "the whole lane is away");
        trap.release().await;
        sleep(ms(15_000)).await;
        sell(&clients, 0).await;
        verify(cluster).await;
    });
}

#[test]
fn a_node_that_waits_for_a_shards_heads_is_not_deposed_by_others_that_have_just_started() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        sleep(ms(15_000)).await;
        let trap = Trap::hold(cluster, |request| touches_a_segment(Kind::Get, request));
        let before = manifest(cluster).await.epoch.number;
        cluster.restart_cold().await;
        sleep(ms(30_000)).await;
        assert_eq!(manifest(cluster).await.epoch.number, before + 1);
        let (node, ledger) = (cluster.node(0), "ledger".parse::<VolumeName>().unwrap());
        node.wait(node.engine.commit(sale(&ledger, Lsn(0)))).await.unwrap().unwrap();
        trap.release().await;
        sleep(ms(10_000)).await;
    });
}

#[test]
fn a_manifest_that_hangs_keeps_only_its_own_lane_away_after_a_start_of_all_nodes() {
    script(three_nodes, async |clients| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        set_min_lanes(cluster, 2).await;
        sleep(ms(15_000)).await;
        let (shard, ..) = manifest(cluster).await.held().next().unwrap();
        let mut names = (0..).map(|n| format!("ledger-{n}").parse::<VolumeName>().unwrap());
        let ledger = names.find(|name| name.shard() == shard).unwrap();
        let trap = Trap::hold(cluster, |request| request.key == "lanes/01/manifest");
        cluster.restart_cold().await;
        sleep(ms(30_000)).await;
        let node = cluster.node(0);
        let sold = node.wait(node.engine.commit(sale(&ledger, Lsn(0)))).await.unwrap();
        assert!(sold.is_ok(), "the first lane is away");
        trap.release().await;
        sleep(ms(10_000)).await;
        node.wait(node.engine.list("", "", 10)).await.unwrap().unwrap();
        verify(cluster).await;
    });
}
