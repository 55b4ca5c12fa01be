//! Reads SQL's text without a parser: its tokens, its statements, and their first words.

mod statements;
#[cfg(test)]
mod tests;
mod tokenizer;

pub use statements::{Progress, statements};
pub use tokenizer::{Class, Piece, pieces};

/// The text's [`pieces`], without its spaces and comments. A quoted word keeps its quotes.
pub fn tokens(sql: &str) -> impl Iterator<Item = &str> {
    pieces(sql).filter(|piece| piece.class != Class::Blank).map(|piece| piece.text)
}

/// The [`tokens`] from the first statement on, as SQLite passes over empty ones.
pub fn from_first_statement(sql: &str) -> impl Iterator<Item = &str> {
    tokens(sql).skip_while(|token| *token == ";")
}

/// Where one of the text's own [`tokens`] starts.
pub fn start_of(sql: &str, token: &str) -> usize {
    token.as_ptr().addr() - sql.as_ptr().addr()
}

/// Where one of the text's own [`tokens`] ends.
pub fn end_of(sql: &str, token: &str) -> usize {
    start_of(sql, token) + token.len()
}

/// The text from one of its own [`tokens`] on.
pub fn from_token<'a>(sql: &'a str, token: &str) -> &'a str {
    &sql[start_of(sql, token)..]
}

/// Whether the first statement starts with these words, in any letter case.
pub fn starts_with(sql: &str, words: &[&str]) -> bool {
    let mut tokens = from_first_statement(sql);
    words.iter().all(|word| tokens.next().is_some_and(|token| is(token, word)))
}

/// Whether the first statement starts with one of these words, in any letter case.
pub fn starts_with_any(sql: &str, verbs: &[&str]) -> bool {
    from_first_statement(sql).next().is_some_and(|first| verbs.iter().any(|verb| is(first, verb)))
}

/// Whether it is a statement of the kinds whose rows SQLite counts. A query with `WITH` passes for one.
pub fn changes_rows(sql: &str) -> bool {
    starts_with_any(sql, &["INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"])
}

/// What a word means, without its quotes.
pub fn unquoted(token: &str) -> String {
    let inside = || token.get(1..token.len() - 1).unwrap_or_default();
    match token.get(..1) {
        Some("[") => inside().into(),
        Some(quote @ ("'" | "\"" | "`")) => inside().replace(&quote.repeat(2), quote),
        _ => token.into(),
    }
}

/// A name as a word. Unlike one in double quotes, SQLite never takes it for a text.
pub fn quoted(name: &str) -> String {
    format!("`{}`", name.replace('`', "``"))
}

/// Whether two words are the same in any letter case.
pub(crate) fn is(word: &str, other: &str) -> bool {
    word.eq_ignore_ascii_case(other)
}

/// A name as SQLite compares it.
pub(crate) fn folded(word: &str) -> String {
    unquoted(word).to_ascii_lowercase()
}

/// All the [`tokens`].
pub(crate) fn token_list(sql: &str) -> Vec<&str> {
    tokens(sql).collect()
}

/// What the commas divide, up to the parenthesis that ends the list. There is at least one item.
pub(crate) fn list<'a, 'b>(words: &'a [&'b str]) -> Vec<&'a [&'b str]> {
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
