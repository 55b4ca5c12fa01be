//! What the store has been asked, and what it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::request::{Operation, Summary};

/// Put times are counted in steps of this size.
const STEP_MICROS: u64 = 100;

/// Requests, as S3 bills them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Gets and heads.
    pub reads: u64,
    /// Puts, pages of listings, and deletes. A bulk delete counts once.
    pub writes: u64,
}

/// Counts since the store started, failed requests included. [`Stats::since`] gives an interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// Gets and heads.
    pub reads: u64,
    /// The sum of `puts`, `lists` and `deletes`.
    pub writes: u64,
    /// Puts.
    pub puts: u64,
    /// Pages of listings.
    pub lists: u64,
    /// Deletes. A bulk delete counts once.
    pub deletes: u64,
    /// The bodies of all puts.
    pub put_bytes: u64,
    /// Requests that a fault hit.
    pub faulted: u64,
    /// By access key id.
    pub by_client: BTreeMap<String, Counts>,
    /// By the first two folders of the key, such as `prefix/segments`.
    pub by_folder: BTreeMap<String, Counts>,
    /// How many answered puts took each time, in microseconds. Those of segments are left out.
    pub put_micros: BTreeMap<u64, u64>,
    /// Objects held now. Unknown in front of another server.
    pub objects: Option<u64>,
    /// Their size.
    pub stored_bytes: Option<u64>,
}

impl Stats {
    /// The requests that came after `earlier` was taken.
    pub fn since(&self, earlier: &Self) -> Self {
        self.clone().combine(earlier, u64::saturating_sub)
    }

    /// The sum over two processes of one store.
    pub fn plus(self, other: &Self) -> Self {
        let sum = |a: Option<u64>, b: Option<u64>| Some(a? + b?);
        Self {
            objects: sum(self.objects, other.objects),
            stored_bytes: sum(self.stored_bytes, other.stored_bytes),
            ..self.combine(other, u64::saturating_add)
        }
    }

    /// The time within which this share of puts (0.99 for p99) was answered. 0 without puts.
    pub fn put_ms(&self, share: f64) -> f64 {
        let rank = (self.put_micros.values().sum::<u64>() as f64 * share).ceil().max(1.0) as u64;
        let mut seen = 0;
        let reached = self.put_micros.iter().find(|(_, count)| {
            seen += *count;
            seen >= rank
        });
        reached.map_or(0.0, |(micros, _)| *micros as f64 / 1000.0)
    }

    /// Reads of keys that have `folder` as their first or second folder.
    pub fn reads_in(&self, folder: &str) -> u64 {
        let inside = |path: &str| path.split('/').any(|part| part == folder);
        self.by_folder.iter().filter(|(path, _)| inside(path)).map(|(_, counts)| counts.reads).sum()
    }

    fn combine(mut self, other: &Self, join: fn(u64, u64) -> u64) -> Self {
        let apply = |ours: &mut u64, theirs: u64| *ours = join(*ours, theirs);
        apply(&mut self.reads, other.reads);
        apply(&mut self.writes, other.writes);
        apply(&mut self.puts, other.puts);
        apply(&mut self.lists, other.lists);
        apply(&mut self.deletes, other.deletes);
        apply(&mut self.put_bytes, other.put_bytes);
        apply(&mut self.faulted, other.faulted);
        for (ours, theirs) in
            [(&mut self.by_client, &other.by_client), (&mut self.by_folder, &other.by_folder)]
        {
            for (name, theirs) in theirs {
                let ours = ours.entry(name.clone()).or_default();
                apply(&mut ours.reads, theirs.reads);
                apply(&mut ours.writes, theirs.writes);
            }
        }
        for (micros, count) in &other.put_micros {
            apply(self.put_micros.entry(*micros).or_default(), *count);
        }
        self
    }

    pub(crate) fn count(&mut self, request: &Summary, body_bytes: usize, faulted: bool) {
        match request.operation {
            Operation::Get => self.reads += 1,
            Operation::List => self.lists += 1,
            Operation::Delete => self.deletes += 1,
            Operation::Put => {
                self.puts += 1;
                self.put_bytes += body_bytes as u64;
            }
        }
        self.writes = self.puts + self.lists + self.deletes;
        self.faulted += u64::from(faulted);
        for (table, name) in
            [(&mut self.by_client, &*request.client), (&mut self.by_folder, request.folder())]
        {
            let counts = table.entry(name.into()).or_default();
            match request.operation {
                Operation::Get => counts.reads += 1,
                _ => counts.writes += 1,
            }
        }
    }

    pub(crate) fn time_put(&mut self, took: Duration) {
        let micros = (took.as_micros() as u64).next_multiple_of(STEP_MICROS);
        *self.put_micros.entry(micros).or_default() += 1;
    }
}
