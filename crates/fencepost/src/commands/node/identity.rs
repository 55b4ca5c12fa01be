//! Follows the changes that the operator makes to the store's identity.

use fencepost_bucket::{Identity, Store, check_format};
use fencepost_core::Error;
use fencepost_node::access::{Gate, IDENTITY_LOOK_GAP, Keys};

/// Takes in each rotation. It ends only if the cluster has gone on to a format that this release
/// cannot read.
pub async fn follow(store: &Store, keys: &Keys, gate: &Gate) -> Error {
    loop {
        tokio::time::sleep(IDENTITY_LOOK_GAP).await;
        let identity = Identity::load(store).await;
        if identity.is_err()
            && let Err(newer @ Error::Invalid(_)) = check_format(store, Identity::KEY).await
        {
            return newer;
        }
        gate.refresh(keys, identity.ok().flatten().as_ref());
    }
}
