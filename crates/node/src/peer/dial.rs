//! The side of the transport that dials.

use std::{collections::HashMap, io, time::Duration};

use async_trait::async_trait;
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response, StatusCode, header, request::Builder};
use bytes::Bytes;
use fencepost_service::{Connection, Network, PEER_PROTOCOL};
use hyper::{body::Incoming, client::conn::http1::SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::{net::TcpStream, time::Instant};

use super::{CALL_ROUTE, CONNECT_ROUTE, FROM_HEADER, MESSAGE_BYTES_MAX, PROOF_HEADER, UPGRADE};
use super::{VERSION_HEADER, frames};
use crate::access::{Keys, Tls};

/// Idle connections kept to each peer.
const IDLE_MAX: usize = 128;
/// Shorter than the time after which the other side closes an idle connection.
const IDLE_TIME_MAX: Duration = Duration::from_secs(20);
/// The engine dials again and again, and one line in this time says enough.
const WARNING_GAP: Duration = Duration::from_secs(30);

/// A connection, and when its last call ended.
type Idle = (Instant, SendRequest<Body>);

/// Why a question has no answer.
pub enum Unanswered {
    /// It did not reach the other node, or was turned away unread.
    NotSent(io::Error),
    /// The other node may have acted on it.
    Sent(io::Error),
}

/// Reaches nodes that advertise `HOST:PORT`, or `https://HOST:PORT` if they demand TLS.
pub struct PeerNetwork {
    address: String,
    keys: Keys,
    tls: Tls,
    idle: Mutex<HashMap<String, Vec<Idle>>>,
    warned: Mutex<Option<Instant>>,
}

impl PeerNetwork {
    /// The network of the node that advertises `address`.
    pub fn new(address: String, keys: Keys, tls: Tls) -> Self {
        Self { address, keys, tls, idle: Mutex::default(), warned: Mutex::default() }
    }

    /// Asks one question on a route of peers. It may hang.
    pub(crate) async fn post(
        &self,
        route: &str,
        address: &str,
        question: Bytes,
    ) -> Result<Bytes, Unanswered> {
        let mut sender = match self.reuse(address) {
            Some(sender) => sender,
            None => self.dial(address).await.map_err(Unanswered::NotSent)?,
        };
        let response = send(&mut sender, self.request(route, address), question.into()).await;
        let response = response.map_err(Unanswered::Sent)?;
        if response.status() != StatusCode::OK {
            return Err(Unanswered::NotSent(self.refusal(address, response).await));
        }
        let answer = read(response).await.map_err(Unanswered::Sent)?;
        self.keep(address, sender);
        Ok(answer)
    }

    async fn dial(&self, address: &str) -> io::Result<SendRequest<Body>> {
        let secure = address.strip_prefix("https://");
        let socket = TcpStream::connect(secure.unwrap_or(address)).await?;
        socket.set_nodelay(true)?;
        match secure {
            Some(_) => handshake(self.tls.connector.connect(Tls::peer_name(), socket).await?).await,
            None => handshake(socket).await,
        }
    }

    fn request(&self, route: &str, to: &str) -> Builder {
        Request::post(route)
            .header(header::HOST, to.trim_start_matches("https://"))
            .header(FROM_HEADER, &self.address)
            .header(VERSION_HEADER, PEER_PROTOCOL)
            .header(PROOF_HEADER, self.keys.prove(&self.address, to))
    }

    fn reuse(&self, address: &str) -> Option<SendRequest<Body>> {
        let mut idle = self.idle.lock();
        let senders = idle.get_mut(address)?;
        senders.retain(|(since, sender)| since.elapsed() < IDLE_TIME_MAX && !sender.is_closed());
        senders.pop().map(|(_, sender)| sender)
    }

    fn keep(&self, address: &str, sender: SendRequest<Body>) {
        let mut idle = self.idle.lock();
        let senders = idle.entry(address.into()).or_default();
        if senders.len() < IDLE_MAX {
            senders.push((Instant::now(), sender));
        }
    }

    async fn refusal(&self, address: &str, response: Response<Incoming>) -> io::Error {
        let status = response.status();
        let body = read(response).await.unwrap_or_default();
        let body: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let why = format!("{address} refused this node ({status}): {}", body["message"]);
        let mut warned = self.warned.lock();
        if status.is_client_error() && warned.is_none_or(|at| at.elapsed() > WARNING_GAP) {
            *warned = Some(Instant::now());
            tracing::warn!("{why}");
        }
        io::Error::other(why)
    }
}

#[async_trait]
impl Network for PeerNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let request = self.request(CONNECT_ROUTE, address);
        let request =
            request.header(header::CONNECTION, "upgrade").header(header::UPGRADE, UPGRADE);
        let response = send(&mut self.dial(address).await?, request, Body::empty()).await?;
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Err(self.refusal(address, response).await);
        }
        hyper::upgrade::on(response).await.map(frames::connection).map_err(io::Error::other)
    }

    async fn call(&self, address: &str, question: Bytes) -> io::Result<Bytes> {
        let answer = self.post(CALL_ROUTE, address, question).await;
        answer.map_err(|(Unanswered::NotSent(cause) | Unanswered::Sent(cause))| cause)
    }
}

async fn handshake(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> io::Result<SendRequest<Body>> {
    let shaken = hyper::client::conn::http1::handshake(TokioIo::new(socket)).await;
    let (sender, connection) = shaken.map_err(io::Error::other)?;
    tokio::spawn(connection.with_upgrades());
    Ok(sender)
}

async fn send(
    sender: &mut SendRequest<Body>,
    request: Builder,
    body: Body,
) -> io::Result<Response<Incoming>> {
    let request = request.body(body).map_err(io::Error::other)?;
    sender.ready().await.map_err(io::Error::other)?;
    sender.send_request(request).await.map_err(io::Error::other)
}

async fn read(response: Response<Incoming>) -> io::Result<Bytes> {
    to_bytes(Body::new(response.into_body()), MESSAGE_BYTES_MAX).await.map_err(io::Error::other)
}
