//! The one page cache of a process.
//!
//! Its budget is the largest `page_cache` among the open connections. Those that name the same nodes
//! share pages too, whatever their tokens: a connection reaches cached pages only through a state
//! that a node has just given to its own token. Other nodes might be another cluster, which must
//! neither learn the names of these states nor supply pages for them.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use fencepost_client::{Client, node_urls};

use crate::{fault::Result, options::Options, process::lock};

#[derive(Default)]
pub struct Sharing(Mutex<Vec<Arc<Entry>>>);

struct Entry {
    /// The nodes' URLs in order, and who vouches for them.
    cluster: (Vec<String>, Option<PathBuf>),
    bytes: u64,
    client: Client,
}

/// A connection's client. The cache is freed with the last of them.
pub struct Member {
    sharing: &'static Sharing,
    entry: Arc<Entry>,
}

impl Sharing {
    pub fn join(&'static self, options: &Options) -> Result<Member> {
        let client = Client::with_options(&options.nodes, options.client.clone())?;
        let mut cluster = (node_urls(&options.nodes)?, options.client.ca_file.clone());
        cluster.0.sort_unstable();
        let entries = &mut *lock(&self.0);
        let client = match (entries.iter().find(|entry| entry.cluster == cluster), entries.first())
        {
            (Some(alike), _) => client.with_pages_of(&alike.client),
            (None, Some(other)) => client.with_budget_of(&other.client),
            (None, None) => client,
        };
        let entry = Arc::new(Entry { cluster, bytes: options.page_cache.0, client });
        entries.push(entry.clone());
        resize(entries);
        Ok(Member { sharing: self, entry })
    }
}

impl Member {
    pub fn client(&self) -> &Client {
        &self.entry.client
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let entries = &mut *lock(&self.sharing.0);
        entries.retain(|entry| !Arc::ptr_eq(entry, &self.entry));
        resize(entries);
    }
}

fn resize(entries: &[Arc<Entry>]) {
    if let Some(largest) = entries.iter().max_by_key(|entry| entry.bytes) {
        largest.client.resize_page_cache(largest.bytes);
    }
}
