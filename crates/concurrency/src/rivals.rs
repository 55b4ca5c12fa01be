//! Pairs of programs that have deadlocked, and so are kept apart at the gate.
//!
//! [Habits](crate::Habits) send those to the gate that are likely to deadlock. This is for the rest: a
//! program under `BEGIN IMMEDIATE` seldom tries again, so it must not fail even now and then.

use std::collections::VecDeque;

use crate::Shape;

/// A pair is kept apart while its volume has this many transactions, so it fails at most one of those.
const APART_TRANSACTIONS: u64 = 16_384;
const PAIRS_MAX: usize = 256;

/// Each program goes by its first statement, and may be its own rival. The oldest pair comes first.
#[derive(Default)]
pub struct Rivals(VecDeque<([Shape; 2], u64)>);

impl Rivals {
    /// `now` counts the volume's transactions.
    pub fn note(&mut self, pair: [Shape; 2], now: u64) {
        self.0.drain(..self.0.len().saturating_sub(PAIRS_MAX - 1));
        self.0.push_back((pair, now + APART_TRANSACTIONS));
    }

    /// Those that `program` must keep out. It is enough that one of each pair does.
    pub fn of(&mut self, program: Shape, now: u64) -> impl Iterator<Item = Shape> {
        self.0.retain(|(_, until)| now < *until);
        self.0.iter().filter(move |([one, _], _)| *one == program).map(|([_, other], _)| *other)
    }
}
