//! The keys whose delete has failed, until another try succeeds.

use std::collections::BTreeSet;

/// About 10 MiB. Past it, an object is left for the sweep that follows its lane's next takeover.
const KEYS_MAX: usize = 100_000;

#[derive(Default)]
pub(crate) struct Backlog {
    keys: BTreeSet<String>,
    /// Where the last batch ended. The next starts there, so one bad key holds up no others.
    cursor: String,
    has_worker: bool,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Adds keys, and tells whether the caller must start the task that works them off.
    pub fn add(&mut self, keys: &[String]) -> bool {
        let room = KEYS_MAX - self.keys.len();
        self.keys.extend(keys.iter().take(room).cloned());
        !std::mem::replace(&mut self.has_worker, true)
    }

    /// The next keys to try. After `None`, the task must end.
    pub fn next_batch(&mut self, keys_max: usize) -> Option<Vec<String>> {
        let later = self.keys.range::<String, _>(&self.cursor..);
        let earlier = self.keys.range::<String, _>(..&self.cursor);
        let batch = Vec::from_iter(later.chain(earlier).take(keys_max).cloned());
        self.has_worker = !batch.is_empty();
        self.cursor = batch.last()?.clone();
        Some(batch)
    }

    pub fn remove(&mut self, keys: &[String]) {
        for key in keys {
            self.keys.remove(key);
        }
    }
}
