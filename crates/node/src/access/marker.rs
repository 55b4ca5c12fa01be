//! The object that says that a store has issued a token. Only its existence counts.

use fencepost_bucket::Store;
use fencepost_core::Result;

const KEY: &str = "guarded";
const TEXT: &str = "This store has issued a token, so every node of it demands one.\n";

/// Whether the store has issued a token.
pub async fn is_guarded(store: &Store) -> Result<bool> {
    Ok(store.get(KEY).await?.is_some())
}

/// Has every node of the store demand a token from now on. Only the first call needs to write.
pub async fn guard(store: &Store) -> Result<()> {
    if is_guarded(store).await? {
        return Ok(());
    }
    store.create(KEY, TEXT.into()).await.map(drop)
}
