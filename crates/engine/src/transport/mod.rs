//! The messages between nodes, and the ways in which they travel.

pub mod backoff;
mod bounds;
mod calls;
mod detector;
pub mod mailbox;
mod pipe;
mod reach;
pub mod runs;

pub use bounds::{Bounded, take};
pub use calls::{call, connect};
pub use detector::{Detector, Health, PATIENCE_MAX, PATIENCE_MIN};
pub use fencepost_wire::encoding::{decode, encode};
pub use fencepost_wire::{Versions, peers::*};
pub use pipe::{Inbox, Outbox, Pipe};
pub use reach::{trial_key, try_put};
