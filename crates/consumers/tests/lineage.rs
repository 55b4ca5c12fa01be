//! Which ways of copying a prefix stop its consumers, and what lets them go on. In virtual time.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, MemoryBucket, Object, Pace, Store, Version, VirtualHost,
};
use fencepost_consumers::{Consumers, Witness, mark_copied};
use fencepost_core::{Lsn, Timestamp};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

type Objects = BTreeMap<String, Bytes>;
type Answer<T> = Result<T, BucketError>;

struct Prefix(Store);

impl Prefix {
    /// One on which a node has run, and in which `audit` has a cursor.
    async fn used() -> Self {
        let prefix = Self::empty();
        let cursors = [("shop".parse().unwrap(), Lsn(1))].into();
        prefix.start().await.save("audit", cursors).await.unwrap();
        prefix
    }

    fn empty() -> Self {
        Self(Store::new(Arc::new(MemoryBucket::default()), Arc::new(VirtualHost::new(0))))
    }

    async fn start(&self) -> Consumers {
        let node = Consumers::new(self.0.clone());
        node.unconfirmed().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        node
    }

    async fn objects(&self) -> Objects {
        let mut objects = Objects::new();
        for listed in self.0.list("").await.unwrap() {
            let found = self.0.get(&listed.key).await.unwrap().unwrap();
            objects.insert(listed.key, found.bytes);
        }
        objects
    }

    /// As `rclone sync` does, which leaves an object alone if its bytes are the same.
    async fn sync(&self, copy: &Objects) {
        let present = self.objects().await;
        let differing = present.iter().filter(|(key, bytes)| copy.get(*key) != Some(bytes));
        self.0.delete(&Vec::from_iter(differing.map(|(key, _)| key.clone()))).await.unwrap();
        for (key, bytes) in copy {
            self.0.create(key, bytes.clone()).await.unwrap();
        }
    }
}

async fn goes_on(node: &Consumers, name: &str) -> bool {
    let resumed = node.resume(name, None).await;
    resumed.inspect_err(|error| assert_eq!(error.code(), "diverged")).is_ok()
}

#[tokio::test(start_paused = true)]
async fn starts_and_a_new_identity_stop_nobody_and_leave_one_witness() {
    let prefix = Prefix::used().await;
    prefix.0.create("identity", "other keys".into()).await.unwrap();
    for _ in 0..3 {
        for node in join_all((0..40).map(|_| prefix.start())).await {
            assert!(goes_on(&node, "audit").await);
        }
    }
    assert_eq!(prefix.0.list("witnesses/").await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn each_putting_back_needs_its_own_confirmation_on_any_node() {
    let prefix = Prefix::used().await;
    let mut copy = prefix.objects().await;
    prefix.start().await;
    for _ in 0..2 {
        prefix.sync(&copy).await;
        let nodes = join_all((0..3).map(|_| prefix.start())).await;
        let restarted = prefix.start().await;
        for node in nodes.iter().chain([&restarted]) {
            assert!(!goes_on(node, "audit").await && !goes_on(node, "made-later").await);
        }
        nodes[0].confirm(Some("audit")).await.unwrap();
        assert!(goes_on(&nodes[1], "audit").await && !goes_on(&nodes[1], "made-later").await);
        copy = prefix.objects().await;
        nodes[0].confirm(None).await.unwrap();
        assert!(goes_on(&nodes[2], "made-later").await);
        assert!(goes_on(&prefix.start().await, "made-later").await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prefix_without_its_witness_or_with_a_damaged_lineage_counts_as_a_copy() {
    let original = Prefix::used().await.objects().await;
    let only = |kept: fn(&str) -> bool| {
        Objects::from_iter(original.clone().into_iter().filter(|(key, _)| kept(key)))
    };
    let [unwitnessed, damaged, recovered] = [(); 3].map(|()| Prefix::empty());
    unwitnessed.sync(&only(|key| !key.starts_with("witnesses/"))).await;
    damaged.0.create("lineage", "rubbish".into()).await.unwrap();
    recovered.sync(&only(|key| key.starts_with("consumers/"))).await;
    mark_copied(&recovered.0).await.unwrap();
    for prefix in [unwitnessed, damaged, recovered] {
        let node = prefix.start().await;
        assert!(!goes_on(&node, "audit").await);
        node.confirm(None).await.unwrap();
        assert!(goes_on(&node, "audit").await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_wakes_marks_no_prefix_on_which_nodes_run() {
    let prefix = Prefix::empty();
    mark_copied(&prefix.0).await.unwrap();
    prefix.start().await.confirm(None).await.unwrap();
    mark_copied(&prefix.0).await.unwrap();
    assert!(goes_on(&prefix.start().await, "audit").await);
}

/// Dates each object before those that were stored earlier.
#[derive(Default)]
struct RunsBackwards(MemoryBucket);

#[async_trait]
impl Bucket for RunsBackwards {
    async fn get(&self, key: &str, part: Option<Range<u64>>) -> Answer<Option<Object>> {
        let redated = |it: Object| Object { modified: Timestamp(u64::MAX - it.modified.0), ..it };
        Ok(self.0.get(key, part).await?.map(redated))
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _: Pace,
    ) -> Answer<Version> {
        self.0.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Answer<Vec<Listed>> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Answer<()> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn witnesses_keep_their_order_whatever_the_buckets_clock_does() {
    let bucket = Arc::<RunsBackwards>::default();
    let prefix = Prefix(Store::new(bucket, Arc::new(VirtualHost::new(0))));
    let witness = async || Witness::current(&prefix.0).await.unwrap().unwrap();
    prefix.start().await;
    let replaced = witness().await;
    prefix.start().await;
    witness().await.remove_unless_after(&prefix.0, &replaced).await.unwrap();
    assert!(goes_on(&prefix.start().await, "audit").await);
}

#[tokio::test(start_paused = true)]
async fn a_nodes_note_shows_each_way_back_to_an_earlier_witness() {
    let prefix = Prefix::used().await;
    let witness = async || Witness::current(&prefix.0).await.unwrap().unwrap();
    let (older, copy) = (witness().await, prefix.objects().await);
    prefix.start().await;
    let replaced = witness().await;
    prefix.sync(&copy).await;
    older.remove_unless_after(&prefix.0, &replaced).await.unwrap();
    assert_eq!(prefix.0.list("witnesses/").await.unwrap().len(), 0);

    // Once that is confirmed, the same note stops nobody again.
    prefix.start().await.confirm(None).await.unwrap();
    witness().await.remove_unless_after(&prefix.0, &replaced).await.unwrap();
    assert!(goes_on(&prefix.start().await, "audit").await);

    // A note that was made since then shows the same way back.
    let replaced = witness().await;
    prefix.sync(&copy).await;
    older.remove_unless_after(&prefix.0, &replaced).await.unwrap();
    assert_eq!(prefix.0.list("witnesses/").await.unwrap().len(), 0);
}

/// A put of `lineage` takes effect at once, but only a repeat at this time is answered.
struct LosesReply(Arc<MemoryBucket>, Instant);

#[async_trait]
impl Bucket for LosesReply {
    async fn get(&self, key: &str, part: Option<Range<u64>>) -> Answer<Option<Object>> {
        self.0.get(key, part).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _: Pace,
    ) -> Answer<Version> {
        if key == "lineage" {
            _ = self.0.put(key, bytes.clone(), when.clone()).await;
            sleep_until(self.1).await;
        }
        self.0.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Answer<Vec<Listed>> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Answer<()> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_whose_reply_is_lost_during_a_confirmation_keeps_its_witness() {
    let (bucket, host) = (Arc::new(MemoryBucket::default()), Arc::new(VirtualHost::new(0)));
    let prefix = Prefix(Store::new(bucket.clone(), host.clone()));
    mark_copied(&prefix.0).await.unwrap();
    let first = prefix.start().await;
    let lossy = LosesReply(bucket, Instant::now() + Duration::from_secs(2));
    let unlucky = Prefix(Store::new(Arc::new(lossy), host));
    let confirm = async {
        sleep(Duration::from_millis(100)).await;
        first.confirm(None).await.unwrap();
    };
    tokio::join!(unlucky.start(), confirm);
    assert_eq!(prefix.0.list("witnesses/").await.unwrap().len(), 1);
    assert!(goes_on(&prefix.start().await, "audit").await);
}
