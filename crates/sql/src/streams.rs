//! What Hrana's streams keep between requests.
//!
//! A stream with no open transaction and no stored SQL lives in its baton alone. So it never
//! expires, and it survives the loss of its node.

mod baton;
pub mod gone;
mod line;
mod room;
mod table;

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use fencepost_core::{Lsn, VolumeName};
use fencepost_service::Permit;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use crate::limits::IDLE_TIME_MAX;
use crate::meters::METERS;
use crate::open::{self, Ended, TurnState};
use crate::session::Session;
use crate::source::Remote;
use crate::volumes::Writer;
use crate::{Failure, Request, only_reads};
pub use baton::{Baton, Number, Settings};
pub use gone::Ticket;
use gone::{Run, Runs};
use line::{Phase, Slot};
pub use room::Share;
use room::{Room, Visit};
use table::{Held, Table};

/// So many transactions are remembered that have ended here unsaved.
const UNSAVED_KEPT: usize = 4096;

#[derive(Clone)]
pub struct Stream {
    pub settings: Settings,
    /// Stored SQL, by its id.
    pub texts: FxHashMap<i32, Arc<str>>,
    pub text_bytes: usize,
    pub is_closed: bool,
    /// Whatever it commits from now on comes after this.
    pub durable: Lsn,
    /// Set if it stands in for one that has expired, whose client has yet to roll back.
    pub expired: Option<Expired>,
    /// Set once it has been held.
    pub ticket: Option<Ticket>,
    /// Set while its request or its open transaction writes.
    pub writer: Option<Writer>,
    /// That of its open transaction, or of the one that its request seems to leave open.
    pub entry: Option<Arc<open::Entry>>,
    /// It lives for as long as somebody waits for the answer to its running request.
    pub asker: Weak<()>,
    /// Set while a request has taken it from this node's held streams.
    run: Option<Arc<Run>>,
    /// Set once it has been admitted.
    visit: Option<Arc<Visit>>,
    /// Set from the start of a transaction to its end.
    slot: Option<Arc<Slot>>,
}

/// What became of the state that an expired transaction has shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expired {
    OnSavedState,
    OnUnsavedState,
    /// The same, but the transaction may have been saved on another.
    InDoubt(Number),
}

impl Stream {
    /// Whether an operator has ended its transaction.
    fn is_ended(&self) -> bool {
        self.entry.as_ref().is_some_and(|it| it.is_ended())
    }

    pub fn note_turn(&self, turn: TurnState) {
        self.entry.as_ref().inspect(|it| it.note_turn(turn));
    }

    /// Lets the volume's next transaction begin, as this one has nothing left to run.
    pub fn note_end(&self) {
        self.slot.as_ref().inspect(|it| it.set(Phase::Ended));
    }

    /// Lets others begin during a `wait` that is this request's own, and no sign of a crowd.
    pub async fn aside<T>(&self, wait: impl Future<Output = T>) -> T {
        self.slot.as_ref().inspect(|it| it.set(Phase::Silent));
        let result = wait.await;
        self.slot.as_ref().inspect(|it| it.set(Phase::Busy));
        result
    }

    fn new(settings: Settings) -> Self {
        let texts = FxHashMap::default();
        Self {
            settings,
            texts,
            text_bytes: 0,
            is_closed: false,
            durable: Lsn::EMPTY,
            expired: None,
            ticket: None,
            writer: None,
            entry: None,
            asker: Weak::new(),
            run: None,
            visit: None,
            slot: None,
        }
    }
}

#[derive(Clone)]
pub struct Streams(Arc<Shared>);

#[derive(Default)]
struct Shared {
    held: Table,
    /// The last transactions that this node, as their holder, has seen end unsaved, each with whether an
    /// operator ended it.
    unsaved: Mutex<VecDeque<(u128, bool)>>,
    room: Arc<Room>,
    runs: Runs,
}

impl Streams {
    /// Its task lasts as long as the runtime.
    pub fn start() -> Self {
        let this = Self(Arc::default());
        tokio::spawn(this.clone().expire());
        this
    }

    async fn expire(self) {
        loop {
            let held = self.0.held.next_expired().await;
            self.note_unsaved(held.number, &held.stream);
            METERS.expired.inc_by(held.session.is_some().into());
            drop(held);
            yield_now().await;
        }
    }

    /// A request's stream, and the connection with its open transaction, once the request may run.
    pub async fn resume(
        &self,
        request: &Request,
        remote: &Remote,
        deadline: Instant,
    ) -> Result<(Stream, Option<Box<Session>>), Failure> {
        let (mut stream, session) = self.find(request, remote, deadline).await?;
        match self.admit(request, &mut stream, session.is_some(), deadline).await {
            Ok(()) => Ok((stream, session)),
            Err(failure) => Err(self.note_failure(&stream, failure)),
        }
    }

    /// A stream that has expired can still be rolled back. libSQL's Python client keeps its baton
    /// after an error, and has no other way to go on.
    async fn find(
        &self,
        request: &Request,
        remote: &Remote,
        deadline: Instant,
    ) -> Result<(Stream, Option<Box<Session>>), Failure> {
        let (number, settings, provisional) = match request.baton {
            Baton::Free(settings) => return Ok((Stream::new(settings), None)),
            Baton::Held { number, settings, provisional } => (number, settings, provisional),
        };
        let may_resume = settings.state.may_resume(request.intent);
        let (mut held, now) = (self.take(&request.volume, number, may_resume)?, Instant::now());
        let expires_at = held.as_mut().and_then(|held| held.session.as_mut()?.expires_at());
        let is_over =
            |held: &mut Held| expires_at.is_some_and(|end| now >= end) || held.stream.is_ended();
        if let Some(held) = held.take_if(is_over) {
            self.note_unsaved(number, &held.stream);
        }
        let stream = match held {
            Some(Held { stream, session, .. }) => {
                // One that has given way need not run again only to be rolled back.
                let has_given_way = session.as_deref().is_some_and(Session::has_given_way);
                if !has_given_way || !request.intent.only_rolls_back {
                    return Ok((stream, session));
                }
                stream
            }
            None if request.intent.only_rolls_back => Stream::new(settings),
            None => return Err(self.verdict(request, number, settings, remote, deadline).await),
        };
        let has_saved = |state| timeout_at(deadline, remote.has_saved(state));
        let expired = match provisional {
            Some(state) if !has_saved(state).await.map_err(|_| Failure::late())?? => {
                // If it is gone, it may have been replayed on a later state, and saved there.
                let verdict = self.verdict(request, number, settings, remote, deadline);
                if stream.run.is_some() || verdict.await.is_expired() {
                    Expired::OnUnsavedState
                } else {
                    Expired::InDoubt(number)
                }
            }
            _ => Expired::OnSavedState,
        };
        Ok((Stream { expired: Some(expired), ..stream }, None))
    }

    /// The answer to a request whose stream is not held here. Its client takes `STREAM_EXPIRED` to
    /// be about the transaction, so no request's words are a ground for that.
    async fn verdict(
        &self,
        request: &Request,
        number: Number,
        settings: Settings,
        remote: &Remote,
        deadline: Instant,
    ) -> Failure {
        let is_reader = only_reads(&request.may_write);
        let unsaved = self.0.unsaved.lock().iter().copied().find(|it| it.0 == number.transaction());
        if unsaved.is_some() || (is_reader && !settings.has_had_writer) {
            return if unsaved.is_some_and(|it| it.1) {
                Failure::ended()
            } else {
                Failure::expired()
            };
        }
        // Such a token may neither take a turn nor recall a commit.
        if is_reader {
            return Failure::unknown(number.commit_id());
        }
        let is_open = settings.state.is_held_open();
        match timeout_at(deadline, self.0.runs.settle(number, is_open, remote)).await {
            Ok(Ok(None)) => Failure::expired(),
            Ok(Ok(Some(commit))) => Failure::baton_used(&commit),
            _ if settings.state.might_commit(request.intent) => {
                Failure::unknown(number.commit_id())
            }
            _ => Failure::unsettled(),
        }
    }

    /// A request to another volume fails, and leaves the stream as it is. One with an earlier baton
    /// ends the transaction, as its client has missed an answer. So does one that may not resume it.
    fn take(
        &self,
        volume: &VolumeName,
        number: Number,
        may_resume: bool,
    ) -> Result<Option<Held>, Failure> {
        let held = self.0.held.take(volume, number).map_err(|()| Failure::expired())?;
        let Some(mut held) = held else { return Ok(None) };
        if held.number == number && may_resume {
            held.stream.run = Some(self.0.runs.start(number));
            return Ok(Some(held));
        }
        self.note_unsaved(number, &held.stream);
        Ok(None)
    }

    /// Ends a stream that this node holds, unless it is another volume's.
    pub fn end(&self, volume: &VolumeName, number: Number) {
        _ = self.take(volume, number, false);
    }

    /// Rolls a transaction back for an operator.
    pub fn end_for_operator(&self, volume: &VolumeName, entry: &Arc<open::Entry>) -> Ended {
        entry.end();
        let held = entry.number().and_then(|number| self.0.held.take(volume, number).ok()?);
        let Some(held) = held else { return Ended::AfterRequest };
        self.note_unsaved(held.number, &held.stream);
        Ended::RolledBack
    }

    /// Spares the client's next statements an inquiry, if a request that resumed `stream` has failed.
    /// Gives what to tell that client, who must not run again what an operator has ended.
    pub fn note_failure(&self, stream: &Stream, failure: Failure) -> Failure {
        if let Some(run) = stream.run.as_ref().filter(|_| !failure.may_be_saved()) {
            self.note_unsaved(run.number(), stream);
        }
        if stream.is_ended() && !failure.may_be_saved() { Failure::ended() } else { failure }
    }

    fn note_unsaved(&self, number: Number, stream: &Stream) {
        let mut unsaved = self.0.unsaved.lock();
        unsaved.truncate(UNSAVED_KEPT - 1);
        unsaved.push_front((number.transaction(), stream.is_ended()));
    }

    /// Keeps what the next request needs. If that does not come, an open transaction is rolled back.
    pub fn suspend(
        &self,
        volume: &VolumeName,
        mut stream: Stream,
        mut session: Option<Box<Session>>,
        share: Share,
        permit: impl FnOnce() -> Permit,
    ) -> Option<Baton> {
        if stream.is_closed || (stream.texts.is_empty() && session.is_none()) {
            return (!stream.is_closed).then_some(Baton::Free(stream.settings));
        }
        stream.run = None;
        stream.slot.take_if(|_| session.is_none());
        stream.slot.as_ref().inspect(|it| it.set(Phase::Silent));
        if !session.as_deref_mut().is_some_and(Session::is_writer) {
            stream.writer = None;
        }
        let ticket = match stream.ticket.filter(|_| session.as_ref().is_some_and(|it| it.goes_on)) {
            Some(ticket) => ticket.next(),
            None => Ticket::draw(stream.durable, permit()),
        };
        stream.ticket = Some(ticket);
        stream.entry.as_ref().inspect(|it| it.note_stream(ticket.number));
        let since = Instant::now();
        let expires_at =
            session.as_deref_mut().and_then(Session::expires_at).unwrap_or(since + IDLE_TIME_MAX);
        let expires_at = if stream.is_ended() { since } else { expires_at };
        let provisional = session.as_deref_mut().and_then(Session::provisional_state);
        let (settings, is_open) = (stream.settings, session.is_some());
        debug_assert_eq!(settings.state.is_held_open(), is_open, "{settings:?}");
        let _open = is_open.then(|| METERS.open());
        let (number, volume) = (ticket.number, volume.clone());
        self.0.held.insert(Held {
            number,
            volume,
            stream,
            session,
            expires_at,
            _share: share,
            _open,
        });
        Some(Baton::Held { number, settings, provisional })
    }
}
