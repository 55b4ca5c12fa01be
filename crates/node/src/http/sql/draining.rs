//! Empties a node of SQL before it stops, as an open transaction cannot move to another.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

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

    /// Waits for a moment with no request and no open transaction.
    pub async fn await_idle(&self) {
        while !self.requests.is_empty() || open_transactions() > 0 {
            sleep(LOOK_GAP).await;
        }
    }
}
