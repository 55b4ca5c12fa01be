//! `fencepost sink`: writes rows to Parquet files, each row once, or [streams](stream) them.

mod audit;
mod backfill;
mod batch;
mod bucket;
mod checkpoint;
mod columns;
mod folder;
mod goal;
mod run;
mod selection;
pub mod skip;
mod stream;
mod table;
mod target;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::builder::BoolishValueParser;
use fencepost::{Client, ErrorKind, Feed, Follow, HUNG_AFTER, Lease, Lsn, Share, VolumeName};
use futures::FutureExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::checkpoint::{Role, Wish};
use self::{run::Sink, selection::Selection, target::Target};
use super::follow::{bear, warn};
use super::{Run, interruption};
use crate::commands::output::Output;
use crate::commands::values;

/// The wait after no node answered at the start, or after the bucket failed.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// A folder, s3://BUCKET/PREFIX, kafka://BROKERS/TOPIC, kafka+tls://BROKERS/TOPIC, or a web hook's URL.
    ///
    /// A folder or a bucket gets Parquet files for each table, and remembers how far the sink has come.
    /// Kafka and a web hook get each row in Debezium's envelope, at least once, and need --consumer.
    target: PathBuf,
    /// One volume, or several.
    #[arg(required_unless_present = "prefix")]
    volume: Vec<VolumeName>,
    /// Takes every volume whose name starts with this, those made later included.
    #[arg(long, env = "FENCEPOST_PREFIX", value_parser = values::prefix)]
    prefix: Option<String>,
    /// Takes only these tables, with commas between. One that is added later starts with its rows.
    #[arg(long, env = "FENCEPOST_TABLE", value_delimiter = ',', value_parser = values::item::<String>)]
    table: Vec<String>,
    /// How long rows wait for others to share their files.
    #[arg(long, env = "FENCEPOST_EVERY", value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    every: Duration,
    /// Saves its cursors under this name, which shows its lag and holds retention back.
    #[arg(long, env = "FENCEPOST_CONSUMER", value_name = "NAME")]
    consumer: Option<VolumeName>,
    /// Starts from now if the target is new, and not from the first commits.
    #[arg(long, env = "FENCEPOST_START_AT_HEAD", value_parser = BoolishValueParser::new())]
    start_at_head: bool,
    /// Starts each volume that the target lacks with its current rows, and not with its first commit.
    #[arg(long, env = "FENCEPOST_SNAPSHOT", conflicts_with = "start_at_head", value_parser = BoolishValueParser::new())]
    snapshot: bool,
    /// Shares the target and the volumes with the consumer's other workers.
    #[arg(long, env = "FENCEPOST_WORKER", requires = "consumer", conflicts_with = "once", value_parser = BoolishValueParser::new())]
    worker: bool,
    /// A worker that waits this long for the target gives its volumes to the others.
    #[arg(long, env = "FENCEPOST_HUNG_AFTER", value_name = "SECONDS", default_value_t = HUNG_AFTER.as_secs(), value_parser = clap::value_parser!(u64).range(1..))]
    hung_after: u64,
    /// Stops once it has written every commit that was acknowledged before the start.
    #[arg(long, env = "FENCEPOST_ONCE", value_parser = BoolishValueParser::new())]
    once: bool,
    /// Without keys for the bucket, ask the cloud's metadata service for this machine's role.
    #[arg(long, env = "FENCEPOST_ROLE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    role_credentials: bool,
    #[command(flatten)]
    stream: stream::Options,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, up to a day")
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let interrupted = CancellationToken::new();
        let give_up = interrupted.child_token();
        if self.once {
            give_up.cancel();
        }
        // A task of its own, so that it also ends the wait for a bucket that fails.
        let guard = interrupted.clone().drop_guard();
        tokio::spawn(interruption()?.map(move |()| drop(guard)));
        if let Some(target) = stream::Target::parse(&self.target.to_string_lossy(), &self.stream)? {
            return stream::run(&self, target, client, interrupted).await;
        }
        let role = if self.worker { Role::Worker } else { Role::Alone };
        let wish = Wish { tables: Selection::named(&self.table), backfills: !self.start_at_head };
        let target =
            Target::open(&self.target, role, Some(wish), self.role_credentials, give_up).await;
        let target = target.with_context(|| self.cannot_write())?;
        self.declare(client, &interrupted).await?;
        let lease = self.join(client, &interrupted).await?;
        let (args, notes) = (&self, run::Notes::default());
        let sink = Sink { args, client, out, target, lease: lease.as_ref(), interrupted, notes };
        let written = sink.run().await;
        let Some(lease) = lease else { return written };
        let left = lease.leave().await;
        written.and(left.map_err(Into::into))
    }
}

impl Args {
    fn cannot_write(&self) -> String {
        format!("cannot write to {}", target::shown(&self.target))
    }

    /// Fails unless the feed can go on after this error, and the sink has time for that.
    fn bear(&self, error: fencepost::Error) -> fencepost::Result<()> {
        if self.once { Err(error) } else { bear(error) }
    }

    /// Has the consumer record the prefix, so that its lag counts the volumes made later. The sink's
    /// own feeds cannot: they name no consumer, as they start from the target's cursors.
    async fn declare(&self, client: &Client, interrupted: &CancellationToken) -> Result<()> {
        let (Some(name), Some(prefix)) = (&self.consumer, &self.prefix) else { return Ok(()) };
        let of_nothing = Follow::new().consumer(name.as_str()).prefix(prefix).share(Share(0));
        self.persist(interrupted, || client.follow(of_nothing.clone())).await.map(drop)
    }

    /// `None` for a sink that is no worker, or that was interrupted first.
    async fn join(
        &self,
        client: &Client,
        interrupted: &CancellationToken,
    ) -> Result<Option<Lease>> {
        let Some(name) = self.consumer.as_ref().filter(|_| self.worker) else { return Ok(None) };
        let hung_after = Duration::from_secs(self.hung_after);
        self.persist(interrupted, || client.join(name.as_str(), hung_after)).await
    }

    /// Calls until a node answers, unless the sink runs once. `None` if it was interrupted first.
    async fn persist<T, F: Future<Output = fencepost::Result<T>>>(
        &self,
        interrupted: &CancellationToken,
        call: impl Fn() -> F,
    ) -> Result<Option<T>> {
        while !interrupted.is_cancelled() {
            match call().await {
                Err(error) if error.kind().is_transient() && !self.once => warn(&error),
                answer => return Ok(Some(answer?)),
            }
            sleep(RETRY_AFTER).await;
        }
        Ok(None)
    }

    fn takes(&self, volume: &VolumeName) -> bool {
        let has_prefix = self.prefix.as_ref().is_some_and(|it| volume.as_str().starts_with(it));
        has_prefix || self.volume.contains(volume)
    }

    /// A feed whose cursors are the volumes' heads.
    fn heads(&self) -> Follow {
        let named =
            self.volume.iter().fold(Follow::new(), |all, name| all.volume(name.as_str(), None));
        self.prefix.iter().fold(named, |all, prefix| all.prefix_from_now(prefix))
    }
}

/// Starts a feed from now. A lone volume that is deleted starts at its deletion, as among several.
async fn follow_heads(client: &Client, request: Follow) -> fencepost::Result<Feed> {
    let feed = client.follow(request).await;
    match feed.as_ref().map_err(fencepost::Error::kind) {
        Err(ErrorKind::NoSuchVolume { volume, head }) if *head > Lsn::EMPTY => {
            client.follow(Follow::new().volume(volume.as_str(), Some(*head))).await
        }
        _ => feed,
    }
}
