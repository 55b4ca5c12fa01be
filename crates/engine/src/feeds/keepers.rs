//! Finds the rows of commits that come without them, on the nodes that have written their volume.
//!
//! Rows are not stored, and a node that follows a volume mostly has none of its pages. So it asks
//! before it decodes. Each node's [`RowKeeper`] answers, and the asker checks what it gets.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use fencepost_core::{Checksum, Lsn, VolumeName};
use fencepost_sequencer::{Answer, Question};
use fencepost_service::{Activity, RowKeeper};
use tokio::time::timeout;

use crate::transport::{Call, decode};
use crate::{env::Env, links::Routes};

/// The nodes that are asked for the same commits.
const ASKED_MAX: usize = 4;
/// For all of them together. It is long, as to give up on a busy home would only add to the work.
/// The failure detector ends the wait for one that is gone.
const PATIENCE: Duration = Duration::from_secs(10);

type Found = Vec<Option<Bytes>>;

pub struct Keepers {
    env: Arc<Env>,
    routes: Arc<Routes>,
    own: OnceLock<Weak<dyn RowKeeper>>,
}

impl Keepers {
    pub fn new(env: Arc<Env>, routes: Arc<Routes>) -> Self {
        Self { env, routes, own: OnceLock::new() }
    }

    pub fn set_own(&self, keeper: Weak<dyn RowKeeper>) {
        _ = self.own.set(keeper);
    }

    pub fn own(&self) -> Option<Arc<dyn RowKeeper>> {
        self.own.get()?.upgrade()
    }

    /// Answers [`Call::Rows`].
    pub async fn answer(
        &self,
        volume: &VolumeName,
        commits: &[(Lsn, Checksum)],
        may_decode: bool,
    ) -> Found {
        match self.own() {
            Some(keeper) => keeper.rows(volume, commits, may_decode).await,
            None => Vec::new(),
        }
    }

    /// For each commit, what some node has for it.
    pub async fn find(
        &self,
        volume: &VolumeName,
        commits: &[(Lsn, Checksum)],
        may_decode: bool,
    ) -> Found {
        let (mut found, me) = (vec![None; commits.len()], &self.env.config.address);
        let fill = async {
            self.ask(me, false, volume, commits, &mut found).await;
            found.iter().find(|rows| rows.is_none())?;
            let Activity { homes, writers, .. } = self.activity(volume).await?;
            let home = homes.first();
            let others = writers.iter().rev().filter(|it| Some(*it) != home);
            for address in home.into_iter().chain(others).filter(|it| *it != me).take(ASKED_MAX) {
                self.ask(address, false, volume, commits, &mut found).await;
            }
            // Only now, as it may have been another node that was the home when they were made.
            self.ask(home.filter(|_| may_decode)?, true, volume, commits, &mut found).await;
            Some(())
        };
        _ = timeout(PATIENCE, fill).await;
        found
    }

    async fn activity(&self, volume: &VolumeName) -> Option<Activity> {
        // A node that cannot reach the sequencer probably reaches no writer either.
        let link = self.routes.link(volume.shard()).await.ok().filter(|it| it.hears_directly())?;
        match link.ask(Question::Activity(volume.clone())).answer().await?.ok()? {
            Answer::Activity(activity) => Some(activity),
            _ => None,
        }
    }

    /// Asks one node for those of the commits that have not been found.
    async fn ask(
        &self,
        address: &str,
        may_decode: bool,
        volume: &VolumeName,
        commits: &[(Lsn, Checksum)],
        found: &mut Found,
    ) {
        let (lacking, places): (Vec<_>, Vec<_>) =
            commits.iter().copied().zip(found).filter(|(_, rows)| rows.is_none()).unzip();
        let detector = &self.env.detector;
        let answer = if lacking.is_empty() {
            return;
        } else if address == self.env.config.address {
            self.answer(volume, &lacking, may_decode).await
        } else if detector.is_unfit(address) {
            return;
        } else {
            let call = Call::Rows { volume: volume.clone(), commits: lacking, may_decode };
            detector.ask(address, &call).await.and_then(|it| decode(&it)).unwrap_or_default()
        };
        places.into_iter().zip(answer).for_each(|(place, rows)| *place = rows);
    }
}
