//! Taking a lane from states planted in a bucket, and reading damaged objects.

mod attachments;
mod audit;
mod majority;

use std::{fmt::Debug, ops::RangeInclusive, sync::Arc};

use fencepost_bucket::envelope::{FORMAT_VERSION, Stored, checksum};
use fencepost_bucket::{MemoryBucket, Store, SystemHost};
use fencepost_core::{
    Changes, CommitId, Error, Head, Lane, Lsn, Proposal, Resize, Result, Timestamp, VolumeCommit,
    Write,
};
use fencepost_log::overlap::REACH;
use fencepost_log::{Batch, Content, Epoch, Fence, FenceKind, Manifest, PackedBatch, Slot};
use fencepost_log::{Save, Taken, Takeover, collect_epoch};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

const LANE: Lane = Lane::FIRST;

/// One commit, whose LSN is one more than the batch's number.
fn batch(number: u64) -> Vec<VolumeCommit> {
    let proposal = Proposal {
        volume: "shop".parse().unwrap(),
        id: CommitId::from_random(number.into()),
        base: Lsn(number).into(),
        reads: None,
        changes: Changes::of(vec![Write { page: 3, offset: 9, data: "sold".into() }]).unwrap(),
        resize: Resize::Fit,
        attributes: fencepost_core::Attributes::with_note("till 4"),
    };
    let (volume, before) = (proposal.volume.clone(), Head { lsn: Lsn(number), ..Head::default() });
    vec![(volume, Arc::new(proposal.into_commit(&before, Timestamp(1))))]
}

/// A slot that carries nothing.
fn slot(epoch: Epoch, number: u64, durable: u64) -> Slot {
    carrier(epoch, number..=number, durable)
}

fn carrier(epoch: Epoch, numbers: RangeInclusive<u64>, durable: u64) -> Slot {
    let position = epoch.slot(*numbers.end());
    let batches = numbers.map(|number| PackedBatch::of(&Batch::new(batch(number)))).collect();
    Slot { position, content: Content::Commits { durable, batches } }
}

fn fence(epoch: Epoch, number: u64, successor: u64, kind: FenceKind) -> Slot {
    Slot { position: epoch.slot(number), content: Content::Fence(Fence { successor, kind }) }
}

async fn plant(store: &Store, slots: impl IntoIterator<Item = Slot>) {
    for slot in slots {
        assert!(slot.create(store, LANE).await.unwrap());
    }
}

async fn take(store: &Store, address: &str) -> Result<Option<Taken>> {
    Takeover::begin(store, Manifest::load(store, LANE).await?).await?.finish(address).await
}

/// A lane whose first sequencer stored these slots, each with the count that it called durable.
async fn lane_with(slots: impl IntoIterator<Item = (u64, u64)>) -> (Store, Epoch) {
    let store = Store::new(Arc::new(MemoryBucket::default()), SystemHost::shared());
    let epoch = take(&store, "first").await.unwrap().unwrap().manifest.epoch;
    plant(&store, slots.into_iter().map(|(number, durable)| slot(epoch, number, durable))).await;
    (store, epoch)
}

fn lsns(taken: &Taken) -> Vec<u64> {
    taken.commits.iter().map(|(_, (_, commit))| commit.lsn().0).collect()
}

#[tokio::test(start_paused = true)]
async fn a_successor_recovers_the_slots_before_the_first_gap_and_fences_it_for_good() {
    // Around the widths in which a walk reads.
    for count in [0, 1, 2, 3, 4, 31, 32, 33, 47, 48, 49, 414, 415, 416, 417, 1000] {
        let stored = (0..count).map(|number| (number, number)).chain([(count + 1, count)]);
        let (store, old) = lane_with(stored).await;
        let taken = take(&store, "second").await.unwrap().unwrap();
        assert_eq!(lsns(&taken), Vec::from_iter(1..=count));
        assert_eq!(taken.fences.last(), Some(&old.slot(count)));
        assert!(taken.leases_began_before.is_some());

        collect_epoch(&store, LANE, old.slot(count)).await.unwrap();
        let left = store.list(&old.folder(LANE)).await.unwrap();
        let fences = (count..=count + REACH).filter(|number| *number != count + 1);
        let keys = fences.clone().map(|number| old.slot(number).key(LANE));
        assert_eq!(Vec::from_iter(left.into_iter().map(|left| left.key)), Vec::from_iter(keys));
        for number in fences {
            assert!(!carrier(old, count..=number, count).create(&store, LANE).await.unwrap());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_counts_if_a_later_slot_carries_it_past_holes_and_fences() {
    for last in 2..=1 + REACH {
        let (store, old) = lane_with([(0, 0)]).await;
        plant(&store, [fence(old, 1, 77, FenceKind::Run), carrier(old, 1..=last, 0)]).await;
        let taken = take(&store, "second").await.unwrap().unwrap();
        assert_eq!(lsns(&taken), Vec::from_iter(1..=last + 1));
        assert_eq!(taken.fences.last(), Some(&old.slot(last + 1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_skim_lacks_costs_one_more_read() {
    let reads = async |carried: u64| {
        let (store, old) = lane_with([]).await;
        let mut manifest = Manifest::load(&store, LANE).await.unwrap();
        manifest.floor = old.slot(0);
        assert!(matches!(manifest.save(&store).await, Ok(Save::Won)));
        let slot = |last: u64| carrier(old, last.saturating_sub(carried)..=last, 0);
        plant(&store, (0..400).map(slot)).await;
        let before = store.counts().reads;
        assert_eq!(take(&store, "second").await.unwrap().unwrap().commits.len(), 400);
        store.counts().reads - before
    };
    // A skim reads every fourth slot.
    assert_eq!(reads(2).await - reads(3).await, 100);
}

#[tokio::test(start_paused = true)]
async fn a_successor_reads_a_fraction_of_a_busy_lanes_slots_and_each_batch_once() {
    let (store, old) = lane_with([]).await;
    let mut manifest = Manifest::load(&store, LANE).await.unwrap();
    manifest.floor = old.slot(3);
    assert!(matches!(manifest.save(&store).await, Ok(Save::Won)));
    plant(&store, (0..400_u64).map(|last| carrier(old, last.saturating_sub(5)..=last, 0))).await;
    let before = store.counts().reads;
    assert_eq!(lsns(&take(&store, "second").await.unwrap().unwrap()), Vec::from_iter(4..=400));
    assert!(store.counts().reads - before < 150, "{:?}", store.counts());
}

#[tokio::test(start_paused = true)]
async fn a_run_that_a_rival_began_hands_the_lane_to_the_rival_first() {
    let (store, old) = lane_with([(0, 0)]).await;
    plant(&store, [fence(old, 1, 77, FenceKind::Run)]).await;
    let taken = take(&store, "second").await.unwrap().unwrap();
    assert_eq!(taken.fences[1..], [old.slot(1), old.next(77).slot(0)]);
}

#[tokio::test(start_paused = true)]
async fn an_epoch_of_format_1_ends_at_its_first_fence() {
    let (store, old) = lane_with([]).await;
    let stored = |epoch: Epoch, slot, number| {
        let content = Content::Format1 { durable: 0, commits: batch(number) };
        Slot { position: epoch.slot(slot), content }
    };
    let ended = [stored(old, 0, 0), fence(old, 1, 77, FenceKind::Single), stored(old, 2, 9)];
    plant(&store, ended.into_iter().chain([stored(old.next(77), 0, 1)])).await;
    assert_eq!(lsns(&take(&store, "third").await.unwrap().unwrap()), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_carries_past_the_reach_is_damage() {
    let (store, old) = lane_with([]).await;
    plant(&store, [carrier(old, 0..=REACH + 1, 0)]).await;
    let damage =
        Error::damaged(old.slot(REACH + 1).key(LANE), "it has the wrong number of batches");
    assert_eq!(take(&store, "second").await.err(), Some(damage));
}

#[tokio::test(start_paused = true)]
async fn a_fence_that_is_removed_from_an_ending_run_is_named() {
    let (store, old) = lane_with([(0, 0)]).await;
    take(&store, "second").await.unwrap().unwrap();
    store.delete(&[old.slot(3).key(LANE)]).await.unwrap();
    let damage = Error::damaged(old.slot(3).key(LANE), "it is missing");
    assert_eq!(take(&store, "third").await.err(), Some(damage));
}

#[tokio::test(start_paused = true)]
async fn a_missing_slot_that_was_called_durable_is_damage() {
    let (store, old) = lane_with([(0, 0), (2, 2)]).await;
    let damage = Error::damaged(old.slot(1).key(LANE), "it is missing");
    assert_eq!(take(&store, "second").await.err(), Some(damage));
}

#[tokio::test(start_paused = true)]
async fn of_rivals_that_read_the_same_manifest_one_takes_the_lane() {
    let (store, _) = lane_with([(0, 0)]).await;
    let manifest = Manifest::load(&store, LANE).await.unwrap();
    let begin = async || Takeover::begin(&store, manifest.clone()).await.unwrap();
    let (north, south) = (begin().await, begin().await);
    assert_eq!(lsns(&north.finish("north").await.unwrap().unwrap()), [1]);
    assert!(south.finish("south").await.unwrap().is_none());
    assert_eq!(Manifest::load(&store, LANE).await.unwrap().sequencer.as_deref(), Some("north"));
}

#[tokio::test(start_paused = true)]
async fn a_removed_manifest_is_not_taken_for_a_new_lane() {
    let (store, _) = lane_with([(0, 0)]).await;
    store.delete(&[Manifest::key(LANE)]).await.unwrap();
    assert_eq!(take(&store, "second").await.err().unwrap().code(), "damaged");
}

#[test]
fn an_object_of_a_later_release_or_another_kind_is_refused() {
    let sealed = slot(Epoch::default(), 0, 0).seal();
    assert_eq!(Manifest::open("key", &sealed).unwrap_err().code(), "damaged");
    let mut later = sealed.to_vec();
    later[4..6].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
    let refusal = Slot::open("key", &with_right_checksum(&later)).unwrap_err();
    assert!(refusal.to_string().contains("upgrade Fencepost"), "{refusal}");
}

fn with_right_checksum(object: &[u8]) -> Vec<u8> {
    let covered = &object[..object.len().saturating_sub(8)];
    [covered, &checksum(covered).to_le_bytes()].concat()
}

/// Any change is noticed. With the checksum put right, the decoders behind it must not panic.
fn alter<T: Stored + PartialEq + Debug>(value: &T, edits: &[(Index, u8)], end: Option<Index>) {
    let sealed = value.seal();
    assert_eq!(T::open("key", &sealed).as_ref(), Ok(value));
    let mut bytes = sealed.to_vec();
    edits.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes.truncate(end.map_or(usize::MAX, |end| end.index(bytes.len())));
    if bytes != sealed {
        assert_eq!(T::open("key", &bytes).unwrap_err().code(), "damaged");
    }
    if let Ok(decoded) = T::open("key", &with_right_checksum(&bytes)) {
        assert_eq!(T::open("key", &decoded.seal()), Ok(decoded));
    }
}

#[tokio::test(start_paused = true)]
async fn altered_slots_and_manifests_are_damage_and_never_a_panic() {
    let (store, epoch) = lane_with([]).await;
    let stored = store.get(&Manifest::key(LANE)).await.unwrap().unwrap();
    let (slot, manifest) =
        (carrier(epoch, 6..=7, 5), Manifest::open("key", &stored.bytes).unwrap());
    let config = ProptestConfig {
        cases: 4000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    };
    let edits = prop::collection::vec(any::<(Index, u8)>(), 1..4);
    proptest!(config, |(edits in edits, end in prop::option::weighted(0.2, any::<Index>()))| {
        alter(&slot, &edits, end);
        alter(&manifest, &edits, end);
    });
}
