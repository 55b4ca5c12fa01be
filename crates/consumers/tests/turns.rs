//! Busy workers of one consumer on several nodes, in virtual time.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Host, Listed, MemoryBucket, Object, Pace, Store, Version,
    VirtualHost,
};
use fencepost_consumers::{Consumers, Heartbeat};
use fencepost_core::{Lsn, Share};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

/// Each request takes 20 to 80 ms.
struct Uneven(MemoryBucket, Arc<dyn Host>);

impl Uneven {
    async fn wait(&self) {
        sleep(Duration::from_millis(20) + self.1.jitter(Duration::from_millis(60))).await;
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
        self.0.get(key, part).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        self.wait().await;
        self.0.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

/// Runs two workers on each node for ten minutes. After the first, no share may change.
async fn work_through(node_count: usize) {
    let host: Arc<dyn Host> = Arc::new(VirtualHost::new(0));
    let bucket = Arc::new(Uneven(MemoryBucket::default(), host.clone()));
    let node = |_| Consumers::new(Store::new(bucket.clone(), host.clone()));
    let (nodes, began) = (Vec::from_iter((0..node_count).map(node)), Instant::now());
    let work = async |number: usize| {
        let (worker, mut share, mut lsn) = (format!("w{number}"), Share(0), Lsn::EMPTY);
        while began.elapsed() < Duration::from_secs(600) {
            lsn = lsn.next();
            let cursors = [(worker.parse().unwrap(), lsn.into())].into();
            let heartbeat = Heartbeat { worker: worker.clone(), holds: Some(share) };
            let answer = nodes[number % node_count].heartbeat("orders", cursors, heartbeat).await;
            if let Ok(given) = answer {
                let is_settled = began.elapsed() > Duration::from_secs(60);
                assert!(given == share || !is_settled, "a live worker's share has changed");
                share = given;
                sleep(Duration::from_millis(900)).await;
            }
        }
        assert_ne!(share, Share(0));
    };
    join_all((0..2 * node_count).map(work)).await;
}

#[tokio::test(start_paused = true)]
async fn workers_keep_their_shares_through_up_to_seven_nodes() {
    for node_count in 1..=7 {
        work_through(node_count).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a live worker's share has changed")]
async fn workers_keep_their_shares_through_more_nodes_than_a_lease_has_seconds() {
    work_through(12).await;
}
