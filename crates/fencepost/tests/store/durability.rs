//! `--dir` keeps what it acknowledged, and gives space back.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use fencepost_cluster::{Cluster, StoreKind};
use futures::future::join_all;

use crate::{client, create, eventually, read, start};

fn body(number: u32) -> Vec<u8> {
    number.to_le_bytes().repeat(32 << 10)
}

fn data_files(cluster: &Cluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.dir().join("store")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Writers keep one object in ten and delete the rest, so kills fall among reclaims.
#[tokio::test]
async fn kills_under_load_undo_no_put_and_no_delete() {
    let (mut cluster, _) = start(StoreKind::Disk, 1).await;
    let next = AtomicU32::new(0);
    let mut settled = Vec::new();
    for round in 1..=4 {
        let bucket = client(&cluster, "writer");
        let writers = (0..16).map(async |_| {
            let mut settled = Vec::new();
            loop {
                let number = next.fetch_add(1, Relaxed);
                if number == round * 600 {
                    cluster.store().processes()[0].kill();
                }
                let (key, kept) = (number.to_string(), number.is_multiple_of(10));
                if create(&bucket, &key, &body(number)).await.is_err()
                    || (!kept && bucket.delete(&[key]).await.is_err())
                {
                    return settled;
                }
                settled.push((number, kept));
            }
        });
        settled.extend(join_all(writers).await.concat());
        cluster.restart_store().await.unwrap();
        let bucket = client(&cluster, "reader");
        for &(number, kept) in &settled {
            let found = read(&bucket, &number.to_string()).await;
            assert!(found == kept.then(|| body(number)), "object {number} in round {round}");
        }
    }
    assert!(settled.len() > 2200);
    let live = cluster.control().stats().await.unwrap().stored_bytes.unwrap();
    eventually("300 MiB were written, and most must be reclaimed", async || {
        let sizes = data_files(&cluster).into_iter().flat_map(fs::metadata).map(|meta| meta.len());
        sizes.sum::<u64>() < 2 * live + (65 << 20)
    })
    .await;
}

#[tokio::test]
async fn a_torn_end_is_dropped_and_damage_is_refused() {
    let (mut cluster, bucket) = start(StoreKind::Disk, 1).await;
    create(&bucket, "whole", &body(1)).await.unwrap();
    create(&bucket, "torn", &body(2)).await.unwrap();
    let file = data_files(&cluster).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    fs::write(&file, &bytes[..bytes.len() - 9]).unwrap();
    cluster.restart_store().await.unwrap();
    let bucket = client(&cluster, "second");
    assert_eq!(read(&bucket, "whole").await, Some(body(1)));
    assert_eq!(read(&bucket, "torn").await, None);

    bytes[1000] ^= 1;
    fs::write(&file, &bytes).unwrap();
    let why = cluster.restart_store().await.unwrap_err().to_string();
    assert!(why.contains("0000000000.data is damaged"), "{why}");
}
