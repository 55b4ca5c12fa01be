//! Whether a stream has a transaction, and whether that may have committed.
//!
//! A stream is a client's session. Its client and its node can come to disagree about its
//! transaction, and either way loses data. If only the client counts on one, the rest of a sale is
//! saved alone. If only the node has one, later writes succeed and are never saved. So one rule
//! holds: *after a transaction has failed, its stream writes nothing until the client shows that
//! it knows,* with a `ROLLBACK` or a new transaction.
//!
//! ```text
//! Idle ── BEGIN ──→ Open ── COMMIT, ROLLBACK ──→ Idle
//!   │                ├── an error rolls it back ──→ Aborted ── BEGIN ──→ Open
//!   │                └── a request is refused ────→ Spent
//!   └── the request with the BEGIN is refused ────→ Refused ── BEGIN ──→ Reopened
//! ```
//!
//! A `ROLLBACK` leads from each state to `Idle`. The state travels in the stream's *baton*, which
//! each answer gives to the client, so it holds whichever node the client asks next.

/// What a node knows of a stream's transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum StreamState {
    /// There is none, so each statement commits by itself.
    #[default]
    Idle,
    /// It was open at its holder when that last answered.
    Open,
    /// An error has rolled it back. Drivers are told that it is open, and so send no `BEGIN` of
    /// their own.
    Aborted,
    /// A whole request has failed, whose client may count on a transaction that is not there.
    Refused,
    /// A `BEGIN` has followed that. It may be a driver's own, for the rest of the failed sale.
    Reopened {
        /// Whether its request is still running. Another statement there shows a new transaction.
        is_fresh: bool,
    },
    /// A request of the open transaction was refused, so a `COMMIT` would save only a part.
    Spent {
        /// Whether it may have been saved.
        is_in_doubt: bool,
        /// Whether a `ROLLBACK` was refused too. Some drivers try no second time.
        is_given_up: bool,
    },
    /// The client has given that transaction up, and has yet to begin the next.
    GivenUp,
}

/// What a statement does to a transaction, going by its first words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "they are SQL's")]
pub enum Verb {
    Begin,
    /// `END` too.
    Commit,
    /// Not one to a savepoint.
    Rollback,
    Savepoint,
    Other,
}

/// What a request's words show. It is `false` where they leave a doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Intent {
    /// The first thing that it runs is a `BEGIN`.
    pub starts_with_begin: bool,
    /// All that it does is to give its transaction up.
    pub only_rolls_back: bool,
    /// It runs queries, and nothing else.
    pub only_queries: bool,
    /// It cannot commit, if it starts in an open transaction.
    pub stays_inside: bool,
}

/// What a refused request was meant to do. Its body may be unread, or no JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Aim {
    /// To leave a new transaction open, with work in it.
    Begin,
    /// Only to give its transaction up.
    RollBack,
    /// Anything else.
    Other,
}

/// What happens to a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A request has been decoded.
    Arrived(Intent),
    /// A statement that it [admits](StreamState::admits) is about to run.
    Started(Verb),
    /// A statement has succeeded, or has failed with an error of its own.
    Ended {
        /// Its kind.
        verb: Verb,
        /// Whether it has succeeded.
        is_ok: bool,
        /// Whether SQLite now has a transaction.
        is_open: bool,
    },
    /// The node has rolled back the transaction of a script or a batch that failed.
    ScriptFailed,
    /// The node has rolled back a transaction, as its driver closed the stream behind a failed `COMMIT`.
    CommitFailed,
    /// The request has run to its end.
    Answered,
    /// The whole request has failed. This follows `Arrived`, or the last request: all else is undone.
    Refused {
        /// What it was meant to do.
        aim: Aim,
        /// Whether it, or an earlier sending, may have committed.
        is_unknown: bool,
    },
}

impl StreamState {
    /// The state after an event.
    #[must_use]
    pub fn step(self, event: Event) -> Self {
        match (self, event) {
            (Self::Spent { is_given_up: true, .. }, Event::Arrived(intent))
                if intent.starts_with_begin =>
            {
                Self::GivenUp
            }
            (Self::Idle, Event::Started(_)) => self,
            (_, Event::Started(Verb::Rollback))
            | (Self::Reopened { is_fresh: true }, Event::Started(_)) => Self::Open,
            (_, Event::Ended { verb, is_ok, is_open }) => {
                self.after_statement(verb, is_ok, is_open)
            }
            (_, Event::ScriptFailed) => Self::Aborted,
            (_, Event::CommitFailed) | (Self::GivenUp, Event::Answered) => Self::Refused,
            (Self::Reopened { .. }, Event::Answered) => Self::Reopened { is_fresh: false },
            (_, Event::Refused { aim, is_unknown }) => self.after_refusal(aim, is_unknown),
            (_, Event::Arrived(_) | Event::Started(_) | Event::Answered) => self,
        }
    }

    fn after_statement(self, verb: Verb, is_ok: bool, is_open: bool) -> Self {
        let meant_to_end = is_ok || matches!(verb, Verb::Commit | Verb::Rollback);
        match (self, is_open) {
            (Self::Idle | Self::Aborted | Self::GivenUp, true) => Self::Open,
            (Self::Refused, true) => Self::Reopened { is_fresh: true },
            (Self::Open, false) if meant_to_end => Self::Idle,
            (Self::Open, false) => Self::Aborted,
            (Self::Reopened { .. }, false) => Self::Refused,
            _ => self,
        }
    }

    fn after_refusal(self, aim: Aim, is_unknown: bool) -> Self {
        match self {
            Self::Spent { is_in_doubt, is_given_up } => Self::Spent {
                is_in_doubt: is_in_doubt || is_unknown,
                is_given_up: aim == Aim::RollBack || (is_given_up && aim != Aim::Begin),
            },
            // Its holder may know nothing of this, and meets a ban only if it has something to save.
            _ if self.is_held_open() => {
                Self::Spent { is_in_doubt: is_unknown, is_given_up: aim == Aim::RollBack }
            }
            // A refusal tells a driver nothing of the transaction, so it may now send its own BEGIN.
            _ if aim == Aim::Begin || self == Self::Aborted => Self::Refused,
            _ => self,
        }
    }

    /// Whether a statement may run. A failed stream may read, and may begin or roll back.
    pub fn admits(self, verb: Verb, writes: bool) -> bool {
        match (self, verb) {
            (Self::Idle | Self::Open | Self::Reopened { is_fresh: true }, _)
            | (_, Verb::Rollback) => true,
            // A savepoint may be meant as one inside the transaction that has failed.
            (Self::Spent { .. }, _) | (_, Verb::Commit | Verb::Savepoint) => false,
            (_, Verb::Begin) => true,
            (_, Verb::Other) => !writes,
        }
    }

    /// Whether its client is told that there is no transaction. Drivers go by that to send a
    /// `ROLLBACK`, and to leave out a `BEGIN` of their own.
    pub fn shows_autocommit(self) -> bool {
        self == Self::Idle
    }

    /// Whether some node holds a transaction for it, or has held one.
    pub fn is_held_open(self) -> bool {
        matches!(self, Self::Open | Self::Reopened { .. } | Self::Spent { .. })
    }

    /// Whether a request may go on with what the holder has. Any other ends that.
    pub fn may_resume(self, intent: Intent) -> bool {
        !self.is_spent() || intent.only_rolls_back
    }

    /// Whether it can only roll back.
    pub fn is_spent(self) -> bool {
        matches!(self, Self::Spent { .. })
    }

    /// Whether an earlier request may have saved its transaction. Drivers roll back after a failed
    /// `COMMIT` and may raise that error in its place, so no refusal may then say "not saved".
    pub fn is_in_doubt(self) -> bool {
        matches!(self, Self::Spent { is_in_doubt: true, .. })
    }

    /// With `false`, no sending of this request can commit.
    pub fn might_commit(self, intent: Intent) -> bool {
        !(self.is_held_open() && intent.stays_inside)
    }

    /// Whether the outcome of a held stream's request is unknown, if this sending cannot run.
    pub fn might_have_committed(self, intent: Intent) -> bool {
        self.might_commit(intent) && !intent.only_queries && !intent.only_rolls_back
    }
}
