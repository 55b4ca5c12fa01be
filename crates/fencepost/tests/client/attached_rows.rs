//! Rows that come with their commits, which a connection's table of cursors sends on as they are.

use fencepost::{Event, Feed, Follow, Lsn};
use fencepost_cluster::StoreKind;
use serde_json::{Value, json};

use crate::{client, next, start};

const TILLS: usize = 6;
const SALES_EACH: usize = 50;

async fn events(mut feed: Feed) -> Vec<Event> {
    let mut events = Vec::new();
    while events.len() <= TILLS * SALES_EACH {
        events.push(next(&mut feed).await);
    }
    events
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_shops_attached_rows_are_those_of_its_pages() {
    let cluster = start(StoreKind::Memory, 3).await;
    let (urls, http) = (cluster.urls(), reqwest::Client::builder().no_proxy().build().unwrap());
    let run = async |sql: String| {
        let body = json!({"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]});
        let sent = http.post(format!("{}/v1/volumes/shop/sql/v3/pipeline", urls[1])).json(&body);
        let answer: Value = sent.send().await.unwrap().json().await.unwrap();
        assert_eq!(answer["results"][0]["type"], "ok", "{answer}");
    };
    run("CREATE TABLE sales(item UNIQUE); CREATE TABLE tills(id PRIMARY KEY, last) WITHOUT ROWID"
        .into())
    .await;
    let (client, all) = (client(&cluster, 2), Follow::new().volume("shop", Some(Lsn(1))).rows());
    // No attachment has SQLite's own tables, so this feed decodes every commit.
    let named = all.clone().table("sales").table("tills").table("sqlite_sequence");
    let (all, named) = (client.follow(all).await.unwrap(), client.follow(named).await.unwrap());
    let sell = async |till| {
        for sale in 0..SALES_EACH {
            run(format!("INSERT INTO sales(item) VALUES ('{sale} at {till}'); REPLACE INTO tills VALUES ({till}, {sale})")).await;
            if (till, sale) == (0, SALES_EACH - 10) {
                run("ALTER TABLE sales ADD price DEFAULT 2.5".into()).await;
            }
        }
    };
    let sales = futures::future::join_all((0..TILLS).map(sell));
    let (attached, decoded, _) = tokio::join!(events(all), events(named), sales);
    assert!(attached == decoded);
    assert_eq!(attached.iter().flat_map(|it| &it.rows.rows).count(), 2 * TILLS * SALES_EACH);

    let metrics =
        http.get(format!("{}/metrics", urls[2])).send().await.unwrap().text().await.unwrap();
    let name = r#"fencepost_row_commits_total{source="attached"} "#;
    let count: usize =
        metrics.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse().unwrap();
    assert!(count > attached.len() / 4, "only {count} commits came with their rows");
}
