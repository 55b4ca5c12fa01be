//! For `fencepost verify` and `erase`: what in the shops' databases needs an operator's attention.

mod delete_marks;
mod traces;
mod vacuums;

use std::collections::{BTreeMap, HashMap};
use std::{io::Write, sync::Arc};

use fencepost_bucket::Store;
use fencepost_core::{Commit, Error, Fork, Head, Lsn, Page, PageNo, Result, Shard, VolumeName};
use fencepost_dbfile::records::{self, Outline};
use fencepost_dbfile::{Catalog, Schema, header, refill};
use fencepost_history::{History, Parents, Priority, ShardHistory};
use fencepost_log::{Depth, ShardState, read_shards};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use tempfile::NamedTempFile;
use tokio::sync::{OnceCell, Semaphore};

pub use self::traces::Traces;
use super::{client::foreign, stale_indexes};

const CACHE_BYTES: usize = 256 << 20;
/// Shards, and volumes of each.
const AT_ONCE: usize = 8;
const BATCH_PAGES: usize = 256;
/// Running nodes may merge the segments that a pass reads from.
const PASSES_MAX: usize = 8;
/// The volumes that may lie in temporary files at once.
static COPIES: Semaphore = Semaphore::const_new(4);

/// For each volume that has any: its indexes that are not shared, and with `reads_records` the flaws in
/// its records and indexes.
pub type Findings = BTreeMap<VolumeName, Vec<String>>;

/// Looks at the latest state of every volume.
pub async fn find(store: &Store, reads_records: bool) -> anyhow::Result<Findings> {
    let history = History::new(store.clone(), CACHE_BYTES, None);
    let (mut left, mut findings) = (Vec::from_iter(Shard::all()), Findings::new());
    for pass in 1..=PASSES_MAX {
        let shards = Shards::read(store, &history, Depth::Thorough).await?;
        let history = &history.clone().with_parents(shards.clone());
        let look = async |shard| (shard, shards.findings(history, shard, reads_records).await);
        let mut looks = stream::iter(std::mem::take(&mut left)).map(look).buffer_unordered(AT_ONCE);
        while let Some((shard, found)) = looks.next().await {
            match found {
                Ok(found) => findings.extend(found.into_iter().filter(|(_, it)| !it.is_empty())),
                Err(error) if pass == PASSES_MAX => return Err(error),
                Err(_) => left.push(shard),
            }
        }
        if left.is_empty() {
            break;
        }
    }
    Ok(findings)
}

const KEYLESS: &str = "SELECT min(name) FROM sqlite_schema AS it
    WHERE type = 'table' AND rootpage AND name NOT GLOB 'sqlite_*'
    AND NOT EXISTS (SELECT 1 FROM pragma_table_info(it.name) WHERE pk)
    AND NOT EXISTS (SELECT 1 FROM pragma_index_list(it.name))";

/// What may keep a deleted row in one state.
#[derive(Default)]
pub struct Doubts {
    /// What is wrong with each full-text index or R-tree that a `VACUUM` would not mend.
    pub indexes: Vec<String>,
    pub traces: Traces,
    /// A table with neither a primary key nor an index, whose rows SQLite's own `VACUUM` renumbers.
    pub keyless_table: Option<String>,
    /// With traces, the last state up to this one that a `VACUUM` seems to have made.
    pub last_vacuum: Option<Head>,
    /// With traces, whether all earlier states are gone.
    pub is_oldest: bool,
}

/// Examines these states: their indexes without a `trusted` name, and all else in those that
/// `need_proof`.
pub async fn find_deleted_rows(
    store: &Store,
    states: &BTreeMap<VolumeName, Head>,
    trusted: &[String],
    need_proof: &[&VolumeName],
) -> anyhow::Result<BTreeMap<VolumeName, Doubts>> {
    let history = History::new(store.clone(), CACHE_BYTES, None);
    let mut findings = BTreeMap::new();
    let mut pass = 0;
    loop {
        pass += 1;
        let look = async {
            let shards = Shards::read(store, &history, Depth::Quick).await?;
            let history = history.clone().with_parents(shards.clone());
            for (name, state) in states {
                if !findings.contains_key(name) {
                    let volume = shards.state(&history, name, *state).await?;
                    let doubts = volume.doubts(trusted, need_proof.contains(&name)).await?;
                    findings.insert(name.clone(), doubts);
                }
            }
            anyhow::Ok(())
        };
        match look.await {
            Err(_) if pass < PASSES_MAX => {}
            outcome => return outcome.map(|()| findings),
        }
    }
}

/// Each volume's last state in the segments, and its commits since.
type Volumes = BTreeMap<VolumeName, (Head, Vec<Arc<Commit>>)>;

/// All shards, as one pass has found them.
struct Shards(BTreeMap<Shard, (Result<ShardState>, OnceCell<Volumes>)>);

impl Shards {
    async fn read(store: &Store, history: &History, depth: Depth) -> Result<Arc<Self>> {
        let states = read_shards(store, history, depth).await?.into_iter();
        Ok(Arc::new(Self(states.map(|(n, it)| (n, (it, OnceCell::new()))).collect())))
    }

    async fn state<'a>(
        &'a self,
        history: &'a History,
        name: &'a VolumeName,
        state: Head,
    ) -> Result<Volume<'a>> {
        let (segments, volumes) = self.open(history, name.shard()).await?;
        let too_new = || Error::Unavailable(format!("{name} has changed since it was read"));
        let (compacted, later) = volumes.get(name).ok_or_else(too_new)?;
        let count = state.lsn.0.saturating_sub(compacted.lsn.0) as usize;
        let later = later.get(..count).ok_or_else(too_new)?;
        let compacted = if later.is_empty() { state } else { *compacted };
        Ok(Volume { history, segments, name, compacted, later })
    }

    async fn open(&self, history: &History, shard: Shard) -> Result<(&ShardHistory, &Volumes)> {
        let (state, volumes) = &self.0[&shard];
        let ShardState { history: segments, logged, .. } = state.as_ref().map_err(Clone::clone)?;
        let list = async || {
            let catalog = history.catalog(segments).await?.into_iter();
            let mut volumes =
                Volumes::from_iter(catalog.map(|(it, head)| (it, (head, Vec::new()))));
            for (_, (name, commit)) in history.quarantined(segments).await?.iter().chain(logged) {
                let (compacted, later) = volumes.entry(name.clone()).or_default();
                let last = later.last().map_or(compacted.lsn, |last| last.lsn());
                later.extend((commit.lsn() > last).then(|| commit.clone()));
            }
            Ok::<_, Error>(volumes)
        };
        Ok((segments, volumes.get_or_try_init(list).await?))
    }

    async fn findings(
        &self,
        history: &History,
        shard: Shard,
        reads_records: bool,
    ) -> anyhow::Result<Findings> {
        let (segments, volumes) = self.open(history, shard).await?;
        let look = async |(name, (compacted, later)): (&VolumeName, &(Head, Vec<_>))| {
            let volume = Volume { history, segments, name, compacted: *compacted, later };
            volume.findings(reads_records).await.map(|found| (name.clone(), found))
        };
        stream::iter(volumes).map(look).buffer_unordered(AT_ONCE).try_collect().await
    }
}

impl Parents for Shards {
    fn pages<'a>(
        &'a self,
        history: &'a History,
        Fork { parent: name, state, .. }: &'a Fork,
        pages: Vec<PageNo>,
        _: Priority,
    ) -> BoxFuture<'a, Result<Vec<Page>>> {
        Box::pin(async move { self.state(history, name, *state).await?.read(&pages).await })
    }
}

/// One state of a volume, read from the bucket alone.
struct Volume<'a> {
    history: &'a History,
    segments: &'a ShardHistory,
    name: &'a VolumeName,
    compacted: Head,
    later: &'a [Arc<Commit>],
}

impl Volume<'_> {
    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        let Self { history, segments, name, compacted, later } = self;
        let mut images =
            history.pages(segments, name, compacted.lsn, pages, Priority::CatchUp).await?;
        history.roll_forward(name, pages, &mut images, later, Priority::CatchUp).await?;
        Ok(images)
    }

    /// Only SQLite can work out what an index should hold, and it needs a file for that.
    async fn spoiled_indexes(&self, catalog: Catalog) -> anyhow::Result<Vec<String>> {
        if catalog.of_nodes().next().is_none() && catalog.watched.is_empty() {
            return Ok(Vec::new());
        }
        let _permit = COPIES.acquire().await?;
        let copy = self.copy().await?;
        let look = move || Ok(foreign::spoiled_indexes(&foreign::open(copy.path())?, &catalog));
        tokio::task::spawn_blocking(look).await?
    }

    async fn doubts(&self, trusted: &[String], needs_proof: bool) -> anyhow::Result<Doubts> {
        let Some((schema, _)) = self.schema().await? else { return Ok(Doubts::default()) };
        let mut indexes = refill::indexes(&schema);
        indexes.retain(|index| !trusted.iter().any(|name| name.eq_ignore_ascii_case(&index.name)));
        if indexes.is_empty() && !needs_proof {
            return Ok(Doubts::default());
        }
        let copy = self.copy().await?;
        let look = move || {
            let mut doubts = Doubts::default();
            if needs_proof {
                let database = rusqlite::Connection::open(copy.path())?;
                doubts.traces = traces::find(copy.path(), &schema)?;
                doubts.indexes = delete_marks::find(&database)?;
                doubts.keyless_table = database.query_row(KEYLESS, [], |it| it.get(0))?;
            }
            doubts.indexes.extend(stale_indexes::find(copy.path(), &indexes)?);
            anyhow::Ok(doubts)
        };
        let mut doubts = tokio::task::spawn_blocking(look).await??;
        if doubts.traces != Traces::None {
            doubts.last_vacuum = self.last_vacuum().await?;
            doubts.is_oldest = self.at(Lsn(self.head().lsn.0 - 1)).await?.is_none();
        }
        Ok(doubts)
    }

    fn head(&self) -> Head {
        self.later.last().map_or(self.compacted, |last| last.head)
    }

    fn page_count(&self) -> u32 {
        self.head().page_count
    }

    async fn copy(&self) -> anyhow::Result<NamedTempFile> {
        let mut copy = NamedTempFile::new()?;
        for pages in Vec::from_iter(0..self.page_count()).chunks(BATCH_PAGES) {
            copy.write_all(&self.read(pages).await?.concat())?;
        }
        Ok(copy)
    }

    /// It comes with the first page. `None` unless the volume is a database.
    async fn schema(&self) -> Result<Option<(Schema, Page)>> {
        let page_count = self.page_count();
        let mut known = HashMap::<PageNo, Page>::new();
        // The walk starts again whenever it lacks a page, which is cheap beside the read.
        let schema = loop {
            let read = |page| {
                (page < page_count).then(|| known.get(&page).cloned().ok_or(page)).transpose()
            };
            match Schema::read_table(read) {
                Ok(schema) => break schema,
                Err(page) => known.extend([page].into_iter().zip(self.read(&[page]).await?)),
            }
        };
        let first = known.remove(&0).filter(|first| header::is_sqlite(first));
        Ok(first.filter(|it| header::usable_bytes(it).is_some()).map(|first| (schema, first)))
    }

    async fn findings(&self, reads_records: bool) -> anyhow::Result<Vec<String>> {
        let Some((schema, first)) = self.schema().await? else { return Ok(Vec::new()) };
        let catalog = Catalog::of(&schema);
        let mut found = Vec::from_iter(catalog.owned.iter().map(ToString::to_string));
        if reads_records {
            let mut outlines = Vec::new();
            for pages in Vec::from_iter(0..self.page_count()).chunks(BATCH_PAGES) {
                let read = pages.iter().zip(self.read(pages).await?);
                outlines.extend(read.map(|(page, data)| Outline::with_values(*page, data, &first)));
            }
            let outline = |page| Result::<_>::Ok(outlines.get(page as usize).cloned().flatten());
            found.extend(records::flaw(&Catalog::default(), &catalog, outline)?);
            found.extend(self.spoiled_indexes(Catalog::of_file(&schema, outline)?).await?);
        }
        Ok(found)
    }
}
