//! How replicas tell a feed which of its volumes may have news.

use std::{collections::VecDeque, mem};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::waiting::wait_for;

/// A queue of volumes, by the feed's own numbers for them. Each is in it at most once.
#[derive(Default)]
pub struct Alerts {
    raised: Mutex<Raised>,
    wake: Notify,
}

#[derive(Default)]
struct Raised {
    queue: VecDeque<usize>,
    is_queued: Vec<bool>,
}

impl Alerts {
    pub fn raise(&self, number: usize) {
        let Raised { queue, is_queued } = &mut *self.raised.lock();
        is_queued.resize(is_queued.len().max(number + 1), false);
        if !mem::replace(&mut is_queued[number], true) {
            queue.push_back(number);
            self.wake.notify_one();
        }
    }

    /// Waits for the next volume. If the call is dropped, no alert is lost.
    pub async fn next(&self) -> usize {
        let take = || {
            let Raised { queue, is_queued } = &mut *self.raised.lock();
            queue.pop_front().inspect(|number| is_queued[*number] = false)
        };
        wait_for(&self.wake, take).await
    }
}
