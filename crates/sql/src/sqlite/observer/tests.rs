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

    fn new_rowid(&self, _: u32, least: i64) -> i64 {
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
    assert_eq!(blind[0], Probed { key: 7, found: true });
    assert_eq!(blind.last(), Some(&Changed { row: 7, columns: 1 << 3 }));
    for guarded in [
        "UPDATE stock SET count = 1 WHERE id = 7 AND count % 100 BETWEEN 1 AND 50",
        "DELETE FROM stock WHERE code = 'tea' AND abs(count) > 50",
        "INSERT INTO stock(code) SELECT 'x' WHERE EXISTS (SELECT 1 FROM stock WHERE id = 7 AND count)",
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
fn any_other_search_is_a_scan() {
    let shop = Observed::new(STOCK);
    for (tree, query) in [
        ("stock", "SELECT max(id) FROM stock"),
        ("stock", "SELECT count FROM stock"),
        ("stock", "SELECT count FROM stock WHERE id > 100"),
        ("stock", "SELECT count(*) FROM stock NOT INDEXED"),
        ("by_price", "SELECT id FROM stock WHERE price = 3"),
        ("by_code", "SELECT id FROM stock WHERE code IS NULL"),
        ("by_code", "SELECT id FROM stock WHERE code > 'a'"),
    ] {
        assert!(shop.accesses(tree, query).contains(&Scanned), "{query}");
    }
    let insert = "INSERT INTO stock DEFAULT VALUES";
    assert_eq!(shop.accesses("by_code", insert), [AddedOrRemoved { key: None }]);
    assert_eq!(shop.accesses("stock", insert), [AddedOrRemoved { key: Some(28) }]);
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
