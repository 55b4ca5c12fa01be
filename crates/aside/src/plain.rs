//! Declares a table anew, with the same records, and with only what one index needs of it.
//!
//! A writer's SQLite may work out a stored column differently from ours, so its value must be taken
//! as it is. Constraints and other generated columns may need the application's own functions and
//! collations, which we lack.

use anyhow::{Context, Result};
use fencepost_dbfile::words::{start_of, tokens, unquoted};
use rusqlite::Connection;

use crate::table::MALFORMED;

/// The `hidden` of a generated column that is not stored, in `pragma_table_xinfo`.
const VIRTUAL: u8 = 2;

struct Column {
    name: String,
    /// All that follows the name in the new declaration.
    rest: String,
    is_needed: bool,
    /// Empty, unless SQLite works its value out at each reading.
    expression: String,
}

/// A `CREATE TABLE` to put in the place of the table's own.
pub fn declaration(db: &Connection, table: &str, index_sql: &str) -> Result<String> {
    let facts = "SELECT s.sql, l.wr, l.strict FROM sqlite_schema s, pragma_table_list(?1) l
        WHERE s.type = 'table' AND s.name = ?1 COLLATE NOCASE";
    let (sql, is_without_rowid, is_strict): (String, bool, bool) =
        db.query_one(facts, [table], |row| row.try_into())?;
    let mut columns = columns(db, table, &sql)?;
    let mut unread = vec![index_sql.to_owned()];
    while let Some(text) = unread.pop() {
        for column in columns.iter_mut().filter(|column| !column.is_needed) {
            if tokens(&text).any(|word| unquoted(word).eq_ignore_ascii_case(&column.name)) {
                column.is_needed = true;
                unread.push(column.expression.clone());
            }
        }
    }
    let needed = columns.iter().filter(|column| column.is_needed);
    let mut parts =
        Vec::from_iter(needed.map(|column| format!("{} {}", quoted(&column.name), column.rest)));
    if is_without_rowid {
        let key = "SELECT name, coll, desc FROM pragma_index_xinfo(?) WHERE key ORDER BY seqno";
        let part = |(name, collation, is_down): (String, String, bool)| {
            let order = if is_down { "DESC" } else { "ASC" };
            format!("{} COLLATE {} {order}", quoted(&name), quoted(&collation))
        };
        let key: Vec<_> = db
            .prepare(key)?
            .query_map([table], |row| row.try_into().map(part))?
            .collect::<Result<_, _>>()?;
        parts.push(format!("PRIMARY KEY ({})", key.join(", ")));
    }
    let options = [is_without_rowid.then_some("WITHOUT ROWID"), is_strict.then_some("STRICT")];
    let options = Vec::from_iter(options.into_iter().flatten()).join(", ");
    Ok(format!("CREATE TABLE {}({}) {options}", quoted(table), parts.join(", ")))
}

fn columns(db: &Connection, table: &str, sql: &str) -> Result<Vec<Column>> {
    let facts = "SELECT name, type, hidden, pk AND NOT EXISTS (
            SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk'), dflt_value
        FROM pragma_table_xinfo(?1) ORDER BY cid";
    let facts: Vec<(String, String, u8, bool, Option<String>)> =
        db.prepare(facts)?.query_map([table], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let list = items(sql).into_iter().find(|item| item.starts_with('(')).context(MALFORMED)?;
    let list = items(&list[1..list.len() - 1]);
    let mut declared = list.split(|item| *item == ",");
    let column = |(name, kind, hidden, is_rowid, default): (_, String, _, _, Option<String>)| {
        let own = declared.next().context(MALFORMED)?;
        let after = |word| own.windows(2).rfind(|pair| pair[0].eq_ignore_ascii_case(word));
        let mut rest = if kind.is_empty() { kind } else { quoted(&kind) };
        if is_rowid {
            rest += " PRIMARY KEY";
        }
        // A row from before an ADD COLUMN lacks the value. A bare word there stands for a text.
        match default {
            Some(word) if tokens(&word).count() == 1 => rest += &format!(" DEFAULT {word}\n"),
            Some(expression) => rest += &format!(" DEFAULT ({expression}\n)"),
            None => {}
        }
        rest.extend(after("COLLATE").map(|pair| format!(" COLLATE {}", pair[1])));
        let mut expression = String::new();
        if hidden == VIRTUAL {
            expression = after("AS").context(MALFORMED)?[1].into();
            rest += &format!(" AS {expression}");
        }
        Ok(Column { name, rest, is_needed: hidden != VIRTUAL, expression })
    };
    facts.into_iter().map(column).collect()
}

/// The text's words, with each outermost pair of parentheses and all inside it as one.
fn items(sql: &str) -> Vec<&str> {
    let (mut items, mut depth, mut start) = (Vec::new(), 0, 0);
    for word in tokens(sql) {
        let at = start_of(sql, word);
        if depth == 0 {
            start = at;
        }
        depth += i32::from(word == "(") - i32::from(word == ")");
        if depth == 0 {
            items.push(&sql[start..at + word.len()]);
        }
    }
    items
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
