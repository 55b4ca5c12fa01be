//! Carries revocations and retirements to a node that cannot read the bucket.
//!
//! Such a node still commits, and reads new commits, over its links. So it asks the nodes at their
//! other ends which tokens have ended. One that hears nothing refuses all tokens.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_access::{Gate, Keys};
use fencepost_service::Service;

use super::{ENDED_ROUTE, PeerNetwork, patience};

const ASK_GAP: Duration = Duration::from_secs(1);

/// Never ends. It asks one peer after the other, and waits for none.
pub async fn hear_of_ended_tokens(
    network: Arc<PeerNetwork>,
    service: Arc<dyn Service>,
    gate: Arc<Gate>,
    keys: Keys,
) {
    for turn in 0.. {
        tokio::time::sleep(ASK_GAP).await;
        if gate.is_behind() {
            let (network, service) = (network.clone(), service.clone());
            let (gate, keys) = (gate.clone(), keys.clone());
            tokio::spawn(async move {
                let ask = async |peer: Option<Arc<str>>| {
                    let (peer, asked_at) = (peer?, gate.now());
                    let answer = network.post(ENDED_ROUTE, &peer, Bytes::new(), patience(&[]));
                    answer.await.ok().map(|answer| gate.hear(&keys, asked_at, &answer))
                };
                let peers = async {
                    if ask(network.linked_peer(turn)).await.is_none() {
                        ask(other_member(&*service, turn)).await;
                    }
                };
                // Open sessions pass the gate no more, and must go on soon after an outage.
                tokio::join!(peers, gate.catch_up(&keys));
            });
        }
    }
}

/// For the sequencer of all lanes, which has dialled no link itself, and for a node whose sequencer
/// does not answer.
fn other_member(service: &dyn Service, turn: usize) -> Option<Arc<str>> {
    let mut status = service.status();
    status.members.retain(|member| member.address != status.address);
    Some(status.members[turn.checked_rem(status.members.len())?].address.as_str().into())
}
