//! A history that begins in format 5 and goes on in format 6. The written format belongs to the
//! process and only rises, so this test has a process of its own.

#![allow(dead_code, reason = "it uses a part of the other tests' world")]

#[path = "history/bucket.rs"]
mod bucket;
#[path = "history/model.rs"]
mod model;
#[path = "history/world.rs"]
mod world;

use bytes::Bytes;
use fencepost_bucket::envelope::raise_written_format;
use fencepost_core::{Lsn, Resize};
use fencepost_history::Tuning;

use crate::world::World;

/// Adds a large block of the log, and merges. Gives the first such block of the resulting segment.
async fn sell_and_merge(world: &mut World) -> Bytes {
    for page in 0..20 {
        let write = world.whole(page);
        world.commit(0, vec![write], Resize::Fit);
    }
    world.compact().await;
    world.assert_verifies().await;
    let [key] = world.keys().await.try_into().unwrap();
    let mut rest = world.store.get(&key).await.unwrap().unwrap().bytes;
    let mut frames = std::iter::repeat_with(|| {
        rest.split_to(u32::from_le_bytes(rest[3..7].try_into().unwrap()) as usize)
    });
    frames.find(|frame| frame[0] == b'L').unwrap()
}

#[tokio::test(start_paused = true)]
async fn blocks_that_merges_copy_unread_get_labels_only_once_release_0_6_is_shut_out() {
    let new = |seed| World::with_format(5, seed, 1, Tuning { fanout: 2, ..Tuning::default() });
    let [mut stays, mut upgrades] = [8, 9].map(new);
    // That release would take a label along to its own object.
    assert!(sell_and_merge(&mut stays).await == sell_and_merge(&mut stays).await);

    let unlabelled = sell_and_merge(&mut upgrades).await;
    let mut varied = World::with_format(5, 1, 3, Tuning::tiny());
    varied.trade(5, 30, 4).await;
    raise_written_format(6);
    let labelled = sell_and_merge(&mut upgrades).await;
    assert_eq!((&labelled[1..3], labelled.len()), (&[5, 0][..], unlabelled.len() + 17));
    upgrades.assert_feed(&upgrades.cold(), 0, Lsn::EMPTY, 40).await;

    for _ in 0..5 {
        varied.trade(1, 30, 4).await;
        varied.assert_verifies().await;
        for at in (0..=varied.flushed(1).0).map(Lsn) {
            varied.assert_pages(&varied.cold(), 1, at, &[0, 1, 2, 3]).await;
        }
    }
}
