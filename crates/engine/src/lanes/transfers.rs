//! Loads the shards that other lanes have given to this one.
//!
//! Their volumes wait meanwhile, and a lane often gets shards from many others at once. So each
//! giver is read on a task of its own, and all that have arrived are adopted in one write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fencepost_core::{Lane, Result, Shard};
use fencepost_log::{Manifest, check_passers_by};
use futures::future::OptionFuture;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use super::{Running, start::Arrival};
use crate::transport::Transfer;

pub struct Transfers {
    lane: Arc<Running>,
    /// The givers that are being read.
    givers: BTreeSet<Lane>,
    /// What each giver has said that it would give. Only its manifest can say that it did.
    expected: BTreeMap<Lane, oneshot::Receiver<Vec<Arrival>>>,
    report: UnboundedSender<(Lane, Vec<Arrival>)>,
    reports: UnboundedReceiver<(Lane, Vec<Arrival>)>,
}

impl Transfers {
    pub fn new(lane: Arc<Running>) -> Self {
        let (report, reports) = unbounded_channel();
        Self { lane, givers: BTreeSet::new(), expected: BTreeMap::new(), report, reports }
    }

    /// Starts to load the heads of shards that `from` is about to give.
    pub fn expect(&mut self, from: Lane, shards: Vec<Transfer>) {
        let (env, (report, loaded)) = (self.lane.env.clone(), oneshot::channel());
        self.expected.insert(from, loaded);
        self.lane.spawn(async move {
            let claims = shards.iter().map(|(shard, moves, history)| (*shard, *moves, history));
            drop(report.send(Arrival::load_all(&env, claims.collect()).await));
        });
    }

    /// Starts to load the transfers of `from` that `own` does not list yet.
    pub fn load(&mut self, from: Lane, own: &Manifest) {
        if !self.givers.insert(from) {
            return;
        }
        let (env, own, report) = (self.lane.env.clone(), own.clone(), self.report.clone());
        let expected = self.expected.remove(&from);
        self.lane.spawn(async move {
            let loaded: Result<_> = async {
                let mut giver = Manifest::load(&env.store, from).await?;
                // No running giver vouches for these, and this lane's audit may not have seen them.
                if expected.is_none() {
                    check_passers_by(&env.store, &giver).await?;
                    Shard::all().for_each(|shard| giver.put_in_doubt(shard));
                }
                let transfers = giver.claimed_for(own.lane);
                let new = transfers.filter(|(shard, moves, _)| own.may_adopt(*shard, *moves));
                let early = OptionFuture::from(expected).await.and_then(|early| early.ok());
                let all = Arrival::load_rest(&env, new.collect(), early.unwrap_or_default()).await;
                all.iter().find_map(Arrival::unread).map_or(Ok(all), Err)
            }
            .await;
            // Nodes repeat the order for as long as the shards are not served.
            let loaded = loaded.inspect_err(
                |error| tracing::warn!(%from, "a transfer will be read again: {error}"),
            );
            drop(report.send((from, loaded.unwrap_or_default())));
        });
    }

    /// Waits for a giver to be read, and gives the shards of all that have been.
    pub async fn arrivals(&mut self) -> Vec<Arrival> {
        let mut reports = Vec::new();
        self.reports.recv_many(&mut reports, usize::MAX).await;
        self.givers.retain(|giver| reports.iter().all(|(from, _)| from != giver));
        reports.into_iter().flat_map(|(_, arrivals)| arrivals).collect()
    }
}
