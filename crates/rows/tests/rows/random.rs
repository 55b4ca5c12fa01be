//! For seeded random SQL, the rows of each commit lead to the tables that SQLite reads.

use fencepost_core::rows::Value;
use fencepost_rows::{Reader, Tables, snapshot};
use futures::executor::block_on;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::copy::Copy;
use crate::rig::Rig;

const COMMITS: usize = 80;
const TABLES: [&str; 13] = [
    "(a INTEGER PRIMARY KEY, b, c TEXT)",
    "(a REAL, b BLOB, c integer primary key autoincrement)",
    "(a, b DOUBLE, c)",
    "(a TEXT PRIMARY KEY, b, c)",
    "(a INTEGER PRIMARY KEY DESC, b, c UNIQUE)",
    "(a, b, c, PRIMARY KEY(c, a))",
    "(a PRIMARY KEY, b, c) WITHOUT ROWID",
    "(a, b TEXT COLLATE NOCASE, c REAL UNIQUE, PRIMARY KEY(b DESC, a)) WITHOUT ROWID",
    "(a, b, c, PRIMARY KEY(c COLLATE RTRIM, b DESC, c)) WITHOUT ROWID",
    "(a INTEGER PRIMARY KEY, b, c) WITHOUT ROWID",
    "(a, b COLLATE backwards, c, PRIMARY KEY(b, a)) WITHOUT ROWID",
    "(v AS (typeof(a)), a INTEGER PRIMARY KEY, s REAL AS (length(b)) STORED, b, c)",
    "(v AS (typeof(a)), a, s AS (length(c)) STORED, b REAL PRIMARY KEY, c) WITHOUT ROWID",
];
const COLUMNS: [&str; 10] = [
    "",
    "DEFAULT 7",
    "REAL DEFAULT 7",
    "TEXT DEFAULT 1.50",
    "INTEGER NOT NULL DEFAULT '12'",
    "DEFAULT x'00ff'",
    "DEFAULT (-3.5)",
    "DEFAULT TRUE",
    "TEXT DEFAULT 'it''s é'",
    "AS (1 + 1)",
];
const NAMES: [&str; 5] = ["t0", "t1", "T2", "t 3", "t\"é"];

struct Dice(StdRng);

impl Dice {
    fn below(&mut self, end: u32) -> u32 {
        self.0.random_range(0..end)
    }

    fn pick<T: ToString>(&mut self, all: &[T]) -> String {
        all.choose(&mut self.0).map(T::to_string).unwrap_or_default()
    }

    /// An expression of `n`, a number that differs from row to row.
    fn value(&mut self) -> String {
        let (n, long) = (format!("(n * {} % 1009)", 1 + self.below(1000)), self.below(9000));
        match self.below(14) {
            0 => format!("nullif({n} % 3, 0)"),
            1..=3 => n,
            4 => format!("({n} - 500) << {}", self.below(55)),
            5 => format!("({n} - 500) / 4.0"),
            6 => format!("iif(n % 2, 'Key', 'kEY') || {n} || substr('   ', n % 4)"),
            7 => format!("'é😀' || char(0xE000 + {n}, 0, 65 + n % 3)"),
            8 | 9 => format!("printf('%.*c', {}, 'x') || {n}", long % 900),
            10 => format!("printf('%.*c', {long} * (n % 5 = 0), 'y') || {n}"),
            11 => format!("unhex(printf('%.*c%04d', 2 + {long} * 2 * (n % 7 = 0), 'a', {n}))"),
            12 => format!("printf('%04d%.*c', {n}, {long} * (n % 3 = 0), 'z')"),
            _ => format!(
                "iif(n % 2, 9223372036854775807 - {n}, 9223372036854775808.0 * (n % 5 - 2))"
            ),
        }
    }

    fn statement(&mut self, rig: &Rig) -> String {
        let (tables, name) = (rig.tables(), self.pick(&NAMES));
        if tables.is_empty() || self.below(14) == 0 {
            return format!("CREATE TABLE [{name}] {}", self.pick(&TABLES));
        }
        let table = self.pick(&tables);
        let columns = rig.names(&format!("SELECT name FROM pragma_table_info('{table}')"));
        let (table, column, new) = (format!("[{table}]"), self.pick(&columns), self.below(1000));
        let n = format!("(length({0}) + unicode(substr(quote({0}), -2)))", self.pick(&columns));
        let some = format!("{n} % {} = {}", self.pick(&[2, 3, 11, 50]), self.below(2));
        match self.below(40) {
            0..=15 => {
                let values = Vec::from_iter(columns.iter().map(|_| self.value())).join(", ");
                let (first, count) = (self.below(1000), self.pick(&[0, 2, 20, 300]));
                format!(
                    "WITH RECURSIVE r(n) AS (SELECT {first} UNION ALL SELECT n + 1 FROM r WHERE n < {first} + {count})
                     INSERT OR {} INTO {table} SELECT {values} FROM r",
                    self.pick(&["REPLACE", "IGNORE"])
                )
            }
            16..=19 => format!("UPDATE OR REPLACE {table} SET {column} = (SELECT {} FROM (SELECT {n} AS n)) WHERE {some}", self.value()),
            // The length stays, so SQLite overwrites the end of the row in place.
            20..=24 => format!(
                "UPDATE OR IGNORE {table} SET {column} = substr({column}, 1, length({column}) - 1) || {}
                 WHERE typeof({column}) = 'text' AND length({column}) > 1200 AND {some}",
                new % 10
            ),
            25 => format!("UPDATE OR IGNORE {table} SET {column} = upper({column}) WHERE {some}"),
            26..=28 => format!("DELETE FROM {table} WHERE {some}"),
            29 => format!("DELETE FROM {table} WHERE {column} {} {new}", self.pick(&["<", ">"])),
            30 => format!("{} {table}", self.pick(&["DELETE FROM", "DROP TABLE"])),
            31 | 32 => format!("CREATE INDEX i{} ON {table}({column})", new % 4),
            33 => format!("DROP INDEX i{}", new % 4),
            34 | 35 => format!("ALTER TABLE {table} ADD n{new} {}", self.pick(&COLUMNS)),
            36 => format!("ALTER TABLE {table} DROP {column}"),
            37 => format!("ALTER TABLE {table} RENAME {column} TO n{new}"),
            38 => format!("ALTER TABLE {table} RENAME TO [{name}]"),
            _ => format!("PRAGMA incremental_vacuum({new})"),
        }
    }
}

fn run(seed: u64) -> usize {
    let mut dice = Dice(StdRng::seed_from_u64(seed));
    let mut rig = Rig::new(&format!(
        "PRAGMA auto_vacuum = {}; PRAGMA encoding = '{}'; PRAGMA secure_delete = {}",
        dice.pick(&[0, 0, 1, 2]),
        dice.pick(&["UTF-8", "UTF-8", "UTF-16le", "UTF-16be"]),
        dice.below(2),
    ));
    let (mut commits, mut wanted, mut rows) = (Vec::new(), Vec::new(), 0);
    for lsn in 1..=COMMITS {
        match dice.below(30) {
            0 => rig.db.execute_batch("VACUUM").unwrap(),
            1 => rig.restore(lsn.saturating_sub(2 + dice.below(8) as usize)),
            _ => {
                for _ in 0..=dice.below(3) * dice.below(3) {
                    // Many break a constraint or name what is gone, and so change nothing.
                    drop(rig.db.execute_batch(&dice.statement(&rig)));
                }
            }
        }
        let commit = rig.volume.commit(&rig.bytes(), dice.below(5) == 0);
        rows += rig.check(&commit).iter().map(|part| part.rows.len()).sum::<usize>();
        let mut some = rig.copy.clone();
        some.0.retain(|table, _| ["t0", "T2"].contains(&&**table));
        wanted.push(some);
        commits.push(commit);
    }
    // Readers of some tables, which start late from a snapshot and read ahead.
    let start = dice.below(20) as usize;
    for restates in [false, true] {
        let mut reader =
            Reader::new(Tables::named(&["T0".into(), "t2".into()]).restating(restates));
        let mut copy = Copy::default();
        copy.apply(&rig.volume.parts(&mut reader, &snapshot(commits[start].head)).unwrap());
        copy.assert_is(&wanted[start]);
        for at in start + 1..COMMITS {
            block_on(reader.read_ahead(&rig.volume, &commits[at..COMMITS.min(at + 6)])).unwrap();
            let mut parts = rig.volume.parts(&mut reader, &commits[at]).unwrap();
            // A consumer that only appends knows nothing but which columns are NULL.
            for change in parts[0].schema.iter_mut().filter(|_| restates) {
                change.added_columns.values_mut().for_each(|value| *value = Value::Null);
                (change.renamed_from, change.renamed_columns, change.dropped_columns) =
                    Default::default();
            }
            copy.apply(&parts);
            copy.assert_is(&wanted[at]);
        }
    }
    let brief = crate::brief::compare(&rig.volume, &commits, || dice.below(8) == 0);
    assert!(brief > COMMITS / 8, "only {brief} commits were brief");
    rows
}

/// `FENCEPOST_ROW_SEEDS=1000` runs more of them.
#[test]
fn the_rows_of_random_sql_give_the_tables_at_every_lsn() {
    let seeds = std::env::var("FENCEPOST_ROW_SEEDS").map_or(24, |seeds| seeds.parse().unwrap());
    let rows: usize = (0..seeds).inspect(|seed| println!("seed {seed}")).map(run).sum();
    println!("{rows} rows");
    assert!(rows > 500 * seeds as usize, "too few statements had any effect");
}
