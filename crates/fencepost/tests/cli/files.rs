//! `import` and `export`.

use super::*;

#[tokio::test]
async fn a_file_comes_back_as_it_went_in() {
    let shell = Shell::new().await;
    shell.ok(
        "head -c 9M /dev/urandom > a; truncate -s 12M a; head -c 8K /dev/urandom > b; touch empty",
    );
    shell.ok("fencepost import v a; cat b | fencepost import v -; fencepost import v <(cat a)");
    shell.ok("fencepost export v out; cmp out a; fencepost export v - --lsn 2 | cmp - b");
    shell.ok("fencepost import v empty; fencepost export v out; cmp out empty");
}

#[tokio::test]
async fn a_file_that_cannot_be_a_volume_is_refused() {
    let shell = Shell::new().await;
    shell
        .fails("echo hello > odd; fencepost import v odd", "not a multiple of the page size, 4096");
    shell.fails("truncate -s 33554436K huge; fencepost import v huge", "32 GiB");
    shell.fails("fencepost import v missing", "cannot read missing");
    shell.fails("fencepost import v .", "directory");
    shell.fails("true | fencepost import v -", "nothing came");
    shell.fails("fencepost head v", "no volume");
    shell.ok("truncate -s %4096 odd; fencepost import v odd");
}

#[tokio::test]
async fn an_export_replaces_its_file_whole_or_not_at_all() {
    let shell = Shell::new().await;
    shell.ok("head -c 1M /dev/urandom > a; fencepost import v a; mkdir out; echo old > out/file");
    // A limit on file size stands in for a full disk.
    shell.fails("trap '' XFSZ; ulimit -f 100; fencepost export v out/file", "cannot export");
    shell.fails("fencepost export v out/file --lsn 9", "no LSN 9");
    shell.fails("fencepost export v out/file --time 2001-01-01T00:00:00Z", "no commit yet");
    shell.ok("fencepost import gone a; fencepost delete gone");
    shell.fails("fencepost export gone out/file", "no volume");
    shell.fails("fencepost export gone out/file --lsn 2", "deleted");
    shell.fails("fencepost export gone out/file --time 2101-01-01T00:00:00Z", "deleted");
    shell.fails("fencepost export v nowhere/file", "no folder");
    shell.fails("echo stale > out/db-wal; fencepost export v out/db", "db-wal");
    assert_eq!(shell.ok("cat out/file; ls -A out"), "old\ndb-wal\nfile\n");
    shell.ok("chmod 600 out/file; ln -s out/file link; fencepost export v link; cmp a out/file");
    assert_eq!(shell.ok("stat -c '%a %F' out/file link"), "600 regular file\n777 symbolic link\n");
    shell.ok("mkfifo pipe; fencepost export v pipe & cmp a pipe; wait $!; test -p pipe");
}

#[tokio::test]
async fn an_sqlite_file_in_wal_mode_or_with_another_page_size() {
    let shell = Shell::new().await;
    let fill = "CREATE TABLE t(x); INSERT INTO t VALUES (42)";
    let check = |file: &str| {
        shell.ok(&format!("fencepost import v {file}; fencepost export v out"));
        let facts =
            "SELECT x FROM t; PRAGMA page_size; PRAGMA journal_mode; PRAGMA integrity_check";
        assert_eq!(shell.ok(&format!("sqlite3 out '{facts}'")), "42\n4096\ndelete\nok\n");
    };
    shell.ok(&format!("sqlite3 closed.db 'PRAGMA journal_mode=WAL; {fill}'"));
    check("closed.db");

    let keep_wal = "'.dbconfig no_ckpt_on_close on'";
    for (file, making, cause) in [
        ("open.db", format!("{keep_wal} 'PRAGMA journal_mode=WAL; {fill}'"), "open.db-wal"),
        ("\"Al's shop.db\"", format!("'PRAGMA page_size=1024; {fill}'"), "1024 bytes"),
        ("both.db", format!("'PRAGMA page_size=65536; PRAGMA journal_mode=WAL; {fill}'"), "65536"),
    ] {
        shell.ok(&format!("sqlite3 {file} {making}"));
        let message = shell.fails(&format!("fencepost import v {file}"), cause);
        shell.ok(&message[message.find("sqlite3 ").unwrap()..]);
        check(&format!("{file}.import"));
    }
}

#[tokio::test]
async fn an_sqlite_file_that_lacks_pages_or_commits_is_refused() {
    let shell = Shell::new().await;
    shell.ok("sqlite3 whole.db 'CREATE TABLE t(x); INSERT INTO t VALUES (zeroblob(40000))'");
    for size in [20, 4096, 10_000, 40_960] {
        shell.ok(&format!("head -c {size} whole.db > cut.db"));
        shell.fails("fencepost import v cut.db", "truncated");
        shell.fails("fencepost import v - < cut.db", "truncated");
    }
    shell.ok("sqlite3 wal.db '.dbconfig no_ckpt_on_close on' 'PRAGMA journal_mode=WAL' .tables");
    shell.ok("sqlite3 wal.db '.dbconfig no_ckpt_on_close on' 'CREATE TABLE t(x)'");
    shell.fails("fencepost import v - < wal.db", "wal.db-wal");
    shell.fails("cat wal.db | fencepost import v -", "WAL mode");
    shell.fails("fencepost import v <(cat wal.db)", "WAL mode");
    shell.fails("fencepost import v /dev/stdin < wal.db", "wal.db-wal");
    shell.fails("fencepost head v", "no volume");
    shell.ok("cat whole.db | fencepost import v -");
}

#[tokio::test]
async fn a_restore_says_what_it_undid_and_can_insist_on_its_base() {
    let shell = Shell::new().await;
    shell.ok("for n in 1 2 3; do head -c 4K /dev/urandom > $n; fencepost import v $n; done");
    shell.fails("fencepost restore v --lsn 1 --base 2", "head");
    let message = shell.ok("fencepost restore v --lsn 1 --base 3");
    assert!(message.contains("as LSN 4. That undid 2 commits."), "{message}");
    shell.ok("fencepost export v - | cmp - 1");
    shell.ok(&message[message.find("fencepost restore").unwrap()..]);
    shell.ok("fencepost export v - | cmp - 3");
    let restored = &shell.json("fencepost restore v --lsn 2")[0];
    assert_eq!([&restored["base"], &restored["undone"]], [5, 3]);
}
