//! One end of a framed connection: its two buffers, and its heartbeats.

use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::{io, time::Duration};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep_until};

const HEARTBEAT_GAP: Duration = Duration::from_secs(1);
/// The read buffer starts at this size, and doubles whenever a read takes half of it.
const READ_BYTES_MIN: usize = 4 << 10;

/// Its owner reads, handles [`input`](Self::input), adds to [`output`](Self::output), and writes.
pub struct Socket<S> {
    stream: S,
    /// What has been read.
    pub input: BytesMut,
    read_bytes: usize,
    read_bytes_max: usize,
    /// Whole frames. Only add to its end.
    pub output: Vec<u8>,
    written: usize,
    /// TLS may hold back what it was given.
    needs_flush: bool,
    heard_at: Instant,
    is_listening: bool,
    silence_max: Duration,
    heartbeat_due: Instant,
    alarm: Pin<Box<Sleep>>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket<S> {
    /// It gives up once the other end has sent nothing for `silence_max`.
    pub fn new(stream: S, read_bytes_max: usize, silence_max: Duration) -> Self {
        let now = Instant::now();
        Self {
            stream,
            input: BytesMut::new(),
            read_bytes: READ_BYTES_MIN,
            read_bytes_max,
            output: Vec::new(),
            written: 0,
            needs_flush: false,
            heard_at: now,
            is_listening: true,
            silence_max,
            heartbeat_due: now + HEARTBEAT_GAP,
            alarm: Box::pin(sleep_until(now + HEARTBEAT_GAP)),
        }
    }

    /// Reads once. The connection's end is an error.
    pub fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // Messages are slices of the buffer. Once they are dropped, it is used again from its start.
        if !self.input.try_reclaim(self.read_bytes)
            && self.input.capacity() - self.input.len() < self.read_bytes / 4
        {
            self.input.reserve(self.read_bytes);
        }
        let count = ready!(pin!(self.stream.read_buf(&mut self.input)).poll(cx))?;
        if count == 0 {
            return Poll::Ready(Err(io::Error::other("the connection was closed")));
        }
        if count >= self.read_bytes / 2 {
            self.read_bytes = self.read_bytes_max.min(2 * self.read_bytes);
        }
        self.excuse_silence();
        Poll::Ready(Ok(()))
    }

    /// Starts the other end's silence anew, as an owner must that chooses not to read.
    pub fn excuse_silence(&mut self) {
        if self.is_listening {
            self.heard_at = Instant::now();
        }
    }

    /// From now on the other end counts as silent, whatever it sends.
    pub fn stop_listening(&mut self) {
        self.excuse_silence();
        self.is_listening = false;
    }

    /// The part of the output that is still to be written.
    pub fn unsent_bytes(&self) -> usize {
        self.output.len() - self.written
    }

    /// Writes as much of the output as the connection takes, with a heartbeat if one is due. It
    /// fails if the other end has been silent for too long, so read first.
    pub fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.alarm.as_mut().poll(cx).is_ready() {
            self.tick()?;
        }
        if self.written > self.unsent_bytes() {
            self.output.drain(..std::mem::take(&mut self.written));
        }
        while self.unsent_bytes() > 0 {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.output[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => (self.written, self.needs_flush) = (self.written + count, true),
            }
        }
        self.output.clear();
        self.written = 0;
        if self.needs_flush {
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    fn tick(&mut self) -> io::Result<()> {
        let now = Instant::now();
        // While this process stood still, it could hear nothing.
        self.heard_at = now.min(self.heard_at + (now - self.alarm.deadline()));
        let silence_ends = self.heard_at + self.silence_max;
        if now >= silence_ends {
            return Err(io::Error::other(format!("it was silent for {:?}", self.silence_max)));
        }
        if now >= self.heartbeat_due {
            self.heartbeat_due = now + HEARTBEAT_GAP;
            // New buffers, so that one large message does not keep its room for good.
            if self.input.is_empty() {
                self.input = BytesMut::new();
            }
            if self.output.is_empty() {
                self.output = vec![0; super::PREFIX_BYTES];
            }
        }
        self.alarm.as_mut().reset(self.heartbeat_due.min(silence_ends));
        Ok(())
    }
}
