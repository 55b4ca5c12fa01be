//! `fencepost sink`: writes rows to Parquet files, each row once.

mod folder;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::{path::PathBuf, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::builder::FalseyValueParser;
use fencepost::{Client, Event, Feed, Follow, Lsn, VolumeName};
use futures::future::OptionFuture;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use self::{folder::Folder, table::Change};
use super::{Run, follow::warn, interruption};
use crate::commands::output::Output;

/// With this much of rows in memory, they go to files without waiting for `--every`.
const HELD_BYTES_MAX: usize = 64 << 20;
/// The wait after no node answered at the start.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// It gets a folder of Parquet files for each table, and remembers how far the sink has come.
    folder: PathBuf,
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
    /// Starts from now if the folder is new, and not from the first commits.
    #[arg(long, env = "FENCEPOST_START_AT_HEAD", value_parser = FalseyValueParser::new())]
    start_at_head: bool,
    /// Stops once it has written every commit that was acknowledged before the start.
    #[arg(long, env = "FENCEPOST_ONCE", value_parser = FalseyValueParser::new())]
    once: bool,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, up to a day")
}

/// The rows since the last checkpoint that are still in memory.
#[derive(Default)]
struct Batch {
    tables: BTreeMap<Arc<str>, Vec<Change>>,
    held_bytes: usize,
    /// Those in files count too.
    rows: usize,
    /// Volumes of which a commit has come only in part. No checkpoint can describe that.
    unfinished: BTreeSet<VolumeName>,
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let mut folder = Folder::open(&self.folder)
            .with_context(|| format!("cannot write to {}", self.folder.display()))?;
        let mut awaited = self.awaited(client).await?;
        let mut feed = loop {
            match client.follow(self.request(&folder)).await {
                Err(error) if error.kind().is_transient() && !self.once => warn(&error),
                feed => break feed?,
            }
            sleep(RETRY_AFTER).await;
        };
        for (volume, lsn) in feed.cursors() {
            arrive(&mut awaited, volume, lsn);
        }
        let (mut batch, mut interrupted) = (Batch::default(), interruption()?);
        // The first checkpoint fixes where "now" was.
        let mut due = Some(Instant::now());
        let mut has_ended = false;
        loop {
            has_ended |= self.once && awaited.is_empty() && batch.unfinished.is_empty();
            let write_at = due.filter(|_| batch.unfinished.is_empty());
            if write_at.is_some_and(|at| has_ended || at <= Instant::now()) {
                self.checkpoint(client, &feed, std::mem::take(&mut batch), &mut folder, out)
                    .await?;
                due = None;
                continue;
            }
            if has_ended {
                return Ok(());
            }
            tokio::task::consume_budget().await;
            let next = tokio::select! {
                Some(()) = OptionFuture::from(write_at.map(sleep_until)) => continue,
                () = &mut interrupted => Ok(None),
                next = feed.next() => next,
            };
            match next {
                Ok(Some(event)) => {
                    arrive(&mut awaited, &event.volume, event.head.lsn);
                    batch.add(event);
                    due = due.or(Some(Instant::now() + self.every));
                    if batch.held_bytes > HELD_BYTES_MAX {
                        batch.write(&mut folder)?;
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
    fn request(&self, folder: &Folder) -> Follow {
        let from_now = self.start_at_head && folder.is_new();
        let mut follow = self.table.iter().fold(Follow::new().rows(), |all, name| all.table(name));
        let has_prefix = |volume: &&VolumeName| {
            self.prefix.as_ref().is_some_and(|prefix| volume.as_str().starts_with(prefix))
        };
        let volumes = BTreeSet::from_iter(
            self.volume.iter().chain(folder.cursors().keys().filter(has_prefix)),
        );
        for volume in volumes {
            follow = match folder.cursors().get(volume) {
                Some(cursor) => follow.resume(volume.as_str(), *cursor),
                None => follow.volume(volume.as_str(), (!from_now).then_some(Lsn::EMPTY)),
            };
        }
        match &self.prefix {
            Some(prefix) if from_now => follow.prefix_from_now(prefix),
            Some(prefix) => follow.prefix(prefix),
            None => follow,
        }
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
        mut batch: Batch,
        folder: &mut Folder,
        out: &mut Output,
    ) -> Result<()> {
        let cursors =
            Vec::from_iter(feed.checked_cursors().map(|(volume, at)| (volume.clone(), at)));
        batch.write(folder)?;
        folder.commit(&cursors)?;
        if let rows @ 1.. = batch.rows {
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
    fn add(&mut self, mut event: Event) {
        match event.more {
            true => self.unfinished.insert(event.volume.clone()),
            false => self.unfinished.remove(&event.volume),
        };
        let (rows, commit) = (std::mem::take(&mut event.rows.rows), Rc::new(event));
        self.held_bytes += if rows.is_empty() { 0 } else { size_of::<Event>() + commit.note.len() };
        for row in rows {
            self.rows += 1;
            self.held_bytes += row.weight_bytes();
            let change = Change { commit: commit.clone(), row };
            self.tables.entry(change.row.table.clone()).or_default().push(change);
        }
    }

    /// Moves the rows to files, which appear with the next checkpoint.
    fn write(&mut self, folder: &mut Folder) -> Result<()> {
        self.held_bytes = 0;
        for (name, changes) in std::mem::take(&mut self.tables) {
            folder.add(&name, |file| table::write(file, &changes))?;
        }
        Ok(())
    }
}
