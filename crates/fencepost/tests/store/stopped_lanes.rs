//! What a load balancer and an operator see when some lanes have stopped.

use fencepost::Client;
use fencepost_cluster::{Cluster, Options};
use futures::future::join_all;
use serde_json::Value;

use crate::{BINARY, client, eventually};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_stay_ready_until_their_last_lane_stops() {
    let options = Options { node_args: vec!["--min-lanes=2".into()], ..Options::new(BINARY, 2) };
    let cluster = Cluster::start(options).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = async |url: &str, path: &str| http.get(format!("{url}{path}")).send().await.unwrap();
    let text = async |url: &str, path: &str| get(url, path).await.text().await.unwrap();
    for url in cluster.urls() {
        eventually("the lanes have shared the shards", async || {
            let status: Value = serde_json::from_str(&text(&url, "/v1/status").await).unwrap();
            let shards = [0, 1].map(|lane| status["lanes"][lane]["shards"].as_u64().unwrap_or(0));
            shards[1] > 0 && shards[0] + shards[1] == 64
        })
        .await;
    }
    let bucket = client(&cluster, "operator");
    bucket.delete(&["lanes/01/manifest".into()]).await.unwrap();
    for url in cluster.urls() {
        let stopped = |lane, value| format!("fencepost_lane_stopped{{lane=\"{lane}\"}} {value}");
        eventually("it stops", async || text(&url, "/metrics").await.contains(&stopped(1, 1)))
            .await;
        assert!(text(&url, "/metrics").await.contains(&stopped(0, 0)));
        assert_eq!(get(&url, "/readyz").await.status(), 200);
        let till = &Client::new(&url).unwrap();
        let sales = join_all((0..16).map(async |shop| {
            let shop = format!("shop-{shop}");
            till.transact(&shop, async |sale| sale.patch(0, 0, b"sold")).await.map_err(|e| e.code())
        }));
        let outcomes = Vec::from_iter(sales.await.into_iter().map(Result::err));
        assert!(outcomes.contains(&None) && outcomes.contains(&Some("damaged")), "{outcomes:?}");
    }
    bucket.delete(&["lanes/00/manifest".into()]).await.unwrap();
    for url in cluster.urls() {
        eventually("it is unready", async || get(&url, "/readyz").await.status() == 503).await;
    }
}
