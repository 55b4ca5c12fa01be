//! What stands in for the machines, the network and the store. It knows nothing of the engine.
//!
//! A simulation has a thread to itself, so its tasks, dice and trace are thread-local.

pub mod dice;
mod disk;
mod interfaces;
mod network;
mod process;
mod processor;
mod scheduler;
mod servers;
mod store;
pub mod trace;

pub use disk::Disk;
pub use interfaces::{Capacity, Carried, Interfaces, Way};
pub use network::{Wires, zone_of};
pub use process::Process;
pub use processor::{Cost, Processor};
pub use scheduler::{block_on, ms, now, spawn};
pub use servers::Servers;
pub use store::{Fate, Kind, Request, SimStore, Weather};
