//! One shard with its sequencer, on virtual time, beside a model of what it should hold.

use std::sync::atomic::Ordering::Relaxed;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::envelope::{FORMAT_VERSION, raise_written_format};
use fencepost_bucket::{Store, VirtualHost};
use fencepost_core::limits::PAGES_MAX;
use fencepost_core::{
    Changes, Fork, Lsn, PAGE_BYTES, Page, PageNo, Patch, Proposal, Resize, Result, Shard, Tenure,
    Timestamp, VolumeName, Write, Writes,
};
use fencepost_history::{Edit, History, Horizon, Parents, Priority, ShardHistory, Tuning};
use futures::{StreamExt, future::BoxFuture, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{bucket::SlowBucket, model::Volume};

/// The time that every request takes.
pub const ROUND_TRIP: Duration = Duration::from_millis(50);
pub const CACHE_BYTES: usize = 256 << 20;

pub struct World {
    pub bucket: Arc<SlowBucket>,
    pub store: Store,
    pub tuning: Tuning,
    pub history: History,
    pub state: ShardHistory,
    pub shard: Shard,
    pub tenure: Tenure,
    pub horizon: Horizon,
    /// The time of every commit, in place of the host's.
    pub stopped_clock: Option<Timestamp>,
    pub ever_pinned: Vec<(usize, Lsn)>,
    /// All in the one shard.
    pub names: Vec<VolumeName>,
    pub volumes: BTreeMap<VolumeName, Volume>,
    pub random: StdRng,
}

impl World {
    pub fn new(seed: u64, volume_count: usize, tuning: Tuning) -> Self {
        Self::with_format(FORMAT_VERSION, seed, volume_count, tuning)
    }

    /// The whole process then writes at least that format.
    pub fn with_format(format: u16, seed: u64, volume_count: usize, tuning: Tuning) -> Self {
        raise_written_format(format);
        let latency_ms = ROUND_TRIP.as_millis() as u64;
        let bucket = Arc::new(SlowBucket::new(latency_ms..latency_ms + 1));
        let store = Store::new(bucket.clone(), Arc::new(VirtualHost::new(!seed)));
        let shard = Shard::all().next().unwrap();
        let names = (0..).map(|number| format!("store-{number}").parse::<VolumeName>().unwrap());
        let names: Vec<_> = names.filter(|name| name.shard() == shard).take(volume_count).collect();
        Self {
            history: History::new(store.clone(), CACHE_BYTES, None).with_tuning(tuning),
            volumes: names.iter().map(|name| (name.clone(), Volume::default())).collect(),
            state: ShardHistory::default(),
            tenure: Tenure::default(),
            horizon: Horizon::default(),
            stopped_clock: None,
            ever_pinned: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            bucket,
            store,
            tuning,
            shard,
            names,
        }
    }

    /// A node with an empty cache.
    pub fn cold(&self) -> History {
        History::new(self.store.clone(), CACHE_BYTES, None)
            .with_tuning(self.tuning)
            .with_parents(Arc::new(MadeUp))
    }

    /// Another node takes the shard over, knowing only what a manifest holds.
    pub fn take_over(&mut self) {
        self.tenure.epoch += 1;
        self.history = self.cold();
        self.state = postcard::from_bytes(&postcard::to_stdvec(&self.state).unwrap()).unwrap();
    }

    pub fn bytes(&mut self, len: usize) -> Bytes {
        let mut bytes = vec![self.random.random(); len];
        self.random.fill(&mut bytes[..len.div_ceil(3)]);
        bytes.into()
    }

    pub fn whole(&mut self, page: PageNo) -> Write {
        Write::whole(page, self.bytes(PAGE_BYTES))
    }

    pub fn patch(&mut self, page: PageNo) -> Write {
        let len = self.random.random_range(1..=256);
        let offset = self.random.random_range(0..=PAGE_BYTES - len) as u16;
        Write { page, offset, data: self.bytes(len) }
    }

    pub fn commit(&mut self, volume: usize, writes: Vec<Write>, resize: Resize) {
        self.accept(volume, Changes::of(writes.clone()).unwrap(), &writes, resize);
    }

    /// Inserts some bytes into each page. The model gets the result as plain writes.
    pub fn commit_shifts(&mut self, volume: usize, pages: &[PageNo]) {
        let model = &self.volumes[&self.names[volume]];
        let (mut writes, mut inserted) = (Vec::new(), Vec::new());
        for (&page, old) in pages.iter().zip(model.pages(model.last().lsn, pages)) {
            let [offset, count, pushed] =
                [2000, 40, 2000].map(|end| self.random.random_range(1..end));
            let data = [&self.bytes(count), &old[offset..][..pushed]].concat().into();
            writes.push(Write { page, offset: offset as u16, data });
            inserted.push((count, pushed as u16));
        }
        let patches = writes.iter().zip(&inserted).map(|(write, &(count, pushed))| Patch {
            bytes: &write.data[..count],
            pushed,
            ..write.borrowed().into()
        });
        self.accept(volume, Changes::Inline(Writes::pack(patches).unwrap()), &writes, Resize::Fit);
    }

    pub async fn commit_uploaded(&mut self, volume: usize, writes: Vec<Write>) {
        let batches: Vec<_> = writes.chunks(3).map(|batch| Ok(batch.to_vec())).collect();
        let upload =
            self.history.upload(&self.names[volume], self.tenure, stream::iter(batches).boxed());
        let bulk = sendable(upload).await.unwrap();
        self.accept(volume, Changes::Bulk(bulk.into()), &writes, Resize::Fit);
    }

    /// Deletes a volume, and makes it again from a made-up parent.
    pub fn commit_fork(&mut self, volume: usize, page_count: u32) {
        self.commit(volume, Vec::new(), Resize::Delete);
        let state = fencepost_core::Head {
            lsn: Lsn(self.random.random()),
            page_count,
            ..Default::default()
        };
        let fork = Fork::from(("parent".parse().unwrap(), state));
        let writes = Vec::from_iter((0..page_count).map(|it| Write::whole(it, made_up(&fork, it))));
        self.accept(volume, Changes::Fork(fork.into()), &writes, Resize::To(page_count));
    }

    pub fn accept(&mut self, volume: usize, changes: Changes, writes: &[Write], resize: Resize) {
        let volume = self.names[volume].clone();
        let model = self.volumes.get_mut(&volume).unwrap();
        let before = model.last();
        let id = fencepost_core::CommitId::from_random(self.random.random());
        let note = if self.random.random_bool(0.2) { format!("sale {id}") } else { String::new() };
        let mut attributes = fencepost_core::Attributes::with_note(note);
        if id.as_str().ends_with('7') {
            attributes = attributes.and_transaction(&id);
        }
        let proposal = Proposal {
            volume,
            id,
            base: before.lsn.into(),
            reads: None,
            changes,
            resize,
            attributes,
        };
        // History holds what the format has room for, which is more than a proposal may write.
        assert!(proposal.changes.end() > PAGES_MAX || proposal.check().is_ok());
        model.push(
            proposal.into_commit(
                &before,
                self.stopped_clock.unwrap_or_else(|| self.store.host().now()),
            ),
            writes,
        );
    }

    /// Writes the commits that wait, and leaves the edit to the caller.
    pub async fn start_flush(&mut self) -> Edit {
        let waiting =
            self.volumes.iter().map(|(name, v)| (name.clone(), v.commits[v.flushed..].to_vec()));
        let flush = self.history.flush(self.shard, self.tenure, &self.state, waiting.collect());
        sendable(flush).await.unwrap()
    }

    pub async fn flush(&mut self) {
        let edit = self.start_flush().await;
        self.apply_flush(&edit).await;
    }

    pub async fn apply_flush(&mut self, edit: &Edit) {
        self.apply(edit).await;
        self.volumes.values_mut().for_each(|volume| volume.flushed = volume.commits.len());
    }

    pub async fn start_merge(&self) -> Option<Edit> {
        sendable(self.history.merge(self.shard, self.tenure, &self.state, &self.horizon))
            .await
            .unwrap()
    }

    pub async fn apply(&mut self, edit: &Edit) {
        self.store.delete(&self.state.apply(edit)).await.unwrap();
    }

    /// Flushes, then merges until nothing is due.
    pub async fn compact(&mut self) {
        self.flush().await;
        while let Some(edit) = self.start_merge().await {
            self.apply(&edit).await;
        }
    }

    pub async fn sweep(&self) {
        let waiting = self.volumes.values().flat_map(|volume| &volume.commits[volume.flushed..]);
        let uploads: Vec<_> = waiting.filter_map(|commit| commit.changes.bulk().cloned()).collect();
        let (shard, tenure, reach) = (self.shard, self.tenure, self.reach());
        sendable(self.history.sweep(shard, tenure, &self.state, &uploads, &reach)).await.unwrap();
    }

    /// All commits that have been made.
    pub fn reach(&self) -> fencepost_history::Reach {
        let mut reach = fencepost_history::Reach::default();
        for (name, volume) in &self.volumes {
            volume.commits.iter().for_each(|commit| reach.add(&(name.clone(), commit.clone())));
        }
        reach
    }

    pub async fn keys(&self) -> Vec<String> {
        self.bucket.listing().await.into_iter().map(|object| object.key).collect()
    }

    pub fn reads(&self) -> u64 {
        self.bucket.reads.load(Relaxed)
    }

    pub async fn assert_pages(&self, node: &History, volume: usize, at: Lsn, pages: &[PageNo]) {
        let name = &self.names[volume];
        let read =
            sendable(node.pages(&self.state, name, at, pages, Priority::Live)).await.unwrap();
        assert!(read == self.volumes[name].pages(at, pages), "pages {pages:?} of {name} at {at}");
    }

    /// Follows a volume from `after` to its last flushed commit.
    pub async fn assert_feed(&self, node: &History, volume: usize, after: Lsn, limit: usize) {
        let name = &self.names[volume];
        let model = &self.volumes[name];
        let mut cursor = after.0 as usize;
        while cursor < model.flushed {
            let read =
                node.commits(&self.state, name, Lsn(cursor as u64), limit, Priority::CatchUp);
            let commits = sendable(read).await.unwrap();
            assert!((1..=limit).contains(&commits.len()), "{} after {cursor}", commits.len());
            assert!(model.commits[cursor..].starts_with(&commits), "{name} after {cursor}");
            cursor += commits.len();
        }
    }

    pub async fn assert_verifies(&self) {
        let flushed = self.volumes.iter().filter(|(_, volume)| volume.flushed > 0);
        let heads: Vec<_> =
            flushed.map(|(name, v)| (name.clone(), v.head(Lsn(v.flushed as u64)))).collect();
        assert_eq!(sendable(self.cold().catalog(&self.state)).await.unwrap(), heads);
        assert_eq!(sendable(self.cold().verify(&self.state)).await.unwrap(), heads);
    }
}

struct MadeUp;

fn made_up(fork: &Fork, page: PageNo) -> Page {
    (fork.state.lsn.0 ^ u64::from(page)).to_le_bytes().repeat(PAGE_BYTES / 8).into()
}

impl Parents for MadeUp {
    fn pages<'a>(
        &'a self,
        _: &'a History,
        fork: &'a Fork,
        pages: Vec<PageNo>,
        _: Priority,
    ) -> BoxFuture<'a, Result<Vec<Page>>> {
        Box::pin(async move { Ok(pages.into_iter().map(|page| made_up(fork, page)).collect()) })
    }
}

/// The engine runs these futures on a runtime with many threads.
pub fn sendable<F: Future + Send>(future: F) -> F {
    future
}

/// Runs a test on virtual time.
pub fn on_virtual_time<T>(test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(test)
}

impl World {
    /// Compacts `rounds` of `commits` sales each, spread over all volumes and `pages` pages.
    pub async fn trade(&mut self, rounds: usize, commits: usize, pages: PageNo) {
        for _ in 0..rounds {
            for number in 0..commits {
                let page = self.random.random_range(0..pages);
                let write = self.patch(page);
                self.commit(number % self.names.len(), vec![write], Resize::Fit);
            }
            self.compact().await;
        }
    }

    /// The last flushed LSN of a volume.
    pub fn flushed(&self, volume: usize) -> Lsn {
        Lsn(self.volumes[&self.names[volume]].flushed as u64)
    }
}
