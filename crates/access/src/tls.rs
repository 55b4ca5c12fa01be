//! TLS with no set-up: every node can derive the store's certificate authority, and signs its own
//! certificate with it.

use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fmt, fmt::Display, sync::Arc};

use aws_lc_rs::agreement::{ECDH_P256, PrivateKey};
use aws_lc_rs::encoding::{AsDer, Pkcs8V1Der};
use fencepost_core::{Error, Result};
use parking_lot::{Mutex, RwLock};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto, sign::CertifiedKey};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Keys, keys::Secret};

/// The name that peers ask for. It proves membership, whatever address was dialled.
const PEER_NAME: &str = "peer.fencepost.internal";

/// The certificates that clients must trust: one, or more during a rotation's overlap.
pub fn authorities_pem(keys: &Keys) -> Result<String> {
    keys.live().iter().map(|secret| Ok(Authority::new(secret)?.0.pem())).collect()
}

/// The certificate authority of one secret.
struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    /// The same authority on every node and in every run, though its signature varies.
    fn new(secret: &Secret) -> Result<Self> {
        // One string of 32 bytes in four billion is not a P-256 key.
        let candidates = (0..).map(|round| secret.derive(&format!("authority {round}")));
        let mut valid =
            candidates.flat_map(|bytes| PrivateKey::from_private_key(&ECDH_P256, bytes.as_ref()));
        let der: Pkcs8V1Der =
            valid.next().expect("the search is endless").as_der().map_err(unusable)?;
        let key = KeyPair::try_from(der.as_ref()).map_err(unusable)?;
        let mut params = CertificateParams::default();
        let tag = u32::from_be_bytes(std::array::from_fn(|at| secret.derive("name").as_ref()[at]));
        params.distinguished_name.push(DnType::CommonName, format!("Fencepost store {tag:08x}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        CertifiedIssuer::self_signed(params, key).map(Self).map_err(unusable)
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
    /// Answers the handshakes of clients and peers.
    pub acceptor: TlsAcceptor,
    certificates: Arc<Certificates>,
}

impl Tls {
    /// Clients get a certificate for `names` from the store's authority, or else the operator's
    /// own, from PEM files with its chain and its key.
    pub fn new(keys: &Keys, names: Vec<String>, own: Option<(&Path, &Path)>) -> Result<Self> {
        let issued = Arc::new(Issued::new(&keys.live(), &names)?).into();
        let own = own.map(|(chain, key)| Own::new(chain, key)).transpose()?;
        let certificates = Arc::new(Certificates { keys: keys.clone(), names, issued, own });
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(unusable)?
            .with_no_client_auth()
            .with_cert_resolver(certificates.clone());
        server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self { acceptor: Arc::new(server).into(), certificates })
    }

    /// Dials peers. It trusts the authorities that have not retired.
    pub fn connector(&self) -> TlsConnector {
        self.certificates.issued().connector.clone()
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
    pub fn expiry(&self) -> Option<i64> {
        let current = self.certificates.own.as_ref()?.current.read().clone();
        let parsed = current.cert.iter().flat_map(|der| x509_parser::parse_x509_certificate(der));
        parsed.map(|(_, certificate)| certificate.validity().not_after.timestamp()).min()
    }

    /// The name by which a node asks for a peer's certificate, and not the operator's.
    pub fn peer_name() -> ServerName<'static> {
        PEER_NAME.try_into().expect("the constant is a DNS name")
    }
}

struct Certificates {
    keys: Keys,
    names: Vec<String>,
    issued: Mutex<Arc<Issued>>,
    own: Option<Own>,
}

impl Certificates {
    /// They are made anew once a secret has come or gone.
    fn issued(&self) -> Arc<Issued> {
        let (mut issued, live) = (self.issued.lock(), self.keys.live());
        if !issued.by_secret.keys().eq(live.iter().map(|secret| &secret.number)) {
            *issued = Issued::new(&live, &self.names).expect("these names served before").into();
        }
        issued.clone()
    }
}

impl fmt::Debug for Certificates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Certificates").field("names", &self.names).finish_non_exhaustive()
    }
}

/// This node's certificate from each authority, and a connector that trusts them all.
struct Issued {
    by_secret: BTreeMap<u32, Arc<CertifiedKey>>,
    connector: TlsConnector,
}

impl Issued {
    fn new(secrets: &[Secret], names: &[String]) -> Result<Self> {
        let (mut by_secret, mut roots) = (BTreeMap::new(), RootCertStore::empty());
        for secret in secrets {
            let authority = Authority::new(secret)?;
            by_secret.insert(secret.number, authority.certify(names.to_vec())?);
            roots.add(authority.0.der().clone()).map_err(unusable)?;
        }
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(unusable)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { by_secret, connector: Arc::new(client).into() })
    }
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
        match &self.own {
            _ if hello.server_name() == Some(PEER_NAME) => {
                let common = self.keys.common();
                self.issued().by_secret.range(common..).next().map(|(_, it)| it.clone())
            }
            Some(own) => Some(own.current.read().clone()),
            // A client may know only the oldest authority.
            None => self.issued().by_secret.values().next().cloned(),
        }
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
