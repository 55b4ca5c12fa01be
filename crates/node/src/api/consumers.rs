//! Named consumers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use fencepost_consumers::{
    Backlog, CheckedCursors, CopyId, Cursors, FixedSnapshots, Heartbeat, Page, Roll, Standing,
};
use fencepost_core::{Cursor, Error, Gap, Head, Lsn, Result, Shard, Share, VolumeName};
use fencepost_service::{At, FeedItem, Follow};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::rows::RowOptions;
use super::{CURSOR_BYTES, Caller, LOOKUP_BYTES, Node, feed::check_cursors, new_id, since};
use crate::bounds::Ticket;

/// The cursors of one save whose checksums are looked up side by side.
const CHECKS_AT_ONCE: usize = 512;
/// About what a cursor with its checksum takes between nodes.
const SENT_CURSOR_BYTES: usize = 24;

/// A consumer, with those of its volumes that the caller may read.
#[derive(Default, serde::Serialize)]
pub struct Consumer {
    pub name: String,
    /// Whether it waits for an operator, as the bucket is a copy.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    pub positions: Vec<Position>,
    /// Empty in a list of all consumers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Gap>,
}

#[derive(serde::Serialize)]
pub struct Position {
    pub after: Lsn,
    pub head: Lsn,
    pub lag_seconds: u64,
    /// Whether it has no cursor here yet. It follows a prefix.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unsaved: bool,
    pub volume: VolumeName,
}

/// Consumers with their lag. It spells out the positions of one at a time, as all may have millions.
pub struct Survey {
    found: <Roll as IntoIterator>::IntoIter,
    backlog: Backlog,
    copy: Option<CopyId>,
    gaps: Vec<Gap>,
}

impl Survey {
    /// The volume after which the next page starts, if this is not the last.
    pub fn next_page(&self) -> Option<VolumeName> {
        self.backlog.page().next().cloned()
    }
}

impl Iterator for Survey {
    type Item = Consumer;

    fn next(&mut self) -> Option<Consumer> {
        let (name, standing) = self.found.next().map(|(name, packed)| (name, packed.unpack()))?;
        let position = |(volume, after): (&VolumeName, Lsn)| Position {
            head: self.backlog.head(volume),
            lag_seconds: self.backlog.seconds(volume, after),
            unsaved: !standing.cursors.contains_key(volume),
            volume: volume.clone(),
            after,
        };
        let mut positions = Vec::from_iter(self.backlog.cursors(&standing).map(position));
        positions.sort_by(|a, b| a.volume.cmp(&b.volume));
        let unconfirmed = standing.is_unconfirmed(self.copy);
        Some(Consumer { name, unconfirmed, positions, gaps: self.gaps.clone() })
    }
}

impl Node {
    /// Makes the saves that another node has checked. Without room, it leaves them to that node.
    pub async fn save_for_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        match self.budget.admit(question.len().div_ceil(SENT_CURSOR_BYTES) * CURSOR_BYTES) {
            Ok(_ticket) => self.consumers.answer(&question).await,
            Err(_) => Bytes::new(),
        }
    }
}

impl Caller {
    pub async fn save_cursors(
        &self,
        name: &str,
        cursors: CheckedCursors,
        all_or_none: bool,
    ) -> Result<()> {
        let bytes = cursors.len() * CURSOR_BYTES;
        let save = async {
            let cursors = self.check_save(name, cursors).await?;
            match all_or_none {
                true => self.node().consumers.save_all_or_none(name, cursors).await,
                false => self.node().consumers.save(name, cursors).await,
            }
        };
        self.answer(bytes, save).await
    }

    /// Saves a worker's cursors, renews its lease, and gives its share.
    pub async fn heartbeat(
        &self,
        name: &str,
        cursors: CheckedCursors,
        heartbeat: Heartbeat,
    ) -> Result<Share> {
        let bytes = cursors.len() * CURSOR_BYTES;
        let save = async {
            let cursors = self.check_save(name, cursors).await?;
            self.node().consumers.heartbeat(name, cursors, heartbeat).await
        };
        self.answer(bytes, save).await
    }

    /// Moves a consumer's cursor past the commits from `first` to `last`, and records the gap.
    pub async fn skip(
        &self,
        name: &str,
        volume: VolumeName,
        (first, last): (Lsn, Lsn),
        reason: String,
    ) -> Result<()> {
        self.grant().may_steer(name)?;
        self.grant().may_read(&volume)?;
        let (consumers, began) = (&self.node().consumers, Instant::now());
        let check = async {
            let head = self.service().heads([volume.clone()].into()).await?[&volume];
            let gap = Gap { volume, first, last, time: consumers.now(), reason };
            gap.check(head.lsn)?;
            // A skip must not carry a cursor of a lost history over into this one.
            let saved = consumers.resume_volumes(name, [&gap.volume]).await?.remove(&gap.volume);
            if let Some(saved) = saved
                && let Err(diverged @ Error::Diverged { .. }) =
                    self.compare(&gap.volume, saved).await
            {
                return Err(diverged);
            }
            self.checked(&gap.volume, last.into(), head).await.map(|last| (gap, last))
        };
        let (gap, last) = self.answer(0, check).await?;
        self.change(began, consumers.skip(name, gap, last)).await
    }

    /// Admits and times a write that does harm if it lands after a refusal. A save does none, as it
    /// only names commits that were handled.
    async fn change<T>(&self, began: Instant, write: impl Future<Output = Result<T>>) -> Result<T> {
        let _ticket = self.admit(0)?;
        since(began, write).await.map_err(|error| match error.is_transient() {
            true => Error::OutcomeUnknown { id: new_id() },
            false => error,
        })
    }

    /// Cursors never move back, so one past the head or from a lost history would skip commits for
    /// good. Those that move are given back with their checksums, by which the consumer will learn of
    /// a bucket that is put back. The others may be many and old, so only those at a head are checked.
    async fn check_save(&self, name: &str, mut cursors: CheckedCursors) -> Result<CheckedCursors> {
        self.grant().may_steer(name)?;
        cursors.keys().try_for_each(|volume| self.grant().may_read(volume))?;
        let heads = self.heads_or_damage(&cursors);
        let saved = self.node().consumers.resume_volumes(name, cursors.keys());
        let (heads, saved) = try_join(heads, saved).await?;
        let mut checks = Vec::new();
        for (volume, cursor) in &mut cursors {
            let moves = cursor.lsn > saved.get(volume).map_or(Lsn::EMPTY, |at| at.lsn);
            let head = match &heads[&volume.shard()] {
                Ok(heads) => heads[volume],
                // The feed that starts there checks it, and the other volumes must not wait for that.
                Err(_) if !moves || cursor.checksum.is_some() => continue,
                Err(damage) => return Err(damage.clone()),
            };
            if cursor.lsn > head.lsn {
                return Err(Error::NoSuchLsn { lsn: cursor.lsn, head: head.lsn });
            }
            let is_at_head = cursor.lsn == head.lsn && head.lsn > Lsn::EMPTY;
            if is_at_head || moves {
                checks.push(async move {
                    self.checked(volume, *cursor, head).await.map(|checked| *cursor = checked)
                });
            }
        }
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect::<()>().await?;
        Ok(cursors)
    }

    async fn heads_or_damage(
        &self,
        cursors: &CheckedCursors,
    ) -> Result<BTreeMap<Shard, Result<BTreeMap<VolumeName, Head>>>> {
        let mut by_shard = BTreeMap::<_, BTreeSet<_>>::new();
        for volume in cursors.keys() {
            by_shard.entry(volume.shard()).or_default().insert(volume.clone());
        }
        let ask = async |(shard, volumes)| match self.service().heads(volumes).await {
            Err(error) if !matches!(error, Error::Damaged { .. }) => Err(error),
            heads => Ok((shard, heads)),
        };
        Ok(try_join_all(by_shard.into_iter().map(ask)).await?.into_iter().collect())
    }

    /// The cursor with the history's checksum, unless it has another.
    async fn checked(&self, volume: &VolumeName, cursor: Cursor, head: Head) -> Result<Cursor> {
        match cursor.lsn == head.lsn {
            true => cursor.check(volume, &head).map(|()| head.into()),
            false => self.compare(volume, cursor).await,
        }
    }

    /// Refuses a cursor whose checksum is not the history's.
    pub async fn check_cursor(&self, volume: &VolumeName, cursor: Cursor) -> Result<()> {
        self.grant().may_read(volume)?;
        if cursor.checksum.is_some() {
            self.answer(0, self.compare(volume, cursor)).await?;
        }
        Ok(())
    }

    async fn compare(&self, volume: &VolumeName, cursor: Cursor) -> Result<Cursor> {
        match self.service().head(volume, At::Lsn(cursor.lsn)).await {
            // Nothing is left to compare with, and whatever uses the cursor says that it expired.
            Err(Error::Expired { .. }) => Ok(cursor),
            // Damage must not stand in the way of a skip past it.
            Err(Error::Damaged { .. }) if cursor.checksum.is_none() => Ok(cursor),
            Err(error) => Err(error),
            Ok(state) => cursor.check(volume, &state).map(|()| state.into()),
        }
    }

    /// The consumer with this name, if there is one. Without a name, all of them.
    pub async fn consumers(&self, name: Option<&str>, mut page: Page) -> Result<Survey> {
        let find = async {
            let mut _ticket = None;
            let found = match name {
                Some(name) => {
                    let standing = self.standing(name, &mut page).await?;
                    let bytes = standing.as_ref().map_or(0, |it| it.cursors.len() * CURSOR_BYTES);
                    let more = bytes.checked_sub(LOOKUP_BYTES);
                    _ticket = more.map(|bytes| self.admit_read(bytes)).transpose()?;
                    Vec::from_iter(standing.map(|it| (name.into(), Arc::new(it.into()))))
                }
                None => {
                    self.grant().may_observe()?;
                    self.node().consumers.list_page(&mut page).await?
                }
            };
            let copy = self.node().consumers.unconfirmed().await?;
            let now = self.node().consumers.now();
            let backlog = Backlog::on_page(&**self.service(), &found, page, now).await?;
            let mut gaps = match name {
                Some(name) => self.node().consumers.gaps(name).await?,
                None => Vec::new(),
            };
            gaps.retain(|gap| self.grant().covers(&gap.volume));
            Ok(Survey { found: found.into_iter(), backlog, copy, gaps })
        };
        self.answer(LOOKUP_BYTES, find).await
    }

    /// Counts a survey that is to be spelled out all at once.
    pub fn admit_whole(&self, survey: &Survey) -> Result<Ticket> {
        let positions = survey
            .found
            .as_slice()
            .iter()
            .map(|(_, it)| survey.backlog.cursors(&it.unpack()).count());
        self.client().check_room()?;
        self.node().large_reads.admit(positions.sum::<usize>() * CURSOR_BYTES)
    }

    /// Tells whether there was such a consumer. One that starts afresh needs no confirmation.
    pub async fn remove_consumer(&self, name: &str) -> Result<bool> {
        self.grant().may_steer(name)?;
        let consumers = &self.node().consumers;
        let remove = async {
            let existed = consumers.remove(name).await?;
            consumers.confirm(Some(name)).await.map(|()| existed)
        };
        self.change(Instant::now(), remove).await
    }

    /// Stores a sink's count of partitions unless the consumer has one, and gives the one that counts.
    pub async fn fix_partitions(&self, name: &str, offered: u32) -> Result<u32> {
        self.grant().may_steer(name)?;
        let offered = offered.try_into();
        let offered =
            offered.map_err(|_| Error::Invalid("a topic has a partition or more".into()))?;
        Ok(self.answer(0, self.node().consumers.fix_partitions(name, offered)).await?.get())
    }

    /// Lets the consumer with this name go on in a bucket that is a copy. Without a name, all may.
    pub async fn confirm_consumers(&self, name: Option<&str>) -> Result<()> {
        name.map_or(self.grant().may_steer_all(), |name| self.grant().may_steer(name))?;
        // An unknown outcome does not carry its cause, which may be a policy's 403.
        let warn = |error: &Error| tracing::warn!("cannot confirm consumers: {error}");
        self.change(Instant::now(), self.node().consumers.confirm(name).inspect_err(warn)).await
    }

    /// Fills in a consumer's saved cursors for the volumes that `follow` covers and has no cursor
    /// for. A request that covers nothing follows every volume that the consumer has saved.
    ///
    /// A volume with nothing saved starts at 0. Its head would skip what came between two runs.
    ///
    /// Gives the prefix of a new consumer, to [store](Caller::begin_prefix) once the feed has started.
    pub(super) async fn resume(
        &self,
        consumer: Option<&str>,
        follow: &mut Follow,
    ) -> Result<Option<String>> {
        let name = match consumer {
            Some(name) => name,
            None if follow.start_at_head => {
                return Err(Error::Invalid("`start_at_head` is for a named consumer".into()));
            }
            None => return Ok(None),
        };
        // A token that only watches the consumer changes nothing of it.
        let prefix = follow.prefix.as_deref().filter(|_| self.grant().may_steer(name).is_ok());
        let shards = follow.share.filter(|_| follow.prefix.is_some()).unwrap_or(Share::ALL);
        let (mut saved, new_prefix) = match self.cursors(name, prefix, shards).await? {
            Some(saved) => (saved, None),
            None if follow.start_at_head => (self.begin_at_heads(name, follow).await?, None),
            None => (CheckedCursors::new(), prefix.map(String::from)),
        };
        let mut awaited = BTreeSet::from_iter(at_their_starts(&saved));
        for (volume, after) in &mut follow.cursors {
            *after = after.or(Some(saved.remove(volume).unwrap_or_default()));
        }
        follow.prefix_from_head = false;
        let prefix = follow.prefix.as_deref().or(follow.cursors.is_empty().then_some(""));
        saved.retain(|volume, _| prefix.is_some_and(|prefix| volume.as_str().starts_with(prefix)));
        // The prefix starts these at 0 anyway, and also waits for those that do not exist yet.
        saved.retain(|_, after| follow.prefix.is_none() || after.lsn > Lsn::EMPTY);
        follow.cursors.extend(saved.into_iter().map(|(volume, after)| (volume, Some(after))));
        follow.awaited.extend(follow.cursors.iter().filter_map(|(it, _)| awaited.take(it)));
        Ok(new_prefix)
    }

    /// Makes a consumer of a prefix, unless its feed is bound to end at one of the cursors `needed`.
    /// It would be left behind, and hold retention back.
    pub(super) async fn begin_prefix(
        &self,
        name: &str,
        prefix: &str,
        needed: CheckedCursors,
    ) -> Result<()> {
        let consumers = &self.node().consumers;
        match consumers.check_unexpired(needed).await {
            // A feed may go on beside a damaged shard.
            Ok(()) | Err(Error::Damaged { .. }) => {
                consumers.resume(name, Some(prefix)).await.map(drop)
            }
            refusal => refusal,
        }
    }

    /// Makes a consumer where a feed from now would start, and gives its cursors. They are saved
    /// before anything is delivered, so that a second run does not start at later heads.
    async fn begin_at_heads(&self, name: &str, follow: &Follow) -> Result<CheckedCursors> {
        self.grant().may_steer(name)?;
        let heads = self.start_from_now(Follow { share: None, ..follow.clone() }).await?;
        self.node().consumers.begin(name, heads).await?;
        // Another feed may have made it first.
        Ok(self.cursors(name, follow.prefix.as_deref(), Share::ALL).await?.unwrap_or_default())
    }

    /// The LSNs of a worker's snapshots. The first worker to ask fixes them at the heads, for all.
    /// `None` for any other feed, which takes its own.
    ///
    /// One that does not ask still gets those that are due. Its reader may have a part of one, and
    /// would take the commits before it for repeats.
    ///
    /// Call it before [`Caller::resume`], as a snapshot is forgotten once its cursor is saved.
    pub(super) async fn fixed_snapshots(
        &self,
        consumer: Option<&str>,
        follow: &Follow,
        RowOptions { snapshots, tables, .. }: &RowOptions,
    ) -> Result<Option<Cursors>> {
        let (consumers, mut prefix) = (&self.node().consumers, follow.prefix.as_deref());
        let is_worker = follow.share.is_some() && (prefix.is_some() || !follow.cursors.is_empty());
        let Some(name) = consumer.filter(|it| is_worker && self.grant().may_steer(it).is_ok())
        else {
            return Ok(None);
        };
        let mut named = Vec::from_iter(follow.cursors.iter().map(|(volume, _)| volume.clone()));
        let tables = tables.names();
        // A consumer that is to start at the heads must not be made before that.
        if !snapshots.of_all || follow.start_at_head {
            let (own, prefix) = (BTreeSet::from_iter(named), prefix.take());
            named = consumers.due_snapshots(name).await?;
            named.retain(|it| {
                own.contains(it) || prefix.is_some_and(|start| it.as_str().starts_with(start))
            });
            named.extend(snapshots.named.keys().filter(|_| !follow.start_at_head).cloned());
            named.sort_unstable();
            named.dedup();
            if named.is_empty() {
                return Ok(None);
            }
        }
        loop {
            if let Some(fixed) = consumers.snapshots(name, prefix, &named, tables).await? {
                return Ok(Some(fixed));
            }
            // One that waits to be confirmed must fail here.
            let saved = consumers.resume(name, None).await?.unwrap_or_default();
            let cursors = named.iter().map(|volume| (volume.clone(), None)).collect();
            let all = Follow {
                cursors,
                awaited: at_their_starts(&saved).collect(),
                prefix: prefix.map(String::from),
                share: Some(Share::ALL),
                ..follow.clone()
            };
            let heads = self.start_from_now(all).await?;
            let lsns = heads.into_iter().map(|(volume, head)| (volume, head.lsn)).collect();
            let prefixes = prefix.map(String::from).into_iter().collect();
            consumers
                .fix_snapshots(name, FixedSnapshots { lsns, prefixes, tables: tables.into() })
                .await?;
        }
    }

    async fn start_from_now(&self, follow: Follow) -> Result<CheckedCursors> {
        check_cursors(&follow)?;
        let from_now = Follow { prefix_from_head: true, ..follow };
        match self.service().follow(from_now).await?.try_next().await? {
            Some(FeedItem::Started(heads)) => Ok(heads.into_iter().collect()),
            _ => unreachable!("a feed begins with its cursors"),
        }
    }

    fn may_watch(&self, name: &str) -> Result<()> {
        self.grant().may_observe().or_else(|_| self.grant().may_steer(name))
    }

    async fn standing(&self, name: &str, page: &mut Page) -> Result<Option<Standing>> {
        self.may_watch(name)?;
        let packed = self.node().consumers.packed(name).await?;
        let mut standing = packed.map(|it| page.take(&it, |volume| self.grant().covers(volume)));
        if let Some(Standing { prefixes, .. }) = &mut standing {
            let covered = prefixes.iter().filter_map(|it| self.grant().narrow_feed(it).ok());
            *prefixes = covered.map(String::from).collect();
        }
        Ok(standing)
    }

    pub(super) async fn cursors(
        &self,
        name: &str,
        prefix: Option<&str>,
        shards: Share,
    ) -> Result<Option<CheckedCursors>> {
        self.may_watch(name)?;
        let mut cursors = self.node().consumers.resume_if_begun(name, prefix, shards).await?;
        if let Some(cursors) = &mut cursors {
            cursors.retain(|volume, _| self.grant().covers(volume));
        }
        Ok(cursors)
    }
}

/// A consumer may save such a cursor before the volume is made.
fn at_their_starts(saved: &CheckedCursors) -> impl Iterator<Item = VolumeName> {
    saved.iter().filter(|(_, at)| at.lsn == Lsn::EMPTY).map(|(volume, _)| volume.clone())
}
