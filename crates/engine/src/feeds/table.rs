//! One cursor for each volume, for all the feeds of a connection that are current in it.
//!
//! A feed that has delivered a volume's head *joins* that volume's row, and stops watching the volume
//! itself. A new commit then costs the connection one alert, one look at the replica and one check,
//! however many of its feeds deliver it, and wakes none of them.
//!
//! The table knows only that case. At anything else, such as a feed without credit, a large commit, a
//! gap, a deletion or another history, it *releases* the feed, which goes on from that cursor by
//! itself. So every error and every wait is still decided in [`cursors`](super::cursors).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use fencepost_core::{Commit, Cursor, Lsn, Result, Timestamp, VolumeName};
use fencepost_service::{CursorTable, Feed, Follow, Offer};
use parking_lot::Mutex;
use slab::Slab;

use super::{Feeds, cursors::check_follow_on};
use crate::deadline::in_time;
use crate::replicas::{After, Alerts, Replica};

/// The commits of one offer, so that the volumes of a connection take turns.
const OFFER_COMMITS_MAX: usize = 64;
const OFFER_BYTES_MAX: usize = 64 << 10;

pub struct Table {
    feeds: Arc<Feeds>,
    /// By the keys of the rows.
    alerts: Arc<Alerts>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    rows: Slab<Row>,
    keys: BTreeMap<VolumeName, usize>,
    /// The cursors that their feeds have yet to take back.
    released: BTreeMap<Member, Cursor>,
}

struct Row {
    replica: Arc<Replica>,
    cursor: Cursor,
    /// Ascending, each with its feed's alerts.
    members: Vec<(Member, Arc<Alerts>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    feed: u64,
    /// The feed's own number for the volume.
    volume: usize,
}

/// One feed's access to its connection's table.
#[derive(Clone)]
pub struct Membership {
    table: Arc<Table>,
    feed: u64,
}

impl Table {
    pub fn new(feeds: Arc<Feeds>) -> Arc<Self> {
        Arc::new(Self { feeds, alerts: Arc::default(), state: Mutex::default() })
    }

    /// The row's next commits, or `None` if its feeds must look for themselves.
    fn news(&self, key: usize, Row { replica, cursor, .. }: &Row) -> Option<Vec<Arc<Commit>>> {
        let after =
            replica.after_for_feed(cursor.lsn, Timestamp(0), OFFER_COMMITS_MAX, OFFER_BYTES_MAX);
        let After::Commits(commits, reaches_head) = after else { return None };
        let is_ordinary = match &commits[..] {
            [] => reaches_head,
            [.., last] => !last.head.deleted && check_follow_on(replica, *cursor, &commits).is_ok(),
        };
        if !reaches_head {
            self.alerts.raise(key);
        }
        (is_ordinary && !self.feeds.env.is_stopping()).then_some(commits)
    }

    fn remove_if_empty(&self, state: &mut State, key: usize) {
        if state.rows[key].members.is_empty() {
            let Row { replica, .. } = state.rows.remove(key);
            replica.unwatch(&self.alerts);
            state.keys.remove(&replica.volume);
        }
    }
}

#[async_trait]
impl CursorTable for Table {
    async fn follow(self: Arc<Self>, feed: u64, request: Follow) -> Result<Feed> {
        let feeds = self.feeds.clone();
        in_time(feeds.follow_partly(request, Some(Membership { table: self, feed }))).await
    }

    fn poll_offer(&self, cx: &mut Context<'_>, take: &mut dyn FnMut(Offer) -> usize) -> Poll<()> {
        let key = ready!(self.alerts.poll_next(cx));
        let state = &mut *self.state.lock();
        let Some(row) = state.rows.get_mut(key) else { return Poll::Ready(()) };
        let news = self.news(key, row);
        let (volume, commits) = (&row.replica.volume, news.as_deref().unwrap_or_default());
        let after = |count: usize| commits[..count].last().map_or(row.cursor, |it| it.head.into());
        row.members.retain(|(member, alerts)| {
            let taken = take(Offer { feed: member.feed, volume, commits });
            let stays = news.is_some() && taken == commits.len();
            if !stays {
                state.released.insert(*member, after(taken));
                alerts.raise(member.volume);
            }
            stays
        });
        row.cursor = after(commits.len());
        self.remove_if_empty(state, key);
        Poll::Ready(())
    }
}

impl Membership {
    /// Leaves a volume to the table, unless its row there has another cursor.
    pub fn join(
        &self,
        volume: usize,
        replica: &Arc<Replica>,
        cursor: Cursor,
        alerts: &Arc<Alerts>,
    ) -> bool {
        let State { rows, keys, .. } = &mut *self.table.state.lock();
        let key = *keys.entry(replica.volume.clone()).or_insert_with(|| {
            let members = Vec::with_capacity(1);
            let key = rows.insert(Row { replica: replica.clone(), cursor, members });
            replica.watch(&self.table.alerts, key);
            // A commit may have come since the feed looked.
            self.table.alerts.raise(key);
            key
        });
        let (row, member) = (&mut rows[key], Member { feed: self.feed, volume });
        if row.cursor == cursor {
            let place = row.members.partition_point(|(other, _)| *other < member);
            row.members.insert(place, (member, alerts.clone()));
        }
        row.cursor == cursor
    }

    /// The volume's cursor, if the table has released the feed.
    pub fn take_back(&self, volume: usize) -> Option<Cursor> {
        self.table.state.lock().released.remove(&Member { feed: self.feed, volume })
    }

    /// How far a volume has come that the feed has not taken back.
    pub fn lsn(&self, volume: usize, name: &VolumeName) -> Lsn {
        let State { rows, keys, released } = &*self.table.state.lock();
        let released = released.get(&Member { feed: self.feed, volume });
        released.unwrap_or_else(|| &rows[keys[name]].cursor).lsn
    }

    /// For a feed that ends.
    pub fn leave(&self, volume: usize, name: &VolumeName) {
        let (state, member) = (&mut *self.table.state.lock(), Member { feed: self.feed, volume });
        if state.released.remove(&member).is_none() {
            let key = state.keys[name];
            let members = &mut state.rows[key].members;
            let place = members.binary_search_by_key(&member, |(member, _)| *member);
            members.remove(place.expect("a feed is a member until it is released"));
            self.table.remove_if_empty(state, key);
        }
    }
}
