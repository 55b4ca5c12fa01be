//! The attempts that were told of a conflict only because they had waited too long behind a turn.
//!
//! No copy of one may be accepted. A successor knows nothing of that, so only an attempt on a tip can
//! be rejected, as a tip is good for one tenure. A rerun with the same id has another turn, and passes.

use std::collections::BTreeSet;

use fencepost_core::{CommitId, Proposal};

/// A volume keeps this many rejections for its whole tenure. Further attempts stay in doubt for longer.
const LASTING_MAX: usize = 256;

/// One volume's, by turn and id.
#[derive(Default)]
pub(crate) struct Rejections {
    /// Any further commit conflicts with these.
    strict: BTreeSet<(u64, CommitId)>,
    lasting: BTreeSet<(u64, CommitId)>,
}

impl Rejections {
    /// Says whether it could.
    pub fn add(&mut self, proposal: &Proposal) -> bool {
        match attempt_of(proposal) {
            Some(attempt) if proposal.is_strict() => self.strict.insert(attempt),
            Some(attempt) if self.lasting.len() < LASTING_MAX => self.lasting.insert(attempt),
            _ => return false,
        };
        true
    }

    pub fn refuses(&self, proposal: &Proposal) -> bool {
        let is_rejected =
            |attempt| self.strict.contains(&attempt) || self.lasting.contains(&attempt);
        !self.is_empty() && attempt_of(proposal).is_some_and(is_rejected)
    }

    /// The volume has accepted a commit.
    pub fn note_commit(&mut self) {
        self.strict.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.strict.is_empty() && self.lasting.is_empty()
    }
}

fn attempt_of(proposal: &Proposal) -> Option<(u64, CommitId)> {
    Some((proposal.base.tip?.turn, proposal.id.clone()))
}
