//! Answers that wait for slots to be durable, and then for proof that we are still the sequencer.

use fencepost_core::{Error, Lsn, Result, VolumeName};

use super::{Asker, Sequencer};
use crate::{Answer, LEASE, Locate, Reply};

pub(super) enum Deferred {
    /// The only answer that needs no proof: a durable slot is true whoever sequences now.
    Saved(Lsn),
    Fixed(Result<Answer>),
    Conflict {
        volume: VolumeName,
        identical: Option<Lsn>,
    },
    Head(VolumeName),
    Locate(Locate),
    Proof,
    Diverged(VolumeName),
}

impl Sequencer {
    /// Sends an answer once `slots_needed` slots are durable and, unless it acknowledges a commit,
    /// once no successor can have acknowledged anything before the question arrived.
    pub(super) fn defer(&mut self, asker: Asker, slots_needed: u64, deferred: Deferred) {
        if slots_needed > self.pipeline.durable() {
            self.awaiting_slots.entry(slots_needed).or_default().push((asker, deferred));
        } else if matches!(deferred, Deferred::Saved(_)) || self.pipeline.is_fresh(asker.asked_at) {
            self.resolve(asker, deferred);
        } else {
            self.awaiting_proof.push_back((asker, deferred));
        }
    }

    /// Sends an answer once a request to the store, sent from now on, has shown that there is no
    /// successor. This is for answers that a successor could prove wrong, and not merely stale: a
    /// clock that stood still during a pause makes a lease look valid when it is long out.
    pub(super) fn defer_without_lease(&mut self, asker: Asker, deferred: Deferred) {
        // No lease that is held now reaches this far.
        self.defer(Asker { asked_at: self.now + LEASE, ..asker }, 0, deferred);
    }

    pub(super) fn release_deferred(&mut self) {
        let mut due: Vec<_> = self.awaiting_proof.drain(..).collect();
        while let Some(first) = self.awaiting_slots.first_entry()
            && *first.key() <= self.pipeline.durable()
        {
            due.extend(first.remove());
        }
        for (asker, deferred) in due {
            self.defer(asker, 0, deferred);
        }
    }

    fn resolve(&mut self, asker: Asker, deferred: Deferred) {
        let answer = match deferred {
            Deferred::Saved(lsn) => Ok(Answer::Saved(lsn)),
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
