//! Every way in which a request fails, sorted by what the caller does next.

use serde::{Deserialize, Serialize};

use crate::{CommitId, Lsn, PageNo, VolumeName};

/// The result of a request.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each message says what the fields are")]
pub enum Error {
    /// The request is malformed. Fix it.
    #[error("{0}")]
    Invalid(String),
    /// The request is past a limit, which the message names.
    #[error("{0}")]
    TooLarge(String),
    /// The token is missing, malformed or expired.
    #[error("{0}")]
    Unauthenticated(String),
    /// The token does not cover the request.
    #[error("{0}")]
    Forbidden(String),
    /// `head` is the LSN of the deletion, or 0 if the volume never existed.
    #[error("there is no volume {volume}; a commit with base {head} creates it")]
    NoSuchVolume { volume: VolumeName, head: Lsn },
    #[error("there is no page {page}; at this LSN the volume has {page_count} pages")]
    NoSuchPage { page: PageNo, page_count: u32 },
    #[error("there is no LSN {lsn} yet; the head is {head}")]
    NoSuchLsn { lsn: Lsn, head: Lsn },
    /// Not committed, by this or any earlier attempt.
    #[error("the volume changed after the commit's base; read at the head, {head}, and try again")]
    Conflict { head: Lsn },
    /// A conflict for a commit without an id. It is not saved again, but the commit at `lsn` may be
    /// an earlier sending of it, or another writer's that happens to be the same.
    #[error(
        "LSN {lsn} has the same base and content, and without an id nobody can tell whose it is. \
         If you sent this commit before, it may be saved there; if not, read at the head, {head}, \
         and try again"
    )]
    Identical { head: Lsn, lsn: Lsn },
    /// A cursor or a snapshot names a state that the volume's history does not have.
    #[error(
        "LSN {lsn} of {volume} no longer has the checksum that it had, as happens when a bucket is \
         put back from a copy; drop what you kept of the volume and read it afresh"
    )]
    Diverged { volume: VolumeName, lsn: Lsn },
    #[error("that is older than the retention; the oldest LSN kept is {oldest}")]
    Expired { oldest: Lsn },
    /// What ends a feed of several volumes in that case. The Rust client gives it as `Expired`.
    #[doc(hidden)]
    #[error("{volume}: its cursor is older than the retention; the oldest LSN kept is {oldest}")]
    ExpiredIn { volume: VolumeName, oldest: Lsn },
    /// This request committed nothing and never will. Wait, then try again.
    #[error("{0}")]
    Overloaded(String),
    /// This request committed nothing and never will. Try again, here or on another node.
    #[error("{0}")]
    Unavailable(String),
    #[error(
        "it may or may not be saved; send it again unchanged, a commit with its id, to find out"
    )]
    OutcomeUnknown { id: CommitId },
    /// An object in the bucket is missing or corrupt.
    #[error("the object {object} is damaged: {reason}; run `fencepost verify`")]
    Damaged { object: String, reason: String },
    /// Rows were asked of a volume that holds something else.
    #[error("{0}")]
    NotADatabase(String),
    /// The volume's pages are as they were committed, but break SQLite's file format.
    #[error("{0}")]
    MalformedDatabase(String),
    /// The bucket is a copy, so a named consumer may have handled commits that are lost. It waits for
    /// an operator. The code is that of [`Error::Diverged`].
    #[error("{0}")]
    Unconfirmed(String),
}

impl Error {
    /// Whether it keeps one volume of a feed of rows from going on, and no other.
    pub fn is_trouble(&self) -> bool {
        matches!(
            self,
            Self::NotADatabase(_)
                | Self::MalformedDatabase(_)
                | Self::TooLarge(_)
                | Self::Expired { .. }
        )
    }

    /// The error's name in the public interface.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Invalid(_) => "invalid",
            Self::TooLarge(_) => "too_large",
            Self::Unauthenticated(_) => "unauthenticated",
            Self::Forbidden(_) => "forbidden",
            Self::NoSuchVolume { .. } => "no_such_volume",
            Self::NoSuchPage { .. } => "no_such_page",
            Self::NoSuchLsn { .. } => "no_such_lsn",
            Self::Conflict { .. } | Self::Identical { .. } => "conflict",
            Self::Diverged { .. } | Self::Unconfirmed(_) => "diverged",
            Self::Expired { .. } | Self::ExpiredIn { .. } => "expired",
            Self::Overloaded(_) => "overloaded",
            Self::Unavailable(_) => "unavailable",
            Self::OutcomeUnknown { .. } => "outcome_unknown",
            Self::Damaged { .. } => "damaged",
            Self::NotADatabase(_) => "not_a_database",
            Self::MalformedDatabase(_) => "malformed_database",
        }
    }

    /// Whether a commit was refused for good: no sending with its id has applied or ever will.
    pub fn is_conflict(&self) -> bool {
        matches!(self, Self::Conflict { .. } | Self::Identical { .. })
    }

    /// Whether the same request may succeed later or elsewhere.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Overloaded(_) | Self::Unavailable(_) | Self::OutcomeUnknown { .. })
    }

    /// Damage to the object with this key.
    pub fn damaged(object: impl Into<String>, reason: impl ToString) -> Self {
        Self::Damaged { object: object.into(), reason: reason.to_string() }
    }
}
