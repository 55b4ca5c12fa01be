//! Real stores of a few MiB. These need the extension: `cargo build -p fencepost-sqlite`.

use fencepost::Commit;

use super::*;

const SMALL: &str = "--hot-mib 2 --largest-mib 3 --median-mib 1 --tills 4 --rate 0.1 --json";
const QUICK: &str = "--scenario stores --seconds 2 --nodes 3 --latency 2-5";

fn assert_numbers(figures: &Value, keys: &str) {
    for key in keys.split_whitespace() {
        assert!(figures[key].is_number(), "{key} in {figures}");
    }
}

#[tokio::test]
async fn cold_stores_report_every_promised_figure() {
    let figures = clean_run(&format!("{SMALL} {QUICK} --stores 4 --warmup 0 --tls")).await;
    assert_numbers(
        &figures,
        "commits_per_s commit_p999_ms hot_commit_p99_ms worst_volume_p99_ms feed_p99_ms \
        first_sale_s store_reads_per_commit store_writes_per_commit nodes_cpu_s_per_1000_commits \
        tills_cpu_s_per_1000_commits tills_peak_rss_mib",
    );
    assert_eq!(["volumes", "tills"].map(|key| &figures[key]), [4, 16]);
    assert_eq!(figures["each_second_commits"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn a_distant_till_waits_for_its_round_trips() {
    let distant = "--stores 1 --warmup 1 --flat-out --round-trip-ms 50";
    let figures = clean_run(&format!("{SMALL} {QUICK} {distant}")).await;
    assert!(figures["commit_p50_ms"].as_f64() > Some(50.0), "{figures}");
}

#[tokio::test]
async fn tills_that_send_sql_over_http_keep_exact_books_without_the_extension() {
    let distant = "--stores 1 --warmup 1 --flat-out --round-trip-ms 50 --sql-over-http --tls";
    let figures = clean_run(&format!("{SMALL} {QUICK} {distant} --extension ./absent.so")).await;
    assert_eq!(figures["attempts_per_commit"], 1.0, "{figures}");
}

#[tokio::test]
async fn chores_give_the_answers_of_a_local_file() {
    let chores = "--scenario chores --warmup 1 --nodes 2 --latency 0";
    let figures = clean_run(&format!("{SMALL} {chores}")).await;
    for chore in ["price_update", "lookups", "index_build", "bulk_load", "report", "report_again"] {
        assert_numbers(&figures, &format!("{chore}_s local_{chore}_s"));
    }
    assert_numbers(&figures, "one_sale_worst_ms local_one_sale_worst_ms");
}

#[tokio::test]
async fn a_late_feed_and_a_late_sink_catch_up_on_every_sale() {
    let late = "--scenario late --stores 3 --commits 300 --sql-over-http --warmup 1 --seconds 1";
    for consumer in ["", "--sink"] {
        let figures = clean_run(&format!("{SMALL} {late} --nodes 2 --latency 0 {consumer}")).await;
        assert!(figures["missed_commits"].as_u64() >= Some(300), "{figures}");
        assert_numbers(&figures, "catch_up_s catch_up_commits_per_s usual_commit_p99_ms");
    }
}

#[tokio::test]
async fn a_page_that_changes_behind_the_tills_fails_the_run() {
    let cluster = Cluster::start(Options::new(BINARY, 1)).await.unwrap();
    let (node, volume) = (cluster.node(0).url(), "bench-5-hot-0");
    let meddle = async {
        let client = Client::new(&node).unwrap();
        let head = loop {
            match client.head(volume).await {
                Ok(head) => break head,
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        };
        // The middle of the file has old items or sales.
        let blank = Commit::new(volume, head.lsn).unwrap().reads([]);
        client.commit(blank.write(head.page_count * 3 / 5, vec![0; 4096])).await.unwrap();
    };
    let args = format!(
        "{SMALL} --scenario stores --stores 1 --seconds 2 --warmup 1 --seed 5 --node {node}"
    );
    let (output, ()) = tokio::join!(bench(&args), meddle);
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && figures(&output)["wrong_answers"].as_u64() > Some(1));
    assert!(errors.contains("no client sent LSN") && errors.contains("Snapshot: "), "{errors}");

    let again = bench(&args).await;
    assert!(String::from_utf8_lossy(&again.stderr).contains("choose another --seed"));
}

#[tokio::test]
async fn a_missing_extension_is_named() {
    let output = bench("--scenario stores --extension ./absent.so").await;
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && errors.contains("absent.so is not there"), "{errors}");
}
