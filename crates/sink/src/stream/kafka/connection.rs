//! One connection to a broker, with one request under way.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::select_ok;
use kafka_protocol::error::{ParseResponseErrorCode, ResponseError};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{
    ApiVersionsRequest, ApiVersionsResponse, RequestHeader, ResponseHeader,
    SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use rsasl::prelude::{Mechname, SASLClient, SASLConfig};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::either::Either;

use super::Refusal;

/// A longer answer is not Kafka's.
const ANSWER_BYTES_MAX: usize = 64 << 20;

/// How to get in to any broker.
pub struct Access {
    pub tls: Option<TlsConnector>,
    /// A mechanism's name, and the credentials.
    pub sasl: Option<(&'static str, Arc<SASLConfig>)>,
}

/// A host, without brackets, and a port.
pub type Address = (String, u16);

/// Drop it after any failure, as the next answer could be that of an earlier request.
pub struct Connection {
    stream: Either<TcpStream, Box<TlsStream<TcpStream>>>,
    versions: Vec<ApiVersion>,
    last_id: i32,
}

impl Connection {
    pub async fn open(address: &Address, access: &Access) -> Result<Self, Refusal> {
        let (host, port) = address;
        let unreached = |error: anyhow::Error| {
            Refusal::of_connection(error.context(format!("Kafka at {host}, port {port}")))
        };
        let sockets =
            lookup_host((host.as_str(), *port)).await.map_err(|it| unreached(it.into()))?;
        let mut connection = Self::greet_any(host, sockets, access).await.map_err(unreached)?;
        if let Some((mechanism, credentials)) = &access.sasl {
            connection.log_in(mechanism, credentials).await?;
        }
        Ok(connection)
    }

    /// Uses `version`, or the nearest that the broker has.
    pub async fn call<R: Request>(
        &mut self,
        request: &R,
        version: i16,
    ) -> Result<R::Response, Refusal> {
        let known = self.versions.iter().find(|it| it.api_key == R::KEY);
        let version = known.map_or(version, |it| version.max(it.min_version).min(it.max_version));
        let answer = self.exchange(request, version).await;
        let answer = answer.and_then(|mut body| R::Response::decode(&mut body, version));
        answer.map_err(|error| Refusal::ForNow(error.context("Kafka")))
    }

    /// Whether the broker has this kind of request.
    pub fn knows<R: Request>(&self) -> bool {
        self.versions.iter().any(|it| it.api_key == R::KEY)
    }

    /// Sorts a hang-up at the first request after the greeting, which is how Kafka demands a login.
    pub async fn explain_hang_up(
        address: &Address,
        access: &Access,
        error: anyhow::Error,
    ) -> Refusal {
        let handshake = SaslHandshakeRequest::default().with_mechanism("PLAIN".into());
        let answer = async { Self::open(address, access).await?.call(&handshake, 1).await };
        let offered = answer.await.map(|it| it.mechanisms).unwrap_or_default();
        match Vec::from_iter(offered.iter().map(|it| it.as_str())).join(" or ").as_str() {
            "" => Refusal::ForNow(anyhow!("{error:#}; if it demands a login, give --sasl")),
            all => Refusal::ForGood(anyhow!("Kafka demands a login by {all}; give --sasl")),
        }
    }

    /// One name may stand for many brokers, and a frozen one still accepts connections. So all its
    /// addresses are greeted, and the first that answers is kept.
    async fn greet_any(
        host: &str,
        sockets: impl Iterator<Item = SocketAddr>,
        access: &Access,
    ) -> Result<Self> {
        let greetings = Vec::from_iter(sockets.map(|it| Box::pin(Self::greet(host, it, access))));
        ensure!(!greetings.is_empty(), "the name has no address");
        Ok(select_ok(greetings).await?.0)
    }

    async fn greet(host: &str, socket: SocketAddr, access: &Access) -> Result<Self> {
        let plain = TcpStream::connect(socket).await?;
        plain.set_nodelay(true)?;
        let stream = match &access.tls {
            None => Either::Left(plain),
            Some(tls) => Either::Right(
                tls.connect(ServerName::try_from(host.to_owned())?, plain).await?.into(),
            ),
        };
        let mut connection = Self { stream, versions: Vec::new(), last_id: 0 };
        let request = ApiVersionsRequest::default()
            .with_client_software_name("fencepost".into())
            .with_client_software_version(env!("CARGO_PKG_VERSION").into());
        let mut answer = connection.exchange(&request, 3).await?;
        // A broker that lacks this version gives its error code in another layout.
        if answer.starts_with(&[0, 0]) {
            connection.versions = ApiVersionsResponse::decode(&mut answer, 3)?.api_keys;
        }
        Ok(connection)
    }

    async fn log_in(
        &mut self,
        mechanism: &'static str,
        credentials: &Arc<SASLConfig>,
    ) -> Result<(), Refusal> {
        let handshake = SaslHandshakeRequest::default().with_mechanism(mechanism.into());
        check(self.call(&handshake, 1).await?.error_code)?;
        let name = Mechname::parse(mechanism.as_bytes()).map_err(failed_login)?;
        let mut session =
            SASLClient::new(credentials.clone()).start_suggested(&[name]).map_err(failed_login)?;
        let mut challenge: Option<Bytes> = None;
        loop {
            let mut proof = Vec::new();
            // Some brokers refuse a password in SCRAM's own words, and not with an error code.
            let state = session.step(challenge.as_deref(), &mut proof).map_err(failed_login)?;
            if state.has_sent_message() {
                let request = SaslAuthenticateRequest::default().with_auth_bytes(proof.into());
                let answer = self.call(&request, 0).await?;
                check(answer.error_code)?;
                challenge = Some(answer.auth_bytes);
            }
            if state.is_finished() {
                return Ok(());
            }
        }
    }

    /// Gives the answer's body.
    async fn exchange<R: Request>(&mut self, request: &R, version: i16) -> Result<Bytes> {
        self.last_id = self.last_id.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.last_id)
            .with_client_id(Some("fencepost".into()));
        let mut body = Vec::new();
        header.encode(&mut body, R::header_version(version))?;
        request.encode(&mut body, version)?;
        let size = i32::try_from(body.len())?.to_be_bytes();
        self.stream.write_all(&[&size[..], &body].concat()).await?;
        self.stream.flush().await?;

        let size_bytes = self.stream.read_u32().await? as usize;
        ensure!(
            size_bytes <= ANSWER_BYTES_MAX,
            "its answer is not Kafka's; does it need kafka+tls://?"
        );
        let mut answer = vec![0; size_bytes];
        self.stream.read_exact(&mut answer).await?;
        let mut answer = Bytes::from(answer);
        let header = ResponseHeader::decode(&mut answer, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.last_id, "it answered another request");
        Ok(answer)
    }
}

pub fn bare(host: &str) -> String {
    host.trim_matches(['[', ']']).into()
}

fn failed_login(error: impl std::fmt::Display) -> Refusal {
    Refusal::ForGood(anyhow!("Kafka: the login failed: {error}"))
}

/// Sorts a broker's error code.
pub fn check(code: i16) -> Result<(), Refusal> {
    use ResponseError::*;
    let Some(error) = code.err() else { return Ok(()) };
    let told = anyhow!("Kafka answered {error:?}");
    Err(match error {
        MessageTooLarge | RecordListTooLarge => Refusal::TooLarge,
        SaslAuthenticationFailed
        | UnsupportedSaslMechanism
        | IllegalSaslState
        | TopicAuthorizationFailed
        | ClusterAuthorizationFailed
        | InvalidTopicException
        | InvalidRecord
        | UnsupportedVersion => Refusal::ForGood(told),
        UnsupportedCompressionType | UnsupportedForMessageFormat => Refusal::ForGood(anyhow!(
            "{told}; it may need --compression gzip, or --compression none"
        )),
        _ => Refusal::ForNow(told),
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_frozen_first_address_of_a_name_is_passed_over() {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (frozen, awake) = (listen().await, listen().await);
        let sockets = [&frozen, &awake].map(|it| it.local_addr().unwrap());
        let answer = async {
            let (mut client, _) = awake.accept().await.unwrap();
            // The length, the request's number, and the error code for an unknown version.
            client.write_all(&[0, 0, 0, 6, 0, 0, 0, 1, 0, 35]).await.unwrap();
            client
        };
        let access = Access { tls: None, sasl: None };
        let greeting = Connection::greet_any("brokers", sockets.into_iter(), &access);
        let both = futures::future::join(greeting, answer);
        let (greeted, _) =
            tokio::time::timeout(std::time::Duration::from_secs(60), both).await.unwrap();
        assert_eq!(greeted.unwrap().last_id, 1);
    }
}
