//! Runs real engines on virtual time, under faults, and checks every answer that clients get.
//!
//! [`run_seed`] draws a whole run from a number: the cluster, its tuning, the clients and the
//! faults. [`script`] runs a story written by hand on the same [`Cluster`]. [`peak`] runs the
//! benchmark's traffic on machines of a limited capacity. [`outcomes`] passes sales to homes that
//! fail. Each replays exactly.

mod clients;
mod cluster;
mod faults;
mod log_faults;
mod meters;
mod node;
pub mod outcomes;
pub mod peak;
mod plan;
mod run;
mod surveys;
mod sweep;
pub mod world;

pub use clients::{Clients, Follower, Receipt, Receipts, Shop, Till, Trade, sale};
pub use cluster::{Cluster, Setup, address};
pub use meters::{Meters, Span, seconds};
pub use node::Node;
pub use plan::compact_briskly;
pub use run::{FIRST_SEED_WITH_FORKS, FIRST_SEED_WITH_LOG_BUCKETS, FIRST_SEED_WITH_RESERVATIONS};
pub use run::{STARTED_AFRESH, long_trial, outcomes, run_seed, script, trial};
pub use sweep::{Sweep, sweep};
