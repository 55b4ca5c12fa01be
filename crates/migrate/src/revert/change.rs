//! Groups a commit's rows, and writes the SQL that compares them and changes them back.

use std::{collections::BTreeMap, fmt::Write};

use fencepost_client::{Op, Record, Row, Value};
use fencepost_dbfile::words::quoted;
use fencepost_sql::hrana::{self, Stmt};

use super::schema::Schema;

/// A statement has about so many values, and a list of rows at least one.
const STATEMENT_VALUES: usize = 4000;
const STATEMENT_BYTES: usize = 1 << 20;

/// The places of the columns that the commit gave another value. That is all, unless it updated the row.
pub fn changed(row: &Row) -> impl Iterator<Item = usize> {
    let value = |side: &Option<Record>, at: usize| side.as_ref().map(|it| it.values[at].clone());
    (0..record(row).values.len()).filter(move |&at| {
        row.op() != Op::Update || value(&row.before, at) != value(&row.after, at)
    })
}

pub fn record(row: &Row) -> &Record {
    row.after.as_ref().or(row.before.as_ref()).expect("a row has a side")
}

/// Whether `VACUUM`, or a rebuild of the table, may give the row's key to another row.
pub fn has_loose_key(row: &Row) -> bool {
    record(row).get(&row.key.columns[0].name).is_none()
}

/// A row, the state of it that a statement is about, and the places of those columns.
#[derive(Clone)]
pub struct Change<'a> {
    /// Its place among the commit's rows.
    pub at: usize,
    pub row: &'a Row,
    pub state: &'a Record,
    pub columns: Vec<usize>,
}

/// Changes of the same columns of one table, which fit in a statement.
pub struct Group<'a>(Vec<Change<'a>>);

impl<'a> Group<'a> {
    pub fn all(changes: impl Iterator<Item = Change<'a>>) -> Vec<Self> {
        let mut kinds = BTreeMap::<_, Vec<(Self, usize, usize)>>::new();
        for change in changes {
            let Row { table, key, .. } = change.row;
            let kind = (table, &key.columns[0].name, change.columns.clone());
            let groups = kinds.entry(kind).or_default();
            let has_room =
                |&(_, values, bytes): &_| values < STATEMENT_VALUES && bytes < STATEMENT_BYTES;
            if !groups.last().is_some_and(has_room) {
                groups.push((Self(Vec::new()), 0, 0));
            }
            let (group, values, bytes) = groups.last_mut().expect("one has room");
            *values += key.values.len() + change.columns.len();
            *bytes += change.row.weight_bytes();
            group.0.push(change);
        }
        kinds.into_values().flatten().map(|(group, ..)| group).collect()
    }

    pub fn table(&self) -> &'a str {
        &self.0[0].row.table
    }

    /// Gives a row for each change whose state the table lacks: its place among the commit's rows,
    /// and either NULL if the row is missing, or the places of the columns that differ, with commas.
    pub fn compare(&self) -> Stmt {
        let (table, matches) = (quoted(self.table()), self.matches("t"));
        let first_key = quoted(&self.0[0].row.key.columns[0].name);
        let mut differing = String::from("concat_ws(',', NULL");
        for (chunk, columns) in Vec::from_iter(self.columns()).chunks(64).enumerate() {
            differing += ", nullif(concat_ws(','";
            for ((name, value), at) in columns.iter().zip(&self.0[0].columns[chunk * 64..]) {
                _ = write!(
                    differing,
                    ", iif({}, NULL, {at})",
                    is_same(&format!("t.{name}"), value)
                );
            }
            differing += "), '')";
        }
        let sql = |rows| {
            format!(
                "SELECT v.column1, iif(t.{first_key} IS NULL, NULL, {differing})) AS `fencepost differing` \
                 FROM {rows} LEFT JOIN {table} AS t ON {matches} WHERE `fencepost differing` IS NOT ''"
            )
        };
        self.statement(sql)
    }

    /// Gives the rows their state, unless a foreign key would act on that.
    pub fn update(&self, schema: &Schema) -> Stmt {
        let (table, matches) = (quoted(self.table()), self.matches("parent"));
        let or_abort = schema.or_abort(self.table());
        let set = join(self.columns().map(|(name, value)| format!("{name} = {value}")), ", ");
        let is_set =
            |it: &str| self.columns().any(|(name, _)| name.eq_ignore_ascii_case(&quoted(it)));
        let conditions =
            [vec![matches], schema.unreferred(self.table(), is_set)].concat().join(" AND ");
        self.statement(|rows| {
            format!("UPDATE {or_abort} {table} AS parent SET {set} FROM {rows} WHERE {conditions}")
        })
    }

    pub fn insert(&self, schema: &Schema) -> Stmt {
        let (table, or_abort) = (quoted(self.table()), schema.or_abort(self.table()));
        let rowid = self.keys().filter(|_| has_loose_key(self.0[0].row));
        let (names, values): (Vec<_>, Vec<_>) = rowid.chain(self.columns()).unzip();
        let (names, values) = (names.join(", "), values.join(", "));
        self.statement(|rows| {
            format!("INSERT {or_abort} INTO {table}({names}) SELECT {values} FROM {rows}")
        })
    }

    /// Deletes the rows to which no other refers, so that no foreign key acts.
    pub fn delete(&self, schema: &Schema) -> Stmt {
        let table = quoted(self.table());
        let names = |of: &str| join(self.keys().map(|(name, _)| format!("{of}.{name}")), ", ");
        let (key, found, matches) = (names("parent"), names("t"), self.matches("t"));
        let unreferred = schema.unreferred(self.table(), |_| true);
        let unreferred = join(unreferred.iter().map(|it| format!(" AND {it}")), "");
        self.statement(|rows| {
            format!(
                "DELETE FROM {table} AS parent WHERE ({key}) IN \
                 (SELECT {found} FROM {rows} JOIN {table} AS t ON {matches}){unreferred}"
            )
        })
    }

    /// Each name of the key, with its column in the list of rows.
    fn keys(&self) -> impl Iterator<Item = (String, String)> {
        let names = self.0[0].row.key.columns.iter().map(|column| quoted(&column.name));
        names.zip((2..).map(|number| format!("v.column{number}")))
    }

    /// The same for the columns.
    fn columns(&self) -> impl Iterator<Item = (String, String)> {
        let Change { row, state, columns, .. } = &self.0[0];
        let names = columns.iter().map(|&at| quoted(&state.columns[at].name));
        names.zip((2 + row.key.values.len()..).map(|number| format!("v.column{number}")))
    }

    /// The first comparison can use the key's index, and the second tells `tea` from `TEA`.
    fn matches(&self, table: &str) -> String {
        let equal = |(name, value)| format!("{table}.{name} = {value}");
        join(self.keys().map(equal).map(|it| format!("{it} AND {it} COLLATE BINARY")), " AND ")
    }

    /// `sql` gets the list of rows, which is named `v`.
    fn statement(&self, sql: impl FnOnce(String) -> String) -> Stmt {
        let (mut rows, mut args) = (Vec::new(), Vec::new());
        for Change { at, row, state, columns } in &self.0 {
            let values = row.key.values.iter().chain(columns.iter().map(|&at| &state.values[at]));
            let values = join(values.map(|value| expression(value, &mut args)), ",");
            rows.push(format!("({at},{values})"));
        }
        Stmt { args, ..Stmt::new(sql(format!("(VALUES {}) AS v", rows.join(","))), true) }
    }
}

/// Whatever the column's collation, and though 1 = 1.0.
fn is_same(column: &str, value: &str) -> String {
    format!("({column} IS {value} COLLATE BINARY AND typeof({column}) = typeof({value}))")
}

fn expression(value: &Value, args: &mut Vec<hrana::Value>) -> String {
    let blob = |bytes: &[u8]| hrana::Value::Blob { value: bytes.to_vec().into() };
    let (sql, arg) = match value {
        Value::Null => return "NULL".into(),
        Value::Integer(integer) => return integer.to_string(),
        // JSON has no number for these.
        Value::Real(real) if real.is_infinite() => return format!("{}e999", real.signum()),
        Value::Real(real) => ("?", hrana::Value::Float { value: *real }),
        Value::Text(text) => ("?", hrana::Value::Text { value: text.as_str().into() }),
        Value::Blob(bytes) => ("?", blob(bytes)),
        Value::InvalidText(bytes) => ("+CAST(? AS TEXT)", blob(bytes)),
    };
    args.push(arg);
    sql.into()
}

fn join(parts: impl Iterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(parts).join(separator)
}
