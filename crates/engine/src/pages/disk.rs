//! The cache's files on local disk, and how much room they take.
//!
//! The disk is disposable. Whatever fails here is a miss, and whatever it returns is checked.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_core::{PAGE_BYTES, Page, PageNo, VolumeName};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::{Instant, timeout};

use crate::cache::{Budget, Owner};
use crate::disk::{Disk, Files};
use crate::env::Env;

/// A disk that takes longer over a read is slower than the bucket.
const READ_PATIENCE: Duration = Duration::from_millis(250);
/// For writes, and for a whole index.
const PATIENCE: Duration = Duration::from_secs(5);
/// After a write has failed, none is tried for this long.
const REST: Duration = Duration::from_secs(10);
/// Pages leave one part in this many of the limit to indexes.
const INDEX_SHARE: u64 = 16;
/// Each page on disk has 8 bytes in memory. At this many times the memory, they take half of it.
const MEMORY_FACTOR_MAX: u64 = 256;

#[derive(Default)]
struct Usage {
    volumes: BTreeMap<VolumeName, Files>,
    /// Of the files, and of the writes that are under way.
    bytes: u64,
    rests_until: Option<Instant>,
    /// Whether new pages have been refused for lack of room.
    is_cramped: bool,
}

/// Room for a write that is under way. It is kept apart from the volume's size, which the end of
/// another write to the same volume replaces.
struct Reserved<'a>(&'a Mutex<Usage>, u64);

impl<'a> Reserved<'a> {
    fn new(usage: &'a Mutex<Usage>, bytes: u64) -> Self {
        usage.lock().bytes += bytes;
        Self(usage, bytes)
    }
}

impl Drop for Reserved<'_> {
    fn drop(&mut self) {
        self.0.lock().bytes -= self.1;
    }
}

/// A [`Disk`] that stays within its size, and is left alone while it fails.
pub struct DiskCache {
    env: Arc<Env>,
    disk: Arc<dyn Disk>,
    pub limit_bytes: u64,
    /// The hashes of scattered pages can fill their share of it before the disk is full.
    memory: Arc<Budget>,
    usage: Mutex<Usage>,
    /// An erasure takes it alone. Each write shares it, from its last check until it is noted.
    pub access: RwLock<()>,
}

impl DiskCache {
    /// `None` for a node without a disk.
    pub fn open(env: &Arc<Env>, memory: Arc<Budget>) -> Option<Self> {
        let config = &env.config;
        let limit_bytes = config.disk_bytes.min(MEMORY_FACTOR_MAX * config.cache_bytes as u64);
        let disk = config.disk.clone()?;
        let volumes = BTreeMap::from_iter(disk.found());
        let bytes = volumes.values().map(|files| files.bytes).sum();
        let usage = Usage { volumes, bytes, rests_until: None, is_cramped: bytes > limit_bytes };
        let (usage, access) = (Mutex::new(usage), RwLock::default());
        Some(Self { env: env.clone(), disk, limit_bytes, memory, usage, access })
    }

    pub fn owner(&self, volume: &VolumeName) -> Owner {
        Owner::new(self.env.config.store_id, volume.clone())
    }

    pub fn used_bytes(&self) -> u64 {
        self.usage.lock().bytes
    }

    /// The share of its size that is in use.
    pub fn fill(&self) -> f64 {
        self.memory.hash_fill().max(self.used_bytes() as f64 / self.limit_bytes.max(1) as f64)
    }

    pub fn has(&self, volume: &VolumeName) -> bool {
        self.usage.lock().volumes.contains_key(volume)
    }

    /// The volumes that have files, from the least recently written on.
    pub fn volumes(&self) -> Vec<(VolumeName, Files)> {
        let mut volumes = Vec::from_iter(self.usage.lock().volumes.clone());
        volumes.sort_by_key(|(_, files)| files.written);
        volumes
    }

    /// Whether this many more pages would be written now.
    pub fn has_room(&self, pages: usize) -> bool {
        let usage = &mut *self.usage.lock();
        let limit_bytes = self.limit_bytes - self.limit_bytes / INDEX_SHARE;
        let has_bytes = usage.bytes + (pages * PAGE_BYTES) as u64 <= limit_bytes;
        let fits = pages == 0 || (has_bytes && self.memory.hash_fill() < 1.0);
        usage.is_cramped |= !fits;
        fits && usage.rests_until.is_none_or(|until| until <= Instant::now())
    }

    /// Whether pages have been refused for lack of room since the last call.
    pub fn was_cramped(&self) -> bool {
        std::mem::take(&mut self.usage.lock().is_cramped)
    }

    /// `None` if the disk is too slow. Pages that cannot be read are empty.
    pub async fn read_pages(&self, volume: &VolumeName, pages: Vec<PageNo>) -> Option<Vec<Page>> {
        let count = pages.len();
        let read = timeout(READ_PATIENCE, self.disk.read_pages(volume, pages)).await.ok()?;
        Some(read.unwrap_or_else(|_| vec![Page::new(); count]))
    }

    pub async fn read_index(&self, volume: &VolumeName) -> Option<Bytes> {
        timeout(PATIENCE, self.disk.read_index(volume)).await.ok()?.ok()
    }

    /// Writes pages of which `new` take more room, and says whether it did.
    pub async fn write_pages(
        &self,
        volume: &VolumeName,
        pages: Vec<(PageNo, Page)>,
        new: usize,
    ) -> bool {
        let write = self.disk.write_pages(volume, pages);
        self.has_room(new) && self.write(volume, new * PAGE_BYTES, write).await
    }

    /// Says whether it did.
    pub async fn write_index(&self, volume: &VolumeName, index: Bytes) -> bool {
        let bytes = index.len();
        let fits = self.has_room(0) && self.used_bytes() + bytes as u64 <= self.limit_bytes;
        fits && self.write(volume, bytes, self.disk.write_index(volume, index)).await
    }

    pub async fn remove(&self, volume: &VolumeName) {
        if let Ok(Ok(())) = timeout(PATIENCE, self.disk.remove(volume)).await {
            let usage = &mut *self.usage.lock();
            usage.bytes -= usage.volumes.remove(volume).map_or(0, |files| files.bytes);
        }
    }

    async fn write(
        &self,
        volume: &VolumeName,
        new_bytes: usize,
        write: impl Future<Output = io::Result<u64>>,
    ) -> bool {
        let _reserved = Reserved::new(&self.usage, new_bytes as u64);
        self.note(volume, |bytes| bytes);
        let written = timeout(PATIENCE, write).await;
        match written.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())) {
            Ok(bytes) => self.note(volume, |_| bytes),
            Err(error) => {
                // Any part of it may have been written.
                self.note(volume, |bytes| bytes + new_bytes as u64);
                if self.usage.lock().rests_until.replace(Instant::now() + REST).is_none() {
                    tracing::warn!("the disk cache cannot be written, which costs time: {error}");
                }
                return false;
            }
        }
        true
    }

    fn note(&self, volume: &VolumeName, size: impl FnOnce(u64) -> u64) {
        let usage = &mut *self.usage.lock();
        let files = usage.volumes.entry(volume.clone()).or_default();
        let bytes = size(files.bytes);
        usage.bytes = usage.bytes - files.bytes + bytes;
        *files = Files { bytes, written: self.env.host.now() };
    }
}
