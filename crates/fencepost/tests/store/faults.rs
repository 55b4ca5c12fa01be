//! Each fault does what the fault tests rely on, and the counts are exact.

use std::time::{Duration, Instant};

use fencepost_bucket::BucketError;
use fencepost_cluster::{Counts, Fault, FaultKind, Latency, StoreKind};
use futures::future::join_all;

use crate::{client, create, eventually, read, start};

#[tokio::test]
async fn a_fault_hits_only_its_client() {
    let (cluster, victim) = start(StoreKind::Memory, 1).await;
    let other = client(&cluster, "other");
    for (kind, stored, message) in [
        (FaultKind::Outage, false, "closed"),
        (FaultKind::LoseReply, true, "closed"),
        (FaultKind::Conflict, false, "condition"),
        (FaultKind::SlowDown, false, "503 SlowDown"),
    ] {
        cluster.control().set_faults(&[Fault::new(kind).client("first")]).await.unwrap();
        let key = format!("{kind:?}");
        let error = create(&victim, &key, b"x").await.unwrap_err();
        assert_eq!(matches!(error, BucketError::Throttled(_)), kind == FaultKind::SlowDown);
        let why = error.to_string();
        assert!(why.contains(message), "{kind:?}: {why}");
        assert_eq!(victim.get(&key, None).await.is_ok(), kind == FaultKind::Conflict);
        assert_eq!(create(&other, &key, b"y").await.is_err(), stored, "{kind:?}");
    }
}

#[tokio::test]
async fn a_hung_put_lands_after_its_sender_has_gone() {
    let (cluster, victim) = start(StoreKind::Memory, 1).await;
    let (control, other) = (cluster.control(), client(&cluster, "other"));
    control.set_faults(&[Fault::new(FaultKind::Hang).client("first")]).await.unwrap();
    tokio::select! {
        answer = create(&victim, "key", b"x") => panic!("answered {answer:?}"),
        () = eventually("it arrives", async || control.stats().await.unwrap().faulted == 1) => {}
    }
    assert_eq!(read(&other, "key").await, None);
    control.heal().await.unwrap();
    eventually("it lands", async || read(&other, "key").await.is_some()).await;
}

#[tokio::test]
async fn a_put_lands_late() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    let late = Fault::new(FaultKind::LandLate { after_ms: 500 }).path("/late/");
    cluster.control().set_faults(&[late]).await.unwrap();
    create(&bucket, "prompt/key", b"x").await.unwrap();
    let sent = Instant::now();
    assert!(matches!(create(&bucket, "late/key", b"x").await, Err(BucketError::Failed(_))));
    eventually("it lands", async || read(&bucket, "late/key").await.is_some()).await;
    assert!(sent.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn conditions_can_be_ignored() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    cluster.control().set_faults(&[Fault::new(FaultKind::IgnoreConditions)]).await.unwrap();
    create(&bucket, "key", b"x").await.unwrap();
    create(&bucket, "key", b"y").await.unwrap();
    assert_eq!(read(&bucket, "key").await.unwrap(), b"y");
}

#[tokio::test]
async fn an_interval_has_exact_counts_and_the_delay() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    let control = cluster.control();
    create(&bucket, "before", b"12345").await.unwrap();
    control.set_delay(Latency::TYPICAL.into()).await.unwrap();
    let before = control.stats().await.unwrap();
    let keys: Vec<_> = (0..100).map(|n| format!("slots/7/{n}")).collect();
    join_all(keys.iter().map(async |key| create(&bucket, key, b"xy").await.unwrap())).await;
    read(&client(&cluster, "other"), &keys[0]).await.unwrap();
    bucket.list("slots/").await.unwrap();
    bucket.delete(&keys[..90]).await.unwrap();
    let stats = control.stats().await.unwrap().since(&before);
    assert_eq!((stats.puts, stats.lists, stats.deletes, stats.put_bytes), (100, 1, 1, 200));
    assert_eq!((stats.writes, stats.reads, stats.reads_in("slots")), (102, 1, 1));
    assert_eq!(stats.by_client["other"], Counts { reads: 1, writes: 0 });
    assert_eq!((stats.objects, stats.stored_bytes), (Some(11), Some(25)));
    assert!(stats.put_ms(0.0) >= 20.0 && stats.put_ms(1.0) >= 60.0, "{stats:?}");
}

#[tokio::test]
async fn puts_of_segments_are_counted_but_not_timed() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    for key in ["shards/03/a", "lanes/00/a"] {
        create(&bucket, key, b"xy").await.unwrap();
    }
    let stats = cluster.control().stats().await.unwrap();
    assert_eq!(stats.puts - stats.put_micros.values().sum::<u64>(), 1);
}

#[tokio::test]
async fn a_listing_repeats_a_later_page_that_is_throttled() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    for thousand in 0..11 {
        let keys = Vec::from_iter((0..100).map(|n| format!("many/{thousand}-{n}")));
        let puts = join_all(keys.iter().map(|key| create(&bucket, key, b"x"))).await;
        assert!(puts.iter().all(Result::is_ok));
    }
    // Each listing has two pages, and only a failure of its first may reach the caller.
    let control = cluster.control();
    control.set_faults(&[Fault::new(FaultKind::SlowDown).share(0.2)]).await.unwrap();
    let mut second_pages_failed = 0;
    for _ in 0..60 {
        let before = control.stats().await.unwrap().lists;
        match bucket.list("many/").await {
            Ok(listed) => assert_eq!(listed.len(), 1100),
            Err(_) => second_pages_failed += control.stats().await.unwrap().lists - before - 1,
        }
    }
    assert_eq!(second_pages_failed, 0);
}
