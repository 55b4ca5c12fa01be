//! Reads a volume's ids from before the span that a sale must wait for.
//!
//! That may be 100,000 commits, and many volumes turn cold at once when a node fails. So few are read
//! at a time, only while memory is plentiful, and a sale waits only a little.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fencepost_core::{Head, Lsn};
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::table::Table;
use super::window::{self, History, LONG, Seen};
use super::{Index, bytes_max};
use crate::source::Remote;

/// Volumes of one node that are read at once.
pub const AT_ONCE_MAX: usize = 4;
/// Sales wait until this long after the volume's first look.
const PATIENCE: Duration = Duration::from_secs(2);
/// They are read this many at a time.
const STEP_COMMITS: u64 = 8192;
const RETRY_GAP: Duration = Duration::from_secs(5);

/// Dropping it ends the read.
pub struct Reading {
    done: CancellationToken,
    until: Instant,
    _task: AbortOnDropHandle<()>,
}

impl Reading {
    /// Gives `index` the ids after `floor` and before `last`.
    pub fn start(
        index: Weak<AsyncMutex<Index>>,
        remote: Remote,
        (floor, last): (Lsn, Head),
        began: Instant,
    ) -> Self {
        let done = CancellationToken::new();
        let ends = done.clone().drop_guard();
        let task = tokio::spawn(async move {
            let _ends = ends;
            let _place = remote.ids.reads.acquire().await;
            let has_room = || remote.ids.bytes.load(Relaxed) < bytes_max() / 2;
            read(&index, &remote, has_room, floor, last).await
        });
        Self { done, until: began + PATIENCE, _task: AbortOnDropHandle::new(task) }
    }

    /// `None` if it has ended, or is not worth waiting for any more.
    pub fn wait(&self) -> Option<impl Future + use<>> {
        let is_due = !self.done.is_cancelled() && Instant::now() < self.until;
        is_due.then(|| timeout_at(self.until, self.done.clone().cancelled_owned()))
    }
}

/// The newest come first, so that a sale which cannot wait for all has the likeliest.
async fn read(
    index: &Weak<AsyncMutex<Index>>,
    history: &dyn History,
    has_room: impl Fn() -> bool,
    floor: Lsn,
    mut last: Head,
) {
    let mut span = LONG;
    while has_room() {
        let after = floor.max(Lsn(last.lsn.0.saturating_sub(STEP_COMMITS)));
        let seen = match window::read(history, after, last, span).await {
            Ok(window) => window.seen,
            Err(error) if error.is_transient() => {
                sleep(RETRY_GAP).await;
                continue;
            }
            Err(_) => return,
        };
        let mut table = Table::default();
        for Seen { head, key } in seen.iter().filter(|seen| seen.head.lsn < last.lsn) {
            key.iter().for_each(|key| table.insert(*key, head.lsn, 0));
        }
        let Some(index) = index.upgrade() else { return };
        let mut index = index.lock().await;
        index.earlier.prepend(table);
        index.count_bytes();
        span = span.less(&seen);
        match seen.first() {
            Some(first) if after > floor && first.head.lsn < last.lsn && span.micros > 0 => {
                last = first.head;
            }
            _ => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use fencepost_core::{Result, Timestamp};

    use super::*;
    use crate::ids::Key;

    /// A commit every 2 s, whose id is its LSN.
    struct Steady;

    fn state(lsn: u64) -> Head {
        Head { lsn: Lsn(lsn), time: Timestamp(lsn * 2_000_000), ..Head::default() }
    }

    #[async_trait::async_trait]
    impl History for Steady {
        async fn at(&self, time: Timestamp) -> Result<Lsn> {
            Ok(Lsn(time.0 / 2_000_000))
        }

        async fn head(&self, lsn: Lsn) -> Result<Head> {
            Ok(state(lsn.0))
        }

        async fn some(&self, after: Lsn, upto: Lsn) -> Result<Vec<Seen>> {
            let seen = |lsn: u64| Seen { head: state(lsn), key: Some(Key::of(&lsn.to_string())) };
            Ok((after.0 + 1..=upto.0).map(seen).collect())
        }
    }

    #[tokio::test]
    async fn a_day_of_ids_is_read_newest_first_while_there_is_room() {
        for (floor, bytes_max, first, missing) in [
            (0, usize::MAX, 16_800, 16_000),
            (30_000, usize::MAX, 30_001, 30_000),
            (0, 1, 52_000, 50_000),
        ] {
            let index = Arc::new(AsyncMutex::new(Index::default()));
            let has_room = || index.try_lock().unwrap().bytes < bytes_max;
            read(&Arc::downgrade(&index), &Steady, has_room, Lsn(floor), state(60_000)).await;
            let index = index.lock().await;
            let find = |lsn: u64| index.find(Key::of(&lsn.to_string()));
            assert!((first..60_000).all(|lsn| find(lsn) == Some(Lsn(lsn))));
            assert_eq!(find(missing), None);
        }
    }
}
