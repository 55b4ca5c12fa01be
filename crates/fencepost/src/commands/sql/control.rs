//! What a person who types a statement means it to do to their transaction.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Begin,
    Commit,
    RollBack,
}

impl Control {
    pub fn of(statement: &str) -> Option<Self> {
        let mut words = words(statement).map(str::to_ascii_uppercase);
        match words.next()?.as_str() {
            "BEGIN" | "SAVEPOINT" => Some(Self::Begin),
            "COMMIT" | "END" => Some(Self::Commit),
            "ROLLBACK" if words.all(|word| word != "TO") => Some(Self::RollBack),
            _ => None,
        }
    }
}

/// The words at the start of a statement, without its comments.
fn words(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        loop {
            rest = rest.trim_start_matches(|gap: char| gap.is_whitespace() || gap == '\u{feff}');
            rest = match rest.split_at_checked(2) {
                Some(("--", comment)) => comment.split_once('\n')?.1,
                Some(("/*", comment)) => comment.split_once("*/")?.1,
                _ => break,
            };
        }
        let end = rest.find(|letter: char| !letter.is_alphanumeric()).unwrap_or(rest.len());
        let word;
        (word, rest) = rest.split_at(end);
        (!word.is_empty()).then_some(word)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_and_savepoints_end_no_transaction() {
        for (statement, control) in [
            ("-- commit\r\n/* end */ begin immediate;", Some(Control::Begin)),
            ("End;", Some(Control::Commit)),
            ("ROLLBACK /* to be safe */;", Some(Control::RollBack)),
            ("ROLLBACK TRANSACTION to s;", None),
            ("SELECT 'COMMIT';", None),
        ] {
            assert_eq!(Control::of(statement), control, "{statement}");
        }
    }
}
