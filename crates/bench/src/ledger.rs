//! One volume's calls, each written into its record, and the audit of that record.

use std::fs::File;
use std::io::Write as _;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use fencepost_check::{Answer, Attempt, Detail, Pages, Record, Rule, Subscription, Verdict};
use fencepost_client::{At, Client, Commit, Event, Follow};
use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{Error, Head, Lsn, Page, PageNo, Result, VolumeName, Write};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::{Mutex, MutexGuard};
use rand::{SeedableRng, rngs::SmallRng};

use crate::clock::{self, Micros, SECOND, timed};
use crate::latencies::NEVER;
use crate::traffic::Content;

/// The most pages that one commit of a load carries: 32 MiB.
pub const FILL_PAGES_MAX: PageNo = 8192;
/// How many reads of a final snapshot are on their way at once.
const READS_AT_ONCE: usize = 4;
/// How long an untimed step waits for the cluster to make progress.
pub const STALL_MAX: Duration = Duration::from_secs(60);
pub const RETRY_GAP: Duration = Duration::from_millis(100);

pub struct Ledger {
    pub name: VolumeName,
    record: Mutex<Record>,
    /// When each LSN was acknowledged, from 1. The last entry is for the highest so far.
    acknowledged: Mutex<Vec<Micros>>,
    lacks_receipts: AtomicBool,
}

impl Ledger {
    pub fn new(name: VolumeName) -> Arc<Self> {
        let (record, acknowledged, lacks_receipts) = Default::default();
        Arc::new(Self { name, record, acknowledged, lacks_receipts })
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    /// Notes the answer to a commit that was sent at `sent`, and has just been answered.
    pub fn answered(&self, sent: Micros, attempt: Attempt, answer: Answer) {
        let now = clock::now();
        if let Answer::Saved(lsn) = answer {
            self.acknowledge(lsn, now);
        }
        self.record().commit(sent..now, attempt, answer);
    }

    /// The same for a commit that is known only by its LSN. Without one, its outcome is unknown.
    pub fn answered_unseen(&self, sent: Micros, lsn: Option<Lsn>) {
        let now = clock::now();
        lsn.inspect(|lsn| self.acknowledge(*lsn, now));
        self.record().unseen(sent..now, lsn);
    }

    /// Notes a sale that another part ran, or did not, and never reported on. The audit then lets
    /// one commit pass that it knows nothing about.
    pub fn lose_receipt(&self, sent: Micros) {
        self.answered_unseen(sent, None);
        self.lacks_receipts.store(true, Relaxed);
    }

    /// Whether the record has every answer that the volume's clients got.
    pub fn is_complete(&self) -> bool {
        !self.lacks_receipts.load(Relaxed)
    }

    fn acknowledge(&self, lsn: Lsn, now: Micros) {
        if let Some(index) = (lsn.0 as usize).checked_sub(1) {
            let mut times = self.acknowledged.lock();
            // A wild LSN is for the audit to report, and must not exhaust memory first.
            if (times.len()..times.len() + (1 << 24)).contains(&index) {
                times.resize(index + 1, NEVER);
            }
            if let Some(time) = times.get_mut(index) {
                *time = now;
            }
        }
    }

    /// The highest LSN acknowledged so far.
    pub fn last(&self) -> Lsn {
        Lsn(self.acknowledged.lock().len() as u64)
    }

    /// The highest LSN acknowledged before `time`.
    pub fn last_before(&self, time: Micros) -> Lsn {
        let before = self.acknowledged.lock().iter().rposition(|came| *came < time);
        Lsn(before.map_or(0, |index| index as u64 + 1))
    }

    pub fn acknowledged_at(&self, lsn: Lsn) -> Option<Micros> {
        let time = self.acknowledged.lock().get(lsn.previous().0 as usize).copied();
        time.filter(|time| *time != NEVER)
    }

    /// Reads a fresh head, and gives the time that it took.
    pub async fn head(&self, client: &Client) -> Result<(Head, Micros)> {
        let (span, answer) = timed(client.head(self.name.as_str())).await;
        let (took, answer) = (span.end - span.start, answer.map_err(|error| error.into_kind()));
        self.record().head(span, None, answer.clone());
        Ok((answer?, took))
    }

    /// Reads pages at an LSN or at a fresh head, and gives the time that it took.
    pub async fn read(&self, client: &Client, at: Option<Lsn>, pages: &[PageNo]) -> Result<Micros> {
        self.read_pages(client, at, pages).await.map(|(_, took)| took)
    }

    async fn read_pages(
        &self,
        client: &Client,
        at: Option<Lsn>,
        pages: &[PageNo],
    ) -> Result<(Vec<Page>, Micros)> {
        let call = client.read(self.name.as_str(), at.map_or(At::Head, At::Lsn), pages);
        let (span, answer) = timed(call).await;
        let (took, answer) = (span.end - span.start, answer.map_err(|error| error.into_kind()));
        let hashed = answer.as_ref().map_err(Clone::clone).map(|(head, contents)| {
            self.record().head(span.clone(), at, Ok(*head));
            (head.lsn, pages.iter().copied().zip(contents).collect())
        });
        self.record().read(span, at, hashed);
        Ok((answer?.1, took))
    }

    /// Sends an untimed commit until it is settled.
    pub async fn commit(&self, client: &Client, commit: &Commit, attempt: &Attempt) -> Result<Lsn> {
        persist(|| async {
            let (span, result) = timed(client.commit(commit.clone())).await;
            let result = result.map_err(|error| error.into_kind());
            self.answered(span.start, attempt.clone(), Answer::of(&result));
            result
        })
        .await
    }

    /// Writes whole pages, while nobody else writes to the volume.
    pub async fn fill(
        &self,
        client: &Client,
        pages: PageNo,
        content: Content,
    ) -> anyhow::Result<()> {
        for first in (0..pages).step_by(FILL_PAGES_MAX as usize) {
            let (base, pages) = (self.last(), first..pages.min(first + FILL_PAGES_MAX));
            let seed = xxhash_rust::xxh3::xxh3_64_with_seed(self.name.as_str().as_bytes(), base.0);
            let (writes, left) =
                tokio::task::spawn_blocking(move || draw(pages, content, seed)).await?;
            let commit = Commit::new(self.name.as_str(), base)?.writes(writes);
            let attempt = Attempt::leaving(commit.id().as_str(), left);
            match self.commit(client, &commit, &attempt).await {
                Err(Error::Conflict { .. }) => {
                    bail!("{} is in use; choose another --seed", self.name)
                }
                saved => saved.with_context(|| format!("cannot load {}", self.name))?,
            };
        }
        Ok(())
    }

    /// Makes a file the first commit of a new volume.
    pub async fn import(&self, client: &Client, pages: PageNo, file: &Path) -> anyhow::Result<()> {
        let (name, sent) = (self.name.as_str(), clock::now());
        let is_new = async || match self.head(client).await {
            Err(Error::NoSuchVolume { .. }) => Ok(true),
            answer => answer.map(|_| false),
        };
        ensure!(persist(is_new).await?, "{name} is in use; choose another --seed");
        let import = async || {
            let content = tokio::fs::File::open(file).await;
            let content = content.map_err(|error| Error::Invalid(error.to_string()))?;
            client.import(name, pages, content).await.map_err(|error| error.into_kind())
        };
        let lsn = persist(import).await.with_context(|| format!("cannot load {name}"))?;
        // An import whose answer was lost may have been saved before the one that is answered.
        (1..lsn.0).for_each(|_| self.answered_unseen(sent, None));
        self.answered_unseen(sent, Some(lsn));
        Ok(())
    }

    /// Reads the final snapshot through one node and the whole history through another, and holds
    /// the record against them. The snapshot also goes to `export`. Nobody may be using the volume.
    pub async fn audit(
        &self,
        snapshots: &Client,
        history: &Client,
        mut export: Option<&File>,
    ) -> anyhow::Result<Verdict> {
        let head = match persist(|| self.head(snapshots)).await {
            Ok((head, _)) => head,
            Err(Error::NoSuchVolume { .. }) => Head::default(),
            Err(error) => return lost(error),
        };
        let pages: Vec<_> = (0..head.page_count).collect();
        let reads: Vec<_> = (pages.chunks(READ_PAGES_MAX))
            .map(|pages| persist(|| self.read_pages(snapshots, Some(head.lsn), pages)))
            .collect();
        let mut reads = stream::iter(reads).buffered(READS_AT_ONCE);
        while let Some(read) = reads.next().await {
            match (read, &mut export) {
                (Ok((contents, _)), Some(file)) => file.write_all(&contents.concat())?,
                (Ok(_), None) => {}
                (Err(error), _) => return lost(error),
            }
        }
        let mut audit = self.record().audit();
        let mut stalled_since = clock::now();
        while audit.cursor() < head.lsn {
            let before = audit.cursor();
            let replayed = async {
                let mut feed = follow(history, &[(&self.name, before)], Wanted::Bytes).await?;
                while audit.cursor() < head.lsn && !audit.is_abandoned() {
                    audit.replay(checked(&next_event(&mut feed).await?));
                }
                Ok::<_, Error>(())
            };
            match replayed.await {
                Ok(()) => break,
                Err(_) if audit.cursor() > before => stalled_since = clock::now(),
                Err(error) if error.is_transient() && !has_stalled(stalled_since) => {
                    tokio::time::sleep(RETRY_GAP).await;
                }
                Err(error) => return lost(error),
            }
        }
        Ok(audit.finish())
    }
}

/// A history that cannot be read back is a violation, unless the cluster is only unreachable.
fn lost(error: Error) -> anyhow::Result<Verdict> {
    if error.is_transient() || matches!(error, Error::Unauthenticated(_) | Error::Forbidden(_)) {
        return Err(error.into());
    }
    let mut verdict = Verdict::default();
    verdict.report(Rule::Durable, format!("the history cannot be read: {error}"));
    Ok(verdict)
}

fn draw(pages: Range<PageNo>, content: Content, seed: u64) -> (Vec<Write>, Pages) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let writes: Vec<_> = pages.map(|page| Write::whole(page, content.page(&mut rng))).collect();
    let left = writes.iter().map(|write| (write.page, &write.data)).collect();
    (writes, left)
}

pub fn has_stalled(since: Micros) -> bool {
    clock::now() - since > STALL_MAX.as_secs() * SECOND
}

/// Repeats an untimed call for as long as it may yet succeed.
pub async fn persist<T, F: Future<Output = Result<T>>>(mut call: impl FnMut() -> F) -> Result<T> {
    let began = clock::now();
    loop {
        match call().await {
            Err(error) if error.is_transient() && !has_stalled(began) => {
                tokio::time::sleep(RETRY_GAP).await;
            }
            result => return result,
        }
    }
}

/// Whole commits, with the bytes that they wrote, and their rows if asked for.
pub type Events = BoxStream<'static, Result<Event>>;

/// What a subscriber takes of each commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    Bytes,
    /// With the numbers of the pages written, which is the least that a feed carries.
    Rows,
    RowsAndBytes,
}

impl Wanted {
    pub fn detail(self) -> Detail {
        if self == Self::Rows { Detail::Numbers } else { Detail::Changes }
    }
}

pub async fn follow(
    client: &Client,
    cursors: &[(&VolumeName, Lsn)],
    wanted: Wanted,
) -> Result<Events> {
    let bytes = Follow::new().detail(fencepost_client::Detail::Changes);
    let request = match wanted {
        Wanted::Bytes => bytes,
        Wanted::Rows => Follow::new().rows(),
        Wanted::RowsAndBytes => bytes.rows(),
    };
    let request = (cursors.iter())
        .fold(request, |request, (volume, after)| request.volume(volume.as_str(), Some(*after)));
    let feed = client.follow(request).await.map_err(|error| error.into_kind())?;
    let events = stream::try_unfold(Box::new(feed), |mut feed| async {
        let Some(mut event) = feed.next().await? else { return Ok(None) };
        while event.more {
            let Some(part) = feed.next().await? else { return Ok(None) };
            event.writes.extend(part.writes);
            event.pages = event.pages.iter().chain(part.pages.iter()).collect();
            event.rows.rows.extend(part.rows.rows);
            event.more = part.more;
        }
        Ok(Some((event, feed)))
    });
    Ok(events.map_err(fencepost_client::Error::into_kind).boxed())
}

/// The next event of a feed that owes one.
pub async fn next_event(feed: &mut Events) -> Result<Event> {
    let next = tokio::time::timeout(STALL_MAX, feed.next()).await;
    next.ok().flatten().unwrap_or_else(|| Err(Error::Unavailable("the feed fell silent".into())))
}

/// Notes a subscriber's next event, which has either bytes or only their pages' numbers.
pub fn deliver(progress: &mut Subscription, event: &Event) {
    let named = |page| Write { page, offset: 0, data: Default::default() };
    let named = Vec::from_iter(event.pages.iter().map(named));
    let writes = if event.writes.is_empty() { &named } else { &event.writes };
    progress.deliver(fencepost_check::Event { writes, ..checked(event) });
}

pub fn checked(event: &Event) -> fencepost_check::Event<'_> {
    let Event { head, id, note, writes, .. } = event;
    fencepost_check::Event { head: *head, id, note, writes }
}
