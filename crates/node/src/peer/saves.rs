//! Carries a consumer's saves to the node that writes it.

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_consumers::Peers;

use super::{PeerNetwork, SAVES_ROUTE, patience};

#[async_trait]
impl Peers for PeerNetwork {
    fn address(&self) -> &str {
        &self.address
    }

    async fn ask(&self, address: &str, question: Bytes) -> Option<Bytes> {
        let patience = patience(&question);
        self.post(SAVES_ROUTE, address, question, patience).await.ok()
    }
}
