//! `fencepost sql --prefix --then`: a second query over all volumes' rows.

use anyhow::{Context, Result, bail, ensure};
use fencepost::VolumeName;
use fencepost_dbfile::words::quoted;
use fencepost_sql::hrana::{Col, Row, StmtResult, Value};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, config::DbConfig, params_from_iter};

use super::print::heading;

/// The table `results`, in a temporary database that spills to disk.
pub struct Totals {
    db: Connection,
    sql: String,
    /// The first volume that answered, and its columns.
    first: Option<(VolumeName, Vec<String>)>,
}

impl Totals {
    pub fn new(sql: String) -> Result<Self> {
        let db = Connection::open("")?;
        // Or a misspelt name in double quotes would be a text, whose sum is 0.
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        db.execute_batch("PRAGMA journal_mode = OFF; BEGIN")?;
        Ok(Self { db, sql, first: None })
    }

    /// The first volume's answer shows a mistake in the second query.
    pub fn add(&mut self, volume: &VolumeName, result: &StmtResult) -> Result<()> {
        let names = heading(Some("volume"), result);
        match &self.first {
            Some((first, others)) => {
                let is_same = |(a, b): (&String, &String)| a.eq_ignore_ascii_case(b);
                ensure!(
                    others.len() == names.len() && others.iter().zip(&names).all(is_same),
                    "{volume} gives other columns than {first}; name them in the query"
                );
            }
            None => {
                let mut own = heading(None, result).into_iter();
                ensure!(
                    own.all(|name| !name.eq_ignore_ascii_case("volume")),
                    "in results, `volume` is the volume's name; give your column another with AS"
                );
                let columns = Vec::from_iter(names.iter().map(|name| quoted(name))).join(", ");
                self.db.execute_batch(&format!("CREATE TABLE results({columns})"))?;
                let mistake = || format!("--then fails on the table results({})", names.join(", "));
                let second = self.db.prepare(&self.sql).with_context(mistake)?;
                ensure!(second.readonly() && second.column_count() > 0, "--then takes a query");
                self.first = Some((volume.clone(), names.clone()));
            }
        }
        let places = vec!["?"; names.len()].join(", ");
        let mut insert =
            self.db.prepare_cached(&format!("INSERT INTO results VALUES ({places})"))?;
        for row in &result.rows {
            let values = row.values.iter().map(as_sqlites);
            let values = [volume.as_str().into()].into_iter().chain(values);
            insert.execute(params_from_iter(values))?;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<StmtResult> {
        let mut second = self.db.prepare(&self.sql)?;
        let column = |name: &str| Col { name: Some(name.into()), decltype: None };
        let cols = Vec::from_iter(second.column_names().map(column));
        let row = |row: &rusqlite::Row| {
            let values = (0..cols.len()).map(|at| from_sqlites(row.get_ref(at)?));
            Ok(Row { values: values.collect::<Result<_>>()? })
        };
        let rows =
            second.query_and_then([], row)?.collect::<Result<_>>().context("--then fails")?;
        Ok(StmtResult { cols, rows, ..StmtResult::default() })
    }
}

fn as_sqlites(value: &Value) -> ValueRef<'_> {
    match value {
        Value::None | Value::Null => ValueRef::Null,
        Value::Integer { value } => ValueRef::Integer(*value),
        Value::Float { value } => ValueRef::Real(*value),
        Value::Text { value } => ValueRef::Text(value.as_bytes()),
        Value::Blob { value } => ValueRef::Blob(value),
    }
}

/// It refuses what a node refuses.
fn from_sqlites(value: ValueRef<'_>) -> Result<Value> {
    Ok(match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(value) => Value::Integer { value },
        ValueRef::Real(value) if value.is_infinite() => bail!("a number is infinite"),
        ValueRef::Real(value) => Value::Float { value },
        ValueRef::Text(text) => Value::Text { value: str::from_utf8(text)?.into() },
        ValueRef::Blob(blob) => Value::Blob { value: blob.to_vec().into() },
    })
}
