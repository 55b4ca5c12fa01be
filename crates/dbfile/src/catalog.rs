//! What in a schema not every SQLite can be trusted with.
//!
//! A volume is shared by the nodes' SQLite and by each till's. One that disagrees with an index on
//! an entry's value misses that row, and leaves the entry behind when it deletes the row. So an
//! index is shared only if it is made of [listed expressions](crate::expression). Any other has an
//! [`Owner`], and no other SQLite may search it or write to its table.

use std::collections::{BTreeSet, HashMap, HashSet};

use fencepost_core::PageNo;

use crate::Schema;
use crate::column::Column;
use crate::fulltext::FullTexts;
use crate::lineage::Tangled;
use crate::rare::Risk;
use crate::records::{self, Outline};
use crate::schema::Entry;
use crate::stored::{Rewrite, Stored};
use crate::table::{Declaration, Owner};
use crate::uses::Use;
use crate::words::{is, token_list, tokens};

const NAME_CHARS_MAX: usize = 1000;
/// A word, and the value that it stands for in a list.
const BYTES_PER_WORD: usize = 96;

/// How an SQLite reads the decimals in a JSON document. That depends on its build, not only on its version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Decimals {
    /// As the nodes do.
    Exact,
    /// Some, such as 8766.206142, are off in their last bit.
    Inexact,
}

/// The default is that of an empty volume.
#[derive(Default)]
pub struct Catalog {
    /// The indexes that are not shared. If one `UNIQUE` constraint of a table is not, none counts as such.
    pub owned: Vec<Index>,
    /// The shared ones that have [rare values](crate::rare), unless it is the nodes' own catalog.
    pub watched: Vec<Watched>,
    pub(crate) tables: Vec<Table>,
}

/// A shared index that has rare values. The other fields are as in [`Index`].
#[allow(missing_docs)]
pub struct Watched {
    pub name: String,
    pub table: String,
    pub sql: String,
    pub root: PageNo,
    pub table_root: PageNo,
    pub risk: Risk,
    /// Then `root` is that of the table with its words, and each table that feeds it has one of these.
    pub is_full_text: bool,
}

impl Watched {
    /// Whether it is the same but for names.
    pub fn is(&self, other: &Self) -> bool {
        (self.root, self.table_root, &self.risk) == (other.root, other.table_root, &other.risk)
    }
}

/// An index that is not shared.
#[derive(Clone, Debug)]
pub struct Index {
    /// As the schema spells it.
    pub name: String,
    /// Its table's.
    pub table: String,
    /// Empty for that of a constraint.
    pub sql: String,
    /// The root of its b-tree.
    pub root: PageNo,
    /// That of its table's.
    pub table_root: PageNo,
    /// Who can keep it up, and why no other can.
    pub owner: Owner,
}

pub(crate) struct Table {
    pub name: String,
    pub root: PageNo,
    pub fields: usize,
    pub disputed: Vec<(usize, String)>,
    pub indexes: usize,
    pub numeric: BTreeSet<usize>,
    stored: Option<Stored>,
}

impl Catalog {
    /// For the nodes. What cannot be read is left out, as SQLite opens no such database.
    pub fn of(schema: &Schema) -> Self {
        Self::of_entries(&schema.entries(), None)
    }

    /// About the most memory that [`Catalog::of`] takes while it judges one statement.
    pub fn working_bytes(schema: &Schema) -> usize {
        let judged = schema.entries().into_iter().filter(|entry| entry.root.is_some());
        BYTES_PER_WORD * judged.map(|entry| tokens(&entry.sql).count()).max().unwrap_or_default()
    }

    /// For another SQLite, which may share fewer indexes than the list has.
    pub fn for_sqlite(schema: &Schema, decimals: Decimals) -> Self {
        let entries = schema.entries();
        let mut this = Self::of_entries(&entries, Some(decimals));
        this.watch_full_text(&entries);
        this.watched.iter_mut().for_each(|index| index.risk.encoding = schema.encoding);
        this
    }

    /// For a database that any build may have written. Each index in which one may have met a rare value
    /// counts as the nodes', and only such full-text indexes stay watched.
    pub fn of_file<E>(
        schema: &Schema,
        mut outline: impl FnMut(PageNo) -> Result<Option<Outline>, E>,
    ) -> Result<Self, E> {
        let (mut this, mut tables) = (Self::for_sqlite(schema, Decimals::Exact), HashMap::new());
        let mut seen = HashSet::new();
        for index in std::mem::take(&mut this.watched) {
            let doubts = match tables.get(&index.table_root) {
                Some(doubts) => *doubts,
                None => records::doubts(index.table_root, &mut seen, &mut outline)?,
            };
            tables.insert(index.table_root, doubts);
            match doubts.touch(&index.risk) {
                true if index.is_full_text => this.watched.push(index),
                true => {
                    let Watched { name, table, sql, root, table_root, .. } = index;
                    let owner = Owner::Nodes("rare values".into());
                    this.owned.push(Index { name, table, sql, root, table_root, owner });
                }
                false => {}
            }
        }
        Ok(this)
    }

    fn of_entries(entries: &[Entry], decimals: Option<Decimals>) -> Self {
        let mut this = Self::default();
        let mut indexes = HashMap::<_, Vec<_>>::new();
        for index in entries.iter().filter(|entry| entry.kind == "index") {
            indexes.entry(index.table.to_ascii_lowercase()).or_default().push(index);
        }
        for table in entries.iter().filter(|entry| entry.kind == "table") {
            let Some(table_root) = table.root else { continue };
            let declaration = Declaration::new(&token_list(&table.sql));
            let indexes = indexes.remove(&table.name.to_ascii_lowercase()).unwrap_or_default();
            for index in &indexes {
                let Some(root) = index.root else { continue };
                let [name, table, sql] = [&index.name, &table.name, &index.sql].map(String::clone);
                let owner = match declaration.judge_index(&token_list(&sql)) {
                    Err(owner) => owner,
                    Ok(risk) if decimals == Some(Decimals::Inexact) && risk.has(Use::Extract) => {
                        Owner::Nodes("the decimals in JSON, which some builds misread".into())
                    }
                    Ok(risk) if decimals.is_none() || risk.columns.is_empty() => continue,
                    Ok(risk) => {
                        let is_full_text = false;
                        let index =
                            Watched { name, table, sql, root, table_root, risk, is_full_text };
                        this.watched.push(index);
                        continue;
                    }
                };
                this.owned.push(Index { name, table, sql, root, table_root, owner });
            }
            let numeric = declaration.numeric();
            let Declaration { fields, disputed, stored, .. } = declaration;
            this.tables.push(Table {
                name: table.name.clone(),
                stored,
                root: table_root,
                fields,
                disputed,
                indexes: indexes.len(),
                numeric,
            });
        }
        this
    }

    fn watch_full_text(&mut self, entries: &[Entry]) {
        let (mut all, mut declarations) = (FullTexts::new(entries), HashMap::new());
        for entry in entries.iter().filter(|entry| entry.kind == "table" && entry.root.is_none()) {
            let Some((words, sources)) = all.judge(entry) else { continue };
            let named = &all.lineage.named;
            let Some(root) = named.get(&words).and_then(|table| table.root) else { continue };
            let watch = |table: &Entry, risk: Risk| {
                let table_root = table.root.filter(|_| !risk.columns.is_empty())?;
                // A copy for each table must not be long.
                let name = entry.name.chars().take(NAME_CHARS_MAX).collect();
                let (table, sql) = (table.name.clone(), String::new());
                Some(Watched { name, table, sql, root, table_root, risk, is_full_text: true })
            };
            match sources {
                Ok(sources) => {
                    self.watched.extend(sources.into_iter().filter_map(|(name, uses)| {
                        let table = named[&name];
                        let declare = || Declaration::new(&token_list(&table.sql));
                        watch(table, declarations.entry(name).or_insert_with(declare).held(uses))
                    }))
                }
                Err(Tangled) => {
                    let tables = entries.iter().filter(|entry| entry.kind == "table");
                    return self.watched.extend(tables.filter_map(|it| watch(it, Risk::of_all())));
                }
            }
        }
    }

    /// Those that only the nodes' SQLite may use.
    pub fn of_nodes(&self) -> impl Iterator<Item = &Index> {
        self.owned.iter().filter(|index| matches!(index.owner, Owner::Nodes(_)))
    }

    /// Those that call a function which the nodes lack. Nothing tells what their program keeps in
    /// them: libSQL leaves a vector index empty, and SQLite would take that for a table without rows.
    pub fn of_programs(&self) -> impl Iterator<Item = &Index> {
        self.owned.iter().filter(|index| matches!(index.owner, Owner::Program(_)))
    }

    /// Whether an index on some table may need a [`Rewrite`].
    pub fn has_unlisted_stored(&self) -> bool {
        self.tables.iter().any(|table| table.stored.is_some())
    }

    /// What the rows of its table need before the index can be trusted, if anything.
    pub fn rewrite_for(&self, index: &Index) -> Option<Rewrite> {
        let table = self.tables.iter().find(|table| table.name == index.table)?;
        table.stored.as_ref()?.rewrite_for(&table.name, &index.sql)
    }

    /// Why a node or a feed would misread this database even with the nodes' indexes rebuilt.
    pub fn refusal_of_import<E>(
        &self,
        outline: impl FnMut(PageNo) -> Result<Option<Outline>, E>,
    ) -> Result<Option<String>, E> {
        match self.of_programs().next() {
            Some(index) => Ok(Some(format!("{index}; drop it with the program that made it"))),
            None => records::flaw(&Self::default(), self, outline),
        }
    }
}

impl std::fmt::Display for Index {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "the index {:?} of table {:?} ", self.name, self.table)?;
        match &self.owner {
            Owner::Nodes(part) => write!(
                out,
                "belongs to the nodes, as versions of SQLite may differ on {}",
                part.replace(char::is_control, " ")
            ),
            Owner::Program(function) => {
                write!(out, "calls {}(), which a node's SQLite lacks", function.escape_debug())
            }
        }
    }
}

/// That of the index which a `CREATE INDEX` makes on a `CREATE TABLE`, unless it is shared.
pub fn owner_of(table: &str, index: &str) -> Option<Owner> {
    Declaration::new(&token_list(table)).judge_index(&token_list(index)).err()
}

/// A query for the `CREATE TABLE` of that name.
pub fn query_of_table(name: &str) -> String {
    let name = name.replace('\'', "''");
    format!("SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = '{name}' COLLATE NOCASE")
}

/// What the rows of a `CREATE TABLE` need before a `CREATE INDEX` on it, if anything.
pub fn rewrite_for(name: &str, table: &str, index: &str) -> Option<Rewrite> {
    Declaration::new(&token_list(table)).stored?.rewrite_for(name, index)
}

/// What to tell the writer of an `ALTER TABLE` that adds a column whose default versions read differently.
pub fn refusal_of_column(sql: &str) -> Option<String> {
    let words = token_list(sql);
    let add = words.iter().position(|word| is(word, "ADD")).filter(|_| is(words[0], "ALTER"))?;
    let rest = &words[add + 1..];
    let column = Column::new(&rest[usize::from(is(rest.first()?, "COLUMN"))..], false)?;
    column.has_disputed_default().then(|| records::disputed(&column.name))
}
