//! What a transaction asks to lock, and the table of who holds what.

use std::ops::BitOr;

use rustc_hash::FxHashMap;

use crate::{Shape, TransactionNo};

/// The root page of a table or an index.
pub type Tree = u32;

/// The column of an [`Item::Tree`] that stands for which rows it has.
pub const MEMBERS: u64 = 1 << 63;

/// A set with this many items takes no more rows or keys, and claims their whole trees instead.
const ITEMS_MAX: usize = 2048;

/// What can be locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    /// A writer takes this first. Those that are likely to deadlock take it alone, and others share it.
    Gate,
    /// The gate's part for the transactions that begin with one statement. They read it, and their rivals write it.
    Program(Shape),
    /// The schema, and what else SQLite keeps for itself.
    Schema,
    /// What a transaction has asked, in order to decide what it writes. See [`Question`].
    Question,
    /// Every row of a tree. Whoever writes a row or a key also claims to write here.
    Tree(Tree),
    /// A row, by its rowid or by the hash of its primary key.
    Row(Tree, u64),
    /// Whether a tree has the unique key with this hash.
    Key(Tree, u64),
    /// A row's [distance](crate::Take) from the bound of a `CHECK`. Whoever takes of it writes here.
    /// A read only waits for those, and holds nothing.
    Margin(Tree, u64),
}

/// Two programs may ask one thing in different ways, as whether an order is marked as paid, and whether it
/// has a payment. Their locks then never meet. So they exclude each other if each writes what the other asks.
///
/// Both are sets of trees' columns, with one bit for the hash of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Question {
    /// What a query has read of that which its transaction then wrote.
    pub asks: u64,
    /// All that the transaction wrote.
    pub writes: u64,
}

impl Question {
    /// That of a query which has these `reads`. It asks nothing if its transaction wrote none of them.
    pub fn of(reads: &Claims, writes: &Claims) -> Self {
        let bits = |item, columns: u64| {
            let whole = match item {
                Item::Row(tree, _) | Item::Key(tree, _) => 2 * tree + 1,
                Item::Tree(tree) => 2 * tree,
                _ => 0,
            };
            columns.rotate_left(whole.wrapping_mul(0x9e37_79b9) >> 26)
        };
        let asked = reads.iter().map(|(item, it)| bits(item, it.read & writes.of(item).write));
        let written = writes.iter().map(|(item, it)| bits(item, it.write));
        Self { asks: asked.fold(0, BitOr::bitor), writes: written.fold(0, BitOr::bitor) }
    }
}

impl Item {
    /// Whether it stands for something that the volume stores.
    pub fn is_stored(self) -> bool {
        matches!(self, Self::Schema | Self::Tree(_) | Self::Row(..) | Self::Key(..))
    }

    fn is_of_gate(self) -> bool {
        matches!(self, Self::Gate | Self::Program(_))
    }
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
    fn clashes(self, other: Self, on: Item) -> bool {
        if on == Item::Question {
            let answers = |one: Self, two: Self| one.write & two.read != 0;
            return self.read != other.read && answers(self, other) && answers(other, self);
        }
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
    /// Adds what its transaction has asked.
    pub fn ask(&mut self, Question { asks, writes }: Question) {
        self.merge(Item::Question, Claim { read: asks, exclusive: 0, write: writes });
    }

    /// Adds all of these.
    pub fn extend(&mut self, other: &Self) {
        other.iter().for_each(|(item, claim)| self.add(item, claim));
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

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.items.capacity() * size_of::<(Item, Claim)>()
    }

    /// Whether it claims nothing.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Whether it has this very item, if only with no columns.
    pub fn has(&self, item: Item) -> bool {
        self.items.contains_key(&item)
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
        few.iter()
            .any(|(item, one)| many.items.get(&item).is_some_and(|two| one.clashes(*two, item)))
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
                _ => self.merge(item, claim),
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
            holders
                .filter(move |(it, held)| *it != asker && held.clashes(claim, item))
                .map(|it| it.0)
        })
    }

    pub fn holders(&self, item: Item) -> impl Iterator<Item = TransactionNo> {
        self.by_item.get(&item).into_iter().flatten().map(|it| it.0)
    }

    pub fn grant(&mut self, holder: TransactionNo, claims: &Claims) {
        let is_held = |it: &(Item, Claim)| !matches!(it.0, Item::Margin(..)) || it.1.read == 0;
        for (item, claim) in claims.iter().filter(is_held) {
            let holders = self.by_item.entry(item).or_default();
            match holders.iter_mut().find(|it| it.0 == holder) {
                Some((_, held)) => *held = held.and(claim),
                None => holders.push((holder, claim)),
            }
            self.by_holder.entry(holder).or_default().merge(item, claim);
        }
    }

    /// Whether its part of the gate is just this.
    pub fn has_gate(&self, holder: TransactionNo, gate: &Claims) -> bool {
        let held = self.of(holder).into_iter().flat_map(Claims::iter);
        let mut held = held.filter(|(item, _)| item.is_of_gate()).peekable();
        held.peek().is_some() && held.all(|(item, claim)| gate.of(item) == claim)
    }

    /// Says whether it had the gate.
    pub fn release_gate(&mut self, holder: TransactionNo) -> bool {
        let Some(held) = self.by_holder.get_mut(&holder) else { return false };
        let gate = Vec::from_iter(held.items.extract_if(|item, _| item.is_of_gate()));
        gate.iter().for_each(|(item, _)| self.remove(holder, *item));
        !gate.is_empty()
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
