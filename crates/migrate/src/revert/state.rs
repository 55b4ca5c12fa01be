//! SQLite in this process, on one state of a volume.
//!
//! Pages are fetched as SQLite asks for them, so all of this blocks its thread. What SQLite writes
//! stays in a draft, whose changed rows are read from its pages as a feed reads a commit's.

use std::{collections::HashMap, io, sync::Arc};

use anyhow::{Result, anyhow};
use fencepost_aside::{Pages, open_pages};
use fencepost_client::{At, Client, Event, Follow, Head, Lsn, Page, PageNo, Row, Snapshot, Write};
use fencepost_core::{Changes, Commit, CommitId, zero_page};
use fencepost_dbfile::{Draft, header};
use fencepost_rows::{Reader, Source, Tables};
use futures::{TryStreamExt, executor::block_on, future::ready};
use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::runtime::Handle;

use super::history::{Place, Span};
use super::schema::Schema;

/// With so many pages of one state in memory, which is 64 MiB, all are dropped.
const CACHED_PAGES_MAX: usize = 16_384;
/// A miss fetches the pages around it too, and more of them as misses add up.
const FETCHED_PAGES_LEAST: u32 = 8;
const FETCHED_PAGES_MAX: u32 = 256;

/// The nodes, for a thread that may block.
#[derive(Clone)]
pub struct Link {
    pub client: Client,
    runtime: Handle,
    /// Why a page could not be fetched. SQLite passes on only that it could not.
    failure: Arc<Mutex<Option<fencepost_client::Error>>>,
}

impl Link {
    /// Runs `work` on a thread of its own.
    pub async fn run<T: Send + 'static>(
        client: &Client,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (client, runtime) = (client.clone(), Handle::current());
        let link = Self { client, runtime, failure: Arc::default() };
        let work = move || {
            work(&link).map_err(|error| link.failure.lock().take().map_or(error, Into::into))
        };
        tokio::task::spawn_blocking(work).await?
    }

    pub fn wait<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// The rows of the span's commits in these tables, or in all if none is named.
    pub fn follow<'a>(
        &self,
        Span { after, last }: &Span,
        tables: impl Iterator<Item = &'a str>,
        take: impl FnMut(Event) -> Result<()>,
    ) -> Result<()> {
        let follow = Follow::new().volume(after.volume.as_str(), Some(after.lsn));
        self.wait(crate::rows::read(&self.client, tables.fold(follow, Follow::table), *last, take))
    }

    /// The number that each change of the schema raises.
    pub fn schema_version(&self, state: &Place) -> Result<u32> {
        let first = self.client.read(state.volume.as_str(), At::Lsn(state.lsn), &[0]);
        Ok(header::number(&self.wait(first)?.1[0], header::SCHEMA_COOKIE))
    }
}

/// One state, open for reading.
pub struct State {
    pub place: Place,
    pub db: Connection,
    pub schema: Schema,
    base: Arc<Base>,
}

impl State {
    pub fn open(link: &Link, place: &Place) -> Result<Self> {
        Self::over(Base::new(link, place)?, place)
    }

    /// Another state. If it is of the same volume, it starts with the pages that both have.
    pub fn move_to(&self, place: &Place) -> Result<Self> {
        let link = &self.base.link;
        let base = Base::new(link, place)?;
        if place.volume == self.place.volume {
            let diff = link.client.diff(place.volume.as_str(), self.place.lsn, place.lsn);
            let (changed, mut pages) =
                (link.wait(diff)?.pages, self.base.cache.lock().pages.clone());
            pages.retain(|page, _| *page < base.snapshot.page_count());
            let stale = Vec::from_iter(changed.iter().filter(|page| pages.contains_key(page)));
            let fresh = link.wait(base.snapshot.read_many(&stale))?;
            pages.extend(stale.into_iter().zip(fresh));
            base.cache.lock().pages = pages;
        }
        Self::over(base, place)
    }

    fn over(base: Base, place: &Place) -> Result<Self> {
        let base = Arc::new(base);
        let db = Sketch::over(&base)?.db;
        // One read lock for all queries.
        db.execute_batch("BEGIN")?;
        Ok(Self { place: place.clone(), schema: Schema::read(&db)?, db, base })
    }

    pub fn head(&self) -> &Head {
        self.base.snapshot.head()
    }

    pub fn sketch(&self) -> Result<Sketch> {
        Sketch::over(&self.base)
    }
}

/// A state with writes that nobody else sees.
pub struct Sketch {
    pub db: Connection,
    disk: Arc<Disk>,
}

impl Sketch {
    fn over(base: &Arc<Base>) -> Result<Self> {
        let disk = Arc::new(Disk { base: base.clone(), draft: Mutex::default() });
        let db = open_pages(disk.clone(), "MEMORY")?;
        db.set_prepared_statement_cache_capacity(256);
        db.execute_batch("PRAGMA temp_store = MEMORY; PRAGMA cell_size_check = ON")?;
        Ok(Self { db, disk })
    }

    pub fn page_count(&self) -> u32 {
        self.disk.page_count()
    }

    /// The bytes that differ from the state's.
    pub fn writes(&self) -> Result<Vec<Write>> {
        let (draft, mut writes) = (self.disk.draft.lock(), Vec::new());
        for page in draft.pages() {
            let new = draft.get(page).expect("the draft lists it");
            writes.extend(fencepost_client::changed_bytes(page, &self.disk.base.page(page)?, new));
        }
        Ok(writes)
    }

    /// The rows that a feed would show if these writes were committed.
    pub fn rows(&self, writes: &[Write]) -> Result<Vec<Row>> {
        let (before, changes) = (self.disk.base.snapshot.head(), Changes::of(writes.to_vec())?);
        let commit = Commit {
            head: before.next(changes.content(), self.page_count(), false, before.time),
            page_count_before: before.page_count,
            id: CommitId::stand_in(0),
            digest: 0,
            attributes: Default::default(),
            changes,
        };
        let (mut reader, mut rows) = (Reader::new(Tables::default()), Vec::new());
        block_on(reader.rows(&*self.disk, &commit).try_for_each(|(part, _)| {
            rows.extend(part.rows);
            ready(Ok(()))
        }))
        .map_err(|error| anyhow!("the undo cannot be checked: {error}"))?;
        Ok(rows)
    }
}

/// A durable state, and those of its pages that have been fetched.
struct Base {
    link: Link,
    snapshot: Snapshot,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    pages: HashMap<PageNo, Page>,
    misses: u32,
}

impl Base {
    fn new(link: &Link, place: &Place) -> Result<Self> {
        let snapshot =
            link.wait(link.client.snapshot(place.volume.as_str(), At::Lsn(place.lsn)))?;
        Ok(Self { link: link.clone(), snapshot, cache: Mutex::default() })
    }

    fn page(&self, page: PageNo) -> io::Result<Page> {
        let (mut cache, end) = (self.cache.lock(), self.snapshot.page_count());
        if page < end && !cache.pages.contains_key(&page) {
            if cache.pages.len() >= CACHED_PAGES_MAX {
                cache.pages.clear();
            }
            cache.misses += 1;
            let count = cache.misses.next_power_of_two();
            let count = count.clamp(FETCHED_PAGES_LEAST, FETCHED_PAGES_MAX);
            let first = page / count * count;
            let around = first..end.min(first + count);
            let lacking = Vec::from_iter(around.filter(|it| !cache.pages.contains_key(it)));
            let fetched = self.link.wait(self.snapshot.read_many(&lacking)).map_err(|error| {
                io::Error::other(self.link.failure.lock().insert(error).to_string())
            })?;
            cache.pages.extend(lacking.into_iter().zip(fetched));
        }
        Ok(cache.pages.get(&page).cloned().unwrap_or_else(zero_page))
    }
}

struct Disk {
    base: Arc<Base>,
    draft: Mutex<Draft>,
}

impl Disk {
    fn page(&self, page: PageNo) -> io::Result<Page> {
        let written = self.draft.lock().get(page).cloned();
        written.map_or_else(|| self.base.page(page), Ok)
    }
}

impl Pages for Disk {
    fn read_at(&self, page: PageNo, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        let data = self.page(page)?;
        let data = if page == 0 { header::translate(&data, 0) } else { data };
        buffer.copy_from_slice(&data[offset..][..buffer.len()]);
        Ok(())
    }

    fn write(&self, page: PageNo, data: &[u8]) -> io::Result<()> {
        self.draft.lock().write(page, Page::copy_from_slice(data));
        Ok(())
    }

    fn page_count(&self) -> u32 {
        self.draft.lock().page_count(self.base.snapshot.page_count())
    }

    fn truncate(&self, page_count: u32) -> io::Result<()> {
        self.draft.lock().truncate(page_count);
        Ok(())
    }
}

#[async_trait::async_trait]
impl Source for Disk {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> fencepost_core::Result<Vec<Page>> {
        let is_old = lsn == self.base.snapshot.lsn();
        let read = |&page: &PageNo| if is_old { self.base.page(page) } else { self.page(page) };
        let all = io::Result::from_iter(pages.iter().map(read));
        all.map_err(|error| fencepost_core::Error::Unavailable(error.to_string()))
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}
