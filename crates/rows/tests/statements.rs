//! What SQLite may do with a user's `CREATE TABLE`. It has a process of its own, for the allocator.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "rows/copy.rs"]
mod copy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "rows/rig.rs"]
mod rig;

use fencepost_core::rows::Rows;
use fencepost_core::{Error, Result};

fn first_commit(sql: &str) -> Result<Vec<Rows>> {
    fencepost_sqlite_build::install();
    fencepost_sqlite_build::set_memory(96 << 20);
    let mut rig = rig::Rig::new("");
    let commit = rig.commit(sql);
    drop(std::mem::replace(&mut rig.db, rusqlite::Connection::open_in_memory().unwrap()));
    rig.volume.parts(&mut rig.reader, &commit)
}

#[test]
fn a_table_may_have_the_name_of_a_pragma() {
    for pragma in ["table_list", "table_xinfo", "index_list", "index_xinfo", "collation_list"] {
        let parts = first_commit(&format!(
            "CREATE TABLE pragma_{pragma}(k PRIMARY KEY) WITHOUT ROWID;
             INSERT INTO pragma_{pragma} VALUES (1)"
        ));
        assert_eq!(parts.unwrap()[0].rows.len(), 1, "{pragma}");
    }
}

#[test]
fn a_generated_column_is_never_computed() {
    let overflows = "abs(x - 9223372036854775807 - 1)";
    first_commit(&format!("CREATE TABLE pragma_collation_list(x, name AS ({overflows}))")).unwrap();
}

#[test]
fn a_statement_that_takes_too_much_memory_to_parse_is_too_large() {
    let list = vec![format!("{}1", "~".repeat(30)); 16_000].join(",");
    let error = first_commit(&format!("CREATE TABLE t(x CHECK (x IN ({list})))")).unwrap_err();
    assert!(matches!(error, Error::TooLarge(_)), "{error}");
}
