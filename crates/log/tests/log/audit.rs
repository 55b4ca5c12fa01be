//! Takeovers from a manifest that the rest of the bucket has left behind.

use fencepost_core::Shard;
use fencepost_history::History;
use fencepost_log::{Claim, verify};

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
