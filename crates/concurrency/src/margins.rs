//! Keeps blind changes of one row from breaking its `CHECK` together, as when two tills sell the last item.
//!
//! Each such change *takes* some of the row's distance from its bound. One goes on at once if that would hold
//! after all the takes that its snapshot lacks. Otherwise it waits for those, and runs again.

use std::collections::VecDeque;

use fencepost_core::Lsn;
use rustc_hash::FxHashMap;

use crate::{Item, TransactionNo};

/// Older takes are forgotten. Only a transaction that is long and near a bound could fail for that.
const SAVED_MAX: usize = 4096;

/// What a transaction has done to one row's margin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Take {
    /// How much nearer to a bound all its changes have brought the row.
    pub amount: f64,
    /// The distance that is left, in the state that it sees.
    pub left: f64,
}

#[derive(Default)]
pub struct Margins {
    open: FxHashMap<TransactionNo, FxHashMap<Item, f64>>,
    /// About in the order of their LSNs.
    saved: VecDeque<(Lsn, Item, f64)>,
}

impl Margins {
    pub fn note(&mut self, taker: TransactionNo, margin: Item, amount: f64) {
        self.open.entry(taker).or_default().insert(margin, amount);
    }

    pub fn taken_by(&self, taker: TransactionNo, margin: Item) -> f64 {
        self.open.get(&taker).and_then(|it| it.get(&margin)).copied().unwrap_or_default()
    }

    pub fn taken_since(&self, snapshot: Lsn, margin: Item) -> f64 {
        let unseen = self.saved.iter().rev().take_while(|it| it.0 > snapshot);
        unseen.filter(|it| it.1 == margin).map(|it| it.2).sum()
    }

    /// `saved` is its commit, if it is known to have one.
    pub fn end(&mut self, taker: TransactionNo, saved: Option<Lsn>) {
        let (Some(takes), Some(saved)) = (self.open.remove(&taker), saved) else { return };
        let latest = self.saved.back().map_or(saved, |it| it.0.max(saved));
        self.saved.extend(takes.into_iter().map(|(margin, amount)| (latest, margin, amount)));
        self.saved.drain(..self.saved.len().saturating_sub(SAVED_MAX));
    }

    pub fn entries(&self) -> usize {
        self.open.len() + self.saved.len()
    }
}
