//! Times that a transaction writes, but of which its client is not told, as with `SET updated_at = unixepoch()`.
//!
//! Those are *loose*: the replay takes them afresh, so they need no place in the order. Once anything that
//! the client is told could rest on one, the transaction runs again with all its times pinned.

use fencepost_concurrency::{Claims, Item};

use super::touches::Touches;
use crate::sqlite::observer::{Access, What};

#[derive(Default)]
pub struct Stamps {
    is_pinning: bool,
    /// Whether it has had a loose time since it last started from its first statement.
    has_loose: bool,
    /// The same of the running statement, and the rows that it has written since.
    running: Option<Claims>,
    /// Whether the running statement has searched for a key.
    has_searched: bool,
    /// The rows that earlier statements may have stamped.
    rows: Claims,
}

impl Stamps {
    /// Whether the running statement's time is loose, given that it `may` be.
    pub fn is_loose(&mut self, may: bool) -> bool {
        self.is_pinning |= !may;
        if !self.is_pinning {
            self.has_loose = true;
            self.running.get_or_insert_default();
        }
        !self.is_pinning
    }

    pub fn note(&mut self, Access { tree, what, .. }: Access) {
        if matches!(what, What::Probed { .. }) && !std::mem::replace(&mut self.has_searched, true) {
            // Its key may be made from the time, as that of a day's totals is.
            self.is_pinning |= self.running.is_some();
        }
        let Some(rows) = &mut self.running else { return };
        match what {
            What::Changed { row, .. } => rows.write(Item::Row(tree, row), u64::MAX),
            What::AddedOrRemoved { key: Some(key) } => {
                rows.write(Item::Row(tree, key), u64::MAX);
                rows.write(Item::Key(tree, key), u64::MAX);
            }
            What::AddedOrRemoved { key: None } => rows.write(Item::Tree(tree), u64::MAX),
            _ => {}
        }
    }

    /// `touches` are those of a statement that its client is told of.
    pub fn end_statement(&mut self, touches: Option<&Touches>) {
        let running = self.running.take();
        self.has_searched = false;
        if let Some(Touches { told, blind, .. }) = touches.filter(|_| self.has_loose) {
            // Its conditions and its constraints may have looked at the time.
            let is_decided_by_time = running.is_some() && !told.is_empty();
            self.is_pinning |=
                is_decided_by_time || told.clash(&self.rows) || blind.clash(&self.rows);
        }
        running.inspect(|rows| self.rows.extend(rows));
    }

    /// Whether it has had loose times, and needs them pinned.
    pub fn must_start_again(&self) -> bool {
        self.is_pinning && self.has_loose
    }

    /// The next run starts at the transaction's first statement.
    pub fn rewind(&mut self) {
        *self = Self { is_pinning: self.is_pinning, ..Self::default() };
    }
}
