//! Flushes, merges and reads take bounded memory, whatever the shape of the commits.
//!
//! The allocator counts for the whole process, so this is a program of its own with one test.

use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::{MemoryBucket, Store, VirtualHost};
use fencepost_core::{
    Changes, Commit, CommitId, Lsn, PAGE_BYTES, PageNo, Proposal, Resize, Tenure, Timestamp,
    VolumeName, Write, zero_page,
};
use fencepost_history::{History, Horizon, Priority, ShardHistory, Tuning, upload_stretches};
use futures::{StreamExt, stream};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// A sixteenth of the default step, so that small commits show what large ones would.
const STEP_BYTES: usize = 4 << 20;
/// Each shape has half a million writes, which take 32 MiB as rows.
const PEAK_BYTES_MAX: usize = 4 * STEP_BYTES;

/// Commits that each write the first bytes of the first pages, one byte at a time.
#[derive(Clone, Copy, Debug)]
struct Shape {
    commits: u8,
    pages: PageNo,
    writes_per_page: usize,
}

struct Rig {
    history: History,
    state: ShardHistory,
    volume: VolumeName,
    commits: Vec<Arc<Commit>>,
    shape: Shape,
}

impl Rig {
    fn new(shape: Shape) -> Self {
        let store = Store::new(Arc::new(MemoryBucket::default()), Arc::new(VirtualHost::new(1)));
        let tuning = Tuning { step_bytes: STEP_BYTES, fanout: 2, ..Tuning::default() };
        let history = History::new(store, 1 << 20, None).with_tuning(tuning);
        let (state, volume) = (ShardHistory::default(), "shop".parse().unwrap());
        Self { history, state, volume, commits: Vec::new(), shape }
    }

    fn commit(&mut self, changes: Changes) {
        let before = self.commits.last().map(|commit| commit.head).unwrap_or_default();
        let proposal = Proposal {
            volume: self.volume.clone(),
            id: CommitId::from_random(before.lsn.0.into()),
            base: before.lsn.into(),
            reads: None,
            changes,
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        self.commits.push(Arc::new(proposal.into_commit(&before, Timestamp(1))));
    }

    async fn upload(&mut self, byte: u8) {
        let (Shape { pages, writes_per_page, .. }, data) = (self.shape, Bytes::from(vec![byte]));
        let writes = stream::iter(0..pages).map(move |page| {
            let write = |offset| Write { page, offset, data: data.clone() };
            Ok((0..writes_per_page as u16).map(write).collect())
        });
        let bulk = self.history.upload(&self.volume, Tenure::default(), writes.boxed()).await;
        self.commit(Changes::Bulk(bulk.unwrap().into()));
    }

    async fn flush(&mut self, from: usize) {
        let commits = vec![(self.volume.clone(), self.commits[from..].to_vec())];
        let shard = self.volume.shard();
        let edit = self.history.flush(shard, Tenure::default(), &self.state, commits).await;
        self.state.apply(&edit.unwrap());
    }

    /// Merges until one segment is left.
    async fn merge(&mut self, horizon: Horizon) {
        let (shard, tenure, mut steps) = (self.volume.shard(), Tenure::default(), 0);
        while let Some(edit) =
            self.history.merge(shard, tenure, &self.state, &horizon).await.unwrap()
        {
            self.state.apply(&edit);
            steps += 1;
        }
        assert!(steps > 0 && self.state.segment_count() == 1);
    }

    fn first_pages(&self, count: PageNo) -> Vec<PageNo> {
        (0..self.shape.pages.min(count)).collect()
    }

    fn assert_latest(&self, images: &[Bytes]) {
        let mut expected = vec![self.shape.commits; self.shape.writes_per_page];
        expected.resize(PAGE_BYTES, 0);
        assert!(!images.is_empty() && images.iter().all(|image| *image == expected));
    }

    async fn read(&self) {
        let (at, volume) = (Lsn(self.commits.len() as u64), &self.volume);
        for pages in [self.first_pages(8), self.first_pages(512)] {
            let images = self.history.pages(&self.state, volume, at, &pages, Priority::Live).await;
            self.assert_latest(&images.unwrap());
        }
    }

    async fn roll_forward(&self) {
        let (pages, commits) = (self.first_pages(512), &self.commits);
        let mut images = vec![zero_page(); pages.len()];
        let roll =
            self.history.roll_forward(&self.volume, &pages, &mut images, commits, Priority::Live);
        roll.await.unwrap();
        self.assert_latest(&images);
    }

    /// Reads the first commit's writes as a feed does.
    async fn follow(&self) {
        let (bulk, mut count) = (self.commits[0].changes.bulk().unwrap(), 0);
        for pages in upload_stretches(&self.volume, bulk, 2) {
            let pages = pages.into_iter().collect();
            count += self.history.bulk_writes(&self.volume, bulk, &pages).await.unwrap().len();
        }
        assert_eq!(count, self.shape.pages as usize * self.shape.writes_per_page);
    }
}

/// Runs `work`, and notes it in `excesses` if the heap grew by too much meanwhile.
async fn bounded(what: String, excesses: &mut Vec<String>, work: impl Future<Output = ()>) {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    work.await;
    let peak_bytes = HEAP.peak_usage() - before;
    let figure = format!("{what}: {:.1} MiB", peak_bytes as f64 / f64::from(1 << 20));
    println!("{figure}");
    excesses.extend((peak_bytes > PEAK_BYTES_MAX).then_some(figure));
}

#[tokio::test(start_paused = true)]
async fn tiny_writes_take_bounded_memory() {
    let shapes = [
        ("dense", Shape { commits: 1, pages: 128, writes_per_page: PAGE_BYTES }),
        ("deep", Shape { commits: 64, pages: 2, writes_per_page: PAGE_BYTES }),
        ("wide", Shape { commits: 4, pages: 128 << 10, writes_per_page: 1 }),
    ];
    let mut excesses = Vec::new();
    for (name, shape) in shapes {
        for trims in [false, true] {
            let (mut rig, of) = (Rig::new(shape), |what| format!("{name}, {what}"));
            for byte in 1..=shape.commits {
                rig.upload(byte).await;
            }
            bounded(of("flush"), &mut excesses, rig.flush(0)).await;
            if trims {
                let horizon = Horizon { before: Some(Timestamp(2)), ..Horizon::default() };
                bounded(of("retention"), &mut excesses, rig.merge(horizon)).await;
            } else {
                bounded(of("roll forward"), &mut excesses, rig.roll_forward()).await;
                bounded(of("feed"), &mut excesses, rig.follow()).await;
                bounded(of("read of uploads"), &mut excesses, rig.read()).await;
                rig.commit(Changes::default());
                rig.flush(shape.commits.into()).await;
                bounded(of("merge"), &mut excesses, rig.merge(Horizon::default())).await;
            }
            bounded(of("read of rows"), &mut excesses, rig.read()).await;
        }
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}
