//! Random histories, with merges, takeovers and retention at every moment, against the model.

use std::{collections::BTreeSet, time::Duration};

use fencepost_core::limits::{FORMAT_PAGES_MAX, PAGES_MAX};
use fencepost_core::{Changes, Error, Lsn, PageNo, PageSet, Resize, Timestamp, Write, Writes};
use fencepost_history::{History, Pin, Priority, Tuning};
use rand::{RngExt, seq::SliceRandom};

use crate::world::{World, on_virtual_time, sendable};

const PAGES: PageNo = 14;
const VOLUMES: usize = 3;

/// `FENCEPOST_HISTORY_SEEDS=10000` makes a longer run.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("FENCEPOST_HISTORY_SEEDS").map_or(60, |count| count.parse().unwrap())
}

#[test]
fn every_state_and_commit_reads_back() {
    seeds().for_each(|seed| drop(on_virtual_time(run(seed, false))));
}

#[test]
fn retention_keeps_what_it_must_and_refuses_the_rest() {
    let expired: u64 = seeds().map(|seed| on_virtual_time(run(seed, true)).1).sum();
    assert!(expired > 0, "retention never dropped anything");
}

#[test]
fn forks_and_pinned_states_outlive_retention() {
    let expired: u64 = seeds().map(|seed| on_virtual_time(run_with(seed, true, true)).1).sum();
    assert!(expired > 0, "retention never dropped anything");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(on_virtual_time(run(7, true)), on_virtual_time(run(7, true)));
}

#[tokio::test(start_paused = true)]
async fn thousands_of_shifts_of_one_page_read_back_alone_and_among_many_pages() {
    let mut world = World::new(1, 1, Tuning::default());
    for _ in 0..11 {
        (0..300).for_each(|_| world.commit_shifts(0, &[1]));
        world.compact().await;
    }
    for at in (0..=3300).step_by(275) {
        world.assert_pages(&world.cold(), 0, Lsn(at), &[1]).await;
        world.assert_pages(&world.cold(), 0, Lsn(at), &Vec::from_iter(0..40)).await;
    }
    world.assert_verifies().await;
}

#[tokio::test(start_paused = true)]
async fn pages_up_to_the_last_that_the_format_has_read_back() {
    let mut world = World::new(1, 1, Tuning::tiny());
    let pages = [1, PAGES_MAX - 1, PAGES_MAX, PAGES_MAX + 1, FORMAT_PAGES_MAX - 1];
    for round in 0..12 {
        let write = |page| if round % 3 == 0 { world.whole(page) } else { world.patch(page) };
        let writes = pages.map(write);
        let packed = Writes::pack(writes.iter().map(Write::borrowed)).unwrap();
        world.accept(0, Changes::Inline(packed), &writes, Resize::Fit);
        world.commit_shifts(0, &pages[2..]);
        if round == 7 {
            world.commit(0, Vec::new(), Resize::To(PAGES_MAX));
        }
        world.compact().await;
    }
    for at in (0..=world.flushed(0).0).map(Lsn) {
        world.assert_pages(&world.cold(), 0, at, &pages).await;
    }
    world.assert_feed(&world.cold(), 0, Lsn::EMPTY, 100).await;
    world.assert_verifies().await;
}

/// Returns a trace of the run, and how many LSNs expired.
async fn run(seed: u64, retention: bool) -> (String, u64) {
    run_with(seed, retention, false).await
}

async fn run_with(seed: u64, retention: bool, forks: bool) -> (String, u64) {
    println!("seed {seed}");
    let mut world = World::new(seed, VOLUMES, Tuning::tiny());
    *world.bucket.latency_ms.lock() = 20..80;
    world.tuning.fanout = world.random.random_range(2..5);
    world.tuning.block_bytes = 1 << world.random.random_range(8..14);
    world.tuning.step_bytes = 1 << world.random.random_range(13..19);
    world.take_over();
    let mut oldest = [Lsn::EMPTY; VOLUMES];
    for _ in 0..40 {
        for _ in 0..world.random.random_range(0..12) {
            commit(&mut world).await;
            if forks {
                fork_or_pin(&mut world, &oldest);
            }
        }
        if retention && world.random.random_bool(0.3) {
            move_horizon(&mut world);
        }
        compact_a_little(&mut world, &mut oldest).await;
        let volume = world.random.random_range(0..VOLUMES);
        spot_check(&mut world, volume, oldest[volume]).await;
        for Pin { parent, at, .. } in world.horizon.pins.clone() {
            let volume = world.names.iter().position(|name| *name == parent).unwrap();
            let pages = Vec::from_iter(0..world.random.random_range(1..PAGES));
            world.assert_pages(&world.history, volume, at, &pages).await;
        }
    }
    world.flush().await;
    world.assert_verifies().await;
    world.take_over();
    world.sweep().await;
    while let Some(edit) = world.start_merge().await {
        world.apply(&edit).await;
    }
    check_retention(&world, &mut oldest).await;
    world.assert_verifies().await;
    let (node, pages) = (world.cold(), Vec::from_iter(0..=PAGES));
    for (volume, oldest) in oldest.into_iter().enumerate() {
        world.assert_feed(&node, volume, oldest, 50).await;
        for at in oldest.0..=world.volumes[&world.names[volume]].flushed as u64 {
            world.assert_pages(&node, volume, Lsn(at), &pages).await;
        }
    }
    let keys = world.keys().await;
    world.take_over();
    world.sweep().await;
    assert_eq!(world.keys().await, keys, "merges left garbage");
    (format!("{:?} {} {keys:?}", world.state, world.reads()), oldest.iter().map(|lsn| lsn.0).sum())
}

fn fork_or_pin(world: &mut World, oldest: &[Lsn]) {
    let volume = world.random.random_range(0..VOLUMES);
    let at = Lsn(world.random.random_range(oldest[volume].0..=world.flushed(volume).0));
    match world.random.random_range(0..100) {
        0..3 => world.commit_fork(volume, at.0 as PageNo % PAGES),
        3..11 if at > Lsn::EMPTY => {
            let (parent, child) = (world.names[volume].clone(), "child".parse().unwrap());
            world.horizon.pins.insert(Pin { parent, at, child, lsn: Lsn(1) });
            world.ever_pinned.push((volume, at));
        }
        11..13 => world.horizon.pins.retain(|_| world.random.random_bool(0.6)),
        _ => {}
    }
}

async fn commit(world: &mut World) {
    tokio::time::sleep(Duration::from_millis(world.random.random_range(0..3))).await;
    let volume = world.random.random_range(0..VOLUMES).min(world.random.random_range(0..VOLUMES));
    match world.random.random_range(0..40) {
        0 => world.commit(volume, Vec::new(), Resize::Delete),
        1..=3 => {
            let page_count = world.random.random_range(1..=PAGES);
            let writes = writes(world, 2, page_count, 0.1);
            world.commit(volume, writes, Resize::To(page_count));
        }
        4..=6 => {
            let whole = [0.0, 0.5, 1.0][world.random.random_range(0..3)];
            let writes = writes(world, 20, PAGES, whole);
            world.commit_uploaded(volume, writes).await;
        }
        8..=19 => {
            let pages: PageSet = writes(world, 4, PAGES, 0.0).iter().map(|it| it.page).collect();
            world.commit_shifts(volume, &Vec::from_iter(pages.iter()));
        }
        kind => {
            let writes = writes(world, if kind == 7 { 20 } else { 4 }, PAGES, 0.04);
            world.commit(volume, writes, Resize::Fit);
        }
    }
}

fn writes(world: &mut World, most: usize, page_count: PageNo, whole: f64) -> Vec<Write> {
    let count = world.random.random_range(0..=most);
    let mut page = || (world.random.random::<f64>().powi(2) * f64::from(page_count)) as PageNo;
    let pages: BTreeSet<_> = (0..count).map(|_| page()).collect();
    let mut writes = Vec::new();
    for page in pages {
        if world.random.random_bool(whole) {
            writes.push(world.whole(page));
            continue;
        }
        let (first, second) = (world.patch(page), world.patch(page));
        let apart = first.span().end <= second.span().start;
        writes.extend([first].into_iter().chain(apart.then_some(second)));
    }
    writes
}

fn move_horizon(world: &mut World) {
    let age = world.random.random_range(0..3_000_000);
    let before = Timestamp(world.store.host().now().0 - age);
    world.horizon.before = world.random.random_bool(0.9).then_some(before);
    world.horizon.keep_after.clear();
    for (name, volume) in &world.volumes {
        if world.random.random_bool(0.4) {
            let cursor = Lsn(world.random.random_range(0..=volume.flushed as u64));
            world.horizon.keep_after.insert(name.clone(), cursor);
        }
    }
}

/// A flush and a merge from the same state, applied in either order or lost with their tenure.
async fn compact_a_little(world: &mut World, oldest: &mut [Lsn]) {
    let (flush, merge) = (world.start_flush().await, world.start_merge().await);
    if world.random.random_bool(0.1) {
        world.take_over();
        return world.sweep().await;
    }
    let flush_first = world.random.random_bool(0.5);
    if flush_first {
        world.apply_flush(&flush).await;
    }
    if let Some(merge) = merge {
        world.apply(&merge).await;
    }
    if !flush_first {
        world.apply_flush(&flush).await;
    }
    for _ in 0..world.random.random_range(0..8) {
        let Some(edit) = world.start_merge().await else { break };
        world.apply(&edit).await;
    }
    check_retention(world, oldest).await;
}

/// Whatever has expired since the last look must be old, and behind the cursor.
async fn check_retention(world: &World, oldest: &mut [Lsn]) {
    for (name, known) in world.names.iter().zip(oldest) {
        let read = world.history.commits(&world.state, name, Lsn::EMPTY, 1, Priority::Live).await;
        let now = match read {
            Err(Error::Expired { oldest }) => oldest,
            other => other.map(|_| Lsn::EMPTY).unwrap(),
        };
        assert!(now >= *known);
        if now > *known {
            assert!(Some(world.volumes[name].head(now).time) < world.horizon.before);
            assert!(world.horizon.keep_after.get(name).is_none_or(|cursor| now <= *cursor));
        }
        *known = now;
    }
}

async fn spot_check(world: &mut World, volume: usize, oldest: Lsn) {
    let node = if world.random.random_bool(0.5) { world.cold() } else { world.history.clone() };
    let flushed = world.volumes[&world.names[volume]].flushed as u64;
    let at = Lsn(world.random.random_range(oldest.0..=flushed));
    let mut pages: Vec<_> = (0..=PAGES).chain([0, PageNo::MAX]).collect();
    pages.shuffle(&mut world.random);
    pages.truncate(world.random.random_range(0..pages.len()));
    let limit = world.random.random_range(1..40);
    world.assert_pages(&node, volume, at, &pages).await;
    world.assert_feed(&node, volume, at, limit).await;
    check_heads(world, &node, volume, at, oldest).await;
    check_first_change(world, &node, volume, at, limit as PageNo % PAGES).await;

    let (name, state) = (&world.names[volume], &world.state);
    let model = &world.volumes[name];
    let mut images = model.pages(at, &pages);
    let later = &model.commits[at.0 as usize..];
    sendable(node.roll_forward(name, &pages, &mut images, later, Priority::Live)).await.unwrap();
    assert!(images == model.pages(model.last().lsn, &pages));
    for commit in later {
        let Some(bulk) = commit.changes.bulk() else { continue };
        let writes = sendable(node.bulk_writes(name, bulk, &PageSet::all())).await.unwrap();
        assert_eq!(fencepost_core::Changes::of(writes).unwrap().content(), bulk.content);
    }
    if oldest > Lsn(1) {
        let (gone, expired) = (oldest.previous(), Some(Error::Expired { oldest }));
        match node.pages(state, name, gone, &[0], Priority::Live).await {
            Ok(read) if world.ever_pinned.contains(&(volume, gone)) => {
                assert!(read == model.pages(gone, &[0]))
            }
            read => assert_eq!(read.err(), expired),
        }
        assert_eq!(node.commits(state, name, gone, 9, Priority::Live).await.err(), expired);
        assert_eq!(node.head(state, name, gone).await.err(), expired);
    }
}

async fn check_heads(world: &World, node: &History, volume: usize, at: Lsn, oldest: Lsn) {
    let (name, state) = (&world.names[volume], &world.state);
    let model = &world.volumes[name];
    assert_eq!(sendable(node.head(state, name, at)).await, Ok(model.head(at)));
    let time = model.head(at).time;
    for time in [time, Timestamp(time.0.saturating_sub(1)), Timestamp(time.0 + 500)] {
        let count = model.commits[..model.flushed].partition_point(|c| c.head.time <= time);
        let head = model.head(Lsn(count as u64));
        let expected = if head.lsn < oldest { Err(Error::Expired { oldest }) } else { Ok(head) };
        assert_eq!(sendable(node.head_at_time(state, name, time)).await, expected);
    }
}

async fn check_first_change(world: &World, node: &History, volume: usize, at: Lsn, page: PageNo) {
    let (name, state) = (&world.names[volume], &world.state);
    let model = &world.volumes[name];
    for (pages, cuts_below) in [(page..page + 1, 0), (page..PAGES, page), (0..0, PAGES)] {
        let pages: PageSet = pages.collect();
        let expected = model.commits[at.0 as usize..model.flushed].iter().find(|commit| {
            let is_cut = !commit.cut().is_empty() && commit.head.page_count < cuts_below;
            // The index has a fork as a cut. Its volume was deleted before, which rules all else out.
            if commit.changes.fork().is_some() {
                return cuts_below > 0;
            }
            is_cut || commit.changes.overlaps(&pages)
        });
        let found = node.first_change(state, name, model.head(at), &pages, cuts_below);
        assert_eq!(sendable(found).await, Ok(expected.map(|commit| commit.lsn())), "{pages:?}");
    }
}
