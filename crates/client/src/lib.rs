//! The Rust client for Fencepost. Start at [`Client`].
//!
//! Every call tries other nodes by itself until [`Options::timeout`]. A commit ends in one of three
//! ways: an LSN, [`ErrorKind::OutcomeUnknown`], or another error, which means that it was not saved.

mod attempt;
mod chain;
mod client;
mod commit;
mod connection;
mod consumers;
mod cursors;
mod deadline;
mod draft;
mod error;
mod feed;
mod feeds;
mod fork;
mod history;
mod import;
mod lease;
mod link;
mod node;
mod prefetch;
mod preview;
mod retries;
mod rewind;
mod route;
mod session;
mod settle;
mod snapshot;
mod starts;
mod token;
mod transaction;
mod upkeep;
mod urls;
mod view;
mod window;
mod worker;

/// The parts that decide when a call is sent and where, which the simulator shares. They may change
/// in any release.
#[doc(hidden)]
pub mod policy {
    pub use crate::chain::{ChainSeat, Chains};
    pub use crate::deadline::Deadline;
    pub use crate::retries::{Probe, Retries, Tries};
    pub use crate::starts::{Ending, Starts};
}

pub use attempt::{Attempt, Outcome, Retry};
pub use bytes::Bytes;
pub use client::{Client, Options};
pub use commit::Commit;
pub use consumers::{Consumer, Position};
pub use error::{Error, Result, Trouble};
pub use feed::{Detail, Feed, Follow};
pub use fencepost_core::rows::{Column, Op, Origin, Record, Row, Rows, SchemaChange, Value};
pub use fencepost_core::{
    Base, Checksum, CommitId, Cursor, Error as ErrorKind, Gap, Head, Lsn, PAGE_BYTES, Page, PageNo,
    PageSet, Share, Timestamp, VolumeName, Write, changed_bytes, limits,
};
pub use history::{Diff, Event};
pub use lease::{HUNG_AFTER, Lease};
pub use snapshot::{At, Snapshot};
#[doc(hidden)]
pub use token::Token;
pub use transaction::{Committed, Transaction};
pub use urls::node_urls;
pub use view::View;
pub use worker::Worker;
