//! The terms of a *chained turn*.
//!
//! In an ordinary turn, a page's next writer starts once the last has sent its commit, so the page makes
//! one commit for each round trip to its client. In a chained turn, all of one client's waiting writers
//! start at once on the same state. The client runs them one after another, each on top of the commits
//! that it has just sent. Those commits are the turn's *chain*.
//!
//! The sequencer knows a chain only by position, and a commit that is in doubt reaches it through any
//! node. So nothing but the client's own commit may ever take a position: the turn seats nobody else,
//! and the client has one chain for it. `journal/chained-turns.md` has the argument.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Base, CommitId, Tip};

/// Names a client's session, whose transactions can share a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chainer(u64);

impl Default for Chainer {
    /// One that this process has not named before.
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

/// An attempt's part in a chained turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainRole {
    /// Each turn has one such attempt. A client starts its chain only for that, and so only once.
    Opens,
    /// Any other.
    Joins,
}

/// What an attempt has seen of its turn's chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BuiltOn {
    /// So many of its first commits.
    pub count: u32,
    /// The last of them.
    pub last: Option<CommitId>,
    /// Whether its own commit is the chain's next.
    pub extends: bool,
}

impl BuiltOn {
    /// The base of a commit that has seen this, in a turn that began at `start`.
    pub fn base(&self, start: Base) -> Base {
        let tip = start.tip.map(|tip| Tip { position: self.count, ..tip });
        Base { tip, checksum: start.checksum.filter(|_| self.count == 0), ..start }
    }
}
