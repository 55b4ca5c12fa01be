//! Merges and deletes against readers, paused compactors and late requests.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use fencepost_core::{Error, Lsn, Resize, Timestamp};
use fencepost_history::{Priority, Tuning};

use crate::world::World;

#[tokio::test(start_paused = true)]
async fn a_read_whose_segment_was_merged_away_gets_the_same_bytes_from_the_new_one() {
    let mut world = World::new(1, 1, Tuning::tiny());
    world.trade(1, 10, 2).await;
    let stale = world.state.clone();
    world.trade(1, 10, 2).await;
    let node = world.cold();
    let read = node.pages(&stale, &world.names[0], Lsn(7), &[0, 1], Priority::Live).await;
    assert!(matches!(read, Err(Error::Damaged { object, .. }) if object.ends_with(".young")));
    world.assert_pages(&node, 0, Lsn(7), &[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_cursor_inside_a_merged_segment_goes_on_from_the_next_commit() {
    let mut world = World::new(2, 1, Tuning::tiny());
    world.trade(8, 10, 4).await;
    assert_eq!(world.state.segment_count(), 1);
    for after in 0..80 {
        world.assert_feed(&world.cold(), 0, Lsn(after), 7).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_compactors_segment_is_collected_only_by_a_later_tenure() {
    let mut world = World::new(3, 1, Tuning::tiny());
    world.trade(3, 5, 4).await;
    let listed = world.keys().await;
    world.commit(0, Vec::new(), Resize::Fit);
    world.start_flush().await;
    world.sweep().await;
    assert_eq!(world.keys().await.len(), listed.len() + 1, "its own tenure may still publish it");
    world.take_over();
    world.sweep().await;
    assert_eq!(world.keys().await, listed);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_runs_tenures_late_deletes_nothing_in_use() {
    let mut world = World::new(4, 2, Tuning::tiny());
    world.trade(5, 10, 4).await;
    let writes = (0..9).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    let upload = world.volumes[&world.names[0]].commits.last().unwrap().changes.bulk().cloned();
    world.take_over();
    let (sleeper, tenure, state) = (world.history.clone(), world.tenure, world.state.clone());
    for _ in 0..3 {
        world.trade(3, 10, 4).await;
        world.take_over();
        // It may find its own segments gone, and then gives up.
        let _ = sleeper.sweep(world.shard, tenure, &state, upload.as_slice(), &world.reach()).await;
        world.assert_verifies().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweep_spares_a_quarantine_and_the_uploads_of_its_commits() {
    let mut world = World::new(6, 1, Tuning::tiny());
    world.trade(2, 5, 4).await;
    for _ in 0..8 {
        let writes = vec![world.whole(0)];
        world.commit(0, writes, Resize::Fit);
    }
    let writes = (0..9).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    let (name, volume) = world.volumes.first_key_value().unwrap();
    let waiting = &volume.commits[volume.flushed..];
    let commits: Vec<_> = waiting.iter().map(|commit| (name.clone(), commit.clone())).collect();
    let edit = world.history.quarantine(world.shard, world.tenure, &commits).await.unwrap();
    world.apply(&edit).await;
    let listed = world.keys().await;
    assert!(listed.iter().filter(|key| key.ends_with(".quarantine")).count() > 1);

    world.take_over();
    world
        .history
        .sweep(world.shard, world.tenure, &world.state, &[], &world.reach())
        .await
        .unwrap();
    assert_eq!(world.keys().await, listed);
    let kept = world.history.quarantined(&world.state).await.unwrap();
    assert!(kept.into_iter().map(|(_, commit)| commit).eq(commits));
}

#[tokio::test(start_paused = true)]
async fn a_delete_delayed_past_a_restart_cannot_hit_a_newer_object() {
    let mut world = World::new(5, 2, Tuning::tiny());
    let mut deleted = BTreeSet::new();
    for _ in 0..20 {
        let before = world.keys().await;
        world.trade(1, 10, 4).await;
        let after = world.keys().await;
        assert!(after.iter().all(|key| !deleted.contains(key)));
        deleted.extend(before.into_iter().filter(|key| !after.contains(key)));
        world.take_over();
    }
    assert!(deleted.len() > 5);
    world.store.delete(&Vec::from_iter(deleted)).await.unwrap();
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_meets_an_outage_succeeds_when_the_store_returns() {
    let mut world = World::new(6, 2, Tuning::tiny());
    world.trade(1, 10, 4).await;
    world.commit(0, Vec::new(), Resize::Fit);
    world.flush().await;
    world.bucket.down.store(true, Relaxed);
    let failed = world.history.merge(world.shard, world.tenure, &world.state, &world.horizon).await;
    assert!(matches!(failed, Err(Error::Unavailable(_))));
    world.bucket.down.store(false, Relaxed);
    world.compact().await;
    assert_eq!(world.state.segment_count(), 1);
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn retention_frees_overwritten_uploads_and_deleted_volumes() {
    let mut world = World::new(7, 2, Tuning::tiny());
    for volume in [0, 0, 1] {
        let writes = (0..8).map(|page| world.whole(page)).collect();
        world.commit_uploaded(volume, writes).await;
    }
    world.commit(1, Vec::new(), Resize::Delete);
    world.compact().await;
    let uploads = |keys: Vec<String>| keys.iter().filter(|key| key.contains(".upload")).count();
    let before = uploads(world.keys().await);
    world.horizon.before = Some(world.store.host().now());
    world.compact().await;
    assert_eq!(uploads(world.keys().await) * 3, before);
    world.assert_pages(&world.cold(), 0, Lsn(2), &[0, 7]).await;
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn a_cursor_made_during_a_pass_of_retention_is_not_passed() {
    let mut world = World::new(8, 1, Tuning::tiny());
    world.trade(4, 100, 4).await;
    world.horizon.before = Some(world.store.host().now());
    let first_step = world.start_merge().await.unwrap();
    world.apply(&first_step).await;
    world.horizon.keep_after.insert(world.names[0].clone(), Lsn(30));
    world.compact().await;
    let name = &world.names[0];
    let read = world.history.commits(&world.state, name, Lsn(29), 1, Priority::Live).await;
    assert_eq!(read, Err(Error::Expired { oldest: Lsn(30) }));
    world.assert_feed(&world.cold(), 0, Lsn(30), 64).await;

    world.horizon.keep_after.clear();
    world.horizon.before = Some(Timestamp(world.store.host().now().0));
    world.compact().await;
    let read = world.history.commits(&world.state, &world.names[0], Lsn(30), 1, Priority::Live);
    assert_eq!(read.await, Err(Error::Expired { oldest: Lsn(400) }));
}
