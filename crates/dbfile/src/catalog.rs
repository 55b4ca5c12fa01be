//! What in a schema not every SQLite can be trusted with.
//!
//! A volume is shared by the nodes' SQLite and by each till's. One that disagrees with an index on
//! an entry's value misses that row, and leaves the entry behind when it deletes the row. So an
//! index is shared only if it is made of [listed expressions](crate::expression). Any other has an
//! [`Owner`], and no other SQLite may search it or write to its table.

use std::collections::HashMap;

use fencepost_core::PageNo;

use crate::Schema;
use crate::rare::{Risk, is_risky};
use crate::records::{self, Outline};
use crate::stored::{Rewrite, Stored};
use crate::table::{Column, Decimals, Declaration, Owner};
use crate::words::{is, lexemes};

/// The default is that of an empty volume.
#[derive(Default)]
pub struct Catalog {
    /// The indexes that are not shared. If one `UNIQUE` constraint of a table is not, none counts as such.
    pub owned: Vec<Index>,
    /// The shared ones that have [rare values](crate::rare).
    pub watched: Vec<Watched>,
    pub(crate) tables: Vec<Table>,
}

/// A shared index that has rare values. The other fields are as in [`Index`].
#[allow(missing_docs)]
pub struct Watched {
    pub name: String,
    pub table: String,
    pub root: PageNo,
    pub table_root: PageNo,
    pub risk: Risk,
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
    stored: Option<Stored>,
}

impl Catalog {
    /// What cannot be read is left out, as SQLite opens no such database.
    pub fn of(schema: &Schema) -> Self {
        Self::for_sqlite(schema, Decimals::Exact)
    }

    /// The same for an SQLite that may share fewer indexes than the list has.
    pub fn for_sqlite(schema: &Schema, decimals: Decimals) -> Self {
        let (entries, mut this) = (schema.entries(), Self::default());
        let mut indexes = HashMap::<_, Vec<_>>::new();
        for index in entries.iter().filter(|entry| entry.kind == "index") {
            indexes.entry(index.table.to_ascii_lowercase()).or_default().push(index);
        }
        for table in entries.iter().filter(|entry| entry.kind == "table") {
            let Some(table_root) = table.root else { continue };
            let words = lexemes(&table.sql);
            let declaration = Declaration::new(&words, decimals);
            let indexes = indexes.remove(&table.name.to_ascii_lowercase()).unwrap_or_default();
            for index in &indexes {
                let (Some(root), own) = (index.root, lexemes(&index.sql)) else { continue };
                let [name, table, sql] = [&index.name, &table.name, &index.sql].map(String::clone);
                if let Some(owner) = declaration.owner_of(&own) {
                    this.owned.push(Index { name, table, sql, root, table_root, owner });
                } else if let Some(risk) = declaration.risk_of(&words, &own) {
                    this.watched.push(Watched { name, table, root, table_root, risk });
                }
            }
            let Declaration { fields, disputed, stored, .. } = declaration;
            let stored =
                if words.iter().any(|it| is_risky(it)) { stored_of(&words) } else { stored };
            this.tables.push(Table {
                name: table.name.clone(),
                stored,
                root: table_root,
                fields,
                disputed,
                indexes: indexes.len(),
            });
        }
        this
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
    Declaration::new(&lexemes(table), Decimals::Exact).owner_of(&lexemes(index))
}

/// A query for the `CREATE TABLE` of that name.
pub fn query_of_table(name: &str) -> String {
    let name = name.replace('\'', "''");
    format!("SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = '{name}' COLLATE NOCASE")
}

/// What the rows of a `CREATE TABLE` need before a `CREATE INDEX` on it, if anything.
pub fn rewrite_for(name: &str, table: &str, index: &str) -> Option<Rewrite> {
    stored_of(&lexemes(table))?.rewrite_for(name, index)
}

/// Until a column has an index, any till may store in it what it makes of a rare value.
fn stored_of(table: &[&str]) -> Option<Stored> {
    Declaration::new(table, Decimals::Unknown).stored
}

/// What to tell the writer of an `ALTER TABLE` that adds a column whose default versions read differently.
pub fn refusal_of_column(sql: &str) -> Option<String> {
    let words = lexemes(sql);
    let add = words.iter().position(|word| is(word, "ADD")).filter(|_| is(words[0], "ALTER"))?;
    let rest = &words[add + 1..];
    let column = Column::new(&rest[usize::from(is(rest.first()?, "COLUMN"))..], false)?;
    column.has_disputed_default().then(|| records::disputed(&column.name))
}
