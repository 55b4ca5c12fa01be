//! Lets every sale run on its node's machine, as an application's would.
//!
//! The part that has the volume hands the sale to the part beside the writer's node, and gets the
//! receipt back. So a volume still has one record, and one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, net::IpAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use fencepost_client::Client;
use fencepost_core::{Error, VolumeName};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, channel::mpsc, future::ready};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::{runtime::Handle, sync::oneshot};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::threads::Threads;
use super::till::{self, Receipt};
use crate::ledger::{STALL_MAX, persist};
use crate::rig::Rig;
use crate::stores::{GuestTills, Outcome, Statement};
use crate::traffic::{Content, Plan, Sale, volume_prefix};

/// How long a receipt may take before it counts as lost, as a part that loses power never hangs up.
/// A sale's reads and its commit may each use up the patience, and the run must not seem stalled.
pub fn receipt_time_max(rig: &Rig) -> Duration {
    let slack = Duration::from_secs(5);
    (2 * rig.access.timeout + slack).min(STALL_MAX - slack)
}

/// A job, with its number on the connection.
#[derive(Serialize, Deserialize)]
struct Order(u64, VolumeName, Job);

#[derive(Serialize, Deserialize)]
enum Job {
    /// It is answered with a [`Receipt`].
    Pages(Sale),
    /// A batch for one of the volume's tills. It is answered with an [`Outcome`], in JSON.
    Sql(usize, Vec<Statement>),
}

/// What runs the jobs of one connection.
#[derive(Clone)]
struct Clerk {
    client: Client,
    content: Content,
    /// `None` unless the run has real stores.
    tills: Option<Arc<GuestTills>>,
}

impl Clerk {
    async fn run(&self, volume: &VolumeName, job: Job) -> Option<Vec<u8>> {
        match job {
            Job::Pages(sale) => {
                let receipt = till::sell(&self.client, volume, &sale, self.content).await;
                postcard::to_stdvec(&receipt).ok()
            }
            Job::Sql(till, batch) => {
                let outcome = Box::pin(self.tills.as_ref()?.run(volume, till, batch)).await;
                serde_json::to_vec(&outcome).ok()
            }
        }
    }
}

/// This part's till, which other parts use.
pub struct Counter {
    customers: TaskTracker,
    _door: AbortOnDropHandle<io::Result<()>>,
}

impl Counter {
    /// Takes orders from the other parts' machines, for this run's volumes alone. On the thread
    /// of this part's own writers, they share that connection, which is among `clients`.
    pub async fn open(rig: &Rig, threads: &Threads, clients: &[Client]) -> Result<Option<Self>> {
        let (addresses, node) = (&rig.options.running.beside, rig.options.part().index);
        let Some(own) = addresses.get(node) else { return Ok(None) };
        let listener =
            TcpListener::bind(own).await.with_context(|| format!("cannot listen on {own}"))?;
        let parts = try_join_all(addresses.iter().map(lookup_host)).await;
        let parts = parts.context("cannot look up the addresses of --beside")?.into_iter();
        let parts: BTreeSet<IpAddr> = parts.flatten().map(|address| address.ip()).collect();
        let clients = threads.all_of_writers().iter().enumerate().map(|(number, thread)| {
            let is_shared = number == threads.number(node);
            Ok((thread.clone(), if is_shared { clients[node].clone() } else { rig.client(node)? }))
        });
        let clients: Vec<(Handle, Client)> = clients.collect::<Result<_>>()?;
        let (customers, seed, content) = (TaskTracker::new(), rig.seed, rig.options.content());
        let tills = rig.options.has_stores().then(|| GuestTills::new(rig, node)).transpose()?;
        let (tracker, tills) = (customers.clone(), tills.map(Arc::new));
        let door = tokio::spawn(async move {
            for (thread, client) in clients.into_iter().cycle() {
                let (socket, from) = listener.accept().await?;
                if parts.contains(&from.ip()) || from.ip().is_loopback() {
                    let clerk = Clerk { client, content, tills: tills.clone() };
                    tracker.spawn_on(serve(socket.into_std()?, clerk, seed), &thread);
                }
            }
            Ok(())
        });
        Ok(Some(Self { customers, _door: AbortOnDropHandle::new(door) }))
    }

    /// Waits until the other parts have hung up.
    pub async fn close(self) {
        self.customers.close();
        self.customers.wait().await;
    }
}

async fn serve(socket: std::net::TcpStream, clerk: Clerk, seed: u64) -> io::Result<()> {
    let (receipts, queue) = mpsc::unbounded();
    let ours = volume_prefix(seed);
    let take = |Order(number, volume, job)| {
        let (clerk, receipts) = (clerk.clone(), receipts.clone());
        if volume.as_str().starts_with(&ours) {
            tokio::spawn(async move {
                if let Some(receipt) = clerk.run(&volume, job).await {
                    drop(receipts.unbounded_send((number, Bytes::from(receipt))));
                }
            });
        }
    };
    converse(TcpStream::from_std(socket)?, queue, take).await
}

/// The tills of the other parts, by their nodes.
#[derive(Default)]
pub struct Neighbours(BTreeMap<usize, Arc<Neighbour>>);

pub struct Neighbour {
    orders: mpsc::UnboundedSender<Order>,
    waiting: Arc<Mutex<Waiting>>,
    receipt_time_max: Duration,
}

#[derive(Default)]
struct Waiting {
    last_number: u64,
    sales: BTreeMap<u64, oneshot::Sender<Bytes>>,
}

impl Neighbours {
    /// Connects to those beside this part's writers.
    pub async fn meet(rig: &Rig, plan: &Plan, threads: &Threads) -> Result<Self> {
        let writers = plan.volumes.iter().flat_map(|volume| &volume.writers);
        let others = writers.copied().filter(|node| *node != rig.options.part().index);
        let meetings = BTreeSet::from_iter(others).into_iter().filter_map(|node| {
            let address = rig.options.running.beside.get(node)?.clone();
            let meeting = Neighbour::meet(address, receipt_time_max(rig));
            let meeting = threads.of_writers(node).spawn(meeting);
            Some(meeting.map(move |met| anyhow::Ok((node, Arc::new(met??)))))
        });
        Ok(Self(try_join_all(meetings).await?.into_iter().collect()))
    }

    /// Gives `None` if the node has no part, or no more.
    pub fn beside(&self, node: usize) -> Option<&Arc<Neighbour>> {
        self.0.get(&node).filter(|neighbour| !neighbour.orders.is_closed())
    }

    pub fn hang_up(&self) {
        self.0.values().for_each(|neighbour| neighbour.orders.close_channel());
    }
}

impl Neighbour {
    async fn meet(address: String, receipt_time_max: Duration) -> Result<Self> {
        let absent = |why| Error::Unavailable(format!("no part answers at {address}: {why}"));
        let socket =
            persist(|| TcpStream::connect(&address).map(|met| met.map_err(absent))).await?;
        let ((orders, queue), waiting) = (mpsc::unbounded(), Arc::<Mutex<Waiting>>::default());
        let shared = waiting.clone();
        tokio::spawn(async move {
            let deliver = |(number, receipt)| {
                shared.lock().sales.remove(&number).map(|sale| sale.send(receipt));
            };
            if let Err(error) = converse(socket, queue, deliver).await {
                eprintln!("lost the part at {address}, and the receipts that it owed: {error}");
            }
            shared.lock().sales.clear();
        });
        Ok(Self { orders, waiting, receipt_time_max })
    }

    /// Has the neighbour run a sale. Gives `None` if the receipt is lost.
    pub async fn sell(&self, volume: &VolumeName, sale: Sale) -> Option<Receipt> {
        postcard::from_bytes(&self.order(volume, Job::Pages(sale)).await?).ok()
    }

    /// The same for a batch at one of a store's tills.
    pub async fn run(
        &self,
        volume: &VolumeName,
        till: usize,
        batch: Vec<Statement>,
    ) -> Option<Outcome> {
        serde_json::from_slice(&self.order(volume, Job::Sql(till, batch)).await?).ok()
    }

    async fn order(&self, volume: &VolumeName, job: Job) -> Option<Bytes> {
        let (sender, receipt) = oneshot::channel();
        let number = {
            let Waiting { last_number, sales } = &mut *self.waiting.lock();
            *last_number += 1;
            self.orders.unbounded_send(Order(*last_number, volume.clone(), job)).ok()?;
            sales.insert(*last_number, sender);
            *last_number
        };
        let Ok(receipt) = tokio::time::timeout(self.receipt_time_max, receipt).await else {
            self.waiting.lock().sales.remove(&number);
            return None;
        };
        receipt.ok()
    }
}

/// Sends what is queued and takes what arrives, until either ends.
async fn converse<In: DeserializeOwned>(
    socket: TcpStream,
    queue: mpsc::UnboundedReceiver<impl Serialize>,
    mut take: impl FnMut(In),
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let (reader, writer) = socket.into_split();
    let encode = |message| postcard::to_stdvec(&message).map(Bytes::from).map_err(io::Error::other);
    let send = queue.map(encode).forward(FramedWrite::new(writer, LengthDelimitedCodec::new()));
    let receive = FramedRead::new(reader, LengthDelimitedCodec::new()).try_for_each(|frame| {
        ready(postcard::from_bytes(&frame).map(&mut take).map_err(io::Error::other))
    });
    tokio::select! {
        ended = send => ended,
        ended = receive => ended,
    }
}
