//! One framed connection. Each round reads once, takes the calls, and writes once.

use std::task::{Context, Poll, Waker};
use std::{convert::Infallible, future::poll_fn, io, sync::Arc, time::Duration};

use fencepost_bucket::Host;
use fencepost_core::{Error, Result};
use fencepost_proto::error_of;
use fencepost_proto::frames::{self, Route, Socket};
use futures::FutureExt;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use tokio::{runtime::Handle, sync::Semaphore};
use tonic::Status;

use crate::api::Caller;
use crate::bounds::{Client, Hold, method_at};
use crate::grpc::inbox::Inbox;

const READ_BYTES_MAX: usize = 32 << 10;
/// A client sends a heartbeat each second. After this long without one, its attempts end.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// The messages that one round takes, so that other connections get the thread.
const MESSAGES_AT_ONCE: usize = 256;
/// No message is added to more output than this.
const UNSENT_BYTES_MAX: usize = 256 << 10;
/// A larger buffer is dropped once it is empty, as only unsent bytes count.
const KEPT_BYTES_MAX: usize = 32 << 10;
/// The rounds that a backlog gets on a background thread, before others have their turn.
const BACKLOG_ROUNDS: usize = 8;
/// Backlogs leave the other background threads to loads and flushes.
static BACKLOG_THREADS: Semaphore = Semaphore::const_new(4);

/// What a connection serves.
pub trait Stream: Send + 'static {
    const ROUTE: Route;
    /// Whether a backlog is sent from background threads, which get the processor after sales,
    /// and a little at a time while the node's buffers are crowded.
    const GIVES_WAY: bool = false;

    /// False while so many answers wait for the client that more calls would only add to them.
    fn wants_calls(&self) -> bool;

    /// Takes the calls of one message, if there is one.
    fn take_calls(&mut self, inbox: &mut Inbox) -> Result<Option<()>, Status>;

    /// Does what is due, and adds the frames that are ready until they pass `room_bytes`.
    fn put_frames(&mut self, cx: &mut Context<'_>, output: &mut Vec<u8>, room_bytes: usize);

    /// No more calls will come. Those that have started are still answered.
    fn close(&mut self);

    /// Ready once it has put its last frame, with the reason if it has closed itself.
    fn poll_end(&self) -> Poll<Option<Error>>;
}

struct Connection<S> {
    socket: Socket<TokioIo<Upgraded>>,
    inbox: Inbox,
    stream: S,
    client: Arc<Client>,
    /// Why the input cannot be read on.
    bad_input: Option<Error>,
    /// It then waits for the client to close. Closing first could destroy answers that are unread.
    has_ended: bool,
    /// Counts the output that the client is slow to take, and with how many bytes.
    unsent: (Hold, usize),
}

pub async fn serve<S: Stream>(stream: S, caller: Caller, upgrade: OnUpgrade, host: Arc<dyn Host>) {
    let Ok(upgraded) = upgrade.await else { return };
    let (client, method) = (caller.client(), method_at(S::ROUTE.grpc_path));
    let connection = Box::new(Connection {
        socket: Socket::new(TokioIo::new(upgraded), READ_BYTES_MAX, SILENCE_MAX),
        inbox: Inbox::new(&method.expect("the contract has it").schema, client.clone()),
        stream,
        client: client.clone(),
        bad_input: None,
        has_ended: false,
        unsent: (client.buffer(0), 0),
    });
    client.serve(connection.run(host).map(drop)).await;
}

impl<S: Stream> Connection<S> {
    /// It fails once the client has gone.
    async fn run(mut self: Box<Self>, host: Arc<dyn Host>) -> io::Result<Infallible> {
        loop {
            let mut has_backlog = true;
            let waker = poll_fn(|cx| self.poll_backlog(cx)).await?;
            while has_backlog {
                let _thread = BACKLOG_THREADS.acquire().await;
                let (waker, runtime) = (waker.clone(), Handle::current());
                let send = move || {
                    let (_timers, cx) = (runtime.enter(), &mut Context::from_waker(&waker));
                    let next = |has_more, _| io::Result::Ok(has_more && self.round(cx)?);
                    (0..BACKLOG_ROUNDS).try_fold(true, next).map(|has_more| (self, has_more))
                };
                (self, has_backlog) = host.compute(send).await?;
            }
        }
    }

    /// Makes a round. It is ready if the next should be made in the background.
    fn poll_backlog(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Waker>> {
        match self.round(cx)? {
            true if S::GIVES_WAY => return Poll::Ready(Ok(cx.waker().clone())),
            true => cx.waker().wake_by_ref(),
            false => {}
        }
        Poll::Pending
    }

    /// Says whether it has more to send than one round takes, and a client that takes it.
    fn round(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        let has_unread = self.read(cx)?;
        let is_full = self.fill_output(cx);
        let unsent_before = self.socket.unsent_bytes();
        let is_written = self.socket.poll_write(cx)?.is_ready();
        self.count_unsent(unsent_before);
        if is_written && !is_full && self.socket.output.capacity() > KEPT_BYTES_MAX {
            self.socket.output = Vec::new();
        }
        if has_unread && (self.has_ended || self.stream.wants_calls()) {
            cx.waker().wake_by_ref();
        }
        Ok(is_full && is_written)
    }

    /// Says whether it has stopped short of the input's end.
    fn read(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        // The second read usually finds nothing without asking the kernel, and leaves the waker.
        let mut reads_left = 2;
        for _ in 0..MESSAGES_AT_ONCE {
            if self.take_calls() {
                continue;
            }
            if reads_left == 0 || self.socket.input.len() >= READ_BYTES_MAX {
                break;
            }
            reads_left -= 1;
            if self.socket.poll_read(cx)?.is_pending() {
                return Ok(self.has_untaken());
            }
        }
        self.socket.excuse_silence();
        Ok(true)
    }

    fn has_untaken(&self) -> bool {
        !self.has_ended && (self.inbox.has_unread() || !self.socket.input.is_empty())
    }

    /// Takes one message of the input, if it can.
    fn take_calls(&mut self) -> bool {
        while self.stream.wants_calls() {
            match self.stream.take_calls(&mut self.inbox) {
                Ok(Some(())) => return true,
                Ok(None) if self.socket.input.is_empty() => return false,
                Ok(None) => self.inbox.push(self.socket.input.split().freeze()),
                Err(status) => {
                    let invalid = Error::Invalid(status.message().into());
                    self.bad_input = error_of(&status).or(Some(invalid));
                    self.stream.close();
                }
            }
        }
        if self.has_ended {
            self.socket.input.clear();
        }
        false
    }

    /// Says whether more may be ready than it had room for.
    fn fill_output(&mut self, cx: &mut Context<'_>) -> bool {
        if self.has_ended {
            return false;
        }
        let bytes_max = match S::GIVES_WAY {
            true => self.client.serving_bytes(UNSENT_BYTES_MAX),
            false => UNSENT_BYTES_MAX,
        };
        let room_bytes = bytes_max.saturating_sub(self.socket.unsent_bytes());
        self.stream.put_frames(cx, &mut self.socket.output, room_bytes);
        if let Poll::Ready(why) = self.stream.poll_end() {
            let why = why.or(self.bad_input.take()).expect("only bad input closes a stream");
            frames::put_end(&mut self.socket.output, why);
            self.socket.stop_listening();
            self.has_ended = true;
        }
        self.socket.unsent_bytes() >= bytes_max
    }

    fn count_unsent(&mut self, before_write: usize) {
        let (bytes, (hold, counted)) = (self.socket.unsent_bytes(), &mut self.unsent);
        if *counted > 0 {
            hold.moved(before_write.saturating_sub(bytes));
        }
        if std::mem::replace(counted, bytes) != bytes {
            hold.set(bytes.min(hold.frame_bytes_max()));
        }
    }
}
