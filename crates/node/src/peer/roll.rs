//! What each process says of itself in its mark, so that an upgrade can tell who would be left behind.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;
use fencepost_bucket::{Listed, Store, envelope::FORMAT_VERSION};
use fencepost_core::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub(super) const FOLDER: &str = "nodes/";
const READS_AT_ONCE: usize = 64;

/// A node that has started, and has not stopped cleanly.
#[derive(Serialize, Deserialize)]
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

    /// The last one at each address. If the store's times cannot tell, the older release counts.
    pub async fn list(store: &Store) -> Result<Vec<Self>> {
        let read = async |Listed { key, .. }| {
            let (mark, time) = futures::try_join!(store.get(&key), store.modified(&key))?;
            // Release 0.4 left only a line of text. It can be no peer of a later one.
            let node = mark.and_then(|mark| serde_json::from_slice::<Self>(&mark.bytes).ok());
            Result::<_>::Ok(node.map(|node| (time, node)))
        };
        let reads = stream::iter(store.list(FOLDER).await?).map(read).buffered(READS_AT_ONCE);
        let mut nodes = Vec::from_iter(reads.try_collect::<Vec<_>>().await?.into_iter().flatten());
        nodes.sort_by_key(|(time, node)| (*time, Reverse(node.format)));
        let by_address = nodes.into_iter().map(|(_, node)| (node.address.clone(), node));
        Ok(BTreeMap::from_iter(by_address).into_values().collect())
    }
}
