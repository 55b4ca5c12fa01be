//! Replaces the store's secret while its nodes run.
//!
//! | from | nodes accept | they seal with, and show peers | they show clients |
//! |---|---|---|---|
//! | their next look at the identity | both | the old | the old authority |
//! | `known_at` | both | the new | the old authority |
//! | `retires_at` | the new | the new | the new authority |
//!
//! So nothing is signed with a secret that its reader may lack, and a client that has only the old
//! token and authority works until the overlap ends.
//!
//! Both times go by the store's clock or the operator's, whichever is later. Either may be wrong, and
//! only a time that is too early fails sales.

use std::time::Duration;

use fencepost_bucket::{FormerSecret, Identity, Store};
use fencepost_core::{Result, Timestamp};
use fencepost_service::DEADLINE;
use tokio::time::sleep;

/// Nodes read the identity this often.
pub const IDENTITY_LOOK_GAP: Duration = Duration::from_secs(5);
/// All that can read the bucket have seen a change after this long.
pub(crate) const NOTICE: Duration = IDENTITY_LOOK_GAP.saturating_mul(2);
/// After this long, the last requests that they let in before they saw it have ended too.
pub(crate) const LAST_USE: Duration = NOTICE.saturating_add(DEADLINE);
/// The store rounds its times down to this.
const STORE_TICK: Duration = Duration::from_secs(1);

/// Makes a new secret, and waits until the nodes know it. Gives the time at which all earlier ones
/// have retired.
pub async fn rotate(store: &Store, before: &Identity, overlap: Duration) -> Result<Timestamp> {
    let mut before = before.clone();
    loop {
        await_known(&before, later_time(store).await?).await;
        let now = later_time(store).await?;
        let secret: [u8; 32] = rand::random();
        let known_at = after(now, NOTICE + STORE_TICK);
        let retires_at = after(known_at, overlap);
        let replace = Identity::change(store, |identity| {
            // An earlier put may have won unseen, or that of another rotation.
            if identity.secret == before.secret {
                let secret = std::mem::replace(&mut identity.secret, secret);
                let rotation = &mut identity.rotation;
                rotation.former.push(FormerSecret { secret, retires_at });
                (rotation.count, rotation.known_at) = (rotation.count + 1, known_at);
                retire_by(identity, retires_at, now);
            }
        });
        before = replace.await?;
        if before.secret == secret {
            sleep(NOTICE).await;
            return Ok(retires_at);
        }
    }
}

/// Ends the overlap, and waits until the nodes know that. The former secrets are taken out of the
/// identity, so no clock has a say.
pub async fn retire(store: &Store, before: &Identity) -> Result<()> {
    let mut before = before.clone();
    loop {
        await_known(&before, later_time(store).await?).await;
        let secret = before.secret;
        let clear = Identity::change(store, |identity| {
            if identity.secret == secret {
                identity.rotation.former.clear();
            }
        });
        before = clear.await?;
        if before.secret == secret {
            sleep(LAST_USE).await;
            return Ok(());
        }
    }
}

/// Waits until the nodes accept a token of this identity's secret.
pub async fn await_known(identity: &Identity, now: Timestamp) {
    let left = identity.rotation.known_at.0.saturating_sub(now.0);
    sleep(Duration::from_micros(left).min(NOTICE)).await;
}

async fn later_time(store: &Store) -> Result<Timestamp> {
    Ok(store.time().await?.max(store.host().now()))
}

fn retire_by(identity: &mut Identity, latest: Timestamp, now: Timestamp) {
    let former = &mut identity.rotation.former;
    former.iter_mut().for_each(|it| it.retires_at = it.retires_at.min(latest));
    former.retain(|it| it.retires_at > now);
}

fn after(time: Timestamp, span: Duration) -> Timestamp {
    Timestamp(time.0 + span.as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use fencepost_bucket::{MemoryBucket, VirtualHost};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_command_builds_on_a_secret_that_a_rival_has_just_made() {
        for retires in [false, true] {
            let host = Arc::new(VirtualHost::new(0));
            let store = Store::new(Arc::new(MemoryBucket::default()), host);
            let (before, overlap) = (Identity::establish(&store).await.unwrap(), 100 * NOTICE);
            let second = async {
                sleep(STORE_TICK).await;
                match retires {
                    true => retire(&store, &before).await.unwrap(),
                    false => drop(rotate(&store, &before, overlap).await.unwrap()),
                }
            };
            let secrets = async || {
                let rotation = Identity::load(&store).await.unwrap().unwrap().rotation;
                (rotation.count, rotation.former.len())
            };
            let look = async {
                sleep(NOTICE).await;
                assert_eq!(secrets().await, (1, 1));
            };
            tokio::join!(rotate(&store, &before, overlap), second, look).0.unwrap();
            assert_eq!(secrets().await, if retires { (1, 0) } else { (2, 2) });
        }
    }
}
