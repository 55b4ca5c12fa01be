//! One connection's view of a volume, from SQLite's first lock to its unlock.

mod autocommit;
mod indexes;
mod leftover;
mod misses;
mod others;
mod pages;
mod rare;
mod reruns;
mod serialize;
mod unreported;

use std::time::Duration;

use fencepost_client::{At, Lsn, PageNo};
use fencepost_dbfile::{
    Draft, Schema,
    header::{self, Format, SCHEMA_COOKIE, number},
};
use libsqlite3_sys as sys;

use crate::{
    fault::{Fault, Result},
    ffi::{Connection, Leftover, Mark},
    lens::{self, Lens},
    note::Note,
    options::Options,
    patience::{OwnWait, Patience},
    pragma,
    process::{Bound, Claim, two_databases},
    read_ahead::ReadAhead,
    remote::Remote,
    state::{Durable, State},
    statement::{BEGIN_UNSAVED, Kind},
    turn::Turn,
};
use indexes::Indexes;
use reruns::Reruns;
use serialize::Serialized;
use unreported::Unreported;

/// The turn taken in case a transaction goes on to write. It is short because that is a guess.
const SPARE_TURN: Duration = Duration::from_secs(1);
/// It may only read, so it waits no longer for that turn. Each further lost race doubles this.
const SPARE_WAIT: Duration = Duration::from_millis(500);
const SPARE_WAIT_DOUBLINGS_MAX: u32 = 5;
/// How long a transaction that has seen unsaved commits waits for them before it gives up. It
/// cannot start again by itself, so this is enough for a very slow bucket.
const SAVE_WAIT_MAX: Duration = Duration::from_secs(5);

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
    /// Set while the read lock may have outlived its transaction.
    leftover: Option<Leftover>,
    own_wait: OwnWait,
    draft: Draft,
    lens: Lens,
    indexes: Indexes,
    /// The state that SQLite was last shown.
    shown: State,
    /// Whether SQLite's own cache may hold pages of any other state.
    sqlite_is_stale: bool,
    /// SQLite has no cache before its first lock, and does not check it then.
    has_locked: bool,
    /// Whether SQLite found a database when it last looked, or has made one since. Unknown while
    /// it makes one, and after that has failed.
    sqlite_has_pages: Option<bool>,
    /// Whether this lock has changed that. SQLite notes before it locks whether the database is
    /// empty, and if so a `ROLLBACK TO` of the outermost savepoint empties it.
    sqlite_is_mistaken: bool,
    /// Whether statements may be left that were prepared under cookie 0, before the schema was made.
    /// An emptied volume has that cookie again, and they would let SQLite keep its schema.
    has_early_statements: bool,
    /// The transaction that was last told of something that the schema lacks.
    miss: Option<Mark>,
    /// Whether that keeps this lock at an earlier state.
    is_held_back: bool,
    /// How many transactions in a row have read, and then found that it was too late to write.
    lost_races: u32,
    /// Whether the last one was among them.
    lost_race: bool,
    /// Whether that was a backup, which SQLite has been told to start again.
    backup_lost_race: bool,
    turn_is_spare: bool,
    /// The LSN of the connection's commit, until a statement or a backup reads again.
    committed: Option<Lsn>,
    reruns: Reruns,
    serialized: Serialized,
    pub note: Note,
    /// Whether the connection has ever prepared a statement about a savepoint.
    pub uses_savepoints: bool,
    unreported: Unreported,
    /// Whether the program may still believe in a transaction that a failure has ended.
    has_lost_transaction: bool,
    /// Set while the extension has SQLite look at the state that came with the opening.
    is_opening: bool,
    pub last_error: Option<String>,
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
            leftover: None,
            own_wait: OwnWait::default(),
            draft: Draft::default(),
            lens: Lens::default(),
            indexes: Indexes::default(),
            shown: State::default(),
            sqlite_is_stale: false,
            has_locked: false,
            sqlite_has_pages: Some(false),
            sqlite_is_mistaken: false,
            has_early_statements: false,
            miss: None,
            is_held_back: false,
            lost_races: 0,
            lost_race: false,
            backup_lost_race: false,
            turn_is_spare: false,
            committed: None,
            reruns: Reruns::default(),
            serialized: Serialized::default(),
            note: Note::default(),
            uses_savepoints: false,
            unreported: Unreported::default(),
            has_lost_transaction: false,
            is_opening: false,
            last_error: None,
        })
    }

    /// Says whether there is a database to look at. Locks then need no fresh head, until the opening ends.
    pub fn begin_opening(&mut self) -> bool {
        let first = self.durable.state.first.as_deref();
        self.is_opening = first.is_some_and(header::is_sqlite) && !self.connection.is_shared;
        self.is_opening
    }

    pub fn end_opening(&mut self) {
        self.is_opening = false;
    }

    pub fn name(&self) -> &str {
        self.remote.options.volume.as_str()
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    /// Whether it follows the head, as opposed to staying at a past state.
    pub fn is_live(&self) -> bool {
        self.remote.options.at == At::Head
    }

    /// The last durable LSN that this connection read or committed.
    pub fn lsn(&self) -> Lsn {
        self.committed.unwrap_or(self.durable.state.head.lsn)
    }

    pub fn head(&mut self) -> Result<Lsn> {
        self.remote.follow_fork()?;
        Ok(self.remote.head(At::Head)?.lsn)
    }

    pub fn set_note(&mut self, text: String) -> Result<()> {
        if self.lacks_lock_for_note() {
            return Err(Fault::refused(
                "a note in a transaction needs the write lock, which query_only or an authorizer \
                 has refused; begin with BEGIN IMMEDIATE",
            ));
        }
        self.note.set(text)
    }

    /// Without the write lock a transaction ends unheard, and its note would go with the next one.
    pub fn lacks_lock_for_note(&self) -> bool {
        !self.read_only && self.claim.is_none() && self.connection.is_in_transaction()
    }

    /// Fixes the state that SQLite sees until it unlocks.
    ///
    /// SQLite reads the first page before it asks to write, and cannot move to another state in
    /// between. So a statement that is going to write takes its turn here.
    pub fn lock_to_read(&mut self) -> Result<()> {
        self.keep_rowid();
        self.tell_deferred()?;
        self.start_reading().or_else(|fault| self.defer(fault))
    }

    fn start_reading(&mut self) -> Result<()> {
        self.remote.follow_fork()?;
        self.tell_unreported()?;
        if self.connection.is_shared {
            return Err(pragma::shared_cache());
        }
        self.check_attachment()?;
        self.phase = self.begin()?;
        let last_cookie = self.lens.cookie(&self.shown);
        let shown =
            self.heed_miss().and_then(|()| self.lock_to_serialize()).and_then(|()| self.show());
        shown.inspect_err(|_| self.phase = Phase::Unlocked)?;
        self.note_miss(last_cookie);
        self.committed.take_if(|_| !self.connection.is_idle());
        let connection = &self.connection;
        if self.is_guess() && connection.is_in_transaction() && !connection.is_alone() {
            connection.announce_pages();
        }
        Ok(())
    }

    /// SQLite keeps its cache only for the very state that it last saw, and its schema for as long
    /// as [`Schema::survives`].
    fn show(&mut self) -> Result<()> {
        let (state, last_cookie) = (self.state().clone(), self.lens.cookie(&self.shown));
        if !state.is(&self.shown.head) || !self.has_locked {
            let schema = Schema::read(|page| self.stored_page(page))?;
            self.warn_of_encoding(&state);
            self.indexes.observe(Some(&schema).filter(|schema| !self.lens.keeps(schema)));
            self.lens.observe(&state, schema);
            self.sqlite_is_stale = std::mem::replace(&mut self.has_locked, true);
            self.shown = state;
        }
        self.start_guarding();
        self.lens.renew_for_check(|| self.connection.checks_virtual_tables());
        if self.lens.is_about_to_pass() || self.lens.cookie(&self.shown) != last_cookie {
            self.lens.distrust(self.connection.parsed_cookie(last_cookie));
        }
        self.sqlite_is_stale |= self.lens.pass_old_cookies(&self.shown);
        let has_pages = self.shown.first.as_deref().is_some_and(header::is_sqlite);
        self.sqlite_is_mistaken = self.sqlite_has_pages.replace(has_pages) != Some(has_pages);
        Ok(())
    }

    /// The pages that every transaction reads: the first, and the rest of the schema.
    fn first_pages(&self) -> Vec<PageNo> {
        [0].into_iter().chain(self.lens.schema_pages().filter(|page| *page > 0)).collect()
    }

    fn take_turn(&mut self, must_be_saved: bool, spare_wait: Option<Duration>) -> Result<Turn> {
        self.end_other_guesses()?;
        let may_wait_for_itself = self.remote.process().thread_may_write(&self.remote.options);
        let patience = Patience::new(&self.connection, may_wait_for_itself, spare_wait);
        let length = if spare_wait.is_some() { SPARE_TURN } else { self.remote.options.turn };
        let wanted = self.first_pages();
        Turn::take(&mut self.remote, &wanted, length, must_be_saved, &patience)
    }

    /// How long to wait for a spare turn, if this may be the next try of one that lost a race.
    fn spare_wait(&mut self) -> Option<Duration> {
        self.lost_races = if std::mem::take(&mut self.lost_race) { self.lost_races + 1 } else { 0 };
        // Few lone queries are followed by a write while their cursor is open.
        let needed = if self.connection.is_in_transaction() { 1 } else { 2 };
        let doublings = self.lost_races.checked_sub(needed)?.min(SPARE_WAIT_DOUBLINGS_MAX);
        Some(SPARE_WAIT * (1 << doublings))
    }

    fn begin(&mut self) -> Result<Phase> {
        if !self.is_live() || self.is_opening || self.reloads_empty_schema() {
            return Ok(Phase::Reading);
        }
        let spare_wait = self.spare_wait();
        let is_rerun = std::mem::take(&mut self.backup_lost_race)
            || (self.reruns.count > 0 && self.connection.can_rerun());
        let writes = !self.read_only && (is_rerun || self.connection.is_writing());
        let process = self.remote.process();
        if (writes || spare_wait.is_some())
            && process.may_claim(self.connection.id(), &self.remote.options).is_ok()
        {
            let must_be_saved = writes && !self.shows_unsaved();
            match self.take_turn(must_be_saved, spare_wait.filter(|_| !writes)) {
                Ok(turn) => return self.enter(turn, !writes),
                // A token for reading is enough if the statement writes to another database.
                Err(fault) if fault.code == sys::SQLITE_PERM => {}
                // A reader does without its spare turn.
                Err(fault) if fault.code == sys::SQLITE_BUSY && !writes => {}
                // So does a statement that may turn out to be a reader.
                Err(fault)
                    if fault.code == sys::SQLITE_BUSY
                        && process.thread_may_write(&self.remote.options) => {}
                Err(fault) => return Err(fault),
            }
        }
        self.read_head()
    }

    fn shows_unsaved(&self) -> bool {
        let connection = &self.connection;
        self.remote.options.shows_unsaved
            || (connection.runs(|sql| sql == BEGIN_UNSAVED) && connection.is_main())
    }

    fn read_head(&mut self) -> Result<Phase> {
        // As in a local file, a thread reads what its own write transaction began from.
        if let Some(tip) = self.remote.process().thread_tip(&self.remote.options.volume) {
            self.remote.head_from(tip)?;
        }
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
        self.remote.refuse_fork()?;
        self.check_returning()?;
        self.check_blob()?;
        // A backup cannot start again, and need not: it commits before any `ROLLBACK TO` can come.
        if std::mem::take(&mut self.sqlite_is_mistaken)
            && self.connection.is_in_transaction()
            && !self.connection.is_idle()
        {
            return Err(Fault::again());
        }
        let tip = self.is_provisional().then(|| self.state().head.lsn);
        let claim = self.remote.process().claim(self.connection.id(), &self.remote.options, tip);
        let is_busy = claim.as_ref().is_err_and(|fault| fault.code == sys::SQLITE_BUSY);
        self.own_wait.note_try(&self.connection, is_busy);
        let claim = claim?;
        match &self.phase {
            Phase::Failed(fault) => return Err(fault.clone()),
            Phase::Turn(_) => {}
            // Its commit fails. A busy code here could have SQLite try this lock again for ever.
            Phase::Reading if self.is_held_back => {}
            Phase::Unlocked | Phase::Reading => {
                // Only the state that it has read will do, and that one is saved.
                let turn = self.take_turn(false, None)?;
                if !turn.state.is(&self.durable.state.head) {
                    self.lost_race = true;
                    self.backup_lost_race = self.connection.start_backup_again();
                    return Err(Fault::lost(
                        "another commit came between this transaction's reads and its first write, \
                         which BEGIN IMMEDIATE prevents",
                    ));
                }
                self.phase = Phase::Turn(turn.into());
            }
        }
        self.claim = Some(claim);
        self.sqlite_has_pages.take_if(|has_pages| !*has_pages);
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
        self.check_other_names()?;
        let connection = &self.connection;
        if connection.writes_another_file() {
            return Err(self.fail(two_databases()));
        }
        let spills = connection.is_in_transaction() && !connection.is_running(Kind::Vacuum);
        if spills && connection.follows_a_file() {
            let message = "a volume that is attached to a writable file is written only at COMMIT";
            return Err(Fault::new(sys::SQLITE_BUSY, message));
        }
        // With no page changed, the volume's next word comes after earlier databases have committed.
        if self.is_provisional() && !connection.is_main() && connection.lacks_journal() {
            self.await_tip().map_err(|fault| self.fail(fault))?;
        }
        Ok(())
    }

    /// SQLite has written all pages of a commit, or has undone them for a rollback.
    pub fn sync(&mut self, with_others: bool) -> Result<()> {
        let before = self.shown.first.clone();
        let Some(shown) = self.draft.get(0).filter(|it| lens::is_commit(it, before.as_deref()))
        else {
            return Ok(());
        };
        let (shown, is_new) = (shown.clone(), self.shown.first.is_none());
        if is_new && self.makes_nothing(&shown) {
            // SQLite makes a first page at any write lock, and that alone is to make no volume.
            self.sqlite_is_stale = true;
            return Ok(());
        }
        let schema = Schema::read(|page| self.page(page)).map_err(|fault| self.fail(fault))?;
        self.connection.flush_temporary_files().map_err(|fault| self.fail(fault))?;
        // After a spill or BEGIN EXCLUSIVE, `lock_to_commit` is not called again.
        self.check_autocommit().map_err(|fault| self.fail(fault))?;
        self.check_other_names()?;
        let catalog = self.check_draft(&schema).map_err(|fault| self.fail(fault))?;
        let mut draft = std::mem::take(&mut self.draft);
        let had_no_cookie = is_new || self.lens.cookie(&self.shown) == 0;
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
            turn.commit(&this.remote, draft, this.note.text())
        })?;
        self.sqlite_has_pages = Some(true);
        self.has_early_statements |= had_no_cookie;
        if is_new {
            self.lens.start_again();
        }
        self.accept_catalog(catalog);
        self.lens.accept(&self.shown, schema);
        (self.note, self.committed) = (Note::default(), Some(self.shown.head.lsn));
        Ok(())
    }

    /// Whether this first page of a new database is all of it, with nothing made or set.
    fn makes_nothing(&self, first: &[u8]) -> bool {
        // VACUUM raises the cookie whatever it finds.
        let raised = u32::from(self.connection.is_running(Kind::Vacuum));
        number(first, SCHEMA_COOKIE) == raised
            && header::page_count(first) == 1
            && header::is_blank(&header::translate(first, raised.wrapping_neg()))
            && Format::of(first) == Format::default()
    }

    /// SQLite is about to report a COMMIT as done, which may have written nothing.
    pub fn finish_commit(&mut self) -> Result<()> {
        if !matches!(self.phase, Phase::Reading) {
            self.confirm()?;
        }
        if std::mem::take(&mut self.reruns.count) > 0 {
            self.last_error = None;
        }
        Ok(())
    }

    /// Leaves SQLite its read lock, which it keeps while another statement is running.
    pub fn unlock_writing(&mut self) {
        if self.claim.take().is_some() {
            if !self.reruns.is_due {
                self.note = Note::default();
            }
            self.watch_for_leftover();
            self.indexes.has_reindexed = false;
            if matches!(self.phase, Phase::Turn(_))
                && let Err(fault) = self.confirm()
            {
                self.rollback_failed(&fault);
            }
            // SQLite goes on from its own cache for as long as it keeps the read lock.
            if !self.shown.is(&self.durable.state.head) {
                self.connection.stop_other_statements();
            }
        }
        self.draft = Draft::default();
    }

    pub fn unlock(&mut self) {
        self.unlock_writing();
        (self.phase, self.leftover) = (Phase::Unlocked, None);
        self.durable.end_read_ahead();
        self.serialized = Serialized::default();
        // SQLite keeps its lock until no statement reads any database.
        if std::mem::take(&mut self.has_early_statements) {
            self.connection.expire_statements();
        }
    }

    fn is_provisional(&self) -> bool {
        matches!(&self.phase, Phase::Turn(turn) if turn.is_provisional)
    }

    /// Waits until the state that the turn began from is durable, and keeps the turn.
    fn await_tip(&mut self) -> Result<()> {
        if let Phase::Turn(turn) = &mut self.phase
            && turn.is_provisional
        {
            let wait = SAVE_WAIT_MAX.min(self.remote.options.client.timeout);
            if !self.remote.comes_to_within(&turn.state, wait)? {
                return Err(Fault::lost(
                    "the commits that the transaction read were not saved in time",
                ));
            }
            turn.is_provisional = false;
            self.durable = Durable::new(turn.state.clone(), None);
        }
        Ok(())
    }

    /// Whether the turn was taken for a statement that has not asked to write here.
    fn is_guess(&self) -> bool {
        matches!(self.phase, Phase::Turn(_)) && !self.turn_is_spare && self.claim.is_none()
    }

    /// The statement that took the turn writes to another database, and only reads this one.
    fn end_guess(&mut self) -> Result<()> {
        if self.is_guess() { self.confirm() } else { Ok(()) }
    }

    fn confirm(&mut self) -> Result<()> {
        self.end_turn(|this, turn| turn.confirm(&mut this.remote))
    }

    fn end_turn(&mut self, end: impl FnOnce(&mut Self, Turn) -> Result<Durable>) -> Result<()> {
        self.serialized.pages = Vec::new();
        let result = match std::mem::replace(&mut self.phase, Phase::Reading) {
            Phase::Turn(turn) => end(self, *turn),
            Phase::Failed(fault) => Err(fault),
            Phase::Reading if self.is_held_back => {
                Err(Fault::lost("the schema has changed since the transaction missed a name in it"))
            }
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

    fn state(&self) -> &State {
        match &self.phase {
            Phase::Turn(turn) => &turn.state,
            _ => &self.durable.state,
        }
    }
}
