//! One connection to a broker, with one request under way.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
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
use tokio::net::TcpStream;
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
        let mut connection = Self::greet(address, access).await.map_err(unreached)?;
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

    async fn greet((host, port): &Address, access: &Access) -> Result<Self> {
        let plain = TcpStream::connect((host.as_str(), *port)).await?;
        plain.set_nodelay(true)?;
        let stream = match &access.tls {
            None => Either::Left(plain),
            Some(tls) => {
                Either::Right(tls.connect(ServerName::try_from(host.clone())?, plain).await?.into())
            }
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
        | UnsupportedCompressionType
        | UnsupportedForMessageFormat
        | UnsupportedVersion => Refusal::ForGood(told),
        _ => Refusal::ForNow(told),
    })
}
