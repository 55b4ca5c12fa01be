//! The values on which versions of SQLite differ even in a [listed expression](crate::expression).
//!
//! This looks at bytes and parses no JSON, so it may also find one that no index would use.

use crate::btree::varint;
use crate::expression::is_plain_path;
use crate::literal::is_short_number;
use crate::words::{folded, unquoted};

/// With more digits, the nodes may print 17 where an older version prints 15.
const PRINTED_DIGITS_MAX: usize = 13;
/// With up to so many, the nodes read a number as the nearest real.
const READ_DIGITS_MAX: usize = 19;

/// Tells whether the SQLite at hand reads a JSON number as the nearest real.
pub type IsExact<'a> = &'a dyn Fn(&str) -> bool;

/// Which of them matter to one index.
#[derive(Clone, PartialEq, Eq)]
pub struct Risk {
    /// The fields of a record that it rests on. `None` stands for all.
    fields: Option<Vec<usize>>,
    cuts: bool,
    reads_json: bool,
    /// The last key of each path to a member. An empty one stands for any place in a document.
    keys: Vec<String>,
    prints_members: bool,
}

/// Whether the word gives a member of a document as a value.
pub(crate) fn takes_member(word: &str) -> bool {
    word == "->>" || folded(word) == "json_extract"
}

fn reads_json(word: &str) -> bool {
    word.starts_with("->")
        || ["json_array_length", "json_extract", "json_type"].contains(&&*folded(word))
}

fn cuts(word: &str) -> bool {
    ["substr", "substring"].contains(&&*folded(word))
}

/// Whether an expression with this word has rare values.
pub(crate) fn is_risky(word: &str) -> bool {
    reads_json(word) || cuts(word)
}

impl Risk {
    /// `words` are those of the index and of the generated columns that it uses.
    pub(crate) fn new(words: &[&str], fields: Option<Vec<usize>>, prints_members: bool) -> Self {
        let any = |test: fn(&str) -> bool| words.iter().any(|word| test(word));
        let texts = words.iter().filter(|word| word.starts_with(['\'', '"']));
        let paths = texts.map(|word| unquoted(word)).filter(|text| is_plain_path(text));
        let keys = paths.filter_map(|path| {
            let mut steps = path.trim_end_matches('"').rsplit(['.', '"', ']', '$']);
            steps.next().map(String::from)
        });
        let keys = if any(takes_member) { keys.collect() } else { Vec::new() };
        Self { fields, cuts: any(cuts), reads_json: any(reads_json), keys, prints_members }
    }

    /// The first that a whole record holds, in words for a message.
    pub fn first_in(&self, record: &[u8], is_exact: IsExact<'_>) -> Option<&'static str> {
        let mut rest = record;
        let length = usize::try_from(varint(&mut rest)?).ok()?;
        let (mut types, mut values) =
            (record.get(record.len() - rest.len()..length)?, &record[length..]);
        for field in 0.. {
            // By <https://sqlite.org/fileformat.html#record_format>.
            let kind = usize::try_from(varint(&mut types)?).ok()?;
            let size = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0].get(kind).copied();
            let value = values.split_off(..size.unwrap_or_else(|| (kind - 12) / 2))?;
            if size.is_some() || self.fields.as_ref().is_some_and(|it| !it.contains(&field)) {
                continue;
            } else if self.cuts && kind == 12 {
                return Some("an empty blob");
            } else if let Some(found) =
                self.reads_json.then(|| self.in_json(value, is_exact)).flatten()
            {
                return Some(found);
            }
        }
        None
    }

    fn in_json(&self, text: &[u8], is_exact: IsExact<'_>) -> Option<&'static str> {
        // In UTF-16 each sign of ASCII has a zero beside it.
        if text.contains(&0) {
            return self.in_json(
                &Vec::from_iter(text.iter().copied().filter(|byte| *byte != 0)),
                is_exact,
            );
        }
        text.iter().enumerate().find_map(|(at, byte)| match byte {
            b'\\' => rare_escape(&text[at + 1..]),
            b':' | b'[' | b',' if self.keys.iter().any(|key| leads_to(key, &text[..=at])) => {
                self.rare_number(text[at + 1..].trim_ascii_start(), is_exact)
            }
            _ => None,
        })
    }

    fn rare_number(&self, text: &[u8], is_exact: IsExact<'_>) -> Option<&'static str> {
        let length = text.iter().take_while(|byte| b"0123456789+-.eE".contains(byte)).count();
        let number = str::from_utf8(&text[..length]).ok()?;
        let real = number.parse::<f64>().ok().filter(|_| number.parse::<i64>().is_err())?;
        let mantissa = number.split(['e', 'E']).next()?;
        let digits = || mantissa.bytes().filter(u8::is_ascii_digit);
        let significant = digits().skip_while(|digit| *digit == b'0').count();
        if self.prints_members && (digits().count() > PRINTED_DIGITS_MAX || mantissa != number) {
            Some("a JSON real that has an exponent or over 13 digits, and becomes text")
        } else if significant > READ_DIGITS_MAX || (significant > 0 && !real.is_normal()) {
            Some("a JSON number that has over 19 digits or is out of range")
        } else if is_short_number(number.trim_start_matches('-')) || is_exact(number) {
            None
        } else {
            Some("a JSON number that this SQLite misreads")
        }
    }
}

/// Whether the value of `key` may follow `text`, which ends with a separator.
fn leads_to(key: &str, text: &[u8]) -> bool {
    // A document within a text has its quotes escaped.
    let is_gap = |byte: &&u8| b"\"\\ \t\r\n".contains(byte);
    key.is_empty()
        || text.strip_suffix(b":").is_some_and(|text| {
            let gap = text.iter().rev().take_while(is_gap).count();
            text[..text.len() - gap].ends_with(key.as_bytes())
        })
}

/// `text` follows a backslash.
fn rare_escape(text: &[u8]) -> Option<&'static str> {
    let hex = str::from_utf8(text.strip_prefix(b"u00")?.get(..2)?).ok()?;
    match u8::from_str_radix(hex, 16).ok()? {
        0 => Some(r"JSON with \u0000"),
        sign if sign.is_ascii_alphanumeric() || b"_.[]-".contains(&sign) => {
            Some(r"JSON that escapes a plain character, such as \u0061 for a")
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_number_is_rare_only_for_a_build_that_misreads_it() {
        let risk = Risk::new(&["doc", "->>", "'a'"], None, false);
        let doc = br#"{"b": 1.000001, "a": 61133017.14981867}"#;
        assert_eq!(risk.in_json(doc, &|number| number != "1.000001"), None);
        assert!(risk.in_json(doc, &|number| number != "61133017.14981867").is_some());
    }
}
