//! A queue that serves one waiter at a time, in rounds over the shards.
//!
//! A crowd of feeds wants more segments than the cluster can hold. If every node takes the shards
//! in the same order, each segment is wanted by all at about one time, and is read once.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::Shard;
use futures::channel::oneshot;
use parking_lot::Mutex;

/// The round, the shard, and the order of arrival.
type Place = (u64, Shard, u64);

#[derive(Default)]
pub struct Rounds(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    /// Whose turn it is.
    serving: Option<Place>,
    waiting: BTreeMap<Place, oneshot::Sender<Turn>>,
    arrivals: u64,
}

/// The next waiter is served when this is dropped.
pub struct Turn(Arc<Mutex<Line>>);

impl Rounds {
    /// Waits for at most one round, however many others keep arriving.
    pub async fn turn(&self, shard: Shard) -> Turn {
        let (waiter, turn) = oneshot::channel();
        {
            let line = &mut *self.0.lock();
            line.arrivals += 1;
            let Some((round, reached, _)) = line.serving else {
                line.serving = Some((0, shard, line.arrivals));
                return Turn(self.0.clone());
            };
            line.waiting
                .insert((round + u64::from(shard <= reached), shard, line.arrivals), waiter);
        }
        turn.await.expect("a waiter leaves the line only with a turn")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let next = {
            let line = &mut *self.0.lock();
            let mut waiting = std::iter::from_fn(|| line.waiting.pop_first());
            let (place, waiter) = waiting.find(|(_, waiter)| !waiter.is_canceled()).unzip();
            line.serving = place;
            waiter
        };
        // If it has given up just now, dropping its turn passes that on.
        drop(next.map(|waiter| waiter.send(Self(self.0.clone()))));
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn shards_are_served_in_order_and_one_that_returns_waits_for_the_next_round() {
        let (rounds, served) = (Rounds::default(), Mutex::new(Vec::new()));
        let shard = |number: u8| Shard::try_from(number).unwrap();
        let first = rounds.turn(shard(5)).await;
        assert!(rounds.turn(shard(6)).now_or_never().is_none());
        let twice = async |number| {
            for _ in 0..2 {
                let _turn = rounds.turn(shard(number)).await;
                served.lock().push(number);
                tokio::task::yield_now().await;
            }
        };
        tokio::join!(join_all([9, 2, 7, 5].map(twice)), async { drop(first) });
        assert_eq!(served.into_inner(), [7, 9, 2, 5, 7, 9, 2, 5]);
    }
}
