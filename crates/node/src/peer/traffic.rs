//! Counts the bytes between nodes by whether they cross zones, which most clouds charge for.
//!
//! The node that has dialled a connection counts both of its directions, so a sum over all nodes has
//! each byte once.

use fencepost_service::Zone;
use prometheus_client::metrics::counter::Counter;

#[derive(Default)]
pub struct Traffic {
    same: Counter,
    other: Counter,
    /// One of the two nodes names no zone.
    unknown: Counter,
}

impl Traffic {
    /// The counter for a connection between these.
    pub fn between(&self, own: &Zone, peer: &Zone) -> Counter {
        match (own.is_shared_with(peer), own.is_apart_from(peer)) {
            (true, _) => self.same.clone(),
            (_, true) => self.other.clone(),
            _ => self.unknown.clone(),
        }
    }

    /// The bytes so far, by the peer's zone.
    pub fn bytes(&self) -> [(&'static str, u64); 3] {
        [("same", self.same.get()), ("other", self.other.get()), ("unknown", self.unknown.get())]
    }
}
