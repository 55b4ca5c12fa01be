//! Clients of the whole service, and the record of all that they sent and got.

mod archive;
mod cache;
mod feeds;
mod forks;
mod paths;
mod reads;
mod reservations;
mod session;
mod till;
mod trade;
mod writes;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt::Debug, rc::Rc};

use fencepost_cache::PageCache;
use fencepost_check::{Event, Record};
use fencepost_core::{Commit, Error, Lsn, Proposal, Result, VolumeName, Write};
use fencepost_service::Service;

pub use feeds::Follower;
pub use paths::Paths;
pub use till::Till;
pub use trade::{Receipt, Receipts, Shop, Trade};
pub use writes::sale;

use crate::world::{now, trace};
use crate::{Cluster, Node};

/// A call that even a healthy cluster refuses, if the shard has moved since the upload began.
const UPLOADED: &str = "commit of an upload";

/// A commit with its writes, uploaded or not.
pub struct Whole {
    commit: std::sync::Arc<Commit>,
    writes: Vec<Write>,
}

impl Whole {
    fn event(&self) -> Event<'_> {
        Event::of(&self.commit, &self.writes)
    }
}

#[derive(Default)]
struct Volume {
    record: Record,
    /// The highest LSN that was acknowledged.
    acknowledged: Lsn,
    /// The history as far as it has been read for the audit.
    archive: Vec<Whole>,
}

/// Makes calls on nodes, and writes each into the record.
///
/// A call gives `None` if its node died or the client dropped it.
pub struct Clients {
    /// What they are clients of.
    pub cluster: Rc<Cluster>,
    /// How tills reach its nodes.
    pub paths: Paths,
    /// Whether history may expire.
    pub retains: Cell<bool>,
    /// If set, the auditor is stored by shard once it has more cursors than this.
    pub spills_past: Cell<Option<usize>>,
    /// Whether a script has damaged the bucket, so that nodes may say so.
    pub expects_damage: Cell<bool>,
    /// Whether nothing is wrong with the cluster, so that no call may fail for want of it.
    pub demanding: Cell<bool>,
    /// The chance that a transaction which is told to run again does not.
    pub quitting: Cell<f64>,
    /// The chance that an attempt uses the page cache, which needs its node to have whole commits.
    pub caching: Cell<f64>,
    /// The chance that a later attempt reads further pages.
    pub straying: Cell<f64>,
    volumes: RefCell<BTreeMap<VolumeName, Volume>>,
    /// Proposals that may be sent again, each with whether it has had a final answer.
    sent: RefCell<Vec<(Proposal, bool)>>,
    /// The nodes that hold or await reservations, each with the volume.
    reserving: RefCell<BTreeSet<(usize, VolumeName)>>,
    /// The last lease on each volume: its reservation's id, and when it ends.
    leases: RefCell<BTreeMap<VolumeName, (u64, tokio::time::Instant)>>,
    cache: PageCache,
    ticks: Cell<u64>,
}

impl Clients {
    /// Clients that have done nothing yet.
    pub fn new(cluster: Rc<Cluster>) -> Rc<Self> {
        Rc::new(Self {
            cluster,
            paths: Paths::default(),
            retains: Cell::new(false),
            spills_past: Cell::new(None),
            expects_damage: Cell::new(false),
            demanding: Cell::new(false),
            quitting: Cell::new(0.0),
            caching: Cell::new(1.0),
            straying: Cell::new(0.0),
            volumes: RefCell::default(),
            sent: RefCell::default(),
            reserving: RefCell::default(),
            leases: RefCell::default(),
            cache: PageCache::new(0),
            ticks: Cell::new(0),
        })
    }

    /// The highest LSN of a volume that any client has had acknowledged.
    pub fn acknowledged(&self, volume: &VolumeName) -> Lsn {
        self.with(volume, |volume| volume.acknowledged)
    }

    /// The volumes in which a commit has been acknowledged.
    pub fn written(&self) -> Vec<VolumeName> {
        let volumes = self.volumes.borrow();
        let written = volumes.iter().filter(|(_, volume)| volume.acknowledged > Lsn::EMPTY);
        written.map(|(name, _)| name.clone()).collect()
    }

    /// The virtual time in microseconds, except that no two calls give the same.
    fn tick(&self) -> u64 {
        self.ticks.set((self.ticks.get() + 1).max(now().as_micros() as u64));
        self.ticks.get()
    }

    fn with<T>(&self, volume: &VolumeName, change: impl FnOnce(&mut Volume) -> T) -> T {
        change(self.volumes.borrow_mut().entry(volume.clone()).or_default())
    }

    /// Makes a request, tells of it, and checks that an error is one that a sound request can get.
    async fn ask<T>(
        &self,
        node: &Node,
        (what, about): (&str, &dyn Debug),
        request: impl Future<Output = Result<T>>,
    ) -> Option<Result<T>> {
        let (number, demanding) = (node.number(), self.demanding.get() && what != UPLOADED);
        let call = self.tick();
        trace::tell(format_args!("call {call}: n{number} {what} {about:?}"));
        let answer = node.call(what, request).await;
        let error = answer.as_ref().and_then(|answer| answer.as_ref().err());
        let outcome = if answer.is_some() { error.map_or("ok", Error::code) } else { "dropped" };
        trace::count(&format!("{what}: {outcome}"));
        trace::tell(format_args!("call {call}: {what} {outcome} {error:?}"));
        if let Some(error) = error.filter(|error| !self.is_fair(what, error, demanding)) {
            trace::violation(format_args!("n{number} answered {what} {about:?} with {error:?}"));
        }
        answer
    }

    fn is_fair(&self, what: &str, error: &Error, demanding: bool) -> bool {
        match error {
            Error::Expired { .. } => self.retains.get(),
            Error::Damaged { .. } => self.expects_damage.get(),
            // `Clients::commit` sees to it that an expired base was the cause.
            Error::OutcomeUnknown { .. } if what == "commit" && self.retains.get() => true,
            Error::Unavailable(_) | Error::OutcomeUnknown { .. } => !demanding,
            Error::Overloaded(_)
            | Error::Conflict { .. }
            | Error::NoSuchVolume { .. }
            | Error::NoSuchPage { .. }
            | Error::NoSuchLsn { .. } => true,
            _ => false,
        }
    }

    async fn make_whole(
        &self,
        node: &Node,
        volume: &VolumeName,
        commit: std::sync::Arc<Commit>,
    ) -> Option<Result<Whole>> {
        let writes = match commit.changes.bulk() {
            None if let Some(fork) = commit.changes.fork() => {
                self.forked_pages(node, (volume, commit.lsn()), fork).await?
            }
            None => Ok(fencepost_check::listed_writes(&commit.changes)),
            Some(bulk) => {
                let request = node.engine.bulk_writes(volume, commit.lsn(), bulk, &bulk.pages);
                self.ask(node, ("bulk_writes", &(volume, commit.lsn())), request).await?
            }
        };
        Some(writes.map(|writes| Whole { commit, writes }))
    }
}
