//! Named consumers.

use std::sync::Arc;

use fencepost_consumers::{Backlog, CheckedCursors, Cursors, Heartbeat, heads};
use fencepost_core::{Cursor, Error, Gap, Lsn, Result, Share, VolumeName};
use fencepost_service::{At, FeedItem, Follow};
use futures::{StreamExt, TryStreamExt, future::try_join, stream};

use super::{CURSOR_BYTES, Caller, LOOKUP_BYTES, feed::check_cursors};

/// The cursors of one save whose checksums are looked up side by side.
const CHECKS_AT_ONCE: usize = 512;

/// A consumer, with those of its volumes that the caller may read.
pub struct Consumer {
    pub name: String,
    pub positions: Vec<Position>,
    /// Empty in a list of all consumers.
    pub gaps: Vec<Gap>,
}

#[derive(serde::Serialize)]
pub struct Position {
    pub volume: VolumeName,
    pub after: Lsn,
    pub head: Lsn,
    pub lag_seconds: u64,
}

impl Caller {
    pub async fn save_cursors(&self, name: &str, cursors: CheckedCursors) -> Result<()> {
        let bytes = cursors.len() * CURSOR_BYTES;
        let save = async {
            self.check_save(name, &cursors).await?;
            self.node().consumers.save(name, cursors).await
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
            self.check_save(name, &cursors).await?;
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
        let consumers = &self.node().consumers;
        let skip = async {
            let head = heads(&**self.service(), [volume.clone()].into()).await?[&volume].lsn;
            let gap = Gap { volume, first, last, time: consumers.now(), reason };
            gap.check(head)?;
            consumers.skip(name, gap).await
        };
        self.answer(0, skip).await
    }

    /// Cursors never move back, so one past the head or from a lost history would skip commits for
    /// good.
    async fn check_save(&self, name: &str, cursors: &CheckedCursors) -> Result<()> {
        self.grant().may_steer(name)?;
        cursors.keys().try_for_each(|volume| self.grant().may_read(volume))?;
        let heads = heads(&**self.service(), cursors.keys().cloned().collect());
        let (heads, ()) = try_join(heads, self.check_advancing(name, cursors)).await?;
        match heads.into_iter().find(|(volume, head)| cursors[volume].lsn > head.lsn) {
            Some((volume, head)) => {
                Err(Error::NoSuchLsn { lsn: cursors[&volume].lsn, head: head.lsn })
            }
            None => Ok(()),
        }
    }

    /// Refuses a cursor whose checksum is not the history's.
    pub async fn check_cursor(&self, volume: &VolumeName, cursor: Cursor) -> Result<()> {
        self.grant().may_read(volume)?;
        self.answer(0, self.compare(volume, cursor)).await
    }

    /// The same for those of a save that move. Their commits have just been delivered, so a cache
    /// has them, whereas a consumer's other cursors may be many and old.
    async fn check_advancing(&self, name: &str, cursors: &CheckedCursors) -> Result<()> {
        if cursors.values().all(|cursor| cursor.checksum.is_none()) {
            return Ok(());
        }
        let saved = self.node().consumers.load(name).await?.unwrap_or_default();
        let advancing = cursors
            .iter()
            .filter(|(v, cursor)| Some(&cursor.lsn) > saved.get(*v).map(|at| &at.lsn));
        let checks: Vec<_> =
            advancing.map(|(volume, cursor)| self.compare(volume, *cursor)).collect();
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }

    async fn compare(&self, volume: &VolumeName, cursor: Cursor) -> Result<()> {
        if cursor.checksum.is_none() {
            return Ok(());
        }
        match self.service().head(volume, At::Lsn(cursor.lsn)).await {
            // Nothing is left to compare with, and whatever uses the cursor says that it expired.
            Err(Error::Expired { .. }) => Ok(()),
            state => cursor.check(volume, &state?),
        }
    }

    /// The consumer with this name, if there is one. Without a name, all of them.
    pub async fn consumers(&self, name: Option<&str>) -> Result<Vec<Consumer>> {
        let find = async {
            let found = match name {
                Some(name) => Vec::from_iter(self.cursors(name).await?.map(|cursors| {
                    let lsns = cursors.into_iter().map(|(volume, at)| (volume, at.lsn));
                    (name.into(), Arc::new(lsns.collect()))
                })),
                None => {
                    self.grant().may_observe()?;
                    self.node().consumers.list().await?
                }
            };
            let volumes = found.iter().flat_map(|(_, cursors)| cursors.keys().cloned());
            let (service, now) = (&**self.service(), self.node().consumers.now());
            let mut backlog = Backlog::new(service, volumes.collect(), now).await?;
            let all = Vec::from_iter(found.iter().map(|(_, cursors)| &**cursors));
            backlog.date(service, &all).await;
            let mut gaps = match name {
                Some(name) => self.node().consumers.gaps(name).await?,
                None => Vec::new(),
            };
            gaps.retain(|gap| self.grant().may_read(&gap.volume).is_ok());
            let position = |(volume, &after): (&VolumeName, &Lsn)| Position {
                head: backlog.head(volume),
                lag_seconds: backlog.seconds(volume, after),
                volume: volume.clone(),
                after,
            };
            let consumer = |(name, cursors): (String, Arc<Cursors>)| Consumer {
                name,
                positions: cursors.iter().map(position).collect(),
                gaps: gaps.clone(),
            };
            Ok(found.into_iter().map(consumer).collect())
        };
        self.answer(LOOKUP_BYTES, find).await
    }

    /// Tells whether there was such a consumer.
    pub async fn remove_consumer(&self, name: &str) -> Result<bool> {
        self.grant().may_steer(name)?;
        self.answer(0, self.node().consumers.remove(name)).await
    }

    /// Fills in a consumer's saved cursors for the volumes that `follow` covers and has no cursor
    /// for. A request that covers nothing follows every volume that the consumer has saved.
    ///
    /// A volume with nothing saved starts at 0. Its head would skip what came between two runs.
    pub(super) async fn resume(&self, consumer: Option<&str>, follow: &mut Follow) -> Result<()> {
        let name = match consumer {
            Some(name) => name,
            None if follow.start_at_head => {
                return Err(Error::Invalid("`start_at_head` is for a named consumer".into()));
            }
            None => return Ok(()),
        };
        let mut saved = match self.cursors(name).await? {
            None if follow.start_at_head => self.begin_at_heads(name, follow).await?,
            saved => saved.unwrap_or_default(),
        };
        for (volume, after) in &mut follow.cursors {
            *after = after.or(Some(saved.remove(volume).unwrap_or_default()));
        }
        follow.prefix_from_head = false;
        let prefix = follow.prefix.as_deref().or(follow.cursors.is_empty().then_some(""));
        saved.retain(|volume, _| prefix.is_some_and(|prefix| volume.as_str().starts_with(prefix)));
        // The prefix starts these at 0 anyway, and also waits for those that do not exist yet.
        saved.retain(|_, after| follow.prefix.is_none() || after.lsn > Lsn::EMPTY);
        follow.cursors.extend(saved.into_iter().map(|(volume, after)| (volume, Some(after))));
        Ok(())
    }

    /// Makes a consumer where a feed from now would start, and gives its cursors. They are saved
    /// before anything is delivered, so that a second run does not start at later heads.
    async fn begin_at_heads(&self, name: &str, follow: &Follow) -> Result<CheckedCursors> {
        self.grant().may_steer(name)?;
        check_cursors(follow)?;
        let from_now = Follow { prefix_from_head: true, share: None, ..follow.clone() };
        let first = self.service().follow(from_now).await?.try_next().await?;
        let Some(FeedItem::Started(heads)) = first else {
            unreachable!("a feed begins with its cursors")
        };
        self.node().consumers.begin(name, heads.into_iter().collect()).await?;
        // Another feed may have made it first.
        Ok(self.cursors(name).await?.unwrap_or_default())
    }

    async fn cursors(&self, name: &str) -> Result<Option<CheckedCursors>> {
        self.grant().may_observe().or_else(|_| self.grant().may_steer(name))?;
        let mut cursors = self.node().consumers.load(name).await?;
        if let Some(cursors) = &mut cursors {
            cursors.retain(|volume, _| self.grant().may_read(volume).is_ok());
        }
        Ok(cursors)
    }
}
