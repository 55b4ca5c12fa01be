//! Cases that random SQL seldom meets, and what a commit may cost.

use std::sync::atomic::Ordering::Relaxed;

use fencepost_core::rows::{Op, Origin, Row};
use fencepost_core::{Attributes, Changes, Commit, Error, Head, Proposal, Resize, Write};
use fencepost_rows::{Reader, Tables};

use crate::rig::{Rig, text};

fn count(to: u32) -> String {
    format!("WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {to})")
}

fn keys(rows: &[Row]) -> Vec<(Op, String)> {
    rows.iter().map(|row| (row.op(), text(&row.key))).collect()
}

/// The rows of a commit, and how many pages were read for them.
fn cost(rig: &mut Rig, sql: &str) -> (usize, usize) {
    let commit = rig.commit(sql);
    rig.volume.pages_read.store(0, Relaxed);
    let parts = rig.volume.parts(&mut rig.reader, &commit).unwrap();
    (parts.iter().map(|part| part.rows.len()).sum(), rig.volume.pages_read.load(Relaxed))
}

#[test]
fn a_new_reader_reads_a_few_pages_of_a_large_database() {
    let mut rig = Rig::new("");
    rig.commit(&format!(
        "CREATE TABLE a(id INTEGER PRIMARY KEY, x); CREATE TABLE b(k PRIMARY KEY, x) WITHOUT ROWID;
         CREATE INDEX i ON b(x);
         {} INSERT INTO a SELECT n, zeroblob(500) FROM r; INSERT INTO b SELECT id, printf('%400d', -id) FROM a",
        count(20_000)
    ));
    assert!(rig.volume.states[1].len() > 6000);
    let change =
        |x| format!("UPDATE a SET x = {x} WHERE id = 7001; UPDATE b SET x = {x} WHERE k = 7001");
    let (rows, pages) = cost(&mut rig, &change(1));
    assert!(rows == 2 && pages < 30, "{rows} {pages}");
    assert_eq!(cost(&mut rig, &change(2)), (2, 0));
}

#[test]
fn a_change_in_an_overflow_page_alone_is_found_and_only_the_first_needs_a_scan() {
    let mut rig = Rig::new("");
    rig.commit(&format!(
        "CREATE TABLE t(x); {} INSERT INTO t SELECT zeroblob(12000) FROM r",
        count(2000)
    ));
    let poke = |rig: &mut Rig, rowid| {
        rig.db.blob_open("main", "t", "x", rowid, false).unwrap().write_at(b"!", 11_000).unwrap();
        cost(rig, "")
    };
    let (rows, pages) = poke(&mut rig, 5);
    assert!(rows == 1 && pages > 4096, "{rows} {pages}");
    assert_eq!(cost(&mut rig, "INSERT INTO t VALUES (zeroblob(12000))").0, 1);
    for rowid in [900, 2001] {
        let (rows, pages) = poke(&mut rig, rowid);
        assert!(rows == 1 && pages < 40, "{rows} {pages}");
    }
}

#[test]
fn vacuum_moves_every_row_and_changes_none() {
    let mut rig = Rig::new("");
    rig.run(&format!(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, x); {} INSERT INTO t SELECT n, printf('%*d', n * 3, n) FROM r;
         DELETE FROM t WHERE id % 3",
        count(2000)
    ));
    assert_eq!(rig.run("VACUUM"), []);
    assert_eq!(rig.run("PRAGMA auto_vacuum = FULL; VACUUM"), []);
}

#[test]
fn a_key_is_deleted_before_it_comes_back_under_another_rowid() {
    let mut rig = Rig::new("");
    rig.run("CREATE TABLE t(sku TEXT PRIMARY KEY, price); INSERT INTO t(rowid, sku) VALUES (5, 'a'), (6, NULL)");
    let rows = rig.run("REPLACE INTO t(rowid, sku, price) VALUES (1, 'a', 2); UPDATE t SET price = 3 WHERE rowid = 6");
    let expected =
        [(Op::Delete, "sku='a' "), (Op::Insert, "sku='a' "), (Op::Update, "sku=null rowid=6 ")];
    assert_eq!(keys(&rows), expected.map(|(op, key)| (op, key.into())));
}

#[test]
fn a_large_commit_comes_in_small_parts() {
    let mut rig = Rig::new("");
    let commit = rig.commit(&format!(
        "CREATE TABLE t(x); {} INSERT INTO t SELECT zeroblob(900) FROM r",
        count(30_000)
    ));
    let parts = rig.check(&commit);
    let weights = parts.iter().map(|part| part.rows.iter().map(Row::weight_bytes).sum::<usize>());
    assert!(parts.len() > 100 && weights.max() < Some(300_000));
    assert!(rig.reader.weight_bytes() < 20 << 20);
}

#[test]
fn odd_schemas_are_read() {
    let mut rig = Rig::new("");
    let rows = rig.run(
        "CREATE TABLE a(x TEXT PRIMARY KEY COLLATE backwards CHECK (x != ''), y ANY) STRICT;
         CREATE TABLE b AS SELECT 9e999 AS \"x y\", CAST(x'ff' AS TEXT) AS y;
         CREATE VIEW v AS SELECT * FROM a; CREATE VIRTUAL TABLE f USING fts5(x);
         INSERT INTO a VALUES ('p', 1), ('q', 1.0); INSERT INTO f VALUES ('some words'); ANALYZE",
    );
    assert!(rows.iter().any(|row| &*row.table == "f_content"));
    let commit = rig.commit("CREATE TABLE r(RowId); INSERT INTO r VALUES ('mine')");
    let parts = rig.volume.parts(&mut rig.reader, &commit).unwrap();
    assert_eq!(keys(&parts[0].rows), [(Op::Insert, "_rowid_=1 ".into())]);
}

#[test]
fn a_row_past_the_limit_names_its_table_which_can_be_left_out() {
    let mut rig = Rig::new("");
    let commit =
        rig.commit("CREATE TABLE big AS SELECT zeroblob(17000000); CREATE TABLE t AS SELECT 1");
    let error = rig.volume.parts(&mut rig.reader, &commit).unwrap_err();
    assert!(matches!(&error, Error::TooLarge(why) if why.contains("\"big\"")));
    let parts = rig.volume.parts(&mut Reader::new(Tables::named(&["t".into()])), &commit);
    assert_eq!(parts.unwrap()[0].rows.len(), 1);
}

/// The same writes as a sequencer saves them, with what their writer said.
fn saved(commit: &Commit, before: &Head, attributes: Attributes) -> Commit {
    let proposal = Proposal {
        volume: "shop".parse().unwrap(),
        id: commit.id.clone(),
        base: (*before).into(),
        reads: None,
        changes: commit.changes.clone(),
        resize: Resize::To(commit.head.page_count),
        attributes,
    };
    proposal.into_commit(before, before.time)
}

#[test]
fn a_commit_has_the_origin_that_its_writer_gave_whatever_its_note_and_shape() {
    let mut rig = Rig::new("");
    let made = rig.commit("CREATE TABLE t(x)");
    rig.check(&made);
    let mut before = made.head;
    for origin in [None, Some(Origin::Import), Some(Origin::Restore), Some(Origin::Migration)] {
        for note in ["", "import", "restore of LSN 1"] {
            for is_uploaded in [false, true] {
                rig.db.execute_batch("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)").unwrap();
                let commit = rig.volume.commit(&rig.bytes(), is_uploaded);
                let commit =
                    saved(&commit, &before, Attributes::with_note(note).and_origin(origin));
                assert_eq!(rig.check(&commit)[0].origin, origin, "{note:?} {is_uploaded}");
                before = commit.head;
            }
        }
    }
}

#[test]
fn a_commit_that_alters_or_drops_a_table_is_a_migration() {
    let mut rig = Rig::new("");
    for (sql, migrates) in [
        ("CREATE TABLE t(id INTEGER PRIMARY KEY, x); INSERT INTO t VALUES (1, 1)", false),
        ("CREATE INDEX by_x ON t(x); CREATE TABLE other(y); INSERT INTO t VALUES (2, 2)", false),
        ("VACUUM", false),
        ("ALTER TABLE t RENAME COLUMN id TO number", true),
        ("ALTER TABLE t ADD COLUMN y DEFAULT 7", true),
        ("ALTER TABLE t RENAME TO u", true),
        (
            "CREATE TABLE v(x); INSERT INTO v SELECT x FROM u; DROP TABLE u; ALTER TABLE v RENAME TO u",
            true,
        ),
        ("DELETE FROM u WHERE x = 1", false),
        ("DROP TABLE u", true),
    ] {
        let commit = rig.commit(sql);
        assert_eq!(rig.check(&commit)[0].origin, migrates.then_some(Origin::Migration), "{sql}");
    }
}

#[test]
fn a_change_of_schema_gives_no_rows_and_reads_none_unless_it_adds_or_drops_a_column() {
    for table in [
        "(id INTEGER PRIMARY KEY, x, y)",
        "(id TEXT PRIMARY KEY, x, y) WITHOUT ROWID",
        "(id, x, y)",
    ] {
        let mut rig = Rig::new("");
        rig.run(&format!(
            "CREATE TABLE t{table};
             WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3000)
             INSERT INTO t SELECT n, printf('%100d', n), -n FROM r"
        ));
        let own_pages = rig.bytes().len() / fencepost_core::PAGE_BYTES - 1;
        rig.run("CREATE INDEX by_y ON t(y); CREATE TABLE other AS SELECT * FROM t");
        for (sql, rows, rewrites) in [
            ("ALTER TABLE t ADD a REAL DEFAULT 7", 0, false),
            ("ALTER TABLE t ADD b; ALTER TABLE t RENAME x TO z", 0, false),
            ("ALTER TABLE t RENAME id TO number", 0, false),
            ("ALTER TABLE t RENAME TO u", 0, false),
            ("ALTER TABLE u ADD c; UPDATE u SET c = 1 WHERE y = -5", 1, false),
            ("ALTER TABLE u DROP z", 0, true),
        ] {
            let commit = rig.commit(sql);
            rig.volume.pages_read.store(0, Relaxed);
            assert_eq!(rig.check(&commit)[0].rows.len(), rows, "{table}: {sql}");
            // Each of the rig's two readers looks once for a column that was cut off. None can do
            // with less: see `any_leaf_can_decide_the_rows_of_an_added_column`.
            let looks = 2 * own_pages * usize::from(sql.contains(" ADD "));
            let read = rig.volume.pages_read.load(Relaxed);
            assert!(rewrites || read < 20 + looks, "{table}: {sql}");
        }
    }
}

#[test]
fn imports_and_restores_of_earlier_formats_are_marked() {
    let mut rig = Rig::new("");
    let mut origin = |sql, note: &str| {
        let commit =
            Commit { attributes: Attributes::with_note(note), ..Commit::clone(&rig.commit(sql)) };
        rig.check(&commit)[0].origin
    };
    assert_eq!(origin("CREATE TABLE t(x)", ""), None);
    assert_eq!(origin("INSERT INTO t VALUES (1)", "restore of LSN one"), None);
    assert_eq!(origin("", "restore of LSN 1"), Some(Origin::Restore));
    // One request of SQL can bring several transactions in one commit.
    let two = "INSERT INTO t VALUES (2); INSERT INTO t VALUES (3)";
    assert_eq!(origin(two, "nightly"), None);
    for (sql, origin) in [(two, Some(Origin::Import)), ("DELETE FROM t", None)] {
        rig.db.execute_batch(sql).unwrap();
        let upload = rig.volume.commit(&rig.bytes(), true);
        assert_eq!(rig.check(&upload)[0].origin, origin);
    }
    // Only its note tells an import of the file's next transaction.
    let next = Commit::clone(&rig.commit("INSERT INTO t VALUES (4)"));
    let pages = (0..).zip(rig.volume.states.last().unwrap().clone());
    let changes =
        Changes::of(pages.map(|(page, data)| Write::whole(page, data)).collect()).unwrap();
    let import = Commit { attributes: Attributes::with_note("import"), changes, ..next };
    assert_eq!(rig.check(&import)[0].origin, Some(Origin::Import));
}

#[test]
fn old_rows_get_the_default_of_an_added_column_in_every_encoding() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        for table in ["t(x)", "t(x COLLATE backwards PRIMARY KEY) WITHOUT ROWID"] {
            let mut rig = Rig::new(&format!("PRAGMA encoding = '{encoding}'"));
            rig.run(&format!("CREATE TABLE {table}; INSERT INTO t VALUES (1)"));
            let defaults =
                ["CAST('aé' AS BLOB)", "CAST(12 AS BLOB)", "CAST(x'4142' AS TEXT)", "'é'"];
            for (number, default) in defaults.into_iter().enumerate() {
                // The rig checks the copy, which takes the value from the change of schema.
                assert_eq!(
                    rig.run(&format!("ALTER TABLE t ADD c{number} DEFAULT ({default})")),
                    []
                );
            }
        }
    }
}
