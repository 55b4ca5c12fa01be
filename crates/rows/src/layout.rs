//! How a table's records map to its columns.
//!
//! SQLite itself reads the `CREATE TABLE` statement, in a database in memory. The statement is
//! planted in that database's schema and never run, so it may name functions and collations that
//! only its writer has. Only `PRAGMA` statements ask about it, as a table can hide a pragma's function.

use std::{sync::Arc, time::Duration};

use fencepost_core::rows::{Column, Record, Value};
use fencepost_sqlite_build::{Allowance, Refusal, unmetered, within};
use rusqlite::{Connection, Result, functions::FunctionFlags, types::ValueRef};
use tokio::time::Instant;

use crate::pages::Format;
use crate::record::{Collation, Field, Fields, Sorting};
use crate::spelling::{as_latin_1, with_stand_ins, without_stand_ins};

/// Two trees, each with a row of one field. Read as another table's, that row shows the value which
/// SQLite gives each column that was added after a row was written.
const SCAFFOLD: &str = "
    CREATE TABLE a(x); INSERT INTO a VALUES (0);
    CREATE TABLE b(x PRIMARY KEY) WITHOUT ROWID; INSERT INTO b VALUES (0);
    PRAGMA writable_schema = ON;
    DELETE FROM sqlite_schema WHERE name = 'b'";
const ROOT_WITH_ROWIDS: u32 = 2;
const ROOT_WITHOUT_ROWIDS: u32 = 3;
/// What `table_xinfo` says of a generated column that is not stored.
const VIRTUAL: u8 = 2;
/// Far more than the longest statement takes.
const PARSE_TIME_MAX: Duration = Duration::from_secs(30);

/// Why a statement gave no layout.
pub enum Unparsed {
    Unreadable(rusqlite::Error),
    Refused(Refusal),
}

#[derive(Clone, PartialEq)]
pub struct Layout {
    pub format: Format,
    /// The stored ones.
    columns: Arc<[Column]>,
    /// One for each column.
    places: Vec<Place>,
    /// How many fields a record has at most, unless a column was cut from the statement.
    pub fields: usize,
    /// The columns of the primary key, if there is one.
    key: Vec<usize>,
    key_columns: Arc<[Column]>,
    /// The same and then the rowid, for rows that the primary key does not tell apart.
    key_columns_and_rowid: Arc<[Column]>,
    pub order: Order,
}

/// What a table's tree is sorted by.
#[derive(Clone, PartialEq)]
pub enum Order {
    Rowid,
    /// The fields with which each record starts.
    Key(Vec<Sorting>),
    /// A key of so many fields, with a collation that only the writer has.
    Unknown(usize),
}

/// Where a column's value is.
#[derive(Clone, PartialEq)]
enum Place {
    /// It is an `INTEGER PRIMARY KEY`.
    Rowid,
    Field {
        index: usize,
        /// For a record that ends before it.
        default: Value,
        /// SQLite stores a whole number in a `REAL` column as an integer.
        is_real: bool,
    },
}

impl Layout {
    /// It takes what a client's connection may, and so needs the stack of a thread that runs SQL.
    pub fn parse(name: &[u8], sql: &[u8], format: Format) -> Result<Self, Unparsed> {
        let db = Connection::open_in_memory().map_err(Unparsed::Unreadable)?;
        let deadline = Some(Instant::now() + PARSE_TIME_MAX);
        let allowance = Allowance { deadline, ..Allowance::of_connection() };
        match within(allowance, move || Self::ask(db, name, sql, format)) {
            (_, Some(refusal)) => Err(Unparsed::Refused(refusal)),
            (layout, None) => layout.map_err(Unparsed::Unreadable),
        }
    }

    fn ask(db: Connection, name: &[u8], sql: &[u8], format: Format) -> Result<Self> {
        let has_stand_ins = str::from_utf8(sql).is_err();
        let (name, sql) = (&*with_stand_ins(name), &*with_stand_ins(sql));
        // A default may cast between text and bytes.
        db.pragma_update(None, "encoding", format.encoding.name())?;
        db.execute_batch(SCAFFOLD)?;
        hide_functions(&db, sql)?;
        let plant = |root: u32| {
            db.execute_batch("PRAGMA writable_schema = ON")?;
            let update =
                "UPDATE sqlite_schema SET name = ?1, tbl_name = ?1, sql = ?2, rootpage = ?3";
            db.execute(update, (name, sql, root))?;
            db.execute_batch("PRAGMA writable_schema = RESET")
        };
        plant(ROOT_WITH_ROWIDS)?;
        let kinds = pragma(&db, "table_list", Some(name), |row| {
            Ok((row.get::<_, String>("type")? == "table").then_some(!row.get::<_, bool>("wr")?))
        })?;
        let has_rowids = *kinds.first().ok_or(rusqlite::Error::QueryReturnedNoRows)?;
        if !has_rowids {
            plant(ROOT_WITHOUT_ROWIDS)?;
        }
        let stored = pragma(&db, "table_xinfo", Some(name), |row| {
            let column = Column { name: row.get("name")?, declared_type: row.get("type")? };
            let rank: u16 = row.get("pk")?;
            Ok((row.get::<_, u8>("hidden")? != VIRTUAL).then_some((column, rank)))
        })?;
        let (mut columns, ranks): (Vec<_>, Vec<_>) = stored.into_iter().unzip();
        let mut key = Vec::from_iter((0..columns.len()).filter(|column| ranks[*column] > 0));
        key.sort_by_key(|column| ranks[*column]);
        let key_index: Vec<String> = pragma(&db, "index_list", Some(name), |row| {
            Ok((row.get::<_, String>("origin")? == "pk").then_some(row.get("name")?))
        })?;

        let (fields, order) = match has_rowids {
            true => (columns.iter().map(|column| column.name.clone()).collect(), Order::Rowid),
            false => fields_and_order(&db, name, format)?,
        };
        let mut defaults =
            defaults(&db, name, &columns, key_index.first().filter(|_| !has_rowids))?;
        if has_stand_ins {
            defaults.iter_mut().for_each(restore_bytes);
        }
        let place = |(number, (column, default)): (usize, (&Column, Value))| {
            if key_index.is_empty() && key == [number] {
                return Ok(Place::Rowid);
            }
            let index = fields.iter().position(|field| *field == column.name);
            let index = index.ok_or(rusqlite::Error::InvalidColumnIndex(number))?;
            Ok(Place::Field { index, default, is_real: has_real_affinity(&column.declared_type) })
        };
        let places = columns.iter().zip(defaults).enumerate().map(place).collect::<Result<_>>()?;
        if has_stand_ins {
            restore_names(&mut columns);
        }
        let key_columns: Arc<[_]> = key.iter().map(|column| columns[*column].clone()).collect();
        let key_columns_and_rowid =
            key_columns.iter().cloned().chain([rowid_column(&columns)]).collect();
        Ok(Self {
            format,
            columns: columns.into(),
            places,
            fields: fields.len(),
            key,
            key_columns,
            key_columns_and_rowid,
            order,
        })
    }

    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// The value of a column in the rows that are older than it.
    pub fn default(&self, column: usize) -> Value {
        match &self.places[column] {
            // Every record has a first field.
            Place::Field { index: 1.., default, .. } => default.clone(),
            _ => Value::Null,
        }
    }

    /// Reads this table's records as rows with the columns of `new`. Each is taken from its source,
    /// or else has its default. `None` if the rows would not keep their keys. With `is_cut`, records may
    /// have more fields than this layout.
    pub fn reshaped(
        &self,
        new: &Arc<Self>,
        sources: &[Option<usize>],
        is_cut: bool,
    ) -> Option<Arc<Self>> {
        let rowid_name = |layout: &Self| layout.key_columns_and_rowid.last().cloned();
        let keeps_keys =
            new.key.iter().map(|column| sources[*column]).eq(self.key.iter().copied().map(Some))
                && (&self.order, self.format.encoding) == (&new.order, new.format.encoding)
                && rowid_name(self) == rowid_name(new);
        let place = |(column, source): (usize, &Option<usize>)| match (source, &new.places[column])
        {
            (Some(source), _) => self.places[*source].clone(),
            // No old record reaches this far, as after `ADD COLUMN`.
            (None, place @ Place::Field { index, .. }) if *index >= self.fields && !is_cut => {
                place.clone()
            }
            (None, _) => {
                Place::Field { index: usize::MAX, default: new.default(column), is_real: false }
            }
        };
        let places = Vec::from_iter(sources.iter().enumerate().map(place));
        // With the same layout, the pages that a commit left alone need no look.
        keeps_keys.then(|| match places == new.places && self.format == new.format {
            true => new.clone(),
            false => {
                Self { format: self.format, places, fields: self.fields, ..Self::clone(new) }.into()
            }
        })
    }

    /// Whether rows of the two can be matched by walking their trees side by side.
    pub fn sorts_like(&self, other: &Self) -> bool {
        self.order == other.order
            && self.format.encoding == other.format.encoding
            && self.key_columns_and_rowid == other.key_columns_and_rowid
    }

    /// Whether a key can move to another place in the tree, which is sorted by something else.
    pub fn has_loose_keys(&self) -> bool {
        self.order == Order::Rowid && !self.key.is_empty() && !self.places.contains(&Place::Rowid)
    }

    /// A row's key and values. `None` if the record is garbled.
    pub fn decode(&self, rowid: i64, record: &[u8]) -> Option<(Record, Record)> {
        let mut fields = Vec::with_capacity(self.places.len());
        for field in Fields::of(record)?.take(self.fields) {
            fields.push(field?);
        }
        let value = |place: &Place| match place {
            Place::Rowid => Value::Integer(rowid),
            Place::Field { index, default, is_real } => match fields.get(*index) {
                Some(Field::Integer(whole)) if *is_real => Value::Real(*whole as f64),
                Some(field) => field.value(self.format.encoding),
                None => default.clone(),
            },
        };
        let values: Vec<_> = self.places.iter().map(value).collect();
        let mut key: Vec<_> = self.key.iter().map(|column| values[*column].clone()).collect();
        // SQLite lets many rows of a table with rowids have NULL in their primary key.
        let columns =
            if self.order == Order::Rowid && (key.is_empty() || key.contains(&Value::Null)) {
                key.push(Value::Integer(rowid));
                &self.key_columns_and_rowid
            } else {
                &self.key_columns
            };
        let key = Record { columns: columns.clone(), values: key };
        Some((key, Record { columns: self.columns.clone(), values }))
    }
}

impl Order {
    /// How many fields of a record decide its place.
    pub fn fields(&self) -> usize {
        match self {
            Self::Rowid => 0,
            Self::Key(key) => key.len(),
            Self::Unknown(fields) => *fields,
        }
    }

    /// Whether it has a collation that a writer may have replaced with its own of the same name.
    pub fn is_doubtful(&self) -> bool {
        matches!(self, Self::Key(key) if key.iter().any(|by| by.collation != Collation::Binary))
    }
}

/// The writer's own functions may have the names of SQLite's, with other arguments or of another kind.
fn hide_functions(db: &Connection, sql: &str) -> Result<()> {
    let sql = sql.to_ascii_lowercase();
    let named = pragma(db, "function_list", None, |row| {
        Ok(Some(row.get::<_, String>("name")?).filter(|name| sql.contains(name)))
    })?;
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    named.iter().try_for_each(|name| db.create_scalar_function(&**name, -1, flags, |_| Ok(0)))
}

fn restore_bytes(default: &mut Value) {
    *default = match &*default {
        Value::Text(text) => {
            Field::Text(&without_stand_ins(text.as_bytes())).value(Default::default())
        }
        Value::Blob(blob) => Value::Blob(without_stand_ins(blob)),
        _ => return,
    };
}

/// A byte that is no UTF-8 becomes U+FFFD, unless that would give two columns one name.
fn restore_names(columns: &mut [Column]) {
    for at in 0..columns.len() {
        let Column { name, declared_type } = &columns[at];
        let [bytes, declared] = [name, declared_type].map(|it| without_stand_ins(it.as_bytes()));
        let lossy = String::from_utf8_lossy(&bytes);
        let is_taken = columns[..at].iter().any(|column| column.name == lossy);
        let name = if is_taken { as_latin_1(&bytes) } else { lossy.into() };
        columns[at] = Column { name, declared_type: String::from_utf8_lossy(&declared).into() };
    }
}

/// For a table `WITHOUT ROWID`: the column in each field of its records, and their order.
fn fields_and_order(db: &Connection, table: &str, format: Format) -> Result<(Vec<String>, Order)> {
    let fields: Vec<(String, bool, String, bool)> =
        pragma(db, "index_xinfo", Some(table), |row| {
            Ok(Some((row.get("name")?, row.get("key")?, row.get("coll")?, row.get("desc")?)))
        })?;
    let key = fields.iter().filter(|(_, is_key, ..)| *is_key).map(|(.., name, is_descending)| {
        let is_descending = *is_descending && format.has_descending_keys;
        Collation::named(name).map(|collation| Sorting { collation, is_descending })
    });
    let order = key.clone().collect::<Option<_>>().map_or(Order::Unknown(key.count()), Order::Key);
    Ok((fields.into_iter().map(|(name, ..)| name).collect(), order))
}

fn defaults(
    db: &Connection,
    table: &str,
    columns: &[Column],
    index: Option<&String>,
) -> Result<Vec<Value>> {
    // Stand-ins for the writer's own. `collation_needed` would not be called in a UTF-16 database.
    let collations: Vec<String> =
        pragma(db, "collation_list", None, |row| row.get("name").map(Some))?;
    for name in collations.iter().filter(|name| Collation::named(name).is_none()) {
        db.create_collation(name.as_str(), str::cmp)?;
    }
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let names = Vec::from_iter(columns.iter().map(|column| quoted(&column.name))).join(",");
    // The indexes of `UNIQUE` constraints have no tree here.
    let tree = index.map_or("NOT INDEXED".into(), |index| format!("INDEXED BY {}", quoted(index)));
    db.query_row(&format!("SELECT {names} FROM {} {tree}", quoted(table)), [], |row| {
        let field = |value| match value {
            ValueRef::Null => Field::Null,
            ValueRef::Integer(integer) => Field::Integer(integer),
            ValueRef::Real(real) => Field::Real(real),
            ValueRef::Text(text) => Field::Text(text),
            ValueRef::Blob(blob) => Field::Blob(blob),
        };
        let value = |at| Ok(field(row.get_ref(at)?).value(Default::default()));
        unmetered(|| (0..columns.len()).map(value).collect())
    })
}

/// What `pick` takes from the rows of a pragma.
///
/// Rows are read without an account, as `rusqlite` panics if SQLite lacks the memory to convert a
/// text. None is longer than the statement.
fn pragma<T>(
    db: &Connection,
    name: &str,
    table: Option<&str>,
    pick: impl Fn(&rusqlite::Row<'_>) -> Result<Option<T>>,
) -> Result<Vec<T>> {
    let mut picked = Vec::new();
    let each = |row: &rusqlite::Row<'_>| unmetered(|| pick(row)).map(|it| picked.extend(it));
    match table {
        Some(table) => db.pragma(None, name, table, each)?,
        None => db.pragma_query(None, name, each)?,
    }
    Ok(picked)
}

/// By <https://sqlite.org/datatype3.html#determination_of_column_affinity>.
fn has_real_affinity(declared_type: &str) -> bool {
    let declared = declared_type.to_ascii_uppercase();
    let has = |words: &[&str]| words.iter().any(|word| declared.contains(word));
    has(&["REAL", "FLOA", "DOUB"]) && !has(&["INT", "CHAR", "CLOB", "TEXT", "BLOB"])
}

/// The rowid, under the first of its names that no column has taken.
fn rowid_column(columns: &[Column]) -> Column {
    let is_free =
        |name: &&str| !columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
    let name = ["rowid", "_rowid_", "oid"].into_iter().find(is_free).unwrap_or("(rowid)");
    Column { name: name.into(), declared_type: "INTEGER".into() }
}
