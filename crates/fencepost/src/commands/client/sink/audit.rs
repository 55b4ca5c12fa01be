//! What the files of a target show that an earlier release began. No I/O.
//!
//! Format 3 wrote null for a fraction in an integer column and for text that spells a number, and
//! noted no long integers. Only its files tell whether sums over them are right, and can stay so.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Result, ensure};
use bytes::Bytes;
use fencepost::Value;
use parquet::basic::Type as Physical;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::statistics::Statistics;
use parquet::record::{Field, Row};

use super::columns::{Columns, Kind, START_ANEW, Typed, number};

/// A table's folder, and one of its columns.
type Place = (String, String);

#[derive(Default)]
pub struct Audit {
    /// The folder of each file that it has seen, by the file's number.
    files: BTreeMap<u64, String>,
    /// The hashes of the numbers that are missing from `after`, less those missing from `before`.
    /// It is 0 if each has left the row that it came to.
    left_out: BTreeMap<Place, u64>,
    /// By whether they are of the key too. Each has the widest kind that a file gives it.
    columns: BTreeMap<(Place, bool), Typed>,
    /// The folders that have files of format 3 or later, which the checkpoint must know.
    recorded: BTreeSet<String>,
}

impl Audit {
    pub fn has_file(&self, number: u64) -> bool {
        self.files.contains_key(&number)
    }

    pub fn folders(&self) -> BTreeSet<&str> {
        self.files.values().map(String::as_str).collect()
    }

    pub fn add(&mut self, number: u64, folder: &str, file: Bytes) -> Result<()> {
        let reader = SerializedFileReader::new(file)?;
        let mut has_rescued = false;
        for chunk in reader.metadata().row_groups().iter().flat_map(|group| group.columns()) {
            match (chunk.column_path().parts(), chunk.statistics()) {
                ([group, name], statistics) => {
                    let place = ((folder.into(), name.to_ascii_lowercase()), group == "key");
                    let column =
                        self.columns.entry(place).or_insert(Typed::new(name, Kind::Integer));
                    column.kind = column.kind.max(match chunk.column_type() {
                        Physical::INT64 => Kind::Integer,
                        Physical::DOUBLE => Kind::Real,
                        _ => Kind::Text,
                    });
                    if let Some(Statistics::Int64(range)) = statistics {
                        let mut ends = range.min_opt().into_iter().chain(range.max_opt());
                        column.has_long |= ends.any(|end| !Kind::Real.holds(&Value::Integer(*end)));
                    }
                }
                ([name], statistics) if name.starts_with("rescued_") => {
                    self.recorded.insert(folder.into());
                    let nulls = statistics.and_then(Statistics::null_count_opt);
                    has_rescued |= nulls != Some(chunk.num_values() as u64);
                }
                _ => {}
            }
        }
        if has_rescued {
            for row in reader.get_row_iter(None)? {
                let row = row?;
                let key = ["volume", "key_json"].map(|it| field(&row, it).map(Field::to_string));
                for (group, sign) in [("after", 1), ("before", -1_i64 as u64)] {
                    for (column, value) in left_out(&row, group)? {
                        let hasher = BuildHasherDefault::<DefaultHasher>::default();
                        let hash = hasher.hash_one((&key, value.to_string()));
                        let sum = self.left_out.entry((folder.into(), column)).or_default();
                        *sum = sum.wrapping_add(hash.wrapping_mul(sign));
                    }
                }
            }
        }
        self.files.insert(number, folder.into());
        Ok(())
    }

    /// Whether files have been moved to a folder that is none of these, in any letter case.
    pub fn has_strays(&self, folders: &BTreeSet<String>) -> bool {
        self.recorded.iter().any(|seen| !folders.iter().any(|it| it.eq_ignore_ascii_case(seen)))
    }

    /// Lets a table go on by today's rules. Fails if queries over its files are wrong already.
    pub fn clear(&self, folder: &str, Columns { key, row }: &mut Columns) -> Result<()> {
        for ((_, name), sum) in self.left_out.iter().filter(|((it, _), _)| it == folder) {
            ensure!(
                *sum == 0,
                "an earlier release wrote null for some numbers in the column {name} of {folder}, so \
                 sums over its files are wrong; {START_ANEW}"
            );
        }
        let longs =
            self.columns.iter().filter(|(((it, _), _), seen)| it == folder && seen.has_long);
        for ((_, is_key), seen @ Typed { name, kind, .. }) in longs {
            ensure!(
                *kind != Kind::Real,
                "an earlier release made the column {name} of {folder} a DOUBLE, so readers round the \
                 long integers of its other files; {START_ANEW}"
            );
            let known = if *is_key { &mut *key } else { &mut *row };
            match known.iter_mut().find(|it| it.name.eq_ignore_ascii_case(name)) {
                Some(column) => column.has_long = true,
                // Format 2 recorded no columns.
                None => known.push(seen.clone()),
            }
        }
        key.iter_mut().chain(row).for_each(|column| column.has_all_numbers = true);
        Ok(())
    }
}

/// The columns of a group that are null in the place of a number, with those numbers.
fn left_out(row: &Row, group: &str) -> Result<BTreeMap<String, serde_json::Value>> {
    let (Some(Field::Str(json)), Some(Field::Group(cells))) =
        (field(row, &format!("rescued_{group}")), field(row, group))
    else {
        return Ok(BTreeMap::new());
    };
    let mut rescued: BTreeMap<String, serde_json::Value> = serde_json::from_str(json)?;
    rescued.retain(|column, value| {
        let spells_number = |text: &str| number(&Value::Text(text.into())).is_some();
        let is_number = value.is_number() || value.as_str().is_some_and(spells_number);
        is_number && field(cells, column) == Some(&Field::Null)
    });
    Ok(rescued)
}

fn field<'a>(row: &'a Row, name: &str) -> Option<&'a Field> {
    row.get_column_iter().find(|(column, _)| *column == name).map(|(_, field)| field)
}
