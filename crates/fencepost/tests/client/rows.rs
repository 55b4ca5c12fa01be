//! Rows in the feed.

use std::time::Duration;

use fencepost::{Client, ErrorKind, Event, Feed, Follow, Lsn, Origin, PAGE_BYTES, Value};
use fencepost_cluster::StoreKind;

use crate::{bump, client, next, patiently, start};

/// Imports a database whose table has the ids from 1 to `count`, with about 1 KiB for each.
async fn import(client: &Client, volume: &str, count: i64) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let fill = format!(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, x);
         WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {count})
         INSERT INTO t SELECT n, printf('%1000d', n) FROM r"
    );
    rusqlite::Connection::open(file.path()).unwrap().execute_batch(&fill).unwrap();
    let content = std::fs::read(file.path()).unwrap();
    client.import(volume, (content.len() / PAGE_BYTES) as u32, &content[..]).await.unwrap();
}

/// Reads the rest of a commit, and gives the ids of all its rows.
async fn ids(feed: &mut Feed, first: Event) -> Vec<i64> {
    let mut parts = vec![first];
    while parts.last().unwrap().more {
        parts.push(next(feed).await);
    }
    let rows = parts.iter().flat_map(|part| &part.rows.rows);
    rows.filter_map(|row| row.key.get("id").and_then(Value::as_integer)).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_row_of_a_large_commit_comes_once_though_its_node_dies() {
    let cluster = start(StoreKind::Memory, 2).await;
    let client = client(&cluster, 1);
    import(&client, "v", 40_000).await;
    let mut feed = client.follow(Follow::new().volume("v", Some(Lsn(0))).table("T")).await.unwrap();
    let first = next(&mut feed).await;
    assert_eq!((first.rows.origin, first.rows.schema.len()), (Some(Origin::Import), 1));
    cluster.kill(1);
    assert!(ids(&mut feed, first).await.into_iter().eq(1..=40_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_feed_that_pauses_inside_a_commit_goes_on_after_the_node_has_dropped_its_rows() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    // Each commit is small enough to be shared. The client's credit ends within the second.
    let counts = [3000, 6000, 9000, 9001];
    let follow =
        async || client.follow(Follow::new().volume("v", Some(Lsn(0))).rows()).await.unwrap();
    for count in &counts[..3] {
        import(&client, "v", *count).await;
    }
    let (slow, quick) = (&mut follow().await, &mut follow().await);
    for (feed, pauses) in [(quick, true), (slow, false)] {
        for (before, count) in [0].into_iter().chain(counts).zip(counts) {
            if pauses && count == counts[3] {
                // The next commit then pushes the others out.
                tokio::time::sleep(Duration::from_millis(2100)).await;
                import(&client, "v", count).await;
            }
            let first = next(feed).await;
            assert!(ids(feed, first).await.into_iter().eq(before + 1..=count));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_volume_that_is_no_database_is_named() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    import(&client, "shop-1", 1).await;
    let mut feed = client.follow(Follow::new().prefix("shop-").rows()).await.unwrap();
    assert_eq!(next(&mut feed).await.rows.rows.len(), 1);
    bump(&client, "shop-2", 1).await;
    let error = patiently(feed.next()).await.unwrap_err();
    assert!(matches!(error.kind(), ErrorKind::NotADatabase(why) if why.starts_with("shop-2: ")));
}
