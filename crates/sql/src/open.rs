//! What an operator sees of a volume's open transactions.

use std::sync::{Arc, Weak};

use fencepost_core::Author;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Duration, Instant};

use crate::concurrent::Concurrent;
use crate::costs::without_values;
use crate::words::last_statement;
use crate::{Number, Request};

/// Of a statement, this much is kept.
const TEXT_BYTES_MAX: usize = 1024;

/// One open transaction, at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTransaction {
    /// By which it can be ended.
    pub id: String,
    /// That of its token.
    pub subject: Option<String>,
    /// Since its first request.
    pub age_ms: u64,
    /// Since its last answer, unless a request is running.
    pub idle_ms: Option<u64>,
    /// Whether it runs beside others.
    pub is_concurrent: bool,
    /// Whether it keeps all other writers waiting.
    pub holds_turn: bool,
    /// The ids of those for which it waits, or `turn` for a writer that is not listed here.
    pub waits_for: Vec<String>,
    /// The last that it has sent, with `?` for each value.
    pub statement: String,
    /// That of its stream, once its client has a baton. It does not leave this node.
    #[serde(skip)]
    pub number: Option<Number>,
}

/// What has come of a wish to end a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ended {
    /// It is over, and nothing of it is saved.
    RolledBack,
    /// It will be after the request that is running, unless that commits it.
    AfterRequest,
}

/// A transaction's entry. It is listed while its stream or its running request has this.
pub struct Entry {
    pub id: u32,
    began: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    subject: Option<Author>,
    statement: String,
    idle_since: Option<Instant>,
    concurrent: Weak<Concurrent>,
    turn: TurnState,
    may_write: bool,
    is_ended: bool,
    number: Option<Number>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum TurnState {
    #[default]
    None,
    Awaited,
    Held,
}

impl Entry {
    pub fn note_request(&self, request: &Request, concurrent: Option<&Arc<Concurrent>>) {
        let state = &mut *self.state.lock();
        state.concurrent = concurrent.map(Arc::downgrade).unwrap_or_default();
        state.may_write = request.may_write.is_ok();
        (state.subject, state.idle_since) = (request.author.clone(), None);
        if let Some(sql) = last_statement(&request.requests) {
            sql[..sql.floor_char_boundary(TEXT_BYTES_MAX)].clone_into(&mut state.statement);
        }
    }

    pub fn note_turn(&self, turn: TurnState) {
        self.state.lock().turn = turn;
    }

    pub fn note_answer(&self, holds_turn: bool) {
        let state = &mut *self.state.lock();
        state.idle_since = Some(Instant::now());
        state.turn = if holds_turn { TurnState::Held } else { TurnState::None };
    }

    pub fn note_stream(&self, number: Number) {
        self.state.lock().number = Some(number);
    }

    pub fn number(&self) -> Option<Number> {
        self.state.lock().number
    }

    /// It gets no further request.
    pub fn end(&self) {
        self.state.lock().is_ended = true;
    }

    pub fn is_ended(&self) -> bool {
        self.state.lock().is_ended
    }

    fn name(&self) -> String {
        format!("{:08x}", self.id)
    }
}

/// One volume's entries, from the oldest.
#[derive(Default)]
pub struct Entries(Mutex<Vec<Weak<Entry>>>);

impl Entries {
    pub fn add(&self) -> Arc<Entry> {
        let entry = Entry { id: rand::random(), began: Instant::now(), state: Mutex::default() };
        let (entry, all) = (Arc::new(entry), &mut *self.0.lock());
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            // Or the next would pass over all of them again.
            all.reserve(all.len());
        }
        all.push(Arc::downgrade(&entry));
        entry
    }

    /// Whether one that may write has begun within this `time`.
    pub fn has_young(&self, time: Duration) -> bool {
        self.last().is_some_and(|it| it.began.elapsed() < time && it.state.lock().may_write)
    }

    pub fn is_empty(&self) -> bool {
        self.last().is_none()
    }

    fn last(&self) -> Option<Arc<Entry>> {
        let mut all = self.0.lock();
        while all.pop_if(|it| it.strong_count() == 0).is_some() {}
        all.iter().rev().find_map(Weak::upgrade)
    }

    pub fn find(&self, id: &str) -> Option<Arc<Entry>> {
        self.all().into_iter().find(|it| it.name().eq_ignore_ascii_case(id.trim()))
    }

    pub fn list(&self) -> Vec<OpenTransaction> {
        let look = |entry: Arc<Entry>| {
            let state = entry.state.lock();
            (entry.clone(), state.concurrent.upgrade(), state.turn)
        };
        let all = Vec::from_iter(self.all().into_iter().map(look));
        let holder = all.iter().find(|it| it.2 == TurnState::Held);
        let holder = || holder.map_or("turn".into(), |it| it.0.name());
        let numbered = all.iter().filter_map(|it| Some((it.1.as_ref()?.number(), &it.0)));
        let by_number = FxHashMap::from_iter(numbered);
        let describe = |(entry, concurrent, turn): &(Arc<Entry>, Option<Arc<Concurrent>>, _)| {
            let blockers = concurrent.as_ref().map(|it| it.blockers()).unwrap_or_default();
            let name_of = |number| by_number.get(&number).map(|it| it.name());
            let mut waits_for =
                Vec::from_iter(blockers.into_iter().map(|it| name_of(it).unwrap_or("turn".into())));
            if *turn == TurnState::Awaited || concurrent.as_ref().is_some_and(|it| it.is_kept_out())
            {
                waits_for.push(holder());
            }
            waits_for.sort();
            waits_for.dedup();
            let state = entry.state.lock();
            OpenTransaction {
                id: entry.name(),
                subject: state.subject.as_ref().map(|it| it.as_str().into()),
                age_ms: entry.began.elapsed().as_millis() as u64,
                idle_ms: state.idle_since.map(|it| it.elapsed().as_millis() as u64),
                is_concurrent: concurrent.is_some(),
                holds_turn: *turn == TurnState::Held,
                waits_for,
                statement: without_values(&state.statement),
                number: state.number,
            }
        };
        all.iter().map(describe).collect()
    }

    fn all(&self) -> Vec<Arc<Entry>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
