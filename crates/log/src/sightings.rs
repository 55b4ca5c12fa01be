//! What a walk has seen of one epoch's slots, in each of its buckets.

use std::collections::{BTreeMap, BTreeSet};

use crate::majority::{Finding, is_safe};
use crate::overlap::{REACH, Standing, holders, standing};
use crate::{Content, Fence, Slot};

pub(crate) struct Sightings {
    /// For each bucket, its slots by number.
    buckets: Vec<BTreeMap<u64, Slot>>,
    /// How many batches some slot calls durable.
    durable: u64,
}

impl Sightings {
    pub fn new(buckets: usize) -> Self {
        Self { buckets: vec![BTreeMap::new(); buckets], durable: 0 }
    }

    /// What these slots of one bucket show of a batch.
    pub fn finding(slots: &[Slot], batch: u64) -> Finding {
        let holds = |number| slots.iter().find(|it| it.position.slot == number).map(Slot::holds);
        Finding::of(standing(batch, REACH, holds), false)
    }

    pub fn add(&mut self, bucket: usize, slot: Slot) {
        self.durable = self.durable.max(slot.durable());
        self.buckets[bucket].insert(slot.position.slot, slot);
    }

    /// Drops the slots that a walk at `next` needs no more.
    pub fn forget_before(&mut self, next: u64) {
        // A successor may yet have to copy the batches that nothing calls durable.
        let first = next.min(self.durable);
        self.buckets.iter_mut().for_each(|slots| *slots = slots.split_off(&first));
    }

    pub fn has(&self, bucket: usize, slot: u64) -> bool {
        self.buckets[bucket].contains_key(&slot)
    }

    /// The slot after the last one.
    pub fn frontier(&self) -> u64 {
        let last = self.buckets.iter().filter_map(|slots| slots.keys().next_back()).max();
        last.map_or(0, |last| last.saturating_add(1))
    }

    pub fn calls_durable(&self, batch: u64) -> bool {
        self.durable > batch
    }

    /// What each bucket has shown. Those in `read` have just answered for all of the batch's slots.
    pub fn findings(&self, batch: u64, read: &[usize]) -> Vec<Finding> {
        let finding = |bucket| Finding::of(self.standing(bucket, batch), read.contains(&bucket));
        (0..self.buckets.len()).map(finding).collect()
    }

    /// A slot that holds the batch, in any bucket. All have the same bytes for it.
    pub fn holder(&self, batch: u64) -> Option<&Slot> {
        (0..self.buckets.len()).find_map(|bucket| match self.standing(bucket, batch) {
            Standing::HeldBy(slot) => self.buckets[bucket].get(&slot),
            Standing::ShutOut | Standing::Open => None,
        })
    }

    /// The buckets that have shut a batch out.
    pub fn shutting_out(&self, batch: u64) -> Vec<usize> {
        let shuts_out = |bucket: &usize| self.standing(*bucket, batch) == Standing::ShutOut;
        (0..self.buckets.len()).filter(shuts_out).collect()
    }

    /// The fences from a slot on, each with its slot.
    pub fn fences(&self, from: u64) -> impl Iterator<Item = (u64, Fence)> {
        let slots = self.buckets.iter().flat_map(move |slots| slots.range(from..));
        slots.filter_map(|(number, slot)| match slot.content {
            Content::Fence(fence) => Some((*number, fence)),
            _ => None,
        })
    }

    /// Slots that hold all those of the batches from `first` to `end` which may be on too few buckets.
    pub fn unsafe_slots(&self, first: u64, end: u64) -> Vec<Slot> {
        let is_unsafe = |batch: &u64| !is_safe(&self.findings(*batch, &[]), false);
        let batches = (first.max(self.durable)..end).filter(is_unsafe);
        let holder = |batch| self.holder(batch).expect("a batch that was kept has a holder");
        let slots = BTreeMap::from_iter(batches.map(holder).map(|it| (it.position.slot, it)));
        slots.into_values().cloned().collect()
    }

    /// The slots before `limit` that may hold one of `batches`, and have not been seen in a bucket.
    pub fn unseen(&self, bucket: usize, batches: &[u64], limit: u64) -> Vec<u64> {
        let slots = BTreeSet::from_iter(batches.iter().flat_map(|batch| holders(*batch, REACH)));
        slots.range(..limit).copied().filter(|slot| !self.has(bucket, *slot)).collect()
    }

    fn standing(&self, bucket: usize, batch: u64) -> Standing {
        standing(batch, REACH, |slot| self.buckets[bucket].get(&slot).map(Slot::holds))
    }
}
