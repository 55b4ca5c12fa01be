//! Tells when an attempt is so likely to conflict that it had better start in a turn.
//!
//! A wrong guess costs time alone: the conflict check decides either way.

use std::{collections::VecDeque, time::Duration};

use fencepost_core::{PageNo, PageSet};
use fencepost_edge::QUICK_RUN;
use tokio::time::Instant;

/// Guessing starts after this many quick writers have lost, with no other kind of transaction since.
const LOSERS_MIN: u32 = 3;
/// A page is busy if it was written this often within the span, which is a few puts long.
const BUSY_WRITES: usize = 2;
const SPAN: Duration = Duration::from_millis(250);
/// The written pages that are remembered.
const WRITES_MAX: usize = 256;

/// What this node has seen of one volume's transactions.
#[derive(Default)]
pub struct ConflictPredictor {
    losers: u32,
    /// The pages of the latest commits, oldest first. Kept only while it guesses.
    written: VecDeque<(PageNo, Instant)>,
}

impl ConflictPredictor {
    /// Notes that a writer's attempt conflicted, after running for this long.
    pub fn lost(&mut self, ran_for: Duration) {
        if ran_for < QUICK_RUN {
            self.losers = self.losers.saturating_add(1);
        } else {
            self.forget();
        }
    }

    /// Stops guessing, for a transaction that a short turn does not suit.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    /// Notes the pages of a commit by any node.
    pub fn saw(&mut self, pages: impl Iterator<Item = PageNo>) {
        if self.losers < LOSERS_MIN {
            return;
        }
        let now = Instant::now();
        // A volume this quiet is not worth the memory.
        if self.written.back().is_some_and(|(_, at)| now - *at > SPAN) {
            return self.forget();
        }
        self.written.extend(pages.take(WRITES_MAX).map(|page| (page, now)));
        self.written.drain(..self.written.len().saturating_sub(WRITES_MAX));
    }

    /// Whether one of `pages` has probably been written by a commit that is not durable yet.
    pub fn expects_conflict(&self, pages: &[PageNo]) -> bool {
        if self.written.is_empty() {
            return false;
        }
        let (pages, now) = (pages.iter().copied().collect::<PageSet>(), Instant::now());
        let recent = self.written.iter().rev().take_while(|(_, at)| now - *at < SPAN);
        recent.filter(|(page, _)| pages.contains(*page)).nth(BUSY_WRITES - 1).is_some()
    }
}
