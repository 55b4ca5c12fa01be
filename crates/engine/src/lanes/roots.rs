//! Notices that the identity or a lane's manifest has gone from the bucket, or that an older manifest
//! was put back, and stops the lane.
//!
//! Slots need neither, so the lane would go on acknowledging commits that no later start could find.
//! Only the store's own word counts. One that is slow or away is no sign of loss.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Identity;
use fencepost_core::Error;
use fencepost_log::{Manifest, Watermark};
use tokio::time::sleep;

use super::Running;
use crate::env::Env;

/// Commits are acknowledged for this long after a loss, and for the time of one read.
const LOOK_GAP: Duration = Duration::from_secs(1);

impl Running {
    /// Whoever looks for the lane next meets the same damage, until the object is back.
    pub(super) async fn watch_roots(self: Arc<Self>) {
        let key = Manifest::key(self.lane);
        let manifest_damage = || async {
            let known = self.core.lock().revision.clone();
            let reason = match known.clone().renewed(&self.env.store, self.lane).await.ok()? {
                None => "it is missing",
                Some(found) if found.counter < known.counter => {
                    "it is older than one that its sequencer has written"
                }
                Some(_) => return None,
            };
            Some(Error::damaged(&key, reason))
        };
        // Each has its own pace, as one key may hang.
        let damage = tokio::select! {
            biased;
            damage = first_found(|| identity_damage(&self.env)) => damage,
            damage = first_found(manifest_damage) => damage,
        };
        tracing::error!(lane = %self.lane, "the lane takes no more commits: {damage}");
        self.end(damage.into());
    }

    /// Records the stored manifest's counter, for a step that an older manifest would not know of.
    /// It goes on after the lane has ended, and holds none of its memory.
    pub(super) fn raise_watermark(&self, has_adopted: bool) -> impl Future<Output = ()> + use<> {
        let (store, lane) = (self.env.store.clone(), self.lane);
        let acted_on = self.core.lock().revision.counter;
        let mark = Watermark { acted_on, adopted: if has_adopted { acted_on } else { 0 } };
        async move {
            if let Err(error) = mark.raise(&store, lane).await {
                tracing::warn!(%lane, "{} is not up to date: {error}", Watermark::key(lane));
            }
        }
    }
}

/// `None` if the bucket has the identity that this node started with, or gives no answer.
pub async fn identity_damage(env: &Env) -> Option<Error> {
    let reason = match Identity::load(&env.store).await {
        Ok(Some(identity)) if identity.id == env.config.store_id => return None,
        Ok(Some(_)) => {
            "it is not the one that this node started with, so the prefix was set up anew"
        }
        Ok(None) => "it is missing, so the prefix may have been emptied",
        Err(error) => return matches!(error, Error::Damaged { .. }).then_some(error),
    };
    Some(Error::damaged(Identity::KEY, reason))
}

async fn first_found<F: Future<Output = Option<Error>>>(look: impl Fn() -> F) -> Error {
    loop {
        let pause = sleep(LOOK_GAP);
        if let Some(damage) = look().await {
            return damage;
        }
        pause.await;
    }
}
