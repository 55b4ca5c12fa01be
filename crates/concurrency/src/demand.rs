//! How many more ids an open transaction may want, by what its *program* has drawn before.
//!
//! Transactions are of one program if they begin with the same statement, and take their places with
//! the same. A wrong forecast fails one, while no forecast only makes others wait. So there is none
//! without good evidence.

use rustc_hash::FxHashMap;

use crate::Tree;

/// Ids grow at most this many times as fast as rows, since many programs keep them in 32 bits.
pub const IDS_PER_ROW_MAX: i64 = 4;
/// A program's last two periods of this many commits count. So even one whose largest transactions
/// come without warning outgrows a block at most about once in a period.
const PERIOD_COMMITS: i64 = 16_384;
/// With fewer commits than this, nothing is forecast.
const SAMPLES_LEAST: i64 = 16;
/// With this many, a program is not expected in a table to which it has never come.
const SAMPLES_APART: i64 = 64;
/// With this many, none of its transactions is expected to be larger than the largest so far.
const SAMPLES_AMPLE: i64 = 256;
/// A program under a plain `BEGIN` tries again, so each of its commits counts this often towards the two least of
/// those. Until then its transactions draw their ids one after another, as they do whenever a home is new.
const RETRIED_WEIGHT: i64 = 4;

/// What one transaction has drawn in one table.
#[derive(Clone, Copy, Default)]
pub struct Drawn {
    pub rows: i64,
    /// Those of its first statement there, once that has ended.
    pub first_rows: Option<i64>,
}

/// One program's.
#[derive(Default)]
pub struct Demand {
    /// Whether it begins with a plain `BEGIN`.
    pub is_retried: bool,
    /// In this period, and in the last.
    commits: [i64; 2],
    tables: FxHashMap<Tree, [Usage; 2]>,
    outgrown: Option<Outgrown>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The commits that drew there.
    visits: i64,
    rows: i64,
    /// The most that one of them drew.
    rows_max: i64,
    /// Whether any drew more after its first statement there.
    has_returned: bool,
}

/// A transaction has failed for want of ids, and only its next try, if any, can show how many it needs.
struct Outgrown {
    table: Tree,
    rows: i64,
    commits_left: i64,
}

impl Usage {
    fn and(self, other: Self) -> Self {
        Self {
            visits: self.visits + other.visits,
            rows: self.rows + other.rows,
            rows_max: self.rows_max.max(other.rows_max),
            has_returned: self.has_returned || other.has_returned,
        }
    }

    /// `None` if a block that is safe would leave too many gaps.
    fn block_size(self) -> Option<i64> {
        let affordable = (IDS_PER_ROW_MAX - 1) * self.rows / self.visits.max(1);
        let safe = if self.visits < SAMPLES_AMPLE { self.rows_max * 3 / 2 } else { self.rows_max };
        (safe <= affordable).then_some(affordable.min(self.slack() * self.rows_max))
    }

    /// A table that always gets as many rows needs no slack, and then has no gaps.
    fn slack(self) -> i64 {
        if self.rows == self.visits * self.rows_max { 1 } else { 2 }
    }
}

impl Demand {
    /// How many more ids to keep for a transaction that has `drawn` so far. With `None`, those behind it
    /// must wait. `usual` is what another program takes of this table.
    pub fn forecast(&self, table: Tree, drawn: Option<Drawn>, usual: i64) -> Option<i64> {
        let (commits, usage) = (self.commits.iter().sum::<i64>(), self.usage(table));
        if self.weigh(commits) < SAMPLES_LEAST
            || self.outgrown.as_ref().is_some_and(|it| it.table == table)
        {
            return None;
        }
        match drawn {
            Some(drawn) if drawn.rows > usage.rows_max.max(1) * 2 => None,
            Some(_) if !usage.has_returned && self.weigh(usage.visits) >= SAMPLES_LEAST => Some(0),
            Some(_) if usage.visits < SAMPLES_LEAST => None,
            Some(drawn) => Some(usage.block_size()? - drawn.rows).filter(|more| *more >= 0),
            // To wait until it comes leaves no gap, and costs little, as it commits first anyway.
            None if 8 * usage.visits >= 7 * commits => None,
            None if usage.visits == 0 => Some(usual),
            None if usage.visits < SAMPLES_LEAST => None,
            None => usage.block_size(),
        }
    }

    /// Whether it is known in which tables its transactions draw.
    pub fn has_known_tables(&self) -> bool {
        self.weigh(self.commits.iter().sum()) >= SAMPLES_APART
    }

    /// Whether its transactions need no block in this table.
    pub fn stays_out_of(&self, table: Tree) -> bool {
        self.has_known_tables()
            && !self.tables.contains_key(&table)
            && self.outgrown.as_ref().is_none_or(|it| it.table != table)
    }

    /// What a transaction needs in each table, if it is to pass a slow one. `first` is where it draws first.
    pub fn sizes_in_gaps(&self, first: Tree) -> Option<Vec<(Tree, i64)>> {
        let size = |table: &Tree| (*table, self.usage(*table).slack() * self.most(*table));
        (self.has_known_tables() && self.outgrown.is_none() && self.tables.contains_key(&first))
            .then(|| self.tables.keys().map(size).collect())
    }

    /// The most that a transaction has drawn, and at least 1.
    pub fn most(&self, table: Tree) -> i64 {
        self.usage(table).rows_max.max(1)
    }

    pub fn note_outgrown(&mut self, table: Tree, rows: i64) {
        self.outgrown = Some(Outgrown { table, rows, commits_left: PERIOD_COMMITS });
    }

    pub fn note_commit(&mut self, tables: impl Iterator<Item = (Tree, Drawn)>) {
        for (table, Drawn { rows, first_rows }) in tables {
            let has_returned = first_rows.is_some_and(|first| rows > first);
            let usage = &mut self.tables.entry(table).or_default()[0];
            *usage = usage.and(Usage { visits: 1, rows, rows_max: rows, has_returned });
            self.outgrown.take_if(|it| it.table == table && it.rows <= rows);
        }
        self.outgrown.take_if(|it| {
            it.commits_left -= 1;
            it.commits_left == 0
        });
        self.commits[0] += 1;
        if self.commits[0] == PERIOD_COMMITS {
            self.commits = [0, PERIOD_COMMITS];
            self.tables.retain(|_, usage| {
                *usage = [Usage::default(), usage[0]];
                usage[1].visits > 0
            });
        }
    }

    fn weigh(&self, samples: i64) -> i64 {
        samples * if self.is_retried { RETRIED_WEIGHT } else { 1 }
    }

    fn usage(&self, table: Tree) -> Usage {
        self.tables.get(&table).map(|[now, before]| now.and(*before)).unwrap_or_default()
    }
}
