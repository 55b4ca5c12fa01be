//! What a backup keeps over days and months, in virtual time.

mod consumers;
mod forks;
mod recoveries;
mod spills;

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::envelope::{Stored, checksum};
use fencepost_bucket::{
    Bucket, BucketError, Condition, Identity, Listed, MemoryBucket, Object, Pace, Store, Version,
    VirtualHost,
};
use fencepost_core::{
    Changes, CommitId, Head, Lane, Proposal, Resize, Result, Shard, Timestamp, VolumeName, Write,
};
use fencepost_history::{History, Part, ShardHistory};
use fencepost_log::Manifest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::choice::choose;
use crate::{Backup, Options, Source, forks::Entries, generation::Generation, settings::Settings};

const DAY: Duration = Duration::from_secs(24 * 3600);
const BRIEFLY: Option<Duration> = Some(Duration::from_secs(1));

/// A generation as release 0.5 stores it.
#[derive(Serialize, Deserialize)]
struct Earlier(u64, u64, u128, bool, Entries, Settings);

impl Stored for Earlier {
    const KIND: [u8; 4] = Generation::KIND;
}

struct Site {
    cluster: Store,
    vault: Store,
    elsewhere: Store,
}

impl Site {
    async fn new() -> Self {
        Self::on(Arc::default()).await
    }

    /// With this bucket for the cluster.
    async fn on(bucket: Arc<MemoryBucket>) -> Self {
        let host = Arc::new(VirtualHost::new(0));
        let buckets = [bucket, Arc::default(), Arc::default()];
        let [cluster, vault, elsewhere] = buckets.map(|it| Store::new(it, host.clone()));
        Identity::establish(&cluster).await.unwrap();
        let manifest = Manifest::recovered(Shard::all().map(|shard| (shard, 0, Arc::default())));
        cluster.create(&Manifest::key(Lane::FIRST), manifest.seal()).await.unwrap();
        Self { cluster, vault, elsewhere }
    }

    /// Backs up a day from now, and gives the warnings.
    async fn next_night(&self, keep: Option<Duration>) -> String {
        sleep(DAY).await;
        let warnings = Arc::new(Mutex::new(String::new()));
        let (ends, told) = ((self.cluster.clone(), self.vault.clone()), warnings.clone());
        let options = Options { place: "s3://shops/live".into(), keep, takes_over: false };
        let backup = Backup::open(ends, options, Arc::default(), move |fault| {
            told.lock().push_str(&fault.to_string());
        });
        backup.await.unwrap().once().await.unwrap();
        warnings.lock().clone()
    }

    async fn nights(&self, count: usize, keep: Option<Duration>) {
        for _ in 0..count {
            assert_eq!(self.next_night(keep).await, "");
        }
    }

    async fn back_up(&self, takes_over: bool) -> Result<()> {
        let ends = (self.cluster.clone(), self.vault.clone());
        let options = Options { place: "s3://shops/live".into(), keep: None, takes_over };
        Backup::open(ends, options, Arc::default(), |_| ()).await?.once().await
    }

    /// Reads all that a recovery would, and gives its generation.
    async fn check(&self, time: Option<Timestamp>) -> Result<u64> {
        let source = Source::open(self.vault.clone(), time, Arc::default(), |_| ()).await?;
        Ok(source.check().await?.generation)
    }

    /// Leaves the cluster one commit, which is always the same, in the segment with this number.
    async fn store_the_sale(&self, segment: u32) {
        self.store_sales(1, segment).await;
    }

    /// The same for several commits, which are a microsecond apart.
    async fn store_sales(&self, count: u32, segment: u32) {
        let (volume, empty) = ("shop".parse::<VolumeName>().unwrap(), ShardHistory::default());
        let (mut head, mut sales) = (Head::default(), Vec::new());
        for number in 0..count {
            let write = Write { page: 0, offset: 0, data: "sold".into() };
            let sale = Proposal {
                volume: volume.clone(),
                id: CommitId::from_random(number.into()),
                base: head.into(),
                reads: None,
                changes: Changes::of(vec![write]).unwrap(),
                resize: Resize::Fit,
                attributes: Default::default(),
            };
            let time = Timestamp(VirtualHost::START.0 + u64::from(number));
            let commit = sale.into_commit(&head, time);
            head = commit.head;
            sales.push((String::new(), (volume.clone(), commit.into())));
        }
        let (history, home) = (History::new(self.cluster.clone(), 1 << 20, None), volume.shard());
        let tail = history.tail(&empty, sales).await;
        let (sold, tail) =
            history.seal_tail((home, segment, 0), &empty, tail.unwrap()).await.unwrap();
        let tail = tail.unwrap();
        self.cluster.create(&tail.part.key(), tail.bytes).await.unwrap();
        let of = |shard| Arc::new(if shard == home { sold.clone() } else { empty.clone() });
        let manifest =
            Manifest::recovered(Shard::all().map(|shard| (shard, segment.max(1), of(shard))));
        self.cluster.delete(&[Manifest::key(Lane::FIRST)]).await.unwrap();
        self.cluster.create(&Manifest::key(Lane::FIRST), manifest.seal()).await.unwrap();
    }

    /// Makes it, and gives its bytes.
    async fn first_generation(&self, is_of_0_5: bool) -> Bytes {
        self.nights(1, None).await;
        if is_of_0_5 {
            self.as_if_made_by_0_5().await;
        }
        self.vault.get(&Generation::key(1)).await.unwrap().unwrap().bytes
    }

    async fn generations(&self) -> Vec<u64> {
        Generation::list(&self.vault).await.unwrap().iter().map(|it| it.number).collect()
    }

    async fn as_if_made_by_0_5(&self) {
        let keeps = self.vault.list("keep/").await.unwrap().into_iter().map(|it| it.key);
        self.vault.delete(&Vec::from_iter(keeps)).await.unwrap();
        for key in self.generations().await.into_iter().map(Generation::key) {
            let (earlier, _) = self.vault.load::<Earlier>(&key).await.unwrap().unwrap();
            self.vault.delete(std::slice::from_ref(&key)).await.unwrap();
            self.vault.create(&key, earlier.seal_as(5)).await.unwrap();
        }
    }

    /// Copies the backup object by object, last key first, and goes on there.
    async fn move_vault(&mut self, gap: Duration) {
        for object in self.vault.list("").await.unwrap().iter().rev() {
            let Some(found) = self.vault.get(&object.key).await.unwrap() else { continue };
            self.elsewhere.create(&object.key, found.bytes).await.unwrap();
            sleep(gap).await;
        }
        self.vault = self.elsewhere.clone();
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_without_keep_has_the_longest_that_was_asked_for() {
    let site = Site::new().await;
    site.nights(12, None).await;
    assert_eq!(site.generations().await, Vec::from_iter(4..=12));
    site.nights(1, Some(20 * DAY)).await;
    site.nights(17, None).await;
    assert_eq!(site.generations().await, Vec::from_iter(9..=30));
    site.nights(1, Some(Duration::from_secs(1))).await;
    site.nights(10, None).await;
    assert_eq!(site.generations().await, Vec::from_iter(30..=41));
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_0_5_keeps_its_past_until_a_run_says_for_how_long() {
    let site = Site::new().await;
    site.nights(3, Some(90 * DAY)).await;
    site.as_if_made_by_0_5().await;
    sleep(30 * DAY).await;
    for _ in 0..2 {
        assert!(site.next_night(None).await.contains("give --keep once"));
    }
    assert_eq!(site.generations().await, [1, 2, 3, 4, 5]);
    site.nights(1, Some(7 * DAY)).await;
    site.nights(1, None).await;
    assert_eq!(site.generations().await, [3, 4, 5, 6, 7]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_was_moved_loses_its_past_neither_early_nor_late() {
    for (is_of_0_5, gap) in [(false, Duration::ZERO), (true, Duration::ZERO), (false, DAY / 12)] {
        let mut site = Site::new().await;
        site.nights(5, None).await;
        if is_of_0_5 {
            site.as_if_made_by_0_5().await;
        }
        site.move_vault(gap).await;
        site.nights(1, Some(7 * DAY)).await;
        assert_eq!(site.generations().await, [1, 2, 3, 4, 5, 6]);
        site.nights(4, None).await;
        let first = if is_of_0_5 { 1 } else { 2 + u64::from(!gap.is_zero()) };
        assert_eq!(site.generations().await, Vec::from_iter(first..=10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_generation_that_came_back_long_after_its_objects_went_goes_again() {
    for is_of_0_5 in [false, true] {
        let site = Site::new().await;
        site.store_the_sale(0).await;
        let late = site.first_generation(is_of_0_5).await;
        site.store_the_sale(1).await;
        site.nights(2, BRIEFLY).await;
        assert_eq!(site.generations().await, [2, 3]);
        site.vault.create(&Generation::key(1), late).await.unwrap();
        site.nights(1, None).await;
        assert_eq!(site.generations().await, [2, 3, 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_came_back_whole_can_be_recovered_and_expires_when_it_would_have() {
    for is_of_0_5 in [false, true] {
        let site = Site::new().await;
        site.store_the_sale(0).await;
        let late = site.first_generation(is_of_0_5).await;
        let time = site.vault.host().now();
        site.nights(4, Some(7 * DAY)).await;
        site.vault.delete(&[Generation::key(1)]).await.unwrap();
        site.vault.create(&Generation::key(1), late).await.unwrap();
        site.nights(1, None).await;
        assert_eq!(site.check(Some(time)).await, Ok(1));
        site.nights(1, Some(9 * DAY / 2)).await;
        assert_eq!(site.generations().await, Vec::from_iter(2..=7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweeps_late_delete_takes_nothing_from_a_copy_that_has_taken_over() {
    let (mut site, bucket) = (Site::new().await, Arc::new(Watched::default()));
    site.vault = Store::new(bucket.clone(), site.cluster.host().clone());
    for segment in [0, 1] {
        site.store_the_sale(segment).await;
        site.nights(2, BRIEFLY).await;
    }
    site.store_the_sale(0).await;
    fencepost_consumers::mark_copied(&site.cluster).await.unwrap();
    site.back_up(true).await.unwrap();
    site.check(None).await.unwrap();

    let late = bucket.deleted.lock().clone();
    bucket.objects.delete(&late).await.unwrap();
    let checked = site.check(None).await;
    site.back_up(false).await.unwrap();
    site.check(None).await.expect("the next backup mends it");
    checked.expect("the newest generation lacks an object");

    bucket.objects.delete(&late).await.unwrap();
    site.nights(3, BRIEFLY).await;
    bucket.objects.delete(&late).await.unwrap();
    site.check(None).await.expect("a spare outlasts the take-over's generation");
    site.store_the_sale(2).await;
    site.nights(2, BRIEFLY).await;
    assert_eq!(site.vault.list("spares/").await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_has_lost_all_its_bytes_is_damaged() {
    for key in ["consumers/audit", "expiry/00"] {
        let site = Site::new().await;
        site.cluster.create(key, Bytes::new()).await.unwrap();
        let refusal = site.back_up(false).await.unwrap_err().to_string();
        assert!(refusal.contains(&format!("{key} is damaged")), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_take_over_drops_no_last_good_copy_of_a_damaged_setting() {
    let site = Site::new().await;
    fencepost_consumers::set_retention(&site.cluster, Some(DAY)).await.unwrap();
    site.back_up(false).await.unwrap();
    let good = site.cluster.get("retention").await.unwrap().unwrap();
    site.cluster.put("retention", "rubbish".into(), Condition::Is(good.version)).await.unwrap();
    fencepost_consumers::mark_copied(&site.cluster).await.unwrap();
    let refusal = site.back_up(true).await.unwrap_err().to_string();
    assert!(refusal.contains("retention is damaged"), "{refusal}");
    let (newest, _) = choose(&site.vault, None, &|_| ()).await.unwrap();
    assert_eq!(newest.settings.0["retention"], good.bytes);
}

/// A whole generation takes a second to read.
#[derive(Default)]
struct Watched {
    objects: MemoryBucket,
    /// When each of those reads began.
    reads: Mutex<Vec<Instant>>,
    deleted: Mutex<Vec<String>>,
}

#[async_trait]
impl Bucket for Watched {
    async fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        if key.starts_with("generations/") && part.is_none() {
            self.reads.lock().push(Instant::now());
            sleep(Duration::from_secs(1)).await;
        }
        self.objects.get(key, part).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _: Pace,
    ) -> Result<Version, BucketError> {
        self.objects.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.objects.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.deleted.lock().extend_from_slice(keys);
        self.objects.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn large_generations_are_read_one_at_a_time_and_few_for_a_time() {
    let (mut site, bucket) = (Site::new().await, Arc::new(Watched::default()));
    let host = site.cluster.host().clone();
    site.vault = Store::new(bucket.clone(), host.clone());
    site.nights(60, Some(90 * DAY)).await;
    let time = Timestamp(VirtualHost::START.0 + (5 * DAY / 2).as_micros() as u64);
    bucket.reads.lock().clear();
    let repeats = site.vault.counts().repeats;
    let (chosen, _) = choose(&site.vault, Some(time), &|_| ()).await.unwrap();
    let count = bucket.reads.lock().len() as u64 - (site.vault.counts().repeats - repeats);
    assert!(chosen.number == 2 && count < 25, "{} after {count} reads", chosen.number);

    let mut cursors = Vec::from_iter((0..17 << 17).flat_map(|_| host.random().to_le_bytes()));
    cursors.extend(checksum(&cursors).to_le_bytes());
    site.cluster.create("consumers/all", cursors.into()).await.unwrap();
    let bucket = Arc::new(Watched::default());
    site.vault = Store::new(bucket.clone(), host);
    site.nights(4, None).await;
    assert!(bucket.reads.lock().is_sorted_by(|a, b| *b - *a >= Duration::from_secs(1)));
}

#[tokio::test(start_paused = true)]
async fn a_copy_must_take_a_backup_of_0_5_over_too() {
    let site = Site::new().await;
    site.nights(1, None).await;
    site.as_if_made_by_0_5().await;
    fencepost_consumers::mark_copied(&site.cluster).await.unwrap();
    for (takes_over, goes_on) in [(false, false), (true, true), (false, true)] {
        let ends = (site.cluster.clone(), site.vault.clone());
        let options = Options { place: "s3://shops/second".into(), keep: None, takes_over };
        let run = async { Backup::open(ends, options, Arc::default(), |_| ()).await?.once().await };
        assert_eq!(run.await.is_ok(), goes_on);
    }
}
