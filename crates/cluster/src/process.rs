//! One child process, with its log.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

const POLL_GAP: Duration = Duration::from_millis(20);
/// Generous, because hundreds of nodes may be starting on a few cores.
const START_TIME_MAX: Duration = Duration::from_secs(120);
const LOG_TAIL_LINES: usize = 20;

/// What a process has used, from Linux's `/proc`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time since it started.
    pub cpu_seconds: f64,
    /// Resident memory now.
    pub rss_bytes: u64,
}

impl Usage {
    /// Reads the figures of any process.
    pub fn of(pid: u32) -> Result<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))
            .with_context(|| format!("cannot read the usage of process {pid}"))?;
        // Fields are numbered from 1, and the second is a name in brackets that may hold spaces.
        let fields: Vec<_> = stat.rsplit(')').next().unwrap_or("").split_whitespace().collect();
        let field = |number: usize| -> Result<u64> {
            Ok(fields.get(number - 3).context("a field of /proc/PID/stat is missing")?.parse()?)
        };
        let ticks = field(14)? + field(15)?;
        Ok(Self {
            cpu_seconds: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            rss_bytes: field(24)? * rustix::param::page_size() as u64,
        })
    }
}

/// A child that is killed when this is dropped.
pub struct Process {
    child: Mutex<Child>,
    pid: u32,
    log: PathBuf,
}

impl Process {
    /// Starts `command`, and appends its output to `log`.
    pub fn spawn(mut command: Command, log: &Path) -> Result<Self> {
        let output = File::options().create(true).append(true).open(log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        // A group of its own keeps Ctrl-C from it, so that the parent stops children in order.
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).process_group(0);
        #[cfg(target_os = "linux")]
        die_with_parent(&mut command);
        let program = command.get_program().to_owned();
        let child = spawn_from_lasting_thread(command)
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { pid: child.id(), child: Mutex::new(child), log: log.into() })
    }

    /// The process id.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// The file that has its output, and that of earlier runs.
    pub fn log_path(&self) -> &Path {
        &self.log
    }

    /// All that is in its log.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into()
    }

    /// Its CPU time and memory.
    pub fn usage(&self) -> Result<Usage> {
        Usage::of(self.pid)
    }

    /// How it ended, if it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child().try_wait().ok().flatten()
    }

    /// Sends SIGKILL, and returns once the process has gone.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        let _ = self.child().wait();
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Sends SIGCONT.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Sends SIGTERM, and waits for the process to end.
    pub async fn terminate(&self, patience: Duration) -> Result<ExitStatus> {
        self.signal(Signal::TERM);
        self.wait(patience).await
    }

    /// Waits for the process to end.
    pub async fn wait(&self, patience: Duration) -> Result<ExitStatus> {
        let began = Instant::now();
        loop {
            if let Some(status) = self.exit_status() {
                return Ok(status);
            }
            ensure!(began.elapsed() < patience, "still running: {}", self.log_tail());
            tokio::time::sleep(POLL_GAP).await;
        }
    }

    /// Waits until `url` answers with success. It fails at once if the process ends.
    pub(crate) async fn wait_for(&self, http: &reqwest::Client, url: &str) -> Result<()> {
        let began = Instant::now();
        while !http.get(url).send().await.is_ok_and(|reply| reply.status().is_success()) {
            if let Some(status) = self.exit_status() {
                bail!("a process ended as it started, with {status}: {}", self.log_tail());
            }
            ensure!(began.elapsed() < START_TIME_MAX, "{url} does not answer: {}", self.log_tail());
            tokio::time::sleep(POLL_GAP.max(began.elapsed() / 20)).await;
        }
        Ok(())
    }

    fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
        format!("{} ends\n{}", self.log.display(), tail.join("\n"))
    }

    fn child(&self) -> std::sync::MutexGuard<'_, Child> {
        self.child.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    pub(crate) fn signal(&self, signal: Signal) {
        let mut child = self.child();
        // Once a child has been waited for, its id may belong to another process.
        if let Ok(None) = child.try_wait() {
            let _ = kill_process(Pid::from_child(&child), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn die_with_parent(command: &mut Command) {
    let ask = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
    // SAFETY: between fork and exec, the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(ask) };
}

/// The program sees only these cores from its start, so it sizes its pools for them.
#[allow(unsafe_code)]
pub(crate) fn pin(command: &mut Command, cores: crate::Cores) {
    // SAFETY: between fork and exec, the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(move || cores.enter()) };
}

/// Linux sends the parent's death signal when the spawning thread ends, not the process.
fn spawn_from_lasting_thread(command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<Order>();
        std::thread::spawn(move || {
            orders.iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())));
        });
        sender
    });
    let (reply, child) = mpsc::channel();
    let _ = SPAWNER.send((command, reply));
    child.recv().map_err(io::Error::other)?
}

/// A command that sees none of this process's `AWS_` settings, which may name a real account,
/// and none that suit only a node of some other cluster.
pub(crate) fn isolated(program: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new(program);
    // A backtrace after an error would push its message out of the end of the log.
    command.env("RUST_LIB_BACKTRACE", "0");
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy().to_ascii_uppercase();
        if text.starts_with("AWS_")
            || text.starts_with("FENCEPOST_STORE")
            || matches!(&*text, "FENCEPOST_NO_LANES" | "FENCEPOST_ADVERTISE" | "FENCEPOST_ZONE")
            || text.ends_with("_PROXY")
        {
            command.env_remove(name);
        }
    }
    command
}
