//! The columns of a virtual table that its triggers fill with the time, chance or a new id.
//!
//! They never get the same value twice, and hold nothing of the row that they were made for.

use crate::words::{folded, is, list};

const CHANGING: [&str; 6] =
    ["now", "random", "randomblob", "current_date", "current_time", "current_timestamp"];
/// These give the time if they get no date.
const CLOCKS: [&str; 5] = ["date", "time", "datetime", "julianday", "unixepoch"];

/// Whether an `INSERT` makes up the value of a column. `rest` follows the table's name, and `columns`
/// are those of the table. An R-tree's first column is its id, which `is_id` says.
pub fn is_made_up(rest: &[&str], columns: &[String], column: usize, is_id: bool) -> bool {
    let place = match rest {
        ["(", names @ ..] => {
            list(names).iter().position(|name| folded(&name.concat()) == columns[column])
        }
        _ => Some(column),
    };
    let Some(place) = place else { return is_id };
    let Some(start) = rest.iter().position(|word| is(word, "VALUES") || is(word, "SELECT")) else {
        return false;
    };
    let values = match &rest[start + 1..] {
        ["(", values @ ..] if is(rest[start], "VALUES") => list(values),
        values => list(values),
    };
    let has = |value: &[&str], word| value.iter().any(|it| folded(it) == word);
    // A star would shift the places.
    let is_plain = !values.iter().any(|value| value.last() == Some(&"*"));
    values.get(place).is_some_and(|value| {
        is_plain && !has(value, "new") && (is_id || (changes(value) && !reads(value)))
    })
}

fn changes(value: &[&str]) -> bool {
    let is_clock = |it: &[&str]| it[1..] == ["(", ")"] && CLOCKS.contains(&&*folded(it[0]));
    value.iter().any(|word| CHANGING.contains(&&*folded(word))) || value.windows(3).any(is_clock)
}

/// Whether it has any name but a function's, a keyword of the clock, or a type in a `CAST`.
fn reads(value: &[&str]) -> bool {
    value.iter().enumerate().any(|(at, word)| {
        let is_name = word.starts_with(|it: char| it.is_alphabetic() || "_\"`[".contains(it));
        let is_type = is(word, "AS") || (at > 0 && is(value[at - 1], "AS"));
        let is_clock = word.to_ascii_lowercase().starts_with("current_") && changes(&[word]);
        is_name && !is_type && !is_clock && value.get(at + 1) != Some(&"(")
    })
}
