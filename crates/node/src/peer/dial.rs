//! The side of the transport that dials.

use std::sync::{Arc, Weak};
use std::{io, time::Duration};

use async_trait::async_trait;
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response, StatusCode, header};
use bytes::Bytes;
use fencepost_access::{Keys, Tls};
use fencepost_bucket::leave_loop;
use fencepost_service::{Connection, Network, OTHER_PROTOCOL, Versions};
use futures::{SinkExt, StreamExt, future::ready};
use hyper::{body::Incoming, client::conn::http1::SendRequest, upgrade::Upgraded};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use super::calls::{self, Line, Room};
use super::{CALL_ROUTE, CONNECT_ROUTE, FROM_HEADER, PROOF_HEADER, UPGRADE};
use super::{
    INTRODUCTION, Membership, VERSION_HEADER, frames,
    idle::{IdleLines, Purpose},
    membership::{Card, MarkId},
    trust::Trust,
};
use crate::socket::Socket;

/// A longer refusal is not from a node.
const REFUSAL_BYTES_MAX: usize = 16 << 10;
/// The engine dials again and again, and one line in this time says enough.
const WARNING_GAP: Duration = Duration::from_secs(30);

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
    idle: IdleLines,
    room: Option<Room>,
    /// The address of each link that it has dialled, for as long as that is open.
    linked: Mutex<Vec<Weak<str>>>,
    warned: Mutex<Option<Instant>>,
}

impl PeerNetwork {
    /// The network of the node that advertises `address`.
    pub fn new(address: String, keys: Keys, tls: Tls, membership: Arc<Membership>) -> Self {
        Self {
            address,
            keys,
            tls,
            membership,
            idle: IdleLines::default(),
            room: None,
            linked: Mutex::default(),
            warned: Mutex::default(),
        }
    }

    /// The large answers that it reads at a time then take at most this much, or are one.
    pub(crate) fn reading_within(self, bytes: usize) -> Self {
        Self { room: Some(Room::new(bytes)), ..self }
    }

    /// Asks one question on a route of peers. It fails once its connection is silent for `patience`.
    pub(crate) async fn post(
        &self,
        route: &'static str,
        address: &str,
        question: Bytes,
        patience: Duration,
    ) -> Result<Bytes, Unanswered> {
        let purpose = Purpose { route, secrets: self.keys.in_force() };
        let (loan, idle) = self.idle.lend(purpose, address);
        let mut line = match idle {
            Some(line) => line,
            None => {
                // A handshake of TLS is slow.
                leave_loop().await;
                let opened = async { timeout(patience, self.open(route, address)).await? };
                let (socket, bytes) = Box::pin(opened).await.map_err(Unanswered::NotSent)?;
                Line::counted(socket, bytes)
            }
        };
        let answer =
            line.ask(question, patience, self.room.as_ref()).await.map_err(Unanswered::Sent)?;
        loan.answered(line);
        Ok(answer)
    }

    /// One of the nodes to which it has a link. Consecutive turns give each of them.
    pub(super) fn linked_peer(&self, turn: usize) -> Option<Arc<str>> {
        let peers = Vec::from_iter(self.linked.lock().iter().filter_map(Weak::upgrade));
        Some(peers[turn.checked_rem(peers.len())?].clone())
    }

    /// Makes a connection. If the other node does not know this one yet, looks for its mark and
    /// dials again. It comes with the counter for its bytes.
    async fn open(&self, route: &str, address: &str) -> io::Result<(Upgraded, Counter)> {
        let mut response = self.ask_to_upgrade(route, address, None).await?;
        if response.status() == INTRODUCTION
            && let Some(Card { mark, .. }) = Card::read(response.headers())
        {
            if let Err(error) = self.membership.confirm(mark).await {
                let why = format!("{address} is not taken for a peer: {error}");
                return Err(self.failure(why, !error.is_transient()));
            }
            response = self.ask_to_upgrade(route, address, Some(mark)).await?;
        }
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Err(self.refusal(address, response).await);
        }
        let card = Card::read(response.headers()).inspect(|card| self.membership.join(card));
        let zone = card.map(|card| card.zone).unwrap_or_default();
        let bytes = self.membership.traffic.between(&self.membership.zone, &zone);
        Ok((hyper::upgrade::on(response).await.map_err(io::Error::other)?, bytes))
    }

    async fn ask_to_upgrade(
        &self,
        route: &str,
        to: &str,
        found: Option<MarkId>,
    ) -> io::Result<Response<Incoming>> {
        let (name, card) = Card { found, ..self.membership.card() }.header();
        let request = Request::post(route)
            .header(header::HOST, to.trim_start_matches("https://"))
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, UPGRADE)
            .header(FROM_HEADER, &self.address)
            .header(VERSION_HEADER, Versions::SPOKEN.to_string())
            .header(PROOF_HEADER, self.keys.prove(&self.address, to))
            .header(name, card)
            .body(Body::empty())
            .map_err(io::Error::other)?;
        self.dial(to).await?.send_request(request).await.map_err(io::Error::other)
    }

    async fn dial(&self, address: &str) -> io::Result<SendRequest<Body>> {
        let secure = address.strip_prefix("https://");
        let socket = TcpStream::connect(secure.unwrap_or(address)).await?;
        socket.set_nodelay(true)?;
        let socket = Socket::new(socket);
        match secure {
            Some(_) => {
                handshake(self.tls.connector().connect(Tls::peer_name(), socket).await?).await
            }
            None => handshake(socket).await,
        }
    }

    async fn refusal(&self, address: &str, response: Response<Incoming>) -> io::Error {
        let status = response.status();
        let body = to_bytes(Body::new(response.into_body()), REFUSAL_BYTES_MAX);
        let body =
            timeout(calls::patience(&[]), body).await.ok().and_then(Result::ok).unwrap_or_default();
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
        let trust = Trust::dialling(&self.keys, &self.address, address);
        let (socket, bytes) = self.open(CONNECT_ROUTE, address).await?;
        let Connection { sink, stream } = frames::connection(socket, trust);
        let (address, mut linked) = (Arc::<str>::from(address), self.linked.lock());
        linked.retain(|it| it.strong_count() > 0);
        linked.push(Arc::downgrade(&address));
        let sent = bytes.clone();
        let sink = sink.with(move |frame: Bytes| {
            sent.inc_by(frame.len() as u64);
            ready(Ok(frame))
        });
        let stream = stream.inspect(move |frame| {
            let _held = &address;
            bytes.inc_by(frame.len() as u64);
        });
        Ok(Connection { sink: Box::pin(sink), stream: stream.boxed() })
    }

    async fn call(&self, address: &str, question: Bytes) -> io::Result<Bytes> {
        let patience = calls::patience(&question);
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
