//! The values on which versions of SQLite differ even in a shared index, by what it [does](crate::uses)
//! with them.
//!
//! A member is known only by its last key, so this may also find one that the index does not use.

use std::{borrow::Cow, sync::Arc};

use crate::changed::fields;
use crate::conversion::{Build, Reader, is_inf, leading_number, may_vanish, misprinted, misread};
use crate::json::{self, Member, Scalar};
use crate::schema::utf8;
use crate::uses::{Source, Use};
use crate::words::unquoted;

/// A rare value, in words for a message.
type Found = Option<&'static str>;

/// Which of them matter to one index.
#[derive(Clone, Default, PartialEq)]
pub struct Risk {
    pub(crate) columns: Vec<(Use, Place)>,
    /// Of members, and of texts that the index makes.
    pub(crate) others: Vec<(Use, Source)>,
    /// Whether some of that is done for a `STORED` column, and so by whoever wrote the row.
    pub(crate) is_stored: bool,
    pub(crate) encoding: u32,
}

/// Where a column's value is.
#[derive(Clone, PartialEq)]
pub(crate) struct Place {
    /// `None` stands for any.
    pub field: Option<usize>,
    /// For the records that are older than the column.
    pub default: Option<Arc<Value<'static>>>,
}

/// A value of a type that can be rare.
#[derive(PartialEq)]
pub(crate) enum Value<'a> {
    /// Or NULL, which also stands for the rowid.
    Integer,
    Real(f64),
    /// In UTF-8.
    Text(Cow<'a, [u8]>),
    Blob(Cow<'a, [u8]>),
}

impl<'a> Value<'a> {
    /// `words` follow `DEFAULT`.
    pub fn of_default(words: &[&str], is_numeric: bool) -> Option<Self> {
        let word = *words.iter().find(|word| !matches!(**word, "(" | "+" | "-"))?;
        if let Some(hex) = word.strip_prefix(['x', 'X']).and_then(|it| it.strip_prefix('\'')) {
            let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
            return Some(Self::Blob((0..hex.len()).step_by(2).filter_map(byte).collect()));
        }
        let text = unquoted(word);
        let number = if is_numeric { text.trim() } else { word }.parse();
        Some(number.map_or_else(|_| Self::Text(text.into_bytes().into()), Self::Real))
    }

    /// Takes one of a record's [`fields`].
    pub fn of_field((kind, bytes): (usize, &'a [u8]), encoding: u32) -> Option<Self> {
        Some(match kind {
            7 => Self::Real(f64::from_be_bytes(*bytes.first_chunk()?)),
            // A `REAL` column keeps a whole number of up to 6 bytes as an integer, which all print alike.
            ..7 | 8..12 => Self::Integer,
            _ if kind % 2 == 0 => Self::Blob(bytes.into()),
            _ => Self::Text(utf8(bytes, encoding)),
        })
    }

    /// Why the build may convert it otherwise than the nodes, in that use.
    pub fn misconverted(&self, how: Use, build: Build<'_>) -> Found {
        match (how, self) {
            (Use::Read | Use::Test, Self::Text(text) | Self::Blob(text)) if is_inf(text) => {
                Some("the text Inf")
            }
            (Use::Read | Use::Coerce, Self::Text(text) | Self::Blob(text)) => {
                match leading_number(text)? {
                    (_, rest) if rest.contains(&0) => {
                        Some("a number in a text that has a zero byte")
                    }
                    (_, rest) if how == Use::Coerce && rest.iter().any(|it| *it > b' ') => None,
                    (number, _) => misread(build, Reader::Sql, number),
                }
            }
            (Use::Test, Self::Text(text) | Self::Blob(text)) => {
                may_vanish(leading_number(text)?.0).then_some("a number in a text that is nearly 0")
            }
            (Use::Print, Self::Real(real)) => misprinted(build, *real),
            (Use::Compute, Self::Real(_)) | (Use::Scale, _) => {
                Some("a value from which a real is computed and printed")
            }
            _ => None,
        }
    }
}

impl Risk {
    /// For an index that cannot be traced, so that each row is the nodes'.
    pub(crate) fn of_all() -> Self {
        Self {
            columns: vec![(Use::Scale, Place { field: None, default: None })],
            ..Self::default()
        }
    }

    /// Whether the rows may hold what any build has made of a value, as opposed to the index alone.
    pub fn is_stored(&self) -> bool {
        self.is_stored
    }

    pub(crate) fn has(&self, how: Use) -> bool {
        self.columns.iter().any(|it| it.0 == how) || self.others.iter().any(|it| it.0 == how)
    }

    /// Those that a whole record holds, each with the bytes of its field.
    pub fn all_in<'a>(
        &self,
        record: &'a [u8],
        build: Build<'_>,
    ) -> impl Iterator<Item = (&'static str, &'a [u8])> {
        self.columns.iter().filter_map(move |(how, place)| {
            let look = |field @ (_, bytes)| {
                Some((self.in_value(*how, &Value::of_field(field, self.encoding)?, build)?, bytes))
            };
            let default = || Some((self.in_value(*how, place.default.as_ref()?, build)?, &[][..]));
            match place.field {
                Some(field) => fields(record).nth(field).map_or_else(default, look),
                None => fields(record).find_map(look).or_else(default),
            }
        })
    }

    pub(crate) fn in_value(&self, how: Use, value: &Value<'_>, build: Build<'_>) -> Found {
        let as_text = |text| self.in_value(how, &Value::Text(text), build);
        match (how, value) {
            (Use::Cut, Value::Blob(blob)) if blob.is_empty() => Some("an empty blob"),
            (Use::Cut, Value::Blob(_)) => {
                self.others.contains(&(how, Source::Made)).then_some("a blob that is cut twice")
            }
            (Use::Parse, Value::Blob(blob)) if json::may_be_binary(blob) => {
                if matches!(blob.trim_ascii_end(), [b'{', .., b'}'] | [b'[', .., b']']) {
                    return Some("a blob that may be JSON or JSONB");
                }
                self.in_members(json::binary_members(blob), build)
            }
            (Use::Parse, Value::Text(text)) => {
                rare_escape(text).or_else(|| self.in_members(json::members(text), build))
            }
            // The nodes drop the fraction of a number if a sign past U+00FF follows.
            (Use::Read, Value::Text(text))
                if self.encoding > 1
                    && leading_number(text)
                        .is_some_and(|(_, rest)| rest.iter().any(|it| *it > 0xC3)) =>
            {
                Some("a number before a sign such as €, in a text in UTF-16")
            }
            // Not every version takes a blob for a text in the database's encoding.
            (Use::Read | Use::Test, Value::Blob(blob)) if self.encoding > 1 => {
                let has_number = |text: &[u8]| leading_number(text).is_some() || is_inf(text);
                (has_number(blob) || has_number(&utf8(blob, self.encoding)))
                    .then_some("a number in a blob, while texts are in UTF-16")
            }
            (Use::Parse, Value::Blob(blob)) => as_text(blob[..].into())
                .or_else(|| (self.encoding > 1).then(|| as_text(utf8(blob, self.encoding)))?),
            _ => value.misconverted(how, build),
        }
    }

    fn in_members<'a>(&self, mut all: impl Iterator<Item = Member<'a>>, build: Build<'_>) -> Found {
        // For each of the `others`, the depth of its key, while the scalars are below that.
        let mut entered = vec![None; self.others.len()];
        all.find_map(|Member { key, scalar, depth }| {
            match scalar {
                Scalar::Bare(word) if is_infinity(word) => return Some("JSON with Infinity"),
                Scalar::Text(text) if let Some(found) = rare_escape(text) => return Some(found),
                _ => {}
            }
            let is_named = |key: &[u8], name: &str| {
                key[key.len().saturating_sub(name.len())..].eq_ignore_ascii_case(name.as_bytes())
            };
            self.others.iter().zip(&mut entered).find_map(|((how, source), entered)| {
                let is_used = match source {
                    Source::Member(name) => is_named(key, name),
                    Source::Within(_) if entered.is_some_and(|own| own < depth) => true,
                    Source::Within(name) => {
                        *entered = is_named(scalar.bytes(), name).then_some(depth);
                        is_named(key, name)
                    }
                    _ => false,
                };
                is_used.then(|| self.in_scalar(*how, scalar, build))?
            })
        })
    }

    fn in_scalar(&self, how: Use, scalar: Scalar<'_>, build: Build<'_>) -> Found {
        let word = match scalar {
            Scalar::Bare(word) => str::from_utf8(word).ok()?,
            _ if !matches!(how, Use::Read | Use::Coerce | Use::Test | Use::Parse) => return None,
            Scalar::Raw(text) => return self.in_value(how, &Value::Text(text.into()), build),
            Scalar::Text(text) => {
                return self.in_value(how, &Value::Text(json::unescaped(text).into()), build);
            }
        };
        if let [b'0', b'x' | b'X', hex @ ..] = word.trim_start_matches(['+', '-']).as_bytes() {
            return (hex.len() > 15).then_some("a JSON5 number that has over 15 hex digits");
        }
        let real = word.parse().ok().filter(|_| word.parse::<i64>().is_err())?;
        match how {
            Use::Extract => misread(build, Reader::Json, leading_number(word.as_bytes())?.0),
            _ => Value::Real(real).misconverted(how, build).filter(|_| !f64::is_nan(real)),
        }
    }
}

fn is_infinity(word: &[u8]) -> bool {
    let ([b'+' | b'-', word @ ..] | word) = word;
    word.eq_ignore_ascii_case(b"inf") || word.eq_ignore_ascii_case(b"infinity")
}

/// A document within a text has its backslashes doubled.
fn rare_escape(text: &[u8]) -> Found {
    let mut runs = (0..text.len()).filter(|at| text[*at] == b'\\' && !text[..*at].ends_with(b"\\"));
    runs.find_map(|at| {
        let run = text[at..].iter().take_while(|byte| **byte == b'\\').count();
        let text = &text[at + run..];
        let is_json5 = match text {
            [b'x', high, low, ..] => high.is_ascii_hexdigit() && low.is_ascii_hexdigit(),
            [b'v', ..] => true,
            [b'0', after @ ..] => !after.first().is_some_and(u8::is_ascii_digit),
            _ => json::ends_line(text),
        };
        if is_json5 && run % 2 == 1 {
            return Some(r"an escape of JSON5, such as \x61 or \0");
        }
        let hex = text.strip_prefix(b"u00").or(text.strip_prefix(b"U00"))?.get(..2)?;
        match u8::from_str_radix(str::from_utf8(hex).ok()?, 16).ok()? {
            0 => Some(r"JSON with \u0000"),
            sign if sign.is_ascii_alphanumeric() || b"_.[]-".contains(&sign) => {
                Some(r"JSON that escapes a plain character, such as \u0061 for a")
            }
            _ => None,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{conversion::Probe, table::Declaration, words::token_list};

    struct Misreads(&'static str);

    impl Probe for Misreads {
        fn reads_exactly(&self, _: Reader, number: &str) -> bool {
            number != self.0
        }

        fn print(&self, _: f64) -> Option<String> {
            None
        }
    }

    #[test]
    fn a_long_number_is_rare_only_for_a_build_that_misreads_it() {
        let table = Declaration::new(&token_list("CREATE TABLE t(doc)"));
        let risk = table.judge_index(&token_list("CREATE INDEX i ON t(doc ->> 'a')")).unwrap();
        let doc = Value::Text(br#"{"b": 1.000001, "a": 61133017.14981867}"#.into());
        let with = |number| risk.in_value(Use::Parse, &doc, Some(&Misreads(number)));
        assert_eq!(with("1.000001"), None);
        assert!(with("61133017.14981867").is_some());
    }
}
