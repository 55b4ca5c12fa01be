//! Named consumers.

use std::collections::BTreeMap;

use fencepost_consumers::{Cursors, heads};
use fencepost_core::{Cursor, Error, Lsn, Result, VolumeName};
use fencepost_service::{At, Follow};
use futures::{StreamExt, TryStreamExt, future::try_join, stream};

use super::{CURSOR_BYTES, Caller, LOOKUP_BYTES};

/// The cursors of one save whose checksums are looked up side by side.
const CHECKS_AT_ONCE: usize = 512;

/// A consumer, with those of its volumes that the caller may read.
pub struct Consumer {
    pub name: String,
    pub positions: Vec<Position>,
}

#[derive(serde::Serialize)]
pub struct Position {
    pub volume: VolumeName,
    pub after: Lsn,
    pub head: Lsn,
}

impl Caller {
    pub async fn save_cursors(
        &self,
        name: &str,
        cursors: BTreeMap<VolumeName, Cursor>,
    ) -> Result<()> {
        self.grant().may_steer(name)?;
        cursors.keys().try_for_each(|volume| self.grant().may_read(volume))?;
        let bytes = cursors.len() * CURSOR_BYTES;
        // Cursors never move back, so one past the head or from a lost history would skip commits
        // for good.
        let save = async {
            let heads = heads(&**self.service(), cursors.keys().cloned().collect());
            let (heads, ()) = try_join(heads, self.check_advancing(name, &cursors)).await?;
            for (volume, head) in heads {
                if cursors[&volume].lsn > head {
                    return Err(Error::NoSuchLsn { lsn: cursors[&volume].lsn, head });
                }
            }
            let lsns = cursors.into_iter().map(|(volume, cursor)| (volume, cursor.lsn));
            self.node().consumers.save(name, lsns.collect()).await
        };
        self.answer(bytes, save).await
    }

    /// Refuses a cursor whose checksum is not the history's.
    pub async fn check_cursor(&self, volume: &VolumeName, cursor: Cursor) -> Result<()> {
        self.grant().may_read(volume)?;
        self.answer(0, self.compare(volume, cursor)).await
    }

    /// The same for those of a save that move. Their commits have just been delivered, so a cache
    /// has them, whereas a consumer's other cursors may be many and old.
    async fn check_advancing(
        &self,
        name: &str,
        cursors: &BTreeMap<VolumeName, Cursor>,
    ) -> Result<()> {
        if cursors.values().all(|cursor| cursor.checksum.is_none()) {
            return Ok(());
        }
        let saved = self.node().consumers.load(name).await?.unwrap_or_default();
        let advancing = cursors.iter().filter(|(v, cursor)| Some(&cursor.lsn) > saved.get(*v));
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
                Some(name) => Vec::from_iter(self.cursors(name).await?.map(|c| (name.into(), c))),
                None => {
                    self.grant().may_observe()?;
                    self.node().consumers.list().await?
                }
            };
            let volumes = found.iter().flat_map(|(_, cursors)| cursors.keys().cloned());
            let heads = heads(&**self.service(), volumes.collect()).await?;
            let position = |(volume, after)| Position { head: heads[&volume], volume, after };
            let consumer = |(name, cursors): (String, Cursors)| Consumer {
                name,
                positions: cursors.into_iter().map(position).collect(),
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

    /// Fills in saved cursors for the volumes that `follow` covers and has no cursor for. A request
    /// that covers nothing follows every volume that the consumer has saved.
    ///
    /// A volume with nothing saved starts at 0. Its head would skip what came between two runs.
    pub(super) async fn resume(&self, name: &str, follow: &mut Follow) -> Result<()> {
        let mut saved = self.cursors(name).await?.unwrap_or_default();
        for (volume, after) in &mut follow.cursors {
            *after = after.or(Some(saved.remove(volume).unwrap_or_default().into()));
        }
        follow.prefix_from_head = false;
        let prefix = follow.prefix.as_deref().or(follow.cursors.is_empty().then_some(""));
        saved.retain(|volume, _| prefix.is_some_and(|prefix| volume.as_str().starts_with(prefix)));
        // The prefix starts these at 0 anyway, and also waits for those that do not exist yet.
        saved.retain(|_, after| follow.prefix.is_none() || *after > Lsn::EMPTY);
        follow
            .cursors
            .extend(saved.into_iter().map(|(volume, after)| (volume, Some(after.into()))));
        Ok(())
    }

    async fn cursors(&self, name: &str) -> Result<Option<Cursors>> {
        self.grant().may_observe().or_else(|_| self.grant().may_steer(name))?;
        let mut cursors = self.node().consumers.load(name).await?;
        if let Some(cursors) = &mut cursors {
            cursors.retain(|volume, _| self.grant().may_read(volume).is_ok());
        }
        Ok(cursors)
    }
}
