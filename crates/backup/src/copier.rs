//! Moves whole objects between two buckets, in bounded memory.
//!
//! In a backup each object under `shards/` ends with a *seal*: a checksum of its key and its bytes.
//! Frames have checksums of their own, but those would pass a file that is cut short or misnamed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use fencepost_bucket::{Store, envelope::checksum};
use fencepost_core::{Error, Result};
use futures::future::join_all;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::Instant;

use crate::Progress;

pub const SEAL_BYTES: usize = 8;
/// The bytes of the objects that are on their way. With its seal, each is in memory twice.
const FLYING_KIB_MAX: u32 = 384 << 10;
/// What even the smallest object counts as, which bounds their number.
const OBJECT_KIB_MIN: u32 = 4 << 10;
/// What may be on its way until the link has shown that it carries more. It has room for several
/// parts of an upload, so that one which hangs does not keep the others waiting.
const WINDOW_BYTES_FIRST: usize = 32 << 20;
/// The least that an object counts as there, so that small ones soon widen the window.
const SHARE_BYTES_MIN: usize = 128 << 10;
/// A copy is quick if it takes no longer than this, and its bytes at that rate.
const QUICK_TIME: Duration = Duration::from_secs(2);
const QUICK_BYTES_PER_S: f64 = 4e6;

/// Keeps on their way only as many bytes as the link carries within seconds. With more, no copy
/// would end for a long time, and all small requests would wait behind them.
struct Window {
    flying_bytes: usize,
    limit_bytes: usize,
}

impl Window {
    fn admits(&self, bytes: usize) -> bool {
        self.flying_bytes == 0 || self.flying_bytes + bytes <= self.limit_bytes
    }

    /// A quick copy makes room for two more like it, and one that took twice as long for none.
    fn leave(&mut self, bytes: usize, took: Duration) {
        let quick = QUICK_TIME + Duration::from_secs_f64(bytes as f64 / QUICK_BYTES_PER_S);
        if took <= quick {
            // A window that is hardly used has shown nothing.
            let wider = (self.limit_bytes.max(bytes) + bytes).min(2 * self.flying_bytes);
            self.limit_bytes = self.limit_bytes.max(wider);
        } else if took > 2 * quick {
            self.limit_bytes = self.limit_bytes.saturating_sub(bytes);
        }
        self.flying_bytes -= bytes;
    }
}

#[derive(Clone)]
pub struct Copier {
    room: Arc<Semaphore>,
    window: watch::Sender<Window>,
    /// Lets copies into the window in order, or small ones would keep a large one out.
    queue: Arc<Mutex<()>>,
    progress: Arc<Progress>,
}

impl Copier {
    pub fn new(progress: Arc<Progress>) -> Self {
        let room = Arc::new(Semaphore::new(FLYING_KIB_MAX as usize));
        let window =
            watch::Sender::new(Window { flying_bytes: 0, limit_bytes: WINDOW_BYTES_FIRST });
        Self { room, window, queue: Arc::default(), progress }
    }

    /// Runs copies of objects with about these sizes. Each gives the bytes that it has moved.
    ///
    /// After a failure no more are started, and those under way end first. So no put is left to
    /// land at some later time.
    pub async fn run<F>(&self, copies: Vec<(usize, F)>) -> Result<()>
    where
        F: Future<Output = Result<usize>> + Send + 'static,
    {
        let has_failed = Arc::new(AtomicBool::new(false));
        let start = |(size_bytes, copy): (usize, F)| {
            let (Self { room, window, queue, progress }, has_failed) =
                (self.clone(), has_failed.clone());
            let due = progress.expect(size_bytes);
            tokio::spawn(async move {
                let kib = ((size_bytes >> 10) as u32).clamp(OBJECT_KIB_MIN, FLYING_KIB_MAX);
                let _room = room.acquire_many(kib).await;
                let (share, turn) = (size_bytes.max(SHARE_BYTES_MIN), queue.lock().await);
                drop(window.subscribe().wait_for(|window| window.admits(share)).await);
                if has_failed.load(Relaxed) {
                    return Ok(());
                }
                window.send_modify(|window| window.flying_bytes += share);
                drop(turn);
                let (began, copied) = (Instant::now(), copy.await);
                has_failed.fetch_or(copied.is_err(), Relaxed);
                window.send_modify(|window| window.leave(share, began.elapsed()));
                copied.map(|bytes| due.finish(bytes))
            })
        };
        let ended = join_all(Vec::from_iter(copies.into_iter().map(start))).await;
        ended.into_iter().try_for_each(|ended| ended.expect("a panic ends the process"))
    }
}

pub fn sealed(key: &str, bytes: &[u8]) -> Bytes {
    [bytes, &seal(key, bytes)].concat().into()
}

pub fn unsealed(key: &str, stored: Bytes) -> Result<Bytes> {
    match stored.split_last_chunk() {
        Some((bytes, found)) if *found == seal(key, bytes) => Ok(stored.slice(..bytes.len())),
        _ => Err(Error::damaged(key, "its checksum is wrong")),
    }
}

/// Reads an object of a backup, without its seal.
pub async fn read(backup: &Store, key: &str, size_bytes: usize) -> Result<Bytes> {
    let found = backup.get_large(key, size_bytes).await?;
    unsealed(key, found.ok_or_else(|| Error::damaged(key, "it is missing"))?.bytes)
}

fn seal(key: &str, bytes: &[u8]) -> [u8; SEAL_BYTES] {
    (checksum(key.as_bytes()) ^ checksum(bytes)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies objects of 8 MiB that share a link. Gives the time of all, and of the slowest.
    async fn copy_over(mib_per_s: u32, count: usize) -> [Duration; 2] {
        let (link, slowest) = (Arc::new(Mutex::new(())), Arc::new(Mutex::new(Duration::ZERO)));
        let copy = |_| {
            let (link, slowest) = (link.clone(), slowest.clone());
            let copy = async move {
                let began = Instant::now();
                tokio::time::sleep(Duration::from_millis(200)).await;
                for _ in 0..8 {
                    let _turn = link.lock().await;
                    tokio::time::sleep(Duration::from_secs(1) / mib_per_s).await;
                }
                let mut slowest = slowest.lock().await;
                *slowest = began.elapsed().max(*slowest);
                Ok(8 << 20)
            };
            (8 << 20, copy)
        };
        let began = Instant::now();
        Copier::new(Arc::default()).run((0..count).map(copy).collect()).await.unwrap();
        [began.elapsed(), *slowest.lock().await]
    }

    #[tokio::test(start_paused = true)]
    async fn any_link_is_kept_full_and_each_copy_ends_within_seconds() {
        for mib_per_s in [1, 10, 1000] {
            // The first four set out before anything is known of the link.
            let first_s = u64::from(34 / mib_per_s);
            let [all, slowest] = copy_over(mib_per_s, 10 * mib_per_s as usize).await;
            assert!(
                all.as_secs() < 84 && slowest.as_secs() < first_s.max(12),
                "{mib_per_s}: {all:?}, {slowest:?}"
            );
        }
    }
}
