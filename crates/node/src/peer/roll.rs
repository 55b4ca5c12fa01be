//! What each process says of itself in its mark, so that an upgrade can tell who would be left behind.

use std::collections::BTreeSet;

use bytes::Bytes;
use fencepost_bucket::envelope::{FORMAT_VERSION, written_format};
use fencepost_bucket::{Condition, Listed, Object, Store, Version};
use fencepost_core::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub(super) const FOLDER: &str = "nodes/";
const RELEASE: &str = env!("CARGO_PKG_VERSION");
const GONE: &str = "An operator has named this node as gone.\n";
const READS_AT_ONCE: usize = 64;

/// A node that has started, and has not stopped cleanly.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Enrolled {
    /// What it advertises.
    pub address: String,
    /// Its release.
    pub release: String,
    /// The newest format that it reads.
    pub format: u16,
}

impl Enrolled {
    /// The content of this process's mark.
    pub(super) fn own_mark(address: &str) -> Bytes {
        let (address, release) = (address.into(), RELEASE.into());
        let own = Self { address, release, format: FORMAT_VERSION };
        serde_json::to_vec(&own).expect("a mark is plain JSON").into()
    }

    /// Each release at each address, since nodes behind NAT may share one. It leaves out those that
    /// cannot read the store, which have exited.
    pub async fn list(store: &Store) -> Result<BTreeSet<Self>> {
        let nodes = Self::marks(store).await?.into_iter().map(|(node, ..)| node);
        Ok(nodes.filter(|node| node.format >= written_format()).collect())
    }

    /// Takes those of other releases off the list for good, if they `are_gone`. Their marks keep
    /// their keys, so one that lives after all is still a peer.
    pub async fn strike(store: &Store, are_gone: impl Fn(&Self) -> bool) -> Result<()> {
        for (node, key, version) in Self::marks(store).await? {
            if node.release != RELEASE && are_gone(&node) {
                drop(store.put(&key, GONE.into(), Condition::Is(version)).await?);
            }
        }
        Ok(())
    }

    async fn marks(store: &Store) -> Result<Vec<(Self, String, Version)>> {
        let read = async |Listed { key, .. }| {
            // Release 0.4 left only a line of text. It can be no peer of a later one.
            let open = |it: Object| Some((serde_json::from_slice(&it.bytes).ok()?, it.version));
            let found = store.get(&key).await?.and_then(open);
            Result::<_>::Ok(found.map(|(node, version)| (node, key, version)))
        };
        let reads = stream::iter(store.list(FOLDER).await?).map(read).buffered(READS_AT_ONCE);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}
