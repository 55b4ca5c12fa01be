//! The side of the transport that dials.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use axum::body::Body;
use axum::http::{Request, Response, StatusCode, header, request::Builder};
use bytes::Bytes;
use fencepost_service::{Connection, Network, OTHER_PROTOCOL, Versions};
use hyper::{body::Incoming, client::conn::http1::SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use super::{CALL_ROUTE, CONNECT_ROUTE, FROM_HEADER, PROOF_HEADER, UPGRADE};
use super::{INTRODUCTION, Membership, VERSION_HEADER, beats, frames, membership::Card};
use crate::access::{Keys, Tls};
use crate::socket::Socket;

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

impl From<Unanswered> for io::Error {
    fn from((Unanswered::NotSent(cause) | Unanswered::Sent(cause)): Unanswered) -> Self {
        cause
    }
}

/// Reaches nodes that advertise `HOST:PORT`, or `https://HOST:PORT` if they demand TLS.
pub struct PeerNetwork {
    pub(super) address: String,
    keys: Keys,
    tls: Tls,
    membership: Arc<Membership>,
    idle: Mutex<HashMap<String, Vec<Idle>>>,
    warned: Mutex<Option<Instant>>,
}

/// What has killed the connection of a call that ends unanswered has probably killed the idle ones
/// too. So those go that have not worked since it began.
struct Doubt<'a> {
    network: &'a PeerNetwork,
    address: &'a str,
    since: Option<Instant>,
}

impl Drop for Doubt<'_> {
    fn drop(&mut self) {
        if let Some(since) = self.since
            && let Some(senders) = self.network.idle.lock().get_mut(self.address)
        {
            senders.retain(|(worked_at, _)| *worked_at > since);
        }
    }
}

impl PeerNetwork {
    /// The network of the node that advertises `address`.
    pub fn new(address: String, keys: Keys, tls: Tls, membership: Arc<Membership>) -> Self {
        Self { address, keys, tls, membership, idle: Mutex::default(), warned: Mutex::default() }
    }

    /// Asks one question on a route of peers. It fails once its connection is silent for `patience`.
    pub(crate) async fn post(
        &self,
        route: &str,
        address: &str,
        question: Bytes,
        patience: Duration,
    ) -> Result<Bytes, Unanswered> {
        let request = || (self.request(route, address), question.clone().into());
        let mut doubt = Doubt { network: self, address, since: Some(Instant::now()) };
        let exchange = timeout(patience, self.exchange(address, self.reuse(address), request));
        let (sender, response) = exchange.await.map_err(|late| Unanswered::Sent(late.into()))??;
        let status = response.status();
        if ![StatusCode::OK, StatusCode::ACCEPTED].contains(&status) {
            // A proxy may answer in the place of a node that has acted. It gives 408 and 499 too
            // when a connection times out or ends.
            let is_unread = status.is_client_error() && ![408, 499].contains(&status.as_u16());
            let why = self.refusal(address, response).await;
            return Err(if is_unread { Unanswered::NotSent(why) } else { Unanswered::Sent(why) });
        }
        let answer = beats::read(response, patience).await.map_err(Unanswered::Sent)?;
        doubt.since = None;
        self.keep(address, sender);
        Ok(answer)
    }

    /// Sends a request, on a new connection unless there is an `idle` one. If the other node does
    /// not know this one yet, looks for its mark and sends the request again.
    async fn exchange(
        &self,
        address: &str,
        idle: Option<SendRequest<Body>>,
        request: impl Fn() -> (Builder, Body),
    ) -> Result<(SendRequest<Body>, Response<Incoming>), Unanswered> {
        let attempt = |idle, found| {
            let ((request, body), card) = (request(), Card { found, ..self.membership.card() });
            async move {
                let mut sender = match idle {
                    Some(sender) => sender,
                    None => self.dial(address).await.map_err(Unanswered::NotSent)?,
                };
                let (name, card) = card.header();
                let response = send(&mut sender, request.header(name, card), body).await;
                Ok((sender, response.map_err(Unanswered::Sent)?))
            }
        };
        let (mut sender, mut response) = attempt(idle, None).await?;
        if response.status() == INTRODUCTION
            && let Some(Card { mark, .. }) = Card::read(response.headers())
        {
            if let Err(error) = self.membership.confirm(mark).await {
                let why = format!("{address} is not taken for a peer: {error}");
                return Err(Unanswered::NotSent(self.failure(why, !error.is_transient())));
            }
            (sender, response) = attempt(None, Some(mark)).await?;
        }
        if response.status() != INTRODUCTION
            && let Some(card) = Card::read(response.headers())
        {
            self.membership.join(&card);
        }
        Ok((sender, response))
    }

    async fn dial(&self, address: &str) -> io::Result<SendRequest<Body>> {
        let secure = address.strip_prefix("https://");
        let socket = TcpStream::connect(secure.unwrap_or(address)).await?;
        socket.set_nodelay(true)?;
        let socket = Socket::new(socket);
        match secure {
            Some(_) => handshake(self.tls.connector.connect(Tls::peer_name(), socket).await?).await,
            None => handshake(socket).await,
        }
    }

    fn request(&self, route: &str, to: &str) -> Builder {
        Request::post(route)
            .header(header::HOST, to.trim_start_matches("https://"))
            .header(FROM_HEADER, &self.address)
            .header(VERSION_HEADER, Versions::SPOKEN.to_string())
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
        let body = beats::read(response, beats::patience(&[])).await.unwrap_or_default();
        let body: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let why = format!("{address} refused this node ({status}): {}", body["message"]);
        let failure = self.failure(why, status.is_client_error());
        // Every release has refused with these words.
        match body["message"].as_str().is_some_and(|why| why.contains("speaks peer protocol")) {
            true => io::Error::new(OTHER_PROTOCOL, failure),
            false => failure,
        }
    }

    fn failure(&self, why: String, is_lasting: bool) -> io::Error {
        let mut warned = self.warned.lock();
        if is_lasting && warned.is_none_or(|at| at.elapsed() > WARNING_GAP) {
            *warned = Some(Instant::now());
            tracing::warn!("{why}");
        }
        io::Error::other(why)
    }
}

#[async_trait]
impl Network for PeerNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let request = || {
            let request = self.request(CONNECT_ROUTE, address).header(header::UPGRADE, UPGRADE);
            (request.header(header::CONNECTION, "upgrade"), Body::empty())
        };
        let (_, response) = self.exchange(address, None, request).await?;
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Err(self.refusal(address, response).await);
        }
        hyper::upgrade::on(response).await.map(frames::connection).map_err(io::Error::other)
    }

    async fn call(&self, address: &str, question: Bytes) -> io::Result<Bytes> {
        let patience = beats::patience(&question);
        Ok(self.post(CALL_ROUTE, address, question, patience).await?)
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
