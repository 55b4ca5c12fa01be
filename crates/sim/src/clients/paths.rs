//! The network between clients and their nodes. It is perfect until a test says otherwise.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, time::Duration};

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::world::dice;

/// The library gives a silent connection up after this long, and each attempt to open another.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// The paths of all clients.
#[derive(Default)]
pub struct Paths {
    /// Since when no client has reached these nodes.
    cuts: RefCell<BTreeMap<usize, Instant>>,
    changed: Notify,
    /// The time that each call and each answer takes.
    pub delay: Cell<Duration>,
    /// The share of calls that are overtaken, and as many are lost. The client notices a loss at once.
    pub trouble: Cell<f64>,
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
            answer = self.carry(call) => return answer,
        };
        let tries = since.elapsed().div_duration_f64(SILENCE_MAX) as u32 + 1;
        sleep_until(since + SILENCE_MAX * tries).await;
        None
    }

    async fn carry<T>(&self, call: impl Future<Output = T>) -> Option<T> {
        let delay = self.delay.get();
        if delay.is_zero() {
            return Some(call.await);
        }
        let is_hit = || dice::within(0.0..1.0) < self.trouble.get();
        sleep(if is_hit() { 2 * delay } else { delay }).await;
        if is_hit() {
            return None;
        }
        let answer = call.await;
        sleep(delay).await;
        Some(answer)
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
