//! `fencepost follow`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::FalseyValueParser;
use fencepost::{Client, Cursor, Detail, Event, Feed, Follow, Lsn, Worker};
use futures::FutureExt;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{Run, events, interruption, repeats::Repeats};
use crate::commands::output::{Output, printable, remark};

/// How soon printed commits are saved under the consumer's name.
const SAVE_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// One volume, or several.
    #[arg(required_unless_present_any = ["prefix", "consumer"])]
    volume: Vec<String>,
    /// Starts after this LSN. By default from now, or from the consumer's cursor.
    ///
    /// With the checksum that --json printed for that LSN, it fails if the history has another.
    #[arg(long, env = "FENCEPOST_AFTER", value_name = "LSN[-CHECKSUM]")]
    after: Option<Cursor>,
    /// Follows every volume whose name starts with this, those made later included.
    #[arg(long, env = "FENCEPOST_PREFIX")]
    prefix: Option<String>,
    /// Goes on from the cursors saved under this name, and saves them as it prints.
    #[arg(long, env = "FENCEPOST_CONSUMER", value_name = "NAME")]
    consumer: Option<String>,
    /// Starts from now if the consumer does not exist yet, and not from the first commits.
    #[arg(long, env = "FENCEPOST_START_AT_HEAD", requires = "consumer", value_parser = FalseyValueParser::new())]
    start_at_head: bool,
    /// Shares the consumer's volumes with its other workers, and takes over from one that dies.
    #[arg(long, env = "FENCEPOST_WORKER", requires = "consumer", value_parser = FalseyValueParser::new())]
    worker: bool,
    /// A worker whose output is not read for this long gives its volumes to the others.
    #[arg(long, env = "FENCEPOST_HUNG_AFTER", value_name = "SECONDS", default_value_t = fencepost::HUNG_AFTER.as_secs(), value_parser = clap::value_parser!(u64).range(1..))]
    hung_after: u64,
    /// What the JSON has for each page.
    #[arg(long, env = "FENCEPOST_DETAIL", default_value = "numbers", ignore_case = true)]
    detail: DetailName,
    /// Also prints the rows that each commit changed in an SQLite database.
    #[arg(long, env = "FENCEPOST_ROWS", value_parser = clap::builder::BoolishValueParser::new())]
    rows: bool,
    /// Like --rows, but only those of this table. Repeat it, or use commas, for several.
    #[arg(long, env = "FENCEPOST_TABLE", value_delimiter = ',')]
    table: Vec<String>,
    /// Like --rows, and a volume without a cursor starts with all the rows that it has.
    #[arg(long, env = "FENCEPOST_SNAPSHOT", conflicts_with = "start_at_head", value_parser = FalseyValueParser::new())]
    snapshot: bool,
    /// Like --rows, and every row of an altered or renamed table is printed again.
    #[arg(long, env = "FENCEPOST_RESTATE", value_parser = FalseyValueParser::new())]
    restate: bool,
    /// Stops after this many commits.
    #[arg(long, env = "FENCEPOST_LIMIT")]
    limit: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum DetailName {
    /// Its number.
    Numbers,
    /// The bytes that the commit wrote.
    Changes,
    /// Its whole content.
    Pages,
}

impl Args {
    fn has_rows(&self) -> bool {
        self.rows || self.snapshot || self.restate || !self.table.is_empty()
    }

    fn print(&self, event: &Event, out: &mut Output) -> std::io::Result<()> {
        match self.has_rows() {
            true => events::print_with_rows(event, out),
            false => events::print(event, out),
        }
    }

    fn request(&self) -> Result<Follow> {
        ensure!(
            self.after.unwrap_or_default().lsn == Lsn::EMPTY
                || (self.volume.len() == 1 && self.prefix.is_none()),
            "each volume counts its own LSNs, so with several volumes --after can only be 0"
        );
        let mut follow = Follow::new().detail(match self.detail {
            DetailName::Numbers => Detail::Numbers,
            DetailName::Changes => Detail::Changes,
            DetailName::Pages => Detail::Pages,
        });
        if self.has_rows() {
            follow = follow.interleave();
        }
        if self.restate {
            follow = follow.restate();
        }
        if self.snapshot {
            follow = follow.snapshot();
        }
        follow = self.table.iter().fold(follow, |follow, table| follow.table(table));
        for volume in &self.volume {
            follow = match self.after {
                Some(after) => follow.resume(volume, after),
                None => follow.volume(volume, None),
            };
        }
        if let Some(name) = &self.consumer {
            follow = follow.consumer(name);
        }
        if self.start_at_head {
            follow = follow.start_at_head();
        }
        Ok(match (&self.prefix, self.after) {
            (Some(prefix), Some(_)) => follow.prefix(prefix),
            (Some(prefix), None) => follow.prefix_from_now(prefix),
            (None, _) => follow,
        })
    }
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        if self.worker {
            // From before it joins, or a signal could end it with a share that nobody frees.
            let mut interrupted = interruption()?;
            let worker = client.work(self.request()?).await?;
            let mut worker = worker.hung_after(Duration::from_secs(self.hung_after));
            remark("Joined the workers of this consumer.");
            let printed = tokio::select! {
                biased;
                () = &mut interrupted => Ok(()),
                printed = work(&mut worker, &self, out) => printed,
            };
            let left = worker.leave().await;
            return printed.and(left.map_err(Into::into));
        }
        let mut feed = client.follow(self.request()?).await?;
        let named = self.consumer.is_some();
        if named {
            // Fails at once if the token may not save, and shows the consumer's lag from the start.
            feed.save().await?;
        }
        let printed = print(&mut feed, &self, out);
        // Without cursors to save, a signal may end the process as usual, even in a blocked write.
        if !named {
            return printed.await;
        }
        let printed = tokio::select! {
            printed = printed => printed,
            () = interruption()? => Ok(()),
        };
        // If the output failed, the cursors are ahead of what it took.
        if printed.as_ref().is_err_and(|error| !error.is::<fencepost::Error>()) {
            return printed;
        }
        out.flush()?;
        printed.and(feed.save().await.map_err(Into::into))
    }
}

async fn print(feed: &mut Feed, args: &Args, out: &mut Output) -> Result<()> {
    let (mut left, saves) = (args.limit.unwrap_or(u64::MAX), args.consumer.is_some());
    let mut save_at: Option<Instant> = None;
    let mut saving: Option<AbortOnDropHandle<()>> = None;
    let mut repeats = Repeats::default();
    while left > 0 {
        if save_at.take_if(|at| *at <= Instant::now()).is_some() {
            // A cursor is saved only once its commit has left this process.
            out.flush()?;
            if saving.as_ref().is_none_or(|save| save.is_finished()) {
                let save = feed.save().map(|saved| saved.unwrap_or_else(|error| warn(&error)));
                saving = Some(AbortOnDropHandle::new(tokio::spawn(save)));
            } else {
                save_at = Some(Instant::now() + SAVE_AFTER);
            }
        }
        tokio::task::consume_budget().await;
        let next = match feed.next().now_or_never() {
            Some(next) => next,
            None => {
                out.flush()?;
                tokio::select! {
                    next = feed.next() => next,
                    Some(()) = futures::future::OptionFuture::from(save_at.map(tokio::time::sleep_until)) => continue,
                }
            }
        };
        match next {
            Ok(Some(mut event)) => {
                if repeats.trim(&mut event) {
                    args.print(&event, out)?;
                }
                left -= u64::from(!event.more);
                save_at = save_at.or_else(|| saves.then(|| Instant::now() + SAVE_AFTER));
            }
            Ok(None) => break,
            Err(error) => bear(error, &mut repeats)?,
        }
    }
    Ok(())
}

async fn work(worker: &mut Worker, args: &Args, out: &mut Output) -> Result<()> {
    let (mut left, mut repeats) = (args.limit.unwrap_or(u64::MAX), Repeats::default());
    while left > 0 {
        tokio::task::consume_budget().await;
        match worker.next().await {
            Ok(mut event) => {
                if repeats.trim(&mut event) {
                    args.print(&event, out)?;
                }
                out.flush()?;
                worker.ack(&event);
                left -= u64::from(!event.more);
            }
            Err(error) => bear(error, &mut repeats)?,
        }
    }
    Ok(())
}

/// Fails unless the feed can go on after this error.
fn bear(error: fencepost::Error, repeats: &mut Repeats) -> Result<()> {
    match error.trouble() {
        Some(trouble) => {
            repeats.note_trouble(&trouble.volume);
            remark(format_args!(
                "Warning: {}; the other volumes go on",
                printable(&trouble.to_string())
            ));
        }
        None if error.is_partial() => warn_of_damage(&error),
        None if error.kind().is_transient() => warn(&error),
        None => return Err(error.into()),
    }
    Ok(())
}

pub fn warn_of_damage(error: &fencepost::Error) {
    let cause = printable(&error.to_string());
    remark(format_args!("Warning: {cause}; that shard's volumes wait, and the others go on"));
}

pub fn warn(error: &impl std::fmt::Display) {
    remark(format_args!("Warning: {}; still trying", printable(&error.to_string())));
}
