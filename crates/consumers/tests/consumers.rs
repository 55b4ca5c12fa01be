//! Consumers and retention on a slow bucket, in virtual time.

use std::{mem::take, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, MemoryBucket, Object, Pace, Store, Version, VirtualHost,
};
use fencepost_consumers::{
    CURSORS_MAX, CheckedCursors, Consumers, Cursors, expire, horizon, retention, set_retention,
};
use fencepost_core::{Checksum, Cursor, Error, Lsn, Result, VolumeName};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const LATENCY: Duration = Duration::from_millis(40);
const DAY: Duration = Duration::from_secs(86_400);

struct World {
    objects: MemoryBucket,
    host: Arc<VirtualHost>,
    writes: Mutex<Vec<Instant>>,
    /// While set, puts are stored but seem to fail.
    loses_answers: Mutex<bool>,
    /// How long the next listing takes to come back.
    listing_delay: Mutex<Duration>,
    /// The same for the next read.
    read_delay: Mutex<Duration>,
}

impl World {
    fn new() -> Arc<Self> {
        Arc::new(Self {
            objects: MemoryBucket::default(),
            host: Arc::new(VirtualHost::new(0)),
            writes: Mutex::default(),
            loses_answers: Mutex::new(false),
            listing_delay: Mutex::default(),
            read_delay: Mutex::default(),
        })
    }

    fn store(self: &Arc<Self>) -> Store {
        Store::new(self.clone(), self.host.clone())
    }

    fn node(self: &Arc<Self>) -> Consumers {
        Consumers::new(self.store())
    }
}

#[async_trait]
impl Bucket for World {
    async fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        sleep(LATENCY).await;
        let (found, delay) =
            (self.objects.get(key, part).await, take(&mut *self.read_delay.lock()));
        sleep(delay).await;
        found
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        sleep(LATENCY).await;
        let answer = self.objects.put(key, bytes, when).await;
        if answer.is_ok() {
            self.writes.lock().push(Instant::now());
        }
        if *self.loses_answers.lock() {
            return Err(BucketError::Failed("the answer was lost".into()));
        }
        answer
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        let (listed, delay) =
            (self.objects.list(folder).await, take(&mut *self.listing_delay.lock()));
        sleep(delay).await;
        listed
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let has_consumer = keys.iter().any(|key| key.starts_with("consumers/"));
        assert!(!has_consumer, "a delete could land late, on a consumer made again");
        self.objects.delete(keys).await
    }
}

fn cursors(pairs: &[(&str, u64)]) -> Cursors {
    pairs.iter().map(|&(volume, lsn)| (volume.parse().unwrap(), Lsn(lsn))).collect()
}

fn bare(cursors: Cursors) -> CheckedCursors {
    cursors.into_iter().map(|(volume, lsn)| (volume, lsn.into())).collect()
}

fn many(count: usize) -> Cursors {
    (0..count).map(|n| (format!("store-{n}").parse().unwrap(), Lsn(n as u64))).collect()
}

#[tokio::test(start_paused = true)]
async fn cursors_only_move_forward_until_removed() {
    let world = World::new();
    let (north, south) = (world.node(), world.node());
    north.save("audit", cursors(&[("a", 5), ("b", 5)])).await.unwrap();
    south.save("audit", cursors(&[("a", 3), ("b", 9)])).await.unwrap();
    assert_eq!(north.load("audit").await, Ok(Some(bare(cursors(&[("a", 5), ("b", 9)])))));

    assert_eq!(south.remove("audit").await, Ok(true));
    assert_eq!(south.remove("audit").await, Ok(false));
    assert_eq!(north.list().await, Ok(vec![]));
    north.save("audit", cursors(&[("a", 1)])).await.unwrap();
    assert_eq!(
        south.list().await,
        Ok(vec![("audit".into(), Arc::new(cursors(&[("a", 1)]).into()))])
    );
}

#[tokio::test(start_paused = true)]
async fn saves_through_several_nodes_merge_in_a_write_a_second() {
    let world = World::new();
    let nodes = [world.node(), world.node(), world.node()];
    let saves = many(14_000).into_iter().enumerate().map(|(index, cursor)| {
        let node = nodes[index % nodes.len()].clone();
        tokio::spawn(async move {
            sleep(Duration::from_micros(200) * index as u32).await;
            node.save("audit", Cursors::from([cursor])).await
        })
    });
    assert!(join_all(saves).await.into_iter().all(|saved| saved.unwrap().is_ok()));
    assert!(world.node().load("audit").await == Ok(Some(bare(many(14_000)))), "a save was lost");
    let writes = world.writes.lock();
    assert!(writes.len() <= 6, "{} writes", writes.len());
    assert!(writes.windows(2).all(|pair| pair[1] - pair[0] >= Duration::from_secs(1)));
}

#[tokio::test(start_paused = true)]
async fn a_removal_whose_answer_is_lost_spares_the_successor() {
    let world = World::new();
    world.node().save("audit", cursors(&[("a", 5)])).await.unwrap();
    sleep(DAY).await;
    *world.loses_answers.lock() = true;
    let remover = world.node();
    let mut removal = Box::pin(remover.remove("audit"));
    let stored = tokio::time::timeout(LATENCY * 2 + LATENCY / 8, &mut removal).await;
    assert!(stored.is_err() && world.writes.lock().len() == 2);

    *world.loses_answers.lock() = false;
    world.node().save("audit", cursors(&[("a", 1)])).await.unwrap();
    assert_eq!(removal.await, Ok(true));
    assert_eq!(remover.load("audit").await, Ok(Some(bare(cursors(&[("a", 1)])))));
}

#[tokio::test(start_paused = true)]
async fn a_save_is_not_judged_by_a_read_from_before_it_came() {
    let world = World::new();
    let node = world.node();
    node.save("audit", cursors(&[("a", 5)])).await.unwrap();
    sleep(DAY).await;
    *world.read_delay.lock() = LATENCY * 5 / 4;
    let rewind = async {
        sleep(LATENCY / 8).await;
        assert_eq!(world.node().remove("audit").await, Ok(true));
        node.save("audit", cursors(&[("a", 2)])).await
    };
    assert_eq!(tokio::join!(node.save("audit", cursors(&[("a", 5)])), rewind), (Ok(()), Ok(())));
    assert_eq!(node.load("audit").await, Ok(Some(bare(cursors(&[("a", 2)])))));
}

#[tokio::test(start_paused = true)]
async fn a_bad_save_fails_alone() {
    let node = World::new().node();
    let (large, small) = tokio::join!(
        node.save("audit", many(CURSORS_MAX + 1)),
        node.save("audit", cursors(&[("a", 1)]))
    );
    assert_eq!((large.unwrap_err().code(), small), ("too_large", Ok(())));
    assert_eq!(node.save("../identity", many(1)).await.unwrap_err().code(), "invalid");
    assert_eq!(
        node.list().await,
        Ok(vec![("audit".into(), Arc::new(cursors(&[("a", 1)]).into()))])
    );
}

#[tokio::test(start_paused = true)]
async fn without_retention_the_horizon_costs_one_read() {
    let world = World::new();
    world.node().save("audit", many(3)).await.unwrap();
    let store = world.store();
    assert_eq!(horizon(&Consumers::new(store.clone())).await.unwrap().before, None);
    assert_eq!((store.counts().reads, store.counts().writes), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_consumer_can_be_removed_and_a_damaged_retention_set() {
    let world = World::new();
    let (store, node) = (world.store(), world.node());
    for key in ["consumers/audit", "retention"] {
        store.create(key, Bytes::from_static(b"junk")).await.unwrap();
    }
    assert_eq!(node.remove("audit").await, Ok(true));
    assert_eq!(node.load("audit").await, Ok(None));
    assert!(set_retention(&store, Some(DAY)).await.is_err(), "a prefix may have had longer");
    set_retention(&store, None).await.unwrap();
    set_retention(&store, Some(DAY)).await.unwrap();
    assert_eq!(horizon(&node).await.unwrap().keep, DAY);
}

#[tokio::test(start_paused = true)]
async fn the_horizon_stops_at_the_slowest_cursor() {
    let world = World::new();
    let store = world.store();
    world.node().save("audit", cursors(&[("a", 5), ("b", 2)])).await.unwrap();
    world.node().save("orders", cursors(&[("a", 3), ("b", 7)])).await.unwrap();
    set_retention(&store, Some(DAY)).await.unwrap();
    let found = horizon(&Consumers::new(store.clone())).await.unwrap();
    assert_eq!(found.keep_after, cursors(&[("a", 3), ("b", 2)]));
    let day_before = VirtualHost::START.0 - DAY.as_micros() as u64;
    assert_eq!(found.before.unwrap().0 / 10_000_000, day_before / 10_000_000);

    store.create("consumers/broken", Bytes::from_static(b"junk")).await.unwrap();
    assert_eq!(
        horizon(&Consumers::new(store.clone())).await.err().map(|error| error.code()),
        Some("damaged")
    );

    set_retention(&store, None).await.unwrap();
    assert_eq!(retention(&store).await, Ok(Default::default()));
}

/// A store with a retention.
async fn retaining() -> Arc<World> {
    let world = World::new();
    set_retention(&world.store(), Some(DAY)).await.unwrap();
    world
}

/// After `delay_ms`, asks leave to drop volume `a` before `oldest`.
async fn pass(world: &Arc<World>, delay_ms: u64, oldest: u64) -> bool {
    sleep(Duration::from_millis(delay_ms)).await;
    let shard = "a".parse::<VolumeName>().unwrap().shard();
    let periods = fencepost_history::Periods { usual: Some(DAY), ..Default::default() };
    expire(&world.node(), shard, cursors(&[("a", oldest)]), &periods).await.unwrap()
}

/// After `delay_ms`, saves a cursor in volume `a` through a node that has just started.
async fn save(world: &Arc<World>, delay_ms: u64, cursor: u64) -> Result<()> {
    sleep(Duration::from_millis(delay_ms)).await;
    world.node().save("audit", cursors(&[("a", cursor)])).await
}

#[tokio::test(start_paused = true)]
async fn of_a_pass_and_a_cursor_in_its_way_exactly_one_wins() {
    let mut passes = Vec::new();
    for save_at_ms in (0..2500).step_by(7) {
        let world = retaining().await;
        let (passed, saved) = tokio::join!(pass(&world, 500, 9), save(&world, save_at_ms, 4));
        let verdict = if passed { Err(Error::Expired { oldest: Lsn(9) }) } else { Ok(()) };
        assert_eq!(saved, verdict, "saved at {save_at_ms} ms");
        assert_eq!(save(&world, 0, 5).await, verdict, "saved at {save_at_ms} ms, and again");
        assert_eq!(save(&world, 0, 9).await, Ok(()));
        passes.push(passed);
    }
    assert!(passes.contains(&true) && passes.contains(&false));
}

#[tokio::test(start_paused = true)]
async fn a_cursor_that_is_not_in_its_way_does_not_stop_a_pass() {
    let world = retaining().await;
    *world.listing_delay.lock() = Duration::from_secs(2);
    assert_eq!(tokio::join!(pass(&world, 0, 9), save(&world, 500, 9)), (true, Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_pass_waits_until_each_consumer_of_a_prefix_has_a_cursor() {
    let world = retaining().await;
    for (name, prefix) in [("all", ""), ("audit", "a"), ("other", "ab")] {
        world.node().resume(name, Some(prefix)).await.unwrap();
        world.node().save(name, cursors(&[("abc", 1)])).await.unwrap();
    }
    for name in ["named", "all", "audit"] {
        assert!(!pass(&world, 0, 9).await, "before {name} has a cursor");
        world.node().save(name, cursors(&[("a", 9)])).await.unwrap();
    }
    assert!(pass(&world, 0, 9).await);
}

#[tokio::test(start_paused = true)]
async fn a_consumer_whose_prefix_had_no_volume_yet_holds_the_first() {
    let world = retaining().await;
    world.node().resume("audit", Some("a")).await.unwrap();
    assert!(!pass(&world, 0, 9).await);
    assert_eq!(world.node().remove("audit").await, Ok(true));
    assert!(pass(&world, 0, 9).await);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_pass_does_not_take_a_later_one_for_itself() {
    let world = retaining().await;
    // The first pass has missed the cursor, and wakes while the second is announced.
    *world.listing_delay.lock() = Duration::from_millis(2500);
    let second = async {
        sleep(Duration::from_millis(2200)).await;
        *world.listing_delay.lock() = Duration::from_millis(2500);
        pass(&world, 0, 9).await
    };
    let outcomes = tokio::join!(pass(&world, 0, 9), save(&world, 200, 4), second);
    assert_eq!(outcomes, (false, Ok(()), false));
}

#[tokio::test(start_paused = true)]
async fn a_pass_needs_the_retention_to_be_set_still() {
    let world = retaining().await;
    set_retention(&world.store(), None).await.unwrap();
    assert!(!pass(&world, 0, 9).await);
    assert_eq!(save(&world, 0, 4).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_cursor_is_defended_once_until_its_consumer_is_removed() {
    let world = retaining().await;
    let store = world.store();
    let node = Consumers::new(store.clone());
    node.save("audit", cursors(&[("a", 1)])).await.unwrap();
    sleep(DAY).await;
    let reads = store.counts().reads;
    node.save("audit", cursors(&[("a", 2)])).await.unwrap();
    assert_eq!(store.counts().reads, reads + 1);

    world.node().remove("audit").await.unwrap();
    assert!(pass(&world, 0, 9).await);
    let (late, other) = tokio::join!(
        node.save("audit", cursors(&[("a", 3)])),
        node.save("audit", cursors(&[("b", 3)]))
    );
    assert_eq!((late, other), (Err(Error::Expired { oldest: Lsn(9) }), Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_save_of_several_cursors_names_the_one_that_has_expired() {
    let world = retaining().await;
    assert!(pass(&world, 0, 9).await);
    let saved = world.node().save("audit", cursors(&[("a", 3), ("b", 3)])).await;
    assert_eq!(saved, Err(Error::ExpiredIn { volume: "a".parse().unwrap(), oldest: Lsn(9) }));
}

/// Moves the first `count` of many consumers to an LSN.
async fn move_many(world: &Arc<World>, count: usize, lsn: u64) {
    let node = &world.node();
    let save = async |number| node.save(&format!("c{number}"), cursors(&[("a", lsn)])).await;
    assert!(join_all((0..count).map(save)).await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_list_reads_only_the_consumers_that_have_changed() {
    let world = World::new();
    move_many(&world, 6000, 1).await;
    let (store, began) = (world.store(), Instant::now());
    let node = Consumers::new(store.clone());
    assert_eq!(node.list().await.unwrap().len(), 6000);
    assert!(began.elapsed() < 100 * LATENCY && node.rest().is_some());

    move_many(&world, 2, 7).await;
    world.node().remove("c10").await.unwrap();
    let lists = join_all((0..64).map(|_| node.list())).await;
    assert_eq!(store.counts().reads, 6003);
    assert!(store.counts().writes <= 3, "callers share their listings");
    for list in lists.into_iter().map(Result::unwrap) {
        let start =
            Vec::from_iter(list[..3].iter().map(|(name, at)| (&**name, at.unpack().cursors)));
        let at = |lsn| cursors(&[("a", lsn)]);
        assert_eq!(
            (list.len(), start),
            (5999, vec![("c0", at(7)), ("c1", at(7)), ("c100", at(1))])
        );
    }
    sleep(Duration::from_secs(12)).await;
    assert!(node.rest().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_list_does_not_take_the_answer_of_one_that_began_before_it() {
    let world = World::new();
    let node = world.node();
    *world.listing_delay.lock() = Duration::from_secs(2);
    let later = async {
        save(&world, 100, 4).await.unwrap();
        node.list().await
    };
    let (first, second) = tokio::join!(node.list(), later);
    assert_eq!((first.unwrap().len(), second.unwrap().len()), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn a_consumer_begins_once_even_with_no_volume() {
    let node = World::new().node();
    node.begin("audit", CheckedCursors::new()).await.unwrap();
    node.begin("audit", bare(cursors(&[("a", 5)]))).await.unwrap();
    assert_eq!(node.load("audit").await, Ok(Some(CheckedCursors::new())));
    assert_eq!(node.remove("audit").await, Ok(true));

    let checked = Cursor { lsn: Lsn(5), checksum: Some(Checksum([7; 16])) };
    let heads = CheckedCursors::from([("a".parse().unwrap(), checked)]);
    node.begin("audit", heads.clone()).await.unwrap();
    node.save("audit", cursors(&[("a", 5)])).await.unwrap();
    assert_eq!(node.load("audit").await, Ok(Some(heads)));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_first_saves_holds_up_no_other_request_and_ends_in_time() {
    let world = World::new();
    let store = world.store();
    let node = Consumers::new(store.clone());
    let save = async |number| node.save(&format!("c{number}"), many(100)).await;
    let read_beside = async {
        for _ in 0..50 {
            let began = Instant::now();
            store.get("guarded").await.unwrap();
            store.get_range("segment", 0..1).await.unwrap();
            store.create(&format!("slot-{:?}", began), Bytes::new()).await.unwrap();
            assert!(began.elapsed() < 4 * LATENCY, "it waited behind the saves");
        }
    };
    let (saves, ()) = tokio::join!(join_all((0..1000).map(save)), read_beside);
    assert_eq!(saves.into_iter().find(Result::is_err), None);
}

#[tokio::test(start_paused = true)]
async fn retention_sees_the_consumers_for_which_a_census_has_no_room() {
    let world = retaining().await;
    move_many(&world, 300, 9).await;
    world.node().save("z", cursors(&[("a", 3)])).await.unwrap();
    let small = Consumers::within(world.store(), 32 << 10);
    assert_eq!(small.list().await.unwrap_err().code(), "too_large");
    assert_eq!(horizon(&small).await.unwrap().keep_after, cursors(&[("a", 3)]));
    let all = futures::TryStreamExt::try_concat(small.rolls()).await.unwrap();
    assert_eq!(all.len(), 301);
}

#[tokio::test(start_paused = true)]
async fn saves_of_large_consumers_take_turns_and_those_that_wait_too_long_are_refused() {
    let world = World::new();
    let small = Consumers::within(world.store(), 64 << 10);
    let save_all = async |node: &Consumers, cursors: Cursors| {
        let save = async |number| node.save(&format!("c{number}"), cursors.clone()).await;
        join_all((0..200).map(save)).await
    };
    assert!(save_all(&world.node(), many(100)).await.iter().all(Result::is_ok));
    let verdicts = save_all(&small, cursors(&[("a", 1)])).await;
    assert!((10..200).contains(&verdicts.iter().flatten().count()));
    for (number, verdict) in verdicts.into_iter().enumerate() {
        let stored = small.load(&format!("c{number}")).await.unwrap().unwrap().len();
        let outcome = (verdict.map_err(|error| error.code()), stored);
        assert!(matches!(outcome, (Ok(()), 101) | (Err("overloaded"), 100)), "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_of_partitions_lasts_until_a_removal_even_without_cursors_or_with_damage() {
    let world = World::new();
    let (node, store) = (world.node(), world.store());
    let fix = async |count: u32| node.fix_partitions("k", count.try_into().unwrap()).await;
    for count in [3, 5] {
        assert_eq!(node.remove("k").await, Ok(count == 5));
        for offered in [count, 16] {
            assert_eq!(fix(offered).await.unwrap().get(), count);
        }
    }
    let version = store.version("consumers/k").await.unwrap().unwrap();
    store.put("consumers/k", Bytes::from_static(b"junk"), Condition::Is(version)).await.unwrap();
    assert_eq!(node.remove("k").await, Ok(true));
    assert_eq!(fix(7).await.unwrap().get(), 7);
}
