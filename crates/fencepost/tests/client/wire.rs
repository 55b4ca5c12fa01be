//! A TCP relay between a client and its node, which fails on demand.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_cluster::Node;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::watch, task::JoinSet};
use tokio_util::{io::InspectReader, task::AbortOnDropHandle};

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Open,
    /// Bytes pass at 40 KiB a second, at most.
    Slow,
    /// The same at 3 MiB.
    Narrow,
    /// Requests arrive, and answers wait.
    Deaf,
    /// Nothing arrives, and nobody is told.
    Frozen,
    /// Connections close, new ones too.
    Cut,
}

pub struct Wire {
    pub url: String,
    state: watch::Sender<State>,
    connections: Arc<AtomicUsize>,
    answered: Arc<AtomicUsize>,
    upgrades: Arc<AtomicUsize>,
    _task: AbortOnDropHandle<()>,
}

impl Wire {
    pub async fn to(node: &Node) -> Self {
        Self::refusing(node, None).await
    }

    /// With a `refusal`, it answers each request to upgrade with that, as a proxy might.
    pub async fn refusing(node: &Node, refusal: Option<&'static [u8]>) -> Self {
        Self::start(&node.url(), &node.url(), refusal).await
    }

    /// It passes frames to the node, and gRPC to another server.
    pub async fn with_grpc_at(node: &Node, server: &str) -> Self {
        Self::start(&node.url(), server, None).await
    }

    async fn start(frames_at: &str, grpc_at: &str, refusal: Option<&'static [u8]>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let targets = [frames_at, grpc_at].map(|url| url.replace("http://", ""));
        let (state, states) = watch::channel(State::Open);
        let connections = Arc::<AtomicUsize>::default();
        let answered = Arc::<AtomicUsize>::default();
        let (count, bytes) = (connections.clone(), answered.clone());
        let upgrades = Arc::<AtomicUsize>::default();
        let asked = upgrades.clone();
        let task = tokio::spawn(async move {
            let mut relays = JoinSet::new();
            while let Ok((mut client, _)) = listener.accept().await {
                count.fetch_add(1, Relaxed);
                let ([frames_at, grpc_at], states) = (targets.clone(), states.clone());
                let (asked, bytes) = (asked.clone(), bytes.clone());
                relays.spawn(async move {
                    let mut method = [0; 3];
                    client.peek(&mut method).await?;
                    asked.fetch_add(usize::from(method == *b"GET"), Relaxed);
                    let target = if method == *b"GET" { frames_at } else { grpc_at };
                    match refusal.filter(|_| method == *b"GET") {
                        Some([]) => {}
                        Some(refusal) => {
                            client.write_all(refusal).await?;
                            client.read_to_end(&mut Vec::new()).await?;
                        }
                        None => relay(client, target, states, bytes).await,
                    }
                    std::io::Result::Ok(())
                });
            }
        });
        Self { url, state, connections, answered, upgrades, _task: AbortOnDropHandle::new(task) }
    }

    pub fn set(&self, state: State) {
        self.state.send_replace(state);
    }

    /// How many connections clients have made.
    pub fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    /// How many of those have asked for frames.
    pub fn upgrades(&self) -> usize {
        self.upgrades.load(Relaxed)
    }

    /// How many bytes the node has sent.
    pub fn answered_bytes(&self) -> usize {
        self.answered.load(Relaxed)
    }
}

async fn relay(
    mut client: TcpStream,
    target: String,
    mut state: watch::Receiver<State>,
    answered: Arc<AtomicUsize>,
) {
    let Ok(mut node) = TcpStream::connect(target).await else { return };
    [&client, &node].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
    let ((from_client, to_client), (from_node, to_node)) = (client.split(), node.split());
    let from_node =
        InspectReader::new(from_node, |bytes| _ = answered.fetch_add(bytes.len(), Relaxed));
    let requests = pump(
        from_client,
        to_node,
        state.clone(),
        &[State::Open, State::Slow, State::Narrow, State::Deaf],
    );
    let answers =
        pump(from_node, to_client, state.clone(), &[State::Open, State::Slow, State::Narrow]);
    tokio::select! {
        _ = requests => {}
        _ = answers => {}
        () = async { drop(state.wait_for(|state| *state == State::Cut).await) } => {}
    }
}

async fn pump(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut state: watch::Receiver<State>,
    passing: &[State],
) -> Option<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let pace = match *state.borrow() {
            State::Slow => Some((4 << 10, 100)),
            State::Narrow => Some((60 << 10, 20)),
            _ => None,
        };
        if let Some((_, pause_ms)) = pace {
            tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        }
        let room = pace.map_or(buffer.len(), |(bytes, _)| bytes);
        let size = from.read(&mut buffer[..room]).await.ok().filter(|size| *size > 0)?;
        drop(state.wait_for(|state| passing.contains(state)).await.ok()?);
        to.write_all(&buffer[..size]).await.ok()?;
    }
}
