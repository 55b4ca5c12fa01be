//! Decodes the rows of a commit where its SQL has run, and [attaches](fencepost_core::attachment) them.
//!
//! The pages are in memory there, so no node that follows the volume needs them. The commit never
//! waits for this. It goes without rows if they are many, if it changes the schema, if a page is not at
//! hand, or while SQLite has yet to parse the tables' statements.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use fencepost_core::attachment::WANTED_COMMITS;
use fencepost_core::{
    Changes, Commit, Error, Head, Lsn, Page, PageNo, Proposal, Result, VolumeName,
};
use fencepost_proto::encode_rows;
use fencepost_rows::{Reader, Source, Tables};
use fencepost_service::{At, Service, Transaction};
use lz4_flex::block::{compress_prepend_size_with_dict, decompress_with_dict, uncompressed_size};
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use super::backlog::Backlog;

/// A larger commit would keep the next writer waiting while it is decoded.
const COMMIT_BYTES_MAX: usize = 128 << 10;
/// Of one commit's encoded rows, which followers unpack on their loops.
const ROWS_BYTES_MAX: usize = 64 << 10;
/// What a reader counts as beside its own weight.
const READER_BYTES: usize = 1 << 10;
/// Tables that could not be parsed are not tried again for this long.
const PARSE_BACKOFF: Duration = Duration::from_secs(30);

pub struct Attacher {
    service: Arc<dyn Service>,
    backlog: Arc<Backlog>,
    /// They keep no pages.
    readers: Mutex<Cache<VolumeName, Kept, ByBytes>>,
    /// It knows the tables that were parsed last. The shops of a chain mostly have the same.
    model: Arc<Mutex<Reader>>,
}

#[derive(Clone)]
struct Kept {
    reader: Arc<AsyncMutex<Reader>>,
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

/// The state under a proposal, as far as memory has it.
struct AtHand<'a> {
    attempt: &'a dyn Transaction,
    needs_sqlite: AtomicBool,
}

/// A volume's durable states.
struct Durable {
    service: Arc<dyn Service>,
    backlog: Arc<Backlog>,
    volume: VolumeName,
}

impl Attacher {
    pub(super) fn new(service: Arc<dyn Service>, backlog: Arc<Backlog>, bytes: usize) -> Self {
        let readers = Cache::with_weighter(bytes as u64, ByBytes).into();
        Self { service, backlog, readers, model: Arc::new(Reader::new(Tables::default()).into()) }
    }

    /// `attempt` has made the proposal, and sees the state `base`.
    pub fn attach(&self, attempt: &dyn Transaction, base: Head, proposal: &mut Proposal) {
        let wanted_at = self.service.rows_wanted_at(&proposal.volume);
        if wanted_at.is_none_or(|at| base.lsn.since(at) >= WANTED_COMMITS)
            || proposal.changes.weight_bytes() > COMMIT_BYTES_MAX
        {
            return;
        }
        let volume = proposal.volume.clone();
        let new = || Kept { reader: Arc::new(self.model.lock().for_another().into()), bytes: 0 };
        let kept = self.readers.lock().get(&volume).cloned().unwrap_or_else(new);
        let Ok(mut reader) = kept.reader.clone().try_lock_owned() else { return };
        let commit = proposal.clone().into_commit(&base, base.time);
        let source = AtHand { attempt, needs_sqlite: false.into() };
        let rows = reader.brief_rows(&source, &commit).map(|rows| encode_rows(&rows));
        if let Some(rows) = rows.filter(|rows| rows.len() <= ROWS_BYTES_MAX) {
            proposal
                .attach_rows(&commit, &compress_prepend_size_with_dict(&rows, written(&commit)));
        }
        let bytes = (READER_BYTES + reader.weight_bytes()).next_multiple_of(READER_BYTES);
        if bytes != kept.bytes {
            self.readers.lock().insert(volume.clone(), Kept { bytes, ..kept });
        }
        if source.needs_sqlite.into_inner() {
            let (service, backlog) = (self.service.clone(), self.backlog.clone());
            fencepost_bucket::spawn_off_loop(
                Durable { service, backlog, volume }.parse_tables(reader, self.model.clone()),
            );
        }
    }
}

/// The encoded rows in what was `attached` to a commit.
pub fn unpack(commit: &Commit, attached: &[u8]) -> Option<Vec<u8>> {
    let (size, packed) = uncompressed_size(attached).ok()?;
    (size <= ROWS_BYTES_MAX).then(|| decompress_with_dict(packed, size, written(commit)).ok())?
}

/// New rows' text is in the writes too, so packed rows refer to it there.
fn written(commit: &Commit) -> &[u8] {
    if let Changes::Inline(writes) = &commit.changes { writes.as_bytes() } else { &[] }
}

impl Weighter<VolumeName, Kept> for ByBytes {
    fn weight(&self, _: &VolumeName, kept: &Kept) -> u64 {
        kept.bytes as u64
    }
}

#[async_trait]
impl Source for AtHand<'_> {
    /// A commit that carries its writes needs only the state before it.
    async fn read(&self, _: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.attempt.read_now(pages).ok_or_else(|| Error::Unavailable("a page is cold".into()))
    }

    async fn run_sqlite(&self, _: Box<dyn FnOnce() + Send>) {
        self.needs_sqlite.store(true, Relaxed);
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}

impl Durable {
    async fn parse_tables(self, mut reader: OwnedMutexGuard<Reader>, model: Arc<Mutex<Reader>>) {
        let parsed = match self.service.head(&self.volume, At::Head).await {
            Ok(head) => reader.parse_tables(&self, head).await,
            Err(error) => Err(error),
        };
        match parsed {
            Ok(()) => *model.lock() = reader.for_another(),
            Err(Error::Unavailable(_)) => {}
            Err(error) => {
                tracing::debug!(volume = %self.volume, %error, "commits go without their rows");
                tokio::time::sleep(PARSE_BACKOFF).await;
            }
        }
    }
}

#[async_trait]
impl Source for Durable {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        Ok(self.service.read(&self.volume, At::Lsn(lsn), pages).await?.1)
    }

    async fn run_sqlite(&self, work: Box<dyn FnOnce() + Send>) {
        self.backlog.run_sqlite(work).await;
    }
}
