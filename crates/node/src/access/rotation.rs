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
use tokio::time::sleep;

use crate::api::DEADLINE;

/// Nodes read the identity this often.
pub const IDENTITY_LOOK_GAP: Duration = Duration::from_secs(5);
/// All that can read the bucket have seen a change after this long.
pub(super) const NOTICE: Duration = IDENTITY_LOOK_GAP.saturating_mul(2);
/// After this long, the last requests that they let in before they saw it have ended too.
pub(super) const LAST_USE: Duration = NOTICE.saturating_add(DEADLINE);
/// The store rounds its times down to this.
const STORE_TICK: Duration = Duration::from_secs(1);

/// Makes a new secret, and waits until the nodes know it. Gives the time at which all earlier ones
/// have retired.
pub async fn rotate(store: &Store, before: &Identity, overlap: Duration) -> Result<Timestamp> {
    await_known(before, later_time(store).await?).await;
    let now = later_time(store).await?;
    let secret: [u8; 32] = rand::random();
    let known_at = after(now, NOTICE + STORE_TICK);
    let retires_at = after(known_at, overlap);
    let replace = Identity::change(store, |identity| {
        // An earlier put may have won unseen.
        if identity.secret != secret {
            let secret = std::mem::replace(&mut identity.secret, secret);
            let rotation = &mut identity.rotation.0;
            rotation.former.push(FormerSecret { secret, retires_at });
            (rotation.count, rotation.known_at) = (rotation.count + 1, known_at);
            retire_by(identity, retires_at, now);
        }
    });
    replace.await?;
    sleep(NOTICE).await;
    Ok(retires_at)
}

/// Ends the overlap, and waits until the nodes know that. The former secrets are taken out of the
/// identity, so no clock has a say.
pub async fn retire(store: &Store, before: &Identity) -> Result<()> {
    await_known(before, later_time(store).await?).await;
    Identity::change(store, |identity| identity.rotation.0.former.clear()).await?;
    sleep(LAST_USE).await;
    Ok(())
}

/// Waits until the nodes accept a token of this identity's secret.
pub async fn await_known(identity: &Identity, now: Timestamp) {
    let left = identity.rotation.0.known_at.0.saturating_sub(now.0);
    sleep(Duration::from_micros(left).min(NOTICE)).await;
}

async fn later_time(store: &Store) -> Result<Timestamp> {
    Ok(store.time().await?.max(store.host().now()))
}

fn retire_by(identity: &mut Identity, latest: Timestamp, now: Timestamp) {
    let former = &mut identity.rotation.0.former;
    former.iter_mut().for_each(|it| it.retires_at = it.retires_at.min(latest));
    former.retain(|it| it.retires_at > now);
}

fn after(time: Timestamp, span: Duration) -> Timestamp {
    Timestamp(time.0 + span.as_micros() as u64)
}
