//! Reads a fork's parent, for the pages that the fork has not written.

use std::sync::{Arc, OnceLock, Weak};

use fencepost_core::{Error, Fork, Page, PageNo, Result};
use fencepost_history::{History, Parents, Priority};
use futures::future::BoxFuture;

use super::{Pages, archived::Read};

/// It is made before the [`Pages`] that it asks, since those read through the history.
#[derive(Default)]
pub struct ParentPages(OnceLock<Weak<Pages>>);

impl ParentPages {
    pub fn connect(&self, pages: &Arc<Pages>) {
        self.0.get_or_init(|| Arc::downgrade(pages));
    }
}

impl Parents for ParentPages {
    fn pages<'a>(
        &'a self,
        _: &'a History,
        fork: &'a Fork,
        pages: Vec<PageNo>,
        priority: Priority,
    ) -> BoxFuture<'a, Result<Vec<Page>>> {
        Box::pin(async move {
            let stopping = || Error::Unavailable("the node is starting or stopping".into());
            let node = self.0.get().and_then(Weak::upgrade).ok_or_else(stopping)?;
            let (host, parent, at) = (node.env.host.clone(), fork.parent.clone(), fork.state.lsn);
            // On a task of its own, so that a long line of forks needs no deep stack.
            let read = async move {
                let (replica, _) = node.reads.replica(&parent).await?;
                node.read_archive(Read { replica: &replica, at, pages: &pages }, priority).await
            };
            host.run(read).await
        })
    }
}
