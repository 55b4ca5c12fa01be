//! What the text of a `CREATE INDEX` tells.

use std::collections::HashMap;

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

/// What to tell the maker of an index that rounds to decimal places, itself or by a virtual column.
/// SQLite's versions do that differently, and a till whose SQLite disagrees with an index misses rows
/// in it, and calls the shop malformed. `before` has the statements that have made the schema.
pub fn rounding(sql: &str, before: &[&str]) -> Option<String> {
    let own = table(sql);
    let declarations = before.iter().filter(|sql| table(sql) == own);
    let mut unused: HashMap<_, _> = declarations.flat_map(|sql| columns(sql)).collect();
    let words = Vec::from_iter(tokens(sql).skip_while(|token| *token != "("));
    let lone = list(words.get(1..).unwrap_or_default()).into_iter().filter_map(lone_word);
    let mut unread = Vec::from_iter(lone.filter_map(|word| unused.remove(&folded(word))));
    unread.push(words);
    while let Some(words) = unread.pop() {
        if let Some(function) = rounding_call(&words) {
            return Some(format!(
                "SQLite's versions differ in how {function}() rounds, so tills would miss rows; \
                 index a stored value, or a whole number"
            ));
        }
        let is_name = |at: &usize| !words[*at].starts_with('\'') && words.get(at + 1) != Some(&"(");
        let names = (0..words.len()).filter(is_name).map(|at| folded(words[at]));
        unread.extend(names.filter_map(|name| unused.remove(&name)));
    }
    None
}

fn folded(word: &str) -> String {
    unquoted(word).to_ascii_lowercase()
}

/// The word that is a whole term of an index. It names a column, even if it is quoted as a text.
fn lone_word<'a>(term: &[&'a str]) -> Option<&'a str> {
    let mut words = term.iter().copied().filter(|word| !matches!(*word, "(" | ")"));
    let (first, next) = (words.next()?, words.next());
    let is_order =
        |word: &str| ["COLLATE", "ASC", "DESC"].iter().any(|it| it.eq_ignore_ascii_case(word));
    next.is_none_or(is_order).then_some(first)
}

/// The columns that a statement declares, each with its expression if it is virtual.
fn columns(sql: &str) -> Vec<(String, Vec<&str>)> {
    let words = Vec::from_iter(tokens(sql));
    let is = |word: &str, other| word.eq_ignore_ascii_case(other);
    let start = words.iter().position(|word| *word == "(" || is(word, "ADD"));
    let rest = &words[start.map_or(words.len(), |start| start + 1)..];
    let rest = &rest[usize::from(rest.first().is_some_and(|word| is(word, "COLUMN")))..];
    let columns = list(rest).into_iter().filter_map(|own| {
        let at = own.windows(2).position(|pair| is(pair[0], "AS") && pair[1] == "(");
        let after = at.map_or(&[][..], |at| &own[at + 2..]);
        let expression = list(after)[0];
        let is_stored = after.get(expression.len() + 1).is_some_and(|word| is(word, "STORED"));
        let expression = if is_stored { Vec::new() } else { expression.to_vec() };
        Some((unquoted(own.first()?).to_ascii_lowercase(), expression))
    });
    columns.collect()
}

fn rounding_call(words: &[&str]) -> Option<String> {
    let rounds = |name: &str, rest: &[&str]| match name {
        "round" => list(rest).get(1).is_some_and(|places| *places != ["0"]),
        "printf" | "format" => rest.first().is_some_and(|format| prints_real(format)),
        _ => false,
    };
    let calls = (1..words.len()).filter(|at| words[*at] == "(");
    let mut calls =
        calls.map(|at| (unquoted(words[at - 1]).to_ascii_lowercase(), &words[at + 1..]));
    calls.find(|(name, rest)| rounds(name, rest)).map(|(name, _)| name)
}

/// What the commas divide, up to the parenthesis that ends the list. There is at least one item.
fn list<'a, 'b>(words: &'a [&'b str]) -> Vec<&'a [&'b str]> {
    let (mut items, mut depth, mut start) = (Vec::new(), 0, 0);
    for (at, word) in words.iter().chain([&")"]).enumerate() {
        depth += i32::from(*word == "(") - i32::from(*word == ")");
        let is_last = depth < 0 || at == words.len();
        if is_last || (depth == 0 && *word == ",") {
            items.push(&words[start..at]);
            start = at + 1;
        }
        if is_last {
            break;
        }
    }
    items
}

fn prints_real(format: &str) -> bool {
    let is_real = |rest: &str| {
        let kind = rest.chars().find(|c| c.is_ascii_alphabetic() && *c != 'l');
        kind.is_some_and(|kind| "feEgG".contains(kind))
    };
    format.replace("%%", "").split('%').skip(1).any(is_real)
}
