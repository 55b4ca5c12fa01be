//! The commit protocol: which commits are accepted, in what order, and when anybody may be told.
//!
//! # The problem
//!
//! Writers on many nodes change one volume, and all must see one history of it. The only durable
//! place is a bucket, where a put takes tens of milliseconds, costs money, and may land long after its
//! sender has given up. A put for each commit would be too slow and too dear. A lock for each
//! transaction would be held for all that time.
//!
//! # The idea
//!
//! One [`Sequencer`] orders all commits of a *lane*, which is a group of volumes with one log. Writers
//! take no lock. Each runs on a snapshot, and sends a *proposal*: the LSN of that snapshot, which is
//! its *base*, the pages that it read, and the bytes that it changed. The sequencer looks at the
//! commits after the base. If none changed a page that the proposal read or writes, it gets the next
//! LSN at once, and joins a *batch* with other volumes' commits. Batches are put as the numbered
//! *slots* of the log, many at a time.
//!
//! So each volume has two ends. Its *head* is its last durable commit. Its *tip* also has the
//! *provisional* commits, which are still on their way to the bucket. Proposals are judged against
//! the tip, so that none waits for a put. Readers and followers are shown only the head.
//!
//! ```text
//! what arrives                        head  tip   what is sent
//!                                       7    7
//! A: base 7, reads 1 2, writes 2        7    8
//! B: base 7, reads 1 3, writes 3        7    9    slot 20, with LSNs 8 and 9
//! C: base 7, reads 1 2, writes 4        7    9    to C: stale, since LSN 8 wrote page 2
//! D: what is the head?                  7    9    to D: 7
//! slot 20 is stored                     9    9    to A: saved as 8; to B: saved as 9
//! A again, after its link broke         9    9    to A: saved as 8
//! ```
//!
//! B never saw LSN 8, but read nothing that it changed, so B would have done the same after it. The
//! history is thus one that the transactions could have made one at a time. C has to run again. It
//! may be *granted* the tip for that, so that it need not wait for slot 20 (`turns`).
//!
//! # Why it is right
//!
//! A sequencer can be replaced at any moment without knowing it, and its provisional commits are then
//! kept or lost. Each kind of answer therefore waits until no such event can make it false
//! (`sequencer/deferred.rs`):
//!
//! - **Saved** waits until stored slots hold the commit's batch and all before it, as
//!   [`fencepost_wire::overlap`] defines. Every successor finds those, so this needs no clock.
//! - **A conflict** may be about a proposal of which other copies are under way. It then waits until
//!   the commit that caused it is durable, since a successor that lacked the cause would accept a copy.
//!   Only a proposal that its node knows to be the *only copy*, as C's above, is refused at once.
//! - **A head** would be stale if a successor had acknowledged more. So it waits for proof that none
//!   had when the question came: a request to the bucket that was sent later, or the [`LEASE`] from an
//!   earlier one (`freshness`). A successor keeps silent until that lease is out.
//!
//! Two more rules are in `judge`. A proposal's id is looked for before any conflict, in memory or in
//! segments, so a copy gets the LSN of the first, and nothing applies twice. And a base on the tip
//! names its *tenure*, which is one sequencer's time with the volume's shard. In any other tenure the
//! same LSN may hold another commit, so such a proposal conflicts there.
//!
//! All else only saves time. Turns, relays, homes, the rationing in [`flow`] and the [`Planner`],
//! which decides what lanes there are, can make a cluster slow, but cannot get a commit past the judge.
//!
//! # How it is driven
//!
//! Nothing here does I/O, reads a clock or draws a random number. The caller sets the time, hands in
//! each request and each answer of the bucket, and carries out what the `poll_` methods return. A
//! node, the simulator and this crate's tests therefore run the same decisions. Bad input from a node
//! gets an error. A broken invariant stops the node, since a successor can start again from the log.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod effort;
mod excerpts;
pub mod flow;
mod freshness;
mod group_commit;
mod homes;
mod judge;
mod load;
mod loans;
mod news;
mod nodes;
mod pipeline;
mod plan;
mod rejections;
mod relays;
mod scan;
mod sequencer;
mod sizes;
mod touches;
mod turns;
mod volume;
mod volumes;

pub use fencepost_wire::{CommitWaits, Demand, Load, requests::*};
pub use freshness::{CLOCK_RATIO_MAX, LEASE, Serial};
pub use group_commit::LANE_PUTS_DEFAULT;
pub use homes::HOME_LAPSE;
pub use loans::Borrowed;
pub use pipeline::{Probe, Put};
pub use plan::{Aims, Hub, LaneLoad, Plan, Planner};
pub use relays::FanOut;
pub use scan::Wanted;
pub use sequencer::{BacklogLimit, Cut, ScanStep, Sequencer};
pub use turns::Lock;
