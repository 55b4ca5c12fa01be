//! What recent commits have changed, so that nobody is told of it from an older snapshot.

use fencepost_core::Lsn;
use rustc_hash::FxHashMap;

use crate::{Claims, Item};

/// When the newer of two generations has this many items, the older is forgotten.
const GENERATION_ITEMS_MAX: usize = 4096;

#[derive(Default)]
pub struct Changes {
    newer: Generation,
    older: Generation,
    /// A snapshot before this may lack a change that is forgotten.
    forgotten: Lsn,
    latest: Lsn,
}

/// For each item, the columns that have changed, and the last commit that changed any.
type Generation = FxHashMap<Item, (u64, Lsn)>;

impl Changes {
    pub fn note(&mut self, claims: &Claims, saved: Lsn) {
        self.latest = self.latest.max(saved);
        // One that had the volume to itself may have changed what it has not locked.
        if claims.of(Item::Volume).exclusive != 0 {
            self.forgotten = self.forgotten.max(saved);
        }
        for (item, claim) in
            claims.iter().filter(|(item, claim)| claim.write != 0 && item.is_stored())
        {
            if self.newer.len() >= GENERATION_ITEMS_MAX {
                let dropped = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
                self.forgotten = dropped.values().map(|it| it.1).fold(self.forgotten, Lsn::max);
            }
            let (columns, lsn) = self.newer.entry(item).or_default();
            (*columns, *lsn) = (*columns | claim.write, saved.max(*lsn));
        }
    }

    /// Whether anything that `claims` read may have changed after `snapshot`.
    pub fn outdate(&self, claims: &Claims, snapshot: Lsn) -> bool {
        let has_changed = |item, read: u64| {
            let mut changes = [&self.newer, &self.older].into_iter().flat_map(|it| it.get(&item));
            snapshot < self.forgotten
                || changes.any(|(columns, lsn)| columns & read != 0 && *lsn > snapshot)
        };
        claims.iter().filter(|(_, claim)| claim.read != 0).any(|(item, claim)| match item {
            Item::Row(tree, _) | Item::Key(tree, _) => {
                has_changed(item, claim.read) || has_changed(Item::AnyRow(tree), claim.read)
            }
            Item::Tree(_) | Item::Schema => has_changed(item, claim.read),
            Item::Volume => claim.exclusive != 0 && snapshot < self.latest,
            _ => false,
        })
    }

    pub fn entries(&self) -> usize {
        self.newer.len() + self.older.len()
    }
}
