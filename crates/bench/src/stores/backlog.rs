//! Makes many sales quickly, and follows their rows from far behind.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow};
use fencepost_check::Subscription;
use fencepost_core::{Lsn, VolumeName};
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{Stores, spawned};
use crate::clock::{self, Micros, SECOND};
use crate::ledger;
use crate::rig::Rig;

/// Sales in flight while a backlog is made, for each store and in all. A node queues up to 256 for
/// one volume.
const RUSH_TILLS_EACH: usize = 192;
const RUSH_TILLS_MAX: usize = 640;
/// A consumer has caught up when it has every commit that was acknowledged this long ago.
const LAG_MAX: Micros = SECOND / 2;
/// How often it looks whether it has.
const LOOK_GAP: Micros = SECOND / 10;

/// Each store's name, with an LSN.
pub type Cursors = Vec<(VolumeName, Lsn)>;

impl Stores {
    /// The last LSNs that were acknowledged before `time`.
    pub fn cursors(&self, time: Micros) -> Cursors {
        let ledgers = self.all.iter().map(|store| &store.ledger);
        ledgers.map(|ledger| (ledger.name.clone(), ledger.last_before(time))).collect()
    }

    /// Makes `count` further sales over HTTP, evenly over the stores and as fast as they go.
    pub async fn rush(&self, rig: &Rig, count: u64) -> Result<()> {
        let tills = RUSH_TILLS_MAX.min(RUSH_TILLS_EACH * self.all.len());
        let lane = |first: u64| async move {
            let mut rng = SmallRng::seed_from_u64(rig.seed.rotate_left(32) ^ first);
            for sale in (first..count).step_by(tills) {
                let number = (sale % self.all.len() as u64) as usize;
                let (store, seed) = (self.all[number].clone(), rng.random());
                let node = number % rig.urls.len();
                let mut till = self.wiring.http_till(&store.ledger.name, node);
                let deadline = clock::now() + clock::micros(rig.options.patience_s());
                let sold = spawned(async move { store.sell_at(&mut till, seed, deadline).await });
                sold.await?.map_err(|code| anyhow!("a sale of the backlog failed with {code}"))?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..tills as u64).map(lane)).await.map(drop)
    }

    /// Follows all stores' rows from `start` until it has caught up. The audit checks what it got.
    pub async fn follow_rows(&self, rig: &Rig, start: &Cursors) -> Result<()> {
        let cursors = Vec::from_iter(start.iter().map(|(name, lsn)| (name, *lsn)));
        let numbers: HashMap<_, _> = cursors.iter().map(|(name, _)| *name).zip(0..).collect();
        let wanted = rig.options.rows();
        let mut progress =
            Vec::from_iter(start.iter().map(|(_, lsn)| Subscription::new(*lsn, wanted.detail())));
        let (mut feed, mut look_at) = (ledger::follow(&rig.client(0)?, &cursors, wanted).await?, 0);
        loop {
            let event = ledger::next_event(&mut feed).await?;
            let number: usize = *numbers.get(&event.volume).context("a stray volume came")?;
            ledger::deliver(&mut progress[number], &event);
            self.all[number].check_rows(&event);
            if clock::now() >= look_at {
                look_at = clock::now() + LOOK_GAP;
                let due = self.cursors(clock::now().saturating_sub(LAG_MAX));
                if progress.iter().zip(due).all(|(own, (_, lsn))| own.cursor() >= lsn) {
                    break;
                }
            }
        }
        for (store, progress) in self.all.iter().zip(progress) {
            store.ledger.record().feed(progress, false);
        }
        Ok(())
    }
}
