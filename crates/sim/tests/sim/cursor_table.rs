//! Feeds that share their connection's table of cursors, which the random clients do not.

use std::sync::Arc;
use std::task::{Context, Waker};

use fencepost_core::{Changes, Commit, Lsn, Proposal, Resize};
use fencepost_service::{CursorTable, Feed, FeedItem, Follow, Service};
use fencepost_sim::world::{dice, ms};
use fencepost_sim::{Clients, sale, script};
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use crate::stage::*;

const FEEDS: usize = 4;

struct Reader {
    /// Until it ends.
    feed: Option<Feed>,
    lsn: Lsn,
    /// What its next heartbeat vouches for.
    head_at_heartbeat: Lsn,
}

impl Reader {
    fn deliver(&mut self, commits: &[Arc<Commit>]) {
        for commit in commits {
            self.lsn = self.lsn.next();
            assert_eq!(commit.lsn(), self.lsn);
        }
    }

    fn poll(&mut self, head: Lsn) {
        let Some(item) = self.feed.as_mut().and_then(|it| it.next().now_or_never()) else { return };
        match item.transpose().unwrap() {
            Some(FeedItem::Commits(_, commits)) => self.deliver(&commits),
            Some(FeedItem::Heartbeat) => {
                assert!(self.lsn >= self.head_at_heartbeat, "a heartbeat overtook a commit");
                self.head_at_heartbeat = head;
            }
            Some(_) => {}
            None => self.feed = None,
        }
    }
}

struct Connection<'a> {
    clients: &'a Clients,
    table: Arc<dyn CursorTable>,
    readers: Vec<Reader>,
}

impl<'a> Connection<'a> {
    /// Its feeds are current, and so in the table.
    async fn open(clients: &'a Clients) -> Self {
        let (node, mut readers) = (clients.cluster.node(0), Vec::new());
        let table = node.engine.cursor_table().unwrap();
        for number in 0..FEEDS as u64 {
            let cursors = vec![(shop(), Some(Lsn::EMPTY.into()))];
            let follow = table.clone().follow(number, Follow { cursors, ..Follow::default() });
            let feed = Some(node.wait(follow).await.unwrap().unwrap());
            readers.push(Reader { feed, lsn: Lsn::EMPTY, head_at_heartbeat: Lsn::EMPTY });
        }
        let mut this = Self { clients, table, readers };
        this.catch_up().await;
        this
    }

    /// `room` says how many of the commits on offer a feed takes.
    fn poll_table(&mut self, room: fn(usize) -> usize) {
        _ = self.table.poll_offer(&mut Context::from_waker(Waker::noop()), &mut |offer| {
            let taken = room(offer.commits.len());
            self.readers[offer.feed as usize].deliver(&offer.commits[..taken]);
            taken
        });
    }

    async fn poll_feeds(&mut self, chance: f64) {
        let (node, head) = (self.clients.cluster.node(0), self.clients.acknowledged(&shop()));
        for reader in self.readers.iter_mut().filter(|_| dice::chance(chance)) {
            node.wait(async { reader.poll(head) }).await.unwrap();
        }
    }

    /// No further commit comes to wake a feed that was left behind.
    async fn catch_up(&mut self) {
        for _ in 0..50 {
            self.poll_table(|all| all);
            self.poll_feeds(1.0).await;
            sleep(ms(10)).await;
        }
        let reached = Vec::from_iter(self.readers.iter().map(|reader| reader.lsn));
        assert_eq!(reached, [self.clients.acknowledged(&shop()); FEEDS]);
    }
}

#[test]
fn each_feed_gets_each_commit_once_however_much_of_an_offer_it_takes() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let mut connection = Connection::open(&clients).await;
        for _ in 0..40 {
            sell_many(&clients, 1, dice::within(0..4) as usize).await;
            for _ in 0..dice::within(0..4) {
                connection.poll_feeds(0.7).await;
            }
            if dice::chance(0.7) {
                connection.poll_table(|all| all.min(dice::within(0..5) as usize));
            }
        }
        connection.catch_up().await;
    });
}

#[test]
fn feeds_get_more_commits_than_fit_an_offer_and_end_at_a_deletion() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let mut connection = Connection::open(&clients).await;
        sell_many(&clients, 1, 70).await;
        sleep(ms(100)).await;
        connection.catch_up().await;

        let last = sale(&shop(), clients.acknowledged(&shop()));
        let deletion = Proposal { changes: Changes::default(), resize: Resize::Delete, ..last };
        clients.commit(&clients.cluster.node(1), &deletion).await.unwrap().unwrap();
        connection.catch_up().await;
        assert!(connection.readers.iter().all(|reader| reader.feed.is_none()));
    });
}

#[test]
fn no_heartbeat_overtakes_a_commit_that_waits_in_the_table() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let mut connection = Connection::open(&clients).await;
        sell(&clients, 1).await;
        for _ in 0..100 {
            connection.poll_feeds(1.0).await;
            sleep(ms(100)).await;
        }
        connection.catch_up().await;
    });
}
