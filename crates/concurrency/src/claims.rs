//! What a transaction asks to lock, and the table of who holds what.

use rustc_hash::FxHashMap;

use crate::TransactionNo;

/// The root page of a table or an index.
pub type Tree = u32;

/// The column of an [`Item::Tree`] that stands for which rows it has.
pub const MEMBERS: u64 = 1 << 63;

/// A set with this many items takes no more rows or keys, and claims their whole trees instead.
const ITEMS_MAX: usize = 2048;

/// What can be locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    /// Transactions that are likely to deadlock take this first, and so run one at a time.
    Gate,
    /// Every row of a tree. Whoever writes a row or a key also claims to write here.
    Tree(Tree),
    /// A row, by its rowid or by the hash of its primary key.
    Row(Tree, u64),
    /// Whether a tree has the unique key with this hash.
    Key(Tree, u64),
}

/// Sets of an item's columns. Two writes do not clash, since each is made again in its replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// Its client was told of these.
    pub read: u64,
    /// Nobody else may be told of these, as it will probably write them.
    pub exclusive: u64,
    /// Its commit changes these.
    pub write: u64,
}

impl Claim {
    /// Whether two transactions cannot hold these at once.
    pub fn clashes(self, other: Self) -> bool {
        let excludes = |one: Self, two: Self| (one.write | one.exclusive) & two.read != 0;
        excludes(self, other) || excludes(other, self)
    }

    fn and(self, other: Self) -> Self {
        Self {
            read: self.read | other.read,
            exclusive: self.exclusive | other.exclusive,
            write: self.write | other.write,
        }
    }
}

/// Claims that are granted together or not at all.
#[derive(Clone, Debug, Default)]
pub struct Claims {
    items: FxHashMap<Item, Claim>,
}

impl Claims {
    /// The gate alone.
    pub fn gate() -> Self {
        let claim = Claim { read: 1, exclusive: 1, write: 0 };
        Self { items: FxHashMap::from_iter([(Item::Gate, claim)]) }
    }

    /// Adds columns that a client is told of.
    pub fn read(&mut self, item: Item, columns: u64, is_exclusive: bool) {
        let exclusive = if is_exclusive { columns } else { 0 };
        self.add(item, Claim { read: columns, exclusive, write: 0 });
    }

    /// Adds columns that a commit changes.
    pub fn write(&mut self, item: Item, columns: u64) {
        self.add(item, Claim { write: columns, ..Claim::default() });
    }

    fn add(&mut self, item: Item, claim: Claim) {
        let (Item::Row(tree, _) | Item::Key(tree, _)) = item else {
            return self.merge(item, claim);
        };
        let has_room = self.items.len() < ITEMS_MAX || self.items.contains_key(&item);
        if has_room {
            self.merge(item, claim);
        }
        if !has_room || claim.write != 0 {
            let whole =
                if has_room { Claim { write: claim.write, ..Claim::default() } } else { claim };
            self.merge(Item::Tree(tree), whole);
        }
    }

    fn merge(&mut self, item: Item, claim: Claim) {
        let own = self.items.entry(item).or_default();
        *own = own.and(claim);
    }

    /// Whether it claims nothing.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// What is claimed of this very item.
    pub fn of(&self, item: Item) -> Claim {
        self.items.get(&item).copied().unwrap_or_default()
    }

    /// Each item, with what is claimed of it.
    pub fn iter(&self) -> impl Iterator<Item = (Item, Claim)> {
        self.items.iter().map(|(item, claim)| (*item, *claim))
    }

    /// Whether two transactions cannot hold these at once.
    pub fn clash(&self, other: &Self) -> bool {
        let (few, many) =
            if self.items.len() < other.items.len() { (self, other) } else { (other, self) };
        few.iter().any(|(item, one)| many.items.get(&item).is_some_and(|two| one.clashes(*two)))
    }

    /// Drops those that `held` has already.
    pub(crate) fn drop_covered(&mut self, held: &Self) {
        self.items
            .retain(|item, claim| held.items.get(item).is_none_or(|it| it.and(*claim) != *it));
    }

    /// Widens rows and keys to their trees, if `held` has no room for them.
    pub(crate) fn fit_beside(&mut self, held: &Self) {
        if self.items.len() + held.items.len() <= 2 * ITEMS_MAX {
            return;
        }
        for (item, claim) in std::mem::take(&mut self.items) {
            match item {
                Item::Row(tree, _) | Item::Key(tree, _) => self.merge(Item::Tree(tree), claim),
                Item::Gate | Item::Tree(_) => self.merge(item, claim),
            }
        }
    }
}

/// The claims that are granted.
#[derive(Default)]
pub(crate) struct Locks {
    by_item: FxHashMap<Item, Vec<(TransactionNo, Claim)>>,
    by_holder: FxHashMap<TransactionNo, Claims>,
}

impl Locks {
    pub fn of(&self, holder: TransactionNo) -> Option<&Claims> {
        self.by_holder.get(&holder)
    }

    /// The others whose locks clash with `wanted`. One may come up several times.
    pub fn blockers(
        &self,
        asker: TransactionNo,
        wanted: &Claims,
    ) -> impl Iterator<Item = TransactionNo> {
        wanted.iter().flat_map(move |(item, claim)| {
            let holders = self.by_item.get(&item).into_iter().flatten();
            holders.filter(move |(it, held)| *it != asker && held.clashes(claim)).map(|it| it.0)
        })
    }

    pub fn grant(&mut self, holder: TransactionNo, claims: &Claims) {
        for (item, claim) in claims.iter() {
            let holders = self.by_item.entry(item).or_default();
            match holders.iter_mut().find(|it| it.0 == holder) {
                Some((_, held)) => *held = held.and(claim),
                None => holders.push((holder, claim)),
            }
            self.by_holder.entry(holder).or_default().merge(item, claim);
        }
    }

    /// Says whether it had the gate.
    pub fn release_gate(&mut self, holder: TransactionNo) -> bool {
        let gate = self.by_holder.get_mut(&holder).and_then(|it| it.items.remove(&Item::Gate));
        gate.inspect(|_| self.remove(holder, Item::Gate)).is_some()
    }

    /// Gives what it held.
    pub fn release(&mut self, holder: TransactionNo) -> Claims {
        let held = self.by_holder.remove(&holder).unwrap_or_default();
        held.iter().for_each(|(item, _)| self.remove(holder, item));
        held
    }

    fn remove(&mut self, holder: TransactionNo, item: Item) {
        let holders = self.by_item.get_mut(&item).expect("both maps have each lock");
        holders.retain(|it| it.0 != holder);
        if holders.is_empty() {
            self.by_item.remove(&item);
        }
    }

    pub fn entries(&self) -> usize {
        self.by_item.len() + self.by_holder.len()
    }
}
