//! Which of a volume's followers get its commits from another follower.
//!
//! A commit that fifty nodes follow would leave its sequencer fifty times. So once a volume is busy,
//! the sequencer sends to a few of them only, and each of those *relays* serves up to a fan-out of
//! others from its own replica. Relays pass on nothing but durable commits, which the checksum chain
//! vouches for, so a bad choice here costs time alone.

use std::{collections::VecDeque, iter, time::Duration};

use crate::LinkId;

/// The time within which a busy volume makes [`FanOut::commits`].
const BUSY_SPAN: Duration = Duration::from_millis(500);
/// A node that needs whole commits for its turns is sent them directly for this long.
const KEPT_DIRECT: Duration = Duration::from_secs(10);
/// A relay that has been complained of is given no further follower for this long.
const SHUNNED: Duration = Duration::from_secs(60);

/// When a volume gets relays, and how many.
#[derive(Clone, Copy, Debug)]
pub struct FanOut {
    /// What one relay serves. A volume with no more followers than this needs none.
    pub followers: usize,
    /// A volume with fewer in half a second needs none either: each relayed follower costs a connection.
    pub commits: u32,
}

impl Default for FanOut {
    fn default() -> Self {
        Self { followers: 10, commits: 16 }
    }
}

/// Links, each until some time.
#[derive(Default)]
struct Marks(Vec<(LinkId, Duration)>);

impl Marks {
    fn set(&mut self, link: LinkId, now: Duration, lasts: Duration) {
        self.0.retain(|(marked, until)| *marked != link && now < *until);
        self.0.push((link, now + lasts));
    }

    fn has(&self, link: LinkId, now: Duration) -> bool {
        self.0.iter().any(|(marked, until)| *marked == link && now < *until)
    }
}

#[derive(Default)]
pub(crate) struct Followers {
    /// Those that the sequencer sends commits to.
    direct: Vec<LinkId>,
    /// The others, each with its relay.
    relayed: Vec<(LinkId, LinkId)>,
    kept_direct: Marks,
    shunned: Marks,
    /// The commits since `counted_from`.
    commits: u32,
    counted_from: Duration,
}

impl Followers {
    pub fn direct(&self) -> &[LinkId] {
        &self.direct
    }

    pub fn all(&self) -> impl Iterator<Item = LinkId> {
        self.direct.iter().copied().chain(self.relayed.iter().map(|(follower, _)| *follower))
    }

    pub fn is_empty(&self) -> bool {
        self.direct.is_empty() && self.relayed.is_empty()
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.direct.contains(&link) || self.is_relayed(link)
    }

    pub fn is_relayed(&self, link: LinkId) -> bool {
        self.relay_of(link).is_some()
    }

    /// Whether it has a relay of which nobody has complained.
    pub fn has_sound_relay(&self, link: LinkId, now: Duration) -> bool {
        self.relay_of(link).is_some_and(|relay| !self.shunned.has(relay, now))
    }

    /// Whether they are so many that relays are worth it.
    pub fn are_many(&self, fan_out: FanOut) -> bool {
        self.direct.len() + self.relayed.len() > fan_out.followers
    }

    /// Makes the link a direct follower.
    pub fn add(&mut self, link: LinkId) {
        self.remove(link);
        self.direct.push(link);
    }

    /// Those that it was the relay of find that out by themselves, and complain.
    pub fn remove(&mut self, link: LinkId) {
        self.direct.retain(|follower| *follower != link);
        self.relayed.retain(|(follower, _)| *follower != link);
    }

    pub fn keep_direct(&mut self, link: LinkId, now: Duration) {
        self.kept_direct.set(link, now, KEPT_DIRECT);
    }

    pub fn shun_relay_of(&mut self, link: LinkId, now: Duration) {
        if let Some(relay) = self.relay_of(link) {
            self.shunned.set(relay, now, SHUNNED);
        }
    }

    /// Counts a durable commit, and says whether it is time to [`assign`](Self::assign) relays.
    pub fn count_commit(&mut self, now: Duration, fan_out: FanOut) -> bool {
        if now > self.counted_from + BUSY_SPAN {
            (self.commits, self.counted_from) = (0, now);
        }
        self.commits += 1;
        let is_busy = self.commits >= fan_out.commits;
        if is_busy {
            (self.commits, self.counted_from) = (0, now);
        }
        is_busy && self.are_many(fan_out)
    }

    /// Hands direct followers to relays, and gives each with its relay. Relays are filled one after
    /// another, those of the lowest `rank` first. A link with no rank can neither dial nor be dialled.
    pub fn assign<R: Ord>(
        &mut self,
        now: Duration,
        fan_out: FanOut,
        rank: impl Fn(LinkId) -> Option<R>,
    ) -> Vec<(LinkId, LinkId)> {
        let mut ranked: Vec<_> = (self.direct.iter())
            .filter_map(|&link| {
                let served = self.served_by(link).count();
                let is_free = served == 0 && !self.kept_direct.has(link, now);
                Some((is_free, self.shunned.has(link, now), rank(link)?, link, served))
            })
            .collect();
        ranked.sort_unstable();
        let mut assigned = Vec::new();
        // Relays are taken from the front, and their followers from the back.
        let mut ranked = VecDeque::from(ranked);
        while let Some((_, is_shunned, _, relay, served)) = ranked.pop_front() {
            let room = if is_shunned { 0 } else { fan_out.followers.saturating_sub(served) };
            let free = iter::from_fn(|| ranked.pop_back_if(|(is_free, ..)| *is_free));
            assigned.extend(free.take(room).map(|(.., follower, _)| (follower, relay)));
        }
        self.hand_to_relays(&assigned);
        assigned
    }

    /// Hands the other relays to one, for a sequencer whose link is full. That one then serves up to
    /// twice the fan-out, and no commit passes more than two relays.
    pub fn gather<R: Ord>(
        &mut self,
        now: Duration,
        fan_out: FanOut,
        rank: impl Fn(LinkId) -> Option<R>,
    ) -> Vec<(LinkId, LinkId)> {
        let serves_relays =
            |link| self.served_by(link).any(|follower| self.served_by(follower).next().is_some());
        let ranked = self.direct.iter().filter_map(|&link| {
            Some((self.shunned.has(link, now), !serves_relays(link), rank(link)?, link))
        });
        let Some((false, .., first)) = ranked.clone().min() else { return Vec::new() };
        let room = (2 * fan_out.followers).saturating_sub(self.served_by(first).count());
        let free = ranked.filter(|&(_, may_follow, _, link)| {
            may_follow && link != first && !self.kept_direct.has(link, now)
        });
        let gathered = Vec::from_iter(free.take(room).map(|(.., link)| (link, first)));
        self.hand_to_relays(&gathered);
        gathered
    }

    fn hand_to_relays(&mut self, assigned: &[(LinkId, LinkId)]) {
        self.direct.retain(|link| assigned.iter().all(|(follower, _)| follower != link));
        self.relayed.extend(assigned);
    }

    fn served_by(&self, link: LinkId) -> impl Iterator<Item = LinkId> {
        self.relayed.iter().filter(move |(_, relay)| *relay == link).map(|(follower, _)| *follower)
    }

    fn relay_of(&self, link: LinkId) -> Option<LinkId> {
        self.relayed.iter().find(|(follower, _)| *follower == link).map(|(_, relay)| *relay)
    }
}
