//! `fencepost bench` at a tiny scale. These tests check what it reports, not how fast anything is.

mod stores;

use std::process::Output;
use std::time::{Duration, SystemTime};

use fencepost::{Client, Error, Transaction};
use fencepost_cluster::{Cluster, Options};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_fencepost");
const TINY: &str = "--scale 0.002 --pages 32 --rate 0.2 --seconds 2 --warmup 1 --json";

async fn bench(args: &str) -> Output {
    let mut command = tokio::process::Command::new(BINARY);
    command.arg("bench").args(args.split_whitespace()).kill_on_drop(true).output().await.unwrap()
}

fn figures(output: &Output) -> Value {
    let text = String::from_utf8_lossy(&output.stdout);
    let last = text.lines().last().and_then(|line| serde_json::from_str(line).ok());
    last.unwrap_or_else(|| panic!("no JSON: {}", String::from_utf8_lossy(&output.stderr)))
}

async fn clean_run(args: &str) -> Value {
    clean(&bench(args).await)
}

fn clean(output: &Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let figures = figures(output);
    assert_eq!(
        (&figures["wrong_answers"], &figures["failed"]),
        (&0.into(), &0.into()),
        "{figures}"
    );
    assert!(figures["commits_replayed"].as_u64() > figures["volumes"].as_u64(), "{figures}");
    figures
}

#[tokio::test]
async fn a_run_reports_every_promised_figure() {
    let figures = clean_run(&format!("{TINY} --nodes 3 --latency 2-5 --network")).await;
    let promised = "offered_per_s commits_per_s commit_p50_ms commit_p99_ms commit_p999_ms \
        hot_commit_p99_ms hot_min_commits_per_s feed_p99_ms store_writes_per_s store_reads_per_s \
        store_put_p99_ms store_put_bytes_per_commit shards_moved machine_withheld_percent";
    for key in promised.split_whitespace() {
        assert!(figures[key].is_number(), "{key} in {figures}");
    }
    for key in ["p99_ms", "nodes_cpu_us_per_commit", "store_put_bytes_per_commit"] {
        let minutes = figures[format!("each_minute_{key}")].as_array().unwrap();
        assert!(minutes.len() == 1 && minutes[0].as_u64() > Some(0), "{key} in {figures}");
    }
    let counted = ["peer", "store", "client"].map(|to| format!("{to}_bytes_per_commit"));
    assert!(counted.iter().all(|key| figures[key].as_f64() > Some(100.0)), "{figures}");
    assert_eq!(["volumes", "subscribers", "nodes"].map(|key| &figures[key]), [29, 30, 3]);
}

#[tokio::test]
async fn http_with_tls_and_tokens_is_checked_too() {
    clean_run(&format!("{TINY} --nodes 2 --latency 0 --http --tls")).await;
}

/// Thousands of sales fall due while the bucket takes one put. A connection for each would not fit.
#[tokio::test]
async fn a_surge_over_http_does_not_use_up_the_generators_files() {
    let surge = "--scenario overload --http --nodes 1 --latency 500 --surge 100 --patience 20";
    let tiny = "--scale 0.002 --pages 32 --rate 0.2 --seconds 3 --warmup 1 --json";
    let script = format!("ulimit -n 3000 && exec \"$0\" bench {surge} {tiny}");
    let mut shell = tokio::process::Command::new("sh");
    let output = shell.args(["-c", &script, BINARY]).kill_on_drop(true).output().await.unwrap();
    let figures = figures(&output);
    let broken = ["errors_unavailable", "errors_outcome_unknown"].map(|key| &figures[key]);
    assert!(output.status.success() && broken == [&Value::Null; 2], "{figures}");
    assert!(figures["errors_not_sent"].as_u64() > Some(0), "{figures}");
}

#[tokio::test]
async fn after_an_idle_time_the_ramp_is_timed() {
    let tiny = "--scale 0.002 --pages 32 --nodes 1 --latency 0 --json";
    let figures = clean_run(&format!("{tiny} --seed 5 --idle 1 --ramp 3 --seconds 3")).await;
    let number = |key: &str| figures[key].as_f64().unwrap();
    // Half of the full 390 a second, and no commit before the timed part but those that loaded.
    assert!((170.0..220.0).contains(&number("offered_per_s")), "{figures}");
    let sales = number("commits_replayed") - number("volumes");
    assert_eq!(sales, (3.0 * number("offered_per_s")).round(), "{figures}");
}

#[tokio::test]
async fn parts_merge_into_one_run() {
    let cluster = Cluster::start(Options::new(BINARY, 2)).await.unwrap();
    let (nodes, store) = (cluster.urls().join(" "), cluster.store().endpoint());
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
    let files = [0, 1].map(|part| cluster.dir().join(format!("part-{part}")).display().to_string());
    let part = async |index: usize| {
        let shared =
            format!("{TINY} --node {nodes} --store-url {store} --seed 5 --start-at {start_at}");
        clean_run(&format!("{shared} --failing 1 --part {index}/2 --save {}", files[index])).await
    };
    let (first, second) = tokio::join!(part(0), part(1));
    let whole = clean_run(&format!("merge {} --json", files.join(" "))).await;
    let offered = |figures: &Value| figures["offered_per_s"].as_f64().unwrap();
    let classes = [
        "ordinary_commit_p99_ms",
        "contended_min_commits_per_s",
        "uncontended_failed",
        "healthy_commit_worst_ms",
        "failing_commit_p99_ms",
    ];
    assert!(classes.iter().all(|key| whole[key].is_number()), "{whole}");
    assert_eq!(offered(&whole), offered(&first) + offered(&second));
    assert!(whole["volumes"] == 29 && whole["store_writes_per_s"] == first["store_writes_per_s"]);

    let half = bench(&format!("merge {} --json", files[0])).await;
    assert!(
        !half.status.success() && String::from_utf8_lossy(&half.stderr).contains("has 2 parts")
    );
    assert_eq!(figures(&half)["unchecked_volumes"], second["volumes"]);
    let twice = bench(&format!("merge {0} {0}", files[0])).await;
    assert!(String::from_utf8_lossy(&twice.stderr).contains("two files hold part"));
}

#[tokio::test]
async fn parts_beside_their_nodes_run_each_others_sales() {
    let cluster = Cluster::start(Options::new(BINARY, 3)).await.unwrap();
    let free = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let tills = [free(), free()].map(|port| port.local_addr().unwrap().to_string()).join(" ");
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
    let shared =
        format!("{TINY} --node {} --seed 5 --start-at {start_at}", cluster.urls().join(" "));
    let part = |share: &str| {
        let file = cluster.dir().join(share.replace('/', "-"));
        format!("{shared} --beside {tills} --part {share} --save {}", file.display())
    };
    let (first, second) = (part("0/2"), part("1/2"));
    let (first, _) = tokio::join!(clean_run(&first), clean_run(&second));
    assert!(first["contended_min_commits_per_s"].as_f64() > Some(0.0), "{first}");

    let refused = bench(&part("0/3")).await;
    assert!(String::from_utf8_lossy(&refused.stderr).contains("each of the 3 parts"));
}

#[tokio::test]
async fn a_commit_that_no_writer_sent_fails_the_run() {
    let cluster = Cluster::start(Options::new(BINARY, 1)).await.unwrap();
    let (node, volume) = (cluster.node(0).url(), "bench-5-store-0");
    let meddle = async {
        let client = Client::new(&node).unwrap();
        while client.head("bench-5-hot-0").await.is_err() || client.head(volume).await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let patch = async |transaction: &mut Transaction| transaction.patch(0, 0, b"stray");
        client.transact::<_, Error>(volume, patch).await.unwrap();
    };
    let args = format!("{TINY} --seed 5 --node {node}");
    let (output, ()) = tokio::join!(bench(&args), meddle);
    assert!(!output.status.success() && figures(&output)["wrong_answers"].as_u64() > Some(0));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no client sent LSN"));

    let again = bench(&args).await;
    assert!(String::from_utf8_lossy(&again.stderr).contains("choose another --seed"));
}

#[tokio::test]
async fn a_node_restarts_under_load() {
    let figures =
        clean_run(&format!("{TINY} --scenario restart --trials 1 --nodes 3 --latency 2-5")).await;
    assert!(figures["its_writers_commit_p99_ms"].is_number(), "{figures}");
    assert_eq!(figures["trial_1_each_second_p99_ms"].as_array().unwrap().len(), 20);
}

#[tokio::test]
async fn options_out_of_range_are_refused() {
    for args in [
        "--scale 0",
        "--scale NaN",
        "--seconds -1",
        "--warmup 61",
        "--idle 5 --warmup 5",
        "--ramp 5",
        "--start-at soon",
        "--pages 8",
        "--part 2/2",
        "--stores 0",
        "--hot-mib 2049",
    ] {
        assert_eq!(bench(args).await.status.code(), Some(2), "{args}");
    }
}
