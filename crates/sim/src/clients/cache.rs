//! The client library's page cache, which all simulated transactions share through any node.
//!
//! They read their pages from the node all the same, so each page that the cache would have given is
//! compared with one that the audit checks.

use fencepost_cache::{Held, View};
use fencepost_core::{Page, PageNo, Update, VolumeName};
use fencepost_service::{CommitsSince, Service, Transaction};
use futures::FutureExt;

use super::Clients;
use crate::{Node, world::trace};

/// What the cache shows of one attempt.
pub(super) struct Cached(pub View);

impl Clients {
    /// Takes in the preview that a node would send to a client that begins to wait now.
    pub(super) fn preview(&self, node: &Node, volume: &VolumeName, held: &Held) {
        let preview = node.engine.preview(volume, held.have, held.have.state.lsn).now_or_never();
        if let Some(CommitsSince { from, commits, durable }) = preview.flatten() {
            trace::count("client cache: preview");
            let befores = std::iter::once(from).chain(commits.iter().map(|commit| commit.head));
            if !commits.iter().zip(befores).all(|(commit, before)| commit.follows(&before)) {
                trace::violation(format_args!("a preview of {volume} is no chain from {from:?}"));
            }
            self.cache.update(volume, held, over_the_wire(CommitsSince { from, commits, durable }));
        }
    }

    /// Takes in the update that a node sends with an attempt.
    pub(super) async fn cached(
        &self,
        node: &Node,
        volume: &VolumeName,
        held: &Held,
        attempt: &dyn Transaction,
    ) -> Option<Cached> {
        let since = self.ask(node, ("update", &volume), attempt.commits_since(held.have));
        Some(Cached(self.cache.update(volume, held, over_the_wire(since.await?.ok()?))))
    }
}

fn over_the_wire(CommitsSince { from, commits, durable }: CommitsSince) -> Update {
    let update = fencepost_proto::Update::pack(from, &commits, durable, 0);
    update.try_into().expect("a node's update is well formed")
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
