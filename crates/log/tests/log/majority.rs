//! Taking and reading a lane whose slots lie on three log buckets, from states planted in each.

mod upkeep;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{ops::Range, time::Duration};

use bytes::Bytes;
use fencepost_bucket::{Bucket, BucketError, Condition, Identity, Listed, Object, Pace, Version};
use fencepost_history::History;
use fencepost_log::{Depth, LogBucket, LogSetting, SlotStore, Unleased, read_shards};
use fencepost_wire::lease::LEASE;
use tokio::time::{Instant, sleep};

use crate::*;

const LOCATIONS: [&str; 3] = ["a", "b", "c"];
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// A way to a bucket that can be cut, and on which puts of a manifest can be slow.
struct Path {
    bucket: Arc<dyn Bucket>,
    address: &'static str,
    is_cut: AtomicBool,
    manifest_delay: Duration,
    /// What each get takes.
    delay_ms: AtomicU64,
    ignores_conditions: AtomicBool,
}

impl Path {
    fn new(bucket: Arc<dyn Bucket>, manifest_delay: Duration) -> Arc<Self> {
        let (is_cut, delay_ms, ignores_conditions) = Default::default();
        Arc::new(Self { bucket, address: "", is_cut, manifest_delay, delay_ms, ignores_conditions })
    }

    fn bucket(&self) -> Result<&dyn Bucket, BucketError> {
        match self.is_cut.load(Relaxed) {
            true => Err(BucketError::Failed("it is down".into())),
            false => Ok(&*self.bucket),
        }
    }
}

#[async_trait::async_trait]
impl Bucket for Path {
    fn address(&self) -> String {
        self.address.into()
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        if let delay @ 1.. = self.delay_ms.load(Relaxed) {
            sleep(Duration::from_millis(delay)).await;
        }
        self.bucket()?.get(key, range).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        _: Pace,
    ) -> Result<Version, BucketError> {
        if key.ends_with("manifest") {
            sleep(self.manifest_delay).await;
        }
        if self.ignores_conditions.load(Relaxed) {
            self.bucket()?.delete(&[key.into()]).await?;
            return self.bucket()?.put(key, bytes, Condition::Absent).await;
        }
        self.bucket()?.put(key, bytes, condition).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket()?.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.bucket()?.delete(keys).await
    }
}

struct Rig {
    main: Store,
    paths: [Arc<Path>; 3],
    /// The epoch of the first sequencer, and where it puts its slots.
    epoch: Epoch,
    slots: SlotStore,
}

impl Rig {
    /// A lane whose first sequencer runs on log buckets.
    async fn new() -> Self {
        Self::with_first_epoch_on(&LOCATIONS).await
    }

    async fn with_first_epoch_on(locations: &[&str]) -> Self {
        let paths = [(); 3].map(|()| Path::new(Arc::new(MemoryBucket::default()), Duration::ZERO));
        let reached = paths.clone();
        let main = Store::new(Arc::new(MemoryBucket::default()), SystemHost::shared());
        let main = main.reaching(move |location| {
            Ok(reached[LOCATIONS.iter().position(|it| *it == location).unwrap()].clone())
        });
        Identity::establish(&main).await.unwrap();
        switch(&main, locations).await;
        let manifest = take(&main, "first").await.unwrap().unwrap().manifest;
        let slots = manifest.slots(&main, manifest.epoch);
        Self { main, paths, epoch: manifest.epoch, slots }
    }

    fn log(&self, bucket: usize) -> Store {
        Store::new(self.paths[bucket].bucket.clone(), SystemHost::shared())
    }

    /// Puts a batch's own slot in some buckets.
    async fn plant(&self, buckets: &[usize], number: u64, durable: u64) {
        for bucket in buckets {
            plant(&self.log(*bucket), [slot(self.epoch, number, durable)]).await;
        }
    }

    fn cut_only(&self, buckets: &[usize]) {
        (0..3).for_each(|it| self.paths[it].is_cut.store(buckets.contains(&it), Relaxed));
    }

    async fn wipe(&self, bucket: usize) {
        let listed = self.log(bucket).list("").await.unwrap();
        let keys = Vec::from_iter(listed.into_iter().map(|object| object.key));
        self.log(bucket).delete(&keys).await.unwrap();
    }

    /// The LSNs that a successor finds.
    async fn take(&self) -> Result<Vec<u64>> {
        Ok(lsns(&take(&self.main, "next").await?.unwrap()))
    }

    /// Those that a backup finds.
    async fn read(&self) -> Result<Vec<u64>> {
        let history = History::new(self.main.clone(), 1 << 20, None);
        let shards = read_shards(&self.main, &history, Depth::Quick).await?.into_values();
        let commits = shards.flat_map(|shard| shard.unwrap().logged);
        Ok(commits.map(|(_, (_, commit))| commit.lsn().0).collect())
    }

    /// Whether the first sequencer, whose lease is out, could acknowledge a batch.
    async fn acknowledges(&self, number: u64) -> bool {
        self.slots.create(&slot(self.epoch, number, number), LANE, Unleased).await == Ok(true)
    }
}

async fn switch(main: &Store, locations: &[&str]) {
    let mut buckets = Vec::new();
    for location in locations {
        buckets.push(LogBucket::establish(main, location).await.unwrap());
    }
    LogSetting::switch(main, &buckets).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slot_is_stored_and_a_lease_renewed_by_two_buckets_and_never_by_one() {
    let rig = Rig::new().await;
    for (number, cut) in [(0, &[][..]), (1, &[A]), (2, &[C]), (3, &[A, B]), (4, &[B, C])] {
        rig.cut_only(cut);
        let lacks = rig.slots.lacks(rig.epoch.slot(number), LANE, Unleased).await;
        assert_eq!([lacks == Ok(true), rig.acknowledges(number).await], [cut.len() < 2; 2]);
    }
    assert_eq!(rig.main.list(&rig.epoch.folder(LANE)).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn any_two_buckets_give_a_successor_every_acknowledged_batch() {
    for away in [A, B, C] {
        let rig = Rig::new().await;
        for (number, holders) in (0..).zip([[A, B], [B, C], [A, C], [A, B]]) {
            rig.plant(&holders, number, number).await;
        }
        rig.cut_only(&[away]);
        assert_eq!(rig.take().await.unwrap(), [1, 2, 3, 4]);
        rig.cut_only(&[]);
        assert!(!rig.acknowledges(4).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_one_bucket_holds_is_kept_and_outlives_that_bucket() {
    let rig = Rig::new().await;
    rig.plant(&[A], 0, 0).await;
    plant(&rig.log(B), [fence(rig.epoch, 0, 77, FenceKind::Run)]).await;
    rig.cut_only(&[C]);
    assert_eq!(rig.take().await.unwrap(), [1]);
    rig.cut_only(&[]);
    rig.wipe(A).await;
    assert_eq!(rig.read().await.unwrap(), [1]);
    assert_eq!(rig.take().await.unwrap(), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_successor_has_dropped_does_not_come_back_with_its_bucket() {
    let rig = Rig::new().await;
    rig.plant(&[A, B, C], 0, 0).await;
    rig.plant(&[A], 1, 1).await;
    rig.cut_only(&[A]);
    assert_eq!(rig.take().await.unwrap(), [1]);
    rig.cut_only(&[C]);
    assert_eq!(rig.read().await.unwrap(), [1]);
    assert_eq!(rig.take().await.unwrap(), [1]);
}

#[tokio::test(start_paused = true)]
async fn one_buckets_fences_end_no_epoch() {
    let rig = Rig::new().await;
    plant(&rig.log(A), (0..=REACH).map(|at| fence(rig.epoch, at, 77, FenceKind::Run))).await;
    rig.plant(&[B, C], 0, 0).await;
    rig.cut_only(&[B, C]);
    assert_eq!(rig.take().await.unwrap_err().code(), "unavailable");
    rig.cut_only(&[]);
    assert_eq!(rig.take().await.unwrap(), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_reader_counts_a_batch_only_if_no_successor_can_drop_it() {
    let rig = Rig::new().await;
    rig.plant(&[A], 0, 0).await;
    assert_eq!(rig.read().await.unwrap(), [0; 0]);
    // The third bucket may hold it too, and then it may have been acknowledged.
    rig.cut_only(&[C]);
    assert!(rig.read().await.unwrap_err().to_string().contains("nobody can tell"));
    rig.plant(&[A, B], 1, 1).await;
    assert_eq!(rig.read().await.unwrap(), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_bucket_has_no_vote_and_two_are_damage() {
    let rig = Rig::new().await;
    rig.plant(&[A, B], 0, 0).await;
    rig.wipe(A).await;
    rig.cut_only(&[B]);
    assert_eq!(rig.read().await.unwrap_err().code(), "unavailable");
    assert_eq!(rig.take().await.unwrap_err().code(), "unavailable");
    rig.cut_only(&[]);
    rig.wipe(B).await;
    assert_eq!(rig.read().await.unwrap_err().code(), "damaged");
    assert_eq!(rig.take().await.unwrap_err().code(), "damaged");
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_has_forgotten_its_fences_does_not_let_the_old_sequencer_back_in() {
    let rig = Rig::new().await;
    let identity = rig.log(A).get(Identity::KEY).await.unwrap().unwrap().bytes;
    rig.cut_only(&[C]);
    assert_eq!(rig.take().await.unwrap(), [0; 0]);
    sleep(Duration::from_secs(10)).await;
    rig.wipe(A).await;
    // Nor does it if the put of its identity lands once more.
    rig.log(A).create(Identity::KEY, identity).await.unwrap();
    rig.cut_only(&[B]);
    assert!(!rig.acknowledges(0).await);
}

#[tokio::test(start_paused = true)]
async fn no_claim_rests_on_fences_that_are_wiped_while_the_old_lease_holds() {
    let rig = Rig::new().await;
    rig.cut_only(&[C]);
    let wipe = async {
        sleep(LEASE - Duration::from_millis(10)).await;
        rig.wipe(A).await;
    };
    assert_eq!(tokio::join!(rig.take(), wipe).0.unwrap_err().code(), "unavailable");
    assert_eq!(Manifest::load(&rig.main, LANE).await.unwrap().epoch, rig.epoch);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_bucket_joins_again_in_the_next_epoch() {
    let rig = Rig::new().await;
    rig.wipe(A).await;
    LogSetting::rejoin(&rig.main, rig.slots.buckets().next().unwrap()).await.unwrap();
    let manifest = take(&rig.main, "second").await.unwrap().unwrap().manifest;
    rig.cut_only(&[B]);
    assert!(!rig.acknowledges(40).await);
    let (slots, first) = (manifest.slots(&rig.main, manifest.epoch), slot(manifest.epoch, 0, 0));
    assert_eq!(slots.create(&first, LANE, Unleased).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_log_runs_on_through_changes_of_its_buckets() {
    let rig = Rig::new().await;
    rig.plant(&[A, B], 0, 0).await;
    for (number, locations) in [(1, &[][..]), (2, &LOCATIONS), (3, &[]), (4, &[])] {
        switch(&rig.main, locations).await;
        let manifest = take(&rig.main, "next").await.unwrap().unwrap().manifest;
        let slots = manifest.slots(&rig.main, manifest.epoch);
        assert_eq!(slots.is_main(), locations.is_empty());
        let batches = vec![PackedBatch::of(&Batch::new(batch(number)))];
        let content = Content::Commits { durable: 0, batches };
        let first = Slot { position: manifest.epoch.slot(0), content };
        assert_eq!(slots.create(&first, LANE, Unleased).await, Ok(true));
        assert_eq!(rig.read().await.unwrap(), Vec::from_iter(1..=number + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn fences_in_the_main_bucket_end_no_epoch_that_turns_out_to_lie_on_log_buckets() {
    let rig = Rig::with_first_epoch_on(&[]).await;
    switch(&rig.main, &LOCATIONS).await;
    let manifest = Manifest::load(&rig.main, LANE).await.unwrap();
    let slow = |seconds| rig.main.through(|it| Path::new(it, Duration::from_secs(seconds)));
    let first = Takeover::begin(&slow(1), manifest.clone()).await.unwrap();
    let rival = Takeover::begin(&slow(2), manifest).await.unwrap();
    // The rival finds the first's fences and no claim, so it fences the first's epoch too.
    let (first, rival) = tokio::join!(first.finish("first"), async {
        sleep(Duration::from_millis(10)).await;
        rival.finish("rival").await
    });
    let epoch = first.unwrap().unwrap().manifest.epoch;
    assert!(rig.main.get(&epoch.slot(0).key(LANE)).await.unwrap().is_some());
    assert!(rival.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_the_move_to_log_buckets_is_damage() {
    let rig = Rig::with_first_epoch_on(&[]).await;
    let (key, history) = (Manifest::key(LANE), History::new(rig.main.clone(), 1 << 20, None));
    let old = rig.main.get(&key).await.unwrap().unwrap().bytes;
    switch(&rig.main, &LOCATIONS).await;
    let manifest = take(&rig.main, "second").await.unwrap().unwrap().manifest;
    let slots = manifest.slots(&rig.main, manifest.epoch);
    assert_eq!(slots.create(&slot(manifest.epoch, 0, 0), LANE, Unleased).await, Ok(true));
    rig.main.delete(std::slice::from_ref(&key)).await.unwrap();
    rig.main.create(&key, old).await.unwrap();
    let put_back = Manifest::load(&rig.main, LANE).await.unwrap();
    let refusal = Takeover::audited(&rig.main, &history, put_back).await.err().unwrap();
    assert_eq!(refusal.code(), "damaged");
}

#[tokio::test(start_paused = true)]
async fn the_epochs_of_rivals_that_a_late_claim_has_outrun_are_no_damage() {
    let rig = Rig::with_first_epoch_on(&[]).await;
    switch(&rig.main, &LOCATIONS).await;
    let manifest = Manifest::load(&rig.main, LANE).await.unwrap();
    let contend = async |turn: u64| {
        let slow = rig.main.through(|it| Path::new(it, Duration::from_secs(3)));
        let takeover = Takeover::begin(&slow, manifest.clone()).await.unwrap();
        sleep(Duration::from_millis(500 * turn)).await;
        takeover.finish("rival").await.unwrap().is_some()
    };
    assert_eq!(futures::future::join_all([0, 1, 2].map(contend)).await, [true, false, false]);
    let listed = rig.main.list("lanes/").await.unwrap();
    let epochs = listed.iter().filter_map(|it| Epoch::parse(it.key.split('/').nth(2)?));
    let stray = epochs.max_by_key(|epoch| epoch.number).unwrap();
    assert_eq!(stray.number, rig.epoch.number + 2);
    assert_eq!(rig.read().await, Ok(vec![]));

    // They stay once the layout has forgotten the late epoch. A commit in one is still damage.
    switch(&rig.main, &[]).await;
    let mut manifest = take(&rig.main, "back").await.unwrap().unwrap().manifest;
    manifest.raise_floor(0, []);
    assert!(matches!(manifest.save(&rig.main).await, Ok(Save::Won)));
    assert_eq!(rig.read().await, Ok(vec![]));
    plant(&rig.main, [slot(stray, 200, 0)]).await;
    assert_eq!(rig.read().await.unwrap_err().code(), "damaged");
}

#[tokio::test(start_paused = true)]
async fn a_slow_third_bucket_gives_the_batches_that_a_half_emptied_one_has_lost() {
    for (kept, acknowledged) in [(0, 1), (5, 10), (2, 300)] {
        let rig = Rig::new().await;
        for number in 0..acknowledged {
            rig.plant(if number < kept { &[B, C] } else { &[B] }, number, number).await;
        }
        rig.paths[B].delay_ms.store(500, Relaxed);
        assert_eq!(rig.take().await.unwrap(), Vec::from_iter(1..=acknowledged));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit is lost")]
async fn so_does_one_that_takes_over_a_second() {
    let rig = Rig::new().await;
    rig.plant(&[B], 0, 0).await;
    rig.paths[B].delay_ms.store(1500, Relaxed);
    assert_eq!(rig.take().await.unwrap(), [1], "a commit is lost");
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_freezes_in_a_takeover_does_not_hold_it_up() {
    let rig = Rig::new().await;
    rig.plant(&[A, B, C], 0, 0).await;
    // So A and B are the first to be fenced.
    rig.paths[C].delay_ms.store(20, Relaxed);
    let freeze = async {
        sleep(LEASE / 2).await;
        rig.paths[A].delay_ms.store(60_000, Relaxed);
    };
    let began = Instant::now();
    assert_eq!(tokio::join!(rig.take(), freeze).0.unwrap(), [1]);
    assert!(began.elapsed() < 2 * LEASE, "{:?}", began.elapsed());
}
