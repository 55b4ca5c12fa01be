//! Finds out whether this node has lost both the store and most hubs, as in a zone that is cut off.
//!
//! Its clients should then be sent elsewhere at once. Either loss alone is borne: commits can travel
//! through the bucket, SQL can run on a peer, and a store that fails for all is worth waiting for.
//! Other nodes than hubs do not count, as nobody may be able to dial them.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{env::Env, links::Routes, transport::Call, transport::decode};

/// The store is watched for this long, which is time enough to find it lost.
const WATCH_TIME: Duration = Duration::from_millis(2500);
const STORE_LOOK_GAP: Duration = Duration::from_millis(100);
/// While it is lost, so many peers are pinged so often.
const PEERS_MAX: usize = 15;
const PING_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Isolation {
    is_looking: AtomicBool,
    is_cut_off: AtomicBool,
    returns: AtomicU32,
}

impl Isolation {
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    /// How often it has been cut off, and come back.
    pub fn returns(&self) -> u32 {
        self.returns.load(Relaxed)
    }

    /// Starts to look into it, unless that is under way. It costs a few reads of the store.
    pub fn suspect(self: &Arc<Self>, env: &Arc<Env>, routes: &Routes) {
        if self.is_looking.swap(true, Relaxed) {
            return;
        }
        // A sequencer that is cut off too will soon list only the nodes that it reaches.
        let (this, own, peers) = (self.clone(), env.clone(), some_peers(env, routes));
        env.host.detach(async move {
            this.look(&own, &peers).await;
            this.is_looking.store(false, Relaxed);
        });
    }

    async fn look(&self, env: &Env, peers: &[String]) {
        let (detector, began) = (&env.detector, Instant::now());
        while (peers.is_empty() || !detector.has_lost_store()) && began.elapsed() < WATCH_TIME {
            sleep(STORE_LOOK_GAP).await;
        }
        // The last round comes after the store is back, so that peers no longer count as silent.
        while !peers.is_empty() && (self.is_cut_off() || detector.has_lost_store()) {
            let had_lost_store = detector.has_lost_store();
            let pongs = join_all(peers.iter().map(|peer| detector.ask(peer, &Call::Ping))).await;
            let is_alone = 2 * pongs.iter().flatten().count() < peers.len()
                && pongs.iter().flatten().all(|has_store| decode(has_store) != Some(true));
            self.note(
                is_alone && had_lost_store && (self.is_cut_off() || detector.has_lost_store()),
            );
            sleep(PING_GAP).await;
        }
    }

    fn note(&self, is_cut_off: bool) {
        match (self.is_cut_off(), is_cut_off) {
            (false, true) => {
                tracing::warn!(
                    "this node reaches neither the store nor most hubs, and refuses SQL"
                );
            }
            (true, false) => _ = self.returns.fetch_add(1, Relaxed),
            _ => {}
        }
        self.is_cut_off.store(is_cut_off, Relaxed);
    }
}

fn some_peers(env: &Env, routes: &Routes) -> Vec<String> {
    let members = routes.members.lock();
    let mut others =
        Vec::from_iter(members.list.iter().filter(|it| it.sequences).map(|it| &it.address));
    others.retain(|address| **address != env.config.address);
    others.sort_by_cached_key(|_| env.host.random());
    others.into_iter().take(PEERS_MAX).cloned().collect()
}
