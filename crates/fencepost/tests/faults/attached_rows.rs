//! Rows that travel with their commits pass relays, and outlast the nodes that carry them.

use std::sync::Arc;

use fencepost_client::{Client, Event, Follow};
use fencepost_cluster::{Cluster, Disk, Latency, Options};
use fencepost_core::Lsn;
use fencepost_service::Status;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::relays::{logging_relays, served};
use crate::waiting::{POLL_GAP, eventually, patiently};

const TILLS: usize = 4;
/// The shop is large enough to have a home.
const SHOP: &str = "BEGIN; CREATE TABLE sales(item); CREATE INDEX by_item ON sales(item);
    CREATE TABLE tills(id PRIMARY KEY, last) WITHOUT ROWID; CREATE TABLE closed(at);
    INSERT INTO sales VALUES (zeroblob(1000000)); COMMIT";

struct Nodes {
    urls: Vec<String>,
    http: reqwest::Client,
}

impl Nodes {
    /// Gives the address of the node that ran it, if it has succeeded.
    async fn run(&self, node: usize, sql: &str) -> Option<String> {
        let body = json!({"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]});
        let url = format!("{}/v1/volumes/shop/sql/v3/pipeline", self.urls[node]);
        let answer = self.http.post(url).json(&body).send().await.ok()?;
        let home = answer.headers().get("fencepost-home")?.to_str().ok()?.to_owned();
        (answer.json::<Value>().await.ok()?["results"][0]["type"] == "ok").then_some(home)
    }

    async fn run_until_done(&self, node: usize, sql: &str) -> String {
        loop {
            match self.run(node, sql).await {
                Some(home) => return home,
                None => sleep(POLL_GAP).await,
            }
        }
    }

    async fn sell(self: Arc<Self>, till: usize) {
        for sale in 0.. {
            let sql = format!(
                "BEGIN IMMEDIATE; INSERT INTO sales VALUES ('{sale} at {till}');
                REPLACE INTO tills VALUES ({till}, {sale}); COMMIT"
            );
            self.run_until_done(till, &sql).await;
        }
    }

    async fn get(&self, node: usize, path: &str) -> reqwest::Response {
        self.http.get(format!("{}{path}", self.urls[node])).send().await.unwrap()
    }

    /// How many commits have come to this node's feeds with their rows.
    async fn attached(&self, node: usize) -> usize {
        let metrics = self.get(node, "/metrics").await.text().await.unwrap();
        let name = r#"fencepost_row_commits_total{source="attached"} "#;
        metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
    }

    async fn all_get_attached_rows(&self) {
        let gets_them = async |node| {
            let before = self.attached(node).await;
            eventually("rows come attached", async || self.attached(node).await > before + 30)
                .await;
        };
        join_all((0..self.urls.len()).map(gets_them)).await;
    }

    /// All events until the shop closes, through one node alone.
    async fn events(self: Arc<Self>, node: usize, follow: Follow) -> Vec<Event> {
        let client = Client::new(&self.urls[node]).unwrap();
        let (mut feed, mut events) = (client.follow(follow).await.unwrap(), Vec::new());
        let closes = |event: &Event| event.rows.rows.iter().any(|row| &*row.table == "closed");
        while !events.last().is_some_and(closes) {
            events.push(feed.next().await.unwrap().unwrap());
        }
        events
    }
}

fn node_at(cluster: &Cluster, address: &str) -> usize {
    let mut nodes = cluster.nodes().iter();
    nodes.position(|node| address.ends_with(&node.advertised().to_string())).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attached_rows_are_those_of_the_pages_whichever_node_is_killed() {
    let options = Options { latency: Latency::even(5, 20), ..logging_relays() };
    let mut cluster = Cluster::start(options).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let nodes = Arc::new(Nodes { urls: cluster.urls(), http });
    nodes.run(0, SHOP).await.unwrap();
    let (all, rows) = (0..nodes.urls.len(), Follow::new().volume("shop", Some(Lsn(1))).rows());
    let feeds = JoinSet::from_iter(all.clone().map(|it| nodes.clone().events(it, rows.clone())));
    let mut tills = JoinSet::from_iter((0..TILLS).map(|till| nodes.clone().sell(till)));

    for role in ["relay", "home", "sequencer"] {
        let victim = match role {
            "relay" => {
                let served = |node: &usize| served(&cluster, *node);
                eventually("relays form", async || all.clone().any(|it| served(&it) > 0)).await;
                nodes.all_get_attached_rows().await;
                all.clone().max_by_key(served).unwrap()
            }
            "home" => {
                node_at(&cluster, &patiently("it runs", nodes.run_until_done(1, "SELECT 1")).await)
            }
            _ => {
                let status: Status = nodes.get(0, "/v1/status").await.json().await.unwrap();
                node_at(&cluster, &status.lanes[0].sequencer)
            }
        };
        cluster.kill(victim);
        cluster.restart(victim, Disk::Empty).await.unwrap();
        nodes.all_get_attached_rows().await;
    }
    tills.shutdown().await;
    patiently("it closes", nodes.run_until_done(0, "INSERT INTO closed VALUES (1)")).await;
    let live = patiently("all feeds end", feeds.join_all()).await;

    // The bucket has no rows, so these come from the pages.
    cluster.kill_all();
    cluster.restart(0, Disk::Empty).await.unwrap();
    let decoded = patiently("a late feed ends", nodes.clone().events(0, rows)).await;
    assert_eq!(nodes.attached(0).await, 0);
    assert!(live.iter().all(|events| *events == decoded));
}
