//! Where a request may commit, and how it is stopped from doing so.

use std::collections::BTreeMap;

use fencepost_core::{CommitId, Lsn, Tenure};
use serde::{Deserialize, Serialize};

/// A permit is good for so many commits of its volume. That bounds the search for a recalled
/// request, and how long a sequencer must remember it.
pub const PERMIT_COMMITS: u64 = 1 << 16;

/// Where in a volume's history a request that is passed to another node may commit.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Permit {
    /// Only in a turn of this tenure.
    pub tenure: Tenure,
    /// It was durable before the request was sent.
    pub after: Lsn,
}

impl Permit {
    /// The first state on which the request may no longer build.
    pub fn until(&self) -> Lsn {
        Lsn(self.after.0.saturating_add(PERMIT_COMMITS))
    }

    /// Whether it allows a commit on top of `state`, in a turn of `tenure`.
    pub fn covers(&self, tenure: Option<Tenure>, state: Lsn) -> bool {
        tenure == Some(self.tenure) && state < self.until()
    }
}

/// The ids that one volume's sequencer must not accept in its tenure, each with the tip from which
/// no node would propose it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recalls(BTreeMap<CommitId, Lsn>);

impl Recalls {
    /// A proposal from SQL conflicts with any commit after its base. That base is before `until`, or
    /// it is at most `tip`, or its node has seen the ban. So the id is forgotten past both.
    pub fn add(&mut self, id: CommitId, until: Lsn, tip: Lsn) {
        self.0.retain(|_, until| *until > tip);
        let kept = self.0.entry(id).or_default();
        *kept = until.max(tip.next()).max(*kept);
    }

    /// Whether a proposal with this id must be refused.
    pub fn refuses(&self, id: &CommitId) -> bool {
        self.0.contains_key(id)
    }

    /// Whether there is nothing to remember.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Tells a stream's holder when it must look for a ban.
///
/// An open transaction cannot run again, so no permit confines it, and it may outlast a sequencer and
/// its recalls. Looking in the bucket before every commit would double a sale's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BanWatch(Permit);

impl BanWatch {
    /// The permit must be from before the client was given the stream's baton.
    pub fn since(permit: Permit) -> Self {
        Self(permit)
    }

    /// Whether to look between getting this turn and committing in it.
    pub fn must_look(&self, tenure: Option<Tenure>, state: Lsn) -> bool {
        !self.0.covers(tenure, state)
    }

    /// The watch to keep if a look finds no ban now that `tenure` has begun. `None` if a look would
    /// save nothing. Whoever bans the id after that look recalls it in `tenure`, or a later one.
    pub fn after_look_in(self, tenure: Tenure) -> Option<Self> {
        (tenure > self.0.tenure).then_some(Self(Permit { tenure, ..self.0 }))
    }
}
