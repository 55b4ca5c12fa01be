//! Sends each queued commit over a link once.
//!
//! A grant needs all of a volume's queued commits, and on a hot volume a node gets several grants
//! within one put. So the node keeps them: later grants carry only the newer ones, and a word that
//! one is durable stands in for the commit. Both ends count on the link's order, and end with it.

use std::collections::{VecDeque, hash_map::Entry};
use std::{mem, sync::Arc};

use fencepost_core::{Commit, Lsn, VolumeName};
use rustc_hash::FxHashMap;

use crate::{Answer, LinkId, Reply};

/// The links that hold queued commits of one volume, each with the last that it holds.
#[derive(Default)]
pub(crate) struct Loans(Vec<(LinkId, Lsn)>);

impl Loans {
    /// Notes that the link is sent the commits up to `tip`, and gives the last that it has already.
    pub fn lend(&mut self, link: LinkId, durable: Lsn, tip: Lsn) -> Lsn {
        if let Some((_, lent)) = self.0.iter_mut().find(|(holder, _)| *holder == link) {
            return mem::replace(lent, tip);
        }
        self.0.extend((durable < tip).then_some((link, tip)));
        durable
    }

    /// What to send now that the volume's oldest queued commit is durable.
    pub fn publish(
        &mut self,
        name: &VolumeName,
        commit: &Arc<Commit>,
        followers: &[LinkId],
        replies: &mut Vec<(LinkId, Reply)>,
    ) {
        let lacking = followers.iter().filter(|link| self.0.iter().all(|loan| loan.0 != **link));
        replies.extend(lacking.map(|link| (*link, Reply::Commit(name.clone(), commit.clone()))));
        replies.extend(self.0.iter().map(|(link, _)| (*link, Reply::Durable(name.clone()))));
        self.0.retain(|(_, lent)| *lent > commit.lsn());
    }
}

/// The queued commits that a node holds from one link.
#[derive(Default)]
pub struct Borrowed(FxHashMap<VolumeName, VecDeque<Arc<Commit>>>);

impl Borrowed {
    /// Puts back what the sequencer left out. Every reply must pass through here, in order.
    pub fn complete(&mut self, reply: &mut Reply) {
        match reply {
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
                    *reply = Reply::Commit(name.clone(), commit);
                }
            }
            _ => {}
        }
    }
}
