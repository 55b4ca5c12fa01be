//! How much flushes and merges write, and how large their objects are.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Error, Lsn, PAGE_BYTES, PageNo, Resize, Timestamp, Write};
use fencepost_history::Tuning;
use rand::RngExt;

use crate::world::World;

/// Whole pages that do not compress.
fn noise(world: &mut World, pages: std::ops::Range<PageNo>) -> Vec<Write> {
    let page = |page| {
        let mut bytes = vec![0; PAGE_BYTES];
        world.random.fill(&mut bytes[..]);
        Write::whole(page, bytes.into())
    };
    pages.map(page).collect()
}

fn commit_noise(world: &mut World, volume: usize, pages: PageNo) {
    noise(world, 0..pages).into_iter().for_each(|it| world.commit(volume, vec![it], Resize::Fit));
}

async fn sizes(world: &World) -> BTreeMap<String, usize> {
    world.bucket.listing().await.into_iter().map(|it| (it.key, it.size_bytes as usize)).collect()
}

async fn assert_reads_back(world: &World, pages: PageNo) {
    let node = world.cold();
    for volume in 0..world.names.len() {
        world.assert_feed(&node, volume, Lsn::EMPTY, 100).await;
        world.assert_pages(&node, volume, Lsn(2), &[0, 1, 2]).await;
        world.assert_pages(&node, volume, world.flushed(volume), &Vec::from_iter(0..pages)).await;
    }
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn a_flush_stores_a_quiet_volumes_bytes_once() {
    let mut world = World::new(1, 1, Tuning::default());
    commit_noise(&mut world, 0, 100);
    world.flush().await;
    assert!(sizes(&world).await.values().sum::<usize>() < 105 * PAGE_BYTES);
    assert_reads_back(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn no_put_of_a_flush_is_larger_than_the_one_that_a_node_tries_at_start() {
    let mut world = World::new(2, 3, Tuning::default());
    for (volume, pages) in [20, 3000, 20].into_iter().enumerate() {
        commit_noise(&mut world, volume, pages);
    }
    world.flush().await;
    assert!(sizes(&world).await.values().all(|size| *size < 10 << 20));
    assert_reads_back(&world, 3000).await;
}

#[tokio::test(start_paused = true)]
async fn merges_of_old_segments_leave_the_log_in_place_until_it_expires() {
    let tuning =
        Tuning { fanout: 2, step_bytes: 256 << 10, youth: Duration::ZERO, ..Tuning::default() };
    let (mut world, mut written) = (World::new(3, 2, tuning), BTreeMap::new());
    for _ in 0..32 {
        (0..2).for_each(|volume| commit_noise(&mut world, volume, 50));
        world.flush().await;
        while let Some(edit) = world.start_merge().await {
            written.extend(sizes(&world).await);
            world.apply(&edit).await;
        }
    }
    // One copy at level 0, two at levels 1 and 2, and one at each of the next three.
    let copies = written.values().sum::<usize>() as f64 / (3200 * PAGE_BYTES) as f64;
    assert!((8.0..9.0).contains(&copies), "{copies}");
    let keys = world.keys().await;
    let backed_up = world.cold().needed_parts(&world.state, |_| false).await.unwrap();
    assert_eq!(backed_up.len(), keys.len());
    for part in backed_up {
        world.cold().read_part(part).await.unwrap();
    }
    world.take_over();
    world.sweep().await;
    assert_reads_back(&world, 50).await;

    world.horizon.before = Some(Timestamp(u64::MAX));
    world.compact().await;
    assert!(world.keys().await.iter().all(|key| !keys.contains(key)));
}

#[tokio::test(start_paused = true)]
async fn verify_names_any_missing_object_of_a_log_that_was_left_in_place() {
    let mut world = World::new(4, 1, Tuning { block_bytes: 2 << 10, ..Tuning::tiny() });
    for _ in 0..8 {
        commit_noise(&mut world, 0, 6);
        world.compact().await;
    }
    assert!(world.state.segments[0].ledger.is_some());
    for key in world.keys().await {
        let bytes = world.store.get(&key).await.unwrap().unwrap().bytes;
        world.store.delete(std::slice::from_ref(&key)).await.unwrap();
        assert_eq!(
            world.cold().verify(&world.state).await,
            Err(Error::damaged(&key, "it is missing"))
        );
        world.store.create(&key, bytes).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn retention_copies_an_expired_upload_in_by_steps() {
    let mut world = World::new(5, 1, Tuning { step_bytes: 256 << 10, ..Tuning::tiny() });
    let writes = noise(&mut world, 0..1000);
    world.commit_uploaded(0, writes).await;
    commit_noise(&mut world, 0, 1);
    world.horizon.before = Some(Timestamp(u64::MAX));
    world.compact().await;
    for (key, size) in sizes(&world).await {
        assert!(key.ends_with(".old") && size < 256 << 10, "{key} has {size} bytes");
    }
    world.assert_pages(&world.cold(), 0, Lsn(2), &Vec::from_iter(0..1000)).await;
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_whose_object_is_refused_for_its_size_goes_on_in_smaller_steps() {
    let mut world = World::new(9, 1, Tuning { step_bytes: 1 << 20, ..Tuning::tiny() });
    world.bucket.body_bytes_max.store(64 << 10, std::sync::atomic::Ordering::Relaxed);
    for _ in 0..8 {
        let writes = (0..20).map(|page| world.whole(page)).collect();
        world.commit(0, writes, Resize::Fit);
        world.flush().await;
    }
    let mut refusals = 0;
    loop {
        match world.history.merge(world.shard, world.tenure, &world.state, &world.horizon).await {
            Ok(Some(edit)) => world.apply(&edit).await,
            Ok(None) => break,
            Err(_) => refusals += 1,
        }
        assert!(refusals <= 2);
    }
    assert!(refusals > 0);
    assert_eq!(world.state.segment_count(), 1);
    world.assert_verifies().await;
}
