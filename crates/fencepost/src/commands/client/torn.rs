//! Tells from its pages alone that a database was read in the middle of a transaction.
//!
//! A pipe shows no journal and no lock. SQLite's own check also finds fault with sound databases whose
//! program has other functions, collations or modules. So only the flaws count that none can explain.

use std::{collections::BTreeSet, fs::File, os::unix::fs::FileExt};

use anyhow::{Result, bail};
use fencepost::PAGE_BYTES;
use rusqlite::{Connection, ErrorCode, Row};

use super::sqlite_file::MAGIC;
use crate::commands::output::printable;

/// How the check begins a flaw of the trees, and what it puts before the name of an index.
const OF_PAGES: &str = "*** in database";
const OF_INDEX: [&str; 2] = [" missing from index ", "wrong # of entries in index "];
/// The first byte of a leaf of an index, and of a table.
const LEAF_KINDS: [u8; 2] = [10, 13];

/// Refuses a database from a pipe whose pages do not fit each other.
pub fn check(database: &Connection, file: &File, start: &[u8]) -> Result<()> {
    if !start.starts_with(MAGIC) {
        return match is_in_first_transaction(file)? {
            true => refuse("it has no header"),
            false => Ok(()),
        };
    }
    for pragma in ["integrity_check", "quick_check"] {
        let flaw = match first_flaw(database, pragma) {
            Ok(None) => break,
            Ok(Some(flaw)) => flaw,
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => {
                error.to_string()
            }
            // This check cannot run without something of the database's own program.
            Err(_) => continue,
        };
        return refuse(flaw.lines().last().unwrap_or_default());
    }
    Ok(())
}

fn refuse(flaw: &str) -> Result<()> {
    bail!(
        "the SQLite database from the pipe is damaged, or was read in the middle of a transaction \
         ({}); give `fencepost import` the file's name",
        printable(flaw)
    )
}

/// A new database's first page is zeros until its first commit, and others are written before that.
fn is_in_first_transaction(file: &File) -> Result<bool> {
    let mut page = [0; PAGE_BYTES];
    for number in 0..file.metadata()?.len() / PAGE_BYTES as u64 {
        file.read_exact_at(&mut page, number * PAGE_BYTES as u64)?;
        // After a header, they are the pages of a database within something else, such as a disk.
        if (number == 0 && page != [0; PAGE_BYTES]) || page.starts_with(MAGIC) {
            break;
        }
        if is_leaf(&page) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether it has the header of a table's or an index's leaf, and a place of its own for each cell.
fn is_leaf(page: &[u8; PAGE_BYTES]) -> bool {
    let number = |at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
    let (count, content) = (number(3), number(5));
    if !LEAF_KINDS.contains(&page[0]) || !(8 + 2 * count..PAGE_BYTES).contains(&content) {
        return false;
    }
    let cells = BTreeSet::from_iter((0..count).map(|cell| number(8 + 2 * cell)));
    cells.len() == count && cells.first() == Some(&content) && cells.last() < Some(&PAGE_BYTES)
}

fn first_flaw(database: &Connection, pragma: &str) -> rusqlite::Result<Option<String>> {
    database.pragma_update(None, "ignore_check_constraints", true)?;
    let plain = plain_indexes(database)?;
    let counts = |flaw: &String| {
        let mut names = OF_INDEX.iter().filter_map(|words| flaw.split_once(words));
        flaw.starts_with(OF_PAGES) || names.any(|(_, name)| plain.contains(name))
    };
    let mut check = database.prepare(&format!("PRAGMA {pragma}({})", i32::MAX))?;
    let mut flaws = check.query_map([], |row| row.get(0))?;
    flaws.find(|flaw| flaw.as_ref().map_or(true, counts)).transpose()
}

/// Those whose entries are the stored values of all rows, in the order of their bytes.
fn plain_indexes(database: &Connection) -> rusqlite::Result<BTreeSet<String>> {
    let all = |pragma, name: &str, holds: &mut dyn FnMut(&Row) -> rusqlite::Result<bool>| {
        let mut all = true;
        database.pragma(None, pragma, name, |row| holds(row).map(|it| all &= it)).map(|()| all)
    };
    let mut indexes =
        database.prepare("SELECT name, tbl_name FROM sqlite_schema WHERE type = 'index'")?;
    let mut plain = BTreeSet::new();
    for names in indexes.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))? {
        let (index, table): (String, String) = names?;
        // 2 marks a column that is computed when it is read, and -2 an expression.
        if all("table_xinfo", &table, &mut |it| Ok(it.get::<_, i64>("hidden")? != 2))?
            && all("index_list", &table, &mut |it| {
                Ok(it.get::<_, String>("name")? != index || !it.get::<_, bool>("partial")?)
            })?
            && all("index_xinfo", &index, &mut |it| {
                let is_binary = it.get::<_, String>("coll")?.eq_ignore_ascii_case("BINARY");
                Ok(is_binary && it.get::<_, i64>("cid")? != -2)
            })?
        {
            plain.insert(index);
        }
    }
    Ok(plain)
}
