//! The snapshot with the index, on which the table's later changes are repeated.
//!
//! SQLite itself thus decides what the index holds, whatever its expressions, collations and
//! conditions, and whether it is unique.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fencepost_client::PageNo;
use fencepost_dbfile::btree::varint;
use fencepost_dbfile::header::{self, number};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, params, params_from_iter};

use crate::layer::Layer;
use crate::plain::{self, quoted};
use crate::table::{Changes, MALFORMED};
use crate::{Stop, vfs};

pub struct Model {
    pub layer: Arc<Layer>,
    pub index: Index,
    db: Connection,
    shape: Shape,
}

/// The index's row in the model's schema.
pub struct Index {
    pub name: String,
    table: String,
    sql: String,
    pub root: PageNo,
    pub table_root: PageNo,
}

/// How to find and insert a row whose values are its rowid, if it has one, and its record's fields.
struct Shape {
    has_rowid: bool,
    /// For each value, the quoted column to give it to. `None` is the one that stands for the rowid.
    columns: Vec<Option<String>>,
    /// How many of the first values are the key.
    key_length: usize,
    delete: String,
}

impl Model {
    pub fn new(base: &Arc<Layer>, sql: &str) -> Result<Self> {
        let layer = Layer::over(Some(base))?;
        let db = vfs::connect(&layer)?;
        let last: i64 =
            db.query_one("SELECT coalesce(max(rowid), 0) FROM sqlite_schema", [], |row| {
                row.get(0)
            })?;
        db.pragma_update(None, "threads", 2)?;
        db.execute(sql, [])?;
        let added = "SELECT i.name, i.tbl_name, i.sql, i.rootpage - 1, t.rootpage - 1
            FROM sqlite_schema i JOIN sqlite_schema t ON t.name = i.tbl_name COLLATE NOCASE
            WHERE i.rowid > ? AND i.type = 'index' AND t.type = 'table'";
        let index = db.query_one(added, [last], |row| row.try_into()).optional()?;
        let (name, table, sql, root, table_root) =
            index.ok_or(Stop::Unfit("the statement adds no index"))?;
        let index = Index { name, table, sql, root, table_root };
        let plain = plain::declaration(&db, &index.table, &index.sql)?;
        db.pragma_update(None, "writable_schema", true)?;
        // The table's other indexes would only cost time.
        let others = "DELETE FROM sqlite_schema
            WHERE type = 'index' AND tbl_name = ? COLLATE NOCASE AND rowid <= ?";
        db.execute(others, params![index.table, last])?;
        let redeclare =
            "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE";
        db.execute(redeclare, [&plain, &index.table])?;
        db.execute_batch("PRAGMA writable_schema = RESET")?;
        let shape = Shape::of(&db, &index.table)?;
        Ok(Self { layer, index, db, shape })
    }

    /// All deletes come first, so only a duplicate that the table really has breaks a unique index.
    pub fn apply(&mut self, Changes { gone, new }: Changes) -> Result<()> {
        let (Self { shape, index, .. }, db) = (&*self, self.db.unchecked_transaction()?);
        for (rowid, record) in &gone {
            let key = shape.values(*rowid, record)?.into_iter().take(shape.key_length);
            let deleted = db.prepare_cached(&shape.delete)?.execute(params_from_iter(key))?;
            ensure!(deleted == 1, MALFORMED);
        }
        for (rowid, record) in &new {
            // A row from before an ADD COLUMN has fewer values, and the default stands for the rest.
            let given = shape.columns.iter().zip(shape.values(*rowid, record)?);
            let (names, values): (Vec<_>, Vec<_>) =
                given.filter_map(|(name, value)| Some((name.as_deref()?, value))).unzip();
            let (table, marks) = (quoted(&index.table), vec!["?"; names.len()].join(","));
            let insert =
                format!("INSERT OR ABORT INTO {table}({}) VALUES ({marks})", names.join(","));
            db.prepare_cached(&insert)?.execute(params_from_iter(values))?;
        }
        Ok(db.commit()?)
    }
}

impl Index {
    /// Adds the index to the schema of a database that has its pages under `root`.
    pub fn publish(&self, layer: &Arc<Layer>, root: PageNo, also: &[String]) -> Result<()> {
        let db = vfs::connect(layer)?;
        db.execute_batch("BEGIN")?;
        db.pragma_update(None, "writable_schema", true)?;
        let row = params![self.name, self.table, root + 1, self.sql];
        db.execute("INSERT INTO sqlite_schema VALUES ('index', ?, ?, ?, ?)", row)?;
        let cookie: i32 = db.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        db.pragma_update(None, "schema_version", cookie.wrapping_add(1))?;
        // These come after the index, as they may write to its table.
        db.execute_batch("PRAGMA writable_schema = RESET")?;
        also.iter().try_for_each(|sql| db.execute_batch(sql))?;
        Ok(db.execute_batch("COMMIT")?)
    }
}

/// The usable bytes of each page, if a database with this first page can have an index built aside.
pub fn usable_bytes(first: &[u8], page_count: u32) -> Result<usize, Stop> {
    let usable = header::usable_bytes(first).filter(|_| header::is_sqlite(first));
    Err(Stop::Unfit(match usable {
        None => "the volume is no SQLite database with pages of 4,096 bytes",
        _ if number(first, header::LARGEST_ROOT) != 0 => "the database has auto_vacuum",
        _ if number(first, header::TEXT_ENCODING) > 1 => "the database's text is UTF-16",
        _ if header::page_count(first) != page_count => {
            "the database's header has another size than the volume"
        }
        Some(usable) => return Ok(usable),
    }))
}

impl Shape {
    fn of(db: &Connection, table: &str) -> Result<Self> {
        let has_rowid =
            db.query_one("SELECT NOT wr FROM pragma_table_list(?)", [table], |row| row.get(0))?;
        // In the record's order: the name, whether to insert it, and the collation if it is a key.
        let fields = if has_rowid {
            "SELECT name, NOT (pk AND NOT EXISTS (
                 SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk')), NULL
             FROM pragma_table_xinfo(?1) WHERE hidden != 2 ORDER BY cid"
        } else {
            "SELECT t.name, 1, iif(key, coll, NULL)
             FROM pragma_index_xinfo(?1) JOIN pragma_table_xinfo(?1) t USING (cid) ORDER BY seqno"
        };
        let mut fields: Vec<(String, bool, Option<String>)> = db
            .prepare(fields)?
            .query_map([table], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        if has_rowid {
            let unused = "SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
                WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?))";
            let name = db.query_row(unused, [table], |row| row.get(0)).optional()?;
            let name = name.ok_or(Stop::Unfit("the table's columns hide its rowid"))?;
            fields.insert(0, (name, true, Some("BINARY".into())));
        }
        let key = Vec::from_iter(fields.iter().map_while(|(name, _, collation)| {
            Some(format!("{} = ? COLLATE {}", quoted(name), quoted(collation.as_ref()?)))
        }));
        let delete = format!("DELETE FROM {} WHERE {}", quoted(table), key.join(" AND "));
        let columns = fields.iter().map(|(name, is_given, _)| is_given.then(|| quoted(name)));
        Ok(Self { has_rowid, columns: columns.collect(), key_length: key.len(), delete })
    }

    fn values<'a>(&self, rowid: i64, record: &'a [u8]) -> Result<Vec<ValueRef<'a>>> {
        let rowid = self.has_rowid.then_some(ValueRef::Integer(rowid));
        let values = rowid.into_iter().chain(decode(record).context(MALFORMED)?);
        Ok(values.collect())
    }
}

/// By <https://sqlite.org/fileformat.html#record_format>.
fn decode(record: &[u8]) -> Option<Vec<ValueRef<'_>>> {
    let mut rest = record;
    let header_bytes = usize::try_from(varint(&mut rest)?).ok()?;
    let (mut kinds, mut body) =
        rest.split_at_checked(header_bytes.checked_sub(record.len() - rest.len())?)?;
    let mut values = Vec::new();
    while !kinds.is_empty() {
        let kind = usize::try_from(varint(&mut kinds)?).ok()?;
        let length = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0]
            .get(kind)
            .copied()
            .unwrap_or_else(|| (kind - 12) / 2);
        let bytes = body.split_off(..length)?;
        let integer = || {
            bytes[1..]
                .iter()
                .fold(i64::from(bytes[0] as i8), |high, low| high << 8 | i64::from(*low))
        };
        values.push(match kind {
            0 => ValueRef::Null,
            1..=6 => ValueRef::Integer(integer()),
            7 => ValueRef::Real(f64::from_bits(integer() as u64)),
            8 | 9 => ValueRef::Integer(kind as i64 - 8),
            10 | 11 => return None,
            _ if kind % 2 == 0 => ValueRef::Blob(bytes),
            _ => ValueRef::Text(bytes),
        });
    }
    Some(values)
}
