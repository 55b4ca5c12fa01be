//! Puts a node's parts together, and presents them to its faces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use fencepost_bucket::{Store, Urgency};
use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::{
    Attributes, Bulk, Changes, Commit, Have, Head, Lane, Lsn, Page, PageNo, PageSet, Proposal,
    Result, Share, Tenure, VolumeName, Write,
};
use fencepost_edge::Start;
use fencepost_history::{FetchQueue, History};
use fencepost_service::{
    At, CommitsSince, Feed, Follow, ForkRequest, Homes, LaneStatus, Network, Service, Status,
    Transaction,
};
use futures::stream::BoxStream;
use tokio::time::{Instant, timeout};

use crate::lanes::{Departure, Lanes};
use crate::links::{Linker, Routes};
use crate::transport::{Detector, Path};
use crate::{
    config::Config, deadline::in_time, edge::Transactions, env::Env, feeds::Feeds, homes::Directory,
};
use crate::{pages::Pages, planning, readers::Readers, reads::Reads, replicas::Replicas};

/// One part in this many of the cache holds segment blocks, and the rest page images.
const BLOCK_CACHE_SHARE: usize = 6;
/// Fetches in flight may come to one part in this many of the cache.
const FETCH_SHARE: usize = 8;
/// With the default cache, that is one part in this many of the memory. Misses get as much beside a
/// smaller cache, up to half of that, as a lost zone's shops all wait for theirs at once.
const MISS_SHARE: usize = 32;
/// How long a node that is stopping tries to pass its lanes on.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// How long it goes on writing its cache to disk meanwhile.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(1);

/// A running node. Its tasks last as long as its host.
pub struct Engine {
    pub(crate) env: Arc<Env>,
    pub(crate) routes: Arc<Routes>,
    pub(crate) lanes: Arc<Lanes>,
    pub(crate) replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    pub(crate) pages: Arc<Pages>,
    pub(crate) feeds: Arc<Feeds>,
    transactions: Arc<Transactions>,
    homes: Directory,
}

impl Engine {
    /// Starts a node on a store whose conditional puts have been proved.
    pub fn start(config: Config, store: Store, network: Arc<dyn Network>) -> Arc<Self> {
        let routes = Arc::new(Routes::new());
        let detector = Arc::new(Detector::new(network.clone(), store.clone()));
        let readers =
            Arc::new(Readers::new(config.address.clone(), routes.clone(), detector.clone()));
        let block_bytes = config.cache_bytes / BLOCK_CACHE_SHARE;
        let image_bytes = config.cache_bytes - block_bytes;
        let miss_bytes = (config.memory_bytes / MISS_SHARE).min(config.cache_bytes / 2);
        let parents = Arc::new(crate::pages::ParentPages::default());
        let history = History::new(store.at_most(Urgency::Data), block_bytes, Some(readers))
            .with_parents(parents.clone())
            .with_tuning(config.tuning.history)
            .with_queue(FetchQueue::with_misses(
                config.tuning.fetch_bytes_max.min(config.cache_bytes / FETCH_SHARE),
                config.tuning.fetch_bytes_max.min(miss_bytes),
            ));
        let host = store.host().clone();
        let (stopping, mailboxes, twins, lateness, ticks) = Default::default();
        let env = Arc::new(Env {
            volume_tables: crate::lanes::volume_tables(&config),
            config,
            host,
            store,
            network,
            detector,
            history,
            cache: crate::cache::Budget::new(image_bytes),
            lanes_here: Default::default(),
            stopping,
            mailboxes,
            twins,
            lateness,
            ticks,
            commit_waits: Default::default(),
        });
        let lanes = Lanes::new(env.clone());
        let replicas = Replicas::start(env.clone(), routes.clone());
        Linker::start(env.clone(), routes.clone(), lanes.clone(), replicas.clone());
        env.host.detach(planning::run(env.clone(), lanes.clone(), routes.clone()));
        let reads = Reads::new(env.clone(), routes.clone(), replicas.clone());
        let pages = Pages::start(env.clone(), routes.clone(), replicas.clone(), reads.clone());
        parents.connect(&pages);
        let feeds = Feeds::new(env.clone(), routes.clone(), replicas.clone(), reads.clone());
        let transactions = Transactions::start(
            env.clone(),
            routes.clone(),
            replicas.clone(),
            reads.clone(),
            pages.clone(),
        );
        env.host.detach(reads.clone().forget_expired());
        env.host.detach(crate::forks::fence_abandoned(
            lanes.clone(),
            reads.clone(),
            transactions.clone(),
        ));
        let homes = Directory::new(
            env.clone(),
            routes.clone(),
            replicas.clone(),
            reads.clone(),
            pages.clone(),
        );
        Arc::new(Self { env, routes, lanes, replicas, reads, pages, feeds, transactions, homes })
    }

    /// Ends feeds and passes this node's lanes on. Other requests are still served.
    pub async fn stop(&self) {
        self.env.stopping.store(true, Relaxed);
        self.replicas.alert_all();
        let saved = timeout(CHECKPOINT_PATIENCE, self.pages.checkpoint_all());
        _ = futures::join!(self.await_lanes_passed_on(), saved);
        self.lanes.running().iter().for_each(|running| running.end(Departure::Stopping));
    }

    /// Its patience does not count the wait for open transactions.
    async fn await_lanes_passed_on(&self) {
        let passed_on = || async {
            for lane in Lane::all() {
                if let Some(running) = self.lanes.settled(lane).await {
                    running.ended().await;
                }
            }
        };
        if timeout(STOP_PATIENCE, passed_on()).await.is_err()
            && self.lanes.running().iter().any(|it| it.has_slow_holders.load(Relaxed))
        {
            _ = timeout(crate::lanes::UNLOCK_TIME_MAX, passed_on()).await;
        }
    }

    /// Drops from memory and disk every state of these volumes that the bucket has dropped.
    pub async fn forget_erased(self: Arc<Self>, volumes: Vec<VolumeName>) -> Result<()> {
        self.reads.forget_erased(&volumes).await?;
        if let Some(keeper) = self.feeds.keepers.own() {
            volumes.iter().for_each(|volume| keeper.forget(volume));
        }
        self.pages.clear_disk_of(&volumes).await
    }

    fn lane_status(&self, lane: Lane) -> LaneStatus {
        let Some(link) = self.routes.link_of(lane) else {
            let damage = self.routes.damage(lane).as_ref().map(ToString::to_string);
            return LaneStatus {
                lane: lane.0,
                route: "none".into(),
                damage,
                ..LaneStatus::default()
            };
        };
        let report = link.report();
        let route = match link.path {
            Path::Local | Path::Direct => "direct",
            Path::Tunnel => "relay",
            Path::Inbox => "inbox",
        };
        LaneStatus {
            lane: lane.0,
            sequencer: report.sequencer.clone(),
            standby: report.standby.clone(),
            epoch: report.epoch.number,
            route: route.into(),
            damage: None,
            shards: report.serving.len(),
            shard_numbers: report.serving.clone(),
            damaged_shards: report.damaged.0.clone(),
            volumes: report.load.volumes,
            commits_per_s: report.load.commits_per_s,
            uncompacted_bytes: report.load.uncompacted_bytes,
            hottest: report.load.hottest.clone(),
            fullest: report.fullest.0.clone(),
        }
    }
}

#[async_trait]
impl Service for Engine {
    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<(VolumeName, Head)>> {
        in_time(self.reads.list(Share::ALL, prefix, after, limit, false)).await
    }

    async fn list_partly(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
        with_deleted: bool,
    ) -> Result<(Vec<(VolumeName, Head)>, Option<fencepost_core::Error>)> {
        in_time(self.reads.list_partly(Share::ALL, prefix, after, limit, with_deleted)).await
    }

    async fn heads(&self, volumes: BTreeSet<VolumeName>) -> Result<BTreeMap<VolumeName, Head>> {
        in_time(self.reads.heads(volumes)).await
    }

    async fn head(&self, volume: &VolumeName, at: At) -> Result<Head> {
        in_time(self.reads.head(volume, at)).await
    }

    async fn read(
        &self,
        volume: &VolumeName,
        at: At,
        pages: &[PageNo],
    ) -> Result<(Head, Vec<Page>)> {
        in_time(self.pages.read(volume, at, pages)).await
    }

    fn read_now(&self, volume: &VolumeName, state: Head, pages: &[PageNo]) -> Option<Vec<Page>> {
        self.pages.read_now(volume, state, pages)
    }

    async fn commits(
        &self,
        volume: &VolumeName,
        after: Lsn,
        limit: usize,
    ) -> Result<Vec<Arc<Commit>>> {
        in_time(self.reads.commits(volume, after, limit)).await
    }

    async fn attributes(
        &self,
        volume: &VolumeName,
        after: Lsn,
        upto: Lsn,
    ) -> Result<Vec<(Head, Attributes)>> {
        in_time(self.reads.attributes(volume, after, upto)).await
    }

    async fn bulk_writes(
        &self,
        volume: &VolumeName,
        lsn: Lsn,
        bulk: &Bulk,
        pages: &PageSet,
    ) -> Result<Vec<Write>> {
        in_time(self.reads.uploaded_writes(volume, lsn, bulk, pages)).await
    }

    async fn commit(&self, proposal: Proposal) -> Result<Lsn> {
        self.transactions.commit(proposal, Instant::now() + REQUEST_TIME_MAX).await
    }

    async fn fork(&self, request: ForkRequest) -> Result<Lsn> {
        crate::forks::fork((&self.env, &self.reads, &self.transactions), request).await
    }

    async fn upload(
        &self,
        volume: &VolumeName,
        writes: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Changes> {
        self.transactions.upload(volume, writes).await
    }

    fn discard(&self, volume: &VolumeName, upload: Bulk) {
        let (history, volume) = (self.env.history.clone(), volume.clone());
        self.env.host.detach(async move { history.discard(&volume, &upload).await });
    }

    async fn begin(
        &self,
        volume: &VolumeName,
        turn: Option<Duration>,
        first_pages: &[PageNo],
    ) -> Result<Box<dyn Transaction>> {
        self.transactions.begin(volume, turn, first_pages, None).await
    }

    async fn begin_chainable(
        &self,
        volume: &VolumeName,
        first_pages: &[PageNo],
        chainer: fencepost_core::Chainer,
    ) -> Result<Box<dyn Transaction>> {
        self.transactions.begin(volume, None, first_pages, Some(chainer)).await
    }

    async fn begin_unchecked(
        &self,
        volume: &VolumeName,
        turn: Duration,
    ) -> Result<Box<dyn Transaction>> {
        self.transactions.begin_unchecked(volume, Start::Turn(turn)).await
    }

    async fn begin_reserved(
        &self,
        volume: &VolumeName,
        turn: Duration,
    ) -> Result<Box<dyn Transaction>> {
        self.transactions.begin_unchecked(volume, Start::ReservedTurn(turn)).await
    }

    async fn admit(&self, volume: &VolumeName) -> Result<()> {
        self.transactions.admit(volume).await
    }

    fn begin_optimistic(
        &self,
        volume: &VolumeName,
        tenure: Option<Tenure>,
    ) -> Option<Box<dyn Transaction>> {
        self.transactions.begin_optimistic(volume, tenure)
    }

    async fn preview(&self, volume: &VolumeName, have: Have, seen: Lsn) -> Option<CommitsSince> {
        self.transactions.preview(volume, have, seen).await
    }

    async fn follow(&self, request: Follow) -> Result<Feed> {
        in_time(self.feeds.follow_partly(request, None)).await
    }

    fn cursor_table(&self) -> Option<Arc<dyn fencepost_service::CursorTable>> {
        Some(crate::feeds::Table::new(self.feeds.clone()))
    }

    fn want_rows(&self, volume: &VolumeName) {
        self.replicas.want_rows(volume);
    }

    fn rows_wanted_at(&self, volume: &VolumeName) -> Option<(Lsn, Duration)> {
        self.replicas.get(volume)?.rows_wanted_at()
    }

    fn serve_rows(&self, keeper: std::sync::Weak<dyn fencepost_service::RowKeeper>) {
        self.feeds.keepers.set_own(keeper);
    }

    async fn find_rows(
        &self,
        volume: &VolumeName,
        commits: &[(Lsn, fencepost_core::Checksum)],
        may_decode: bool,
    ) -> Vec<Option<bytes::Bytes>> {
        self.feeds.keepers.find(volume, commits, may_decode).await
    }

    async fn await_spare_time(&self, work: fencepost_service::Deferrable<'_>) {
        self.feeds.await_spare_time(work).await;
    }

    fn refuse_erased(&self, volume: &VolumeName, state: Lsn) -> Result<()> {
        self.reads.refuse_erased(volume, state)
    }

    fn waiting(&self, volume: &VolumeName) -> usize {
        self.transactions.waiting(volume)
    }

    fn homes(&self) -> Option<&dyn Homes> {
        Some(&self.homes)
    }

    fn status(&self) -> Status {
        Status {
            address: self.env.config.address.clone(),
            members: self.routes.members.lock().list.clone(),
            lanes: self.routes.lanes().into_iter().map(|lane| self.lane_status(lane)).collect(),
            volumes_followed: self.replicas.count(),
            window_bytes: self.replicas.window_bytes(),
            disk_cache_bytes: self.pages.disk_bytes(),
            page_cache_bytes: self.replicas.budget.used_bytes(),
            takeovers: self.lanes.takeovers(),
            commit_waits: *self.env.commit_waits.lock(),
        }
    }
}
