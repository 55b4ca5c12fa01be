//! Takes one turn for all of a node's waiting transactions on a volume, so that it costs one round
//! trip to the sequencer however many it serves. Those that come later wait for the next turn, so that
//! other nodes get theirs.
//!
//! Turns are shared by time. Writers that run longer also wait longer, here and in the
//! sequencer's queue, so a till that is far from its node is slow alone.

use std::{cmp::Reverse, collections::BTreeMap, mem, num::NonZeroU64, sync::Arc, time::Duration};

use fencepost_core::{BuiltOn, Chainer, Error, PageSet, Proposal, Result, VolumeName};
use fencepost_wire::peers::Path;
use fencepost_wire::requests::{
    Answer, Excerpt, Grant, Question, Request, TurnTerms, rank_in_queue,
};

use crate::step::{ASK_AGAIN, Owner, Step};
use crate::table::{Holder, LeaseRequest, Pace, Table, Waiter};
use crate::{AttemptId, Link, Output, QuestionId, View, volumes::Queue};

/// For how long a turn seats writers. Asking for the next costs a round trip, so that is at least so
/// many of those.
const SLICE: Duration = Duration::from_millis(20);
const SLICE_ROUND_TRIPS: u32 = 4;
/// Nor is it less than one part in so many of the wait for the turn, as writers have piled up meanwhile.
const SLICE_WAIT_PARTS: u32 = 4;
/// The transactions of one turn, which holds the pages of them all.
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

/// One volume's queue on this node, and the turn that serves it.
pub struct Turns {
    volume: VolumeName,
    is_reserved: bool,
    phase: Phase,
    /// Those who wait for the next turn.
    waiters: Vec<Waiter>,
    /// The places of those who are to ask again, by the numbers that they gave.
    kept: BTreeMap<NonZeroU64, Kept>,
    /// The pages of the turn that is awaited or held.
    pages: PageSet,
    pace: Pace,
    whole_grants_until: Option<Duration>,
    /// How many transactions run on peeks.
    pub peekers: usize,
}

enum Phase {
    Idle,
    /// It asks for a turn at this time, if anybody waits.
    Resting(Duration),
    /// It waits for the grant of a turn, or without one for a link to ask on.
    Asking {
        question: QuestionId,
        turn: Option<Turn>,
        look_at: Duration,
    },
    Holding(Turn, Box<Table>),
}

/// A turn that has been asked for. The sequencer ends it with its link.
#[derive(Clone, Copy)]
struct Turn {
    id: u64,
    link: Link,
    asked_at: Duration,
    renew_gap: Duration,
    renew_at: Duration,
    /// Whether its commits are not what this node chained, so that nobody may build on them.
    is_spoiled: bool,
}

struct Kept {
    until: Duration,
    /// The seat that has come meanwhile, or why none will.
    offer: Option<Result<View>>,
}

impl Turns {
    pub fn new(Queue { volume, is_reserved }: Queue) -> Self {
        let (waiters, kept, pages, pace, whole_grants_until, peekers) = Default::default();
        Self {
            volume,
            is_reserved,
            phase: Phase::Idle,
            waiters,
            kept,
            pages,
            pace,
            whole_grants_until,
            peekers,
        }
    }

    /// How many transactions wait for a turn, or for a seat in the one that is held.
    pub fn waiting(&self) -> usize {
        match &self.phase {
            Phase::Holding(_, table) => self.waiters.len() + table.standing.len(),
            _ => self.waiters.len(),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.due_at().is_none() && self.peekers == 0
    }

    pub fn is_crowded(&self) -> bool {
        self.waiters.len() >= WAITERS_MAX
    }

    pub fn has_room_for_reader(&self) -> bool {
        self.waiters.iter().filter(|waiter| waiter.request.writes.is_empty()).count() < READERS_MAX
    }

    /// Whether a turn is held or awaited here.
    pub fn is_busy(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }

    /// Whether no turn on these pages is held or awaited here, and an excerpt is likely to do.
    pub fn is_calm(&self, pages: &PageSet) -> bool {
        !self.pages.overlaps(pages) && self.whole_grants_until.is_none()
    }

    pub fn want_whole_commits(&mut self, now: Duration) {
        self.whole_grants_until = Some(now + WHOLE_GRANTS_FOR);
    }

    pub fn due_at(&self) -> Option<Duration> {
        let phase_at = match &self.phase {
            Phase::Idle => None,
            Phase::Resting(at) | Phase::Asking { look_at: at, .. } => Some(*at),
            Phase::Holding(turn, table) => table.due_at().into_iter().chain([turn.renew_at]).min(),
        };
        self.kept
            .values()
            .map(|kept| kept.until)
            .chain(phase_at)
            .chain(self.whole_grants_until)
            .min()
    }

    pub fn join(&mut self, holder: Holder, request: LeaseRequest, step: &mut Step) {
        // It can run in the turn that is awaited, if that holds its pages too.
        let fits = self.waiters.len() < RUNNERS_MAX;
        let (pages, rank) = (request.pages.clone(), rank_in_queue(SLICE, self.quickest()));
        self.waiters.push(Waiter { holder, request, joined_at: step.now });
        let is_quickest = rank_in_queue(SLICE, self.quickest()) > rank;
        if is_quickest || (fits && !includes(&self.pages, &pages)) {
            self.widen(&pages, step);
        }
        if !self.is_busy() {
            self.ask(step);
        }
    }

    /// Gives up a place in the queue, or a seat.
    pub fn leave(&mut self, holder: Holder, step: &mut Step) {
        self.waiters.retain(|waiter| waiter.holder != holder);
        if let Phase::Holding(_, table) = &mut self.phase {
            table.leave(holder, step.now).into_iter().for_each(|kept| self.pace.note(kept));
            self.fill_seats(step);
        }
    }

    /// Joins the queue for a transaction that may soon want a turn. Its seat may idle until it knows.
    pub fn join_early(&mut self, waiter: NonZeroU64, request: LeaseRequest, step: &mut Step) {
        if self.keep(waiter, step) {
            let hold = request.hold + PLACE_KEPT;
            self.join(Holder::Kept(waiter), LeaseRequest { hold, ..request }, step);
        }
    }

    /// Keeps the place of an attempt that has run out of time, for a moment.
    pub fn keep_place(&mut self, attempt: AttemptId, waiter: NonZeroU64, step: &mut Step) {
        // A client may have given one number to two calls. The first keeps its place.
        if self.keep(waiter, step) {
            self.pass_place(Holder::Attempt(attempt), Holder::Kept(waiter));
        }
    }

    /// Gives an attempt the place that is kept under this number, and says whether there is one.
    pub fn take_place(&mut self, waiter: NonZeroU64, attempt: AttemptId, step: &mut Step) -> bool {
        let Some(Kept { offer, .. }) = self.kept.remove(&waiter) else { return false };
        self.pass_place(Holder::Kept(waiter), Holder::Attempt(attempt));
        step.agenda.offers.extend(offer.map(|offer| (attempt, offer)));
        true
    }

    pub fn drop_place(&mut self, waiter: NonZeroU64, step: &mut Step) {
        if self.kept.remove(&waiter).is_some() {
            self.leave(Holder::Kept(waiter), step);
        }
    }

    /// Gives a proposal its place among the commits of a turn, if that is still held.
    pub fn chain(
        &mut self,
        turn: u64,
        proposal: &Arc<Proposal>,
        built_on: &BuiltOn,
    ) -> Option<u32> {
        match &mut self.phase {
            Phase::Holding(held, table) if held.id == turn => table.chain(proposal, built_on),
            _ => None,
        }
    }

    /// Whether that turn is still held, and has the commits that a client has built on.
    pub fn has_chain(&self, turn: u64, built_on: &BuiltOn) -> bool {
        matches!(&self.phase, Phase::Holding(held, table) if held.id == turn && table.has(built_on))
    }

    /// Seats nobody else in this turn.
    pub fn spoil(&mut self, turn: u64) {
        if let Phase::Holding(held, _) = &mut self.phase {
            held.is_spoiled |= held.id == turn;
        }
    }

    pub fn linked(&mut self, outcome: Result<()>, step: &mut Step) {
        outcome.unwrap_or_else(|trouble| self.fail_all(&trouble, step));
        self.ask(step);
    }

    pub fn answered(&mut self, answer: Option<Result<Answer>>, step: &mut Step) {
        let Phase::Asking { turn: Some(turn), .. } = self.phase else {
            unreachable!("it has asked for a turn")
        };
        match answer {
            Some(Ok(Answer::Turn(grant))) => self.hold(turn, grant, step),
            Some(Err(error)) => {
                self.release(turn, step);
                self.fail_all(&error, step);
                self.ask(step);
            }
            None | Some(Ok(_)) => {
                self.release(turn, step);
                self.phase = Phase::Resting(step.now + ASK_AGAIN);
            }
        }
    }

    pub fn tick(&mut self, step: &mut Step) {
        let now = step.now;
        self.whole_grants_until.take_if(|until| now >= *until);
        while let Some((&waiter, _)) = self.kept.iter().find(|(_, kept)| now >= kept.until) {
            self.drop_place(waiter, step);
        }
        match &mut self.phase {
            Phase::Resting(until) if now >= *until => self.ask(step),
            Phase::Asking { question, turn, look_at } if now >= *look_at => {
                *look_at = now + INTEREST_GAP;
                let (question, turn) = (*question, *turn);
                if self.waiters.is_empty() {
                    step.forget(question);
                    turn.inspect(|turn| self.release(*turn, step));
                    self.ask(step);
                } else if step.world.replica(&self.volume).is_relayed {
                    self.widen(&PageSet::default(), step);
                }
            }
            Phase::Holding(_, table) => {
                table.unseat_overdue(now);
                self.fill_seats(step);
            }
            Phase::Idle | Phase::Resting(_) | Phase::Asking { .. } => {}
        }
    }

    /// Asks for the next turn, if anybody waits.
    fn ask(&mut self, step: &mut Step) {
        self.sort(step.now);
        let first = self.waiters.iter().take(RUNNERS_MAX);
        self.pages = first.flat_map(|waiter| waiter.request.pages.runs()).cloned().collect();
        if self.waiters.is_empty() {
            step.output(Output::Preview(self.volume.clone(), Vec::new()));
            return self.phase = Phase::Idle;
        }
        let queue = Queue { volume: self.volume.clone(), is_reserved: self.is_reserved };
        let (replica, owner) = (step.world.replica(&self.volume), Owner::Turns(queue));
        if replica.is_late {
            return self.phase = Phase::Resting(step.now + LATE_GAP);
        }
        let look_at = step.now + INTEREST_GAP;
        let Some(link) = step.link().filter(|link| link.is_trusted) else {
            return self.phase =
                Phase::Asking { question: step.await_link(owner), turn: None, look_at };
        };
        let is_whole = self.whole_grants_until.is_some() || self.pages == PageSet::all();
        if is_whole && replica.is_relayed {
            step.output(Output::FollowDirectly(self.volume.clone()));
        }
        let excerpt = replica
            .head
            .filter(|_| !is_whole)
            .map(|after| Excerpt { pages: self.pages.clone(), after });
        let (id, lapse) = (step.world.random(), self.lapse(link, step));
        let terms = TurnTerms { id, lapse, run: self.quickest(), excerpt };
        let question = match self.is_reserved {
            true => Question::ReservedTurn(self.volume.clone(), terms),
            false => Question::Turn(self.volume.clone(), self.pages.clone(), terms),
        };
        let renew_gap = LAPSE.min(lapse) / RENEWALS;
        let turn = Turn {
            id,
            link,
            asked_at: step.now,
            renew_gap,
            renew_at: step.now + renew_gap,
            is_spoiled: false,
        };
        self.phase =
            Phase::Asking { question: step.ask(owner, question), turn: Some(turn), look_at };
    }

    fn sort(&mut self, now: Duration) {
        let pace = self.pace;
        self.waiters.sort_by_key(|it| Reverse(rank_in_queue(now - it.joined_at, pace.of(it))));
    }

    fn quickest(&self) -> Duration {
        self.waiters.iter().map(|waiter| self.pace.of(waiter)).min().unwrap_or_default()
    }

    /// How long the next turn may go without being renewed.
    fn lapse(&self, link: Link, step: &Step) -> Duration {
        let losses = self.waiters.iter().map(|waiter| waiter.request.losses).max().unwrap_or(0);
        match step.world.round_trip(step.shard) {
            _ if link.path == Path::Inbox => INBOX_LAPSE,
            Some(round_trip) if self.pages != PageSet::all() => {
                LAPSE.min(2 * round_trip + FIRST_LAPSE * 2_u32.pow(losses.min(4)))
            }
            _ => LAPSE,
        }
    }

    /// Adds pages to the turn that is awaited, and lets its excerpt start at the replica's head. A
    /// turn on all pages needs whole commits, so it must be asked for anew.
    fn widen(&mut self, pages: &PageSet, step: &mut Step) {
        if let Phase::Asking { turn: Some(turn), .. } = self.phase
            && *pages != PageSet::all()
            && let Some(after) = step.world.replica(&self.volume).head
        {
            let more = Excerpt { pages: pages.clone(), after };
            turn.send(Request::Widen(self.volume.clone(), turn.id, more, self.quickest()), step);
            self.pages = self.pages.union(pages);
        }
    }

    /// Runs those who wait now, and whose pages the turn holds.
    fn hold(&mut self, mut turn: Turn, grant: Grant, step: &mut Step) {
        // The way through the bucket has taken much of the lapse already.
        if turn.link.path != Path::Inbox {
            turn.renew_at = step.now + turn.renew_gap;
        }
        self.sort(step.now);
        // An excerpt says which pages had been added by the time of the grant.
        let held = grant.excerpt.as_ref().map_or(&self.pages, |excerpt| &excerpt.pages);
        let is_held = |waiter: &Waiter| includes(held, &waiter.request.pages);
        let chainer = main_chainer(self.waiters.iter().filter(|waiter| is_held(waiter)));
        let may_run = |waiter: &mut Waiter| {
            is_held(waiter) && (chainer.is_none() || waiter.request.chainer == chainer)
        };
        let standing = Vec::from_iter(self.waiters.extract_if(.., may_run).take(RUNNERS_MAX));
        let slice = match step.world.round_trip(step.shard) {
            _ if turn.link.path == Path::Inbox => INBOX_LAPSE,
            round_trip => SLICE.max(SLICE_ROUND_TRIPS * round_trip.unwrap_or_default()),
        };
        let ends_at = step.now + slice.max((step.now - turn.asked_at) / SLICE_WAIT_PARTS);
        if *held == PageSet::all() && grant.excerpt.is_none() {
            step.output(Output::Preview(self.volume.clone(), grant.queued.clone()));
        }
        let (tip, view) = (grant.tip, View::of_grant(grant, turn.id, step));
        step.output(Output::Pin(self.volume.clone(), Some(view.durable.lsn)));
        let table = Table::new(view, tip, standing, ends_at, chainer.is_some());
        self.phase = Phase::Holding(turn, Box::new(table));
        self.fill_seats(step);
    }

    /// Seats all who can run now. Renews the turn if that is due, or gives it up if nobody runs.
    fn fill_seats(&mut self, step: &mut Step) {
        let Phase::Holding(turn, table) = &mut self.phase else { unreachable!("it holds a turn") };
        let is_sound = !turn.is_spoiled && turn.has_its_link(step);
        while is_sound && let Some((holder, view)) = table.seat_next(step.now) {
            offer(holder, Ok(view), &mut self.kept, step);
        }
        if !table.is_vacant() {
            if step.now >= turn.renew_at {
                turn.renew_at = step.now + turn.renew_gap;
                turn.send(Request::Renew(self.volume.clone(), turn.id), step);
            }
            return;
        }
        let turn = *turn;
        self.waiters.splice(..0, mem::take(&mut table.standing));
        self.release(turn, step);
        step.output(Output::Pin(self.volume.clone(), None));
        match turn.link.path {
            Path::Inbox => self.phase = Phase::Resting(step.now + INBOX_REST),
            Path::Local | Path::Direct | Path::Tunnel => self.ask(step),
        }
    }

    fn release(&self, turn: Turn, step: &mut Step) {
        turn.send(Request::Release(self.volume.clone(), turn.id), step);
    }

    fn fail_all(&mut self, error: &Error, step: &mut Step) {
        for Waiter { holder, .. } in self.waiters.drain(..) {
            offer(holder, Err(error.clone()), &mut self.kept, step);
        }
    }

    /// Says whether the number was free.
    fn keep(&mut self, waiter: NonZeroU64, step: &Step) -> bool {
        let is_free = !self.kept.contains_key(&waiter);
        self.kept.entry(waiter).or_insert(Kept { until: step.now + PLACE_KEPT, offer: None });
        is_free
    }

    fn pass_place(&mut self, from: Holder, to: Holder) {
        let at_table = match &mut self.phase {
            Phase::Holding(_, table) => Some(table.waiters()),
            _ => None,
        };
        let all = self.waiters.iter_mut().chain(at_table.into_iter().flatten());
        all.filter(|waiter| waiter.holder == from).for_each(|waiter| waiter.holder = to);
    }
}

impl Turn {
    fn has_its_link(&self, step: &Step) -> bool {
        step.link().is_some_and(|link| link.serial == self.link.serial)
    }

    fn send(&self, request: Request, step: &mut Step) {
        if self.has_its_link(step) {
            step.output(Output::Send(step.shard, request));
        }
    }
}

fn offer(to: Holder, offer: Result<View>, kept: &mut BTreeMap<NonZeroU64, Kept>, step: &mut Step) {
    match to {
        Holder::Attempt(attempt) => step.agenda.offers.push_back((attempt, offer)),
        Holder::Kept(waiter) => {
            kept.get_mut(&waiter).expect("its place goes with it").offer = Some(offer)
        }
    }
}

/// The client that gets a turn to itself: the first waiter's, if it has at least half of all
/// waiters, and some of those clash. Side by side they would need a round trip for each clash in a row.
fn main_chainer<'a>(waiters: impl Iterator<Item = &'a Waiter>) -> Option<Chainer> {
    let requests = Vec::from_iter(waiters.take(RUNNERS_MAX).map(|waiter| &waiter.request));
    let chainer = requests.first()?.chainer?;
    let own = Vec::from_iter(requests.iter().filter(|it| it.chainer == Some(chainer)));
    let clashes = |place: usize| own[..place].iter().any(|earlier| earlier.clashes(own[place]));
    (2 * own.len() >= requests.len() && (0..own.len()).any(clashes)).then_some(chainer)
}

fn includes(pages: &PageSet, some: &PageSet) -> bool {
    pages.union(some) == *pages
}
