//! What a statement's text says about how it treats a database.

use fencepost_dbfile::words::{from_first_statement, from_token};

/// How the Python package begins a `with` block, whose end tells if unsaved commits are lost.
pub const BEGIN_UNSAVED: &str = "BEGIN IMMEDIATE TRANSACTION fencepost_unsaved";

/// How SQLite's session module commits a changeset.
pub const END_CHANGESET: &str = "RELEASE changeset_apply";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A `CREATE` or `DROP` with `IF [NOT] EXISTS`. It mostly finds nothing to do.
    IfNeeded,
    Vacuum,
    /// `COMMIT` or `END`.
    Commit,
    Release,
    /// It may lock while SQLite says that no transaction is open.
    Begin,
    /// `PRAGMA integrity_check` or `quick_check`, or a query of one as a table.
    Check,
    /// The pragma that is running while `sqlite3_serialize` reads.
    Serialize,
    /// Any other pragma.
    Pragma,
    /// An open blob, which is a statement without any text.
    Blob,
    Other,
}

pub fn kind(sql: &str) -> Kind {
    let mut words = from_first_statement(sql);
    let is = |word: &str, keyword| word.eq_ignore_ascii_case(keyword);
    match words.next() {
        Some(verb) if is(verb, "vacuum") => Kind::Vacuum,
        Some(verb) if is(verb, "begin") => Kind::Begin,
        Some(verb) if is(verb, "commit") || is(verb, "end") => Kind::Commit,
        Some(verb) if is(verb, "release") => Kind::Release,
        _ if sql.starts_with("PRAGMA \"") && sql.ends_with("\".page_count") => Kind::Serialize,
        Some(verb) if is(verb, "select") || is(verb, "with") => {
            let sql = sql.to_ascii_lowercase();
            let is_check =
                sql.contains("pragma_integrity_check") || sql.contains("pragma_quick_check");
            if is_check { Kind::Check } else { Kind::Other }
        }
        Some(verb) if is(verb, "pragma") => {
            // A schema's name, in any kind of quotes, may come first.
            let sql = sql.to_ascii_lowercase();
            let is_check = sql.contains("integrity_check") || sql.contains("quick_check");
            if is_check { Kind::Check } else { Kind::Pragma }
        }
        // As late as in CREATE UNIQUE INDEX IF.
        Some(verb) if is(verb, "create") || is(verb, "drop") => {
            if words.take(3).any(|word| is(word, "if")) { Kind::IfNeeded } else { Kind::Other }
        }
        _ => Kind::Other,
    }
}

/// Whether SQL in any encoding has what looks like a call of `changes` or `total_changes`.
pub fn may_call_changes(text: impl Iterator<Item = u8>) -> bool {
    let sql = String::from_iter(text.filter(|byte| *byte != 0).map(char::from));
    sql.to_ascii_lowercase().match_indices("changes").any(|(at, name)| {
        let rest = sql[at + name.len()..].trim_start_matches(['"', '`', ']']);
        // The name of a table is followed by columns, and these functions take no argument.
        let arguments = skip_blanks(rest).strip_prefix('(').map(skip_blanks);
        arguments.is_some_and(|arguments| arguments.starts_with([')', '*']))
    })
}

/// What follows any spaces and comments.
pub fn skip_blanks(sql: &str) -> &str {
    from_first_statement(sql).next().map_or("", |token| from_token(sql, token))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_and_letter_case_make_no_difference() {
        let cases = [
            ("CREATE TABLE IF NOT EXISTS t(x)", Kind::IfNeeded),
            (";-- a\r\n/* b */create/**/Unique\tindex if not exists i on t(x)", Kind::IfNeeded),
            ("drop view if exists v", Kind::IfNeeded),
            ("CREATE TABLE if_needed(x) -- IF NOT EXISTS", Kind::Other),
            ("/* CREATE TABLE IF */ INSERT INTO t VALUES('é')", Kind::Other),
            ("\nVacuum;", Kind::Vacuum),
            ("pragma 'main'.Quick_Check(5)", Kind::Check),
            ("SELECT quick_check FROM t", Kind::Other),
            ("SELECT * FROM Pragma_Quick_Check", Kind::Check),
            ("PRAGMA \"main\".page_count", Kind::Serialize),
            ("/* é", Kind::Other),
        ];
        for (sql, expected) in cases {
            assert_eq!(kind(sql), expected, "{sql}");
        }
    }
}
