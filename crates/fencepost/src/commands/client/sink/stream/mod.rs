//! Sinks that send rows to another system: Kafka, or a web hook.
//!
//! Such a target cannot keep cursors, so a named consumer does. Rows go out in batches, each of all
//! that has arrived, and the cursors move once the target has confirmed the whole batch. After a
//! crash rows therefore repeat, and none is missed.

mod envelope;
mod hook;
mod kafka;

use std::{collections::BTreeMap, path::PathBuf, pin::pin, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fencepost::{Client, Cursor, Event, Follow, VolumeName};
use tokio::time::{sleep, timeout};

use self::envelope::{Envelopes, Message};
use super::{Args, follow_heads};
use crate::commands::client::follow::{Cursors, Source, bear, warn};
use crate::commands::client::interruption;

/// A batch is closed at this size. It never waits to fill up.
const BATCH_BYTES: usize = 4 << 20;
/// One request has this much, unless it is a single row. Kafka and nginx take 1 MB by default.
const REQUEST_BYTES: usize = 512 << 10;
/// After this long without an answer, a request is sent again.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(20);
const RETRY_AFTER_MIN: Duration = Duration::from_millis(100);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    /// The authorities to trust for the target, in PEM. By default, the system's.
    #[arg(long, env = "FENCEPOST_TARGET_CA_FILE", value_name = "FILE")]
    target_ca_file: Option<PathBuf>,
    /// Logs in to Kafka with this mechanism.
    #[arg(long, env = "FENCEPOST_SASL", ignore_case = true, requires_all = ["sasl_user", "sasl_password"])]
    sasl: Option<kafka::Mechanism>,
    /// The user for --sasl.
    #[arg(long, env = "FENCEPOST_SASL_USER", value_name = "NAME", requires = "sasl")]
    sasl_user: Option<String>,
    /// Its password. Prefer the variable, as an option shows in the process list.
    #[arg(long, env = "FENCEPOST_SASL_PASSWORD", hide_env_values = true, requires = "sasl")]
    sasl_password: Option<String>,
    /// The Authorization header for a web hook, such as "Bearer SECRET". Prefer the variable.
    #[arg(long, env = "FENCEPOST_AUTHORIZATION", value_name = "TEXT", hide_env_values = true)]
    authorization: Option<String>,
}

pub enum Target {
    Kafka(kafka::Kafka),
    Hook(hook::Hook),
}

/// Why a target has not confirmed some rows. It may have them all the same.
enum Refusal {
    /// Waiting may help.
    ForNow(anyhow::Error),
    /// Smaller requests may help.
    TooLarge,
    ForGood(anyhow::Error),
}

impl Refusal {
    /// Sorts a failure to reach the target. Neither client gives these causes a type.
    fn of_connection(error: impl Into<anyhow::Error>) -> Self {
        let error = error.into();
        let text = format!("{error:#}");
        let lasting =
            ["invalid peer certificate", "SaslAuthenticationFailed", "UnsupportedSaslMechanism"];
        if lasting.iter().any(|cause| text.contains(cause)) {
            return Self::ForGood(error);
        }
        Self::ForNow(error)
    }
}

impl Target {
    /// `None` if the text names a folder or a bucket.
    pub fn parse(text: &str, options: &Options) -> Result<Option<Self>> {
        let Some((scheme, rest)) = text.trim().split_once("://") else { return Ok(None) };
        Ok(Some(match &*scheme.to_ascii_lowercase() {
            "kafka" => Self::Kafka(kafka::Kafka::new(rest, false, options)?),
            "kafka+tls" => Self::Kafka(kafka::Kafka::new(rest, true, options)?),
            "http" | "https" => Self::Hook(hook::Hook::new(text, options)?),
            _ => return Ok(None),
        }))
    }

    /// Removes the messages as the target confirms them. Unless it `waits`, an outage is an error.
    async fn deliver(&mut self, messages: &mut Vec<Message>, waits: bool) -> Result<()> {
        let mut pause = RETRY_AFTER_MIN;
        loop {
            let sent = match self {
                Self::Kafka(kafka) => kafka.send(messages).await,
                Self::Hook(hook) => hook.send(messages).await,
            };
            match sent {
                Ok(()) => return Ok(()),
                Err(Refusal::ForNow(error)) if waits || pause < RETRY_AFTER_MAX => {
                    warn(&format_args!("{error:#}"));
                }
                Err(Refusal::ForNow(error) | Refusal::ForGood(error)) => return Err(error),
                Err(Refusal::TooLarge) => unreachable!("requests shrink down to one row"),
            }
            sleep(pause).await;
            pause = RETRY_AFTER_MAX.min(2 * pause);
        }
    }
}

/// Sends messages in order, one request at a time, and removes those that were confirmed.
async fn in_requests(
    messages: &mut Vec<Message>,
    send: impl AsyncFn(&[Message]) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    let mut count_max = usize::MAX;
    while let Some(first) = messages.first() {
        let mut bytes = 0;
        let fits = |message: &&Message| {
            bytes += message.size_bytes();
            bytes <= REQUEST_BYTES
        };
        let count = messages.iter().take(count_max).take_while(fits).count().max(1);
        match in_time(send(&messages[..count])).await {
            Ok(()) => drop(messages.drain(..count)),
            Err(Refusal::TooLarge) if count > 1 => count_max = count / 2,
            Err(Refusal::TooLarge) => {
                let (Message { volume, lsn, .. }, bytes) = (first, first.size_bytes());
                return Err(Refusal::ForGood(anyhow!(
                    "a row of {volume} at LSN {lsn} has {bytes} bytes, which is too large for the \
                     target; raise its limit, leave the table out, or use `fencepost skip`"
                )));
            }
            Err(refusal) => return Err(refusal),
        }
    }
    Ok(())
}

async fn in_time<T>(call: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let silent = |_| Refusal::ForNow(anyhow!("the target gave no answer in {ANSWER_TIME_MAX:?}"));
    timeout(ANSWER_TIME_MAX, call).await.map_err(silent)?
}

pub async fn run(args: &Args, mut target: Target, client: &Client) -> Result<()> {
    let consumer = args.consumer.as_ref();
    let consumer = consumer.context("this target keeps no cursors, so give --consumer a name")?;
    let mut interrupted = pin!(interruption()?);
    let opening = async {
        // A misspelt topic must not leave a consumer behind, which would hold retention back.
        target.deliver(&mut Vec::new(), !args.once).await?;
        loop {
            match open(args, consumer.as_str(), client).await {
                Err(error) if error.kind().is_transient() && !args.once => warn(&error),
                opened => return anyhow::Ok(opened?),
            }
            sleep(super::RETRY_AFTER).await;
        }
    };
    let (source, ends) = tokio::select! {
        () = &mut interrupted => return Ok(()),
        opened = opening => opened?,
    };
    let mut relay = Relay { source, ends, envelopes: Envelopes::default() };
    let relayed = tokio::select! {
        () = interrupted => Ok(()),
        relayed = relay.run(&mut target) => relayed,
    };
    relayed.and(relay.source.close().await)
}

async fn open(
    args: &Args,
    consumer: &str,
    client: &Client,
) -> fencepost::Result<(Source, Option<Cursors>)> {
    let mut follow = Follow::new().consumer(consumer).restate().interleave();
    follow = args.volume.iter().fold(follow, |all, name| all.volume(name.as_str(), None));
    follow = args.prefix.iter().fold(follow, |all, prefix| all.prefix(prefix));
    follow = args.table.iter().fold(follow, |all, table| all.table(table));
    if args.snapshot {
        follow = follow.snapshot();
    }
    if args.start_at_head {
        follow = follow.start_at_head();
    }
    if args.worker {
        let worker = client.work(follow).await?.hung_after(Duration::from_secs(args.hung_after));
        return Ok((Source::Worker(worker.into()), None));
    }
    let (feed, mut ends) = (client.follow(follow).await?, None);
    if args.once {
        let starts = Cursors::from_iter(feed.checked_cursors().map(|(it, at)| (it.clone(), at)));
        let heads = follow_heads(client, args.heads()).await?;
        let ahead = heads.checked_cursors().filter(|(volume, head)| {
            head.lsn > starts.get(*volume).copied().unwrap_or_default().lsn
        });
        ends = Some(ahead.map(|(volume, head)| (volume.clone(), head)).collect());
    }
    Ok((Source::saving(feed, client, consumer).await?, ends))
}

struct Relay {
    source: Source,
    envelopes: Envelopes,
    /// With `--once`, the heads that it has yet to reach.
    ends: Option<Cursors>,
}

#[derive(Default)]
struct Batch {
    messages: Vec<Message>,
    bytes: usize,
    /// Its whole commits, in order.
    commits: Vec<(VolumeName, Cursor)>,
}

impl Batch {
    /// For each volume, the last commit before any message that is left.
    fn confirmed(self) -> Cursors {
        let left = BTreeMap::from_iter(self.messages.iter().rev().map(|it| (&it.volume, it.lsn)));
        let commits = self.commits.into_iter();
        commits.filter(|(volume, at)| left.get(volume).is_none_or(|lsn| at.lsn < *lsn)).collect()
    }
}

impl Relay {
    async fn run(&mut self, target: &mut Target) -> Result<()> {
        let waits = self.ends.is_none();
        while !self.has_ended() {
            let mut batch = Batch::default();
            let gathered = self.gather(&mut batch).await;
            let delivered = target.deliver(&mut batch.messages, waits).await;
            self.source.ack(batch.confirmed());
            delivered.and(gathered)?;
        }
        Ok(())
    }

    fn has_ended(&self) -> bool {
        self.ends.as_ref().is_some_and(Cursors::is_empty)
    }

    /// Waits for an event, and takes it with all that have arrived behind it.
    async fn gather(&mut self, batch: &mut Batch) -> Result<()> {
        tokio::task::consume_budget().await;
        let mut next = Some(self.source.next().await?);
        while let Some(step) = next {
            match step {
                Ok(Some(event)) => self.add(event, batch),
                Ok(None) => self.ends = Some(Cursors::new()),
                Err(error) if self.ends.is_some() => bail!(error),
                Err(error) => {
                    error.trouble().inspect(|trouble| self.envelopes.forget(&trouble.volume));
                    bear(error)?;
                }
            }
            let has_room = batch.bytes < BATCH_BYTES && !self.has_ended();
            next = has_room.then(|| self.source.try_next()).flatten();
        }
        Ok(())
    }

    fn add(&mut self, event: Event, batch: &mut Batch) {
        if !event.more {
            batch.commits.push((event.volume.clone(), event.head.into()));
            if let Some(ends) = &mut self.ends
                && ends.get(&event.volume).is_some_and(|end| end.lsn <= event.head.lsn)
            {
                ends.remove(&event.volume);
            }
        }
        // Commits without rows count too, or a long run of them would move no cursor.
        batch.bytes += size_of::<Event>();
        for message in self.envelopes.of(event) {
            batch.bytes += message.size_bytes();
            batch.messages.push(message);
        }
    }
}

impl Options {
    /// The content of `--target-ca-file`.
    fn authorities(&self) -> Result<Option<Vec<u8>>> {
        let Some(path) = &self.target_ca_file else { return Ok(None) };
        let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let has_any = reqwest::Certificate::from_pem_bundle(&pem).is_ok_and(|all| !all.is_empty());
        ensure!(has_any, "{} has no certificate in PEM", path.display());
        Ok(Some(pem))
    }
}
