//! What later commits have done to a commit's rows, and to the rows to which those referred.
//!
//! Values alone cannot tell. A stock-take may count just what the commit had set, and SQLite gives the
//! id of a deleted row to the next one.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use anyhow::{Result, ensure};
use fencepost_client::{Event, Origin, Row, Value};
use fencepost_dbfile::words::quoted;

use super::history::{Place, Span};
use super::redefinition;
use super::scaling::{Scaling, Scalings};
use super::schema::query;
use super::state::{Link, State};
use super::table::{RowId, Table, digest};

/// So many of a table's highest ids are remembered.
const TOP_IDS: usize = 4096;
/// The place of no known column: the row was written anew, or in a column that was added later.
const OTHER_COLUMN: usize = usize::MAX;

/// Commits that are not undone. Those without a note never will be, and are all `None`.
type Commits = BTreeSet<Option<Place>>;

/// What has happened to one row since.
#[derive(Default)]
pub struct Touches {
    /// The commits that inserted or deleted a row with its key.
    whole: Commits,
    /// Those that updated it, by the column's place.
    columns: BTreeMap<usize, Commits>,
    /// Those of them that may really have deleted it, and given its id to a new row.
    doubts: Commits,
    /// Whether the last commit of `whole` deleted it.
    pub is_gone: bool,
    /// Whether that commit may have given it another key instead.
    pub may_have_moved: bool,
    /// The places of the columns that an earlier undo of this very commit has put back.
    pub put_back: BTreeSet<usize>,
}

impl Touches {
    /// Whether the row that has the key now, if any, is not the one that the commit left.
    pub fn is_replaced(&self) -> bool {
        !self.whole.is_empty()
    }

    pub fn may_be_replaced(&self) -> bool {
        self.columns.values().any(|commits| !commits.is_disjoint(&self.doubts))
    }

    pub fn has_column(&self, place: usize) -> bool {
        self.columns.get(&place).is_some_and(|commits| !commits.is_empty())
    }

    pub fn has_any_column(&self) -> bool {
        self.columns.values().any(|commits| !commits.is_empty())
    }
}

struct Watched {
    table: Arc<Table>,
    /// If it reuses keys, the highest of them. SQLite gives a new row one more than the highest, so
    /// a commit cannot have reused an id below that of a row which it left alone.
    top_ids: BTreeSet<i64>,
    /// The places of the columns in which a change of schema has changed values, as from pounds to pence.
    converted: BTreeSet<usize>,
    /// By the column's place, the power of ten by which plain updates have multiplied all its numbers.
    powers: BTreeMap<usize, i32>,
    /// The commits that may have done so, each with the column. Their states have yet to be read.
    scalings: Vec<(Place, usize, Scaling)>,
}

/// One table's rows in the later commit that is being read.
#[derive(Default)]
struct Seen {
    /// A `REPLACE` comes as two rows, which are joined here.
    rows: redefinition::Rows,
    /// The highest ids of those that it wrote.
    written_ids: BTreeSet<i64>,
    has_inserts: bool,
    scalings: Scalings,
}

pub struct Later<'a> {
    link: &'a Link,
    /// The commit that is to be undone.
    commit: Place,
    /// The commits that it has not read yet. The last span stays, and grows with the volume.
    unread: VecDeque<Span>,
    tables: BTreeMap<Arc<str>, Watched>,
    rows: HashMap<RowId, Touches>,
    /// For each undo, the commit at the start of its chain of undos, and whether it takes that back.
    /// The undo of an undo does not.
    chains: BTreeMap<Place, (Place, bool)>,
    /// The last commit that has undone some of it, or some of such an undo.
    pub last_undo: Option<Place>,
}

impl<'a> Later<'a> {
    /// Watches these rows from the state that the commit `made`, through the `spans` that follow it.
    pub fn new(
        link: &'a Link,
        made: &State,
        spans: Vec<Span>,
        rows: impl Iterator<Item = RowId>,
    ) -> Result<Self> {
        let rows = HashMap::from_iter(rows.map(|row| (row, Touches::default())));
        let mut tables = BTreeMap::new();
        for name in BTreeSet::from_iter(rows.keys().map(|row: &RowId| row.table.clone())) {
            let (table, mut top_ids) = (made.schema.table(&name)?.clone(), BTreeSet::new());
            if let Some(id) = table.key_terms("t").first().filter(|_| table.reuses_keys) {
                let sql =
                    format!("SELECT {id} FROM {} t ORDER BY 1 DESC LIMIT {TOP_IDS}", quoted(&name));
                top_ids.extend(query::<(i64,)>(&made.db, &sql, [])?.into_iter().map(|(id,)| id));
            }
            let (converted, powers, scalings) = Default::default();
            tables.insert(name, Watched { table, top_ids, converted, powers, scalings });
        }
        let (commit, unread) = (made.place.clone(), spans.into());
        Ok(Self { link, commit, unread, tables, rows, chains: BTreeMap::new(), last_undo: None })
    }

    /// The row must be one that it watches.
    pub fn of(&self, row: &RowId) -> &Touches {
        &self.rows[row]
    }

    /// Whether a later commit seems to have converted this column, so that an old value may not fit it.
    pub fn is_converted(&self, table: &str, place: usize) -> bool {
        let Watched { converted, powers, .. } = &self.tables[table];
        converted.contains(&place) || powers.get(&place).is_some_and(|power| *power != 0)
    }

    /// Reads up to a commit of its spans, or to a later one of the volume. Fails if a table's names no
    /// longer mean what they did.
    pub fn reach(&mut self, end: &Place) -> Result<()> {
        loop {
            let (is_last, span) = (self.unread.len() == 1, self.unread[0].clone());
            let has_end = span.after.volume == end.volume && (is_last || end.lsn <= span.last);
            self.read(&Span { last: if has_end { end.lsn } else { span.last }, ..span })?;
            if has_end {
                self.unread[0].after = end.clone();
                return Ok(());
            }
            self.unread.pop_front();
        }
    }

    fn read(&mut self, span: &Span) -> Result<()> {
        ensure!(span.after.lsn <= span.last, "the volume's history has been put back meanwhile");
        if span.after.lsn == span.last {
            return Ok(());
        }
        let names = Vec::from_iter(self.tables.keys().cloned());
        let (link, mut after) = (self.link, span.after.clone());
        let redefinitions = redefinition::find(link, span)?;
        // The states around a change of schema are read once its feed has ended.
        for last in redefinitions.iter().copied().chain([span.last]) {
            let (mut seen, mut open) = (BTreeMap::new(), None);
            let take = |mut part: Event| {
                let lsn = part.head.lsn;
                ensure!(
                    !matches!(part.rows.origin, Some(Origin::Import | Origin::Restore)),
                    "LSN {lsn} has since replaced the whole database"
                );
                let redefines = redefinitions.contains(&lsn);
                for row in std::mem::take(&mut part.rows.rows) {
                    self.gather(&row, redefines, &mut seen);
                }
                if !part.more && redefines {
                    open = Some(part);
                } else if !part.more {
                    self.note(&part, false, std::mem::take(&mut seen));
                }
                Ok(())
            };
            if after.lsn < last {
                // A feed that names no table would have all.
                let names = names.iter().map(|it| &**it).chain([crate::rows::RECORD]);
                link.follow(&Span { after, last }, names, take)?;
            }
            self.check_scalings()?;
            after = span.after.at(last);
            if let Some(commit) = open {
                self.check_tables(&after, &seen)?;
                self.note(&commit, true, seen);
            }
        }
        Ok(())
    }

    /// Keeps the watched rows, and all others too if the commit `redefines` tables.
    fn gather(&mut self, row: &Row, redefines: bool, seen: &mut BTreeMap<Arc<str>, Seen>) {
        let Some(Watched { table, top_ids, .. }) = self.tables.get_mut(&row.table) else { return };
        let (seen, id) = (seen.entry(row.table.clone()).or_default(), RowId::of(row));
        seen.has_inserts |= row.before.is_none();
        seen.scalings.note(table, row);
        if let (true, [Value::Integer(id)]) = (table.reuses_keys, &row.key.values[..]) {
            top_ids.remove(id);
            keep_top(&mut seen.written_ids, row.after.as_ref().map(|_| *id));
        }
        if redefines || self.rows.contains_key(&id) {
            let sides = seen.rows.entry(id).or_default();
            for (side, record) in sides.iter_mut().zip([&row.before, &row.after]) {
                if let Some(record) = record {
                    *side = Some(table.arrange(record).map(digest).collect());
                }
            }
        }
    }

    fn check_scalings(&mut self) -> Result<()> {
        for Watched { table, powers, scalings, .. } in self.tables.values_mut() {
            for (commit, at, scaling) in std::mem::take(scalings) {
                if scaling.is_whole(&State::open(self.link, &commit.previous())?, table, at)? {
                    *powers.entry(at).or_default() += scaling.power;
                }
            }
        }
        Ok(())
    }

    fn check_tables(&mut self, commit: &Place, seen: &BTreeMap<Arc<str>, Seen>) -> Result<()> {
        let before = State::open(self.link, &commit.previous())?;
        let after = State::open(self.link, commit)?;
        for (name, Watched { table, converted, .. }) in &mut self.tables {
            let none = redefinition::Rows::new();
            let rows = seen.get(name).map_or(&none, |it| &it.rows);
            converted.extend(redefinition::check(table, [&before, &after], rows)?);
        }
        Ok(())
    }

    fn note(&mut self, commit: &Event, redefines: bool, seen: BTreeMap<Arc<str>, Seen>) {
        let place = Place { volume: commit.volume.clone(), lsn: commit.head.lsn };
        let undone = Place::undone_by(commit);
        let chain = undone.clone().map(|undone| match self.chains.get(&undone) {
            Some((first, takes_back)) => (first.clone(), !takes_back),
            None => (undone, true),
        });
        self.chains.extend(chain.clone().map(|chain| (place.clone(), chain)));
        let (first, takes_back) = (chain.clone().map(|it| it.0), chain.is_some_and(|it| it.1));
        let is_own = first.as_ref() == Some(&self.commit);
        if is_own {
            self.last_undo = Some(place.clone());
        }
        let this = Some(place.clone()).filter(|_| !commit.note.is_empty());
        // A commit and its undo cancel each other, and the undo of that stands for the commit again.
        let count = |commits: &mut Commits| {
            if undone.is_none() {
                commits.insert(this.clone());
            } else if !(commits.remove(&undone) || takes_back && commits.remove(&first)) {
                commits.insert(if takes_back { this.clone() } else { first.clone() });
            }
        };
        for (name, Seen { rows, written_ids, has_inserts, scalings: found }) in seen {
            let Watched { table, top_ids, scalings, .. } =
                self.tables.get_mut(&name).expect("it is watched");
            let found = found.found().filter(|_| !is_own && !redefines);
            scalings.extend(found.map(|(at, scaling)| (place.clone(), at, scaling)));
            let highest_left_alone = top_ids.last().copied();
            keep_top(top_ids, written_ids);
            for (id, [old, new]) in rows {
                let Some(touches) = self.rows.get_mut(&id) else { continue };
                let update = old.as_ref().zip(new.as_ref());
                let mut columns = update.map_or_else(
                    || (0..table.columns.len()).collect(),
                    |(old, new)| differing(old, new),
                );
                if is_own {
                    touches.put_back.retain(|at| !columns.contains(at));
                    touches.put_back.extend(columns.into_iter().filter(|_| takes_back));
                    continue;
                }
                // An earlier release's undo changed the schema, but no rowid.
                let is_renumbered = redefines && undone.is_none() && table.is_loose(&id);
                let Some((old, _)) = update.filter(|_| !is_renumbered || columns.is_empty()) else {
                    count(&mut touches.whole);
                    (touches.is_gone, touches.may_have_moved) =
                        (new.is_none(), has_inserts || redefines);
                    continue;
                };
                let keeps =
                    |key: &Vec<usize>| key.iter().all(|at| old[*at] != 0 && !columns.contains(at));
                if table.reuses_keys
                    && id.key.0[0].as_integer() > highest_left_alone
                    && !(columns.is_empty() || table.other_keys.iter().any(keeps))
                    && undone.is_none()
                {
                    touches.doubts.insert(this.clone());
                }
                if columns.is_empty() && !redefines {
                    columns.push(OTHER_COLUMN);
                }
                columns.into_iter().for_each(|at| count(touches.columns.entry(at).or_default()));
            }
        }
    }
}

fn differing(old: &[u64], new: &[u64]) -> Vec<usize> {
    (0..old.len()).filter(|at| old[*at] != new[*at]).collect()
}

fn keep_top(ids: &mut BTreeSet<i64>, more: impl IntoIterator<Item = i64>) {
    ids.extend(more);
    while ids.len() > TOP_IDS {
        ids.pop_first();
    }
}
