//! What a commit's base vouches for, while its volume is deleted or its bucket is put back.
//!
//! Three writers each read the head, and at any later time commit to one of two pages. The volume
//! may be deleted once, and its history may once be cut back, as by a copy of the bucket.

use crate::{Protocol, Rules, Steps};

const WRITERS: usize = 3;
const PAGES: u8 = 2;
const OPERATOR: usize = WRITERS;

/// What a commit's right to follow other commits rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A commit conflicts with a later one that wrote or cut off its page.
    ChangedPageConflicts,
    /// A commit conflicts with a later deletion, even if the volume never had its page.
    DeletionConflicts,
    /// A base names its state by checksum as well as by LSN.
    BaseNamesItsChecksum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Commit {
    Write { writer: usize, page: u8 },
    Deletion,
}

impl Commit {
    fn writes(self, wanted: u8) -> bool {
        matches!(self, Self::Write { page, .. } if page == wanted)
    }
}

/// One volume's history, and what its writers have read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bases {
    history: Vec<Commit>,
    /// The history that each writer saw. Its length is the LSN, and it stands for the checksum.
    seen: [Option<Vec<Commit>>; WRITERS],
    has_committed: [bool; WRITERS],
    was_deleted: bool,
    was_put_back: bool,
}

impl Bases {
    fn accepts(&self, seen: &[Commit], page: u8, rules: Rules<Rule>) -> bool {
        let Some((base, later)) = self.history.split_at_checked(seen.len()) else { return false };
        let has_page = base.iter().any(|commit| commit.writes(page));
        let conflicts = |commit: &Commit| match commit {
            Commit::Deletion if rules.keep(Rule::DeletionConflicts) => true,
            Commit::Deletion => has_page && rules.keep(Rule::ChangedPageConflicts),
            write => write.writes(page) && rules.keep(Rule::ChangedPageConflicts),
        };
        (base == seen || rules.lack(Rule::BaseNamesItsChecksum)) && !later.iter().any(conflicts)
    }
}

impl Protocol for Bases {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self::default()]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        for writer in (0..WRITERS).filter(|writer| !self.has_committed[*writer]) {
            steps.add(writer, "reads", |next| next.seen[writer] = Some(self.history.clone()));
            let Some(seen) = &self.seen[writer] else { continue };
            for page in (0..PAGES).filter(|page| self.accepts(seen, *page, rules)) {
                steps.add(writer, "commits", |next| {
                    next.history.push(Commit::Write { writer, page });
                    next.has_committed[writer] = true;
                });
            }
        }
        if !self.was_deleted && !self.history.is_empty() {
            steps.add(OPERATOR, "deletes the volume", |next| {
                next.history.push(Commit::Deletion);
                next.was_deleted = true;
            });
        }
        for length in (0..self.history.len()).filter(|_| !self.was_put_back) {
            steps.add(OPERATOR, "puts a copy back", |next| {
                next.history.truncate(length);
                next.was_put_back = true;
            });
        }
    }

    fn broken(&self) -> Option<&'static str> {
        // Every commit is the last one in some state.
        let (&Commit::Write { writer, page }, before) = self.history.split_last()? else {
            return None;
        };
        match before.strip_prefix(self.seen[writer].as_deref()?) {
            None => Some("a commit joins the history that it read"),
            Some(unseen) if unseen.contains(&Commit::Deletion) => {
                Some("a commit joins the volume that it read, and not its successor")
            }
            Some(unseen) if unseen.iter().any(|commit| commit.writes(page)) => {
                Some("no update is lost")
            }
            Some(_) => None,
        }
    }

    fn is_goal(&self) -> bool {
        let is_remade = matches!(self.history[..], [_, Commit::Deletion, _]);
        is_remade && self.was_put_back && self.has_committed == [true; WRITERS]
    }
}
