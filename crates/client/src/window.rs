//! How many large reads a client has under way.
//!
//! They share its link, so with too many none would end for long, and a break would lose them all.
//! Their number follows how long each has to share the link. A wait for the bucket does not count.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Result, deadline::Deadline, link::Link, snapshot::READS_IN_FLIGHT_MAX};

const READS_MAX: usize = 1024;
/// A read makes room for as many more as the link would carry in this time.
const QUICK: Duration = Duration::from_millis(1500);
/// One that takes longer gives its room up.
const SLOW: Duration = Duration::from_secs(3);

pub struct Window {
    pub link: Link,
    room: Semaphore,
    /// Its size, and when a read last succeeded.
    state: Mutex<(usize, Option<Instant>)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { link: Link::default(), room: Semaphore::new(1), state: Mutex::new((1, None)) }
    }
}

impl Window {
    /// Makes a read once there is room. The wait counts against its deadline only from the last
    /// success of another, so an outage fails all that wait in their usual time.
    pub async fn admit<T, F: Future<Output = Result<T>>>(
        &self,
        deadline: Deadline,
        read: impl FnOnce(Deadline) -> F,
    ) -> Result<T> {
        let came = Instant::now();
        let permit = self.room.acquire().await.expect("it is never closed");
        let excused =
            self.state.lock().1.map_or(Duration::ZERO, |at| at.saturating_duration_since(came));
        let busy_before = self.link.busy_time();
        let answer = read(deadline.extended(excused)).await;
        let took = self.link.busy_time().saturating_sub(busy_before);
        let (size, succeeded_at) = &mut *self.state.lock();
        *succeeded_at = answer.is_ok().then(Instant::now).or(*succeeded_at);
        // Only a window that is full has shown that the link carries as much.
        let may_grow = answer.is_ok() && self.room.available_permits() == 0 && *size < READS_MAX;
        if may_grow && took < QUICK {
            let more =
                READS_IN_FLIGHT_MAX.min((QUICK.as_micros() / took.as_micros().max(1)) as usize);
            *size += more;
            self.room.add_permits(more);
        } else if took > SLOW && *size > 1 {
            *size -= 1;
            permit.forget();
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::try_join_all};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_the_bucket_does_not_pass_for_a_narrow_link() {
        let (window, began, wait) = (Window::default(), Instant::now(), Duration::from_secs(2));
        let read =
            |_| window.admit(Deadline::after(wait * 15), |_| tokio::time::sleep(wait).map(Ok));
        try_join_all((0..READS_IN_FLIGHT_MAX).map(read)).await.unwrap();
        assert_eq!(began.elapsed(), 2 * wait);
    }
}
