//! This node's links to the sequencers of all lanes.
//!
//! One task for each lane finds its sequencer ([`search`]) or takes its place ([`vacancy`]), serves
//! the link until it breaks ([`serve`]), and starts again. [`Routes`] says which link serves a shard.

mod clues;
mod credit;
mod dial;
mod link;
mod new_volumes;
mod pings;
mod routes;
mod search;
mod serve;
mod vacancy;

use std::{collections::BTreeSet, sync::Arc};

use fencepost_core::Lane;
use parking_lot::Mutex;

use crate::{config::Env, edge::Replicas, lanes::Lanes, transport::Placement};
use clues::Clues;
pub use credit::Credit;
pub use link::Link;
pub use routes::Routes;

/// Up to this size, a cluster can afford that every node watches every lane closely, and keeps its
/// list of members current.
const SMALL_CLUSTER: usize = 32;

pub struct Linker {
    env: Arc<Env>,
    routes: Arc<Routes>,
    lanes: Arc<Lanes>,
    replicas: Arc<Replicas>,
    /// The lanes that have a task.
    kept: Mutex<BTreeSet<Lane>>,
}

impl Linker {
    pub fn start(env: Arc<Env>, routes: Arc<Routes>, lanes: Arc<Lanes>, replicas: Arc<Replicas>) {
        Arc::new(Self { env, routes, lanes, replicas, kept: Mutex::default() }).keep_links();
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
                self.env.host.detach(self.clone().keep_link(lane));
            } else if let Some(link) = self.routes.link_of(lane) {
                self.routes.urge_adoption(&link);
            }
        }
    }

    async fn keep_link(self: Arc<Self>, lane: Lane) {
        let mut clues = Clues::default();
        while self.keeps(lane) {
            let mut found = self.search(lane, &mut clues).await;
            while let Some(opened) = found {
                found = self.serve(lane, opened, &mut clues).await;
            }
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
