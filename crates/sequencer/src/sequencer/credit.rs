//! Makes all that brings commits to a node spend its link's [credit](crate::flow::outflow).
//!
//! New commits, a follower's backlog and the answers to reads wait in the link's
//! [backlogs](crate::flow::backlogs) while it has none. Other replies are small, and never wait. Nor does
//! a grant, as other writers wait for it, so a node that would need much does not get into the queue.

use std::mem;

use fencepost_core::{Error, Lsn, VolumeName, limits::REQUEST_TIME_MAX};

use super::{Asker, Sequencer};
use crate::flow::outflow::WINDOW_BYTES_MIN;
use crate::{LinkId, Question, Receipt, Reply, volume::Volume};

/// A link that is behind is sent about this much of one volume, and then of the next.
const PIECE_BYTES: usize = 16 << 10;
/// An answer brings a window of commits, but at least a piece, and at most this.
const ANSWER_BYTES_MAX: usize = 512 << 10;

impl Sequencer {
    /// Gives links another window than they should have, as to make nodes fall behind in tests.
    pub fn set_least_window(&mut self, bytes: Option<usize>) {
        self.window_bytes_min = bytes;
    }

    pub(super) fn receive(&mut self, link: LinkId, receipt: Receipt) {
        let Some(outflow) = self.outflows.get_mut(&link) else { return };
        if let Some(delay) = outflow.receive(receipt, self.now)
            && self.addresses.contains_key(&link)
        {
            self.counts.count_round_trip(link, delay);
        }
        if !outflow.backlogs.is_empty() {
            self.links_with_room.insert(link);
        }
    }

    /// Puts each new reply into its link's next packet, or else notes what the link is owed.
    pub(super) fn route_replies(&mut self) {
        let (mut replies, least) = (mem::take(&mut self.replies), self.window_bytes_min());
        for (link, mut reply) in replies.drain(..) {
            let Some(outflow) = self.outflows.get_mut(&link) else { continue };
            match &mut reply {
                Reply::Commit(name, _) if outflow.backlogs.cursor(name).is_some() => continue,
                Reply::Commit(name, commit) if !outflow.has_room(least) => {
                    outflow.backlogs.set_cursor(name, Some(commit.lsn().previous()));
                    continue;
                }
                Reply::Following(name, from, head) => {
                    outflow.backlogs.set_cursor(name, (from.lsn < *head).then_some(from.lsn));
                    self.links_with_room.insert(link);
                }
                Reply::Relay(name, _) => outflow.backlogs.set_cursor(name, None),
                Reply::Fresh(heads) => {
                    let head = |name: &VolumeName| Some((name.clone(), self.head(name)?.lsn));
                    heads.extend(self.outflows[&link].backlogs.behind().filter_map(head));
                }
                _ => {}
            }
            self.push_reply(link, reply);
        }
        self.replies = replies;
    }

    /// Gives a question back, unless it must wait for credit.
    pub(super) fn unless_parked(&mut self, asker: Asker, question: Question) -> Option<Question> {
        let name = match &question {
            Question::Locate(locate) | Question::Pull(locate) => locate.volume.clone(),
            Question::Queued(name, ..) => name.clone(),
            _ => return Some(question),
        };
        if self.serve_backlogs(asker.link) {
            return Some(question);
        }
        let backlog = self.outflows.get_mut(&asker.link)?.backlogs.open(&name);
        backlog.questions.push_back((asker, question));
        None
    }

    /// Refuses the parked questions whose askers have most likely gone.
    pub(super) fn expire_parked(&mut self) {
        let before = self.now.saturating_sub(REQUEST_TIME_MAX);
        let expired = self.outflows.values_mut().flat_map(|it| it.backlogs.expire(before));
        for asker in Vec::from_iter(expired) {
            let why = "this node's link to the volume's sequencer is full; try another node";
            self.answer(asker, Err(Error::Overloaded(why.into())));
        }
    }

    /// Spends a link's credit on what it is owed, and says whether any is left.
    pub(super) fn serve_backlogs(&mut self, link: LinkId) -> bool {
        let least = self.window_bytes_min();
        loop {
            self.route_replies();
            let Some(outflow) = self.outflows.get_mut(&link).filter(|it| it.has_spare_room(least))
            else {
                return false;
            };
            let Some((name, question)) = outflow.backlogs.next() else { return true };
            self.send_piece(link, &name, false);
            if let Some((asker, question)) = question {
                self.handle_question(asker, question);
            }
        }
    }

    /// Sends a link what it has missed of a volume, if its credit or one more piece covers that. Says
    /// whether it has missed nothing now.
    pub(super) fn bring_up_to_date(&mut self, link: LinkId, name: &VolumeName) -> bool {
        self.serve_backlogs(link);
        self.send_piece(link, name, true)
    }

    /// The same, whatever it costs. The link is then in debt until that has arrived.
    pub(super) fn send_backlog(&mut self, link: LinkId, name: &VolumeName) {
        while !self.send_piece(link, name, false) {}
    }

    /// How many bytes of commits an answer on this link may bring.
    pub(super) fn answer_bytes(&self, link: LinkId) -> usize {
        let window = self.outflows.get(&link).map_or(0, |it| it.window(self.window_bytes_min()));
        (window as usize).clamp(PIECE_BYTES, ANSWER_BYTES_MAX)
    }

    /// Sends the next commits that a link has missed of a volume, and says whether it has them all.
    /// A node whose commits have left memory starts afresh at the head.
    fn send_piece(&mut self, link: LinkId, name: &VolumeName, only_if_last: bool) -> bool {
        let Some(cursor) = self.outflows.get(&link).and_then(|it| it.backlogs.cursor(name)) else {
            return true;
        };
        let piece = |volume: &Volume| piece(name, volume, cursor);
        let shard = self.shards.get(&name.shard());
        let (replies, next) = shard.and_then(|it| it.volumes.peek(name, piece)).unwrap_or_default();
        if next.is_none() || !only_if_last {
            replies.into_iter().for_each(|reply| self.push_reply(link, reply));
            self.outflows.entry(link).and_modify(|it| it.backlogs.set_cursor(name, next));
        }
        next.is_none()
    }

    fn window_bytes_min(&self) -> usize {
        self.window_bytes_min.unwrap_or(WINDOW_BYTES_MIN)
    }
}

/// The next replies for a node that has a volume up to `cursor`, and the new cursor if they do not
/// reach the head.
fn piece(name: &VolumeName, volume: &Volume, cursor: Lsn) -> (Vec<Reply>, Option<Lsn>) {
    if cursor < volume.recent.start() {
        return (vec![Reply::Following(name.clone(), volume.head(), volume.durable)], None);
    }
    let commits = volume.first_commits(cursor, volume.durable, PIECE_BYTES);
    let next = commits.last().map(|last| last.lsn()).filter(|lsn| *lsn < volume.durable);
    (commits.into_iter().map(|commit| Reply::Commit(name.clone(), commit)).collect(), next)
}
