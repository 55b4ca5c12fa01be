//! The cache on local disk. It is disposable: any failure of it is a miss.

use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::{fmt::Display, io, path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Error, Result};
use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCachePolicy, RecoverMode,
};

/// Each region is a file that stays open, so a larger cache has larger ones.
const REGIONS: usize = 32;
const REGION_BYTES_MIN: usize = 1 << 20;
/// Blocks that wait to be written. Past this, new ones are dropped.
const QUEUE_BYTES: usize = 4 << 20;
/// A disk that takes longer is slower than the bucket.
const PATIENCE: Duration = Duration::from_millis(100);

/// Blocks by key. What is stored under a key never changes.
#[async_trait]
pub trait DiskCache: Send + Sync {
    /// The bytes under `key`, if they are still there. The caller checks them.
    async fn get(&self, key: &str) -> Option<Bytes>;

    /// Stores bytes in the background, or drops them.
    fn insert(&self, key: String, bytes: Bytes);
}

struct Foyer {
    cache: HybridCache<String, Bytes>,
    identity: u128,
}

/// Opens a cache of at most `bytes` under `dir`. It never returns what a store with another
/// `identity` put there.
pub async fn open_disk_cache(dir: &Path, bytes: u64, identity: u128) -> Result<Arc<dyn DiskCache>> {
    let unusable = |error: &dyn Display| {
        Error::Unavailable(format!("the cache in {} cannot be used: {error}", dir.display()))
    };
    let folder = dir.join("blocks");
    make_private(&folder).map_err(|error| unusable(&error))?;
    let bytes = (bytes as usize).max(4 * REGION_BYTES_MIN);
    let device = FsDeviceBuilder::new(&folder).with_capacity(bytes).build();
    let engine = BlockEngineConfig::new(device.map_err(|error| unusable(&error))?)
        .with_block_size((bytes / REGIONS / REGION_BYTES_MIN).max(1) * REGION_BYTES_MIN)
        .with_buffer_pool_size(QUEUE_BYTES)
        .with_submit_queue_size_threshold(QUEUE_BYTES)
        .with_recover_concurrency(2);
    let cache = HybridCache::builder()
        .with_policy(HybridCachePolicy::WriteOnInsertion)
        .with_flush_on_close(false)
        // Decoded blocks have a memory cache of their own.
        .memory(1)
        .with_shards(1)
        .storage()
        .with_engine_config(engine)
        .with_recover_mode(RecoverMode::Quiet)
        .build();
    let cache = cache.await.map_err(|error| unusable(&error))?;
    make_private(&folder).map_err(|error| unusable(&error))?;
    Ok(Arc::new(Foyer { cache, identity }))
}

/// Makes the folder if need be, and closes it and its files to other users.
fn make_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    fs::set_permissions(folder, Permissions::from_mode(0o700))?;
    let close =
        |file: fs::DirEntry| fs::set_permissions(file.path(), Permissions::from_mode(0o600));
    fs::read_dir(folder)?.try_for_each(|file| close(file?))
}

#[async_trait]
impl DiskCache for Foyer {
    async fn get(&self, key: &str) -> Option<Bytes> {
        let key = format!("{:032x}/{key}", self.identity);
        let entry = tokio::time::timeout(PATIENCE, self.cache.get(&key)).await.ok()?.ok()??;
        Some(entry.value().clone())
    }

    fn insert(&self, key: String, bytes: Bytes) {
        self.cache.insert(format!("{:032x}/{key}", self.identity), bytes);
    }
}
