//! Copies, buckets that have changed hands, and salvage.

use fencepost_core::{Fork, Tenure, VolumeName};
use fencepost_history::Tuning;
use fencepost_log::Watermark;
use fencepost_log::{Loss, Provenance, Salvage, collect_from_log_buckets, list_all_traffic};

use super::*;

/// The bucket, at another address.
fn elsewhere(bucket: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
    let (is_cut, manifest_delay, delay_ms, ignores_conditions) = Default::default();
    Arc::new(Path {
        bucket,
        address: "elsewhere",
        is_cut,
        manifest_delay,
        delay_ms,
        ignores_conditions,
    })
}

/// Makes commits that follow each other.
#[derive(Default)]
struct Heads(std::collections::BTreeMap<&'static str, Head>);

impl Heads {
    fn commit(&mut self, volume: &'static str) -> VolumeCommit {
        let write = Write { page: 0, offset: 0, data: "sold".into() };
        self.next(volume, Changes::of(vec![write]).unwrap(), Resize::Fit)
    }

    fn fork(&mut self, parent: &str, child: &'static str) -> VolumeCommit {
        let fork = Fork::from((parent.parse().unwrap(), self.0[parent]));
        self.next(child, Changes::Fork(fork.into()), Resize::To(1))
    }

    fn next(&mut self, name: &'static str, changes: Changes, resize: Resize) -> VolumeCommit {
        let head = self.0.entry(name).or_default();
        let (id, base) = (CommitId::from_random(head.lsn.0.into()), head.lsn.into());
        let (volume, reads, attributes) = (name.parse().unwrap(), None, Default::default());
        let proposal = Proposal { volume, id, base, reads, changes, resize, attributes };
        let commit = proposal.into_commit(head, Timestamp(1));
        *head = commit.head;
        (name.parse().unwrap(), Arc::new(commit))
    }
}

impl Rig {
    /// Gives each commit a slot of its own, in one bucket.
    async fn plant_commits(&self, epoch: Epoch, commits: Vec<(usize, VolumeCommit)>) {
        for (number, (bucket, commit)) in (0..).zip(commits) {
            let batches = vec![PackedBatch::of(&Batch::new(vec![commit]))];
            let content = Content::Commits { durable: number, batches };
            plant(&self.log(bucket), [Slot { position: epoch.slot(number), content }]).await;
        }
    }

    async fn loss(&self, lost: &[String]) -> Result<Option<Loss>> {
        Salvage::loss(&self.main, &LogSetting::load(&self.main).await?, lost).await
    }

    async fn plan(&self, lost: &[String]) -> Result<Salvage> {
        Salvage::plan(&self.main, &LogSetting::load(&self.main).await?, lost).await
    }

    /// The commits that a successor finds after a salvage.
    async fn salvage(&self, lost: &[String]) -> Vec<String> {
        self.plan(lost).await.unwrap().carry_out(&self.main).await.unwrap();
        switch(&self.main, &[]).await;
        fencepost_log::verify(&self.main).await.unwrap();
        let commits = take(&self.main, "next").await.unwrap().unwrap().commits.into_iter();
        commits.map(|(_, (volume, commit))| format!("{volume} {}", commit.lsn())).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_main_bucket_is_told_from_the_original_and_gets_none_of_its_log_buckets() {
    let rig = Rig::new().await;
    let setting = LogSetting::load(&rig.main).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let copy = rig.main.through(|_| Arc::new(MemoryBucket::default()));
    sleep(Duration::from_secs(1)).await;
    for Listed { key, .. } in rig.main.list("").await.unwrap() {
        copy.create(&key, rig.main.get(&key).await.unwrap().unwrap().bytes).await.unwrap();
    }
    assert_eq!(setting.provenance(&rig.main).await, Ok(Provenance::Original));
    assert_eq!(setting.provenance(&copy).await, Ok(Provenance::Copy));
    assert_eq!(LogBucket::establish(&copy, "a").await.unwrap_err().code(), "invalid");

    // This one has the same dates too.
    let twin = rig.main.through(elsewhere);
    assert_eq!(setting.provenance(&twin).await, Ok(Provenance::Unknown));
    LogSetting::disown(&twin).await.unwrap();
    assert_eq!(setting.provenance(&twin).await, Ok(Provenance::Copy));
    LogSetting::clear(&twin).await.unwrap();
    assert_eq!(LogSetting::load(&twin).await.unwrap().locations().count(), 0);
    assert_eq!(LogBucket::establish(&twin, "a").await.unwrap_err().code(), "invalid");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_written_or_found_to_delete_in_a_bucket_that_has_gone_to_another_cluster() {
    let rig = Rig::new().await;
    rig.wipe(A).await;
    let other = rig.main.through(|_| Arc::new(MemoryBucket::default()));
    LogBucket::establish(&other, "a").await.unwrap();
    plant(&rig.log(A), [slot(Epoch::default().next(7), 0, 0)]).await;
    let before = rig.log(A).list("").await.unwrap();

    let manifest = take(&rig.main, "second").await.unwrap().unwrap().manifest;
    let (slots, first) = (manifest.slots(&rig.main, manifest.epoch), slot(manifest.epoch, 0, 0));
    assert_eq!(slots.create(&first, LANE, Unleased).await, Ok(true));
    collect_from_log_buckets(&rig.slots, LANE, rig.epoch.slot(0), 7).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(rig.log(A).list("").await.unwrap(), before);

    switch(&rig.main, &[]).await;
    let setting = LogSetting::load(&rig.main).await.unwrap();
    assert!(setting.list_traffic(&rig.log(B)).await.is_ok());
    assert!(setting.list_traffic(&rig.log(A)).await.is_err());
    assert!(list_all_traffic(&rig.main).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn an_empty_bucket_at_an_unknown_address_is_not_taken_for_a_wiped_one() {
    let rig = Rig::new().await;
    let misled = rig.main.clone().reaching(|_| Ok(elsewhere(Arc::new(MemoryBucket::default()))));
    let setting = LogSetting::load(&rig.main).await.unwrap();
    let refusal = LogSetting::rejoin(&misled, &setting.buckets[A]).await.unwrap_err();
    assert_eq!(refusal.code(), "invalid");
    assert_eq!(LogSetting::load(&rig.main).await.unwrap(), setting);
    assert!(Salvage::plan(&misled, &setting, &[]).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_is_sent_again_still_follows_the_setting() {
    let rig = Rig::new().await;
    switch(&rig.main, &[]).await;
    let mut manifest = Manifest::load(&rig.main, LANE).await.unwrap();
    let takeover = Takeover::begin(&rig.main, manifest.clone()).await.unwrap();
    assert!(matches!(manifest.save(&rig.main).await, Ok(Save::Won)));
    let manifest = takeover.finish("second").await.unwrap().unwrap().manifest;
    assert_eq!(manifest.layout.buckets(manifest.epoch), []);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_is_needed_only_once_two_buckets_are_lost() {
    let rig = Rig::new().await;
    rig.plant(&[A, B], 0, 0).await;
    rig.wipe(A).await;
    // Only a successor can decide on a batch that one bucket holds.
    let doubt = rig.loss(&["a".into()]).await.unwrap_err();
    assert!(doubt.to_string().contains("start a node"), "{doubt}");
    rig.plant(&[C], 0, 0).await;
    assert_eq!(rig.loss(&["a".into()]).await, Ok(None));
    assert_eq!(rig.loss(&["b".into()]).await, Ok(Some(Loss::Buckets)));
    rig.cut_only(&[B]);
    assert_eq!(rig.loss(&[]).await.unwrap_err().code(), "unavailable");
    rig.cut_only(&[]);
    rig.wipe(B).await;
    // Neither is forgotten when they have joined again.
    for wiped in rig.slots.buckets().take(2) {
        LogSetting::rejoin(&rig.main, wiped).await.unwrap();
    }
    assert_eq!(LogSetting::damaged_lanes(&rig.main, &[]).await, Ok(vec![LANE]));
}

#[tokio::test(start_paused = true)]
async fn a_salvage_ends_only_the_histories_that_have_a_gap_and_no_epoch_past_its_end() {
    let (rig, mut heads) = (Rig::new().await, Heads::default());
    rig.plant_commits(rig.epoch, vec![(C, heads.commit("shop"))]).await;
    rig.cut_only(&[A]);
    let second = take(&rig.main, "second").await.unwrap().unwrap().manifest.epoch;
    rig.cut_only(&[]);
    // The first sequencer's next put lands in a bucket that has lost its fences.
    rig.wipe(A).await;
    let batches = vec![PackedBatch::of(&Batch::new(vec![heads.commit("late")]))];
    let content = Content::Commits { durable: 1, batches };
    plant(&rig.log(A), [Slot { position: rig.epoch.slot(1), content }]).await;
    let commits = [(C, "shop"), (B, "shop"), (C, "other"), (C, "shop"), (C, "other")];
    rig.plant_commits(second, commits.map(|(to, it)| (to, heads.commit(it))).into()).await;
    rig.wipe(B).await;
    assert_eq!(rig.take().await.unwrap_err().code(), "damaged");
    rig.cut_only(&[B]);
    assert_eq!(rig.plan(&[]).await.err().unwrap().code(), "unavailable");
    let plan = rig.plan(&["b".into()]).await.unwrap();
    assert_eq!(plan.lanes[0].dropped, [("shop".parse().unwrap(), 1)].into());
    assert_eq!(rig.salvage(&["b".into()]).await, ["shop 1", "shop 2", "other 1", "other 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_keeps_no_fork_without_its_parents_state() {
    let (rig, mut heads) = (Rig::new().await, Heads::default());
    let commits = vec![
        (C, heads.commit("shop")),
        (C, heads.fork("shop", "early")),
        (B, heads.commit("shop")),
        (C, heads.fork("shop", "child")),
        (C, heads.commit("child")),
        (C, heads.fork("child", "grandchild")),
    ];
    rig.plant_commits(rig.epoch, commits).await;
    assert_eq!(rig.salvage(&["a".into(), "b".into()]).await, ["shop 1", "early 1"]);
}

impl Rig {
    /// Stores a segment, as a sequencer does just before it lists that in its manifest. Gives the parts.
    async fn flush(&self, commits: &[VolumeCommit], tuning: Tuning) -> Vec<String> {
        let (shard, tenure) = (commits[0].0.shard(), Tenure { moves: 0, epoch: 1 });
        let runs = commits.chunk_by(|a, b| a.0 == b.0);
        let runs = runs.map(|run| (run[0].0.clone(), run.iter().map(|it| it.1.clone()).collect()));
        let history = History::new(self.main.clone(), 1 << 20, None).with_tuning(tuning);
        // A blocking task keeps the paused clock from jumping while the flush waits for another thread.
        // Otherwise its put would seem to hang, and be made again under a second key.
        let (flushing, flushed) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || flushed.recv());
        history.flush(shard, tenure, &Default::default(), runs.collect()).await.unwrap();
        drop(flushing);
        let listed = self.main.list(&format!("shards/{shard}/")).await.unwrap();
        listed.into_iter().map(|it| it.key).collect()
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) {
        self.main.delete(&[key.into()]).await.unwrap();
        self.main.create(key, bytes).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_salvage_keeps_the_commits_of_a_segment_that_no_manifest_lists() {
    for part_bytes in [Tuning::default().part_bytes, 1] {
        let (rig, mut heads) = (Rig::new().await, Heads::default());
        let page = |page| Write { page, offset: 0, data: vec![7; 4096].into() };
        let large = Changes::of((0..40).map(page).collect()).unwrap();
        let (first, second) = (heads.commit("shop"), heads.commit("shop"));
        let flushed = [first.clone(), second, heads.next("shop", large, Resize::Fit)];
        let parts = rig.flush(&flushed, Tuning { part_bytes, ..Tuning::default() }).await;
        assert_eq!(parts.len() > 1, part_bytes == 1);
        rig.plant_commits(rig.epoch, vec![(C, first), (C, heads.commit("shop"))]).await;
        let kept = rig.salvage(&["a".into(), "b".into()]).await;
        assert_eq!(kept, ["shop 1", "shop 2", "shop 3", "shop 4"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_salvage_deletes_such_a_segment_if_it_does_not_follow() {
    let (rig, mut heads) = (Rig::new().await, Heads::default());
    let [first, _, third] = [(); 3].map(|()| heads.commit("shop"));
    rig.flush(&[third], Tuning::default()).await;
    rig.plant_commits(rig.epoch, vec![(C, first)]).await;
    assert_eq!(rig.salvage(&["a".into(), "b".into()]).await, ["shop 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_keeps_no_commit_whose_upload_or_shard_the_main_bucket_lacks() {
    let (rig, mut heads) = (Rig::new().await, Heads::default());
    let original = rig.main.through(|_| Arc::new(MemoryBucket::default()));
    let (shop, moved): (VolumeName, VolumeName) =
        ("shop".parse().unwrap(), "moved".parse().unwrap());
    let writes = (0..400).map(|page| Write { page, offset: 0, data: vec![7; 4096].into() });
    let history = History::new(original, 1 << 20, None);
    let writes = Box::pin(futures::stream::iter([Ok(writes.collect())]));
    let upload = history.upload(&shop, Tenure { moves: 0, epoch: 1 }, writes).await.unwrap();
    let mut manifest = Manifest::load(&rig.main, LANE).await.unwrap();
    let claim = manifest.shards.get_mut(&moved.shard()).unwrap();
    (claim.moves, claim.lane) = (1, Lane(1));
    assert!(matches!(manifest.save(&rig.main).await, Ok(Save::Won)));
    let first = heads.commit("shop");
    let large = heads.next("shop", Changes::Bulk(upload.into()), Resize::Fit);
    let commits = [first, large, heads.commit("shop"), heads.commit("moved")];
    rig.plant_commits(rig.epoch, commits.map(|it| (C, it)).into()).await;
    assert_eq!(rig.salvage(&[]).await, ["shop 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_main_bucket_that_is_put_back_calls_for_a_salvage_and_a_lone_manifest_gets_none() {
    let (rig, key) = (Rig::new().await, Manifest::key(LANE));
    let old = rig.main.get(&key).await.unwrap().unwrap().bytes;
    let later = take(&rig.main, "second").await.unwrap().unwrap().manifest;
    let (slots, first) = (later.slots(&rig.main, later.epoch), slot(later.epoch, 0, 0));
    assert_eq!(slots.create(&first, LANE, Unleased).await, Ok(true));
    rig.overwrite(&key, old).await;
    assert_eq!(rig.loss(&[]).await, Ok(Some(Loss::Mismatch)));
    assert!(rig.plan(&[]).await.is_ok());
    Watermark { acted_on: later.counter, adopted: 0 }.raise(&rig.main, LANE).await.unwrap();
    assert_eq!(rig.plan(&[]).await.err().unwrap().code(), "damaged");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_setting_is_made_anew_and_a_copy_stays_one() {
    let rig = Rig::new().await;
    let setting = LogSetting::load(&rig.main).await.unwrap();
    LogSetting::default().mend(&rig.main).await.unwrap();
    assert_eq!(LogSetting::load(&rig.main).await.unwrap(), setting);
    let snapshot = rig.main.through(elsewhere);
    for provenance in [Provenance::Unknown, Provenance::Copy] {
        rig.overwrite(LogSetting::KEY, "damaged".into()).await;
        LogSetting::rebuild(&snapshot).await.unwrap().mend(&snapshot).await.unwrap();
        let mended = LogSetting::load(&snapshot).await.unwrap();
        assert_eq!(mended.buckets, setting.buckets);
        assert_eq!(mended.provenance(&snapshot).await, Ok(provenance));
        LogSetting::disown(&rig.main).await.unwrap();
    }
    rig.main.delete(&[LogSetting::OWNER_KEY.into()]).await.unwrap();
    assert_eq!(setting.provenance(&rig.main).await.unwrap_err().code(), "damaged");
}

#[tokio::test(start_paused = true)]
async fn a_process_that_reaches_no_log_bucket_vouches_for_no_address() {
    let rig = Rig::new().await;
    let bucket = Arc::new(MemoryBucket::default());
    let without_keys = Store::new(elsewhere(bucket.clone()), SystemHost::shared());
    let original = rig.main.through(|_| bucket);
    Identity::establish(&original).await.unwrap();
    futures::future::join_all([A, B, C].map(|it| rig.wipe(it))).await;
    switch(&original, &LOCATIONS).await;
    let setting = LogSetting::switch(&without_keys, &[]).await.unwrap();
    assert_eq!(setting.provenance(&original.through(elsewhere)).await, Ok(Provenance::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_salvage_that_is_cut_short_before_the_setting_is_still_called_for() {
    let (rig, lost) = (Rig::new().await, ["a".into(), "b".into()]);
    rig.cut_only(&[A, B]);
    rig.plan(&lost).await.unwrap().carry_out(&rig.main).await.unwrap();
    assert_eq!(rig.loss(&lost).await, Ok(Some(Loss::Buckets)));
}

#[tokio::test(start_paused = true)]
async fn a_salvage_that_is_cut_short_keeps_its_share_of_a_segment_that_it_gives_up() {
    for has_stored_the_manifest in [false, true] {
        let (rig, mut heads) = (Rig::new().await, Heads::default());
        let mut names = (0..).map(|number| &*format!("v{number}").leak());
        let shard = |name: &str| name.parse::<VolumeName>().unwrap().shard();
        let other = names.find(|it| shard(it) == shard("shop")).unwrap();
        let (kept, [_, stray]) = (heads.commit("shop"), [(); 2].map(|()| heads.commit(other)));
        let [key] = &rig.flush(&[kept, stray], Tuning::default()).await[..] else { panic!() };
        let segment = rig.main.get(key).await.unwrap().unwrap().bytes;

        let lost = ["a".into(), "b".into()];
        let plan = rig.plan(&lost).await.unwrap();
        if has_stored_the_manifest {
            plan.carry_out(&rig.main).await.unwrap();
            rig.main.create(key, segment).await.unwrap();
        } else {
            // The salvage's own put of the manifest loses to this one.
            let mut manifest = Manifest::load(&rig.main, LANE).await.unwrap();
            assert!(matches!(manifest.save(&rig.main).await, Ok(Save::Won)));
            plan.carry_out(&rig.main).await.unwrap_err();
        }
        assert_eq!(rig.salvage(&lost).await, ["shop 1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_mended_counts_again_though_no_lane_runs() {
    let rig = Rig::new().await;
    rig.cut_only(&[B]);
    rig.paths[A].ignores_conditions.store(true, Relaxed);
    let lane = rig.slots.probe("probes/lane", Duration::from_secs(3), || 0);
    assert!(tokio::time::timeout(Duration::from_secs(1), lane).await.is_err());
    assert_eq!(rig.take().await.unwrap_err().code(), "unavailable");
    rig.paths[A].ignores_conditions.store(false, Relaxed);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(rig.take().await, Ok(vec![]));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit is lost")]
async fn no_commit_goes_with_a_server_that_has_two_of_the_buckets() {
    let rig = Rig::new().await;
    rig.cut_only(&[C]);
    assert!(rig.acknowledges(0).await);
    rig.cut_only(&[A, B]);
    assert_eq!(rig.salvage(&["a".into(), "b".into()]).await.len(), 1, "a commit is lost");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit is lost")]
async fn a_clone_with_the_originals_address_and_dates_deletes_none_of_its_commits() {
    let rig = Rig::new().await;
    let clone = rig.main.through(|_| Arc::new(MemoryBucket::default()));
    for Listed { key, .. } in rig.main.list("").await.unwrap() {
        clone.create(&key, rig.main.get(&key).await.unwrap().unwrap().bytes).await.unwrap();
    }
    let setting = LogSetting::load(&clone).await.unwrap();
    assert!(rig.acknowledges(0).await);
    if setting.provenance(&clone).await == Ok(Provenance::Original) {
        let manifest = take(&clone, "clone").await.unwrap().unwrap().manifest;
        let slots = manifest.slots(&clone, rig.epoch);
        collect_from_log_buckets(&slots, LANE, rig.epoch.slot(1), 7).await;
    }
    assert_eq!(rig.take().await, Ok(vec![1]), "a commit is lost");
}
