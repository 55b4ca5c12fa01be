//! The nodes linked to a lane. This is all the membership that a cluster has.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_sequencer::{Hub, LinkId};
use fencepost_service::Member;
use fencepost_wire::{Zone, encoding::Added};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::transport::{FromLane, Hello, Members, Outbox, PATIENCE_MIN, Path, Presence, Report};

/// A link that has not sent its [`Presence`] for this long is closed.
const SILENCE_MAX: Duration = Duration::from_secs(6);
/// A node must have sent it this recently to be relied on.
const LIVELY: Duration = Duration::from_millis(1500);
/// With the standby, a lane has five heirs. Without zones, a lost third of the hubs has them all one time in 243.
const DEPUTIES: usize = 4;
const WITNESSES: usize = 3;
/// The nodes that are asked for their time. One may be slow.
const TIMEKEEPERS: usize = 2;
/// A watcher is dialled once the rush after a takeover is over, and again while it does not answer.
const DIAL_DELAY: Duration = Duration::from_secs(1);
const REDIAL_GAP: Duration = Duration::from_secs(10);

struct Linked {
    hello: Hello,
    outbox: Outbox<FromLane>,
    presence: Presence,
    heard_at: Duration,
    /// A report that waits to share a packet with the link's next message.
    rider: Option<Arc<Report>>,
    /// Orders the nodes differently for each lane, so that lanes rely on different ones.
    lot: u64,
    /// Whether the last dial to its address failed, and when the next is due. None follows a success.
    is_unreachable: bool,
    dial_at: Option<Duration>,
    /// Whether it has told its time, by the clock of another machine.
    has_second_clock: bool,
}

impl Linked {
    fn zone(&self) -> &Zone {
        &self.hello.zone.0
    }

    fn send(&mut self, message: FromLane) {
        let rider = self.rider.take().filter(|_| !matches!(message, FromLane::Report(_)));
        let messages = rider.map(FromLane::Report).into_iter().chain([message]);
        messages.for_each(|message| self.outbox.send(message));
    }
}

#[derive(Default)]
pub struct Roster {
    /// The sequencer's.
    zone: Zone,
    links: BTreeMap<LinkId, Linked>,
    next_link: u64,
    standby: Option<String>,
    timekeepers: Vec<LinkId>,
}

impl Roster {
    pub fn in_zone(zone: Zone) -> Self {
        Self { zone, ..Self::default() }
    }

    pub fn add(
        &mut self,
        hello: Hello,
        outbox: Outbox<FromLane>,
        now: Duration,
        lot: u64,
    ) -> LinkId {
        let linked = Linked {
            hello,
            outbox,
            presence: Presence::default(),
            heard_at: now,
            rider: None,
            lot,
            is_unreachable: false,
            dial_at: Some(now + DIAL_DELAY),
            has_second_clock: false,
        };
        self.next_link += 1;
        self.links.insert(LinkId(self.next_link), linked);
        LinkId(self.next_link)
    }

    pub fn remove(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    /// A message for a link that has closed is dropped: its node asks again on the next.
    pub fn send(&mut self, link: LinkId, message: FromLane) {
        if let Some(linked) = self.links.get_mut(&link) {
            linked.send(message);
        }
    }

    pub fn broadcast(&mut self, message: &FromLane) {
        self.links.values_mut().for_each(|linked| linked.send(message.clone()));
    }

    /// Sends a report that changes no route: at once to the nodes that act on it, and to the others
    /// with their next packet. Only the planner needs all of it.
    pub fn circulate(&mut self, report: Arc<Report>) {
        let mut brief = Report { claims: Vec::new(), ..Report::clone(&report) };
        brief.load.shards.clear();
        let brief = Arc::new(brief);
        for linked in self.links.values_mut() {
            if linked.presence.plans {
                linked.send(FromLane::Report(report.clone()));
            } else if report.watchers().any(|node| *node == linked.hello.from) {
                linked.send(FromLane::Report(brief.clone()));
            } else {
                linked.rider = Some(brief.clone());
            }
        }
    }

    pub fn heard(&mut self, link: LinkId, presence: Presence, now: Duration) {
        if let Some(linked) = self.links.get_mut(&link) {
            (linked.presence, linked.heard_at) = (presence, now);
        }
    }

    pub fn note_second_clock(&mut self, link: LinkId, now: Duration) {
        if let Some(linked) = self.links.get_mut(&link).filter(|it| !it.has_second_clock) {
            linked.has_second_clock = true;
            if self.timekeepers.len() < TIMEKEEPERS {
                self.choose_timekeepers(now);
            }
        }
    }

    /// Idle nodes answer soonest.
    pub fn choose_timekeepers(&mut self, now: Duration) {
        let mut fit = Vec::from_iter(self.links.iter().filter(|(_, it)| {
            it.has_second_clock && it.hello.path != Path::Inbox && now < it.heard_at + LIVELY
        }));
        fit.sort_unstable_by_key(|(_, linked)| (linked.presence.lanes, linked.lot));
        self.timekeepers = fit.into_iter().take(TIMEKEEPERS).map(|(link, _)| *link).collect();
    }

    pub fn ask_for_time(&mut self, round: u64) {
        for link in &self.timekeepers {
            self.links.get_mut(link).into_iter().for_each(|it| it.send(FromLane::TellTime(round)));
        }
    }

    pub fn silent(&self, now: Duration) -> Vec<LinkId> {
        let silent = self.links.iter().filter(|(_, linked)| now > linked.heard_at + SILENCE_MAX);
        silent.map(|(link, _)| *link).collect()
    }

    pub fn members_digest(&self) -> u64 {
        let hash = |l: &Linked| {
            let hash = xxh3_64_with_seed(l.hello.from.as_bytes(), l.presence.sequences.into());
            l.zone().name().map_or(hash, |zone| xxh3_64_with_seed(zone.as_bytes(), hash))
        };
        self.links.values().map(hash).fold(0, u64::wrapping_add)
    }

    pub fn members(&self) -> Members {
        let by_address = BTreeMap::from_iter(self.links.values().map(|l| (&l.hello.from, l)));
        let member = |linked: &&Linked| Member {
            address: linked.hello.from.clone(),
            sequences: linked.presence.sequences,
        };
        let has_zones = by_address.values().any(|linked| linked.zone().name().is_some());
        let zones = by_address.values().filter(|_| has_zones).map(|linked| linked.zone().clone());
        Members {
            digest: self.members_digest(),
            list: by_address.values().map(member).collect(),
            zones: Added(zones.collect()),
        }
    }

    /// The nodes on which a lane could run well, this one included.
    pub fn candidates(&self, now: Duration) -> Vec<Hub> {
        let near = self.lively(now, Path::Direct).chain(self.lively(now, Path::Local));
        let hub = |linked: &Linked| Hub {
            address: linked.hello.from.clone(),
            zone: linked.zone().clone(),
            late_share: f64::from(linked.presence.late_percent) / 100.0,
        };
        near.filter(|linked| linked.presence.sequences).map(hub).collect()
    }

    pub fn standby(&self) -> Option<&String> {
        self.standby.as_ref()
    }

    /// Whether the standby, which pings many times a second, has just missed several.
    pub fn is_standby_silent(&self, now: Duration) -> bool {
        let its = self.links.values().filter(|linked| Some(&linked.hello.from) == self.standby());
        its.map(|linked| linked.heard_at).max().is_some_and(|at| now > at + PATIENCE_MIN)
    }

    /// Keeps the standby while it can be dialled and no candidate has fewer lanes. It is in another
    /// zone if any candidate is. Says whether it changed.
    pub fn choose_standby(&mut self, now: Duration) -> bool {
        let candidates = self.lively(now, Path::Direct).filter(|linked| linked.presence.sequences);
        let rank = |l: &&Linked| {
            (
                l.is_unreachable,
                l.zone().is_shared_with(&self.zone),
                l.presence.lanes,
                Some(&l.hello.from) != self.standby.as_ref(),
                l.lot,
            )
        };
        let chosen = candidates.min_by_key(rank).map(|linked| linked.hello.from.clone());
        std::mem::replace(&mut self.standby, chosen) != self.standby
    }

    /// The deputies and the witnesses. Idle nodes come first, as a second lane may fill a hub's link.
    pub fn watchers(&self, now: Duration) -> (Vec<String>, Vec<String>) {
        let others =
            self.lively(now, Path::Direct).filter(|l| Some(&l.hello.from) != self.standby());
        let mut others: Vec<_> = others.filter(|linked| !linked.is_unreachable).collect();
        others.sort_unstable_by_key(|linked| (linked.presence.lanes, linked.lot));
        self.deal_by_zone(&mut others);
        let (mut deputies, mut witnesses) = (Vec::new(), Vec::new());
        for Linked { hello: Hello { from, .. }, presence, .. } in others.iter().copied() {
            // A node that has dialled again has two links for a while.
            if deputies.contains(from) || witnesses.contains(from) {
            } else if presence.sequences && deputies.len() < DEPUTIES {
                deputies.push(from.clone());
            } else if witnesses.len() < WITNESSES {
                witnesses.push(from.clone());
            }
        }
        // One witness is in this zone. Its silence tells an heir a lost zone from a full sequencer.
        let near = others.iter().find(|linked| linked.zone().is_shared_with(&self.zone));
        if let Some(Linked { hello: Hello { from, .. }, .. }) = near
            && !deputies.contains(from)
            && !witnesses.contains(from)
        {
            witnesses.truncate(WITNESSES - 1);
            witnesses.push(from.clone());
        }
        (deputies, witnesses)
    }

    /// Lets the other zones take turns, and puts this one last. So the heirs outlast this zone, and of
    /// three zones none has most of the watchers, with which it could take the lane by itself.
    fn deal_by_zone(&self, nodes: &mut [&Linked]) {
        let standby = self.links.values().find(|l| Some(&l.hello.from) == self.standby());
        let mut dealt = BTreeMap::from_iter(standby.map(|it| ((it.zone().clone(), true), 1)));
        let mut rounds = BTreeMap::new();
        for linked in nodes.iter().filter(|linked| linked.zone().name().is_some()) {
            let before = dealt.entry((linked.zone().clone(), linked.presence.sequences));
            let round = *before.and_modify(|count| *count += 1).or_insert(1);
            rounds.insert(linked.lot, round);
        }
        nodes.sort_by_cached_key(|linked| {
            (linked.zone().is_shared_with(&self.zone), rounds.get(&linked.lot).copied())
        });
    }

    /// The nodes to dial now: watchers that have not been, and those that did not answer. A link shows
    /// only that its node can dial, and others must dial a watcher to ask it, or once it has the lane.
    pub fn take_due_dials(&mut self, now: Duration) -> Vec<(LinkId, String)> {
        let (deputies, witnesses) = self.watchers(now);
        let watchers = [Vec::from_iter(self.standby.clone()), deputies, witnesses].concat();
        let due = self.links.iter_mut().filter_map(|(link, linked)| {
            let is_wanted = linked.is_unreachable || watchers.contains(&linked.hello.from);
            linked.dial_at.take_if(|at| is_wanted && *at <= now)?;
            Some((*link, linked.hello.from.clone()))
        });
        due.collect()
    }

    pub fn dialled(&mut self, link: LinkId, has_answered: bool, now: Duration) {
        if let Some(linked) = self.links.get_mut(&link) {
            linked.is_unreachable = !has_answered;
            linked.dial_at = linked.is_unreachable.then_some(now + REDIAL_GAP);
        }
    }

    /// If most nodes reach this lane only through the bucket, one of them that has company.
    pub fn better_home(&self, now: Duration) -> Option<String> {
        let by_inbox = || self.links.values().filter(|linked| linked.hello.path == Path::Inbox);
        let near =
            1 + self.lively(now, Path::Direct).count() + self.lively(now, Path::Tunnel).count();
        // Under this node's own address, the lane would be no easier to reach.
        let own = self.links.values().find(|l| l.hello.path == Path::Local).map(|l| &l.hello.from);
        let mut fit = by_inbox()
            .filter(|l| l.presence.sequences && !l.presence.isolated && Some(&l.hello.from) != own);
        fit.next().filter(|_| by_inbox().count() > near).map(|linked| linked.hello.from.clone())
    }

    fn lively(&self, now: Duration, path: Path) -> impl Iterator<Item = &Linked> {
        self.links.values().filter(move |l| l.hello.path == path && now < l.heard_at + LIVELY)
    }
}
