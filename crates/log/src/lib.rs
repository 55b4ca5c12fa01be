//! A lane in the bucket: its slots and manifest, and how a node takes it.
//!
//! # The problem
//!
//! A lane must have one sequencer at a time, and a new one must find every commit that the old one has
//! acknowledged. But nobody can tell a dead node from a paused one, and a put may land long after it was
//! sent. Nodes hold no vote. All that they share is a bucket with two conditional writes: create an
//! object if it is absent, and replace one if it is unchanged.
//!
//! # The idea
//!
//! A lane's log is a chain of *epochs*. Each is one sequencer's run of numbered *slots*, which hold
//! batches of commits. Slots are only ever created, so whoever takes a sequencer's next slots stops it,
//! whether it is alive or not. The *manifest* says where the log starts, which is its *floor*, who appends
//! to it, and which shards it carries. It is only replaced by somebody who has read its last version.
//! Nothing else is agreed between nodes.
//!
//! # One bucket
//!
//! A successor *walks* the log from the floor, and creates *fences* in the free slots at its end. It then
//! *claims* the lane, by naming its own epoch in the manifest. Here each slot holds only its own batch:
//!
//! ```text
//! slot of epoch 3      4      5        6        7       8 ...
//! the walk finds      [4]    [5]
//! a late put lands                    [6]
//! the fences land                    (lost)   fence   fence ...     epoch 4 follows batch 6
//! the next put                                (lost)                the old sequencer stops
//! ```
//!
//! For each slot, either the put or the fence wins, and the loser learns of it. If the put wins, as in
//! slot 6, its commits may be acknowledged, and the successor keeps them. If the fence wins, as in slot 7,
//! they never will be. Slots also carry copies of earlier batches, so it takes a run of fences to *shut a
//! batch out*, by the rule in [`overlap`]. Fences thus do two jobs: they stop the old sequencer, and they
//! show everybody where its epoch ends.
//!
//! Slots under the floor are deleted, and an absent slot can be created again. That could fool either side:
//!
//! - A slow successor could fence a slot that was written, compacted and deleted meanwhile, and end the
//!   epoch too early. But the floor has then moved, so the manifest has changed and its claim fails.
//! - A paused sequencer could wake, and create the slot at which it was fenced. So the run of fences that
//!   ends an epoch is never deleted ([`collect_epoch`]).
//!
//! # Three log buckets
//!
//! An epoch's slots may instead lie on three *log buckets*. Each slot goes to all of them, and is
//! stored once two hold it. Any two buckets then include a holder of each acknowledged batch. One
//! bucket is the same code with a majority of one.
//!
//! Fences still stop a sequencer, but they can no longer say where its epoch ends:
//!
//! ```text
//! slot         4        5        6
//! bucket A    [4]      [5]     fence ...
//! bucket B    [4]     fence    fence ...
//! bucket C    [4]       ?        ?
//! ```
//!
//! A successor that hears A and B must keep batch 5, since C may hold it too. A rival that hears B and
//! C may fence slot 5 in C, and end the epoch there. Neither is wrong. So the rules in [`majority`] are:
//!
//! 1. A successor keeps a batch that any bucket holds, and ends at the first that two have shut out.
//! 2. It copies to the main bucket each batch that it keeps and cannot show to be on two.
//! 3. Its claim records the end in the manifest's [`Layout`]. Only one claim can win, and from then on
//!    everybody believes that record, and not the fences.
//! 4. Until then, any other reader keeps a batch only if two buckets hold it, and stops only at one
//!    that two lack. In between, it has to wait.
//! 5. A sequencer's lease needs its next slot to be absent in two.
//!
//! The layout also names each epoch's buckets. So a change of the [`LogSetting`] takes effect with a
//! lane's next epoch, and no epoch ever has two sets.
//!
//! # A bucket that comes back empty
//!
//! Such a bucket has forgotten its slots and its fences, so it would deny an acknowledged batch, and
//! let a deposed sequencer back in. Each log bucket therefore has an *identity*, which the layout
//! records. An answer counts only if the bucket still shows that identity afterwards. A wiped bucket
//! gets a new one, and so joins again only in a new epoch.
//!
//! That second request would double a commit's time. So a sequencer skips it for answers that come
//! within its lease. In return, a successor waits the lease out before it claims, and then sees
//! the identities of its two fenced buckets once more. If they are still there, any wipe comes too late
//! for the old sequencer to believe it.
//!
//! This assumes that no machine is paused with its clock through both a takeover and a wipe. Even then
//! the third bucket stops it, if the successor's fences have reached that.
//!
//! A tool that empties a bucket in no order can reach the identity last. Two buckets may then deny a
//! batch that was acknowledged. So a successor also asks the third for the batch at which it would end
//! the epoch, and waits a second for the answer.
//!
//! # Buckets that have changed hands
//!
//! A location says nothing of whose bucket is there now. So nothing is written to a log bucket before
//! it has shown its identity, and nothing that a listing has found is deleted unless the bucket is the
//! cluster's afterwards. An exact copy of the main bucket has the same identity, and is told only by its
//! address: see [`Provenance`].
//!
//! The models `majority` and `layouts` check these rules, and `journal/log-buckets.md` has what goes
//! wrong without each.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod batch;
mod collect;
mod draining;
mod ending;
mod erasing;
mod forks;
mod giving;
mod identity;
mod layout;
pub mod majority;
mod manifest;
mod member;
mod passing;
mod salvage;
mod setting;
mod sightings;
mod slot;
mod slot_store;
mod survey;
mod takeover;
mod trial;
mod verify;
mod walk;
mod watermark;

pub use batch::PackedBatch;
pub use collect::{collect_epoch, collect_from_log_buckets, collect_lingering};
pub use collect::{list_all_traffic, list_traffic, slots_among};
pub use draining::drain_lanes;
pub use erasing::{Holder, Remains, lasting_fork, read_states};
pub use fencepost_history::MIXED_TIMES;
pub use fencepost_wire::{Batch, Epoch, Position, overlap};
pub use giving::give_notice;
pub use identity::refuse_a_log_bucket;
pub use layout::{End, Layout, LogBucket, LogIdentity};
pub use manifest::{Claim, Manifest, Revision, Save};
pub use passing::check_passers_by;
pub use salvage::{Loss, Salvage, SalvagedLane};
pub use setting::{LogSetting, Provenance, Straggler};
pub use slot::{Content, Fence, FenceKind, Slot};
pub use slot_store::{Sender, SlotStore, TWO_LOST, Unleased};
pub use survey::{Depth, ShardState, read_histories, read_shards};
pub use takeover::{Taken, Takeover};
pub use verify::{Report, verify};
pub use walk::UNDECIDED;
pub use watermark::Watermark;
