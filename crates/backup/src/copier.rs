//! Moves whole objects between two buckets, in bounded memory.
//!
//! In a backup each object under `shards/` ends with a *seal*: a checksum of its key and its bytes.
//! Frames have checksums of their own, but those would pass a file that is cut short or misnamed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use fencepost_bucket::{Store, envelope::checksum};
use fencepost_core::{Error, Result};
use futures::future::join_all;
use tokio::sync::Semaphore;

use crate::Progress;

pub const SEAL_BYTES: usize = 8;
/// The bytes of the objects that are on their way. With its seal, each is in memory twice.
const FLYING_KIB_MAX: u32 = 384 << 10;
/// What even the smallest object counts as, which bounds their number.
const OBJECT_KIB_MIN: u32 = 4 << 10;

#[derive(Clone)]
pub struct Copier {
    room: Arc<Semaphore>,
    progress: Arc<Progress>,
}

impl Copier {
    pub fn new(progress: Arc<Progress>) -> Self {
        Self { room: Arc::new(Semaphore::new(FLYING_KIB_MAX as usize)), progress }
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
            let (Self { room, progress }, has_failed) = (self.clone(), has_failed.clone());
            let due = progress.expect(size_bytes);
            tokio::spawn(async move {
                let kib = ((size_bytes >> 10) as u32).clamp(OBJECT_KIB_MIN, FLYING_KIB_MAX);
                let _room = room.acquire_many(kib).await;
                if !has_failed.load(Relaxed) {
                    due.finish(copy.await.inspect_err(|_| has_failed.store(true, Relaxed))?);
                }
                Ok(())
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
