//! Answers that wait for slots to be durable, and then for proof that we are still the sequencer.

use std::{mem, time::Duration};

use fencepost_core::{Error, Lsn, Result, VolumeName};

use super::{Asker, Sequencer};
use crate::{Answer, LEASE, LinkId, Locate, Reply, Serial, freshness::Needs};

pub(super) enum Deferred {
    /// The only answer that needs no proof: a durable slot is true whoever sequences now.
    Saved(VolumeName, Lsn),
    Fixed(Result<Answer>),
    Conflict {
        volume: VolumeName,
        identical: Option<Lsn>,
    },
    Head(VolumeName),
    Lease(VolumeName, u64, Duration),
    Locate(Locate),
    Proof,
    Diverged(VolumeName),
}

/// An answer that waits.
pub(super) struct Held {
    asker: Asker,
    deferred: Deferred,
    needs: Needs,
}

impl Sequencer {
    /// Takes the time by the clock of another machine, which it read after all that its link has
    /// brought so far. It may answer a `round`.
    pub fn read_clock(&mut self, link: LinkId, time: Duration, round: Option<Serial>) {
        if self.freshness.read_clock((link, time, round), self.proven_at(), self.now) {
            self.release_deferred();
        }
    }

    /// The next round in which to ask a few other machines for their time.
    pub fn poll_clock_round(&mut self) -> Option<Serial> {
        self.freshness.poll_clock_round(self.now)
    }

    /// The next read of the lane's manifest. Each must end in [`Sequencer::manifest_read`].
    pub fn poll_manifest_read(&mut self) -> Option<Serial> {
        self.freshness.poll_read(self.now)
    }

    /// `is_ours` if the read has succeeded, and found this sequencer's epoch.
    pub fn manifest_read(&mut self, read: Serial, is_ours: bool) {
        self.freshness.end_read(read, is_ours);
        self.release_deferred();
    }

    /// Sends an answer once `slots_needed` slots are durable and, unless it acknowledges a commit,
    /// once no successor can have acknowledged anything before the question was asked.
    pub(super) fn defer(&mut self, asker: Asker, slots_needed: u64, deferred: Deferred) {
        let is_routine = matches!(deferred, Deferred::Proof);
        let needs = if is_routine { Needs::LeaseInTime } else { Needs::Lease };
        let held = Held { asker, deferred, needs };
        if slots_needed > self.pipeline.durable() {
            self.awaiting_slots.entry(slots_needed).or_default().push(held);
        } else {
            self.release_if_fresh(held, self.now);
        }
    }

    /// Sends an answer once a request to the store, sent after the question, has shown that there is
    /// no successor. So no commit's outcome rests on any clock.
    pub(super) fn defer_without_lease(&mut self, asker: Asker, deferred: Deferred) {
        self.release_if_fresh(Held { asker, deferred, needs: Needs::Store }, self.now);
    }

    /// For how long no successor can answer anything, by this machine's clock alone.
    pub(super) fn lease_left(&self) -> Duration {
        self.proven_at().map_or(Duration::ZERO, |at| (at + LEASE).saturating_sub(self.now))
    }

    pub(super) fn release_deferred(&mut self) {
        self.freshness.forget_waiting();
        for (held, since) in mem::take(&mut self.awaiting_proof) {
            self.release_if_fresh(held, since);
        }
        while let Some(first) = self.awaiting_slots.first_entry()
            && *first.key() <= self.pipeline.durable()
        {
            first.remove().into_iter().for_each(|held| self.release_if_fresh(held, self.now));
        }
    }

    fn release_if_fresh(&mut self, held: Held, since: Duration) {
        let Held { asker, needs, .. } = &held;
        if matches!(held.deferred, Deferred::Saved(..))
            || asker.serial <= self.pipeline.proven_after
            || self.freshness.covers(asker.link, asker.serial, *needs)
        {
            return self.resolve(held.asker, held.deferred);
        }
        let is_leased = !self.lease_left().is_zero();
        self.freshness.note_waiting(asker.serial, *needs, since, is_leased);
        self.awaiting_proof.push((held, since));
    }

    fn resolve(&mut self, asker: Asker, deferred: Deferred) {
        let answer = match deferred {
            Deferred::Saved(name, lsn) => {
                let durable = self.head(&name).map(|head| head.lsn);
                assert!(Some(lsn) <= durable, "a commit is acknowledged only once it is durable");
                Ok(Answer::Saved(lsn))
            }
            Deferred::Fixed(answer) => answer,
            Deferred::Conflict { volume, identical } => match (self.head(&volume), identical) {
                (Some(head), None) => Err(Error::Conflict { head: head.lsn }),
                (Some(head), Some(lsn)) => Err(Error::Identical { head: head.lsn, lsn }),
                (None, _) => Ok(Answer::NotHere),
            },
            Deferred::Head(name) => {
                self.bring_up_to_date(asker.link, &name);
                Ok(self.head(&name).map_or(Answer::NotHere, Answer::Head))
            }
            Deferred::Lease(name, id, grace) => Ok(self.lease(asker.link, &name, id, grace)),
            Deferred::Locate(locate) => return self.handle_locate(asker, locate),
            Deferred::Proof => {
                let proof = self.proof(asker.link);
                return self.replies.push((asker.link, proof));
            }
            Deferred::Diverged(name) => {
                return self.replies.push((asker.link, Reply::Diverged(name)));
            }
        };
        self.answer(asker, answer);
    }
}
