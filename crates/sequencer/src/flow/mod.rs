//! Flow control: how a sequencer sends no more than the network carries.
//!
//! A commit comes in once and goes out to every node that follows its volume, so the way out fills
//! first, and a full way out does not slow writers down by itself. Two things can be full.
//!
//! - **One node's link.** Nodes send receipts for the bytes that they get, which give the link credit
//!   ([`outflow`]). A link without credit is sent no more commits. The sequencer notes what it owes
//!   for each volume ([`backlogs`]), and serves those in turn as receipts come. So a slow node costs no
//!   queue and holds no other node up, and its busy volumes do not hold up its quiet ones.
//! - **The sequencer's own link, or its processor.** Receipts also show how long each link delays
//!   its messages. When many links are slow at once, the lane rations ([`admission`]). It
//!   adds its [`Terms`] to packets that go anyway, and nodes hold new transactions back by them.
//!   Its packets then leave evenly ([`shaper`]).
//!
//! A transaction that is refused has not read a page, nor sent the sequencer anything. One that has
//! started is not held back again, since that would waste the work that it has done.
//!
//! All are state machines that are told the time. `sequencer/flow.rs` connects them.

pub(crate) mod admission;
pub(crate) mod backlogs;
mod limit;
pub(crate) mod outflow;
mod queue;
pub(crate) mod shaper;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use fencepost_wire::{Gate, Terms};
pub use outflow::Inflow;

/// How often [`Sequencer::tick`](crate::Sequencer::tick) is to be called.
pub const TICK: Duration = Duration::from_millis(100);
