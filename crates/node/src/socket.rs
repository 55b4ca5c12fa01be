//! A TCP socket that can pass from the pool's threads to the [loop](fencepost_bucket::Host::spawn_on_loop).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use fencepost_bucket::is_on_loop;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Only after TLS and a request is it known that a connection belongs on the loop. If the pool went
/// on watching it, each packet would wake two threads. So at its first use on the loop, it registers
/// with the loop's runtime. That forgets its wakers, so one task must do all of its reads and writes.
pub struct Socket {
    /// `None` if the move has failed.
    stream: Option<TcpStream>,
    has_moved: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), has_moved: false }
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(stream) = self.stream.take_if(|_| !self.has_moved && is_on_loop()) {
            self.has_moved = true;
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
