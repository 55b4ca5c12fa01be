//! Applies [flow control](crate::flow) to a sequencer's replies, and to the starts of transactions.

use std::time::Duration;

use fencepost_core::VolumeName;

use super::Sequencer;
use crate::flow::TICK;
use crate::flow::outflow::Outflow;
use crate::{LinkId, Reply};

/// How often a packet that waits for room in its link's window is looked at.
const STALLED_GAP: Duration = Duration::from_millis(20);
/// The least window while packets are spaced. All that a stalled connection holds leaves in one burst.
const SHAPED_WINDOW_BYTES_MIN: usize = 16 << 10;
/// A queue this long in a single tick may mean that the link has just filled.
const QUEUE_SUSPECT: Duration = Duration::from_millis(30);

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

    /// Whether transactions may be held back, because the lane cannot carry all that is wanted of it.
    pub fn is_rationing(&self) -> bool {
        self.admission.is_rationing()
    }

    /// Whether this node's link is full, with commits or with anything else, or was just now.
    pub fn is_congested(&self) -> bool {
        !self.admission.longest_wait().is_zero() || self.admission.links_were_slow()
    }

    /// Ends turns that have lapsed, and sets the terms for new transactions. Call it once in
    /// each [`TICK`].
    pub fn tick(&mut self) {
        self.effort = Default::default();
        self.nodes.tick();
        self.lapse_turns();
        self.release_locates();
        self.expire_parked();
        self.shards.values_mut().for_each(|shard| shard.news.tick(self.now));
        let (delay, was_rationing) = (self.usual_delay(), self.is_rationing());
        self.admission.tick(self.now, delay, self.is_backed_up());
        self.pipeline.is_congested = self.is_congested();
        self.pipeline.may_be_congested = self.admission.queue() > QUEUE_SUSPECT;
        let open =
            self.outflows.values().filter(|outflow| outflow.has_room(SHAPED_WINDOW_BYTES_MIN));
        let waiting = open.map(Outflow::batch_bytes).sum();
        let queue = if self.is_congested() { self.admission.queue() } else { Duration::ZERO };
        self.shaper.tick(waiting, self.admission.longest_wait(), queue);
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
        self.route_replies();
        while let Some(link) = self.links_with_room.pop_first() {
            self.serve_backlogs(link);
        }
        // A sequencer that comes late makes up for it, or replies would pile up where rationing
        // does not see them.
        let since = self.replies_due_at().unwrap_or_default().max(self.now.saturating_sub(TICK));
        while let Some(&(due_at, link)) = self.packets_due.first()
            && self.shaper.free_at().max(due_at) <= self.now
        {
            self.packets_due.pop_first();
            self.send_packet(link, since);
        }
        self.replies.drain(..)
    }

    fn send_packet(&mut self, link: LinkId, since: Duration) {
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
        self.shaper.sent(since, bytes);
        if outflow.batch_bytes() > 0 {
            self.packets_due.insert((self.now, link));
        }
    }

    /// Puts a reply into its link's next packet, and sees to it that the packet leaves in time.
    pub(super) fn push_reply(&mut self, link: LinkId, reply: Reply) {
        let gap = self.shaper.add(&reply, self.outflows.len());
        let outflow = self.outflows.get_mut(&link).expect("only an open link is replied to");
        let due_at = self.now.max(outflow.flushed_at() + gap);
        if let Some(before) = outflow.push(reply, due_at) {
            before.inspect(|before| _ = self.packets_due.remove(&(*before, link)));
            self.packets_due.insert((due_at, link));
        }
    }

    /// A node has had starts for a volume.
    pub(super) fn offer(&mut self, name: VolumeName, count: u32) {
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
}
