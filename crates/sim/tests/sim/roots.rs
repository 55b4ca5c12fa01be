//! The identity, a manifest or the whole prefix goes while nodes sell.

use bytes::Bytes;
use fencepost_bucket::{Identity, envelope::Stored};
use fencepost_core::{Error, Lane};
use fencepost_log::Manifest;
use fencepost_service::Service;
use fencepost_sim::world::ms;
use fencepost_sim::{Clients, Cluster, script};
use tokio::time::{Instant, sleep};

use crate::stage::*;

/// Removes the objects whose keys start with `prefix`, and gives them.
fn remove(cluster: &Cluster, prefix: &str) -> Vec<(String, Option<Bytes>)> {
    let take = |key: String| {
        let bytes = cluster.store.read(&key);
        cluster.store.tamper(&key, None);
        (key, bytes)
    };
    cluster.store.keys(prefix).into_iter().map(take).collect()
}

/// Sells through every node for 20 s. None may succeed after the first 1.5, and each must name `cause`.
async fn assert_sales_stop(clients: &Clients, cause: &str) {
    let (cluster, began) = (&clients.cluster, Instant::now());
    clients.expects_damage.set(true);
    while began.elapsed() < ms(20_000) {
        for node in cluster.numbers() {
            let sold = clients.sell(&cluster.node(node), &shop()).await.expect("the node answers");
            assert!(
                sold.is_err() || began.elapsed() < ms(1500),
                "sold after {:?}",
                began.elapsed()
            );
            sleep(ms(20)).await;
        }
    }
    for node in cluster.numbers().map(|node| cluster.node(node)) {
        let sold = clients.sell(&node, &shop()).await.expect("the node answers");
        assert!(matches!(&sold, Err(Error::Damaged { object, .. }) if object == cause), "{sold:?}");
        let damage = node.engine.status().lanes.remove(0).damage;
        assert!(damage.as_ref().is_some_and(|damage| damage.contains(cause)), "{damage:?}");
    }
    clients.expects_damage.set(false);
}

#[test]
fn sales_stop_when_a_root_goes_and_go_on_when_it_is_back() {
    let manifest: &str = Manifest::key(Lane::FIRST).leak();
    for (prefix, cause) in [(manifest, manifest), ("identity", "identity"), ("", "identity")] {
        script(three_nodes, async move |clients| {
            let (cluster, _) = (&clients.cluster, open_shop(&clients).await);
            let removed = remove(cluster, prefix);
            assert_sales_stop(&clients, cause).await;
            for (key, bytes) in removed {
                cluster.store.tamper(&key, bytes);
            }
            sleep(ms(10_000)).await;
            for node in cluster.numbers() {
                sell(&clients, node).await;
                assert_eq!(cluster.node(node).engine.status().lanes[0].damage, None);
            }
        });
    }
}

#[test]
fn sales_stop_when_another_cluster_takes_the_place_of_the_identity() {
    script(three_nodes, async |clients| {
        let (cluster, _) = (&clients.cluster, open_shop(&clients).await);
        let own = Identity::load(&cluster.operator()).await.unwrap().unwrap();
        let other = Identity { id: !own.id, ..own.clone() };
        cluster.store.tamper(Identity::KEY, Some(other.seal()));
        assert_sales_stop(&clients, Identity::KEY).await;
        cluster.store.tamper(Identity::KEY, Some(own.seal()));
        sleep(ms(10_000)).await;
    });
}

#[test]
fn roots_that_only_hang_stop_no_sale() {
    script(three_nodes, async |clients| {
        let (cluster, (first, _)) = (&clients.cluster, open_shop(&clients).await);
        let trap =
            Trap::hold(cluster, |it| it.key == Identity::KEY || it.key.ends_with("manifest"));
        let began = Instant::now();
        while began.elapsed() < ms(15_000) {
            sell(&clients, first).await;
        }
        assert!(trap.keys().iter().any(|key| key == Identity::KEY));
        assert_eq!(cluster.node(first).engine.status().takeovers, 1);
        trap.release().await;
    });
}
