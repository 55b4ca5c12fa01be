//! Empties a node of SQL before it stops, as an open transaction cannot move to another.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use fencepost_sql::meters::open_transactions;
use tokio::time::sleep;

use super::Sql;

const LOOK_GAP: Duration = Duration::from_millis(10);

impl Sql {
    /// Has other nodes look for another home. Streams that are held here go on.
    pub fn stop_hosting(&self) {
        self.is_draining.store(true, Relaxed);
    }

    pub(super) fn hosts(&self) -> bool {
        !self.is_draining.load(Relaxed)
    }

    /// Whether a transaction that began now would be cut off.
    pub(super) fn is_closing(&self) -> bool {
        self.is_closing.load(SeqCst)
    }

    /// Lets no more transactions open, and waits for a moment with none, and with no request.
    pub async fn await_idle(&self) {
        self.is_closing.store(true, SeqCst);
        while !self.requests.is_empty() || open_transactions() > 0 {
            sleep(LOOK_GAP).await;
        }
    }
}
