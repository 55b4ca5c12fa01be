//! TLS with no set-up: every node can derive the store's certificate authority, and signs its own
//! certificate with it.

use std::path::{Path, PathBuf};
use std::{fmt::Display, sync::Arc};

use aws_lc_rs::agreement::{ECDH_P256, PrivateKey};
use aws_lc_rs::encoding::{AsDer, Pkcs8V1Der};
use fencepost_core::{Error, Result};
use parking_lot::RwLock;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto, sign::CertifiedKey};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Keys;

/// The name that peers ask for. It proves membership, whatever address was dialled.
const PEER_NAME: &str = "peer.fencepost.internal";

/// The certificate authority of one store.
pub struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    /// The same authority on every node and in every run, though its signature varies.
    pub fn new(keys: &Keys) -> Result<Self> {
        // One string of 32 bytes in four billion is not a P-256 key.
        let candidates = (0..).map(|round| keys.derive(&format!("authority {round}")));
        let mut valid =
            candidates.flat_map(|bytes| PrivateKey::from_private_key(&ECDH_P256, bytes.as_ref()));
        let der: Pkcs8V1Der =
            valid.next().expect("the search is endless").as_der().map_err(unusable)?;
        let key = KeyPair::try_from(der.as_ref()).map_err(unusable)?;
        let mut params = CertificateParams::default();
        let tag = u32::from_be_bytes(std::array::from_fn(|at| keys.derive("name").as_ref()[at]));
        params.distinguished_name.push(DnType::CommonName, format!("Fencepost store {tag:08x}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        CertifiedIssuer::self_signed(params, key).map(Self).map_err(unusable)
    }

    /// The certificate that clients must trust.
    pub fn pem(&self) -> String {
        self.0.pem()
    }

    fn certify(&self, mut names: Vec<String>) -> Result<Arc<CertifiedKey>> {
        names.push(PEER_NAME.into());
        let mut params = CertificateParams::new(names).map_err(unusable)?;
        params.distinguished_name.push(DnType::CommonName, "Fencepost node");
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate().map_err(unusable)?;
        let certificate = params.signed_by(&key, &self.0).map_err(unusable)?;
        certified(vec![certificate.into()], key.into())
    }
}

/// Both ends of a node's TLS.
#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) connector: TlsConnector,
    certificates: Arc<Certificates>,
}

impl Tls {
    /// Clients get a certificate for `names` from the store's authority, or else the operator's
    /// own, from PEM files with its chain and its key.
    pub fn new(keys: &Keys, names: Vec<String>, own: Option<(&Path, &Path)>) -> Result<Self> {
        let authority = Authority::new(keys)?;
        let peers = authority.certify(names)?;
        let own = own.map(|(chain, key)| Own::new(chain, key)).transpose()?;
        let certificates = Arc::new(Certificates { peers, own });
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .map_err(unusable)?
            .with_no_client_auth()
            .with_cert_resolver(certificates.clone());
        server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let mut roots = RootCertStore::empty();
        roots.add(authority.0.der().clone()).map_err(unusable)?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(unusable)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            certificates,
        })
    }

    /// Reads the operator's files again, for new connections. False if there are none. After an
    /// error the old certificate stays.
    pub fn reload(&self) -> Result<bool> {
        let Some(own) = &self.certificates.own else { return Ok(false) };
        let loaded = load(&own.chain, &own.key)?;
        *own.current.write() = loaded;
        Ok(true)
    }

    /// The earliest expiry in the operator's chain, in seconds since 1970.
    pub(crate) fn expiry(&self) -> Option<i64> {
        let current = self.certificates.own.as_ref()?.current.read().clone();
        let parsed = current.cert.iter().flat_map(|der| x509_parser::parse_x509_certificate(der));
        parsed.map(|(_, certificate)| certificate.validity().not_after.timestamp()).min()
    }

    pub(crate) fn peer_name() -> ServerName<'static> {
        PEER_NAME.try_into().expect("the constant is a DNS name")
    }
}

#[derive(Debug)]
struct Certificates {
    peers: Arc<CertifiedKey>,
    own: Option<Own>,
}

/// The operator's certificate, and its files.
#[derive(Debug)]
struct Own {
    chain: PathBuf,
    key: PathBuf,
    current: RwLock<Arc<CertifiedKey>>,
}

impl Own {
    fn new(chain: &Path, key: &Path) -> Result<Self> {
        Ok(Self { current: load(chain, key)?.into(), chain: chain.into(), key: key.into() })
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(match &self.own {
            Some(own) if hello.server_name() != Some(PEER_NAME) => own.current.read().clone(),
            _ => self.peers.clone(),
        })
    }
}

fn load(chain: &Path, key: &Path) -> Result<Arc<CertifiedKey>> {
    let unreadable = |path: &Path, why| unusable(format!("{}: {why}", path.display()));
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    certified(
        certificates.map_err(|why| unreadable(chain, why))?,
        PrivateKeyDer::from_pem_file(key).map_err(|why| unreadable(key, why))?,
    )
}

fn certified(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<CertifiedKey>> {
    let provider = crypto::aws_lc_rs::default_provider();
    CertifiedKey::from_der(chain, key, &provider).map(Arc::new).map_err(unusable)
}

fn unusable(why: impl Display) -> Error {
    Error::Invalid(format!("TLS cannot be set up: {why}"))
}
