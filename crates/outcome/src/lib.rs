//! What became of an SQL request. This crate does no I/O and reads no clock, so the node, the model
//! and the simulator all step the same rules.
//!
//! A request often runs on another node than the one that its client reached: the volume's *home*,
//! or the *holder* of its stream. If that node falls silent, it may be dead, or it may commit an
//! hour later. SQL that runs twice makes two different commits, so the sequencer's check of ids does
//! not help. Two promises must hold all the same:
//!
//! 1. A request applies at most once.
//! 2. "Not saved" is never said of a request that is saved, or will be.
//!
//! | who | type | rule |
//! |---|---|---|
//! | the client's node | [`Forwarding`] | It runs a request again only once the last run can never commit. |
//! | the home | [`Permit`] | It commits only in the tenure, and the span of LSNs, that the sender named. |
//! | whoever must know | [`Inquiry`] | It has the id refused, and only then looks for it in the history. |
//! | the sequencer | [`Recalls`] | It refuses a recalled id for as long as any permit for it lasts. |
//! | the holder | [`BanWatch`] | Where the sequencer could not know of a recall, it looks for a *ban* in the bucket. |
//! | the client | [`StreamState`] | After its transaction has failed, it can only roll back or begin another. |
//!
//! Each machine names its next step, and its driver carries that out and hands back what happened.
//! `tests/stories.rs` tells the hard cases.

pub mod forwarding;
pub mod inquiry;
mod permit;
pub mod stream;

pub use forwarding::Forwarding;
pub use inquiry::{Inquiry, Verdict};
pub use permit::{BanWatch, PERMIT_COMMITS, Permit, Recalls};
pub use stream::StreamState;
