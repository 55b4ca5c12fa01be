//! Single requests to an object store, with no retries.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::Timestamp;

use crate::{Pace, Progress, TransferId};

/// An object's entity tag.
pub type Version = String;

/// An object, or part of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The bytes asked for.
    pub bytes: Bytes,
    /// What [`Condition::Is`] needs to replace it.
    pub version: Version,
    /// When it was stored, by the store's clock, and rounded down.
    pub modified: Timestamp,
}

/// An entry of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The whole key.
    pub key: String,
    /// The object's size.
    pub size_bytes: u64,
    /// Its version, if the store lists that. Compare it only with those of other listings.
    pub version: Option<Version>,
}

/// What a put demands of its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// No object has the key.
    Absent,
    /// The object has this version.
    Is(Version),
}

/// Why one request failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BucketError {
    /// 412: this request stored nothing.
    #[error("the condition did not hold")]
    Condition,
    /// 409: this request stored nothing, but its condition may still hold.
    #[error("another conditional put of the key was under way")]
    Contended,
    /// The keys, the permissions or the bucket's name are wrong. Trying again will not help.
    #[error("{0}")]
    Denied(String),
    /// The store itself asks for fewer requests, so the path to it works.
    #[error("{0}")]
    Throttled(String),
    /// A bulk delete was answered, and these of its keys are left.
    #[error("{cause}")]
    Partly {
        /// The keys that it did not delete.
        left: Vec<String>,
        /// Why the first of them was refused.
        cause: Box<Self>,
    },
    /// Anything else. A put may have landed, or may yet.
    #[error("{0}")]
    Failed(String),
}

impl BucketError {
    /// How [`BucketError::Denied`] ends for a body that is too large.
    pub const TOO_LARGE: &str =
        "lift the limit on the size of a request's body, in the store or a proxy before it";
}

/// An S3-compatible store under one prefix. A request may hang, and may take effect after it
/// was dropped.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// Its URL and endpoint, which alone tell it from an exact copy. One bucket may have several.
    fn address(&self) -> String {
        String::new()
    }

    /// Whether an answer has shown that it has versioning, or once had. It then keeps what is deleted.
    fn has_shown_versions(&self) -> bool {
        false
    }

    /// Reads an object, or the part of `range` that it has. `None` if there is no such key.
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError>;

    /// Writes an object if `condition` holds, atomically.
    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
    ) -> Result<Version, BucketError> {
        self.put_paced(key, bytes, condition, Pace::default()).await
    }

    /// [`Bucket::put`], with the bytes spread over some time. A bucket with no link to spare need not.
    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError>;

    /// Creates an object, but changes its bytes after their checksum is made. It gives `false` only
    /// if the store refuses it for that reason. A bucket with no network before it has no checksum to try.
    async fn keeps_damaged(&self, _key: &str, _bytes: Bytes) -> Result<bool, BucketError> {
        Ok(false)
    }

    /// How far a get or a put that is under way has come, if that is known.
    fn progress(&self, _transfer: TransferId) -> Option<Progress> {
        None
    }

    /// Every object under a folder, given with its final slash, in any order.
    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError>;

    /// Deletes up to 1,000 objects. A missing one is no error.
    async fn delete(&self, keys: &[String]) -> Result<(), BucketError>;
}
