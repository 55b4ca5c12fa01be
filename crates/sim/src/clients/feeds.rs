//! Subscribers that follow volumes across connections and nodes.

use std::{collections::BTreeMap, fmt};

use fencepost_check::{Detail, Subscription};
use fencepost_core::{Error, Lsn, VolumeName};
use fencepost_service::{Feed, FeedItem, Follow, Service};
use futures::StreamExt;

use super::Clients;
use crate::Node;
use crate::world::{Cost, trace};

struct Connection {
    node: Node,
    feed: Feed,
    /// A moment before the node began to work on its next heartbeat.
    asked: u64,
}

/// One subscriber.
#[derive(Default)]
pub struct Follower {
    /// `None` for a volume to follow "from now", until a node has said where that is.
    subscriptions: BTreeMap<VolumeName, Option<Subscription>>,
    prefix: Option<String>,
    prefix_from_head: bool,
    connection: Option<Connection>,
}

impl Follower {
    /// Follows volumes after their cursors, or from their heads.
    pub fn of(cursors: impl IntoIterator<Item = (VolumeName, Option<Lsn>)>) -> Self {
        let subscribe = |(name, after): (_, Option<Lsn>)| (name, after.map(subscription));
        Self { subscriptions: cursors.into_iter().map(subscribe).collect(), ..Self::default() }
    }

    /// Follows all volumes with a prefix.
    pub fn of_prefix(prefix: &str, prefix_from_head: bool) -> Self {
        Self { prefix: Some(prefix.into()), prefix_from_head, ..Self::default() }
    }

    /// The last LSN of a volume that it has, once that is fixed.
    pub fn cursor(&self, volume: &VolumeName) -> Option<Lsn> {
        Some(self.subscriptions.get(volume)?.as_ref()?.cursor())
    }

    /// Whether it has a feed open.
    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    /// Whether it has every acknowledged commit of those of `volumes` that it follows.
    pub fn is_caught_up(&self, clients: &Clients, volumes: &[VolumeName]) -> bool {
        let mut followed = volumes.iter().filter(|volume| self.follows(volume));
        followed.all(|volume| self.cursor(volume) >= Some(clients.acknowledged(volume)))
    }

    fn follows(&self, volume: &VolumeName) -> bool {
        let by_prefix = self.prefix.as_ref().is_some_and(|p| volume.as_str().starts_with(p));
        by_prefix || self.subscriptions.contains_key(volume)
    }

    /// Drops its feed.
    pub fn disconnect(&mut self) {
        self.connection = None;
    }

    /// Opens a feed from its cursors, and takes the first item.
    pub async fn connect(&mut self, clients: &Clients, node: Node) -> Option<()> {
        let cursors =
            self.subscriptions.keys().map(|name| (name.clone(), self.cursor(name).map(Into::into)));
        let (prefix, prefix_from_head) = (self.prefix.clone(), self.prefix_from_head);
        let request =
            Follow { cursors: cursors.collect(), prefix, prefix_from_head, ..Follow::default() };
        let (asked, about) = (clients.tick(), request.clone());
        match clients.ask(&node, ("follow", &about), node.engine.follow(request)).await? {
            Ok(feed) => self.connection = Some(Connection { node, feed, asked }),
            Err(error) => self.fail(clients, asked, error),
        }
        self.next(clients).await.map(drop)
    }

    /// Takes the next item. `None` means that the feed is gone.
    pub async fn next(&mut self, clients: &Clients) -> Option<FeedItem> {
        let Connection { node, mut feed, mut asked } = self.connection.take()?;
        let item = node.wait(feed.next()).await??;
        let item = item.map_err(|error| self.fail(clients, asked, error)).ok()?;
        let span = asked..clients.tick();
        match &item {
            FeedItem::Started(cursors) => {
                trace::tell(format_args!("feed from n{} starts at {cursors:?}", node.number()));
                cursors
                    .iter()
                    .for_each(|(name, cursor)| self.start(clients, &span, name, cursor.lsn));
                self.prefix_from_head = false;
            }
            FeedItem::Commits(name, commits) => {
                let lsns = fmt::from_fn(|f| {
                    f.debug_list().entries(commits.iter().map(|commit| commit.lsn().0)).finish()
                });
                trace::tell(format_args!("feed from n{} gives {name} {lsns:?}", node.number()));
                if !self.follows(name) || commits.is_empty() {
                    trace::violation(format_args!("a feed gave {name} {lsns:?} unasked"));
                }
                for commit in commits {
                    trace::count("feed: commit");
                    node.process.processor.spend(Cost::EVENT);
                    let whole = clients.make_whole(&node, name, commit.clone()).await?;
                    let whole = whole.map_err(|error| self.fail(clients, asked, error)).ok()?;
                    let entry = self.subscriptions.entry(name.clone()).or_default();
                    entry.get_or_insert(subscription(Lsn::EMPTY)).deliver(whole.event());
                }
            }
            FeedItem::Portion(_) => unreachable!("no portions were asked for"),
            FeedItem::Damage(_) => unreachable!("it asks for a whole feed"),
            FeedItem::CatchingUp => trace::count("feed: catching up"),
            FeedItem::Heartbeat => {
                trace::count("feed: heartbeat");
                trace::tell(format_args!("feed from n{} beats", node.number()));
                for (name, lsn) in
                    self.subscriptions.keys().filter_map(|n| Some((n, self.cursor(n)?)))
                {
                    clients.with(name, |volume| volume.record.fresh(span.clone(), lsn));
                }
                asked = span.end;
            }
        }
        self.connection = Some(Connection { node, feed, asked });
        Some(item)
    }

    fn start(
        &mut self,
        clients: &Clients,
        span: &std::ops::Range<u64>,
        name: &VolumeName,
        lsn: Lsn,
    ) {
        let from_head = self.prefix_from_head || self.subscriptions.contains_key(name);
        match self.cursor(name).or((!from_head).then_some(Lsn::EMPTY)) {
            Some(cursor) if cursor != lsn => {
                trace::violation(format_args!("a feed of {name} after {cursor} starts at {lsn}"));
            }
            Some(_) => {}
            None => clients.with(name, |volume| volume.record.fresh(span.clone(), lsn)),
        }
        self.subscriptions.entry(name.clone()).or_default().get_or_insert(subscription(lsn));
    }

    fn fail(&mut self, clients: &Clients, asked: u64, error: Error) {
        trace::count(&format!("feed: {}", error.code()));
        trace::tell(format_args!("feed ends with {error:?}"));
        match &error {
            Error::NoSuchVolume { volume, .. } => {
                let span = asked..clients.tick();
                clients.with(volume, |volume| volume.record.head(span, None, Err(error.clone())));
            }
            // It does what a real subscriber must: starts again from the present.
            Error::Expired { .. } | Error::ExpiredIn { .. } if clients.retains.get() => {
                self.record(clients, false);
                self.prefix_from_head = true;
                if self.prefix.is_some() {
                    self.subscriptions.clear();
                }
            }
            error if error.is_transient() => {}
            error => trace::violation(format_args!("a feed ended with {error:?}")),
        }
    }

    /// Hands what it was given to the audit. If `complete`, it must have every acknowledged commit.
    pub fn record(&mut self, clients: &Clients, complete: bool) {
        for (name, subscription) in &mut self.subscriptions {
            if let Some(subscription) = subscription.take() {
                clients.with(name, |volume| volume.record.feed(subscription, complete));
            }
        }
    }
}

fn subscription(after: Lsn) -> Subscription {
    Subscription::new(after, Detail::Changes)
}
