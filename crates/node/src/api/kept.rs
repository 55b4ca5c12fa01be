//! Counts the commits that open attempts keep, which their clients may do for minutes.
//!
//! Attempts on one volume often keep the same commits. Each counts once, for the client that had it first.

use std::sync::{Arc, Weak};

use fencepost_core::{Commit, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::bounds::{Client, Ticket};

/// An attempt may keep this much without a ticket.
const UNCOUNTED_BYTES_MAX: usize = 4 << 10;

/// By each commit's address.
#[derive(Default)]
pub struct KeptCommits(Mutex<FxHashMap<usize, Weak<Bundle>>>);

/// Commits that count together, until no attempt has this any more.
pub struct Bundle {
    all: Arc<KeptCommits>,
    commits: Vec<Arc<Commit>>,
    _ticket: Ticket,
}

impl KeptCommits {
    /// Adds to an attempt's `bundles`, so that they cover what it has `held`.
    pub fn cover(
        self: &Arc<Self>,
        held: [&[Arc<Commit>]; 2],
        bundles: &mut Vec<Arc<Bundle>>,
        client: &Client,
    ) -> Result<()> {
        let held = held.into_iter().flatten();
        if weight_bytes(held.clone()) <= UNCOUNTED_BYTES_MAX {
            return Ok(());
        }
        let (all, mut commits) = (&mut *self.0.lock(), Vec::new());
        for commit in held {
            let counted = all.get(&address(commit));
            if !bundles.iter().any(|own| counted.map(Weak::as_ptr) == Some(Arc::as_ptr(own))) {
                match counted.and_then(Weak::upgrade) {
                    Some(bundle) => bundles.push(bundle),
                    None => commits.push(commit.clone()),
                }
            }
        }
        commits.sort_unstable_by_key(address);
        commits.dedup_by_key(|commit| address(commit));
        // They are other writers' commits, so this client must never hear that they are too large.
        let bytes = weight_bytes(commits.iter()).min(client.budgets().streams / 2);
        if bytes > UNCOUNTED_BYTES_MAX {
            let _ticket = client.stream(bytes)?;
            let bundle = Arc::new(Bundle { all: self.clone(), commits, _ticket });
            all.extend(bundle.commits.iter().map(|it| (address(it), Arc::downgrade(&bundle))));
            bundles.push(bundle);
        }
        Ok(())
    }
}

impl Drop for Bundle {
    fn drop(&mut self) {
        let all = &mut *self.all.0.lock();
        for key in self.commits.iter().map(address) {
            // A newer bundle may have it already.
            if all.get(&key).is_some_and(|bundle| bundle.strong_count() == 0) {
                all.remove(&key);
            }
        }
    }
}

fn address(commit: &Arc<Commit>) -> usize {
    Arc::as_ptr(commit).addr()
}

fn weight_bytes<'c>(commits: impl Iterator<Item = &'c Arc<Commit>>) -> usize {
    commits.map(|commit| commit.weight_bytes()).sum()
}
