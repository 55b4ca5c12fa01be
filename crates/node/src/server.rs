//! The node's one port: connections, with or without TLS, in HTTP/1.1 or HTTP/2.

use std::sync::{Arc, OnceLock};
use std::{convert::Infallible, io, net::SocketAddr, pin::pin, time::Duration};

use axum::body::Body;
use fencepost_proto::frames::SESSION;
use futures::FutureExt;
use hyper::{Request, StatusCode, Version, body::Incoming, header, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::{io::InspectReader, sync::CancellationToken, task::TaskTracker};

use crate::api::DEADLINE;
use crate::bounds::{Budgets, Client, Outgoing, Pools, Seat};
use crate::connection_task::ConnectionTask;
use crate::front::{self, Front, Parts};
use crate::pings::{PING_GAP, PING_WAIT_MAX, PingTimer};
use crate::socket::Socket;

/// Room for thousands of subscribers that return at once.
const BACKLOG: u32 = 8192;
/// A connection that sends no request's head for this long is closed.
const SILENCE_MAX: Duration = Duration::from_secs(120);
/// Enough for an upload to fill a fast link with a round trip of 10 ms.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
/// A connection buffers a whole frame before anything can count it, or check a token.
const FRAME_BYTES_MAX: u32 = 32 << 10;
/// What a stream that is not being read may leave queued in the node.
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// What an HTTP/1 connection buffers each way. A head with the longest URL must fit.
const HTTP1_BUFFER_BYTES: usize = 128 << 10;
const STREAMS_MAX: u32 = 1 << 14;
/// The first byte of every TLS connection, and of no HTTP one.
const TLS_HANDSHAKE: u8 = 22;

/// A bound port. It answers `unavailable` until it is opened.
pub struct Server {
    address: SocketAddr,
    shared: Arc<Shared>,
}

struct Shared {
    front: OnceLock<Front>,
    pools: Pools,
    stopping: CancellationToken,
    connections: TaskTracker,
}

impl Server {
    /// Starts to accept connections.
    pub fn bind(address: SocketAddr, budgets: Budgets) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?;
        let shared = Arc::new(Shared {
            front: OnceLock::new(),
            pools: Pools::new(budgets),
            stopping: CancellationToken::new(),
            connections: TaskTracker::new(),
        });
        tokio::spawn(
            shared.stopping.clone().run_until_cancelled_owned(accept(shared.clone(), listener)),
        );
        Ok(Self { address, shared })
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// What its budgets count for open connections, and for their feeds, sessions and transfers.
    pub fn counted_bytes(&self) -> usize {
        self.shared.pools.used_bytes()
    }

    /// Starts to serve.
    pub fn open(&self, parts: Parts) {
        let Shared { front, pools, stopping, .. } = &*self.shared;
        front.get_or_init(|| Front::new(parts, &pools.budgets, stopping.clone()));
    }

    /// Has load balancers and other nodes send their work elsewhere, and goes on serving until they
    /// have. A balancer gets `notice` for that.
    pub async fn drain(&self, notice: Duration) {
        if let Some(front) = self.shared.front.get() {
            front.drain(notice).await;
        }
    }

    /// Closes the port, ends streams, and waits for the requests in flight.
    pub async fn stop(self) {
        self.shared.stopping.cancel();
        self.shared.connections.close();
        // A client that has stopped reading must not keep the node alive.
        let _ = timeout(DEADLINE, self.shared.connections.wait()).await;
    }
}

fn protocols(task: ConnectionTask, pings: PingTimer) -> Builder<ConnectionTask> {
    let mut builder = Builder::new(task);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(SILENCE_MAX)
        .max_buf_size(HTTP1_BUFFER_BYTES)
        .title_case_headers(true);
    builder
        .http2()
        .timer(pings)
        .keep_alive_interval(PING_GAP)
        .keep_alive_timeout(PING_WAIT_MAX)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_send_buf_size(SEND_BUFFER_BYTES)
        .max_concurrent_streams(STREAMS_MAX)
        // Otherwise a client that cancels a few calls at once loses its whole connection.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize);
    builder
}

async fn accept(shared: Arc<Shared>, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let seat = shared.pools.connections.seat(address).await;
                let connection = greet(shared.clone(), socket, seat.clone());
                let connection =
                    shared.connections.track_future(connection.map(move |_| seat.leave()));
                match shared.front.get().map(|front| front.parts.store.host()) {
                    Some(host) => host.spawn_near_loop_on_request(connection.boxed()),
                    None => drop(tokio::spawn(connection)),
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; check the open-file limit");
                sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

async fn greet(shared: Arc<Shared>, socket: TcpStream, seat: Arc<Seat>) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let mut first = [0];
    let peek = timeout(SILENCE_MAX, socket.peek(&mut first));
    shared
        .stopping
        .run_until_cancelled(seat.evicted.run_until_cancelled(peek))
        .await??
        .ok()?
        .ok()?;
    let client = Client::new(seat, first == [TLS_HANDSHAKE], shared.pools.clone());
    let socket = Socket::new(socket);
    if client.encrypted {
        let handshake = shared.front.get()?.parts.tls.acceptor.accept(socket);
        // Boxed, or each connection would carry the handshake's state for as long as it lives.
        let handshake = Box::pin(client.seat.evicted.run_until_cancelled(handshake));
        let socket = timeout(DEADLINE, handshake).await.ok()??.ok()?;
        ConnectionTask::run(|task| serve(shared, socket, client, task)).await;
    } else {
        ConnectionTask::run(|task| serve(shared, socket, client, task)).await;
    }
    Some(())
}

async fn serve(
    shared: Arc<Shared>,
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    client: Arc<Client>,
    task: ConnectionTask,
) {
    let pings = PingTimer::default();
    let protocols = protocols(task.clone(), pings.clone());
    // A child, so that connections do not all contend for one lock.
    let stopping = shared.stopping.child_token();
    let service = service_fn(|mut request: Request<Incoming>| {
        let busy = client.seat.begin(request.version() == Version::HTTP_2, client.encrypted);
        let is_session = request.uri().path() == SESSION.grpc_path;
        pings.note(request.headers());
        request.extensions_mut().insert(task.clone());
        if request.headers().contains_key(header::UPGRADE) {
            request.extensions_mut().insert(shared.connections.clone());
        }
        match request.version() {
            Version::HTTP_2 => client.read_buffer.end(),
            _ => client.read_buffer.passed_on(),
        }
        let (shared, client, request) = (shared.clone(), client.clone(), request.map(Body::new));
        // Boxed, or a stream would carry this large future for as long as it lives.
        Box::pin(async move {
            let response = front::answer(shared.front.get(), request, &client).await;
            if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                client.read_buffer.end();
            }
            let busy = Some(busy).filter(|_| !is_session);
            Ok::<_, Infallible>(response.map(|body| Outgoing::new(body, &client, busy)))
        })
    });
    let reader = client.clone();
    let socket = InspectReader::new(socket, move |bytes| reader.read_buffer.read(bytes.len()));
    let serve = async {
        let mut connection =
            pin!(protocols.serve_connection_with_upgrades(TokioIo::new(socket), service));
        if stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
        }
    };
    client.serve(serve).await;
}
