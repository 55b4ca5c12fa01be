//! Tells a slow link from a slow or dead node, by the bytes of large answers as they arrive.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// A call to a node that has lost its session ends once no byte has come in a span this long.
const QUIET_MAX: Duration = Duration::from_secs(3);

/// For how long large answers have been arriving in all, and when a piece of one last did.
#[derive(Clone, Default)]
pub struct Link(Arc<Mutex<(Duration, Option<Instant>)>>);

impl Link {
    pub fn busy_time(&self) -> Duration {
        self.0.lock().0
    }

    /// Notes a piece of an answer that began to arrive at this time.
    pub fn note_piece(&self, began: Instant) {
        let ((busy_time, last), now) = (&mut *self.0.lock(), Instant::now());
        *busy_time += now - last.replace(now).map_or(began, |last| last.max(began));
    }

    /// Waits until `by`, leaving out the time in which the link is busy. That of other answers is left
    /// out too, as this one may be behind them in a socket.
    pub async fn wait<T>(
        &self,
        by: Instant,
        is_alive: impl Fn() -> bool,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut answer, before, mut busy) = (pin!(answer), self.busy_time(), Duration::ZERO);
        loop {
            let look_at = (by + busy).min(Instant::now() + QUIET_MAX);
            if let Ok(answer) = timeout_at(look_at, &mut answer).await {
                return Some(answer);
            }
            let earlier = std::mem::replace(&mut busy, self.busy_time().saturating_sub(before));
            if Instant::now() >= by + busy || (busy == earlier && !is_alive()) {
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_waited_for_while_it_arrives_and_no_longer_than_usual_after_that() {
        let given_up_after = async |pieces, is_alive| {
            let (link, began) = (Link::default(), Instant::now());
            let answer = async {
                for _ in 0..pieces {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    link.note_piece(began);
                }
                std::future::pending::<()>().await;
            };
            link.wait(began + Duration::from_secs(11), || is_alive, answer).await;
            began.elapsed().as_secs()
        };
        assert_eq!([given_up_after(0, true).await, given_up_after(60, true).await], [11, 71]);
        assert_eq!([given_up_after(0, false).await, given_up_after(60, false).await], [3, 63]);
    }
}
