//! Follows the changes that the operator makes to the store's identity.

use std::time::Duration;

use fencepost_access::{Gate, IDENTITY_LOOK_GAP, Keys};
use fencepost_bucket::{Identity, Store, check_format};
use fencepost_core::Error;
use tokio::time::sleep;

/// An overlap must end on time even while a read of the identity hangs.
const OVERLAP_LOOK_GAP: Duration = Duration::from_secs(1);

/// Takes in each rotation. It ends only if the cluster has gone on to a format that this release
/// cannot read.
pub async fn follow(store: &Store, keys: &Keys, gate: &Gate) -> Error {
    let end_overlaps = async {
        loop {
            sleep(OVERLAP_LOOK_GAP).await;
            gate.refresh(keys, None);
        }
    };
    tokio::select! {
        newer = read_again(store, keys, gate) => newer,
        never = end_overlaps => never,
    }
}

async fn read_again(store: &Store, keys: &Keys, gate: &Gate) -> Error {
    loop {
        sleep(IDENTITY_LOOK_GAP).await;
        let identity = Identity::load(store).await;
        if identity.is_err()
            && let Err(newer @ Error::Invalid(_)) = check_format(store, Identity::KEY).await
        {
            return newer;
        }
        gate.refresh(keys, identity.ok().flatten().as_ref());
    }
}
