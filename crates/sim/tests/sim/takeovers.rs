//! A lane is taken quickly when that helps, and is left alone when it would not.

use fencepost_service::Service;
use fencepost_sim::world::{Kind, ms, now, trace};
use fencepost_sim::{Setup, script};
use tokio::time::sleep;

use crate::stage::*;

#[test]
fn a_deputy_stands_in_for_a_standby_that_fails_with_its_sequencer() {
    script(
        || Setup::nodes(40),
        async |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            sleep(ms(3000)).await;
            let (failed, epoch) =
                ([sequencer, standby(cluster, sequencer)], manifest(cluster).await.epoch);
            let rings = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("/inbox/"));
            failed.iter().for_each(|node| cluster.process(*node).pause());
            let seller = others.into_iter().find(|node| !failed.contains(node)).unwrap();
            let (_, pause) = timed(sell(&clients, seller)).await;
            assert!(pause < ms(2000), "{pause:?}");
            sleep(ms(3000)).await;
            assert_eq!(
                (manifest(cluster).await.epoch.number, rings.keys().len()),
                (epoch.number + 1, 0)
            );
            failed.iter().for_each(|node| cluster.process(*node).resume());
        },
    );
}

#[test]
fn a_late_dial_is_kept() {
    script(
        || Setup::nodes(2),
        async |clients| {
            let cluster = &clients.cluster;
            cluster.start(0).await.unwrap();
            sell(&clients, 0).await;
            let _no_detour = Trap::hold(cluster, |r| r.node == 1 && r.key.contains("/inbox/"));
            cluster.wires.cut(0, 1);
            cluster.launch(1);
            while trace::counted("network: dial") == 0 {
                sleep(ms(10)).await;
            }
            sleep(ms(1500)).await;
            cluster.wires.mend(0, 1);
            sell(&clients, 1).await;
            assert_eq!(trace::counted("network: dial"), 1);
        },
    );
}

#[test]
fn a_node_that_reaches_nobody_leaves_a_lane_alone_whose_log_grows() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, _)) = (&clients.cluster, open_shop(&clients).await);
        sleep(ms(2000)).await;
        let (lone, epoch) = (standby(cluster, sequencer), manifest(cluster).await.epoch);
        let rest = Vec::from_iter(cluster.numbers().filter(|node| *node != lone));
        let unread = Trap::hold(cluster, move |r| r.node == sequencer && r.key.contains("/inbox/"));
        let rings = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("/inbox/"));
        cluster.cut(&[lone], &rest);
        rings.sprung().await;
        let until = now() + ms(12_000);
        sell_until(&clients, sequencer, "the time is over", || now() > until).await;
        assert_eq!(manifest(cluster).await.epoch, epoch);
        cluster.mend(&[lone], &rest);
        unread.release().await;
    });
}

#[test]
fn each_takeover_makes_the_next_wait_longer_until_the_lane_has_been_calm() {
    script(
        || Setup::nodes(12),
        async |clients| {
            let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
            let mut pauses = Vec::new();
            for calm_ms in [3000, 3000, 3000, 3000, 31_000] {
                sleep(ms(calm_ms)).await;
                let old = sequencer(cluster).await;
                let seller = *others.iter().find(|node| **node != old).unwrap();
                cluster.process(old).pause();
                pauses.push(timed(sell(&clients, seller)).await.1);
                cluster.process(old).resume();
            }
            let [first, _, third, fourth, after_calm] = pauses[..] else { unreachable!() };
            assert!(first + ms(300) < third && third + ms(500) < fourth, "{pauses:?}");
            assert!(after_calm < first + ms(300), "{pauses:?}");
        },
    );
}

#[test]
fn lanes_stay_where_they_are_while_all_sequencers_are_slow_and_move_if_that_lasts() {
    script(
        || Setup::nodes(24).configured(|_, config| config.lanes_min = 4),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            sleep(ms(20_000)).await;
            let homes =
                |node| Vec::from_iter(cluster.lanes_seen_by(node).into_iter().map(|(at, _)| at));
            let (sequencers, takeovers) = (homes(0), trace::counted("took the lane"));
            assert_eq!(sequencers.len(), 4);
            sequencers.iter().for_each(|node| cluster.process(*node).pause());
            sleep(ms(2500)).await;
            sequencers.iter().for_each(|node| cluster.process(*node).resume());
            sleep(ms(20_000)).await;
            assert_eq!(trace::counted("took the lane"), takeovers);

            sequencers.iter().for_each(|node| cluster.process(*node).pause());
            sell(&clients, cluster.numbers().find(|node| !sequencers.contains(node)).unwrap())
                .await;
            sequencers.iter().for_each(|node| cluster.process(*node).resume());
        },
    );
}

#[test]
fn the_list_of_members_travels_only_when_it_has_changed() {
    const NODES: usize = 100;
    script(
        || Setup::nodes(NODES),
        async |clients| {
            let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
            let all_count = |members| {
                let mut nodes = cluster.numbers().filter_map(|node| cluster.serving(node));
                nodes.all(|node| node.engine.status().members.len() == members)
            };
            sleep(ms(15_000)).await;
            let bytes = trace::counted("network: byte");
            for _ in 0..5 {
                assert!(all_count(NODES));
                sleep(ms(1000)).await;
            }
            // A list has five bytes for each node.
            let each_a_second = (trace::counted("network: byte") - bytes) as usize / NODES / 5;
            assert!(each_a_second < 5 * NODES, "{each_a_second} bytes a second for each node");
            cluster.kill(others[0]);
            sleep(ms(5000)).await;
            assert!(all_count(NODES - 1));
        },
    );
}

#[test]
fn nodes_that_were_cut_off_from_everything_come_back_without_detours() {
    script(
        || Setup::nodes(20),
        async |clients| {
            let (cluster, (_, others)) = (&clients.cluster, open_shop(&clients).await);
            sleep(ms(3000)).await;
            let (lost, all) = (others[..6].to_vec(), Vec::from_iter(cluster.numbers()));
            let no_store = Trap::hold(cluster, {
                let lost = lost.clone();
                move |r| lost.contains(&r.node)
            });
            cluster.cut(&lost, &all);
            sleep(ms(12_000)).await;
            let rings = Trap::watch(cluster, |r| r.kind == Kind::Put && r.key.contains("/inbox/"));
            // A real dial waits for TCP's next try, so the store is heard first.
            no_store.release().await;
            cluster.mend(&lost, &all);
            sleep(ms(3000)).await;
            assert_eq!(rings.keys(), [""; 0]);
            sell(&clients, lost[0]).await;
        },
    );
}

#[test]
fn a_mailbox_is_not_polled_once_its_node_has_a_direct_link_again() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        cluster.cut(&others[..1], &[sequencer, others[1]]);
        sell(&clients, others[0]).await;
        cluster.mend(&others[..1], &[sequencer, others[1]]);
        sleep(ms(2000)).await;
        let polls = Trap::watch(cluster, |request| request.key.contains("/mail/"));
        sleep(ms(2000)).await;
        assert_eq!(polls.keys(), [""; 0]);
    });
}

#[test]
fn a_sequencer_that_is_cut_off_and_deposed_soon_sells_through_the_bucket() {
    script(
        || Setup::nodes(4),
        async |clients| {
            let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
            sleep(ms(3000)).await;
            cluster.cut(&[sequencer], &others);
            for _ in 0..30 {
                let (_, took) = timed(sell(&clients, sequencer)).await;
                assert!(took < ms(2000), "{took:?}");
            }
            assert_eq!(cluster.lanes_seen_by(sequencer)[0].1.route, "inbox");
        },
    );
}
