//! Asks a node for a connection with plain frames.

use std::sync::Arc;

use hyper::client::conn::http1;
use hyper::{Request, StatusCode, header, upgrade::Upgraded};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::{net::TcpStream, time::Instant};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
use tonic::transport::ClientTlsConfig;

use super::Purpose;
use crate::node::{Address, CONNECT_TIME_MAX, no_answer, within};
use crate::{ErrorKind, Options, error::Fault};

/// The authorities that a client trusts, for frames and for gRPC.
pub struct Tls {
    frames: TlsConnector,
    pub grpc: ClientTlsConfig,
}

impl Tls {
    pub fn new(options: &Options) -> Result<Self, ErrorKind> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities(options)?);
        let grpc = ClientTlsConfig::new().trust_anchors(roots.roots.clone());
        let mut config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self { frames: Arc::new(config).into(), grpc: grpc.timeout(CONNECT_TIME_MAX) })
    }
}

fn authorities(options: &Options) -> Result<Vec<CertificateDer<'static>>, ErrorKind> {
    let Some(path) = &options.ca_file else {
        let none = "this system trusts no certificate authority; give a CA file";
        let found = Some(rustls_native_certs::load_native_certs().certs);
        return found.filter(|found| !found.is_empty()).ok_or(ErrorKind::Invalid(none.into()));
    };
    let bad = |why: String| ErrorKind::Invalid(format!("the CA file {}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|error| bad(error.to_string()))?;
    let pem = String::from_utf8_lossy(&pem);
    let start = pem.find("-----BEGIN CERTIFICATE-----");
    let start = start.ok_or_else(|| bad("it holds no certificate in PEM form".into()))?;
    let found: Result<_, _> = CertificateDer::pem_slice_iter(pem[start..].as_bytes()).collect();
    found.map_err(|error| bad(error.to_string()))
}

/// The connection, or else the status of whatever has answered, if it gave one.
type Answer = Result<TokioIo<Upgraded>, Option<StatusCode>>;

/// Fails if nothing answers at the address.
pub async fn request(to: &Address, purpose: &Purpose) -> Result<Answer, Fault> {
    let authority = to.authority();
    let mut request = Request::get(purpose.route.path)
        .header(header::HOST, authority.as_str())
        .header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, fencepost_proto::frames::PROTOCOL);
    if let Some(token) = to.authorization() {
        request = request.header(header::AUTHORIZATION, token);
    }
    let request = request.body(String::new()).expect("each header was checked");
    let connect = async {
        let stream = TcpStream::connect(authority.as_str()).await;
        let stream = stream.and_then(|stream| stream.set_nodelay(true).map(|()| stream));
        stream.map_err(|error| no_answer(&to.url, error))
    };
    let stream = within(&to.url, Instant::now() + CONNECT_TIME_MAX, connect).await?;
    let upgraded = async {
        let Some(tls) = &to.tls else { return upgrade(stream, request).await };
        let name = ServerName::try_from(authority.host().trim_matches(['[', ']'])).or(Err(None))?;
        upgrade(tls.frames.connect(name.to_owned(), stream).await.or(Err(None))?, request).await
    };
    within(&to.url, Instant::now() + purpose.silence_max, async { Ok(upgraded.await) }).await
}

async fn upgrade(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    request: Request<String>,
) -> Answer {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await.or(Err(None))?;
    let mut status = None;
    // The connection ends with the upgrade, or else when the sender is dropped.
    let ask = async {
        let mut sender = sender;
        let response = sender.send_request(request).await?;
        status = Some(response.status());
        hyper::upgrade::on(response).await
    };
    let joined = tokio::try_join!(ask, connection.with_upgrades());
    joined.map(|(upgraded, ())| TokioIo::new(upgraded)).or(Err(status))
}
