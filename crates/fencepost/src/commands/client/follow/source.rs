//! Where `follow` gets its commits, and how it saves the cursors of those that have been handled.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use fencepost::{Client, Cursor, Event, Feed, VolumeName, Worker, limits::CURSORS_MAX};
use futures::FutureExt;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::warn;

/// The bucket takes one write a second for each consumer.
const SAVE_GAP: Duration = Duration::from_secs(1);

pub type Cursors = BTreeMap<VolumeName, Cursor>;
pub type Next = fencepost::Result<Option<Event>>;

pub enum Source {
    Feed(Box<Feed>, Option<Saver>),
    /// Its heartbeats save its cursors.
    Worker(Box<Worker>),
}

impl Source {
    /// A feed of `consumer`, whose cursors are saved as they are acknowledged.
    pub async fn saving(feed: Feed, client: &Client, consumer: &str) -> fencepost::Result<Self> {
        // Fails at once if the token may not save, and shows the consumer's lag from the start.
        feed.save().await?;
        Ok(Self::Feed(feed.into(), Some(Saver::start(client, consumer))))
    }

    /// A worker may hand volumes over here, so acknowledge all that it has given first.
    pub async fn next(&mut self) -> Result<Next> {
        Ok(match self {
            Self::Feed(feed, None) => feed.next().await,
            Self::Feed(feed, Some(saver)) => tokio::select! {
                biased;
                refusal = &mut saver.task => return Err(refusal?),
                next = feed.next() => next,
            },
            Self::Worker(worker) => worker.next().await.map(Some),
        })
    }

    /// What has arrived already. It hands nothing over.
    pub fn try_next(&mut self) -> Option<Next> {
        match self {
            Self::Feed(feed, _) => feed.next().now_or_never(),
            Self::Worker(worker) => worker.try_next().transpose().map(|next| next.map(Some)),
        }
    }

    pub fn ack(&self, handled: Cursors) {
        match self {
            Self::Feed(_, None) => {}
            Self::Feed(_, Some(saver)) => saver.handled.send_modify(|all| all.extend(handled)),
            Self::Worker(worker) => {
                handled.into_iter().for_each(|(volume, cursor)| worker.ack_up_to(&volume, cursor));
            }
        }
    }

    /// Saves all that has been acknowledged.
    pub async fn close(self) -> Result<()> {
        match self {
            Self::Feed(_, None) => Ok(()),
            Self::Feed(_, Some(Saver { client, consumer, handled, .. })) => {
                let cursors = handled.borrow().clone();
                Ok(save(&client, &consumer, cursors).await?)
            }
            Self::Worker(worker) => Ok(worker.leave().await?),
        }
    }
}

/// Saves a consumer's cursors in the background.
pub struct Saver {
    client: Client,
    consumer: String,
    handled: watch::Sender<Cursors>,
    /// It ends only when a save is refused for good.
    task: AbortOnDropHandle<anyhow::Error>,
}

impl Saver {
    pub fn start(client: &Client, consumer: &str) -> Self {
        let (handled, mut news) = watch::channel(Cursors::new());
        let (saver, name, unsaved) = (client.clone(), consumer.to_owned(), handled.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                if let Err(closed) = news.changed().await {
                    return closed.into();
                }
                let cursors = news.borrow_and_update().clone();
                match save(&saver, &name, cursors.clone()).await {
                    // So many are not sent again.
                    Ok(()) if cursors.len() > CURSORS_MAX => {
                        unsaved.send_modify(|all| all.retain(|it, at| cursors.get(it) != Some(at)));
                    }
                    Ok(()) => {}
                    Err(error) if error.kind().is_transient() => {
                        warn(&error);
                        news.mark_changed();
                    }
                    Err(error) => return error.into(),
                }
                tokio::time::sleep(SAVE_GAP).await;
            }
        }));
        Self { client: client.clone(), consumer: consumer.into(), handled, task }
    }
}

async fn save(client: &Client, consumer: &str, cursors: Cursors) -> fencepost::Result<()> {
    if cursors.is_empty() {
        return Ok(());
    }
    client.save_cursors_of_feed(consumer, cursors).await
}
