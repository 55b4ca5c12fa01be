//! Reads the calls of a stream of feeds, whether or not its client reads the answers.
//!
//! A client that sends and does not read fills the stream's window, which only a reader can notice.

use std::{pin::pin, sync::Arc, time::Duration};

use fencepost_core::Result;
use fencepost_proto::feed_call::Kind;
use futures::{Stream, stream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use crate::grpc::messages::Messages;
use crate::{bounds::Hold, server::STREAM_WINDOW_BYTES};

/// The calls that wait to be taken, by their size on the wire. A larger one waits alone.
const QUEUED_BYTES_MAX: usize = 16 << 10;
/// What a call counts as beside that.
const CALL_BYTES: usize = 64;
/// A queue that is full for this long is not just in a burst.
const BURST_TIME_MAX: Duration = Duration::from_millis(50);

/// Each call with its feed's number. While they are not taken, `hold` counts the stream's window.
pub fn read_ahead(
    mut calls: Messages,
    hold: Hold,
) -> impl Stream<Item = Result<(u64, Result<Kind>), Status>> {
    let (sender, mut queue) = mpsc::unbounded_channel();
    let room = Arc::new(Semaphore::new(QUEUED_BYTES_MAX));
    let reading = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(call) = calls.next_feed_call().await.transpose() {
            let kind = call.as_ref().ok().and_then(|(_, kind)| kind.as_ref().ok());
            let bytes = (CALL_BYTES + kind.map_or(0, Kind::encoded_len)).min(QUEUED_BYTES_MAX);
            let mut waiting = pin!(room.clone().acquire_many_owned(bytes as u32));
            let place = match timeout(BURST_TIME_MAX, &mut waiting).await {
                Ok(place) => place,
                Err(_) => {
                    hold.set(STREAM_WINDOW_BYTES as usize);
                    let place = waiting.await;
                    hold.set(0);
                    place
                }
            };
            let is_last = call.is_err();
            if sender.send((call, place)).is_err() || is_last {
                break;
            }
        }
    }));
    stream::poll_fn(move |cx| {
        let _reading = &reading;
        queue.poll_recv(cx).map(|queued| queued.map(|(call, _place)| call))
    })
}
