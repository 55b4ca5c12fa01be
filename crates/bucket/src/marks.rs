//! Each node keeps an object in the bucket, its *mark*, from its start until it stops cleanly.
//!
//! The marks are the list of all nodes that may be running, even those that are paused or cut off.
//! An upgrade reads them to see who would be left behind. An erasure writes a request into each,
//! and waits until its node has answered there, since a node cannot tell that it has missed news.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fencepost_core::{Error, Result, VolumeName};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::format::{FORMAT_VERSION, written_format};
use crate::{Condition, Identity, Store, Version};

const FOLDER: &str = "nodes/";
const GONE: &str = "An operator has named this node as gone.\n";
const READS_AT_ONCE: usize = 64;

/// What a node says of itself. It is stored as JSON, so that every release reads the fields it knows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// What it advertises.
    pub address: String,
    /// Its release.
    pub release: String,
    /// The newest format that it reads.
    pub format: u16,
    /// Whether it answers requests in its mark, which release 0.6 does not.
    #[serde(default)]
    pub confirms_erasures: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    request: Option<Request>,
    /// The nonce of the last request that it has carried out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    confirmed: Option<u64>,
    /// Why it cannot use the buckets of that request, if so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// If it can, the addresses at which it reaches those and the main bucket.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reaches: Vec<String>,
}

/// Asks a node to forget all that the bucket no longer has of these volumes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Request {
    nonce: u64,
    volumes: Vec<VolumeName>,
    /// It is also to try whether it can use the buckets at these locations, each of which has
    /// these bytes as its identity.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    locations: BTreeMap<String, Vec<u8>>,
}

impl Mark {
    /// A node reads its own mark this often.
    pub const LOOK_GAP: Duration = Duration::from_secs(5);

    /// A running node answers a request within this time. Until then nobody is called silent, and no
    /// mark is struck, as a node that is gone may have left its address to one that runs.
    pub const ANSWER_TIME: Duration = Self::LOOK_GAP.saturating_mul(3);

    /// That of a node of this release.
    pub fn new(address: &str) -> Self {
        Self {
            address: address.into(),
            release: env!("CARGO_PKG_VERSION").into(),
            format: FORMAT_VERSION,
            confirms_erasures: true,
            request: None,
            confirmed: None,
            refusal: None,
            reaches: Vec::new(),
        }
    }

    /// The key of the mark that has this random id.
    pub fn key(id: u128) -> String {
        format!("{FOLDER}{id:032x}")
    }

    /// The id for a node whose address is exclusive: whatever starts it has made sure that every earlier
    /// process with that address has ended. Such nodes share the id's first half, so one listing
    /// finds them.
    pub fn exclusive_id(address: &str, random: u64) -> u128 {
        u128::from(xxhash_rust::xxh3::xxh3_64(address.as_bytes())) << 64 | u128::from(random)
    }

    /// Strikes the marks of the earlier processes with an [exclusive id](Self::exclusive_id). Each is
    /// called first, in case the address is shared after all. Gives the number that answered.
    pub async fn strike_predecessors(&self, store: &Store, id: u128) -> Result<usize> {
        let (own, listed) = (Self::key(id), store.list(FOLDER).await?.into_iter());
        let shared = &own[..FOLDER.len() + 16];
        let keys = listed.map(|it| it.key).filter(|key| key.starts_with(shared) && *key != own);
        let mut call = RollCall::to(store, keys.collect(), Vec::new(), BTreeMap::new());
        // Counted, not timed, so that a pause of this process or the bucket shortens no node's time.
        for _ in 0..=Self::ANSWER_TIME.as_secs() {
            if call.silent().await?.is_empty() {
                return Ok(call.answers.len());
            }
            sleep(Duration::from_secs(1)).await;
        }
        for mark in call.silent().await?.iter().filter(|it| it.node.address == self.address) {
            mark.strike(store).await?;
        }
        Ok(call.answers.len())
    }

    /// Stores it. That may be repeated.
    pub async fn enter(&self, store: &Store, id: u128) -> Result<()> {
        store.create(&Self::key(id), self.to_bytes()).await.map(drop)
    }

    /// Never ends. Has `forget` carry out each request, and stores the mark again if somebody has
    /// taken this node for dead.
    pub async fn keep<F: Future<Output = Result<()>>>(
        &self,
        store: &Store,
        id: u128,
        forget: impl Fn(Vec<VolumeName>) -> F,
    ) -> ! {
        loop {
            sleep(Self::LOOK_GAP).await;
            if let Err(error) = self.look(store, id, &forget).await {
                tracing::debug!("this node's mark will be looked at again: {error}");
            }
        }
    }

    async fn look<F: Future<Output = Result<()>>>(
        &self,
        store: &Store,
        id: u128,
        forget: &impl Fn(Vec<VolumeName>) -> F,
    ) -> Result<()> {
        let key = Self::key(id);
        let Some(found) = store.get(&key).await? else { return self.enter(store, id).await };
        let mut access = Ok(Vec::new());
        let confirmed = match Self::parse(&found.bytes).map(|stored| stored.request) {
            Some(None) => return Ok(()),
            Some(Some(Request { nonce, volumes, locations })) => match forget(volumes).await {
                Ok(()) => {
                    access = try_access(store, &locations).await;
                    Some(nonce)
                }
                // The request goes, so that it holds up no other erasure. Its command asks again.
                Err(error) => {
                    tracing::warn!("cannot confirm an erasure yet: {error}");
                    None
                }
            },
            None => None,
        };
        let (refusal, reaches) = (access.clone().err(), access.unwrap_or_default());
        let answer = Self { confirmed, refusal, reaches, ..self.clone() }.to_bytes();
        store.put(&key, answer, Condition::Is(found.version)).await.map(drop)
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }

    fn to_bytes(&self) -> Bytes {
        serde_json::to_vec(self).expect("a mark is plain JSON").into()
    }
}

/// Sees that each bucket is the one meant, and then writes, reads and lists in it, as a sequencer would.
/// Gives the addresses.
async fn try_access(
    store: &Store,
    locations: &BTreeMap<String, Vec<u8>>,
) -> Result<Vec<String>, String> {
    let mut addresses = Vec::from_iter((!locations.is_empty()).then(|| store.address()));
    for (location, identity) in locations {
        let tried = async {
            store.close(location);
            let other = store.elsewhere(location)?;
            if other.get(Identity::KEY).await?.is_none_or(|found| found.bytes != *identity) {
                let why = format!("it reaches another bucket, {}", other.address());
                return Err(Error::Invalid(why));
            }
            futures::try_join!(other.time(), other.list("probes/")).map(|_| other.address())
        };
        addresses.push(tried.await.map_err(|error| format!("{location}: {error}"))?);
    }
    Ok(addresses)
}

/// A mark as it was read from the bucket.
#[derive(Clone, Debug)]
pub struct StoredMark {
    /// Its content.
    pub node: Mark,
    key: String,
    version: Version,
}

impl StoredMark {
    /// One for each node that may be running. Those that cannot read the store have exited.
    pub async fn list(store: &Store) -> Result<Vec<Self>> {
        let keys = store.list(FOLDER).await?.into_iter().map(|listed| listed.key);
        let mut marks = Self::read(store, keys.collect()).await?;
        marks.retain(|mark| mark.node.format >= written_format());
        Ok(marks)
    }

    /// Leaves out those that have been deleted or struck.
    async fn read(store: &Store, keys: Vec<String>) -> Result<Vec<Self>> {
        let read = async |key: String| {
            let Some(found) = store.get(&key).await? else { return Ok(None) };
            let node = Mark::parse(&found.bytes);
            Result::<_>::Ok(node.map(|node| Self { node, key, version: found.version }))
        };
        let reads = stream::iter(keys).map(read).buffered(READS_AT_ONCE);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Takes the node off the list, unless its mark has changed since it was read. The key stays, so
    /// a node that lives after all is still a peer.
    pub async fn strike(&self, store: &Store) -> Result<()> {
        self.replace(store, GONE.into()).await
    }

    async fn replace(&self, store: &Store, bytes: Bytes) -> Result<()> {
        store.put(&self.key, bytes, Condition::Is(self.version.clone())).await.map(drop)
    }
}

/// Asks every node to forget erased states. Begin it once the bucket has dropped them, as a node
/// that starts later can then never get them.
pub struct RollCall {
    store: Store,
    request: Request,
    /// The keys of the marks that have no answer yet.
    open: Vec<String>,
    /// The nodes that have answered.
    pub answers: Vec<Mark>,
}

impl RollCall {
    /// Lists the nodes, and asks none yet.
    pub async fn begin<'a>(
        store: &Store,
        erased: impl IntoIterator<Item = &'a VolumeName>,
    ) -> Result<Self> {
        Self::of(store, erased.into_iter().cloned().collect(), BTreeMap::new()).await
    }

    /// One that asks instead whether they can use the buckets at these locations.
    pub async fn for_access(store: &Store, locations: &[String]) -> Result<Self> {
        let mut identities = BTreeMap::new();
        for location in locations {
            let found = store.elsewhere(location)?.get(Identity::KEY).await?;
            let lost = || Error::Unavailable(format!("{location} has lost its identity"));
            identities.insert(location.clone(), found.ok_or_else(lost)?.bytes.into());
        }
        Self::of(store, Vec::new(), identities).await
    }

    async fn of(
        store: &Store,
        volumes: Vec<VolumeName>,
        locations: BTreeMap<String, Vec<u8>>,
    ) -> Result<Self> {
        let open = StoredMark::list(store).await?.into_iter().map(|mark| mark.key).collect();
        Ok(Self::to(store, open, volumes, locations))
    }

    fn to(
        store: &Store,
        open: Vec<String>,
        volumes: Vec<VolumeName>,
        locations: BTreeMap<String, Vec<u8>>,
    ) -> Self {
        let request = Request { nonce: store.host().random(), volumes, locations };
        Self { store: store.clone(), request, open, answers: Vec::new() }
    }

    /// The nodes that have neither confirmed nor stopped. It asks those that are not busy with
    /// another request, so call it until none is left.
    pub async fn silent(&mut self) -> Result<Vec<StoredMark>> {
        let mut silent = StoredMark::read(&self.store, self.open.clone()).await?;
        let answered =
            silent.extract_if(.., |mark| mark.node.confirmed == Some(self.request.nonce));
        self.answers.extend(answered.map(|mark| mark.node));
        self.open = silent.iter().map(|mark| mark.key.clone()).collect();
        let idle = silent.iter().filter(|mark| mark.node.request.is_none());
        let ask = async |mark: &StoredMark| {
            let asked = Mark { request: Some(self.request.clone()), ..mark.node.clone() };
            // It fails if the node has just stopped. The next call sees that, or asks again.
            if let Err(error) = mark.replace(&self.store, asked.to_bytes()).await
                && !error.is_transient()
            {
                return Err(error);
            }
            Ok(())
        };
        stream::iter(idle).map(Ok).try_for_each_concurrent(READS_AT_ONCE, ask).await?;
        Ok(silent)
    }
}
