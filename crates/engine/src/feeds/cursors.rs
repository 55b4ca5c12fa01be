//! A feed is a cursor for each volume. Nothing is queued for it, so a slow one costs no memory and
//! cannot be skipped.

mod resting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{
    Commit, Cursor, Error, Head, Lsn, Result, Shard, Share, Timestamp, VolumeName,
};
use fencepost_service::{Allowance, Feed, FeedItem, Follow, Portion};
use futures::{
    FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream, stream::FuturesUnordered,
};
use slab::Slab;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, timeout};

use self::resting::Resting;
use super::fetch_size::FetchSize;
use super::pace;
use super::portions::{Brake, FETCH_BYTES, Lent};
use super::prefetch::{Counted, Prefetch};
use super::{Feeds, STARTS_AT_ONCE, catalog::Discovery, table::Membership};
use crate::deadline::{in_time, out_of_time};
use crate::reads::READ_COMMITS;
use crate::replicas::{After, Alerts, Replica};

const HEARTBEAT_GAP: Duration = Duration::from_secs(2);
/// How often a feed with a prefix looks for new volumes, if there may be any.
const DISCOVERY_GAP: Duration = Duration::from_millis(250);
/// A heartbeat needs a proof from each volume's sequencer, asked for since the last heartbeat and
/// at most this long ago.
const PROOF_AGE_MAX: Duration = Duration::from_secs(3);
/// A feed that has had no such proof for this long ends.
const UNPROVEN_MAX: Duration = Duration::from_secs(5);
/// The commits of one item, so that the volumes of a feed take turns.
const ITEM_COMMITS_MAX: usize = 1024;
const ITEM_BYTES_MAX: usize = 512 << 10;
/// The volumes asked of the archive at once, unless the feed is one of portions.
const FETCHES_MAX: usize = 8;
/// An item from a window is late if it begins this long before its volume's head. It then needs a
/// [turn](pace), if it has at least so many commits.
const LATE_AFTER: Duration = Duration::from_secs(1);
const TURN_COMMITS_MIN: f64 = 64.0;
/// A volume that lacks no more than this is read without a turn. A quiet one that has just woken has
/// no window yet, although its feed is current.
const UNPACED_COMMITS_MAX: u64 = 4;
/// A read of the archive that takes longer after its turn, waiting for its share included, ends the feed.
const FETCH_PATIENCE: Duration = Duration::from_secs(60);
/// How long the start of a feed waits to learn whether its cursor has expired or diverged.
const FIRST_COMMIT_PATIENCE: Duration = Duration::from_secs(1);
/// The shortest retention.
const KEPT_MIN: Duration = Duration::from_secs(1);

struct Followed {
    replica: Arc<Replica>,
    cursor: Cursor,
    progress: Progress,
    /// Whether its cursor is at a deletion, which may be its head.
    is_deleted: bool,
    /// Alive while the reader has a portion of it.
    brake: Weak<Brake>,
    /// Since its last commit, in a feed that lets volumes rest.
    idle_ticks: u32,
    /// Whether it has had an item since it was added.
    has_moved: bool,
    /// Set if it has had a turn since its last item from the window, with what that has paid for the next.
    turn: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// The feed looks at the replica whenever that alerts it.
    Watching,
    /// It waits for the archive.
    Behind,
    /// The connection's table has the cursor, and the feed's own is out of date.
    InTable,
}

/// Where a volume starts, and whether that is at a deletion.
type Start = (Arc<Replica>, Cursor, bool);

type Fetch = BoxFuture<'static, (usize, Option<Result<Prefetch>>)>;

struct Cursors {
    feeds: Arc<Feeds>,
    volumes: Slab<Followed>,
    names: BTreeSet<VolumeName>,
    shards: BTreeSet<Shard>,
    alerts: Arc<Alerts>,
    table: Option<Membership>,
    /// Volumes that wait for their turn to read the archive.
    behind: VecDeque<usize>,
    fetches: FuturesUnordered<Fetch>,
    /// By volume, fetched commits that follow its cursor.
    prefetches: BTreeMap<usize, Prefetch>,
    fetch_size: FetchSize,
    /// The last item, until the reader asks for the next.
    handed_out: Option<Counted>,
    allowance: Option<Arc<dyn Allowance>>,
    /// The read that follows a lone volume's last portion, which runs while that is decoded.
    ahead: Option<Fetch>,
    /// For a feed that follows a prefix.
    discovery: Option<Discovery>,
    /// In its place, if the prefix has very many volumes. `volumes` then has those that are awake.
    resting: Option<Resting>,
    share: Option<Share>,
    ticks: Interval,
    heartbeat_at: Instant,
    /// Whether a heartbeat waits for the commits that had just come when it was due.
    is_heartbeat_put_off: bool,
    deleted: usize,
    /// For a feed of portions.
    lent: Option<Lent>,
    /// Rows need the states around their commits, and those from before this may have expired.
    doubts_before: Timestamp,
}

impl Feeds {
    pub async fn follow(
        self: &Arc<Self>,
        request: Follow,
        table: Option<Membership>,
    ) -> Result<Feed> {
        let now = Instant::now();
        let gap = if request.prefix.is_some() { DISCOVERY_GAP } else { HEARTBEAT_GAP };
        let mut ticks = interval_at(now + gap, gap);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut feed = Cursors {
            feeds: self.clone(),
            volumes: Slab::new(),
            names: BTreeSet::new(),
            shards: BTreeSet::new(),
            alerts: Arc::default(),
            table,
            behind: VecDeque::new(),
            fetches: FuturesUnordered::new(),
            prefetches: BTreeMap::new(),
            fetch_size: FetchSize::FULL,
            handed_out: None,
            allowance: request.allowance,
            ahead: None,
            discovery: None,
            resting: None,
            share: request.share,
            ticks,
            heartbeat_at: now,
            is_heartbeat_put_off: false,
            deleted: 0,
            doubts_before: match request.in_portions {
                true => {
                    Timestamp(self.env.host.now().0.saturating_sub(KEPT_MIN.as_micros() as u64))
                }
                false => Timestamp(0),
            },
            lent: request
                .in_portions
                .then(|| Lent::new(self.lent_bytes.clone(), self.env.config.window_bytes)),
        };
        let is_one_from_now = matches!(request.cursors[..], [(_, None)]) && request.share.is_none();
        if let Some(prefix) = request.prefix {
            let (named, from_head) = ((request.cursors, request.awaited), request.prefix_from_head);
            Box::pin(feed.add_with_prefix(named, &prefix, from_head)).await?;
        } else {
            feed.add(request.cursors, request.awaited).await?;
            // A deleted volume does not keep others from being followed, but is nothing to follow.
            if is_one_from_now && feed.deleted == 1 {
                let Followed { replica, cursor, .. } = &feed.volumes[0];
                let (volume, head) = (replica.volume.clone(), cursor.lsn);
                return Err(Error::NoSuchVolume { volume, head });
            }
            feed.refuse_if_lost().await?;
        }
        let awake = feed.all().map(|it| (it.replica.volume.clone(), it.cursor));
        let started = awake.chain(feed.resting.iter().flat_map(|it| it.quiet.cursors())).collect();
        let items = stream::try_unfold(feed, |mut feed| async {
            Ok(feed.next().await?.map(|item| (item, feed)))
        });
        Ok(stream::iter([Ok(FeedItem::Started(started))]).chain(items).boxed())
    }

    async fn start_cursor(
        self: Arc<Self>,
        volume: VolumeName,
        cursor: Option<Cursor>,
        is_awaited: bool,
    ) -> Result<Start> {
        let covers = |known: &Head| {
            known.lsn > Lsn::EMPTY && cursor.is_some_and(|cursor| cursor.lsn <= known.lsn)
        };
        let _place = match self.replicas.get(&volume).and_then(|it| it.head()).filter(covers) {
            Some(_) => None,
            None => Some(self.starting[volume.shard().index()].acquire().await),
        };
        // Boxed, as a thousand volumes of each feed may wait for their places.
        let (replica, known) = Box::pin(self.reads.replica(&volume)).await?;
        let lsn = cursor.unwrap_or_default().lsn;
        let fresh_head = async {
            match is_awaited && lsn == Lsn::EMPTY {
                true => Box::pin(self.reads.fresh_head(&volume)).await,
                false => Box::pin(self.reads.head_reaching(&volume, lsn)).await,
            }
        };
        let Some(cursor) = cursor else {
            let head = fresh_head.await?;
            return Ok((replica, head.into(), head.deleted));
        };
        let head = match known {
            known if covers(&known) => known,
            _ => fresh_head.await?,
        };
        match Some(head).filter(|head| head.lsn == cursor.lsn).or(replica.state_at(cursor.lsn)) {
            Some(state) => {
                cursor.check(&volume, &state).map(|()| (replica, state.into(), state.deleted))
            }
            // The next commit shows whether the cursor is right, and has to be read anyway.
            None => Ok((replica, cursor, false)),
        }
    }
}

impl Cursors {
    fn all(&self) -> impl Iterator<Item = &Followed> {
        self.volumes.iter().map(|(_, volume)| volume)
    }

    fn has_prefix(&self) -> bool {
        self.discovery.is_some() || self.resting.is_some()
    }

    async fn add(
        &mut self,
        cursors: Vec<(VolumeName, Option<Cursor>)>,
        awaited: BTreeSet<VolumeName>,
    ) -> Result<()> {
        let mut starts = stream::iter(self.starts(cursors, awaited)?).buffered(STARTS_AT_ONCE);
        while let Some(start) = starts.try_next().await? {
            self.watch(start);
        }
        Ok(())
    }

    /// For each of these volumes that is in the feed's share and new to it.
    fn starts(
        &mut self,
        mut cursors: Vec<(VolumeName, Option<Cursor>)>,
        awaited: BTreeSet<VolumeName>,
    ) -> Result<impl ExactSizeIterator<Item: Future<Output = Result<Start>> + Send> + use<>> {
        cursors.retain(|(volume, _)| self.share.is_none_or(|share| share.covers(volume)));
        let own = self.names.len();
        cursors.retain(|(volume, _)| self.names.insert(volume.clone()));
        let covered = self.cover();
        let hold = |()| self.feeds.held.add(cursors.iter().map(|(volume, _)| volume), own);
        if let Err(refusal) = covered.and_then(hold) {
            cursors.iter().for_each(|(volume, _)| _ = self.names.remove(volume));
            return Err(refusal);
        }
        let feeds = self.feeds.clone();
        Ok(cursors.into_iter().map(move |(volume, at)| {
            let is_awaited = awaited.contains(&volume);
            feeds.clone().start_cursor(volume, at, is_awaited)
        }))
    }

    fn cover(&self) -> Result<()> {
        let resting = self.resting.as_ref().map_or(Ok(0), |it| it.quiet.count())?;
        self.allowance.as_ref().map_or(Ok(()), |it| it.cover(self.names.len().max(resting)))
    }

    fn watch(&mut self, (replica, cursor, is_deleted): Start) {
        replica.watch(&self.alerts, self.volumes.vacant_key());
        self.alerts.raise(self.volumes.vacant_key());
        self.shards.insert(replica.volume.shard());
        self.deleted += usize::from(is_deleted);
        let (progress, brake) = (Progress::Watching, Weak::new());
        self.volumes.insert(Followed {
            replica,
            cursor,
            progress,
            is_deleted,
            brake,
            idle_ticks: 0,
            has_moved: false,
            turn: None,
        });
    }

    /// Adds some volumes, and the others with this prefix. Deleted ones count: their commits are
    /// history too.
    async fn add_with_prefix(
        &mut self,
        (mut named, awaited): (Vec<(VolumeName, Option<Cursor>)>, BTreeSet<VolumeName>),
        prefix: &str,
        from_head: bool,
    ) -> Result<()> {
        let (share, quiet_past) = (self.share.unwrap_or(Share::ALL), self.feeds.quiet_past());
        self.shards.extend(share.shards());
        named.retain(|(volume, _)| share.covers(volume));
        let discovery = self.feeds.catalogs.join(&self.feeds, prefix, share);
        // One more than can be held shows that they are too many.
        let limit = quiet_past.unwrap_or(self.feeds.held.volumes_max) + 1;
        let are_many = |count: usize| quiet_past.is_some_and(|past| count > past);
        let listed = match are_many(named.len()) {
            true => Vec::new(),
            false => self.feeds.reads.list(share, prefix, "", limit, true).await?,
        };
        if are_many(named.len().max(listed.len())) {
            drop((discovery, listed));
            let others = self.let_rest((prefix, share), from_head, named).await?;
            return self.add(others, awaited).await;
        }
        self.discovery = Some(discovery);
        self.add(named, awaited).await?;
        let start = |(volume, head): (_, Head)| {
            (volume, Some(if from_head { head.into() } else { Cursor::default() }))
        };
        self.add(listed.into_iter().map(start).collect(), BTreeSet::new()).await
    }

    /// Lets a single volume's feed fail before it starts, when it can still have a status code.
    async fn refuse_if_lost(&mut self) -> Result<()> {
        let lone = self.volumes.get(0).filter(|_| self.volumes.len() == 1);
        let Some(Followed { replica, cursor, .. }) = lone else { return Ok(()) };
        let After::Gap(_) = replica.after_for_feed(cursor.lsn, self.doubts_before, 0, 0) else {
            return Ok(());
        };
        let first = self.feeds.reads.archived_log(&replica.volume, cursor.lsn, cursor.lsn.next());
        match timeout(FIRST_COMMIT_PATIENCE, first).await {
            Ok(Err(expired @ Error::Expired { .. })) => Err(expired),
            Ok(Ok(first)) if !first.is_empty() => cursor.check_next(&replica.volume, &first[0]),
            _ => Ok(()),
        }
    }

    async fn next(&mut self) -> Result<Option<FeedItem>> {
        self.handed_out = None;
        while !self.has_ended().await? {
            if self.feeds.env.is_stopping() {
                return Err(Error::Unavailable(
                    "this node is stopping; follow on from another".into(),
                ));
            }
            self.wake_due()?;
            self.start_fetches();
            let alerts = self.alerts.clone();
            let item = tokio::select! {
                biased;
                _ = self.ticks.tick() => Box::pin(self.tick()).await?,
                step = Resting::next(&mut self.resting) => self.take_step(step?).map(|()| None)?,
                Some((number, fetched)) = self.fetches.next() => {
                    self.volumes[number].progress = Progress::Watching;
                    match fetched {
                        // It has waited its time, and gives way once more.
                        None | Some(Err(Error::Overloaded(_))) => self.look(number)?,
                        Some(Ok(prefetch)) => self.deliver_fetched(number, prefetch)?,
                        Some(Err(expired @ Error::Expired { .. })) => {
                            Some(self.item(number, Err(expired), 0)?)
                        }
                        Some(Err(error)) => return Err(error),
                    }
                }
                number = alerts.next() => self.look(number)?,
                () = ready(()), if self.is_heartbeat_put_off => Box::pin(self.tick()).await?,
            };
            if item.is_some() {
                return Ok(item);
            }
        }
        Ok(None)
    }

    /// Whether every volume is deleted. A replica may be stale, so only fresh heads can say that.
    async fn has_ended(&mut self) -> Result<bool> {
        if self.has_prefix() || self.share.is_some() || self.deleted < self.volumes.len() {
            return Ok(false);
        }
        let heads = Box::pin(self.fresh_heads(self.all().collect())).await?;
        for ((_, volume), head) in self.volumes.iter_mut().zip(heads) {
            if head.lsn == volume.cursor.lsn {
                volume.cursor.check(&volume.replica.volume, &head)?;
            } else {
                volume.is_deleted = false;
                self.deleted -= 1;
            }
        }
        Ok(self.deleted == self.volumes.len())
    }

    fn fresh_heads(
        &self,
        volumes: Vec<&Followed>,
    ) -> impl Future<Output = Result<Vec<Head>>> + use<> {
        let ask = |Followed { replica, cursor, .. }: &Followed| {
            let (feeds, volume, lsn) = (self.feeds.clone(), replica.volume.clone(), cursor.lsn);
            async move { feeds.reads.head_reaching(&volume, lsn).await }
        };
        ask_all(self.feeds.clone(), Vec::from_iter(volumes.into_iter().map(ask)).into_iter())
    }

    /// Such a feed's decoder stands idle between two portions. Several volumes fill each other's gaps.
    fn has_portions_of_one(&self) -> bool {
        self.lent.is_some() && self.volumes.len() == 1 && self.resting.is_none()
    }

    fn look(&mut self, number: usize) -> Result<Option<FeedItem>> {
        let bytes_max = if self.has_portions_of_one() { FETCH_BYTES } else { ITEM_BYTES_MAX };
        let bytes_max = bytes_max.min(self.feeds.buffer.item_bytes_max());
        if self.volumes.get(number).is_some_and(|volume| volume.has_moved) {
            self.make_way(number);
        }
        let Some(volume) = self.volumes.get_mut(number) else { return Ok(None) };
        if volume.progress == Progress::InTable
            && let Some(cursor) = self.table.as_ref().and_then(|table| table.take_back(number))
        {
            (volume.cursor, volume.progress) = (cursor, Progress::Watching);
            volume.replica.watch(&self.alerts, number);
        }
        if volume.progress != Progress::Watching || volume.brake.strong_count() > 0 {
            return Ok(None);
        }
        if let Some(prefetch) = self.prefetches.remove(&number) {
            return self.deliver_fetched(number, prefetch);
        }
        let ahead = self.ahead.take_if(|_| number == 0);
        match volume.replica.after_for_feed(
            volume.cursor.lsn,
            self.doubts_before,
            ITEM_COMMITS_MAX,
            bytes_max,
        ) {
            After::Commits(commits, reaches_head) if commits.is_empty() => {
                let table = self.table.as_ref().filter(|_| reaches_head && !volume.is_deleted);
                if table
                    .is_some_and(|it| it.join(number, &volume.replica, volume.cursor, &self.alerts))
                {
                    volume.progress = Progress::InTable;
                    volume.replica.unwatch(&self.alerts);
                }
                // One whose commits have yet to reach the replica would be due again at once.
                if self.is_current(number) {
                    self.make_way(number);
                }
                Ok(None)
            }
            After::Commits(commits, reaches_head) => {
                if !self.may_send(number, &commits) {
                    return Ok(None);
                }
                self.advance(number, &commits, reaches_head)?;
                self.item(number, Ok(commits), 0).map(Some)
            }
            After::Gap(_) => {
                volume.progress = Progress::Behind;
                // Or the window would move on again while the feed waited for its first item from there.
                volume.turn = Some(0.0);
                match ahead {
                    Some(fetch) => self.fetches.push(fetch),
                    None => self.behind.push_back(number),
                }
                Ok(None)
            }
        }
    }

    /// How many times each of its commits counts for the pace. Only feeds of rows take portions.
    fn weight(&self) -> f64 {
        if self.lent.is_some() { pace::WITH_ROWS } else { 1.0 }
    }

    /// Whether these commits from the window may go now. If not, it looks again in its turn.
    fn may_send(&mut self, number: usize, commits: &[Arc<Commit>]) -> bool {
        let weight = self.weight();
        let Followed { replica, cursor, progress, turn, .. } = &mut self.volumes[number];
        let (paid, late_from) =
            (turn.take(), commits[0].head.time.0 + LATE_AFTER.as_micros() as u64);
        if replica.head().is_none_or(|head| head.time.0 < late_from) {
            return true;
        }
        let count = pace::count(commits);
        if paid.is_some() || count < TURN_COMMITS_MIN {
            self.feeds.pace.charge(weight * (count - paid.unwrap_or(0.0)));
            return true;
        }
        (*progress, *turn) = (Progress::Behind, Some(count));
        let (feeds, replica, after) = (self.feeds.clone(), replica.clone(), cursor.lsn);
        let turn = async move { feeds.pace.turn(&replica, after, count, weight).await };
        self.fetches.push(turn.map(move |()| (number, None)).boxed());
        false
    }

    fn deliver_fetched(&mut self, number: usize, prefetch: Prefetch) -> Result<Option<FeedItem>> {
        let commits = prefetch.take(self.feeds.buffer.item_bytes_max());
        let has_more = !prefetch.is_empty();
        if !has_more {
            self.fetch_size.note(prefetch.is_cut(), prefetch.commit_bytes);
        }
        if commits.is_empty() {
            return self.look(number);
        }
        self.advance(number, &commits, false)?;
        if has_more {
            self.prefetches.insert(number, prefetch);
        } else if self.has_portions_of_one() && !self.feeds.buffer.is_crowded() {
            let mut fetch = self.fetch(number);
            // The first poll starts its task.
            self.ahead =
                Some((&mut fetch).now_or_never().map_or(fetch, |done| ready(done).boxed()));
        }
        let bytes = commits.iter().map(|commit| commit.weight_bytes()).sum();
        self.item(number, Ok(commits), bytes).map(Some)
    }

    fn item(
        &mut self,
        number: usize,
        commits: Result<Vec<Arc<Commit>>>,
        fetched_bytes: usize,
    ) -> Result<FeedItem> {
        let volume = self.volumes[number].replica.volume.clone();
        let is_one = self.volumes.len() == 1 && !self.has_prefix() && self.share.is_none();
        let handed_out = commits.as_ref().ok().and_then(|it| self.feeds.buffer.hand_out(it));
        let Some(lent) = &self.lent else {
            self.handed_out = handed_out;
            return match commits {
                Err(Error::Expired { oldest }) if !is_one => {
                    Err(Error::ExpiredIn { volume, oldest })
                }
                commits => Ok(FeedItem::Commits(volume, commits?)),
            };
        };
        let charge = (fetched_bytes > 0).then(|| lent.charge(fetched_bytes));
        let brake = Brake::new(&self.alerts, number, charge, handed_out);
        self.volumes[number].brake = Arc::downgrade(&brake);
        Ok(FeedItem::Portion(Portion { volume, commits, brake }))
    }

    fn advance(
        &mut self,
        number: usize,
        commits: &[Arc<Commit>],
        reaches_head: bool,
    ) -> Result<()> {
        let volume = &mut self.volumes[number];
        let last = check_follow_on(&volume.replica, volume.cursor, commits)?;
        (volume.cursor, volume.idle_ticks, volume.has_moved) = (last.into(), 0, true);
        let is_deleted = last.deleted;
        self.deleted = self.deleted + usize::from(is_deleted) - usize::from(volume.is_deleted);
        volume.is_deleted = is_deleted;
        // It joins the table only at its next look, when its reader has these commits.
        if !reaches_head || self.table.is_some() || self.resting.is_some() {
            self.alerts.raise(number);
        }
        Ok(())
    }

    fn may_fetch(&self) -> bool {
        let most = if self.feeds.buffer.is_crowded() { 1 } else { self.fetch_size.fetches_max() };
        match &self.lent {
            Some(lent) => lent.has_room() && self.fetches.len() < most,
            None => self.fetches.len() + self.prefetches.len() < most.min(FETCHES_MAX),
        }
    }

    fn start_fetches(&mut self) {
        while !self.behind.is_empty()
            && self.may_fetch()
            && let Some(number) = self.behind.pop_front()
        {
            self.fetches.push(self.fetch(number));
        }
    }

    fn fetch(&self, number: usize) -> Fetch {
        let Followed { replica, cursor, .. } = &self.volumes[number];
        let (feeds, replica, after) = (self.feeds.clone(), replica.clone(), cursor.lsn);
        let charge = self.lent.as_ref().map(|lent| lent.charge(FETCH_BYTES));
        let (doubts_before, most) = (self.doubts_before, self.fetch_size.commits_max());
        let weight = self.weight();
        let fetch = async move {
            let _charge = charge;
            let host = feeds.env.host.clone();
            let read = async move {
                let Feeds { reads, buffer, pace, .. } = &*feeds;
                let missed = replica.head().map_or(0, |head| head.lsn.since(after));
                let mut expected = 0.0;
                if missed > UNPACED_COMMITS_MAX {
                    expected = missed.min(most).min(READ_COMMITS) as f64;
                    pace.turn(&replica, after, expected, weight).await;
                }
                let (crowd, room) = (pace.is_crowded(), buffer.room());
                let read = reads.missed_commits(&replica, after, most, doubts_before, crowd, room);
                let read = timeout(FETCH_PATIENCE, read).await;
                let read = read.unwrap_or_else(|_| Some(Err(out_of_time())))?;
                pace.charge(weight * (read.as_deref().map_or(0.0, pace::count) - expected));
                // An empty prefetch would pass for one that has been dropped.
                let whole =
                    read.and_then(|it| check_no_gap(&replica.volume, after, &it).map(|_| it));
                Some(whole.map(|commits| buffer.put(commits)))
            };
            // On a task of its own, or a subscriber's pause would use up its time.
            (number, host.run(read).await)
        };
        fetch.boxed()
    }

    /// Looks for new volumes, and sends a heartbeat if one is due and can be vouched for.
    async fn tick(&mut self) -> Result<Option<FeedItem>> {
        let was_put_off = std::mem::take(&mut self.is_heartbeat_put_off);
        if !was_put_off {
            self.tend_resting();
        }
        if let Some(discovery) = &mut self.discovery {
            let mut made = discovery.new_volumes(&self.feeds).await?;
            made.retain(|volume| !self.names.contains(volume));
            let count = self.names.len() + made.len();
            if !made.is_empty() && self.feeds.quiet_past().is_some_and(|past| count > past) {
                let why = "this feed has grown too large to go on as it began; follow on";
                return Err(Error::Unavailable(why.into()));
            }
            let cursors = made.into_iter().map(|volume| (volume, Some(Cursor::default())));
            let starts = self.starts(cursors.collect(), BTreeSet::new())?;
            if starts.len() > 0 {
                ask_all(self.feeds.clone(), starts)
                    .await?
                    .into_iter()
                    .for_each(|it| self.watch(it));
            }
        }
        if self.heartbeat_at.elapsed() < HEARTBEAT_GAP - DISCOVERY_GAP {
            return Ok(None);
        }
        let is_recent =
            |asked: Instant| asked > self.heartbeat_at && asked.elapsed() < PROOF_AGE_MAX;
        if self
            .shards
            .iter()
            .all(|shard| self.feeds.routes.proven_at(*shard).is_some_and(is_recent))
        {
            // The sequencer of a damaged shard lets nobody follow it, and says why only if it is asked.
            let is_level = self.resting.as_ref().is_none_or(|it| it.is_level(is_recent));
            let unanswered = self.all().filter(|v| v.replica.source.lock().is_unanswered());
            let by_shard = BTreeMap::from_iter(unanswered.map(|v| (v.replica.volume.shard(), v)));
            if !by_shard.is_empty() {
                self.fresh_heads(by_shard.into_values().collect()).await?;
            }
            let is_current =
                is_level && self.volumes.iter().all(|(number, _)| self.is_current(number));
            let is_late =
                !(self.fetches.is_empty() && self.prefetches.is_empty() && self.behind.is_empty());
            // A busy feed nearly always has a new commit, and would count as current only by chance.
            if is_level && !is_current && !is_late && !was_put_off {
                self.is_heartbeat_put_off = true;
                return Ok(None);
            }
            self.heartbeat_at = Instant::now();
            Ok(Some(if is_current { FeedItem::Heartbeat } else { FeedItem::CatchingUp }))
        } else if self.heartbeat_at.elapsed() > UNPROVEN_MAX {
            Err(Error::Unavailable(
                "this node cannot tell whether the feed is current; follow on from another".into(),
            ))
        } else {
            Ok(None)
        }
    }

    fn is_current(&self, number: usize) -> bool {
        let Followed { replica, cursor, progress, .. } = &self.volumes[number];
        let table = self.table.as_ref().filter(|_| *progress == Progress::InTable);
        replica.ends_by(table.map_or(cursor.lsn, |table| table.lsn(number, &replica.volume)))
    }
}

impl Drop for Cursors {
    fn drop(&mut self) {
        self.feeds.held.remove(self.names.iter());
        let Some(table) = &self.table else { return };
        for (number, volume) in &self.volumes {
            if volume.progress == Progress::InTable {
                table.leave(number, &volume.replica.volume);
            }
        }
    }
}

/// Checks that these commits are the ones after a cursor, and gives the state after them.
pub fn check_follow_on(replica: &Replica, cursor: Cursor, commits: &[Arc<Commit>]) -> Result<Head> {
    let name = &replica.volume;
    let last = check_no_gap(name, cursor.lsn, commits)?;
    match replica.state_at(cursor.lsn) {
        Some(state) => cursor.check(name, &state)?,
        None => cursor.check_next(name, &commits[0])?,
    }
    Ok(last)
}

fn check_no_gap(name: &VolumeName, after: Lsn, commits: &[Arc<Commit>]) -> Result<Head> {
    let follows_on = commits.iter().zip(after.next().0..).all(|(it, lsn)| it.lsn().0 == lsn);
    commits.last().filter(|_| follows_on).map(|last| last.head).ok_or_else(|| {
        let reason = format!("its segments lack LSN {} of {name}", after.next());
        Error::damaged(format!("shards/{}/", name.shard()), reason)
    })
}

/// Awaits the answers on a task of its own, as a feed's pause would otherwise use up their time.
async fn ask_all<T: Send + 'static>(
    feeds: Arc<Feeds>,
    questions: impl Iterator<Item: Future<Output = Result<T>> + Send> + Send + 'static,
) -> Result<Vec<T>> {
    let answers = stream::iter(questions).buffered(STARTS_AT_ONCE).try_collect();
    feeds.env.host.run(in_time(answers.boxed())).await
}
