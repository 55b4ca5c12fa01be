//! A whole node in this process, and clients that take next to nothing from its heap.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::{ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_access::{Gate, Keys, Tls, Tokens, authorities_pem};
use fencepost_bucket::{
    Bucket, BucketError, Condition, Identity, Listed, MemoryBucket, Object, Pace, Store,
    SystemHost, Version,
};
use fencepost_core::{Changes, CommitId, Lsn, PageSet, Proposal, Resize};
use fencepost_engine::{Config, Engine, Tuning};
use fencepost_node::{Budgets, Membership, Parts, PeerNetwork, Server};
use fencepost_proto::frames::{PROTOCOL, Route};
use fencepost_service::Service;
use peak_alloc::PeakAlloc;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;
use tokio_rustls::TlsConnector;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

pub const MIB: usize = 1 << 20;
const CACHE_BYTES: usize = 4 * MIB;
const WINDOW_BYTES: usize = MIB;
/// Those two, and what a node makes and drops in passing.
const FIXED_BYTES: usize = CACHE_BYTES + WINDOW_BYTES + 6 * MIB;
const LATENCY: Duration = Duration::from_millis(10);

/// As a network does, it takes time, and gives each reader bytes of its own.
#[derive(Default)]
pub struct Remote {
    objects: MemoryBucket,
    /// Has puts of segments hang, so that no lane can compact.
    pub takes_no_segments: AtomicBool,
}

/// All that was put into buckets. It is on the heap, but is not the node's.
static STORED_BYTES: AtomicUsize = AtomicUsize::new(0);

#[async_trait]
impl Bucket for Remote {
    async fn get(&self, key: &str, at: Option<Range<u64>>) -> Result<Option<Object>, BucketError> {
        let copy = |it: Object| Object { bytes: Bytes::copy_from_slice(&it.bytes), ..it };
        let found = self.objects.get(key, at).await?.map(copy);
        sleep(LATENCY).await;
        Ok(found)
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        _: Pace,
    ) -> Result<Version, BucketError> {
        sleep(LATENCY).await;
        if self.takes_no_segments.load(Relaxed) && key.starts_with("shards/") {
            return std::future::pending().await;
        }
        STORED_BYTES.fetch_add(bytes.len(), Relaxed);
        self.objects.put(key, Bytes::copy_from_slice(&bytes), condition).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.objects.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.objects.delete(keys).await
    }
}

pub struct Node {
    pub engine: Arc<Engine>,
    pub store: Store,
    pub bucket: Arc<Remote>,
    server: Server,
    tls: TlsConnector,
}

pub fn with_node(test: impl AsyncFnOnce(&Node)) {
    with_lanes(1, test);
}

/// The allocator counts for the whole process, so one test runs at a time.
pub fn with_lanes(lanes_min: usize, test: impl AsyncFnOnce(&Node)) {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock().unwrap_or_else(PoisonError::into_inner);
    fencepost_bucket::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let run = async { test(&Node::start(lanes_min).await).await };
    runtime.block_on(async { tokio::time::timeout(Duration::from_secs(300), run).await.unwrap() });
}

impl Node {
    async fn start(lanes_min: usize) -> Self {
        let bucket = Arc::new(Remote::default());
        let store = Store::new(bucket.clone(), SystemHost::shared());
        let server = Server::bind(([127, 0, 0, 1], 0).into(), Budgets::LEAST).unwrap();
        let (address, membership) = (server.address().to_string(), Membership::new(store.clone()));
        let identity = Identity::establish(&store).await.unwrap();
        let keys = Keys::new(&identity);
        let tls = Tls::new(&keys, vec!["localhost".into()], None).unwrap();
        let connector = trusting(&keys);
        membership.enter(&address).await.unwrap();
        let network =
            PeerNetwork::new(address.clone(), keys.clone(), tls.clone(), membership.clone());
        let config = Config {
            store_id: identity.id,
            cache_bytes: CACHE_BYTES,
            window_bytes: WINDOW_BYTES,
            lanes_min,
            tuning: Tuning {
                flush_gap: 20 * LATENCY,
                plan_gap: 10 * LATENCY,
                flush_gap_per_shard: Duration::ZERO,
                // The bucket is on this heap too, so it must neither grow nor shrink by itself.
                collect_delay: Duration::from_secs(3600),
                history: fencepost_history::Tuning { fanout: 1000, ..Default::default() },
                ..Tuning::default()
            },
            ..Config::new(address.clone())
        };
        let engine = Engine::start(config, store.clone(), Arc::new(network));
        let gate = Arc::new(Gate::new(store.clone(), Tokens::read(&store).await.unwrap(), false));
        let (service, peer) = (engine.clone(), engine.clone());
        let parts = Parts {
            service,
            peer,
            store: store.clone(),
            address,
            keys,
            tls,
            gate,
            membership,
            spills_past: None,
        };
        server.open(parts);
        Self { engine, store, bucket, server, tls: connector }
    }

    /// Fails if, at any moment of `load`, the heap has grown by more than the node counts for it.
    /// That is what it still counts at the end, and `passing_bytes` for work that has ended by then.
    pub async fn stays_within<T>(&self, passing_bytes: usize, load: impl Future<Output = T>) -> T {
        while self.engine.status().lanes.iter().any(|lane| lane.uncompacted_bytes > 0) {
            sleep(LATENCY).await;
        }
        let (heap_bytes, counted_bytes) = (HEAP.current_usage(), self.server.counted_bytes());
        HEAP.reset_peak_usage();
        STORED_BYTES.store(0, Relaxed);
        let open = load.await;
        let grown = HEAP.peak_usage().saturating_sub(heap_bytes + STORED_BYTES.load(Relaxed));
        let counted = self.server.counted_bytes().saturating_sub(counted_bytes) + passing_bytes;
        println!("the heap grew by {} KiB, and {} KiB count", grown >> 10, counted >> 10);
        assert!(grown <= counted + FIXED_BYTES, "the heap has passed the count");
        open
    }

    /// A commit that conflicts with none.
    pub async fn commit(&self, volume: &str, changes: Changes) {
        self.commit_after(volume, PageSet::default(), changes).await;
    }

    pub async fn commit_after(&self, volume: &str, reads: PageSet, changes: Changes) {
        let proposal = proposal(volume, reads, changes);
        while let Err(error) = self.engine.commit(proposal.clone()).await {
            assert!(error.is_transient() || error.code() == "outcome_unknown", "{error}");
            sleep(LATENCY).await;
        }
    }

    pub async fn send(&self, bytes: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(self.server.address()).await.unwrap();
        socket.write_all(bytes).await.unwrap();
        socket
    }

    /// The same on a link whose kernels buffer little, as they do for a slow one.
    pub async fn send_narrowly(&self, bytes: &[u8]) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(8 << 10).unwrap();
        socket2::SockRef::from(&socket).set_tcp_mss(1400).unwrap();
        let mut socket = socket.connect(self.server.address()).await.unwrap();
        socket.write_all(bytes).await.unwrap();
        socket
    }

    /// Reads the answer's first `answer_bytes`. The client's side of TLS then leaves the heap.
    pub async fn send_encrypted(&self, bytes: &[u8], answer_bytes: u64) -> TcpStream {
        let handshake = self.tls.connect("localhost".try_into().unwrap(), self.send(&[]).await);
        let mut socket = handshake.await.unwrap();
        socket.write_all(bytes).await.unwrap();
        socket.flush().await.unwrap();
        skip(&mut socket, answer_bytes).await;
        socket.into_inner().0
    }

    /// The answer's status, and the connection with the rest of it.
    pub async fn ask(&self, line: &str, body: &str) -> (u16, TcpStream) {
        let head =
            format!("{line} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n", body.len());
        let (mut socket, mut start) = (self.send(head.as_bytes()).await, [0; 12]);
        socket.write_all(body.as_bytes()).await.unwrap();
        socket.read_exact(&mut start).await.unwrap();
        let status = str::from_utf8(&start[9..]).unwrap().parse().unwrap();
        assert!(matches!(status, 200 | 429 | 503 | 504), "{status} for {line}");
        (status, socket)
    }

    /// Asks until the node agrees.
    pub async fn insist(&self, line: String, body: &str) -> TcpStream {
        loop {
            match self.ask(&line, body).await {
                (200, socket) => return socket,
                _ => sleep(LATENCY).await,
            }
        }
    }
}

pub fn proposal(volume: &str, reads: PageSet, changes: Changes) -> Proposal {
    Proposal {
        volume: volume.parse().unwrap(),
        id: CommitId::from_random(rand::random()),
        base: Lsn::EMPTY.into(),
        reads: Some(reads),
        changes,
        resize: Resize::Fit,
        attributes: Default::default(),
    }
}

fn trusting(keys: &Keys) -> TlsConnector {
    let (mut roots, pem) = (rustls::RootCertStore::empty(), authorities_pem(keys).unwrap());
    roots.add(CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
}

pub async fn skip(socket: impl AsyncRead + Unpin, bytes: u64) {
    let read = tokio::io::copy(&mut socket.take(bytes), &mut tokio::io::sink()).await;
    assert_eq!(read.unwrap(), bytes);
}

/// Reads up to the end of `text`, in which the first byte does not come again.
pub async fn read_past(socket: &mut TcpStream, text: &str) {
    let (text, mut matched) = (text.as_bytes(), 0);
    while matched < text.len() {
        let byte = socket.read_u8().await.unwrap();
        matched = if byte == text[matched] { matched + 1 } else { usize::from(byte == text[0]) };
    }
}

/// The bytes that ask for a connection in frames.
pub fn upgrade(route: Route) -> Vec<u8> {
    let headers = format!("host: localhost\r\nconnection: upgrade\r\nupgrade: {PROTOCOL}");
    format!("GET {} HTTP/1.1\r\n{headers}\r\n\r\n", route.path).into_bytes()
}

/// The bytes that open an HTTP/2 connection with one request. The node may answer with 64 KiB.
pub fn http2(path: &str, body: &str) -> Vec<u8> {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const END_STREAM: u8 = 1;
    const END_HEADERS: u8 = 4;
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let mut frame = |kind, flags, payload: &[u8]| {
        bytes.extend(&(payload.len() as u32).to_be_bytes()[1..]);
        bytes.extend([kind, flags, 0, 0, 0, u8::from(kind != SETTINGS)]);
        bytes.extend(payload);
    };
    frame(SETTINGS, 0, &[]);
    // In HPACK: the method, the scheme, the path and the authority.
    let start = [if body.is_empty() { 0x82 } else { 0x83 }, 0x86, 4, path.len() as u8];
    frame(HEADERS, END_HEADERS, &[&start, path.as_bytes(), b"\x01\x09localhost"].concat());
    body.as_bytes().chunks(16 << 10).for_each(|chunk| frame(DATA, 0, chunk));
    frame(DATA, END_STREAM, &[]);
    bytes
}

/// Reads a feed until it has sent so many commits, or has failed.
pub async fn count_commits(feed: &mut TcpStream, mut count: usize) {
    let mut lines = BufReader::with_capacity(2048, feed).lines();
    while count > 0 {
        match &*lines.next_line().await.unwrap().unwrap() {
            "event: commit" => count -= 1,
            "event: error" => return,
            _ => {}
        }
    }
}
