//! The volumes whose SQL is slowest, and those whose writers wait. Nodes' lists can be added up.

use std::cmp::Reverse;

use fencepost_core::VolumeName;
use serde::{Deserialize, Serialize};

use crate::OpenTransaction;

/// The length of each list in a report.
const LISTED_MAX: usize = 10;
/// A node gives more, as the parts of one volume's entry may come from several.
const GIVEN_MAX: usize = 100;

/// What one node, or several, have seen.
#[derive(Default, Serialize, Deserialize)]
pub struct Overview {
    /// By their longest statement of the last minute or two.
    pub slowest: Vec<Slow>,
    /// From the one with the oldest open transaction.
    pub blocked: Vec<Blocked>,
}

/// A volume's longest run of a statement.
#[derive(Serialize, Deserialize)]
pub struct Slow {
    /// Its name.
    pub volume: VolumeName,
    /// With the waits for pages.
    pub longest_ms: f64,
    /// With `?` for each value.
    pub sql: String,
}

/// A volume's waiting writers, and what they may wait for.
#[derive(Serialize, Deserialize)]
pub struct Blocked {
    /// Its name.
    pub volume: VolumeName,
    /// How many wait for its turn or its locks.
    pub waiting: usize,
    /// Its oldest open transaction that waits for none.
    pub oldest: Option<OpenTransaction>,
}

impl Blocked {
    /// `for_turn` includes those of the open transactions that wait for the turn.
    pub(crate) fn new(volume: VolumeName, for_turn: usize, open: Vec<OpenTransaction>) -> Self {
        let (free, held): (Vec<_>, Vec<_>) =
            open.into_iter().partition(|it| it.waits_for.is_empty());
        Self { volume, waiting: for_turn.max(held.len()), oldest: free.into_iter().next() }
    }

    fn age_ms(&self) -> Option<u64> {
        self.oldest.as_ref().map(|it| it.age_ms)
    }
}

impl Overview {
    pub(crate) fn of_node(slowest: Vec<Slow>, mut blocked: Vec<Blocked>) -> Self {
        blocked.retain(|it| it.waiting > 0 || it.oldest.is_some());
        Self { slowest, blocked }.ranked(GIVEN_MAX)
    }

    /// Gives each volume once.
    pub fn of_nodes(nodes: impl IntoIterator<Item = Self>) -> Self {
        let mut all = Self::default();
        for Self { slowest, blocked } in nodes {
            all.slowest.extend(slowest);
            all.blocked.extend(blocked);
        }
        all.slowest.sort_by(|a, b| a.volume.cmp(&b.volume).then(slower_first(a, b)));
        all.slowest.dedup_by(|next, first| next.volume == first.volume);
        all.blocked.sort_by(|a, b| (&a.volume, b.age_ms()).cmp(&(&b.volume, a.age_ms())));
        all.blocked.dedup_by(|next, first| {
            let is_same = next.volume == first.volume;
            first.waiting += if is_same { next.waiting } else { 0 };
            is_same
        });
        all.blocked.retain(|it| it.waiting > 0);
        all.ranked(LISTED_MAX)
    }

    fn ranked(mut self, most: usize) -> Self {
        self.slowest.sort_by(slower_first);
        self.slowest.truncate(most);
        self.blocked.sort_by_key(|it| Reverse((it.waiting > 0, it.age_ms(), it.waiting)));
        self.blocked.truncate(most);
        self
    }
}

fn slower_first(a: &Slow, b: &Slow) -> std::cmp::Ordering {
    b.longest_ms.total_cmp(&a.longest_ms)
}
