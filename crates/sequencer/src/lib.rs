//! The commit protocol, as plain state machines.
//!
//! Nothing here does I/O, reads a clock or draws a random number. Times are a node's uptime, passed
//! in. [`Sequencer`] decides what a lane stores and answers; [`plan`] decides which lanes there are.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod bars;
mod effort;
mod excerpts;
pub mod flow;
mod freshness;
mod group_commit;
mod homes;
mod judge;
mod load;
mod loans;
mod news;
mod nodes;
mod pipeline;
mod plan;
mod relays;
mod scan;
mod sequencer;
mod sizes;
mod touches;
mod turns;
mod volume;
mod volumes;

pub use fencepost_wire::{CommitWaits, Demand, Load, requests::*};
pub use freshness::{CLOCK_RATIO_MAX, LEASE, Serial};
pub use group_commit::LANE_PUTS_DEFAULT;
pub use homes::HOME_LAPSE;
pub use loans::Borrowed;
pub use pipeline::{Probe, Put};
pub use plan::{Aims, Hub, LaneLoad, Plan, Planner};
pub use relays::FanOut;
pub use scan::Wanted;
pub use sequencer::{BacklogLimit, Cut, ScanStep, Sequencer};
