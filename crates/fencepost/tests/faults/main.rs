//! Real processes fail while clients commit, read and follow feeds.
//!
//! Every test ends in [`rig::Rig::finish`], which kills all nodes, empties their caches, and holds
//! all that clients were told against the history in the bucket.

mod attached_rows;
mod cache_disk;
mod clients;
mod dev;
mod log_buckets;
mod mixed;
mod network;
mod nodes;
mod record;
mod relays;
mod rig;
mod start;
mod store;
#[path = "../shared/waiting.rs"]
mod waiting;
