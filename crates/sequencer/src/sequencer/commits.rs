//! The path of a commit through the sequencer.

use std::{collections::BTreeSet, sync::Arc};

use fencepost_core::{Changes, Error, Lsn, Proposal, Resize, Result, VolumeCommit};
use fencepost_wire::segments::check_upload;

use super::{Asker, Deferred, Sequencer, Submission};
use crate::judge::{Verdict, has_no_rival, is_chained, judge};
use crate::{Answer, scan::Scan, turns::Waiter};

impl Sequencer {
    /// Takes a proposal from a node. A write past the volume's end would be stored for good, and break
    /// every reader of the volume, so the node's own check is not relied on.
    pub(super) fn propose(&mut self, submission: Submission) {
        let Submission { asker, ref proposal, .. } = submission;
        let checked = proposal.check().and(match &proposal.changes {
            Changes::Inline(_) | Changes::Fork(_) => Ok(()),
            Changes::Bulk(bulk) => check_upload(&proposal.volume, bulk),
        });
        if let Err(flaw) = checked {
            return self.answer(asker, Err(flaw));
        }
        self.submit(submission);
    }

    /// Accepts, refuses or parks a proposal.
    pub(super) fn submit(&mut self, submission: Submission) {
        let Submission { asker, only_copy, scan, yields, .. } = submission;
        let proposal = submission.proposal.clone();
        let name = &proposal.volume;
        let suspects = match self.spend_on_scan(&proposal, &scan) {
            Ok(suspects) => suspects,
            Err(refusal) => return self.answer(asker, Err(refusal)),
        };
        let shard = match self.open_shard(name.shard()) {
            Ok(shard) => shard,
            Err(refusal) => return self.refuse(asker, refusal),
        };
        let (tenure, history) = (shard.tenure, shard.history.clone());
        let is_fenced =
            proposal.changes.bulk().is_some_and(|bulk| shard.fenced_uploads.contains(&bulk.nonce));
        let volume = shard.volume(name);
        let (head, slots_for_tip) = (volume.durable, volume.slots_needed);
        let once_durable = |lsn| if lsn <= head { 0 } else { slots_for_tip };
        let invalid = |message| Deferred::Fixed(Err(Error::Invalid(message)));
        let conflict = |identical| Deferred::Conflict { volume: name.clone(), identical };
        let uploaded_for = match &proposal.changes {
            Changes::Inline(_) | Changes::Fork(_) => tenure,
            Changes::Bulk(bulk) => bulk.tenure,
        };
        let blocked = yields && volume.turns.blocks(&proposal);
        let verdict = judge(volume, tenure, &proposal, scan, volume.tip().lsn, suspects);
        // A conflict must hold for every copy, also one that arrives after the commits that it was
        // built on. Ending the turn sees to that.
        if let Some(tip) = proposal.base.tip.filter(|_| is_chained(&proposal) && !only_copy)
            && matches!(verdict, Verdict::Conflict { .. })
        {
            volume.turns.release(tip.turn);
        }
        let (slots, answer) = match verdict {
            Verdict::Duplicate(lsn) => (once_durable(lsn), Deferred::Saved(name.clone(), lsn)),
            // A base with a tip or a checksum was read from a history that has been lost. A bare
            // LSN is more likely a mistake.
            Verdict::Ahead if proposal.base == proposal.base.lsn.into() => {
                let message = format!("base {} is past the head, {head}", proposal.base.lsn);
                return self.defer_without_lease(asker, invalid(message));
            }
            Verdict::Conflict { .. } | Verdict::Ahead if only_copy => {
                return self.refuse_as_stale(submission);
            }
            // If the cause were lost, another copy could still be accepted.
            Verdict::Conflict { cause, identical } => (once_durable(cause), conflict(identical)),
            Verdict::Ahead => return self.defer_without_lease(asker, conflict(None)),
            Verdict::IdReused(lsn) => {
                let message = format!(
                    "LSN {lsn} has this id, with another base or other content; send a commit \
                     again only unchanged, and give a new one a new id"
                );
                (once_durable(lsn), invalid(message))
            }
            Verdict::NeedsHistory(scan) => {
                let (submission, upto) = (Submission { scan, ..submission }, volume.compacted);
                return self.scans.join(submission, history, upto);
            }
            // If the upload is for a later tenure, a successor may have saved it.
            Verdict::Clear if uploaded_for > tenure => {
                return self.defer_without_lease(asker, Deferred::Fixed(Ok(Answer::Stale)));
            }
            Verdict::Clear if uploaded_for < tenure || is_fenced => {
                (0, Deferred::Fixed(Ok(Answer::Stale)))
            }
            Verdict::Clear if blocked && only_copy => return self.refuse_as_stale(submission),
            Verdict::Clear if blocked && volume.turns.is_full() => {
                return self.refuse_as_blocked(submission);
            }
            Verdict::Clear if blocked => {
                return self.enqueue(name, proposal.footprint(), Waiter::Commit(submission));
            }
            Verdict::Clear => {
                drop(proposal);
                return self.accept(submission);
            }
        };
        self.defer(asker, slots, answer);
    }

    fn spend_on_scan(&mut self, proposal: &Proposal, scan: &Scan) -> Result<Option<BTreeSet<Lsn>>> {
        let shard = self.shards.get_mut(&proposal.volume.shard());
        let volume = shard.and_then(|shard| shard.volumes.get_mut(&proposal.volume));
        volume.map_or(Ok(None), |volume| self.effort.spend(proposal, scan, &volume.recent))
    }

    fn accept(&mut self, Submission { asker, proposal, place, .. }: Submission) {
        if self.is_out_of_memory() {
            let message = "commits are arriving faster than the object store takes them";
            return self.answer(asker, Err(Error::Overloaded(message.into())));
        }
        let name = proposal.volume.clone();
        let shard = self.shards.get_mut(&name.shard()).expect("it was just judged in this shard");
        assert!(shard.open && shard.damage.is_none(), "only an open, sound shard takes commits");
        let volume = shard.volumes.get_mut(&name).expect("it was just judged against this volume");
        assert!(proposal.base.lsn <= volume.tip().lsn, "a commit comes after its base");
        debug_assert!(
            has_no_rival(volume, &proposal),
            "a commit has seen all that it conflicts with"
        );
        // A deletion there is the fence of a fork that has failed, which frees its parent.
        if self.is_full_of_volumes
            && volume.tip().lsn == Lsn::EMPTY
            && proposal.resize != Resize::Delete
        {
            let message = "its hub has no memory for more volumes; add hubs, or give them more";
            return self.answer(asker, Err(Error::Overloaded(message.into())));
        }
        let built_on = proposal.base.tip;
        let commit = Arc::unwrap_or_clone(proposal).into_commit(&volume.tip(), self.time_of_day);
        let (lsn, weight_bytes, commit) = (commit.lsn(), commit.carried_bytes(), Arc::new(commit));
        if let Some((tip, place)) = built_on.zip(place) {
            volume.turns.extend_chain(tip.turn, place, lsn);
        }
        volume.recent.push(commit.clone());
        volume.rejections.note_commit();
        volume.accepted += 1;
        volume.usual_commit_bytes = volume.usual_commit_bytes.midpoint(weight_bytes);
        self.admission.spend(weight_bytes * volume.copies());
        volume.note_writer(asker.link);
        if self.takes_stamps.contains(&asker.link) {
            volume.loans.note_proposer(lsn, asker.link, asker.number);
        }
        let slots_needed = self.pipeline.push(self.now, (name.clone(), commit)) + 1;
        volume.slots_needed = slots_needed;
        self.defer(asker, slots_needed, Deferred::Saved(name, lsn));
    }

    /// Shows a commit that has become durable to readers and followers.
    pub(super) fn publish(&mut self, (name, commit): VolumeCommit) {
        let shard = self.shards.get_mut(&name.shard()).expect("a shard moves only when drained");
        shard.news.note(&name);
        let volume = shard.volume(&name);
        assert_eq!(commit.lsn(), volume.durable.next(), "slots become durable in order");
        volume.durable = commit.lsn();
        let weight_bytes = commit.carried_bytes();
        volume.uncut_bytes += weight_bytes;
        self.uncompacted_bytes += weight_bytes;
        if commit.lsn() == Lsn::EMPTY.next() {
            self.volumes_made.push(name.clone());
        }
        volume.loans.publish(&name, &commit, volume.followers.direct(), &mut self.replies);
        if volume.followers.count_commit(self.now, self.fan_out) {
            self.assign_relays(&name);
        }
    }

    pub(super) fn confirm(&mut self, asker: Asker, proposal: &Proposal) {
        let scan = Scan::in_memory(proposal);
        let suspects = match self.spend_on_scan(proposal, &scan) {
            Ok(suspects) => suspects,
            Err(refusal) => return self.answer(asker, Err(refusal)),
        };
        let Ok(shard) = self.open_shard(proposal.volume.shard()) else { return };
        let tenure = shard.tenure;
        let volume = shard.volume(&proposal.volume);
        // Reads of a durable state are current until a commit that changes them is durable too.
        let (upto, slots) = match proposal.base.tip {
            None => (volume.durable, 0),
            Some(_) => (volume.tip().lsn, volume.slots_needed),
        };
        match judge(volume, tenure, proposal, scan, upto, suspects) {
            Verdict::Clear => self.defer(asker, slots, Deferred::Fixed(Ok(Answer::Saved(upto)))),
            _ => self.answer(asker, Ok(Answer::Stale)),
        }
    }
}
