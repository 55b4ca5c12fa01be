//! Grants turns, each with what its node needs to run on the tip at once.
//!
//! A node whose link brings the volume's commits gets those that it lacks, whole, and keeps them for
//! when they are durable. One that is relayed or behind would be sent most of a busy volume's commits
//! that way, so it gets an [excerpt](crate::excerpts) from the state that it had when it asked.

use std::time::Duration;

use fencepost_core::{Error, Head, Lsn, PageSet, VolumeName};
use fencepost_wire::requests::Reserved;

use super::{Asker, Sequencer, Submission};
use crate::{Answer, Excerpt, Grant, LinkId, TurnTerms, excerpts, turns::Waiter, volume::Volume};

impl Sequencer {
    /// Notes for what share of the time the tasks of a link's node cannot run.
    pub fn set_late_percent(&mut self, link: LinkId, late_percent: u8) {
        self.nodes.set_late_percent(link, late_percent);
    }

    pub(super) fn enqueue(&mut self, name: &VolumeName, pages: PageSet, waiter: Waiter) {
        let now = self.now;
        let Ok(shard) = self.open_shard(name.shard()) else { return };
        let volume = shard.volume(name);
        if let Waiter::Node { asker, terms: TurnTerms { excerpt: None, .. }, .. } = &waiter {
            volume.followers.keep_direct(asker.link, now);
        }
        if let Waiter::Node { asker, terms, .. } = &waiter
            && !self.can_be_shown_tip(asker.link, name, terms.excerpt.as_ref())
        {
            return self.answer(*asker, Ok(Answer::Stale));
        }
        self.volume_mut(name).expect("it was just opened").turns.enqueue(pages, waiter);
        self.contended.insert(name.clone());
        self.serve_queue(name);
    }

    /// Grants the turns, and judges the parked commits, that no longer have to wait.
    pub(super) fn serve_queue(&mut self, name: &VolumeName) {
        let now = self.now;
        while let Some(late) = self.volume_mut(name).and_then(|volume| volume.turns.pop_late(now)) {
            self.refuse_as_blocked(late);
        }
        let is_closing = self.is_closing(name);
        while let Some(volume) = self.volume_mut(name)
            && let Some(waiter) = volume.turns.pop_ready(now, volume.recent.end().lsn, is_closing)
        {
            match waiter {
                Waiter::Commit(parked) => self.submit(Submission { yields: false, ..parked }),
                Waiter::Node { asker, terms, .. } => {
                    if self.nodes.is_starved(asker.link) {
                        self.volume_mut(name).expect("it was just found").turns.hurry(&terms, now);
                    }
                    self.grant(asker, name, terms.excerpt);
                }
                Waiter::Reserver(asker, id) => self.keep(asker, name, id),
            }
        }
        match self.volume_mut(name).map(|volume| &volume.turns).filter(|turns| !turns.is_empty()) {
            Some(turns) => self.lapse_at = turns.lapse_at().into_iter().chain(self.lapse_at).min(),
            None => drop(self.contended.remove(name)),
        }
    }

    fn is_closing(&self, name: &VolumeName) -> bool {
        self.shards.get(&name.shard()).is_some_and(|it| it.is_closing)
    }

    /// Refuses a commit that cannot wait for other writers' turns, or no longer.
    ///
    /// Only a conflict ends a writer's doubt, so it gets one where that can hold for every copy.
    pub(super) fn refuse_as_blocked(&mut self, submission: Submission) {
        let Submission { asker, proposal, .. } = &submission;
        if self.volume_mut(&proposal.volume).is_some_and(|volume| volume.rejections.add(proposal)) {
            return self.submit(Submission { yields: false, ..submission });
        }
        let why = "other writers hold turns on these pages; nothing was committed";
        self.answer(*asker, Err(Error::Overloaded(why.into())));
    }

    /// Ends the turns that were not renewed.
    pub(super) fn lapse_turns(&mut self) {
        let now = self.now;
        self.lapse_at = None;
        for name in self.contended.clone() {
            if let Some(volume) = self.volume_mut(&name) {
                volume.turns.lapse(now);
            }
            self.serve_queue(&name);
        }
    }

    /// Renews a reservation, and tells its node how the volume stands.
    pub(super) fn keep(&mut self, asker: Asker, name: &VolumeName, id: u64) {
        let (now, is_closing) = (self.now, self.is_closing(name));
        let reserved = self.volume_mut(name).and_then(|volume| {
            let is_wanted = volume.turns.keep(id, now)? || is_closing;
            Some(Reserved { durable: volume.durable, tip: volume.tip().lsn, is_wanted })
        });
        self.answer(asker, Ok(reserved.map_or(Answer::Stale, Answer::Reserved)));
    }

    /// The answer to [`Question::Lease`](crate::Question::Lease). It ends with this sequencer's own lease,
    /// which any successor waits out.
    pub(super) fn lease(
        &mut self,
        link: LinkId,
        name: &VolumeName,
        id: u64,
        grace: Duration,
    ) -> Answer {
        let time = self.lease_left();
        let until = self.now + time + grace;
        let is_held = self.volume_mut(name).is_some_and(|volume| {
            // A far node renews ahead until the lock ends, and does not release a turn of an earlier link.
            (grace.is_zero() || !volume.turns.is_turn_of_another(id, link))
                && volume.turns.lease(id, until)
        });
        if is_held { Answer::Lease(time) } else { Answer::Stale }
    }

    /// Answers [`Question::Peek`](crate::Question::Peek).
    pub(super) fn peek(&mut self, asker: Asker, name: &VolumeName, wanted: Excerpt) {
        let is_free =
            self.volume_mut(name).is_some_and(|it| !it.turns.are_contended(&wanted.pages));
        if is_free && self.can_be_shown_tip(asker.link, name, Some(&wanted)) {
            self.grant(asker, name, Some(wanted));
        } else {
            self.answer(asker, Ok(Answer::Stale));
        }
    }

    /// Refuses the only copy of a proposal, and shows its node the tip if it has asked for that.
    pub(super) fn refuse_as_stale(&mut self, Submission { asker, proposal, peek, .. }: Submission) {
        match peek {
            Some(after) => {
                self.peek(asker, &proposal.volume, Excerpt { pages: proposal.footprint(), after });
            }
            None => self.answer(asker, Ok(Answer::Stale)),
        }
    }

    /// Whether a grant would cost the link little. If not, its node asks again.
    fn can_be_shown_tip(
        &mut self,
        link: LinkId,
        name: &VolumeName,
        wanted: Option<&Excerpt>,
    ) -> bool {
        self.bring_up_to_date(link, name) || self.has_start_of(name, wanted)
    }

    fn has_start_of(&mut self, name: &VolumeName, wanted: Option<&Excerpt>) -> bool {
        wanted
            .zip(self.volume_mut(name))
            .is_some_and(|(it, volume)| has_recent_state(volume, it.after))
    }

    fn grant(&mut self, asker: Asker, name: &VolumeName, wanted: Option<Excerpt>) {
        let stays_behind =
            !self.bring_up_to_date(asker.link, name) && self.has_start_of(name, wanted.as_ref());
        if !stays_behind {
            // Without its head the node would read from the bucket, while all other writers wait.
            self.send_backlog(asker.link, name);
        }
        let shard = self.shards.get_mut(&name.shard()).expect("the volume was just found in it");
        let (tenure, volume) = (shard.tenure, shard.volume(name));
        let (head, tip) = (volume.head(), volume.tip());
        let wanted = wanted.filter(|_| stays_behind || volume.followers.is_relayed(asker.link));
        let (queued, excerpt) = match wanted {
            Some(Excerpt { pages, after }) => {
                let after = if has_recent_state(volume, after) { after } else { head };
                let commits = volume.recent.between(after.lsn, tip.lsn);
                (excerpts::cut(commits, &pages), Some(Excerpt { pages, after }))
            }
            None => {
                let held = volume.loans.lend(asker.link, head.lsn, tip.lsn);
                (volume.recent.between(held, tip.lsn).cloned().collect(), None)
            }
        };
        let grant = Grant { volume: name.clone(), tenure, head, tip, queued, excerpt };
        self.answer(asker, Ok(Answer::Turn(grant)));
    }

    /// Answers [`Question::Queued`](crate::Question::Queued).
    pub(super) fn queued(
        &mut self,
        name: &VolumeName,
        after: Lsn,
        tip: Head,
        bytes: usize,
    ) -> Answer {
        let has_them = |volume: &&mut Volume| {
            volume.recent.start() <= after && volume.recent.state_at(tip.lsn) == Some(tip)
        };
        match self.volume_mut(name).filter(has_them) {
            Some(volume) => Answer::Queued(volume.first_commits(after, tip.lsn, bytes)),
            None => Answer::Stale,
        }
    }
}

fn has_recent_state(volume: &Volume, state: Head) -> bool {
    volume.is_in_reach(state.lsn) && volume.recent.state_at(state.lsn) == Some(state)
}
