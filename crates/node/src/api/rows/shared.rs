//! Decodes each commit once for all the feeds that want the same tables of it.
//!
//! A decoder is a reader, and the rows of the last commits that it has read. A feed takes its rows
//! from there, and the first to need the next commits has them decoded. Feeds that are far behind
//! get a decoder of their own, and leave it once they reach a later one. They are decoded on the
//! threads of the [`Backlog`].

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};
use std::{collections::VecDeque, pin::pin};

use fencepost_core::{Commit, Head, Lsn, Proposal, Result, VolumeName};
use fencepost_rows::{Reader, Tables};
use fencepost_service::{Deferrable, Service, Transaction};
use futures::TryStreamExt;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use tokio::time::Instant;

use super::attached::{Fetched, Followed};
use super::{Attacher, Database, RowPart, backlog::Backlog, large_bytes};
use crate::api::{detached, streams::now_or_on};
use crate::observe::Meters;

/// Decoders for the same tables of one volume. One more replaces the one that was idle longest.
const DECODERS_MAX: usize = 4;
/// What a decoder and each of its commits count as beside their pages and rows.
const DECODER_BYTES: usize = 8 << 10;
const COMMIT_BYTES: usize = 512;
/// The rows that a decoder keeps for slower feeds, and for how long.
const RECENT_BYTES_MAX: usize = 16 << 20;
const RECENT_AGE_MAX: Duration = Duration::from_secs(2);
/// A commit with more rows than this is not kept. Each feed decodes it at its own pace.
const SHARED_BYTES_MAX: usize = 8 << 20;
/// A feed gets about this much at a time.
const RUN_BYTES: usize = 1 << 20;
/// A decoder that is behind waits for spare time once for so many commits.
const PACED_COMMITS: usize = 256;
/// The [`Attacher`] has one in so many of the decoders' bytes for its readers.
const ATTACHER_SHARE: usize = 8;
/// The same for the rows that it keeps, but it takes their room only as they come, in steps.
const KEPT_SHARE: usize = 2;
const KEPT_STEP_BYTES: usize = 1 << 20;

/// A commit's rows, as a feed holds them.
pub enum Parts {
    One(Arc<RowPart>),
    /// They last as long as their decoder keeps them, so that a stalled feed holds little.
    Many(Weak<Vec<Arc<RowPart>>>),
}

type Key = (VolumeName, Tables);

pub struct Decoders {
    groups: Mutex<Cache<Key, Group, ByBytes>>,
    /// For those and for kept rows.
    bytes: usize,
    pub(super) backlog: Arc<Backlog>,
    attacher: Arc<Attacher>,
    pub(super) followed: Followed,
}

/// The decoders for one key.
#[derive(Default)]
struct Group {
    decoders: Vec<Arc<Decoder>>,
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

struct Decoder {
    reader: tokio::sync::Mutex<(Reader, Fetched)>,
    recent: Mutex<Recent>,
}

struct Recent {
    commits: VecDeque<Decoded>,
    /// The LSN after the last of them.
    next: Lsn,
    bytes: usize,
    reader_bytes: usize,
    /// How many more old commits it may decode before it waits again. `None` before its first.
    paced: Option<usize>,
    used_at: Instant,
}

struct Decoded {
    head: Head,
    /// None if they are too many to keep.
    parts: Arc<Vec<Arc<RowPart>>>,
    bytes: usize,
    at: Instant,
}

impl Parts {
    /// `None` if the feed has to decode this part by itself.
    pub fn get(&self, number: usize) -> Option<Arc<RowPart>> {
        match self {
            Self::One(part) => Some(part.clone()),
            Self::Many(parts) => parts.upgrade()?.get(number).cloned(),
        }
    }
}

impl Decoded {
    fn of(commit: &Commit, parts: Vec<Arc<RowPart>>) -> Self {
        let bytes = COMMIT_BYTES + parts.iter().map(|part| kept_bytes(part)).sum::<usize>();
        Self { head: commit.head, parts: parts.into(), bytes, at: Instant::now() }
    }

    fn lend(&self) -> Parts {
        match &self.parts[..] {
            [part] => Parts::One(part.clone()),
            _ => Parts::Many(Arc::downgrade(&self.parts)),
        }
    }
}

impl Weighter<Key, Group> for ByBytes {
    fn weight(&self, (_, tables): &Key, group: &Group) -> u64 {
        // Each decoder may have the list of the feed that started it.
        (group.bytes + (1 + group.decoders.len()) * tables.weight_bytes()) as u64
    }
}

impl Decoders {
    /// With `bytes` in all of them, those of the quietest volumes are dropped.
    pub fn new(service: Arc<dyn Service>, meters: Arc<Meters>, bytes: usize) -> Arc<Self> {
        let (backlog, attacher_bytes) = (Arc::<Backlog>::default(), bytes / ATTACHER_SHARE);
        let attacher =
            Attacher::new(service, meters, backlog.clone(), attacher_bytes, bytes / KEPT_SHARE);
        let bytes = bytes - attacher_bytes;
        let groups = Mutex::new(Cache::with_weighter(bytes as u64, ByBytes));
        Arc::new(Self { groups, bytes, backlog, attacher, followed: Followed::default() })
    }

    /// Finds the rows of a proposal of this node's SQL. `attempt` has made it, and sees the state `base`.
    pub fn attach(&self, attempt: &dyn Transaction, base: Head, proposal: &mut Proposal) {
        let Some(kept_bytes) = self.attacher.attach(attempt, base, proposal) else { return };
        let room = self.bytes.saturating_sub(kept_bytes.next_multiple_of(KEPT_STEP_BYTES)) as u64;
        // A sale waits for no feed. The next will find the lock free.
        if let Some(mut groups) = self.groups.try_lock().filter(|it| it.capacity() != room) {
            groups.set_capacity(room);
        }
    }

    /// Of the decoders that have this commit or would read it next, the one that is furthest on.
    fn find(&self, key: &Key, commit: &Commit) -> Arc<Decoder> {
        let cache = &mut *self.groups.lock();
        let mut decoders = cache.get(key).map_or_else(Vec::new, |group| group.decoders.clone());
        let fitting = decoders.iter().filter(|decoder| {
            let recent = decoder.recent.lock();
            recent.next == commit.lsn() || recent.get(commit).is_some()
        });
        if let Some(decoder) = fitting.max_by_key(|decoder| decoder.recent.lock().next) {
            return decoder.clone();
        }
        decoders.sort_by_cached_key(|decoder| std::cmp::Reverse(decoder.recent.lock().used_at));
        decoders.truncate(DECODERS_MAX - 1);
        let (commits, next, used_at) = (VecDeque::new(), commit.lsn(), Instant::now());
        let recent =
            Mutex::new(Recent { commits, next, bytes: 0, reader_bytes: 0, paced: None, used_at });
        let reader = (Reader::new(key.1.clone()), Fetched::default()).into();
        let decoder = Arc::new(Decoder { reader, recent });
        decoders.push(decoder.clone());
        cache.insert(key.clone(), Group::weighed(decoders));
        decoder
    }

    fn weigh_again(&self, key: Key) {
        let cache = &mut *self.groups.lock();
        if let Some(decoders) = cache.get(&key).map(|group| group.decoders.clone()) {
            cache.insert(key, Group::weighed(decoders));
        }
    }
}

impl Group {
    fn weighed(decoders: Vec<Arc<Decoder>>) -> Self {
        let weigh = |decoder: &Arc<Decoder>| {
            let recent = decoder.recent.lock();
            DECODER_BYTES + recent.bytes + recent.reader_bytes
        };
        Self { bytes: decoders.iter().map(weigh).sum(), decoders }
    }
}

impl Recent {
    fn get(&self, commit: &Commit) -> Option<&Decoded> {
        let place = self.commits.len().checked_sub(self.next.since(commit.lsn()) as usize)?;
        self.commits.get(place).filter(|decoded| decoded.head.is_same(&commit.head))
    }

    /// The rows of the first of `commits`, as far as they are here.
    fn run(&self, commits: &[Arc<Commit>]) -> Vec<Parts> {
        let mut bytes = 0;
        let found = commits.iter().map_while(|commit| {
            let decoded = self.get(commit).filter(|_| bytes < RUN_BYTES)?;
            bytes += decoded.bytes;
            Some(decoded.lend())
        });
        found.collect()
    }

    fn push(&mut self, decoded: Decoded, dropped: &mut Vec<Decoded>) {
        while let Some(oldest) = self.commits.front()
            && (self.bytes + decoded.bytes > RECENT_BYTES_MAX
                || oldest.at + RECENT_AGE_MAX < decoded.at)
        {
            self.bytes -= oldest.bytes;
            dropped.extend(self.commits.pop_front());
        }
        (self.next, self.used_at) = (decoded.head.lsn.next(), decoded.at);
        self.bytes += decoded.bytes;
        self.commits.push_back(decoded);
    }
}

impl Database {
    /// The rows of the first of some consecutive commits, and of as many more as make a run.
    pub(super) async fn decoded(&self, commits: &[Arc<Commit>]) -> Result<Vec<Parts>> {
        let (decoders, key) =
            (&self.caller.node().decoders, (self.volume.clone(), self.tables.clone()));
        loop {
            let decoder = decoders.find(&key, &commits[0]);
            let mut run = decoder.recent.lock().run(commits);
            if run.is_empty() {
                // On a task of its own, or a feed that is not read would keep the reader from the rest.
                let decode = self.clone().decode_run(decoder, commits.into());
                run = match is_old(&commits[0]) {
                    true => decoders.backlog.run(decode).await?,
                    false => detached(self.clone().promptly(decode)).await?,
                };
            }
            if !run.is_empty() {
                return Ok(run);
            }
        }
    }

    /// Fresh commits stay on the node's own threads until their reader first pauses or waits.
    async fn promptly(
        self,
        decode: impl Future<Output = Result<Vec<Parts>>> + Send + 'static,
    ) -> Result<Vec<Parts>> {
        now_or_on(self.caller.node().decoders.backlog.threads(), decode).await
    }

    /// Gives nothing if the decoder has left these commits behind in the meantime.
    async fn decode_run(
        self,
        decoder: Arc<Decoder>,
        commits: Vec<Arc<Commit>>,
    ) -> Result<Vec<Parts>> {
        let mut alone = decoder.reader.lock().await;
        if decoder.recent.lock().next != commits[0].lsn() {
            drop(alone);
            return Ok(decoder.recent.lock().run(&commits));
        }
        let ((reader, fetched), may_take) = (&mut *alone, self.tables.are_ordinary());
        let (mut run, mut dropped, mut bytes, mut read) = (Vec::new(), Vec::new(), 0, 0);
        while run.len() < commits.len() && bytes < RUN_BYTES {
            tokio::task::consume_budget().await;
            let rest = &commits[run.len()..];
            if may_take && fetched.is_due(&rest[0], reader) {
                if !run.is_empty() {
                    break;
                }
                self.fetch_rows(rest, reader, fetched).await;
            }
            let decoded = if may_take && let Some(parts) = self.taken(&rest[0], fetched) {
                reader.forget_pages();
                Ok(Decoded::of(&rest[0], parts))
            } else {
                if is_old(&rest[0]) && !self.keep_pace(&decoder, rest, run.is_empty()).await {
                    break;
                }
                // A new reader can read ahead only once it has read a commit.
                if read < 2 {
                    reader.read_ahead(&self, rest).await?;
                }
                read += 1;
                self.decode(reader, &rest[0]).await
            };
            let decoded = match decoded {
                Ok(decoded) => decoded,
                Err(error) if run.is_empty() => return Err(error),
                // The commits before it are delivered first.
                Err(_) => break,
            };
            bytes += decoded.bytes;
            run.push(decoded.lend());
            decoder.recent.lock().push(decoded, &mut dropped);
        }
        if bytes >= RUN_BYTES {
            // This thread sets the pace of a feed that is behind, so another frees the old rows.
            self.runtime.spawn(async move { drop(dropped) });
        }
        decoder.recent.lock().reader_bytes = reader.weight_bytes() + fetched.weight_bytes();
        self.caller.node().decoders.weigh_again((self.volume.clone(), self.tables.clone()));
        Ok(run)
    }

    /// Says whether the first of these old commits may be decoded now, if need be after a wait.
    async fn keep_pace(&self, decoder: &Decoder, commits: &[Arc<Commit>], may_wait: bool) -> bool {
        let paced = decoder.recent.lock().paced;
        let mut left = paced.unwrap_or(0);
        if left == 0 && may_wait {
            left =
                commits.iter().take(PACED_COMMITS).filter(|it| !it.has_attachment()).count().max(1);
            let work = Deferrable::Decoding {
                volume: &self.volume,
                commits: left,
                cold_pages: if paced.is_none() { commits[0].page_count_before } else { 0 },
            };
            self.caller.service().await_spare_time(work).await;
        }
        left.checked_sub(1).inspect(|left| decoder.recent.lock().paced = Some(*left)).is_some()
    }

    async fn decode(&self, reader: &mut Reader, commit: &Commit) -> Result<Decoded> {
        let _hold = match commit.changes.uncarried() {
            Some(_) => Some(self.room(large_bytes(commit)).await),
            None => None,
        };
        self.caller.observer().count_rows(false);
        let (mut parts, mut bytes, mut stream) =
            (Vec::new(), COMMIT_BYTES, pin!(reader.rows(self, commit)));
        while let Some(part) = stream.try_next().await? {
            let part = RowPart::new(part);
            bytes += kept_bytes(&part);
            if bytes > SHARED_BYTES_MAX {
                return Ok(Decoded::of(commit, Vec::new()));
            }
            parts.push(part);
        }
        Ok(Decoded::of(commit, parts))
    }
}

/// As much again for its encodings.
fn kept_bytes(part: &RowPart) -> usize {
    2 * part.bytes
}

/// Whether a feed that gets this commit now is behind. A wrong clock only picks the other threads.
pub fn is_old(commit: &Commit) -> bool {
    let made = SystemTime::UNIX_EPOCH + Duration::from_micros(commit.head.time.0);
    made.elapsed().is_ok_and(|age| age > RECENT_AGE_MAX)
}
