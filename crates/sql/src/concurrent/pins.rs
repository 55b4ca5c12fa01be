//! The ids, times and random numbers that a transaction has drawn, so that a replay gets the same.

use rustc_hash::FxHashMap;

use crate::limits::TRANSCRIPT_BYTES_MAX;

#[derive(Default)]
pub struct Pins {
    /// By table.
    rowids: FxHashMap<u32, Recording<i64>>,
    times: Recording<i64>,
    random: Recording<u8>,
    bytes: usize,
}

/// Values in the order in which they were drawn, and how many of them the present run has used.
#[derive(Default)]
struct Recording<T> {
    values: Vec<T>,
    used: usize,
}

impl<T: Copy> Recording<T> {
    fn next(&mut self) -> Option<T> {
        self.values.get(self.used).copied().inspect(|_| self.used += 1)
    }

    /// Keeps a new value, unless `bytes` are too many already.
    fn record(&mut self, value: T, bytes: &mut usize) -> T {
        *bytes += size_of::<T>();
        if *bytes <= TRANSCRIPT_BYTES_MAX {
            self.values.push(value);
            self.used += 1;
        }
        value
    }
}

impl Pins {
    /// The next run starts at the transaction's first statement.
    pub fn rewind(&mut self) {
        self.rowids.values_mut().for_each(|it| it.used = 0);
        (self.times.used, self.random.used) = (0, 0);
    }

    /// Whether it has dropped some, so that the transaction cannot be replayed.
    pub fn is_full(&self) -> bool {
        self.bytes > TRANSCRIPT_BYTES_MAX
    }

    pub fn time(&mut self, draw: impl FnOnce() -> i64) -> i64 {
        self.times.next().unwrap_or_else(|| self.times.record(draw(), &mut self.bytes))
    }

    /// The bytes come freshly drawn.
    pub fn random(&mut self, bytes: &mut [u8]) {
        for byte in bytes {
            *byte =
                self.random.next().unwrap_or_else(|| self.random.record(*byte, &mut self.bytes));
        }
    }

    /// An id below `least` is given up, as a program that polls for higher ids would miss its row.
    /// If the client was told of it, the replay then differs.
    pub fn rowid<E>(
        &mut self,
        table: u32,
        least: i64,
        draw: impl FnOnce() -> Result<i64, E>,
    ) -> Result<i64, E> {
        let rowids = self.rowids.entry(table).or_default();
        if rowids.values.get(rowids.used).is_some_and(|pinned| *pinned < least) {
            rowids.values.truncate(rowids.used);
        }
        rowids.next().map_or_else(|| Ok(rowids.record(draw()?, &mut self.bytes)), Ok)
    }
}
