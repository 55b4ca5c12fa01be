//! What a volume's statements have led to, by which their next runs take more locks than their text asks for.
//!
//! That only prevents deadlocks. No promise rests on it, as a volume forgets it all when it is idle.

use crate::recent::Recent;
use crate::{Exposure, Question, Shape};

/// A deadlock takes two transactions that each wait while they hold something. Each wait out of the
/// [order](Exposure) counts as this much risk, and each transaction without one takes 1 away.
const RISK_OF_WAIT: u32 = 16;
/// From this risk on, a transaction takes the gate.
const RISK_GATED: u32 = 3 * RISK_OF_WAIT;
/// That of a statement which is new. It takes the gate until this is gone.
const RISK_AT_FIRST: u32 = 4 * RISK_OF_WAIT;
/// While no such transaction could have had such a wait, each takes this much away.
const RELIEF_UNEXPOSED: u32 = 8;
const RISK_MAX: u32 = 16 * RISK_OF_WAIT;

/// One volume's.
#[derive(Default)]
pub struct Habits(Recent<Habit>);

#[derive(Clone, Copy)]
struct Habit {
    /// It asks nothing until the statement has led to a write of what it read.
    question: Question,
    /// That of the transactions which begin with it.
    risk: u32,
    is_gated: bool,
    was_exposed: bool,
    begins_writers: bool,
}

impl Default for Habit {
    fn default() -> Self {
        Self {
            question: Question::default(),
            risk: RISK_AT_FIRST,
            is_gated: true,
            was_exposed: false,
            begins_writers: false,
        }
    }
}

impl Habits {
    /// What a statement has been asked for, if it has led to a write of what it read. It then locks that
    /// exclusively, as two that shared it would deadlock at their writes.
    pub fn question(&self, statement: Shape) -> Option<Question> {
        Some(self.get(statement).question).filter(|it| it.asks != 0)
    }

    /// Notes what a transaction that has committed wrote, of all and of what this statement had read.
    pub fn note_commit(&mut self, statement: Shape, Question { asks, writes }: Question) {
        if asks != 0 {
            let question = &mut self.0.entry(statement).question;
            *question = Question { asks: question.asks | asks, writes: question.writes | writes };
        } else {
            self.0.touch(statement);
        }
    }

    /// Whether a transaction that begins with this statement takes the gate alone. It does until such
    /// transactions have shown that they are unlikely to deadlock.
    pub fn takes_gate(&self, first: Shape) -> bool {
        self.get(first).is_gated
    }

    /// Whether it does that for what such transactions have done, and not only as they are new.
    pub fn is_risky(&self, first: Shape) -> bool {
        let habit = self.get(first);
        habit.is_gated && habit.was_exposed
    }

    /// Whether a transaction that began with this statement has ever committed a write.
    pub fn begins_writers(&self, first: Shape) -> bool {
        self.get(first).begins_writers
    }

    /// Notes one that has.
    pub fn note_writer(&mut self, first: Shape) {
        self.0.entry(first).begins_writers = true;
    }

    /// Notes the end of a transaction that began with `first`.
    pub fn note_end(&mut self, first: Shape, exposure: Exposure) {
        let habit = self.0.entry(first);
        habit.was_exposed |= exposure != Exposure::None;
        habit.risk = match exposure {
            Exposure::Held => RISK_MAX,
            Exposure::Waited => RISK_MAX.min(habit.risk + RISK_OF_WAIT),
            Exposure::Untried => habit.risk,
            _ if habit.was_exposed => habit.risk.saturating_sub(1),
            _ => habit.risk.saturating_sub(RELIEF_UNEXPOSED),
        };
        habit.is_gated = habit.risk >= RISK_GATED || (habit.is_gated && habit.risk > 0);
    }

    fn get(&self, shape: Shape) -> Habit {
        self.0.get(shape).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HARMLESS: Question = Question { asks: 0, writes: 1 };

    #[test]
    fn a_lock_is_exclusive_from_the_first_write_of_what_its_statement_has_read() {
        let mut habits = Habits::default();
        (0..1000).for_each(|_| habits.note_commit(1, HARMLESS));
        assert_eq!(habits.question(1), None);
        habits.note_commit(1, Question { asks: 1, writes: 1 });
        (0..1000).for_each(|_| habits.note_commit(1, HARMLESS));
        assert_eq!(habits.question(1), Some(Question { asks: 1, writes: 1 }));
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
    fn a_transaction_that_had_no_company_is_no_proof() {
        let mut habits = Habits::default();
        (0..1000).for_each(|_| habits.note_end(1, Exposure::Untried));
        assert!(habits.takes_gate(1));
    }
}
