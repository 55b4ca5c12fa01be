//! One connection, and the rule for which state each of its statements sees.
//!
//! A request that is known to write starts in a turn, and any other on a snapshot. The first
//! statement that writes moves it into a turn. If its transaction has read by then, and that turn
//! brings another state, the transaction [runs again](crate::transcript) there. So does one that
//! gave its turn away, as it had only begun.
//!
//! A turn's state may never be saved, so results wait until it is durable. Those of an open
//! transaction that writes wait only if they tell something, and [rest on](crate::unsaved) that state.

use std::sync::Arc;

use fencepost_core::{Attributes, Changes, CommitId, Head, Lsn, PageSet, Proposal, Resize};
use fencepost_dbfile::words::starts_with;
use fencepost_outcome::stream::Verb;
use tokio::time::Instant;

use crate::concurrent::Concurrent;
use crate::deletions::Deletions;
use crate::disk::{Changed, Disk, Holds};
use crate::failure::{Failure, Stop};
use crate::ids::{Found, Id, ROUND_COMMITS};
use crate::limits::{ANSWER_TIME_MAX, RUN_TIME_MAX};
use crate::meters::METERS;
use crate::mixing::Mixing;
use crate::reports;
use crate::runner::cores;
use crate::source::{Remote, Source, Turn};
use crate::sqlite::{Connection, Statement, memory};
use crate::transcript::Transcript;
use crate::unsaved::Reads;
use crate::words::{changes_rows, verb};

/// A connection between two transactions. Nothing that belonged to the last can reach the next.
pub struct Idle {
    pub connection: Connection,
    remote: Remote,
    /// What SQLite has allocated for it.
    bytes: usize,
    deletions: Deletions,
}

/// A connection that runs a request, or has an open transaction.
pub struct Session {
    pub connection: Connection,
    remote: Remote,
    /// What SQLite has allocated for it.
    pub bytes: usize,
    /// The last LSN that was durable in the state that it shows.
    pub durable: Lsn,
    /// When the request that is running must be done.
    deadline: Instant,
    /// Whether its snapshot is from an earlier request, and so too old for another transaction.
    is_inherited: bool,
    pub transaction: Transaction,
    /// Whether the running request's turn is only pretended, and so keeps nobody waiting.
    pub is_prefetch: bool,
    /// Whether the request that is running has come to a statement yet.
    has_begun: bool,
    /// Whether it has results from a turn that came before its open transaction, and so are final.
    has_final_results: bool,
    /// Whether it has a result that its client could act on without committing.
    pub has_told: bool,
    /// Whether it has named a statement's columns, which rest only on the schema.
    pub has_described: bool,
    /// Whether that client has asked to be shown unsaved commits.
    pub shows_unsaved: bool,
    /// The id of a transaction that the running request has committed.
    committed_id: Option<Id>,
    pub mixing: Mixing,
    /// The note for what the running request commits.
    note: Option<Note>,
    /// How many transactions the running request has committed that wrote anything.
    commits: u32,
    /// How many it may commit, if one of its transactions had a note.
    commits_max: Option<u32>,
    /// Whether the running request began inside a transaction, and whether it has run a statement.
    was_open: bool,
    pub has_run: bool,
    pub left_open: Option<LeftOpen>,
    /// Whether no statement of that request has begun outside the transaction that it came with.
    pub goes_on: bool,
    /// The transcript of a transaction which is rolled back, and must run again before anything else does.
    pub owed: Option<Transcript>,
    /// A turn that the running request has for its first write. Until then it reads its snapshot.
    offered: Option<Source>,
    /// Whether the running request writes on its snapshot, and must start again if it needs a turn.
    pub is_on_snapshot: bool,
    /// Whether the running statement is one of a transcript.
    pub is_replaying: bool,
    deletions: Deletions,
}

/// All that belongs to the open transaction, and ends with it.
#[derive(Default)]
pub struct Transaction {
    /// Whether it began with `BEGIN READONLY`.
    pub is_read_only: bool,
    /// Whether it has written, or has read under the write lock. Its client may act on that.
    pub needs_lock: bool,
    /// `None` if it cannot run again.
    pub transcript: Option<Transcript>,
    /// Set if it runs beside others. That has its locks.
    pub concurrent: Option<Arc<Concurrent>>,
    /// Set if it has given its turn away: when that would have ended.
    gave_way: Option<Instant>,
}

/// The last statement of the running request, if a program counts on its transaction to go on.
pub enum LeftOpen {
    ByItsBegin,
    ByFailedCommit(crate::hrana::Error),
}

enum Note {
    /// It was given outside a transaction.
    Loose(String),
    /// Its transaction has committed.
    Committed(String),
}

/// What is left to do before a request's results may be sent.
pub enum Ending {
    /// It read this durable state.
    Read(Head),
    /// It read no state, or all its results are of a transaction that writes and is still open,
    /// and need not wait.
    Nothing,
    /// It keeps its turn for an open transaction, but has results that must wait for this state.
    Await(Head),
    /// It wrote nothing, but what it read may not be durable yet.
    Confirm(Turn),
    Commit(Turn, Box<Proposal>),
}

impl Session {
    pub fn open(remote: Remote) -> Result<Box<Self>, Failure> {
        let connection = Connection::open(Disk::new(remote.clone()))?;
        Ok(Self::on(Idle { connection, remote, bytes: 0, deletions: Deletions::default() }))
    }

    /// It must have no open transaction.
    pub fn into_idle(self) -> Box<Idle> {
        let Self { connection, remote, bytes, deletions, .. } = self;
        Box::new(Idle { connection, remote, bytes, deletions })
    }

    /// Its connection, as if a request that has ended between two statements had never run.
    pub fn undone(mut self: Box<Self>) -> Option<Box<Self>> {
        let connection = &mut self.connection;
        if connection.disk().drop_draft() {
            return None;
        }
        connection.roll_back().and_then(|()| connection.tidy()).ok()?;
        connection.disk().source = None;
        connection.naming().asked.take();
        connection.naming().asked_note.take();
        Some(self)
    }

    pub fn on(Idle { connection, remote, bytes, deletions }: Idle) -> Box<Self> {
        let deadline = Instant::now();
        Box::new(Self {
            connection,
            remote,
            bytes,
            durable: Lsn::EMPTY,
            deadline,
            is_inherited: false,
            transaction: Transaction::default(),
            is_prefetch: false,
            has_begun: false,
            has_final_results: false,
            has_told: false,
            has_described: false,
            shows_unsaved: false,
            committed_id: None,
            mixing: Mixing::default(),
            note: None,
            commits: 0,
            commits_max: None,
            was_open: false,
            has_run: false,
            left_open: None,
            goes_on: false,
            owed: None,
            offered: None,
            is_on_snapshot: false,
            is_replaying: false,
            deletions,
        })
    }

    /// When the turn ends that its open transaction holds.
    pub fn turn_ends_at(&mut self) -> Option<Instant> {
        self.connection.disk().source.as_ref()?.turn.as_ref().map(|turn| turn.ends_at)
    }

    /// When its open transaction expires, if that writes.
    pub fn expires_at(&mut self) -> Option<Instant> {
        self.turn_ends_at().or(self.transaction.gave_way)
    }

    /// Whether its open transaction writes, in a turn or on a snapshot.
    pub fn is_writer(&mut self) -> bool {
        self.expires_at().is_some() || self.connection.is_writing()
    }

    pub fn has_given_way(&self) -> bool {
        self.transaction.gave_way.is_some()
    }

    /// Whether the next request should come with a turn, if its open transaction holds none.
    pub fn wants_turn(&self, writes: bool, runs_statements: bool) -> bool {
        writes || self.connection.is_writing() || (self.has_given_way() && runs_statements)
    }

    /// The state under its open transaction, if its client may have been shown that unsaved.
    pub fn provisional_state(&mut self) -> Option<Head> {
        let Source { head, turn } = self.connection.disk().source.as_ref()?;
        (self.shows_unsaved && !turn.as_ref()?.unsaved.is_empty()).then_some(*head)
    }

    /// Must come before a request that starts outside a transaction. Counting the pages that it
    /// reads costs the connection its cache. Without that, every result of an open transaction waits.
    pub fn count_reads(&mut self, counts: bool) {
        if counts {
            self.connection.drop_pages();
        }
        self.connection.disk().reads = if counts { Reads::none_yet() } else { Reads::default() };
    }

    /// Whether the results of a request that leaves its transaction open must wait for `turn`.
    fn must_wait(&mut self, turn: &Turn) -> bool {
        if self.connection.saw_pragma() {
            // It may have shown the file's size.
            self.connection.disk().reads = Reads::default();
        }
        let reads = &self.connection.disk().reads;
        let tells_of_unsaved = (self.has_told && reads.rest_on(&turn.unsaved))
            || (self.has_described && Reads::none_yet().rest_on(&turn.unsaved));
        !turn.is_current || self.has_final_results || (tells_of_unsaved && !self.shows_unsaved)
    }

    /// Starts a request. A `source` is given unless the open transaction has one, and
    /// [wants no turn](Self::wants_turn).
    pub fn start(&mut self, source: Option<Source>, deadline: Instant) -> Result<(), Failure> {
        let run_ends_at = if reports::is_here() { deadline } else { Instant::now() + RUN_TIME_MAX };
        (self.deadline, self.is_inherited) = (deadline.min(run_ends_at), true);
        (self.has_begun, self.has_final_results) = (false, false);
        (self.has_told, self.has_described) = (false, false);
        let turn_ends_at = self.turn_ends_at();
        self.keep_within(turn_ends_at);
        (self.was_open, self.has_run) = (!self.connection.is_autocommit(), false);
        (self.goes_on, self.left_open) = (self.was_open, None);
        let Some(mut source) = source else { return Ok(()) };
        let is_locked = self.connection.is_locked();
        if let Some(turn) = &mut source.turn
            && let Some(ends_at) = self.transaction.gave_way.take()
        {
            // Its time goes on, but for the wait for this turn.
            let waited = ANSWER_TIME_MAX.saturating_sub(deadline - Instant::now());
            turn.ends_at = turn.ends_at.min(ends_at + waited);
            let is_unchanged = is_locked && self.connection.disk().shows(&source);
            return self.move_to(source, !is_unchanged);
        }
        if is_locked {
            self.offered = Some(source);
            return Ok(());
        }
        self.show(source)
    }

    /// Has the running request go on with a concurrent transaction whose connection is gone.
    pub fn take_over(&mut self, transcript: Transcript) {
        // Its snapshot may be that of an earlier request.
        (self.owed, self.goes_on, self.is_inherited) = (Some(transcript), true, true);
    }

    fn keep_within(&mut self, limit: Option<Instant>) {
        self.deadline = limit.map_or(self.deadline, |limit| limit.min(self.deadline));
        self.connection.set_deadline(self.deadline);
    }

    fn show(&mut self, source: Source) -> Result<(), Failure> {
        self.is_inherited = false;
        self.durable = source.turn.as_ref().map_or(source.head.lsn, |turn| turn.durable);
        self.connection.naming().base.set(self.durable);
        self.keep_within(source.turn.as_ref().map(|turn| turn.ends_at));
        match self.connection.disk().show(source)? {
            Holds::Schema => Ok(()),
            Holds::Format => self.connection.look_afresh(),
            Holds::Nothing if self.was_open => Err(self.lost()),
            Holds::Nothing => Err(Failure::worn()),
        }
    }

    /// Must come before each statement is prepared.
    pub fn refresh(&mut self) -> Result<(), Failure> {
        cores::look();
        if memory::is_late() {
            return Err(Failure::too_slow());
        }
        self.connection.end_leftover_lock()?;
        let is_autocommit = self.connection.is_autocommit();
        self.goes_on &= !is_autocommit;
        self.has_final_results |= self.has_begun && is_autocommit && self.turn_ends_at().is_some();
        self.has_begun = true;
        if self.is_inherited && !self.connection.is_locked() && self.turn_ends_at().is_none() {
            let snapshot = self.connection.disk().wait(Remote::snapshot)?;
            self.show(snapshot)?;
        }
        // The next transaction must not come to rest on a draft that is not to be saved.
        if is_autocommit && self.is_missing_and_unwritten() {
            self.drop_draft()?;
        }
        Ok(())
    }

    /// Must come whenever the connection may have left its transaction.
    pub fn forget_ended_transaction(&mut self) {
        if self.connection.is_autocommit() {
            self.transaction = Transaction::default();
        }
    }

    /// Must be asked before each statement runs.
    pub fn needs_turn_for(&self, statement: &Statement) -> Result<bool, Stop> {
        let writes = statement.writes();
        if writes && self.transaction.is_read_only {
            return Err(Stop::read_only());
        }
        // SQLite counts COMMIT as a statement that only reads.
        Ok((writes || self.connection.is_writing()) && !self.stays_on_snapshot(statement))
    }

    /// Whether a statement of a concurrent transaction neither commits nor changes the schema.
    fn stays_on_snapshot(&self, statement: &Statement) -> bool {
        if !self.is_on_snapshot || self.is_replaying {
            return self.is_on_snapshot;
        }
        let sql = statement.sql();
        match self.transaction.transcript {
            Some(_) if statement.writes() => changes_rows(&sql),
            Some(_) => verb(&sql) != Verb::Commit,
            None => !self.has_run && starts_with(&sql, &["BEGIN"]),
        }
    }

    /// The open transaction may then be [`owed`](Self::owed).
    pub fn enter_turn(&mut self) -> Result<(), Failure> {
        if self.turn_ends_at().is_some() {
            return Ok(());
        }
        if self.is_on_snapshot {
            return Err(Failure::for_want_of_turn());
        }
        let turn = match self.offered.take() {
            Some(turn) => turn,
            // It starts again in a turn, for which it then waits without a thread.
            None if !self.was_open => return Err(self.lost()),
            None => self.connection.disk().wait(Remote::turn)?,
        };
        let must_restart = self.connection.is_locked() && !self.connection.disk().shows(&turn);
        self.move_to(turn, must_restart)
    }

    fn move_to(&mut self, turn: Source, must_restart: bool) -> Result<(), Failure> {
        if must_restart {
            self.owed = self.transaction.transcript.take();
            if self.owed.is_none() {
                METERS.count_replay("impossible");
                return Err(Failure::lost(turn.head.lsn));
            }
            self.connection.roll_back()?;
        }
        self.show(turn)?;
        // States with one checksum have the same pages, but their commits may have other ids.
        let id = self.connection.naming().id.borrow().clone();
        id.map_or(Ok(()), |id| self.refuse_if_saved(&id))
    }

    /// A volume that is made again may give the same results, but is another one.
    pub fn refuse_if_deleted_since(&mut self, earlier: Lsn) -> Result<(), Failure> {
        let (disk, upto) = (self.connection.disk(), self.durable);
        if self.deletions.lie_after(earlier, upto, disk)? { Err(self.lost()) } else { Ok(()) }
    }

    pub fn lost(&mut self) -> Failure {
        let source = self.connection.disk().source.as_ref();
        Failure::lost(source.map(|source| source.head.lsn).unwrap_or_default())
    }

    pub fn take_turn(&mut self) -> Option<Turn> {
        self.connection.disk().source.as_mut()?.turn.take()
    }

    /// Gives the open transaction a turn on its state, after [`Self::take_turn`].
    pub fn put_turn(&mut self, turn: Turn) {
        self.connection.disk().source.as_mut().expect("it had a turn").turn = Some(turn);
    }

    /// A transaction that has only begun has shown nothing, so it need keep neither turn nor state.
    fn give_way_if_only_begun(&mut self) -> Result<(), Failure> {
        let has_only_begun =
            self.transaction.transcript.as_ref().is_some_and(|it| it.steps.len() == 1);
        if has_only_begun && self.connection.is_writing() && !self.is_on_snapshot {
            self.connection.roll_back()?;
            self.connection.begin()?;
            if self.transaction.transcript.as_ref().is_some_and(|it| it.defers_keys) {
                self.connection.defer_keys()?;
            }
            self.transaction.gave_way =
                self.take_turn().map(|turn| turn.ends_at).or(self.transaction.gave_way);
            self.connection.disk().source = None;
        }
        Ok(())
    }

    /// Must come after each statement has run, also if it failed.
    pub fn track_note(&mut self) -> Result<(), Failure> {
        let before = std::mem::replace(&mut self.commits, self.connection.disk().commits());
        let naming = self.connection.naming();
        let asked = naming.asked_note.take().transpose()?;
        if self.connection.is_autocommit() {
            let committed = naming.note.take();
            if committed.as_ref().is_some_and(|text| !text.is_empty()) {
                self.commits_max = self.commits_max.max(Some(u32::from(self.commits > before)));
            }
            let committed = committed.map(|text| Note::Committed(text.to_string()));
            self.note = asked.map(Note::Loose).or(committed).or(self.note.take());
        } else if asked.is_some() {
            naming.note.replace(asked.map(Into::into));
        }
        Ok(())
    }

    /// For a request whose writes on a snapshot are rolled back. Its note goes with them, as in a turn.
    pub fn drop_note(&mut self) {
        self.note = None;
    }

    /// The note for the request's commit. If it makes none, a loose note passes to the transaction
    /// that it leaves open.
    fn take_note(&mut self, commits: bool) -> Result<String, Failure> {
        match self.note.take() {
            Some(Note::Loose(text) | Note::Committed(text)) if commits => return Ok(text),
            Some(Note::Loose(text)) if !self.connection.is_autocommit() => {
                self.connection.naming().inherit_note(&text.into());
            }
            // libSQL's clients close streams unasked, so it cannot wait for a later request.
            Some(Note::Loose(_)) if self.turn_ends_at().is_none() => {
                return Err(Failure::note_lost());
            }
            _ => {}
        }
        Ok(String::new())
    }

    /// Must come after each statement has run, also if it failed. Gives the id that the
    /// statement passed to `fencepost_id`.
    pub fn asked_id(&mut self) -> Result<Option<Id>, Failure> {
        let is_autocommit = self.connection.is_autocommit();
        if is_autocommit && let Some(id) = self.connection.naming().id.take() {
            self.committed_id = Some(id);
        }
        let Some(sent) = self.connection.naming().asked.take().transpose()? else {
            return Ok(None);
        };
        if is_autocommit || self.transaction.is_read_only {
            return Err(Failure::misnamed(
                "needs a transaction that may write, so BEGIN one first",
            ));
        }
        let open_id = self.connection.naming().id.borrow().clone();
        if self.committed_id.is_some() || open_id.is_some_and(|open_id| open_id != sent) {
            return Err(Failure::named_twice());
        }
        Ok(Some(sent))
    }

    /// Gives the open transaction an id, unless one with that id has been saved. It needs a turn,
    /// unless it is concurrent.
    pub fn take_id(&mut self, id: Id) -> Result<(), Failure> {
        if self.is_on_snapshot {
            self.refuse_early_if_saved(&id)?;
        } else {
            self.refuse_if_saved(&id)?;
        }
        // From now on the transaction counts as writing, and so stays on the state just searched.
        self.connection.naming().id.replace(Some(id));
        Ok(())
    }

    /// Spares a resend the rest of its statements. The search in its replay's turn is what decides.
    fn refuse_early_if_saved(&mut self, id: &Id) -> Result<(), Failure> {
        let find =
            async |it: &Remote| it.ids.find(it, &*it.latest().await?, id, ROUND_COMMITS).await;
        match self.connection.disk().wait(find)? {
            Found::Nothing => Ok(()),
            Found::Durable(lsn) => Err(Failure::already_saved(lsn)),
            _ => Err(Failure::for_want_of_turn()),
        }
    }

    fn refuse_if_saved(&mut self, id: &Id) -> Result<(), Failure> {
        let disk = self.connection.disk();
        // Other writers wait for one round of reads at most, and only if it cannot start again.
        let reads_max = if self.is_prefetch || disk.gives_way { 0 } else { ROUND_COMMITS };
        let turn = disk.source.as_mut().and_then(|source| source.turn.take());
        let turn = turn.expect("an id is looked for in a turn");
        let find = async |it: &Remote| it.ids.find(it, &*turn.transaction, id, reads_max).await;
        let if_confirmed = match disk.wait(find)? {
            Found::NotYet if !self.is_prefetch && disk.gives_way => {
                return Err(Failure::searching(id));
            }
            Found::NotYet if !self.is_prefetch => return Err(Failure::still_searching()),
            // A prefetch run saves nothing, and must not keep its thread for a search.
            Found::Nothing | Found::NotYet => {
                disk.source.as_mut().expect("it had the turn").turn = Some(turn);
                return Ok(());
            }
            Found::Unreadable => return Err(Failure::id_out_of_reach(&id.text)),
            Found::Durable(lsn) => return Err(Failure::already_saved(lsn)),
            Found::Provisional(lsn) => Failure::already_saved(lsn),
            // The turn may be that of a sequencer which has been replaced.
            Found::PastHead => Failure::unsearchable(&id.text, "its LSN is past the volume's head"),
        };
        disk.wait(async |_| turn.transaction.confirm(PageSet::all(), None).await)?;
        Err(if_confirmed)
    }

    fn is_missing_and_unwritten(&mut self) -> bool {
        let disk = self.connection.disk();
        let is_missing = |source: &Source| source.turn.is_some() && !source.head.exists();
        disk.source.as_ref().is_some_and(is_missing) && disk.is_draft_blank()
    }

    fn drop_draft(&mut self) -> Result<(), Failure> {
        if self.connection.disk().drop_draft() { self.connection.look_afresh() } else { Ok(()) }
    }

    /// Only a change makes a volume, or brings a deleted one back. A lock or an id does not. Says
    /// whether the request is to commit its draft.
    fn leave_missing_if_unwritten(&mut self) -> Result<bool, Failure> {
        if !self.is_missing_and_unwritten() {
            return Ok(true);
        }
        self.committed_id = None;
        self.drop_draft().map(|()| false)
    }

    /// Ends a request. All that it has committed becomes one proposal.
    pub fn finish(&mut self, id: &CommitId) -> Result<Ending, Failure> {
        self.offered = None;
        self.connection.end_leftover_lock()?;
        let source = self.connection.disk().source.as_ref();
        self.mixing.finish(source.is_some_and(|source| source.head.exists()))?;
        if self.connection.is_autocommit() {
            (self.transaction, self.mixing) = Default::default();
        }
        self.give_way_if_only_begun()?;
        let commits = std::mem::take(&mut self.commits);
        if self.commits_max.take().is_some_and(|most| commits > most) {
            return Err(Failure::note_shared());
        }
        let commits_draft = self.leave_missing_if_unwritten()?;
        let (is_locked, is_writing) = (self.connection.is_locked(), self.connection.is_writing());
        let changed = if commits_draft { self.connection.disk().take_changes()? } else { None };
        let name = self.committed_id.take();
        let note = self.take_note(changed.is_some() || name.is_some())?;
        let Some(Source { mut head, turn }) = self.connection.disk().source.take() else {
            return Ok(Ending::Nothing);
        };
        // An id is saved even if its transaction changed nothing, as a resend might.
        let unchanged = || Changed { writes: Default::default(), page_count: head.page_count };
        let changed = changed.or_else(|| name.is_some().then(unchanged));
        // Its client may have been told that the outcome is unknown, and have looked since.
        if changed.is_some() && Instant::now() >= self.deadline {
            return Err(Failure::too_slow());
        }
        // Any later query of a concurrent transaction may move it to a later snapshot, so it has no LSN yet.
        let may_move = is_locked && self.transaction.concurrent.is_some();
        let (ending, turn) = match (turn, changed) {
            (None, _) if self.is_on_snapshot && (is_writing || may_move) => (Ending::Nothing, None),
            (None, _) => (Ending::Read(head), None),
            (Some(mut turn), None) if is_writing && self.must_wait(&turn) => {
                turn.unsaved.clear();
                turn.is_current = true;
                (Ending::Await(head), Some(turn))
            }
            (Some(turn), None) if is_writing => (Ending::Nothing, Some(turn)),
            (Some(turn), None) => (Ending::Confirm(turn), None),
            (Some(turn), Some(Changed { writes, page_count })) => {
                let is_resized = page_count != head.page_count;
                let proposal = Proposal {
                    volume: self.remote.volume.clone(),
                    id: id.clone(),
                    base: turn.transaction.base(),
                    // SQLite does not say which pages it took from its cache.
                    reads: None,
                    changes: Changes::Inline(writes),
                    resize: if is_resized { Resize::To(page_count) } else { Resize::Fit },
                    attributes: name
                        .iter()
                        .map(|id| &id.text)
                        .fold(Attributes::with_note(note), Attributes::and_transaction),
                };
                head = head.next(proposal.changes.content(), page_count, false, head.time);
                self.connection.disk().made(head);
                (Ending::Commit(turn, proposal.into()), None)
            }
        };
        self.transaction
            .transcript
            .iter_mut()
            .filter(|_| is_locked)
            .for_each(|it| it.state = Some(head.lsn));
        self.connection.disk().source = is_locked.then_some(Source { head, turn });
        Ok(ending)
    }
}
