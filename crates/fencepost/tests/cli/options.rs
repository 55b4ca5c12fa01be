//! Options and variables, as people type and save them.

use serde_json::json;

use super::*;

const SHOP: &str = "fencepost sql shop-1 'BEGIN; CREATE TABLE sales(n); CREATE TABLE items(n);
    CREATE TABLE staff(n); INSERT INTO sales VALUES (71001); INSERT INTO items VALUES (71002);
    INSERT INTO staff VALUES (71003); COMMIT'";

#[tokio::test]
async fn a_time_that_may_mean_months_changes_nothing() {
    let shell = Shell::new().await;
    let commands = [
        "backup --to s3://vault/shops --keep",
        "token --rotate --overlap",
        "retention",
        "token --all --expires",
    ];
    for (at, command) in commands.into_iter().enumerate() {
        // A token of some minutes is usual, and costs nothing if months were meant.
        for slip in ["1M", "1y6m", "1Y6M", "'1 year, 6 m'"].iter().chain((at < 3).then_some(&"6m"))
        {
            shell.fails(&format!("fencepost {command} {slip} --store $STORE"), "months");
        }
    }
    assert_eq!(shell.ok("fencepost token --store $STORE --ca").matches("BEGIN").count(), 1);
    assert!(shell.ok("fencepost retention --store $STORE").contains("off"));
}

#[tokio::test]
async fn a_blank_after_a_comma_drops_no_table() {
    let shell = Shell::new().await;
    shell.ok(SHOP);
    shell.ok("FENCEPOST_TABLE='sales, items' fencepost sink lake shop-1 --once");
    shell.ok("test -d lake/sales -a -d lake/items -a ! -d lake/staff");
    let followed =
        shell.ok("fencepost follow shop-1 --table 'sales , items,' --after 0 --limit 1 --json");
    let over_http = shell
        .ok("grep -m1 ^data.*rows < <(curl -sN \"$FENCEPOST_NODE/v1/volumes/shop-1/feed\
         ?after=0&rows=true&table=sales,%20items\" 2>&1)");
    for event in [followed, over_http] {
        let has = |table| event.contains(&format!("\"table\":\"{table}\""));
        assert_eq!(["sales", "items", "staff"].map(has), [true, true, false], "{event}");
    }
    shell.ok("echo 'CREATE TABLE cards(n)' > 1.sql; fencepost migrate 1.sql --volume 'a, b' 2>&1");
}

#[tokio::test]
async fn a_variable_that_is_empty_or_false_is_unset() {
    let shell = Shell::new().await;
    shell.ok(SHOP);
    shell.ok("fencepost sql payroll 'CREATE TABLE wages(n); INSERT INTO wages VALUES (1)'");
    shell.ok("export FENCEPOST_PREFIX=$'\\r' FENCEPOST_TIMEOUT= FENCEPOST_WORKER=False
        fencepost sink lake shop-1 --once; test -d lake/sales -a ! -d lake/wages");
    shell.fails(
        "echo 'DELETE FROM wages' > 1.sql; FENCEPOST_PREFIX= fencepost migrate 1.sql",
        "--prefix",
    );
    shell.fails("FENCEPOST_REMOVE=never fencepost consumers audit", "boolean");
}

#[tokio::test]
async fn an_empty_variable_takes_no_safeguard_away() {
    let shell = Shell::new().await;
    shell.ok(&format!("{SHOP}; echo 'DELETE FROM sales' > 1.sql"));
    for (variable, command, option) in [
        ("RETENTION_PREFIX", "retention --store $STORE 1d", "--prefix"),
        ("BASE", "restore shop-1 --lsn 0", "--base"),
        ("DRY_RUN", "migrate 1.sql --volume shop-1", "--dry-run"),
        ("ERASE_LSN", "erase --store $STORE shop-1 --wait 1s", "--lsn"),
        ("EXEC", "follow shop-1 --consumer audit --limit 1 > lines", "--exec"),
        ("RECOVER_TIME", "recover --from $STORE/backup --dry-run", "--time"),
        ("LOG_BUCKETS_DRY_RUN", "log-buckets --store $STORE --salvage", "--dry-run"),
        ("TRANSACTIONS_PREFIX", "transactions --store $STORE concurrent", "--prefix"),
        ("TRANSACTIONS_VOLUME", "transactions --store $STORE concurrent", "--volume"),
        ("NODE", "head shop-1", "--node"),
    ] {
        let said = shell.fails(&format!("FENCEPOST_{variable}= fencepost {command}"), option);
        assert!(said.contains(&format!("FENCEPOST_{variable} is empty")), "{said}");
    }
    // Not where the command has no such option, or is given it.
    shell.ok("FENCEPOST_DRY_RUN= FENCEPOST_LSN= fencepost head shop-1 --lsn 1");
}

#[tokio::test]
async fn a_prefix_that_no_name_can_have_is_refused() {
    let shell = Shell::new().await;
    shell.ok(SHOP);
    for command in ["volumes", "sink lake --once", "follow --limit 1", "sql 'SELECT 1'"] {
        shell.fails(&format!("fencepost {command} --prefix 'shop-*'"), "no wildcard");
    }
    shell.ok("test ! -e lake");
    for path in ["volumes", "feed"] {
        let answer = shell.ok(&format!("curl -sm 60 \"$FENCEPOST_NODE/v1/{path}?prefix=shop-*\""));
        assert!(answer.contains("no wildcard"), "{answer}");
    }
}

#[tokio::test]
async fn each_fork_that_fails_is_a_line_of_json() {
    let shell = Shell::new().await;
    shell.ok(&format!("{SHOP}; fencepost fork shop-1 a b"));
    let errors = shell.fails("fencepost fork shop-1 a b c --json", "b exists");
    let code = |line| serde_json::from_str::<Value>(line).unwrap()["error"].take();
    assert_eq!(Vec::from_iter(errors.lines().map(code)), [json!("conflict"), json!("conflict")]);
}
