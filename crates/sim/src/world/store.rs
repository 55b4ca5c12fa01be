//! The object store. Each request meets its own fate, whatever becomes of its sender.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, MemoryBucket, Object, Pace, Version,
};
use fencepost_core::Timestamp;
use futures::{FutureExt, future::pending};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use tokio_util::sync::CancellationToken;

use super::{Cost, Interfaces, Process, Servers};
use super::{dice, disk::flip_a_bit, ms, scheduler::detach, trace};

/// The headers of a signed request.
const HEADERS_BYTES: usize = 600;
/// One key of a listing.
const LISTED_BYTES: usize = 250;

/// The kinds of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are S3's")]
pub enum Kind {
    Get,
    Put,
    List,
    Delete,
}

/// A request, as a fault sees it.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// Who sent it.
    pub node: usize,
    /// The number of the log bucket that it goes to, unless it goes to the main bucket.
    pub log: Option<usize>,
    /// What it does.
    pub kind: Kind,
    /// Its key, its folder, or its keys with spaces between them.
    pub key: &'a str,
    /// What a put writes.
    pub body: &'a [u8],
}

/// What goes wrong with a request.
#[derive(Clone, Debug)]
pub enum Fate {
    /// An error at once, as from a closed port or a proxy: nothing happens.
    Refused,
    /// The store's own 503, which asks for fewer requests: nothing happens.
    Throttled,
    /// A 409 for a put, which stores nothing. An error for any other request.
    Contended,
    /// It never arrives, and its sender waits.
    Lost,
    /// It takes effect, and its sender gets an error.
    ReplyFails,
    /// It takes effect, and its sender waits.
    ReplyLost,
    /// It arrives this much later.
    Late(Duration),
    /// Its answer comes this much later.
    ReplyLate(Duration),
    /// Its sender gets an error, and it takes effect this much later.
    Ghost(Duration),
    /// It succeeds, and takes effect again this much later.
    Repeated(Duration),
    /// It arrives once the token is cancelled.
    Held(CancellationToken),
}

/// How the store treats requests that no rule catches.
#[derive(Clone)]
pub struct Weather {
    /// The range of a sound request's round trip.
    pub latency_ms: Range<u64>,
    /// The share of requests that meet one of `mishaps`.
    pub mishap_rate: f64,
    /// Each draws a fate.
    pub mishaps: Vec<fn() -> Fate>,
}

/// Leaves out the mishaps, whose addresses would make two traces of one seed differ.
impl std::fmt::Debug for Weather {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} ms, with mishaps at a rate of {}", self.latency_ms, self.mishap_rate)
    }
}

impl Default for Weather {
    fn default() -> Self {
        Self { latency_ms: 20..80, mishap_rate: 0.0, mishaps: Vec::new() }
    }
}

impl Weather {
    /// Every kind of mishap.
    pub const MISHAPS: [fn() -> Fate; 10] = [
        || Fate::Refused,
        || Fate::Throttled,
        || Fate::Contended,
        || Fate::Lost,
        || Fate::ReplyFails,
        || Fate::ReplyLost,
        || Fate::Late(dice::time(100..20_000)),
        || Fate::ReplyLate(dice::time(100..10_000)),
        || Fate::Ghost(dice::time(10..60_000)),
        || Fate::Repeated(dice::time(10..60_000)),
    ];
}

type Rule = Box<dyn FnMut(Request<'_>) -> Option<Fate> + Send>;

#[derive(Default)]
struct State {
    weather: Weather,
    lacks_a_lock: bool,
    ignores_conditions: bool,
    servers: Option<Servers>,
    /// When its clock has jumped ahead, and by how much.
    jump: Option<(Timestamp, Duration)>,
}

/// The store that all nodes share.
#[derive(Clone, Default)]
pub struct SimStore {
    objects: Arc<MemoryBucket>,
    state: Arc<Mutex<State>>,
    /// The main bucket shares them with its log buckets.
    rules: Arc<Mutex<Vec<(CancellationToken, Rule)>>>,
    interfaces: Interfaces,
    log: Option<usize>,
}

impl SimStore {
    /// An empty store, to which requests go out through their nodes' interfaces.
    pub fn behind(interfaces: Interfaces) -> Self {
        Self { interfaces, ..Self::default() }
    }

    /// An empty log bucket with this number. It has its own weather, and the rules of this store.
    pub fn log_bucket(&self, number: usize) -> Self {
        Self {
            rules: self.rules.clone(),
            log: Some(number),
            ..Self::behind(self.interfaces.clone())
        }
    }

    /// Removes every object at once.
    pub fn wipe(&self) {
        at_once(self.objects.delete(&self.keys("")));
    }

    /// The store as one process reaches it.
    pub fn bucket(&self, process: &Process) -> Arc<dyn Bucket> {
        Arc::new(Reach { store: self.clone(), process: process.clone() })
    }

    /// Puts the store on machines of a limited capacity. Until then it has no limit.
    pub fn run_on(&self, servers: Servers) {
        self.state.lock().servers = Some(servers);
    }

    /// Changes the weather.
    pub fn set_weather(&self, weather: Weather) {
        self.state.lock().weather = weather;
    }

    /// Shows `rule` each request until the token is cancelled. The oldest rule with a fate decides.
    pub fn intercept(
        &self,
        rule: impl FnMut(Request<'_>) -> Option<Fate> + Send + 'static,
    ) -> CancellationToken {
        let lifted = CancellationToken::new();
        self.rules.lock().push((lifted.clone(), Box::new(rule)));
        lifted
    }

    /// Makes the store check a put's condition some time before it writes, with no lock.
    pub fn lose_atomicity(&self) {
        self.state.lock().lacks_a_lock = true;
    }

    /// Dates all objects that are written from now on so much too late.
    pub fn jump_clock(&self, by: Duration) {
        self.state.lock().jump = Some((Process::true_time(), by));
    }

    /// Makes the store take every put.
    pub fn ignore_conditions(&self) {
        self.state.lock().ignores_conditions = true;
    }

    /// The keys under a folder, in order.
    pub fn keys(&self, folder: &str) -> Vec<String> {
        at_once(self.objects.list(folder)).into_iter().map(|listed| listed.key).collect()
    }

    /// An object's bytes.
    pub fn read(&self, key: &str) -> Option<Bytes> {
        at_once(self.objects.get(key, None)).map(|object| object.bytes)
    }

    /// Replaces or removes an object behind the nodes' backs.
    pub fn tamper(&self, key: &str, bytes: Option<Bytes>) -> Option<Version> {
        at_once(self.objects.delete(&[key.into()]));
        bytes.map(|bytes| at_once(self.objects.put(key, bytes, Condition::Absent)))
    }

    /// Flips one bit of an object.
    pub fn rot(&self, key: &str) {
        self.tamper(key, self.read(key).map(|bytes| flip_a_bit(&bytes)));
    }

    fn fate(&self, request: Request<'_>) -> (Duration, Option<Fate>) {
        let (State { weather, .. }, mut rules) = (&*self.state.lock(), self.rules.lock());
        rules.retain(|(lifted, _)| !lifted.is_cancelled());
        let ruled = rules.iter_mut().find_map(|(_, rule)| rule(request));
        let drawn = || dice::chance(weather.mishap_rate).then(|| dice::pick(&weather.mishaps)());
        (ms(dice::within(weather.latency_ms.clone())), ruled.or_else(drawn))
    }
}

fn at_once<T>(request: impl Future<Output = Result<T, BucketError>>) -> T {
    request.now_or_never().and_then(Result::ok).expect("a bucket in memory never waits or fails")
}

struct Reach {
    store: SimStore,
    process: Process,
}

impl Reach {
    /// `effect` does the request's work, and says in a word how that went.
    async fn send<T: Send + 'static>(
        &self,
        (kind, key, body): (Kind, &str, &[u8]),
        pace: Pace,
        effect: impl Fn(&SimStore) -> (Result<T, BucketError>, &'static str) + 'static,
        answer_bytes: fn(&T) -> usize,
    ) -> Result<T, BucketError> {
        if !self.process.is_alive() {
            return pending().await;
        }
        let (node, log) = (self.process.node, self.store.log);
        let (round_trip, fate) = self.store.fate(Request { node, log, kind, key, body });
        trace::count(if kind == Kind::Get { "store: read" } else { "store: write" });
        let folder =
            if key.starts_with("shards/") { "store: segment byte" } else { "store: log byte" };
        trace::add(folder, body.len() as u64);
        let place = log.map_or(String::new(), |log| format!("log-{log}:"));
        trace::tell(format_args!("sends {kind:?} {place}{key} {}B {fate:?}", body.len()));
        self.process.processor.spend(Cost::request(body.len()));
        let arrives = !matches!(fate, Some(Fate::Lost));
        let servers = self.store.state.lock().servers.clone().filter(|_| arrives);
        let exchange = servers.map(|servers| servers.exchange(node, kind, key));
        let (store, key) = (self.store.clone(), key.to_owned());
        let land = move || {
            let (result, word) = effect(&store);
            trace::tell(format_args!("store: n{node}'s {kind:?} {place}{key}: {word}"));
            result
        };
        let (reply, answer) = oneshot::channel();
        let bytes = HEADERS_BYTES + body.len();
        let sent = match &exchange {
            Some(exchange) => exchange.request(bytes, pace).left_future(),
            None => self
                .store
                .interfaces
                .sender(Some(node), None)
                .deliver_paced(bytes, pace)
                .right_future(),
        };
        detach(sent.then(move |()| travel(kind, round_trip, fate, land, reply)));
        let Ok(result) = answer.await else { return pending().await };
        let bytes = result.as_ref().map_or(0, answer_bytes);
        if let Some(exchange) = exchange {
            exchange.answer(HEADERS_BYTES + bytes).await;
        }
        self.process.processor.spend(Cost::message(bytes));
        result
    }
}

async fn travel<T>(
    kind: Kind,
    round_trip: Duration,
    fate: Option<Fate>,
    land: impl Fn() -> Result<T, BucketError>,
    reply: oneshot::Sender<Result<T, BucketError>>,
) {
    let failed = || Err(BucketError::Failed("the simulated store failed".into()));
    let there = ms(dice::within(0..round_trip.as_millis() as u64 + 1));
    sleep(there).await;
    match &fate {
        Some(Fate::Late(delay)) => sleep(*delay).await,
        Some(Fate::Held(release)) => release.cancelled().await,
        _ => {}
    }
    let result = match fate {
        Some(Fate::Contended) if kind == Kind::Put => Err(BucketError::Contended),
        Some(Fate::Refused | Fate::Contended | Fate::Ghost(_)) => failed(),
        Some(Fate::Throttled) => Err(BucketError::Throttled("503 SlowDown".into())),
        Some(Fate::Lost) => return,
        Some(Fate::ReplyLost) => return drop(land()),
        Some(Fate::ReplyFails) => land().map_or_else(|_| failed(), |_| failed()),
        _ => land(),
    };
    let extra = if let Some(Fate::ReplyLate(delay)) = fate { delay } else { Duration::ZERO };
    sleep(round_trip - there + extra).await;
    drop(reply.send(result));
    if let Some(Fate::Ghost(delay) | Fate::Repeated(delay)) = fate {
        sleep(delay).await;
        drop(land());
    }
}

#[async_trait]
impl Bucket for Reach {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        let owned = key.to_owned();
        let get = move |store: &SimStore| {
            let mut found = at_once(store.objects.get(&owned, range.clone()));
            if let Some(Object { modified, .. }) = &mut found {
                modified.0 += super::process::CALENDAR_START_US;
                let jump = store.state.lock().jump.filter(|(at, _)| at <= modified);
                modified.0 += jump.map_or(0, |(_, by)| by.as_micros() as u64);
            }
            trace::add("store: bytes read", found.as_ref().map_or(0, |o| o.bytes.len() as u64));
            let word = if found.is_some() { "found" } else { "missing" };
            (Ok(found), word)
        };
        let bytes = |found: &Option<Object>| found.as_ref().map_or(0, |object| object.bytes.len());
        self.send((Kind::Get, key, &[]), Pace::default(), get, bytes).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError> {
        let checked_early = self.store.state.lock().lacks_a_lock
            && (condition == Condition::Absent) == self.store.read(key).is_none();
        let checked_early = checked_early || self.store.state.lock().ignores_conditions;
        let (owned, body) = (key.to_owned(), bytes.clone());
        let put = move |store: &SimStore| {
            if checked_early {
                store.tamper(&owned, None);
            }
            let condition = if checked_early { Condition::Absent } else { condition.clone() };
            let result = store.objects.put(&owned, body.clone(), condition).now_or_never();
            let result = result.expect("a bucket in memory never waits");
            let word = if result.is_ok() { "stored" } else { "412" };
            (result, word)
        };
        self.send((Kind::Put, key, &bytes), pace, put, |_| 0).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        let owned = folder.to_owned();
        let list = move |store: &SimStore| {
            let mut listed = at_once(store.objects.list(&owned));
            dice::shuffle(&mut listed);
            (Ok(listed), "listed")
        };
        self.send((Kind::List, folder, &[]), Pace::default(), list, |listed| {
            listed.len() * LISTED_BYTES
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let owned = keys.to_vec();
        let delete = move |store: &SimStore| {
            at_once(store.objects.delete(&owned));
            (Ok(()), "deleted")
        };
        self.send((Kind::Delete, &keys.join(" "), &[]), Pace::default(), delete, |()| 0).await
    }
}
