//! Takes one turn for all of a node's waiting transactions on a volume, so that it costs one round
//! trip to the sequencer however many it serves. Those that come later wait for the next turn.

use std::{collections::BTreeMap, mem, num::NonZeroU64, sync::Arc, time::Duration};

use fencepost_core::{Error, PageSet, Result, Tip};
use fencepost_sequencer::{Answer, Excerpt, Grant, Question, Request, TurnTerms};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::preview::LastGrant;
use super::table::{LeaseRequest, Seat, Table, Waiter};
use super::{Edge, view::View};
use crate::{deadline::out_of_time, links::Link, replicas::Replica, transport::Path};

/// The transactions of one turn. Other nodes wait for all of them.
const RUNNERS_MAX: usize = 48;
/// With this many waiting on a volume, new transactions on it are refused.
const WAITERS_MAX: usize = 256;
/// Those of them that write nothing, so that they cannot fill the queue.
const READERS_MAX: usize = 2 * RUNNERS_MAX;
/// A turn that is not renewed for this long is over, so a frozen node holds nobody up for longer.
const LAPSE: Duration = Duration::from_millis(500);
/// The same for a first turn on some pages, beside twice the link's round trip. A busy page has a
/// holder nearly always, so a node that fails holds it, and so does each failed node in the queue.
/// It doubles with each turn that a transaction has lost.
const FIRST_LAPSE: Duration = Duration::from_millis(60);
/// A turn is renewed this often within its lapse.
const RENEWALS: u32 = 4;
/// How often a node whose relay is late looks whether it may ask for a turn.
const LATE_GAP: Duration = Duration::from_millis(125);
/// Through the bucket a turn holds others up for two store round trips. So it lapses later, and the
/// node then leaves the pages to others for a while.
const INBOX_LAPSE: Duration = Duration::from_millis(1200);
const INBOX_REST: Duration = Duration::from_millis(350);
/// How often a node that waits for a turn checks that somebody still wants it, and says which
/// commits it has got meanwhile. Its excerpt would otherwise grow with the wait.
const INTEREST_GAP: Duration = Duration::from_millis(200);
/// How long a waiter that has run out of time has to ask again. Its seat may idle for that long.
const PLACE_KEPT: Duration = Duration::from_millis(500);

/// Once a transaction has needed more than its grant's excerpt, grants are whole for this long.
const WHOLE_GRANTS_FOR: Duration = Duration::from_secs(5);

/// A place in the queue, at which the seat arrives.
type SeatReceiver = oneshot::Receiver<Result<(View, Seat)>>;

/// The transactions that wait for a turn on one volume.
#[derive(Default)]
pub struct Waiting {
    waiters: Vec<Waiter>,
    /// The places of those who are to ask again, by the numbers that they gave. A place may hold a
    /// seat, so it must not be dropped under the lock.
    kept: BTreeMap<NonZeroU64, SeatReceiver>,
    has_task: bool,
    /// The pages of the turn that is awaited or held.
    pages: PageSet,
    spoiled_turn: Option<u64>,
    pub last_grant: LastGrant,
    whole_grants_until: Option<Instant>,
    /// The turn that has been asked for and not granted.
    awaited: Option<(Arc<Link>, u64)>,
}

impl Waiting {
    pub fn is_crowded(&mut self) -> bool {
        if self.waiters.len() >= WAITERS_MAX {
            self.forget_abandoned();
        }
        self.waiters.len() >= WAITERS_MAX
    }

    pub fn has_room_for_reader(&mut self) -> bool {
        self.forget_abandoned();
        self.waiters.iter().filter(|(request, _)| request.writes.is_empty()).count() < READERS_MAX
    }

    /// Whether a turn is held or awaited here.
    pub fn is_busy(&self) -> bool {
        self.has_task
    }

    /// Notes that a turn's commits are not what this node chained, so that nobody builds on them.
    pub fn spoil(&mut self, tip: Tip) {
        self.spoiled_turn = Some(tip.turn);
    }

    /// Whether no turn on these pages is held or awaited here, and an excerpt is likely to do.
    pub fn is_calm(&self, pages: &PageSet) -> bool {
        !self.pages.overlaps(pages) && !self.wants_whole_commits()
    }

    fn wants_whole_commits(&self) -> bool {
        self.whole_grants_until.is_some_and(|until| Instant::now() < until)
    }

    pub fn want_whole_commits(&mut self) {
        self.whole_grants_until = Some(Instant::now() + WHOLE_GRANTS_FOR);
    }

    /// The most turns that a waiter has lost.
    fn losses(&self) -> u32 {
        self.waiters.iter().map(|(request, _)| request.losses).max().unwrap_or(0)
    }

    /// The pages of those who would run in the next turn.
    fn wanted(&self) -> PageSet {
        let first = self.waiters.iter().take(RUNNERS_MAX);
        first.flat_map(|(request, _)| request.pages.runs()).cloned().collect()
    }

    /// Adds pages to the turn that is awaited, and lets its excerpt start at the replica's head.
    fn widen(&mut self, replica: &Replica, pages: &PageSet) {
        if let Some(((link, turn), more)) = self.awaited.as_ref().zip(excerpt(replica, pages)) {
            link.request(Request::Widen(replica.volume.clone(), *turn, more));
            self.pages = self.pages.union(pages);
        }
    }

    fn forget_abandoned(&mut self) {
        self.waiters.retain(|(_, waiter)| !waiter.is_closed());
    }
}

/// A turn that is asked for or held. Dropping it gives it up.
pub struct Turn {
    replica: Arc<Replica>,
    link: Arc<Link>,
    id: u64,
    renew_gap: Duration,
    renew_at: Instant,
}

impl Edge {
    /// `None` if no turn has come by `deadline`. A `waiter` then keeps its place for a moment.
    pub(super) async fn await_turn(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        request: LeaseRequest,
        waiter: Option<NonZeroU64>,
        deadline: Instant,
    ) -> Option<Result<(View, Seat)>> {
        let kept = waiter.and_then(|waiter| replica.waiting.lock().kept.remove(&waiter));
        let mut place = kept.unwrap_or_else(|| self.join_queue(replica, request));
        if let Ok(seated) = timeout_at(deadline, &mut place).await {
            return Some(seated.unwrap_or_else(|_| Err(out_of_time())));
        }
        self.keep_place(replica.clone(), waiter?, place);
        None
    }

    /// Joins the queue for a transaction that may soon want a turn, and gives its `waiter`.
    pub(super) fn queue_early(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        request: LeaseRequest,
    ) -> NonZeroU64 {
        let waiter = NonZeroU64::MIN | self.env.host.random();
        // Its seat may idle until it knows.
        let request = LeaseRequest { hold: request.hold + PLACE_KEPT, ..request };
        self.keep_place(replica.clone(), waiter, self.join_queue(replica, request));
        waiter
    }

    fn keep_place(&self, replica: Arc<Replica>, waiter: NonZeroU64, place: SeatReceiver) {
        let _replaced = replica.waiting.lock().kept.insert(waiter, place);
        self.env.host.detach(async move {
            sleep(PLACE_KEPT).await;
            leave_queue(&replica, waiter);
        });
    }

    fn join_queue(self: &Arc<Self>, replica: &Arc<Replica>, request: LeaseRequest) -> SeatReceiver {
        let ((waiter, place), mut waiting) = (oneshot::channel(), replica.waiting.lock());
        // It can run in the turn that is awaited, if that holds its pages too.
        if waiting.waiters.len() < RUNNERS_MAX && !includes(&waiting.pages, &request.pages) {
            waiting.widen(replica, &request.pages);
        }
        waiting.waiters.push((request, waiter));
        if !mem::replace(&mut waiting.has_task, true) {
            self.env.host.detach(self.clone().take_turns(replica.clone()));
        }
        place
    }

    async fn take_turns(self: Arc<Self>, replica: Arc<Replica>) {
        loop {
            {
                let mut waiting = replica.waiting.lock();
                waiting.forget_abandoned();
                (waiting.awaited, waiting.pages) = (None, waiting.wanted());
                waiting.has_task = !waiting.waiters.is_empty();
                if !waiting.has_task {
                    return;
                }
            }
            let outcome = tokio::select! {
                biased;
                outcome = self.ask_for_turn(&replica) => outcome,
                () = unwanted(&replica) => continue,
            };
            match outcome {
                Ok(Some((turn, grant))) => {
                    let path = turn.link.path;
                    turn.serve(grant).await;
                    if path == Path::Inbox {
                        sleep(INBOX_REST).await;
                    }
                }
                Ok(None) => self.routes.pause().await,
                Err(error) => fail_all(&replica, &error),
            }
        }
    }

    async fn ask_for_turn(&self, replica: &Arc<Replica>) -> Result<Option<(Turn, Grant)>> {
        while replica.source.lock().is_late() {
            sleep(LATE_GAP).await;
        }
        let link = self.routes.link(replica.volume.shard()).await?;
        let is_whole = {
            let waiting = replica.waiting.lock();
            waiting.wants_whole_commits() || waiting.wanted() == PageSet::all()
        };
        if is_whole && replica.source.lock().is_relayed() {
            self.replicas.follow_directly(replica);
        }
        let (mut turn, asked) = {
            // Under one lock, so that each waiter's pages are either asked for or added later.
            let waiting = &mut *replica.waiting.lock();
            let pages = waiting.wanted();
            let lapse = lapse(&link, &pages, waiting.losses());
            let (id, renew_gap) = (self.env.host.random(), LAPSE.min(lapse) / RENEWALS);
            let excerpt = excerpt(replica, &pages).filter(|_| !waiting.wants_whole_commits());
            let terms = TurnTerms { id, lapse, excerpt };
            let asked = link.ask(Question::Turn(replica.volume.clone(), pages.clone(), terms));
            (waiting.awaited, waiting.pages) = (Some((link.clone(), id)), pages);
            let renew_at = Instant::now() + renew_gap;
            (Turn { replica: replica.clone(), link, id, renew_gap, renew_at }, asked)
        };
        let answer = asked.answer().await;
        replica.waiting.lock().awaited = None;
        // The way through the bucket has taken much of the lapse already.
        if turn.link.path != Path::Inbox {
            turn.renew_at = Instant::now() + turn.renew_gap;
        }
        Ok(match answer.transpose()? {
            Some(Answer::Turn(grant)) => Some((turn, grant)),
            _ => None,
        })
    }
}

impl Turn {
    /// Runs those who wait now. Later arrivals wait for the next turn, so that other nodes get theirs.
    async fn serve(self, grant: Grant) {
        let replica = self.replica.clone();
        // An excerpt says which pages had been added by the time of the grant.
        let held = match &grant.excerpt {
            Some(excerpt) => excerpt.pages.clone(),
            None => replica.waiting.lock().pages.clone(),
        };
        let may_run = |(request, _): &mut Waiter| includes(&held, &request.pages);
        let standing =
            replica.waiting.lock().waiters.extract_if(.., may_run).take(RUNNERS_MAX).collect();
        if held == PageSet::all() && grant.excerpt.is_none() {
            replica.waiting.lock().last_grant.set(&grant.queued);
        }
        let (tip, view) = (grant.tip, View::in_turn(grant, self.id, &replica));
        replica.pin(Some(view.durable.lsn));
        let left = Table::serve(self, view, tip, standing).await;
        replica.waiting.lock().waiters.splice(..0, left);
    }

    /// Renews the turn if that is due, and says when it next is.
    pub fn keep_alive(&mut self, now: Instant) -> Instant {
        if now >= self.renew_at {
            self.renew_at = now + self.renew_gap;
            self.link.request(Request::Renew(self.replica.volume.clone(), self.id));
        }
        self.renew_at
    }

    /// Whether what has been sent in it can still be built on.
    pub fn is_sound(&self) -> bool {
        self.link.is_open() && self.replica.waiting.lock().spoiled_turn != Some(self.id)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.link.request(Request::Release(self.replica.volume.clone(), self.id));
        self.replica.pin(None);
    }
}

/// Gives up a place that was kept.
pub(super) fn leave_queue(replica: &Replica, waiter: NonZeroU64) {
    let _unclaimed = replica.waiting.lock().kept.remove(&waiter);
}

/// How long a turn may go without being renewed.
fn lapse(link: &Link, pages: &PageSet, losses: u32) -> Duration {
    match link.round_trip() {
        _ if link.path == Path::Inbox => INBOX_LAPSE,
        Some(round_trip) if *pages != PageSet::all() => {
            LAPSE.min(2 * round_trip + FIRST_LAPSE * 2_u32.pow(losses.min(4)))
        }
        _ => LAPSE,
    }
}

/// What a grant must bring for these pages to be read at the tip. A turn on all needs whole commits.
fn excerpt(replica: &Replica, pages: &PageSet) -> Option<Excerpt> {
    let after = replica.head().filter(|_| *pages != PageSet::all())?;
    Some(Excerpt { pages: pages.clone(), after })
}

fn includes(pages: &PageSet, some: &PageSet) -> bool {
    pages.union(some) == *pages
}

/// Returns once nobody waits any more, and keeps the excerpt short until then.
async fn unwanted(replica: &Replica) {
    loop {
        sleep(INTEREST_GAP).await;
        let is_relayed = replica.source.lock().is_relayed();
        let waiting = &mut *replica.waiting.lock();
        if waiting.waiters.iter().all(|(_, waiter)| waiter.is_closed()) {
            return;
        }
        if is_relayed {
            waiting.widen(replica, &PageSet::default());
        }
    }
}

fn fail_all(replica: &Replica, error: &Error) {
    let waiters = mem::take(&mut replica.waiting.lock().waiters);
    waiters.into_iter().for_each(|(_, waiter)| drop(waiter.send(Err(error.clone()))));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transactions_that_have_given_up_do_not_crowd_a_volume() {
        let mut waiting = Waiting::default();
        let join = |_| {
            let (pages, writes, (waiter, seat)) =
                (PageSet::all(), PageSet::all(), oneshot::channel());
            waiting.waiters.push((LeaseRequest { pages, writes, hold: LAPSE, losses: 0 }, waiter));
            seat
        };
        let mut seats: Vec<_> = (0..WAITERS_MAX).map(join).collect();
        assert!(waiting.is_crowded());
        seats.pop();
        assert!(!waiting.is_crowded());
    }
}
