//! `backup` and `recover`, between two stores that each have an endpoint of their own.

mod copies;
mod damage;
mod destruction;
mod recover;

use std::time::Duration;

use fencepost_cluster::{Disk, Fault, FaultKind, Process};

use super::copies::Objects;
use super::format::{assert_histories, fixture, histories, planted, start_node};
use super::waiting::{PATIENCE, eventually};
use super::*;

const BACKUP_URL: &str = "s3://fencepost/backup";
const VERIFY: &str = "fencepost verify --store $STORE";
const RECOVER: &str = "fencepost recover --from s3://fencepost/backup --store $STORE";

/// A second store, with the backup, and an empty prefix to recover to. It has no nodes yet.
struct Spare(Shell);

impl Spare {
    async fn new() -> Self {
        Self(Shell::on(Options::new(BINARY, 0)).await)
    }

    /// The command that backs a shell's cluster up to here.
    fn backup(&self) -> String {
        let variables = self.0.cluster.store().env("backup");
        let own = variables.map(|(name, value)| format!("FENCEPOST_BACKUP_{name}={value}"));
        format!("{} fencepost backup --store $STORE --to {BACKUP_URL}", own.join(" "))
    }

    fn spawn_backup(&self, source: &Cluster, args: &[&str]) -> Process {
        let mut command = source.command();
        command.args(["backup", "--store", &source.store().url(), "--to", BACKUP_URL]).args(args);
        let variables = self.0.cluster.store().env("backup");
        command.envs(variables.map(|(name, value)| (format!("FENCEPOST_BACKUP_{name}"), value)));
        Process::spawn(command, &self.0.cluster.dir().join("backup.log")).unwrap()
    }

    fn bucket(&self) -> Store {
        let mut options = self.0.cluster.store().s3_options("guest");
        options.url = BACKUP_URL.into();
        Store::new(Arc::new(S3Bucket::new(&options).unwrap()), SystemHost::shared())
    }

    async fn keys(&self, folder: &str) -> Vec<String> {
        self.bucket().list(folder).await.unwrap().into_iter().map(|object| object.key).collect()
    }

    /// The volumes that a recovery gives. The prefix is empty again afterwards.
    async fn recovered(&self, args: &str) -> Value {
        self.0.succeeds(&format!("{RECOVER} {args}"));
        let volumes = self.0.volumes();
        self.0.remove("").await;
        volumes
    }
}

impl Shell {
    /// The result of a command that may show its progress.
    #[track_caller]
    fn succeeds(&self, command: &str) -> Value {
        let output = self.run(&format!("{command} --json"));
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !errors.contains("Warning"), "{command}: {errors}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    fn volumes(&self) -> Value {
        self.json(VERIFY)[0]["volumes"].take()
    }

    async fn await_flush(&self) {
        eventually("the log is compacted", async || self.json(VERIFY)[0]["slots"] == 0).await;
    }
}

#[tokio::test]
async fn commits_that_killed_nodes_left_in_the_log_are_saved_and_the_source_is_only_read() {
    let (mut shell, mut spare) = (Shell::new().await, Spare::new().await);
    // No segment can be stored, so every commit stays in the log.
    let no_flush = [Fault::new(FaultKind::Outage).path(".young")];
    shell.cluster.control().set_faults(&no_flush).await.unwrap();
    shell.ok("head -c 3M /dev/urandom > a; fencepost import large a");
    shell.sell(3);
    shell.cluster.kill_all();
    shell.cluster.control().heal().await.unwrap();
    let before = (shell.objects().await, shell.cluster.control().stats().await.unwrap());
    assert!(!before.0.keys().any(|key| key.ends_with(".young")));

    assert!(shell.succeeds(&spare.backup())["copied_bytes"].as_u64() > Some(3 << 20));
    assert_eq!(shell.succeeds(&spare.backup())["copied_bytes"], 0);
    let asked = shell.cluster.control().stats().await.unwrap().since(&before.1);
    assert_eq!((asked.puts, asked.deletes), (0, 0));
    assert_eq!(spare.recovered("").await, shell.volumes());

    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.sell(1);
    assert!(shell.succeeds(&spare.backup())["copied_bytes"].as_u64() < Some(100 << 10));
    spare.0.succeeds(RECOVER);
    start_node(&mut spare.0).await;
    let sum = "fencepost export large - | cksum";
    assert_eq!((spare.0.ok(sum), spare.0.head()), (shell.ok(sum), 4));
}

#[tokio::test]
async fn a_bucket_of_each_format_is_recovered_whole() {
    for format in (1..).take_while(|format| fixture(format).exists()) {
        let (shell, mut spare) = (planted(format, |_, _| {}).await, Spare::new().await);
        shell.succeeds(&spare.backup());
        spare.0.succeeds(RECOVER);
        assert_eq!(spare.0.volumes(), shell.volumes(), "format {format}");
        let settings = |objects: Objects| {
            let own = ["lanes/", "shards/", "nodes/", "probes/", "lineage", "witnesses/"];
            Vec::from_iter(
                objects.into_iter().filter(|it| !own.iter().any(|o| it.0.starts_with(o))),
            )
        };
        assert_eq!(settings(spare.0.objects().await), settings(shell.objects().await));
        assert_histories(&start_node(&mut spare.0).await, &histories(format)).await;
    }
}

#[tokio::test]
async fn a_backup_that_was_killed_goes_on_where_it_was() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.ok("head -c 20M /dev/urandom > a; fencepost import large a");
    let last_part = [Fault::new(FaultKind::Outage).path(".upload2")];
    spare.0.cluster.control().set_faults(&last_part).await.unwrap();
    let backup = spare.spawn_backup(&shell.cluster, &[]);
    let uploads =
        async || spare.keys("shards/").await.iter().filter(|k| k.contains("upload")).count();
    eventually("two parts are copied", async || uploads().await == 2).await;
    backup.kill();
    spare.0.cluster.control().heal().await.unwrap();
    spare.0.fails(RECOVER, "its first has not finished");
    let copied = shell.succeeds(&spare.backup())["copied_bytes"].as_u64().unwrap();
    assert!((3 << 20..5 << 20).contains(&copied), "{copied}");
    assert_eq!(spare.recovered("").await, shell.volumes());
}

#[tokio::test]
async fn generations_expire_with_the_objects_that_only_they_need() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    let no_flush = [Fault::new(FaultKind::Outage).path(".young")];
    shell.cluster.control().set_faults(&no_flush).await.unwrap();
    for _ in 0..3 {
        shell.sell(1);
        shell.succeeds(&spare.backup());
    }
    assert_eq!((spare.keys("generations/").await.len(), spare.keys("shards/").await.len()), (3, 3));
    tokio::time::sleep(Duration::from_secs(2)).await;
    shell.succeeds(&format!("{} --keep 1s", spare.backup()));
    // The third was the newest until just now.
    assert_eq!((spare.keys("generations/").await.len(), spare.keys("shards/").await.len()), (2, 1));
    assert_eq!(spare.recovered("").await, shell.volumes());
}

#[tokio::test]
async fn a_backup_that_wakes_after_another_has_swept_spoils_nothing() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.succeeds(&spare.backup());
    shell.sell(1);
    // It has read the source and is about to store generation 2, but cannot.
    let stuck = [Fault::new(FaultKind::Outage).path("00000000000000000002")];
    spare.0.cluster.control().set_faults(&stuck).await.unwrap();
    let late = spare.spawn_backup(&shell.cluster, &[]);
    let control = spare.0.cluster.control();
    eventually("it tries", async || control.stats().await.unwrap().faulted > 0).await;
    late.pause();
    control.heal().await.unwrap();
    for pause_s in [0, 0, 2] {
        tokio::time::sleep(Duration::from_secs(pause_s)).await;
        shell.sell(1);
        shell.succeeds(&format!("{} --keep 1s", spare.backup()));
    }
    let kept = spare.keys("generations/").await;
    assert!(kept.len() == 2 && kept[0].ends_with('3'), "{kept:?}");
    late.resume();
    assert!(late.wait(PATIENCE).await.unwrap().success(), "{}", late.log());
    assert_eq!(spare.keys("generations/").await[0], kept[0]);
    assert_eq!(spare.recovered("").await, shell.volumes());
}

#[tokio::test]
async fn a_target_with_a_cluster_or_with_another_clusters_backup_is_refused() {
    let (shell, other, spare) = (Shell::new().await, Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.fails("fencepost backup --store $STORE --to $STORE", "the target holds a cluster");
    shell.fails("fencepost backup --store $STORE-typo --to $STORE-b", "no node has used");
    let keyless = "FENCEPOST_BACKUP_AWS_ENDPOINT_URL=$AWS_ENDPOINT_URL fencepost backup";
    shell.fails(&format!("{keyless} --store $STORE --to $STORE-b"), "FENCEPOST_BACKUP_AWS_");
    shell.succeeds(&spare.backup());
    let before = spare.keys("").await;
    other.fails(&spare.backup(), "the backup is of another cluster");
    other.fails(&format!("{} --follow", spare.backup()), "the backup is of another cluster");
    assert_eq!(spare.keys("").await, before);
}

#[tokio::test]
async fn nothing_is_written_into_a_clusters_own_folders() {
    let shell = Shell::new().await;
    shell.sell(1);
    shell.succeeds("fencepost backup --store $STORE --to $STORE/vault/consumers");
    for place in ["consumers/copy", "/expiry", "bans/a/b/"] {
        for command in
            ["backup --store $STORE --to", "recover --from $STORE/vault/consumers --store"]
        {
            shell.fails(&format!("fencepost {command} $STORE/{place}"), "lies in a folder");
        }
    }
    let is_written =
        |key: &String| ["consumers", "expiry", "bans"].iter().any(|it| key.starts_with(it));
    assert_eq!(shell.objects().await.into_keys().find(is_written), None);
}

#[tokio::test]
async fn a_run_that_another_backup_always_outruns_still_applies_its_keep() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    let control = spare.0.cluster.control();
    shell
        .cluster
        .control()
        .set_faults(&[Fault::new(FaultKind::Outage).path(".young")])
        .await
        .unwrap();
    for _ in 0..2 {
        shell.sell(1);
        shell.succeeds(&spare.backup());
    }
    let old = [spare.keys("generations/").await, spare.keys("shards/").await];
    tokio::time::sleep(Duration::from_secs(2)).await;
    // No generation of its own is ever stored.
    let mut command = shell.cluster.command();
    command.args([
        "backup",
        "--store",
        &shell.cluster.store().url(),
        "--to",
        BACKUP_URL,
        "--keep=1s",
    ]);
    let variables = spare.0.cluster.store().env("slow");
    command.envs(variables.map(|(name, value)| (format!("FENCEPOST_BACKUP_{name}"), value)));
    control
        .set_faults(&[Fault::new(FaultKind::Conflict).client("slow").path("generations/0")])
        .await
        .unwrap();
    let slow = Process::spawn(command, &spare.0.cluster.dir().join("slow.log")).unwrap();
    eventually("it ends", async || {
        shell.ok(&format!("{} 2> warnings", spare.backup()));
        slow.exit_status().is_some()
    })
    .await;
    assert!(slow.exit_status().unwrap().success(), "{}", slow.log());
    let left = spare.keys("").await;
    assert!(old.iter().all(|keys| keys.iter().any(|key| !left.contains(key))), "{left:?}");
    assert_eq!(spare.recovered("").await, shell.volumes());
}

#[tokio::test]
async fn a_backup_that_follows_outlives_lost_answers_at_its_start() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    let unanswered = [Fault::new(FaultKind::LoseReply).path("probes/")];
    spare.0.cluster.control().set_faults(&unanswered).await.unwrap();
    let backup = spare.spawn_backup(&shell.cluster, &["--follow", "--every", "1s"]);
    let log = || std::fs::read_to_string(backup.log_path()).unwrap();
    eventually("the trial fails", async || log().contains("was not decided")).await;
    spare.0.cluster.control().heal().await.unwrap();
    eventually("it has a generation", async || !spare.keys("generations/").await.is_empty()).await;
    backup.kill();
}
