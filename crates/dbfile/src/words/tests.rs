//! Checks the tokenizer against SQLite, on seeded random text.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::{Batch, Connection, Error, fallible_iterator::FallibleIterator};

use super::*;

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    " ", "\t", "\n", "\r", "\x0b", "\x0c", "\u{a0}", "\u{3000}", "\u{feff}", "\u{ff01}", "\x01",
    "--", "/*", "*/", "'", "''", "\"", "`", "[", "]", "(", ")", ";", ",", ".", "\\",
    "-", "+", "*", "/", "<", ">", "=", "!", "|", "&", "~", "->", "?", ":", "::", "@", "$", "#",
    "0", "1", "1e", "0x", "e", "E", "x", "X'", "f", "_", "a", "é", "end", ":a(",
];

/// SQLite names the token that it cannot take, and after this it can take only a semicolon.
const WHOLE_STATEMENT: &str = "COMMIT TRANSACTION[t]";

/// SQLite's first token of the text and where that starts, unless it is a semicolon.
fn first_token(db: &Connection, sql: &str) -> Option<(usize, String)> {
    let text = format!("{WHOLE_STATEMENT}{sql}");
    let Error::SqlInputError { msg, offset, .. } = Batch::new(db, &text).next().err()? else {
        panic!("SQLite has no token for its error in {sql:?}");
    };
    let token = &msg[msg.find('"').unwrap() + 1..msg.rfind('"').unwrap()];
    Some((offset as usize - WHOLE_STATEMENT.len(), token.into()))
}

#[test]
fn each_token_starts_and_ends_where_it_does_for_sqlite() {
    let (db, mut rng) = (Connection::open_in_memory().unwrap(), StdRng::seed_from_u64(1));
    for _ in 0..40_000 {
        let length = rng.random_range(1..12);
        let sql = String::from_iter((0..length).map(|_| *FRAGMENTS.choose(&mut rng).unwrap()));
        assert_eq!(String::from_iter(pieces(&sql).map(|piece| piece.text)), sql);
        let mut end = 0;
        for token in tokens(&sql) {
            let ours = (token != ";").then(|| (start_of(&sql, token) - end, token.into()));
            assert_eq!(ours, first_token(&db, &sql[end..]), "after byte {end} of {sql:?}");
            end = end_of(&sql, token);
        }
        assert_eq!(first_token(&db, &sql[end..]), None, "at the end of {sql:?}");
    }
}

#[test]
fn each_statement_ends_where_it_does_for_sqlite() {
    const STATEMENTS: &[&str] = &[
        "END",
        "BEGIN",
        "SELECT ';' , \"a\" [;] , x'00' `;` , $a(;') FROM t",
        "SELECT CASE WHEN 1 THEN 2 END",
        "CREATE TABLE trigger ( end )",
        "CREATE TEMP VIEW trigger AS SELECT 1 end",
        "CREATE TRIGGER g INSERT ON t BEGIN SELECT 1 end ; SELECT ';END;' ; END",
        "create temp trigger end DELETE ON t BEGIN SELECT CASE WHEN 1 THEN 2 END ; end",
        "CREATE TEMPORARY TRIGGER g UPDATE ON t BEGIN DELETE FROM t ; END",
    ];
    const GAPS: &[&str] = &[" ", "\r\n", " \u{feff}", "/*;'*/", "/*/ END; */", "-- ;'\n"];
    let (db, mut rng) = (Connection::open_in_memory().unwrap(), StdRng::seed_from_u64(2));
    db.execute_batch("CREATE TABLE t(a)").unwrap();
    for _ in 0..2_000 {
        let mut script = String::new();
        for _ in 0..rng.random_range(1..5) {
            let start = ["", "", "EXPLAIN ", "explain query plan "].choose(&mut rng).unwrap();
            let statement = format!("{start}{} ;", STATEMENTS.choose(&mut rng).unwrap());
            for word in statement.split(' ') {
                script.extend([*GAPS.choose(&mut rng).unwrap(), word]);
            }
        }
        // SQLite gives each statement's text with its parameters filled in.
        let ours = statements(&script).map(|sql| sql.replace("$a(;')", "NULL"));
        let theirs = Batch::new(&db, &script).map(|it| Ok(it.expanded_sql().unwrap()));
        assert_eq!(Vec::from_iter(ours), theirs.collect::<Vec<_>>().unwrap(), "{script:?}");
    }
}

#[test]
fn a_verb_is_found_after_empty_statements_but_not_after_a_space_outside_ascii() {
    assert!(starts_with("; -- a\n;\u{feff}drop/**/Table t", &["DROP", "TABLE"]));
    assert!(!starts_with("\u{a0}COMMIT", &["COMMIT"]));
    assert_eq!(token_list("t(\u{3000}a, a)"), ["t", "(", "\u{3000}a", ",", "a", ")"]);
}
