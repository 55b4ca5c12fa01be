//! How many large reads a client has under way.
//!
//! They share its link, and each has a fixed time for its answer. With more than the link carries in
//! that time, all would fail, and all would start again. So their number follows how long they take.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Result, deadline::Deadline};

const READS_MAX: usize = 1024;
/// A read that ends this soon makes room for three more, and one within `QUICK` for one.
const VERY_QUICK: Duration = Duration::from_millis(500);
const QUICK: Duration = Duration::from_millis(1500);
/// One that takes longer gives its room up. A ping waits as long, and a node allows it 4 s.
const SLOW: Duration = Duration::from_secs(3);

pub struct Window {
    room: Semaphore,
    /// Its size, and when a read last succeeded.
    state: Mutex<(usize, Option<Instant>)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { room: Semaphore::new(1), state: Mutex::new((1, None)) }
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
        let began = Instant::now();
        let answer = read(deadline.extended(excused)).await;
        let ((size, succeeded_at), took) = (&mut *self.state.lock(), began.elapsed());
        *succeeded_at = answer.is_ok().then(Instant::now).or(*succeeded_at);
        // Only a window that is full has shown that the link carries as much.
        let may_grow = answer.is_ok() && self.room.available_permits() == 0 && *size < READS_MAX;
        if may_grow && took < QUICK {
            let more = if took < VERY_QUICK { 3 } else { 1 };
            *size += more;
            self.room.add_permits(more);
        } else if took > SLOW && *size > 1 {
            *size -= 1;
            permit.forget();
        }
        answer
    }
}
