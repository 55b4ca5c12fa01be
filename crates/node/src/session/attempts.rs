//! A session's open attempts, each known by the number of the call that opened it.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Result};
use rustc_hash::FxHashMap;
use tokio::sync::RwLock;

use crate::api::Attempt;
use crate::bounds::Ticket;

const ATTEMPTS_MAX: usize = 1 << 15;
/// What an open attempt counts as among the node's streams.
const ATTEMPT_BYTES: usize = 1 << 10;
/// How often the session is to call [`Attempts::sweep`].
pub const SWEEP_GAP: Duration = Duration::from_secs(60);
/// An attempt expires after this many whole gaps without a call. That is far longer than a turn,
/// all of which a client may spend in its own cache.
const IDLE_MINUTES_MAX: u8 = 10;

pub enum Open {
    Alone(Attempt),
    /// Reads share it. Its finish waits for them.
    Read(Shared),
}

/// `None` once the finish has taken it.
pub type Shared = Arc<RwLock<Option<Attempt>>>;

impl Open {
    pub async fn take(self) -> Result<Attempt> {
        match self {
            Self::Alone(attempt) => Ok(attempt),
            Self::Read(shared) => shared.write().await.take().ok_or_else(closed),
        }
    }
}

struct Entry {
    /// `None` while the call that may open the attempt runs, so that it can be abandoned early.
    open: Option<Open>,
    /// Since a call last named it.
    sweeps: u8,
}

pub struct Attempts {
    entries: FxHashMap<u64, Entry>,
    /// Counts the session, and `counted` attempts: the most that were open since the last sweep.
    ticket: Ticket,
    counted: usize,
    highest_expired: Option<u64>,
}

impl Attempts {
    pub fn new(ticket: Ticket) -> Self {
        Self { entries: FxHashMap::default(), ticket, counted: 0, highest_expired: None }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Makes room for the attempt that this call may open.
    pub fn expect(&mut self, number: u64) -> Result<()> {
        if self.entries.len() >= ATTEMPTS_MAX {
            return Err(Error::Overloaded(format!(
                "a session has at most {ATTEMPTS_MAX} open attempts; finish or abandon some"
            )));
        }
        if self.entries.len() == self.counted {
            self.ticket.grow(ATTEMPT_BYTES)?;
            self.counted += 1;
        }
        self.entries.insert(number, Entry { open: None, sweeps: 0 });
        Ok(())
    }

    /// Takes what a call has opened, unless that was abandoned meanwhile.
    pub fn record(&mut self, number: u64, attempt: Option<Attempt>) {
        if let Some(Entry { open: slot @ None, .. }) = self.entries.get_mut(&number) {
            match attempt {
                Some(attempt) => *slot = Some(Open::Alone(attempt)),
                None => self.abandon(number),
            }
        }
    }

    /// An attempt, for a read.
    pub fn get(&mut self, number: u64) -> Result<Shared> {
        let shared = self.entries.get_mut(&number).and_then(|entry| {
            let shared = match entry.open.take()? {
                Open::Alone(attempt) => Arc::new(RwLock::new(Some(attempt))),
                Open::Read(shared) => shared,
            };
            *entry = Entry { open: Some(Open::Read(shared.clone())), sweeps: 0 };
            Some(shared)
        });
        shared.ok_or_else(|| self.missing(number))
    }

    /// Takes an attempt out for the call that finishes it, which may open the next.
    pub fn finish(&mut self, number: u64, call: u64) -> Result<Open> {
        let open = self.entries.remove(&number).and_then(|entry| entry.open);
        let open = open.ok_or_else(|| self.missing(number))?;
        self.expect(call).map(|()| open)
    }

    pub fn abandon(&mut self, number: u64) {
        self.entries.remove(&number);
    }

    /// They end on a task that yields. One connection can hold millions, and ending those at once
    /// would hold up the thread's other clients for seconds.
    pub fn abandon_all(&mut self) {
        if self.entries.is_empty() {
            return;
        }
        let entries = std::mem::take(&mut self.entries);
        tokio::spawn(async move {
            for entry in entries.into_values() {
                drop(entry);
                tokio::task::consume_budget().await;
            }
        });
    }

    /// Ends the attempts that their client has forgotten, and gives back the room that is unused.
    pub fn sweep(&mut self) {
        self.entries.retain(|number, entry| {
            entry.sweeps += 1;
            let has_expired = entry.sweeps > IDLE_MINUTES_MAX;
            self.highest_expired = self.highest_expired.max(has_expired.then_some(*number));
            !has_expired
        });
        self.entries.shrink_to_fit();
        self.ticket.shrink((self.counted - self.entries.len()) * ATTEMPT_BYTES);
        self.counted = self.entries.len();
    }

    fn missing(&self, number: u64) -> Error {
        if Some(number) > self.highest_expired {
            return closed();
        }
        Error::Unavailable(format!(
            "that attempt has ended, as one does after {IDLE_MINUTES_MAX} minutes without a call; \
             nothing was saved, so begin again"
        ))
    }
}

impl Drop for Attempts {
    fn drop(&mut self) {
        self.abandon_all();
    }
}

pub fn closed() -> Error {
    Error::Invalid("no attempt with that number is open in this session".into())
}
