//! How a request or one of its statements fails.

use fencepost_core::{Commit, CommitId, Error, Lsn};
use serde::{Deserialize, Serialize};

use crate::hrana;
use crate::ids::Id;
use crate::limits::RUN_TIME_MAX;

/// No client sees these codes.
const DECLINED: &str = "DECLINED";
const COLD: &str = "COLD";
const SEARCHING: &str = "SEARCHING";
const MUST_WAIT: &str = "MUST_WAIT";
const LONG: &str = "LONG";
const WORN: &str = "WORN";
const NO_TURN: &str = "NO_TURN";
const REPORT: &str = "REPORT";
const BLOCKED: &str = "BLOCKED";

const UNSEARCHABLE: &str = "this id cannot be looked for";
const CROWDED: &str = "other SQL has this node's cores; nothing was saved, so try again later";
const TOO_SLOW: &str = "SQLITE_INTERRUPT";

/// Why a write to a past state is forbidden.
pub const PAST_ONLY_READS: &str = "SQL on a past state only reads; fork that state to change it";

/// The end of a whole request, and of its stream. Nothing of it is saved, unless `error` is
/// [`Error::OutcomeUnknown`]. [`Error::Identical`] says that an earlier sending was saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// What kind it is.
    pub error: Error,
    /// Its name for a libSQL client.
    pub code: String,
    /// What happened and what to do.
    pub message: String,
}

impl Failure {
    pub(crate) fn new(code: &str, kind: fn(String) -> Error, message: impl Into<String>) -> Self {
        Self { code: code.into(), ..kind(message.into()).into() }
    }

    /// The request may have committed under this id.
    pub fn unknown(id: CommitId) -> Self {
        Error::OutcomeUnknown { id }.into()
    }

    /// The commit at `lsn` has the id that the transaction was given.
    pub(crate) fn already_saved(lsn: Lsn) -> Self {
        let message = format!(
            "a transaction with this id was saved at LSN {lsn}, so it was not applied again"
        );
        Self { error: Error::Identical { head: lsn, lsn }, code: "ALREADY_SAVED".into(), message }
    }

    /// The commits that would have an earlier sending of the transaction cannot be searched.
    pub(crate) fn unsearchable(id: &CommitId, why: &str) -> Self {
        let message = format!(
            "{UNSEARCHABLE}, as {why}. This sending was not saved, but an earlier one \
             may be. Look for its rows, and give it a new id only if it is not saved"
        );
        Self { message, ..Self::unknown(id.clone()) }
    }

    /// Whether every id with the same LSN would fail too.
    pub fn is_unsearchable(&self) -> bool {
        self.message.starts_with(UNSEARCHABLE)
    }

    pub(crate) fn id_out_of_reach(id: &CommitId) -> Self {
        Self::unsearchable(id, "commits after its LSN are deleted or damaged")
    }

    pub(crate) fn still_searching() -> Self {
        let message = "the node is still looking for this id among the commits after its LSN; this \
                       sending was not saved, so send it again with the same id";
        Error::Unavailable(message.into()).into()
    }

    /// The request made this commit, but a replay of it writes other bytes. To a client that gave no
    /// id, every code but `OUTCOME_UNKNOWN` means that nothing was saved.
    pub(crate) fn replay_differs(commit: &Commit) -> Self {
        match commit.attributes.transaction() {
            Some(_) => Self::already_saved(commit.lsn()),
            None => Self::results_lost(commit),
        }
    }

    /// The request made this commit, but its results cannot be had.
    pub fn results_lost(commit: &Commit) -> Self {
        let lsn = commit.lsn();
        let message = format!(
            "the transaction was saved at LSN {lsn}, but its results were lost with the node that \
             ran it; do not run it again"
        );
        Self { message, ..Self::unknown(commit.id.clone()) }
    }

    /// An earlier request with the same baton made this commit. Its SQL may have been another.
    pub(crate) fn baton_used(commit: &Commit) -> Self {
        let message = format!(
            "an earlier request with this baton saved its transaction at LSN {}; do not run that \
             again. This request was not run",
            commit.lsn()
        );
        Self { message, ..Self::unknown(commit.id.clone()) }
    }

    /// A request that another node passed on was not run, so that node may run it.
    pub fn declined() -> Self {
        Self::new(DECLINED, Error::Unavailable, "the request was passed on too late")
    }

    /// See [`Failure::declined`].
    pub fn is_declined(&self) -> bool {
        self.code == DECLINED
    }

    /// A request would have waited for a page in its turn. No client is told this.
    pub(crate) fn cold() -> Self {
        Self::new(COLD, Error::Unavailable, "the node lacks a page")
    }

    pub(crate) fn is_cold(&self) -> bool {
        self.code == COLD || self.code == SEARCHING || self.is_wait()
    }

    /// A run would have waited for the node, where it may not. No client is told this.
    pub(crate) fn must_wait() -> Self {
        Self::new(MUST_WAIT, Error::Unavailable, "the request must wait for the node")
    }

    pub(crate) fn is_wait(&self) -> bool {
        self.code == MUST_WAIT
    }

    /// A request would have waited in its turn for the search for this id. No client is told this.
    pub(crate) fn searching(id: &Id) -> Self {
        Self { message: id.text.to_string(), code: SEARCHING.into(), ..Self::still_searching() }
    }

    pub(crate) fn searched_id(&self) -> Option<Id> {
        Id::parse(&self.message).filter(|_| self.code == SEARCHING)
    }

    /// A request that ran as brief needs a thread of its own. No client is told this.
    pub(crate) fn long() -> Self {
        Self::new(LONG, Error::Unavailable, "the request is not brief")
    }

    pub(crate) fn is_long(&self) -> bool {
        self.code == LONG
    }

    /// What earlier requests have left on a connection is in this one's way, so it needs a new one.
    pub(crate) fn worn() -> Self {
        Self::new(WORN, Error::Unavailable, "the connection does not fit the request")
    }

    pub(crate) fn is_worn(&self) -> bool {
        self.code == WORN
    }

    /// A concurrent transaction's run must start again, after any wait. No client is told this.
    pub(crate) fn blocked() -> Self {
        Self::new(BLOCKED, Error::Unavailable, "the request must wait for another transaction")
    }

    pub(crate) fn is_blocked(&self) -> bool {
        self.code == BLOCKED
    }

    /// A run without a turn was not saved. No client is told this.
    pub(crate) fn for_want_of_turn() -> Self {
        Self::new(NO_TURN, Error::Unavailable, "the request needs a turn")
    }

    pub(crate) fn is_for_want_of_turn(&self) -> bool {
        self.code == NO_TURN
    }

    pub(crate) fn node_full() -> Self {
        let message = "this node's memory for SQL is in use; nothing was saved, so try again later";
        Self::new("SQLITE_NOMEM", Error::Overloaded, message)
    }

    /// Whether other requests have the node's memory.
    pub fn is_node_full(&self) -> bool {
        self.is_out_of_memory() && matches!(self.error, Error::Overloaded(_))
    }

    /// Whether the request is past a limit on size, some of which depend on the node's memory.
    pub fn is_too_large(&self) -> bool {
        matches!(self.error, Error::TooLarge(_)) && !self.is_too_slow()
    }

    /// Whether rows or the schema may have caused it, and not only a want of time or memory.
    pub(crate) fn may_tell_of_data(&self) -> bool {
        matches!(self.error, Error::Invalid(_)) || (self.is_too_large() && !self.is_out_of_memory())
    }

    /// The request has used up its time.
    pub fn late() -> Self {
        let message =
            "the request did not get its turn and finish in time; nothing was saved, so try again";
        Error::Unavailable(message.into()).into()
    }

    pub(crate) fn is_late(&self) -> bool {
        self.message == Self::late().message
    }

    /// A read must run again as a report. No client is told this.
    pub(crate) fn for_report() -> Self {
        Self::new(REPORT, Error::Unavailable, "the read needs more time or memory")
    }

    /// Whether it is to run again [as a report](crate::reports::AsReport::Now).
    pub fn needs_report(&self) -> bool {
        self.code == REPORT
    }

    pub(crate) fn report_too_slow(time_max: std::time::Duration) -> Self {
        let message = format!(
            "a read may take {} s on this node, with its wait for a place; divide it, or run it on a \
             replica",
            time_max.as_secs_f64()
        );
        Self::new(TOO_SLOW, Error::TooLarge, message)
    }

    /// Other SQL has had the cores.
    pub(crate) fn crowded() -> Self {
        Error::Overloaded(CROWDED.into()).into()
    }

    pub(crate) fn is_crowded(&self) -> bool {
        matches!(&self.error, Error::Overloaded(why) if why == CROWDED)
    }

    pub(crate) fn is_out_of_memory(&self) -> bool {
        self.code == "SQLITE_NOMEM"
    }

    pub(crate) fn is_too_slow(&self) -> bool {
        self.code == TOO_SLOW
    }

    /// Whether another commit came first, or one that the request saw was lost.
    pub(crate) fn is_lost(&self) -> bool {
        matches!(self.error, Error::Conflict { .. })
    }

    pub(crate) fn misnamed(rule: &str) -> Self {
        Error::Invalid(format!("fencepost_id() {rule}; nothing was saved")).into()
    }

    pub(crate) fn named_twice() -> Self {
        Self::misnamed("takes one id for a transaction, and for all that one request commits")
    }

    pub(crate) fn note_lost() -> Self {
        let message = "fencepost_note() needs a commit to go with; call it inside the transaction, or \
                       in the same request as the statement that writes";
        Error::Invalid(message.into()).into()
    }

    pub(crate) fn note_shared() -> Self {
        let message = "this request commits a transaction that has a note together with another, \
                       which would get that note too; nothing was saved. Send it in a request of its own";
        Error::Invalid(message.into()).into()
    }

    /// The stream that a baton names is gone.
    pub fn expired() -> Self {
        let message = "the stream has failed, or was silent or kept other writers waiting for too \
                       long, or its node is gone; roll its transaction back, and run that again";
        Self::new("STREAM_EXPIRED", Error::Invalid, message)
    }

    /// The same, but an operator has ended its transaction. So no driver must run that again by itself.
    pub(crate) fn ended() -> Self {
        let message = "an operator has ended the transaction, and nothing of it was saved";
        Self::new("TRANSACTION_ENDED", Error::Invalid, message)
    }

    /// As [`expired`](Self::expired), but no node can tell now whether an earlier request has committed its transaction.
    pub(crate) fn unsettled() -> Self {
        let message = "the stream is out of reach, and this request was not run. If you have sent \
                       COMMIT, send that again to learn its outcome; otherwise roll its transaction \
                       back, and run that again";
        Error::Unavailable(message.into()).into()
    }

    /// A statement would run by itself, which its client may mean as part of a transaction.
    pub(crate) fn never_began() -> Self {
        let message = "an earlier request of this transaction has failed; send ROLLBACK, and run \
                       the transaction again from its BEGIN";
        Self::new(&Self::expired().code, Error::Invalid, message)
    }

    pub(crate) fn begin_lost() -> Self {
        let message = "this request opens a transaction and at once closes its stream, so later \
                       statements would each commit alone; nothing was saved, so start with your \
                       driver's transaction(), or with BEGIN in Python";
        Error::Invalid(message.into()).into()
    }

    /// With `false`, no run of the request has saved anything, or ever will.
    pub(crate) fn may_be_saved(&self) -> bool {
        matches!(self.error, Error::OutcomeUnknown { .. } | Error::Identical { .. })
    }

    /// See [`Failure::expired`].
    pub fn is_expired(&self) -> bool {
        [Self::expired(), Self::ended()].iter().any(|it| it.code == self.code)
    }

    pub(crate) fn lost(head: Lsn) -> Self {
        Error::Conflict { head }.into()
    }

    pub(crate) fn too_large(what: String) -> Self {
        Self::new("SQLITE_TOOBIG", Error::TooLarge, format!("{what}; nothing was saved"))
    }

    /// A result is `what`, and can be fetched `as_type`.
    pub(crate) fn not_json(what: &str, as_type: &str) -> Self {
        Error::Invalid(format!(
            "a result is {what}, which JSON cannot carry; nothing was saved, so CAST it AS {as_type}"
        ))
        .into()
    }

    pub(crate) fn setting_lost() -> Self {
        let message = "foreign keys would be on again for the next statement, as libSQL's clients \
                       close their streams; nothing was saved, so send the whole migration as one script that \
                       ends with PRAGMA foreign_keys = ON, or use migrate() in JavaScript";
        Self::new("FOREIGN_KEYS", Error::Invalid, message)
    }

    pub(crate) fn drop_cascades(table: &str) -> Self {
        let message = format!(
            "dropping {table:?} would delete or change rows that refer to it, as foreign keys are \
             on; nothing was saved. To keep them, send the whole migration as one script, with \
             PRAGMA foreign_keys = OFF before BEGIN. To let them go, DELETE the table's rows first, \
             in the same transaction"
        );
        Self::new("FOREIGN_KEYS", Error::Invalid, message)
    }

    pub(crate) fn copy_differs(table: &str, copy: &str) -> Self {
        Error::Invalid(format!(
            "{table:?} differs from its copy {copy:?}, as after a sale in the middle of drizzle-kit \
             push, so it was not dropped. Drop the copy, and send the rebuild as one script or \
             transaction, as drizzle-kit migrate does"
        ))
        .into()
    }

    pub(crate) fn too_slow() -> Self {
        let message = format!(
            "a request's SQL, and a transaction that writes, may take {} s; nothing was saved, so \
             divide the work, or run it through the SQLite extension",
            RUN_TIME_MAX.as_secs()
        );
        Self::new(TOO_SLOW, Error::TooLarge, message)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let (code, message) = match &error {
            Error::Conflict { .. } => (
                "SQLITE_BUSY".into(),
                "another commit changed what the transaction has seen, or its node failed; nothing \
                 was saved, so run it again, with BEGIN IMMEDIATE if it reads before it writes"
                    .into(),
            ),
            Error::OutcomeUnknown { id } => (
                error.code().to_uppercase(),
                format!(
                    "the transaction may or may not be saved; if it has called fencepost_id(), send it \
                     again, and otherwise look for the id {id} in `fencepost log`"
                ),
            ),
            _ => (error.code().to_uppercase(), error.to_string()),
        };
        Self { error, code, message }
    }
}

/// Why a statement did not finish.
pub enum Stop {
    /// The request goes on.
    Statement(hrana::Error),
    Request(Failure),
}

impl Stop {
    pub fn statement(code: &str, message: impl Into<String>) -> Self {
        Self::Statement(hrana::Error { code: code.into(), message: message.into() })
    }

    pub fn read_only() -> Self {
        Self::statement("SQLITE_READONLY", "the transaction began as READONLY")
    }

    /// For a statement of the node's own, whose error ends the request.
    pub fn into_failure(self) -> Failure {
        match self {
            Self::Statement(error) => Failure::new(&error.code, Error::Invalid, error.message),
            Self::Request(failure) => failure,
        }
    }
}

impl<E: Into<Failure>> From<E> for Stop {
    fn from(failure: E) -> Self {
        Self::Request(failure.into())
    }
}
