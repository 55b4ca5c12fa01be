//! `fencepost migrate`.

use axum::http::{StatusCode, Uri};

use super::Shell;

const RAISE: &str = "echo 'UPDATE prices SET cents = cents + 1' > raise.sql";

async fn with_shops(count: usize) -> Shell {
    let shell = Shell::new().await;
    shell.ok(&format!(
        "seq {count} | xargs -P 8 -I @ fencepost sql shop-@ \
         'CREATE TABLE prices(item PRIMARY KEY, cents); INSERT INTO prices VALUES (1, 100)'"
    ));
    shell
}

fn cents(shell: &Shell, shop: usize) -> serde_json::Value {
    shell.json(&format!("fencepost sql shop-{shop} 'SELECT cents FROM prices'"))[0]["cents"].clone()
}

#[tokio::test]
async fn copies_that_race_or_are_killed_change_each_shop_once() {
    let shell = with_shops(24).await;
    shell.ok(RAISE);
    shell.ok("mkfifo lines; fencepost migrate raise.sql --prefix shop- --at-once 2 > lines &
              head -3 lines; kill -9 $! 2> /dev/null || true; wait $! 2> /dev/null || true");
    shell.ok("seq 3 | xargs -P 3 -I @ fencepost migrate raise.sql --prefix shop-");
    (1..=24).for_each(|shop| assert_eq!(cents(&shell, shop), 101));
    let again = shell.json("fencepost migrate raise.sql --prefix shop-");
    assert_eq!(again[24]["current"], 24);
}

#[tokio::test]
async fn a_restore_takes_the_record_back_and_a_changed_script_is_refused() {
    let shell = with_shops(2).await;
    shell.ok(RAISE);
    let before = &shell.json("fencepost head shop-1")[0]["head"];
    shell.ok("fencepost migrate raise.sql --prefix shop-");
    shell.ok(&format!("fencepost restore shop-1 --lsn {before}"));
    shell.ok(
        r"printf '\xef\xbb\xbf-- May\r\nUPDATE prices\r\nSET cents = cents + 1;\r\n' > raise.sql",
    );
    let report = shell.ok("fencepost migrate raise.sql --prefix shop-");
    assert!(report.contains("shop-1  migrated") && report.contains("shop-2  current"), "{report}");
    shell.ok("echo 'UPDATE prices SET cents = cents + 2' > raise.sql");
    shell.fails("fencepost migrate raise.sql --prefix shop- >&2", "raise has changed");
    assert_eq!([cents(&shell, 1), cents(&shell, 2)], [101, 101]);
}

#[tokio::test]
async fn a_shop_that_fails_keeps_nothing_of_the_script_and_stops_no_other() {
    let shell = with_shops(3).await;
    shell.ok("fencepost sql shop-2 'CREATE TABLE tax(a)'
              printf text | fencepost write shop-notes 0 - --offset 0
              mkdir all; echo 'UPDATE prices SET cents = cents * 2' > all/10-double.sql
              echo 'begin; UPDATE prices SET cents = 7; commit; CREATE TABLE tax(a)' > all/9-tax.sql");
    let report = shell.fails("fencepost migrate all/ --prefix shop- >&2", "2 of 4 volumes");
    assert!(report.contains("shop-2  failed: 9-tax: table tax already exists"), "{report}");
    assert_eq!([1, 2, 3].map(|shop| cents(&shell, shop)), [14, 100, 14]);
}

#[tokio::test]
async fn a_table_is_rebuilt_with_foreign_keys_off() {
    let shell = Shell::new().await;
    shell.ok("fencepost sql shop 'CREATE TABLE stock(item PRIMARY KEY, count);
              CREATE TABLE lines(item REFERENCES stock ON DELETE CASCADE);
              INSERT INTO stock VALUES (1, 2); INSERT INTO lines VALUES (1)'");
    let manual = include_str!("../../../../docs/sql.md").split("```sql\n").nth(1).unwrap();
    let recipe = manual.split("```").next().unwrap().replace('\n', "\r\n");
    std::fs::write(shell.folder.path().join("rebuild.sql"), recipe).unwrap();
    shell.ok("fencepost migrate rebuild.sql --volume shop");
    assert!(shell.ok("fencepost sql shop .schema").contains("count INTEGER NOT NULL"));
    for (script, cause) in [
        (
            "PRAGMA foreign_keys=off; DELETE FROM stock; PRAGMA foreign_key_check",
            "refer to nothing",
        ),
        ("DELETE FROM stock; PRAGMA foreign_keys=0; DELETE FROM lines", "both on and off"),
        ("BEGIN; DELETE FROM lines;", "COMMIT missing"),
        ("DELETE FROM lines; ROLLBACK", "ROLLBACK"),
        ("VACUUM", "no VACUUM"),
        ("-- nothing", "no statement"),
    ] {
        shell.fails(
            &format!("echo '{script}' > bad.sql; fencepost migrate bad.sql --volume shop >&2"),
            cause,
        );
    }
    assert_eq!(shell.json("fencepost sql shop 'SELECT * FROM lines, stock'").len(), 1);
}

/// A node that says of every transaction that its outcome is unknown. It passes on those that
/// `is_sent`, and all reads.
async fn doubtful_node(shell: &Shell, is_sent: bool) -> String {
    let node = shell.cluster.urls().remove(0);
    let answer = move |uri: Uri, body: String| async move {
        let writes = body.contains("BEGIN IMMEDIATE");
        if is_sent || !writes {
            let http = reqwest::Client::builder().no_proxy().build().unwrap();
            let answer = http.post(format!("{node}{uri}")).body(body).send().await.unwrap();
            if !writes {
                return (answer.status(), answer.text().await.unwrap());
            }
        }
        (StatusCode::GATEWAY_TIMEOUT, r#"{"error": "outcome_unknown", "message": "lost"}"#.into())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_answer_is_settled_by_the_record_or_else_reported_as_unknown() {
    let shell = with_shops(1).await;
    shell.ok(RAISE);
    let command = "fencepost migrate raise.sql --volume shop-1 --node";
    let output =
        shell.run(&format!("{command} {} --timeout 1", doubtful_node(&shell, false).await));
    assert_eq!((output.status.code(), cents(&shell, 1)), (Some(3), 100.into()), "{output:?}");
    let report = shell.ok(&format!("{command} {}", doubtful_node(&shell, true).await));
    assert!(report.starts_with("shop-1  migrated"), "{report}");
    assert_eq!(cents(&shell, 1), 101);
}
