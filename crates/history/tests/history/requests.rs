//! What reads and writes cost, in requests and in round trips of virtual time.

use std::sync::{Arc, OnceLock, atomic::AtomicUsize, atomic::Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::Store;
use fencepost_core::{Lsn, Resize, Shard, zero_page};
use fencepost_history::{History, Priority, ShardReader, Tuning, Wanted};
use futures::{FutureExt, future::join_all};
use rand::RngExt;
use tokio::time::Instant;

use crate::world::{CACHE_BYTES, ROUND_TRIP, World};

enum Link {
    To(History),
    /// With a delay, to a node that may not be there yet.
    Later(Arc<OnceLock<History>>),
    /// A second late. It counts its calls.
    Busy(History, Arc<AtomicUsize>),
    Frozen,
    Garbling(History),
}

#[async_trait]
impl ShardReader for Link {
    fn is_here(&self, _: Shard) -> bool {
        false
    }

    async fn ask(&self, _: Shard, question: Bytes) -> Option<Bytes> {
        match self {
            Self::To(sequencer) => Some(sequencer.answer(question).await),
            Self::Later(sequencer) => {
                tokio::time::sleep(Duration::from_millis(1)).await;
                Some(sequencer.get()?.answer(question).await)
            }
            Self::Busy(sequencer, calls) => {
                calls.fetch_add(1, Relaxed);
                tokio::time::sleep(Duration::from_secs(1)).await;
                Some(sequencer.answer(question).await)
            }
            Self::Frozen => tokio::time::sleep(Duration::from_millis(400)).map(|()| None).await,
            Self::Garbling(sequencer) => {
                let mut answer = sequencer.answer(question).await.to_vec();
                *answer.last_mut()? ^= 1;
                Some(answer.into())
            }
        }
    }
}

fn edge(world: &World, link: Link) -> History {
    History::new(world.store.clone(), CACHE_BYTES, Some(Arc::new(link)))
}

async fn round_trips(work: impl Future) -> u128 {
    let began = Instant::now();
    work.await;
    began.elapsed().as_millis() / ROUND_TRIP.as_millis()
}

#[tokio::test(start_paused = true)]
async fn a_flush_is_one_put_and_a_catalog_is_one_round_trip() {
    let mut world = World::new(1, 5, Tuning::tiny());
    world.trade(23, 20, 4).await;
    world.take_over();
    assert_eq!(round_trips(world.cold().catalog(&world.state)).await, 1);
    world.commit(0, Vec::new(), Resize::Fit);
    let before = world.store.counts();
    assert!(world.start_merge().await.is_none());
    world.flush().await;
    let after = world.store.counts();
    assert_eq!((after.reads, after.writes), (before.reads, before.writes + 1));
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_takes_three_round_trips_however_long_the_history() {
    let mut world = World::new(2, 1, Tuning::tiny());
    let writes = (0..40).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    for rounds in [15, 150] {
        world.trade(rounds, 20, 40).await;
        for _ in 0..50 {
            let at = Lsn(world.random.random_range(1..=world.flushed(0).0));
            let page = [world.random.random_range(0..40)];
            assert!(round_trips(world.assert_pages(&world.cold(), 0, at, &page)).await <= 3);
        }
    }
    assert!(postcard::to_stdvec(&world.state).unwrap().len() < 1024);
}

#[tokio::test(start_paused = true)]
async fn the_chain_of_a_page_with_thousands_of_patches_is_bounded() {
    let tuning = Tuning { step_bytes: 1 << 20, ..Tuning::tiny() };
    for uploaded in [false, true] {
        let mut world = World::new(3, 1, tuning);
        for _ in 0..16 {
            for _ in 0..125 {
                let writes = vec![world.patch(0)];
                match uploaded {
                    true => world.commit_uploaded(0, writes).await,
                    false => world.commit(0, writes, Resize::Fit),
                }
            }
            world.compact().await;
        }
        for at in [1, 999, 2000] {
            let before = world.reads();
            let bytes_before = world.bucket.read_bytes.load(Relaxed);
            world.assert_pages(&world.cold(), 0, Lsn(at), &[0]).await;
            assert!(world.reads() - before <= 3, "a root, a leaf and one block");
            // The patches alone have 90 KB that do not compress.
            assert!(world.bucket.read_bytes.load(Relaxed) - bytes_before < 16 << 10);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn returning_subscribers_cost_reads_for_objects_not_for_subscribers() {
    let mut world = World::new(4, 50, Tuning::default());
    world.trade(20, 200, 4).await;
    let sequencer = world.cold();
    let mut nodes: Vec<_> = (0..9).map(|_| edge(&world, Link::To(sequencer.clone()))).collect();
    nodes.push(sequencer);
    let before = world.reads();
    let subscribers = nodes.iter().flat_map(|node| (0..50).map(move |volume| (node, volume)));
    join_all(subscribers.map(|(node, volume)| world.assert_feed(node, volume, Lsn(3), 100))).await;
    assert_eq!(world.reads() - before, world.keys().await.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn questions_that_wait_together_leave_in_one_call() {
    let mut world = World::new(9, 50, Tuning::default());
    world.trade(7, 200, 4).await;
    let calls = Arc::new(AtomicUsize::new(0));
    let node = edge(&world, Link::Busy(world.cold(), calls.clone()));
    let before = world.reads();
    let read = |volume| world.assert_pages(&node, volume, world.flushed(volume), &[0, 1, 2, 3]);
    join_all((0..50).map(read)).await;
    assert!(calls.load(Relaxed) <= 10, "{calls:?} calls for about 350 blocks");
    // Had the node given up on its slow sequencer, each block would have been a read.
    assert!(world.reads() - before <= 5 * 7, "{} reads", world.reads() - before);
}

#[tokio::test(start_paused = true)]
async fn a_load_of_many_volumes_costs_reads_for_segments_not_for_volumes() {
    let tuning = Tuning { fanout: 2, youth: Duration::ZERO, ..Tuning::default() };
    let mut world = World::new(16, 50, tuning);
    world.trade(15, 200, 20).await;
    let wanted = Vec::from_iter((0..50).step_by(2).map(|volume| Wanted {
        volume: world.names[volume].clone(),
        at: world.flushed(volume),
        pages: Vec::from_iter(0..20),
    }));
    let before = world.reads();
    let loaded = world.cold().load(&world.state, &wanted, Priority::Live).await.unwrap();
    let expected = wanted.iter().map(|it| world.volumes[&it.volume].pages(it.at, &it.pages));
    assert!(loaded == Vec::from_iter(expected));
    assert!(world.state.segments.iter().any(|segment| !segment.is_young()));
    assert!(world.reads() - before <= 2 * world.state.segments.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn a_small_young_segment_comes_with_its_index() {
    let mut world = World::new(17, 5, Tuning::default());
    world.trade(3, 20, 4).await;
    assert_eq!(round_trips(world.assert_pages(&world.cold(), 0, world.flushed(0), &[1])).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_lone_read_and_an_export_spare_the_node_that_reads_for_all() {
    let mut world = World::new(13, 1, Tuning::default());
    world.trade(3, 200, 256).await;
    let store = Store::new(world.bucket.clone(), world.store.host().clone());
    let link = || Link::To(History::new(store.clone(), CACHE_BYTES, None));
    let (name, at, pages) = (&world.names[0], world.flushed(0), Vec::from_iter(0..256));
    world.assert_pages(&edge(&world, link()), 0, at, &[7]).await;
    let exporter = edge(&world, link());
    let exported = exporter.pages(&world.state, name, at, &pages, Priority::CatchUp).await;
    assert!(exported.unwrap() == world.volumes[name].pages(at, &pages));
    assert_eq!(store.counts().reads, 0);
    world.assert_feed(&edge(&world, link()), 0, Lsn(0), 100).await;
    assert!(store.counts().reads > 0, "a feed does use it");
}

#[tokio::test(start_paused = true)]
async fn a_frozen_or_garbling_sequencer_only_costs_time() {
    let mut world = World::new(5, 1, Tuning::default());
    world.trade(3, 20, 4).await;
    for link in [Link::Frozen, Link::Garbling(world.cold())] {
        let node = edge(&world, link);
        assert!(round_trips(world.assert_pages(&node, 0, Lsn(50), &[0, 1])).await < 20);
        world.assert_feed(&node, 0, Lsn(0), 100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn objects_larger_than_a_chunk_read_back_through_the_sequencer() {
    let mut world = World::new(6, 1, Tuning { part_bytes: 16 << 20, ..Tuning::default() });
    for first in (0..4000).step_by(20) {
        let writes = (first..first + 20).map(|page| world.whole(page)).collect();
        world.commit(0, writes, Resize::Fit);
    }
    world.flush().await;
    assert!(world.bucket.listing().await[0].size_bytes > 8 << 20);
    let node = edge(&world, Link::To(world.cold()));
    world.assert_feed(&node, 0, Lsn(0), 1000).await;
    world.assert_pages(&node, 0, Lsn(200), &Vec::from_iter(0..4000)).await;
}

#[tokio::test(start_paused = true)]
async fn one_greedy_volume_delays_neither_live_reads_nor_other_catch_up() {
    // An export and a feed have a queue each, and an export's is the faster.
    for (is_export, count) in [(false, 6000), (true, 18_000)] {
        let mut world = World::new(7, 2, Tuning::tiny());
        let writes = (0..count).map(|page| world.whole(page)).collect();
        world.commit_uploaded(0, writes).await;
        world.trade(4, 10, 4).await;
        let (node, name) = (world.cold(), &world.names[0]);
        let bulk = world.volumes[name].commits[0].changes.bulk().unwrap();
        let greedy = round_trips(async {
            let all = Vec::from_iter(0..count);
            if is_export {
                node.pages(&world.state, name, Lsn(1), &all, Priority::CatchUp).await.unwrap();
            } else {
                node.bulk_writes(name, bulk, &bulk.pages).await.unwrap();
            }
        });
        let others = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let live = round_trips(world.assert_pages(&node, 0, Lsn(1), &[count - 300])).await;
            (live, round_trips(world.assert_feed(&node, 1, Lsn(0), 100)).await)
        };
        let (greedy, (live, feed)) = tokio::join!(greedy, others);
        assert!(greedy > 50 && live <= 4 && feed <= 3, "{greedy}, {live}, {feed} round trips");
    }
}

#[tokio::test(start_paused = true)]
async fn a_greedy_export_does_not_delay_a_small_one() {
    let mut world = World::new(7, 2, Tuning::tiny());
    for (volume, count) in [(0, 18_000), (1, 1)] {
        let writes = (0..count).map(|page| world.whole(page)).collect();
        world.commit_uploaded(volume, writes).await;
    }
    world.compact().await;
    let export = async |node: &History, volume: usize, count| {
        let (name, all) = (&world.names[volume], Vec::from_iter(0..count));
        let read = node.pages(&world.state, name, Lsn(1), &all, Priority::CatchUp);
        round_trips(async { drop(read.await.unwrap()) }).await
    };
    let alone = export(&world.cold(), 1, 256).await;
    let node = world.cold();
    let small = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        export(&node, 1, 256).await
    };
    let (greedy, beside) = tokio::join!(export(&node, 0, 18_000), small);
    assert!(greedy > 50 && beside <= alone, "{greedy}, {beside}, {alone} round trips");
}

#[tokio::test(start_paused = true)]
async fn a_scan_of_single_pages_is_read_ahead() {
    let mut world = World::new(8, 1, Tuning::default());
    let writes = (0..4000).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    world.flush().await;
    let node = world.cold();
    let scan = async {
        for page in 0..4000 {
            world.assert_pages(&node, 0, Lsn(1), &[page]).await;
        }
    };
    // One for each of its 125 blocks otherwise.
    assert!(round_trips(scan).await <= 20);
}

#[tokio::test(start_paused = true)]
async fn a_feed_of_an_upload_is_read_ahead() {
    let mut world = World::new(12, 1, Tuning::default());
    let writes: Vec<_> = (0..4096).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes.clone()).await;
    world.flush().await;
    let (node, name) = (world.cold(), &world.names[0]);
    let commits = node.commits(&world.state, name, Lsn(0), 1, Priority::CatchUp).await.unwrap();
    let bulk = commits[0].changes.bulk().unwrap();
    let feed = async {
        for part in writes.chunks(64) {
            let pages = part.iter().map(|write| write.page).collect();
            assert!(node.bulk_writes(name, bulk, &pages).await.unwrap() == part);
        }
    };
    // One for each of its 64 reads otherwise.
    assert!(round_trips(feed).await <= 3);
}

#[tokio::test(start_paused = true)]
async fn a_series_of_uploads_is_read_ahead() {
    let mut world = World::new(14, 1, Tuning::default());
    for _ in 0..8 {
        let writes = (0..64).map(|page| world.whole(page)).collect();
        world.commit_uploaded(0, writes).await;
    }
    let (node, name) = (world.cold(), &world.names[0]);
    let commits = &world.volumes[name].commits;
    node.read_uploads_ahead(name, commits);
    let feed = async {
        for bulk in commits.iter().filter_map(|commit| commit.changes.bulk()) {
            assert_eq!(node.bulk_writes(name, bulk, &bulk.pages).await.unwrap().len(), 64);
        }
    };
    assert_eq!(round_trips(feed).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_export_of_an_upload_that_is_not_compacted_leaves_the_cache_empty() {
    let mut world = World::new(15, 1, Tuning::default());
    let writes = (0..256).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    let (node, name) = (world.cold(), &world.names[0]);
    let volume = &world.volumes[name];
    for (count, priority) in [(256, Priority::CatchUp), (1, Priority::Live)] {
        let (pages, mut images) = (Vec::from_iter(0..count), vec![zero_page(); count as usize]);
        let before = world.reads();
        node.roll_forward(name, &pages, &mut images, &volume.commits, priority).await.unwrap();
        assert!(images == volume.pages(Lsn(1), &pages));
        assert_eq!(world.reads() - before, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn two_nodes_that_flood_each_other_with_questions_do_not_deadlock() {
    let mut world = World::new(9, 400, Tuning::default());
    world.trade(3, 400, 4).await;
    let later = Arc::new(OnceLock::new());
    let north = edge(&world, Link::Later(later.clone()));
    let south = later.get_or_init(|| edge(&world, Link::Later(Arc::new(north.clone().into()))));
    // Live reads fetch the indexes, and leave the rest of each object unread.
    for node in [&north, south] {
        node.head(&world.state, &world.names[0], Lsn(1)).await.unwrap();
    }
    let feeds = (0..400).flat_map(|volume| [&north, south].map(|node| (node, volume)));
    let feeds = feeds.map(|(node, volume)| world.assert_feed(node, volume, Lsn(0), 9));
    assert!(round_trips(join_all(feeds)).await <= 3);
}

#[tokio::test(start_paused = true)]
async fn an_export_whose_reads_arrive_out_of_order_is_read_ahead() {
    let mut world = World::new(10, 1, Tuning::default());
    let writes = (0..32 * 256).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    world.flush().await;
    let node = world.cold();
    let export = async {
        for batch in (0..32).map(|turn| turn ^ 3) {
            let pages = Vec::from_iter(batch * 256..(batch + 1) * 256);
            let read = node.pages(&world.state, &world.names[0], Lsn(1), &pages, Priority::CatchUp);
            assert!(read.await.unwrap() == world.volumes[&world.names[0]].pages(Lsn(1), &pages));
        }
    };
    // At least one for each of its 32 reads otherwise.
    assert!(round_trips(export).await <= 24);
}

#[tokio::test(start_paused = true)]
async fn reads_that_their_callers_gave_up_leave_the_queue() {
    let mut world = World::new(11, 1, Tuning::tiny());
    let writes = (0..2000).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    world.flush().await;
    let (node, all) = (world.cold(), Vec::from_iter(0..2000));
    let read = node.pages(&world.state, &world.names[0], Lsn(1), &all, Priority::CatchUp);
    assert!(tokio::time::timeout(ROUND_TRIP * 9 / 2, read).await.is_err());
    let given_up_at = world.reads();
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(world.reads(), given_up_at);
    world.assert_pages(&node, 0, Lsn(1), &all).await;
}

#[tokio::test(start_paused = true)]
async fn large_reads_of_an_object_that_hangs_hold_up_no_other_shop() {
    let mut world = World::new(1, 2, Tuning::default());
    for shop in 0..2 {
        *world.bucket.hanging.lock() = world.keys().await;
        let writes = (0..2560).map(|page| world.whole(page)).collect();
        world.commit_uploaded(shop, writes).await;
    }
    world.flush().await;
    let node = fencepost_history::History::new(world.store.clone(), 2 << 20, None);
    let pages = Vec::from_iter((0..2560).step_by(64));
    let read = |_| node.pages(&world.state, &world.names[0], Lsn(1), &pages, Priority::Live);
    let other = async {
        tokio::time::sleep(10 * ROUND_TRIP).await;
        tokio::time::timeout(5 * ROUND_TRIP, world.assert_pages(&node, 1, Lsn(1), &pages)).await
    };
    tokio::select! {
        biased;
        _ = futures::future::join_all((0..4).map(read)) => unreachable!("they hang"),
        read = other => read.expect("it waited for them"),
    }
}
