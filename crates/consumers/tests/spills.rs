//! Consumers that are stored by shard, on a bucket whose requests are slow, late or unanswered.
//!
//! They need stored format 6, which is set for a whole process, so they have a program of their own.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::envelope::raise_written_format;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Host, Listed, MemoryBucket, Object, Pace, Store, Version,
    VirtualHost,
};
use fencepost_consumers::{
    CURSORS_MAX, CheckedCursors, Consumers, Cursors, FixedSnapshots, expire, horizon, retention,
    set_retention, spill_keys,
};
use fencepost_core::{Checksum, Cursor, Error, Gap, Lsn, Timestamp, VolumeName};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::sleep;

const DAY: Duration = Duration::from_secs(86_400);
const SHOPS: u64 = 24;

struct World {
    objects: Arc<MemoryBucket>,
    host: Arc<VirtualHost>,
    is_rough: Mutex<bool>,
    put_bytes: Mutex<usize>,
}

impl World {
    fn new(seed: u64, is_rough: bool) -> Arc<Self> {
        raise_written_format(6);
        let (objects, put_bytes) = Default::default();
        let host = Arc::new(VirtualHost::new(seed));
        Arc::new(Self { objects, host, is_rough: is_rough.into(), put_bytes })
    }

    fn store(self: &Arc<Self>) -> Store {
        Store::new(self.clone(), self.host.clone())
    }

    /// A node without a cache, which spills nearly all.
    fn node(self: &Arc<Self>) -> Consumers {
        Consumers::new(self.store()).spilling_past(2)
    }

    fn draw(&self, below: u64) -> u64 {
        self.host.random() % below
    }

    fn misbehaves(&self) -> bool {
        *self.is_rough.lock() && self.draw(12) == 0
    }

    async fn travel(&self) {
        sleep(Duration::from_millis(self.draw(if self.misbehaves() { 2500 } else { 40 }))).await;
    }

    async fn keys(&self, folder: &str) -> Vec<String> {
        self.objects.list(folder).await.unwrap().into_iter().map(|it| it.key).collect()
    }

    async fn named_spills(&self) -> Vec<String> {
        let record = self.objects.get("consumers/k", None).await.unwrap().unwrap();
        let mut keys = spill_keys("consumers/k", &record.bytes).unwrap();
        keys.sort();
        keys
    }

    fn some_cursors(&self, most: u64) -> CheckedCursors {
        (0..=self.draw(6)).map(|_| (shop(self.draw(SHOPS)), at(self.draw(most)))).collect()
    }
}

#[async_trait]
impl Bucket for World {
    async fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        self.travel().await;
        let found = self.objects.get(key, part).await;
        self.travel().await;
        found
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        *self.put_bytes.lock() += bytes.len();
        self.travel().await;
        if self.misbehaves() {
            let (objects, key) = (self.objects.clone(), key.to_owned());
            let delay = Duration::from_millis(self.draw(2) * self.draw(5000));
            tokio::spawn(async move {
                sleep(delay).await;
                objects.put(&key, bytes, when).await
            });
            return Err(BucketError::Failed("the answer was lost".into()));
        }
        self.objects.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.travel().await;
        self.objects.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.travel().await;
        self.objects.delete(keys).await
    }
}

/// They lie in four shards, so that a spill has several.
fn shop(number: u64) -> VolumeName {
    let names = (0..).map(|it| format!("shop-{it}").parse::<VolumeName>().unwrap());
    names.filter(|name| name.shard().index() < 4).nth(number as usize).unwrap()
}

fn at(lsn: u64) -> Cursor {
    Cursor { lsn: Lsn(lsn), checksum: (lsn > 0).then_some(Checksum([lsn as u8; 16])) }
}

fn raise(all: &Mutex<CheckedCursors>, cursors: CheckedCursors) {
    for (volume, new) in cursors {
        let mut all = all.lock();
        let cursor = all.entry(volume).or_insert(new);
        *cursor = at(cursor.lsn.max(new.lsn).0);
    }
}

fn covers(later: &CheckedCursors, earlier: &CheckedCursors) -> bool {
    earlier.iter().all(|(volume, old)| later.get(volume).is_some_and(|new| new.lsn >= old.lsn))
}

#[tokio::test(start_paused = true)]
async fn readers_and_retention_get_every_acknowledged_cursor_while_nodes_race() {
    for seed in 0..40 {
        let world = World::new(seed, true);
        set_retention(&world.store(), Some(DAY)).await.unwrap();
        let (sent, acknowledged) = (Mutex::default(), Mutex::default());
        let save = async |_| {
            let node = world.node();
            for round in 1..12 {
                let cursors = world.some_cursors(round * 10);
                raise(&sent, cursors.clone());
                match node.save("k", cursors.clone()).await {
                    Ok(()) => raise(&acknowledged, cursors),
                    Err(error) => assert!(error.is_transient(), "seed {seed}: {error}"),
                }
            }
        };
        let read = async |_| {
            for _ in 0..20 {
                let owed = acknowledged.lock().clone();
                let (loaded, held) = join(world.node().load("k"), horizon(&world.node())).await;
                let (loaded, held) = (loaded.unwrap().unwrap_or_default(), held.unwrap());
                assert!(covers(&loaded, &owed) && covers(&sent.lock(), &loaded), "seed {seed}");
                assert!(loaded.values().all(|cursor| *cursor == at(cursor.lsn.0)));
                assert!(owed.iter().all(|(it, owed)| held.cursor(it) >= Some(owed.lsn)));
                sleep(Duration::from_millis(world.draw(2000))).await;
            }
        };
        join(join_all((0..3).map(save)), join_all((0..2).map(read))).await;
        *world.is_rough.lock() = false;
        sleep(DAY).await;
        let last = CheckedCursors::from_iter((0..SHOPS).map(|number| (shop(number), at(200))));
        world.node().save("k", last.clone()).await.unwrap();
        sleep(DAY).await;
        assert_eq!(world.node().load("k").await, Ok(Some(last)));
        assert_eq!(world.keys("cursors/").await, world.named_spills().await, "seed {seed}");
        assert_eq!(world.named_spills().await.len(), 4);
    }
}

/// Does the same to both, and compares all that can be asked of a consumer.
#[tokio::test(start_paused = true)]
async fn a_consumer_with_spills_answers_as_one_without() {
    let mut spilled = 0;
    for seed in 0..60 {
        let (world, other) = (World::new(seed, false), World::new(seed, false));
        let (large, plain) = (world.node(), Consumers::new(other.store()));
        for step in 0..40 {
            let (kind, cursors) = (world.draw(20), world.some_cursors(2 + step / 8));
            let (volume, tables) = (shop(world.draw(SHOPS)), vec![(world.draw(8) / 7).to_string()]);
            let saved = plain.load("k").await.unwrap().unwrap_or_default();
            let first = saved.get(&volume).map_or(0, |it| it.lsn.0) + 1 + world.draw(8) / 7;
            let (first, last) = (Lsn(first), Lsn(first + world.draw(9)));
            let gap = Gap { volume, first, last, time: Timestamp(0), reason: "bad".into() };
            let lsns = cursors.iter().map(|(volume, at)| (volume.clone(), Lsn(at.lsn.0 * 2)));
            let prefixes = Vec::from_iter((step > 30).then(|| "shop-1".to_owned()));
            let (lsns, prefixes) = (lsns.collect(), prefixes.into_iter().collect());
            let offered = FixedSnapshots { lsns, prefixes, tables: tables.clone() };
            let act = async |node: &Consumers| {
                let verdict = match kind {
                    0 => node.remove("k").await.map(drop),
                    1..3 => node.begin("k", cursors.clone()).await,
                    3..7 => node.skip("k", gap.clone(), at(last.0)).await,
                    7..12 => node.fix_snapshots("k", offered.clone()).await,
                    12 => node.resume("k", Some("shop-2")).await.map(drop),
                    _ => node.save("k", cursors.clone()).await,
                };
                let named = Vec::from_iter(cursors.keys().cloned());
                let listed = node.list().await.unwrap();
                let listed = Vec::from_iter(listed.iter().map(|(_, it)| it.unpack()));
                let snapshots = node.snapshots("k", None, &named, &tables).await;
                let cursors = (node.load("k").await, node.resume_volumes("k", &named).await);
                let rest = (node.due_snapshots("k").await, node.gaps("k").await);
                (verdict, cursors, snapshots, rest, node.standing("k").await, listed)
            };
            assert_eq!(act(&large).await, act(&plain).await, "seed {seed}, step {step}");
            spilled += usize::from(!world.keys("cursors/").await.is_empty());
        }
        assert!(other.keys("cursors/").await.is_empty());
    }
    assert!(spilled > 1500, "{spilled}");
}

#[tokio::test(start_paused = true)]
async fn of_a_pass_and_a_first_cursor_that_is_spilled_exactly_one_wins() {
    let mut wins = BTreeMap::<bool, usize>::new();
    for seed in 0..200 {
        let world = World::new(seed, false);
        set_retention(&world.store(), Some(DAY)).await.unwrap();
        let periods = retention(&world.store()).await.unwrap();
        let pass = async {
            sleep(Duration::from_millis(seed * 2)).await;
            let oldest = Cursors::from([(shop(0), Lsn(9))]);
            expire(&world.node(), shop(0).shard(), oldest, &periods).await.unwrap()
        };
        let save = async {
            sleep(Duration::from_millis(200)).await;
            world.node().save("k", (0..SHOPS).map(|it| (shop(it), Lsn(3))).collect()).await
        };
        let (has_passed, saved) = join(pass, save).await;
        let refusal = Error::ExpiredIn { volume: shop(0), oldest: Lsn(9) };
        assert_eq!(saved, if has_passed { Err(refusal) } else { Ok(()) }, "seed {seed}");
        *wins.entry(has_passed).or_default() += 1;
    }
    assert_eq!(wins.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_lost_or_damaged_object_stops_retention_until_the_consumer_is_removed() {
    for harm in 0..3 {
        let world = World::new(harm, false);
        set_retention(&world.store(), Some(DAY)).await.unwrap();
        let all = Cursors::from_iter((0..SHOPS).map(|it| (shop(it), Lsn(3))));
        world.node().save("k", all.clone()).await.unwrap();
        let key =
            if harm == 2 { "consumers/k".into() } else { world.named_spills().await.remove(1) };
        world.objects.delete(std::slice::from_ref(&key)).await.unwrap();
        if harm > 0 {
            world.objects.put(&key, "junk".into(), Condition::Absent).await.unwrap();
        }
        let node = world.node();
        let (loaded, held) = (node.load("k").await.map(drop), horizon(&node).await.map(drop));
        for refusal in [loaded, held, node.save("k", all.clone()).await] {
            assert!(matches!(refusal, Err(Error::Damaged { object, .. }) if object == key));
        }
        assert_eq!(node.remove("k").await, Ok(true));
        sleep(DAY).await;
        assert_eq!((node.load("k").await, world.keys("cursors/").await), (Ok(None), Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_consumer_has_spills_only_past_the_old_limit_and_then_writes_little() {
    let world = World::new(0, false);
    let node = Consumers::new(world.store());
    let cursor = |number: usize, lsn| {
        let checksum = (u128::from(world.host.random()) * 0x9E37_79B9_7F4A_7C15).to_le_bytes();
        let cursor = Cursor { lsn: Lsn(lsn), checksum: Some(Checksum(checksum)) };
        (format!("store-{number}").parse().unwrap(), cursor)
    };
    let mut all = CheckedCursors::from_iter((0..CURSORS_MAX).map(|it| cursor(it, 1)));
    node.save("k", all.clone()).await.unwrap();
    let whole_bytes = *world.put_bytes.lock();
    assert!(world.keys("cursors/").await.is_empty());
    for round in 0..=20 {
        let moved = (0..1000).map(|it| cursor(CURSORS_MAX - round * 1000 - it, 2));
        let moved = CheckedCursors::from_iter(moved);
        node.save("k", moved.clone()).await.unwrap();
        all.extend(moved);
        if round == 0 {
            *world.put_bytes.lock() = 0;
        }
    }
    let bytes = *world.put_bytes.lock() / 20;
    assert!(bytes < whole_bytes / 4, "{bytes} of {whole_bytes}");
    assert_eq!(world.node().load("k").await, Ok(Some(all)));
}
