//! What the files of a target show that an earlier release began. No I/O.
//!
//! Format 3 wrote null for a fraction in an integer column and for text that spells a number, and
//! noted no long integers. Only its files tell whether sums over them are right, and can stay so.
//! Format 2 recorded no columns, and spelt each as the file's first row did.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use fencepost_client::Value;
use parquet::basic::{ConvertedType, Type as Physical};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::statistics::Statistics;
use parquet::record::{Field, Row};

use super::columns::{Columns, Kind, START_ANEW, Typed, number};
use super::table::NO_NAME;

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
    columns: BTreeMap<(Place, bool), Seen>,
    /// The folders that have files of format 3 or later, which the checkpoint must know.
    recorded: BTreeSet<String>,
    has_format_2: bool,
}

struct Seen {
    column: Typed,
    /// The first file that has it, and its place there.
    first: (u64, usize),
    /// What another file calls it.
    other_spelling: Option<String>,
}

impl Audit {
    pub fn has_file(&self, number: u64) -> bool {
        self.files.contains_key(&number)
    }

    pub fn folders(&self) -> BTreeSet<&str> {
        self.files.values().map(String::as_str).collect()
    }

    pub fn has_format_2(&self) -> bool {
        self.has_format_2
    }

    pub fn add(&mut self, number: u64, folder: &str, file: Bytes) -> Result<()> {
        let reader = SerializedFileReader::new(file)?;
        let mut has_rescued = false;
        let groups = reader.metadata().row_groups().iter();
        for (index, chunk) in groups.flat_map(|group| group.columns().iter().enumerate()) {
            match (chunk.column_path().parts(), chunk.statistics()) {
                ([group, name], statistics) => {
                    let name = if name == NO_NAME { "" } else { name };
                    let place = ((folder.into(), name.to_ascii_lowercase()), group == "key");
                    let (column, first) = (Typed::new(name, Kind::Integer), (number, index));
                    let fresh = Seen { column, first, other_spelling: None };
                    let seen = self.columns.entry(place).or_insert(fresh);
                    seen.first = seen.first.min(first);
                    if seen.column.name != name {
                        seen.other_spelling = Some(name.into());
                    }
                    let column = &mut seen.column;
                    column.kind = column.kind.max(match chunk.column_type() {
                        Physical::INT64 => Kind::Integer,
                        Physical::DOUBLE => Kind::Real,
                        _ if chunk.column_descr().converted_type() == ConvertedType::UTF8 => {
                            Kind::Text
                        }
                        _ => Kind::Blob,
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
        self.has_format_2 |= !self.recorded.contains(folder);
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
        let mut columns =
            Vec::from_iter(self.columns.iter().filter(|(((it, _), _), _)| it == folder));
        columns.sort_by_key(|(_, seen)| seen.first);
        for ((_, is_key), Seen { column: seen @ Typed { name, .. }, other_spelling, .. }) in columns
        {
            ensure!(
                !seen.has_long || seen.kind != Kind::Real,
                "an earlier release made the column {name} of {folder} a DOUBLE, so readers round the \
                 long integers of its other files; {START_ANEW}"
            );
            if let Some(other) = other_spelling {
                bail!(
                    "the column {name} of {folder} is also spelt {other} in the files of an earlier \
                     release, so some readers give null for one of them; {START_ANEW}"
                );
            }
            let known = if *is_key { &mut *key } else { &mut *row };
            match known.iter_mut().find(|it| it.name.eq_ignore_ascii_case(name)) {
                Some(column) => column.has_long |= seen.has_long,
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
