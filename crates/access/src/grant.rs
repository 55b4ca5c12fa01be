//! What one token allows.

use std::time::{Duration, SystemTime};

use fencepost_core::{Author, Error, Proposal, Resize, Result, VolumeName};
use serde::{Deserialize, Serialize};

/// An open stream looks at the time of day at least this often, in case the clock was set.
const EXPIRY_CHECK: Duration = Duration::from_secs(60);
const METRICS_PREFIX: &str = "(metrics only)";

/// The volumes that a token covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Those whose names start with this. Empty covers all.
    Prefix(String),
    /// Just one.
    Volume(VolumeName),
}

impl Scope {
    /// That of a token which gets the metrics and nothing else. It is a prefix that no name has. So
    /// release 0.6 gives it nothing, and still reads a list of revocations that has it.
    pub fn metrics() -> Self {
        Self::Prefix(METRICS_PREFIX.into())
    }

    fn is_metrics(&self) -> bool {
        matches!(self, Self::Prefix(prefix) if prefix == METRICS_PREFIX)
    }
}

/// A token's claims.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The volumes that it may read.
    pub scope: Scope,
    /// Whether it may also commit to them.
    pub write: bool,
    /// The named consumer whose cursors it may move.
    pub consumer: Option<String>,
    /// When it expires, in seconds since 1970.
    #[serde(rename = "exp")]
    pub expires_s: u64,
    /// Whether it may commit, but not delete, restore or import. `write` is then false.
    #[serde(default, skip_serializing_if = "is_default")]
    pub till: bool,
    /// Whose it is. Its commits have this as their author.
    #[serde(rename = "sub", default, skip_serializing_if = "is_default")]
    pub subject: Option<Author>,
    /// The subject's last revocation before it was issued. Only a later one ends it.
    #[serde(rename = "rev", default, skip_serializing_if = "is_default")]
    pub after_revocation: u64,
    /// The number of the secret that signed it.
    #[serde(skip)]
    pub secret: u32,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Grant {
    /// A grant that only reads.
    pub fn new(scope: Scope, expires_s: u64) -> Self {
        let (write, consumer, till, subject, after_revocation, secret) = Default::default();
        Self { scope, write, consumer, expires_s, till, subject, after_revocation, secret }
    }

    /// What a node that asks for no token allows.
    pub(crate) fn everything() -> Self {
        Self { write: true, ..Self::new(Scope::Prefix(String::new()), u64::MAX) }
    }

    /// Whether this is [`Grant::everything`]. Every token expires.
    pub(crate) fn is_tokenless(&self) -> bool {
        self.expires_s == u64::MAX
    }

    pub(crate) fn may_read(&self, volume: &VolumeName) -> Result<()> {
        let covered = match &self.scope {
            Scope::Prefix(prefix) => volume.as_str().starts_with(prefix),
            Scope::Volume(only) => volume == only,
        };
        if covered { Ok(()) } else { Err(self.outside()) }
    }

    pub(crate) fn may_write(&self, volume: &VolumeName) -> Result<()> {
        self.may_read(volume)?;
        let why = "this token only reads; `fencepost token --write` issues one that commits";
        if self.write || self.till { Ok(()) } else { Err(Error::Forbidden(why.into())) }
    }

    pub(crate) fn may_replace(&self, volume: &VolumeName) -> Result<()> {
        self.may_write(volume)?;
        let why = "a till's token cannot delete, empty, restore or import a volume; \
                   `fencepost token --write` issues one that can";
        if self.write { Ok(()) } else { Err(Error::Forbidden(why.into())) }
    }

    pub(crate) fn may_commit(&self, proposal: &Proposal) -> Result<()> {
        let empties = matches!(proposal.resize, Resize::Delete | Resize::To(0));
        match empties || proposal.attributes.origin().is_some() {
            true => self.may_replace(&proposal.volume),
            false => self.may_write(&proposal.volume),
        }
    }

    pub(crate) fn may_scrape(&self) -> Result<()> {
        if self.scope.is_metrics() { Ok(()) } else { self.may_observe() }
    }

    /// The status names volumes of the whole store.
    pub(crate) fn may_observe(&self) -> Result<()> {
        if self.scope == Scope::Prefix(String::new()) { Ok(()) } else { Err(self.outside()) }
    }

    /// Moving a consumer's cursors can make it skip commits, so reading them is not enough.
    pub(crate) fn may_steer(&self, consumer: &str) -> Result<()> {
        if self.consumer.as_deref() == Some(consumer) || self.may_steer_all().is_ok() {
            return Ok(());
        }
        let why = "this token is not for that consumer; see `fencepost token --consumer`";
        Err(Error::Forbidden(why.into()))
    }

    pub(crate) fn may_steer_all(&self) -> Result<()> {
        self.may_observe()?;
        let why = "only a token that commits to every volume is for all consumers";
        if self.write { Ok(()) } else { Err(Error::Forbidden(why.into())) }
    }

    /// The prefix of the names that both start with `asked` and may be covered.
    pub(crate) fn narrow<'a>(&'a self, asked: &'a str) -> Result<&'a str> {
        match &self.scope {
            scope if scope.is_metrics() => Err(self.outside()),
            Scope::Prefix(own) if asked.starts_with(own) => Ok(asked),
            Scope::Prefix(own) if own.starts_with(asked) => Ok(own),
            Scope::Volume(own) if own.as_str().starts_with(asked) => Ok(own.as_str()),
            _ => Err(self.outside()),
        }
    }

    /// Like [`Grant::narrow`], where every name with the prefix must be covered.
    pub(crate) fn narrow_feed<'a>(&'a self, asked: &'a str) -> Result<&'a str> {
        match self.scope {
            Scope::Prefix(_) => self.narrow(asked),
            Scope::Volume(_) => Err(self.outside()),
        }
    }

    pub(crate) fn check_unexpired(&self) -> Result<()> {
        time_left(self.expires_s).map(drop)
    }

    /// Resolves when the token expires.
    pub(crate) fn expired(&self) -> impl Future<Output = Error> + use<> {
        let expires_s = self.expires_s;
        async move {
            loop {
                match time_left(expires_s) {
                    Ok(left) => tokio::time::sleep(left.min(EXPIRY_CHECK)).await,
                    Err(error) => return error,
                }
            }
        }
    }

    fn outside(&self) -> Error {
        Error::Forbidden(match &self.scope {
            scope if scope.is_metrics() => "this token covers only /metrics".into(),
            Scope::Prefix(prefix) => format!("this token covers only volumes named {prefix}*"),
            Scope::Volume(volume) => format!("this token covers only the volume {volume}"),
        })
    }
}

fn time_left(expires_s: u64) -> Result<Duration> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Duration::from_secs(expires_s).checked_sub(now).ok_or_else(|| {
        Error::Unauthenticated("the token has expired; `fencepost token` issues another".into())
    })
}
