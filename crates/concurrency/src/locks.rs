//! The tables of who holds which claims, and of who waits for which.

use rustc_hash::FxHashMap;

use crate::{Claim, Claims, Item, TransactionNo};

type Entry = (Claim, TransactionNo);

/// Claims by item. Equal claims lie together, from the oldest transaction, so a search passes over a
/// crowd that does not clash in one step.
#[derive(Default)]
pub struct Table(FxHashMap<Item, Vec<Entry>>);

impl Table {
    pub fn add(&mut self, owner: TransactionNo, item: Item, claim: Claim) {
        let entries = self.0.entry(item).or_default();
        entries.insert(entries.partition_point(|it| *it < (claim, owner)), (claim, owner));
    }

    pub fn remove(&mut self, owner: TransactionNo, item: Item, claim: Claim) {
        let entries = self.0.get_mut(&item).expect("it was added");
        entries.remove(entries.binary_search(&(claim, owner)).expect("it was added"));
        if entries.is_empty() {
            self.0.remove(&item);
        }
    }

    /// Each run of equal claims that clashes with one of `claims`.
    pub fn clashing<'a>(&'a self, claims: &'a Claims) -> impl Iterator<Item = (Item, &'a [Entry])> {
        claims.iter().flat_map(move |(item, claim)| {
            let mut rest = self.of(item);
            let runs = std::iter::from_fn(move || {
                let first = rest.first()?.0;
                rest.split_off(..rest.partition_point(|it| it.0 == first))
            });
            runs.filter(move |run| run[0].0.clashes(claim, item)).map(move |run| (item, run))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn entries(&self) -> usize {
        self.0.len()
    }

    fn of(&self, item: Item) -> &[Entry] {
        self.0.get(&item).map_or(&[], Vec::as_slice)
    }
}

/// The claims that are granted.
#[derive(Default)]
pub struct Locks {
    by_item: Table,
    by_holder: FxHashMap<TransactionNo, Claims>,
}

impl Locks {
    pub fn of(&self, holder: TransactionNo) -> Option<&Claims> {
        self.by_holder.get(&holder)
    }

    /// The others whose locks clash with `wanted`, each with the item.
    pub fn blockers<'a>(
        &'a self,
        asker: TransactionNo,
        wanted: &'a Claims,
    ) -> impl Iterator<Item = (TransactionNo, Item)> {
        let runs = self.by_item.clashing(wanted);
        let holders = runs.flat_map(|(item, run)| run.iter().rev().map(move |it| (it.1, item)));
        holders.filter(move |it| it.0 != asker)
    }

    pub fn holders(&self, item: Item) -> impl Iterator<Item = TransactionNo> {
        self.by_item.of(item).iter().map(|it| it.1)
    }

    pub fn grant(&mut self, holder: TransactionNo, claims: &Claims) {
        let is_held = |it: &(Item, Claim)| !matches!(it.0, Item::Margin(..)) || it.1.read == 0;
        for (item, claim) in claims.iter().filter(is_held) {
            let held = self.by_holder.entry(holder).or_default();
            if held.has(item) {
                self.by_item.remove(holder, item, held.of(item));
            }
            held.merge(item, claim);
            self.by_item.add(holder, item, held.of(item));
        }
    }

    /// Says whether it had any.
    pub fn release_some(
        &mut self,
        holder: TransactionNo,
        is_it: impl Fn(Item, Claim) -> bool,
    ) -> bool {
        let Some(held) = self.by_holder.get_mut(&holder) else { return false };
        let some = held.extract(is_it);
        some.iter().for_each(|(item, claim)| self.by_item.remove(holder, *item, *claim));
        !some.is_empty()
    }

    /// Others may now be told of what it has read, unless it changes that.
    pub fn share(&mut self, holder: TransactionNo) {
        let Some(held) = self.by_holder.get_mut(&holder) else { return };
        for (item, claim) in held.extract(|item, claim| item.is_stored() && claim.exclusive != 0) {
            let shared = Claim { exclusive: 0, ..claim };
            self.by_item.remove(holder, item, claim);
            self.by_item.add(holder, item, shared);
            held.merge(item, shared);
        }
    }

    /// Gives what it held.
    pub fn release(&mut self, holder: TransactionNo) -> Claims {
        let held = self.by_holder.remove(&holder).unwrap_or_default();
        held.iter().for_each(|(item, claim)| self.by_item.remove(holder, item, claim));
        held
    }

    pub fn entries(&self) -> usize {
        self.by_item.entries() + self.by_holder.len()
    }
}
