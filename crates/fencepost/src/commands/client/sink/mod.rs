//! `fencepost sink`: writes rows to Parquet files, each row once.

mod bucket;
mod checkpoint;
mod columns;
mod folder;
mod table;
mod target;

use std::collections::{BTreeMap, BTreeSet};
use std::{path::PathBuf, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::builder::{BoolishValueParser, FalseyValueParser};
use fencepost::{Client, Cursor, Event, Feed, Follow, Lsn, VolumeName};
use futures::{FutureExt, future::OptionFuture};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::{checkpoint::Checkpoint, table::Change, target::Target};
use super::{Run, follow::warn, interruption};
use crate::commands::output::Output;

/// With this much of rows in memory, they go to files without waiting for `--every`.
const HELD_BYTES_MAX: usize = 64 << 20;
/// The wait after no node answered at the start, or after the bucket failed.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX.
    ///
    /// It gets a folder of Parquet files for each table, and remembers how far the sink has come.
    target: PathBuf,
    /// One volume, or several.
    #[arg(required_unless_present = "prefix")]
    volume: Vec<VolumeName>,
    /// Takes every volume whose name starts with this, those made later included.
    #[arg(long, env = "FENCEPOST_PREFIX")]
    prefix: Option<String>,
    /// Takes only these tables, with commas between.
    #[arg(long, env = "FENCEPOST_TABLE", value_delimiter = ',')]
    table: Vec<String>,
    /// How long rows wait for others to share their files.
    #[arg(long, env = "FENCEPOST_EVERY", value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    every: Duration,
    /// Also saves its cursors under this name, which shows its lag and holds retention back.
    #[arg(long, env = "FENCEPOST_CONSUMER", value_name = "NAME")]
    consumer: Option<VolumeName>,
    /// Starts from now if the target is new, and not from the first commits.
    #[arg(long, env = "FENCEPOST_START_AT_HEAD", value_parser = FalseyValueParser::new())]
    start_at_head: bool,
    /// Stops once it has written every commit that was acknowledged before the start.
    #[arg(long, env = "FENCEPOST_ONCE", value_parser = FalseyValueParser::new())]
    once: bool,
    /// Without keys for the bucket, ask the cloud's metadata service for this machine's role.
    #[arg(long, env = "FENCEPOST_ROLE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    role_credentials: bool,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, up to a day")
}

/// The rows since the last checkpoint, and where they go.
struct Batch {
    target: Target,
    /// The one that will commit them.
    checkpoint: Checkpoint,
    /// Those that are still in memory.
    tables: BTreeMap<Arc<str>, Vec<Change>>,
    held_bytes: usize,
    /// Those in files count too.
    rows: usize,
    /// Volumes of which a commit has come only in part, with its rows so far. No checkpoint can
    /// describe that.
    unfinished: BTreeMap<VolumeName, u64>,
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let give_up = CancellationToken::new();
        if self.once {
            give_up.cancel();
        }
        let (target, checkpoint) =
            Target::open(&self.target, self.role_credentials, give_up.clone())
                .await
                .with_context(|| self.cannot_write())?;
        let mut awaited = self.awaited(client).await?;
        let mut feed = loop {
            match client.follow(self.request(&checkpoint)?).await {
                Err(error) if error.kind().is_transient() && !self.once => warn(&error),
                feed => break feed?,
            }
            sleep(RETRY_AFTER).await;
        };
        for (volume, lsn) in feed.cursors() {
            arrive(&mut awaited, volume, lsn);
        }
        let (mut batch, signal) = (Batch::new(target, checkpoint), interruption()?);
        // A task of its own, so that it also ends the wait for a bucket that fails.
        let mut interrupted = tokio::spawn(signal.map(move |()| give_up.cancel()));
        // The first checkpoint fixes where "now" was.
        let mut due = Some(Instant::now());
        let mut has_ended = false;
        loop {
            has_ended |= self.once && awaited.is_empty() && batch.unfinished.is_empty();
            let write_at = due.filter(|_| batch.unfinished.is_empty());
            if write_at.is_some_and(|at| has_ended || at <= Instant::now()) {
                self.checkpoint(client, &feed, &mut batch, out).await?;
                due = None;
                continue;
            }
            if has_ended {
                return Ok(());
            }
            tokio::task::consume_budget().await;
            let next = tokio::select! {
                Some(()) = OptionFuture::from(write_at.map(sleep_until)) => continue,
                _ = &mut interrupted => Ok(None),
                next = feed.next() => next,
            };
            match next {
                Ok(Some(event)) => {
                    arrive(&mut awaited, &event.volume, event.head.lsn);
                    batch.add(event);
                    due = due.or(Some(Instant::now() + self.every));
                    if batch.held_bytes > HELD_BYTES_MAX {
                        batch.stage().await.with_context(|| self.cannot_write())?;
                        due = Some(Instant::now());
                    }
                }
                Ok(None) => has_ended = true,
                Err(error) if error.kind().is_transient() && !self.once => warn(&error),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

impl Args {
    fn cannot_write(&self) -> String {
        format!("cannot write to {}", self.target.display())
    }

    fn request(&self, checkpoint: &Checkpoint) -> Result<Follow> {
        let (from_now, cursors) =
            (self.start_at_head && checkpoint.is_new(), checkpoint.cursors()?);
        let mut follow = self.table.iter().fold(Follow::new().rows(), |all, name| all.table(name));
        let has_prefix = |volume: &&VolumeName| {
            self.prefix.as_ref().is_some_and(|prefix| volume.as_str().starts_with(prefix))
        };
        let volumes =
            BTreeSet::from_iter(self.volume.iter().chain(cursors.keys().filter(has_prefix)));
        for volume in volumes {
            follow = match cursors.get(volume) {
                Some(cursor) => follow.resume(volume.as_str(), *cursor),
                None => follow.volume(volume.as_str(), (!from_now).then_some(Lsn::EMPTY)),
            };
        }
        Ok(match &self.prefix {
            Some(prefix) if from_now => follow.prefix_from_now(prefix),
            Some(prefix) => follow.prefix(prefix),
            None => follow,
        })
    }

    /// The heads that `--once` waits for.
    async fn awaited(&self, client: &Client) -> Result<BTreeMap<VolumeName, Lsn>> {
        if !self.once {
            return Ok(BTreeMap::new());
        }
        let named =
            self.volume.iter().fold(Follow::new(), |all, name| all.volume(name.as_str(), None));
        let from_now = self.prefix.iter().fold(named, |all, prefix| all.prefix_from_now(prefix));
        let heads = client.follow(from_now).await?;
        Ok(heads.cursors().map(|(volume, lsn)| (volume.clone(), lsn)).collect())
    }

    async fn checkpoint(
        &self,
        client: &Client,
        feed: &Feed,
        batch: &mut Batch,
        out: &mut Output,
    ) -> Result<()> {
        let cursors =
            Vec::from_iter(feed.checked_cursors().map(|(volume, at)| (volume.clone(), at)));
        if let rows @ 1.. = batch.commit(&cursors).await.with_context(|| self.cannot_write())? {
            out.result(|| json!({"rows": rows}), format_args!("Rows written: {rows}."))?;
            out.flush()?;
        }
        let Some(name) = &self.consumer else { return Ok(()) };
        match client.save_cursors(name.as_str(), cursors).await {
            Err(error) if error.kind().is_transient() => warn(&error),
            saved => saved?,
        }
        Ok(())
    }
}

fn arrive(awaited: &mut BTreeMap<VolumeName, Lsn>, volume: &VolumeName, lsn: Lsn) {
    if awaited.get(volume).is_some_and(|head| *head <= lsn) {
        awaited.remove(volume);
    }
}

impl Batch {
    fn new(target: Target, checkpoint: Checkpoint) -> Self {
        let (tables, unfinished) = Default::default();
        Self { target, checkpoint, tables, held_bytes: 0, rows: 0, unfinished }
    }

    fn add(&mut self, mut event: Event) {
        let first = self.unfinished.remove(&event.volume).unwrap_or(0);
        if event.more {
            self.unfinished.insert(event.volume.clone(), first + event.rows.rows.len() as u64);
        }
        let (rows, commit) = (std::mem::take(&mut event.rows.rows), Rc::new(event));
        self.held_bytes += if rows.is_empty() { 0 } else { size_of::<Event>() + commit.note.len() };
        for (seq, row) in (first..).zip(rows) {
            self.rows += 1;
            self.held_bytes += row.weight_bytes();
            let change = Change { commit: commit.clone(), seq, row };
            self.tables.entry(change.row.table.clone()).or_default().push(change);
        }
    }

    /// Moves the rows to files, which appear with the next checkpoint.
    async fn stage(&mut self) -> Result<()> {
        self.held_bytes = 0;
        for (name, changes) in std::mem::take(&mut self.tables) {
            let file = table::encode(&changes, self.checkpoint.columns_mut(&name))?;
            self.target.stage(&self.checkpoint.add_file(&name), file).await?;
        }
        Ok(())
    }

    /// Makes the rows appear, as those up to these cursors. Gives their number.
    async fn commit(&mut self, cursors: &[(VolumeName, Cursor)]) -> Result<usize> {
        self.stage().await?;
        self.checkpoint.advance(cursors);
        self.target.commit(&mut self.checkpoint).await?;
        Ok(std::mem::take(&mut self.rows))
    }
}
