//! The network between nodes. The bytes are the engine's own business.

use std::{io, pin::Pin};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Sink, stream::BoxStream};

/// The kind of error with which a [`Network`] reports a node that shares none of its
/// [`Versions`](fencepost_wire::Versions).
pub const OTHER_PROTOCOL: io::ErrorKind = io::ErrorKind::Unsupported;

/// The most that a [`Connection`] takes at once.
pub const FRAME_BYTES_MAX: usize = 128 << 20;

/// Frames in both directions: in order, at most once, and none after a lost one.
/// Dropping both halves closes it.
pub struct Connection {
    /// Frames to the other side.
    pub sink: Pin<Box<dyn Sink<Bytes, Error = io::Error> + Send>>,
    /// Frames from the other side. It ends when the connection breaks.
    pub stream: BoxStream<'static, Bytes>,
}

/// How a node reaches others, by the address that they advertise. Calls may hang.
#[async_trait]
pub trait Network: Send + Sync {
    /// Opens a connection of its own, which the other side gets in [`Peer::accept`].
    async fn connect(&self, address: &str) -> io::Result<Connection>;

    /// Asks [`Peer::answer`] one question. Large answers do not delay connections.
    async fn call(&self, address: &str, question: Bytes) -> io::Result<Bytes>;
}

/// How other nodes reach this one, once they have proved that they belong to the cluster.
#[async_trait]
pub trait Peer: Send + Sync {
    /// Takes over a connection that another node opened.
    fn accept(&self, connection: Connection);

    /// Answers [`Network::call`].
    async fn answer(&self, question: Bytes) -> Bytes;
}
