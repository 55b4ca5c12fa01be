//! Heads, listings and ranges of commits: from a replica's window, the sequencer or segments.

mod archive;
mod expiry;
mod listings;

use std::{sync::Arc, time::Duration};

use fencepost_core::{Commit, Error, Head, Lsn, Result, VolumeName};
use fencepost_sequencer::{Answer, Question};
use fencepost_service::At;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use crate::deadline::unexpected;
use crate::replicas::{After, Replica, Replicas};
use crate::{env::Env, links::Routes};
pub use archive::{READ_COMMITS, Segments, between};

/// The commits in one answer.
const COMMITS_BYTES_MAX: usize = 4 << 20;
const OPENING_PATIENCE: Duration = Duration::from_millis(100);

pub struct Reads {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    listings: listings::Listings,
    /// The oldest state of each volume whose erasure this node has confirmed.
    erased: RwLock<FxHashMap<VolumeName, Lsn>>,
}

impl Reads {
    pub fn new(env: Arc<Env>, routes: Arc<Routes>, replicas: Arc<Replicas>) -> Arc<Self> {
        Arc::new(Self {
            env,
            routes,
            replicas,
            listings: Default::default(),
            erased: RwLock::default(),
        })
    }

    /// The volume's replica, and the latest state that it knows.
    pub async fn replica(&self, volume: &VolumeName) -> Result<(Arc<Replica>, Head)> {
        let replica = self.replicas.follow(volume);
        loop {
            if let Some(head) = replica.used() {
                return Ok((replica, head));
            }
            Box::pin(self.open(&replica)).await?;
        }
    }

    /// Waits for the reply to the request to follow, by asking a question whose answer comes behind
    /// it. Many who want the same new volume share one question, unless its answer is late.
    async fn open(&self, replica: &Replica) -> Result<()> {
        let _alone = timeout(OPENING_PATIENCE, replica.opening.lock()).await;
        if replica.head().is_none() {
            self.fresh_head(&replica.volume).await?;
        }
        Ok(())
    }

    pub async fn fresh_head(&self, volume: &VolumeName) -> Result<Head> {
        self.ask_head(Question::Head(volume.clone())).await
    }

    async fn ask_head(&self, question: Question) -> Result<Head> {
        match self.routes.ask(question).await? {
            Answer::Head(head) => Ok(head),
            other => Err(unexpected(&other)),
        }
    }

    /// A fresh head, which shows that the volume has reached `lsn`. It may be a deletion.
    pub async fn head_reaching(&self, volume: &VolumeName, lsn: Lsn) -> Result<Head> {
        match self.fresh_head(volume).await? {
            Head { lsn: head @ Lsn::EMPTY, .. } => {
                Err(Error::NoSuchVolume { volume: volume.clone(), head })
            }
            head if head.lsn < lsn => Err(Error::NoSuchLsn { lsn, head: head.lsn }),
            head => Ok(head),
        }
    }

    pub async fn head(self: &Arc<Self>, volume: &VolumeName, at: At) -> Result<Head> {
        match at {
            At::Head => match self.head_reaching(volume, Lsn::EMPTY).await? {
                head if head.deleted => {
                    Err(Error::NoSuchVolume { volume: volume.clone(), head: head.lsn })
                }
                head => Ok(head),
            },
            At::Time(time) => {
                match self.ask_head(Question::HeadPast(volume.clone(), time)).await? {
                    Head { lsn: head @ Lsn::EMPTY, .. } => {
                        Err(Error::NoSuchVolume { volume: volume.clone(), head })
                    }
                    head if head.time <= time => Ok(head),
                    head => self.archived_head_at(volume, time, head.lsn).await,
                }
            }
            At::Lsn(Lsn::EMPTY) => {
                self.head_reaching(volume, Lsn::EMPTY).await.map(|_| Head::default())
            }
            At::Lsn(lsn) => {
                let replica = self.replicas.get(volume);
                if let Some(state) = replica.as_ref().and_then(|replica| replica.state_at(lsn)) {
                    return Ok(state);
                }
                if replica.and_then(|replica| replica.head()).is_none_or(|known| known.lsn < lsn) {
                    let head = self.head_reaching(volume, lsn).await?;
                    if head.lsn == lsn {
                        return Ok(head);
                    }
                }
                self.archived_head(volume, lsn).await
            }
        }
    }

    pub async fn commits(
        self: &Arc<Self>,
        volume: &VolumeName,
        after: Lsn,
        limit: usize,
    ) -> Result<Vec<Arc<Commit>>> {
        if let Some(replica) = self.replicas.get(volume)
            && let After::Commits(commits, _) = replica.after(after, limit, COMMITS_BYTES_MAX)
            && !commits.is_empty()
        {
            return Ok(commits);
        }
        let head = self.head_reaching(volume, after).await?.lsn;
        match head.min(Lsn(after.0.saturating_add(limit as u64))) {
            upto if upto == after => Ok(Vec::new()),
            upto => self.archived_log(volume, after, upto).await,
        }
    }
}
