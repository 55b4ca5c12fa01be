//! Cuts an SQL statement into words.

use crate::literal::is_number;

/// The words and signs of a statement, without its comments. A quoted word keeps its quotes.
pub fn tokens(mut rest: &str) -> impl Iterator<Item = &str> {
    let is_letter = |c: char| c.is_ascii_alphanumeric() || matches!(c, '_' | '$' | '\u{80}'..);
    std::iter::from_fn(move || {
        loop {
            rest = rest.trim_start_matches(|gap: char| gap.is_whitespace() || gap == '\u{feff}');
            rest = match rest.split_at_checked(2) {
                Some(("--", comment)) => comment.split_once('\n')?.1,
                Some(("/*", comment)) => comment.split_once("*/")?.1,
                _ => break,
            };
        }
        let end = match rest.chars().next()? {
            '[' => rest.find(']').map(|at| at + 1),
            quote @ ('\'' | '"' | '`') => quoted_length(rest, quote),
            first if is_letter(first) => rest.find(|c| !is_letter(c)),
            _ => Some(1),
        };
        let token;
        (token, rest) = rest.split_at(end.unwrap_or(rest.len()));
        Some(token)
    })
}

/// The [`tokens`] from the first statement on, as SQLite passes over empty ones.
pub fn from_first_statement(sql: &str) -> impl Iterator<Item = &str> {
    tokens(sql).skip_while(|token| *token == ";")
}

/// The text from one of its own [`tokens`] on.
pub fn from_token<'a>(sql: &'a str, token: &str) -> &'a str {
    &sql[token.as_ptr().addr() - sql.as_ptr().addr()..]
}

/// Two quotes in a row stand for one.
fn quoted_length(text: &str, quote: char) -> Option<usize> {
    let mut end = 0;
    while text[end..].starts_with(quote) {
        end += text[end + 1..].find(quote)? + 2;
    }
    Some(end)
}

/// Whether the statement's first words are these, in any letter case.
pub fn starts_with(statement: &str, words: &[&str]) -> bool {
    let mut tokens = tokens(statement);
    words.iter().all(|word| tokens.next().is_some_and(|token| token.eq_ignore_ascii_case(word)))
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

/// The [`tokens`], with each number, blob and operator in one piece.
pub(crate) fn lexemes(sql: &str) -> Vec<&str> {
    const OPERATORS: [&str; 10] = ["||", "->", "->>", "<=", ">=", "<>", "!=", "==", "<<", ">>"];
    let offset = |token: &str| token.as_ptr().addr() - sql.as_ptr().addr();
    let mut words = Vec::<&str>::new();
    for token in tokens(sql) {
        if let Some(last) = words.last_mut()
            && offset(last) + last.len() == offset(token)
        {
            let joined = &sql[offset(last)..][..last.len() + token.len()];
            let goes_on = token == "."
                || token.starts_with(|sign: char| sign.is_ascii_alphanumeric())
                || (matches!(token, "+" | "-")
                    && last.ends_with(['e', 'E'])
                    && !last.contains(['x', 'X']));
            if (is_number(joined) && goes_on)
                || OPERATORS.contains(&joined)
                || (is(last, "x") && token.starts_with('\''))
            {
                *last = joined;
                continue;
            }
        }
        words.push(token);
    }
    words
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
