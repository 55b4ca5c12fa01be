//! What the nodes' SQLite, which this command has too, makes of a file that another has written.

use std::collections::BTreeSet;
use std::{fs::File, io, os::unix::ffi::OsStrExt, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, bail, ensure};
use fencepost::{PAGE_BYTES, Page, PageNo};
use fencepost_dbfile::{Catalog, Rewrite, Schema, header};
use fencepost_dbfile::{catalog::Index, records::Outline, words::quoted};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::commands::output::{printable, remark};

/// Refuses a file that a node or a feed would misread, and otherwise gives its schema.
pub fn check(file: &File, page_count: u32) -> Result<Schema> {
    let read = |page| read(file, page_count, page);
    let Some(first) = read(0)? else { return Ok(Schema::default()) };
    ensure!(!header::is_encrypted(&first), "{}", header::ENCRYPTED);
    if header::usable_bytes(&first).is_none() || !header::is_sqlite(&first) {
        return Ok(Schema::default());
    }
    let schema = schema(file, page_count)?;
    let outline = |page| read(page).map(|data| Outline::with_values(page, data?, &first));
    Catalog::of(&schema).refusal_of_import(outline)?.map_or(Ok(schema), |flaw| bail!(flaw))
}

/// Its indexes of the nodes, and those that it watches, are to be rebuilt.
pub fn distrusted(file: &File, page_count: u32, schema: &Schema) -> io::Result<Catalog> {
    let first = read(file, page_count, 0)?;
    Catalog::of_file(schema, |page| {
        read(file, page_count, page).map(|data| Outline::with_values(page, data?, first.as_ref()?))
    })
}

pub fn schema(file: &File, page_count: u32) -> io::Result<Schema> {
    Schema::read(|page| read(file, page_count, page))
}

fn read(file: &File, page_count: u32, page: PageNo) -> io::Result<Option<Page>> {
    let (mut data, offset) = (vec![0; PAGE_BYTES], u64::from(page) * PAGE_BYTES as u64);
    (page < page_count)
        .then(|| file.read_exact_at(&mut data, offset).map(|()| data.into()))
        .transpose()
}

/// Takes no lock, and so never fails the file's own program.
pub fn open(path: &Path) -> Result<Connection> {
    let path = path.canonicalize()?;
    let name = percent_encode(path.as_os_str().as_bytes(), NON_ALPHANUMERIC);
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    Ok(Connection::open_with_flags(format!("file:{name}?immutable=1"), flags)?)
}

/// Refuses a database of another dialect or format. One that is only damaged may come, as a node
/// tells that as any SQLite does, and a damaged backup may be all that there is. Says if it can be read.
pub fn check_schema(database: &Connection, start: &[u8]) -> Result<bool> {
    let Err(error) = database.prepare("SELECT 1 FROM sqlite_schema") else { return Ok(true) };
    let why = printable(&error.to_string()).to_string();
    let is_damage = error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt);
    if is_damage && header::reserves_bytes(start) {
        bail!("SQLite cannot read its schema ({why}); if it is encrypted, import a decrypted copy");
    }
    ensure!(
        is_damage && !fencepost_dbfile::is_other_dialect(&why),
        "the nodes' SQLite {} cannot read it ({why}); remove what only its own program knows, or \
         load its rows as SQL",
        rusqlite::version()
    );
    remark(format_args!("Warning: the database is damaged, so SQL will fail on it: {why}"));
    Ok(false)
}

/// Has this SQLite work out every entry of the nodes' indexes in a private copy.
pub fn rebuild(copy: &Connection, catalog: &Catalog) -> Result<()> {
    copy.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF",
    )?;
    copy.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    let reindex = |name: &str| copy.execute_batch(&format!("REINDEX main.{}", quoted(name)));
    let rewrite = |table: &str, Rewrite { query, update }| {
        if copy.prepare(&query)?.exists([])? {
            // The update must find the old entries, and does not always change them.
            reindex(table)?;
            let rows = copy.execute(&update, [])?;
            reindex(table)?;
            remark(format_args!(
                "Warning: the nodes' SQLite gives an indexed STORED column other values in {rows} \
                 rows of table {table:?}, and the volume gets those"
            ));
        }
        Ok(())
    };
    catalog.of_nodes().try_for_each(|index| {
        catalog
            .rewrite_for(index)
            .map_or(Ok(()), |rows| rewrite(&index.table, rows))
            .and_then(|()| reindex(&index.name))
            .with_context(|| format!("{index}, and cannot be rebuilt; drop it, or mend its rows"))
    })?;
    full_text(catalog).into_iter().try_for_each(|name| {
        copy.execute_batch(&refill(name)).with_context(|| {
            format!(
                "versions of SQLite may print a real in the full-text index {name:?} differently, \
                 and it cannot be rebuilt; drop it, and fill it again through a node"
            )
        })
    })
}

fn full_text(catalog: &Catalog) -> BTreeSet<&str> {
    catalog.watched.iter().map(|index| &*index.name).collect()
}

fn refill(full_text: &str) -> String {
    format!("INSERT INTO {0}({0}) VALUES ('rebuild')", quoted(full_text))
}

/// What another SQLite has left in the nodes' indexes of a database, each with its cure.
pub fn spoiled_indexes(database: &Connection, catalog: &Catalog) -> Vec<String> {
    let look = |index: &Index| -> rusqlite::Result<_> {
        let mut is_spoiled = false;
        database.pragma(None, "integrity_check", &index.table, |row| {
            let flaw = row.get::<_, String>(0)? + " ";
            is_spoiled |= flaw.contains(&format!("index {} ", index.name));
            Ok(())
        })?;
        let reindex = format!("REINDEX main.{}", quoted(&index.table));
        Ok(match catalog.rewrite_for(index) {
            Some(Rewrite { query, update }) if database.prepare(&query)?.exists([])? => {
                Some(format!("BEGIN; {reindex}; {update}; {reindex}; COMMIT"))
            }
            _ => is_spoiled.then_some(reindex),
        })
    };
    let finding = |index @ Index { name, table, .. }: &Index| {
        let what = match look(index) {
            Ok(cure) => format!("can miss rows; run through a node: {}", cure?),
            Err(error) => format!("could not be checked: {error}"),
        };
        Some(format!("the index {name:?} of table {table:?} {}", printable(&what)))
    };
    let doubt = |name| {
        let cure = printable(&refill(name)).to_string();
        format!(
            "the full-text index {name:?} has reals that versions of SQLite print differently; if a \
             till of 0.5 or earlier wrote them, run through a node: {cure}"
        )
    };
    catalog
        .of_nodes()
        .filter_map(finding)
        .chain(full_text(catalog).into_iter().map(doubt))
        .collect()
}

/// Nothing can keep a reader of a plain file off an index, and an export has the very pages.
pub fn warn_readers(schema: &Schema) {
    for index in Catalog::of(schema).of_nodes() {
        remark(format_args!(
            "Warning: {index}. A reader with another SQLite than {} may miss rows in it, unless its \
             query says NOT INDEXED",
            rusqlite::version()
        ));
    }
}
