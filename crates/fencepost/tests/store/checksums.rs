//! A put that is damaged on its way is refused by the store, and sent again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_bucket::{BucketError, Race, S3Options, Store, SystemHost, open_bucket};
use fencepost_cluster::StoreKind;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::{create, read, start};

/// No header has this byte, so it marks a body.
const FILLER: u8 = 0xf0;

/// Starts a proxy to `target` that flips one bit in each of the first `flips` reads with a body.
async fn start_flipping_proxy(target: String, flips: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let flips = Arc::new(AtomicUsize::new(flips));
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut from_store, mut to_store) =
                TcpStream::connect(&target).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut from_store, &mut to_client).await });
            let flips = flips.clone();
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(count @ 1..) = from_client.read(&mut buffer).await {
                    if let Some(byte) = buffer[..count].iter_mut().find(|byte| **byte == FILLER)
                        && flips.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
                    {
                        *byte ^= 1;
                    }
                    to_store.write_all(&buffer[..count]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    url
}

async fn a_flipped_bit_is_never_stored(kind: StoreKind, checksum: Option<&str>) {
    let (cluster, direct) = start(kind, 1).await;
    let mut options = cluster.store().s3_options("flipped");
    options.settings.extend(checksum.map(|name| ("AWS_CHECKSUM_ALGORITHM".into(), name.into())));
    let target = options.endpoint.as_ref().unwrap().replace("http://", "");
    let endpoint = Some(start_flipping_proxy(target, 2).await);
    let flipped = open_bucket(&S3Options { endpoint, ..options }).unwrap();
    let body = [FILLER; 100];

    let refusal = create(&flipped, "key", &body).await;
    assert!(
        matches!(&refusal, Err(BucketError::Failed(why)) if why.contains("400")),
        "{refusal:?}"
    );
    assert_eq!(read(&direct, "key").await, None);

    let store = Store::new(flipped, SystemHost::shared());
    assert!(matches!(store.create("key", body.to_vec().into()).await, Ok(Race::Won(_))));
    assert!(store.counts().repeats >= 1);
    assert_eq!(read(&direct, "key").await.unwrap(), body);
}

#[tokio::test]
async fn the_stand_in_never_stores_a_flipped_bit() {
    a_flipped_bit_is_never_stored(StoreKind::Memory, None).await;
    a_flipped_bit_is_never_stored(StoreKind::Memory, Some("sha256")).await;
}

#[tokio::test]
async fn minio_never_stores_a_flipped_bit() {
    a_flipped_bit_is_never_stored(StoreKind::Minio, None).await;
    a_flipped_bit_is_never_stored(StoreKind::Minio, Some("sha256")).await;
    a_flipped_bit_is_never_stored(StoreKind::Minio, Some("MD5")).await;
}
