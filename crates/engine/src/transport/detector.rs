//! The failure detector: how long each peer may stay silent before this node suspects it.
//!
//! A peer that has lately been slow to answer is more likely full than dead, so it gets longer. All
//! links and calls to one peer share what is known of it. While this node is late itself, all peers
//! get longer.
//!
//! The same rule judges two more parties. A lane that has changed hands was as good as slow, so its
//! next sequencer gets longer. And [the store](super::reach) is a peer too: a node that has lost it
//! says so when it is pinged, and one that has it passes that node over like a silent one.

use std::{collections::BTreeMap, mem, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::{Host, Store};
use fencepost_core::Lane;
use fencepost_log::Epoch;
use fencepost_service::Network;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Call, decode, encode, reach::Reach};

/// A peer may be silent for this many times its longest recent delay, within these bounds.
const PATIENCE_DELAYS: u32 = 4;
pub const PATIENCE_MIN: Duration = Duration::from_millis(400);
pub const PATIENCE_MAX: Duration = Duration::from_secs(4);
/// A late node wakes several times for one call, so its lateness counts as a delay this many times as long.
const DELAY_LATENESSES: u32 = 3;
/// A delay counts half as much after this time.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(4);
/// A peer that is silent, or has lost the store, is tried again after this time.
const SILENCE_FORGOTTEN: Duration = Duration::from_secs(5);
/// A peer that owes the answer to a call is looked at this often, and pinged.
const CALL_LOOK_GAP: Duration = Duration::from_millis(200);
/// A ping that takes longer was lost, and its time says nothing about the peer.
pub(super) const PING_PATIENCE: Duration = Duration::from_secs(1);
/// Of fewer peers than this, most may be slow by chance.
const MOST_OF_AT_LEAST: usize = 4;
/// Every link looks at the clock more often than this. A longer step was a pause of this node.
const CLOCK_STEP_MAX: Duration = Duration::from_millis(250);

/// The longest of some recent delays, and when that was.
#[derive(Clone, Copy, Default)]
struct Delay(Duration, Duration);

impl Delay {
    fn at(self, now: Duration) -> Duration {
        self.0.mul_f64(0.5f64.powf(now.saturating_sub(self.1).div_duration_f64(DELAY_HALF_LIFE)))
    }

    fn note(&mut self, delay: Duration, now: Duration) {
        *self = Self(delay.max(self.at(now)).min(PATIENCE_MAX / PATIENCE_DELAYS), now);
    }
}

/// This node's own part in what it sees, which it must not blame on others.
struct Own {
    /// When the clock was last read, and for how long the node had been running by then.
    clock: Mutex<(Instant, Duration)>,
    /// What its own lateness adds to every answer.
    delay: Mutex<Delay>,
}

impl Own {
    fn new() -> Arc<Self> {
        let clock = Mutex::new((Instant::now(), Duration::ZERO));
        Arc::new(Self { clock, delay: Mutex::default() })
    }

    /// The time for which this node has been running. It stands still in a pause.
    fn now(&self) -> Duration {
        let (now, (read_at, awake)) = (Instant::now(), &mut *self.clock.lock());
        *awake += now.saturating_duration_since(*read_at).min(CLOCK_STEP_MAX);
        *read_at = now.max(*read_at);
        *awake
    }
}

/// What this node knows of one peer's answers.
pub struct Health {
    own: Arc<Own>,
    patience_min: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When it was first asked, of the times since it was last heard.
    owes_since: Option<Duration>,
    /// Whether this silence has outlasted a call's grace.
    has_had_grace: bool,
    delay: Delay,
    is_pinged: bool,
    /// When it last said that it had lost the store, while this node had it.
    storeless_at: Option<Duration>,
}

impl State {
    fn silence(&self, now: Duration) -> Option<Duration> {
        let silence = self.owes_since.map(|since| now.saturating_sub(since));
        silence.filter(|silence| *silence < SILENCE_FORGOTTEN)
    }

    fn is_storeless(&self, now: Duration) -> bool {
        self.storeless_at.is_some_and(|at| now < at + SILENCE_FORGOTTEN)
    }
}

impl Health {
    fn of(own: Arc<Own>, patience_min: Duration) -> Arc<Self> {
        Arc::new(Self { own, patience_min, state: Mutex::default() })
    }

    /// The time for which this node has been running.
    pub fn now(&self) -> Duration {
        self.own.now()
    }

    pub fn asked(&self) {
        let (now, mut state) = (self.now(), self.state.lock());
        let silence = state.silence(now);
        state.has_had_grace &= silence.is_some();
        state.owes_since = Some(now - silence.unwrap_or_default());
    }

    pub fn heard(&self) {
        self.state.lock().owes_since = None;
    }

    /// Notes how long an answer took that needed no work.
    pub fn took(&self, delay: Duration) {
        self.state.lock().delay.note(delay, self.now());
    }

    /// For how long it may be silent.
    pub fn patience(&self) -> Duration {
        let (now, its, own) = (self.now(), self.state.lock().delay, *self.own.delay.lock());
        (its.at(now).max(own.at(now)) * PATIENCE_DELAYS).max(self.patience_min)
    }

    /// How much more that is than a quick peer gets.
    pub fn slack(&self) -> Duration {
        self.patience() - self.patience_min
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent_past(Duration::ZERO)
    }

    /// The same with `grace` on top of its patience, as far as a silence is remembered for so long.
    fn is_silent_past(&self, grace: Duration) -> bool {
        let limit = (self.patience() + grace).min(SILENCE_FORGOTTEN - 2 * CALL_LOOK_GAP);
        self.state.lock().silence(self.now()).is_some_and(|silence| silence >= limit)
    }

    fn is_unfit(&self) -> bool {
        self.is_silent() || self.state.lock().is_storeless(self.now())
    }

    /// Whether it has lately needed twice a quick peer's patience.
    pub fn was_slow(&self) -> bool {
        self.slack() >= self.patience_min
    }

    /// The same, or it is overdue even now.
    fn is_slow(&self) -> bool {
        let silence = self.state.lock().silence(self.now()).unwrap_or_default();
        self.was_slow() || silence * PATIENCE_DELAYS >= self.patience()
    }
}

pub struct Detector {
    network: Arc<dyn Network>,
    host: Arc<dyn Host>,
    own: Arc<Own>,
    reach: Arc<Reach>,
    peers: Mutex<BTreeMap<String, Arc<Health>>>,
    /// The last epoch of each lane, and the delay that its takeovers count as.
    lanes: Mutex<BTreeMap<Lane, (Epoch, Delay)>>,
}

impl Detector {
    pub fn new(network: Arc<dyn Network>, store: Store) -> Self {
        let (host, own, (peers, lanes)) = (store.host().clone(), Own::new(), Default::default());
        let reach = Reach::new(store, Health::of(own.clone(), PING_PATIENCE));
        Self { network, host, own, reach, peers, lanes }
    }

    pub fn health(&self, address: &str) -> Arc<Health> {
        let mut peers = self.peers.lock();
        if let Some(health) = peers.get(address) {
            return health.clone();
        }
        let now = self.own.now();
        peers.retain(|_, health| {
            let state = health.state.lock();
            let was_slow = state.delay.at(now) * PATIENCE_DELAYS > PATIENCE_MIN;
            let has_failed = state.silence(now).is_some() || state.is_storeless(now);
            has_failed || was_slow || Arc::strong_count(health) > 1
        });
        peers.entry(address.into()).or_insert(self.of_detour(PATIENCE_MIN)).clone()
    }

    /// The health of a way through a third party, whose delays say nothing about the peer.
    pub fn of_detour(&self, patience_min: Duration) -> Arc<Health> {
        Health::of(self.own.clone(), patience_min)
    }

    /// Whether a peer should be given no work: it is silent, or has lost the store.
    pub fn is_unfit(&self, address: &str) -> bool {
        self.peers.lock().get(address).is_some_and(|health| health.is_unfit())
    }

    /// Whether the store has not answered this node for long. Asking has it tried.
    pub fn has_lost_store(&self) -> bool {
        self.reach.is_lost()
    }

    /// Answers [`Call::Ping`].
    pub fn pong(&self) -> Bytes {
        encode(&!self.reach.is_lost())
    }

    /// Whether a peer answers a ping, and has the store.
    pub async fn has_recovered(&self, address: &str) -> bool {
        let has_store = self.ask(address, &Call::Ping).await.and_then(|pong| decode(&pong));
        has_store.unwrap_or(false)
    }

    /// Notes how late this node's timers keep firing.
    pub fn note_lateness(&self, lateness: Duration) {
        self.own.delay.lock().note(lateness * DELAY_LATENESSES, self.own.now());
    }

    /// How much longer than usual any exchange may take, because this node is late.
    pub fn own_slack(&self) -> Duration {
        self.of_detour(PATIENCE_MIN).slack()
    }

    /// Notes the epoch that a search has found. The silence before a new one counts as a delay of its
    /// lane, up to the patience that the last sequencer had.
    pub fn note_epoch(&self, lane: Lane, epoch: Epoch, silence: Duration) {
        let took = silence.min(PATIENCE_MIN + self.slack_of(lane));
        let mut lanes = self.lanes.lock();
        let (last, delay) = lanes.entry(lane).or_insert((epoch, Delay::default()));
        if last.number < epoch.number {
            *last = epoch;
            // A peer's bound on its delay would have faded by the time of the next takeover.
            *delay = Delay(took.max(delay.at(self.own.now())), self.own.now());
        }
    }

    /// How much longer a lane's sequencer should be borne with, as the last takeovers did not help.
    pub fn slack_of(&self, lane: Lane) -> Duration {
        let delay = self.lanes.lock().get(&lane).map(|(_, delay)| delay.at(self.own.now()));
        (delay.unwrap_or_default() * PATIENCE_DELAYS).clamp(PATIENCE_MIN, PATIENCE_MAX)
            - PATIENCE_MIN
    }

    /// Peers that have failed count as slow too.
    pub fn most_are_slow(&self) -> bool {
        let peers = self.peers.lock();
        let in_use: Vec<_> = peers.values().filter(|peer| Arc::strong_count(peer) > 1).collect();
        let slow = in_use.iter().filter(|peer| peer.is_slow()).count();
        in_use.len() >= MOST_OF_AT_LEAST && slow * 2 > in_use.len()
    }

    /// Makes a call, and gives it up if the peer is unfit.
    pub async fn ask(&self, address: &str, call: &Call) -> Option<Bytes> {
        let (health, answer) = (self.health(address), self.network.call(address, encode(call)));
        health.asked();
        match select(answer, pin!(self.give_up(address))).await {
            Either::Left((answer, _)) => answer.ok().inspect(|_| health.heard()),
            Either::Right(_) => None,
        }
    }

    /// Ends when a peer that owes an answer is silent.
    pub async fn suspect(&self, address: &str) {
        self.watch(address, Health::is_silent).await;
    }

    /// Ends when it has been for `grace`. Once one call has watched it for so long, later ones need not.
    /// A silence that nobody has watched proves little, as it may be that of a node that has restarted.
    pub async fn suspect_after(&self, address: &str, grace: Duration) {
        let (health, began) = (self.health(address), self.own.now());
        let is_watched =
            |health: &Health| health.state.lock().has_had_grace || health.now() - began >= grace;
        self.watch(address, |health| health.is_silent_past(grace) && is_watched(health)).await;
        health.state.lock().has_had_grace = true;
    }

    /// Ends when such a peer is unfit, for work that another can do in its place.
    pub async fn give_up(&self, address: &str) {
        self.watch(address, Health::is_unfit).await;
    }

    /// The answer may need long work, so the peer is pinged to tell.
    async fn watch(&self, address: &str, has_failed: impl Fn(&Health) -> bool) {
        let health = self.health(address);
        loop {
            health.asked();
            sleep(CALL_LOOK_GAP).await;
            if has_failed(&health) {
                return;
            }
            self.ping(address, &health);
        }
    }

    /// Pings a peer, unless a ping is out. It outlasts the call, as a late answer teaches patience.
    fn ping(&self, address: &str, health: &Arc<Health>) {
        if mem::replace(&mut health.state.lock().is_pinged, true) {
            return;
        }
        let (network, address, health) = (self.network.clone(), address.to_owned(), health.clone());
        let reach = self.reach.clone();
        self.host.detach(async move {
            let (sent_at, ping) = (health.now(), network.call(&address, encode(&Call::Ping)));
            if let Ok(Ok(pong)) = timeout(PING_PATIENCE, ping).await {
                health.took(health.now() - sent_at);
                health.heard();
                let is_storeless = decode(&pong) == Some(false) && reach.is_sound();
                health.state.lock().storeless_at = is_storeless.then(|| health.now());
            }
            health.state.lock().is_pinged = false;
        });
    }
}

#[cfg(test)]
impl Health {
    pub fn new() -> Arc<Self> {
        Self::of(Own::new(), PATIENCE_MIN)
    }

    /// Lets time pass in which this node runs.
    pub fn pass(&self, ms: u64) {
        self.own.clock.lock().1 += Duration::from_millis(ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_was_slow_may_be_silent_for_longer_until_that_is_forgotten() {
        let patience_ms = |delay_ms, later_ms| {
            let health = Health::new();
            health.took(Duration::from_millis(delay_ms));
            health.pass(later_ms);
            health.took(Duration::ZERO);
            health.patience().as_millis()
        };
        assert_eq!([0, 40, 250, 60_000].map(|ms| patience_ms(ms, 0)), [400, 400, 1000, 4000]);
        assert_eq!([4000, 8000, 16_000].map(|ms| patience_ms(60_000, ms)), [2000, 1000, 400]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_this_node_is_not_held_against_a_peer() {
        let health = Health::new();
        health.asked();
        tokio::time::advance(Duration::from_secs(3)).await;
        assert!(!health.is_silent());
        health.pass(200);
        assert!(health.is_silent());
        health.heard();
        assert!(!health.is_silent());
    }
}
