//! Large commits, whose writes lie apart from the log.

use fencepost_core::{Error, Lsn, Proposal};
use fencepost_service::{At, Follow, Service};
use fencepost_sim::world::{Kind, ms};
use fencepost_sim::{Setup, compact_briskly, script};
use futures::future::join_all;
use tokio::time::sleep;

use crate::stage::*;

#[test]
fn a_large_commit_is_settled_when_its_sequencer_dies() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let (large, node) = (whole_pages(&clients, 0..260), cluster.node(others[0]));
        let slot = Trap::freeze(cluster, old, puts_commits);
        let die = async {
            slot.sprung().await;
            cluster.kill(old);
        };
        let (answer, ()) = futures::join!(clients.commit(&node, &large), die);
        assert_eq!(answer, Some(Ok(large.base.lsn.next())));
    });
}

#[test]
fn an_upload_that_has_expired_is_not_damage() {
    let setup = || {
        Setup::nodes(1).configured(|_, config| {
            compact_briskly(config);
            (config.tuning.retention_gap, config.cache_bytes) = (ms(500), 0);
        })
    };
    script(setup, async |clients| {
        let (cluster, volume) = (&clients.cluster, shop());
        open_shop(&clients).await;
        let (node, before) = (cluster.node(0), clients.acknowledged(&volume));
        let uploads = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("upload"));
        for _ in 0..2 {
            clients.commit(&node, &whole_pages(&clients, 0..260)).await.unwrap().unwrap();
        }
        let commit = node.wait(node.engine.commits(&volume, before, 1)).await.unwrap().unwrap();

        clients.retains.set(true);
        assert!(clients.consume(Some(&node), &[shop()]).await);
        fencepost_consumers::set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        sleep(ms(10_000)).await;
        assert!(cluster.store.read(&uploads.sprung().await).is_none());

        cluster.disk(0).wipe();
        let bulk = commit[0].changes.bulk().unwrap();
        let read = node.engine.bulk_writes(&volume, before.next(), bulk, &bulk.pages);
        let read = node.wait(read).await.unwrap().map(|writes| writes.len());
        assert!(matches!(read, Err(Error::Expired { .. })), "{read:?}");
    });
}

#[test]
fn a_feed_gets_no_first_commit_from_a_window_whose_upload_has_expired() {
    let setup = || {
        Setup::nodes(1).configured(|_, config| {
            compact_briskly(config);
            config.tuning.retention_gap = ms(500);
        })
    };
    script(setup, async |clients| {
        let (cluster, volume) = (&clients.cluster, shop());
        cluster.start_all().await;
        let node = cluster.node(0);
        let from_0 = Follow {
            cursors: vec![(volume.clone(), Some(Lsn::EMPTY.into()))],
            ..Follow::default()
        };
        let _keeps_the_window = node.wait(node.engine.follow(from_0.clone())).await.unwrap();
        sell(&clients, 0).await;
        for _ in 0..2 {
            clients.commit(&node, &whole_pages(&clients, 0..260)).await.unwrap().unwrap();
        }
        let start = async || node.wait(node.engine.follow(from_0.clone())).await.unwrap().err();
        assert_eq!(start().await, None);

        clients.retains.set(true);
        assert!(clients.consume(Some(&node), &[shop()]).await);
        fencepost_consumers::set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        sleep(ms(10_000)).await;
        let refusal = start().await;
        assert!(matches!(refusal, Some(Error::Expired { .. })), "{refusal:?}");
    });
}

#[test]
fn a_feed_of_rows_gets_no_first_commit_from_a_window_whose_states_have_expired() {
    let setup = || {
        Setup::nodes(1).configured(|_, config| {
            compact_briskly(config);
            config.tuning.retention_gap = ms(500);
        })
    };
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        let node = cluster.node(0);
        let cursors = vec![(shop(), Some(Lsn::EMPTY.into()))];
        let from_0 = Follow { cursors, in_portions: true, ..Follow::default() };
        let _keeps_the_window = node.wait(node.engine.follow(from_0.clone())).await.unwrap();
        for _ in 0..3 {
            clients.commit(&node, &whole_pages(&clients, 0..20)).await.unwrap().unwrap();
        }
        clients.retains.set(true);
        assert!(clients.consume(Some(&node), &[shop()]).await);
        fencepost_consumers::set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        sleep(ms(10_000)).await;
        let refusal = node.wait(node.engine.follow(from_0)).await.unwrap().err();
        assert!(matches!(refusal, Some(Error::Expired { .. })), "{refusal:?}");
    });
}

#[test]
fn many_commits_of_whole_pages_are_read_cold_in_few_round_trips() {
    script(
        || brisk(1),
        async |clients| {
            let (cluster, volume) = (&clients.cluster, shop());
            open_shop(&clients).await;
            for page in 0..200 {
                clients.commit(&cluster.node(0), &whole_pages(&clients, page..page + 1)).await;
            }
            sleep(ms(5000)).await;
            cluster.restart_cold().await;
            let node = cluster.node(0);
            clients.head(&node, &volume, At::Head).await;
            let (read, took) =
                timed(node.wait(node.engine.commits(&volume, Lsn::EMPTY, 200))).await;
            assert_eq!(read.unwrap().unwrap().len(), 200);
            assert!(took < ms(2000), "{took:?}");
        },
    );
}

#[test]
fn a_large_commit_that_is_sent_twice_keeps_one_upload() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let uploads = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("upload"));
        let large = whole_pages(&clients, 0..260);
        for node in others {
            let answer = clients.commit(&cluster.node(node), &large).await;
            assert_eq!(answer, Some(Ok(large.base.lsn.next())));
        }
        sleep(ms(15_000)).await;
        let (mut stored, mut uploads) = (cluster.store.keys(SEGMENTS), uploads.keys());
        stored.retain(|key| key.contains("upload"));
        uploads.dedup();
        assert_eq!((uploads.len(), &stored[..]), (2, &uploads[..1]));
        verify(cluster).await;
    });
}

#[test]
fn an_upload_waits_for_room_in_a_full_lane() {
    script(three_nodes, async |clients| {
        let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
        let (node, slots) = (cluster.node(others[0]), Trap::hold(cluster, puts_commits));
        let filling = whole_pages(&clients, 0..240);
        let fill = |number| {
            let volume = format!("filling-{number}").parse().unwrap();
            node.wait(node.engine.commit(Proposal {
                volume,
                base: Lsn::EMPTY.into(),
                ..filling.clone()
            }))
        };
        let large = whole_pages(&clients, 0..260);
        let make_room = async {
            sleep(ms(600)).await;
            slots.release().await;
        };
        let (filled, answer, ()) =
            futures::join!(join_all((0..110).map(fill)), clients.commit(&node, &large), make_room);
        assert!(matches!(filled.last(), Some(Some(Err(Error::Overloaded(_))))));
        assert_eq!(answer, Some(Ok(large.base.lsn.next())));
    });
}
