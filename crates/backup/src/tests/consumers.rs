//! Consumers that move on while a round stalls, with retention close behind them.

use std::sync::atomic::Ordering::Relaxed;

use fencepost_consumers::{Consumers, Cursors, expire, may_expire_before, set_retention};
use fencepost_core::Lsn;
use fencepost_log::{Depth, read_shards};
use tokio::sync::watch;

use super::{recoveries::Gate, *};

fn shop() -> VolumeName {
    "shop".parse().unwrap()
}

async fn save(consumers: &Consumers, name: &str, lsn: u64) {
    consumers.save(name, Cursors::from([(shop(), Lsn(lsn))])).await.unwrap();
}

async fn expire_before(site: &Site, lsn: u64) {
    let periods = set_retention(&site.cluster, BRIEFLY).await.unwrap();
    let (consumers, oldest) = (Consumers::new(site.cluster.clone()), [(shop(), Lsn(lsn))].into());
    assert!(expire(&consumers, shop().shard(), oldest, &periods).await.unwrap());
}

/// Makes a backup that stalls after so many requests, and recovers it. `None` if it needed fewer.
async fn recovered_after_a_stall(
    (site, objects): (&Site, Arc<MemoryBucket>),
    requests: usize,
    meanwhile: impl Future<Output = ()>,
) -> Option<(Store, Timestamp)> {
    let limit = watch::Sender::new(requests);
    let gate = Arc::new(Gate { objects, sent: 0.into(), limit, is_narrow: false });
    let ends = (Store::new(gate.clone(), site.vault.host().clone()), site.vault.clone());
    let options = Options { place: "s3://shops/live".into(), keep: None, takes_over: false };
    let warn = |fault: &_| panic!("{fault}");
    let run = tokio::spawn(async move {
        Backup::open(ends, options, Arc::default(), warn).await?.once().await
    });
    while gate.sent.load(Relaxed) <= requests {
        if run.is_finished() {
            return None;
        }
        sleep(Duration::from_millis(10)).await;
    }
    meanwhile.await;
    sleep(Duration::from_millis(10)).await;
    gate.limit.send_replace(usize::MAX);
    run.await.unwrap().unwrap();
    let source = Source::open(site.vault.clone(), None, Arc::default(), |_| ()).await.unwrap();
    Some((site.elsewhere.clone(), source.recover(&site.elsewhere).await.unwrap().as_of))
}

async fn cursor(store: &Store) -> Lsn {
    let cursors = Consumers::new(store.clone()).load("k").await.unwrap().unwrap_or_default();
    cursors.get(&shop()).map_or(Lsn::EMPTY, |at| at.lsn)
}

#[tokio::test(start_paused = true)]
async fn retention_passes_no_recovered_consumer_wherever_the_round_has_stalled() {
    for kind in ["cursor", "spill", "prefix"] {
        let mut found = Vec::new();
        for requests in 0..24 {
            let objects = Arc::<MemoryBucket>::default();
            let site = Site::on(objects.clone()).await;
            site.store_sales(3, 1).await;
            let unspilled = if kind == "spill" { 0 } else { 1 };
            let consumers = Consumers::new(site.cluster.clone()).spilling_past(unspilled);
            match kind {
                "prefix" => _ = consumers.resume("k", Some("sh")).await.unwrap(),
                _ => save(&consumers, "k", 1).await,
            }
            let meanwhile = async {
                save(&consumers, "k", 3).await;
                expire_before(&site, 3).await;
            };
            let stalled = recovered_after_a_stall((&site, objects), requests, meanwhile);
            let Some((store, _)) = stalled.await else { break };
            let oldest = may_expire_before(&store, &shop()).await.unwrap();
            assert!(cursor(&store).await >= oldest, "a {kind}, after {requests} requests");
            found.push(oldest);
        }
        assert!(found.contains(&Lsn(3)), "{found:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_pass_a_recovered_head() {
    let mut found = Vec::new();
    for requests in (0..).step_by(4) {
        let objects = Arc::<MemoryBucket>::default();
        let site = Site::on(objects.clone()).await;
        site.store_sales(1, 1).await;
        let meanwhile = async {
            site.store_sales(3, 2).await;
            expire_before(&site, 3).await;
        };
        let stalled = recovered_after_a_stall((&site, objects), requests, meanwhile);
        let Some((store, _)) = stalled.await else { break };
        let history = History::new(store.clone(), 1 << 20, None);
        let mut shards = read_shards(&store, &history, Depth::Quick).await.unwrap();
        let shard = shards.remove(&shop().shard()).unwrap().unwrap();
        let head = history.catalog(&shard.history).await.unwrap()[0].1.lsn;
        let oldest = may_expire_before(&store, &shop()).await.unwrap();
        assert!(head >= oldest, "after {requests} requests");
        found.push(head.0);
    }
    found.dedup();
    assert_eq!(found, [3, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_has_each_cursor_that_was_saved_before_its_time() {
    let mut found = Vec::new();
    for requests in 0..24 {
        let objects = Arc::<MemoryBucket>::default();
        let site = Site::on(objects.clone()).await;
        let (consumers, mut saved) = (Consumers::new(site.cluster.clone()), Timestamp(0));
        // The round can stall at one consumer after it has read the other.
        for name in ["k", "l"] {
            save(&consumers, name, 1).await;
        }
        let meanwhile = async {
            save(&consumers, "k", 2).await;
            saved = site.cluster.host().now();
        };
        let stalled = recovered_after_a_stall((&site, objects), requests, meanwhile);
        let Some((store, as_of)) = stalled.await else { break };
        let has_it = cursor(&store).await == Lsn(2);
        assert!(has_it || as_of <= saved, "after {requests} requests");
        found.push(has_it);
    }
    found.dedup();
    assert_eq!(found, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_consumer_that_has_expired_in_the_cluster_does_not_stop_the_backup() {
    let site = Site::new().await;
    expire_before(&site, 3).await;
    let late = Cursors::from([(shop(), Lsn(1))]);
    let refusal = Consumers::new(site.cluster.clone()).save("k", late).await.unwrap_err();
    assert_eq!(refusal.code(), "expired");
    site.back_up(false).await.unwrap();
}
