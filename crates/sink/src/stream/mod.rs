//! Sinks that send rows to another system: Kafka, or a web hook.
//!
//! Such a target cannot keep cursors, so a named consumer does. Rows go out in batches, each of all
//! that has arrived, and the cursors move once the target has confirmed the whole batch. After a
//! crash rows therefore repeat, and none is missed.
//!
//! The sink is always a [`Worker`], if only a lone one, because the workers of a consumer all get the
//! same snapshots. So whichever of them send a volume, in turn or at once, each sends a stretch of one
//! sequence, from a place that the target has reached. A reader needs only to drop what is not new.

mod envelope;
mod hook;
mod kafka;
mod partitions;
mod sender;
mod skips;

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, ensure};
use fencepost_client::{Client, Cursor, Event, Follow, VolumeName, Worker};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::envelope::{Envelopes, Message};
pub use self::kafka::{Codec, Login, Mechanism};
use self::sender::{Refusal, Sender};
use self::skips::until_skipped;
use super::Settings;
use super::goal::{Goal, STOPPED};

/// A batch is closed at this size. It never waits to fill up.
const BATCH_BYTES: usize = 4 << 20;

/// How a sink reaches Kafka or a web hook.
#[derive(Default)]
pub struct StreamSettings {
    /// The authorities to trust for the target, in PEM. By default, the system's.
    pub target_ca_file: Option<PathBuf>,
    /// For Kafka.
    pub login: Option<Login>,
    /// For Kafka. By default, Zstandard.
    pub compression: Option<Codec>,
    /// A web hook's `Authorization` header.
    pub authorization: Option<String>,
}

pub enum Target {
    Kafka(kafka::Kafka),
    Hook(hook::Hook),
}

impl Target {
    /// `None` if the text names a folder or a bucket.
    pub fn parse(text: &str, settings: &StreamSettings) -> Result<Option<Self>> {
        let Some((scheme, rest)) = split_url(text) else { return Ok(None) };
        Ok(Some(match scheme {
            "http" | "https" => Self::Hook(hook::Hook::new(text, settings)?),
            _ => Self::Kafka(kafka::Kafka::new(rest, scheme == "kafka+tls", settings)?),
        }))
    }

    /// Waits for as long as the target has asked.
    async fn rest(&self) {
        let until = match self {
            Self::Kafka(kafka) => kafka.rests_until,
            Self::Hook(hook) => hook.rests_until,
        };
        if until > Instant::now() {
            sleep_until(until).await;
        }
    }

    /// Sends the next request, or one to each of Kafka's brokers, and removes the messages that are
    /// confirmed. After a refusal, those of that request come first.
    async fn send(&mut self, messages: &mut Vec<Message>, bytes_max: usize) -> Result<(), Refusal> {
        match self {
            Self::Kafka(kafka) => kafka.send(messages, bytes_max).await,
            Self::Hook(hook) => hook.send(messages, bytes_max).await,
        }
    }
}

/// The scheme and the rest, if the text names Kafka or a web hook.
pub fn split_url(text: &str) -> Option<(&'static str, &str)> {
    let (scheme, rest) = text.trim().split_once("://")?;
    let mut known = ["kafka", "kafka+tls", "http", "https"].into_iter();
    Some((known.find(|known| scheme.eq_ignore_ascii_case(known))?, rest))
}

pub async fn run(
    settings: &Settings,
    target: Target,
    client: &Client,
    interrupted: CancellationToken,
) -> Result<()> {
    let consumer = settings.consumer.as_ref();
    let consumer = consumer.context("this target keeps no cursors, so give --consumer a name")?;
    let mut sender = Sender::new(target, !settings.once, interrupted.clone());
    loop {
        let opening = async {
            // A misspelt topic must not leave a consumer behind, which would hold retention back.
            sender.deliver(&mut Vec::new(), |_| ()).await?;
            settings.persist(&interrupted, || open(settings, consumer.as_str(), client)).await
        };
        let opened = interrupted.run_until_cancelled(opening).await;
        let Some((worker, goal)) = opened.transpose()?.flatten() else {
            ensure!(!settings.once, STOPPED);
            return Ok(());
        };
        let mut relay = Relay {
            settings,
            client,
            consumer: consumer.as_str(),
            worker,
            goal,
            envelopes: Envelopes::default(),
        };
        let relayed = async {
            let (name, target) = (consumer.as_str(), &mut sender.target);
            let count = partitions::fix(settings, client, name, target, &interrupted).await?;
            tokio::select! {
                biased;
                end = relay.run(&mut sender, &interrupted) => end,
                error = partitions::keep(client, name, count) => Err(error),
            }
        };
        let relayed = relayed.await;
        let left = relay.worker.leave().await;
        if let (End::Done, ()) = (relayed?, left?) {
            return Ok(());
        }
    }
}

async fn open(
    settings: &Settings,
    consumer: &str,
    client: &Client,
) -> fencepost_client::Result<(Worker, Goal)> {
    let mut follow = Follow::new().consumer(consumer).restate().interleave();
    follow = settings.volumes.iter().fold(follow, |all, name| all.volume(name.as_str(), None));
    follow = settings.prefix.iter().fold(follow, |all, prefix| all.prefix(prefix));
    follow = settings.tables.iter().fold(follow, |all, table| all.table(table));
    if settings.snapshot {
        follow = follow.snapshot();
    }
    if settings.start_at_head {
        follow = follow.start_at_head();
    }
    let worker = match settings.worker {
        true => client.work(follow).await?.hung_after(settings.hung_after),
        false => client.work_alone(follow).await?,
    };
    let mut goal = Goal::of(settings, client).await?;
    goal.start(worker.feed().cursors());
    Ok((worker, goal))
}

struct Relay<'a> {
    settings: &'a Settings,
    client: &'a Client,
    consumer: &'a str,
    worker: Worker,
    goal: Goal,
    envelopes: Envelopes,
}

enum End {
    Done,
    /// Some of what it had read has been skipped, so it must start again from the saved cursors.
    Skipped,
}

#[derive(Default)]
struct Batch {
    messages: Vec<Message>,
    bytes: usize,
    /// Its whole commits, in order.
    commits: Vec<Commit>,
}

type Commit = (VolumeName, Cursor);

impl Relay<'_> {
    async fn run(&mut self, sender: &mut Sender, interrupted: &CancellationToken) -> Result<End> {
        while !self.goal.is_done() && !interrupted.is_cancelled() {
            let mut batch = Batch::default();
            let gathered = interrupted.run_until_cancelled(self.gather(&mut batch)).await;
            let Batch { mut messages, commits, .. } = batch;
            let skipped = until_skipped(self.client, self.consumer, &messages);
            let ack = |left: &[Message]| {
                self.worker.note_progress();
                for (volume, at) in split_confirmed(&commits, left).0 {
                    self.worker.ack_up_to(volume, *at);
                }
            };
            // Commits without rows need no request, and a skip must start just after the saved cursor.
            ack(&messages);
            let delivered = tokio::select! {
                biased;
                delivered = sender.deliver(&mut messages, ack) => delivered,
                () = skipped => return Ok(End::Skipped),
            };
            ack(&messages);
            for (volume, at) in split_confirmed(&commits, &messages).1 {
                self.goal.await_again(volume, at.lsn);
            }
            delivered.and(gathered.unwrap_or(Ok(())))?;
        }
        self.goal.verdict().map(|()| End::Done)
    }

    /// Waits for an event, and takes it with all that have arrived behind it.
    async fn gather(&mut self, batch: &mut Batch) -> Result<()> {
        tokio::task::consume_budget().await;
        let mut next = Some(self.worker.next().await);
        while let Some(step) = next {
            match step {
                Ok(event) => self.add(event, batch),
                Err(error) => match error.trouble() {
                    // As with files, there is then nothing to go on with.
                    Some(it) if self.has_one_volume() && !it.is_handover() => {
                        return Err(error.into());
                    }
                    Some(trouble) => {
                        self.envelopes.forget(&trouble.volume);
                        if !trouble.is_handover() {
                            self.goal.note_trouble(trouble);
                        }
                    }
                    None => self.settings.bear(error)?,
                },
            }
            let has_room = batch.bytes < BATCH_BYTES && !self.goal.is_done();
            next = has_room.then(|| self.worker.try_next().transpose()).flatten();
        }
        Ok(())
    }

    fn has_one_volume(&self) -> bool {
        self.settings.volumes.len() == 1 && self.settings.prefix.is_none() && !self.settings.worker
    }

    fn add(&mut self, event: Event, batch: &mut Batch) {
        if !event.more {
            batch.commits.push((event.volume.clone(), event.head.into()));
            self.goal.arrive(&event.volume, event.head.lsn);
        }
        // Commits without rows count too, or a long run of them would move no cursor.
        batch.bytes += size_of::<Event>();
        for message in self.envelopes.of(event) {
            batch.bytes += message.size_bytes();
            batch.messages.push(message);
        }
    }
}

/// Each volume's commits before the first of which a message is left, and the others.
fn split_confirmed<'a>(
    commits: &'a [Commit],
    left: &[Message],
) -> (Vec<&'a Commit>, Vec<&'a Commit>) {
    let left = BTreeMap::from_iter(left.iter().rev().map(|it| (&it.volume, it.lsn)));
    commits.iter().partition(|(volume, at)| left.get(volume).is_none_or(|lsn| at.lsn < *lsn))
}

impl StreamSettings {
    /// The content of `--target-ca-file`.
    fn authorities(&self) -> Result<Option<Vec<u8>>> {
        let Some(path) = &self.target_ca_file else { return Ok(None) };
        let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let has_any = reqwest::Certificate::from_pem_bundle(&pem).is_ok_and(|all| !all.is_empty());
        ensure!(has_any, "{} has no certificate in PEM", path.display());
        Ok(Some(pem))
    }
}
