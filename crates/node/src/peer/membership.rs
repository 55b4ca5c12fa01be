//! How two nodes know that they use the same bucket.
//!
//! A copy of a bucket has its secret too, and one bucket may have many names. Only something that
//! is written after the copy tells the two apart. So each process leaves a random *mark* in its
//! bucket, and two processes are peers once each has found the other's. One alone would not do, as
//! a copy of a live bucket has the original's marks.
//!
//! A takeover should not wait for such reads. So peers also share the ids of *groups*, which are
//! never stored and are told only to peers. A process that names one of ours needs no read.

use std::collections::{BTreeSet, HashMap};
use std::{sync::Arc, time::Duration};

use axum::http::{HeaderMap, HeaderValue};
use fencepost_bucket::{Mark, Store};
use fencepost_core::{Error, Result};
use fencepost_service::Zone;
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::traffic::Traffic;

const CARD_HEADER: &str = "fencepost-peer-card";
/// A process keeps the oldest groups that it hears of, so all come to have the same.
const GROUPS_MAX: usize = 4;
/// Past this many, the marks that were found are forgotten.
const LOOKS_MAX: usize = 4096;
/// A mark that stays behind does no harm, so a stop waits no longer for its delete.
const LEAVE_PATIENCE: Duration = Duration::from_secs(1);

pub(super) type MarkId = u128;
/// When it was founded, and a random number.
type Group = (u64, u64);
type Look = Shared<BoxFuture<'static, Result<bool>>>;

/// What a process says of itself when it dials another, or is dialled.
#[derive(Serialize, Deserialize)]
pub(super) struct Card {
    pub mark: MarkId,
    pub groups: BTreeSet<Group>,
    /// The other side's mark, if this side has found that in its bucket.
    pub found: Option<MarkId>,
    #[serde(default)]
    pub zone: Zone,
}

impl Card {
    pub fn read(headers: &HeaderMap) -> Option<Self> {
        serde_json::from_slice(headers.get(CARD_HEADER)?.as_bytes()).ok()
    }

    pub fn header(&self) -> (&'static str, HeaderValue) {
        let text = serde_json::to_string(self).expect("a card is plain JSON");
        (CARD_HEADER, text.try_into().expect("JSON of numbers and a zone fits a header"))
    }
}

/// This process, as one of those that use its bucket.
pub struct Membership {
    store: Store,
    mark: MarkId,
    pub(super) zone: Zone,
    pub(crate) traffic: Traffic,
    groups: Mutex<BTreeSet<Group>>,
    /// Reads of marks that are under way, or have found them.
    looks: Mutex<HashMap<MarkId, Look>>,
}

impl Membership {
    /// It sends no request. Peers refuse it until [`Membership::enter`] has succeeded.
    pub fn new(store: Store) -> Arc<Self> {
        Self::in_zone(store, Zone::default())
    }

    /// The same for a node that may name its zone.
    pub fn in_zone(store: Store, zone: Zone) -> Arc<Self> {
        let mark = u128::from(store.host().random()) << 64 | u128::from(store.host().random());
        Self::with_mark(store, zone, mark)
    }

    /// The same, with a mark whose id is given.
    pub fn with_mark(store: Store, zone: Zone, mark: u128) -> Arc<Self> {
        let (traffic, groups, looks) = Default::default();
        Arc::new(Self { store, mark, zone, traffic, groups, looks })
    }

    /// Leaves this process's mark in the bucket. It may be repeated.
    pub async fn enter(&self, address: &str) -> Result<()> {
        Mark::new(address).enter(&self.store, self.mark).await
    }

    /// Deletes the mark.
    pub async fn leave(&self) {
        self.delete(&[self.mark]).await;
    }

    /// This process's mark.
    pub fn mark(&self) -> u128 {
        self.mark
    }

    /// Deletes the marks of processes that have ended, and says whether they are gone.
    pub async fn delete(&self, marks: &[u128]) -> bool {
        let keys = Vec::from_iter(marks.iter().copied().map(Mark::key));
        matches!(tokio::time::timeout(LEAVE_PATIENCE, self.store.delete(&keys)).await, Ok(Ok(_)))
    }

    /// The card for a request, or for the reply to a peer.
    pub(super) fn card(&self) -> Card {
        Card {
            mark: self.mark,
            groups: self.groups.lock().clone(),
            found: None,
            zone: self.zone.clone(),
        }
    }

    /// The card for the reply to a process that is not known to be a peer.
    pub(super) fn bare_card(&self) -> Card {
        Card { groups: BTreeSet::new(), zone: Zone::default(), ..self.card() }
    }

    /// Whether the sender of a request is a peer. False if it has yet to look for our mark.
    pub(super) async fn admits(self: &Arc<Self>, card: &Card) -> Result<bool> {
        if self.groups.lock().is_disjoint(&card.groups) {
            // The two sides then read at the same time.
            let confirmed = self.confirm(card.mark);
            if card.found != Some(self.mark) {
                return Ok(false);
            }
            confirmed.await?;
        }
        self.join(card);
        Ok(true)
    }

    /// Takes on the groups of a peer, or founds one if neither has any.
    pub(super) fn join(&self, peer: &Card) {
        let mut groups = self.groups.lock();
        groups.extend(&peer.groups);
        if groups.is_empty() {
            groups.insert((self.store.host().now().0, self.store.host().random()));
        }
        while groups.len() > GROUPS_MAX {
            groups.pop_last();
        }
    }

    /// Starts to look for another process's mark, and fails unless it is found. The read outlives
    /// a dial that is given up, or nodes with a slow bucket would never meet.
    pub(super) fn confirm(
        self: &Arc<Self>,
        mark: MarkId,
    ) -> impl Future<Output = Result<()>> + use<> {
        let mut looks = self.looks.lock();
        if looks.len() >= LOOKS_MAX {
            looks.clear();
        }
        let look = looks.entry(mark).or_insert_with(|| {
            let look = self.clone().look(mark).boxed().shared();
            self.store.host().detach(look.clone().map(drop));
            look
        });
        look.clone().map(move |found| {
            found?.then_some(()).ok_or_else(|| {
                Error::Forbidden(format!(
                    "the two nodes use different copies of one store, as only one of those has {}; \
                     if they are meant to be one cluster, give them the same --store",
                    Mark::key(mark)
                ))
            })
        })
    }

    async fn look(self: Arc<Self>, mark: MarkId) -> Result<bool> {
        let found = self.store.get(&Mark::key(mark)).await.map(|object| object.is_some());
        if found != Ok(true) {
            self.looks.lock().remove(&mark);
        }
        found
    }
}
