//! Scans for proposals whose bases are older than the sequencer's memory.
//!
//! Such a scan goes through the segments in steps, which the sequencer's caller carries out. All
//! copies of a proposal wait for one scan, and it takes no further step once none of them waits.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{Commit, CommitId, Error, Lsn, Proposal, Receipt, Result, VolumeName};
use fencepost_wire::segments::ShardHistory;

use super::{Asker, Deferred, Sequencer, Submission};
use crate::{LinkId, Wanted, scan::Scan};

/// A copy waits this long. Its node gives up sooner, but a resend that follows at once then finds
/// the scan where it was.
const PATIENCE: Duration = Duration::from_secs(10);

/// What copies of one proposal have in common: the volume, the id, the digest, and how many
/// commits of a turn they built on. With the base's checksum, that is all that a scan depends on.
type Key = (VolumeName, CommitId, u64, u32, Option<[u8; 16]>);

/// One step of a scan. Skip what it lets you, give it the next commits from the segments, and hand
/// it to [`Sequencer::scan_done`].
pub struct ScanStep {
    key: Key,
    proposal: Arc<Proposal>,
    scan: Scan,
    /// The last erased commit that it has passed.
    erased: Lsn,
    /// The segments to read.
    pub history: Arc<ShardHistory>,
    /// The volume's last LSN in them.
    pub upto: Lsn,
}

impl ScanStep {
    /// The volume whose commits to read.
    pub fn volume(&self) -> &VolumeName {
        &self.proposal.volume
    }

    /// The LSN after which to read. It is before [`ScanStep::upto`].
    pub fn after(&self) -> Lsn {
        self.scan.through
    }

    /// Whether nothing has been read for this proposal yet.
    pub fn is_first(&self) -> bool {
        self.scan.through == self.proposal.base.lsn
    }

    /// The commits that matter, if the others may be skipped.
    pub fn wanted(&self) -> Option<Wanted> {
        self.scan.wanted(&self.proposal)
    }

    /// Goes on at the first commit that is [`ScanStep::wanted`]. Without one it goes on at the
    /// segments' last, which shows how far the volume has grown.
    pub fn skip_to(&mut self, first_wanted: Option<Lsn>) {
        let next = first_wanted.unwrap_or(self.upto).min(self.upto);
        self.scan.through = self.scan.through.max(next.previous());
    }

    /// Looks at the commits that follow [`ScanStep::after`].
    pub fn extend(&mut self, commits: &[Arc<Commit>]) {
        if let Some((checksum, first)) = self.proposal.base.checksum.zip(commits.first())
            && self.is_first()
        {
            self.scan.base_differs = !first.follows_checksum(checksum);
        }
        self.scan.extend(&self.proposal, commits, &[]);
    }

    /// The same for commits that have been erased.
    pub fn pass_erased(&mut self, receipts: &[Receipt]) {
        self.scan.pass_erased(&self.proposal, receipts);
        self.erased = receipts.last().map_or(Lsn::EMPTY, |last| last.head.lsn);
    }
}

#[derive(Default)]
pub(super) struct Scans {
    /// The copies that wait for each step under way.
    waiting: BTreeMap<Key, Vec<Submission>>,
    due: Vec<ScanStep>,
}

impl Scans {
    /// Lets a copy wait for its proposal's scan, and starts a step if none is under way.
    pub fn join(&mut self, copy: Submission, history: Arc<ShardHistory>, upto: Lsn) {
        let Proposal { volume, id, base, .. } = &*copy.proposal;
        let (built_on, checksum) = (base.tip.map_or(0, |tip| tip.position), base.checksum);
        let digest = copy.proposal.digest();
        let key = (volume.clone(), id.clone(), digest, built_on, checksum.map(|sum| sum.0));
        if !self.waiting.contains_key(&key) {
            let (key, proposal) = (key.clone(), copy.proposal.clone());
            self.due.push(ScanStep {
                key,
                proposal,
                scan: copy.scan,
                erased: Lsn::EMPTY,
                history,
                upto,
            });
        }
        self.waiting.entry(key).or_default().push(copy);
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.waiting.values_mut().for_each(|copies| copies.retain(|copy| copy.asker.link != link));
    }
}

impl Sequencer {
    /// The next step of a scan to carry out.
    pub fn poll_scan(&mut self) -> Option<ScanStep> {
        self.scans.due.pop()
    }

    /// Goes on with the copies that waited for a step, which has been carried out or has failed.
    pub fn scan_done(&mut self, step: ScanStep, outcome: Result<()>) {
        // If the segments have been merged meanwhile, a failed step is tried in the new ones.
        let current = self.shards.get(&step.volume().shard());
        let is_current = current.is_some_and(|shard| shard.history == step.history);
        let failure = outcome.err().filter(|_| is_current);
        if step.erased > Lsn::EMPTY
            && let Some(volume) = self.volume_mut(step.volume())
        {
            volume.erased = volume.erased.max(step.erased);
        }
        for copy in self.scans.waiting.remove(&step.key).unwrap_or_default() {
            if self.now > copy.asker.asked_at + PATIENCE {
                let why = "the commits since the base could not be read in time; send it again";
                self.answer(copy.asker, Err(Error::Unavailable(why.into())));
            } else if let Some(error) = failure.clone() {
                // To a deposed sequencer, what its successor has collected looks like damage. That may
                // have happened since the question, so the proof must be later than the failure.
                let asker = Asker { serial: self.freshness.arrive(), ..copy.asker };
                self.defer_without_lease(asker, Deferred::Fixed(Err(error)));
            } else {
                self.submit(Submission { scan: step.scan, yields: true, ..copy });
            }
        }
    }
}
