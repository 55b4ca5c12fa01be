//! Applies [flow control](crate::flow) to a sequencer's replies, and to the starts of transactions.

use std::{mem, time::Duration};

use fencepost_core::{Lsn, VolumeName};

use super::Sequencer;
use crate::flow::outflow::{Outflow, WINDOW_BYTES_MIN};
use crate::{Answer, LinkId, Receipt, Reply};

/// A link that is behind is sent about this much of one volume, and then of the next.
const CATCH_UP_BYTES: usize = 16 << 10;
/// Commits for a link's node to follow wait for an answer to share a packet with, for as long as it
/// takes to keep all links together under this rate. With few links they do not wait at all.
const FOLLOWER_PACKETS_PER_MS: usize = 10;
/// A proof waits for one too: a millisecond for each link, up to this.
const PROOF_GAP_MS_MAX: usize = 250;
/// While the lane rations, packets may be what is short. Then nearly everything waits, to keep all
/// links under this rate, within these bounds. Nodes would take a longer wait for silence.
const RATIONED_PACKETS_PER_MS: usize = 3;
const RATIONED_GAP_MS_MIN: usize = 100;
const RATIONED_GAP_MS_MAX: usize = 200;
/// How often a packet that waits for room in its link's window is looked at.
const STALLED_GAP: Duration = Duration::from_millis(20);
/// The least window while packets are spaced. All that a stalled connection holds leaves in one burst.
const SHAPED_WINDOW_BYTES_MIN: usize = 16 << 10;
/// A queue this long in a single tick may mean that the link has just filled.
const QUEUE_SUSPECT: Duration = Duration::from_millis(30);
/// A link with a queue this long is full, and not just busy with a large commit.
const QUEUE_FULL: Duration = Duration::from_millis(500);

impl Sequencer {
    /// Takes a new link. `address` is its node's, if other nodes can probably reach it there too.
    pub fn link_opened(&mut self, link: LinkId, address: Option<String>) {
        self.addresses.extend(address.map(|address| (link, address)));
        self.outflows.entry(link).or_default();
    }

    /// Sends a link only the stamps of its own commits. Within a process, sharing them costs less.
    pub fn send_stamps(&mut self, link: LinkId) {
        self.takes_stamps.insert(link);
    }

    /// Takes a ping, and gives the pong if it is to be sent at once, even by a sequencer that may not
    /// speak yet. While the lane rations, it shares the link's next packet instead.
    pub fn ping(&mut self, link: LinkId) -> Option<Reply> {
        if self.is_rationing() {
            self.replies.push((link, Reply::Pong));
            return None;
        }
        self.outflows.get_mut(&link)?.sent(Reply::Pong.size_bytes() as u64, self.now);
        Some(Reply::Pong)
    }

    /// Gives links a smaller window than they should have, to make nodes fall behind in tests.
    pub fn shrink_windows(&mut self, bytes: Option<usize>) {
        self.window_bytes_min = bytes;
    }

    /// Sends little at first, for a lane whose last sequencers may have been lost to full links.
    pub fn start_slowly(&mut self) {
        self.shaper.start_slowly();
    }

    /// Whether transactions may be held back, because the lane cannot carry all that is wanted of it.
    pub fn is_rationing(&self) -> bool {
        self.admission.is_rationing()
    }

    /// Whether this node's link is full, with commits or with anything else, or was just now.
    pub fn is_congested(&self) -> bool {
        !self.admission.longest_wait().is_zero() || self.admission.links_were_slow()
    }

    /// Ends turns that have lapsed, and sets the terms for new transactions. Call it once in
    /// each [`TICK`](crate::flow::TICK).
    pub fn tick(&mut self) {
        self.lapse_turns();
        self.release_locates();
        let delivered = self.outflows.values().map(Outflow::delivered_now).sum();
        let (delay, was_rationing) = (self.usual_delay(), self.is_rationing());
        self.admission.tick(self.now, delay, self.is_backed_up());
        self.pipeline.is_congested = self.is_congested();
        self.pipeline.may_be_congested = self.admission.queue() > QUEUE_SUSPECT;
        let queue = if self.is_congested() { self.admission.queue() } else { Duration::ZERO };
        let open =
            self.outflows.values().filter(|outflow| outflow.has_room(SHAPED_WINDOW_BYTES_MIN));
        let waiting = open.map(Outflow::batch_bytes).sum();
        self.shaper.tick(delivered, waiting, queue, self.is_rationing());
        if self.admission.is_blameless() {
            self.outflows.values_mut().for_each(|outflow| outflow.forget_quickest());
        }
        if self.is_rationing() || was_rationing {
            self.untold.extend(self.outflows.keys());
        }
    }

    /// When [`Sequencer::poll_replies`] may next have something. A reply that is held back is not
    /// due: the caller's timer would spin on it.
    pub(super) fn replies_due_at(&self) -> Option<Duration> {
        if self.now < self.speaks_at {
            return Some(self.speaks_at);
        }
        self.packets_due.first().map(|(due_at, _)| self.shaper.free_at().max(*due_at))
    }

    /// What to send to nodes, in order. Nothing until earlier sequencers' leases are out.
    pub fn poll_replies(&mut self) -> impl Iterator<Item = (LinkId, Reply)> {
        if self.now < self.speaks_at {
            return self.replies.drain(..0);
        }
        let (mut replies, window_bytes_min) =
            (mem::take(&mut self.replies), self.window_bytes_min());
        for (link, reply) in replies.drain(..) {
            if let Some(outflow) = self.outflows.get_mut(&link)
                && !outflow.holds_back(&reply, window_bytes_min)
            {
                self.push_in_pieces(link, reply);
            }
        }
        self.replies = replies;
        for link in mem::take(&mut self.links_with_room) {
            self.catch_up(link);
        }
        while let Some(&(due_at, link)) = self.packets_due.first()
            && self.shaper.free_at().max(due_at) <= self.now
        {
            self.packets_due.pop_first();
            self.send_packet(link);
        }
        self.replies.drain(..)
    }

    fn send_packet(&mut self, link: LinkId) {
        let Some(outflow) = self.outflows.get_mut(&link) else { return };
        // A connection that waits to retransmit would later send all that it was given in one burst.
        if self.shaper.is_active() && !outflow.has_room(SHAPED_WINDOW_BYTES_MIN) {
            outflow.put_off(self.now + STALLED_GAP);
            self.packets_due.insert((self.now + STALLED_GAP, link));
            return;
        }
        self.counts.frames += 1;
        if self.untold.remove(&link) {
            let (terms, age) = self.admission.terms(self.now);
            outflow.push(Reply::Terms(terms, age), self.now);
        }
        let send = |reply| self.replies.push((link, reply));
        let bytes = outflow.flush(self.now, self.shaper.packet_bytes(), send);
        self.shaper.sent(self.now, bytes);
        if outflow.batch_bytes() > 0 {
            self.packets_due.insert((self.now, link));
        }
    }

    /// A backlog may be of megabytes, which the shaper must be able to spread. Its commits then go
    /// one by one, and following starts from the last of them.
    fn push_in_pieces(&mut self, link: LinkId, reply: Reply) {
        match reply {
            Reply::Following(name, _, commits) if commits.len() > 1 && self.shaper.is_active() => {
                let head = commits[commits.len() - 1].head;
                for commit in commits {
                    self.push_reply(link, Reply::Commit(name.clone(), commit));
                }
                self.push_reply(link, Reply::Following(name, head, Vec::new()));
            }
            reply => self.push_reply(link, reply),
        }
    }

    /// Puts a reply into its link's next packet, and sees to it that the packet leaves in time.
    fn push_reply(&mut self, link: LinkId, reply: Reply) {
        let (links, rationed_gap_ms) = (self.outflows.len(), self.rationed_gap_ms());
        let outflow = self.outflows.get_mut(&link).expect("only an open link is replied to");
        let gap_ms = match reply {
            // Other nodes wait for as long as this one has the turn.
            Reply::Answer(_, Ok(Answer::Turn(_))) => 0,
            _ if rationed_gap_ms > links / FOLLOWER_PACKETS_PER_MS => rationed_gap_ms,
            Reply::Commit(..) | Reply::Durable(_) | Reply::Stamped { .. } => {
                links / FOLLOWER_PACKETS_PER_MS
            }
            Reply::Fresh(_) => links.min(PROOF_GAP_MS_MAX),
            _ => 0,
        };
        let due_at = self.now.max(outflow.flushed_at() + Duration::from_millis(gap_ms as u64));
        self.shaper.add(reply.size_bytes());
        if let Some(before) = outflow.push(reply, due_at) {
            before.inspect(|before| _ = self.packets_due.remove(&(*before, link)));
            self.packets_due.insert((due_at, link));
        }
    }

    /// Replies wait no longer than starts do, so a short shortage is hardly felt.
    fn rationed_gap_ms(&self) -> usize {
        let gap_ms = self.outflows.len() / RATIONED_PACKETS_PER_MS;
        let wait_ms = self.admission.longest_wait().as_millis() as usize;
        gap_ms.clamp(RATIONED_GAP_MS_MIN, RATIONED_GAP_MS_MAX).min(wait_ms)
    }

    pub(super) fn receive(&mut self, link: LinkId, receipt: Receipt) {
        let Some(outflow) = self.outflows.get_mut(&link) else { return };
        if let Some(delay) = outflow.receive(receipt, self.now)
            && self.addresses.contains_key(&link)
        {
            self.counts.count_round_trip(link, delay);
        }
        if outflow.is_behind() {
            self.links_with_room.push(link);
        }
    }

    /// A link's node has had starts for a volume.
    pub(super) fn offer(&mut self, link: LinkId, name: VolumeName, count: u32) {
        // They would run on a stale state, and then fetch their pages over the link that is full.
        if !self.bring_up_to_date(link, &name) {
            self.replies.push((link, Reply::Behind(name.clone())));
        }
        if self.is_rationing()
            && let Some(shard) = self.shards.get_mut(&name.shard())
        {
            shard.counts.starts += count as usize;
        }
        let volume = self.volume_mut(&name);
        let (usual, copies) = volume.map_or((0, 1), |v| (v.usual_commit_bytes, v.copies()));
        let bytes = usual.max(Reply::BYTES_MIN) * copies;
        self.admission.offer(name, f64::from(count) * bytes as f64);
    }

    /// Sends a link what it has missed of a volume, out of turn, unless that is much. Says whether
    /// it has missed nothing now.
    pub(super) fn bring_up_to_date(&mut self, link: LinkId, name: &VolumeName) -> bool {
        let Some(cursor) = self.outflows.get(&link).and_then(|outflow| outflow.cursor(name)) else {
            return true;
        };
        let is_near = self.missed(name, cursor).1.is_none();
        if is_near {
            self.follow(link, name.clone(), Some(cursor));
        }
        is_near
    }

    /// Whether a link alone is full, and has missed much of a volume. A grant would bring all of that
    /// past its window, and while that arrived it would miss still more.
    pub(super) fn cannot_catch_up(&self, link: LinkId, name: &VolumeName) -> bool {
        let is_full = |outflow: &&Outflow| outflow.queue(self.now) > QUEUE_FULL;
        let cursor = self.outflows.get(&link).filter(is_full).and_then(|it| it.cursor(name));
        !self.is_rationing() && cursor.is_some_and(|cursor| self.missed(name, cursor).1.is_some())
    }

    /// How long links delayed messages in this tick. The slowest fifth are left out, so no few slow
    /// nodes count. The median would not show a link that loses packets until it lost most of them.
    fn usual_delay(&mut self) -> Option<Duration> {
        let delay = |(link, outflow): (&LinkId, &mut Outflow)| {
            // A detour is slow for reasons of its own.
            outflow.tick(self.now).filter(|_| self.addresses.contains_key(link))
        };
        let mut delays: Vec<_> = self.outflows.iter_mut().filter_map(delay).collect();
        let place = delays.len().checked_sub(1)? * 4 / 5;
        Some(*delays.select_nth_unstable(place).1)
    }

    /// Fills a link's window from its cursors.
    fn catch_up(&mut self, link: LinkId) {
        let window_bytes_min = self.window_bytes_min();
        while let Some(outflow) = self.outflows.get_mut(&link) {
            let next = outflow.has_spare_room(window_bytes_min).then(|| outflow.next_cursor());
            let Some((name, cursor)) = next.flatten() else {
                for _ in 0..outflow.release_proofs() {
                    let proof = self.proof(link);
                    self.push_reply(link, proof);
                }
                return;
            };
            let (missed, stopped_at) = self.missed(&name, cursor);
            missed.into_iter().for_each(|reply| self.push_reply(link, reply));
            if let Some(cursor) = stopped_at {
                self.outflows.entry(link).and_modify(|outflow| outflow.put_back(name, cursor));
            }
        }
    }

    /// The next replies for a node that has a volume up to `cursor`, and the new cursor if they do
    /// not reach the head. A node whose commits have left memory starts afresh at the head.
    fn missed(&self, name: &VolumeName, cursor: Lsn) -> (Vec<Reply>, Option<Lsn>) {
        let shard = self.shards.get(&name.shard());
        let Some(volume) = shard.and_then(|shard| shard.volumes.awake.get(name)) else {
            return (Vec::new(), None);
        };
        if cursor < volume.recent.start() {
            return (vec![Reply::Following(name.clone(), volume.head(), Vec::new())], None);
        }
        let (mut replies, mut bytes) = (Vec::new(), 0);
        for commit in volume.recent.between(cursor, volume.durable) {
            if bytes >= CATCH_UP_BYTES {
                return (replies, Some(commit.lsn().previous()));
            }
            bytes += commit.carried_bytes();
            replies.push(Reply::Commit(name.clone(), commit.clone()));
        }
        (replies, None)
    }

    fn window_bytes_min(&self) -> usize {
        self.window_bytes_min.unwrap_or(WINDOW_BYTES_MIN)
    }
}
