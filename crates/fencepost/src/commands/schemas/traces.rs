//! Proves that a database has no byte of a deleted row, from its content alone.
//!
//! Its history cannot prove that, as a `VACUUM` says nothing of the rows that are deleted after it.
//! journal/proof-of-erasure.md has the other ways that were weighed.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result};
use fencepost_core::{PAGE_BYTES, Page, PageNo};
use fencepost_dbfile::header::{self, HEADER_BYTES};
use fencepost_dbfile::samples::{Field, query_of_row};
use fencepost_dbfile::{rtree, traces, words::quoted};
use rusqlite::{Connection, ErrorCode};
use tempfile::NamedTempFile;

/// What a database has of its deleted rows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Traces {
    #[default]
    None,
    /// Each row lies where a `VACUUM` puts it, with other litter between them than this SQLite leaves.
    /// That is the work of another SQLite's `VACUUM`, or else only a table's last rows were deleted.
    AsAfterVacuum,
    Possible,
}

/// Examines the database in a temporary file, which stays as it is.
pub fn find(copy: &Path) -> Result<Traces> {
    let (file, mut database) = (File::open(copy)?, Connection::open(copy)?);
    let mut look = || {
        if traces::has_free_pages(&read(&file, 0)?) || are_in_tables(&*database.transaction()?)? {
            return Ok(Traces::Possible);
        }
        find_in_pages(&file, &database)
    };
    look().or_else(|error: anyhow::Error| {
        // What this SQLite cannot run proves nothing, as with a collation of the shop's program.
        match error.downcast_ref().map(rusqlite::Error::sqlite_error_code) {
            Some(None | Some(ErrorCode::Unknown | ErrorCode::DatabaseCorrupt)) => {
                Ok(Traces::Possible)
            }
            _ => {
                Err(error
                    .context("cannot examine a copy in the temporary folder, which TMPDIR names"))
            }
        }
    })
}

/// Looks at the indexes and statistics that `VACUUM` copies as they are. It may write to them.
fn are_in_tables(database: &Connection) -> rusqlite::Result<bool> {
    let mut tables =
        database.prepare("SELECT name, sql FROM sqlite_schema WHERE type = 'table'")?;
    let tables = tables.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?;
    for (name, sql) in tables.collect::<Result<Vec<(String, String)>, _>>()? {
        let has_row = |query: &str| database.prepare(query)?.exists([]);
        let is_found = if let Some(query) = traces::query_of_segments(&name, &sql) {
            has_row(&query)?
        } else if let Some(clear) = rtree::clear_unused(&name, &sql) {
            database.execute(&clear, [])? > 0
        } else if name == "sqlite_stat4" {
            has_sample_of_lost_row(database)?
        } else {
            matches!(&*name, "sqlite_stat2" | "sqlite_stat3")
                && has_row(&format!("SELECT 1 FROM {name}"))?
        };
        if is_found {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_sample_of_lost_row(database: &Connection) -> rusqlite::Result<bool> {
    let mut samples = database.prepare(
        "SELECT tbl, idx, sample, ifnull((SELECT sql FROM sqlite_schema \
         WHERE type = 'index' AND name = idx), '') FROM sqlite_stat4",
    )?;
    let mut samples = samples.query([])?;
    while let Some(row) = samples.next()? {
        let (table, index, sample, sql): (String, String, Vec<u8>, String) = row.try_into()?;
        let mut fields = database.prepare(&format!("PRAGMA index_xinfo({})", quoted(&index)))?;
        let fields = fields.query_map([], |field| {
            Ok(Field::new(field.get(1)?, &field.get::<_, Option<String>>(2)?.unwrap_or_default()))
        })?;
        match query_of_row(&table, &sql, &fields.collect::<Result<Vec<_>, _>>()?, &sample) {
            Some(query) if database.prepare(&query)?.exists([])? => {}
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// Even `VACUUM` leaves litter, as it moves rows between pages. But it reads only live rows, so a page
/// is clean if a new `VACUUM` writes the very same one.
fn find_in_pages(file: &File, database: &Connection) -> Result<Traces> {
    let usable = header::usable_bytes(&read(file, 0)?).context("its pages have another size")?;
    let (length, fresh) = (file.metadata()?.len(), NamedTempFile::new()?);
    let page_count = (length / PAGE_BYTES as u64).try_into()?;
    let litter = traces::Litter::find(page_count, usable, |page| read(file, page))?;
    if litter.pages.is_empty() {
        return Ok(Traces::None);
    }
    database.execute("VACUUM INTO ?", [fresh.path().to_string_lossy()])?;
    if fresh.as_file().metadata()?.len() != length {
        return Ok(Traces::Possible);
    }
    let mut found = Traces::None;
    let versions = |page| io::Result::Ok([read(file, page)?, read(fresh.as_file(), page)?]);
    for &page in &litter.pages {
        let (start, [own, new]) = (if page == 0 { HEADER_BYTES } else { 0 }, versions(page)?);
        if own[start..] != new[start..] {
            found = Traces::AsAfterVacuum;
        }
    }
    for page in (0..page_count).filter(|_| found != Traces::None) {
        if !litter.is_only_difference(page, versions(page)?) {
            return Ok(Traces::Possible);
        }
    }
    Ok(found)
}

fn read(file: &File, page: PageNo) -> io::Result<Page> {
    let mut bytes = vec![0; PAGE_BYTES];
    file.read_exact_at(&mut bytes, u64::from(page) * PAGE_BYTES as u64)?;
    Ok(bytes.into())
}
