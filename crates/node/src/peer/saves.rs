//! Carries a consumer's saves to the node that writes it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_consumers::Peers;
use fencepost_core::VolumeName;
use fencepost_service::Service;

use super::{PeerNetwork, SAVES_ROUTE, patience};

pub struct Savers {
    pub network: PeerNetwork,
    pub service: Arc<dyn Service>,
}

#[async_trait]
impl Peers for Savers {
    fn address(&self) -> &str {
        &self.network.address
    }

    /// The sequencer that a volume of that name would have.
    fn hub(&self, consumer: &VolumeName) -> Option<String> {
        let mut lanes = self.service.status().lanes.into_iter();
        let lane = lanes.find(|lane| lane.shard_numbers.contains(&consumer.shard()))?;
        (lane.route == "direct").then_some(lane.sequencer)
    }

    async fn ask(&self, address: &str, question: Bytes) -> Option<Bytes> {
        let patience = patience(&question);
        self.network.post(SAVES_ROUTE, address, question, patience).await.ok()
    }
}
