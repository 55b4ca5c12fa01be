//! `--exclusive-address`: takes a node that died with its disk off the bucket's list.
//!
//! Silence alone proves nothing, since a paused node is silent too. The proof is the supervisor's,
//! which starts no successor until the earlier process has ended. See journal/dead-pods.md.

use std::sync::Arc;

use fencepost_bucket::{Mark, Store};
use fencepost_engine::Zone;
use fencepost_node::Membership;

pub fn membership(store: &Store, address: &str, zone: Zone) -> Arc<Membership> {
    let mark = Mark::exclusive_id(address, store.host().random());
    Membership::with_mark(store.clone(), zone, mark)
}

pub async fn strike(store: Store, address: String, id: u128) {
    loop {
        match Mark::new(&address).strike_predecessors(&store, id).await {
            Ok(0) => return,
            Ok(_) => {
                return tracing::error!(
                    "another running node advertises {address}, so --exclusive-address is not \
                     true; give each its own, or an erasure may overlook one that is paused"
                );
            }
            Err(error) => tracing::debug!("earlier nodes will be looked for again: {error}"),
        }
        tokio::time::sleep(Mark::LOOK_GAP).await;
    }
}
