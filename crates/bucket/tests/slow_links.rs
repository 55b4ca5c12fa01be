//! A transfer fails when it stops moving, and not for being slow.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use axum::{Router, body::Body};
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, Object, Pace, Progress, S3Bucket, S3Options, Store,
    SystemHost, TransferId, Version,
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const PIECE_BYTES: usize = 64 << 10;

/// All puts share a link of 2 Mbit/s, before which the first 4 MiB of each wait unseen.
struct Uplink {
    turn: tokio::sync::Mutex<()>,
    progress: Mutex<Option<Progress>>,
    /// It dies after so many more pieces.
    pieces_left: AtomicUsize,
    /// After so many more puts, the others take a fast way.
    slow_puts_left: AtomicUsize,
}

#[async_trait]
impl Bucket for Uplink {
    async fn put_paced(
        &self,
        _: &str,
        bytes: Bytes,
        _: Condition,
        _: Pace,
    ) -> Result<Version, BucketError> {
        if self.slow_puts_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err() {
            return Ok(Version::new());
        }
        for sent in (0..bytes.len()).step_by(PIECE_BYTES) {
            if sent == 0 || sent + (4 << 20) <= bytes.len() {
                *self.progress.lock() = Some((bytes.len().min(sent + (4 << 20)), Instant::now()));
            }
            let _turn = self.turn.lock().await;
            if self.pieces_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err()
            {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_millis(250)).await;
        }
        Ok(Version::new())
    }

    fn progress(&self, _: TransferId) -> Option<Progress> {
        *self.progress.lock()
    }

    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<Option<Object>, BucketError> {
        Ok(None)
    }

    async fn list(&self, _: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(Vec::new())
    }

    async fn delete(&self, _: &[String]) -> Result<(), BucketError> {
        Ok(())
    }
}

fn uplink(pieces: usize) -> Store {
    uplink_for(usize::MAX, pieces)
}

fn uplink_for(puts: usize, pieces: usize) -> Store {
    let (turn, progress) = Default::default();
    Store::new(
        Arc::new(Uplink {
            turn,
            progress,
            pieces_left: pieces.into(),
            slow_puts_left: puts.into(),
        }),
        SystemHost::shared(),
    )
}

#[tokio::test(start_paused = true)]
async fn a_command_sends_each_put_once_over_a_thin_link() {
    let store = uplink(usize::MAX).over_any_link();
    for size_mib in [1, 4, 32] {
        store.create("key", vec![0; size_mib << 20].into()).await.unwrap();
    }
    assert_eq!(store.counts().repeats, 0);
}

#[tokio::test(start_paused = true)]
async fn a_put_fails_as_soon_after_it_stops_as_one_that_never_moved() {
    let fails_after = async |pieces| {
        let began = Instant::now();
        uplink(pieces).create("key", vec![0; 32 << 20].into()).await.unwrap_err();
        began.elapsed().as_secs()
    };
    assert_eq!([fails_after(0).await, fails_after(400).await], [41, 141]);
}

#[tokio::test(start_paused = true)]
async fn a_node_sends_a_copy_beside_one_slow_connection() {
    let (store, began) = (uplink_for(1, usize::MAX), Instant::now());
    store.create("key", vec![0; 16 << 20].into()).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(25), "{:?}", began.elapsed());
    assert_eq!(store.counts().repeats, 1);
}

#[tokio::test]
async fn a_body_that_keeps_arriving_is_waited_for() {
    const PIECES: usize = 80;
    let reply = async || {
        let piece = |_| async {
            sleep(Duration::from_millis(100)).await;
            Ok::<_, Infallible>(vec![7; PIECE_BYTES])
        };
        let length = (PIECES * PIECE_BYTES).to_string();
        let date = "Thu, 01 Jan 2026 00:00:00 GMT".into();
        let headers =
            [("etag", "\"1\"".into()), ("content-length", length), ("last-modified", date)];
        (headers, Body::from_stream(stream::iter(0..PIECES).then(piece)))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
    let keys = Some(("id".into(), "secret".into()));
    let options = S3Options { url: "s3://bucket".into(), endpoint, keys, ..S3Options::default() };
    let store = Store::new(Arc::new(S3Bucket::new(&options).unwrap()), SystemHost::shared());
    assert!(store.get("key").await.unwrap().unwrap().bytes == vec![7; PIECES * PIECE_BYTES]);
}
