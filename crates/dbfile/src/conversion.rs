//! Whether an SQLite converts one value between text and a real as the nodes do.

use crate::literal::is_short_number;

/// With up to so many digits, the nodes read a number as the nearest real.
const READ_DIGITS_MAX: usize = 19;
/// Older versions print a real with at most so many digits, and the nodes with up to 17.
const OLD_PRINTED_DIGITS: usize = 15;

/// Which part of SQLite reads a number. Some builds have a reader of its own for JSON.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Reader {
    Sql,
    Json,
}

/// An SQLite that can be asked. Its version does not tell: 3.42 from conda-forge misreads a latitude
/// in JSON now and then, and 3.40 from Debian does not.
pub trait Probe {
    /// Whether it reads a number in decimal digits as the nearest real.
    fn reads_exactly(&self, reader: Reader, number: &str) -> bool;

    /// The text that it makes of a real.
    fn print(&self, real: f64) -> Option<String>;
}

/// The SQLite that converts. `None` stands for any build, as one that wrote a file or an earlier row.
pub type Build<'a> = Option<&'a dyn Probe>;

fn after_spaces(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|byte| matches!(byte, b' ' | b'\t'..=b'\r')).count()..]
}

/// Whether the nodes may read the text as infinity. Older versions read it as 0.
pub(crate) fn is_inf(text: &[u8]) -> bool {
    let ([b'+' | b'-', word @ ..] | word) = after_spaces(text);
    let mut parts = word.split(|byte| *byte == 0 || !byte.is_ascii());
    parts.next().is_some_and(|word| word.eq_ignore_ascii_case(b"inf"))
}

/// The number that a text starts with, and the rest.
pub(crate) fn leading_number(text: &[u8]) -> Option<(&str, &[u8])> {
    let text = after_spaces(text);
    let past = |at: usize, signs: &[u8]| {
        at + usize::from(text.get(at).is_some_and(|byte| signs.contains(byte)))
    };
    let past_digits =
        |at: usize| at + text[at..].iter().take_while(|it| it.is_ascii_digit()).count();
    let mantissa = past_digits(past(past_digits(past(0, b"+-")), b"."));
    let marked = past(mantissa, b"eE");
    let whole = if marked > mantissa { past_digits(past(marked, b"+-")) } else { mantissa };
    [whole, mantissa].into_iter().find_map(|end| {
        let number = str::from_utf8(&text[..end]).ok()?;
        number.parse::<f64>().is_ok().then(|| (number, &text[end..]))
    })
}

/// Those of the mantissa, from the first that is not 0.
fn digits(number: &str) -> impl Iterator<Item = u8> {
    let mantissa = number.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    mantissa.filter(u8::is_ascii_digit).skip_while(|digit| *digit == b'0')
}

/// Whether some builds may read the number as 0, and others not.
pub(crate) fn may_vanish(number: &str) -> bool {
    digits(number).next().is_some() && number.parse().is_ok_and(|it: f64| it.abs() < 1e-300)
}

/// Why the build may read that number otherwise than the nodes, in words for a message.
pub(crate) fn misread(build: Build<'_>, reader: Reader, number: &str) -> Option<&'static str> {
    let (real, digits) = (number.parse::<f64>().ok()?, digits(number).count());
    if digits > READ_DIGITS_MAX || (digits > 0 && !real.is_normal()) {
        return Some("a number in a text that has over 19 digits or is out of range");
    }
    match build {
        Some(probe) => (!probe.reads_exactly(reader, number))
            .then_some("a number in a text that this SQLite misreads"),
        None => (!is_short_number(number.trim_start_matches(['+', '-'])))
            .then_some("a number in a text that another build may have misread"),
    }
}

/// Why the build may print that real otherwise than the nodes, in words for a message.
pub(crate) fn misprinted(build: Build<'_>, real: f64) -> Option<&'static str> {
    let is_alike = match build {
        // One that gives more digits than older versions do has the nodes' way.
        Some(probe) => probe.print(real).is_some_and(|text| {
            let is_long = digits(text.trim_end_matches(".0")).count() > OLD_PRINTED_DIGITS;
            text.parse() == Ok(real) && is_long != prints_briefly(real)
        }),
        None => prints_briefly(real) && (real == 0.0 || (1e-4..1e15).contains(&real.abs())),
    };
    (!is_alike).then_some("a real with over 13 digits or an exponent, which becomes text")
}

/// Whether the nodes surely print it with the fewest digits that tell it from all other reals, and as
/// an older version would. They do so only if a run of zeros or nines follows those digits.
fn prints_briefly(real: f64) -> bool {
    // An import has each of its reals looked at, and most are such.
    if (0.01..1e9).contains(&real.abs()) && (real * 1e4).round() / 1e4 == real {
        return true;
    }
    let fewest = digits(&format!("{real:e}")).count();
    let all = Vec::from_iter(digits(&format!("{real:.18e}")));
    // Between these, only older versions use an exponent.
    !(1e15..1e17).contains(&real.abs())
        && (all.is_empty()
            || (fewest <= 13 && all[13..16] == *b"000" && all[16..18] != *b"99")
            || (fewest <= 14 && all[14..16] == *b"99")
            || (fewest <= OLD_PRINTED_DIGITS && all[15..18] == *b"000"))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// A release that changes the nodes' SQLite must look at this module again.
    #[test]
    fn the_nodes_convert_as_this_module_assumes() {
        let (mut rng, db) = (StdRng::seed_from_u64(1), rusqlite::Connection::open_in_memory());
        let db = db.unwrap();
        let mut convert = db.prepare("SELECT CAST(?1 AS REAL), CAST(?2 AS TEXT)").unwrap();
        for _ in 0..100_000 {
            let length = rng.random_range(1..=READ_DIGITS_MAX as u32);
            let reach = if rng.random() { 20 } else { 280 };
            let (mantissa, exponent) =
                (rng.random_range(1..10u64.pow(length)), rng.random_range(-reach..reach));
            let text = format!(" {mantissa}e{exponent} kg");
            let real: f64 = leading_number(text.as_bytes()).unwrap().0.parse().unwrap();
            let (read, printed): (f64, String) =
                convert.query_row((&text, real), |row| row.try_into()).unwrap();
            assert_eq!(read, real, "{text}");
            let bare = |it| String::from_iter(digits(it).map(char::from)).replace('0', " ");
            let fewest = format!("{real:e}");
            let is_brief = bare(&printed).trim_end() == bare(&fewest).trim_end();
            assert!(is_brief || !prints_briefly(real), "{printed}");
        }
    }
}
