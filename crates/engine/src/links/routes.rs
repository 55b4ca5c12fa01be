//! Which lane has each shard, and which link serves it now. A wrong route costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Lane, Result, Shard};
use fencepost_sequencer::{Answer, Question};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::{Link, new_volumes::NewVolumes};
use crate::transport::{Members, Order, Placement, ToLane};
use crate::waiting::wait_for;

/// The pause before asking again, so that a route that is wrong for a while is not a busy loop.
const ASK_AGAIN: Duration = Duration::from_millis(5);

/// A trouble may be over without this node knowing yet. It tries the store again within this time.
const TROUBLE_GRACE: Duration = Duration::from_millis(1500);
/// A lane that was opened keeps its link for this long without a shard.
const EXPECTED_FOR: Duration = Duration::from_secs(10);

struct Route {
    moves: u32,
    lane: Lane,
    /// The lane whose manifest said so.
    source: Lane,
    /// Set while that lane's sequencer takes questions about the shard.
    link: Option<Arc<Link>>,
    linked_at: Instant,
}

impl Route {
    fn trusted_link(&self) -> Option<Arc<Link>> {
        self.link.clone().filter(|link| link.is_trusted())
    }
}

pub struct Routes {
    shards: [Mutex<Route>; Shard::COUNT],
    links: Mutex<BTreeMap<Lane, Arc<Link>>>,
    /// When each lane was last said to be about to get shards.
    expected: Mutex<BTreeMap<Lane, Instant>>,
    /// Why a lane cannot be reached or taken.
    troubles: Mutex<BTreeMap<Lane, Error>>,
    changed: Notify,
    pub new_volumes: Mutex<NewVolumes>,
    pub members: Mutex<Members>,
}

impl Routes {
    pub fn new() -> Self {
        let first = || Route {
            moves: 0,
            lane: Lane::FIRST,
            source: Lane::FIRST,
            link: None,
            linked_at: Instant::now(),
        };
        Self {
            shards: std::array::from_fn(|_| Mutex::new(first())),
            links: Mutex::default(),
            expected: Mutex::default(),
            troubles: Mutex::default(),
            changed: Notify::new(),
            new_volumes: Mutex::default(),
            members: Mutex::default(),
        }
    }

    /// Asks until the shard's sequencer answers. Only for questions that may be asked twice.
    pub async fn ask(&self, question: Question) -> Result<Answer> {
        loop {
            match self.link(question.shard()).await?.ask(question.clone()).answer().await {
                None | Some(Ok(Answer::NotHere)) => self.pause().await,
                Some(answer) => return answer,
            }
        }
    }

    async fn pause(&self) {
        sleep(ASK_AGAIN).await;
    }

    /// Waits for the link that serves a shard, unless it is known why there is none.
    pub async fn link(&self, shard: Shard) -> Result<Arc<Link>> {
        let look = || {
            let route = self.shards[shard.index()].lock();
            let trouble = || self.troubles.lock().get(&route.lane).cloned().map(Err);
            route.trusted_link().map(Ok).or_else(trouble)
        };
        loop {
            let found = wait_for(&self.changed, look).await;
            if !found.as_ref().is_err_and(Error::is_transient) {
                return found;
            }
            let linked =
                wait_for(&self.changed, || self.shards[shard.index()].lock().trusted_link());
            if let Some(found) = timeout(TROUBLE_GRACE, linked).await.ok().map(Ok).or_else(look) {
                return found;
            }
        }
    }

    pub fn link_now(&self, shard: Shard) -> Option<Arc<Link>> {
        self.shards[shard.index()].lock().link.clone()
    }

    pub(super) fn serves(&self, link: &Arc<Link>, shard: Shard) -> bool {
        self.link_now(shard).is_some_and(|current| Arc::ptr_eq(&current, link))
    }

    pub fn link_of(&self, lane: Lane) -> Option<Arc<Link>> {
        self.links.lock().get(&lane).filter(|link| link.is_trusted()).cloned()
    }

    /// Whether this node hears most of the sequencers that it has links to.
    pub(super) fn hears_most(&self) -> bool {
        let links = self.links.lock();
        links.values().filter(|link| link.hears_directly()).count() * 2 > links.len()
    }

    /// The sequencers that this node hears, without a detour.
    pub(super) fn sequencers_heard(&self) -> Vec<String> {
        let links = self.links.lock();
        let heard = links.values().filter(|link| link.hears_directly());
        heard.map(|link| link.report().sequencer.clone()).collect()
    }

    /// For how many of the lanes before `lane` a node is the standby.
    pub(super) fn standby_duties(&self, address: &str, lane: Lane) -> usize {
        let is_its = |link: &&Arc<Link>| link.report().standby.as_deref() == Some(address);
        self.links.lock().range(..lane).map(|(_, link)| link).filter(is_its).count()
    }

    /// The most nodes that any lane has.
    pub(super) fn cluster_size(&self) -> usize {
        self.links.lock().values().map(|link| link.report().members).max().unwrap_or(0)
    }

    /// A moment before which every commit of the shard that was acknowledged has reached this
    /// node's replicas.
    pub fn proven_at(&self, shard: Shard) -> Option<Instant> {
        let route = self.shards[shard.index()].lock();
        // An earlier proof says nothing of a shard that the link did not follow yet.
        route.link.as_ref()?.proven_at().filter(|asked| *asked >= route.linked_at)
    }

    /// The lanes that have shards, as far as this node knows.
    pub fn lanes(&self) -> BTreeSet<Lane> {
        self.shards.iter().map(|route| route.lock().lane).collect()
    }

    pub(super) fn expect(&self, lane: Lane) {
        self.expected.lock().insert(lane, Instant::now());
    }

    /// Whether a lane has shards, or is about to.
    pub(super) fn uses(&self, lane: Lane) -> bool {
        self.shards.iter().any(|route| route.lock().lane == lane)
            || self.expected.lock().get(&lane).is_some_and(|at| at.elapsed() < EXPECTED_FOR)
    }

    /// Takes in claims, and says whether any was news.
    pub(super) fn learn(&self, source: Lane, claims: &[Placement]) -> bool {
        let mut news = false;
        for &Placement { shard, moves, lane } in claims {
            let mut route = self.shards[shard.index()].lock();
            if moves > route.moves {
                *route = Route { moves, lane, source, link: None, ..*route };
                news = true;
            }
        }
        news
    }

    /// Points the routes of the shards that a link serves at it, and returns those that are new to it.
    pub(super) fn update(&self, link: &Arc<Link>, serving: &[Shard]) -> Vec<Shard> {
        self.links.lock().insert(link.lane, link.clone());
        self.set_trouble(link.lane, None);
        self.point_at(link, serving)
    }

    fn point_at(&self, link: &Arc<Link>, serving: &[Shard]) -> Vec<Shard> {
        let mut new = Vec::new();
        for shard in Shard::all() {
            let mut route = self.shards[shard.index()].lock();
            if route.lane == link.lane {
                let served = serving.contains(&shard).then(|| link.clone());
                if std::mem::replace(&mut route.link, served).is_none() && route.link.is_some() {
                    route.linked_at = Instant::now();
                    new.push(shard);
                }
            }
        }
        if !new.is_empty() {
            // Volumes may have been made while no link served these shards.
            self.new_volumes.lock().add(None);
        }
        new
    }

    /// Lets those who wait for a link look again.
    pub(super) fn wake(&self) {
        self.changed.notify_waiters();
    }

    pub(super) fn remove(&self, link: &Arc<Link>) {
        self.point_at(link, &[]);
        self.links.lock().remove(&link.lane);
        link.close();
    }

    /// Tells a lane of the shards that were given to it and that it does not have yet.
    pub(super) fn urge_adoption(&self, link: &Link) {
        let mut givers = BTreeSet::from([link.lane]);
        for shard in Shard::all() {
            let route = self.shards[shard.index()].lock();
            if route.lane == link.lane && route.link.is_none() && givers.insert(route.source) {
                link.send(ToLane::Order(Order::Adopt {
                    from: route.source,
                    shard,
                    moves: route.moves,
                }));
            }
        }
    }

    /// The damage in the bucket for which a lane cannot be taken.
    pub fn damage(&self, lane: Lane) -> Option<Error> {
        self.troubles.lock().get(&lane).filter(|it| matches!(it, Error::Damaged { .. })).cloned()
    }

    /// Whether the search for a lane last had no answer from the store.
    pub(super) fn lacks_store(&self, lane: Lane) -> bool {
        self.troubles.lock().get(&lane).is_some_and(Error::is_transient)
    }

    pub(super) fn set_trouble(&self, lane: Lane, trouble: Option<Error>) {
        let Some(trouble) = trouble else { return drop(self.troubles.lock().remove(&lane)) };
        let before = self.troubles.lock().insert(lane, trouble.clone());
        if before.is_none_or(|before| before.is_transient() && !trouble.is_transient()) {
            tracing::error!(%lane, "requests for this lane's volumes are refused: {trouble}");
        }
        self.wake();
    }
}
