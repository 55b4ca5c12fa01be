//! Cuts an SQL statement into words.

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
