//! What the bucket says about tokens: whether one has been issued, and which are revoked.
//!
//! The first token leaves two objects, `guarded` and the list of revoked tokens. Either one counts,
//! so a key that cannot be read neither keeps a node open nor stops an open one.

use std::time::Duration;

use fencepost_bucket::Store;
use fencepost_core::Result;
use futures::future::try_join;

use crate::revoked::Revoked;

const KEY: &str = "guarded";
const TEXT: &str = "This store has issued a token, so every node of it demands one.\n";

/// A node serves requests without a token for this long after it began a read that found no marker.
pub(crate) const OPEN_LEASE: Duration = Duration::from_secs(8);

/// The store's tokens, as a node finds them at its start.
pub struct Tokens {
    pub(crate) are_issued: bool,
    pub(crate) revoked: Revoked,
    /// The uptime at which the reads began.
    pub(crate) read_at: Duration,
}

impl Tokens {
    /// Reads both objects.
    pub async fn read(store: &Store) -> Result<Self> {
        let read_at = store.host().uptime();
        let (is_marked, revoked) = try_join(is_marked(store), Revoked::read(store)).await?;
        let are_issued = is_marked || revoked.is_some();
        Ok(Self { are_issued, revoked: revoked.unwrap_or_default(), read_at })
    }
}

pub(crate) async fn is_marked(store: &Store) -> Result<bool> {
    Ok(store.get(KEY).await?.is_some())
}

pub(crate) async fn mark(store: &Store) -> Result<()> {
    try_join(store.create(KEY, TEXT.into()), Revoked::begin(store)).await.map(drop)
}

/// Has every node of the store demand a token, and waits until none can still serve a request without
/// one. Only the first call writes.
pub async fn guard(store: &Store) -> Result<()> {
    let age = match store.modified(KEY).await? {
        // The store rounds its times down to seconds.
        Some(marked) => store.host().now().0.saturating_sub(marked.0 + 1_000_000),
        None => mark(store).await.map(|()| 0)?,
    };
    // Clocks differ in rate by under a tenth.
    tokio::time::sleep(OPEN_LEASE.mul_f64(1.1).saturating_sub(Duration::from_micros(age))).await;
    Ok(())
}
