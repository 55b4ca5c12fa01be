//! The numbers and the defaults that every SQLite reads alike.

use crate::expression::Kind;
use crate::words::{is, unquoted};

/// With more decimal places, a version that divides in extended precision can round twice.
const PLACES_MAX: usize = 4;
/// A real holds so many digits, and every version prints them as they were written.
const DIGITS_MAX: usize = 15;

pub fn is_number(word: &str) -> bool {
    word.trim_start_matches('.').starts_with(|sign: char| sign.is_ascii_digit())
}

/// Whether it is an integer, or a real with few digits and no exponent.
pub fn is_short_number(word: &str) -> bool {
    let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    match word.split_once('.') {
        Some((whole, places)) => {
            is_digits(whole)
                && is_digits(places)
                && places.len() <= PLACES_MAX
                && whole.len() + places.len() <= DIGITS_MAX
        }
        None if let Some(hex) = word.to_ascii_lowercase().strip_prefix("0x") => {
            i32::from_str_radix(hex, 16).is_ok()
        }
        None => word.parse::<i64>().is_ok(),
    }
}

/// Whether a literal is no number, or a short one, also once a column's affinity has converted it.
pub fn is_short_text(literal: &str) -> bool {
    let text = unquoted(literal);
    let number = text.trim().trim_start_matches(['+', '-']);
    !is_number(number) || number.parse::<f64>().is_err() || is_short_number(number)
}

/// Whether versions may differ on the value of a column in the rows that are older than it. `default`
/// is what follows `DEFAULT`, and `affinity` is the column's.
pub fn is_disputed(default: &[&str], affinity: Kind) -> bool {
    let start = default.iter().take_while(|word| matches!(**word, "(" | "+" | "-")).count();
    let (signs, rest) = default.split_at(start);
    let Some((value, after)) = rest.split_first() else { return false };
    if is(value, "CAST") {
        return true;
    }
    // SQLite adds no column with any other expression to a table that has rows.
    if signs.contains(&"(") && after.first().is_some_and(|next| *next != ")") {
        return false;
    }
    let is_negative = signs.contains(&"-");
    if !is_number(value) {
        let is_truth = is(value, "TRUE") || is(value, "FALSE");
        return is_negative
            || (is_truth && affinity == Kind::Text)
            || (affinity == Kind::Number && !is_short_text(value));
    }
    let real = value.parse::<f64>().ok().filter(|_| value.contains('.'));
    !is_short_number(value)
        || (is_negative && real == Some(0.0))
        || match (affinity, real) {
            // Some versions keep the spelling, and others print the number.
            (Kind::Text, Some(real)) => format!("{real:?}") != *value,
            (Kind::Text, None) => value.len() > 1 && value.starts_with('0'),
            // Some make an integer of it.
            (Kind::Any, Some(real)) => real.fract() == 0.0,
            _ => false,
        }
}
