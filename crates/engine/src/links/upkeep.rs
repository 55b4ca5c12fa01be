//! What a node sends on a link by the clock. In a large cluster this would be most of a
//! sequencer's packets, so a link that gets answers is not pinged, and the rest waits to share a
//! packet with a question.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use fencepost_core::Lane;
use tokio::time::Instant;

use super::{Link, Linker, pings::Gaps};
use crate::transport::{Path, Presence, ToLane};

/// A link with no answers is pinged after this long for each node of the cluster, up to a little
/// more than the time between two proofs.
const IDLE_GAP_PER_NODE: Duration = Duration::from_millis(8);
const IDLE_GAP_MAX: Duration = Duration::from_millis(1100);
/// A link on which a question waits is pinged once in this time for each node.
const WAITING_GAP_PER_NODE: Duration = Duration::from_millis(1);
/// How often the sequencer is asked to prove that it still is one, for the sake of feeds.
const PROVE_GAP: Duration = Duration::from_millis(700);
/// How long such a request waits for a question to share a packet with.
const RIDE_WAIT: Duration = Duration::from_millis(200);
/// While pings take this much longer than they can, the link counts as slow.
const SLOW_WAIT: Duration = Duration::from_millis(100);
/// After a change of members, nodes fetch the list over this long for each node.
const MEMBERS_SPREAD_PER_NODE: Duration = Duration::from_millis(10);
/// Running a lane counts like standing by for this many, so that idle nodes are standbys first.
const DUTIES_PER_LANE: usize = 3;

/// What is due on one link, and when.
pub struct Upkeep {
    /// Whether the search for this link found no peer at all.
    isolated: bool,
    prove_at: Instant,
    flush_at: Option<Instant>,
    members_at: Option<Instant>,
}

impl Upkeep {
    pub fn new(linker: &Linker, isolated: bool) -> Self {
        // A node that has just started knows no shard's reader, so it asks at once.
        let members_at = linker.routes.members.lock().list.is_empty().then(Instant::now);
        Self { isolated, prove_at: Instant::now(), flush_at: None, members_at }
    }

    /// Call it at a steady pace.
    pub fn tick(&mut self, linker: &Linker, link: &Link) {
        let (now, gaps) = (Instant::now(), ping_gaps(linker, link));
        let (is_ping_due, wait) = {
            let pings = &mut link.state.lock().pings;
            (pings.is_due(gaps), pings.wait())
        };
        // Through the bucket, a ping's time says nothing about load.
        link.is_slow.store(wait > SLOW_WAIT && link.path != Path::Inbox, Relaxed);
        let presence =
            (is_ping_due || now >= self.prove_at).then(|| self.presence(linker, link.lane));
        if link.lane == Lane::FIRST {
            self.track_members(linker, link);
        }
        let (state, age) = (&mut *link.state.lock(), link.age());
        if let Some(presence) = presence {
            state.send_later(ToLane::Presence(presence));
        }
        if now >= self.prove_at {
            (self.prove_at, self.flush_at) = (now + PROVE_GAP, Some(now + RIDE_WAIT));
            state.ask_for_proof(age);
        }
        if presence.is_some() {
            state.tell_time_later(age);
        }
        if is_ping_due {
            state.pings.sent();
            state.send(ToLane::Ping, age);
        }
        if self.flush_at.take_if(|at| now >= *at).is_some() {
            state.flush(age);
        }
    }

    fn presence(&self, linker: &Linker, lane: Lane) -> Presence {
        let (env, running) = (&linker.env, linker.lanes.running());
        // Each lane gives way to those before it, so that two never choose the same standby in turn.
        let duties = linker.routes.standby_duties(&env.config.address, lane);
        Presence {
            sequences: env.may_sequence() && linker.lanes.fitness.wants_lanes(),
            lanes: running.len() * DUTIES_PER_LANE + duties,
            plans: running.iter().any(|running| running.lane == Lane::FIRST),
            isolated: self.isolated,
            late_percent: env.lateness.percent(),
        }
    }

    fn track_members(&mut self, linker: &Linker, link: &Link) {
        let (now, report) = (Instant::now(), link.report());
        if report.members_digest == linker.routes.members.lock().digest {
            self.members_at = None;
        } else if self.members_at.take_if(|at| now >= *at).is_some() {
            link.state.lock().send_later(ToLane::Members);
        } else if self.members_at.is_none() {
            let spread = MEMBERS_SPREAD_PER_NODE * report.members as u32;
            self.members_at = Some(now + linker.env.host.jitter(spread));
        }
    }
}

/// It looks at what has waited since the last call.
fn ping_gaps(linker: &Linker, link: &Link) -> Gaps {
    let (report, is_kept_waiting) = (link.report(), link.state.lock().is_kept_waiting());
    let nodes = report.members as u32;
    if report.watchers().any(|node| linker.env.is_me(Some(node))) {
        Gaps::default()
    } else if is_kept_waiting || link.is_slow() {
        Gaps { since_ping: WAITING_GAP_PER_NODE * nodes, ..Gaps::default() }
    } else {
        let idle = (IDLE_GAP_PER_NODE * nodes).min(IDLE_GAP_MAX);
        Gaps { since_ping: idle, since_answer: idle }
    }
}
