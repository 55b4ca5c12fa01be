//! Answers that the client has not yet taken.

use std::task::{Context, Poll, ready};
use std::{mem, pin::Pin, sync::Arc};

use axum::body::{Body, Bytes, HttpBody};
use futures::task::AtomicWaker;
use hyper::body::{Frame, SizeHint};

use super::{Busy, Client, Hold, LITTLE_BYTES, budget::REQUEST_BYTES};

/// Frames leave in order, so one frame can stand for those before it. One in this many bytes does,
/// which spares a feed's small frames the cost of counting.
const STEP_BYTES: usize = LITTLE_BYTES;
/// What a queued frame takes beside its data.
const FRAME_BYTES: usize = 256;

/// A response's body, whose frames count until the connection has written them. While the buffers
/// are crowded, it gives no more until then.
pub struct Outgoing {
    body: Body,
    unsent: Arc<Unsent>,
    /// In frames since the last one that was counted. The request itself goes with the first.
    uncounted_bytes: usize,
    is_first: bool,
    client: Arc<Client>,
    _busy: Option<Busy>,
}

struct Unsent {
    hold: Hold,
    /// Of a body that waits for its frames to be written.
    waker: AtomicWaker,
}

/// A frame's data. The connection drops it once it is written.
struct Queued {
    data: Bytes,
    counted_bytes: usize,
    unsent: Arc<Unsent>,
}

impl Outgoing {
    pub fn new(body: Body, client: &Arc<Client>, _busy: Option<Busy>) -> Self {
        let unsent = Arc::new(Unsent { hold: client.buffer(0), waker: AtomicWaker::new() });
        let client = client.clone();
        Self { body, unsent, uncounted_bytes: REQUEST_BYTES, is_first: true, client, _busy }
    }

    fn count(&mut self, data: Bytes) -> Bytes {
        self.uncounted_bytes += FRAME_BYTES + data.len();
        if !mem::take(&mut self.is_first) && self.uncounted_bytes < STEP_BYTES {
            return data;
        }
        let hold = &self.unsent.hold;
        let counted_bytes = mem::take(&mut self.uncounted_bytes).min(hold.frame_bytes_max());
        hold.change(|held| held + counted_bytes);
        Bytes::from_owner(Queued { data, counted_bytes, unsent: self.unsent.clone() })
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        self.client.read_buffer.rest();
    }
}

impl HttpBody for Outgoing {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.client.is_in_a_crowd() {
            self.unsent.waker.register(cx.waker());
            if !self.unsent.hold.is_empty() {
                return Poll::Pending;
            }
        }
        let next = ready!(Pin::new(&mut self.body).poll_frame(cx));
        Poll::Ready(next.map(|frame| Ok(frame?.map_data(|data| self.count(data)))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl AsRef<[u8]> for Queued {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        let Unsent { hold, waker } = &*self.unsent;
        hold.change(|held| held - self.counted_bytes);
        hold.moved(self.counted_bytes);
        waker.wake();
    }
}
