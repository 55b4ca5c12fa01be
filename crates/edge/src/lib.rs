//! A node's transactions: what state each runs on, and how its commit gets one true outcome.
//!
//! # The problem
//!
//! A transaction runs on its node's replica, and the volume's sequencer accepts its commit only if no
//! other has changed its pages since. Two things make that hard.
//!
//! A commit is invisible until it is durable, which takes a put. If all writers of one page ran on
//! durable states, only one would win in each put's time, and the others would run in vain.
//!
//! And a link can break between a commit and its answer. The commit may then be saved, or lost, or
//! still on its way. If its writer were told "not saved" and ran it again, it could apply twice.
//!
//! # Contention: run on the tip
//!
//! A transaction that has lost runs again on the *tip*, which has the commits that the sequencer has
//! accepted and not yet stored. Where many want the same pages, the node asks for one *turn* on those,
//! and runs its waiting writers in it. Each starts once the one before has sent its commit:
//!
//! ```text
//! node                                              sequencer
//! asks for a turn on page 2, for A, B and C   ───►
//!                                             ◄───  grants the tip, which is LSN 9
//! A runs on 9                 and sends       ───►  LSN 10
//! B runs on 9 + A             and sends       ───►  LSN 11
//! C runs on 9 + A + B         and sends       ───►  LSN 12
//! gives the turn up                           ───►  grants 12 to the next node
//!                                             ◄───  after one put: all three are saved
//! ```
//!
//! B cannot name A's LSN, which has not come back yet. So its base says "LSN 9 and the first commit of
//! this turn". If the sequencer has refused A, or has ended the turn, or is another one by now, it has
//! no such commit, and refuses B too. So nothing is ever saved on top of a commit that was not.
//!
//! # Doubt: send it again
//!
//! Each proposal has an id, and a sequencer answers a second copy with the LSN of the first. So after
//! a broken link the node sends the same proposal again, to whichever sequencer it finds, and believes
//! only an answer that holds for every copy:
//!
//! ```text
//! copy 1 ──► old sequencer    the link breaks      in doubt
//! copy 2 ──► new sequencer    overloaded           still in doubt: copy 1 may be in the log
//! copy 3 ──► new sequencer    saved as LSN 10      copy 1 was, and this one has changed nothing
//! ```
//!
//! If time runs out first, the writer is told that the outcome is unknown, and given the id.
//!
//! # The states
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
//!
//! # How it is driven
//!
//! Nothing here does I/O, reads a clock or draws a random number. The caller gives [`Edge::handle`]
//! each [`Input`] with the time, carries out every [`Output`] of [`Edge::poll`] in order, and comes
//! back with [`Input::Tick`] at [`Edge::due_at`].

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
