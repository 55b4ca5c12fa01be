//! What a person who types a statement means it to do to their transaction.

use fencepost_dbfile::words::tokens;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Begin,
    Commit,
    RollBack,
}

impl Control {
    pub fn of(statement: &str) -> Option<Self> {
        let mut words = tokens(statement).map(str::to_ascii_uppercase);
        match words.next()?.as_str() {
            "BEGIN" | "SAVEPOINT" => Some(Self::Begin),
            "COMMIT" | "END" => Some(Self::Commit),
            "ROLLBACK" if words.all(|word| word != "TO") => Some(Self::RollBack),
            _ => None,
        }
    }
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
