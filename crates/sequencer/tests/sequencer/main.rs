//! The sequencer and the planner, stepped by hand.

mod commits;
mod flow;
mod freshness;
mod homes;
mod loans;
mod locates;
mod overlap;
mod peeks;
mod plan;
mod relays;
mod reservations;
mod rig;
mod scans;
mod turns;
