//! Writes a small bucket with every kind of object, and what a reader must find in it.
//!
//! ```text
//! cargo run -p fencepost-sim --example fixture -- crates/fencepost/tests/fixtures/format-6
//! ```
//!
//! Run it once for each new format. Page contents are expected from a plain model of the writes.

use std::{cell::RefCell, collections::BTreeSet, fs, path::Path, rc::Rc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::envelope::{Stored, checksum};
use fencepost_consumers::{Consumers, set_prefix_retention, set_retention};
use fencepost_core::rows::Origin;
use fencepost_core::{Attributes, Changes, CommitId, Head, Lsn, PAGE_BYTES, Proposal, Resize};
use fencepost_core::{VolumeName, Write, Writes};
use fencepost_log::{Content, Manifest, Slot};
use fencepost_service::{At, ForkRequest, Service};
use fencepost_sim::world::{Fate, Kind, block_on, dice, ms, trace};
use fencepost_sim::{Cluster, Setup, compact_briskly, sale};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

const PAGES: u32 = 12;
/// The first page that the volume `wide` writes. Its writes lie on both sides of 4 GiB.
const WIDE_START: u32 = (1 << 20) - 4;
/// So many small volumes share a shard, so that a search of its leaves passes a signpost.
const KIOSKS: usize = 10;
/// The oldest LSN that retention leaves of the volume `aged`.
const OLDEST: Lsn = Lsn(7);
/// So long that nothing more expires, whenever the bucket is opened.
const RETENTION: Duration = Duration::from_secs(1000 * 365 * 24 * 3600);

/// What the keys, the manifests and the slots must show, in their `Debug` form.
const WANTED: [&str; 27] = [
    "lanes/01/manifest",
    "moves: 1",
    "level: 0",
    "level: 1",
    "level: 2,",
    "level: 255",
    "Leaf(",
    "Root(",
    "has_cuts: true",
    "merges: [Merge",
    "Inline(",
    "Bulk(",
    "Fork(",
    "shifts: true",
    "kind: Run",
    "carries: true",
    "has a hole before it: true",
    "log of two epochs: true",
    "kind: HandOver",
    ".upload1",
    "expiry/",
    "cursors/chain/",
    "pins/",
    "lineage",
    "witnesses/",
    "/inbox/",
    "/mail/",
];

struct Volume {
    name: VolumeName,
    /// No page before this is written. The model counts its pages from here.
    start: u32,
    /// The model: all pages at the head.
    bytes: Vec<u8>,
    /// One entry for each LSN.
    commits: Vec<Value>,
}

impl Volume {
    fn new(name: &str) -> Self {
        Self { name: name.parse().unwrap(), start: 0, bytes: Vec::new(), commits: Vec::new() }
    }

    /// Goes through every shape of commit, and ends each round of 16 with small ones.
    fn draw(&self) -> (Vec<Write>, Resize) {
        match self.commits.len() % 16 {
            0 => ((0..6).map(whole).chain([patch(7), patch(PAGES - 1)]).collect(), Resize::Fit),
            3 => ((2..4).map(whole).collect(), Resize::Fit),
            5 => (vec![patch(1)], Resize::To(3)),
            6 => (Vec::new(), Resize::To(PAGES)),
            9 => (vec![whole(dice::within(0..PAGES))], Resize::Fit),
            1 | 4 | 11 | 14 => (vec![self.insertion()], Resize::Fit),
            _ => (vec![patch(0), patch(dice::within(1..PAGES))], Resize::Fit),
        }
    }

    /// Pushes some bytes along, and so is stored as a shift.
    fn insertion(&self) -> Write {
        let offset: u16 = dice::within(0..3800);
        let pushed = self.bytes.iter().skip(offset.into()).take(100).copied();
        let data = dice::any().to_le_bytes().into_iter().take(2).chain(pushed).collect();
        Write { page: 0, offset, data }
    }

    fn pages(&self) -> impl Iterator<Item = Bytes> {
        self.bytes.chunks(PAGE_BYTES).map(Bytes::copy_from_slice)
    }

    async fn fork(&self, cluster: &Cluster, name: &str) -> Self {
        let mut child = Self { bytes: self.bytes.clone(), ..Self::new(name) };
        let (at, id) = (Lsn(self.commits.len() as u64), sale(&child.name, Lsn::EMPTY).id);
        let request = ForkRequest {
            volume: child.name.clone(),
            base: Lsn::EMPTY,
            id: id.clone(),
            parent: self.name.clone(),
            at: At::Lsn(at),
            checksum: None,
            author: None,
        };
        let engine = &cluster.any_node().await.engine;
        let lsn = engine.fork(request).await.unwrap();
        let head = engine.head(&child.name, At::Lsn(lsn)).await.unwrap();
        let note = Attributes::with_note(format!("fork of {} at LSN {at}", self.name));
        // A feed gives a fork as all its pages.
        let writes = (0..).zip(self.pages()).map(|(page, data)| Write::whole(page, data));
        child.record(head, &id, &note, &Vec::from_iter(writes));
        child
    }

    async fn sell(&mut self, cluster: &Cluster, count: usize) {
        for _ in 0..count {
            self.commit(cluster, self.draw()).await;
        }
    }

    async fn commit(&mut self, cluster: &Cluster, (writes, resize): (Vec<Write>, Resize)) {
        let place = |write: &Write| Write { page: self.start + write.page, ..write.clone() };
        let placed = Vec::from_iter(writes.iter().map(place));
        let packed = Writes::shifted(&placed, |page| self.pages().nth((page - self.start) as _));
        let (base, changes) = (Lsn(self.commits.len() as u64), Changes::Inline(packed.unwrap()));
        let mut proposal = Proposal { changes, resize, ..sale(&self.name, base) };
        if let Resize::To(page_count) = &mut proposal.resize {
            *page_count += self.start;
        }
        proposal.attributes = match base.0 % 5 {
            0 => proposal.attributes.and_origin(Some(Origin::Import)),
            1 => proposal.attributes.and_transaction(&proposal.id),
            _ => proposal.attributes,
        };
        if base.0 % 3 == 0 {
            proposal.attributes.set_author(Some(&"till-1".parse().unwrap()));
        }
        let head = loop {
            let node = cluster.any_node().await;
            let saved = async {
                let lsn = node.engine.commit(proposal.clone()).await?;
                node.engine.head(&self.name, At::Lsn(lsn)).await
            };
            match node.wait(saved).await {
                Some(Ok(head)) => break head,
                Some(Err(error)) => assert!(error.is_transient(), "{error}"),
                None => {}
            }
        };
        self.apply(&writes, resize);
        self.record(head, &proposal.id, &proposal.attributes, &placed);
    }

    fn record(&mut self, head: Head, id: &CommitId, attributes: &Attributes, writes: &[Write]) {
        let writes = writes.iter().map(|write| json!([write.page, write.offset, sum(&write.data)]));
        self.commits.push(json!({
            "volume": self.name,
            "lsn": self.commits.len() + 1,
            "id": id.to_string(),
            "note": attributes.note(),
            "author": attributes.author(),
            "time": head.time.0,
            "checksum": head.checksum.to_string(),
            "deleted": self.bytes.is_empty(),
            "page_count": self.start as usize + self.bytes.len() / PAGE_BYTES,
            "writes": Vec::from_iter(writes),
            "pages": sum(&self.bytes),
        }));
    }

    fn apply(&mut self, writes: &[Write], resize: Resize) {
        let end = writes.last().map_or(0, |write| write.page as usize + 1);
        let page_count = match resize {
            Resize::Fit => end.max(self.bytes.len() / PAGE_BYTES),
            Resize::To(page_count) => page_count as usize,
            Resize::Delete => 0,
        };
        self.bytes.resize(page_count * PAGE_BYTES, 0);
        for write in writes {
            let page = &mut self.bytes[write.page as usize * PAGE_BYTES..];
            page[write.span()].copy_from_slice(&write.data);
        }
    }
}

fn whole(page: u32) -> Write {
    Write::whole(page, dice::any().to_le_bytes().repeat(PAGE_BYTES / 8).into())
}

fn patch(page: u32) -> Write {
    let data = dice::any().to_le_bytes().repeat(dice::within(1..30)).into();
    Write { page, offset: dice::within(0..3800), data }
}

fn sum(bytes: &[u8]) -> String {
    format!("{:016x}", checksum(bytes))
}

async fn sell_all(cluster: &Cluster, volumes: &mut [Volume], count: usize) {
    join_all(volumes.iter_mut().map(|volume| volume.sell(cluster, count))).await;
}

fn first_sequencer(cluster: &Cluster) -> usize {
    cluster.lanes_seen_by(0)[0].0
}

/// A volume whose first commits have expired, up to a consumer's cursor, and a fork of one of those.
async fn age(cluster: &Cluster) -> [Volume; 2] {
    let (mut aged, store) = (Volume::new("aged"), cluster.operator());
    aged.sell(cluster, 5).await;
    let fork = aged.fork(cluster, "fork-of-aged").await;
    aged.sell(cluster, 7).await;
    set_prefix_retention(&store, "fork-", Some(None)).await.unwrap();
    let cursors = [(aged.name.clone(), OLDEST)].into();
    Consumers::new(store.clone()).save("audit", cursors).await.unwrap();
    set_retention(&store, Some(ms(100))).await.unwrap();
    sleep(ms(5000)).await;
    set_retention(&store, Some(RETENTION)).await.unwrap();
    sleep(ms(2000)).await;
    [fork, aged]
}

/// Volumes of two small commits, and a consumer that has moved their cursors out to a spill. The
/// first one's cursor has then moved on, so the consumer's own counts.
async fn open_kiosks(cluster: &Cluster) -> Vec<Volume> {
    let shard = Volume::new("kiosk-0").name.shard();
    let all = (0..).map(|n| Volume::new(&format!("kiosk-{n}")));
    let mut kiosks = Vec::from_iter(all.filter(|it| it.name.shard() == shard).take(KIOSKS));
    for page in 0..2 {
        let sell =
            async |it: &mut Volume| it.commit(cluster, (vec![patch(page)], Resize::Fit)).await;
        join_all(kiosks.iter_mut().map(sell)).await;
    }
    let consumers = Consumers::new(cluster.operator()).spilling_past(KIOSKS / 2);
    for (count, lsn) in [(KIOSKS, Lsn(1)), (1, Lsn(2))] {
        let cursors = kiosks[..count].iter().map(|it| (it.name.clone(), lsn));
        consumers.save("chain", cursors.collect()).await.unwrap();
    }
    kiosks
}

async fn story(cluster: &Rc<Cluster>) -> Vec<Value> {
    cluster.start_all().await;
    // As a real node does when it starts.
    Consumers::new(cluster.operator()).unconfirmed().await.unwrap();
    // Two volumes share a shard, and so a lane, where their slots can overlap.
    let shard = |name: &str| Volume::new(name).name.shard();
    let twin = (2..).map(|n| format!("shop-{n}")).find(|name| shard(name) == shard("shop-1"));
    let names = ["shop-1", &twin.unwrap(), "reborn", "deleted"];
    let mut volumes = Vec::from(names.map(Volume::new));
    volumes.push(Volume { start: WIDE_START, ..Volume::new("wide") });
    volumes.extend(age(cluster).await);
    let kiosks = open_kiosks(cluster).await;
    sell_all(cluster, &mut volumes, 20).await;
    for volume in &mut volumes[2..4] {
        volume.commit(cluster, (Vec::new(), Resize::Delete)).await;
    }
    let deleted = volumes.remove(3);
    let leaving = first_sequencer(cluster);
    cluster.stop(leaving).await;
    cluster.start_all().await;
    sell_all(cluster, &mut volumes, 40).await;

    // From here on nothing is compacted, so the logs keep two epochs.
    let _lasting = cluster.store.intercept(|request| {
        let is_segment = request.key.ends_with(".young") || request.key.ends_with(".old");
        (request.kind == Kind::Put && is_segment).then_some(Fate::Lost)
    });
    // Some slots are lost once, and never sent again if a later one carries their commits.
    let mut seen = BTreeSet::new();
    let holes = cluster.store.intercept(move |request| {
        let is_new =
            Slot::holds_commits(request.key, request.body) && seen.insert(request.key.to_owned());
        (is_new && dice::chance(0.4)).then_some(Fate::Lost)
    });
    let staggered = (0..).zip(&mut volumes).map(async |(place, volume)| {
        sleep(ms(20 * place)).await;
        volume.sell(cluster, 4).await;
    });
    join_all(staggered).await;
    holes.cancel();
    cluster.restart_cold().await;
    sell_all(cluster, &mut volumes, 2).await;
    let in_a_slot = volumes[4].fork(cluster, "fork-of-fork").await;
    let lonely = (first_sequencer(cluster) + 1) % 3;
    cluster.cut(&[lonely], &[(lonely + 1) % 3, (lonely + 2) % 3]);
    while !cluster.store.keys("lanes/").iter().any(|key| key.contains("/down/")) {
        sleep(ms(10)).await;
    }
    cluster.numbers().for_each(|node| cluster.kill(node));
    sleep(ms(1000)).await;

    volumes.last_mut().unwrap().commits.drain(..OLDEST.0 as usize - 1);
    volumes
        .into_iter()
        .chain([deleted, in_a_slot])
        .chain(kiosks)
        .flat_map(|volume| volume.commits)
        .collect()
}

type Objects = Vec<(String, Bytes)>;

fn run(seed: u64) -> (Objects, Vec<Value>) {
    let setup = Setup::nodes(3).configured(|_, config| {
        compact_briskly(config);
        let tuning = &mut config.tuning;
        (tuning.lane_aim, tuning.plan_gap, tuning.retention_gap) = (10.0, ms(300), ms(500));
        (tuning.inline_bytes_max, tuning.history.step_bytes) = (16 << 10, 8 << 10);
    });
    let made = RefCell::default();
    trace::record(false, || {
        made.replace(block_on(seed, async {
            let cluster = Cluster::new(setup);
            let commits = story(&cluster).await;
            let object = |key: String| (key.clone(), cluster.store.read(&key).unwrap());
            (cluster.store.keys("").into_iter().map(object).collect(), commits)
        }));
    });
    made.take()
}

fn show_batches(key: &str, slot: &Slot, objects: &Objects) -> String {
    let Content::Commits { batches, .. } = &slot.content else { return String::new() };
    let commits = Vec::from_iter(batches.iter().map(|batch| batch.unpack(key)));
    let is_stored = |back: u64| {
        let key = format!("{}{:012}", &key[..key.len() - 12], slot.position.slot - back);
        objects.iter().any(|(each, _)| *each == key)
    };
    let carries = batches.len() > 1;
    let has_hole = carries && slot.position.slot > 1 && !is_stored(1) && is_stored(2);
    let shifts = commits.iter().flatten().flatten().any(|(_, it)| it.changes.inline().has_shifts());
    format!("{commits:?} shifts: {shifts}, carries: {carries}, has a hole before it: {has_hole}")
}

fn lacking(objects: &Objects) -> Vec<&'static str> {
    let show = |(key, bytes): &(String, Bytes)| {
        let (manifest, slot) = (Manifest::open(key, bytes), Slot::open(key, bytes));
        let spans = manifest.as_ref().is_ok_and(|m| m.floor.epoch != m.epoch && m.floor.slot > 0);
        let batches = slot.as_ref().map(|slot| show_batches(key, slot, objects));
        format!("{key} {manifest:?} {slot:?} {batches:?} log of two epochs: {spans}")
    };
    let shown: String = objects.iter().map(show).collect();
    WANTED.into_iter().filter(|wanted| !shown.contains(wanted)).collect()
}

fn main() -> std::io::Result<()> {
    let folder = std::env::args().nth(1).expect("give a folder that does not exist yet");
    let is_complete = |(objects, _): &(Objects, _)| {
        let lacking = lacking(objects);
        println!("{} objects, lacking {lacking:?}", objects.len());
        lacking.is_empty()
    };
    let (objects, commits) = (0..200).map(run).find(is_complete).expect("some seed has it all");
    let folder = Path::new(&folder);
    fs::create_dir(folder)?;
    for (key, bytes) in objects {
        let path = folder.join("bucket").join(key);
        fs::create_dir_all(path.parent().unwrap())?;
        fs::write(path, bytes)?;
    }
    let lines = commits.iter().map(|commit| format!("{commit}\n"));
    fs::write(folder.join("commits.jsonl"), String::from_iter(lines))
}
