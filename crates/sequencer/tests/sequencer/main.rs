//! The sequencer and the planner, stepped by hand.

mod commits;
mod loans;
mod plan;
mod rig;
mod scans;
mod turns;
