//! Sends each queued commit over a link once.
//!
//! A grant needs all of a volume's queued commits, and on a hot volume a node gets several grants
//! within one put. So the node keeps them: later grants carry only the newer ones, and a word that
//! one is durable stands in for the commit. Both ends count on the link's order, and end with it.
//!
//! A node also keeps each commit that it proposes until that is answered, and is sent only its stamp.

use std::collections::{VecDeque, hash_map::Entry};
use std::{mem, sync::Arc};

use fencepost_core::{Commit, Lsn, Proposal, VolumeName};
use rustc_hash::FxHashMap;

use crate::{Answer, LinkId, Question, Reply};

/// The links that hold queued commits of one volume.
#[derive(Default)]
pub(crate) struct Loans {
    /// Each with the last that it was lent.
    holders: Vec<(LinkId, Lsn)>,
    /// Commits in order, each with the link that proposed it and its question's number.
    proposers: VecDeque<(Lsn, LinkId, u64)>,
}

impl Loans {
    /// Notes that the link is sent the commits up to `tip`, and gives the last that it has already.
    pub fn lend(&mut self, link: LinkId, durable: Lsn, tip: Lsn) -> Lsn {
        if let Some((_, lent)) = self.holders.iter_mut().find(|(holder, _)| *holder == link) {
            return mem::replace(lent, tip);
        }
        self.holders.extend((durable < tip).then_some((link, tip)));
        durable
    }

    /// Notes that the link keeps the commit at `lsn` under the number of its question.
    pub fn note_proposer(&mut self, lsn: Lsn, link: LinkId, question: u64) {
        self.proposers.push_back((lsn, link, question));
    }

    /// What to send now that the volume's oldest queued commit is durable.
    pub fn publish(
        &mut self,
        name: &VolumeName,
        commit: &Arc<Commit>,
        followers: &[LinkId],
        replies: &mut Vec<(LinkId, Reply)>,
    ) {
        let Commit { head, page_count_before, .. } = **commit;
        let proposer = self.proposers.pop_front_if(|(lsn, ..)| *lsn == head.lsn);
        let reply = |link| match proposer {
            Some((_, proposer, question)) if proposer == link => {
                Reply::Stamped { question, head, page_count_before }
            }
            _ => Reply::Commit(name.clone(), commit.clone()),
        };
        let lacking =
            followers.iter().filter(|link| self.holders.iter().all(|loan| loan.0 != **link));
        replies.extend(lacking.map(|link| (*link, reply(*link))));
        replies.extend(self.holders.iter().map(|(link, _)| (*link, Reply::Durable(name.clone()))));
        self.holders.retain(|(_, lent)| *lent > commit.lsn());
    }
}

/// The commits that a node holds, and that one link's sequencer need not send it.
#[derive(Default)]
pub struct Borrowed {
    queued: FxHashMap<VolumeName, VecDeque<Arc<Commit>>>,
    /// By their questions' numbers. Each stays until its answer, even if its asker has gone.
    proposed: FxHashMap<u64, Arc<Proposal>>,
}

impl Borrowed {
    /// Call it for each question on a link that [takes stamps](crate::Sequencer::send_stamps).
    pub fn asked(&mut self, number: u64, question: &Question) {
        if let Question::Commit { proposal, .. } = question {
            self.proposed.insert(number, proposal.clone());
        }
    }

    /// Puts back what the sequencer left out. Every reply must pass through here, in order.
    pub fn complete(&mut self, reply: &mut Reply) {
        if let Reply::Answer(number, _) = reply {
            self.proposed.remove(number);
        }
        match reply {
            Reply::Answer(_, Ok(Answer::Turn(grant))) if grant.excerpt.is_none() => {
                let mut held = self.queued.remove(&grant.volume).unwrap_or_default();
                held.extend(grant.queued.drain(..));
                grant.queued.extend(held.iter().cloned());
                self.queued.extend((!held.is_empty()).then(|| (grant.volume.clone(), held)));
            }
            Reply::Stamped { question, head, page_count_before } => {
                if let Some(proposal) = self.proposed.remove(question).map(Arc::unwrap_or_clone) {
                    let volume = proposal.volume.clone();
                    let commit = proposal.stamped(*head, *page_count_before);
                    *reply = Reply::Commit(volume, Arc::new(commit));
                }
            }
            Reply::Durable(name) => {
                if let Entry::Occupied(mut held) = self.queued.entry(name.clone()) {
                    let commit = held.get_mut().pop_front().expect("an empty queue is removed");
                    if held.get().is_empty() {
                        held.remove();
                    }
                    *reply = Reply::Commit(name.clone(), commit);
                }
            }
            _ => {}
        }
    }
}
