//! The tables, foreign keys and triggers of one state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use fencepost_dbfile::words::{from_token, starts_with, tokens, unquoted};
use fencepost_dbfile::{Owner, catalog};
use rusqlite::{Connection, Params, Row};

use super::table::Table;
use crate::rows::RECORD;

pub struct Trigger {
    pub name: String,
    pub table: String,
    pub sql: String,
    /// The tables that it writes, in lower case.
    pub writes: Vec<String>,
}

impl Trigger {
    fn new(name: String, table: String, sql: String) -> Self {
        let words = Vec::from_iter(tokens(&sql).map(str::to_ascii_lowercase));
        let words = Vec::from_iter(words.iter().map(String::as_str));
        let target = |at: usize| match words[at..] {
            ["begin" | ";", "update", "or", _, table, ..]
            | ["begin" | ";", "update", table, ..]
            | ["delete", "from", table, ..]
            | ["into", table, ..] => Some(unquoted(table)),
            _ => None,
        };
        let writes = (0..words.len()).filter_map(target).collect();
        Self { name, table, sql, writes }
    }

    pub fn is_on_update(&self) -> bool {
        let is = |word: &str, verb: &str| word.eq_ignore_ascii_case(verb);
        let mut words = tokens(&self.sql);
        let event = words.find(|it| ["DELETE", "INSERT", "UPDATE"].iter().any(|verb| is(it, verb)));
        event.is_some_and(|it| is(it, "UPDATE"))
    }

    /// Whether it inserts into the table, which is named in lower case, without giving a rowid.
    pub fn leaves_rowid_to(&self, table: &str) -> bool {
        let words = Vec::from_iter(tokens(&self.sql).map(|it| unquoted(it).to_ascii_lowercase()));
        let words = Vec::from_iter(words.iter().map(String::as_str));
        (0..words.len()).any(|at| match &words[at..] {
            ["into", name, "(", rest @ ..] if *name == table => {
                let mut columns = rest.iter().take_while(|it| **it != ")");
                !columns.any(|it| ["rowid", "_rowid_", "oid", "docid"].contains(it))
            }
            ["into", name, ..] => *name == table,
            _ => false,
        })
    }

    /// The statement that makes a temporary copy of it.
    pub fn temporary(&self) -> String {
        let second = tokens(&self.sql).nth(1).expect("it starts with CREATE TRIGGER");
        format!("CREATE TEMP {}", from_token(&self.sql, second))
    }

    /// Whether both are spelt alike, but for spacing, quotes and letter case.
    pub fn is_like(&self, other: &Self) -> bool {
        let plain = |word| unquoted(word).to_ascii_lowercase();
        tokens(&self.sql).map(plain).eq(tokens(&other.sql).map(plain))
    }
}

pub struct ForeignKey {
    pub parent: Arc<Table>,
    pub child: Arc<Table>,
    pub parent_columns: Vec<String>,
    pub child_columns: Vec<String>,
}

#[derive(Default)]
pub struct Schema {
    /// The number that each change of the schema raises.
    pub version: u32,
    /// The names and statements of all that the user has declared.
    pub declared: BTreeSet<(String, String)>,
    /// All but the virtual ones, in the order in which they were made.
    pub tables: Vec<Arc<Table>>,
    /// Their statements, by their names in lower case.
    pub virtual_tables: BTreeMap<String, String>,
    /// By the lower-case name of each table that holds a virtual table's data, that table's.
    pub shadows: BTreeMap<String, String>,
    /// In the order in which they were made, on which the order of their firing depends.
    pub triggers: Vec<Trigger>,
    pub keys: Vec<ForeignKey>,
    /// The tables with an index that not every SQLite may fill, and who may.
    pub owners: Vec<(String, Owner)>,
    /// The places in `tables`, by their names in lower case.
    places: BTreeMap<String, usize>,
}

impl Schema {
    pub fn read(db: &Connection) -> Result<Self> {
        let version: i32 = db.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        let mut this = Self { version: version.cast_unsigned(), ..Self::default() };
        let all = "SELECT type, name, tbl_name, coalesce(sql, ''), rootpage FROM sqlite_schema
            WHERE name NOT LIKE 'sqlite\\_%' ESCAPE '\\' ORDER BY rowid";
        for (kind, name, table, sql, root) in
            query::<(String, String, String, String, u32)>(db, all, [])?
        {
            if name != RECORD {
                this.declared.insert((name.clone(), sql.clone()));
            }
            match &*kind {
                "trigger" => this.triggers.push(Trigger::new(name, table, sql)),
                "table" if starts_with(&sql, &["CREATE", "VIRTUAL"]) => {
                    this.virtual_tables.insert(name.to_ascii_lowercase(), sql);
                }
                "table" => {
                    this.places.insert(name.to_ascii_lowercase(), this.tables.len());
                    this.tables.push(Table::read(db, name, sql, root)?.into());
                }
                _ => {}
            }
        }
        let shadows = "SELECT lower(name) FROM pragma_table_list WHERE type = 'shadow'";
        for (name,) in query::<(String,)>(db, shadows, [])? {
            let owner = name.rsplit_once('_').map_or(&*name, |(owner, _)| owner).into();
            this.shadows.insert(name, owner);
        }
        let indexes =
            "SELECT t.name, t.sql, coalesce(i.sql, '') FROM sqlite_schema i, sqlite_schema t
            WHERE i.type = 'index' AND t.type = 'table' AND t.name = i.tbl_name COLLATE NOCASE";
        for (name, table, index) in query::<(String, String, String)>(db, indexes, [])? {
            this.owners.extend(catalog::owner_of(&table, &index).map(|owner| (name, owner)));
        }
        for child in this.tables.clone() {
            this.read_keys(db, &child)?;
        }
        Ok(this)
    }

    /// A key whose parent table is missing binds nothing that an undo could put right.
    fn read_keys(&mut self, db: &Connection, child: &Arc<Table>) -> Result<()> {
        let sql =
            "SELECT id, `table`, `from`, `to` FROM pragma_foreign_key_list(?) ORDER BY id, seq";
        let all = query::<(i64, String, String, Option<String>)>(db, sql, [&*child.name])?;
        for pairs in all.chunk_by(|one, next| one.0 == next.0) {
            let Some(parent) = self.find(&pairs[0].1).cloned() else { continue };
            let named = Option::from_iter(pairs.iter().map(|pair| pair.3.clone()));
            let parent_columns = named.unwrap_or_else(|| parent.key.clone());
            let child_columns = Vec::from_iter(pairs.iter().map(|pair| pair.2.clone()));
            if parent_columns.len() == child_columns.len() {
                let child = child.clone();
                self.keys.push(ForeignKey { parent, child, parent_columns, child_columns });
            }
        }
        Ok(())
    }

    pub fn find(&self, table: &str) -> Option<&Arc<Table>> {
        self.places.get(&table.to_ascii_lowercase()).map(|at| &self.tables[*at])
    }

    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        self.find(name).with_context(|| format!("there is no table {name}"))
    }

    /// The virtual table whose data this table holds.
    pub fn owner_of(&self, table: &str) -> Option<&str> {
        self.shadows.get(&table.to_ascii_lowercase()).map(String::as_str)
    }

    pub fn triggers_on<'a>(&'a self, table: &'a str) -> impl Iterator<Item = &'a Trigger> {
        self.triggers.iter().filter(|it| it.table.eq_ignore_ascii_case(table))
    }

    /// Whether an undo runs it. What the others wrote is undone with the commit's other rows.
    pub fn runs(&self, trigger: &Trigger) -> bool {
        trigger.writes.iter().all(|table| self.virtual_tables.contains_key(table))
    }

    /// How many tables refer to this one, also through others. Outside a cycle, a child has fewer
    /// than its parent.
    pub fn descendants(&self, table: &str) -> usize {
        let (mut reached, mut next) = (BTreeSet::new(), vec![table]);
        while let Some(table) = next.pop() {
            if reached.insert(table) {
                let keys = self.keys.iter().filter(|key| *key.parent.name == *table);
                next.extend(keys.map(|key| &*key.child.name));
            }
        }
        reached.len()
    }
}

/// All rows of a query, as tuples.
pub fn query<T>(db: &Connection, sql: &str, params: impl Params) -> Result<Vec<T>>
where
    T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
{
    let mut statement = db.prepare_cached(sql)?;
    Ok(statement.query_map(params, |row| T::try_from(row))?.collect::<Result<_, _>>()?)
}
