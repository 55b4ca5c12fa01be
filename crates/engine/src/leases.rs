//! Asks sequencers whether this node still holds SQL's locks.
//!
//! A lease counts from when it was asked for, so on a long link it is out before it arrives, and each
//! statement would cost a round trip. A far node therefore asks for a *grace* beyond the lease, and renews
//! both ahead of need. The sequencer honours the grace, but a successor knows nothing of it. So the node
//! relies on a grace only while its link is open and the sequencer is not suspected.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Result, VolumeName};
use fencepost_sequencer::{Answer, Question};
use fencepost_wire::lease::CLOCK_RATIO_MAX;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout};

use crate::env::Env;
use crate::links::{Link, Routes};

const LEASE_VERSION: u32 = 8;
/// The pause before a question is repeated.
const ASK_GAP: Duration = Duration::from_millis(20);
/// From this round trip on, a node is far.
const FAR: Duration = Duration::from_millis(50);
/// One answer must last until the next has come, which is two round trips after it was asked for.
const GRACE_ROUND_TRIPS: f64 = 2.5;
const GRACE_MAX: Duration = Duration::from_secs(1);
/// A lease is renewed for this long after its last use. No transaction over HTTP pauses for longer.
const UNUSED_MAX: Duration = Duration::from_secs(5);

/// A volume, and the id of a turn or a reservation on it.
type LockId = (VolumeName, u64);

pub struct Leases {
    env: Arc<Env>,
    routes: Arc<Routes>,
    /// Those that are being renewed ahead, each with when it was last used.
    far: Mutex<FxHashMap<LockId, (Lease, Instant)>>,
}

#[derive(Clone)]
struct Lease {
    link: Arc<Link>,
    ends_at: Instant,
    grace_ends_at: Instant,
}

impl Leases {
    pub fn new(env: Arc<Env>, routes: Arc<Routes>) -> Arc<Self> {
        Arc::new(Self { env, routes, far: Mutex::default() })
    }

    /// See [`Homes::lease`](fencepost_service::Homes::lease).
    pub async fn confirm(
        self: &Arc<Self>,
        volume: &VolumeName,
        id: u64,
    ) -> Result<Option<Instant>> {
        let lock = (volume.clone(), id);
        loop {
            let link = self.routes.link(volume.shard()).await?;
            if !link.report().versions.allow(LEASE_VERSION) {
                return Ok(Some(Instant::now()));
            }
            if let Some(ends_at) = self.use_grace(&lock, &link) {
                return Ok(Some(ends_at));
            }
            match ask(&link, &lock).await? {
                Reply::Held(lease) => {
                    self.start_renewing(lock, &lease);
                    return Ok(Some(lease.ends_at));
                }
                Reply::Lost => return Ok(None),
                Reply::Unknown => sleep(ASK_GAP).await,
            }
        }
    }

    /// The end of the lease itself, if its grace holds.
    fn use_grace(&self, lock: &LockId, link: &Arc<Link>) -> Option<Instant> {
        let (mut far, now) = (self.far.lock(), Instant::now());
        let (lease, used_at) = far.get_mut(lock)?;
        *used_at = now;
        let holds =
            Arc::ptr_eq(&lease.link, link) && link.is_trusted() && now < lease.grace_ends_at;
        holds.then_some(lease.ends_at)
    }

    fn start_renewing(self: &Arc<Self>, lock: LockId, lease: &Lease) {
        if lease.grace_ends_at > lease.ends_at
            && self.far.lock().insert(lock.clone(), (lease.clone(), Instant::now())).is_none()
        {
            self.env.host.detach(self.clone().renew(lock, lease.link.clone()));
        }
    }

    /// Ends with the lock or the link, or when the lease is no longer used.
    async fn renew(self: Arc<Self>, lock: LockId, link: Arc<Link>) {
        while let Ok(Ok(Reply::Held(lease))) = timeout(UNUSED_MAX, ask(&link, &lock)).await {
            match self.far.lock().get_mut(&lock) {
                Some((last, used_at)) if used_at.elapsed() < UNUSED_MAX => *last = lease,
                _ => break,
            }
            sleep(ASK_GAP).await;
        }
        self.far.lock().remove(&lock);
    }
}

enum Reply {
    Held(Lease),
    Lost,
    /// The link has closed, or the shard has moved.
    Unknown,
}

async fn ask(link: &Arc<Link>, (volume, id): &LockId) -> Result<Reply> {
    let round_trip = Some(link.last_round_trip()).filter(|time| *time >= FAR).unwrap_or_default();
    let (grace, asked_at) = (round_trip.mul_f64(GRACE_ROUND_TRIPS).min(GRACE_MAX), Instant::now());
    let after = |time: Duration| asked_at + time.div_f64(CLOCK_RATIO_MAX);
    Ok(match link.ask(Question::Lease(volume.clone(), *id, grace)).answer().await.transpose()? {
        Some(Answer::Lease(time)) => Reply::Held(Lease {
            link: link.clone(),
            ends_at: after(time),
            grace_ends_at: after(time + grace),
        }),
        Some(Answer::Stale) => Reply::Lost,
        _ => Reply::Unknown,
    })
}
