//! The client commands, run from a shell against real nodes.

mod aside;
mod backup;
mod commands;
mod copies;
mod erase;
mod files;
mod format;
mod migrate;
mod options;
mod verify;
#[path = "../shared/waiting.rs"]
mod waiting;

use std::process::{Command, Output};
use std::{ffi::OsString, path::Path, sync::Arc};

use fencepost_bucket::{S3Bucket, Store, SystemHost};
use fencepost_cluster::{Cluster, Options, StoreKind};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_fencepost");

/// A user's shell, in an empty folder, with `FENCEPOST_NODE` naming a cluster.
struct Shell {
    cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Shell {
    async fn new() -> Self {
        Self::on(Options::new(BINARY, 1)).await
    }

    async fn on(options: Options) -> Self {
        Self::at(Cluster::start(options).await.unwrap())
    }

    fn at(cluster: Cluster) -> Self {
        Self { cluster, folder: tempfile::tempdir().unwrap() }
    }

    fn store(&self) -> Store {
        let bucket = S3Bucket::new(&self.cluster.store().s3_options("guest")).unwrap();
        Store::new(Arc::new(bucket), SystemHost::shared())
    }

    fn run(&self, script: &str) -> Output {
        let mut path = OsString::from(Path::new(BINARY).parent().unwrap());
        path.push(":");
        path.push(std::env::var_os("PATH").unwrap());
        let mut shell = Command::new("timeout");
        shell.args(["120", "bash", "-e", "-o", "pipefail", "-c", script]);
        shell.current_dir(&self.folder).env_clear().env("PATH", path);
        shell.envs(self.cluster.store().env("guest")).env("STORE", self.cluster.store().url());
        shell.env("FENCEPOST_NODE", self.cluster.urls().join(",")).output().unwrap()
    }

    /// Runs a script that must succeed with nothing on standard error, and returns its output.
    #[track_caller]
    fn ok(&self, script: &str) -> String {
        let output = self.run(script);
        let [out, errors] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(
            output.status.success() && errors.is_empty(),
            "{script}\n{}\n{out}{errors}",
            output.status
        );
        out.into()
    }

    #[track_caller]
    fn json(&self, command: &str) -> Vec<Value> {
        let lines = self.ok(&format!("{command} --json"));
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Runs a script that must fail with a message that names `cause`, and returns the message.
    #[track_caller]
    fn fails(&self, script: &str, cause: &str) -> String {
        let output = self.run(script);
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{script}: {}", output.status);
        assert!(errors.contains(cause), "{script}: {errors}");
        errors.into()
    }
}

async fn the_manuals_examples_run(store: StoreKind) {
    let shell = Shell::on(Options { store, ..Options::new(BINARY, 2) }).await;
    let manual =
        [include_str!("../../../../docs/cli.md"), include_str!("../../../../docs/migrate.md")]
            .concat();
    let blocks: Vec<_> =
        manual.split("```sh\n").skip(1).filter_map(|rest| rest.split("```").next()).collect();
    assert!(blocks.len() >= 4);
    for block in blocks {
        let output = shell.ok(block);
        for shown in block.lines().filter_map(|line| line.strip_prefix("#> ")) {
            assert!(output.contains(shown), "{shown:?} is not in:\n{output}");
        }
    }
}

#[tokio::test]
async fn the_manuals_examples_run_on_the_stand_in() {
    the_manuals_examples_run(StoreKind::Memory).await;
}

#[tokio::test]
async fn the_manuals_examples_run_on_minio() {
    the_manuals_examples_run(StoreKind::Minio).await;
}

#[tokio::test]
async fn the_readmes_sale_comes_as_the_row_that_it_shows() {
    let shell = Shell::on(Options::new(BINARY, 1)).await;
    let block = include_str!("../../../../README.md").split("```console\n").nth(1).unwrap();
    let lines = Vec::from_iter(block.lines().take_while(|line| *line != "```"));
    let commands = Vec::from_iter(lines.iter().filter_map(|line| line.strip_prefix("$ ")));
    let printed = shell.ok(&commands.join("\n"));
    assert_eq!(printed.lines().last(), lines.last().copied(), "{printed}");
}

#[tokio::test]
async fn the_readmes_curl_lines_print_what_it_shows() {
    let shell = Shell::on(Options::new(BINARY, 3)).await;
    let mut readme = include_str!("../../../../README.md").replace("\\\n", "");
    for (port, url) in (7400..).zip(shell.cluster.urls()) {
        readme = readme.replace(&format!("localhost:{port}"), &url);
    }
    let lines: Vec<_> = readme.lines().filter_map(|line| line.strip_prefix("curl ")).collect();
    assert_eq!(lines.len(), 3);
    for line in lines {
        let shown = line.split_once("# ").unwrap().1.trim_end_matches(" ...");
        // A feed never ends by itself.
        let limit = if line.contains("/feed") { 5 } else { 60 };
        let printed = shell.run(&format!("curl --max-time {limit} {line}")).stdout;
        assert!(String::from_utf8_lossy(&printed).contains(shown), "curl {line}");
    }
}

#[test]
fn the_demo_checks_its_totals_and_leaves_nothing_behind() {
    let temporary = tempfile::tempdir().unwrap();
    let mut demo = Command::new(BINARY);
    let output =
        demo.args(["demo", "--seconds", "2"]).env("TMPDIR", temporary.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("The totals agree"));
    assert_eq!(temporary.path().read_dir().unwrap().count(), 0);
}
