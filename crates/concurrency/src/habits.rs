//! What a volume's statements have led to, by which their next runs take more locks than their text asks for.
//!
//! That only prevents deadlocks. No promise rests on it, as a volume forgets it all when it is idle.

use crate::recent::Recent;
use crate::{Claims, Item, Question, Shape, Tree};

/// One volume's.
#[derive(Default)]
pub struct Habits {
    statements: Recent<Habit>,
    /// What queries have asked. Each has the bit of its position in a [`Question`], and later ones share those.
    asked: Vec<(Part, u64)>,
}

/// A tree, and whether it is taken as a whole.
type Part = (Tree, bool);

/// Any more share the last one's bit.
const ASKED_MAX: usize = 256;
/// A statement *seldom* leads to a write of what it read if fewer than one in so many of its commits have one.
const SELDOM: u32 = 5;
/// At so many commits a statement's counts are halved, so they follow a change of the programs.
const COMMITS_MAX: u32 = 256;

fn part_of(item: Item) -> Option<Part> {
    match item {
        Item::Row(tree, _) | Item::Key(tree, _) => Some((tree, false)),
        Item::Tree(tree) => Some((tree, true)),
        // No tree has the root 0.
        _ => item.is_stored().then_some((0, true)),
    }
}

#[derive(Clone, Copy, Default)]
struct Habit {
    /// It asks nothing until the statement has led to a write of what it read.
    question: Question,
    /// Its commits since then, and those of them that had such a write.
    commits: u32,
    writes: u32,
    begins_writers: bool,
}

impl Habit {
    fn note(&mut self, has_written: bool) {
        (self.commits, self.writes) = (self.commits + 1, self.writes + u32::from(has_written));
        if self.commits == COMMITS_MAX {
            (self.commits, self.writes) = (self.commits / 2, self.writes / 2);
        }
    }

    fn writes_seldom(self) -> bool {
        self.commits > SELDOM * (self.writes + 2)
    }
}

impl Habits {
    /// What a statement has been asked for, if it has led to a write of what it read.
    pub fn question(&self, statement: Shape) -> Option<Question> {
        Some(self.get(statement).question).filter(|it| it.asks != 0)
    }

    /// Adds to `locks` those columns of its `reads` that a statement has led to writes of. They are exclusive, as
    /// two that shared them would deadlock at their writes. A transaction that `is_retried` takes that risk if such
    /// writes are seldom, as when one query serves both a shop's carts and its deliveries.
    pub fn exclude(&self, statement: Shape, reads: &Claims, is_retried: bool, locks: &mut Claims) {
        let habit = self.get(statement);
        if habit.question.asks == 0 || (is_retried && habit.writes_seldom()) {
            return;
        }
        let asked = self.asked.iter().enumerate();
        for (_, (part, columns)) in asked.filter(|it| habit.question.asks & 1 << (it.0 % 64) != 0) {
            for (item, claim) in reads.iter().filter(|it| part_of(it.0) == Some(*part)) {
                locks.read(item, claim.read & columns, true);
            }
        }
    }

    /// Notes what a statement had read, and all that its transaction has committed.
    pub fn note_commit(&mut self, statement: Shape, reads: &Claims, writes: &Claims) {
        let mut asks = 0;
        for (item, claim) in reads.iter() {
            let columns = claim.read & writes.of(item).write;
            asks |= part_of(item).filter(|_| columns != 0).map_or(0, |it| self.bit(it, columns));
        }
        if asks == 0 && self.question(statement).is_none() {
            self.statements.touch(statement);
            return;
        }
        let habit = self.statements.entry(statement);
        habit.note(asks != 0);
        if asks == 0 {
            return;
        }
        let question = &mut habit.question;
        question.asks |= asks;
        for (item, claim) in writes.iter() {
            let is_written =
                |it: &(Part, u64)| Some(it.0) == part_of(item) && it.1 & claim.write != 0;
            let written = self.asked.iter().enumerate().filter(|it| is_written(it.1));
            written.for_each(|(at, _)| question.writes |= 1 << (at % 64));
        }
    }

    fn bit(&mut self, part: Part, columns: u64) -> u64 {
        let known = self.asked.iter().position(|it| it.0 == part && it.1 & columns != 0);
        let at = known.unwrap_or(self.asked.len().min(ASKED_MAX - 1));
        if at == self.asked.len() {
            self.asked.push((part, 0));
        }
        self.asked[at].1 |= columns;
        1 << (at % 64)
    }

    /// Whether a transaction that began with this statement has ever committed a write.
    pub fn begins_writers(&self, first: Shape) -> bool {
        self.get(first).begins_writers
    }

    /// Notes one that has.
    pub fn note_writer(&mut self, first: Shape) {
        self.statements.entry(first).begins_writers = true;
    }

    fn get(&self, shape: Shape) -> Habit {
        self.statements.get(shape).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claims(reads: bool, cells: &[(Tree, u64)]) -> Claims {
        let mut claims = Claims::default();
        for (tree, columns) in cells.iter().copied() {
            let row = Item::Row(tree, 7);
            if reads { claims.read(row, columns, false) } else { claims.write(row, columns) }
        }
        claims
    }

    #[test]
    fn a_lock_is_exclusive_from_the_first_write_of_what_its_statement_has_read() {
        let mut habits = Habits::default();
        let [reads, harmless] = [claims(true, &[(2, 1)]), claims(false, &[(2, 2)])];
        (0..1000).for_each(|_| habits.note_commit(1, &reads, &harmless));
        assert_eq!(habits.question(1), None);
        habits.note_commit(1, &reads, &claims(false, &[(2, 1)]));
        (0..1000).for_each(|_| habits.note_commit(1, &reads, &harmless));
        assert_eq!(habits.question(1), Some(Question { asks: 1, writes: 1 }));
    }

    fn exclusive(habits: &Habits, reads: &Claims, is_retried: bool) -> [u64; 2] {
        let mut locks = Claims::default();
        habits.exclude(1, reads, is_retried, &mut locks);
        [2, 3].map(|tree| locks.of(Item::Row(tree, 7)).exclusive)
    }

    #[test]
    fn only_the_columns_that_were_written_are_exclusive() {
        let (mut habits, reads) = (Habits::default(), claims(true, &[(2, 0b111), (3, 0b111)]));
        habits.note_commit(1, &reads, &claims(false, &[(2, 0b010)]));
        assert_eq!(exclusive(&habits, &reads, false), [0b010, 0]);
    }

    #[test]
    fn a_plain_begin_shares_what_it_seldom_writes_until_it_does_so_often() {
        let (mut habits, reads) = (Habits::default(), claims(true, &[(2, 1)]));
        for (one_in, expected) in [(1, 1), (15, 0), (3, 1)] {
            for commit in 0..500 {
                let column = if commit % one_in == 0 { 1 } else { 2 };
                habits.note_commit(1, &reads, &claims(false, &[(2, column)]));
            }
            assert_eq!([true, false].map(|it| exclusive(&habits, &reads, it)[0]), [expected, 1]);
        }
    }

    #[test]
    fn a_program_that_writes_many_columns_answers_no_question_about_another() {
        let mut habits = Habits::default();
        habits.note_commit(1, &claims(true, &[(2, 1)]), &claims(false, &[(2, 1)]));
        habits.note_commit(2, &claims(true, &[(3, 1)]), &claims(false, &[(3, u64::MAX), (2, 2)]));
        let [one, other] = [1, 2].map(|it| habits.question(it).unwrap());
        assert_eq!(one.asks & other.writes, 0);
    }
}
