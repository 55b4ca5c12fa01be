//! What a volume's statements have led to, by which their next runs take more locks than their text asks for.
//!
//! That only prevents deadlocks. No promise rests on it, as a volume forgets it all when it is idle.

use crate::recent::Recent;
use crate::{Question, Shape};

/// One volume's.
#[derive(Default)]
pub struct Habits(Recent<Habit>);

#[derive(Clone, Copy, Default)]
struct Habit {
    /// It asks nothing until the statement has led to a write of what it read.
    question: Question,
    begins_writers: bool,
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

    /// Whether a transaction that began with this statement has ever committed a write.
    pub fn begins_writers(&self, first: Shape) -> bool {
        self.get(first).begins_writers
    }

    /// Notes one that has.
    pub fn note_writer(&mut self, first: Shape) {
        self.0.entry(first).begins_writers = true;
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
}
