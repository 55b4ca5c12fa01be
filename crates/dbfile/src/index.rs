//! What the text of a `CREATE INDEX` tells.

use crate::words::{starts_with, tokens, unquoted};

/// Whether the statement makes an index.
pub fn is_index(sql: &str) -> bool {
    starts_with(sql, &["CREATE", "INDEX"]) || starts_with(sql, &["CREATE", "UNIQUE", "INDEX"])
}

/// Its name, in lower case.
pub fn name(sql: &str) -> String {
    let before_on = tokens(sql).take_while(|token| !token.eq_ignore_ascii_case("ON"));
    before_on.last().map(unquoted).unwrap_or_default().to_ascii_lowercase()
}

/// Whether it says `IF NOT EXISTS`.
pub fn may_exist(sql: &str) -> bool {
    tokens(sql).take(6).any(|token| token.eq_ignore_ascii_case("EXISTS"))
}

/// The table that an index is on, or that a `CREATE TABLE` or `ALTER TABLE` is about. In lower case.
pub fn table(sql: &str) -> Option<String> {
    let is = |token: &str, words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(token));
    let words = tokens(sql).take_while(|token| *token != "(" && !is(token, &["ADD", "AS"]));
    let is_of_table = ["CREATE", "ALTER"].iter().any(|verb| starts_with(sql, &[verb, "TABLE"]));
    let name = (is_of_table || is_index(sql)).then(|| words.last()).flatten();
    name.map(|name| unquoted(name).to_ascii_lowercase())
}
