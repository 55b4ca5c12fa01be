//! The database file that a connection sees: a state of its volume, with a draft on top.
//!
//! SQLite keeps changed pages and its journal in memory, and writes here only to commit. So the
//! draft always holds whole transactions. It is written only in a turn, whose state lasts for the
//! rest of the request.

use std::{cell::Cell, ffi::c_int, pin::pin};

use fencepost_bucket::envelope::check_page_count;
use fencepost_core::{Error, Head, PAGE_BYTES, Page, PageNo, Writes};
use fencepost_dbfile::file::{File, Reporting};
use fencepost_dbfile::header::{self, Format, SCHEMA_COOKIE};
use fencepost_dbfile::records::{self, Outline};
use fencepost_dbfile::{Catalog, Draft, Schema};
use futures::FutureExt;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};
use tokio::{runtime::Handle, task::unconstrained};

use crate::Failure;
use crate::limits::{CHANGED_PAGES_MAX, cache_bytes_max, connection_bytes_max};
use crate::mixing::Counts;
use crate::read_ahead::ReadAhead;
use crate::reports;
use crate::runner::waiting;
use crate::source::{Remote, Source, are_same};
use crate::sqlite::{memory, memory::Charge, out_of_memory};
use crate::unsaved::Reads;

const PAGE: u64 = PAGE_BYTES as u64;
/// Pages in one read from the node. Many more would count as a scan, and wait their turn.
const READ_PAGES: usize = 128;
/// A volume is busy while a turn comes with this many commits that are not saved yet.
const BUSY_COMMITS: usize = 3;
/// After another writer has had a busy volume, so many commits have no shifts. A client's cache drops
/// each page with a shift, and that writer would fetch it again while all others wait.
const PLAIN_COMMITS: u32 = 1024;

pub struct Disk {
    pub remote: Remote,
    /// Reads give up then.
    pub deadline: Instant,
    /// Whether a read in a turn fails as [cold](Failure::cold), rather than wait for the bucket.
    pub gives_way: bool,
    /// `None` while the connection has no transaction and runs no request.
    pub source: Option<Source>,
    pub reads: Reads,
    /// The state that SQLite last saw or made.
    shown: Head,
    /// Its first page, as stored.
    first: Option<Page>,
    /// What SQLite has parsed its schema from, if that is known.
    schema: Option<(Schema, Charge)>,
    /// That of the shown state.
    pub catalog: Catalog,
    /// Whether the running statement drops a table or an index.
    pub is_dropping: bool,
    /// `None` until it has shown a state.
    format: Option<Format>,
    /// Whether SQLite's own cache may hold pages of another state.
    is_stale: bool,
    draft: Draft,
    /// How many of SQLite's commits the draft holds.
    commits: u32,
    /// Whether the state came with many unsaved commits. Such a volume is worth more memory.
    pub is_busy: bool,
    /// What is left of [`PLAIN_COMMITS`].
    plain_commits: u32,
    /// Pages that it has written since it became busy. The node would have to apply every unsaved
    /// commit to make them again. In a past state or a report, those that it has last read ahead.
    known: FxHashMap<PageNo, Page>,
    known_charge: Charge,
    read_ahead: ReadAhead,
    /// How often it has had to wait for the node.
    pub waits: Cell<u32>,
    /// Why a call from SQLite failed.
    pub failure: Option<Failure>,
}

/// How much of what SQLite has learnt from one state holds in the next.
#[derive(PartialEq, Eq)]
pub enum Holds {
    Schema,
    Format,
    /// The connection is of no more use.
    Nothing,
}

/// What a request's transactions have changed.
pub struct Changed {
    pub writes: Writes,
    pub page_count: u32,
}

impl Disk {
    pub fn new(remote: Remote) -> Self {
        Self {
            remote,
            deadline: Instant::now(),
            gives_way: false,
            source: None,
            reads: Reads::default(),
            shown: Default::default(),
            first: None,
            schema: None,
            catalog: Catalog::default(),
            is_dropping: false,
            format: None,
            is_stale: false,
            draft: Draft::default(),
            commits: 0,
            is_busy: false,
            plain_commits: 0,
            known: FxHashMap::default(),
            known_charge: Charge::default(),
            read_ahead: ReadAhead::default(),
            waits: Cell::new(0),
            failure: None,
        }
    }

    /// Makes a call to the node, and waits for it unless the run is brief.
    pub fn wait<T>(
        &self,
        call: impl AsyncFnOnce(&Remote) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        // A task that has used up its share of the thread would find nothing ready.
        let mut call = pin!(unconstrained(call(&self.remote)));
        if let Some(outcome) = call.as_mut().now_or_never() {
            return Ok(outcome?);
        }
        self.waits.set(self.waits.get().saturating_add(1));
        if !waiting::step_aside() {
            return Err(Failure::must_wait());
        }
        let late = "the volume's pages or its turn did not come in time; nothing was saved, so try \
                    again";
        let outcome = memory::wait(|| Handle::current().block_on(timeout_at(self.deadline, call)));
        Ok(outcome.ok_or_else(Failure::long)?.map_err(|_| Error::Unavailable(late.into()))??)
    }

    fn is_in_turn(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.turn.is_some())
    }

    pub fn shown(&self) -> Head {
        self.shown
    }

    pub fn shows(&self, source: &Source) -> bool {
        are_same(&self.shown, &source.head)
    }

    /// Moves to a state. SQLite may hold a lock only if the disk [`shows`](Self::shows) it already.
    pub fn show(&mut self, source: Source) -> Result<Holds, Failure> {
        let is_same = self.shows(&source) && self.format.is_some();
        self.is_busy = source.turn.as_ref().is_some_and(|turn| turn.unsaved.len() >= BUSY_COMMITS);
        (self.shown, self.source) = (source.head, Some(source));
        if is_same {
            return Ok(Holds::Schema);
        }
        if self.is_busy && self.format.is_some() {
            self.plain_commits = PLAIN_COMMITS;
        }
        (self.is_stale, self.read_ahead) = (true, ReadAhead::default());
        self.forget();
        self.first = self.fetch(0)?;
        self.first.as_deref().map_or(Ok(()), check_header)?;
        let format = self.first.as_deref().map(Format::of).unwrap_or_default();
        if *self.format.get_or_insert(format) != format {
            return Ok(Holds::Nothing);
        }
        let (last, next) = (self.schema.take(), self.read_schema()?);
        let survives = last.is_some_and(|(last, _)| last.survives(&next.0));
        if !survives {
            self.catalog = catalog_of(&next.0)?;
        }
        self.schema = Some(next);
        Ok(if survives { Holds::Schema } else { Holds::Format })
    }

    fn read_schema(&mut self) -> Result<(Schema, Charge), Failure> {
        let (mut charge, mut bytes) = (Charge::default(), 0);
        let schema = Schema::read(|page| {
            bytes += PAGE_BYTES;
            let fits = charge.add(PAGE_BYTES) && bytes <= connection_bytes_max();
            if fits { self.page(page) } else { Err(out_of_memory()) }
        })?;
        Ok((schema, charge))
    }

    /// No schema then survives the next move.
    pub fn distrust_schema(&mut self) {
        self.schema = None;
    }

    /// Whether the draft holds no more than SQLite writes to any empty file that it locks or vacuums.
    pub fn is_draft_blank(&self) -> bool {
        let is_blank = self.draft.get(0).is_some_and(|first| header::holds_nothing(first));
        self.draft.is_empty() || (is_blank && self.draft.page_count(0) == 1)
    }

    /// Those of the last transaction that was committed.
    pub fn counts(&self) -> Counts {
        self.draft.get(0).or(self.first.as_ref()).map(|first| Counts::of(first)).unwrap_or_default()
    }

    /// How many of SQLite's commits the draft holds.
    pub fn commits(&self) -> u32 {
        self.commits
    }

    fn take_draft(&mut self) -> Draft {
        self.commits = 0;
        std::mem::take(&mut self.draft)
    }

    /// Says whether there was one. SQLite must then look afresh, and may hold no lock.
    pub fn drop_draft(&mut self) -> bool {
        let had_one = !self.take_draft().is_empty();
        self.is_stale |= had_one;
        had_one
    }

    /// Takes the draft. The caller must then say what state it [`made`](Self::made).
    pub fn take_changes(&mut self) -> Result<Option<Changed>, Failure> {
        let Some(first) = self.draft.get(0).cloned() else { return Ok(None) };
        let cookie = |first: &Page| header::number(first, SCHEMA_COOKIE);
        if self.first.as_ref().map(cookie) != Some(cookie(&first)) {
            self.schema = None;
            self.check_records(&first)?;
        }
        let draft = self.take_draft();
        let is_unknown =
            |page: &PageNo| *page < self.shown.page_count && !self.known.contains_key(page);
        let mut fetched = FxHashMap::default();
        for pages in Vec::from_iter(draft.pages().filter(is_unknown)).chunks(READ_PAGES) {
            fetched.extend(pages.iter().copied().zip(self.fetch_all(pages)?));
        }
        self.first = Some(first);
        let page_count = draft.page_count(self.shown.page_count);
        let kept = draft.pages().filter(|_| self.is_busy);
        let kept = Vec::from_iter(kept.filter_map(|page| Some((page, draft.get(page)?.clone()))));
        let old = |page| fetched.get(&page).or(self.known.get(&page)).cloned();
        let to_shift = |page| old(page).filter(|_| self.plain_commits == 0);
        let writes = Writes::shifted(&draft.into_writes(old), to_shift)?;
        self.plain_commits = self.plain_commits.saturating_sub(1);
        if !self.learn(kept) || !self.is_busy || page_count < self.shown.page_count {
            self.forget();
        }
        Ok(Some(Changed { writes, page_count }))
    }

    /// Refuses a draft with a new schema if another SQLite would read its rows differently.
    fn check_records(&mut self, first: &[u8]) -> Result<(), Failure> {
        let after = catalog_of(&self.read_schema()?.0)?;
        let (before, usable) = (std::mem::take(&mut self.catalog), header::usable_bytes(first));
        let flaw = records::flaw(&before, &after, |page| {
            self.page(page).map(|data| Outline::of(page, data?, usable?))
        });
        if matches!(flaw, Ok(None)) {
            crate::exclusion::report(&self.remote.volume, &before, &after);
        }
        self.catalog = if matches!(flaw, Ok(None)) { after } else { before };
        flaw?
            .map_or(Ok(()), |flaw| Err(Error::Invalid(format!("{flaw}; nothing was saved")).into()))
    }

    /// Every use of an index starts at its root.
    fn check_index(&mut self, page: PageNo) -> Result<(), Failure> {
        let index = self.catalog.of_programs().find(|index| index.root == page);
        let Some(index) = index.filter(|_| self.draft.get(page).is_none()) else { return Ok(()) };
        if self.is_dropping {
            // It may yet roll back, and the page must then not be found in SQLite's cache.
            self.is_stale = true;
            return Ok(());
        }
        Err(Error::Invalid(format!("{index}; drop it, or say NOT INDEXED after the table")).into())
    }

    /// Says whether there is room for them.
    fn learn(&mut self, pages: Vec<(PageNo, Page)>) -> bool {
        let before = self.known.len();
        self.known.extend(pages);
        let has_room = self.known_charge.add((self.known.len() - before) * PAGE_BYTES);
        has_room && self.known.len() * PAGE_BYTES <= cache_bytes_max()
    }

    fn forget(&mut self) {
        (self.known, self.known_charge) = Default::default();
    }

    /// Names the state that SQLite has made. If its commit is lost, no turn will bring that name.
    pub fn made(&mut self, head: Head) {
        self.shown = head;
    }

    /// From now on the file is empty, and no read waits for the node.
    pub fn close(&mut self) {
        (self.shown, self.first) = Default::default();
        self.forget();
    }

    fn page(&mut self, page: PageNo) -> Result<Option<Page>, Failure> {
        match self.draft.get(page) {
            Some(content) => Ok(Some(content.clone())),
            None if page == 0 => Ok(self.first.as_ref().map(|first| header::translate(first, 0))),
            None => self.fetch(page),
        }
    }

    fn fetch(&mut self, page: PageNo) -> Result<Option<Page>, Failure> {
        if page >= self.shown.page_count || self.known.contains_key(&page) {
            return Ok(self.known.get(&page).cloned());
        }
        let reads_ahead = self.remote.past.is_some() || reports::is_here();
        let around = reads_ahead.then(|| self.read_ahead.around(page, self.shown.page_count));
        let around = around.flatten();
        let Some(around) = around else { return Ok(self.fetch_all(&[page])?.pop()) };
        let contents = self.fetch_all(&Vec::from_iter(around.clone()))?;
        let wanted = contents[(page - around.start) as usize].clone();
        // A report often scans several trees side by side.
        let bytes = (self.known.len() + contents.len()) * PAGE_BYTES;
        if !reports::is_here() || bytes > cache_bytes_max() {
            self.forget();
        }
        if !self.learn(around.zip(contents).collect()) {
            self.forget();
        }
        Ok(Some(wanted))
    }

    fn fetch_all(&self, pages: &[PageNo]) -> Result<Vec<Page>, Failure> {
        let source = self.source.as_ref().expect("a session fixes a state before each statement");
        if let Some(found) = source.turn.as_ref().and_then(|it| it.transaction.read_now(pages)) {
            return Ok(found);
        }
        if let Some(found) = reports::read(source.head, pages) {
            return found;
        }
        let Remote { service, volume, .. } = &self.remote;
        if source.turn.is_none()
            && let Some(found) = service.read_now(volume, source.head, pages)
        {
            return Ok(found);
        }
        match source.turn.as_ref().filter(|_| self.gives_way) {
            Some(turn) => {
                let found = self.wait(async |_| turn.transaction.read_cached(pages).await)?;
                found.ok_or_else(Failure::cold)
            }
            None => self.wait(async |remote| remote.read(source, pages).await),
        }
    }
}

fn check_header(first: &[u8]) -> Result<(), Failure> {
    let message = match header::usable_bytes(first) {
        _ if !header::is_sqlite(first) => {
            "the volume is not an SQLite database: its first page has no SQLite header".into()
        }
        None => header::other_page_size(),
        Some(_) => return Ok(()),
    };
    Err(Failure::new("SQLITE_NOTADB", Error::Invalid, message))
}

impl File for Disk {
    type Error = Failure;

    /// SQLite reads a whole page, or a part of the header.
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        let span = offset as usize..offset as usize + buffer.len();
        if span == header::VERSION && std::mem::take(&mut self.is_stale) {
            buffer.fill(header::VERSION_UNSEEN);
            return Ok(buffer.len());
        }
        self.reads.add(page_number(offset));
        self.check_index(page_number(offset))?;
        let page = self.page(page_number(offset))?.unwrap_or_default();
        let rest = page.get((offset % PAGE) as usize..).unwrap_or_default();
        let length = rest.len().min(buffer.len());
        buffer[..length].copy_from_slice(&rest[..length]);
        Ok(length)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Failure> {
        let page = page_number(offset);
        if !offset.is_multiple_of(PAGE) || data.len() != PAGE_BYTES {
            return Err(Error::Invalid(header::other_page_size()).into());
        }
        if !self.is_in_turn() {
            let message = "a statement wrote that SQLite had called read-only; nothing was saved, \
                           so run it after BEGIN IMMEDIATE";
            return Err(Failure::new("SQLITE_READONLY", Error::Invalid, message));
        }
        check_page_count(page.saturating_add(1))
            .map_err(|it| Failure::too_large(it.to_string()))?;
        if page == 0 {
            // A rollback leaves the counter as it was. In an empty file, SQLite counts on from the last
            // file that the connection saw.
            let counter = |first: &[u8]| header::number(first, header::CHANGE_COUNTER);
            let last = self.draft.get(0).or(self.first.as_ref());
            self.commits += u32::from(last.is_none_or(|last| counter(last) != counter(data)));
        }
        self.draft.write(page, Page::copy_from_slice(data));
        if self.draft.pages().len() > CHANGED_PAGES_MAX {
            let mib = (CHANGED_PAGES_MAX * PAGE_BYTES) >> 20;
            return Err(Failure::too_large(format!("a request changes at most {mib} MiB")));
        }
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> Result<(), Failure> {
        self.draft.truncate(page_number(size.next_multiple_of(PAGE)));
        Ok(())
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(u64::from(self.draft.page_count(self.shown.page_count)) * PAGE)
    }
}

impl Reporting for Disk {
    fn fail(&mut self, failure: Failure) -> c_int {
        self.failure.get_or_insert(failure);
        libsqlite3_sys::SQLITE_IOERR
    }
}

fn page_number(offset: u64) -> PageNo {
    (offset / PAGE).try_into().unwrap_or(PageNo::MAX)
}

fn catalog_of(schema: &Schema) -> Result<Catalog, Failure> {
    let (mut charge, bytes) = (Charge::default(), Catalog::working_bytes(schema));
    let fits = bytes <= connection_bytes_max() && charge.add(bytes);
    fits.then(|| Catalog::of(schema)).ok_or_else(out_of_memory)
}
