//! Grants turns, each with what its node needs to run on the tip at once.
//!
//! A direct follower gets the commits that it lacks, whole, and keeps them for when they are durable.
//! A relayed one would be sent most of a busy volume's commits that way, so it gets an *excerpt*: only
//! the changes to the pages of its turn, from the state that it had when it asked.

use std::sync::Arc;

use fencepost_core::{Attributes, Changes, Commit, Error, Head, Lsn, PageSet, VolumeName, Writes};

use super::{Asker, Sequencer, Submission};
use crate::{Answer, Excerpt, Grant, TurnTerms, turns::Waiter, volume::Volume};

impl Sequencer {
    pub(super) fn enqueue(&mut self, name: &VolumeName, pages: PageSet, waiter: Waiter) {
        if let Waiter::Node(asker, _) = waiter
            && self.cannot_catch_up(asker.link, name)
        {
            let why = "this node's link is too slow for so busy a volume; nothing was committed";
            return self.answer(asker, Err(Error::Overloaded(why.into())));
        }
        let now = self.now;
        let Ok(shard) = self.open_shard(name.shard()) else { return };
        let volume = shard.volume(name);
        if let Waiter::Node(asker, TurnTerms { excerpt: None, .. }) = &waiter {
            volume.followers.keep_direct(asker.link, now);
        }
        volume.turns.enqueue(pages, waiter);
        self.contended.insert(name.clone());
        self.serve_queue(name);
    }

    /// Grants the turns, and judges the parked commits, that no longer have to wait.
    pub(super) fn serve_queue(&mut self, name: &VolumeName) {
        let now = self.now;
        while let Some(late) = self.volume_mut(name).and_then(|volume| volume.turns.pop_late(now)) {
            let why = "other writers hold turns on these pages; nothing was committed";
            self.answer(late, Err(Error::Overloaded(why.into())));
        }
        let is_closing = self.shards.get(&name.shard()).is_some_and(|it| it.is_closing);
        while let Some(volume) = self.volume_mut(name).filter(|_| !is_closing)
            && let Some(waiter) = volume.turns.pop_ready(now, volume.recent.end().lsn)
        {
            match waiter {
                Waiter::Commit(parked) => self.submit(Submission { yields: false, ..parked }),
                Waiter::Node(asker, terms) => self.grant(asker, name, terms.excerpt),
            }
        }
        // A turn is held for as long as anybody waits, unless the shard is about to close.
        match self.volume_mut(name).and_then(|volume| volume.turns.lapse_at()) {
            Some(at) => self.lapse_at = Some(self.lapse_at.map_or(at, |earlier| earlier.min(at))),
            None => drop(self.contended.remove(name)),
        }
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

    /// Answers [`Question::Peek`](crate::Question::Peek).
    pub(super) fn peek(&mut self, asker: Asker, name: &VolumeName, wanted: Excerpt) {
        let is_free =
            self.volume_mut(name).is_some_and(|it| !it.turns.are_contended(&wanted.pages));
        if is_free && !self.cannot_catch_up(asker.link, name) {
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

    fn grant(&mut self, asker: Asker, name: &VolumeName, wanted: Option<Excerpt>) {
        // Without its head the node would read from the bucket, while all other writers wait.
        if let Some(cursor) = self.outflows.get(&asker.link).and_then(|link| link.cursor(name)) {
            self.follow(asker.link, name.clone(), Some(cursor));
        }
        let shard = self.shards.get_mut(&name.shard()).expect("the volume was just found in it");
        let (tenure, volume) = (shard.tenure, shard.volume(name));
        let (head, tip) = (volume.head(), volume.tip());
        let (queued, excerpt) = match wanted.filter(|_| volume.followers.is_relayed(asker.link)) {
            Some(Excerpt { pages, after }) => {
                let after = if has_recent_state(volume, after) { after } else { head };
                let commits = volume.recent.between(after.lsn, tip.lsn);
                let cut = commits.filter(|c| c.alters(&pages)).map(|c| cut_down(c, &pages));
                (cut.collect(), Some(Excerpt { pages, after }))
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
    pub(super) fn queued(&mut self, name: &VolumeName, after: Lsn, tip: Head) -> Answer {
        let has_them = |volume: &&mut Volume| {
            volume.recent.start() <= after && volume.recent.state_at(tip.lsn) == Some(tip)
        };
        match self.volume_mut(name).filter(has_them) {
            Some(volume) => {
                Answer::Queued(volume.recent.between(after, tip.lsn).cloned().collect())
            }
            None => Answer::Stale,
        }
    }
}

fn has_recent_state(volume: &Volume, state: Head) -> bool {
    volume.is_in_reach(state.lsn) && volume.recent.state_at(state.lsn) == Some(state)
}

/// The commit with only its writes to `pages`. Its checksum no longer fits them.
fn cut_down(commit: &Arc<Commit>, pages: &PageSet) -> Arc<Commit> {
    let Changes::Inline(writes) = &commit.changes else { return commit.clone() };
    let writes = writes.iter().filter(|write| pages.contains(write.page));
    Arc::new(Commit {
        id: commit.id.clone(),
        attributes: Attributes::default(),
        changes: Changes::Inline(Writes::pack(writes).expect("some of sound writes are sound")),
        ..**commit
    })
}
