//! Checks what clients sent and got against Fencepost's promises. It does no I/O and reads no clock.
//!
//! While a test runs, write each call and its answer into the volume's [`Record`], and pass each
//! feed event through a [`Subscription`]. Both keep hashes, not bytes. When the last call has
//! ended, read the volume's feed from LSN 0 into an [`Audit`], which replays it and holds every
//! recorded answer against the replay.
//!
//! Times are ticks of any one clock or counter that all clients of a volume share. A call's
//! [`Span`] runs from before it was sent until after its answer came.
//!
//! ```
//! use fencepost_check::{Answer, Attempt, Event, Record};
//! use fencepost_core::*;
//!
//! let writes = [Write::whole(0, zero_page())];
//! let proposal = Proposal {
//!     volume: "store-7".parse()?,
//!     id: "sale-1".parse()?,
//!     base: Lsn::EMPTY.into(),
//!     reads: None,
//!     changes: Changes::of(writes.to_vec())?,
//!     resize: Resize::Fit,
//!     attributes: Default::default(),
//! };
//! let mut record = Record::default();
//! record.commit(10..25, Attempt::of(&proposal), Answer::of(&Ok(Lsn(1))));
//!
//! let commit = proposal.into_commit(&Head::default(), Timestamp(1));
//! assert!(record.check([Event::of(&commit, &writes)]).is_clean());
//! assert!(!record.check([]).is_clean(), "an acknowledged commit was lost");
//! # Ok::<(), Error>(())
//! ```

mod attempt;
mod audit;
mod feed;
mod model;
mod record;
mod shifts;
#[cfg(test)]
mod tests;
mod timeline;
mod verdict;

pub use attempt::{Answer, Attempt, Pages};
pub use audit::Audit;
pub use feed::{Detail, Event, Subscription};
pub use record::{Record, Span};
pub use shifts::listed_writes;
pub use verdict::{Rule, Verdict};
