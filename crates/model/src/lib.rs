//! Exhaustive checks of the protocol, on models small enough to explore whole.
//!
//! Each model lists its safety rules. With all of them it keeps its promises in every
//! interleaving; without any one of them it has a counterexample. A pause and a crash need no step
//! of their own, since any process may simply not be scheduled.

pub mod backups;
pub mod bases;
pub mod cancelled;
pub mod commits;
pub mod fencing;
pub mod forwarded;
pub mod freshness;
pub mod layouts;
pub mod majority;
pub mod moves;
pub mod overlap;
pub mod pins;
mod protocol;
pub mod segments;
pub mod spills;
pub mod strays;
pub mod streams;
mod tenures;

pub use protocol::{Protocol, Rules, Steps, Verdict, explore};
