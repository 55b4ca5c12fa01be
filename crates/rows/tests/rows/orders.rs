//! Keys whose order only their writer knows, and values that differ in nothing but their bits.

use fencepost_core::rows::{Op, Row};

use crate::rig::Rig;

fn fill(table: &str, key: &str, rows: u32) -> String {
    format!(
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {rows})
         INSERT INTO {table} SELECT {key}, 0 FROM r"
    )
}

#[test]
fn a_table_that_is_rebuilt_in_another_unknown_order_keeps_its_rows() {
    let mut rig = Rig::new("");
    rig.db.create_collation("forwards", str::cmp).unwrap();
    rig.run("CREATE TABLE t(k TEXT COLLATE backwards PRIMARY KEY, x) WITHOUT ROWID");
    rig.run(&fill("t", "'key ' || n", 300));
    rig.run(
        "CREATE TABLE u(k TEXT COLLATE forwards PRIMARY KEY, x) WITHOUT ROWID;
         INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t",
    );
    rig.db.create_collation("forwards", |a, b| b.cmp(a)).unwrap();
    rig.run(
        "CREATE TEMP TABLE kept AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM kept",
    );
}

#[test]
fn a_writer_may_replace_a_collation_that_sqlite_has_too() {
    for name in ["NOCASE", "RTRIM"] {
        let mut rig = Rig::new("");
        rig.db.create_collation(name, |a, b| a.chars().rev().cmp(b.chars().rev())).unwrap();
        rig.commit(&format!("CREATE TABLE t(k TEXT COLLATE {name} PRIMARY KEY, x) WITHOUT ROWID"));
        rig.commit(&fill("t", "printf('%300d', n)", 1000));
        for n in (1..1000).step_by(97) {
            let commit = rig.commit(&format!("UPDATE t SET x = 1 WHERE k = printf('%300d', {n})"));
            let parts = rig.volume.parts(&mut rig.reader, &commit).unwrap();
            assert_eq!(parts[0].rows.len(), 1, "{name}, row {n}");
        }
    }
}

#[test]
fn rows_that_come_and_go_under_a_replaced_collation_are_the_only_changes() {
    let mut rig = Rig::new("");
    rig.db.create_collation("NOCASE", |a, b| b.cmp(a)).unwrap();
    rig.run("CREATE TABLE t(k TEXT COLLATE NOCASE PRIMARY KEY, x) WITHOUT ROWID");
    rig.run(&fill("t", "printf('%300d', 2 * n)", 400));
    for n in (1..400).step_by(57) {
        let rows = rig.run(&format!(
            "INSERT INTO t VALUES (printf('%300d', 2 * {n} + 9), 0);
             DELETE FROM t WHERE k = printf('%300d', 2 * {n})"
        ));
        assert_eq!(rows.len(), 2);
        assert!(rows.iter().all(|row| row.op() != Op::Update));
    }
}

#[test]
fn a_zero_that_changes_its_sign_is_an_update() {
    let mut rig = Rig::new("");
    rig.run("CREATE TABLE t(x); INSERT INTO t VALUES (-0.0)");
    assert_eq!(rig.run("UPDATE t SET x = 0.0").len(), 1);
}

/// A client that is cut off inside a commit drops as many rows as it has had, also from a node of 0.3.
#[test]
fn rows_in_an_unknown_order_come_as_they_did_in_0_3_until_a_key_moves() {
    let mut rig = Rig::new("");
    rig.db.create_collation("own", str::cmp).unwrap();
    rig.run("CREATE TABLE t(k TEXT COLLATE own PRIMARY KEY, x) WITHOUT ROWID");
    rig.run("INSERT INTO t VALUES ('b', 0), ('c', 0), ('d', 0), ('y', 0), ('z', 0)");
    let ops = |rows: Vec<Row>| Vec::from_iter(rows.iter().map(Row::op));
    let rows = rig.run(
        "INSERT INTO t VALUES ('a', 0); UPDATE t SET x = 1 WHERE k = 'b'; DELETE FROM t WHERE k = 'c'",
    );
    assert_eq!(ops(rows), [Op::Insert, Op::Update, Op::Delete]);
    rig.db.create_collation("own", |a, b| a.replace('z', "x").cmp(&b.replace('z', "x"))).unwrap();
    let rows = rig.run(
        "DELETE FROM t; INSERT INTO t VALUES ('a', 1), ('d', 1), ('y', 0), ('z', 0), ('b', 1)",
    );
    assert_eq!(ops(rows), [Op::Update, Op::Update, Op::Delete, Op::Insert]);
}
