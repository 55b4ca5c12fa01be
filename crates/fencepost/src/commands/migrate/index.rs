//! What the text of a `CREATE INDEX` tells.

use fencepost_dbfile::words::{starts_with, tokens, unquoted};

pub fn is_index(sql: &str) -> bool {
    starts_with(sql, &["CREATE", "INDEX"]) || starts_with(sql, &["CREATE", "UNIQUE", "INDEX"])
}

/// In lower case.
pub fn name(sql: &str) -> String {
    let before_on = tokens(sql).take_while(|token| !token.eq_ignore_ascii_case("ON"));
    before_on.last().map(unquoted).unwrap_or_default().to_ascii_lowercase()
}

/// Whether it says `IF NOT EXISTS`.
pub fn may_exist(sql: &str) -> bool {
    tokens(sql).take(6).any(|token| token.eq_ignore_ascii_case("EXISTS"))
}

/// A function of the index that rounds to decimal places. SQLite's versions do that differently, and
/// a till whose SQLite disagrees with an index misses rows in it, and calls the shop malformed.
pub fn rounding(sql: &str) -> Option<String> {
    if !is_index(sql) {
        return None;
    }
    let words = Vec::from_iter(tokens(sql).skip_while(|token| *token != "("));
    let rounds = |name: &str, arguments: &[&str]| match name {
        "round" => has_several(arguments),
        "printf" | "format" => arguments.first().is_some_and(|format| prints_real(format)),
        _ => false,
    };
    let calls = (1..words.len()).filter(|at| words[*at] == "(");
    let mut calls =
        calls.map(|at| (unquoted(words[at - 1]).to_ascii_lowercase(), &words[at + 1..]));
    calls.find(|(name, arguments)| rounds(name, arguments)).map(|(name, _)| name)
}

/// Whether a comma comes before the parenthesis that ends these arguments.
fn has_several(arguments: &[&str]) -> bool {
    let mut depth = 0;
    let end = arguments.iter().find(|word| {
        depth += i32::from(**word == "(") - i32::from(**word == ")");
        depth < 0 || (depth == 0 && **word == ",")
    });
    end == Some(&",")
}

fn prints_real(format: &str) -> bool {
    let is_real = |rest: &str| {
        let kind = rest.chars().find(|c| c.is_ascii_alphabetic() && *c != 'l');
        kind.is_some_and(|kind| "feEgG".contains(kind))
    };
    format.replace("%%", "").split('%').skip(1).any(is_real)
}
