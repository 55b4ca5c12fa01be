//! Finds the FTS3 and FTS4 indexes whose only segment has words of deleted rows.
//!
//! A deletion writes the row's words once more, as marks that cancel them. Merging drops the marks, but
//! SQLite merges no lone segment. That has marks if the index lacked the row, as before a `rebuild`.

use fencepost_dbfile::words::quoted;
use rusqlite::Connection;

/// What is wrong with each, and what to do about it.
pub fn find(database: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut indexes = database.prepare(
        "SELECT name FROM sqlite_schema WHERE type = 'table' AND NOT rootpage
        AND name || '_segdir' IN (SELECT name FROM sqlite_schema)",
    )?;
    let mut found = Vec::new();
    for index in indexes.query_map([], |row| row.get::<_, String>(0))? {
        let index = index?;
        let [name, list, blocks] =
            ["", "_segdir", "_segments"].map(|end| quoted(&format!("{index}{end}")));
        // Each language and each length of prefixes has 1,024 levels of its own.
        let mut leaves = database.prepare(&format!(
            "WITH lone AS (SELECT * FROM {list} GROUP BY level / 1024 HAVING count(*) = 1)
            SELECT root FROM lone WHERE NOT start_block UNION ALL
            SELECT block FROM lone JOIN {blocks} ON blockid BETWEEN start_block AND leaves_end_block"
        ))?;
        let mut leaves = leaves.query([])?;
        while let Some(leaf) = leaves.next()? {
            if has_mark(leaf.get_ref(0)?.as_bytes().unwrap_or_default()).unwrap_or(true) {
                found.push(format!(
                    "the index {index:?} keeps words of deleted rows that no VACUUM clears; run INSERT \
                     INTO {name}({name}) VALUES ('rebuild'), or make it anew"
                ));
                break;
            }
        }
    }
    Ok(found)
}

/// A leaf lists words, each with its rows and their positions. A mark is a row without a position.
/// `None` if the leaf is damaged.
fn has_mark(mut leaf: &[u8]) -> Option<bool> {
    while !leaf.is_empty() {
        let (_shared, _word) = (number(&mut leaf)?, sized(&mut leaf)?);
        let mut rows = sized(&mut leaf)?;
        while !rows.is_empty() {
            let (_rowid, position) = (number(&mut rows)?, number(&mut rows)?);
            if position == 0 {
                return Some(true);
            }
            while number(&mut rows)? != 0 {}
        }
    }
    Some(false)
}

fn sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = number(bytes)?.try_into().ok()?;
    bytes.split_off(..length)
}

/// Unlike a b-tree's, these numbers begin with their lowest seven bits.
fn number(bytes: &mut &[u8]) -> Option<u64> {
    let last = bytes.iter().position(|byte| *byte < 0x80)?;
    Some(bytes.split_off(..=last)?.iter().rfold(0, |high, byte| high << 7 | u64::from(byte & 0x7F)))
}
