//! One volume's queue for turns on its pages.
//!
//! Turns only save wasted attempts. The conflict check still decides every commit.
//!
//! A node that has SQL transactions open side by side holds a *reservation* for them. That keeps other
//! writers waiting as a turn on all pages does, while the node's own commits take turns inside it.
//!
//! SQL's clients count on these two as [locks](Lock). So a node can take a *lease* on one, which outlasts
//! its link, and a shard that is about to close waits until they are released.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use fencepost_core::{Lsn, PageSet, Proposal, Resize};
use fencepost_wire::requests::rank_in_queue;

use crate::sequencer::{Asker, Submission};
use crate::{Excerpt, LinkId, TurnTerms};

/// A plain commit waits at most this long for other writers' turns, and is then refused. That outlasts
/// any turn over HTTP, and leaves time to answer.
const PARKED_MAX: Duration = Duration::from_secs(6);

/// With this many in the queue, no further commit waits. Each change looks at all of them.
const QUEUE_MAX: usize = 2048;

/// After this it goes ahead of all who wait for turns. Each try at the end of a long queue would fail.
const PARKED_IN_LINE_MAX: Duration = Duration::from_secs(3);

/// A slow node waits at most this much longer than a quick one. With many nodes a queue is long for its
/// round trips alone, and a multiple of that wait would starve writers for whom the page has time.
const EXTRA_WAIT_MAX: Duration = Duration::from_millis(100);

/// With this many waiting for a turn on some pages, whoever only peeks at them would lose.
const WAITERS_CONTENDED: usize = 3;

/// A reservation that is not renewed for this long is over, so a frozen node holds nobody up for longer.
const RESERVATION_LAPSE: Duration = Duration::from_millis(500);

/// A starved node has one part in so many of its turn's lapse in which to use the turn, if others wait.
const STARVED_LAPSE_PARTS: u32 = 6;

/// What keeps all other writers out of a volume, with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lock {
    /// A turn on all pages.
    Turn(u64),
    /// A node's reservation.
    Reservation(u64),
}

struct Reservation {
    id: u64,
    link: LinkId,
    lapses_at: Duration,
    leased_until: Duration,
}

struct Held {
    id: u64,
    link: LinkId,
    pages: PageSet,
    lapse: Duration,
    lapses_at: Duration,
    leased_until: Duration,
    /// It lapses then too, unless its node has used it.
    hurried_until: Option<Duration>,
    /// The tip at its grant, which is the base of all its commits.
    base: Lsn,
    /// The commits that the node sent in this turn, in order, up to the first that was refused.
    chain: Vec<Lsn>,
}

impl Held {
    fn ends_at(&self) -> Duration {
        self.hurried_until
            .map_or(self.lapses_at, |until| until.min(self.lapses_at))
            .max(self.leased_until)
    }
}

/// Who waits in the queue.
pub(crate) enum Waiter {
    /// A node that asked for a turn, which may be one inside its own reservation.
    Node { asker: Asker, terms: TurnTerms, is_inside: bool },
    /// A node that asked for a reservation with this id.
    Reserver(Asker, u64),
    /// A commit that would have spoiled somebody's turn.
    Commit(Submission),
}

#[derive(Default)]
pub(crate) struct Turns {
    held: Vec<Held>,
    reservation: Option<Reservation>,
    queue: VecDeque<(PageSet, Waiter)>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.reservation.is_none() && self.queue.is_empty()
    }

    pub fn enqueue(&mut self, pages: PageSet, waiter: Waiter) {
        self.queue.push_back((pages, waiter));
    }

    pub fn is_full(&self) -> bool {
        self.queue.len() >= QUEUE_MAX
    }

    /// Takes a commit that has waited for too long.
    pub fn pop_late(&mut self, now: Duration) -> Option<Submission> {
        let is_late = |(_, waiter): &(PageSet, Waiter)| waiter.is_parked_for(PARKED_MAX, now);
        match self.queue.remove(self.queue.iter().position(is_late)?)? {
            (_, Waiter::Commit(late)) => Some(late),
            _ => unreachable!("only commits are parked"),
        }
    }

    /// Takes the first waiter whose pages are neither held nor wanted by one ahead of it, so that
    /// small requests cannot keep passing a large one. A node then holds its turn. While the shard
    /// `is_closing`, those who want a [`Lock`] are passed over, unless they are inside a reservation.
    pub fn pop_ready(&mut self, now: Duration, tip: Lsn, is_closing: bool) -> Option<Waiter> {
        self.queue.make_contiguous().sort_by_key(|(_, waiter)| Reverse(waiter.rank(now)));
        let is_passed_over = |(pages, waiter): &(PageSet, Waiter)| {
            is_closing && !matches!(waiter, Waiter::Commit(_)) && *pages == PageSet::all()
        };
        let is_ready = |(index, queued @ (pages, waiter)): (usize, &(PageSet, Waiter))| {
            if let Some(reservation) = &self.reservation {
                return waiter.is_inside(reservation) && self.held.is_empty();
            }
            let ahead = self.queue.range(..index).filter(|it| !is_passed_over(it));
            let mut rivals = self.held.iter().map(|held| &held.pages).chain(ahead.map(|it| &it.0));
            !is_passed_over(queued) && !rivals.any(|rival| rival.overlaps(pages))
        };
        let (pages, waiter) =
            self.queue.remove(self.queue.iter().enumerate().position(is_ready)?)?;
        if let Waiter::Reserver(Asker { link, .. }, id) = waiter {
            let lapses_at = now + RESERVATION_LAPSE;
            self.reservation = Some(Reservation { id, link, lapses_at, leased_until: now });
        }
        if let Waiter::Node { asker, terms: TurnTerms { id, lapse, .. }, .. } = waiter {
            let lapses_at = now + lapse;
            self.held.push(Held {
                id,
                link: asker.link,
                pages,
                lapse,
                lapses_at,
                leased_until: now,
                hurried_until: None,
                base: tip,
                chain: Vec::new(),
            });
        }
        Some(waiter)
    }

    /// Has a turn that was just granted to a starved node lapse soon, unless its first commit or renewal
    /// comes. That node is often stalled as a grant arrives, and all others would wait for it. Its
    /// lapse doubles with each turn that it loses. A turn on all pages is a client's lock, and keeps its time.
    pub fn hurry(&mut self, terms: &TurnTerms, now: Duration) {
        let Some(held) = self.held.iter_mut().find(|held| held.id == terms.id) else { return };
        let is_wanted = self.queue.iter().any(|(wanted, _)| wanted.overlaps(&held.pages));
        if is_wanted && held.pages != PageSet::all() {
            let time =
                held.lapse / STARVED_LAPSE_PARTS + terms.run.saturating_mul(2).min(held.lapse);
            held.hurried_until = Some(now + time);
        }
    }

    /// Whether the proposal would change pages on which another writer holds a turn.
    pub fn blocks(&self, proposal: &Proposal) -> bool {
        let own = proposal.base.tip.map(|tip| tip.turn);
        if self.reservation.is_some() {
            return !self.held.iter().any(|inside| Some(inside.id) == own);
        }
        self.held.iter().filter(|held| Some(held.id) != own).any(|held| match proposal.resize {
            Resize::Fit => proposal.changes.overlaps(&held.pages),
            Resize::To(_) | Resize::Delete => !held.pages.is_empty(),
        })
    }

    /// Whether a transaction on these pages has little chance without a turn: nearly all who wait
    /// want one of them. A long queue names every fairly popular page, and if all of their
    /// transactions joined it, it would never drain.
    pub fn are_contended(&self, pages: &PageSet) -> bool {
        let rivals = self.queue.iter().filter(|(wanted, _)| wanted.overlaps(pages));
        rivals.count() >= WAITERS_CONTENDED.max(self.queue.len() * 3 / 4) || self.lock().is_some()
    }

    /// The links that hold turns, and how many wait.
    pub fn holders(&self) -> (Vec<LinkId>, usize) {
        let holders = self.held.iter().map(|held| held.link).collect();
        (self.reservation.as_ref().map_or(holders, |it| vec![it.link]), self.queue.len())
    }

    /// The links whose nodes wait for a turn.
    pub fn waiting_nodes(&self) -> Vec<LinkId> {
        let link = |(_, waiter): &(PageSet, Waiter)| match waiter {
            Waiter::Node { asker, .. } | Waiter::Reserver(asker, _) => Some(asker.link),
            Waiter::Commit(_) => None,
        };
        self.queue.iter().filter_map(link).collect()
    }

    /// The reservation, or else the turn on all pages.
    pub fn lock(&self) -> Option<Lock> {
        let turn = || self.held.iter().find(|held| held.pages == PageSet::all());
        let reservation = self.reservation.as_ref().map(|it| Lock::Reservation(it.id));
        reservation.or_else(|| turn().map(|held| Lock::Turn(held.id)))
    }

    /// The commits accepted in a turn, while it lives.
    pub fn chain(&self, turn: u64) -> Option<&[Lsn]> {
        self.held.iter().find(|held| held.id == turn).map(|held| &held.chain[..])
    }

    /// The earliest base of the turns that are held.
    pub fn oldest_base(&self) -> Option<Lsn> {
        self.held.iter().map(|held| held.base).min()
    }

    /// Records that the commit sent in `place` of a turn was accepted at `lsn`.
    pub fn extend_chain(&mut self, turn: u64, place: u32, lsn: Lsn) {
        if let Some(held) = self.held_mut(turn)
            && held.chain.len() == place as usize
        {
            held.chain.push(lsn);
            held.hurried_until = None;
        }
    }

    /// Adds pages to a turn that has not been granted yet, and to its excerpt. It keeps its place.
    pub fn widen(&mut self, turn: u64, more: &Excerpt, quickest: Duration) {
        for (pages, waiter) in &mut self.queue {
            if let Waiter::Node { terms: TurnTerms { id, excerpt, run, .. }, .. } = waiter
                && *id == turn
            {
                (*pages, *run) = (pages.union(&more.pages), quickest);
                if let Some(excerpt) = excerpt {
                    *excerpt = Excerpt { pages: pages.clone(), after: more.after };
                }
            }
        }
    }

    pub fn renew(&mut self, turn: u64, now: Duration) {
        if let Some(held) = self.held_mut(turn) {
            (held.lapses_at, held.hurried_until) = (now + held.lapse, None);
        }
    }

    pub fn is_reserved(&self) -> bool {
        self.reservation.is_some()
    }

    /// Notes the link on which a reservation is renewed, and says whether that is a new one.
    pub fn relink(&mut self, id: u64, link: LinkId) -> bool {
        let moved = self.reservation.as_mut().filter(|it| it.id == id && it.link != link);
        moved.map(|it| it.link = link).is_some()
    }

    /// Renews a reservation, and says whether another writer waits for it. `None` if it is lost.
    pub fn keep(&mut self, id: u64, now: Duration) -> Option<bool> {
        let held = self.reservation.as_mut().filter(|it| it.id == id)?;
        held.lapses_at = now + RESERVATION_LAPSE;
        Some(self.queue.iter().any(|(_, waiter)| !waiter.is_inside(held)))
    }

    /// Has a turn or a reservation last `until` then, unless it is released. Says whether it is held.
    pub fn lease(&mut self, id: u64, until: Duration) -> bool {
        let (lapses_at, leased_until) = match &mut self.reservation {
            Some(it) if it.id == id => (&mut it.lapses_at, &mut it.leased_until),
            _ => match self.held_mut(id) {
                Some(it) => (&mut it.lapses_at, &mut it.leased_until),
                None => return false,
            },
        };
        (*lapses_at, *leased_until) = (until.max(*lapses_at), until.max(*leased_until));
        true
    }

    pub fn is_turn_of_another(&self, id: u64, link: LinkId) -> bool {
        self.held.iter().any(|held| held.id == id && held.link != link)
    }

    /// When the last lease on anything that is held runs out.
    pub fn leased_until(&self) -> Option<Duration> {
        let reserved = self.reservation.as_ref().map(|it| it.leased_until);
        self.held.iter().map(|held| held.leased_until).chain(reserved).max()
    }

    /// Ends a turn or a reservation, or the wait for one.
    pub fn release(&mut self, turn: u64) {
        self.reservation.take_if(|it| it.id == turn);
        self.held.retain(|held| held.id != turn);
        self.queue.retain(|(_, waiter)| match waiter {
            Waiter::Node { terms: TurnTerms { id, .. }, .. } | Waiter::Reserver(_, id) => {
                *id != turn
            }
            Waiter::Commit(_) => true,
        });
    }

    /// When the first of the turns that are held will end, unless it is renewed.
    pub fn lapse_at(&self) -> Option<Duration> {
        let reserved_until = self.reservation.as_ref().map(|it| it.lapses_at);
        self.held.iter().map(Held::ends_at).chain(reserved_until).min()
    }

    pub fn lapse(&mut self, now: Duration) {
        self.reservation.take_if(|it| now >= it.lapses_at);
        self.held.retain(|held| now < held.ends_at());
    }

    /// What the link holds lapses with its lease, as its node may not know that the link has closed.
    pub fn forget_link(&mut self, link: LinkId) {
        if let Some(reservation) = self.reservation.as_mut().filter(|it| it.link == link) {
            reservation.lapses_at = reservation.leased_until;
        }
        for held in self.held.iter_mut().filter(|held| held.link == link) {
            held.lapses_at = held.leased_until;
        }
        self.queue.retain(|(_, waiter)| waiter.asker().link != link);
    }

    /// Ends every turn, and returns who was waiting.
    pub fn dissolve(&mut self) -> impl Iterator<Item = Asker> {
        self.held.clear();
        self.reservation = None;
        self.queue.drain(..).map(|(_, waiter)| waiter.asker())
    }

    fn held_mut(&mut self, turn: u64) -> Option<&mut Held> {
        self.held.iter_mut().find(|held| held.id == turn)
    }
}

impl Waiter {
    fn rank(&self, now: Duration) -> u128 {
        let waited = now.saturating_sub(self.asker().asked_at);
        let of_node = |run| {
            rank_in_queue(waited, run)
                .max(rank_in_queue(waited.saturating_sub(EXTRA_WAIT_MAX), Duration::ZERO))
        };
        match self {
            Self::Node { terms, .. } => of_node(terms.run),
            Self::Reserver(..) => of_node(Duration::MAX),
            Self::Commit(_) if waited >= PARKED_IN_LINE_MAX => u128::MAX,
            Self::Commit(_) => rank_in_queue(waited, Duration::ZERO),
        }
    }

    fn is_inside(&self, reservation: &Reservation) -> bool {
        matches!(self, Self::Node { asker, is_inside: true, .. } if asker.link == reservation.link)
    }

    fn is_parked_for(&self, time: Duration, now: Duration) -> bool {
        matches!(self, Self::Commit(parked) if now >= parked.asker.asked_at + time)
    }

    fn asker(&self) -> Asker {
        match self {
            Self::Node { asker, .. } | Self::Reserver(asker, _) => *asker,
            Self::Commit(submission) => submission.asker,
        }
    }
}
