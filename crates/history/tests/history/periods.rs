//! Volumes of one shard that are kept for different times.

use std::time::Duration;

use fencepost_core::{Error, Lsn, Resize, Timestamp};
use fencepost_history::{Horizon, Periods, Tuning};

use crate::world::World;

const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_longer_period_goes_by_the_buckets_clock_through_any_number_of_passes() {
    let mut world = World::new(1, 2, Tuning::tiny());
    // By their own times, all commits are older than both periods.
    world.stopped_clock = Some(Timestamp(1));
    tokio::time::sleep(100 * MINUTE).await;
    let keep = Duration::from_secs(1);
    let by_prefix = [(world.names[0].to_string(), Some(keep))].into();
    let periods = Periods { usual: Some(20 * MINUTE), by_prefix, ..Periods::default() };
    let mut times = Vec::new();
    for _ in 0..50 {
        for volume in 0..2 {
            let write = world.patch(0);
            world.commit(volume, vec![write], Resize::Fit);
        }
        let now = world.store.time().await.unwrap();
        times.push(now);
        let (before, periods) = (Some(world.store.host().now()), periods.clone());
        world.horizon = Horizon { before, keep, periods, now, ..Horizon::default() };
        world.compact().await;

        let oldest = async |volume: usize| match world
            .cold()
            .head(&world.state, &world.names[volume], Lsn(1))
            .await
        {
            Err(Error::Expired { oldest }) => oldest.0 as usize,
            head => head.unwrap().lsn.0 as usize,
        };
        let state_before = |minutes: u64| {
            times.partition_point(|time| now.0 - time.0 > minutes * 60_000_000).max(1)
        };
        assert_eq!(oldest(0).await, times.len());
        let (kept, due) = (oldest(1).await, state_before(27)..=state_before(20));
        assert!(due.contains(&kept), "{kept} is not in {due:?}");
        tokio::time::sleep(MINUTE).await;
    }
    world.assert_verifies().await;
}
