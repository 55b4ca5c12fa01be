//! Indexes that are built beside other writers, held against SQLite at every LSN.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs::File, os::unix::fs::FileExt, path::Path, sync::mpsc};

use fencepost::{Client, Detail, Follow, Lsn, PAGE_BYTES};
use fencepost_aside::{Job, Stop, build_index};
use fencepost_cluster::{Latency, Options};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::{Connection, types::Value};

use super::{BINARY, Shell};

/// Each has the columns `k`, `a`, `b` and `c`, and gets `late` once it has rows.
const TABLES: [&str; 5] = [
    "(k INTEGER PRIMARY KEY, a, b TEXT COLLATE NOCASE, c REAL)",
    "(a, k TEXT PRIMARY KEY, v AS (length(b)), b TEXT, s AS (quote(a)) STORED, c NUMERIC)",
    "(c REAL, a BLOB, b TEXT, k INTEGER PRIMARY KEY DESC, rowid DEFAULT 7)",
    "(a, b COLLATE RTRIM NOT NULL DEFAULT '', c, k, PRIMARY KEY(b DESC, k)) WITHOUT ROWID",
    "(c, v AS (typeof(a)), b, k TEXT, a, PRIMARY KEY(k COLLATE NOCASE)) WITHOUT ROWID",
];
/// The start of the statement, the key, and the condition.
const INDEXES: [[&str; 3]; 6] = [
    ["INDEX", "a, c DESC", "1"],
    ["INDEX", "b COLLATE NOCASE DESC, late", "1"],
    ["INDEX", "substr(b, 2), c * 2, typeof(a)", "1"],
    ["INDEX", "late, b, a", "c > 0 OR a IS NULL"],
    ["UNIQUE INDEX", "nullif(k, '5'), b", "a IS NOT NULL"],
    ["UNIQUE INDEX", "a DESC, k, b", "1"],
];
const KEYS: u32 = 1200;

/// A value of any type, as an expression of the row's number `i`. Some need overflow pages.
fn value(rng: &mut StdRng) -> String {
    let mix = format!("((i + {}) * 2654435761 % 1000003)", rng.random::<u16>());
    format!(
        "CASE {mix} % 13 WHEN 0 THEN NULL WHEN 1 THEN {mix} * -9007199254 WHEN 2 THEN {mix} / 7.0
         WHEN 3 THEN {mix} % 3 WHEN 4 THEN CAST({mix} AS BLOB) WHEN 5 THEN CAST(x'ff00fe' AS TEXT)
         WHEN 6 THEN printf('%.*c%d', {mix} % 9000, 'x', {mix} % 10) WHEN 7 THEN 'Tea  ' WHEN 8 THEN 'tea'
         WHEN 9 THEN '' ELSE printf('%d%.*c', {mix}, {mix} % 200, 'é') END"
    )
}

fn insert(rng: &mut StdRng, first: u32, count: u32) -> String {
    let [a, b, c] = [(); 3].map(|()| value(rng));
    format!(
        "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT {count})
         REPLACE INTO t(k, a, b, c) SELECT i, {a}, {b}, {c} FROM n"
    )
}

fn random_write(rng: &mut StdRng) -> String {
    let (first, count) = (rng.random_range(0..KEYS * 5 / 4), *[1, 5, 60].choose(rng).unwrap());
    let some = format!("k + 0 BETWEEN {first} AND {first} + {count}");
    let column = ["a", "c", "late"].choose(rng).unwrap();
    match rng.random_range(0..7) {
        0 | 1 => insert(rng, first, count),
        2 => format!("DELETE FROM t WHERE {some}"),
        3 => format!("UPDATE t SET {column} = {} WHERE {some}", value(rng).replace("(i ", "(k ")),
        // A row that keeps its length changes in its last overflow page alone.
        4 => format!(
            "UPDATE OR IGNORE t SET b = substr(b, 1, length(b) - 1) || {} WHERE length(b) > 5000 AND k % 9 = {}",
            first % 10,
            first % 9
        ),
        // These take pages from the free list, and give them back.
        5 => format!("INSERT INTO other VALUES (zeroblob({}))", count * 40_000),
        _ => "DELETE FROM other".into(),
    }
}

async fn sql(http: &reqwest::Client, node: &str, volume: &str, sql: &str) {
    let body = serde_json::json!({"requests": [{"type": "sequence", "sql": sql}]});
    let sent = http.post(format!("{node}/v1/volumes/{volume}/sql/v3/pipeline")).json(&body).send();
    let answer: serde_json::Value = sent.await.unwrap().json().await.unwrap();
    assert_eq!(answer["results"][0]["type"], "ok", "{sql}: {answer}");
}

fn job(volume: &str, sql: &str, mut on_commit: impl FnMut(Lsn) + Send + 'static) -> Job {
    let on_commit = Box::new(move |_, lsn: Option<Lsn>| on_commit(lsn.unwrap()));
    Job { volume: volume.into(), sql: sql.into(), also: Vec::new(), on_commit }
}

fn query(db: &Connection, sql: &str) -> Vec<Value> {
    let mut statement = db.prepare(sql).unwrap();
    statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

/// Makes each state after `after` in `file`, and checks it.
async fn check_every_state(client: &Client, volume: &str, after: Lsn, file: &Path) -> Connection {
    let head = client.head(volume).await.unwrap().lsn;
    let follow = Follow::new().volume(volume, Some(Lsn::EMPTY)).detail(Detail::Changes);
    let (mut feed, copy) = (client.follow(follow).await.unwrap(), File::create(file).unwrap());
    loop {
        let event = feed.next().await.unwrap().unwrap();
        copy.set_len(u64::from(event.head.page_count) * PAGE_BYTES as u64).unwrap();
        for write in event.writes {
            let at = u64::from(write.page) * PAGE_BYTES as u64 + u64::from(write.offset);
            copy.write_all_at(&write.data, at).unwrap();
        }
        if !event.more && event.head.lsn > after {
            let (db, lsn) = (Connection::open(file).unwrap(), event.head.lsn);
            assert_eq!(
                query(&db, "PRAGMA integrity_check"),
                [Value::Text("ok".into())],
                "{volume} at {lsn}"
            );
            if lsn == head {
                return db;
            }
        }
    }
}

async fn assert_no_rows(client: &Client, volume: &str, commits: &[Lsn]) {
    let follow = Follow::new().volume(volume, Some(commits[0].previous())).rows();
    let mut feed = client.follow(follow).await.unwrap();
    loop {
        let event = feed.next().await.unwrap().unwrap();
        if commits.contains(&event.head.lsn) {
            assert_eq!(event.rows, fencepost::Rows::default(), "{volume} at {}", event.head.lsn);
        }
        if Some(&event.head.lsn) == commits.last() {
            return;
        }
    }
}

async fn build_beside_random_writers(shell: &Shell, seed: usize) {
    let (mut rng, volume) = (StdRng::seed_from_u64(seed as u64), &format!("shop-{seed}"));
    let (urls, http) =
        (shell.cluster.urls(), reqwest::Client::builder().no_proxy().build().unwrap());
    let client = Client::new(&urls[0]).unwrap();
    let [kind, key, condition] = INDEXES[seed % INDEXES.len()];
    let setup = format!(
        "CREATE TABLE t{}; CREATE TABLE other(a); CREATE INDEX old ON t(c); {};
         ALTER TABLE t ADD late TEXT DEFAULT 5;
         CREATE TRIGGER noted AFTER DELETE ON t BEGIN INSERT INTO other VALUES (old.k); END",
        TABLES[seed % TABLES.len()],
        insert(&mut rng, 0, KEYS)
    );
    sql(&http, &urls[0], volume, &setup).await;
    let (start, is_done) = (client.head(volume).await.unwrap().lsn, AtomicBool::new(false));
    let write = async |node: &str, mut rng: StdRng| {
        // Some writes come after the build, and use the index.
        let mut left = 3;
        while left > 0 {
            sql(&http, node, volume, &random_write(&mut rng)).await;
            left -= u32::from(is_done.load(Relaxed));
        }
    };
    let (sender, commits) = mpsc::channel();
    let partial = if condition == "1" { String::new() } else { format!("WHERE {condition}") };
    let create = format!("CREATE {kind} \"new \"\"one\" ON T({key}) {partial}");
    let build = async {
        let job = job(volume, &create, move |lsn| sender.send(lsn).unwrap());
        build_index(&client, job).await.unwrap();
        is_done.store(true, Relaxed);
    };
    let [one, two] = [(); 2].map(|()| StdRng::from_rng(&mut rng));
    tokio::join!(build, write(&urls[0], one), write(&urls[1], two));

    assert_no_rows(&client, volume, &Vec::from_iter(commits)).await;
    let db = check_every_state(&client, volume, start, &shell.folder.path().join(volume)).await;
    db.execute_batch(&format!("CREATE {kind} plain ON t({key}) {partial}")).unwrap();
    let [ours, plain] = ["\"new \"\"one\"", "plain"].map(|index| {
        query(
            &db,
            &format!(
                "SELECT k || hex(b) FROM t INDEXED BY {index} WHERE {condition} ORDER BY {key}"
            ),
        )
    });
    assert!(ours.len() > 100 && ours == plain, "{volume}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_index_on_any_table_is_sound_at_every_lsn_beside_random_writers() {
    let shell =
        Shell::on(Options { latency: Latency::even(2, 10), ..Options::new(BINARY, 2) }).await;
    // Thirty seeds make every pair of a table and an index.
    let seeds = std::env::var("FENCEPOST_INDEX_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        build_beside_random_writers(&shell, seed).await;
    }
}

/// 10 MiB, in which an index on `name` takes several slices.
const LARGE: &str = "CREATE TABLE lines(id INTEGER PRIMARY KEY, name, filler);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 10000)
    INSERT INTO lines SELECT i, printf(\"%0400d\", i * 7919 % 10007), zeroblob(600) FROM n";
const BY_NAME: &str = "CREATE UNIQUE INDEX by_name ON lines(name)";

async fn build_with(shell: &Shell, volume: &str, command: &str) -> anyhow::Result<Lsn> {
    let run = |start| _ = shell.ok(&format!("V={volume}; START={start}; {command}"));
    build_around(shell, volume, run).await
}

/// Calls `meanwhile` after the build's second slice, with its snapshot's LSN. Checks every state.
async fn build_around(
    shell: &Shell,
    volume: &str,
    meanwhile: impl FnOnce(Lsn),
) -> anyhow::Result<Lsn> {
    shell.ok(&format!(
        "fencepost sql {volume} '{LARGE}'
        fencepost sql {volume} 'UPDATE lines SET name = -id WHERE id % 50 = 0'"
    ));
    let client = Client::new(&shell.cluster.urls().join(",")).unwrap();
    let start = client.head(volume).await.unwrap().lsn;
    let ((reached, mut is_due), (resume, resumed)) =
        (tokio::sync::mpsc::channel(1), mpsc::channel());
    let job = job(volume, BY_NAME, move |lsn| {
        if lsn.0 == start.0 + 2 {
            reached.try_send(()).unwrap();
            resumed.recv().unwrap()
        }
    });
    let interfere = async {
        is_due.recv().await.unwrap();
        meanwhile(start);
        resume.send(()).unwrap();
    };
    let (built, ()) = tokio::join!(build_index(&client, job), interfere);
    let db = check_every_state(&client, volume, start, &shell.folder.path().join(volume)).await;
    let found = query(&db, "SELECT name FROM sqlite_schema WHERE name = 'by_name'");
    assert_eq!(found.len(), usize::from(built.is_ok()), "{volume}: {built:?}");
    built
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_build_outlasts_writers_that_take_its_pages_or_put_other_rows_back() {
    let shell = Shell::new().await;
    let fill = "fencepost sql $V 'INSERT INTO lines VALUES (0, 0, zeroblob(7000000))'";
    build_with(&shell, "taken", fill).await.unwrap();
    let and_free = format!("{fill}; fencepost sql $V 'DELETE FROM lines WHERE id % 3 = 0'");
    build_with(&shell, "given-back", &and_free).await.unwrap();
    let restore = "fencepost sql $V 'DELETE FROM lines WHERE id < 900'; fencepost restore $V --lsn $((START + 1))";
    build_with(&shell, "restored", restore).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_build_that_is_overtaken_or_meets_a_duplicate_adds_no_index() {
    let shell = Shell::new().await;
    for (volume, meanwhile) in [
        ("altered", "fencepost sql $V 'ALTER TABLE lines DROP filler'"),
        ("vacuumed", "fencepost sql $V VACUUM"),
        ("restored", "fencepost restore $V --lsn $((START - 1))"),
    ] {
        let error = build_with(&shell, volume, meanwhile).await.unwrap_err();
        assert!(matches!(error.downcast_ref(), Some(Stop::Overtaken(_))), "{error:#}");
    }
    let twice = "fencepost sql $V 'UPDATE lines SET name = 7 WHERE id IN (1, 9999)'";
    let error = build_with(&shell, "duplicate", twice).await.unwrap_err();
    assert!(error.to_string().contains("UNIQUE constraint failed: lines.name"), "{error:#}");

    // The next build uses the pages that this one has left.
    let size = || shell.json("fencepost head duplicate")[0]["page_count"].clone();
    let before = size();
    shell.ok(&format!(
        "fencepost sql duplicate 'DELETE FROM lines WHERE id = 1'; echo '{BY_NAME}' > index.sql
        fencepost migrate index.sql --volume duplicate"
    ));
    assert_eq!(size(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_of_the_command_build_a_large_shops_index_aside_and_once() {
    let shell = Shell::new().await;
    shell.ok(&format!(
        "fencepost sql shop-large '{LARGE}'; fencepost sql shop-small 'CREATE TABLE lines(id, name)'
         sqlite3 tidy.db 'PRAGMA auto_vacuum = FULL; {LARGE}'; fencepost import shop-tidy tidy.db
         rm tidy.db
         echo 'BEGIN; ALTER TABLE lines ADD note; CREATE INDEX by_name ON lines(nome); COMMIT' > 1.sql"
    ));
    shell.fails("fencepost migrate 1.sql --prefix shop- >&2", "no such column: nome");
    shell.ok(
        "sed -i s/nome/name/ 1.sql; echo 'create index if not exists by_name on lines(id)' > 2.sql
              seq 3 | xargs -P 3 -I @ fencepost migrate . --prefix shop-",
    );
    let client = Client::new(&shell.cluster.urls()[0]).unwrap();
    for shop in ["shop-large", "shop-small", "shop-tidy"] {
        let db =
            check_every_state(&client, shop, Lsn::EMPTY, &shell.folder.path().join(shop)).await;
        let steps = query(&db, "SELECT name || '.' || step FROM fencepost_migrations");
        assert_eq!(steps, ["1.1", "1.2", "2.1"].map(|step| Value::Text(step.into())));
        assert_eq!(
            query(&db, "SELECT name FROM pragma_index_info('by_name')"),
            [Value::Text("name".into())]
        );
        let is_aside =
            shell.ok(&format!("fencepost log {shop}")).contains("builds the index by_name");
        assert_eq!(is_aside, shop == "shop-large");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_build_goes_on_through_another_node() {
    let shell = Shell::on(Options::new(BINARY, 2)).await;
    let kill = || {
        shell.ok("fencepost sql shop 'DELETE FROM lines WHERE id < 900'");
        shell.cluster.kill(0);
    };
    build_around(&shell, "shop", |_| kill()).await.unwrap();
}
