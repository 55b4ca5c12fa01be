//! The log lies on three buckets, which fail and change.

use std::{fs, path::PathBuf, process::Output, sync::Arc};

use fencepost_bucket::{S3Bucket, SystemHost};
use fencepost_cluster::{Cluster, Disk, Fault, FaultKind, Latency, Options, Store};
use serde_json::Value;

use crate::rig::{Rig, options};
use crate::waiting::eventually;

fn with_log_buckets() -> Options {
    Options { log_latency: Some(Latency::even(3, 8)), ..options() }
}

async fn start() -> Rig {
    Rig::on(Cluster::start(with_log_buckets()).await.unwrap(), 3).await
}

/// Runs a command on the cluster's store, and gives its output as a result.
async fn run(cluster: &Cluster, name: &str, args: &[&str]) -> Result<String, String> {
    let mut command = cluster.command();
    command
        .env("FENCEPOST_STORE", cluster.store().url())
        .env("FENCEPOST_NODE", cluster.node(0).url());
    command.arg(name).args(args);
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap();
    let Output { status, stdout, stderr } = output.unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    if status.success() { Ok(text) } else { Err(text) }
}

fn urls(cluster: &Cluster) -> [String; 3] {
    std::array::from_fn(|index| cluster.store().logs()[index].url())
}

/// The objects of the main bucket, or of a log bucket.
fn objects(store: &Store) -> fencepost_bucket::Store {
    let bucket = S3Bucket::new(&store.s3_options("guest")).unwrap();
    fencepost_bucket::Store::new(Arc::new(bucket), SystemHost::shared())
}

/// One node, which has saved a sale.
async fn start_shop() -> Cluster {
    let cluster = Cluster::start(Options { nodes: 1, ..with_log_buckets() }).await.unwrap();
    let sale = "CREATE TABLE sales(n); INSERT INTO sales VALUES (42)";
    run(&cluster, "sql", &["shop", sale]).await.unwrap();
    cluster
}

async fn assert_serves_the_sale(cluster: &mut Cluster) {
    run(cluster, "verify", &[]).await.unwrap();
    cluster.restart(0, Disk::Empty).await.unwrap();
    assert!(run(cluster, "sql", &["shop", "SELECT n FROM sales"]).await.unwrap().contains("42"));
}

async fn puts(store: &Store) -> u64 {
    store.control().stats().await.unwrap().put_bytes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_call_fails_while_each_log_bucket_is_lost_in_turn() {
    let mut rig = start().await;
    let frozen = &rig.cluster.store().logs()[0].processes()[0];
    frozen.pause();
    rig.all_serve().await;
    frozen.resume();
    for index in [1, 2] {
        rig.cluster.store().logs()[index].processes()[0].kill();
        rig.all_serve().await;
        let shown = run(&rig.cluster, "log-buckets", &[]).await.unwrap_err();
        assert!(
            shown.contains(&format!("{}  cannot be reached", urls(&rig.cluster)[index])),
            "{shown}"
        );
        let is_told = async || {
            let node = rig.cluster.node(rig.sequencer().await).url();
            let status = run(&rig.cluster, "status", &["--node", &node]).await.unwrap();
            status.contains(&format!("{}, away for", urls(&rig.cluster)[index]))
        };
        eventually("the status shows it", is_told).await;
        // It comes back empty. The next can be lost only once it has joined again.
        rig.cluster.restart_log(index).await.unwrap();
        let has_joined = async || run(&rig.cluster, "log-buckets", &[]).await.is_ok();
        eventually("the bucket joins again", has_joined).await;
    }
    let (calls, _cluster) = rig.finish().await;
    calls.assert_none_failed();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_is_taken_and_backed_up_without_one_of_its_log_buckets() {
    let mut rig = start().await;
    let victim = rig.sequencer().await;
    rig.cluster.store().logs()[0].processes()[0].pause();
    rig.cluster.kill(victim);
    rig.serve(&rig.others(victim)).await;
    run(&rig.cluster, "verify", &[]).await.unwrap();
    let (backup, recovered) = ("s3://fencepost/backup", "s3://fencepost/recovered");
    run(&rig.cluster, "backup", &["--to", backup]).await.unwrap();
    run(&rig.cluster, "recover", &["--from", backup, "--store", recovered]).await.unwrap();
    let shown = run(&rig.cluster, "log-buckets", &["--store", recovered]).await.unwrap();
    assert_eq!(shown, "The log is in the main bucket.\n");

    rig.cluster.store().logs()[0].processes()[0].resume();
    let args = ["--store", recovered, &urls(&rig.cluster).join(",")];
    let refusal = run(&rig.cluster, "log-buckets", &args).await.unwrap_err();
    assert!(refusal.contains("a log bucket of another cluster"), "{refusal}");
    rig.cluster.restart(victim, Disk::Old).await.unwrap();
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_call_fails_while_the_log_goes_back_to_the_main_bucket_and_out_again() {
    let rig = start().await;
    let (cluster, [a, b, c]) = (&rig.cluster, urls(&rig.cluster));
    let all =
        Vec::from_iter(cluster.nodes().iter().map(|it| it.advertised().to_string())).join(",");
    let nested = format!("{}-log", cluster.store().url());
    let file = edited_access(cluster, |it| {
        it[&nested] = it[&c].clone();
        it["s3://other/dev"] = serde_json::json!({"AWS_ENDPIONT_URL": "http://127.0.0.1:1"});
    });
    for (args, why) in [
        (&[&*a, &b][..], "three log buckets, not 2"),
        (&[&a, &b, &format!("{b}/")], "may be one bucket"),
        (&[&a, &b, "s3://other/dev"], "no entry for s3://other/dev"),
        (&[&a, &b, &nested, "--log-access", file.to_str().unwrap()], "may lie in the main bucket"),
        (&[&a, &b, "s3://other/dev", "--log-access", file.to_str().unwrap()], "AWS_ENDPIONT_URL"),
        (&["--lost", &a], "is in use"),
        (&["--salvage"], "may be running"),
        (&["--salvage", "--gone", &all], "these nodes are running"),
    ] {
        let refusal = run(cluster, "log-buckets", args).await.unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
    let shown = run(cluster, "log-buckets", &["--main"]).await.unwrap();
    assert!(shown.starts_with("The log is in the main bucket.\n"), "{shown}");
    let log = &cluster.store().logs()[0];
    log.processes()[0].pause();
    cluster.store().logs()[1].processes()[0].pause();
    rig.all_serve().await;
    cluster.store().logs().iter().for_each(|log| log.processes()[0].resume());

    run(cluster, "log-buckets", &[&a, &b, &c]).await.unwrap();
    let before = puts(log).await;
    rig.all_serve().await;
    assert!(puts(log).await > before);
    let (calls, _cluster) = rig.finish().await;
    calls.assert_none_failed();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_wiped_log_buckets_are_damage_until_the_third_is_salvaged() {
    let mut cluster = start_shop().await;
    // The third copy of a slot may still be on its way.
    let is_everywhere = async || {
        let [a, b, c] = cluster.store().logs() else { unreachable!() };
        let objects = async |it: &Store| it.control().stats().await.unwrap().objects;
        objects(c).await >= objects(a).await.max(objects(b).await)
    };
    eventually("the last bucket has every slot", is_everywhere).await;
    cluster.kill_all();
    for index in [0, 1] {
        cluster.restart_log(index).await.unwrap();
    }
    let damage = run(&cluster, "verify", &[]).await.unwrap_err();
    assert!(damage.contains("two of its log buckets may have lost commits"), "{damage}");

    assert!(damage.contains("--salvage"), "{damage}");
    let shown = run(&cluster, "log-buckets", &[]).await.unwrap_err();
    assert!(shown.contains("Lane 00 is damaged"), "{shown}");

    let gone = cluster.node(0).advertised().to_string();
    run(&cluster, "log-buckets", &["--salvage", "--gone", &gone]).await.unwrap();
    assert_serves_the_sale(&mut cluster).await;
    let follow = ["shop", "--consumer", "audit", "--limit", "1"];
    assert!(run(&cluster, "follow", &follow).await.unwrap_err().contains("confirm"));
    run(&cluster, "consumers", &["--confirm-all"]).await.unwrap();
    run(&cluster, "follow", &follow).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_buckets_are_no_success_while_a_lane_has_yet_to_move_there() {
    let mut cluster = Cluster::start(Options { nodes: 1, ..with_log_buckets() }).await.unwrap();
    run(&cluster, "log-buckets", &["--main"]).await.unwrap();
    cluster.stop_nodes().await;
    cluster.use_log_buckets().await.unwrap();
    let shown = run(&cluster, "log-buckets", &[]).await.unwrap_err();
    assert_eq!(shown.matches("  whole").count(), 3, "{shown}");
    assert!(shown.contains("no log bucket can be spared"), "{shown}");
    cluster.restart(0, Disk::Old).await.unwrap();
    eventually("the lane moves", async || run(&cluster, "log-buckets", &[]).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_without_keys_keeps_the_log_where_it_is_and_cannot_start_once_it_has_moved() {
    let mut cluster = Cluster::start_store(with_log_buckets()).await.unwrap();
    cluster.spawn_node(&["--log-access", "/nowhere.json"]).unwrap();
    cluster.wait_for_all().await.unwrap();
    let refusal = cluster.use_log_buckets().await.unwrap_err().to_string();
    assert!(refusal.contains("has no access") && refusal.contains("/nowhere.json"), "{refusal}");
    assert_eq!(
        run(&cluster, "log-buckets", &[]).await.unwrap(),
        "The log is in the main bucket.\n"
    );

    cluster.stop_nodes().await;
    cluster.use_log_buckets().await.unwrap();
    let refusal = cluster.restart(0, Disk::Old).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("/nowhere.json"), "{refusal:#}");
}

/// Writes a copy of the cluster's file of keys, with a change.
fn edited_access(cluster: &Cluster, edit: impl FnOnce(&mut Value)) -> PathBuf {
    let mut entries = fs::read(cluster.store().log_env().unwrap().1).unwrap();
    let mut access = serde_json::from_slice(&entries).unwrap();
    edit(&mut access);
    entries = serde_json::to_vec(&access).unwrap();
    let file = cluster.dir().join("edited.json");
    fs::write(&file, entries).unwrap();
    file
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_reaches_the_wrong_bucket_keeps_the_log_where_it_is_until_its_file_is_mended() {
    let mut cluster = Cluster::start_store(with_log_buckets()).await.unwrap();
    let ([a, b, c], wrong) = (urls(&cluster), cluster.store().endpoint());
    let file = edited_access(&cluster, |it| it[&a]["AWS_ENDPOINT_URL"] = wrong.into());
    cluster.spawn_node(&["--log-access", file.to_str().unwrap()]).unwrap();
    cluster.wait_for_all().await.unwrap();
    let gone = cluster.node(0).advertised().to_string();
    let refusal = run(&cluster, "log-buckets", &[&a, &b, &c, "--gone", &gone]).await.unwrap_err();
    assert!(refusal.contains("it reaches another bucket"), "{refusal}");

    // The file has the same bucket twice, with two spellings of its endpoint.
    let again = format!("{a}-too");
    edited_access(&cluster, |it| {
        it[&again] = it[&a].clone();
        it[&again]["AWS_ENDPOINT_URL"] =
            format!("{}/", cluster.store().logs()[0].endpoint()).into();
    });
    let args = [&a, &b, &again, "--log-access", file.to_str().unwrap()];
    assert!(run(&cluster, "log-buckets", &args).await.unwrap_err().contains("may be one bucket"));
    cluster.use_log_buckets().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_bucket_is_given_up_while_a_lane_has_its_log_there() {
    let cluster = Cluster::start(Options { nodes: 1, ..with_log_buckets() }).await.unwrap();
    run(&cluster, "sql", &["shop", "CREATE TABLE sales(n)"]).await.unwrap();
    cluster.kill_all();
    let gone = cluster.node(0).advertised().to_string();
    let shown = run(&cluster, "log-buckets", &["--main", "--gone", &gone]).await.unwrap();
    assert!(shown.contains("Keep it") && !shown.contains("destroy"), "{shown}");
    let refusal = run(&cluster, "log-buckets", &["--lost", &urls(&cluster)[0]]).await.unwrap_err();
    assert!(refusal.contains("no bucket was forgotten"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_address_of_the_main_bucket_needs_the_word_of_a_node_or_of_the_operator() {
    let start = async || Cluster::start(Options { nodes: 1, ..with_log_buckets() }).await.unwrap();
    let run_elsewhere = async |cluster: &Cluster, args: &[&str]| {
        let (mut command, store) = (cluster.command(), cluster.store());
        command.env("AWS_ENDPOINT_URL", store.endpoint().replace("127.0.0.1", "localhost"));
        command.args(args).args(["--store", &store.url()]);
        tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap()
    };
    let (running, stopped) = tokio::join!(start(), start());
    let (backup, main) = (["backup", "--to", "s3://fencepost/backup"], objects(running.store()));
    let setting = main.version("log-buckets").await.unwrap();
    let refusal = String::from_utf8(run_elsewhere(&running, &backup).await.stderr).unwrap();
    assert!(refusal.contains("--moved"), "{refusal}");
    assert_eq!(main.version("log-buckets").await.unwrap(), setting);
    assert!(run_elsewhere(&running, &["verify"]).await.status.success());
    assert!(run_elsewhere(&running, &backup).await.status.success());

    stopped.stop_nodes().await;
    let refusal = String::from_utf8(run_elsewhere(&stopped, &["verify"]).await.stderr).unwrap();
    assert!(refusal.contains("has never been reached as"), "{refusal}");
    assert!(run_elsewhere(&stopped, &["log-buckets", "--moved"]).await.status.success());
    assert!(run_elsewhere(&stopped, &["verify"]).await.status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_of_a_whole_log_fails_unless_it_is_of_a_copy_which_then_has_a_log_of_its_own() {
    let mut cluster = start_shop().await;
    cluster.stop_nodes().await;
    let before = objects(cluster.store()).list("").await.unwrap();
    for args in [&["--salvage"][..], &["--salvage", "--dry-run"]] {
        let refusal = run(&cluster, "log-buckets", args).await.unwrap_err();
        assert!(
            refusal.contains("nothing was salvaged") && refusal.contains("--copy"),
            "{refusal}"
        );
    }
    assert_eq!(objects(cluster.store()).list("").await.unwrap(), before);

    let shown = run(&cluster, "log-buckets", &["--salvage", "--copy"]).await.unwrap();
    assert!(!shown.contains("former log bucket"), "{shown}");
    cluster.store().logs().iter().for_each(|log| log.processes()[0].kill());
    assert_serves_the_sale(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_salvage_runs_beside_a_node_whatever_the_prefix_is_taken_for() {
    let mut cluster = start_shop().await;
    let main = objects(cluster.store());
    main.delete(&["log-owner".into()]).await.unwrap();
    assert!(run(&cluster, "verify", &[]).await.unwrap_err().contains("log-owner is damaged"));
    let refusal = run(&cluster, "log-buckets", &["--salvage"]).await.unwrap_err();
    assert!(refusal.contains("may be running"), "{refusal}");
    let refusal = run(&cluster, "log-buckets", &["--salvage", "--copy"]).await.unwrap_err();
    assert!(refusal.contains("these nodes are running"), "{refusal}");
    cluster.stop_nodes().await;
    run(&cluster, "log-buckets", &["--salvage"]).await.unwrap();
    assert_serves_the_sale(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a salvage runs beside a paused node")]
async fn nor_beside_a_paused_one_of_an_original_that_is_taken_for_a_copy() {
    let cluster = start_shop().await;
    cluster.node(0).process().pause();
    let salvage = run(&cluster, "log-buckets", &["--salvage", "--copy"]).await;
    drop(cluster);
    assert!(salvage.is_err(), "a salvage runs beside a paused node");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_setting_is_replaced_by_naming_the_buckets_again() {
    let mut cluster = start_shop().await;
    let (main, urls) = (objects(cluster.store()), urls(&cluster).join(","));
    let damage = async || {
        main.delete(&["log-buckets".into()]).await.unwrap();
        main.create("log-buckets", "damaged".into()).await.unwrap();
    };
    damage().await;
    assert!(run(&cluster, "verify", &[]).await.unwrap_err().contains("set it anew"));
    run(&cluster, "log-buckets", &[&urls]).await.unwrap();

    // Without a node's answer, this may be a snapshot.
    cluster.stop_nodes().await;
    damage().await;
    let (before, other) = (main.list("").await.unwrap(), "s3://other/dev");
    for (args, why) in [
        (&[&*urls][..], "add --moved"),
        (&["--main"], "add --moved"),
        (&["--salvage", "--lost", other], "is no log bucket"),
        (&["--salvage", "--moved"], "nothing was salvaged"),
        (&[other, other, other, "--moved"], "no entry for"),
    ] {
        let refusal = run(&cluster, "log-buckets", args).await.unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
    run(&cluster, "log-buckets", &["--salvage", "--dry-run"]).await.unwrap();
    assert_eq!(main.list("").await.unwrap(), before);
    run(&cluster, "log-buckets", &[&urls, "--moved"]).await.unwrap();
    assert_serves_the_sale(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_bucket_whose_puts_fail_or_ignore_conditions_is_not_whole() {
    let cluster = start_shop().await;
    cluster.stop_nodes().await;
    let logs = cluster.store().logs();
    for (log, kind) in logs.iter().zip([FaultKind::Conflict, FaultKind::IgnoreConditions]) {
        log.control().set_faults(&[Fault::new(kind)]).await.unwrap();
    }
    let shown = run(&cluster, "log-buckets", &[]).await.unwrap_err();
    assert_eq!(shown.matches("cannot be written").count(), 2, "{shown}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_bucket_is_not_taken_for_a_damaged_cluster() {
    let cluster = Cluster::start(Options { nodes: 1, ..with_log_buckets() }).await.unwrap();
    let log = &cluster.store().logs()[0];
    let cache = cluster.dir().join("misled");
    let node = ["node", "--listen", "127.0.0.1:0", "--cache-dir", cache.to_str().unwrap()];
    for args in [&["verify"][..], &node] {
        let mut command = cluster.command();
        command.envs(log.env("guest")).args(args).args(["--store", &log.url()]);
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap();
        let refusal = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(refusal.contains("this prefix is a log bucket"), "{refusal}");
    }
}
