//! What a sequencer remembers of one volume. It holds commits, never pages.

use std::sync::Arc;

use fencepost_core::{Commit, Head, Lsn, Proposal, Stretch};
use fencepost_outcome::Recalls;

use crate::{
    LinkId, homes::Homes, loans::Loans, rejections::Rejections, relays::Followers, turns::Turns,
};

/// Enough that the nodes which get a lost zone's clients need not copy from the same one.
const WRITERS_KEPT: usize = 24;
/// A follower that is further behind starts afresh at the head.
const BACKLOG_BYTES_MAX: usize = 4 << 20;
/// Compacted commits kept for a turn. That covers a turn on the whole volume, which has only its own.
const KEPT_FOR_TURNS_MAX: u64 = 64;

#[derive(Default)]
pub(crate) struct Volume {
    /// Every commit from `compacted` or earlier up to the tip.
    pub recent: Stretch,
    /// The last LSN in segments.
    pub compacted: Lsn,
    /// A base before this conflicts. One copy of a proposal may have been told so, while another, which
    /// was scanned before the erasure, still waits for a turn.
    pub erased: Lsn,
    /// The last durable LSN.
    pub durable: Lsn,
    /// How many slots must be durable for the tip to be.
    pub slots_needed: u64,
    /// Memory in the durable commits that are not in segments: up to the last cut, and after it.
    pub cut_bytes: usize,
    pub uncut_bytes: usize,
    /// Commits accepted since load was last measured.
    pub accepted: u32,
    /// A running mean of its commits' weights.
    pub usual_commit_bytes: usize,
    pub followers: Followers,
    /// The first few followers that committed.
    pub writers: Vec<LinkId>,
    pub homes: Homes,
    pub recalls: Recalls,
    pub rejections: Rejections,
    pub loans: Loans,
    pub turns: Turns,
}

impl Volume {
    pub fn compacted_at(head: Head) -> Self {
        Self {
            recent: Stretch::new(head),
            compacted: head.lsn,
            durable: head.lsn,
            ..Self::default()
        }
    }

    pub fn tip(&self) -> Head {
        self.recent.end()
    }

    /// The last commit that memory can do without. A commit in a turn must be judged at once: if it
    /// waited for a scan of segments, its turn could end first, and with it the commit's base.
    pub fn forgettable(&self) -> Lsn {
        let is_near = |base: &Lsn| self.compacted.since(*base) <= KEPT_FOR_TURNS_MAX;
        self.turns
            .oldest_base()
            .filter(is_near)
            .map_or(self.compacted, |base| base.min(self.compacted))
    }

    pub fn head(&self) -> Head {
        self.recent.state_at(self.durable).expect("only compacted commits are forgotten")
    }

    /// Whether the durable commits after `have` are in memory, and few enough to be worth sending.
    pub fn is_in_reach(&self, have: Lsn) -> bool {
        let backlog = || self.recent.between(have, self.durable).map(|c| c.carried_bytes());
        (self.recent.start()..=self.durable).contains(&have)
            && backlog().sum::<usize>() <= BACKLOG_BYTES_MAX
    }

    /// The commits after `after`, up to `upto` or to the one with which they pass `bytes`.
    pub fn first_commits(&self, after: Lsn, upto: Lsn, bytes: usize) -> Vec<Arc<Commit>> {
        let mut sum = 0;
        let fits = |commit: &&Arc<Commit>| {
            let before = sum;
            sum += commit.carried_bytes();
            before <= bytes
        };
        self.recent.between(after, upto).take_while(fits).cloned().collect()
    }

    /// How often each commit is sent: to each direct follower, and to the store.
    pub fn copies(&self) -> usize {
        self.followers.direct().len() + 1
    }

    /// Whether it has been rejected or recalled.
    pub fn refuses(&self, proposal: &Proposal) -> bool {
        self.recalls.refuses(&proposal.id) || self.rejections.refuses(proposal)
    }

    pub fn note_writer(&mut self, link: LinkId) {
        if self.writers.len() < WRITERS_KEPT
            && !self.writers.contains(&link)
            && self.followers.has(link)
        {
            self.writers.push(link);
        }
    }

    pub fn unfollow(&mut self, link: LinkId) {
        self.followers.remove(link);
        self.writers.retain(|writer| *writer != link);
    }

    /// Whether its head says all that matters about it.
    pub fn is_idle(&self) -> bool {
        self.followers.is_empty()
            && self.recent.start() == self.tip().lsn
            && self.accepted == 0
            && self.turns.is_empty()
            && self.recalls.is_empty()
            && self.rejections.is_empty()
    }
}
