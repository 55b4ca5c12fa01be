//! `fencepost follow`.
//!
//! Commits go to their recipient in batches, each of all that has arrived. A consumer's cursors move
//! only once a batch has been handled.

mod handler;
mod recipient;
mod repeats;
mod source;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::{BoolishValueParser, NonEmptyStringValueParser};
use fencepost::{Client, Cursor, Detail, Follow, Lsn};
use futures::future::OptionFuture;
use tokio::time::Instant;

use self::handler::Handler;
use self::recipient::{Recipient, prints_into_pipe};
use self::source::{Cursors, Source};
use super::{Run, events, interruption};
use crate::commands::output::{Output, printable, remark, unless_pipe_closed};
use crate::commands::values;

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
    #[arg(long, env = "FENCEPOST_PREFIX", value_parser = values::prefix)]
    prefix: Option<String>,
    /// Goes on from the cursors saved under this name, and saves them as commits are handled.
    ///
    /// A pipe cannot tell that, so output into one saves nothing without --save-printed. Use --exec.
    #[arg(long, env = "FENCEPOST_CONSUMER", value_name = "NAME")]
    consumer: Option<String>,
    /// Runs this shell command for each batch of commits, with their JSON lines as its input.
    ///
    /// A batch counts as handled once the command has read it all and exited with 0. Otherwise
    /// `follow` fails, and its next run brings those commits again.
    #[arg(long, env = "FENCEPOST_EXEC", value_name = "COMMAND", value_parser = NonEmptyStringValueParser::new())]
    exec: Option<String>,
    /// The most commits in a batch. A batch never waits to fill up.
    #[arg(long, env = "FENCEPOST_BATCH", value_name = "COMMITS", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    batch: u64,
    /// Counts a commit as handled once it is in the pipe. A reader that crashes then misses commits.
    #[arg(long, env = "FENCEPOST_SAVE_PRINTED", requires = "consumer", conflicts_with = "exec", value_parser = BoolishValueParser::new())]
    save_printed: bool,
    /// Starts from now if the consumer does not exist yet, and not from the first commits.
    #[arg(long, env = "FENCEPOST_START_AT_HEAD", requires = "consumer", value_parser = BoolishValueParser::new())]
    start_at_head: bool,
    /// Shares the consumer's volumes with its other workers, and takes over from one that dies.
    #[arg(long, env = "FENCEPOST_WORKER", requires = "consumer", value_parser = BoolishValueParser::new())]
    worker: bool,
    /// A worker whose handler runs, or whose output is not read, for this long gives its volumes to the others.
    #[arg(long, env = "FENCEPOST_HUNG_AFTER", value_name = "SECONDS", default_value_t = fencepost::HUNG_AFTER.as_secs(), value_parser = clap::value_parser!(u64).range(1..))]
    hung_after: u64,
    /// What the JSON has for each page.
    #[arg(long, env = "FENCEPOST_DETAIL", default_value = "numbers", ignore_case = true)]
    detail: DetailName,
    /// Also prints the rows that each commit changed in an SQLite database.
    #[arg(long, env = "FENCEPOST_ROWS", value_parser = clap::builder::BoolishValueParser::new())]
    rows: bool,
    /// Like --rows, but only those of this table. Repeat it, or use commas, for several.
    #[arg(long, env = "FENCEPOST_TABLE", value_delimiter = ',', value_parser = values::item::<String>)]
    table: Vec<String>,
    /// Like --rows, and a volume without a cursor starts with all the rows that it has.
    #[arg(long, env = "FENCEPOST_SNAPSHOT", conflicts_with = "start_at_head", value_parser = BoolishValueParser::new())]
    snapshot: bool,
    /// Like --rows, and every row of an altered or renamed table is printed again.
    #[arg(long, env = "FENCEPOST_RESTATE", value_parser = BoolishValueParser::new())]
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
        fencepost_core::check_tables(&self.table)?;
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
        let can_tell = self.exec.is_some() || self.save_printed || !prints_into_pipe()?;
        let saves = self.consumer.is_some() && can_tell;
        // From before a worker joins, or a signal could end it with a share that nobody frees.
        // With nothing to finish, a signal may end the process as usual, even in a blocked write.
        let interrupted =
            (saves || self.worker || self.exec.is_some()).then(interruption).transpose()?;
        let mut interrupted = OptionFuture::from(interrupted);
        let opening = self.open(client, saves);
        let source = tokio::select! {
            Some(()) = &mut interrupted, if !self.worker => return Ok(()),
            source = opening => source?,
        };
        if self.consumer.is_some() && !saves {
            remark(
                "Warning: no cursor is saved, as a pipe cannot tell which commits were handled. \
                 Use --exec, or --save-printed if the reader may miss some.",
            );
        }
        let recipient = match &self.exec {
            Some(command) => Recipient::Handler(Handler::new(command, self.has_rows())?),
            None => Recipient::printer(out, self.has_rows(), saves)?,
        };
        let left = self.limit.unwrap_or(u64::MAX);
        let mut relay = Relay { source, recipient, left, saves };
        let relayed = async {
            while relay.left > 0 {
                let mut batch = Cursors::new();
                let gathered = tokio::select! {
                    biased;
                    Some(()) = &mut interrupted => None,
                    gathered = relay.gather(self.batch, &mut batch) => Some(gathered),
                };
                relay.finish(batch)?;
                let Some(gathered) = gathered else { break };
                gathered?;
            }
            anyhow::Ok(())
        };
        let relayed = relayed.await;
        let closed = relay.source.close().await;
        // A reader that has had enough is no failure, and must not hide that of the last save.
        unless_pipe_closed(relayed).and(closed)
    }
}

impl Args {
    async fn open(&self, client: &Client, saves: bool) -> Result<Source> {
        if self.worker {
            let worker = client.work(self.request()?).await?;
            remark("Joined the workers of this consumer.");
            let hung_after = Duration::from_secs(self.hung_after);
            return Ok(Source::Worker(worker.hung_after(hung_after).into()));
        }
        let feed = client.follow(self.request()?).await?;
        let Some(name) = self.consumer.as_ref().filter(|_| saves) else {
            return Ok(Source::Feed(feed.into(), None));
        };
        Ok(Source::saving(feed, client, name).await?)
    }
}

/// Carries commits from their source to their recipient.
struct Relay<'a> {
    source: Source,
    recipient: Recipient<'a>,
    /// The commits that are still wanted.
    left: u64,
    saves: bool,
}

impl Relay<'_> {
    /// Waits for an event, and passes it on with all that have arrived behind it. Notes in `batch`
    /// how far whole commits reach, also if it fails or is cancelled.
    async fn gather(&mut self, commits_max: u64, batch: &mut Cursors) -> Result<()> {
        tokio::task::consume_budget().await;
        let mut next = self.source.next().await?;
        let (began, left_at_end) = (Instant::now(), self.left.saturating_sub(commits_max));
        loop {
            match next {
                Ok(Some(event)) => {
                    let reached = (!event.more).then(|| (event.volume.clone(), event.head.into()));
                    self.recipient.add(event)?;
                    self.left -= u64::from(reached.is_some());
                    batch.extend(reached);
                }
                Ok(None) => self.left = 0,
                Err(error) => {
                    error.trouble().inspect(|it| self.recipient.note_trouble(&it.volume));
                    bear(error)?;
                }
            }
            if self.left <= left_at_end || self.recipient.is_full(began) {
                return Ok(());
            }
            let Some(arrived) = self.source.try_next() else { return Ok(()) };
            next = arrived;
        }
    }

    fn finish(&mut self, batch: Cursors) -> Result<()> {
        self.recipient.finish()?;
        self.source.ack(if self.saves { batch } else { Cursors::new() });
        Ok(())
    }
}

/// Fails unless the feed can go on after this error.
pub fn bear(error: fencepost::Error) -> fencepost::Result<()> {
    match error.trouble() {
        Some(trouble) if trouble.is_handover() => {}
        Some(trouble) => {
            let cause = printable(&trouble.to_string());
            remark(format_args!("Warning: {cause}; the other volumes go on"));
        }
        None if error.is_partial() => warn_of_damage(&error),
        None if error.kind().is_transient() => warn(&error),
        None => return Err(error),
    }
    Ok(())
}

fn warn_of_damage(error: &fencepost::Error) {
    let cause = printable(&error.to_string());
    remark(format_args!("Warning: {cause}; that shard's volumes wait, and the others go on"));
}

pub fn warn(error: &impl std::fmt::Display) {
    remark(format_args!("Warning: {}; still trying", printable(&error.to_string())));
}
