//! `fencepost dev`, used as its own output says.

use std::path::Path;
use std::process::Command;

use fencepost_cluster::{Process, Usage};

use crate::rig::{ANSWER_TIME_MAX, BINARY};
use crate::waiting::eventually;

struct Dev {
    process: Process,
    guide: String,
}

impl Dev {
    async fn start(dir: &Path, log: &str) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--port", "0", "--dir"]).arg(dir.join("data"));
        // As in a shell that is set up for a node of another cluster.
        command.env("FENCEPOST_NO_LANES", "true");
        let process = Process::spawn(command, &dir.join(log)).unwrap();
        eventually("dev is ready", async || {
            assert_eq!(process.exit_status(), None, "{}", process.log());
            process.log().contains("Ready")
        })
        .await;
        Self { guide: process.log(), process }
    }

    /// The store's, then each node's.
    fn pids(&self) -> Vec<&str> {
        self.guide.lines().filter_map(|line| Some(line.split_once(" pid ")?.1)).collect()
    }

    /// Runs the guide's commit (0), read (1) or feed (2).
    fn curl(&self, number: usize) -> String {
        let line = self.guide.lines().filter(|line| line.contains("  curl ")).nth(number).unwrap();
        shell(
            &line.replace("curl -N", "curl -N --max-time 2").replace("curl", "curl --noproxy '*'"),
        )
    }

    async fn children_end(&self) {
        // A process that has ended holds no memory, even before it is reaped.
        let runs =
            |pid: &&str| Usage::of(pid.parse().unwrap()).is_ok_and(|used| used.rss_bytes > 0);
        eventually("its children end", async || !self.pids().iter().any(runs)).await;
    }
}

fn shell(line: &str) -> String {
    String::from_utf8(Command::new("sh").args(["-c", line]).output().unwrap().stdout).unwrap()
}

#[tokio::test]
async fn dev_outlives_a_node_keeps_its_data_and_leaves_no_process() {
    let dir = tempfile::tempdir().unwrap();
    let dev = Dev::start(dir.path(), "first.log").await;
    assert_eq!(dev.pids().len(), 4);
    assert_eq!(dev.curl(0).trim(), r#"{"lsn":1}"#);
    assert_eq!(dev.curl(1), "hello\n");
    shell(&format!("kill -9 {}", dev.pids()[1]));
    eventually("the death is reported", async || dev.process.log().contains("node-0 has")).await;
    assert_eq!(dev.curl(1), "hello\n");
    let feed = dev.curl(2);
    let is_checksum = |text: &str| text.len() == 32 && u128::from_str_radix(text, 16).is_ok();
    assert!(feed.lines().filter_map(|line| line.strip_prefix("id: 1-")).any(is_checksum), "{feed}");
    shell(&format!("kill -INT {}", dev.process.pid()));
    assert!(dev.process.wait(ANSWER_TIME_MAX).await.unwrap().success());
    dev.children_end().await;

    let dev = Dev::start(dir.path(), "second.log").await;
    assert_eq!(dev.curl(1), "hello\n");
    dev.process.kill();
    dev.children_end().await;
}
