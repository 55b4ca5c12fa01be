//! The network between clients and their nodes. It is perfect, or else loses every packet.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// The library gives a silent connection up after this long, and each attempt to open another.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// The paths of all clients.
#[derive(Default)]
pub struct Paths {
    /// Since when no client has reached these nodes.
    cuts: RefCell<BTreeMap<usize, Instant>>,
    changed: Notify,
}

impl Paths {
    /// From now on, nothing passes between a node and its clients.
    pub fn cut(&self, node: usize) {
        self.cuts.borrow_mut().insert(node, Instant::now());
        self.changed.notify_waiters();
    }

    /// Undoes every cut.
    pub fn mend(&self) {
        self.cuts.take();
    }

    /// Runs a call on a node. `None` if its path is cut, once the client has noticed.
    pub(super) async fn call<T>(&self, node: usize, call: impl Future<Output = T>) -> Option<T> {
        let since = tokio::select! {
            biased;
            since = self.cut_since(node) => since,
            answer = call => return Some(answer),
        };
        let tries = since.elapsed().div_duration_f64(SILENCE_MAX) as u32 + 1;
        sleep_until(since + SILENCE_MAX * tries).await;
        None
    }

    async fn cut_since(&self, node: usize) -> Instant {
        loop {
            if let Some(since) = self.cuts.borrow().get(&node) {
                return *since;
            }
            self.changed.notified().await;
        }
    }
}
