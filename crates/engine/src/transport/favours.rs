//! Calls that only save time, so a node that does not answer them is left alone for a while.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_service::Network;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Call, encode};

/// A node that has left calls unanswered for the first time is not asked again until the second.
const SILENCE_MAX: Duration = Duration::from_millis(400);
const SILENCE_FORGOTTEN: Duration = Duration::from_secs(5);

pub struct Favours {
    network: Arc<dyn Network>,
    /// For each node that has been asked since its last answer, when that began.
    silent_since: Mutex<BTreeMap<String, Instant>>,
}

impl Favours {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self { network, silent_since: Mutex::default() }
    }

    pub fn is_silent(&self, address: &str) -> bool {
        let mut silent_since = self.silent_since.lock();
        silent_since.retain(|_, since| since.elapsed() < SILENCE_FORGOTTEN);
        silent_since.get(address).is_some_and(|since| since.elapsed() >= SILENCE_MAX)
    }

    /// It may hang.
    pub async fn ask(&self, address: &str, call: &Call) -> Option<Bytes> {
        self.silent_since.lock().entry(address.into()).or_insert_with(Instant::now);
        let answer = self.network.call(address, encode(call)).await.ok()?;
        self.silent_since.lock().remove(address);
        Some(answer)
    }
}
