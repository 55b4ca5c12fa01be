//! Refuses an index that a till with another version of SQLite would read wrongly.

use fencepost_core::Error;
use fencepost_dbfile::index;

use super::Connection;
use crate::failure::Stop;
use crate::hrana::Value;

/// The statements of an index and of its table. A constraint's index has none, so one is made up.
const STATEMENTS: &str = r#"SELECT coalesce(i.sql, format('CREATE INDEX i ON "%w"(%s)', t.name,
        (SELECT group_concat(format('"%w"', name)) FROM temp.pragma_index_info(i.name)))), t.sql
    FROM main.sqlite_schema i JOIN main.sqlite_schema t ON t.name = i.tbl_name AND t.type = 'table'
    WHERE i.name = ? AND i.type = 'index' AND (i.sql NOTNULL OR t.sql LIKE '%AS%(%')"#;

impl Connection {
    /// The index has been made, so a refusal ends the whole request.
    pub fn check_index(&mut self, name: &str) -> Result<(), Stop> {
        let Some(mut query) = self.prepare(STATEMENTS)?.0 else { return Ok(()) };
        self.bind(&mut query, 0, &Value::Text { value: name.into() })?;
        while self.step(&mut query)? {
            if let (Ok(Value::Text { value: own }), Ok(Value::Text { value: table })) =
                (query.value(0), query.value(1))
                && let Some(why) = index::rounding(&own, &[&table])
            {
                return Err(Error::Invalid(format!("{why}, for {name}; nothing was saved")).into());
            }
        }
        Ok(())
    }
}
