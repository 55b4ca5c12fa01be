//! Objects that a history does not list, and uploads that only its older rows refer to.

use std::time::Duration;

use fencepost_core::{Lsn, Resize, Timestamp};
use fencepost_history::Tuning;

use crate::world::World;

#[tokio::test(start_paused = true)]
async fn a_sweep_deletes_nothing_if_a_leftover_is_ahead_of_what_its_tenure_found() {
    let mut world = World::new(4, 1, Tuning::default());
    world.trade(1, 5, 4).await;
    let inherited = world.reach();
    world.commit(0, Vec::new(), Resize::Fit);
    world.start_flush().await;
    world.take_over();
    // The new tenure has given that LSN out again.
    world.flush().await;
    let keys = world.keys().await;
    let swept = world.history.sweep(world.shard, world.tenure, &world.state, &[], &inherited).await;
    assert!(swept.unwrap_err().to_string().contains("the manifests lead only to LSN"));
    assert_eq!(world.keys().await, keys);
}

#[tokio::test(start_paused = true)]
async fn verify_needs_no_expired_upload_of_a_quarantine_that_has_been_flushed() {
    let mut world = World::new(6, 1, Tuning::default());
    let writes = |world: &mut World| Vec::from_iter((0..200).map(|page| world.whole(page)));
    let uploaded = writes(&mut world);
    world.commit_uploaded(0, uploaded).await;
    let name = world.names[0].clone();
    let commits = [(name.clone(), world.volumes[&name].commits[0].clone())];
    let edit = world.history.quarantine(world.shard, world.tenure, &commits).await.unwrap();
    world.apply(&edit).await;
    let later = writes(&mut world);
    world.commit(0, later, Resize::Fit);
    world.horizon.before = Some(Timestamp(u64::MAX));
    world.compact().await;
    assert!(world.keys().await.iter().all(|key| !key.contains("upload")));
    world.assert_verifies().await;
}

/// As in a copy, whose objects are all new.
#[tokio::test(start_paused = true)]
async fn commits_that_a_cursor_held_through_a_pass_still_go_by_the_buckets_clock() {
    let mut world = World::new(7, 1, Tuning::default());
    world.trade(1, 5, 4).await;
    world.horizon.before = Some(Timestamp(u64::MAX));
    world.horizon.keep_after.insert(world.names[0].clone(), Lsn(1));
    world.compact().await;
    world.horizon.keep = Duration::from_secs(3600);
    let now = world.store.time().await.unwrap();
    let before = world.history.confirm(&world.state, &world.horizon, now).await.unwrap();
    assert!(before < world.horizon.before);
}
