//! Finds what a `VACUUM` would spoil. It renumbers the rows of a table that has neither a primary key
//! nor an index, and whatever has stored their rowids then points at other rows.

use fencepost_dbfile::words::{quoted, tokens, unquoted};
use rusqlite::Connection;

const KEYLESS: &str = "SELECT name FROM sqlite_schema AS it
    WHERE type = 'table' AND rootpage AND name NOT GLOB 'sqlite_*'
    AND NOT EXISTS (SELECT 1 FROM pragma_table_info(it.name) WHERE pk)
    AND NOT EXISTS (SELECT 1 FROM pragma_index_list(it.name))";

/// A row of the schema.
struct Entry {
    name: String,
    is_virtual: bool,
    is_trigger: bool,
    is_stored: bool,
    words: Vec<String>,
}

impl Entry {
    fn names(&self, name: &str) -> bool {
        self.words.iter().any(|word| word.eq_ignore_ascii_case(name))
    }

    fn may_use_rowids_of(&self, table: &str) -> bool {
        let names_rowid = || ["rowid", "oid", "_rowid_"].iter().any(|it| self.names(it));
        !self.is_stored && self.names(table) && (self.is_virtual || names_rowid())
    }
}

/// Why no node may vacuum this database, if there is a reason.
pub fn find(database: &Connection) -> rusqlite::Result<Option<String>> {
    let mut entries = database.prepare(
        "SELECT type, name, ifnull(rootpage, 0) > 0, ifnull(sql, '') FROM sqlite_schema",
    )?;
    let entries = entries.query_map([], |row| {
        let (kind, name, is_stored, sql): (String, String, bool, String) = row.try_into()?;
        let (is_virtual, is_trigger) = (kind == "table" && !is_stored, kind == "trigger");
        Ok(Entry {
            name,
            is_virtual,
            is_trigger,
            is_stored,
            words: tokens(&sql).map(unquoted).collect(),
        })
    })?;
    let entries = entries.collect::<Result<Vec<_>, _>>()?;
    // Only its program knows which table such an index belongs to.
    let untied = entries.iter().filter(|it| it.is_virtual).find(|index| {
        !entries.iter().any(|it| match it.is_trigger {
            true => it.names(&index.name),
            false => it.name != index.name && index.names(&it.name),
        })
    });
    for table in database.prepare(KEYLESS)?.query_map([], |row| row.get::<_, String>(0))? {
        let table = table?;
        // The table need not have a gap yet, as a sale may leave one before the `VACUUM`.
        let mut user = entries.iter().find(|it| it.may_use_rowids_of(&table));
        let gap = "HAVING min(_rowid_) != 1 OR max(_rowid_) != count(*)";
        let gap = format!("SELECT count(*) FROM {} {gap}", quoted(&table));
        if user.is_none() && untied.is_some() && database.prepare(&gap)?.exists([])? {
            user = untied;
        }
        if let Some(user) = user {
            return Ok(Some(format!(
                "a VACUUM may renumber the rows of {table:?}, whose rowids {:?} may refer to. An \
                 index on any column of that table prevents this, so create one and run this again",
                user.name
            )));
        }
    }
    Ok(None)
}
