//! Sends each queued commit over a link once.
//!
//! A grant needs all of a volume's queued commits, and on a hot volume a node gets several grants
//! within one put. So the node keeps them: later grants carry only the newer ones, and a word that
//! one is durable stands in for the commit. Both ends count on the link's order, and end with it.
//!
//! A node also keeps each commit that it proposes until that is answered, and is sent only its stamp.

use std::collections::{VecDeque, hash_map::Entry};
use std::{mem, sync::Arc};

use fencepost_core::{Commit, Lsn, VolumeName};
use rustc_hash::FxHashMap;

use crate::{Answer, LinkId, Reply};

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

/// The queued commits that a node holds from one link.
#[derive(Default)]
pub struct Borrowed(FxHashMap<VolumeName, VecDeque<Arc<Commit>>>);

impl Borrowed {
    /// Puts back what the sequencer left out. Every reply must pass through here, in order.
    pub fn complete(&mut self, mut reply: Reply) -> Reply {
        match &mut reply {
            Reply::Answer(_, Ok(Answer::Turn(grant))) if grant.excerpt.is_none() => {
                let mut held = self.0.remove(&grant.volume).unwrap_or_default();
                held.extend(grant.queued.drain(..));
                grant.queued.extend(held.iter().cloned());
                self.0.extend((!held.is_empty()).then(|| (grant.volume.clone(), held)));
            }
            Reply::Durable(name) => {
                if let Entry::Occupied(mut held) = self.0.entry(name.clone()) {
                    let commit = held.get_mut().pop_front().expect("an empty queue is removed");
                    if held.get().is_empty() {
                        held.remove();
                    }
                    return Reply::Commit(name.clone(), commit);
                }
            }
            _ => {}
        }
        reply
    }
}
