//! Busy workers of one consumer on several nodes, in virtual time.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeSet, ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Host, Listed, MemoryBucket, Object, Pace, Store, Version,
    VirtualHost,
};
use fencepost_consumers::{Consumers, Heartbeat, Peers};
use fencepost_core::{Lsn, Share, VolumeName};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Each request takes 20 to 80 ms.
struct Uneven {
    objects: MemoryBucket,
    host: Arc<dyn Host>,
    /// If set, it refuses writes until a second after the last.
    writable_at: Mutex<Option<Instant>>,
}

impl Uneven {
    async fn wait(&self) {
        sleep(Duration::from_millis(20) + self.host.jitter(Duration::from_millis(60))).await;
    }
}

#[async_trait]
impl Bucket for Uneven {
    async fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        self.wait().await;
        self.objects.get(key, part).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        self.wait().await;
        if *self.writable_at.lock() > Some(Instant::now()) {
            return Err(BucketError::Throttled("too many writes of one key".into()));
        }
        let version = self.objects.put(key, bytes, when).await?;
        if let Some(at) = &mut *self.writable_at.lock() {
            *at = Instant::now() + Duration::from_secs(1);
        }
        Ok(version)
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.objects.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.objects.delete(keys).await
    }
}

/// The nodes of one bucket. Their addresses are their numbers.
struct Cluster {
    bucket: Arc<Uneven>,
    nodes: OnceLock<Vec<Consumers>>,
    /// Those that no question reaches until this changes.
    silent: watch::Sender<BTreeSet<usize>>,
    has_closed_ports: AtomicBool,
    asked_last: AtomicUsize,
    hub: OnceLock<usize>,
}

struct Link(Arc<Cluster>, String);

#[async_trait]
impl Peers for Link {
    fn address(&self) -> &str {
        &self.1
    }

    fn hub(&self, _: &VolumeName) -> Option<String> {
        self.0.hub.get().map(usize::to_string)
    }

    async fn ask(&self, address: &str, question: Bytes) -> Option<Bytes> {
        let (cluster, number) = (self.0.clone(), address.parse().unwrap());
        if cluster.has_closed_ports.load(Relaxed) {
            return None;
        }
        if cluster.hub.get() != Some(&number) {
            cluster.asked_last.store(number, Relaxed);
        }
        // The question stays on its way after its sender has given up.
        let answer = tokio::spawn(async move {
            cluster.silent.subscribe().wait_for(|it| !it.contains(&number)).await.unwrap();
            cluster.node(number).answer(&question).await
        });
        answer.await.ok()
    }
}

impl Cluster {
    fn new(node_count: usize) -> Arc<Self> {
        let (objects, writable_at) = Default::default();
        let bucket = Arc::new(Uneven { objects, host: Arc::new(VirtualHost::new(0)), writable_at });
        let (nodes, silent, has_closed_ports, asked_last, hub) = Default::default();
        let cluster = Arc::new(Self { bucket, nodes, silent, has_closed_ports, asked_last, hub });
        let link = |number: usize| Arc::new(Link(cluster.clone(), number.to_string()));
        let node = |number| Consumers::new(cluster.store()).among(link(number));
        cluster.nodes.get_or_init(|| (0..node_count).map(node).collect());
        cluster
    }

    fn store(&self) -> Store {
        Store::new(self.bucket.clone(), self.bucket.host.clone())
    }

    fn node(&self, number: usize) -> &Consumers {
        let nodes = self.nodes.get().unwrap();
        &nodes[number % nodes.len()]
    }

    /// Runs workers, each of whose heartbeats goes to the node that `route` gives for its number and
    /// count. After the first minute, no share may change.
    async fn work(&self, workers: usize, seconds: u64, route: impl Fn(usize, usize) -> usize) {
        let began = Instant::now();
        let work = async |number: usize| {
            let (worker, mut share, mut lsn) = (format!("w{number}"), Share(0), Lsn::EMPTY);
            while began.elapsed() < Duration::from_secs(seconds) {
                lsn = lsn.next();
                let cursors = [(worker.parse().unwrap(), lsn.into())].into();
                let heartbeat = Heartbeat { worker: worker.clone(), holds: Some(share) };
                let node = self.node(route(number, lsn.0 as usize));
                if let Ok(given) = node.heartbeat("orders", cursors, heartbeat).await {
                    let is_settled = began.elapsed() > Duration::from_secs(60);
                    assert!(
                        given == share || !is_settled,
                        "a live worker's share has changed, among {workers}"
                    );
                    share = given;
                    sleep(Duration::from_millis(900)).await;
                }
            }
            assert_ne!(share, Share(0));
        };
        join_all((0..workers).map(work)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_through_up_to_seven_nodes_that_cannot_reach_each_other() {
    for node_count in 1..=7 {
        let cluster = Cluster::new(node_count);
        cluster.silent.send_replace((0..node_count).collect());
        cluster.work(2 * node_count, 600, |worker, _| worker).await;
    }
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_through_any_number_of_nodes_that_reach_only_a_hub() {
    for node_count in [2, 8, 12, 33, 64] {
        // The hub has a worker of its own, or none.
        for hub in [0, node_count] {
            let cluster = Cluster::new(node_count + 1);
            cluster.hub.set(hub).unwrap();
            cluster.silent.send_replace((0..=node_count).filter(|it| *it != hub).collect());
            cluster.work(node_count, 180, |worker, _| worker).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_through_many_nodes_that_reach_nobody() {
    for node_count in [8, 16, 33, 64] {
        let cluster = Cluster::new(node_count);
        cluster.silent.send_replace((0..node_count).collect());
        cluster.work(node_count, 180, |worker, _| worker).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_they_do_if_those_nodes_refuse_each_other_at_once() {
    for node_count in [8, 16, 33, 64] {
        let cluster = Cluster::new(node_count);
        cluster.has_closed_ports.store(true, Relaxed);
        cluster.work(node_count, 180, |worker, _| worker).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a live worker's share has changed")]
async fn so_they_do_on_a_store_that_takes_one_write_a_second() {
    let cluster = Cluster::new(16);
    *cluster.bucket.writable_at.lock() = Some(Instant::now());
    cluster.silent.send_replace((0..16).collect());
    cluster.work(16, 180, |worker, _| worker).await;
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_when_the_hub_is_silent() {
    let cluster = Cluster::new(33);
    cluster.hub.set(32).unwrap();
    cluster.silent.send_replace([32].into());
    let fail = async {
        sleep(Duration::from_secs(50)).await;
        for _ in 0..8 {
            sleep(Duration::from_millis(20_300)).await;
            cluster.silent.send_replace([32, cluster.asked_last.load(Relaxed)].into());
        }
    };
    let is_silent = |node| cluster.silent.borrow().contains(&node);
    let route = |worker, _| (worker + usize::from(is_silent(worker))) % 32;
    tokio::join!(cluster.work(32, 240, route), fail);
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_through_more_nodes_than_a_lease_has_seconds() {
    Cluster::new(12).work(24, 600, |worker, _| worker).await;
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_behind_a_load_balancer() {
    Cluster::new(400).work(64, 120, |worker, count| worker * 7 + count * 31).await;
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_when_the_node_that_writes_for_them_falls_silent() {
    let cluster = Cluster::new(32);
    let fail = async {
        sleep(Duration::from_secs(50)).await;
        for _ in 0..8 {
            sleep(Duration::from_millis(20_300)).await;
            cluster.silent.send_replace([cluster.asked_last.load(Relaxed)].into());
        }
    };
    let route = |worker, _| worker + usize::from(cluster.silent.borrow().contains(&worker));
    tokio::join!(cluster.work(32, 240, route), fail);
}

#[tokio::test(start_paused = true)]
async fn a_save_that_is_handed_over_late_does_not_bring_a_removed_consumer_back() {
    let cluster = Cluster::new(2);
    let save =
        |node, lsn| cluster.node(node).save("audit", [("a".parse().unwrap(), Lsn(lsn))].into());
    save(1, 1).await.unwrap();
    cluster.silent.send_replace([1].into());
    save(0, 2).await.unwrap();
    assert_eq!(cluster.asked_last.load(Relaxed), 1);
    assert_eq!(cluster.node(0).remove("audit").await, Ok(true));
    cluster.silent.send_replace([].into());
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.node(0).load("audit").await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_save_that_waits_for_a_silent_node_does_not_bring_a_removed_consumer_back() {
    let cluster = Cluster::new(3);
    let save =
        |node, lsn| cluster.node(node).save("audit", [("a".parse().unwrap(), Lsn(lsn))].into());
    save(1, 1).await.unwrap();
    cluster.silent.send_replace([1].into());
    let stop_and_remove = async {
        sleep(Duration::from_millis(300)).await;
        timeout(Duration::from_millis(100), save(0, 3)).await.unwrap_err();
        assert_eq!(cluster.node(2).remove("audit").await, Ok(true));
    };
    let (awaited, ()) = tokio::join!(save(0, 2), stop_and_remove);
    assert!(awaited.is_err_and(|error| error.is_transient()));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.node(0).load("audit").await, Ok(None));
}
