//! Decodes the rows of a commit where its SQL has run, as the pages are in memory there. So no node
//! that follows the volume needs them.
//!
//! The rows are [attached](fencepost_core::attachment) to the commit, and [kept](super::kept) for feeds
//! that come later. The commit never waits for this. It goes without rows if they are many, if it changes
//! the schema, if a page is not at hand, or while SQLite has yet to parse the tables' statements.
//! A follower then asks for them, and this node decodes them once for all who ask.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{pin::pin, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::attachment::WANTED_COMMITS;
use fencepost_core::{Commit, Error, Head, Lsn, Page, PageNo, Proposal, Result, VolumeName};
use fencepost_dbfile::header::{SCHEMA_COOKIE, number};
use fencepost_proto::encode_rows;
use fencepost_rows::{Reader, Source, Tables};
use fencepost_service::{At, Deferrable, RowKeeper, Service, Transaction};
use futures::{TryStreamExt, try_join};
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use tokio::runtime::Handle;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, Semaphore};

use super::kept::{KEPT_TIME, Kept, Name};
use super::packing::{self, ATTACHED_BYTES_MAX, PART_BYTES_MAX};
use super::{backlog::Backlog, is_old};
use crate::{api::streams::now_or_on, observe::Meters};

/// A larger commit would keep the next writer waiting while it is decoded.
const COMMIT_BYTES_MAX: usize = 128 << 10;
/// What a reader counts as beside its own weight.
const READER_BYTES: usize = 1 << 10;
/// Tables that could not be parsed are not tried again for this long.
const PARSE_BACKOFF: Duration = Duration::from_secs(30);
/// A home decodes so many commits for one question, each of at most so many parts. A node that lacks
/// more has a long way to go, and is better served by a decoder of its own.
pub const ASKED_COMMITS_MAX: usize = 32;
const ASKED_PARTS_MAX: usize = 16;
/// The volumes for which it does that at once.
const ASKED_VOLUMES_MAX: usize = 16;
/// It has the pages, but for old commits it reads the few that have changed since from the bucket.
const CHANGED_PAGES: u32 = 32;
/// An answer ends with the commit that takes it past this size.
const ANSWER_BYTES: usize = 2 << 20;

pub struct Attacher {
    shared: Arc<Shared>,
    volumes: Mutex<Cache<VolumeName, Entry, ByBytes>>,
    asked: Semaphore,
}

/// What its tasks need too.
struct Shared {
    service: Arc<dyn Service>,
    meters: Arc<Meters>,
    backlog: Arc<Backlog>,
    /// The node's own threads.
    runtime: Handle,
    /// It knows the tables that were parsed last. The shops of a chain mostly have the same.
    model: Mutex<Reader>,
    kept: Mutex<Kept>,
}

#[derive(Clone)]
struct Entry {
    /// It keeps no pages.
    reader: Arc<AsyncMutex<Reader>>,
    /// Held while commits are decoded for a follower, as the next is likely to want the same.
    asked: Arc<AsyncMutex<()>>,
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
    shared: Arc<Shared>,
    volume: VolumeName,
}

impl Attacher {
    pub(super) fn new(
        service: Arc<dyn Service>,
        meters: Arc<Meters>,
        backlog: Arc<Backlog>,
        readers_bytes: usize,
        kept_bytes: usize,
    ) -> Arc<Self> {
        let (model, kept) = (Reader::new(Tables::default()).into(), Kept::new(kept_bytes).into());
        let shared = Shared { service, meters, backlog, runtime: Handle::current(), model, kept };
        let this = Arc::new(Self {
            shared: shared.into(),
            volumes: Cache::with_weighter(readers_bytes as u64, ByBytes).into(),
            asked: Semaphore::new(ASKED_VOLUMES_MAX),
        });
        this.shared.service.serve_rows(Arc::<Self>::downgrade(&this));
        this
    }

    /// `attempt` has made the proposal, and sees the state `base`. If it has looked for rows, it gives
    /// the size of all that it keeps.
    pub(super) fn attach(
        &self,
        attempt: &dyn Transaction,
        base: Head,
        proposal: &mut Proposal,
    ) -> Option<usize> {
        let (wanted_at, ago) = self.shared.service.rows_wanted_at(&proposal.volume)?;
        // Subscribers that have left may soon be back.
        let has_subscribers = base.lsn.since(wanted_at) < WANTED_COMMITS;
        if (!has_subscribers && ago > KEPT_TIME)
            || proposal.changes.weight_bytes() > COMMIT_BYTES_MAX
        {
            return None;
        }
        let volume = proposal.volume.clone();
        let entry = self.entry(&volume);
        let mut reader = entry.reader.clone().try_lock_owned().ok()?;
        let commit = proposal.clone().into_commit(&base, base.time);
        let source = AtHand { attempt, needs_sqlite: false.into() };
        let rows = reader.brief_rows(&source, &commit).map(|rows| encode_rows(&rows));
        if let Some(rows) = rows.filter(|rows| rows.len() <= PART_BYTES_MAX) {
            let packed = packing::pack(&commit, &rows);
            if has_subscribers && rows.len() <= ATTACHED_BYTES_MAX {
                proposal.attach_rows(&commit, &packed);
            }
            self.shared.keep(&volume, &commit, &[packed]);
        }
        let bytes = (READER_BYTES + reader.weight_bytes()).next_multiple_of(READER_BYTES);
        if bytes != entry.bytes {
            self.volumes.lock().insert(volume.clone(), Entry { bytes, ..entry });
        }
        if source.needs_sqlite.into_inner() {
            fencepost_bucket::spawn_off_loop(self.durable(volume).parse_tables(reader));
        }
        Some(self.shared.kept.lock().bytes())
    }

    fn entry(&self, volume: &VolumeName) -> Entry {
        let volumes = &mut *self.volumes.lock();
        volumes.get(volume).cloned().unwrap_or_else(|| {
            let reader = self.shared.model.lock().for_another();
            let entry = Entry {
                reader: Arc::new(reader.into()),
                asked: Arc::default(),
                bytes: READER_BYTES,
            };
            volumes.insert(volume.clone(), entry.clone());
            entry
        })
    }

    fn durable(&self, volume: VolumeName) -> Durable {
        Durable { shared: self.shared.clone(), volume }
    }

    fn lacking(&self, volume: &VolumeName, commits: &[Name]) -> Vec<Name> {
        let found = self.shared.kept.lock().get(volume, commits);
        commits.iter().zip(found).filter(|(_, rows)| rows.is_none()).map(|(it, _)| *it).collect()
    }

    /// Decodes and keeps commits for a node that has asked.
    async fn decode_asked(&self, volume: &VolumeName, names: &[Name]) -> Result<()> {
        let _alone = self.entry(volume).asked.lock_owned().await;
        let mut commits = Vec::new();
        for (lsn, checksum) in self.lacking(volume, names) {
            let found =
                self.shared.service.commits(volume, lsn.previous(), 1).await?.into_iter().take(1);
            commits.extend(found.filter(|it| it.head.checksum == checksum && may_be_kept(it)));
        }
        if commits.first().is_some_and(|first| is_old(first)) {
            let (commits, cold_pages) = (commits.len(), CHANGED_PAGES);
            self.shared
                .service
                .await_spare_time(Deferrable::Decoding { volume, commits, cold_pages })
                .await;
        }
        let _place = self.asked.acquire().await;
        self.shared.backlog.run(self.durable(volume.clone()).decode(commits)).await
    }
}

#[async_trait]
impl RowKeeper for Attacher {
    async fn rows(
        &self,
        volume: &VolumeName,
        commits: &[Name],
        may_decode: bool,
    ) -> Vec<Option<Bytes>> {
        if may_decode
            && (1..=ASKED_COMMITS_MAX).contains(&self.lacking(volume, commits).len())
            && let Err(error) = self.decode_asked(volume, commits).await
        {
            tracing::debug!(%volume, %error, "a follower must decode some commits itself");
        }
        let (mut found, mut bytes) = (self.shared.kept.lock().get(volume, commits), 0);
        found.retain(|rows| {
            let before = bytes;
            bytes += rows.as_ref().map_or(0, Bytes::len);
            before < ANSWER_BYTES
        });
        found
    }

    fn forget(&self, volume: &VolumeName) {
        let forgotten = self.shared.kept.lock().forget(volume);
        drop(forgotten);
    }
}

/// Whether it is worth asking for a commit's rows.
pub fn may_be_kept(commit: &Commit) -> bool {
    commit.changes.uncarried().is_none() && commit.page_count_before > 0
}

impl Shared {
    fn keep(&self, volume: &VolumeName, commit: &Commit, parts: &[Vec<u8>]) {
        let (rows, kept) = (packing::join(commit, parts), &mut *self.kept.lock());
        // Under the lock, so that an erasure either drops these rows or has them refused.
        if self.service.refuse_erased(volume, commit.lsn().previous()).is_ok() {
            kept.insert(volume, (commit.lsn(), commit.head.checksum), rows);
        }
    }
}

impl Weighter<VolumeName, Entry> for ByBytes {
    fn weight(&self, _: &VolumeName, entry: &Entry) -> u64 {
        entry.bytes as u64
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
    async fn parse_tables(self, mut reader: OwnedMutexGuard<Reader>) {
        let parsed = match self.shared.service.head(&self.volume, At::Head).await {
            Ok(head) => reader.parse_tables(&self, head).await,
            Err(error) => Err(error),
        };
        match parsed {
            Ok(()) => *self.shared.model.lock() = reader.for_another(),
            Err(Error::Unavailable(_)) => {}
            Err(error) => {
                tracing::debug!(volume = %self.volume, %error, "commits go without their rows");
                tokio::time::sleep(PARSE_BACKOFF).await;
            }
        }
    }

    async fn schema_cookie(&self, lsn: Lsn) -> Result<u32> {
        Ok(number(&self.read(lsn, &[0]).await?[0], SCHEMA_COOKIE))
    }

    /// Keeps the rows of those commits that have few enough, unless one changes the schema. That may
    /// take a whole table to decode, and the asker must do so in any case.
    async fn decode(self, commits: Vec<Arc<Commit>>) -> Result<()> {
        let (Some(first), Some(last)) = (commits.first(), commits.last()) else { return Ok(()) };
        let (before, after) = (first.lsn().previous(), last.lsn());
        let cookies = try_join!(self.schema_cookie(before), self.schema_cookie(after))?;
        if cookies.0 != cookies.1 {
            return Ok(());
        }
        let mut reader = self.shared.model.lock().for_another();
        for (place, commit) in commits.iter().enumerate() {
            reader.read_ahead(&self, &commits[place..]).await?;
            self.shared.meters.count_rows(false);
            let parts = self.packed_parts(&mut reader, commit).await?;
            if let Some(parts) = parts.filter(|_| reader.has_same_schema()) {
                self.shared.keep(&self.volume, commit, &parts);
            }
        }
        Ok(())
    }

    async fn packed_parts(
        &self,
        reader: &mut Reader,
        commit: &Commit,
    ) -> Result<Option<Vec<Vec<u8>>>> {
        let (mut parts, mut packed) = (pin!(reader.rows(self, commit)), Vec::new());
        while let Some((rows, _)) = parts.try_next().await? {
            let encoded = encode_rows(&rows);
            if packed.len() == ASKED_PARTS_MAX || encoded.len() > PART_BYTES_MAX {
                return Ok(None);
            }
            packed.push(packing::pack(commit, &encoded));
        }
        Ok(Some(packed))
    }
}

#[async_trait]
impl Source for Durable {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        let (service, volume, pages) =
            (self.shared.service.clone(), self.volume.clone(), pages.to_vec());
        let read = async move { Ok(service.read(&volume, At::Lsn(lsn), &pages).await?.1) };
        now_or_on(&self.shared.runtime, read).await
    }

    async fn run_sqlite(&self, work: Box<dyn FnOnce() + Send>) {
        self.shared.backlog.run_sqlite(work).await;
    }
}
