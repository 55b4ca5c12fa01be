//! An engine whose behaviour follows from the volume's name. The benchmark uses it too.
//!
//! | volume | behaviour |
//! |---|---|
//! | `hang` | No call returns. |
//! | `slow` | A commit waits for [`Scripted::release`]. |
//! | `expired`, `damaged`, `overloaded` | Every call fails so. |
//! | `put-back` | Its head has another checksum than the same LSN has when it is read by number. |
//! | `restored` | Its LSN 1 has expired since the commit `undo` restored it, as LSN 4. |
//! | `outrun` | Its feed starts at 0, and then finds that history expired. |
//! | `torn` | Its feed has one commit of 1,000 pages, of which the last cannot be read. |
//! | `queued`, `cut-off` | As `torn`, but reads wait for [`Scripted::release`]. The second's head never comes. |
//! | `hot`, `quiet` | Transactions finish, and feeds wake, in bursts as with a real engine. Their feeds have 300 and about 10 sales a second. |
//! | `crowded` | Its attempts keep one large commit together. Those of `queued` keep one each. |
//! | `chain-…` | A feed of that prefix starts with [`CHAIN_VOLUMES`] of them, at LSN 1. Their reads are counted, and never return. |
//! | any other | It has 2 GiB of zeros, and its feed has commits of one page without end. |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_access::{Gate, Keys, Tls, Tokens};
use fencepost_bucket::{Identity, MemoryBucket, Store, SystemHost};
use fencepost_core::{
    Base, Bulk, Changes, Commit, Error, Head, Lsn, Page, PageNo, PageSet, Proposal, Result,
    VolumeName, Write, limits::PAGES_MAX, zero_page,
};
use fencepost_node::{Membership, Parts, Server};
use fencepost_service::{
    At, Connection, Feed, FeedItem, Follow, Outcome, Peer, Service, Status, Transaction,
};
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

const SLOT_GAP: Duration = Duration::from_millis(8);
const SLOTS_IN_FLIGHT: u32 = 7;

pub const CHAIN_VOLUMES: usize = 1000;

/// Where nodes leave their marks.
pub static BUCKET: LazyLock<Arc<MemoryBucket>> = LazyLock::new(Arc::default);

#[derive(Default)]
pub struct Scripted {
    pub release: CancellationToken,
    pub commits_started: AtomicUsize,
    pub chain_reads: AtomicUsize,
    /// Pages that feeds and reads have given out.
    pub pages_given: Arc<AtomicUsize>,
    /// Every open attempt holds a clone.
    pub attempts: Arc<()>,
}

impl Scripted {
    /// Makes `server` serve a new engine, as a node of store 1 that advertises `address`.
    pub fn behind(server: &Server, address: String) -> Arc<Self> {
        Self::behind_on(server, address, BUCKET.clone())
    }

    /// The same, with its mark in a bucket of the caller's.
    pub fn behind_on(server: &Server, address: String, bucket: Arc<MemoryBucket>) -> Arc<Self> {
        let (engine, (keys, tls)) = (Arc::<Self>::default(), keys(1));
        let store = Store::new(Arc::new(MemoryBucket::default()), SystemHost::shared());
        server.open(Parts {
            spills_past: None,
            service: engine.clone(),
            peer: engine.clone(),
            gate: Arc::new(Gate::new(
                store.clone(),
                Tokens::read(&store).now_or_never().unwrap().unwrap(),
                false,
            )),
            store,
            address,
            keys,
            tls,
            membership: member_of(&Store::new(bucket, SystemHost::shared())),
        });
        engine
    }
}

pub fn member_of(store: &Store) -> Arc<Membership> {
    let membership = Membership::new(store.clone());
    membership.enter("any").now_or_never().unwrap().unwrap();
    membership
}

pub fn keys(store: u8) -> (Keys, Tls) {
    let keys = Keys::new(&Identity {
        id: store.into(),
        secret: [store; 32],
        rotation: Default::default(),
    });
    let tls = Tls::new(&keys, Vec::new(), None).unwrap();
    (keys, tls)
}

pub fn sale() -> Vec<Write> {
    (0..3).map(|page| Write { page, offset: 64, data: Bytes::from_static(&[7; 136]) }).collect()
}

/// Of about 1 MiB.
fn large_commit() -> Arc<Commit> {
    commit(1, (0..254).map(|page| Write::whole(page, zero_page())).collect())
}

fn has_sales(volume: &VolumeName) -> bool {
    matches!(volume.as_str(), "hot" | "quiet")
}

/// The feed of `hot` or `quiet`.
fn sales(volume: VolumeName) -> BoxStream<'static, FeedItem> {
    let commit = commit(1, sale());
    let burst = move |burst| {
        let (slots, count) =
            if volume.as_str() == "hot" { (1, burst) } else { (rand::random_range(1..26), 1) };
        let item = FeedItem::Commits(volume.clone(), vec![commit.clone(); count]);
        slots_later(slots).map(|()| item)
    };
    stream::iter([2, 3, 2, 3, 2]).cycle().then(burst).boxed()
}

async fn slots_later(slots: u32) {
    static FIRST_SLOT: LazyLock<Instant> = LazyLock::new(Instant::now);
    let slot = FIRST_SLOT.elapsed().div_duration_f64(SLOT_GAP) as u32;
    sleep_until(*FIRST_SLOT + SLOT_GAP * (slot + slots)).await;
}

async fn behave(volume: &VolumeName) -> Result<()> {
    match volume.as_str() {
        "hang" => std::future::pending().await,
        "expired" => Err(Error::Expired { oldest: Lsn(7) }),
        "damaged" => Err(Error::damaged("segment-9", "its checksum is wrong")),
        "overloaded" => Err(Error::Overloaded("wait".into())),
        _ => Ok(()),
    }
}

fn commit(lsn: u64, writes: Vec<Write>) -> Arc<Commit> {
    let head = Head { lsn: Lsn(lsn), page_count: PAGES_MAX, ..Head::default() };
    let (id, changes) = ("0123456789012345678901".parse().unwrap(), Changes::of(writes).unwrap());
    Arc::new(Commit {
        head,
        page_count_before: 0,
        id,
        digest: 0,
        attributes: Default::default(),
        changes,
    })
}

fn restore() -> Arc<Commit> {
    let plain = Commit::clone(&commit(4, Vec::new()));
    let base = Head { lsn: Lsn(3), ..Head::default() };
    let head = base.next(plain.changes.content(), 0, false, base.time);
    let attributes = fencepost_core::Attributes::with_note("restore of LSN 1");
    Arc::new(Commit { head, id: "undo".parse().unwrap(), attributes, ..plain })
}

#[async_trait]
impl Service for Scripted {
    async fn list(&self, _: &str, _: &str, _: usize) -> Result<Vec<(VolumeName, Head)>> {
        Ok(Vec::new())
    }

    async fn fork(&self, request: fencepost_service::ForkRequest) -> Result<Lsn> {
        behave(&request.volume).await.map(|()| Lsn(1))
    }

    async fn heads(&self, volumes: BTreeSet<VolumeName>) -> Result<BTreeMap<VolumeName, Head>> {
        Ok(volumes.into_iter().map(|volume| (volume, commit(1, Vec::new()).head)).collect())
    }

    async fn head(&self, volume: &VolumeName, at: At) -> Result<Head> {
        match (volume.as_str(), at) {
            ("restored", At::Lsn(Lsn(1))) => return Err(Error::Expired { oldest: Lsn(2) }),
            ("restored", At::Lsn(lsn)) => return Ok(Head { lsn, ..Head::default() }),
            ("restored", _) => return Ok(restore().head),
            ("cut-off", _) => std::future::pending().await,
            _ => {}
        }
        if let ("flaky", At::Lsn(lsn)) = (volume.as_str(), at) {
            return Ok(Head { lsn, page_count: 1000, ..Head::default() });
        }
        behave(volume).await.map(|()| commit(1, Vec::new()).head)
    }

    async fn read(
        &self,
        volume: &VolumeName,
        at: At,
        pages: &[PageNo],
    ) -> Result<(Head, Vec<Page>)> {
        if volume.as_str().starts_with("chain-") {
            self.chain_reads.fetch_add(1, SeqCst);
            std::future::pending::<()>().await;
        }
        if matches!(volume.as_str(), "queued" | "cut-off") {
            self.release.cancelled().await;
        }
        if volume.as_str() == "torn" && pages.contains(&999) {
            return Err(Error::damaged("segment-9", "it is missing"));
        }
        if volume.as_str() == "flaky" && pages.contains(&999) && !self.release.is_cancelled() {
            self.release.cancel();
            return Err(Error::Unavailable("the bucket is slow".into()));
        }
        self.pages_given.fetch_add(pages.len(), SeqCst);
        let mut head = self.head(volume, at).await?;
        head.checksum.0[0] ^= u8::from(volume.as_str() == "put-back" && at != At::Head);
        Ok((head, vec![zero_page(); pages.len()]))
    }

    async fn commits(&self, volume: &VolumeName, _: Lsn, _: usize) -> Result<Vec<Arc<Commit>>> {
        behave(volume).await?;
        Ok(Vec::from_iter((volume.as_str() == "restored").then(restore)))
    }

    async fn bulk_writes(
        &self,
        _: &VolumeName,
        _: Lsn,
        _: &Bulk,
        _: &PageSet,
    ) -> Result<Vec<Write>> {
        unreachable!("no commit here is uploaded")
    }

    async fn commit(&self, proposal: Proposal) -> Result<Lsn> {
        self.commits_started.fetch_add(1, SeqCst);
        if proposal.volume.as_str() == "slow" {
            self.release.cancelled().await;
        }
        behave(&proposal.volume).await.map(|()| proposal.base.lsn.next())
    }

    async fn upload(
        &self,
        _: &VolumeName,
        _: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Changes> {
        unreachable!("no commit here is uploaded")
    }

    fn discard(&self, _: &VolumeName, _: Bulk) {}

    async fn begin(
        &self,
        volume: &VolumeName,
        _: Option<Duration>,
        _: &[PageNo],
    ) -> Result<Box<dyn Transaction>> {
        behave(volume).await?;
        let warmed = (volume.as_str() == "cold").then(|| self.release.clone());
        static SHARED: LazyLock<Arc<Commit>> = LazyLock::new(large_commit);
        let held = match volume.as_str() {
            "queued" => vec![large_commit()],
            "crowded" => vec![SHARED.clone()],
            _ => Vec::new(),
        };
        Ok(Box::new(Attempt { _open: self.attempts.clone(), warmed, held }))
    }

    async fn preview(
        &self,
        _: &VolumeName,
        _: fencepost_core::Have,
        _: Lsn,
    ) -> Option<fencepost_service::CommitsSince> {
        None
    }

    async fn follow(&self, request: Follow) -> Result<Feed> {
        if request.prefix.as_deref() == Some("chain-") {
            let start = |number| (format!("chain-{number}").parse().unwrap(), Lsn(1).into());
            let started = FeedItem::Started((0..CHAIN_VOLUMES).map(start).collect());
            return Ok(stream::iter([Ok(started)]).boxed());
        }
        let (volume, given) = (request.cursors[0].0.clone(), self.pages_given.clone());
        behave(&volume).await?;
        let started = FeedItem::Started(vec![(volume.clone(), Lsn::EMPTY.into())]);
        if volume.as_str() == "outrun" {
            let expired = Error::ExpiredIn { volume, oldest: Lsn(1) };
            return Ok(stream::iter([Ok(started), Err(expired)]).boxed());
        }
        if has_sales(&volume) {
            return Ok(stream::iter([started]).chain(sales(volume)).map(Ok).boxed());
        }
        let commits = stream::iter(1..).map(move |lsn| {
            given.fetch_add(1, SeqCst);
            let writes = match volume.as_str() {
                "torn" | "queued" | "cut-off" => {
                    (0..1000).map(|page| Write { page, offset: 0, data: "x".into() }).collect()
                }
                _ => vec![Write::whole(0, zero_page())],
            };
            FeedItem::Commits(volume.clone(), vec![commit(lsn, writes)])
        });
        Ok(stream::iter([started]).chain(commits).map(Ok).boxed())
    }

    fn waiting(&self, _: &VolumeName) -> usize {
        0
    }

    fn status(&self) -> Status {
        Status::default()
    }
}

/// It finishes only on `hot` and `quiet`.
struct Attempt {
    _open: Arc<()>,
    /// What its reads wait for.
    warmed: Option<CancellationToken>,
    held: Vec<Arc<Commit>>,
}

#[async_trait]
impl Transaction for Attempt {
    fn base(&self) -> Base {
        Base::default()
    }

    fn held(&self) -> [&[Arc<Commit>]; 2] {
        [&self.held, &self.held]
    }

    fn page_count(&self) -> u32 {
        PAGES_MAX
    }

    async fn commits_since(
        &self,
        _: fencepost_core::Have,
    ) -> Result<fencepost_service::CommitsSince> {
        let from = Head { page_count: PAGES_MAX, ..Head::default() };
        Ok(fencepost_service::CommitsSince { from, ..Default::default() })
    }

    async fn wait_for_turn(
        self: Box<Self>,
        _: Duration,
        _: std::num::NonZeroU64,
    ) -> Result<Box<dyn Transaction>> {
        Ok(self)
    }

    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        if let Some(warmed) = &self.warmed {
            warmed.cancelled().await;
        }
        Ok(vec![zero_page(); pages.len()])
    }

    async fn commit(self: Box<Self>, proposal: Proposal, _: Option<Duration>) -> Result<Outcome> {
        if !has_sales(&proposal.volume) {
            return std::future::pending().await;
        }
        slots_later(SLOTS_IN_FLIGHT).await;
        Ok(Outcome::Done(proposal.base.lsn.next()))
    }

    async fn confirm(self: Box<Self>, _: PageSet, _: Option<Duration>) -> Result<Outcome> {
        std::future::pending().await
    }
}

/// Sends everything back.
#[async_trait]
impl Peer for Scripted {
    fn accept(&self, connection: Connection) {
        tokio::spawn(connection.stream.map(Ok).forward(connection.sink));
    }

    async fn answer(&self, question: Bytes) -> Bytes {
        question
    }
}
