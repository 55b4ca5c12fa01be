//! How a call fails, and how one try at it does.

use std::fmt;

use crate::{Commit, CommitId, ErrorKind, Lsn, VolumeName};

/// The result of a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Branch on [`Error::kind`].
#[derive(Clone)]
pub struct Error {
    kind: ErrorKind,
    doubt: Option<Box<Doubt>>,
    trouble: Option<Box<Trouble>>,
    is_partial: bool,
    /// The one of a feed's volumes that it is about, if `kind` does not say.
    volume: Option<Box<VolumeName>>,
}

/// A volume of a feed of rows that waits, because the rows of its next commit cannot be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trouble {
    /// The volume.
    pub volume: VolumeName,
    /// Its last commit that was delivered whole.
    pub after: Lsn,
    /// `NotADatabase`, `MalformedDatabase`, `TooLarge` or `Expired`, unless it
    /// [was handed over](Trouble::is_handover).
    pub cause: ErrorKind,
}

impl Trouble {
    /// Whether nothing is wrong: a [`Worker`](crate::Worker) has only lost the volume inside a
    /// large commit. Discard its parts, as after any trouble.
    pub fn is_handover(&self) -> bool {
        matches!(self.cause, ErrorKind::Unavailable(_))
    }

    pub(crate) fn handover(volume: VolumeName, after: Lsn) -> Self {
        Self { volume, after, cause: ErrorKind::Unavailable("it went to another worker".into()) }
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { volume, after, .. }, cause) = (self, self.cause.to_string());
        let cause = cause.strip_prefix(&format!("{volume}: ")).unwrap_or(&cause);
        write!(f, "{volume} waits after LSN {after}: {cause}")
    }
}

impl From<Trouble> for Error {
    fn from(trouble: Trouble) -> Self {
        Self::from(trouble.cause.clone()).with_trouble(trouble)
    }
}

/// What goes with an unknown outcome.
#[derive(Clone)]
struct Doubt {
    last_failure: ErrorKind,
    commit: Option<Commit>,
}

impl Error {
    /// What went wrong.
    pub fn kind(&self) -> &ErrorKind {
        &self.kind
    }

    /// What went wrong, by value.
    pub fn into_kind(self) -> ErrorKind {
        self.kind
    }

    /// The error's name, as over HTTP.
    pub fn code(&self) -> &'static str {
        self.kind.code()
    }

    /// The commit whose outcome is unknown, to pass to [`Client::settle`](crate::Client::settle).
    ///
    /// An import or a restore has none: look for its id in the volume's log.
    pub fn unsettled(&self) -> Option<&Commit> {
        self.doubt.as_ref()?.commit.as_ref()
    }

    /// Set if only one volume of a feed has stopped. Read on for the others.
    pub fn trouble(&self) -> Option<&Trouble> {
        self.trouble.as_deref()
    }

    /// Whether a feed by prefix goes on without the volumes of a damaged shard. Read on for the others.
    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    pub(crate) fn with_trouble(self, trouble: Trouble) -> Self {
        Self { trouble: Some(Box::new(trouble)), ..self }
    }

    pub(crate) fn partial(damage: ErrorKind) -> Self {
        Self { is_partial: true, ..damage.into() }
    }

    pub(crate) fn unknown(id: CommitId, last_failure: ErrorKind, commit: Option<Commit>) -> Self {
        let doubt = Some(Box::new(Doubt { last_failure, commit }));
        Self { doubt, ..ErrorKind::OutcomeUnknown { id }.into() }
    }

    /// For a change that is no commit, and so has no id of its own.
    pub(crate) fn unknown_change(last: Self) -> Self {
        Self::unknown(CommitId::stand_in(0), last.kind, None)
    }

    pub(crate) fn is_conflict(&self) -> bool {
        self.kind.is_conflict()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        matches!(self.kind, ErrorKind::Overloaded(_))
    }

    /// Whether nothing was saved, and starting over may succeed.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(self.kind, ErrorKind::Unavailable(_) | ErrorKind::Overloaded(_))
    }
}

impl From<ErrorKind> for Error {
    fn from(kind: ErrorKind) -> Self {
        let (kind, volume) = match kind {
            ErrorKind::ExpiredIn { volume, oldest } => {
                (ErrorKind::Expired { oldest }, Some(volume.into()))
            }
            kind => (kind, None),
        };
        Self { kind, doubt: None, trouble: None, is_partial: false, volume }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.kind, self.doubt.as_ref().map(|doubt| &doubt.last_failure)) {
            (ErrorKind::OutcomeUnknown { id }, Some(last)) => {
                match id.is_stand_in() {
                    true => {
                        f.write_str("the change may yet take effect; make it again to be sure")?
                    }
                    false => {
                        write!(f, "the commit with id {:?} may or may not be saved", id.as_str())?
                    }
                }
                f.write_str(": ")?;
                match last {
                    ErrorKind::OutcomeUnknown { .. } => f.write_str("the nodes cannot tell yet"),
                    last => last.fmt(f),
                }
            }
            (kind, _) => match (&self.trouble, &self.volume) {
                (Some(trouble), _) => trouble.fmt(f),
                (None, Some(volume)) => write!(f, "{volume}: {kind}"),
                (None, None) => kind.fmt(f),
            },
        }
    }
}

/// Leaves out the unsettled commit, which may be large and holds the user's data.
impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {self}", self.code())
    }
}

impl std::error::Error for Error {}

/// How one try on one node failed.
#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// The node said so.
    Answered(ErrorKind),
    /// The request was not sent, or not to its end.
    Unsent(String),
    /// The request may have arrived, and no answer did.
    Lost(String),
    /// A proxy cannot pass the request on, so only another node is worth a try.
    Blocked { why: String, may_have_arrived: bool },
    /// The node ran out of time to answer in, and goes on with the work.
    Working(ErrorKind),
    /// A start was still waiting behind others when its try ended.
    Queued,
    /// A start has met a lasting overload. Trying again would only lengthen the queue.
    Shed,
}

impl Fault {
    /// Whether a commit that met this may be saved all the same.
    pub fn leaves_doubt(&self) -> bool {
        match self {
            Self::Answered(kind) | Self::Working(kind) => {
                matches!(kind, ErrorKind::OutcomeUnknown { .. })
            }
            Self::Unsent(_) | Self::Queued | Self::Shed => false,
            Self::Lost(_) => true,
            Self::Blocked { may_have_arrived, .. } => *may_have_arrived,
        }
    }

    /// The same fault, for a request that is known not to have gone out whole.
    pub fn before_sending(self) -> Self {
        match self {
            Self::Lost(why) => Self::Unsent(why),
            Self::Blocked { why, .. } => Self::Blocked { why, may_have_arrived: false },
            Self::Answered(ErrorKind::OutcomeUnknown { .. }) => {
                Self::Unsent("the node stopped taking the commit".into())
            }
            fault => fault,
        }
    }

    /// An answer that does not fit the call tells nothing about the call.
    pub fn misfit() -> Self {
        Self::Lost("the node's answer does not fit the call".into())
    }

    pub fn into_kind(self) -> ErrorKind {
        match self {
            Self::Answered(kind) | Self::Working(kind) => kind,
            Self::Unsent(why) | Self::Lost(why) | Self::Blocked { why, .. } => {
                ErrorKind::Unavailable(why)
            }
            Self::Queued => ErrorKind::Unavailable(
                "this transaction has not begun, as earlier ones still wait for the node".into(),
            ),
            Self::Shed => ErrorKind::Overloaded(
                "this client starts transactions faster than its node answers them".into(),
            ),
        }
    }
}

impl From<ErrorKind> for Fault {
    fn from(kind: ErrorKind) -> Self {
        Self::Answered(kind)
    }
}
