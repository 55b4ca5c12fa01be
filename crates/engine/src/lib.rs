//! A node without its faces.
//!
//! Every node is an *edge*: it serves clients from replicas of the volumes that they use. It keeps a
//! *link* to the sequencer of each lane, and may run some of those *lanes* itself. A commit goes one
//! way through the modules, `edge` to `links` to `lanes`, and its answer comes back the same way.
//! Durable commits arrive in `replicas`, from which `reads`, `pages` and `feeds` serve readers.
//!
//! Time, tasks and randomness come only from [`fencepost_bucket::Host`] and Tokio's timers, so the
//! simulator runs this code unchanged.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod cache;
mod config;
mod deadline;
mod disk;
mod edge;
mod engine;
mod env;
mod feeds;
mod forks;
mod homes;
mod lanes;
mod lateness;
mod leases;
mod links;
mod pages;
mod peers;
mod planning;
mod readers;
mod reads;
mod replicas;
mod ticks;
mod transport;
mod twins;
mod waiting;

pub use config::{Config, Tuning};
pub use disk::{Disk, Files};
pub use engine::Engine;
pub use fencepost_sequencer::FanOut;
pub use fencepost_wire::Zone;
