//! TCP proxies in front of a node: one for its peers, which obeys [`Links`], and one for clients.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::{Link, Links};

/// The header in which a dialling peer gives its advertised address.
const FROM_HEADER: &str = "fencepost-peer-from";
const HEAD_BYTES_MAX: usize = 16 << 10;
const CHUNK_BYTES: usize = 64 << 10;
/// A sender is held back once this many chunks are on their way.
const CHUNKS_MAX: usize = 1024;
/// Tokio rounds a deadline up to a millisecond, and may wake a millisecond after that.
const TIMER_ERROR_MAX: Duration = Duration::from_millis(2);

pub struct Proxy {
    pub address: SocketAddr,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    pub fn start(node: usize, target: SocketAddr, links: &Links) -> io::Result<Self> {
        let shared = links.clone();
        let proxy = Self::listen(move |dialler| carry(dialler, node, target, shared.clone()))?;
        links.table.send_modify(|table| _ = table.advertised.insert(proxy.address, node));
        Ok(proxy)
    }

    fn listen<F>(carry: impl Fn(TcpStream) -> F + Send + 'static) -> io::Result<Self>
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.bind(([127, 0, 0, 1], 0).into())?;
        let listener = socket.listen(1024)?;
        let address = listener.local_addr()?;
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                if let Ok((dialler, _)) = listener.accept().await {
                    connections.spawn(carry(dialler));
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { address, _task: AbortOnDropHandle::new(task) })
    }
}

/// A proxy that puts a node a round trip away from the clients that use it. It limits no bandwidth.
pub struct Distance(Proxy);

impl Distance {
    /// Listens on loopback until it is dropped.
    pub fn start(node: SocketAddr, round_trip: Duration) -> io::Result<Self> {
        let links = Links::default();
        links.all(Link::Delay(round_trip / 2));
        let carry = move |mut client: TcpStream| {
            let links = links.clone();
            async move {
                let mut node = TcpStream::connect(node).await?;
                node.set_nodelay(true)?;
                let ((client_in, client_out), (node_in, node_out)) = (client.split(), node.split());
                let there = pump(client_in, node_out, 0, 1, &links);
                tokio::try_join!(there, pump(node_in, client_out, 1, 0, &links)).map(drop)
            }
        };
        Proxy::listen(carry).map(Self)
    }

    /// Where clients connect.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }
}

async fn carry(
    mut dialler: TcpStream,
    to: usize,
    target: SocketAddr,
    links: Links,
) -> io::Result<()> {
    let mut head = Vec::with_capacity(HEAD_BYTES_MAX);
    while head.len() < HEAD_BYTES_MAX && !head.windows(4).any(|end| end == b"\r\n\r\n") {
        if dialler.read_buf(&mut head).await? == 0 {
            break;
        }
    }
    // Whoever is not a peer counts as the node itself, whose link is always open.
    let from = sender(&head).and_then(|from| links.table.borrow().advertised.get(&from).copied());
    let from = from.unwrap_or(to);
    let mut table = links.table.subscribe();
    let _ = table.wait_for(|table| table.link(from, to) != Link::BlackHole).await.map(drop);
    let mut node = TcpStream::connect(target).await?;
    node.set_nodelay(true)?;
    let ((dialler_in, dialler_out), (node_in, node_out)) = (dialler.split(), node.split());
    let there = pump(head.as_slice().chain(dialler_in), node_out, from, to, &links);
    let back = pump(node_in, dialler_out, to, from, &links);
    let reset = table.wait_for(|t| [t.link(from, to), t.link(to, from)].contains(&Link::Reset));
    tokio::select! {
        biased;
        () = async { drop(reset.await) } => {}
        ended = async { tokio::try_join!(there, back) } => return ended.map(drop),
    }
    dialler.set_zero_linger()?;
    node.set_zero_linger()
}

fn sender(head: &[u8]) -> Option<SocketAddr> {
    let head = String::from_utf8_lossy(head);
    let mut headers = head.lines().filter_map(|line| line.split_once(':'));
    let (_, value) = headers.find(|(name, _)| name.eq_ignore_ascii_case(FROM_HEADER))?;
    value.trim().trim_end_matches('/').rsplit('/').next()?.parse().ok()
}

/// Carries one direction of a connection. Its end travels like its bytes, as an empty chunk.
async fn pump(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    from: usize,
    to: usize,
    links: &Links,
) -> io::Result<()> {
    let (sender, mut chunks) = mpsc::channel(CHUNKS_MAX);
    let read = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            let length = input.read(&mut buffer).await.unwrap_or(0);
            if sender.send((Instant::now(), buffer[..length].to_vec())).await.is_err()
                || length == 0
            {
                return Ok(());
            }
        }
    };
    let write = async {
        let mut table = links.table.subscribe();
        while let Some((sent, chunk)) = chunks.recv().await {
            let open = table.wait_for(|table| table.link(from, to) != Link::BlackHole);
            let link = open.await.map(|table| table.link(from, to)).unwrap_or_default();
            if let Link::Delay(delay) = link {
                sleep_closely_until(sent + delay).await;
            }
            if from != to {
                links.pass(from, chunk.len()).await;
            }
            output.write_all(&chunk).await?;
        }
        output.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

/// Tokio's timer alone would triple a delay of half a millisecond.
async fn sleep_closely_until(due: Instant) {
    if due > Instant::now() + TIMER_ERROR_MAX {
        sleep_until(due - TIMER_ERROR_MAX).await;
    }
    if due > Instant::now() {
        let _ = spawn_blocking(move || std::thread::sleep(due - Instant::now())).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    const MOMENT: Duration = Duration::from_millis(100);

    /// Connects to node 0's proxy as the node at `from`, and gives both ends.
    async fn dial(listener: &TcpListener, to: &Proxy, from: &Proxy) -> (TcpStream, TcpStream) {
        let head = format!("GET / HTTP/1.1\r\nFencepost-Peer-From: {}\r\n\r\n", from.address);
        let mut near = TcpStream::connect(to.address).await.unwrap();
        near.write_all(head.as_bytes()).await.unwrap();
        let mut far = listener.accept().await.unwrap().0;
        far.read_exact(&mut vec![0; head.len()]).await.unwrap();
        (near, far)
    }

    async fn pass(from: &mut TcpStream, to: &mut TcpStream) -> io::Result<u8> {
        from.write_u8(7).await?;
        to.read_u8().await
    }

    #[tokio::test]
    async fn a_rule_touches_one_direction_of_one_pair() {
        let (links, listener) = (Links::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let start = |node| Proxy::start(node, listener.local_addr().unwrap(), &links).unwrap();
        let proxies = [0, 1, 2].map(start);
        let (mut one, mut to_one) = dial(&listener, &proxies[0], &proxies[1]).await;
        let (mut two, mut to_two) = dial(&listener, &proxies[0], &proxies[2]).await;

        links.one_way(0, 1, Link::BlackHole);
        assert!(timeout(MOMENT, pass(&mut to_one, &mut one)).await.is_err());
        pass(&mut one, &mut to_one).await.unwrap();
        pass(&mut to_two, &mut two).await.unwrap();
        links.heal();
        assert_eq!(one.read_u8().await.unwrap(), 7);

        links.around(1, Link::Delay(MOMENT));
        let sent = Instant::now();
        pass(&mut one, &mut to_one).await.unwrap();
        assert!(sent.elapsed() >= MOMENT);

        links.between(0, 1, Link::Reset);
        assert_eq!(one.read_u8().await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        pass(&mut two, &mut to_two).await.unwrap();
    }
}
