//! Loads the shards that other lanes have given to this one.
//!
//! Their volumes wait meanwhile, and a lane often gets shards from many others at once. So each
//! giver is read on a task of its own, and all that have arrived are adopted in one write.

use std::{collections::BTreeSet, sync::Arc};

use fencepost_core::{Lane, Result};
use fencepost_log::Manifest;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{Running, start::Arrival};

pub struct Gifts {
    lane: Arc<Running>,
    /// The givers that are being read.
    givers: BTreeSet<Lane>,
    report: UnboundedSender<(Lane, Vec<Arrival>)>,
    reports: UnboundedReceiver<(Lane, Vec<Arrival>)>,
}

impl Gifts {
    pub fn new(lane: Arc<Running>) -> Self {
        let (report, reports) = unbounded_channel();
        Self { lane, givers: BTreeSet::new(), report, reports }
    }

    /// Starts to load the gifts of `from` that `own` does not list yet.
    pub fn load(&mut self, from: Lane, own: &Manifest) {
        if !self.givers.insert(from) {
            return;
        }
        let (env, own, report) = (self.lane.env.clone(), own.clone(), self.report.clone());
        self.lane.spawn(async move {
            let loaded: Result<_> = async {
                let giver = Manifest::load(&env.store, from).await?;
                let gifts = giver.claimed_for(own.lane);
                let new = gifts.filter(|(shard, moves, _)| own.may_adopt(*shard, *moves));
                Arrival::load_all(&env, new.collect()).await
            }
            .await;
            // Nodes repeat the order for as long as the shards are not served.
            let loaded = loaded
                .inspect_err(|error| tracing::warn!(%from, "a gift will be read again: {error}"));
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
