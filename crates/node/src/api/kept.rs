//! Counts the commits that open attempts keep, which their clients may do for minutes.
//!
//! Attempts on one volume often keep the same commits. Each counts once, for one of the clients
//! that keep it. When that one lets go, it counts for another.

use std::collections::BTreeMap;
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
struct Bundle {
    all: Arc<KeptCommits>,
    commits: Vec<Arc<Commit>>,
    bytes: usize,
    keepers: Mutex<Keepers>,
}

#[derive(Default)]
struct Keepers {
    /// By their claims' numbers.
    clients: BTreeMap<u64, Arc<Client>>,
    /// The claim for which it counts. There is none if its heir found no room.
    payer: Option<(u64, Ticket)>,
}

/// One attempt's part in a [`Bundle`].
pub struct Claim {
    bundle: Arc<Bundle>,
    number: u64,
}

impl KeptCommits {
    /// Adds to an attempt's `claims`, so that they cover what it has `held`.
    pub fn cover(
        self: &Arc<Self>,
        held: [&[Arc<Commit>]; 2],
        claims: &mut Vec<Claim>,
        client: &Arc<Client>,
    ) -> Result<()> {
        let held = held.into_iter().flatten();
        if weight_bytes(held.clone()) <= UNCOUNTED_BYTES_MAX {
            return Ok(());
        }
        let (all, mut commits) = (&mut *self.0.lock(), Vec::new());
        for commit in held {
            let counted = all.get(&address(commit));
            let is_it = |own: &Claim| counted.map(Weak::as_ptr) == Some(Arc::as_ptr(&own.bundle));
            if !claims.iter().any(is_it) {
                match counted.and_then(Weak::upgrade) {
                    Some(bundle) => claims.push(Claim::new(bundle, client)),
                    None => commits.push(commit.clone()),
                }
            }
        }
        commits.sort_unstable_by_key(address);
        commits.dedup_by_key(|commit| address(commit));
        // They are other writers' commits, so this client must never hear that they are too large.
        let bytes = weight_bytes(commits.iter()).min(client.budgets().streams / 2);
        if bytes > UNCOUNTED_BYTES_MAX {
            let keepers = Keepers { payer: Some((0, client.stream(bytes)?)), ..Keepers::default() };
            let keepers = keepers.into();
            let bundle = Arc::new(Bundle { all: self.clone(), commits, bytes, keepers });
            all.extend(bundle.commits.iter().map(|it| (address(it), Arc::downgrade(&bundle))));
            claims.push(Claim::new(bundle, client));
        }
        Ok(())
    }
}

impl Claim {
    fn new(bundle: Arc<Bundle>, client: &Arc<Client>) -> Self {
        let mut keepers = bundle.keepers.lock();
        let number = keepers.clients.last_key_value().map_or(0, |(last, _)| last + 1);
        keepers.clients.insert(number, client.clone());
        keepers.charge(bundle.bytes);
        drop(keepers);
        Self { bundle, number }
    }
}

impl Keepers {
    /// If nobody pays, the newest does, as it will likely stay longest.
    fn charge(&mut self, bytes: usize) {
        if self.payer.is_none()
            && let Some((number, client)) = self.clients.last_key_value()
        {
            self.payer = client.stream(bytes).ok().map(|ticket| (*number, ticket));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let keepers = &mut *self.bundle.keepers.lock();
        keepers.clients.remove(&self.number);
        drop(keepers.payer.take_if(|(number, _)| *number == self.number));
        keepers.charge(self.bundle.bytes);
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
