//! Missing objects and flipped bits: an error that names the object, never other data.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use fencepost_bucket::{Bucket, Condition, Listed, envelope::checksum};
use fencepost_core::{Commit, Error, Lsn, PAGE_BYTES, Resize, Result, Write};
use fencepost_history::{Priority, Tuning};
use futures::future::try_join_all;
use rand::RngExt;

use crate::world::World;

async fn varied_history() -> World {
    let mut world = World::new(1, 2, Tuning::tiny());
    world.trade(5, 30, 4).await;
    let writes = (0..9).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    world.commit(0, Vec::new(), Resize::To(6));
    world.trade(2, 30, 4).await;
    world
}

/// Reads a volume's feed and some of its states. Whatever is returned must be right.
async fn read_much(world: &World) -> Result<()> {
    let (node, name) = (world.cold(), &world.names[0]);
    let model = &world.volumes[name];
    for (after, commit) in (0..).zip(&model.commits).step_by(3) {
        let commits = node.commits(&world.state, name, Lsn(after), 5, Priority::Live).await?;
        assert_eq!(commits.first(), Some(commit));
        let pages =
            node.pages(&world.state, name, commit.lsn(), &[0, 3, 8], Priority::Live).await?;
        assert!(pages == model.pages(commit.lsn(), &[0, 3, 8]));
    }
    Ok(())
}

async fn assert_blamed(world: &World, key: &str) {
    let names = |error: &Error| matches!(error, Error::Damaged { object, .. } if object == key);
    let verdict = world.cold().verify(&world.state).await;
    assert!(verdict.as_ref().is_err_and(names), "{key}: {verdict:?}");
    let read = read_much(world).await;
    assert!(read.as_ref().err().is_none_or(names), "{key}: {read:?}");
}

async fn replace(world: &World, key: &str, bytes: Option<Bytes>) {
    world.bucket.objects.delete(&[key.into()]).await.unwrap();
    if let Some(bytes) = bytes {
        world.bucket.objects.put(key, bytes, Condition::Absent).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn any_object_removed_cut_short_or_with_a_flipped_bit_is_named() {
    let mut world = varied_history().await;
    for key in world.keys().await {
        let sound = world.store.get(&key).await.unwrap().unwrap().bytes;
        let mut variants = vec![None, Some(Bytes::new()), Some(sound.slice(..sound.len() / 2))];
        for _ in 0..8 {
            let mut flipped = sound.to_vec();
            flipped[world.random.random_range(0..sound.len())] ^=
                1 << world.random.random_range(0..8);
            variants.push(Some(flipped.into()));
        }
        for variant in variants {
            replace(&world, &key, variant).await;
            assert_blamed(&world, &key).await;
        }
        replace(&world, &key, Some(sound)).await;
    }
    read_much(&world).await.unwrap();
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn verify_finds_a_gap_and_a_wrong_checksum_between_segments() {
    let skip = |commits: &mut Vec<Arc<Commit>>| drop(commits.remove(5));
    let forge =
        |commits: &mut Vec<Arc<Commit>>| Arc::make_mut(&mut commits[5]).head.checksum.0[0] ^= 1;
    for fault in [skip, forge] {
        let mut world = World::new(2, 1, Tuning::default());
        world.trade(1, 5, 4).await;
        (0..3).for_each(|_| world.commit(0, Vec::new(), Resize::Fit));
        fault(&mut world.volumes.values_mut().next().unwrap().commits);
        world.flush().await;
        assert!(matches!(world.cold().verify(&world.state).await, Err(Error::Damaged { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_keeps_the_commits_before_a_segment_that_goes_under_it() {
    let (mut world, mut older) = (World::new(3, 1, Tuning::tiny()), Vec::new());
    for _ in 0..2 {
        older = world.keys().await;
        let writes = (0..100).map(|page| world.whole(page)).collect();
        world.commit(0, writes, Resize::Fit);
        world.flush().await;
    }
    // The node has read the newest segment's log, and not yet its pages.
    let (node, name) = (world.cold(), &world.names[0]);
    node.head(&world.state, name, Lsn(2)).await.unwrap();
    let newest = world.keys().await.into_iter().find(|key| !older.contains(key)).unwrap();
    replace(&world, &newest, None).await;

    let read = |after| node.commits(&world.state, name, Lsn(after), 2, Priority::Live);
    assert_eq!(read(0).await.unwrap(), world.volumes[name].commits[..1]);
    assert!(matches!(read(1).await, Err(Error::Damaged { object, .. }) if object == newest));
}

/// Reads every object as a backup does.
async fn copy(world: &World) -> Result<()> {
    let node = world.cold();
    let mut parts = node.needed_parts(&world.state, |_| false).await?;
    node.measure_uploads(&world.state, &mut parts).await?;
    try_join_all(parts.into_iter().map(|part| node.read_part(part))).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn an_object_with_the_bytes_of_another_as_long_is_named() {
    let mut world = World::new(4, 1, Tuning::default());
    for _ in 0..12 {
        let noise = Vec::from_iter((0..PAGE_BYTES).map(|_| world.random.random()));
        world.commit_uploaded(0, vec![Write::whole(0, noise.into())]).await;
        world.flush().await;
    }
    let (listed, mut kinds) = (world.bucket.listing().await, BTreeSet::new());
    for Listed { key, size_bytes, .. } in &listed {
        let twin = listed.iter().find(|it| it.key != *key && it.size_bytes == *size_bytes);
        let Some(twin) = twin else { continue };
        let read = async |key| world.store.get(key).await.unwrap().map(|object| object.bytes);
        let sound = read(key).await;
        replace(&world, key, read(&twin.key).await).await;
        let names = |error: Error| matches!(error, Error::Damaged { object, .. } if object == *key);
        let (node, name) = (world.cold(), &world.names[0]);
        for lsn in (1..=12).map(Lsn) {
            match node.pages(&world.state, name, lsn, &[0], Priority::Live).await {
                Ok(pages) => assert!(pages == world.volumes[name].pages(lsn, &[0]), "{key}"),
                Err(error) => assert!(names(error), "{key}"),
            }
        }
        assert!(copy(&world).await.is_err_and(names), "{key}");
        replace(&world, key, sound).await;
        kinds.extend(key.rsplit('.').next());
    }
    assert_eq!(kinds, ["upload0", "young"].into());
}

#[tokio::test(start_paused = true)]
async fn a_copy_refuses_a_cut_upload_of_a_segment_with_too_many_shortcuts() {
    // Each page is a block of its own.
    let mut world = World::new(5, 1, Tuning { block_bytes: 1 << 10, ..Tuning::default() });
    let page = Bytes::from(vec![1; PAGE_BYTES]);
    world.commit_uploaded(0, (0..33_000).map(|no| Write::whole(no, page.clone())).collect()).await;
    world.flush().await;
    copy(&world).await.unwrap();

    let key = world.keys().await.into_iter().find(|key| key.ends_with(".upload0")).unwrap();
    let sound = world.store.get(&key).await.unwrap().unwrap().bytes;
    let size = u32::from_le_bytes(sound[3..7].try_into().unwrap());
    // Before 0.6 a frame had no label, which takes 17 bytes before the checksum's 8.
    let mut unlabelled = sound[..size as usize - 25].to_vec();
    unlabelled[3..7].copy_from_slice(&(size - 17).to_le_bytes());
    unlabelled.extend(checksum(&unlabelled).to_le_bytes());
    for first_frame in [sound.slice(..size as usize), unlabelled.into()] {
        replace(&world, &key, Some(first_frame)).await;
        assert!(matches!(copy(&world).await, Err(Error::Damaged { object, .. }) if object == key));
    }
}
