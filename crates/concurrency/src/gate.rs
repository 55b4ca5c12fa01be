//! Keeps transactions apart that are likely to deadlock.
//!
//! A transaction passes the gate before its first lock, and is *inside* until it asks to commit. It goes in once
//! its [risks](crate::risks) with all who are inside add up to no more than 1. So harmless programs never wait,
//! those that rarely collide run a few at a time, and only those that often do run alone.
//!
//! The line goes by who began first. A later one may pass, but not so as to keep the first out.

use std::collections::{BTreeMap, BTreeSet};

use crate::TransactionNo;
use crate::risks::{Program, Risks};

/// One volume's. Its work grows with the number of programs, and not with its line.
#[derive(Default)]
pub struct Gate {
    pub risks: Risks,
    lines: Groups<Program>,
    /// Each with whether it has stalled.
    inside: Groups<(Program, bool)>,
}

type Groups<Key> = BTreeMap<Key, BTreeSet<TransactionNo>>;

impl Gate {
    pub fn join_line(&mut self, waiter: TransactionNo, program: Program) {
        self.lines.entry(program).or_default().insert(waiter);
    }

    pub fn enter(&mut self, member: TransactionNo, program: Program) {
        remove(&mut self.lines, program, member);
        self.inside.entry((program, false)).or_default().insert(member);
    }

    pub fn is_inside(&self, member: TransactionNo, program: Program) -> bool {
        let groups = [false, true].map(|it| self.inside.get(&(program, it)));
        groups.into_iter().flatten().any(|it| it.contains(&member))
    }

    /// One that has stalled keeps out only those with whom it is known to deadlock.
    pub fn note_stalled(&mut self, member: TransactionNo, program: Program, has_stalled: bool) {
        if remove(&mut self.inside, (program, !has_stalled), member) {
            self.inside.entry((program, has_stalled)).or_default().insert(member);
        }
    }

    /// Says whether it was inside or in the line.
    pub fn leave(&mut self, member: TransactionNo, program: Program) -> bool {
        remove(&mut self.lines, program, member)
            || [false, true].into_iter().any(|it| remove(&mut self.inside, (program, it), member))
    }

    /// The oldest in the line that may go in.
    pub fn next(&self) -> Option<(TransactionNo, Program)> {
        let heads = self.lines.iter().filter_map(|(it, line)| Some((*line.first()?, *it)));
        let (first, its_program) = heads.clone().min()?;
        let of_passers = self.risk(its_program, |inside| inside.range(first..).count());
        let may_enter = |(waiter, program): &(TransactionNo, Program)| {
            (*waiter == first
                || of_passers + self.risks.between(*program, its_program, false) <= 1.0)
                && self.risk(*program, BTreeSet::len) <= 1.0
        };
        heads.filter(may_enter).min()
    }

    /// Those that are inside, and count against `program`.
    pub fn blockers(&self, program: Program) -> impl Iterator<Item = TransactionNo> {
        let counts = move |it: &(Program, bool)| self.risks.between(program, it.0, it.1) > 0.0;
        self.inside.iter().filter(move |it| counts(it.0)).flat_map(|it| it.1).copied()
    }

    pub fn entries(&self) -> usize {
        self.lines.len() + self.inside.len()
    }

    fn risk(&self, program: Program, count: impl Fn(&BTreeSet<TransactionNo>) -> usize) -> f32 {
        let of_group = |((other, has_stalled), members): (&(Program, bool), _)| {
            count(members) as f32 * self.risks.between(program, *other, *has_stalled)
        };
        self.inside.iter().map(of_group).sum()
    }
}

fn remove<Key: Ord>(groups: &mut Groups<Key>, key: Key, member: TransactionNo) -> bool {
    let Some(group) = groups.get_mut(&key) else { return false };
    let was_there = group.remove(&member);
    if group.is_empty() {
        groups.remove(&key);
    }
    was_there
}
