//! Backs a running cluster up to another bucket, and recovers a cluster from there.
//!
//! No transaction crosses volumes, so a copy is consistent if each volume is a prefix of its
//! history. A shard's segments are such a prefix, and their objects never change. So a backup is a
//! pool of those objects, and numbered *generations* that each list the segments of all 64 shards.
//! The commits that are still in the log become one more segment, which only the backup has.
//!
//! A *round* reads the source, copies what the pool lacks, and then creates the next generation.
//! Four rules keep a backup whole, whatever happens to the source and however many run at once:
//!
//! 1. A shard's entry is replaced only by one that has all its commits, and whose objects passed
//!    their checks. Otherwise the old entry stays, and the other shards go on.
//! 2. Whoever creates generation N + 1 has read the source after N was stored. So each generation
//!    shows a later source than the one before.
//! 3. Something is deleted only after a round without any fault. See [`sweep`] for why no other
//!    backup can still want it.
//! 4. All shards are of one history. Only one copy of the cluster feeds the backup, and while that
//!    lacks a commit which the backup has, no shard goes on.

mod backup;
mod choice;
mod copier;
mod forks;
mod generation;
mod keep;
mod marker;
mod origin;
mod progress;
mod reading;
mod recover;
mod settings;
mod shard;
mod spares;
mod sweep;
#[cfg(test)]
mod tests;

pub use backup::{Backup, Options};
pub use progress::Progress;
pub use recover::{Recovery, Source};
