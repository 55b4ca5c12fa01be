//! Real stores of a few MiB. These need the extension: `cargo build -p fencepost-sqlite`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fencepost::Commit;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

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
    let figures = clean_run(&format!("{SMALL} {QUICK} --stores 4 --warmup 0 --tls --rows")).await;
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

#[tokio::test]
async fn shops_in_sql_are_checked_through_a_stampede() {
    let stampede = "--scenario stampede --seconds 1 --behind 1 --warmup 1 --nodes 2 --latency 2-5";
    let shops = "--stores 4 --sql-over-http --at-home --rows --with-bytes --connection-each";
    let figures = clean_run(&format!("{SMALL} {stampede} {shops}")).await;
    assert_numbers(&figures, "catch_up_s commit_worst_ms");
    assert!(figures["missed_events"].as_u64() > Some(0), "{figures}");
}

#[tokio::test]
async fn the_worst_day_reports_each_phase_and_checks_its_prices_and_rows() {
    let day = "--scenario worst-day --stores 11 --nodes 3 --latency 0 --patience 45";
    let short = "--warmup 1 --seconds 1 --behind 1 --cut-for 2";
    let figures = clean_run(&format!("{SMALL} {day} {short}")).await;
    for phase in ["usual", "away", "cut", "cut_healthy", "heal"] {
        assert_numbers(&figures, &format!("{phase}_p99_ms {phase}_longest_ms {phase}_failed"));
    }
    assert_numbers(&figures, "usual_waiting_for_locks cut_nodes_cores cut_ordinary_p50_ms");
    assert_numbers(&figures, "push_s push_failed return_s return_failed price_update_p999_ms");
    assert!(figures["missed_events"].as_u64() > Some(0), "{figures}");
    assert!(figures["usual_other_zone_mib_per_s"].as_f64() > Some(0.0), "{figures}");
    // A sale that was in the lost zone waited for the end of the cut.
    assert!(figures["cut_longest_ms"].as_f64() > Some(1000.0), "{figures}");
}

/// What a proxy does to every fifth sending of a sale.
#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    LoseTheRequest,
    LoseTheAnswer,
    /// To its till, the node then seems to have forgotten the id.
    ChangeTheId,
}

/// Runs sales over HTTP through such a proxy, and sends each saved one again.
async fn sell_through(mishap: Mishap) -> Output {
    let cluster = Cluster::start(Options::new(BINARY, 1)).await.unwrap();
    let node = cluster.node(0).url().replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy, sendings) = (listener.local_addr().unwrap(), Arc::<AtomicU64>::default());
    let serve = async {
        loop {
            let (till, node) = (listener.accept().await.unwrap().0, TcpStream::connect(&node));
            tokio::spawn(relay(till, node.await.unwrap(), mishap, sendings.clone()));
        }
    };
    let shops = "--scenario stores --stores 1 --sql-over-http --rows --repeat 1";
    let args = format!("{SMALL} {shops} --seconds 2 --warmup 1 --node http://{proxy}");
    tokio::select! {
        output = bench(&args) => output,
        never = serve => never,
    }
}

async fn relay(
    mut till: TcpStream,
    mut node: TcpStream,
    mishap: Mishap,
    sendings: Arc<AtomicU64>,
) -> std::io::Result<()> {
    const BEFORE_ID: &[u8] = br#""type":"text","value":""#;
    let (mut request, mut answer, mut is_lost) = (vec![0; 1 << 16], vec![0; 1 << 16], false);
    till.set_nodelay(true).and(node.set_nodelay(true))?;
    loop {
        tokio::select! {
            read = till.read(&mut request) => {
                let request = &mut request[..read?];
                let id = request.windows(BEFORE_ID.len()).position(|bytes| bytes == BEFORE_ID);
                let id = id.filter(|_| sendings.fetch_add(1, Relaxed).is_multiple_of(5));
                match (id, mishap) {
                    (None, _) if request.is_empty() => return Ok(()),
                    (None, _) => {}
                    (Some(_), Mishap::LoseTheRequest) => return Ok(()),
                    (Some(_), Mishap::LoseTheAnswer) => is_lost = true,
                    (Some(id), Mishap::ChangeTheId) => request[id + BEFORE_ID.len() + 20] = b'x',
                }
                node.write_all(request).await?;
            }
            read = node.read(&mut answer) => match read? {
                0 => return Ok(()),
                _ if is_lost => return Ok(()),
                length => till.write_all(&answer[..length]).await?,
            }
        }
    }
}

#[tokio::test]
async fn a_sale_whose_request_or_answer_is_lost_counts_once() {
    for mishap in [Mishap::LoseTheRequest, Mishap::LoseTheAnswer] {
        let figures = clean(&sell_through(mishap).await);
        assert!(figures["sales_settled_by_id"].as_u64() > Some(0), "{figures}");
        // Every commit but the import is a sale, and each of those was refused when it came again.
        let sales = figures["commits_replayed"].as_u64().unwrap() - 1;
        assert_eq!(figures["sales_repeated"], sales, "{figures}");
    }
}

#[tokio::test]
async fn a_sale_that_counts_twice_fails_the_run() {
    let output = sell_through(Mishap::ChangeTheId).await;
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && errors.contains("no client sent LSN"), "{errors}");
}
