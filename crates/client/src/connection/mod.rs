//! A stream of messages each way between the client and a node, as a session and feeds need one.
//!
//! It is a connection of its own, with [plain frames](fencepost_proto::frames). If whatever answers
//! at the node's address refuses those, the same messages go over gRPC. Either way callers encode
//! their messages straight into an [`Outbox`], and one task does all the reading and writing.

mod grpc;
mod upgrade;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::{convert::Infallible, future::poll_fn, sync::Arc, time::Duration};

use fencepost_proto::frames::{self, Frame, Socket};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;

use crate::node::{Address, error_page, no_answer};
use crate::{Bytes, error::Fault};
pub use upgrade::Tls;

/// The answers to a few dozen starts.
const READ_BYTES_MAX: usize = 256 << 10;

/// What a connection is for.
pub struct Purpose {
    route: frames::Route,
    /// A node that sends nothing for this long is frozen or cut off.
    silence_max: Duration,
    /// Whether its messages may take longer than that, so that pings cannot tell.
    is_bulk: bool,
}

pub const SESSION: Purpose =
    Purpose { route: frames::SESSION, silence_max: Duration::from_secs(3), is_bulk: false };

pub const FEEDS: Purpose =
    Purpose { route: frames::FEEDS, silence_max: Duration::from_secs(6), is_bulk: true };

/// Frames that wait for their connection's task.
#[derive(Default)]
pub struct Outbox(Mutex<(Vec<u8>, Option<Waker>)>);

impl Outbox {
    pub fn put(&self, put_frames: impl FnOnce(&mut Vec<u8>)) {
        let waker = {
            let (frames, waker) = &mut *self.0.lock();
            put_frames(frames);
            waker.take()
        };
        waker.into_iter().for_each(Waker::wake);
    }

    /// Exchanges the frames for an empty buffer. The next frame wakes the task.
    fn swap(&self, empty: &mut Vec<u8>, cx: &Context<'_>) {
        let (frames, waker) = &mut *self.0.lock();
        std::mem::swap(frames, empty);
        if !waker.as_ref().is_some_and(|waker| waker.will_wake(cx.waker())) {
            *waker = Some(cx.waker().clone());
        }
    }
}

pub struct Connection {
    url: Arc<str>,
    transport: Transport,
    /// Set whenever bytes arrive that leave a message unfinished, and cleared at its end.
    pub is_arriving: Arc<AtomicBool>,
}

enum Transport {
    Frames(Socket<TokioIo<Upgraded>>, Arc<Outbox>),
    Grpc(Box<grpc::Stream>),
}

impl Connection {
    /// It returns once the node has accepted the token.
    pub async fn open(to: &Address, purpose: &Purpose, outbox: Arc<Outbox>) -> Result<Self, Fault> {
        let is_arriving = Arc::<AtomicBool>::default();
        let transport = match upgrade::request(to, purpose).await? {
            Ok(stream) => {
                Transport::Frames(Socket::new(stream, READ_BYTES_MAX, purpose.silence_max), outbox)
            }
            // If it was the node that refused, as for a wrong token, it now says why.
            Err(status) => {
                let opened = grpc::open(to, purpose, outbox, is_arriving.clone()).await;
                let page = status.and_then(|status| error_page(&to.url, status.as_u16()));
                Transport::Grpc(Box::new(opened.map_err(|fault| match fault {
                    // The next upgrade may pass, whatever becomes of gRPC.
                    Fault::Blocked { why, .. } | Fault::Lost(why) => {
                        page.unwrap_or(Fault::Lost(why))
                    }
                    fault => fault,
                })?))
            }
        };
        Ok(Self { url: to.url.clone(), transport, is_arriving })
    }

    /// Whether the node is known to read packed writes. One of 0.4 would take them for none.
    pub fn takes_packed_writes(&self) -> bool {
        matches!(self.transport, Transport::Frames(..))
    }

    /// Sends the outbox's frames, and has `receive` handle each message, until either fails.
    pub async fn run(self, mut receive: impl FnMut(Bytes) -> Result<(), Fault>) -> Fault {
        let Err(fault) = match self.transport {
            Transport::Frames(mut socket, outbox) => {
                poll_fn(|cx| {
                    poll_frames(
                        &self.url,
                        &mut socket,
                        &outbox,
                        &self.is_arriving,
                        &mut receive,
                        cx,
                    )
                })
                .await
            }
            Transport::Grpc(stream) => {
                let whole = |message| {
                    self.is_arriving.store(false, Relaxed);
                    receive(message)
                };
                grpc::run(&self.url, *stream, whole).await
            }
        };
        fault
    }
}

fn poll_frames(
    url: &str,
    socket: &mut Socket<TokioIo<Upgraded>>,
    outbox: &Outbox,
    is_arriving: &AtomicBool,
    receive: &mut impl FnMut(Bytes) -> Result<(), Fault>,
    cx: &mut Context<'_>,
) -> Poll<Result<Infallible, Fault>> {
    let lost = |error| no_answer(url, error);
    for is_first in [true, false] {
        // The second read usually finds nothing without asking the kernel, and leaves the waker.
        if socket.poll_read(cx).map_err(lost)?.is_pending() {
            break;
        }
        while let Some(frame) = frames::split_frame(&mut socket.input).transpose() {
            match frame.map_err(|error| no_answer(url, error))? {
                Frame::Message(message) => receive(message)?,
                Frame::End(why) => return Poll::Ready(Err(Fault::Answered(why))),
            }
        }
        is_arriving.store(!socket.input.is_empty(), Relaxed);
        if !is_first {
            cx.waker().wake_by_ref();
        }
    }
    loop {
        let is_backed_up = !socket.output.is_empty();
        if !is_backed_up {
            outbox.swap(&mut socket.output, cx);
        }
        if socket.poll_write(cx).map_err(lost)?.is_pending() || !is_backed_up {
            return Poll::Pending;
        }
    }
}
