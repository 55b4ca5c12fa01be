//! Reads a fork's parent, for the pages that the fork has not written.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};

use fencepost_core::{Error, Fork, Lsn, Page, PageNo, Result, VolumeName};
use fencepost_history::{History, Parents, Priority};
use futures::future::{BoxFuture, join};
use parking_lot::Mutex;

use super::{Pages, archived::Read};

/// Past so many, the states are all checked anew.
const CHECKED_MAX: usize = 1 << 14;

/// It is made before the [`Pages`] that it asks, since those read through the history.
#[derive(Default)]
pub struct ParentPages {
    pages: OnceLock<Weak<Pages>>,
    /// The states, with their checksums, that parents have been seen to have.
    checked: Mutex<BTreeSet<(VolumeName, Lsn, [u8; 16])>>,
}

impl ParentPages {
    pub fn connect(&self, pages: &Arc<Pages>) {
        self.pages.get_or_init(|| Arc::downgrade(pages));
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
            let node = self.pages.get().and_then(Weak::upgrade).ok_or_else(stopping)?;
            let state = (fork.parent.clone(), fork.state.lsn, fork.state.checksum.0);
            let is_checked = self.checked.lock().contains(&state);
            let (host, fork) = (node.env.host.clone(), fork.clone());
            // On a task of its own, so that a long line of forks needs no deep stack.
            let read = async move {
                let (replica, _) = node.reads.replica(&fork.parent).await?;
                let read = Read { replica: &replica, at: fork.state.lsn, pages: &pages };
                // After a salvage, the parent may have given that LSN to another commit.
                let check = async { Ok(is_checked || node.reads.has_parent(&fork).await?) };
                let (images, has_parent): (_, Result<_>) =
                    join(node.read_archive(read, priority), check).await;
                let (images, Fork { parent, state, .. }) = (images?, &fork);
                let reason = || format!("{parent} has lost its state at LSN {}", state.lsn);
                let lost = || Error::damaged(format!("shards/{}/", parent.shard()), reason());
                has_parent?.then_some(images).ok_or_else(lost)
            };
            let images = host.run(read).await?;
            let mut checked = self.checked.lock();
            if checked.len() >= CHECKED_MAX {
                checked.clear();
            }
            checked.insert(state);
            Ok(images)
        })
    }
}
