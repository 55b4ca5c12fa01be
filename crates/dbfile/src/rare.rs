//! The values on which versions of SQLite differ even in a [listed expression](crate::expression).
//!
//! This looks at bytes and parses no JSON, so it may also find one that no index would use.

use std::borrow::Cow;

use crate::changed::fields;
use crate::expression::is_plain_path;
use crate::literal::is_short_number;
use crate::words::{folded, unquoted};

/// With more digits, the nodes may print 17 where an older version prints 15.
const PRINTED_DIGITS_MAX: usize = 13;
/// With up to so many, the nodes read a number as the nearest real.
const READ_DIGITS_MAX: usize = 19;
const COMMENT_BYTES_MAX: usize = 1024;

/// Tells whether the SQLite at hand reads a JSON number as the nearest real.
pub type IsExact<'a> = &'a dyn Fn(&str) -> bool;

/// Which of them matter to one index.
#[derive(Clone, PartialEq, Eq)]
pub struct Risk {
    /// The fields of a record that it rests on. `None` stands for all.
    fields: Option<Vec<usize>>,
    /// The texts and blobs that records take in those fields if they are older than the column.
    defaults: Vec<(usize, Bytes<'static>)>,
    cuts: bool,
    reads_json: bool,
    /// The last key of each path to a member. An empty one stands for any place in a document.
    keys: Vec<String>,
    prints_members: bool,
}

/// A value of a type that can be rare.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Bytes<'a> {
    is_blob: bool,
    bytes: Cow<'a, [u8]>,
}

impl Bytes<'_> {
    /// `words` follow `DEFAULT`.
    pub fn of_default(words: &[&str]) -> Option<Self> {
        let mut words = words.iter().skip_while(|word| matches!(**word, "(" | "+"));
        let (first, next) = (*words.next()?, words.next().copied().unwrap_or_default());
        let hex = first.strip_prefix(['x', 'X']).map(|it| if it.is_empty() { next } else { it });
        let Some(hex) = hex.filter(|it| it.starts_with('\'')).map(unquoted) else {
            return Some(Self { is_blob: false, bytes: unquoted(first).into_bytes().into() });
        };
        let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
        Some(Self { is_blob: true, bytes: (0..hex.len()).step_by(2).filter_map(byte).collect() })
    }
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
    pub(crate) fn new(
        words: &[&str],
        fields: Option<Vec<usize>>,
        defaults: Vec<(usize, Bytes<'static>)>,
        prints_members: bool,
    ) -> Self {
        let any = |test: fn(&str) -> bool| words.iter().any(|word| test(word));
        let texts = words.iter().filter(|word| word.starts_with(['\'', '"']));
        let paths = texts.map(|word| unquoted(word)).filter(|text| is_plain_path(text));
        let keys = paths.filter_map(|path| {
            let mut steps = path.trim_end_matches('"').rsplit(['.', '"', ']', '$']);
            steps.next().map(String::from)
        });
        let keys = if any(takes_member) { keys.collect() } else { Vec::new() };
        Self {
            fields,
            defaults,
            cuts: any(cuts),
            reads_json: any(reads_json),
            keys,
            prints_members,
        }
    }

    /// The first that a whole record holds, in words for a message.
    pub fn first_in(&self, record: &[u8], is_exact: IsExact<'_>) -> Option<&'static str> {
        let mut count = 0;
        for (kind, bytes) in fields(record) {
            let value = Bytes { is_blob: kind % 2 == 0, bytes: bytes.into() };
            if kind >= 12
                && self.fields.as_ref().is_none_or(|it| it.contains(&count))
                && let Some(found) = self.in_value(&value, is_exact)
            {
                return Some(found);
            }
            count += 1;
        }
        let mut taken = self.defaults.iter().filter(|(field, _)| *field >= count);
        taken.find_map(|(_, value)| self.in_value(value, is_exact))
    }

    fn in_value(&self, value: &Bytes<'_>, is_exact: IsExact<'_>) -> Option<&'static str> {
        if self.cuts && value.is_blob && value.bytes.is_empty() {
            return Some("an empty blob");
        }
        self.reads_json.then(|| self.in_json(&value.bytes, is_exact)).flatten()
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
            b'\\' if !text[..at].ends_with(b"\\") => rare_escape(&text[at..]),
            b':' | b'[' | b',' if self.keys.iter().any(|key| leads_to(key, &text[..=at])) => {
                self.rare_number(after_gap(&text[at + 1..])?, is_exact)
            }
            b'I' => is_infinity(&text[..at], &text[at..]).then_some("JSON with Infinity"),
            _ => None,
        })
    }

    fn rare_number(&self, text: &[u8], is_exact: IsExact<'_>) -> Option<&'static str> {
        let length = text.iter().take_while(|byte| b"0123456789+-.eE".contains(byte)).count();
        if let [b'x' | b'X', hex @ ..] = &text[length..] {
            let is_long = length > 0 && hex.get(..16)?.iter().all(u8::is_ascii_hexdigit);
            return is_long.then_some("a JSON5 number that has over 15 hex digits");
        }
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

/// What follows any spaces and JSON5's comments.
fn after_gap(mut text: &[u8]) -> Option<&[u8]> {
    loop {
        text = text.trim_ascii_start();
        let end: &[u8] = match text {
            [b'/', b'*', ..] => b"*/",
            [b'/', b'/', ..] => b"\n",
            _ => return Some(text),
        };
        // Bounded, or a long text with many URLs would take quadratic time.
        let mut places = text[2..].windows(end.len()).take(COMMENT_BYTES_MAX);
        text = &text[2 + places.position(|it| it == end)? + end.len()..];
    }
}

/// Whether that word starts `text` as a value, and not within a sentence.
fn is_infinity(before: &[u8], text: &[u8]) -> bool {
    text.strip_prefix(b"Infinity").is_some_and(|after| {
        matches!(before.trim_ascii_end(), [.., b':' | b'[' | b',' | b'-' | b'+'])
            && matches!(after.trim_ascii_start(), [b',' | b']' | b'}', ..])
    })
}

/// Whether the value of `key` may follow `text`, which ends with a separator.
fn leads_to(key: &str, text: &[u8]) -> bool {
    // A document within a text has its quotes escaped.
    let is_gap = |byte: &&u8| b"\"'\\ \t\r\n".contains(byte);
    key.is_empty()
        || text.strip_suffix(b":").is_some_and(|text| {
            let gap = text.iter().rev().take_while(is_gap).count();
            text[..text.len() - gap].ends_with(key.as_bytes())
        })
}

/// `text` starts with all backslashes of a run.
fn rare_escape(text: &[u8]) -> Option<&'static str> {
    let (run, text) = text.split_at(text.iter().take_while(|byte| **byte == b'\\').count());
    let is_json5 = match text {
        [b'x', high, low, ..] => high.is_ascii_hexdigit() && low.is_ascii_hexdigit(),
        [b'v', ..] => true,
        [b'0', next, ..] => !next.is_ascii_digit(),
        // A line's end, which may be U+2028 or U+2029.
        [b'\n' | b'\r', ..] | [0xE2, 0x80, 0xA8 | 0xA9, ..] => true,
        _ => false,
    };
    if is_json5 && run.len() % 2 == 1 {
        return Some(r"an escape of JSON5, such as \x61 or \0");
    }
    let hex =
        str::from_utf8(text.strip_prefix(b"u00").or(text.strip_prefix(b"U00"))?.get(..2)?).ok()?;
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
        let risk = Risk::new(&["doc", "->>", "'a'"], None, Vec::new(), false);
        let doc = br#"{"b": 1.000001, "a": 61133017.14981867}"#;
        assert_eq!(risk.in_json(doc, &|number| number != "1.000001"), None);
        assert!(risk.in_json(doc, &|number| number != "61133017.14981867").is_some());
    }
}
