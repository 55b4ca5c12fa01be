//! The objects by which a log bucket shows whose it is, and that it has not been wiped.
//!
//! A bucket dates each object itself, and a tool that copies one gets a new date. So a random number
//! and its object's date together tell a bucket from a later life of it, and from any copy. The main
//! bucket has such an object too, since a copy of a cluster must keep away from the original's log.

use fencepost_bucket::{Condition, Identity, Store, envelope::Stored};
use fencepost_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{LogBucket, LogIdentity};

/// A log bucket's object has the key of a cluster's identity, so that no node takes it for a free
/// prefix. That also sorts before all slots, so a tool that deletes in order deletes it first. For one
/// that does not, a successor [hears the third bucket](crate::ending).
const LOG_KEY: &str = Identity::KEY;
pub(crate) const OWNER_KEY: &str = "log-owner";

#[derive(Serialize, Deserialize)]
struct Label {
    nonce: u64,
    /// In a log bucket, the main bucket's identity.
    owner: Option<LogIdentity>,
}

impl Stored for Label {
    const KIND: [u8; 4] = *b"FPLB";
}

/// What a bucket has under a key.
enum Found {
    Nothing,
    Label { identity: LogIdentity, owner: Option<LogIdentity> },
    SomethingElse,
}

impl Found {
    async fn read(store: &Store, key: &str) -> Result<Self> {
        let Some(object) = store.get(key).await? else { return Ok(Self::Nothing) };
        Ok(match Label::open(key, &object.bytes) {
            Ok(Label { nonce, owner }) => {
                Self::Label { identity: LogIdentity { nonce, stored_at: object.modified.0 }, owner }
            }
            Err(Error::Damaged { .. }) => Self::SomethingElse,
            Err(error) => return Err(error),
        })
    }

    /// The same, after a new label has been put in the place of nothing.
    async fn establish(store: &Store, key: &str, owner: Option<LogIdentity>) -> Result<Self> {
        match Self::read(store, key).await? {
            Self::Nothing => {
                store.create(key, Label { nonce: store.host().random(), owner }.seal()).await?;
                Self::read(store, key).await
            }
            found => Ok(found),
        }
    }

    fn identity(self) -> Option<LogIdentity> {
        match self {
            Self::Label { identity, .. } => Some(identity),
            Self::Nothing | Self::SomethingElse => None,
        }
    }
}

/// The identity that a log bucket shows now.
pub(crate) async fn read_identity(log: &Store) -> Result<Option<LogIdentity>> {
    Found::read(log, LOG_KEY).await.map(Found::identity)
}

/// That of the main bucket, if it has ever had log buckets.
pub(crate) async fn read_owner(main: &Store) -> Result<Option<LogIdentity>> {
    Found::read(main, OWNER_KEY).await.map(Found::identity)
}

/// Whether the main bucket has ever had log buckets.
pub(crate) async fn has_had_log_buckets(main: &Store) -> Result<bool> {
    Ok(main.version(OWNER_KEY).await?.is_some())
}

/// Its identity, but it gives the main bucket one if it has none.
pub(crate) async fn establish_owner(main: &Store) -> Result<LogIdentity> {
    let owner = Found::establish(main, OWNER_KEY, None).await?.identity();
    owner.ok_or_else(|| Error::damaged(OWNER_KEY, "it cannot be read"))
}

/// Gives a copy of the main bucket an identity of its own.
pub(crate) async fn renew_owner(main: &Store) -> Result<()> {
    let condition = main.version(OWNER_KEY).await?.map_or(Condition::Absent, Condition::Is);
    let label = Label { nonce: main.host().random(), owner: None };
    main.put(OWNER_KEY, label.seal(), condition).await.map(drop)
}

/// Whether a log bucket is that owner's now, in any of its lives. A location says nothing: the bucket
/// may have been emptied, and given to another cluster.
pub(crate) async fn is_owned(log: &Store, by: Option<LogIdentity>) -> Result<bool> {
    Ok(matches!(Found::read(log, LOG_KEY).await?, Found::Label { owner, .. } if owner == by))
}

/// The main bucket that a log bucket names, if it still has its identity.
pub(crate) async fn owner_of(main: &Store, bucket: &LogBucket) -> Result<Option<LogIdentity>> {
    Ok(match Found::read(&main.elsewhere(&bucket.location)?, LOG_KEY).await? {
        Found::Label { identity, owner } if identity == bucket.identity => owner,
        _ => None,
    })
}

/// Fails if a prefix that is meant as a cluster's is a log bucket.
pub async fn refuse_a_log_bucket(store: &Store) -> Result<()> {
    let why = "this prefix is a log bucket; name its cluster's main bucket in --store";
    read_identity(store).await?.map_or(Ok(()), |_| Err(Error::Invalid(why.into())))
}

impl LogBucket {
    /// The log bucket that is at a location now. One without an identity is given a new one.
    pub async fn establish(main: &Store, location: &str) -> Result<Self> {
        let (log, own) = (main.elsewhere(location)?, Some(establish_owner(main).await?));
        match Found::establish(&log, LOG_KEY, own).await? {
            Found::Label { identity, owner } if owner == own => {
                Ok(Self { location: location.into(), identity })
            }
            Found::Label { .. } => Err(Error::Invalid(format!(
                "{location} is a log bucket of another cluster; choose a new prefix"
            ))),
            Found::SomethingElse => Err(Error::Invalid(format!(
                "{location} is a cluster's main bucket; choose a new prefix"
            ))),
            Found::Nothing => {
                Err(Error::Unavailable(format!("{location} lost an object just written")))
            }
        }
    }

    /// Whether the bucket still has this identity.
    pub async fn is_whole(&self, main: &Store) -> Result<bool> {
        Ok(read_identity(&main.elsewhere(&self.location)?).await? == Some(self.identity))
    }
}
