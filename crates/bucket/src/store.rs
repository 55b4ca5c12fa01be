//! The one policy for talking to a bucket: repeat what fails or is late, and give up in time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeSet, ops::Range, pin::pin, time::Duration};

use bytes::Bytes;
use fencepost_core::{Error, Result, Timestamp};
use futures::future::{FusedFuture, OptionFuture};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connections::{Connections, Permit, Urgency};
use crate::elsewhere::{Elsewhere, Health};
use crate::schedule::{BACKOFF_MAX, PATIENCE, Schedule, overdue_after};
use crate::thin_link::ThinLink;
use crate::{Bucket, BucketError, Condition, Host, Listed, Object, Pace, TransferId, Version};
use crate::{backlog::Backlog, clock::Ceiling, envelope::Stored, lateness::Lateness};
use crate::{repeats::RepeatBudget, stragglers::Stragglers};

/// S3's limit for one bulk delete.
const DELETE_KEYS_MAX: usize = 1000;
/// After a delete has failed, the keys that wait are tried again this often.
const DELETE_RETRY_GAP: Duration = Duration::from_secs(30);
/// A listing has many pages, so it gets the time of a request of this size.
const LISTING_BYTES: usize = 1 << 30;

/// For how long the word holds that the link is full.
const FULL_FOR: Duration = Duration::from_millis(250);
/// A put up to this size is sent again even then, as it may be waiting to retransmit.
const SMALL_PUT_BYTES: usize = 40 << 10;
/// A copy of a larger read pays for its bytes, or the copies would fill a slow link.
const SMALL_GET_BYTES: usize = 256 << 10;

/// Who holds a key after a conditional put.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Race {
    /// Our bytes are there.
    Won(Version),
    /// Other bytes are there. Ours may have been there before them, if an answer was lost.
    Lost(Object),
}

/// Requests sent since the start.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RequestCounts {
    /// Gets.
    pub reads: u64,
    /// Puts, listings and bulk deletes.
    pub writes: u64,
    /// Those of either kind that repeated a late or failed request.
    pub repeats: u64,
    /// The repeats that followed a "slow down".
    pub repeats_throttled: u64,
    /// The repeats that followed another failure. The remaining ones were for lateness.
    pub repeats_failed: u64,
    /// Those of either kind that the store answered with "slow down".
    pub throttled: u64,
    /// The puts among the writes.
    pub puts: u64,
    /// Those of the puts that were decided, for or against.
    pub puts_answered: u64,
    /// Bulk deletes that failed for all their repeats.
    pub deletes_failed: u64,
}

/// The kinds of request, each with its own usual time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// A read of an object, or of a part.
    Get,
    /// A conditional put.
    Put,
    /// A listing or a bulk delete.
    Other,
}

#[derive(Clone, Copy)]
struct Call {
    kind: RequestKind,
    urgency: Urgency,
    size_bytes: usize,
    /// What each copy may put on a slow link, even if it is abandoned.
    body_bytes: usize,
    pace: Pace,
    transfer: Option<TransferId>,
}

impl Call {
    /// The same call, which is waited for while the bytes of `key` from `start` on keep moving.
    fn moving(self, key: &str, start: u64) -> Self {
        Self { transfer: Some(TransferId::of(key, start)), ..self }
    }

    /// Whether a copy would cost a full link more than it might gain.
    fn is_bulky(self) -> bool {
        self.body_bytes > SMALL_PUT_BYTES || self.pace != Pace::default()
    }

    /// The part of the time that it `took` which is not due to its pace.
    fn unpaced(self, took: Duration) -> Duration {
        took.saturating_sub(self.pace.delay(self.size_bytes))
    }
}

/// Why a request is sent again.
#[derive(Clone, Copy)]
enum Repeat {
    Late,
    Failed,
    Throttled,
}

#[derive(Default)]
struct KindStats {
    sent: AtomicU64,
    answered: AtomicU64,
    lateness: Mutex<Lateness>,
}

type Observer = Box<dyn Fn(RequestKind, Duration) + Send + Sync>;

#[derive(Default)]
struct Shared {
    /// In the order of [`RequestKind`].
    kinds: [KindStats; 3],
    /// In the order of [`Repeat`].
    repeats: [AtomicU64; 3],
    deletes_failed: AtomicU64,
    undeleted: Mutex<Backlog>,
    throttled: AtomicU64,
    throttled_at: Mutex<Option<Instant>>,
    link_full_at: Mutex<Option<Instant>>,
    thin_link: Mutex<ThinLink>,
    refused_bytes: Mutex<Option<usize>>,
    budget: Mutex<RepeatBudget>,
    /// Wakes the overdue calls that wait for the budget.
    repaid: Notify,
    connections: Connections,
    ceiling: Ceiling,
    observer: OnceLock<Observer>,
}

impl Shared {
    fn of(&self, kind: RequestKind) -> &KindStats {
        &self.kinds[kind as usize]
    }
}

/// A bucket with retries. Every failure is [`Error::Unavailable`]; a failed put may still land.
#[derive(Clone)]
pub struct Store {
    bucket: Arc<dyn Bucket>,
    host: Arc<dyn Host>,
    shared: Arc<Shared>,
    urgency_max: Urgency,
    pub(crate) may_be_thin: bool,
    pub(crate) elsewhere: Option<Arc<Elsewhere>>,
    pub(crate) health: Arc<Health>,
    /// Where its calls wait before they ask for a connection.
    queue: Option<Arc<Semaphore>>,
    is_wanted: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl Store {
    /// Wraps a bucket.
    pub fn new(bucket: Arc<dyn Bucket>, host: Arc<dyn Host>) -> Self {
        let bucket = Arc::new(Stragglers::new(bucket, host.clone()));
        Self {
            bucket,
            host,
            shared: Arc::default(),
            urgency_max: Urgency::Commit,
            may_be_thin: false,
            elsewhere: None,
            health: Arc::default(),
            queue: None,
            is_wanted: None,
        }
    }

    /// The same store, for requests that are at most this urgent.
    pub fn at_most(&self, urgency: Urgency) -> Self {
        Self { urgency_max: urgency, ..self.clone() }
    }

    /// The same store for a command, whose link may be thin. A large request counts as late only later.
    pub fn over_any_link(self) -> Self {
        Self { may_be_thin: true, ..self }
    }

    /// The same store, for calls that can come by the thousand. Past `calls_max` they wait in a queue
    /// of their own, so that no other call waits behind them.
    pub fn queueing_past(&self, calls_max: usize) -> Self {
        Self { queue: Some(Arc::new(Semaphore::new(calls_max))), ..self.clone() }
    }

    /// The same store, for requests that may become needless. Once `is_wanted` is false, one that is
    /// late or has failed is not sent again, and its call fails.
    pub fn repeating_while(&self, is_wanted: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_wanted: Some(Arc::new(is_wanted)), ..self.clone() }
    }

    /// The same store, whose requests go to what `wrap` makes of its bucket.
    pub fn through(&self, wrap: impl FnOnce(Arc<dyn Bucket>) -> Arc<dyn Bucket>) -> Self {
        Self { bucket: wrap(self.bucket.clone()), ..self.clone() }
    }

    /// Has `observe` told the time of each request that succeeds. A store keeps its first observer.
    pub fn observe(&self, observe: impl Fn(RequestKind, Duration) + Send + Sync + 'static) {
        self.shared.observer.get_or_init(|| Box::new(observe));
    }

    /// The host that this store was made with.
    pub fn host(&self) -> &Arc<dyn Host> {
        &self.host
    }

    /// See [`Bucket::address`].
    pub fn address(&self) -> String {
        self.bucket.address()
    }

    pub(crate) fn bucket(&self) -> &dyn Bucket {
        &*self.bucket
    }

    pub(crate) fn ceiling(&self) -> &Ceiling {
        &self.shared.ceiling
    }

    /// Requests sent so far.
    pub fn counts(&self) -> RequestCounts {
        let Shared { kinds: [gets, puts, others], repeats, throttled, .. } = &*self.shared;
        let [late, repeats_failed, repeats_throttled] = repeats.each_ref().map(|n| n.load(Relaxed));
        RequestCounts {
            reads: gets.sent.load(Relaxed),
            writes: puts.sent.load(Relaxed) + others.sent.load(Relaxed),
            repeats: late + repeats_failed + repeats_throttled,
            repeats_throttled,
            repeats_failed,
            deletes_failed: self.shared.deletes_failed.load(Relaxed),
            throttled: throttled.load(Relaxed),
            puts: puts.sent.load(Relaxed),
            puts_answered: puts.answered.load(Relaxed),
        }
    }

    /// The objects that wait for another try of their delete.
    pub fn undeleted(&self) -> usize {
        self.shared.undeleted.lock().len()
    }

    /// The time within which nearly all small requests of a kind finish.
    pub fn usual_time(&self, kind: RequestKind) -> Duration {
        self.shared.of(kind).lateness.lock().late_after(0)
    }

    /// Returns when a put that is sent now has hung, and another key is worth a try. As a repeat does,
    /// each key gets more time than the last, none follows on a full link, and none once a call would
    /// have given up since the `first` was tried.
    pub async fn key_hangs(&self, body_bytes: usize, pace: Pace, first: Instant) {
        let spent = first.elapsed();
        let patience = overdue_after(self.usual_time(RequestKind::Put), body_bytes) + pace.time();
        loop {
            sleep(patience + spent).await;
            if spent < PATIENCE && !self.is_link_full() {
                return;
            }
        }
    }

    /// The smallest body that the store, or a proxy before it, has refused for its size.
    pub fn refused_bytes(&self) -> Option<usize> {
        *self.shared.refused_bytes.lock()
    }

    /// Whether the store is asking for fewer requests, which proves that the path to it works.
    pub fn is_throttled(&self) -> bool {
        // Time for the longest pause before a retry, with its jitter, and for the retry itself.
        self.shared.throttled_at.lock().is_some_and(|at| at.elapsed() <= BACKOFF_MAX * 3)
    }

    /// Notes that this machine's link is full just now. A large put that is late is then probably only
    /// slow, and a copy would slow it further.
    pub fn note_full_link(&self) {
        *self.shared.link_full_at.lock() = Some(Instant::now());
    }

    /// Whether that was noted a moment ago.
    pub fn is_link_full(&self) -> bool {
        self.shared.link_full_at.lock().is_some_and(|at| at.elapsed() < FULL_FOR)
    }

    /// Reads a whole object.
    pub async fn get(&self, key: &str) -> Result<Option<Object>> {
        let call = self.call(RequestKind::Get, Urgency::Log, 0).moving(key, 0);
        self.insist(call, || self.bucket.get(key, None)).await
    }

    /// The same for one of many small objects, for which nothing urgent waits.
    pub async fn get_unhurried(&self, key: &str) -> Result<Option<Object>> {
        let call = self.call(RequestKind::Get, Urgency::Background, 0).moving(key, 0);
        self.insist(call, || self.bucket.get(key, None)).await
    }

    /// The same for an object of about this size, which gets as much time as its put had.
    pub async fn get_large(&self, key: &str, size_bytes: usize) -> Result<Option<Object>> {
        let call = self.call(RequestKind::Get, Urgency::Data, size_bytes).moving(key, 0);
        self.insist(Call { body_bytes: size_bytes, ..call }, || self.bucket.get(key, None)).await
    }

    /// Reads part of an object.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let size = range.end.saturating_sub(range.start) as usize;
        let call = self.call(RequestKind::Get, Urgency::Data, size).moving(key, range.start);
        let call = Call { body_bytes: if size > SMALL_GET_BYTES { size } else { 0 }, ..call };
        let get = || self.bucket.get(key, Some(range.clone()));
        Ok(self.insist(call, get).await?.map(|object| object.bytes))
    }

    /// When an object was stored, by the store's clock.
    pub async fn modified(&self, key: &str) -> Result<Option<Timestamp>> {
        let call = self.call(RequestKind::Get, Urgency::Background, 0);
        let found = self.insist(call, || self.bucket.get(key, Some(0..0))).await?;
        Ok(found.map(|object| object.modified))
    }

    /// An object's version, without its bytes.
    pub async fn version(&self, key: &str) -> Result<Option<Version>> {
        let call = self.call(RequestKind::Get, Urgency::Log, 0);
        let found = self.insist(call, || self.bucket.get(key, Some(0..0))).await?;
        Ok(found.map(|object| object.version))
    }

    /// Reads and opens a whole object.
    pub async fn load<T: Stored>(&self, key: &str) -> Result<Option<(T, Version)>> {
        let Some(object) = self.get(key).await? else { return Ok(None) };
        Ok(Some((T::open(key, &object.bytes)?, object.version)))
    }

    /// Creates an object if its key is free. See [`Store::put`].
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<Race> {
        self.put(key, bytes, Condition::Absent).await
    }

    /// Writes an object if `condition` holds.
    ///
    /// A repeat can collide with its own first attempt, and is recognised by its bytes. So where
    /// the winner matters, no two writers may send the same bytes.
    pub async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<Race> {
        self.put_paced(key, bytes, condition, Pace::default()).await
    }

    /// [`Store::put`], for an object that nothing urgent waits for. Its bytes leave at an even
    /// pace, so that commits need not queue behind them.
    pub async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Race> {
        let attempt = || async {
            match self.bucket.put_paced(key, bytes.clone(), condition.clone(), pace).await {
                Err(BucketError::Condition | BucketError::Contended) => {}
                Err(BucketError::Denied(why)) if why.ends_with(BucketError::TOO_LARGE) => {
                    let mut refused = self.shared.refused_bytes.lock();
                    *refused = Some(bytes.len().min(refused.unwrap_or(usize::MAX)));
                    return Err(BucketError::Denied(why));
                }
                other => return other.map(Race::Won),
            }
            self.shared.of(RequestKind::Get).sent.fetch_add(1, Relaxed);
            match self.bucket.get(key, None).await? {
                Some(found) if found.bytes == bytes => Ok(Race::Won(found.version)),
                Some(found) if condition != Condition::Is(found.version.clone()) => {
                    Ok(Race::Lost(found))
                }
                None if condition != Condition::Absent => {
                    Err(BucketError::Failed(format!("{key} is missing, so it cannot be replaced")))
                }
                // A 409 that stored nothing: the race is still open.
                _ => Err(BucketError::Contended),
            }
        };
        let call = self.call(RequestKind::Put, Urgency::Commit, bytes.len()).moving(key, 0);
        let (began, race) = (Instant::now(), self.insist(Call { pace, ..call }, attempt).await);
        if self.may_be_thin {
            self.shared.thin_link.lock().record(bytes.len(), race.is_ok().then(|| began.elapsed()));
        }
        race
    }

    /// Every object under a folder, given with its final slash, sorted by key.
    pub async fn list(&self, folder: &str) -> Result<Vec<Listed>> {
        let _place = self.shared.connections.place_for_listing().await;
        self.list_as(folder, self.call(RequestKind::Other, Urgency::Background, LISTING_BYTES))
            .await
    }

    /// [`Store::list`], when writers wait for it. A listing that is late may be long or lost, so
    /// others are sent beside it, each with the time of a small request.
    pub async fn list_soon(&self, folder: &str) -> Result<Vec<Listed>> {
        let beside = async {
            loop {
                sleep(self.usual_time(RequestKind::Get) * 2).await;
                match self.list_as(folder, self.call(RequestKind::Other, Urgency::Log, 0)).await {
                    Ok(listed) => return Ok(listed),
                    // Only a store that answers other requests is worth waiting for.
                    Err(_) => self.get(&format!("{folder}absent")).await?,
                };
            }
        };
        tokio::select! {
            biased;
            listed = self.list(folder) => listed,
            listed = beside => listed,
        }
    }

    async fn list_as(&self, folder: &str, call: Call) -> Result<Vec<Listed>> {
        let mut listed = self.insist(call, || self.bucket.list(folder)).await?;
        listed.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        Ok(listed)
    }

    /// Deletes objects. A delete may take effect much later, so their keys must not be used again.
    ///
    /// If the call fails, that is logged, and the store goes on trying in the background.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        for (number, batch) in keys.chunks(DELETE_KEYS_MAX).enumerate() {
            if let Err((error, mut left)) = self.delete_batch(batch).await {
                left.extend_from_slice(&keys[number * DELETE_KEYS_MAX + batch.len()..]);
                if self.shared.undeleted.lock().add(&left) {
                    let store = Self { is_wanted: None, ..self.clone() };
                    self.host.detach(store.retry_deletes(error.clone()));
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// A repeat has only the keys that are left, as S3 counts each key as a write. A failure gives them.
    async fn delete_batch(&self, batch: &[String]) -> Result<(), (Error, Vec<String>)> {
        let call = self.call(RequestKind::Other, Urgency::Background, batch.len() << 16);
        let to_send = Mutex::new(batch.to_vec());
        let send = || async {
            let keys = to_send.lock().clone();
            let answer = self.bucket.delete(&keys).await;
            if let Err(BucketError::Partly { left, .. }) = &answer {
                let left = BTreeSet::from_iter(left);
                let gone = Vec::from_iter(keys.into_iter().filter(|key| !left.contains(key)));
                self.shared.undeleted.lock().remove(&gone);
                *to_send.lock() = left.into_iter().cloned().collect();
            }
            answer
        };
        let deleted = self.insist(call, send).await;
        self.shared.deletes_failed.fetch_add(deleted.is_err().into(), Relaxed);
        deleted.map_err(|error| (error, to_send.into_inner()))?;
        self.shared.undeleted.lock().remove(batch);
        Ok(())
    }

    /// Works the backlog off. Only one runs at a time, so the log gets one line for each pause.
    async fn retry_deletes(self, mut error: Error) {
        loop {
            tracing::warn!(
                objects = self.undeleted(),
                "a delete failed, and will be tried again: {error}"
            );
            sleep(DELETE_RETRY_GAP).await;
            error = loop {
                let batch = self.shared.undeleted.lock().next_batch(DELETE_KEYS_MAX);
                let Some(batch) = batch else { return };
                if let Err((error, _)) = self.delete_batch(&batch).await {
                    break error;
                }
            };
        }
    }

    /// A request that moves `size_bytes`, at this handle's urgency if that is the lower.
    fn call(&self, kind: RequestKind, urgency: Urgency, size_bytes: usize) -> Call {
        let body_bytes = if kind == RequestKind::Put { size_bytes } else { 0 };
        let urgency = urgency.max(self.urgency_max);
        Call { kind, urgency, size_bytes, body_bytes, pace: Pace::default(), transfer: None }
    }

    /// Sends a request again when it fails or is late, as the budget allows, and takes the first answer.
    ///
    /// The call keeps one connection to its end. A copy beside the one on that connection goes out
    /// only if another is free at once, so that hedges never hold up new work.
    async fn insist<T, F>(&self, call: Call, send: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        // Or a connection that it opens would stay there.
        crate::leave_loop().await;
        let Shared { connections, budget, repaid, repeats, .. } = &*self.shared;
        let lateness = &self.shared.of(call.kind).lateness;
        let _place = OptionFuture::from(self.queue.as_deref().map(Semaphore::acquire)).await;
        let _permit = self.connection(call.urgency).await?;
        let paced_for = call.pace.delay(call.size_bytes);
        let late_after =
            lateness.lock().late_after(call.size_bytes) + paced_for + self.unseen_for(call);
        let mut schedule = Schedule::new(late_after, call.body_bytes);
        let attempt = |permit, is_repeat: bool| {
            self.attempt(call, permit, send()).map(move |answer| (answer, is_repeat))
        };
        let (mut own, mut hedges) = (pin!(attempt(None, false).fuse()), FuturesUnordered::new());
        let (mut cause, mut repeat) = (String::from("no answer"), Repeat::Late);
        let (mut spent, mut was_throttled, mut furthest_bytes) = (0.0, false, 0);
        let pay = |spent: &mut f64, bytes| budget.lock().spend(bytes).map(|p| *spent += p);
        loop {
            let answer = tokio::select! {
                biased;
                answer = &mut own, if !own.is_terminated() => Some(answer),
                Some(answer) = hedges.next() => Some(answer),
                () = sleep_until(schedule.next_at()) => None,
                () = repaid.notified(), if schedule.is_waiting() => None,
            };
            // A repeat that only comes as far as an earlier copy earns no more time.
            if answer.is_none()
                && let Some((bytes, at)) = call.transfer.and_then(|it| self.bucket.progress(it))
                && bytes > furthest_bytes
            {
                furthest_bytes = bytes;
                schedule.moved(at, paced_for);
                // A node's link is wide, so the fault may lie with this one connection.
                if !self.may_be_thin
                    && hedges.is_empty()
                    && connections.try_acquire(call.urgency).is_some()
                {
                    schedule.doubt_connection();
                }
                if schedule.next_at() > Instant::now() {
                    continue;
                }
            }
            match answer {
                Some((Ok(value), is_repeat)) => {
                    if is_repeat {
                        budget.lock().helped(spent);
                        repaid.notify_waiters();
                    } else {
                        budget.lock().succeeded();
                    }
                    // Time spent backing off says nothing about how long a request takes.
                    if !was_throttled {
                        lateness.lock().record(call.unpaced(schedule.elapsed()), call.size_bytes);
                    }
                    return Ok(value);
                }
                Some((Err(error), _)) => {
                    let (error, is_partial) = match error {
                        BucketError::Partly { cause, .. } => (*cause, true),
                        error => (error, false),
                    };
                    if let BucketError::Denied(why) = error {
                        return Err(unavailable(&why));
                    }
                    let is_throttled = matches!(error, BucketError::Throttled(_));
                    // The rest of a delete is no work in vain, and leaves the budget to commits.
                    schedule.back_off(is_partial || pay(&mut spent, 0).is_some(), &*self.host);
                    (cause, was_throttled) = (error.to_string(), was_throttled || is_throttled);
                    repeat = if is_throttled { Repeat::Throttled } else { Repeat::Failed };
                    continue;
                }
                None if schedule.is_over() => return Err(unavailable(&cause)),
                None if self.is_wanted.as_ref().is_none_or(|is_wanted| is_wanted()) => {}
                None if !own.is_terminated() && schedule.wind_down() => continue,
                None => return Err(unavailable(&cause)),
            }
            // An overdue copy has had the time for its bytes, even on a full link.
            let at_risk = if schedule.is_early() { call.body_bytes } else { 0 };
            let spare = connections.try_acquire(call.urgency);
            if own.is_terminated() {
                own.set(attempt(None, true).fuse());
            } else if (spare.is_none() && schedule.is_early())
                || (call.is_bulky() && self.is_link_full())
                || pay(&mut spent, at_risk).is_none()
            {
                schedule.put_off();
                continue;
            } else if spare.is_some() {
                hedges.push(attempt(spare, true));
            } else {
                // Every connection may be stuck on a dead path, so give ours up for a new one.
                own.set(attempt(None, true).fuse());
                if hedges.is_empty() {
                    schedule.be_more_patient();
                }
            }
            repeats[std::mem::replace(&mut repeat, Repeat::Late) as usize].fetch_add(1, Relaxed);
            schedule.sent(hedges.len());
        }
    }

    fn unseen_for(&self, call: Call) -> Duration {
        match call.kind {
            _ if !self.may_be_thin => Duration::ZERO,
            RequestKind::Put => self.shared.thin_link.lock().put_unseen_for(call.body_bytes),
            _ => ThinLink::get_unseen_for(call.body_bytes),
        }
    }

    /// Waits for a connection. The log's requests come by the clock and would pile up in an outage,
    /// so they give up. The others have a caller who waits, and whose own deadline counts.
    async fn connection(&self, urgency: Urgency) -> Result<Permit<'_>> {
        let permit = self.shared.connections.acquire(urgency);
        if urgency > Urgency::Log {
            return Ok(permit.await);
        }
        timeout(PATIENCE, permit).await.map_err(|_| unavailable("no answer"))
    }

    /// Counts and times one copy of a request. A hedge brings the permit for its connection.
    async fn attempt<T>(
        &self,
        call: Call,
        _permit: Option<Permit<'_>>,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        let (kind, sent_at) = (self.shared.of(call.kind), Instant::now());
        kind.sent.fetch_add(1, Relaxed);
        let answer = request.await;
        match &answer {
            Ok(_) => {
                kind.answered.fetch_add(1, Relaxed);
                if let Some(observe) = self.shared.observer.get() {
                    observe(call.kind, call.unpaced(sent_at.elapsed()));
                }
            }
            Err(BucketError::Throttled(_)) => {
                self.shared.throttled.fetch_add(1, Relaxed);
                *self.shared.throttled_at.lock() = Some(Instant::now());
            }
            // This must not excuse a lane whose puts hang, so it is only counted.
            Err(BucketError::Partly { cause, .. })
                if matches!(**cause, BucketError::Throttled(_)) =>
            {
                self.shared.throttled.fetch_add(1, Relaxed);
            }
            Err(_) => {}
        }
        answer
    }
}

fn unavailable(cause: &str) -> Error {
    Error::Unavailable(format!("the object store cannot be used: {cause}"))
}
