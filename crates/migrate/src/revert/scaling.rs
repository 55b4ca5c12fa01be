//! Whether a plain `UPDATE` has changed a column's unit, as from pounds to pence.
//!
//! Pages do not say why a value changed. But no sale or price rise multiplies all of a column's
//! numbers by a hundred, so that is taken for a conversion.

use std::collections::BTreeMap;

use anyhow::Result;
use fencepost_client::{Row, Value};
use fencepost_dbfile::words::quoted;

use super::state::State;
use super::table::Table;

/// The powers of ten that count, in either direction.
const POWERS: [i32; 5] = [2, 3, 4, 6, 9];

/// What one commit has done to all numbers that it changed in a column.
#[derive(Clone, Copy)]
pub struct Scaling {
    /// It has multiplied them by ten to this power.
    pub power: i32,
    rows: i64,
}

/// Those of one table, by the column's place. `None` for a column that has changed otherwise.
#[derive(Default)]
pub struct Scalings(BTreeMap<usize, Option<Scaling>>);

impl Scalings {
    pub fn note(&mut self, table: &Table, row: &Row) {
        let (Some(old), Some(new)) = (&row.before, &row.after) else { return };
        for (at, (old, new)) in table.arrange(old).zip(table.arrange(new)).enumerate() {
            let Some((old, new)) = number(old).zip(number(new)).filter(|(old, new)| old != new)
            else {
                continue;
            };
            let power = power(old, new);
            let known = self.0.entry(at).or_insert(power.map(|power| Scaling { power, rows: 0 }));
            *known = known
                .filter(|known| Some(known.power) == power)
                .map(|known| Scaling { rows: known.rows + 1, ..known });
        }
    }

    pub fn found(self) -> impl Iterator<Item = (usize, Scaling)> {
        self.0.into_iter().filter_map(|(at, scaling)| Some((at, scaling?)))
    }
}

impl Scaling {
    /// Whether it has left out none of the numbers that the column had `before`, but for 0.
    pub fn is_whole(self, before: &State, table: &Table, place: usize) -> Result<bool> {
        let (name, column) = (quoted(&table.name), quoted(&table.columns[place]));
        let count = format!(
            "SELECT count(*) FROM (SELECT 1 FROM {name}
            WHERE typeof({column}) IN ('integer', 'real') AND {column} <> 0 LIMIT ?)"
        );
        Ok(before.db.query_one(&count, [self.rows + 1], |row| row.get::<_, i64>(0))? == self.rows)
    }
}

fn number(value: &Value) -> Option<f64> {
    match *value {
        Value::Integer(number) => Some(number as f64),
        Value::Real(number) => Some(number),
        _ => None,
    }
}

/// The number in the smaller unit may have been rounded, or cut to a whole one.
fn power(old: f64, new: f64) -> Option<i32> {
    let (small, large, sign) = if old.abs() < new.abs() { (old, new, 1) } else { (new, old, -1) };
    let fits = |power: &i32| small != 0.0 && (small * 10f64.powi(*power) - large).abs() < 1.0;
    POWERS.into_iter().find(fits).map(|power| sign * power)
}
