//! How replicas tell a reader which of its volumes may have news.

use std::task::{Context, Poll, Waker};
use std::{collections::VecDeque, future::poll_fn, mem};

use parking_lot::Mutex;

/// A queue of volumes, by the reader's own numbers for them. Each is in it at most once.
#[derive(Default)]
pub struct Alerts(Mutex<Raised>);

#[derive(Default)]
struct Raised {
    queue: VecDeque<usize>,
    is_queued: Vec<bool>,
    reader: Option<Waker>,
}

impl Alerts {
    pub fn raise(&self, number: usize) {
        let reader = {
            let Raised { queue, is_queued, reader } = &mut *self.0.lock();
            is_queued.resize(is_queued.len().max(number + 1), false);
            if !mem::replace(&mut is_queued[number], true) {
                queue.push_back(number);
            }
            reader.take()
        };
        reader.into_iter().for_each(Waker::wake);
    }

    pub fn poll_next(&self, cx: &Context<'_>) -> Poll<usize> {
        let Raised { queue, is_queued, reader } = &mut *self.0.lock();
        let Some(number) = queue.pop_front() else {
            *reader = Some(cx.waker().clone());
            return Poll::Pending;
        };
        is_queued[number] = false;
        Poll::Ready(number)
    }

    /// Waits for the next volume. If the call is dropped, no alert is lost.
    pub async fn next(&self) -> usize {
        poll_fn(|cx| self.poll_next(cx)).await
    }
}
