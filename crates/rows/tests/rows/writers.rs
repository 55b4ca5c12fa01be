//! Sound schemas that the node's own SQLite would not have written.

use fencepost_core::rows::{Origin, Rows, Value};
use fencepost_core::{Attributes, Commit};
use fencepost_rows::{Reader, Tables};

use crate::rig::{Rig, Volume};

/// The rows of a database whose file has `to` wherever it had `from`.
fn respelled(sql: &str, changes: &[(&str, &[u8])]) -> Rows {
    let mut rig = Rig::new("");
    rig.commit(sql);
    let mut file = rig.bytes();
    for (from, to) in changes {
        while let Some(at) = file.windows(from.len()).position(|part| part == from.as_bytes()) {
            file[at..][..from.len()].copy_from_slice(to);
        }
    }
    let mut volume = Volume::new();
    let commit = volume.commit(&file, false);
    volume.parts(&mut Reader::new(Tables::default()), &commit).unwrap().remove(0)
}

#[test]
fn a_writers_function_may_have_the_name_of_one_of_sqlites() {
    // Too few arguments, an aggregate, and one whose result varies.
    for own in ["substr(x)", "sum(x)   ", "random() "] {
        let sql = "CREATE TABLE t(x CHECK (length(x)), y AS (length(x)) STORED);
                   INSERT INTO t VALUES (1)";
        assert_eq!(respelled(sql, &[("length(x)", own.as_bytes())]).rows.len(), 1, "{own}");
    }
}

#[test]
fn names_and_defaults_may_be_in_latin_1() {
    let sql = "CREATE TABLE grXe(caf1, caf2); INSERT INTO grXe VALUES (1, 2);
               ALTER TABLE grXe ADD COLUMN drink DEFAULT 'caf1'";
    let changes = [("grXe", &b"gr\xF6e"[..]), ("caf1", b"caf\xE9"), ("caf2", b"caf\xE8")];
    let row = respelled(sql, &changes).rows.remove(0);
    assert_eq!(&*row.table, "gröe");
    let expected = [
        ("caf\u{FFFD}", &Value::Integer(1)),
        ("cafè", &Value::Integer(2)),
        ("drink", &Value::InvalidText(b"caf\xE9".into())),
    ];
    assert_eq!(Vec::from_iter(row.after.as_ref().unwrap().iter()), expected);
}

#[test]
fn a_table_that_is_renamed_into_the_wanted_ones_is_a_migration() {
    for (sql, migrates) in [
        ("ALTER TABLE staged RENAME TO sales", true),
        ("INSERT INTO staged VALUES (2); ALTER TABLE staged RENAME TO sales", true),
        ("DROP TABLE staged; CREATE TABLE sales(x); INSERT INTO sales VALUES (2)", false),
    ] {
        let mut rig = Rig::new("");
        rig.commit("CREATE TABLE staged(x); INSERT INTO staged VALUES (1)");
        let (commit, mut reader) = (rig.commit(sql), Reader::new(Tables::named(&["sales".into()])));
        let origin = rig.volume.parts(&mut reader, &commit).unwrap()[0].origin;
        assert_eq!(origin, migrates.then_some(Origin::Migration), "{sql}");
    }
}

#[test]
fn replace_gives_a_delete_and_an_insert_where_an_upsert_gives_an_update() {
    let mut rig = Rig::new("");
    rig.run("CREATE TABLE t(k TEXT PRIMARY KEY, v); INSERT INTO t VALUES ('a', 1), ('b', 1)");
    let mut sides = |sql| {
        let commit = rig.commit(sql);
        let parts = rig.check(&commit);
        Vec::from_iter(parts[0].rows.iter().map(|it| (it.before.is_some(), it.after.is_some())))
    };
    assert_eq!(sides("REPLACE INTO t VALUES ('a', 2)"), [(true, false), (false, true)]);
    assert_eq!(
        sides("INSERT INTO t VALUES ('a', 3) ON CONFLICT DO UPDATE SET v = 3"),
        [(true, true)]
    );
}

#[test]
fn sqlites_own_triggers_see_replace_as_those_deletes_and_inserts() {
    let mut rig = Rig::new("PRAGMA recursive_triggers = ON");
    rig.run(
        "CREATE TABLE t(k TEXT PRIMARY KEY, v); INSERT INTO t VALUES ('a', 1), ('b', 1), ('c', 1)",
    );
    rig.db.execute_batch("CREATE TEMP TABLE seen(what)").unwrap();
    for (op, row) in [("delete", "old"), ("insert", "new"), ("update", "new")] {
        let note = format!("INSERT INTO seen VALUES (format('{op} k=%Q v=%d ', {row}.k, {row}.v))");
        let trigger = format!("CREATE TEMP TRIGGER on_{op} AFTER {op} ON t BEGIN {note}; END");
        rig.db.execute_batch(&trigger).unwrap();
    }
    let rows = rig.run("REPLACE INTO t VALUES ('a', 1), ('b', 2)");
    let told = rows.iter().map(|row| match (&row.before, &row.after) {
        (Some(before), None) => format!("delete {}", crate::rig::text(before)),
        (None, Some(after)) => format!("insert {}", crate::rig::text(after)),
        _ => "update".into(),
    });
    assert_eq!(Vec::from_iter(told), rig.names("SELECT what FROM seen ORDER BY what"));
    assert_eq!(rows.len(), 4);
}

/// Cuts the last column off a table with these rows, adds the rows 1 to 3,000, and alters it.
fn cut(tail: &str, rows: &str, change: &str) {
    let mut rig = Rig::new("");
    rig.run(&format!("CREATE TABLE t(x INTEGER PRIMARY KEY, w, y){tail}; INSERT INTO t {rows}"));
    rig.run(&format!(
        "PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE TABLE t(x INTEGER PRIMARY KEY, w){tail}';
         PRAGMA schema_version = 9; PRAGMA writable_schema = RESET;
         WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3000)
         INSERT INTO t SELECT n, printf('%100d', n) FROM r"
    ));
    rig.run(change);
}

#[test]
fn a_column_that_was_cut_from_a_statement_comes_back_with_its_values() {
    for tail in ["", " WITHOUT ROWID"] {
        for change in ["ALTER TABLE t ADD z", "ALTER TABLE t ADD z; ALTER TABLE t RENAME TO u"] {
            cut(tail, "VALUES (0, 1, 2), (9000, 1, 3)", change);
        }
    }
}

#[test]
fn so_does_one_that_only_the_last_row_has() {
    for tail in ["", " WITHOUT ROWID"] {
        cut(tail, "VALUES (9000, 1, 3)", "ALTER TABLE t ADD z DEFAULT 0");
    }
}

/// So a reader that leaves out one leaf is wrong for some volume.
#[test]
fn any_leaf_can_decide_the_rows_of_an_added_column() {
    // Each row fills a leaf. Only `long` is written while the table has a third column.
    let add_column = |long: u32| {
        let mut rig = Rig::new("");
        rig.run(&format!(
            "BEGIN; CREATE TABLE t(x INTEGER PRIMARY KEY, w);
             WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 24)
             INSERT INTO t SELECT n, zeroblob(3000) FROM r;
             ALTER TABLE t ADD y; UPDATE t SET y = 99 WHERE x = {long};
             PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, ', y)', ')');
             COMMIT; PRAGMA writable_schema = RESET"
        ));
        let commit = rig.commit("ALTER TABLE t ADD z DEFAULT 0");
        (rig.check(&commit)[0].rows.len(), commit.changes.content(), rig.volume.states.remove(1))
    };
    let (rows, plain_changes, plain_pages) = add_column(0);
    assert_eq!(rows, 0);
    let mut leaves = std::collections::BTreeSet::new();
    for long in 1..=24 {
        let (rows, changes, pages) = add_column(long);
        let differing =
            Vec::from_iter((0..pages.len()).filter(|at| pages[*at] != plain_pages[*at]));
        assert_eq!((rows, changes, differing.len()), (1, plain_changes, 1));
        assert!(leaves.insert(differing[0]));
    }
}

fn origin_with_the_note_of_an_import(sql: &str, is_uploaded: bool) -> Option<Origin> {
    let mut rig = Rig::new("");
    rig.run("CREATE TABLE t(x); CREATE TABLE u(x)");
    rig.db.execute_batch(sql).unwrap();
    let sale = Commit::clone(&rig.volume.commit(&rig.bytes(), is_uploaded));
    rig.check(&Commit { attributes: Attributes::with_note("import"), ..sale })[0].origin
}

const EVERY_PAGE: &str = "BEGIN; INSERT INTO t VALUES (1); INSERT INTO u VALUES (1); COMMIT";

#[test]
fn an_old_sale_may_have_the_note_of_an_import() {
    let large = "INSERT INTO t VALUES (randomblob(40000))";
    for (sql, is_uploaded) in [(EVERY_PAGE, false), (large, false), (large, true)] {
        assert_eq!(origin_with_the_note_of_an_import(sql, is_uploaded), None, "{sql}");
    }
}

/// Formats 1 and 2 store the same for an import of the file that the sale leaves.
#[test]
#[should_panic(expected = "a sale passes for an import")]
fn so_may_an_old_sale_that_writes_every_page() {
    let origin = origin_with_the_note_of_an_import(EVERY_PAGE, true);
    assert!(origin.is_none(), "a sale passes for an import");
}
