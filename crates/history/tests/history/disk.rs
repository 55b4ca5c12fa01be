//! The disk cache saves requests, and can only ever cost time.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::Lsn;
use fencepost_history::{DiskCache, History, Tuning, open_disk_cache};
use parking_lot::Mutex;

use crate::world::{CACHE_BYTES, World};

#[derive(Default)]
struct MapCache(Mutex<BTreeMap<String, Bytes>>);

#[async_trait]
impl DiskCache for MapCache {
    async fn get(&self, key: &str) -> Option<Bytes> {
        self.0.lock().get(key).cloned()
    }

    fn insert(&self, key: String, bytes: Bytes) {
        self.0.lock().insert(key, bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_cache_heals() {
    let mut world = World::new(1, 1, Tuning::tiny());
    world.trade(4, 20, 4).await;
    let disk = Arc::new(MapCache::default());
    let reads_after_restart = async || {
        let node = History::new(world.store.clone(), CACHE_BYTES, Some(disk.clone()), None);
        let before = world.reads();
        world.assert_pages(&node, 0, Lsn(77), &[0, 1, 2, 3]).await;
        world.reads() - before
    };
    let cold = reads_after_restart().await;
    assert_eq!(reads_after_restart().await, 0);
    for bytes in disk.0.lock().values_mut() {
        let mut flipped = bytes.to_vec();
        flipped[bytes.len() / 2] ^= 4;
        *bytes = flipped.into();
    }
    assert_eq!(reads_after_restart().await, cold);
    assert_eq!(reads_after_restart().await, 0);
}

const DISK_BYTES: u64 = 8 << 20;

fn value(number: u8) -> Bytes {
    vec![number; 20_000].into()
}

fn files(dir: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    std::fs::read_dir(dir.join("blocks")).unwrap().map(|entry| entry.unwrap().path())
}

/// What a new process finds under `key`.
async fn reopened(dir: &Path, identity: u128, key: &str) -> Option<Bytes> {
    let copy = tempfile::tempdir().unwrap();
    std::fs::create_dir(copy.path().join("blocks")).unwrap();
    for file in files(dir) {
        std::fs::copy(&file, copy.path().join("blocks").join(file.file_name().unwrap())).unwrap();
    }
    open_disk_cache(copy.path(), DISK_BYTES, identity).await.unwrap().get(key).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disk_survives_a_restart_but_not_another_store_or_corruption() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open_disk_cache(dir.path(), DISK_BYTES, 1).await.unwrap();
    disk.insert("block".into(), value(7));
    let written = async {
        while reopened(dir.path(), 1, "block").await != Some(value(7)) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), written).await.unwrap();
    assert_eq!(reopened(dir.path(), 2, "block").await, None);

    for file in files(dir.path()) {
        let mut bytes = std::fs::read(&file).unwrap();
        bytes.iter_mut().skip(9000).step_by(1000).for_each(|byte| *byte ^= 1);
        std::fs::write(file, bytes).unwrap();
    }
    assert_eq!(reopened(dir.path(), 1, "block").await, None);
    files(dir.path()).for_each(|file| std::fs::write(file, vec![0xff; 1 << 20]).unwrap());
    assert_eq!(reopened(dir.path(), 1, "block").await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disk_stays_within_its_size() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open_disk_cache(dir.path(), DISK_BYTES, 1).await.unwrap();
    for number in 0..2000u32 {
        disk.insert(number.to_string(), value(number as u8));
        let earlier = disk.get(&(number / 2).to_string()).await;
        assert!(earlier.is_none_or(|bytes| bytes == value((number / 2) as u8)));
    }
    assert!(
        files(dir.path()).map(|file| file.metadata().unwrap().len()).sum::<u64>() <= DISK_BYTES
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_users_cannot_read_the_disk_even_if_they_could_before() {
    use std::os::unix::fs::PermissionsExt;
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("cache");
    for _ in 0..2 {
        open_disk_cache(&dir, DISK_BYTES, 1).await.unwrap();
        assert_eq!((mode(&dir), mode(&dir.join("blocks"))), (0o700, 0o700));
        assert!(files(&dir).count() > 0 && files(&dir).all(|file| mode(&file) == 0o600));
        for path in files(&dir).chain([dir.join("blocks")]) {
            std::fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
        }
    }
}

#[tokio::test]
async fn a_folder_that_cannot_be_made_is_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(open_disk_cache(&file.path().join("cache"), DISK_BYTES, 1).await.is_err());
}
