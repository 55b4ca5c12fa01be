//! The handle that applications hold.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use fencepost_cache::PageCache;

use crate::{Result, chain::SlowRuns, node::Node, node_urls, route::Nodes, upkeep::Upkeep};

const PAGE_CACHE_BYTES: u64 = 256 << 20;

/// How to reach the nodes.
#[derive(Clone)]
pub struct Options {
    /// From `fencepost token`. A node on loopback needs none until its store has issued one.
    pub token: Option<String>,
    /// In its place, a file that holds it. A new token in the file takes over when the old one ends.
    pub token_file: Option<PathBuf>,
    /// The certificates, in PEM form, that `https` nodes are checked against. By default the
    /// system's.
    pub ca_file: Option<PathBuf>,
    /// How long a call may take, without the time of its own closure. By default 30 s.
    ///
    /// A transaction's start, its commit and any settling share it. So that a commit has time to be
    /// answered, no transaction starts in the last third, or the last 8 s if that is less.
    pub timeout: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { token: None, token_file: None, ca_file: None, timeout: Duration::from_secs(30) }
    }
}

/// A connection to a cluster. Clones are cheap, and share it.
#[derive(Clone)]
pub struct Client {
    pub(crate) nodes: Arc<Nodes>,
    pub(crate) cache: PageCache,
    pub(crate) upkeep: Arc<Upkeep>,
    pub(crate) slow_runs: Arc<SlowRuns>,
    /// Whether its attempts start without waiting for the commits before them to be saved.
    pub(crate) shows_unsaved: bool,
}

impl Client {
    /// A client for one node, or for several separated by commas. It connects on first use.
    ///
    /// It uses the first node. While that one fails, the others share its volumes.
    pub fn new(nodes: &str) -> Result<Self> {
        Self::with_options(nodes, Options::default())
    }

    /// Like [`Client::new`], with a token, a CA file or another timeout.
    pub fn with_options(nodes: &str, options: Options) -> Result<Self> {
        let nodes = node_urls(nodes)?.into_iter().map(|url| Node::new(url, &options));
        let nodes = Arc::new(Nodes::new(nodes.collect::<Result<_>>()?, options.timeout));
        let cache = PageCache::new(PAGE_CACHE_BYTES);
        let (upkeep, slow_runs) = Default::default();
        Ok(Self { nodes, cache, upkeep, slow_runs, shows_unsaved: false })
    }

    /// The same client with an empty page cache of this size, for all its volumes. By default it
    /// has 256 MiB, and the least is 2 MiB.
    #[must_use]
    pub fn with_page_cache(self, bytes: u64) -> Self {
        Self { cache: PageCache::new(bytes), upkeep: Arc::default(), ..self }
    }

    /// The same client with the page cache of `other`, which must use the same cluster. Their tokens
    /// may differ, as a node checks the start of each transaction.
    #[must_use]
    pub fn with_pages_of(self, other: &Self) -> Self {
        Self { cache: other.cache.clone(), upkeep: other.upkeep.clone(), ..self }
    }

    /// The same client with pages of its own, which count towards the size of `other`'s cache.
    #[must_use]
    pub fn with_budget_of(self, other: &Self) -> Self {
        Self { cache: other.cache.for_another_cluster(), upkeep: Arc::default(), ..self }
    }

    /// The same client, whose [attempts](crate::Attempt) may read commits that are not in the bucket
    /// yet. A busy volume then takes many commits for each put, in place of one.
    ///
    /// It is off by default since such commits can be lost, which a dropped attempt never hears of.
    /// Turn it on if you act on an attempt's reads only once it is done. See
    /// `journal/unsaved-commits.md`.
    #[must_use]
    pub fn with_unsaved_commits(self) -> Self {
        Self { shows_unsaved: true, ..self }
    }

    /// The same client, whose first call too waits for its timeout while its nodes are absent or silent.
    #[must_use]
    pub fn waiting_for_start(self) -> Self {
        self.nodes.retries.await_start();
        self
    }

    /// Changes the size of the page cache, for all clients that share it.
    pub fn resize_page_cache(&self, bytes: u64) {
        self.cache.resize(bytes);
    }

    /// The URL of the first node or, while that one fails, of one that stands in for it.
    pub fn node(&self) -> &str {
        &self.nodes.current().url
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").field("node", &self.node()).finish_non_exhaustive()
    }
}

/// Fails to compile if some call's future could not be spawned.
#[cfg(test)]
#[expect(dead_code)]
fn futures_are_send(
    client: Client,
    commit: crate::Commit,
) -> impl Future<Output = Result<()>> + Send {
    use crate::{At, Follow, Lsn};
    async move {
        let (volume, pages) = (&String::new(), &[0, 1][..]);
        let run = async |transaction: &mut crate::Transaction| {
            transaction.read_many(pages).await?;
            transaction.page_count().await
        };
        client.transact(volume, run).await?;
        client.begin(volume, pages, None).await?.commit(commit.clone(), None).await?;
        client.settle(commit).await?;
        client.read(volume, At::Head, pages).await?;
        client.view(volume, pages).await?.read(pages).await?;
        client.list(volume).await?;
        client.diff(volume, Lsn(1), Lsn(2)).await?;
        client.restore(volume, Lsn(1)).await?;
        client.fork(volume, Lsn(1), volume).await?;
        client.delete(volume).await?;
        client.import(volume, 0, &[][..]).await?;
        client.consumers().await?;
        client.remove_consumer(volume).await?;
        let mut feed = client.follow(Follow::new()).await?;
        feed.next().await?;
        feed.save().await
    }
}
