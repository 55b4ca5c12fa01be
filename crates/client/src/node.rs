//! The connections to one node.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_proto::{
    ReadReply, ReadRequest, error_of, fencepost_client::FencepostClient, frames,
};
use http_body_util::BodyExt;
use hyper::http::{HeaderValue, Response, header::AUTHORIZATION, uri::Authority};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};
use tonic::service::{Interceptor, interceptor::InterceptedService};
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};
use tower::util::MapResponse;

use crate::{ErrorKind, Options, Result, error::Fault, feeds::Feeds, link::Link, session::Session};
use crate::{Token, connection::Tls};

/// A node answers within 10 s. One that has not by now never will.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(11);
/// How long connecting may take before the next node is tried.
pub const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// A connection that has been quiet for this long is pinged.
const PING_AFTER: Duration = Duration::from_secs(1);
/// A node that then stays silent until this time is frozen or cut off. A ping may wait behind an upload.
const SILENCE_MAX: Duration = Duration::from_secs(6);
/// What an export that nobody reads can hold in memory.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// The most that HTTP/2 allows.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Past this another connection is opened. Common proxies allow 128.
const CONNECTION_STREAMS_MAX: usize = 128;
const FRAME_BYTES_MAX: u32 = 1 << 20;
pub const ERROR_PAGE: &str = "a proxy there cannot reach one";
/// Has a node wait long for the answers to its pings on this connection.
pub const BULK_HEADER: &str = "fencepost-bulk";

// Otherwise stalled exports could use up their connection's window, and stall the others.
const _: () =
    assert!(CONNECTION_STREAMS_MAX as u32 * STREAM_WINDOW_BYTES < CONNECTION_WINDOW_BYTES);

type Line = InterceptedService<Channel, Bearer>;
pub type Rpc = FencepostClient<Line>;

/// Adds the token to each request.
#[derive(Clone)]
pub struct Bearer(Token);

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(value) = self.0.header() {
            request.metadata_mut().as_mut().insert(AUTHORIZATION, value);
        }
        Ok(request)
    }
}

/// The right to one stream on a connection, until it is dropped.
pub struct Seat(Arc<Line>);

impl Seat {
    pub fn rpc(&self) -> Rpc {
        Rpc::new(Line::clone(&self.0)).max_decoding_message_size(frames::ANSWER_BYTES_MAX)
    }
}

/// Connections of one kind.
#[derive(Default)]
struct Pool(Mutex<Vec<Arc<Line>>>);

impl Pool {
    fn seat(&self, open: impl FnOnce() -> Line) -> Seat {
        let mut lines = self.0.lock();
        let free = lines.iter().find(|line| Arc::strong_count(line) <= CONNECTION_STREAMS_MAX);
        Seat(free.cloned().unwrap_or_else(|| {
            let line = Arc::new(open());
            lines.push(line.clone());
            line
        }))
    }

    /// Gives no more seats on this one's connection.
    fn retire(&self, seat: &Seat) {
        self.0.lock().retain(|line| !Arc::ptr_eq(line, &seat.0));
    }
}

/// A session that is opened once, by whichever caller comes first.
type Opening = OnceCell<Result<Arc<Session>, Fault>>;

/// Where a node is, and how the client and the node know each other.
pub struct Address {
    pub url: Arc<str>,
    pub tls: Option<Tls>,
    endpoint: Endpoint,
    bearer: Bearer,
}

pub struct Node {
    pub url: Arc<str>,
    address: Arc<Address>,
    session: Mutex<Arc<Opening>>,
    feeds: Mutex<Weak<Feeds>>,
    /// For all other calls, so that no transaction waits behind bulk data.
    connections: Pool,
    /// For large reads, behind which a ping may wait for long.
    patient_connections: Pool,
}

impl Address {
    fn new(url: String, options: &Options) -> Result<Self> {
        let invalid = |error: tonic::transport::Error| {
            ErrorKind::Invalid(format!("cannot use {url}: {}", root_cause(&error)))
        };
        let mut endpoint = Endpoint::from_shared(url.clone())
            .map_err(invalid)?
            .connect_timeout(CONNECT_TIME_MAX)
            .http2_keep_alive_interval(PING_AFTER)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES_MAX);
        let tls = url.starts_with("https:").then(|| Tls::new(options)).transpose()?;
        if let Some(tls) = &tls {
            endpoint = endpoint.tls_config(tls.grpc.clone()).map_err(invalid)?;
        } else if options.ca_file.is_some() {
            let why = format!("a CA file is given, but {url} would not use TLS; write https://");
            return Err(ErrorKind::Invalid(why).into());
        }
        Ok(Self { url: url.into(), tls, endpoint, bearer: Bearer(Token::new(options)?) })
    }

    pub fn authority(&self) -> &Authority {
        self.endpoint.uri().authority().expect("a node's URL has a host and a port")
    }

    pub fn authorization(&self) -> Option<HeaderValue> {
        self.bearer.0.header()
    }

    /// A channel for a caller that times silence itself. On a slow link a ping waits behind all that
    /// the node has sent, and only small frames show that bytes arrive.
    pub fn patient_channel(&self, window_bytes: u32) -> InterceptedService<Channel, Bearer> {
        let endpoint = self.endpoint.clone().initial_stream_window_size(window_bytes);
        let endpoint = endpoint.max_frame_size(None).keep_alive_timeout(Duration::from_secs(120));
        InterceptedService::new(endpoint.connect_lazy(), self.bearer.clone())
    }

    /// A connection for gRPC, which is made on first use.
    pub fn channel(
        &self,
        window_bytes: u32,
        silence_max: Duration,
    ) -> InterceptedService<Channel, Bearer> {
        let endpoint = self.endpoint.clone().initial_stream_window_size(window_bytes);
        let channel = endpoint.keep_alive_timeout(silence_max - PING_AFTER).connect_lazy();
        InterceptedService::new(channel, self.bearer.clone())
    }
}

impl Node {
    pub fn new(url: String, options: &Options) -> Result<Self> {
        let address = Arc::new(Address::new(url, options)?);
        let (session, feeds, connections, patient_connections) = Default::default();
        Ok(Self {
            url: address.url.clone(),
            address,
            session,
            feeds,
            connections,
            patient_connections,
        })
    }

    pub fn token(&self) -> &Token {
        &self.address.bearer.0
    }

    /// The open session. The node has answered on it, so a fault here means that nothing was sent.
    pub async fn session(&self, by: Instant) -> Result<Arc<Session>, Fault> {
        let opening = {
            let mut opening = self.session.lock();
            match opening.get() {
                Some(Ok(session)) if session.is_open() => return Ok(session.clone()),
                Some(_) => *opening = Arc::default(),
                None => {}
            }
            opening.clone()
        };
        let open = || Session::open(&self.address);
        // Boxed, so that the future of every call does not carry room for a handshake.
        let opened = Box::pin(async { opening.get_or_init(open).await.clone() });
        within(&self.url, by, opened).await.map_err(Fault::before_sending)
    }

    /// The session that was opened last, if any. It may have ended.
    pub fn last_session(&self) -> Option<Arc<Session>> {
        self.session.lock().get()?.as_ref().ok().cloned()
    }

    /// The stream that new feeds join.
    pub fn feeds(&self) -> Arc<Feeds> {
        let mut current = self.feeds.lock();
        current.upgrade().filter(|feeds| feeds.is_open()).unwrap_or_else(|| {
            let feeds = Feeds::start(self.address.clone());
            *current = Arc::downgrade(&feeds);
            feeds
        })
    }

    /// Room for one more stream.
    pub fn seat(&self) -> Seat {
        self.connections.seat(|| self.address.channel(STREAM_WINDOW_BYTES, SILENCE_MAX))
    }

    /// Makes a read that takes as long as the link needs. The session tells whether the node lives.
    pub async fn large_read(
        &self,
        by: Instant,
        link: &Link,
        request: ReadRequest,
    ) -> Result<ReadReply, Fault> {
        let session = self.session(by).await?;
        let seat =
            self.patient_connections.seat(|| self.address.patient_channel(STREAM_WINDOW_BYTES));
        let watch = |response: Response<_>| {
            let (link, began) = (link.clone(), Instant::now());
            response.map(|body| {
                BodyExt::map_frame(body, move |frame| {
                    link.note_piece(began);
                    frame
                })
            })
        };
        let mut rpc = FencepostClient::new(MapResponse::new(Line::clone(&seat.0), watch))
            .max_decoding_message_size(frames::ANSWER_BYTES_MAX);
        let mut request = Request::new(request);
        request.metadata_mut().insert(BULK_HEADER, 1.into());
        let Some(answer) = link.wait(by, || session.is_open(), Box::pin(rpc.read(request))).await
        else {
            // Its pings would take minutes to show that the connection is dead.
            self.patient_connections.retire(&seat);
            return Err(silence(&self.url));
        };
        answer.map(tonic::Response::into_inner).map_err(|status| fault_of(&self.url, &status))
    }

    /// Makes one call outside the session.
    pub async fn call<T, F>(&self, by: Instant, call: impl FnOnce(Rpc) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<tonic::Response<T>, Status>>,
    {
        let seat = self.seat();
        let answer = Box::pin(call(seat.rpc()));
        let answer = async { answer.await.map_err(|status| fault_of(&self.url, &status)) };
        Ok(within(&self.url, by, answer).await?.into_inner())
    }

    /// Makes a call whose work may outlast one answer. Asking this node again joins that work.
    pub async fn job<T, F>(&self, call: impl FnOnce(Rpc) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<tonic::Response<T>, Status>>,
    {
        let began = Instant::now();
        self.call(began + ANSWER_TIME_MAX, call).await.map_err(|fault| match fault {
            Fault::Answered(kind) if kind.is_transient() && began.elapsed() > REQUEST_TIME_MAX => {
                Fault::Working(kind)
            }
            fault => fault,
        })
    }
}

/// Gives up on an answer that has not come in time.
pub async fn within<T>(
    url: &str,
    by: Instant,
    answer: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    tokio::time::timeout_at(by, answer).await.unwrap_or_else(|_| Err(silence(url)))
}

pub fn silence(url: &str) -> Fault {
    Fault::Lost(format!("{url} did not answer in time"))
}

/// Tells the node's own answer from a failure of the network.
pub fn fault_of(url: &str, status: &Status) -> Fault {
    error_of(status).map_or_else(|| fault_of_path(url, cause(status)), Fault::Answered)
}

/// `tonic` gives these causes no code of their own.
fn fault_of_path(url: &str, cause: String) -> Fault {
    let status = ["status: ", "status code "].iter().find_map(|before| cause.split_once(before));
    let status = status.and_then(|(_, rest)| rest.get(..3)?.parse().ok());
    if let Some(page) = status.and_then(|status| error_page(url, status)) {
        page
    } else if status == Some(413) {
        let why = format!("a proxy at {url} limits the size of requests (413); lift its limit");
        Fault::Blocked { why, may_have_arrived: false }
    } else if cause.contains("frame with invalid size") || cause.contains("NoApplicationProtocol") {
        let why = format!(
            "what answers at {url} speaks only HTTP/1.1 ({cause}); give a Fencepost node's own \
             address, or that of a proxy which passes gRPC or TCP"
        );
        // Such bytes could also come in the middle of a connection that has worked.
        Fault::Blocked { why, may_have_arrived: !cause.contains("NoApplicationProtocol") }
    } else {
        no_answer(url, cause)
    }
}

/// The fault, if this is the status of a balancer's own page while its node is away.
pub fn error_page(url: &str, status: u16) -> Option<Fault> {
    matches!(status, 502..=504).then(|| no_answer(url, format_args!("{ERROR_PAGE} ({status})")))
}

pub fn no_answer(url: &str, cause: impl std::fmt::Display) -> Fault {
    Fault::Lost(format!("no answer from a Fencepost node at {url}: {cause}"))
}

fn cause(status: &Status) -> String {
    std::error::Error::source(status).map_or_else(|| status.message().into(), root_cause)
}

fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
