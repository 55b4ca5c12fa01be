//! A node's log. A thread of its own writes it, so a full disk or a stalled reader only costs lines.

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, atomic::AtomicU64, atomic::Ordering::Relaxed};
use std::{fs::File, os::fd::AsFd, thread, time::Duration};

use tracing_subscriber::EnvFilter;

/// `FENCEPOST_LOG` is applied over this.
const LEVEL_DEFAULT: &str = "info";
const WAITING_LINES_MAX: usize = 8192;
/// How long a node that ends waits for its last lines.
const LAST_LINES_TIME_MAX: Duration = Duration::from_secs(1);

/// Dropping it waits a little for the lines that are not written yet.
pub struct Log {
    lines: Lines,
    ended: Receiver<()>,
}

#[derive(Clone)]
struct Lines {
    /// `None` is the end.
    queue: SyncSender<Option<Vec<u8>>>,
    lost: Arc<AtomicU64>,
}

pub fn start() -> io::Result<Log> {
    let (queue, waiting) = mpsc::sync_channel(WAITING_LINES_MAX);
    let (lines, (end, ended)) = (Lines { queue, lost: Arc::default() }, mpsc::channel());
    // Not `Stderr` itself, whose lock a stalled write would hold.
    let (out, lost) = (File::from(io::stderr().as_fd().try_clone_to_owned()?), lines.lost.clone());
    thread::Builder::new().name("log".into()).spawn(move || {
        write_lines(waiting.iter().map_while(|line| line), out, &lost);
        drop(end);
    })?;
    let (chosen, writer) = (std::env::var("FENCEPOST_LOG").unwrap_or_default(), lines.clone());
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(format!("{LEVEL_DEFAULT},{chosen}")))
        .with_writer(move || writer.clone())
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .init();
    Ok(Log { lines, ended })
}

fn write_lines(lines: impl Iterator<Item = Vec<u8>>, mut out: File, lost: &AtomicU64) {
    for mut line in lines {
        let missed = lost.swap(0, Relaxed);
        if missed > 0 {
            line.extend(format!("{missed} lines of this log could not be written\n").bytes());
        }
        if out.write_all(&line).is_err() {
            lost.fetch_add(missed + 1, Relaxed);
        }
    }
}

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.queue.try_send(Some(line.into())).is_err() {
            self.lost.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        _ = self.lines.queue.try_send(None);
        _ = self.ended.recv_timeout(LAST_LINES_TIME_MAX);
    }
}
