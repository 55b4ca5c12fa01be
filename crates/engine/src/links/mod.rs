//! This node's links to the sequencers of all lanes.
//!
//! One task for each lane finds its sequencer ([`search`]) or takes its place ([`vacancy`]), serves
//! the link until it breaks ([`serve`]), and starts again. [`Routes`] says which link serves a shard,
//! and [`admission`] when work on it may start.

mod admission;
mod dial;
mod hints;
mod inquiry;
mod link;
mod new_volumes;
mod pings;
mod routes;
mod search;
mod serve;
mod state;
mod upkeep;
mod vacancy;

use std::{collections::BTreeSet, sync::Arc, sync::atomic::AtomicU64};

use fencepost_core::{Commit, Head, Lane, Lsn, Shard, VolumeName};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{env::Env, lanes::Lanes, transport::Placement};
use hints::Hints;
pub use link::{Link, Outstanding, Recipient};
pub use routes::Routes;

/// Where links deliver the commits of the volumes that this node follows.
pub trait Followers: Send + Sync {
    /// Asks a shard's new link for all that has been missed.
    fn follow_again(&self, shard: Shard, link: &Link);

    /// Following starts from this state, and the commits up to `head` are on their way.
    fn resume(&self, volume: &VolumeName, from: Head, head: Lsn);

    /// What this node has of the volume is not of the bucket's history.
    fn start_afresh(&self, volume: &VolumeName);

    /// The volume's copy does not count as current until following starts again.
    fn doubt(&self, volume: &VolumeName);

    /// The next durable commit, or a repeat.
    fn push(&self, volume: &VolumeName, commit: Arc<Commit>);

    /// The link brings no more of the volume's commits. The node at this address has them.
    fn follow_through(self: Arc<Self>, volume: &VolumeName, relay: String);

    /// The volume has reached this LSN, though its commits may not have arrived.
    fn expect(&self, volume: &VolumeName, head: Lsn);

    /// Retention may have dropped commits of this shard.
    fn note_trimmed(&self, shard: Shard);

    /// Some node has feeds of the volume's rows.
    fn note_rows_wanted(&self, volume: &VolumeName);
}

pub struct Linker {
    env: Arc<Env>,
    routes: Arc<Routes>,
    lanes: Arc<Lanes>,
    followers: Arc<dyn Followers>,
    /// The lanes that have a task.
    kept: Mutex<BTreeSet<Lane>>,
    links_made: AtomicU64,
    store_answered_at: tokio::sync::Mutex<Instant>,
}

impl Linker {
    pub fn start(
        env: Arc<Env>,
        routes: Arc<Routes>,
        lanes: Arc<Lanes>,
        followers: Arc<dyn Followers>,
    ) {
        Arc::new(Self {
            env,
            routes,
            lanes,
            followers,
            kept: Mutex::default(),
            links_made: 0.into(),
            store_answered_at: Instant::now().into(),
        })
        .keep_links();
    }

    /// Takes in the claims of one lane's manifest, and links to the lanes that they lead to.
    fn learn(self: &Arc<Self>, of: Lane, claims: &[Placement]) {
        if self.routes.learn(of, claims) {
            self.keep_links();
        }
    }

    fn keep_links(self: &Arc<Self>) {
        for lane in self.routes.lanes() {
            if self.kept.lock().insert(lane) {
                self.env.host.detach(self.clone().keep_link(lane, None));
            } else if let Some(link) = self.routes.link_of(lane) {
                self.routes.urge_adoption(&link);
            }
        }
    }

    /// Links to lanes that have no shards yet, so that no shard waits for the link.
    fn link_ahead(self: &Arc<Self>, lanes: Vec<(Lane, String)>) {
        for (lane, home) in lanes {
            self.routes.expect(lane);
            if self.kept.lock().insert(lane) {
                self.env.host.detach(self.clone().keep_link(lane, Some(home)));
            }
        }
    }

    /// `home` is where the lane is said to run. If it does, the bucket need not be asked.
    async fn keep_link(self: Arc<Self>, lane: Lane, home: Option<String>) {
        let (mut hints, mut found) = (Hints::default(), None);
        if let Some(home) = home {
            found = self.dial(lane, &home, None, dial::DIAL_PATIENCE).await.ok();
        }
        loop {
            while let Some(opened) = found {
                let (path, (done, ended)) = (opened.path, oneshot::channel());
                let serve = self.clone().serve(lane, opened, hints.isolated);
                self.env.spawn_link(path, serve.map(|next| drop(done.send(next))));
                let Ok(next) = ended.await else { return };
                (found, hints) = next;
            }
            if !self.keeps(lane) {
                return;
            }
            found = self.search(lane, &mut hints).await;
        }
    }

    /// Whether the lane's task goes on. If not, a later claim starts a new one.
    fn keeps(&self, lane: Lane) -> bool {
        let mut kept = self.kept.lock();
        let is_used = self.routes.uses(lane);
        if !is_used {
            kept.remove(&lane);
        }
        is_used
    }
}
