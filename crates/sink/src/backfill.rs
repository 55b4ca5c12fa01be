//! Starts a table that was added to `--table` with the rows that it has.
//!
//! Each volume gets a snapshot at its cursor, so the feed goes on from there as if the table had
//! always been taken. Until then, that volume's files get no row of the table at all. A snapshot that
//! fails therefore holds up no other table, and can be taken later, at a later cursor.

use std::pin::pin;

use anyhow::{Context, Result};
use fencepost_client::{Client, Cursor, ErrorKind, Event, Follow, Lease, Share, VolumeName};
use futures::{Stream, StreamExt, future::OptionFuture, stream};

use super::checkpoint::{Purpose, Step};
use super::{batch::Batch, run::Sink, selection::Selection};
use crate::warn;

const SNAPSHOTS_AT_ONCE: usize = 16;

/// A volume that lacks tables.
struct Lack {
    volume: VolumeName,
    cursor: Cursor,
    has: Selection,
}

impl Sink<'_> {
    /// Writes the snapshots that the share lacks. With `false`, call it again.
    pub(super) async fn backfill(&mut self, share: Option<Share>) -> Result<bool> {
        let (checkpoint, mut lacks) = (self.target.checkpoint(), Vec::new());
        for (volume, has) in checkpoint.incomplete() {
            let is_own = self.settings.takes(volume) && share.is_none_or(|it| it.covers(volume));
            if is_own && !self.notes.unfilled.contains_key(volume) {
                let cursor = checkpoint.cursor(volume)?;
                lacks.push(Lack { volume: volume.clone(), cursor, has: has.clone() });
            }
        }
        if lacks.is_empty() {
            return Ok(true);
        }
        tracing::info!("Added tables start with their rows in {} volumes.", lacks.len());
        let mut batch = Batch::default();
        let filled = self.fill(&lacks, &mut batch).await;
        let discarded = self.target.discard(batch.into_leftovers()).await;
        filled.and(discarded.with_context(|| self.settings.cannot_write())).map(|()| false)
    }

    async fn fill(&mut self, lacks: &[Lack], batch: &mut Batch) -> Result<()> {
        let (client, tables) = (self.client, &self.settings.tables);
        let snapshot =
            |lack| snapshot(client, tables, lack).map(move |it| (lack, it)).boxed_local();
        let mut parts = stream::iter(lacks).flat_map_unordered(SNAPSHOTS_AT_ONCE, snapshot);
        let (mut interrupted, mut whole) =
            (pin!(self.interrupted.clone().cancelled_owned()), vec![]);
        loop {
            let next = tokio::select! {
                biased;
                () = &mut interrupted => None,
                Some(()) = OptionFuture::from(self.lease.map(Lease::changed)) => None,
                next = parts.next() => next,
            };
            match next {
                Some((lack, Ok(mut part))) => {
                    lack.cursor
                        .check(&lack.volume, &part.head)
                        .map_err(fencepost_client::Error::from)?;
                    part.rows.rows.retain(|row| !lack.has.has(&row.table));
                    whole.extend((!part.more).then_some(lack));
                    batch.add(part);
                }
                Some((lack @ Lack { volume, .. }, Err(error))) => {
                    let discarded = self.target.discard(batch.abandon(volume)).await;
                    discarded.with_context(|| self.settings.cannot_write())?;
                    match error.kind() {
                        // A skip has put the cursor there, where it has no table to lack.
                        ErrorKind::NotADatabase(_) => whole.push(lack),
                        _ => self.note_unfilled(volume, error)?,
                    }
                }
                None => return self.commit(&whole, batch).await.map(drop),
            }
            if batch.is_full() && !self.commit(&std::mem::take(&mut whole), batch).await? {
                return Ok(());
            }
        }
    }

    /// Fails unless the other volumes can go on.
    fn note_unfilled(&mut self, volume: &VolumeName, error: fencepost_client::Error) -> Result<()> {
        match error.kind() {
            kind if kind.is_trouble() || matches!(kind, ErrorKind::Damaged { .. }) => {
                let (cause, lack) = (error.to_string(), "the added tables until the next start");
                tracing::warn!("{cause}; {volume} lacks {lack}");
                self.notes.unfilled.insert(volume.clone(), cause);
            }
            kind if kind.is_transient() && !self.settings.once => warn(&error),
            _ => return Err(error.into()),
        }
        Ok(())
    }

    /// With `false`, another run came first.
    async fn commit(&mut self, whole: &[&Lack], batch: &mut Batch) -> Result<bool> {
        let cursors = whole.iter().map(|it| (it.volume.clone(), it.cursor.lsn, it.cursor));
        let step = Step { cursors: cursors.collect(), purpose: Purpose::Backfill, files: vec![] };
        self.write(batch, step).await.with_context(|| self.settings.cannot_write())
    }
}

/// The parts of a volume's snapshot, up to the last or to an error.
fn snapshot<'a>(
    client: &'a Client,
    tables: &[String],
    Lack { volume, cursor, has }: &Lack,
) -> impl Stream<Item = fencepost_client::Result<Event>> + use<'a> {
    // Without names it brings every table, as a feed cannot leave some out.
    let lacking = tables.iter().filter(|table| !has.has(table));
    let request = Follow::new().snapshot_at(volume.as_str(), cursor.lsn);
    let request = lacking.fold(request, |all, table| all.table(table));
    async_stream::try_stream! {
        let mut feed = client.follow(request).await?;
        loop {
            let ended = || ErrorKind::Unavailable("the node ended the snapshot".into());
            let part = feed.next().await?.ok_or_else(ended)?;
            let more = part.more;
            yield part;
            if !more {
                break;
            }
        }
    }
}
