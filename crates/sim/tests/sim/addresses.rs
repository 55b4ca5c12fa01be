//! Nodes whose advertised addresses are wrong.

use fencepost_sim::world::{ms, trace};
use fencepost_sim::{Setup, script};
use tokio::time::sleep;

use crate::stage::*;

const TWIN_WARNING: &str = "another node also advertises n0, so the two reach each other only \
                            through the bucket; give each node its own --advertise";

#[test]
fn nodes_with_one_address_are_told_so_and_leave_the_lane_where_it_is() {
    for (nodes, twins) in [(2, 2), (3, 2), (4, 4)] {
        let setup = move || {
            Setup::nodes(nodes).configured(move |node, config| {
                if node < twins {
                    config.address = "n0".into();
                }
            })
        };
        script(setup, async move |clients| {
            let cluster = &clients.cluster;
            for node in cluster.numbers() {
                cluster.start(node).await.unwrap();
                sleep(ms(5000)).await;
            }
            let settled = manifest(cluster).await.epoch;
            for node in cluster.numbers().cycle().take(5 * nodes) {
                sell(&clients, node).await;
                sleep(ms(1000)).await;
            }
            assert_eq!(manifest(cluster).await.epoch, settled, "{twins} of {nodes}");
            assert!(trace::counted(TWIN_WARNING) >= 2, "{twins} of {nodes}");

            // Whichever has the lane, the first node gets it back once it is alone.
            (1..nodes).for_each(|node| cluster.kill(node));
            sell(&clients, 0).await;
        });
    }
}

#[test]
fn a_node_that_restarts_is_not_taken_for_its_own_twin() {
    script(
        || Setup::nodes(1),
        async |clients| {
            open_shop(&clients).await;
            clients.cluster.kill(0);
            clients.cluster.start(0).await.unwrap();
            let (_, time) = timed(sell(&clients, 0)).await;
            assert!(time < ms(1500) && trace::counted(TWIN_WARNING) == 0, "{time:?}");
        },
    );
}

#[test]
fn lanes_spread_over_the_nodes_that_can_be_dialled() {
    let setup = || {
        Setup::nodes(8).configured(|node, config| {
            config.lanes_min = 4;
            if node >= 2 {
                config.address = format!("n{}", 100 + node);
            }
        })
    };
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start(0).await.unwrap();
        sell(&clients, 0).await;
        cluster.start_all().await;
        sleep(ms(30_000)).await;
        let lanes = cluster.lanes_seen_by(7);
        assert_eq!(lanes.len(), 4, "{lanes:?}");
        assert!(
            lanes.iter().all(|(_, lane)| lane.shards > 0 && lane.route == "direct"),
            "{lanes:?}"
        );
    });
}

#[test]
fn a_lane_goes_to_a_standby_that_can_be_dialled() {
    let setup = || {
        Setup::nodes(6).configured(|node, config| {
            if node >= 3 {
                config.address = format!("n{}", 100 + node);
            }
        })
    };
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start(0).await.unwrap();
        sell(&clients, 0).await;
        open_shop(&clients).await;
        cluster.kill(0);
        sell(&clients, 1).await;
        let heir = sequencer(cluster).await;
        assert!(heir < 3, "n{heir} cannot be dialled, and has the lane");
    });
}
