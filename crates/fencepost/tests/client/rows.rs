//! Rows in the feed.

use std::{sync::Arc, time::Duration};

use fencepost::{
    Client, ErrorKind, Event, Feed, Follow, Lsn, Origin, PAGE_BYTES, Share, Value, VolumeName,
};
use fencepost_bucket::{S3Bucket, Store, SystemHost};
use fencepost_cluster::{Disk, StoreKind};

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
async fn a_volume_that_is_no_database_waits_alone_until_it_is_deleted() {
    let cluster = start(StoreKind::Memory, 2).await;
    let client = client(&cluster, 1);
    import(&client, "shop-1", 1).await;
    let mut feed = client.follow(Follow::new().prefix("shop-").rows()).await.unwrap();
    assert_eq!(next(&mut feed).await.rows.rows.len(), 1);
    bump(&client, "shop-2", 1).await;
    let error = patiently(feed.next()).await.unwrap_err();
    assert!(matches!(error.kind(), ErrorKind::NotADatabase(why) if why.starts_with("shop-2: ")));
    let trouble = error.trouble().unwrap();
    assert_eq!((trouble.volume.as_str(), trouble.after), ("shop-2", Lsn(0)));
    let alone = client.follow(Follow::new().volume("shop-2", Some(Lsn(0))).rows()).await;
    assert!(
        alone.is_err_and(|error| error.code() == "not_a_database" && error.trouble().is_none())
    );

    // The next node reports it too, and the caller does not hear of it twice.
    cluster.kill(1);
    import(&client, "shop-1", 2).await;
    assert_eq!(next(&mut feed).await.volume.as_str(), "shop-1");
    assert!(feed.troubles().eq([trouble]));

    client.delete("shop-2").await.unwrap();
    for (lsn, deleted) in [(1, false), (2, true)] {
        let Event { volume, head, rows, .. } = next(&mut feed).await;
        assert_eq!((volume.as_str(), head.lsn, head.deleted), ("shop-2", Lsn(lsn), deleted));
        assert_eq!(rows.rows, []);
    }
    assert_eq!(feed.troubles().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_that_was_overwritten_is_not_passed_over() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    import(&client, "shop-1", 1).await;
    client.import("shop-1", 1, &[7; PAGE_BYTES][..]).await.unwrap();
    import(&client, "shop-1", 2).await;
    let mut feed = client.follow(Follow::new().prefix("shop-").rows()).await.unwrap();
    assert_eq!(next(&mut feed).await.head.lsn, Lsn(1));
    assert_eq!(patiently(feed.next()).await.unwrap_err().trouble().unwrap().after, Lsn(1));
    import(&client, "shop-2", 1).await;
    assert_eq!(next(&mut feed).await.volume.as_str(), "shop-2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_feed_that_interleaves_has_other_volumes_inside_a_large_commit() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    import(&client, "big", 60_000).await;
    for (interleaves, small) in [(true, "small-1"), (false, "small-2")] {
        import(&client, small, 1).await;
        let follow = Follow::new().volume("big", Some(Lsn(0))).volume(small, None).rows();
        let follow = if interleaves { follow.interleave() } else { follow };
        let mut feed = client.follow(follow).await.unwrap();
        assert!(next(&mut feed).await.more);
        // The client's credit holds most of the commit back meanwhile.
        import(&client, small, 2).await;
        let alone = Follow::new().volume(small, Some(Lsn(1))).rows();
        next(&mut client.follow(alone).await.unwrap()).await;
        while next(&mut feed).await.volume.as_str() != small {}
        assert_eq!(feed.is_inside_commit(), interleaves);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_comes_once_though_its_node_dies_and_the_volume_moves_on() {
    let cluster = start(StoreKind::Memory, 2).await;
    let client = client(&cluster, 1);
    for count in [1, 40_000] {
        import(&client, "shop-1", count).await;
    }
    let mut feed = client.follow(Follow::new().prefix("shop-").snapshot()).await.unwrap();
    let first = next(&mut feed).await;
    assert_eq!((first.head.lsn, first.rows.origin), (Lsn(2), Some(Origin::Snapshot)));
    assert_eq!(first.rows.schema.len(), 1);
    assert!(feed.cursors().all(|(_, lsn)| lsn == Lsn(0)));
    import(&client, "shop-1", 40_001).await;
    cluster.kill(1);
    assert!(ids(&mut feed, first).await.into_iter().eq(1..=40_000));
    let later = next(&mut feed).await;
    assert_eq!((later.head.lsn, ids(&mut feed, later).await), (Lsn(3), vec![40_001]));

    // A volume that is made later has nothing to miss.
    import(&client, "shop-2", 1).await;
    assert_eq!(next(&mut feed).await.rows.origin, Some(Origin::Import));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_consumer_gets_a_snapshot_until_it_has_saved_one() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    for count in [1, 2] {
        import(&client, "v", count).await;
    }
    let follow = Follow::new().volume("v", None).consumer("c").snapshot();
    client.follow(follow.clone()).await.unwrap().save().await.unwrap();
    let mut feed = client.follow(follow.clone()).await.unwrap();
    let snapshot = next(&mut feed).await;
    assert_eq!((snapshot.head.lsn, ids(&mut feed, snapshot).await), (Lsn(2), vec![1, 2]));
    feed.save().await.unwrap();
    import(&client, "v", 3).await;
    let mut feed = client.follow(follow).await.unwrap();
    let later = next(&mut feed).await;
    assert_eq!((later.head.lsn, ids(&mut feed, later).await), (Lsn(3), vec![3]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_hands_one_large_commit_over_and_goes_on_inside_another() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    // The first worker keeps the lower half of the shards.
    let [kept, lost] = [true, false].map(|is_kept| {
        let mut names = (0..).map(|n| format!("shop-{n}").parse::<VolumeName>().unwrap());
        names.find(|it| Share(u32::MAX.into()).covers(it) == is_kept).unwrap()
    });
    for shop in [&kept, &lost] {
        import(&client, shop.as_str(), 40_000).await;
    }
    let follow = Follow::new().prefix("shop-").consumer("c").snapshot().interleave();
    let (mut worker, mut second) = (client.work(follow).await.unwrap(), None);
    let (mut ids, mut has_both, mut handed_over) = (Vec::new(), false, None);
    while ids.len() < 40_000 {
        match patiently(worker.next()).await {
            Ok(part) if part.volume == kept => {
                ids.extend(part.rows.rows.iter().filter_map(|row| row.key.get("id")?.as_integer()));
            }
            Ok(_) => {
                assert_eq!(handed_over, None);
                has_both = !ids.is_empty();
            }
            Err(error) => handed_over = error.trouble().filter(|it| it.is_handover()).cloned(),
        }
        if has_both && second.is_none() {
            second = Some(client.join("c", Duration::MAX).await.unwrap());
        }
        if handed_over.is_none() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    assert_eq!(handed_over.map(|it| it.volume), Some(lost));
    assert!(ids.into_iter().eq(1..=40_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_other_volume_comes_inside_a_large_commit_after_its_node_dies() {
    let cluster = start(StoreKind::Memory, 2).await;
    let client = client(&cluster, 1);
    import(&client, "shop-1", 20_000).await;
    let mut feed = client.follow(Follow::new().prefix("shop-").rows()).await.unwrap();
    let first = next(&mut feed).await;
    import(&client, "shop-2", 1).await;
    cluster.kill(1);
    assert!(ids(&mut feed, first).await.into_iter().eq(1..=20_000));
    assert_eq!(next(&mut feed).await.volume.as_str(), "shop-2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_update_of_a_row_whose_key_grows_by_half_in_utf_8_arrives() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (client, file) = (client(&cluster, 0), tempfile::NamedTempFile::new().unwrap());
    let create = "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(k PRIMARY KEY, n) WITHOUT ROWID;
        INSERT INTO t VALUES (replace(hex(zeroblob(3900000)), '0', '茶'), 2)";
    for sql in [create, "UPDATE t SET n = 3"] {
        rusqlite::Connection::open(file.path()).unwrap().execute_batch(sql).unwrap();
        let content = std::fs::read(file.path()).unwrap();
        client.import("v", (content.len() / PAGE_BYTES) as u32, &content[..]).await.unwrap();
    }
    let mut feed = client.follow(Follow::new().volume("v", Some(Lsn(1))).rows()).await.unwrap();
    assert!(next(&mut feed).await.rows.rows[0].weight_bytes() > 64 << 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_commit_comes_whole_though_another_shard_is_damaged_meanwhile() {
    let mut cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    import(&client, "shop-1", 1).await;
    let mut feed = client.follow(Follow::new().prefix_from_now("shop-").rows()).await.unwrap();
    import(&client, "shop-2", 40_000).await;
    let mut parts = vec![next(&mut feed).await];

    cluster.stop_nodes().await;
    let bucket = S3Bucket::new(&cluster.store().s3_options("guest")).unwrap();
    let store = Store::new(Arc::new(bucket), SystemHost::shared());
    let shard = "shop-1".parse::<fencepost::VolumeName>().unwrap().shard();
    let objects = store.list(&format!("shards/{shard}/")).await.unwrap();
    store.delete(&Vec::from_iter(objects.into_iter().map(|it| it.key))).await.unwrap();
    cluster.restart_all(Disk::Empty).await.unwrap();

    let mut reports = 0;
    while parts.last().unwrap().more {
        match patiently(feed.next()).await {
            Ok(part) => parts.extend(part),
            Err(error) if error.is_partial() => reports += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!(reports > 0);
    let rows = parts.iter().flat_map(|part| &part.rows.rows);
    assert!(rows.filter_map(|row| row.key.get("id").and_then(Value::as_integer)).eq(1..=40_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_worker_saves_its_marks_beside_an_expired_volume() {
    use fencepost_consumers::{Consumers, expire, retention, set_retention};
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let [expired, sound] = ["shop-1", "shop-2"].map(|it| it.parse::<VolumeName>().unwrap());
    for shop in [&expired, &sound] {
        import(&client, shop.as_str(), 1).await;
    }
    let bucket = S3Bucket::new(&cluster.store().s3_options("guest")).unwrap();
    let store = Store::new(Arc::new(bucket), SystemHost::shared());
    set_retention(&store, Some(Duration::from_secs(3600))).await.unwrap();
    let (periods, oldest) = (retention(&store).await.unwrap(), [(expired.clone(), Lsn(1))].into());
    assert!(expire(&Consumers::new(store), expired.shard(), oldest, &periods).await.unwrap());

    let worker =
        client.work_alone(Follow::new().prefix("shop-").consumer("c").rows()).await.unwrap();
    worker.ack_up_to(&expired, Lsn(0).into());
    worker.ack_up_to(&sound, Lsn(1).into());
    worker.leave().await.unwrap();
    let positions = client.consumer("c").await.unwrap().unwrap().positions;
    assert!(positions.iter().map(|it| it.after).eq([Lsn(0), Lsn(1)]));
}
