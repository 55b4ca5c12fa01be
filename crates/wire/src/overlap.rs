//! The two decisions on which overlapping slots rest: what a sequencer may acknowledge, and where
//! its epoch ends.
//!
//! A sequencer groups commits into numbered *batches*. Slot `n` holds batch `n`, and may also
//! *carry* copies of the batches just before it, at most [`REACH`] of them. A batch is durable once
//! any slot that holds it is stored and every earlier batch is durable. So a commit waits for the
//! fastest of several puts.
//!
//! ```text
//! slot      4        5        6         7        8        9        10
//! holds   [3 4]   missing  [4 5 6]    fence    [7 8]    fence    fence  ...
//! ```
//!
//! Neither a hole nor a single fence ends the log. Above, batches 5 and 7 count, since slots 6 and
//! 8 carry them, and their commits may have been acknowledged. The epoch ends at the first batch
//! that is *shut out*: every slot that could hold it is taken by something that does not. No put
//! can change that, however late it lands, so all successors find the same end. That batch's own
//! slot is then a fence, and names the next epoch.
//!
//! The model check calls these functions too, with a smaller reach.

use std::ops::RangeInclusive;

/// The most earlier batches that a slot carries. It is part of the stored format.
pub const REACH: u64 = 7;

/// What a stored slot holds, as far as the log's order depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holds {
    /// The batches from this one up to the slot's own.
    BatchesFrom(u64),
    /// A fence.
    Fence {
        /// Whether it is known that no later slot carries this slot's batch.
        stands_alone: bool,
    },
}

/// What the slots seen so far say of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// This slot holds it.
    HeldBy(u64),
    /// No slot holds it, and none ever will.
    ShutOut,
    /// A slot that has not been seen may hold it, now or later.
    Open,
}

/// The slots that can hold `batch`.
pub fn holders(batch: u64, reach: u64) -> RangeInclusive<u64> {
    batch..=batch.saturating_add(reach)
}

/// Decides on `batch`. `seen` gives what a slot is known to hold.
pub fn standing(batch: u64, reach: u64, seen: impl Fn(u64) -> Option<Holds>) -> Standing {
    let holds_it = |slot: &u64| matches!(seen(*slot), Some(Holds::BatchesFrom(n)) if n <= batch);
    if seen(batch) == Some(Holds::Fence { stands_alone: true }) {
        Standing::ShutOut
    } else if let Some(slot) = holders(batch, reach).find(holds_it) {
        Standing::HeldBy(slot)
    } else if holders(batch, reach).all(|slot| seen(slot).is_some()) {
        Standing::ShutOut
    } else {
        Standing::Open
    }
}

/// Whether a sequencer may acknowledge `batch`, once it has acknowledged every batch before it.
/// `own` gives the first batch in each slot that it knows to be stored with its own bytes.
pub fn is_stored(batch: u64, reach: u64, own: impl Fn(u64) -> Option<u64>) -> bool {
    matches!(standing(batch, reach, |slot| own(slot).map(Holds::BatchesFrom)), Standing::HeldBy(_))
}
