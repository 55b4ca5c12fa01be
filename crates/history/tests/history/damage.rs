//! Missing objects and flipped bits: an error that names the object, never other data.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use fencepost_bucket::{Bucket, Condition, Listed, envelope::checksum};
use fencepost_core::{Changes, Commit, Error, Lsn, PAGE_BYTES, Resize, Result, Write};
use fencepost_history::{History, Priority, Tuning};
use fencepost_wire::segments::{Layout, Piece};
use futures::{StreamExt, future::try_join_all, stream};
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
        let write = noise(&mut world, 0);
        world.commit_uploaded(0, vec![write]).await;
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
    for first_frame in [sound.slice(..size as usize), unlabelled(&sound)] {
        replace(&world, &key, Some(first_frame)).await;
        assert!(matches!(copy(&world).await, Err(Error::Damaged { object, .. }) if object == key));
    }
}

fn noise(world: &mut World, page: u32) -> Write {
    Write::whole(page, (0..PAGE_BYTES).map(|_| world.random.random::<u8>()).collect())
}

/// Each state of a page is right, or fails.
async fn assert_no_wrong_page(world: &World, node: &History, page: u32) {
    for lsn in (1..=world.flushed(0).0).map(Lsn) {
        let (name, pages) = (&world.names[0], [page]);
        let read = node.pages(&world.state, name, lsn, &pages, Priority::Live).await;
        assert!(
            read.ok().is_none_or(|it| it == world.volumes[name].pages(lsn, &pages)),
            "a wrong page"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_replaced_under_its_cached_index_gives_no_wrong_page() {
    let mut world =
        World::new(6, 1, Tuning { step_bytes: 64 << 20, part_bytes: 8 << 20, ..Tuning::tiny() });
    // Nodes read old segments block by block. Each of these has four commits.
    let mut old = Vec::new();
    for _ in 0..12 {
        for _ in 0..4 {
            let writes = (0..40).map(|page| noise(&mut world, page)).collect();
            world.commit(0, writes, Resize::Fit);
            world.compact().await;
        }
        old.append(&mut world.state.segments);
    }
    world.state.segments = old;
    let (node, keys) = (world.cold(), world.keys().await);
    assert_no_wrong_page(&world, &node, 35).await;
    let objects = try_join_all(keys.iter().map(|key| world.store.get(key))).await.unwrap();
    for object in objects.into_iter().flatten() {
        for key in &keys {
            replace(&world, key, Some(object.bytes.clone())).await;
        }
        assert_no_wrong_page(&world, &node, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_give_another_volumes_commit() {
    let tuning = Tuning { fanout: 2, youth: Default::default(), ..Tuning::default() };
    let mut world = World::new(6, 12, tuning);
    let mut states = Vec::new();
    for volume in 0..12 {
        for _ in 0..4 {
            let writes = (0..20).map(|page| noise(&mut world, page)).collect();
            world.commit(volume, writes, Resize::Fit);
            world.compact().await;
        }
        states.push(std::mem::take(&mut world.state));
    }
    let (name, state, keys) = (&world.names[0], &states[0], world.keys().await);
    let first = async |node: &History| {
        node.commits(state, name, Lsn::EMPTY, 1, Priority::Live).await.map(|it| it[0].head)
    };
    let (key, own) = (state.segments[0].id().key(), first(&world.cold()).await.unwrap());
    let sound = world.store.get(&key).await.unwrap().map(|it| it.bytes);
    let objects = try_join_all(keys.iter().map(|key| world.store.get(key))).await.unwrap();
    for object in objects.into_iter().flatten() {
        replace(&world, &key, sound.clone()).await;
        let node = world.cold();
        node.pages(state, name, Lsn(4), &[19], Priority::Live).await.unwrap();
        // As if its index were as long, so that its blocks start at the same place.
        let index_bytes = |of: &[u8]| u32::from_le_bytes(of[3..7].try_into().unwrap()) as usize;
        let mut twin = vec![0; index_bytes(sound.as_ref().unwrap())];
        twin.extend(&object.bytes[index_bytes(&object.bytes)..]);
        replace(&world, &key, Some(twin.into())).await;
        assert!(first(&node).await.ok().is_none_or(|head| head == own), "a wrong commit");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a wrong page")]
async fn an_upload_of_0_5_with_the_bytes_of_another_gives_no_wrong_page() {
    let mut world = World::new(7, 1, Tuning::default());
    for _ in 0..2 {
        let write = noise(&mut world, 0);
        world.commit_uploaded_by_0_5(write).await;
    }
    let [key, other] = world.keys().await.try_into().unwrap();
    world.flush().await;
    replace(&world, &key, world.store.get(&other).await.unwrap().map(|it| it.bytes)).await;
    assert_no_wrong_page(&world, &world.cold(), 0).await;
}

/// An object's first frame as before 0.6, with no label, which takes 9 bytes before the checksum's 8.
fn unlabelled(object: &[u8]) -> Bytes {
    let size = u32::from_le_bytes(object[3..7].try_into().unwrap());
    let mut frame = object[..size as usize - 17].to_vec();
    frame[1] = 5;
    frame[3..7].copy_from_slice(&(size - 9).to_le_bytes());
    frame.extend(checksum(&frame).to_le_bytes());
    frame.into()
}

impl World {
    async fn commit_uploaded_by_0_5(&mut self, write: Write) {
        let (name, writes) = (&self.names[0], stream::iter([Ok(vec![write.clone()])]).boxed());
        let mut bulk = self.history.upload(name, self.tenure, writes).await.unwrap();
        let key = Layout::of(name, &bulk).unwrap().parts().next().unwrap().key();
        let frame = unlabelled(&self.store.get(&key).await.unwrap().unwrap().bytes);
        bulk.layout =
            Layout::encode(&[vec![Piece { pages: 1, len: frame.len() as u32, whole: true }]]);
        replace(self, &key, Some(frame)).await;
        self.accept(0, Changes::Bulk(bulk.into()), &[write], Resize::Fit);
    }
}
