//! Remembers on this machine that the store has issued a token. A copy of the bucket from before
//! that has no marker, but the token still works on it.

use std::path::Path;

use fencepost_access::Gate;
use fencepost_bucket::Identity;

pub fn remember(cache_dir: &Path, identity: &Identity, gate: &Gate) {
    let path = cache_dir.join(format!("guarded-{:x}", identity.id));
    if path.exists() {
        return gate.note_token();
    }
    let first_token = gate.first_token();
    tokio::spawn(async move {
        first_token.await;
        // The bucket has the record that counts, so a node without a disk does without this one.
        _ = tokio::fs::write(path, "").await;
    });
}
