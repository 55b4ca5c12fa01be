//! The connections to one node.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::limits::{REQUEST_BYTES_MAX, REQUEST_TIME_MAX};
use fencepost_proto::{error_of, fencepost_client::FencepostClient};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};
use tonic::metadata::AsciiMetadataValue;
use tonic::service::{Interceptor, interceptor::InterceptedService};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Request, Status};

use crate::{ErrorKind, Options, Result, error::Fault, feeds::Feeds, session::Session};

/// A node answers within 10 s. One that has not by now never will.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(11);
/// How long connecting may take before the next node is tried.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// A connection that has been quiet for this long is pinged.
const PING_AFTER: Duration = Duration::from_secs(1);
/// A node that leaves a ping unanswered for this long is frozen or cut off.
const SESSION_PING_TIME_MAX: Duration = Duration::from_secs(2);
/// Longer, as a ping may wait behind an upload.
const STREAM_PING_TIME_MAX: Duration = Duration::from_secs(5);
const SESSION_WINDOW_BYTES: u32 = 32 << 20;
/// What an export that nobody reads can hold in memory.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// The most that HTTP/2 allows.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Past this another connection is opened. Common proxies allow 128.
const CONNECTION_STREAMS_MAX: usize = 128;
const FRAME_BYTES_MAX: u32 = 1 << 20;

// Otherwise stalled exports could use up their connection's window, and stall the others.
const _: () =
    assert!(CONNECTION_STREAMS_MAX as u32 * STREAM_WINDOW_BYTES < CONNECTION_WINDOW_BYTES);

pub type Rpc = FencepostClient<InterceptedService<Channel, Bearer>>;

/// Adds the token to each request.
#[derive(Clone)]
pub struct Bearer(Option<AsciiMetadataValue>);

impl Bearer {
    fn new(token: Option<&str>) -> Result<Self> {
        let Some(token) = token.map(str::trim).filter(|token| !token.is_empty()) else {
            return Ok(Self(None));
        };
        let mut value = AsciiMetadataValue::try_from(format!("Bearer {token}"))
            .map_err(|_| ErrorKind::Invalid("a token is one line of ASCII".into()))?;
        value.set_sensitive(true);
        Ok(Self(Some(value)))
    }
}

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(value) = &self.0 {
            request.metadata_mut().insert("authorization", value.clone());
        }
        Ok(request)
    }
}

/// The right to one stream on a connection, until it is dropped.
pub struct Seat(Arc<Rpc>);

impl Seat {
    pub fn rpc(&self) -> Rpc {
        Rpc::clone(&self.0)
    }
}

/// A session that is opened once, by whichever caller comes first.
type Opening = OnceCell<Result<Arc<Session>, Fault>>;

pub struct Node {
    pub url: Arc<str>,
    endpoint: Endpoint,
    bearer: Bearer,
    session: Mutex<Arc<Opening>>,
    feeds: Mutex<Weak<Feeds>>,
    /// For everything but the session, so that no transaction waits behind bulk data.
    connections: Mutex<Vec<Arc<Rpc>>>,
}

impl Node {
    pub fn new(url: String, options: &Options) -> Result<Self> {
        let invalid = |error: tonic::transport::Error| {
            ErrorKind::Invalid(format!("cannot use {url}: {}", root_cause(&error)))
        };
        let mut endpoint = Endpoint::from_shared(url.clone())
            .map_err(invalid)?
            .connect_timeout(CONNECT_TIME_MAX)
            .http2_keep_alive_interval(PING_AFTER)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES_MAX);
        if url.starts_with("https:") {
            endpoint = endpoint.tls_config(tls(options)?).map_err(invalid)?;
        } else if options.ca_file.is_some() {
            let why = format!("a CA file is given, but {url} would not use TLS; write https://");
            return Err(ErrorKind::Invalid(why).into());
        }
        Ok(Self {
            url: url.into(),
            endpoint,
            bearer: Bearer::new(options.token.as_deref())?,
            session: Mutex::default(),
            feeds: Mutex::default(),
            connections: Mutex::default(),
        })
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
        let open = || async {
            let rpc = self.connect(SESSION_WINDOW_BYTES, SESSION_PING_TIME_MAX);
            Session::open(self.url.clone(), rpc).await
        };
        // Boxed, so that the future of every call does not carry room for a handshake.
        let opened = Box::pin(async { opening.get_or_init(open).await.clone() });
        within(&self.url, by, opened).await.map_err(Fault::before_sending)
    }

    /// See [`Session::is_committing`].
    pub fn is_committing(&self) -> bool {
        matches!(self.session.lock().get(), Some(Ok(session)) if session.is_committing())
    }

    /// The stream that new feeds join.
    pub fn feeds(&self) -> Arc<Feeds> {
        let mut current = self.feeds.lock();
        current.upgrade().filter(|feeds| feeds.is_open()).unwrap_or_else(|| {
            let feeds = Feeds::start(self.url.clone(), self.seat());
            *current = Arc::downgrade(&feeds);
            feeds
        })
    }

    /// Room for one more stream.
    pub fn seat(&self) -> Seat {
        let mut connections = self.connections.lock();
        let free = connections.iter().find(|rpc| Arc::strong_count(rpc) <= CONNECTION_STREAMS_MAX);
        Seat(free.cloned().unwrap_or_else(|| {
            let rpc = Arc::new(self.connect(STREAM_WINDOW_BYTES, STREAM_PING_TIME_MAX));
            connections.push(rpc.clone());
            rpc
        }))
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

    fn connect(&self, window_bytes: u32, ping_time_max: Duration) -> Rpc {
        let endpoint = self.endpoint.clone().initial_stream_window_size(window_bytes);
        let channel = endpoint.keep_alive_timeout(ping_time_max).connect_lazy();
        FencepostClient::with_interceptor(channel, self.bearer.clone())
            // An update has a row's key three times, and UTF-16 can grow by half in UTF-8.
            .max_decoding_message_size(2 * REQUEST_BYTES_MAX)
    }
}

fn tls(options: &Options) -> Result<ClientTlsConfig> {
    let tls = ClientTlsConfig::new().timeout(CONNECT_TIME_MAX);
    let Some(path) = &options.ca_file else { return Ok(tls.with_native_roots()) };
    let bad = |why: String| ErrorKind::Invalid(format!("the CA file {}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|error| bad(error.to_string()))?;
    let pem = String::from_utf8_lossy(&pem);
    let start = pem.find("-----BEGIN CERTIFICATE-----");
    let start = start.ok_or_else(|| bad("it holds no certificate in PEM form".into()))?;
    Ok(tls.ca_certificate(Certificate::from_pem(&pem[start..])))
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
    error_of(status).map_or_else(
        || Fault::Lost(format!("no answer from a Fencepost node at {url}: {}", cause(status))),
        Fault::Answered,
    )
}

fn cause(status: &Status) -> String {
    std::error::Error::source(status).map_or_else(|| status.message().into(), root_cause)
}

fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
