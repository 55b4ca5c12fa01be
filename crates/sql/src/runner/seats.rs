//! Lets the sales that reach a busy shop within a moment share one turn.
//!
//! A turn seats only those who wait when it is granted, so each later sale would pay a round trip to
//! the sequencer. If no other node writes the shop, the sale that asks for a turn books *spare* seats
//! too. The next sales take those, and run at once. Any that are left are soon given up.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{collections::VecDeque, sync::Arc, time::Duration};

use fencepost_core::Result;
use fencepost_service::Transaction;
use futures::future::{BoxFuture, FutureExt, ready};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::source::Remote;

/// Another node's first writer may wait this much longer for its turn. It is about half of a put.
const SPARE_TIME: Duration = Duration::from_millis(30);
const SPARES_MAX: usize = 16;

/// A place in the queue for a turn. Dropping it gives that up.
pub type Seat = BoxFuture<'static, Result<Box<dyn Transaction>>>;

/// One volume's spare seats.
pub struct Seats<T = Seat> {
    spares: Arc<Mutex<VecDeque<T>>>,
    expiry: Mutex<Option<AbortOnDropHandle<()>>>,
    /// How many to book with the next turn.
    wanted: AtomicUsize,
}

impl<T: Send + 'static> Seats<T> {
    pub fn new() -> Self {
        Self { spares: Arc::default(), expiry: Mutex::default(), wanted: AtomicUsize::new(0) }
    }

    /// The next spare seat, or else a new one with spares behind it, and whether it is new.
    pub fn take(&self, queue: impl Fn() -> T) -> (T, bool) {
        let mut spares = self.spares.lock();
        if let Some(spare) = spares.pop_front() {
            return (spare, false);
        }
        let seat = queue();
        spares.resize_with(self.wanted.load(Relaxed), queue);
        if !spares.is_empty() {
            let left = self.spares.clone();
            let expiry = tokio::spawn(sleep(SPARE_TIME).map(move |()| left.lock().clear()));
            *self.expiry.lock() = Some(AbortOnDropHandle::new(expiry));
        }
        (seat, true)
    }

    pub fn give_up(&self) {
        self.spares.lock().clear();
    }

    /// Notes how many commits a new turn found unsaved, if the last is this node's. That many sales come
    /// in the time of a put.
    pub fn note_unsaved(&self, commits: usize) {
        self.wanted.store(SPARES_MAX.min(commits.saturating_sub(2) / 2), Relaxed);
    }
}

/// Joins the queue for the volume's turn at once. Its state may be old by the time that it is used.
pub fn queue(remote: Remote) -> Seat {
    let mut seat = async move { remote.begin_unchecked().await }.boxed();
    match (&mut seat).now_or_never() {
        Some(outcome) => ready(outcome).boxed(),
        None => seat,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_shop_books_spares_which_go_in_order_and_are_soon_given_up() {
        let (seats, held, made) = (Seats::new(), Arc::new(()), AtomicUsize::new(0));
        let take = || {
            let ((number, _), is_new) = seats.take(|| (made.fetch_add(1, Relaxed), held.clone()));
            (number, is_new)
        };
        seats.note_unsaved(3);
        assert_eq!([take(), take()], [(0, true), (1, true)]);
        seats.note_unsaved(10);
        assert_eq!([take(), take(), take()], [(2, true), (3, false), (4, false)]);
        assert_eq!(Arc::strong_count(&held), 1 + 2);
        sleep(2 * SPARE_TIME).await;
        assert_eq!(Arc::strong_count(&held), 1);
        assert_eq!(take(), (7, true));
    }
}
