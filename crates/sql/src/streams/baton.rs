//! What a client sends in order to go on with a stream, and its bytes.

use fencepost_core::{CommitId, Head, Lsn};
use fencepost_outcome::{StreamState, stream::Event};
use serde::{Deserialize, Serialize};

/// A stream, or the name under which a node holds it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub enum Baton {
    /// All that there is to the stream. Any node can go on with it.
    Free(Settings),
    /// A node holds it. The rest of the baton lets any node roll it back if it expires.
    Held {
        /// Under which it is held. Each is good for one request.
        number: Number,
        /// Its settings.
        settings: Settings,
        /// The state that its open transaction has shown, if that may not be saved.
        provisional: Option<Head>,
    },
}

impl Default for Baton {
    fn default() -> Self {
        Self::Free(Settings::unpack((1, 0), false))
    }
}

impl Baton {
    /// The rows that its stream has changed last, and in all. They are not serialized with the rest.
    pub fn changes(&mut self) -> &mut (u64, u64) {
        let (Self::Free(settings) | Self::Held { settings, .. }) = self;
        &mut settings.changes
    }

    /// What is known of its transaction.
    pub fn state(&self) -> StreamState {
        let (Self::Free(settings) | Self::Held { settings, .. }) = self;
        settings.state
    }

    /// The same stream in another state. One whose transaction is given up needs no holder.
    #[must_use]
    pub fn with_state(mut self, state: StreamState) -> Self {
        let (Self::Free(settings) | Self::Held { settings, .. }) = &mut self;
        settings.state = state;
        if state == StreamState::GivenUp { Self::Free(*settings) } else { self }
    }

    /// The id under which any request with this baton commits, if its stream is held.
    pub fn commit_id(&self) -> Option<CommitId> {
        let Self::Held { number, .. } = self else { return None };
        Some(number.commit_id())
    }
}

/// Its upper half is an LSN that was durable when it was drawn, and its lower half is random. The
/// numbers of one open transaction differ only in the last 16 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Number(u128);

impl Number {
    pub(super) fn draw(after: Lsn) -> Self {
        Self(u128::from(after.0) << 64 | u128::from(rand::random::<u64>()))
    }

    /// The transaction has shown no state from before this one.
    pub fn after(self) -> Lsn {
        Lsn((self.0 >> 64) as u64)
    }

    /// See [`Baton::commit_id`].
    pub fn commit_id(self) -> CommitId {
        CommitId::from_random(self.transaction())
    }

    pub(super) fn transaction(self) -> u128 {
        self.0 & !u128::from(u16::MAX)
    }

    pub(super) fn next(self) -> Self {
        Self(self.transaction() | u128::from((self.0 as u16).wrapping_add(1)))
    }
}

/// What a connection is told of a stream before each request.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub(crate) state: StreamState,
    pub(crate) foreign_keys: bool,
    /// Whether `defer_foreign_keys` is on for a transaction that has yet to begin.
    pub(crate) defers_keys: bool,
    /// Whether a token that writes has used the stream.
    pub(crate) has_had_writer: bool,
    pub(crate) last_insert_rowid: i64,
    /// See [`Baton::changes`].
    pub(crate) changes: (u64, u64),
}

/// A baton as the last release reads it too. It has only the states that an answer leaves.
#[derive(Serialize, Deserialize)]
enum Packed {
    Free((u8, i64)),
    Held { number: Number, settings: (u8, i64), provisional: Option<Head>, is_open: bool },
}

const HAS_FAILED: u8 = 8;
const WAS_ABORTED: u8 = 16;

impl Settings {
    pub(crate) fn step(&mut self, event: Event) {
        self.state = self.state.step(event);
    }

    fn unpack((flags, last_insert_rowid): (u8, i64), is_open: bool) -> Self {
        let state = match (flags & HAS_FAILED != 0, is_open) {
            (false, false) => StreamState::Idle,
            (false, true) => StreamState::Open,
            (true, true) => StreamState::Reopened { is_fresh: false },
            (true, false) if flags & WAS_ABORTED != 0 => StreamState::Aborted,
            (true, false) => StreamState::Refused,
        };
        Self {
            state,
            foreign_keys: flags & 1 != 0,
            defers_keys: flags & 2 != 0,
            has_had_writer: flags & 4 != 0,
            last_insert_rowid,
            changes: (0, 0),
        }
    }

    fn pack(self) -> (u8, i64) {
        let state = match self.state {
            StreamState::Idle | StreamState::Open => 0,
            StreamState::Aborted => HAS_FAILED | WAS_ABORTED,
            _ => HAS_FAILED,
        };
        let flags = u8::from(self.foreign_keys)
            | u8::from(self.defers_keys) << 1
            | u8::from(self.has_had_writer) << 2;
        (flags | state, self.last_insert_rowid)
    }
}

impl From<Packed> for Baton {
    fn from(packed: Packed) -> Self {
        match packed {
            Packed::Free(settings) => Self::Free(Settings::unpack(settings, false)),
            Packed::Held { number, settings, provisional, is_open } => {
                Self::Held { number, settings: Settings::unpack(settings, is_open), provisional }
            }
        }
    }
}

impl From<Baton> for Packed {
    fn from(baton: Baton) -> Self {
        let is_open = baton.state().is_held_open();
        match baton {
            Baton::Free(settings) => Self::Free(settings.pack()),
            Baton::Held { number, settings, provisional } => {
                Self::Held { number, settings: settings.pack(), provisional, is_open }
            }
        }
    }
}
