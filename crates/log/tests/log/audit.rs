//! Takeovers from a manifest that the rest of the bucket has left behind.

use std::{ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{Bucket, BucketError, Condition, Listed, Object, Pace, Version};
use fencepost_core::Shard;
use fencepost_history::History;
use fencepost_log::{Claim, check_passers_by, give_notice, verify};

use super::*;

/// What `verify` and a takeover say of the bucket. They must agree.
async fn verdict(store: &Store, lane: Lane) -> Result<()> {
    let history = History::new(store.clone(), 1 << 20, None);
    let manifest = Manifest::load(store, lane).await?;
    let verified = verify(store).await.map(drop);
    let audited = Takeover::audited(store, &history, manifest).await.map(drop);
    assert_eq!(verified.is_ok(), audited.is_ok(), "{verified:?}, but {audited:?}");
    audited
}

async fn assert_damaged(store: &Store, lane: Lane, cause: &str) {
    let error = verdict(store, lane).await.unwrap_err();
    assert!(matches!(error, Error::Damaged { .. }) && error.to_string().contains(cause), "{error}");
}

async fn claim(store: &Store, of: Lane, moves: u32, lane: Lane, has_history: bool) {
    let mut manifest = Manifest::load(store, of).await.unwrap();
    let claim = Claim { moves, lane, history: has_history.then(Arc::default) };
    manifest.shards.insert(Shard::all().next().unwrap(), claim);
    assert!(matches!(manifest.save(store).await, Ok(Save::Won)));
}

#[tokio::test(start_paused = true)]
async fn what_takeovers_that_gave_up_have_left_is_sound() {
    let (store, old) = lane_with([(0, 0)]).await;
    plant(&store, [fence(old, 97, 5, FenceKind::Run)]).await;
    verdict(&store, LANE).await.unwrap();
    plant(&store, (1..=1 + REACH).map(|number| fence(old, number, 77, FenceKind::Run))).await;
    plant(&store, [fence(old.next(77), 0, 78, FenceKind::Run)]).await;
    verdict(&store, LANE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_epoch_that_the_log_does_not_lead_to_is_damage() {
    for number in [1, 2, 9] {
        let (store, _) = lane_with([(0, 0)]).await;
        let stray = Epoch { number, nonce: 77 };
        plant(&store, [fence(stray, 4, 78, FenceKind::Run)]).await;
        assert_damaged(&store, LANE, &stray.folder(LANE)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commits_far_past_an_epochs_end_are_damage_and_are_not_collected() {
    let (store, old) = lane_with([(0, 0), (900, 900)]).await;
    assert_damaged(&store, LANE, &old.slot(1).key(LANE)).await;
    take(&store, "trusting").await.unwrap().unwrap();
    assert_damaged(&store, LANE, &old.slot(1).key(LANE)).await;
    collect_epoch(&store, LANE, old.slot(1)).await.unwrap_err();
    assert!(Slot::load(&store, LANE, old.slot(900)).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn every_step_of_a_move_is_sound_until_the_receivers_folder_goes() {
    let ((store, _), receiver) = (lane_with([]).await, Lane(1));
    for (of, has_history) in [(LANE, true), (receiver, true), (LANE, false)] {
        claim(&store, of, 1, receiver, has_history).await;
        verdict(&store, LANE).await.unwrap();
        verdict(&store, receiver).await.unwrap();
    }
    store.delete(&[Manifest::key(receiver)]).await.unwrap();
    assert_damaged(&store, receiver, "which lanes/00/manifest has given it").await;
    assert_eq!(store.get(&Manifest::key(receiver)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_was_read_before_a_move_is_no_damage() {
    let (store, _) = lane_with([]).await;
    let earlier = Manifest::load(&store, LANE).await.unwrap();
    claim(&store, LANE, 1, Lane(1), true).await;
    claim(&store, Lane(1), 1, Lane(1), true).await;
    let history = History::new(store.clone(), 1 << 20, None);
    assert!(Takeover::audited(&store, &history, earlier).await.is_ok());
}

/// A view of a bucket in which one key cannot be read.
struct Without(Arc<MemoryBucket>, String);

#[async_trait]
impl Bucket for Without {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        match key == self.1 {
            true => Err(BucketError::Failed("its server is frozen".into())),
            false => self.0.get(key, range).await,
        }
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError> {
        self.0.put_paced(key, bytes, condition, pace).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

const OTHER: Lane = Lane(1);

/// The first lane has given the first shard to another. If `is_stale`, its manifest does not say so.
async fn after_a_move(is_stale: bool) -> (Arc<MemoryBucket>, Store) {
    let bucket = Arc::new(MemoryBucket::default());
    let store = Store::new(bucket.clone(), SystemHost::shared());
    take(&store, "first").await.unwrap();
    claim(&store, OTHER, 1, OTHER, true).await;
    if !is_stale {
        claim(&store, LANE, 1, OTHER, false).await;
    }
    (bucket, store)
}

async fn audit_without(bucket: &Arc<MemoryBucket>, lane: Lane, unread: Lane) -> Result<()> {
    let bucket = Arc::new(Without(bucket.clone(), Manifest::key(unread)));
    let store = Store::new(bucket, SystemHost::shared());
    let history = History::new(store.clone(), 1 << 20, None);
    Takeover::audited(&store, &history, Manifest::load(&store, lane).await?).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn of_two_lanes_that_hold_one_shard_only_one_is_ever_taken() {
    for (first, second) in [(LANE, OTHER), (OTHER, LANE)] {
        let (bucket, store) = after_a_move(true).await;
        audit_without(&bucket, first, second).await.unwrap();
        assert!(audit_without(&bucket, second, first).await.unwrap_err().is_transient());
        assert_damaged(&store, second, "lanes/01/manifest has a later claim").await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_lanes_do_not_pass_each_other_by_at_once() {
    let (bucket, _) = after_a_move(true).await;
    let both =
        tokio::join!(audit_without(&bucket, LANE, OTHER), audit_without(&bucket, OTHER, LANE));
    assert!(both.0.is_err() || both.1.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_lane_that_was_passed_by_gives_no_shard_that_the_other_still_holds() {
    let (bucket, store) = after_a_move(true).await;
    claim(&store, OTHER, 2, Lane(2), true).await;
    audit_without(&bucket, LANE, OTHER).await.unwrap();
    let giver = Manifest::load(&store, OTHER).await.unwrap();
    assert!(matches!(check_passers_by(&store, &giver).await, Err(Error::Damaged { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_lane_is_not_passed_by_while_its_log_has_a_commit_of_the_others_shards() {
    let (bucket, store) = after_a_move(false).await;
    assert!(slot(Epoch::default().next(5), 0, 0).create(&store, OTHER).await.unwrap());
    assert!(audit_without(&bucket, LANE, OTHER).await.unwrap_err().is_transient());
}

#[tokio::test(start_paused = true)]
async fn sound_lanes_may_pass_each_other_by_once_they_have_been_compared() {
    let (bucket, store) = after_a_move(false).await;
    audit_without(&bucket, LANE, OTHER).await.unwrap();
    verdict(&store, OTHER).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    audit_without(&bucket, OTHER, LANE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lane_whose_manifest_is_lost_keeps_only_those_away_whose_shards_its_log_has() {
    for (is_cut_short, has_commit) in [(false, false), (false, true), (true, false), (true, true)] {
        let ((store, _), epoch) = (lane_with([]).await, Epoch::default().next(5));
        let first = if has_commit { slot(epoch, 0, 0) } else { fence(epoch, 0, 6, FenceKind::Run) };
        assert!(first.create(&store, OTHER).await.unwrap());
        if is_cut_short {
            store.create(&Manifest::key(OTHER), "FPMF".into()).await.unwrap();
        }
        let history = History::new(store.clone(), 1 << 20, None);
        let manifest = Manifest::load(&store, LANE).await.unwrap();
        let blamed = match Takeover::audited(&store, &history, manifest).await {
            Err(Error::Damaged { object, .. }) => Some(object),
            audited => audited.map(|_| None).unwrap(),
        };
        assert_eq!(blamed, has_commit.then(|| Manifest::key(OTHER)));
    }
}

/// Only a takeover reads a note, so that would not stop a sequencer that has the shard already.
#[tokio::test(start_paused = true)]
async fn a_lane_that_runs_with_a_shard_of_a_stale_one_is_not_passed_by() {
    let (bucket, store) = after_a_move(true).await;
    give_notice(&store, &Manifest::load(&store, LANE).await.unwrap(), OTHER).await.unwrap();
    let taking = Takeover::begin(&store, Manifest::load(&store, OTHER).await.unwrap()).await;
    taking.unwrap().finish("second").await.unwrap().unwrap();
    assert!(audit_without(&bucket, LANE, OTHER).await.is_err(), "two lanes serve the shard");
    store.delete(&[Manifest::key(OTHER)]).await.unwrap();
    assert!(audit_without(&bucket, LANE, Lane(2)).await.is_err(), "nor if its manifest is lost");
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_has_its_transfers_passes_by_and_only_the_last_notice_stays() {
    let (bucket, store) = after_a_move(false).await;
    for _ in 0..3 {
        give_notice(&store, &Manifest::load(&store, LANE).await.unwrap(), OTHER).await.unwrap();
        assert!(audit_without(&bucket, LANE, OTHER).await.unwrap_err().is_transient());
        claim(&store, LANE, 1, OTHER, false).await;
        audit_without(&bucket, LANE, OTHER).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(store.list("lanes/01/given/").await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_a_release_that_left_no_notices_passes_no_lane_by() {
    let ((bucket, store), key) = (after_a_move(true).await, Manifest::key(LANE));
    let stored = store.get(&key).await.unwrap().unwrap();
    let mut bytes = stored.bytes[..stored.bytes.len() - 8].to_vec();
    bytes[4..6].copy_from_slice(&3u16.to_le_bytes());
    bytes.extend(checksum(&bytes).to_le_bytes());
    drop(store.put(&key, bytes.into(), Condition::Is(stored.version)).await.unwrap());
    assert!(audit_without(&bucket, LANE, OTHER).await.unwrap_err().is_transient());
}

#[tokio::test(start_paused = true)]
async fn a_commit_in_a_lane_that_does_not_carry_its_shard_is_damage() {
    let (store, _) = lane_with([(0, 0)]).await;
    let takeover = Takeover::begin(&store, Manifest::load(&store, Lane(1)).await.unwrap()).await;
    let epoch = takeover.unwrap().finish("second").await.unwrap().unwrap().manifest.epoch;
    assert!(slot(epoch, 0, 0).create(&store, Lane(1)).await.unwrap());
    assert_damaged(&store, Lane(1), "which the lane does not carry").await;
}
