//! The messages between nodes, and the ways in which they travel.

mod bounds;
mod calls;
mod favours;
pub mod mailbox;
mod pipe;
mod wire;

pub use bounds::take;
pub use calls::{call, connect};
pub use favours::Favours;
pub use pipe::{Pipe, decode, encode};
pub use wire::*;
