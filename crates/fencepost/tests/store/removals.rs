//! Someone deletes objects under running nodes.

use fencepost::{Client, Options as ClientOptions};
use fencepost_cluster::{Cluster, Options, StoreKind};

use crate::{BINARY, client, create, eventually, read};

async fn sales_stop_until_the_objects_are_back(store: StoreKind, removed: &str, cause: &str) {
    let cluster = Cluster::start(Options { store, ..Options::new(BINARY, 2) }).await.unwrap();
    let options =
        ClientOptions { timeout: std::time::Duration::from_secs(2), ..Default::default() };
    let till = Client::with_options(&cluster.urls().join(","), options).unwrap();
    let sell = async || till.transact("shop", async |sale| sale.patch(0, 0, b"sold")).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let get =
        async |node: &str, path: &str| http.get(format!("{node}{path}")).send().await.unwrap();
    let first = sell().await.unwrap().lsn;

    let (bucket, mut copies) = (client(&cluster, "operator"), Vec::new());
    for listed in
        bucket.list("").await.unwrap().into_iter().filter(|it| it.key.starts_with(removed))
    {
        copies.extend(read(&bucket, &listed.key).await.map(|bytes| (listed.key, bytes)));
    }
    bucket.delete(&Vec::from_iter(copies.iter().map(|(key, _)| key.clone()))).await.unwrap();
    for node in cluster.nodes() {
        let url = node.url();
        eventually("it is unready", async || get(&url, "/readyz").await.status() == 503).await;
        assert!(get(&url, "/v1/status").await.text().await.unwrap().contains(cause));
        assert!(node.process().log().contains(cause));
    }
    let status = cluster.command().args(["status", "--node", &cluster.node(0).url()]).output();
    let status = String::from_utf8(status.unwrap().stdout).unwrap();
    assert!(status.contains("Lane 0 has stopped") && status.contains(cause), "{status}");
    assert_eq!(sell().await.unwrap_err().code(), "damaged");

    for (key, bytes) in copies {
        create(&bucket, &key, &bytes).await.unwrap();
    }
    for url in cluster.urls() {
        eventually("it is ready", async || get(&url, "/readyz").await.status() == 200).await;
    }
    assert_eq!(sell().await.unwrap().lsn, first.next());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sales_stop_while_the_identity_or_a_manifest_is_missing() {
    let run = sales_stop_until_the_objects_are_back;
    let (manifest, identity) = ("lanes/00/manifest is damaged", "identity is damaged");
    tokio::join!(
        run(StoreKind::Memory, "lanes/00/manifest", manifest),
        run(StoreKind::Memory, "identity", identity),
        run(StoreKind::Minio, "identity", identity),
    );
}
