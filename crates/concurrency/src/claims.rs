//! What a transaction asks to lock.

use rustc_hash::{FxHashMap, FxHashSet};

/// The root page of a table or an index.
pub type Tree = u32;

/// The column of an [`Item::Tree`] that stands for which rows it has.
pub const MEMBERS: u64 = 1 << 63;

/// The two columns of an [`Item::Holds`]: that some of the tree's rows are held, and that some are heeded.
const HELD: u64 = 1;
const HEEDED: u64 = 2;

/// A question about more ids and keys than this is about any rows.
const SUBJECTS_MAX: usize = 64;

/// A set with this many items takes no more rows or keys, and claims their whole trees instead.
const ITEMS_MAX: usize = 2048;

/// What can be locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    /// All who lock anything share this. One that must be the only one open takes it alone.
    Volume,
    /// The schema, and what else SQLite keeps for itself.
    Schema,
    /// What a transaction has asked about the rows with this id or key in any tree. See [`Question`].
    Question(u64),
    /// The same about any rows.
    Questions,
    /// Every row of a tree. Whoever writes a row or a key also claims to write here.
    Tree(Tree),
    /// Whoever reads a row or a key also reads here, and a write that claims no single rows also writes here.
    AnyRow(Tree),
    /// A row, by its rowid or by the hash of its primary key.
    Row(Tree, u64),
    /// Whether a tree has the unique key with this hash.
    Key(Tree, u64),
    /// A row's [distance](crate::Take) from the bound of a `CHECK`. Whoever takes of it writes here.
    /// A read only waits for those, and holds nothing.
    Margin(Tree, u64),
    /// A whole row or a key, on which only one client at a time may act. See [`Claims::hold`].
    Hold(Tree, u64),
    /// All of a tree's holds.
    Holds(Tree),
}

/// Two programs may ask one thing in different ways, as whether an order is marked as paid, and whether it
/// has a payment. Their locks then never meet. So they exclude each other if each writes what the other asks,
/// and both ask about one id or key.
///
/// Both are sets of trees' columns. [`Habits`](crate::Habits) gives a bit to each that any query asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Question {
    /// What a query has read of that which its transaction then wrote.
    pub asks: u64,
    /// All that the transaction wrote.
    pub writes: u64,
}

impl Item {
    /// Whether it stands for something that the volume stores.
    pub fn is_stored(self) -> bool {
        matches!(
            self,
            Self::Schema | Self::Tree(_) | Self::AnyRow(_) | Self::Row(..) | Self::Key(..)
        )
    }

    pub(crate) fn is_question(self) -> bool {
        matches!(self, Self::Question(_) | Self::Questions)
    }

    pub(crate) fn is_hold(self) -> bool {
        matches!(self, Self::Hold(..) | Self::Holds(_))
    }
}

/// Sets of an item's columns. Two writes do not clash, since each is made again in its replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
    pub(crate) fn clashes(self, other: Self, on: Item) -> bool {
        if on.is_question() {
            let answers = |one: Self, two: Self| one.write & two.read != 0;
            // Without `exclusive`, a claim is only the intention of one about single keys.
            return self.exclusive | other.exclusive != 0
                && self.read != other.read
                && answers(self, other)
                && answers(other, self);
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
    /// Adds what its transaction has asked, by a query that has read `told`.
    pub fn ask(&mut self, Question { asks, writes }: Question, told: &Self) {
        let subject = |(item, _)| match item {
            Item::Row(_, key) | Item::Key(_, key) => Some(key),
            _ => None,
        };
        let subjects = told.iter().map(subject).collect::<Option<FxHashSet<_>>>();
        let subjects = subjects.filter(|it| it.len() <= SUBJECTS_MAX);
        let claim = Claim { read: asks, exclusive: 1, write: writes };
        self.merge(Item::Questions, Claim { exclusive: subjects.is_none().into(), ..claim });
        subjects.into_iter().flatten().for_each(|key| self.merge(Item::Question(key), claim));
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

    /// Adds a write of every row and key of a tree.
    pub fn write_all(&mut self, tree: Tree) {
        self.widen(Item::Row(tree, 0), Claim { write: u64::MAX, ..Claim::default() });
        self.heed(Item::Tree(tree));
    }

    /// Adds that nobody else may hold or heed a stored item, whichever of its columns they want.
    pub fn hold(&mut self, item: Item) {
        self.add_hold(item, Claim { read: 1, exclusive: 1, write: 0 });
    }

    /// Adds that nobody else may hold it. Many may heed it at once, as those do who change it without looking.
    pub fn heed(&mut self, item: Item) {
        self.add_hold(item, Claim { write: 1, ..Claim::default() });
    }

    /// Whether it [holds](Self::hold) anything.
    pub fn holds_any(&self) -> bool {
        self.iter().any(|(item, claim)| item.is_hold() && claim.read != 0)
    }

    fn add_hold(&mut self, item: Item, claim: Claim) {
        match item {
            Item::Row(tree, key) | Item::Key(tree, key) => self.add(Item::Hold(tree, key), claim),
            Item::Tree(tree) => self.widen(Item::Hold(tree, 0), claim),
            // No tree has the root 0.
            Item::Schema => self.add(Item::Hold(0, 0), claim),
            _ => {}
        }
    }

    fn add(&mut self, item: Item, claim: Claim) {
        if self.items.len() >= ITEMS_MAX && !self.items.contains_key(&item) {
            return self.widen(item, claim);
        }
        self.merge(item, claim);
        if let Item::Row(tree, _) | Item::Key(tree, _) = item
            && claim.write != 0
        {
            self.merge(Item::Tree(tree), Claim { write: claim.write, ..Claim::default() });
        }
    }

    /// Claims as much of every row or key of the item's tree.
    fn widen(&mut self, item: Item, claim: Claim) {
        match item {
            Item::Row(tree, _) | Item::Key(tree, _) => {
                self.merge(Item::Tree(tree), claim);
                if claim.write != 0 {
                    let written = Claim { write: claim.write, ..Claim::default() };
                    self.merge(Item::AnyRow(tree), written);
                }
            }
            Item::Hold(tree, _) => {
                let Claim { read, exclusive, write } = claim;
                let (read, write) = (read * (HELD | HEEDED), write * (HELD | HEEDED));
                self.merge(Item::Holds(tree), Claim { read, exclusive: exclusive * HELD, write });
            }
            _ => self.merge(item, claim),
        }
    }

    /// Adds the *intention locks*, by which its rows and keys meet claims that have been widened.
    pub(crate) fn add_intentions(&mut self) {
        let intention = |(item, Claim { read, write, .. })| match item {
            Item::Row(tree, _) | Item::Key(tree, _) if read != 0 => {
                Some((Item::AnyRow(tree), Claim { read, ..Claim::default() }))
            }
            Item::Hold(tree, _) => Some((
                Item::Holds(tree),
                Claim { read: read * HELD, exclusive: 0, write: write * HEEDED },
            )),
            _ => None,
        };
        for (item, claim) in Vec::from_iter(self.iter().filter_map(intention)) {
            self.merge(item, claim);
        }
    }

    pub(crate) fn merge(&mut self, item: Item, claim: Claim) {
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
        self.clashes(other).next().is_some()
    }

    /// The items on which they do.
    pub(crate) fn clashes<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Item> {
        let (few, many) =
            if self.items.len() < other.items.len() { (self, other) } else { (other, self) };
        let clashes = |(item, one): &(Item, Claim)| {
            many.items.get(item).is_some_and(|two| one.clashes(*two, *item))
        };
        few.iter().filter(clashes).map(|(item, _)| item)
    }

    pub(crate) fn retain(&mut self, mut keeps: impl FnMut(Item, Claim) -> bool) {
        self.items.retain(|item, claim| keeps(*item, *claim));
    }

    /// Takes some out, and gives them.
    pub(crate) fn extract(&mut self, is_it: impl Fn(Item, Claim) -> bool) -> Vec<(Item, Claim)> {
        self.items.extract_if(|item, claim| is_it(*item, *claim)).collect()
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
            self.widen(item, claim);
        }
    }
}
