//! The times and random numbers that a transaction's statements have drawn, so that a replay gets the same.
//!
//! Each statement has its own, as its replay may draw fewer or more and still give the same results.

use std::ops::RangeInclusive;

use fencepost_concurrency::Shape;
use fencepost_core::Lsn;
use rustc_hash::FxHashMap;

use crate::limits::TRANSCRIPT_BYTES_MAX;

/// A statement, by its number in the transaction. A request that runs again may have another there.
type Step = (usize, Option<Shape>);

#[derive(Default)]
pub struct Pins {
    running: Step,
    times: Recording<i64>,
    random: Recording<u8>,
    /// The statement of each time that it has drawn since its last answer. That may be one which was answered
    /// before, and has now run again.
    untold: Vec<Step>,
    /// Set if it has read a time before its first write, which has no place in the order: the snapshot of the first.
    unordered_on: Option<Lsn>,
}

/// Each statement's values, in the order in which it drew them.
#[derive(Default)]
struct Recording<T> {
    values: FxHashMap<Step, Vec<T>>,
    /// How many the running statement has used.
    used: usize,
    bytes: usize,
}

impl<T: Copy> Recording<T> {
    /// It keeps a new value, unless it has too many already.
    fn next(&mut self, step: Step, draw: impl FnOnce() -> T) -> T {
        let (values, at) = (self.values.entry(step).or_default(), self.used);
        self.used += 1;
        values.get(at).copied().unwrap_or_else(|| {
            let value = draw();
            self.bytes += size_of::<T>();
            values.extend((self.bytes <= TRANSCRIPT_BYTES_MAX).then_some(value));
            value
        })
    }
}

impl Pins {
    /// The next run starts at the transaction's first statement. Times that nobody was told would be old by then,
    /// and may have lost their place.
    pub fn rewind(&mut self) {
        self.running = Step::default();
        for step in self.untold.drain(..) {
            self.times.values.get_mut(&step).and_then(Vec::pop);
        }
        self.times.values.retain(|_, times| !times.is_empty());
        self.times.bytes = self.times.values.values().map(|it| size_of_val(&it[..])).sum();
    }

    pub fn start_statement(&mut self, shape: Option<Shape>) {
        self.running = (self.running.0 + 1, shape);
        (self.times.used, self.random.used) = (0, 0);
    }

    /// Its client is about to be answered, or its commit is sent.
    pub fn note_told(&mut self, has_written: bool) {
        self.untold.clear();
        self.unordered_on.take_if(|_| has_written);
    }

    /// The first and the last of its times, if some have no place in the order, and the snapshot of the first.
    pub fn unordered_times(&self) -> Option<(RangeInclusive<i64>, Lsn)> {
        let (snapshot, times) = (self.unordered_on?, || self.times.values.values().flatten());
        Some((*times().min()?..=*times().max()?, snapshot))
    }

    /// Its next run draws all times afresh, and so fails if its client was told one.
    pub fn forget_times(&mut self) {
        (self.times, self.untold, self.unordered_on) = Default::default();
    }

    pub fn bytes(&self) -> usize {
        let steps = self.times.values.len() + self.random.values.len() + self.untold.len();
        self.times.bytes + self.random.bytes + steps * size_of::<(Step, Vec<u8>)>()
    }

    /// Whether it has dropped some, so that the transaction cannot be replayed.
    pub fn is_full(&self) -> bool {
        self.times.bytes.max(self.random.bytes) > TRANSCRIPT_BYTES_MAX
    }

    pub fn time(&mut self, draw: impl FnOnce() -> i64) -> i64 {
        let kept = |times: &Recording<i64>| times.values.get(&self.running).map_or(0, Vec::len);
        let (before, time) = (kept(&self.times), self.times.next(self.running, draw));
        self.untold.extend((kept(&self.times) > before).then_some(self.running));
        time
    }

    /// The same for a statement that comes before the first write.
    pub fn unordered_time(&mut self, clock: i64, snapshot: Lsn) -> i64 {
        let mut is_new = false;
        let time = self.time(|| {
            is_new = true;
            clock
        });
        self.unordered_on = self.unordered_on.or(is_new.then_some(snapshot));
        time
    }

    /// The bytes come freshly drawn.
    pub fn random(&mut self, bytes: &mut [u8]) {
        for byte in bytes {
            *byte = self.random.next(self.running, || *byte);
        }
    }
}
