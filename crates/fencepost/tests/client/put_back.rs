//! Clients that stay open while the bucket is put back from a copy.

use std::{fs, process::Command, sync::Arc};

use fencepost::{At, Commit, Cursor, ErrorKind, Follow, Lsn};
use fencepost_bucket::{S3Bucket, Store, SystemHost};
use fencepost_cluster::{Cluster, Disk, StoreKind};

use crate::{bump, client, filled, next, patiently, start, stock};

/// Stops the nodes, replaces one of the cluster's folders with another, and starts everything.
async fn copy(cluster: &mut Cluster, from: &str, to: &str) {
    copy_with("-R", cluster, from, to).await;
}

async fn copy_with(option: &str, cluster: &mut Cluster, from: &str, to: &str) {
    copy_and_start(option, cluster, (from, to), Disk::Old).await;
}

async fn copy_and_start(option: &str, cluster: &mut Cluster, (from, to): (&str, &str), disk: Disk) {
    cluster.stop_nodes().await;
    let (from, to) = (cluster.dir().join(from), cluster.dir().join(to));
    if to.exists() {
        fs::remove_dir_all(&to).unwrap();
    }
    assert!(Command::new("cp").arg(option).args([from, to]).status().unwrap().success());
    cluster.restart_store().await.unwrap();
    cluster.restart_all(disk).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_goes_on_from_a_state_that_was_lost() {
    let mut cluster = start(StoreKind::Disk, 2).await;
    let client = client(&cluster, 0);
    bump(&client, "shop", 10).await;
    let kept = client.snapshot("shop", At::Head).await.unwrap();
    copy(&mut cluster, "store", "copy").await;

    let mut feed =
        client.follow(Follow::new().volume("shop", None).consumer("audit")).await.unwrap();
    bump(&client, "shop", -7).await;
    assert_eq!([next(&mut feed).await.head.lsn, next(&mut feed).await.head.lsn], [Lsn(1), Lsn(2)]);
    let mut from_now = client.follow(Follow::new().volume("shop", None)).await.unwrap();
    let lost = client.snapshot("shop", At::Head).await.unwrap();
    copy(&mut cluster, "copy", "store").await;
    for page in [1, 2] {
        client.transact("shop", async |tx| tx.write(page, filled(1))).await.unwrap();
    }

    let diverged = ErrorKind::Diverged { volume: "shop".parse().unwrap(), lsn: Lsn(2) };
    for feed in [&mut feed, &mut from_now] {
        assert_eq!(patiently(feed.next()).await.unwrap_err().into_kind(), diverged);
    }
    client.confirm_all_consumers().await.unwrap();
    assert_eq!(feed.save().await.unwrap_err().into_kind(), diverged);
    assert_eq!(client.consumer("audit").await.unwrap(), None);
    assert_eq!(lost.read(0).await.unwrap_err().into_kind(), diverged);
    let sale = Commit::new("shop", lost.lsn()).unwrap().reads([0]).patch(0, 0, vec![2]);
    let refusal = client.commit(sale.base_checksum(lost.head().checksum)).await.unwrap_err();
    assert_eq!(refusal.into_kind(), ErrorKind::Conflict { head: Lsn(3) });
    assert_eq!(stock(&client, "shop").await, 10);

    // After a restart the cursors' states are only in segments, and a feed of many volumes learns
    // of them from the next commit.
    bump(&client, "other", 1).await;
    cluster.restart_all(Disk::Empty).await.unwrap();
    let resume = |cursor: Cursor| Follow::new().volume("other", None).resume("shop", cursor);
    let first_after = async |cursor| -> fencepost::Result<Lsn> {
        let event = patiently(client.follow(resume(cursor)).await?.next()).await?;
        Ok(event.unwrap().head.lsn)
    };
    assert_eq!(first_after((*lost.head()).into()).await.unwrap_err().into_kind(), diverged);
    assert_eq!(first_after((*kept.head()).into()).await.unwrap(), Lsn(2));
    assert_eq!(first_after(Lsn(2).into()).await.unwrap(), Lsn(3));
    assert_eq!(kept.read(0).await.unwrap()[0], 10);
}

pub fn bucket(cluster: &Cluster) -> Store {
    let bucket = S3Bucket::new(&cluster.store().s3_options("guest")).unwrap();
    Store::new(Arc::new(bucket), SystemHost::shared())
}

/// As after a copy of a live bucket, which can take the consumers later than the log.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_consumer_whose_saved_cursor_outlives_its_history_is_told() {
    let mut cluster = start(StoreKind::Disk, 1).await;
    let client = client(&cluster, 0);
    bump(&client, "shop", 10).await;
    copy(&mut cluster, "store", "copy").await;
    bump(&client, "shop", -7).await;
    let lost = client.head("shop").await.unwrap();
    client.save_cursors("audit", [("shop".parse().unwrap(), lost)]).await.unwrap();
    let saved = bucket(&cluster).get("consumers/audit").await.unwrap().unwrap();

    copy(&mut cluster, "copy", "store").await;
    bucket(&cluster).create("consumers/audit", saved.bytes).await.unwrap();
    for _ in 0..2 {
        bump(&client, "shop", 1).await;
    }
    client.confirm_consumer("audit").await.unwrap();
    let resumed = async { client.follow(Follow::new().consumer("audit")).await?.next().await };
    let diverged = ErrorKind::Diverged { volume: "shop".parse().unwrap(), lsn: Lsn(2) };
    assert_eq!(patiently(resumed).await.unwrap_err().into_kind(), diverged);
}

#[tokio::test]
async fn a_consumer_is_told_of_a_way_back_that_keeps_all_dates() {
    go_back_with_all_dates(Disk::Old).await;
}

#[tokio::test]
#[should_panic(expected = "it is given LSN 2 a second time")]
async fn so_it_is_by_a_node_that_has_lost_its_disk() {
    go_back_with_all_dates(Disk::Empty).await;
}

async fn go_back_with_all_dates(disk: Disk) {
    let mut cluster = start(StoreKind::Disk, 1).await;
    let client = client(&cluster, 0);
    let handle_a_sale = async |amount| {
        let lsn = bump(&client, "shop", amount).await;
        client.save_cursors("audit", [("shop".parse().unwrap(), lsn)]).await.unwrap();
    };
    handle_a_sale(10).await;
    copy_with("-a", &mut cluster, "store", "copy").await;
    handle_a_sale(-7).await;
    copy_and_start("-a", &mut cluster, ("copy", "store"), disk).await;
    bump(&client, "shop", 1).await;
    let resumed = async { client.follow(Follow::new().consumer("audit")).await?.next().await };
    assert!(patiently(resumed).await.is_err(), "it is given LSN 2 a second time");
}
