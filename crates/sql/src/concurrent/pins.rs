//! The times and random numbers that a transaction has drawn, so that a replay gets the same.

use crate::limits::TRANSCRIPT_BYTES_MAX;

#[derive(Default)]
pub struct Pins {
    times: Recording<i64>,
    /// How many of those came before its last answer.
    times_told: usize,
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
        (self.times.used, self.random.used) = (0, 0);
    }

    /// Its client is about to be answered, or its commit is sent.
    pub fn note_told(&mut self) {
        self.times_told = self.times.values.len();
    }

    /// It must wait, and the times of the run that is dropped would be old afterwards.
    pub fn forget_untold(&mut self) {
        self.times.values.truncate(self.times_told);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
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
}
