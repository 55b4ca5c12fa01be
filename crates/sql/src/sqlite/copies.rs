//! Keeps a migration program from dropping the sales that came in the middle of a table's rebuild.
//!
//! Programs such as `drizzle-kit push` send each statement in a request of its own: they copy the
//! table, drop it, and rename the copy. So a node remembers what such a copy has read, and refuses the
//! `DROP` if that has changed. Another node may get the `DROP`, so a copy is also known by its usual
//! names or by its rows, and the two tables are then compared.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use fencepost_core::{Error, VolumeName};
use fencepost_dbfile::words::{quoted, starts_with, starts_with_any, tokens, unquoted};
use tokio::time::Instant;

use super::{Connection, scrub::text};
use crate::failure::{Failure, Stop};
use crate::hrana::Value;
use crate::mixing::table_after;

/// After this, a copy is taken for an archive, and its table may be dropped whatever it holds.
const KEPT_TIME: Duration = Duration::from_secs(3600);
/// Beyond this many, the oldest half are forgotten. A rebuild needs its own only for moments.
const KEPT_MAX: usize = 4096;
/// A copy's names take at most this much memory. If its columns' are longer, all columns count.
const NAMES_BYTES_MAX: usize = 1024;
/// So many of the newest tables are searched for a copy, each by so many of its first rows.
const SEARCHED_TABLES: usize = 16;
const SAMPLE_ROWS: usize = 256;

/// The latest copy of each volume's table. Any of the volume's connections may get the `DROP`.
static COPIES: Mutex<BTreeMap<(VolumeName, String), Copy>> = Mutex::new(BTreeMap::new());

#[derive(Clone)]
struct Copy {
    name: String,
    /// The columns that it may have read, or `None` for all.
    columns: Option<Vec<String>>,
    digest: Digest,
    /// Whether `CREATE TABLE AS` has made it. That gives no keys, so it is more often a backup than a
    /// rebuild's copy.
    is_bare: bool,
    made_at: Instant,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Digest {
    rows: u64,
    sum: u64,
}

/// Gives the name under which a table is rebuilt.
pub fn copy_of(table: &str) -> String {
    format!("__new_{table}")
}

impl Connection {
    /// Takes a statement that has just run outside a transaction, and remembers it if it has copied
    /// all rows of a table.
    pub fn note_copy(&mut self, sql: &str) -> Result<(), Failure> {
        if starts_with(sql, &["CREATE", "TABLE"])
            && !starts_with(sql, &["CREATE", "TABLE", "IF"])
            && let Some(new) = table_after("TABLE", sql)
        {
            // Any copy is of an earlier table with that name.
            copies().remove(&(self.disk().remote.volume.clone(), new));
        }
        match whole_copy(sql).map(|(name, table)| self.remember(sql, name, table)) {
            Some(Err(Stop::Request(failure))) => Err(failure),
            // The statement has committed, so it must not seem to have failed.
            _ => Ok(()),
        }
    }

    fn remember(&mut self, sql: &str, name: String, table: String) -> Result<(), Stop> {
        if name.len() + table.len() > NAMES_BYTES_MAX || !self.has_both(&table, &name)? {
            return Ok(());
        }
        let is_bare = starts_with(sql, &["CREATE"]);
        if is_bare && self.known_copy(&table)?.is_some_and(|copy| !copy.is_bare) {
            return Ok(());
        }
        let rows = match is_bare {
            true => self.count(&name)?,
            false => self.changes().0,
        };
        let words = Vec::from_iter(tokens(sql).map(|word| unquoted(word).to_ascii_lowercase()));
        let all = self.column_types(&quoted(&table))?.into_keys();
        let columns = Some(Vec::from_iter(all.filter(|column| words.contains(column))))
            .filter(|columns| columns.concat().len() <= NAMES_BYTES_MAX)
            .filter(|_| !tokens(sql).any(|word| word == "*"));
        // The limit keeps a statement that reads little, as for `max(id)`, from costing a scan.
        let digest = self.digest_of(&table, columns.as_deref(), rows)?;
        let Some(digest) = digest.filter(|digest| digest.rows == rows) else { return Ok(()) };
        let (key, mut copies) = ((self.disk().remote.volume.clone(), table), copies());
        if copies.len() >= KEPT_MAX {
            let mut times = Vec::from_iter(copies.values().map(|copy| copy.made_at));
            let median = *times.select_nth_unstable(KEPT_MAX / 2).1;
            copies.retain(|_, copy| copy.made_at > median);
        }
        copies.insert(key, Copy { name, columns, digest, is_bare, made_at: Instant::now() });
        Ok(())
    }

    /// The table's recent copy, if both still exist.
    fn known_copy(&mut self, table: &str) -> Result<Option<Copy>, Stop> {
        let known = copies().get(&(self.disk().remote.volume.clone(), table.into())).cloned();
        match known.filter(|copy| copy.made_at.elapsed() < KEPT_TIME) {
            Some(copy) if self.has_both(table, &copy.name)? => Ok(Some(copy)),
            _ => Ok(None),
        }
    }

    /// Fails if the table has a copy that lacks some of its changes.
    pub fn check_copy(&mut self, table: &str) -> Result<(), Stop> {
        let usual = copy_of(table);
        if self.has_both(table, &usual)? && self.differs(table, &usual)? {
            return Err(Failure::copy_differs(table, &usual).into());
        }
        // A request that has written may have made a copy of its own, and converted its values.
        let (known, has_written) = (self.known_copy(table)?, !self.disk().is_draft_blank());
        if let Some(Copy { name, columns, digest, is_bare, .. }) = &known
            && !(*is_bare && has_written)
            && self.digest_of(table, columns.as_deref(), digest.rows)? != Some(*digest)
        {
            return Err(refusal(table, "has changed since it was copied to", name));
        }
        if !has_written
            && let Some(name) = self.likely_copy(table)?
            && known.is_none_or(|copy| copy.name != name)
            && self.differs(table, &name)?
        {
            return Err(refusal(table, "differs from what seems to be its copy,", &name));
        }
        Ok(())
    }

    fn likely_copy(&mut self, table: &str) -> Result<Option<String>, Stop> {
        if let Some(name) = self.named_like_a_copy(table)? {
            return Ok(Some(name));
        }
        let newest = format!(
            "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0
            AND name NOT GLOB 'sqlite_*' ORDER BY rowid DESC LIMIT {SEARCHED_TABLES}"
        );
        let newest: Vec<[Value; 1]> = self.rows(&newest)?;
        let names = newest.iter().map(|[name]| text(name).to_ascii_lowercase());
        for name in names.take_while(|name| name != table) {
            if name == copy_of(table) {
                // It has been compared already.
                break;
            } else if self.shares_a_row(table, &name)? {
                // A copy that has grown past its table has taken that one's place.
                return Ok((self.count(&name)? <= self.count(table)?).then_some(name));
            }
        }
        Ok(None)
    }

    fn count(&mut self, table: &str) -> Result<u64, Stop> {
        Ok(self.digest(&format!("SELECT NULL FROM main.{}", quoted(table)))?.rows)
    }

    /// Whether the two tables share most of their columns, and one of their first rows is alike in those.
    fn shares_a_row(&mut self, table: &str, other: &str) -> Result<bool, Stop> {
        let tables = [table, other].map(quoted);
        let widths = [self.column_types(&tables[0])?.len(), self.column_types(&tables[1])?.len()];
        let terms = self.shared_values(&tables)?;
        // One column is alike in any two tables that number their rows.
        if terms.len() < 2 || widths.iter().any(|width| 2 * terms.len() < *width) {
            return Ok(false);
        }
        let (terms, mut samples) = (terms.join(", "), [BTreeSet::new(), BTreeSet::new()]);
        for (name, sample) in tables.iter().zip(&mut samples) {
            let first = format!("SELECT {terms} FROM main.{name} NOT INDEXED LIMIT {SAMPLE_ROWS}");
            self.hash_rows(&first, |hash| _ = sample.insert(hash))?;
        }
        Ok(!samples[0].is_disjoint(&samples[1]))
    }

    /// The newest table, if it has that table's name with a word such as `new` before or after it.
    fn named_like_a_copy(&mut self, table: &str) -> Result<Option<String>, Stop> {
        let newest = "SELECT name FROM main.sqlite_schema WHERE type = 'table'
            AND name NOT GLOB 'sqlite_*' ORDER BY rowid DESC LIMIT 1";
        let name = self.first_value(newest)?.map(|name| text(&name).to_ascii_lowercase());
        Ok(name.filter(|name| {
            let rest = name.strip_suffix(table).or(name.strip_prefix(table)).unwrap_or_default();
            *name != copy_of(table)
                && rest.split('_').any(|it| ["new", "tmp", "temp"].contains(&it))
        }))
    }

    fn has_both(&mut self, table: &str, copy: &str) -> Result<bool, Stop> {
        let [table, copy] = [table, copy].map(|name| name.replace('\'', "''"));
        let both = format!(
            "SELECT 1 FROM main.sqlite_schema WHERE type = 'table'
            AND name COLLATE NOCASE IN ('{table}', '{copy}') LIMIT 1 OFFSET 1"
        );
        Ok(self.first_value(&both)?.is_some())
    }

    /// Reads one row more than are `expected` at most. `None` if those columns cannot be read.
    fn digest_of(
        &mut self,
        table: &str,
        columns: Option<&[String]>,
        expected: u64,
    ) -> Result<Option<Digest>, Stop> {
        let table = quoted(table);
        let all = Vec::from_iter(self.column_types(&table)?.into_keys());
        let terms =
            columns.unwrap_or(&all).iter().map(|it| format!("CAST({} AS BLOB)", quoted(it)));
        let terms = Vec::from_iter(terms.chain(["NULL".into()])).join(", ");
        match self.digest(&format!("SELECT {terms} FROM main.{table} LIMIT {}", expected + 1)) {
            Err(Stop::Statement(_)) => Ok(None),
            digest => digest.map(Some),
        }
    }

    /// Whether the two tables differ in the columns that they share.
    fn differs(&mut self, table: &str, copy: &str) -> Result<bool, Stop> {
        let tables = [table, copy].map(quoted);
        let terms = [vec!["x''".to_owned()], self.shared_values(&tables)?].concat().join(", ");
        let [old, new] = tables.map(|it| format!("SELECT {terms} FROM main.{it}"));
        Ok(self.digest(&old)? != self.digest(&new)?)
    }

    /// For each column that both tables have, an expression that gives its value as a blob.
    fn shared_values(&mut self, [old, new]: &[String; 2]) -> Result<Vec<String>, Stop> {
        let (kept, mut terms) = (self.column_types(new)?, Vec::new());
        for (name, old_type) in self.column_types(old)? {
            let Some(new_type) = kept.get(&name) else { continue };
            let mut value = quoted(&name);
            // A change of the column's type may have converted between numbers and text.
            if affinity(new_type) != affinity(&old_type) {
                value = format!(
                    "iif(CAST({value} AS NUMERIC) = {value}, CAST({value} AS REAL), {value})"
                );
            }
            terms.push(format!("CAST({value} AS BLOB)"));
        }
        Ok(terms)
    }

    /// Of a query's rows of blobs, in any order. Sorting a large table would pass a request's memory.
    fn digest(&mut self, query: &str) -> Result<Digest, Stop> {
        let mut digest = Digest::default();
        self.hash_rows(query, |hash| {
            digest = Digest { rows: digest.rows + 1, sum: digest.sum.wrapping_add(hash) };
        })?;
        Ok(digest)
    }

    fn hash_rows(&mut self, query: &str, mut take: impl FnMut(u64)) -> Result<(), Stop> {
        let Some(mut query) = self.prepare(query)?.0 else { return Ok(()) };
        while self.step(&mut query)? {
            let mut row = DefaultHasher::new();
            for column in 0..query.column_count() {
                match query.value(column)? {
                    Value::Blob { value } => Some(value),
                    _ => None,
                }
                .hash(&mut row);
            }
            take(row.finish());
        }
        Ok(())
    }

    fn column_types(&mut self, quoted_table: &str) -> Result<BTreeMap<String, String>, Stop> {
        let columns: Vec<[Value; 3]> =
            self.rows(&format!("PRAGMA main.table_info({quoted_table})"))?;
        let plain = |value| text(value).to_ascii_lowercase();
        Ok(columns.iter().map(|[_, name, kind]| (plain(name), plain(kind))).collect())
    }
}

fn refusal(table: &str, how: &str, copy: &str) -> Stop {
    Error::Invalid(format!(
        "{table:?} {how} {copy:?}, as after a sale in the middle of a rebuild, so it was not dropped. \
         Start the rebuild again, as one transaction. To drop the table as it is, put the DROP \
         between BEGIN and COMMIT"
    ))
    .into()
}

fn copies() -> MutexGuard<'static, BTreeMap<(VolumeName, String), Copy>> {
    COPIES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The copy and its table, if the statement fills the one from the other with no condition.
fn whole_copy(sql: &str) -> Option<(String, String)> {
    let is = |word: &str, keyword| word.eq_ignore_ascii_case(keyword);
    let keyword = match starts_with_any(sql, &["INSERT", "REPLACE"]) {
        true => "INTO",
        // With IF NOT EXISTS it may have copied nothing.
        false if starts_with(sql, &["CREATE", "TABLE", "IF"]) => return None,
        false => starts_with(sql, &["CREATE", "TABLE"]).then_some("TABLE")?,
    };
    let mut words = tokens(sql).take_while(|word| !is(word, "VALUES"));
    words.find(|word| is(word, "FROM"))?;
    if words.any(|word| is(word, "WHERE")) {
        return None;
    }
    table_after(keyword, sql).zip(table_after("FROM", sql))
}

/// How SQLite converts what is stored in a column of this type, given in lower case.
fn affinity(declared: &str) -> &'static str {
    let has = |parts: &[&str]| parts.iter().any(|part| declared.contains(part));
    match () {
        () if has(&["int"]) => "numeric",
        () if has(&["char", "clob", "text"]) => "text",
        () if has(&["blob"]) || declared.is_empty() => "none",
        () if has(&["real", "floa", "doub"]) => "real",
        () => "numeric",
    }
}
