//! What a volume's statements have led to, by which their next runs are locked.

use rustc_hash::FxHashMap;

/// The hash of a statement's text without its values.
pub type Shape = u64;

/// A statement's locks are shared after this many commits in a row that wrote nothing which it read.
const HARMLESS_COMMITS_LEAST: u32 = 32;
/// The same once it has been seen to lead to such a write.
const HARMLESS_COMMITS_AFTER_WRITE: u32 = 100_000;
/// A deadlock takes two transactions that each wait while they hold something. Each such wait counts
/// as this much risk, and each transaction without one takes 1 away.
const RISK_OF_WAIT: u32 = 16;
/// From this risk on, a transaction takes the gate.
const RISK_GATED: u32 = 3 * RISK_OF_WAIT;
/// That of a statement which is new. It takes the gate until this is gone.
const RISK_AT_FIRST: u32 = 4 * RISK_OF_WAIT;
/// While no such transaction could have had such a wait, each takes this much away.
const RELIEF_UNEXPOSED: u32 = 8;
const RISK_MAX: u32 = 16 * RISK_OF_WAIT;
/// With this many shapes, those that have not been used since the last such time are forgotten.
const SHAPES_MAX: usize = 1024;

/// How near a transaction has come to a deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exposure {
    /// It took its exclusive locks on rows and trees before it held anything else.
    None,
    /// It took one while it held a lock or a place, but did not have to wait.
    Locked,
    /// It waited for a lock while it held a lock or a place.
    Waited,
}

/// One volume's.
#[derive(Default)]
pub struct Habits {
    newer: FxHashMap<Shape, Habit>,
    older: FxHashMap<Shape, Habit>,
}

#[derive(Clone, Copy)]
struct Habit {
    harmless_commits: u32,
    has_led_to_write: bool,
    /// That of the transactions which begin with it.
    risk: u32,
    is_gated: bool,
    was_exposed: bool,
}

impl Default for Habit {
    fn default() -> Self {
        Self {
            harmless_commits: 0,
            has_led_to_write: false,
            risk: RISK_AT_FIRST,
            is_gated: true,
            was_exposed: false,
        }
    }
}

impl Habits {
    /// Whether a statement locks what it tells exclusively. Programs use `BEGIN IMMEDIATE` as a lock,
    /// so there it does until it has proved harmless. Elsewhere it does once it has led to a write.
    pub fn is_exclusive(&self, statement: Shape, is_immediate: bool) -> bool {
        let habit = self.get(statement);
        if habit.has_led_to_write {
            return habit.harmless_commits < HARMLESS_COMMITS_AFTER_WRITE;
        }
        is_immediate && habit.harmless_commits < HARMLESS_COMMITS_LEAST
    }

    /// Notes whether a transaction that committed wrote anything that this statement had read.
    pub fn note_commit(&mut self, statement: Shape, wrote_what_it_read: bool) {
        let habit = self.entry(statement);
        habit.has_led_to_write |= wrote_what_it_read;
        habit.harmless_commits =
            if wrote_what_it_read { 0 } else { habit.harmless_commits.saturating_add(1) };
    }

    /// Whether a transaction that begins with this statement takes the gate before all else. It does until
    /// such transactions have shown that they are unlikely to deadlock.
    pub fn takes_gate(&self, first: Shape) -> bool {
        self.get(first).is_gated
    }

    /// Notes the end of a transaction that began with `first`.
    pub fn note_end(&mut self, first: Shape, exposure: Exposure) {
        let habit = self.entry(first);
        habit.was_exposed |= exposure != Exposure::None;
        habit.risk = match exposure {
            Exposure::Waited => RISK_MAX.min(habit.risk + RISK_OF_WAIT),
            _ if habit.was_exposed => habit.risk.saturating_sub(1),
            _ => habit.risk.saturating_sub(RELIEF_UNEXPOSED),
        };
        habit.is_gated = habit.risk >= RISK_GATED || (habit.is_gated && habit.risk > 0);
    }

    fn get(&self, shape: Shape) -> Habit {
        self.newer.get(&shape).or(self.older.get(&shape)).copied().unwrap_or_default()
    }

    fn entry(&mut self, shape: Shape) -> &mut Habit {
        let habit = self.get(shape);
        if self.newer.len() >= SHAPES_MAX / 2 && !self.newer.contains_key(&shape) {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.entry(shape).or_insert(habit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_is_exclusive_until_its_statement_has_proved_harmless_and_again_after_one_write() {
        let mut habits = Habits::default();
        for _ in 0..HARMLESS_COMMITS_LEAST {
            assert!(habits.is_exclusive(1, true) && !habits.is_exclusive(1, false));
            habits.note_commit(1, false);
        }
        assert!(!habits.is_exclusive(1, true));
        habits.note_commit(1, true);
        (0..1000).for_each(|_| habits.note_commit(1, false));
        assert!(habits.is_exclusive(1, true) && habits.is_exclusive(1, false));
    }

    #[test]
    fn only_transactions_that_often_wait_while_they_hold_something_take_the_gate() {
        let mut habits = Habits::default();
        let waited_if = |has| if has { Exposure::Waited } else { Exposure::Locked };
        for _ in 0..RISK_AT_FIRST / RELIEF_UNEXPOSED {
            assert!(habits.takes_gate(1) && habits.takes_gate(2));
            habits.note_end(1, Exposure::None);
            habits.note_end(2, Exposure::Locked);
        }
        assert!(habits.takes_gate(2));
        for round in 0..1000 {
            habits.note_end(1, waited_if(round % 50 == 0));
            assert!(!habits.takes_gate(1));
        }
        (0..20).for_each(|round| habits.note_end(1, waited_if(round % 4 == 0)));
        assert!(habits.takes_gate(1));
        (0..RISK_MAX).for_each(|_| habits.note_end(1, Exposure::Locked));
        assert!(!habits.takes_gate(1));
    }

    #[test]
    fn statements_that_never_come_again_push_out_no_habit_in_use() {
        let mut habits = Habits::default();
        habits.note_commit(0, true);
        for shape in 1..10_000 {
            habits.note_commit(shape, false);
            habits.note_commit(0, false);
        }
        assert!(habits.is_exclusive(0, false));
        assert!(habits.newer.len() + habits.older.len() <= SHAPES_MAX);
    }
}
