//! A node's transactions, as a state machine.
//!
//! Nothing here does I/O, reads a clock or draws a random number. The caller gives [`Edge::handle`]
//! each [`Input`] with the time, carries out every [`Output`] of [`Edge::poll`] in order, and comes
//! back with [`Input::Tick`] at [`Edge::due_at`].
//!
//! A transaction is an entry in a table, with a named state and one deadline (`attempt`):
//!
//! ```text
//!           Begin                Commit, Confirm              saved, or failed
//! client ──────────► Running ─────────────────────► Sending ──────────────────► the entry goes
//!   │                 ▲ ▲ ▲     stale, with the tip    │ │
//!   │                 │ │ └────────────────────────────┘ │ stale
//!   ├─► Peeking ──────┘ │ a seat in a turn               │
//!   └───────┴───────► Queued ◄───────────────────────────┘
//! ```
//!
//! - It first runs on the durable state of this node's replica. Most commit from there.
//! - A commit is invisible for the time of a put, so on a busy volume it is often *stale*. A quick
//!   transaction then runs again on a *peek*, which shows the tip and holds nothing.
//! - One that is slow or keeps losing queues for a *turn*, which is a lease on some pages. The node
//!   takes one turn for all who wait (`turns`), and runs each on top of those before it (`table`).
//! - If most who wait are one client's, the turn may be [chained](fencepost_core::BuiltOn): all of those
//!   are seated at once, and their client runs each on top of the last.
//! - A commit whose link breaks is *in doubt*: it may have been saved. It is sent again until it has
//!   an LSN or a durable conflict (`sending`).
//!
//! Peeks and turns only save wasted work. The sequencer's conflict check decides every commit.
//! A grant may be late, or a deposed sequencer's, so a seat is current only if its view
//! [reaches](View::reaches) a head that was asked for after its writer came.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod attempt;
mod edge;
mod interface;
mod sending;
mod step;
mod table;
mod turns;
mod view;
mod volumes;

pub use attempt::QUICK_RUN;
pub use edge::Edge;
pub use interface::*;
pub use view::View;
