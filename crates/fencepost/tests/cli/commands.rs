//! Output, errors, feeds and access.

use fencepost_cluster::{Fault, FaultKind};
use serde_json::json;

use super::*;

const PAGE: &str = "head -c 4096 /dev/urandom > page;";

#[tokio::test]
async fn each_command_prints_json() {
    let shell = Shell::new().await;
    let written = shell.json(&format!("{PAGE} fencepost write v 2 page --note first"));
    assert_eq!(written, [json!({"volume": "v", "lsn": 1})]);
    shell.ok("printf ab | fencepost write v 0 - --offset 5; fencepost read v 2 | cmp - page");
    let head = &shell.json("fencepost head v")[0];
    assert_eq!((&head["head"], &head["page_count"]), (&json!(2), &json!(3)));
    assert_eq!(&shell.json("fencepost volumes")[0]["volumes"][0], head);
    assert_eq!(shell.json("fencepost volumes --prefix w"), [json!({"volumes": []})]);
    let log = shell.json("fencepost log v");
    assert_eq!((&log[0]["note"], &log[1]["pages"]), (&json!("first"), &json!([{"page": 0}])));
    assert_eq!(shell.json("fencepost follow v --after 0 --limit 2"), log);
    assert_eq!(shell.json("fencepost log v --after 1"), log[1..]);
    assert_eq!(shell.json("fencepost log v --limit 1"), log[..1]);
    let time = log[0]["time"].as_str().unwrap();
    assert_eq!(shell.json(&format!("fencepost log v --time {time}")), log[1..]);
    assert_eq!(shell.json(&format!("fencepost read v 0 --time {time}"))[0]["lsn"], 1);
    let changes = shell.json("fencepost follow v --after 1 --limit 1 --detail changes");
    assert_eq!(changes[0]["pages"], json!([{"page": 0, "offset": 5, "data": "YWI="}]));
    assert_eq!(shell.json("fencepost diff v 1 2")[0]["pages"], json!([0]));
    assert_eq!(shell.json("fencepost delete v")[0]["lsn"], 3);
    assert_eq!(shell.json("fencepost follow v --after 2")[0]["deleted"], true);
    assert_eq!(shell.json("fencepost log v").len(), 3);
    assert_eq!(shell.json(&format!("fencepost restore v --time {time}"))[0]["lsn"], 4);
    for _ in 0..2 {
        assert_eq!(shell.json("fencepost write v 0 page --base 4 --id once")[0]["lsn"], 5);
    }
}

#[tokio::test]
async fn mistakes_get_their_cause() {
    let shell = Shell::new().await;
    shell.ok(&format!("{PAGE} fencepost write v 0 page; echo hello > short; cat page page > long"));
    for (command, cause) in [
        ("head w", "no volume w"),
        ("log w", "no volume w"),
        ("follow w", "no volume w"),
        ("head 'my shop'", "A-Z a-z 0-9"),
        ("head v --lsn 2", "no LSN 2"),
        ("log v --after 2", "no LSN 2"),
        ("head v --time yesterday", "RFC 3339"),
        ("read v 1", "no page 1"),
        ("write v 0 short", "--offset 0"),
        ("write v 0 long", "fencepost import"),
        ("write v 0 missing", "cannot read missing"),
        ("write v 0 page --offset 1", "within the page"),
        ("write v 0 page --base 0", "changed after"),
        ("restore v", "--lsn or --time"),
        ("restore v --time 2001-01-01T00:00:00Z", "no commit yet"),
        ("follow --prefix v --after 1", "can only be 0"),
        ("consumers nobody", "no consumer nobody"),
        ("head v --node s3://bucket", "neither http"),
        ("head v --ca-file page", "https://"),
    ] {
        shell.fails(&format!("fencepost {command}"), cause);
    }
    let error: Value =
        serde_json::from_str(&shell.fails("FENCEPOST_JSON=1 fencepost head w", "")).unwrap();
    assert_eq!(error["error"], "no_such_volume");
    let typed = shell.cluster.node(0).url().replace("http://127.0.0.1", "LOCALHOST") + "/";
    assert_eq!(shell.json(&format!("fencepost head v --node {typed}"))[0]["head"], 1);
    shell.cluster.kill(0);
    shell.fails("fencepost head v --timeout 1", "Connection refused");
}

#[tokio::test]
async fn notes_and_ids_cannot_steer_a_terminal() {
    let shell = Shell::new().await;
    let text = "\x1b[2J\u{9b}31m\r\n\x07\x7f\u{202e}café";
    shell.ok(&format!("{PAGE} fencepost write v 0 page --base 0 --id '{text}' --note '{text}'"));
    for command in ["log v", "log v --json", "follow v --after 0 --limit 1"] {
        let output = shell.ok(&format!("fencepost {command}"));
        let line = output.strip_suffix('\n').unwrap();
        assert!(line.contains("café"), "{line}");
        assert!(!line.contains(|c: char| c.is_control() || c == '\u{202e}'), "{line:?}");
    }
    assert_eq!(shell.json("fencepost log v")[0]["note"], text);
}

#[tokio::test]
async fn a_closed_pipe_is_quiet() {
    let shell = Shell::new().await;
    shell.ok("head -c 1M /dev/urandom | fencepost import v -");
    // Bash's `wait` can fail if such a process has already ended.
    let close = "exec 3> >(true); while kill -0 $! 2>/dev/null; do sleep 0.01; done";
    for command in ["export v -", "follow v --after 0 --detail pages --json", "log v", "volumes"] {
        shell.ok(&format!("fencepost {command} | head -c 1"));
        shell.ok(&format!("{close}; fencepost {command} >&3"));
    }
}

#[tokio::test]
async fn a_consumer_goes_on_after_a_limit_a_signal_and_a_crash() {
    let shell = Shell::new().await;
    let write = format!("{PAGE} fencepost write shop-1 0 page");
    shell.ok(&format!("{write}; {write}"));
    let follow = "fencepost follow --prefix shop- --consumer audit";
    assert_eq!(shell.json(&format!("{follow} --limit 1 --save-printed"))[0]["lsn"], 1);
    let lag =
        || shell.json("fencepost consumers")[0]["consumers"][0]["positions"][0]["lag"].clone();
    assert_eq!(lag(), 1);
    shell.ok(&format!(
        "{follow} > seen & until grep -qs 'LSN 2' seen; do sleep 0.05; done; kill $!; wait $!"
    ));
    assert_eq!(lag(), 0);
    shell.ok(&format!(
        "{write}; {follow} > seen & disown
         until fencepost consumers --json | grep -q '\"after\":3'; do sleep 0.05; done
         kill -9 $!; grep -q 'LSN 3' seen; {write}"
    ));
    assert_eq!(shell.json("fencepost follow --consumer audit --limit 1 --exec cat")[0]["lsn"], 4);
    shell.ok("fencepost consumers audit --remove");
    assert_eq!(shell.json("fencepost consumers"), [json!({"consumers": []})]);
}

#[tokio::test]
async fn a_guarded_node_takes_a_token_and_a_ca_file() {
    let shell =
        Shell::on(Options { node_args: vec!["--guard".into()], ..Options::new(BINARY, 1) }).await;
    shell.ok(&format!(
        "{PAGE} fencepost token --store $STORE --ca | sed 's/$/\\r/' > ca.pem
         fencepost token --store $STORE --volume mine --write > token"
    ));
    let node = shell.cluster.node(0).url().replace("http:", "https:");
    let trusting = format!("--node {node} --ca-file ca.pem");
    let allowed = format!("{trusting} --token \"$(cat token)\"");
    shell.ok(&format!(
        "fencepost import mine page {allowed}; fencepost write mine 1 page {allowed}"
    ));
    assert_eq!(
        shell.json(&format!("fencepost follow mine --after 0 --limit 2 {allowed}")).len(),
        2
    );
    shell.fails(&format!("fencepost write other 0 page --json {allowed}"), "forbidden");
    shell.fails(&format!("fencepost head mine --json {trusting}"), "unauthenticated");
    shell.fails(&format!("fencepost head mine --node {node}"), "certificate");
    shell.fails(&format!("fencepost head mine --node {node} --ca-file page"), "no certificate");
    shell.fails("fencepost head mine", "https");
    assert!(!shell.ok("FENCEPOST_TOKEN=hush fencepost head --help").contains("hush"));
}

#[tokio::test]
async fn an_unknown_outcome_has_its_own_exit_code() {
    let shell = Shell::new().await;
    shell.ok(&format!("{PAGE} fencepost write v 0 page"));
    shell.cluster.control().set_faults(&[Fault::new(FaultKind::Hang)]).await.unwrap();
    let write = "fencepost write v 1 page --base 1 --id sale-2";
    let unknown = shell.run(&format!("{write} --timeout 1"));
    assert_eq!(unknown.status.code(), Some(3), "{unknown:?}");
    assert!(String::from_utf8_lossy(&unknown.stderr).contains("sale-2"));
    shell.cluster.control().heal().await.unwrap();
    assert_eq!(shell.json(write)[0]["lsn"], 2);
}

#[tokio::test]
async fn a_damaged_consumer_can_be_removed() {
    let shell = Shell::new().await;
    shell.store().create("consumers/audit", "junk".into()).await.unwrap();
    shell.ok("fencepost consumers audit --remove; fencepost consumers");
    shell.fails("fencepost consumers audit --remove", "no consumer");
}

#[tokio::test]
async fn a_consumers_lag_counts_a_shop_that_came_and_went() {
    let shell = Shell::new().await;
    shell.ok("fencepost sql shop-1 'CREATE TABLE t(x)'");
    shell.ok("fencepost follow --prefix shop- --consumer audit --limit 1 --exec cat");
    shell.ok("fencepost sql shop-2 'CREATE TABLE t(x)'; fencepost delete shop-2");
    let lag =
        || shell.json("fencepost consumers")[0]["consumers"][0]["positions"][1]["lag"].clone();
    assert_eq!(lag(), 2);
    shell.ok("fencepost follow --prefix shop- --consumer audit --limit 2 --exec cat");
    assert_eq!(lag(), 0);
}

#[tokio::test]
async fn a_consumers_lag_counts_the_shops_that_open_while_it_is_stopped() {
    let shell = Shell::new().await;
    shell.ok("fencepost sql shop-1 'CREATE TABLE t(x)'");
    shell.ok("fencepost follow --prefix shop- --consumer audit --limit 1 --exec cat");
    shell.ok("fencepost sink lake --prefix shop- --consumer lake --once");
    shell.ok("fencepost follow shop-1 --consumer named --limit 1 --exec cat");
    shell.ok("for name in shop-0 other; do fencepost sql $name 'CREATE TABLE t(x)'; done");
    let lags = |command| {
        let lag = |at: &Value| format!("{} {}", at["volume"].as_str().unwrap(), at["lag"]);
        let all = shell.json(command).remove(0)["consumers"].take();
        let lags = |it: &Value| Vec::from_iter(it["positions"].as_array().unwrap().iter().map(lag));
        Vec::from_iter(all.as_array().unwrap().iter().map(|it| lags(it).join(", ")))
    };
    let behind = "shop-0 1, shop-1 0";
    assert_eq!(lags("fencepost consumers"), [behind, behind, "shop-1 0"]);
    assert_eq!(lags("fencepost consumers audit"), [behind]);
    let metrics = format!("curl -sf --noproxy '*' {}/metrics", shell.cluster.node(0).url());
    shell.ok(&format!(
        r#"{metrics} | grep -x 'fencepost_consumer_lag_commits{{consumer="audit"}} 1'"#
    ));
}

#[tokio::test]
async fn the_printed_way_back_undoes_no_later_sale() {
    let shell = Shell::new().await;
    shell.ok(&format!("{PAGE} fencepost write v 0 page"));
    for change in ["delete v", "import v page", "restore v --lsn 1"] {
        let undo = |printed: String| printed.rsplit_once("back: ").unwrap().1.to_owned();
        shell.ok(&undo(shell.ok(&format!("fencepost {change}"))));
        let too_late = undo(shell.ok(&format!("fencepost {change}")));
        shell.fails(&format!("fencepost write v 1 page; {too_late}"), "head");
    }
}

#[tokio::test]
async fn a_setting_that_may_be_stored_has_an_unknown_outcome() {
    let shell = Shell::new().await;
    let after_the_put = Fault::new(FaultKind::Outage).path("expiry/");
    shell.cluster.control().set_faults(&[after_the_put]).await.unwrap();
    let set = shell.run("fencepost retention --store $STORE 30d");
    assert_eq!(set.status.code(), Some(3), "{set:?}");
    assert!(shell.ok("fencepost retention --store $STORE").contains("30d"));
}
