//! Decides where each try of a call goes, and when. No I/O.
//!
//! There is one signal: how the client's calls on each shard have ended lately.
//!
//! | a shard's calls | what the client does |
//! |---|---|
//! | fail at one node | It moves the shard to the next node, and tries there at once. |
//! | wait for a spare to connect | It passes that node over, as it may have been lost with the first. |
//! | are refused | Each call pauses, twice as long each time. |
//! | keep being refused, while commits are saved | It is *overloaded*: a refusal ends a transaction. |
//! | fail at all nodes, or for long while nothing is saved | It is *down*: starts and retries wait, and send nothing. |
//!
//! No sale is risked to learn that things have mended. A probe does that, for a shard that is down and
//! for a first node that the client has left.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use fencepost_core::Shard;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::{ErrorKind, VolumeName, deadline::Deadline};

/// The pause once every node has failed. It doubles from round to round.
const PAUSE_MIN: Duration = Duration::from_millis(20);
/// The longest, which is also that between two probes.
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Failures that go on for this long are no burst. A gap as long ends them.
const LASTING: Duration = Duration::from_secs(2);
/// A node that has saved a commit within this time is working. It is shorter than a node takes to give
/// up on a request, so one that has lost the store is not vouched for by its last commit.
const WORKING_FOR: Duration = Duration::from_millis(500);
/// A spare has this long to connect before the next is dialled too.
const CONNECT_LEAD: Duration = Duration::from_millis(250);
/// The first node gets its volumes back one shard at a time, as it may have to fetch their pages.
const RETURN_GAP: Duration = Duration::from_millis(200);

/// What all of a client's calls know of its nodes, which are named by their places in its list.
///
/// The first node serves all shards. While it is away the others share them, as one alone would have
/// twice its load, with none of the pages cached.
pub struct Retries {
    state: Mutex<State>,
    came_up: [Notify; Shard::COUNT],
}

struct State {
    shards: [ShardState; Shard::COUNT],
    nodes: Vec<NodeState>,
    has_had_answer: bool,
    /// Whether a node that has never answered is waited for, if nothing listens at its address.
    awaits_start: bool,
    /// Whether each of several nodes has failed since one last served a commit or a probe.
    have_all_failed: bool,
    is_returning: bool,
}

#[derive(Clone, Default)]
struct NodeState {
    /// Since the first node did.
    has_failed: bool,
    /// Whether it has been passed over, and has not answered since.
    is_late: bool,
    saved_at: Option<Instant>,
}

#[derive(Default)]
struct ShardState {
    is_away: bool,
    /// The last spare that failed it while saving other commits. It goes on with the next.
    left_spare: Option<usize>,
    saved_at: Option<Instant>,
    /// The first and the last of its latest failures.
    failures: Option<(Instant, Instant)>,
    /// While it is down, the last failure.
    outage: Option<ErrorKind>,
    is_probed: bool,
}

/// The tries of one call.
#[derive(Clone)]
pub struct Tries {
    /// Its time.
    pub deadline: Deadline,
    /// What it is about.
    pub volume: Option<VolumeName>,
    /// Whether it gives up in a lasting overload, which a backlog of its kind would prolong.
    pub is_transaction: bool,
    failures: usize,
    pub(crate) waits_for_work: u32,
    /// The nodes whose proxies cannot pass the call on.
    pub(crate) blocked: BTreeSet<usize>,
    /// Why a node last said that it cannot serve the call.
    pub(crate) cause: Option<String>,
    pub(crate) refused_token: crate::token::Refused,
}

/// A task that a failure calls for. Run it with [`Retries::probe`].
pub enum Probe {
    /// Gives the first node its shards back.
    Return,
    /// Takes a spare into use again, if it answers after all.
    Spare(usize),
    /// Ends the outage of this volume's shard.
    Outage(VolumeName),
}

impl Tries {
    /// For a call that goes on until its deadline.
    pub fn new(deadline: Deadline, volume: Option<&VolumeName>) -> Self {
        Self {
            deadline,
            volume: volume.cloned(),
            is_transaction: false,
            failures: 0,
            waits_for_work: 0,
            blocked: BTreeSet::new(),
            cause: None,
            refused_token: None,
        }
    }

    /// For a transaction, or its start.
    pub fn of_transaction(deadline: Deadline, volume: &VolumeName) -> Self {
        Self { is_transaction: true, ..Self::new(deadline, Some(volume)) }
    }
}

impl Retries {
    /// All volumes start with the first of so many nodes.
    pub fn new(nodes: usize) -> Self {
        let state = State {
            shards: std::array::from_fn(|_| ShardState::default()),
            nodes: vec![NodeState::default(); nodes],
            has_had_answer: false,
            awaits_start: false,
            have_all_failed: false,
            is_returning: false,
        };
        Self { state: state.into(), came_up: std::array::from_fn(|_| Notify::new()) }
    }

    /// The node to ask.
    pub fn node_for(&self, volume: Option<&VolumeName>) -> usize {
        self.state.lock().node_for(shard_of(volume))
    }

    /// The same, unless the volume's shard is down.
    pub fn node_if_up(&self, volume: &VolumeName) -> Option<usize> {
        let (state, shard) = (self.state.lock(), volume.shard().index());
        state.shards[shard].outage.is_none().then(|| state.node_for(shard))
    }

    /// The node to ask, unless that is a spare which is slow to `connect`, and others are left. A lost zone
    /// takes several of a client's nodes, and a sale has no time to wait for each to fail.
    pub async fn reachable_node<F: Future>(
        &self,
        tries: &Tries,
        connect: impl Fn(usize) -> F,
        start: impl Fn(Probe),
    ) -> usize {
        loop {
            let (node, has_choice) = {
                let state = self.state.lock();
                let node = state.node_for(shard_of(tries.volume.as_ref()));
                (node, node != 0 && state.nodes[1..].iter().filter(|it| it.is_likely()).count() > 1)
            };
            let lead = || Box::pin(timeout(CONNECT_LEAD, connect(node)));
            if !has_choice || tries.deadline.is_over() || lead().await.is_ok() {
                return node;
            }
            if !std::mem::replace(&mut self.state.lock().nodes[node].is_late, true) {
                start(Probe::Spare(node));
            }
        }
    }

    /// Notes that some node has answered.
    pub fn answered(&self) {
        self.state.lock().has_had_answer = true;
    }

    /// See [`Client::waiting_for_start`](crate::Client::waiting_for_start).
    pub fn await_start(&self) {
        self.state.lock().awaits_start = true;
    }

    /// Notes that a node has saved a commit.
    pub fn saved(&self, node: usize, volume: &VolumeName) {
        let (shard, now) = (volume.shard().index(), Some(Instant::now()));
        let state = &mut *self.state.lock();
        (state.nodes[node].saved_at, state.shards[shard].saved_at) = (now, now);
        self.end_outage(state, shard);
    }

    /// Notes that a try at a node has failed.
    pub fn failed(
        &self,
        node: usize,
        volume: Option<&VolumeName>,
        error: &ErrorKind,
    ) -> Vec<Probe> {
        let (state, mut probes) = (&mut *self.state.lock(), Vec::new());
        if !error.is_transient() {
            return probes;
        }
        if !matches!(error, ErrorKind::Overloaded(_)) {
            // Its last commit does not vouch for a node that has gone since.
            state.nodes[node].saved_at.take_if(|_| is_absent(error));
            let was_likely = state.nodes[node].is_likely();
            state.leave(node, shard_of(volume));
            // Only spares are left that have not even connected.
            if node != 0 && was_likely && !state.nodes[1..].iter().any(NodeState::is_likely) {
                probes.push(Probe::Spare(node));
            }
        }
        if state.is_away() && !std::mem::replace(&mut state.is_returning, true) {
            probes.push(Probe::Return);
        }
        if let Some(volume) = volume
            && let shard = &mut state.shards[volume.shard().index()]
            && shard.note_failure(error, state.have_all_failed)
            && !std::mem::replace(&mut shard.is_probed, true)
        {
            probes.push(Probe::Outage(volume.clone()));
        }
        probes
    }

    /// Waits until the try after a failed one is due, or gives the error if there is to be none.
    /// `jitter` is from 0 to 1.
    pub async fn pause(
        &self,
        tries: &mut Tries,
        error: ErrorKind,
        jitter: f64,
    ) -> Result<(), ErrorKind> {
        tries.failures += 1;
        let pause = self.state.lock().pause(tries, &error).filter(|_| !tries.deadline.is_over());
        let due = Instant::now() + pause.ok_or(error)?.mul_f64(0.5 + jitter / 2.0);
        sleep_until(due.min(tries.deadline.last_try_at())).await;
        self.wait_out_outage(tries).await
    }

    /// Waits while the call's shard is down. If its time runs out first, it gives the outage's cause.
    pub async fn wait_out_outage(&self, tries: &Tries) -> Result<(), ErrorKind> {
        let Some(shard) = tries.volume.as_ref().map(|it| it.shard().index()) else { return Ok(()) };
        let outage = || self.state.lock().shards[shard].outage.clone();
        if outage().is_none() {
            return Ok(());
        }
        // Boxed, so that the future of every sale does not carry room for it.
        let wait = Box::pin(async {
            let came_up = pin!(self.came_up[shard].notified());
            outage().is_none() || timeout_at(tries.deadline.last_try_at(), came_up).await.is_ok()
        });
        if wait.await { Ok(()) } else { outage().map_or(Ok(()), Err) }
    }

    /// Runs a probe to its end. `head` asks a node for a volume's fresh head, which needs the whole path
    /// to the bucket even if there is no such volume. It gives `None` once the client has gone.
    pub async fn probe<F>(&self, probe: Probe, head: impl Fn(usize, VolumeName) -> F) -> Option<()>
    where
        F: Future<Output = Option<Result<(), ErrorKind>>>,
    {
        let fails = async |node, volume| {
            Some(head(node, volume).await?.err().filter(ErrorKind::is_transient))
        };
        let any_volume = || "probe".parse().expect("it is a name");
        if let Probe::Spare(node) = probe {
            if fails(node, any_volume()).await?.is_none() {
                let node = &mut self.state.lock().nodes[node];
                (node.has_failed, node.is_late) = (false, false);
            }
            return Some(());
        }
        let Probe::Outage(volume) = probe else {
            let mut pause = PAUSE_MAX;
            while self.state.lock().goes_on_returning() {
                sleep(std::mem::replace(&mut pause, PAUSE_MAX)).await;
                if fails(0, any_volume()).await?.is_none() {
                    self.state.lock().return_shard();
                    pause = RETURN_GAP;
                }
            }
            return Some(());
        };
        let shard = volume.shard().index();
        while self.state.lock().shards[shard].goes_on_probing() {
            let pause = self.state.lock().shards[shard].probe_pause();
            let (node, next_at) = (self.node_for(Some(&volume)), Instant::now() + pause);
            if fails(node, volume.clone()).await?.is_some() {
                self.state.lock().leave(node, shard);
                sleep_until(next_at).await;
                continue;
            }
            // Nodes that failed together are back at about the same time. If every client stayed with
            // the quickest, that would have to fetch the pages of all.
            if node != 0
                && let Ok(failure) = timeout(PAUSE_MAX, fails(0, volume.clone())).await
                && failure?.is_none()
            {
                self.state.lock().return_all();
            }
            self.end_outage(&mut self.state.lock(), shard);
        }
        Some(())
    }

    fn end_outage(&self, state: &mut State, shard: usize) {
        state.have_all_failed = false;
        if state.shards[shard].outage.take().is_some() {
            state.shards[shard].failures = None;
            self.came_up[shard].notify_waiters();
        }
    }
}

/// A call about no volume goes where the first shard does.
fn shard_of(volume: Option<&VolumeName>) -> usize {
    volume.map_or(0, |volume| volume.shard().index())
}

/// Unlike a wrong name, certificate or protocol, this is how a node that restarts looks.
pub(crate) fn is_absent(error: &ErrorKind) -> bool {
    let causes = [
        "Connection refused",
        "No route to host",
        "Network is unreachable",
        crate::node::ERROR_PAGE,
    ];
    matches!(error, ErrorKind::Unavailable(why) if causes.iter().any(|cause| why.contains(cause)))
}

/// This is how one looks that is paused, or whose machine is off.
fn is_silent(error: &ErrorKind) -> bool {
    let causes = ["did not answer in time", "timed out", "deadline has elapsed"];
    matches!(error, ErrorKind::Unavailable(why) if causes.iter().any(|cause| why.contains(cause)))
}

fn is_within(time: Duration, at: Option<Instant>) -> bool {
    at.is_some_and(|at| at.elapsed() < time)
}

impl NodeState {
    fn is_likely(&self) -> bool {
        !self.has_failed && !self.is_late
    }
}

impl State {
    fn node_for(&self, shard: usize) -> usize {
        let spares = if self.shards[shard].is_away { self.nodes.len() - 1 } else { 0 };
        let first = self.shards[shard].left_spare.unwrap_or(shard);
        let order = (first..first + spares).map(|place| 1 + place % spares);
        let left = order.filter(|node| !self.nodes[*node].has_failed);
        left.min_by_key(|node| self.nodes[*node].is_late).unwrap_or(0)
    }

    fn is_away(&self) -> bool {
        self.shards.iter().any(|shard| shard.is_away)
    }

    /// The probe of an outage may send shards away too.
    fn goes_on_returning(&mut self) -> bool {
        self.is_returning = self.shards.iter().any(|shard| shard.is_away || shard.is_probed);
        self.is_returning
    }

    fn leave(&mut self, node: usize, shard: usize) {
        let is_working = is_within(WORKING_FOR, self.nodes[node].saved_at);
        match node {
            // One slow volume must not send all to nodes where they are cold: under load, those would
            // then be slow too.
            0 if is_working => self.shards[shard].is_away = true,
            _ if is_working => self.shards[shard].left_spare = Some(node),
            0 => self.shards.iter_mut().for_each(|shard| shard.is_away = true),
            _ => self.nodes[node].has_failed = self.is_away(),
        }
        if self.nodes[1..].iter().all(|node| node.has_failed) {
            self.have_all_failed = self.has_had_answer && self.nodes.len() > 1;
            self.return_all();
        }
    }

    /// If other nodes have failed too, the first gets all shards, as the rest are probably overloaded.
    fn return_shard(&mut self) {
        self.shards.iter_mut().filter(|it| it.is_away).take(1).for_each(|it| it.is_away = false);
        if !self.is_away() || self.nodes.iter().any(|node| node.has_failed) {
            self.return_all();
        }
    }

    fn return_all(&mut self) {
        self.shards.iter_mut().for_each(|shard| (shard.is_away, shard.left_spare) = (false, None));
        self.nodes.iter_mut().for_each(|node| (node.has_failed, node.is_late) = (false, false));
    }

    /// `None` if another try would not help.
    fn pause(&self, tries: &Tries, error: &ErrorKind) -> Option<Duration> {
        let shard = &self.shards[shard_of(tries.volume.as_ref())];
        let rounds = match error {
            ErrorKind::Overloaded(_) if tries.is_transaction && shard.is_overloaded() => {
                return None;
            }
            ErrorKind::Overloaded(_) => tries.failures,
            _ => tries.failures / self.nodes.len(),
        };
        match rounds {
            _ if !error.is_transient() => None,
            0 => Some(Duration::ZERO),
            // Nodes that have never answered are more likely mistyped than restarting.
            _ => (self.has_had_answer
                || (self.awaits_start && (is_absent(error) || is_silent(error))))
            .then(|| PAUSE_MAX.min(PAUSE_MIN * (1 << (rounds - 1).min(8)))),
        }
    }
}

impl ShardState {
    /// Says whether the shard is down.
    fn note_failure(&mut self, error: &ErrorKind, have_all_failed: bool) -> bool {
        let now = Instant::now();
        let earlier = self.failures.filter(|(_, last)| now - *last < LASTING);
        self.failures = Some((earlier.map_or(now, |(first, _)| first), now));
        if have_all_failed || (self.keeps_failing() && !is_within(LASTING, self.saved_at)) {
            self.outage.get_or_insert_with(|| match error {
                // Other calls are given this, and would take that commit's fate for their own.
                ErrorKind::OutcomeUnknown { .. } => ErrorKind::Unavailable(
                    "the nodes cannot tell whether commits reach the bucket".into(),
                ),
                _ => error.clone(),
            });
        }
        self.outage.is_some()
    }

    /// As long as the shard has been failing, so a short outage is not made much longer.
    fn probe_pause(&self) -> Duration {
        self.failures.map_or(PAUSE_MAX, |(first, _)| first.elapsed().clamp(PAUSE_MIN, PAUSE_MAX))
    }

    fn keeps_failing(&self) -> bool {
        self.failures.is_some_and(|(first, last)| last - first >= LASTING)
    }

    fn is_overloaded(&self) -> bool {
        self.keeps_failing() && self.outage.is_none()
    }

    fn goes_on_probing(&mut self) -> bool {
        self.is_probed = self.outage.is_some();
        self.is_probed
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn shares(state: &State) -> [usize; 5] {
        [0, 1, 2, 3, 4].map(|node| (0..Shard::COUNT).filter(|s| state.node_for(*s) == node).count())
    }

    fn shop() -> VolumeName {
        "shop".parse().unwrap()
    }

    /// A sale that is always refused. Gives its tries, its time, and the probes that it called for.
    async fn sell(retries: &Retries, others_sell: bool) -> (usize, Duration, Vec<Probe>) {
        let (began, error) = (Instant::now(), ErrorKind::Overloaded("full".into()));
        let (mut tries, mut probes) =
            (Tries::of_transaction(Deadline::after(30 * SECOND), &shop()), Vec::new());
        let mut outcome = retries.wait_out_outage(&tries).await;
        while outcome.is_ok() {
            retries.answered();
            if others_sell {
                retries.saved(0, &shop());
            }
            probes.extend(retries.failed(0, Some(&shop()), &error));
            outcome = retries.pause(&mut tries, error.clone(), 1.0).await;
        }
        assert_eq!(outcome, Err(error));
        (tries.failures, began.elapsed(), probes)
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_retried_and_a_lasting_overload_is_not() {
        let retries = Retries::new(1);
        let (tries, took, probes) = sell(&retries, true).await;
        assert!(tries == 8 && took < 3 * SECOND && probes.is_empty(), "{tries} in {took:?}");
        assert_eq!(sell(&retries, true).await.0, 1);
        sleep(LASTING).await;
        assert_eq!(sell(&retries, true).await.0, 8);
    }

    #[tokio::test(start_paused = true)]
    async fn in_an_outage_sales_send_nothing_until_a_probe_is_answered() {
        let retries = Retries::new(1);
        let (tries, took, mut probes) = sell(&retries, false).await;
        assert_eq!((tries, took, probes.len()), (8, 29 * SECOND, 1));
        assert_eq!(sell(&retries, false).await.0, 0);
        let back_at = Instant::now() + 5 * SECOND;
        let head = async |_, _| {
            Some(if Instant::now() < back_at {
                Err(ErrorKind::Unavailable("".into()))
            } else {
                Ok(())
            })
        };
        let waiting = Tries::of_transaction(Deadline::after(30 * SECOND), &shop());
        let woken = retries.wait_out_outage(&waiting).map(|outcome| (outcome, Instant::now()));
        assert_eq!(tokio::join!(retries.probe(probes.remove(0), head), woken).1, (Ok(()), back_at));
    }

    #[tokio::test(start_paused = true)]
    async fn after_all_nodes_have_restarted_sales_go_to_the_first_unless_that_stays_away() {
        for (first_is_up_after, expected) in [(SECOND, 0), (60 * SECOND, 2)] {
            let (retries, began) = (Retries::new(3), Instant::now());
            let error = ErrorKind::Unavailable("refused".into());
            retries.answered();
            retries.saved(0, &shop());
            let head = async |node: usize, _| {
                if began.elapsed() < [first_is_up_after, 60 * SECOND, SECOND / 10][node] {
                    return Some(Err(error.clone()));
                }
                // The lane has its sequencer.
                sleep_until(began + 3 * SECOND).await;
                Some(Ok(()))
            };
            let fail = |_| retries.failed(retries.node_for(Some(&shop())), Some(&shop()), &error);
            let mut probes = Vec::from_iter((0..3).flat_map(fail));
            let waiting = Tries::of_transaction(Deadline::after(30 * SECOND), &shop());
            tokio::select! {
                outcome = retries.wait_out_outage(&waiting) => outcome.unwrap(),
                () = retries.probe(probes.pop().unwrap(), head).then(|_| std::future::pending()) => {}
            }
            assert_eq!((retries.node_for(Some(&shop())), began.elapsed()), (expected, 3 * SECOND));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_is_never_told_of_another_commits_doubt() {
        let retries = Retries::new(1);
        let unknown = ErrorKind::OutcomeUnknown { id: "another".parse().unwrap() };
        for _ in 0..3 {
            retries.failed(0, Some(&shop()), &unknown);
            sleep(SECOND).await;
        }
        let start = Tries::of_transaction(Deadline::after(SECOND), &shop());
        let outcome = retries.wait_out_outage(&start).await;
        assert!(matches!(outcome, Err(ErrorKind::Unavailable(_))), "{outcome:?}");
    }

    #[test]
    fn the_others_share_the_first_nodes_volumes_until_it_returns() {
        let mut state = Retries::new(5).state.into_inner();
        state.leave(3, 0);
        assert_eq!(shares(&state), [64, 0, 0, 0, 0]);
        state.leave(0, 0);
        assert_eq!(shares(&state), [0, 16, 16, 16, 16]);
        (0..32).for_each(|_| state.return_shard());
        assert_eq!(shares(&state), [32, 8, 8, 8, 8]);
        state.leave(2, 0);
        assert_eq!(shares(&state), [32, 8, 0, 16, 8]);
        state.return_shard();
        assert_eq!(shares(&state), [64, 0, 0, 0, 0]);
        state.leave(0, 0);
        assert_eq!(shares(&state), [0, 16, 16, 16, 16]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_saves_other_commits_loses_only_the_shard_that_failed() {
        let retries = Retries::new(5);
        retries.saved(0, &shop());
        let mut state = retries.state.into_inner();
        state.leave(0, 6);
        assert_eq!((shares(&state), state.node_for(6)), ([63, 0, 0, 1, 0], 3));
        state.return_shard();
        assert!(!state.is_away());
    }

    #[tokio::test(start_paused = true)]
    async fn a_spare_that_has_just_stopped_is_left_at_once() {
        let (retries, gone) =
            (Retries::new(2), ErrorKind::Unavailable("Connection refused".into()));
        retries.failed(0, Some(&shop()), &gone);
        retries.saved(1, &shop());
        retries.failed(1, Some(&shop()), &gone);
        assert_eq!(retries.node_for(Some(&shop())), 0);
    }

    #[test]
    fn a_volume_tries_every_node_in_each_round() {
        for nodes in 1..5 {
            let mut state = Retries::new(nodes).state.into_inner();
            for _round in 0..2 {
                let fail = |_| {
                    let node = state.node_for(5);
                    state.leave(node, 5);
                    node
                };
                let mut tried: Vec<_> = (0..nodes).map(fail).collect();
                tried.sort_unstable();
                assert_eq!(tried, Vec::from_iter(0..nodes));
            }
        }
    }
}
