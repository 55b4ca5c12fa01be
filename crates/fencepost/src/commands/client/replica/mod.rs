//! `fencepost replica`: keeps a local SQLite file current.
//!
//! Commits are first *staged* in a temporary file, for as long as the network takes. Between two
//! commits, all that is staged goes into the replica as one SQLite transaction. So readers see only
//! states that the volume had, and never wait for the network.

mod file;
mod position;
mod staged;
mod wal;

use std::path::{Path, PathBuf};
use std::{ops::ControlFlow, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use fencepost::{At, Client, Detail, ErrorKind, Follow, Lsn, VolumeName};
use futures::{TryStreamExt, future::OptionFuture};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use self::file::{Applied, Replica};
use super::{Run, follow::warn};
use crate::commands::output::{Output, printable, remark};

/// After a write, commits gather for at least this long, and for three times as long as it took.
const REST_MIN: Duration = Duration::from_millis(50);
/// The wait after another program would not let go, or after no node answered.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    volume: VolumeName,
    /// Other programs may read it at any time. FILE-replica says which state it has.
    file: PathBuf,
    /// Stops once the file has every commit that was acknowledged before the start.
    #[arg(long, env = "FENCEPOST_ONCE", value_parser = BoolishValueParser::new())]
    once: bool,
    /// Also takes indexes that belong to the nodes, in which a reader with another SQLite may miss rows.
    #[arg(long, env = "FENCEPOST_ANY_INDEX", value_parser = BoolishValueParser::new())]
    any_index: bool,
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        // This also recovers from a write that a crash cut short, which must not wait for the network.
        let mut replica = Replica::open(&self.file, &self.volume)
            .with_context(|| format!("cannot keep a replica in {}", self.file.display()))?;
        loop {
            let error = match self.keep_current(client, &mut replica, out).await {
                Ok(ControlFlow::Break(())) => return Ok(()),
                Ok(ControlFlow::Continue(())) => continue,
                Err(error) => error,
            };
            match error.downcast_ref::<fencepost::Error>().map(|error| (error, error.kind())) {
                // The file's state is not in the history, or the commits after it are gone.
                Some((
                    _,
                    ErrorKind::Diverged { .. }
                    | ErrorKind::NoSuchLsn { .. }
                    | ErrorKind::Expired { .. },
                )) => {
                    let cause = printable(&error.to_string());
                    remark(format_args!("Warning: {cause}; copying the volume anew"));
                    replica.forget();
                }
                Some((error, kind)) if kind.is_transient() && !self.once => warn(error),
                _ => return Err(error),
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

impl Args {
    async fn keep_current(
        &self,
        client: &Client,
        replica: &mut Replica,
        out: &mut Output,
    ) -> Result<ControlFlow<()>> {
        let volume = self.volume.as_str();
        let start = client.snapshot(volume, At::Head).await?;
        ensure!(start.page_count() > 0, "{volume} has no pages; the file stays as it is");
        let mut staged = replica.stage()?;
        let mut due = None;
        let cursor = match replica.cursor() {
            Some(cursor) => cursor,
            None => {
                let (mut pages, mut number) = (start.export(), 0);
                staged.advance(start.head())?;
                while let Some(batch) = pages.try_next().await? {
                    for page in batch {
                        staged.write(number, 0, &page)?;
                        number += 1;
                    }
                }
                due = Some(Instant::now());
                (*start.head()).into()
            }
        };
        let mut feed =
            client.follow(Follow::new().resume(volume, cursor).detail(Detail::Changes)).await?;
        let (mut writable_at, mut is_inside_commit) = (Instant::now(), false);
        let (mut has_ended, mut has_reported) = (false, false);
        // After a state that is unfit, the head by which a commit must have mended it.
        let (mut mended_by, mut had_pages) = (None, true);
        loop {
            let lsn = replica.cursor().map_or(Lsn::EMPTY, |cursor| cursor.lsn);
            if !has_reported && lsn >= start.lsn() {
                let text = format_args!("{} has {volume} at LSN {lsn}.", self.file.display());
                out.receipt(json!({"volume": volume, "lsn": lsn}), text);
                has_reported = true;
            }
            if self.once && has_reported {
                return Ok(ControlFlow::Break(()));
            }
            ensure!(!has_ended, "{volume} was deleted; the file keeps its state at LSN {lsn}");
            let write_at = due.filter(|_| !is_inside_commit);
            if write_at.is_some_and(|at| at <= Instant::now()) {
                let began = Instant::now();
                match replica.apply(&mut staged, self.any_index)? {
                    Applied::Done => {
                        writable_at = Instant::now() + REST_MIN.max(3 * began.elapsed());
                        (due, mended_by) = (None, None);
                    }
                    Applied::Blocked(why) => {
                        remark(format_args!(
                            "Warning: {why}, which keeps the file behind; still trying"
                        ));
                        due = Some(Instant::now() + RETRY_AFTER);
                    }
                    Applied::Stale => return Ok(ControlFlow::Continue(())),
                    // A later commit may have mended it.
                    Applied::Unfit(why) => {
                        let broken = staged.head().lsn;
                        let head = match mended_by {
                            Some(head) => head,
                            None => client.head(volume).await?.lsn,
                        };
                        ensure!(head > broken, "at LSN {broken} {why}");
                        (due, mended_by) = (None, Some(head));
                    }
                }
                continue;
            }
            tokio::task::consume_budget().await;
            let event = tokio::select! {
                Some(()) = OptionFuture::from(write_at.map(sleep_until)) => continue,
                event = feed.next() => event?,
            };
            let Some(event) = event else {
                has_ended = true;
                continue;
            };
            staged.advance(&event.head)?;
            for write in &event.writes {
                staged.write(write.page, write.span().start, &write.data)?;
            }
            is_inside_commit = event.more;
            // A volume without pages is of no use to readers, who keep its last state.
            let has_pages = event.head.page_count > 0;
            if std::mem::replace(&mut had_pages, has_pages) && !has_pages && !event.head.deleted {
                let at = event.head.lsn;
                remark(format_args!(
                    "Warning: {volume} has no pages at LSN {at}; the file stays as it is until it has some"
                ));
            }
            let is_of_use = has_pages && Some(event.head.lsn) >= mended_by;
            due = is_of_use.then(|| due.unwrap_or(writable_at));
        }
    }
}
