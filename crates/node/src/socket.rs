//! A TCP socket that can pass from the pool's threads to the [loop](fencepost_bucket::Host::spawn_on_loop).

use std::io::{self, IoSlice, Read};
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

    /// Takes the stream from its runtime, if the running loop should watch it instead.
    fn detach(&mut self) -> io::Result<Option<std::net::TcpStream>> {
        let here = loop_number();
        let Some(stream) = self.stream.take_if(|_| here.is_some() && here != self.watcher) else {
            return Ok(None);
        };
        self.watcher = here;
        stream.into_std().map(Some)
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(stream) = self.detach()? {
            self.stream = Some(TcpStream::from_std(stream)?);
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
        // The new runtime knows nothing of the socket until it next asks the system. So one that
        // its peer has closed would pass for open, to a caller that looks only once.
        if let Some(mut stream) = self.detach()? {
            let read = stream.read(buffer.initialize_unfilled());
            self.stream = Some(TcpStream::from_std(stream)?);
            if !read.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                return Poll::Ready(read.map(|bytes| buffer.advance(bytes)));
            }
        }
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

#[cfg(test)]
mod tests {
    use fencepost_bucket::SystemHost;
    use futures::FutureExt;
    use tokio::{io::AsyncReadExt, net::TcpListener, sync::oneshot};

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn the_first_look_on_a_loop_finds_that_the_peer_has_closed() {
        let (host, (done, look)) = (SystemHost::with_loop().unwrap(), oneshot::channel());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        drop(listener.accept().await.unwrap());
        assert_eq!(stream.peek(&mut [0]).await.unwrap(), 0);
        let mut socket = Socket::new(stream);
        let _task = host.start_on_loop(async move {
            done.send(socket.read(&mut [0]).now_or_never().map(Result::unwrap)).unwrap();
        });
        assert_eq!(look.await, Ok(Some(0)));
    }
}
