use std::collections::BTreeMap;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{What::*, *};

/// Noon of 1 January 2000.
const TIME: i64 = 2_451_545 * 86_400_000;

#[derive(Default)]
struct Recorder(Mutex<Vec<Access>>);

impl Observer for Recorder {
    fn now(&self, _: i64) -> i64 {
        TIME
    }

    fn random(&self, bytes: &mut [u8]) {
        bytes.fill(1);
    }

    fn new_rowid(&self, _: u32, least: i64, _: bool) -> i64 {
        if least < 30 { least + 9 } else { 5 }
    }

    fn access(&self, access: Access) {
        self.0.lock().push(access);
    }
}

struct Observed {
    db: rusqlite::Connection,
    recorder: Arc<Recorder>,
    _hooks: Option<Arc<Hooks>>,
}

impl Observed {
    fn new(schema: &str) -> Self {
        crate::sqlite::initialize();
        let (db, recorder) = (rusqlite::Connection::open_in_memory().unwrap(), Arc::default());
        db.execute_batch(schema).unwrap();
        let _hooks = unsafe { install(db.handle(), Some(Arc::<Recorder>::clone(&recorder))) };
        Self { db, recorder, _hooks }
    }

    fn text(&self, query: &str) -> String {
        self.db.query_row(query, [], |row| row.get(0)).unwrap()
    }

    /// What a statement does in one table or index.
    fn accesses(&self, tree: &str, sql: &str) -> Vec<What> {
        let root =
            self.text(&format!("SELECT rootpage || '' FROM sqlite_schema WHERE name = '{tree}'"));
        self.recorder.0.lock().clear();
        let mut statement = self.db.prepare(sql).unwrap();
        let mut rows = statement.raw_query();
        while let Ok(Some(_)) = rows.next() {}
        let all = std::mem::take(&mut *self.recorder.0.lock());
        all.into_iter().filter(|it| it.tree.to_string() == root).map(|it| it.what).collect()
    }
}

#[test]
fn it_chooses_the_time_and_random_numbers() {
    let query = "SELECT concat_ws(' ', datetime(), current_date, random(), hex(randomblob(3)))";
    assert_eq!(
        Observed::new("").text(query),
        "2000-01-01 12:00:00 2000-01-01 72340172838076673 010101"
    );
}

#[test]
fn it_chooses_rowids_above_the_largest_also_in_triggers() {
    let shop = Observed::new(
        "CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE log(sale);
         CREATE TRIGGER noting AFTER INSERT ON sales BEGIN INSERT INTO log VALUES (new.id); END",
    );
    let sell = || shop.text("INSERT INTO sales DEFAULT VALUES RETURNING id || ''");
    assert_eq!([sell(), sell()], ["10", "20"]);
    shop.db.execute("DELETE FROM sales", []).unwrap();
    assert_eq!([sell(), sell()], ["30", "31"]);
    assert_eq!(shop.text("SELECT rowid || ':' || seq FROM sqlite_sequence"), "1:31");
    assert_eq!(shop.text("SELECT group_concat(rowid) FROM log"), "10,20,30,31");
}

const STOCK: &str = "CREATE TABLE stock(id INTEGER PRIMARY KEY, code COLLATE NOCASE, price, count CHECK (count >= 0));
    CREATE UNIQUE INDEX by_code ON stock(code); CREATE INDEX by_price ON stock(price);
    INSERT INTO stock VALUES (7, 'tea', 3, 10), (8, NULL, 4, 10)";

#[test]
fn a_column_steers_only_in_a_condition() {
    let shop = Observed::new(STOCK);
    let count = |steers| Read { row: 7, column: 3, steers };
    let blind =
        shop.accesses("stock", "UPDATE stock SET count = count - 1, price = 3 WHERE id = 7");
    assert!(blind.contains(&count(false)) && !blind.contains(&count(true)), "{blind:?}");
    assert_eq!(blind[..2], [Probed { key: 7, found: true }, Visited { row: 7, is_by_key: true }]);
    let checked = Checked { row: 7, columns: 1 << 3, left: [10.0, 9.0] };
    assert!(blind.ends_with(&[Changed { row: 7, columns: 1 << 3 }, checked]), "{blind:?}");
    for guarded in [
        "UPDATE stock SET count = 1 WHERE id = 7 AND count % 100 BETWEEN 1 AND 50",
        "DELETE FROM stock WHERE code = 'tea' AND abs(count) > 50",
        "INSERT INTO stock(code) SELECT 'x' WHERE EXISTS (SELECT 1 FROM stock WHERE id = 7 AND count)",
        "INSERT INTO stock(id) VALUES (7) ON CONFLICT DO UPDATE SET price = 1 WHERE count = 0",
    ] {
        assert!(shop.accesses("stock", guarded).contains(&count(true)), "{guarded}");
    }
}

#[test]
fn a_search_for_a_unique_key_meets_the_write_of_an_equal_one() {
    let shop = Observed::new(STOCK);
    for (sought, written) in [("'Milk'", "'mILK'"), ("2.0", "2"), ("x'0102'", "x'0102'")] {
        let search = format!("SELECT id FROM stock WHERE code = {sought}");
        let [Probed { key, found: false }] = shop.accesses("by_code", &search)[..] else {
            panic!("{search}")
        };
        let changed = AddedOrRemoved { key: Some(key) };
        let insert =
            shop.accesses("by_code", &format!("INSERT INTO stock(code) VALUES ({written})"));
        assert_eq!(insert, [Probed { key, found: false }, changed]);
        assert_eq!(shop.accesses("by_code", &search), [Probed { key, found: true }]);
        assert_ne!(
            shop.accesses("by_code", "SELECT id FROM stock WHERE code = 'tea'"),
            [Probed { key, found: true }]
        );
        let delete = shop.accesses("by_code", &format!("DELETE FROM stock WHERE code = {sought}"));
        assert_eq!(delete.last(), Some(&changed));
    }
}

#[test]
fn a_search_by_the_first_fields_of_an_index_meets_only_the_entries_that_have_them() {
    let shop = Observed::new(STOCK);
    let [Probed { key, .. }] =
        shop.accesses("by_price", "SELECT id FROM stock WHERE price = 5")[..]
    else {
        panic!("it is no search for a key")
    };
    let adds =
        |price| shop.accesses("by_price", &format!("INSERT INTO stock(price) VALUES ({price})"));
    assert_eq!(adds(5), [AddedOrRemoved { key: Some(key) }]);
    assert_ne!(adds(6), [AddedOrRemoved { key: Some(key) }]);
}

#[test]
fn an_index_shows_just_the_rows_that_a_query_comes_to() {
    for option in ["", "WITHOUT ROWID"] {
        let shop = Observed::new(&format!(
            "CREATE TABLE t(a, b, id INTEGER PRIMARY KEY) {option}; CREATE INDEX by_a ON t(a, b);
             INSERT INTO t VALUES (1, 1, 1), (2, 1, 2), (2, 2, 3), (3, 1, 4)"
        ));
        let key_of = |id| match shop.accesses("t", &format!("SELECT 1 FROM t WHERE id = {id}"))[0] {
            Probed { key, .. } => key,
            other => panic!("{other:?}"),
        };
        for (query, ids) in [
            ("SELECT 1 FROM t WHERE a = 2", &[2, 3][..]),
            ("SELECT 1 FROM t WHERE a = 2 ORDER BY b DESC", &[3, 2]),
            ("SELECT 1 FROM t WHERE a = 7", &[]),
            ("SELECT count(*) FROM t WHERE a > 2", &[4]),
            ("SELECT count(*) FROM t WHERE a < 2", &[1]),
            ("SELECT min(a) FROM t", &[1]),
            ("SELECT max(a) FROM t", &[4]),
            ("SELECT 1 WHERE 3 IN (SELECT a FROM t)", &[4]),
        ] {
            let mut heard = shop.accesses("t", query);
            heard.dedup();
            let visits =
                Vec::from_iter(ids.iter().map(|id| Visited { row: key_of(*id), is_by_key: false }));
            assert_eq!(heard, visits, "{query} {option}");
        }
    }
}

#[test]
fn it_hears_how_far_an_update_is_from_each_bound() {
    for option in ["", "WITHOUT ROWID"] {
        let shop = Observed::new(&format!(
            "CREATE TABLE t(sold, seats, id INTEGER PRIMARY KEY,
                 CHECK (sold + 0.5 BETWEEN -1 AND seats AND sold % 2 >= 0)) {option};
             INSERT INTO t VALUES (3, 10, 1)"
        ));
        let heard = shop.accesses("t", "UPDATE t SET sold = sold + 2");
        let left = heard
            .iter()
            .filter_map(|it| if let Checked { left, .. } = it { Some(left) } else { None });
        assert_eq!(format!("{:?}", Vec::from_iter(left)), "[[4.5, 6.5], [6.5, 4.5], [NaN, NaN]]");
    }
}

#[test]
fn a_range_within_equal_fields_is_a_search_for_those() {
    let shop = Observed::new("CREATE TABLE t(a, b); CREATE INDEX by_both ON t(a, b)");
    let whole = shop.accesses("by_both", "SELECT b FROM t WHERE a = 1");
    assert!(matches!(whole[..], [Probed { found: false, .. }]));
    for query in ["b FROM t WHERE b > 5 AND", "max(b) FROM t WHERE", "b FROM t WHERE b IS NULL AND"]
    {
        assert_eq!(shop.accesses("by_both", &format!("SELECT {query} a = 1")), whole, "{query}");
    }
}

#[test]
fn any_other_search_is_a_scan() {
    let shop = Observed::new(STOCK);
    for (tree, query) in [
        ("stock", "SELECT max(id) FROM stock"),
        ("stock", "SELECT count FROM stock"),
        ("stock", "SELECT count FROM stock WHERE id > 100"),
        ("stock", "SELECT count(*) FROM stock NOT INDEXED"),
        ("by_price", "SELECT id FROM stock WHERE price >= 3"),
        ("by_code", "SELECT id FROM stock WHERE code IS NULL"),
        ("by_code", "SELECT id FROM stock WHERE code > 'a'"),
    ] {
        assert!(shop.accesses(tree, query).contains(&Scanned), "{query}");
    }
    let insert = "INSERT INTO stock DEFAULT VALUES";
    assert_eq!(shop.accesses("by_code", insert), [AddedOrRemoved { key: None }]);
    assert_eq!(
        shop.accesses("stock", insert),
        [NewRow { rowid: 28 }, AddedOrRemoved { key: Some(28) }]
    );
}

/// Compares what it hears with the difference between the table's contents before and after.
#[test]
fn it_hears_of_every_change_to_a_row() {
    for (seed, option) in [(1, ""), (2, "WITHOUT ROWID")] {
        let shop =
            Observed::new(&format!("CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE, b) {option}"));
        let key_of = |id| match shop.accesses("t", &format!("SELECT b FROM t WHERE id = {id}"))[0] {
            Probed { key, .. } => key,
            other => panic!("{other:?}"),
        };
        let keys = Vec::from_iter((0..12).map(key_of));
        let contents = || -> BTreeMap<i64, [String; 2]> {
            let mut query = shop.db.prepare("SELECT id, quote(a), quote(b) FROM t").unwrap();
            let rows = query.query_map([], |row| Ok((row.get(0)?, [row.get(1)?, row.get(2)?])));
            rows.unwrap().map(Result::unwrap).collect()
        };
        let (mut random, mut exact_updates) = (StdRng::seed_from_u64(seed), 0);
        for _ in 0..3000 {
            let [id, other, a] = [(); 3].map(|()| random.random_range(0..12));
            let b = ["1", "NULL", "'x'", "printf('%9000d', 1)", "printf('%9000d', 2)"]
                [random.random_range(0..5)];
            let sql = match random.random_range(0..40) {
                0 => "DELETE FROM t".into(),
                1..4 => format!("DELETE FROM t WHERE id = {id} OR a = {a}"),
                4..8 => format!("UPDATE OR REPLACE t SET id = {other} WHERE id = {id}"),
                8..14 => format!("REPLACE INTO t VALUES ({id}, {a}, {b})"),
                14..24 => format!(
                    "INSERT INTO t VALUES ({id}, {a}, {b}) ON CONFLICT DO UPDATE SET b = {b}"
                ),
                24..30 => format!("UPDATE OR REPLACE t SET a = {a}, b = b WHERE id = {id}"),
                _ => format!("UPDATE t SET b = {b} WHERE id BETWEEN {id} AND {other}"),
            };
            let (before, heard, after) = (contents(), shop.accesses("t", &sql), contents());
            for (id, &row) in (0..).zip(&keys) {
                if heard.contains(&Cleared) || heard.contains(&AddedOrRemoved { key: Some(row) }) {
                    continue;
                }
                let (old, new) = (before.get(&id), after.get(&id));
                assert_eq!(old.is_some(), new.is_some(), "{sql}");
                let differs = |at: usize| u64::from(old.map(|it| &it[at]) != new.map(|it| &it[at]));
                let told = heard.iter().map(|what| match *what {
                    Changed { row: changed, columns } if changed == row => columns,
                    _ => 0,
                });
                let columns = differs(0) << 1 | differs(1) << 2;
                assert_eq!(told.sum::<u64>(), columns, "row {id} in {sql}");
                exact_updates += usize::from(columns != 0);
            }
        }
        assert!(exact_updates > 500, "{exact_updates} {option}");
    }
}

/// The deletion leaves SQLite's cursor on the root page, whose first key may be the new rowid.
#[test]
fn a_row_that_moves_is_not_taken_for_one_on_an_inner_page() {
    let shop = Observed::new(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, b);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)
         INSERT INTO t SELECT i, zeroblob(200) FROM n",
    );
    shop.db.execute("UPDATE t SET id = id - 1", []).unwrap();
    assert_eq!(shop.text("SELECT min(id) || '-' || max(id) FROM t"), "0-99");
    assert!(!shop.recorder.0.lock().iter().any(|it| matches!(it.what, Changed { .. })));
}

/// Whether a write can change what a read has found.
fn meet(read: &Access, write: &Access) -> bool {
    read.tree == write.tree
        && match (read.what, write.what) {
            (_, Cleared) | (Scanned, AddedOrRemoved { .. }) => true,
            (Probed { key, .. } | Read { row: key, .. }, AddedOrRemoved { key: written }) => {
                written == Some(key)
            }
            (Read { row, column, .. }, Changed { row: changed, columns }) => {
                row == changed && columns & 1 << column != 0
            }
            _ => false,
        }
}

const QUERIES: [&str; 32] = [
    "SELECT id FROM t WHERE x = $1 % 3 AND y > $2",
    "SELECT b FROM t WHERE x = '$1' AND y <= $2 ORDER BY y LIMIT 1",
    "SELECT id FROM t WHERE x = $1 % 3 AND y IS NULL",
    "SELECT id FROM t WHERE x IS NULL AND y IS NULL AND id > $1",
    "SELECT max(y) FROM t INDEXED BY by_three WHERE late = 5 AND x = $1 % 3",
    "SELECT y FROM t WHERE x IN (1, $1) ORDER BY x, y DESC NULLS FIRST",
    "SELECT id FROM t WHERE y = $1 AND x = $2 % 3 AND b = $3 OR y = $3 AND x = 1",
    "SELECT count(*) FROM t WHERE late = $1 AND x = $2 % 3 AND y IS NOT NULL",
    "SELECT b FROM t WHERE id = $1",
    "SELECT * FROM t WHERE id IN ($1, $2)",
    "SELECT id FROM t WHERE name = 'N$1'",
    "SELECT b, name FROM t WHERE name = 'n$1' OR id = $2",
    "SELECT id FROM t WHERE name IS NULL",
    "SELECT b FROM t WHERE x = $1 % 3 AND y = $2",
    "SELECT b FROM t WHERE x = '$1' AND y = $2.0",
    "SELECT y FROM t WHERE x = $1 % 3",
    "SELECT id FROM t WHERE x IN (0, 1) AND y IN ($1, $2)",
    "SELECT id FROM t WHERE y = $1",
    "SELECT id FROM t WHERE b + 1 = $1",
    "SELECT id FROM t WHERE b > 8 AND y = $1",
    "SELECT twice, late FROM t WHERE id = $1",
    "SELECT max(id) FROM t",
    "SELECT min(y) FROM t WHERE x = 1",
    "SELECT count(*) FROM t",
    "SELECT $1 IN (SELECT id FROM t), 'n$2' IN (SELECT name FROM t)",
    "SELECT (1, $1) NOT IN (SELECT x, y FROM t)",
    "SELECT b FROM t WHERE id > $1 ORDER BY id LIMIT 1",
    "SELECT two.b FROM t one LEFT JOIN t two ON two.id = one.b WHERE one.id = $1",
    "SELECT one.id, two.id FROM t one FULL JOIN t two ON two.id = one.b",
    "SELECT 1 FROM t one WHERE id = $1 AND NOT EXISTS (SELECT 1 FROM t WHERE name = 'n' || one.b)",
    "SELECT rowid FROM words WHERE words MATCH 'w$1'",
    "SELECT id FROM map WHERE low <= $1",
];
const WRITES: [&str; 14] = [
    "REPLACE INTO t(id, name, x, y, b) VALUES ($1, 'n$2', $3 % 3, $2, $3)",
    "INSERT OR IGNORE INTO t(id, x, y, b) VALUES ($1, $2 % 3, nullif($3, 0), $2)",
    "INSERT INTO t(id, name, b) VALUES ($1, 'N$2', 1) ON CONFLICT DO UPDATE SET b = $3",
    "UPDATE t SET b = $2 WHERE id = $1",
    "UPDATE t SET late = $2 WHERE id = $1",
    "UPDATE OR REPLACE t SET name = 'N$2' WHERE id = $1",
    "UPDATE OR IGNORE t SET y = $2 WHERE x = $1 % 3",
    "UPDATE OR IGNORE t SET id = $2 WHERE name = 'n$1'",
    "UPDATE t SET b = other.y FROM t other WHERE other.id = $1 AND t.id = $2",
    "DELETE FROM t WHERE id = $1 OR b = $2",
    "REPLACE INTO words(rowid, text) VALUES ($1, 'w$2 w$3')",
    "DELETE FROM words WHERE rowid = $1",
    "REPLACE INTO map VALUES ($1, $2, 20)",
    "DELETE FROM map WHERE id = $1",
];

/// The oracle is the query itself, which runs before and after the write.
#[test]
fn a_write_that_changes_a_result_meets_one_of_its_reads() {
    for (seed, option) in [(1, ""), (2, "WITHOUT ROWID")] {
        let shop = Observed::new(&format!(
            "CREATE TABLE t(name TEXT COLLATE NOCASE UNIQUE, twice AS (b * 2), x INTEGER, y REAL,
                 id INTEGER PRIMARY KEY, b, UNIQUE (x, y DESC)) {option};
             CREATE INDEX by_term ON t(b + 1); CREATE INDEX of_some ON t(y) WHERE b > 8;
             INSERT INTO t(id, b) VALUES (1, 1), (2, 2); ALTER TABLE t ADD late DEFAULT 5;
             CREATE INDEX by_three ON t(late, x, y);
             CREATE VIRTUAL TABLE words USING fts5(text);
             CREATE VIRTUAL TABLE map USING rtree(id, low, high)"
        ));
        let run = |sql: &str| {
            let mut statement = shop.db.prepare(sql).unwrap();
            let width = statement.column_count();
            let values = |row: &rusqlite::Row| (0..width).map(|at| row.get(at)).collect();
            shop.recorder.0.lock().clear();
            let rows: Result<Vec<Vec<rusqlite::types::Value>>, _> =
                statement.raw_query().mapped(values).collect();
            (rows.unwrap(), std::mem::take(&mut *shop.recorder.0.lock()))
        };
        let mut random = StdRng::seed_from_u64(seed);
        let (mut changes, mut passes) = ([0; QUERIES.len()], 0);
        for _ in 0..1000 {
            let write = WRITES[random.random_range(0..WRITES.len())];
            let mut fill = |sql: &str| {
                let with =
                    |sql: String, at| sql.replace(at, &random.random_range(0..12).to_string());
                ["$1", "$2", "$3"].into_iter().fold(sql.into(), with)
            };
            let queries = QUERIES.map(&mut fill);
            let (before, write) = (queries.each_ref().map(|query| run(query)), fill(write));
            let (_, writes) = run(&write);
            for (at, (query, (rows, reads))) in queries.iter().zip(before).enumerate() {
                let is_met = reads.iter().any(|read| writes.iter().any(|it| meet(read, it)));
                let has_changed = run(query).0 != rows;
                assert!(is_met || !has_changed, "{query}: {reads:?}\n{write}: {writes:?}");
                changes[at] += usize::from(has_changed);
                passes += usize::from(!is_met);
            }
        }
        assert!(!changes.contains(&0) && passes > 12_000, "{changes:?} {passes} {option}");
    }
}
