//! A TCP socket that can pass from the pool's threads to the [loop](fencepost_bucket::Host::spawn_on_loop).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use fencepost_bucket::loop_number;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Only after TLS and a request is it known that a connection belongs on the loop. If the pool went
/// on watching it, each packet would wake two threads. So when a loop uses it, it registers
/// with that loop's runtime. That forgets its wakers, so one task must do all of its reads and writes.
pub struct Socket {
    /// `None` if the move has failed.
    stream: Option<TcpStream>,
    /// The loop that watches it, unless the pool does.
    watcher: Option<usize>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), watcher: None }
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let here = loop_number();
        if let Some(stream) = self.stream.take_if(|_| here.is_some() && here != self.watcher) {
            self.watcher = here;
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(cx)
    }
}
