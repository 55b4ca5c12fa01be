//! Decides which of a volume's concurrent SQL transactions waits. This crate does no I/O and reads
//! no clock.
//!
//! A concurrent transaction runs on a saved snapshot, and its COMMIT replays it on the tip. It
//! commits only if every result is the same there, and each id that it drew is above its table's
//! largest. So nothing here is needed for serializability: these rules make the replay succeed.
//!
//! | part | rule |
//! |---|---|
//! | [`Admission`] | They run while the node has reserved the volume, which it hands over between them. |
//! | [`Claims`] | Nobody commits a change to what an open transaction was told. |
//! | holds | A row that `BEGIN IMMEDIATE` has shown is its client's alone. Nobody else holds or changes it. |
//! | the order | A transaction that draws an id or the time takes a *place*. Commits go by place. |
//! | blocks of ids | In each table, a place's ids lie below those of the places behind it. |
//! | gaps | A near client's transaction may take its place ahead of a distant one's, with lower ids. |
//! | margins | Blind changes of one row pass each other only while all of them fit its `CHECK`. |
//! | [`Scheduler`] | All waits are in one wait-for graph. It breaks deadlocks, and evicts silent clients. |
//! | [`Habits`] | What a statement has led to may add to its locks. |
//! | the gate | Transactions that are likely to deadlock do not run side by side. |
//!
//! `journal/locks-and-ids.md` has the reasons, and `tests/scheduler/` checks the rules.

mod admission;
mod changes;
mod claims;
mod demand;
mod gate;
mod habits;
mod ids;
mod locks;
mod margins;
mod order;
mod recent;
mod risks;
mod scheduler;

pub use admission::{Admission, Errand};
pub use claims::{Claim, Claims, Item, MEMBERS, Question, Tree};
pub use habits::Habits;
pub use ids::{Refusal, Used};
pub use margins::Take;
pub use order::Tip;
pub use recent::Shape;
pub use scheduler::{Kind, Need, Scheduler, Standing, Verdict};

/// One transaction of a [`Scheduler`]. A later one has a larger number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransactionNo(u64);
