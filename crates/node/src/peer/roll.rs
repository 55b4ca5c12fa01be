//! What each process says of itself in its mark, so that an upgrade can tell who would be left behind.

use std::collections::BTreeSet;

use bytes::Bytes;
use fencepost_bucket::envelope::{FORMAT_VERSION, written_format};
use fencepost_bucket::{Listed, Store};
use fencepost_core::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub(super) const FOLDER: &str = "nodes/";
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
        let (address, release) = (address.into(), env!("CARGO_PKG_VERSION").into());
        let own = Self { address, release, format: FORMAT_VERSION };
        serde_json::to_vec(&own).expect("a mark is plain JSON").into()
    }

    /// Each release at each address, since nodes behind NAT may share one. It leaves out those that
    /// cannot read the store, which have exited.
    pub async fn list(store: &Store) -> Result<BTreeSet<Self>> {
        let read = async |Listed { key, .. }| store.get(&key).await;
        let reads = stream::iter(store.list(FOLDER).await?).map(read).buffered(READS_AT_ONCE);
        let marks = reads.try_collect::<Vec<_>>().await?.into_iter().flatten();
        // Release 0.4 left only a line of text. It can be no peer of a later one.
        let nodes = marks.filter_map(|mark| serde_json::from_slice::<Self>(&mark.bytes).ok());
        Ok(nodes.filter(|node| node.format >= written_format()).collect())
    }
}
