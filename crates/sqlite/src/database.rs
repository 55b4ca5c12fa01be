//! One connection's view of a volume, from SQLite's first lock to its unlock.

use std::time::Duration;

use fencepost_client::{
    At, Lsn, PAGE_BYTES, Page, PageNo,
    limits::{NOTE_BYTES_MAX, PAGES_MAX},
};
use fencepost_dbfile::{Draft, Schema, file::File, header};
use libsqlite3_sys as sys;

use crate::{
    fault::{Fault, Result},
    ffi::Connection,
    lens::{self, Lens},
    options::Options,
    patience::Patience,
    pragma,
    process::{Bound, Claim, two_databases},
    read_ahead::ReadAhead,
    remote::Remote,
    state::{Durable, State},
    statement::Kind,
    turn::Turn,
};

const PAGE: u64 = PAGE_BYTES as u64;
/// The turn taken in case a transaction goes on to write. It is short because that is a guess.
const SPARE_TURN: Duration = Duration::from_secs(1);
/// SQLite prepares a statement again 25 times or more, and a rerun that meets a new schema uses up
/// two of those. Stopping short makes the last error the true one.
const RERUNS_MAX: u32 = 10;

enum Phase {
    Unlocked,
    /// At the durable state.
    Reading,
    Turn(Box<Turn>),
    /// The transaction has failed, and so does all but its rollback, until SQLite unlocks.
    Failed(Fault),
}

pub struct Database {
    pub connection: Connection,
    remote: Remote,
    durable: Durable,
    ahead: ReadAhead,
    read_only: bool,
    phase: Phase,
    /// Held while SQLite has its write lock.
    claim: Option<Bound<Claim>>,
    draft: Draft,
    lens: Lens,
    /// The state that SQLite was last shown.
    shown: State,
    /// Whether SQLite's own cache may hold pages of any other state.
    sqlite_is_stale: bool,
    /// SQLite has no cache before its first lock, and does not check it then.
    has_locked: bool,
    /// Whether SQLite found a database when it last looked, or has made one since.
    sqlite_has_pages: bool,
    /// Whether this lock has changed that. SQLite notes before it locks whether the database is
    /// empty, and if so a `ROLLBACK TO` of the outermost savepoint empties it.
    sqlite_is_mistaken: bool,
    /// Whether the last transaction read, and then found that it was too late to write.
    lost_race: bool,
    turn_is_spare: bool,
    reruns: u32,
    note: Note,
    /// A failure that SQLite gave no chance to report.
    untold: Option<Fault>,
    pub last_error: Option<String>,
}

#[derive(Default)]
struct Note {
    text: String,
    /// Whether it was set after BEGIN, and so ends with that transaction.
    inside: bool,
}

impl Database {
    pub fn open(options: Options, read_only: bool, create: bool) -> Result<Self> {
        let (at, ahead) = (options.at, ReadAhead::new(options.page_cache));
        let read_only = read_only || at != At::Head;
        let mut remote = Remote::new(options)?;
        let durable = remote.state(&[0])?;
        let head = durable.state.head;
        if head.page_count == 0 && at != At::Lsn(head.lsn) && (read_only || !create) {
            return Err(Fault::refused("there is no such volume, or it is empty"));
        }
        Ok(Self {
            connection: Connection::default(),
            remote,
            durable,
            ahead,
            read_only,
            phase: Phase::Unlocked,
            claim: None,
            draft: Draft::default(),
            lens: Lens::default(),
            shown: State::default(),
            sqlite_is_stale: false,
            has_locked: false,
            sqlite_has_pages: false,
            sqlite_is_mistaken: false,
            lost_race: false,
            turn_is_spare: false,
            reruns: 0,
            note: Note::default(),
            untold: None,
            last_error: None,
        })
    }

    pub fn name(&self) -> &str {
        self.remote.options.volume.as_str()
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    /// The last durable LSN that this connection read or committed.
    pub fn lsn(&self) -> Lsn {
        self.durable.state.head.lsn
    }

    pub fn head(&mut self) -> Result<Lsn> {
        self.remote.follow_fork()?;
        Ok(self.remote.head(At::Head)?.lsn)
    }

    pub fn set_note(&mut self, text: String) -> Result<()> {
        if text.len() > NOTE_BYTES_MAX {
            return Err(Fault::refused(format!("a note is at most {NOTE_BYTES_MAX} bytes")));
        }
        self.note = Note { text, inside: self.connection.is_in_transaction() };
        Ok(())
    }

    /// Fixes the state that SQLite sees until it unlocks.
    ///
    /// SQLite reads the first page before it asks to write, and cannot move to another state in
    /// between. So a statement that is going to write takes its turn here.
    pub fn lock_to_read(&mut self) -> Result<()> {
        self.remote.follow_fork()?;
        self.end_note();
        self.untold.take().map_or(Ok(()), Err)?;
        if self.connection.is_shared {
            return Err(pragma::shared_cache());
        }
        self.connection.list_databases();
        if self.remote.options.at == At::Head && self.connection.never_unlocks() {
            return Err(pragma::exclusive_locking());
        }
        self.phase = self.begin()?;
        self.show().inspect_err(|_| self.phase = Phase::Unlocked)
    }

    /// SQLite keeps its cache only for the very state that it last saw, and its schema for as long
    /// as [`Schema::survives`].
    fn show(&mut self) -> Result<()> {
        let state = self.state().clone();
        if !state.is(&self.shown.head) || !self.has_locked {
            let schema = Schema::read(|page| self.stored_page(page))?;
            self.lens.observe(&state, schema);
            self.sqlite_is_stale = std::mem::replace(&mut self.has_locked, true);
            self.shown = state;
        }
        self.sqlite_is_stale |= self.lens.pass_old_cookies(&self.shown);
        let has_pages = self.shown.first.as_deref().is_some_and(header::is_sqlite);
        self.sqlite_is_mistaken = has_pages != self.sqlite_has_pages;
        self.sqlite_has_pages = has_pages;
        Ok(())
    }

    /// The pages that every transaction reads: the first, and the rest of the schema.
    fn first_pages(&self) -> Vec<PageNo> {
        [0].into_iter().chain(self.lens.schema_pages().filter(|page| *page > 0)).collect()
    }

    fn take_turn(&mut self, length: Duration) -> Result<Turn> {
        let wanted = self.first_pages();
        Turn::take(&mut self.remote, &wanted, length, &Patience::new(&self.connection))
    }

    fn begin(&mut self) -> Result<Phase> {
        if self.remote.options.at != At::Head {
            return Ok(Phase::Reading);
        }
        let lost_race = std::mem::take(&mut self.lost_race);
        let is_rerun = self.reruns > 0 && self.connection.can_rerun();
        let writes = !self.read_only && (is_rerun || self.connection.is_writing());
        if (writes || lost_race)
            && !self.remote.process().thread_writes(&self.remote.options.volume)
        {
            let length = if writes { self.remote.options.turn } else { SPARE_TURN };
            match self.take_turn(length) {
                Ok(turn) => return self.enter(turn, !writes),
                // A token for reading is enough if the statement writes to another database.
                Err(fault) if fault.code == sys::SQLITE_PERM => {}
                // A reader does without its spare turn.
                Err(fault) if fault.code == sys::SQLITE_BUSY && !writes => {}
                Err(fault) => return Err(fault),
            }
        }
        self.read_head()
    }

    fn read_head(&mut self) -> Result<Phase> {
        self.durable = self.remote.state(&self.first_pages())?;
        Ok(Phase::Reading)
    }

    /// A spare turn waits for its tip to be durable, since a reader has no COMMIT that could fail.
    fn enter(&mut self, mut turn: Turn, spare: bool) -> Result<Phase> {
        if turn.is_provisional && spare {
            if !turn.state.is(&self.remote.head_from(turn.state.head.lsn)?) {
                return self.read_head();
            }
            turn.is_provisional = false;
        }
        if !turn.is_provisional {
            self.durable = Durable::new(turn.state.clone(), None);
        }
        self.turn_is_spare = spare;
        Ok(Phase::Turn(turn.into()))
    }

    pub fn lock_to_write(&mut self) -> Result<()> {
        if self.claim.is_some() {
            return Ok(());
        }
        if std::mem::take(&mut self.sqlite_is_mistaken) && self.connection.is_in_transaction() {
            return Err(Fault::again());
        }
        self.connection.allow_unlocking();
        let claim =
            self.remote.process().claim(self.connection.id(), &self.remote.options.volume)?;
        match &self.phase {
            Phase::Failed(fault) => return Err(fault.clone()),
            Phase::Turn(_) => {}
            Phase::Unlocked | Phase::Reading => {
                let turn = self.take_turn(self.remote.options.turn)?;
                if !turn.state.is(&self.durable.state.head) {
                    self.lost_race = true;
                    return Err(Fault::lost(
                        "another commit came between this transaction's reads and its first write, \
                         which BEGIN IMMEDIATE prevents",
                    ));
                }
                self.phase = Phase::Turn(turn.into());
            }
        }
        self.claim = Some(claim);
        if self.connection.follows_a_file() {
            self.connection.forbid_spilling();
        }
        Ok(())
    }

    /// SQLite is about to write pages, at COMMIT or to spill its cache.
    ///
    /// At COMMIT it asks this of every database before it commits any, so this is the last chance to
    /// stop a file that comes before the volume. It asks only once, so such a volume must not spill.
    pub fn lock_to_commit(&mut self) -> Result<()> {
        self.lock_to_write()?;
        let connection = &self.connection;
        if connection.writes_another_file() {
            return Err(self.fail(two_databases()));
        }
        let spills = connection.is_in_transaction() && !connection.is_running(Kind::Vacuum);
        if spills && connection.follows_a_file() {
            let message = "a volume that is attached to a writable file is written only at COMMIT";
            return Err(Fault::new(sys::SQLITE_BUSY, message));
        }
        Ok(())
    }

    /// SQLite has written all pages of a commit, or has undone them for a rollback.
    pub fn sync(&mut self, with_others: bool) -> Result<()> {
        let Some(shown) = self.draft.get(0).filter(|first| lens::is_commit(first, &self.shown))
        else {
            return Ok(());
        };
        let (shown, is_new) = (shown.clone(), self.shown.first.is_none());
        self.sqlite_has_pages = true;
        if is_new && lens::is_blank(&shown) {
            // SQLite makes a first page at any write lock, and that alone is to make no volume.
            self.sqlite_is_stale = true;
            return Ok(());
        }
        let schema = Schema::read(|page| self.page(page)).map_err(|fault| self.fail(fault))?;
        let mut draft = std::mem::take(&mut self.draft);
        self.end_turn(|this, turn| {
            if with_others || this.connection.writes_another_file() {
                return Err(two_databases());
            }
            // The cookie is not shifted in a first page that SQLite has made itself.
            let lens = if is_new { &Lens::default() } else { &this.lens };
            let stored = lens.store(&shown)?;
            this.sqlite_is_stale |= lens.show(&stored) != shown;
            // SQLite cuts the file only after it has committed.
            draft.truncate(header::page_count(&stored));
            draft.write(0, stored);
            turn.commit(&this.remote, draft, &this.note.text)
        })?;
        if is_new {
            self.lens.start_again();
        }
        self.lens.accept(&self.shown, schema);
        self.note = Note::default();
        Ok(())
    }

    /// SQLite is about to report a COMMIT as done, which may have written nothing.
    pub fn finish_commit(&mut self) -> Result<()> {
        self.connection.allow_unlocking();
        if !matches!(self.phase, Phase::Reading) {
            self.confirm()?;
        }
        if std::mem::take(&mut self.reruns) > 0 {
            self.last_error = None;
        }
        Ok(())
    }

    /// Leaves SQLite its read lock, which it keeps while another statement is running.
    pub fn unlock_writing(&mut self) {
        if self.claim.take().is_some() && matches!(self.phase, Phase::Turn(_)) {
            // SQLite ignores what a rollback returns.
            if let Err(fault) = self.confirm() {
                let message = format!(
                    "what the last transaction read before it failed or rolled back could not be \
                     confirmed, so do not rely on it: {}",
                    fault.message
                );
                self.untold = Some(Fault::new(sys::SQLITE_IOERR_UNLOCK, message));
            }
        }
        self.draft = Draft::default();
    }

    pub fn unlock(&mut self) {
        self.unlock_writing();
        self.phase = Phase::Unlocked;
        self.durable.end_read_ahead();
        self.end_note();
    }

    /// Whether SQLite should run the statement again, and not report `fault`.
    pub fn should_rerun(&mut self, fault: &Fault) -> bool {
        let rerun = fault.is_lost() && self.reruns < RERUNS_MAX && self.connection.can_rerun();
        self.reruns = if rerun { self.reruns + 1 } else { 0 };
        rerun
    }

    fn confirm(&mut self) -> Result<()> {
        self.end_turn(|this, turn| turn.confirm(&mut this.remote))
    }

    fn end_turn(&mut self, end: impl FnOnce(&mut Self, Turn) -> Result<Durable>) -> Result<()> {
        let result = match std::mem::replace(&mut self.phase, Phase::Reading) {
            Phase::Turn(turn) => end(self, *turn),
            Phase::Failed(fault) => Err(fault),
            Phase::Unlocked | Phase::Reading => Err(pragma::exclusive_locking()),
        };
        self.durable = result.map_err(|fault| self.fail(fault))?;
        self.shown = self.durable.state.clone();
        Ok(())
    }

    /// The draft goes too: SQLite syncs after a rollback, even one that found nothing to undo.
    fn fail(&mut self, fault: Fault) -> Fault {
        self.draft = Draft::default();
        self.sqlite_is_stale = true;
        self.phase = Phase::Failed(fault.clone());
        fault
    }

    fn end_note(&mut self) {
        if self.note.inside && !self.connection.is_in_transaction() {
            self.note = Note::default();
        }
    }

    fn state(&self) -> &State {
        match &self.phase {
            Phase::Turn(turn) => &turn.state,
            _ => &self.durable.state,
        }
    }

    /// A page as SQLite sees it.
    fn page(&mut self, page: PageNo) -> Result<Option<Page>> {
        if let Some(data) = self.draft.get(page) {
            return Ok(Some(data.clone()));
        }
        let in_turn = matches!(self.phase, Phase::Turn(_)) && !self.turn_is_spare;
        if page > 0 && in_turn && self.claim.is_none() {
            // The statement that took the turn writes to another database, and only reads this one.
            self.confirm()?;
        }
        let data = self.stored_page(page)?;
        Ok(if page == 0 { data.map(|first| self.lens.show(&first)) } else { data })
    }

    fn stored_page(&mut self, page: PageNo) -> Result<Option<Page>> {
        let page_count = self.state().head.page_count;
        let data = match &mut self.phase {
            Phase::Failed(fault) => return Err(fault.clone()),
            // SQLite peeks at the page size when it opens a file, and does without.
            Phase::Unlocked => return Ok(None),
            _ if page >= page_count => return Ok(None),
            _ if page == 0 => return Ok(self.state().first.clone()),
            Phase::Reading => self.durable.read(&mut self.remote, &mut self.ahead, page)?,
            Phase::Turn(turn) => match turn.read(&mut self.ahead, page) {
                Ok(data) => data,
                // A reader needs no turn, and any node has a durable state.
                Err(_) if self.claim.is_none() && !turn.is_provisional => {
                    self.durable = Durable::new(turn.state.clone(), None);
                    self.phase = Phase::Reading;
                    return self.stored_page(page);
                }
                Err(fault) => return Err(self.fail(fault)),
            },
        };
        Ok(Some(data))
    }
}

impl File for Database {
    type Error = Fault;

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let span = offset as usize..offset as usize + buffer.len();
        if span == header::VERSION && std::mem::take(&mut self.sqlite_is_stale) {
            buffer.fill(header::VERSION_UNSEEN);
            return Ok(buffer.len());
        }
        let mut done = 0;
        while done < buffer.len() {
            let position = offset + done as u64;
            let page = self.page(page_number(position));
            let Some(page) = page.inspect_err(|_| self.connection.stop_check())? else { break };
            let rest = &page[(position % PAGE) as usize..];
            let length = rest.len().min(buffer.len() - done);
            buffer[done..][..length].copy_from_slice(&rest[..length]);
            done += length;
        }
        Ok(done)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let page = page_number(offset);
        if !offset.is_multiple_of(PAGE) || data.len() != PAGE_BYTES {
            return Err(self.fail(lens::other_page_size()));
        }
        if page >= PAGES_MAX {
            let message = format!("a volume has at most {PAGES_MAX} pages, which is 2 GiB");
            return Err(self.fail(Fault::new(sys::SQLITE_FULL, message)));
        }
        if matches!(self.phase, Phase::Unlocked | Phase::Reading) {
            return Err(self.fail(pragma::exclusive_locking()));
        }
        if self.draft.is_empty() && self.connection.lacks_journal() {
            return Err(self.fail(pragma::without_journal()));
        }
        self.draft.write(page, Page::copy_from_slice(data));
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        self.draft.truncate(page_number(size.next_multiple_of(PAGE)));
        Ok(())
    }

    fn size(&mut self) -> Result<u64> {
        Ok(u64::from(self.draft.page_count(self.shown.head.page_count)) * PAGE)
    }
}

fn page_number(offset: u64) -> PageNo {
    (offset / PAGE).try_into().unwrap_or(PageNo::MAX)
}
