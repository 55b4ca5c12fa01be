//! The client library's page cache, which all simulated transactions share through any node.
//!
//! They read their pages from the node all the same, so each page that the cache would have given is
//! compared with one that the audit checks.

use fencepost_cache::{Held, View};
use fencepost_core::{Page, PageNo, VolumeName};
use fencepost_service::{CommitsSince, Transaction};

use super::Clients;
use crate::world::trace;

/// What the cache shows of one attempt.
pub(super) struct Cached(pub View);

impl Clients {
    /// Takes in the update that a node sends with an attempt.
    pub(super) fn cached(
        &self,
        volume: &VolumeName,
        held: &Held,
        attempt: &dyn Transaction,
    ) -> Cached {
        let CommitsSince { from, commits, durable } = attempt.commits_since(held.have);
        let update = fencepost_proto::Update::pack(from, &commits, durable);
        let update = update.try_into().expect("a node's update is well formed");
        Cached(self.cache.update(volume, held, update))
    }
}

impl Cached {
    pub fn compare(&mut self, pages: &[PageNo], contents: &[Page]) {
        let (head, is_provisional) = (self.0.head(), self.0.provisional() > 0);
        for (page, content) in pages.iter().zip(contents) {
            match self.0.page(*page) {
                None => self.0.keep(*page, content),
                Some(cached) if cached != *content => trace::violation(format_args!(
                    "the client cached a wrong page {page} at {head:?}"
                )),
                Some(_) if is_provisional => trace::count("client cache: provisional hit"),
                Some(_) => trace::count("client cache: hit"),
            }
        }
    }
}
