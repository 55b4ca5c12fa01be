//! `follow --exec`: a command that gets batches of commits on its standard input, and acknowledges
//! each by exiting with 0.

use std::io::{self, Seek, SeekFrom, Write};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use fencepost::{Event, VolumeName};
use tempfile::SpooledTempFile;

use super::events;
use crate::commands::output::json_text;

/// A batch takes no further commit past this size. What one commit adds beyond it waits in a file.
const BATCH_BYTES: usize = 8 << 20;

pub struct Handler {
    command: String,
    has_rows: bool,
    /// The next batch, as JSON lines. The command sees none of it until its last commit is whole.
    lines: SpooledTempFile,
    whole_bytes: u64,
    /// The volume of the commit that has come in part, if any.
    unfinished: Option<VolumeName>,
}

impl Handler {
    pub fn new(command: &str, has_rows: bool) -> Self {
        let lines = SpooledTempFile::new(2 * BATCH_BYTES);
        Self { command: command.into(), has_rows, lines, whole_bytes: 0, unfinished: None }
    }

    /// The parts of one commit must follow each other directly.
    pub fn add(&mut self, event: &Event) -> io::Result<()> {
        let line = json_text(&events::to_json(event, self.has_rows)) + "\n";
        self.lines.write_all(line.as_bytes())?;
        self.unfinished = event.more.then(|| event.volume.clone());
        if !event.more {
            self.whole_bytes = self.lines.stream_position()?;
        }
        Ok(())
    }

    /// Drops the parts of a commit that the feed will bring again from its start.
    pub fn abandon(&mut self, volume: &VolumeName) -> io::Result<()> {
        if self.unfinished.take_if(|unfinished| unfinished == volume).is_some() {
            self.lines.seek(SeekFrom::Start(self.whole_bytes))?;
        }
        Ok(())
    }

    pub fn is_inside_commit(&self) -> bool {
        self.unfinished.is_some()
    }

    pub fn is_full(&self) -> bool {
        self.whole_bytes >= BATCH_BYTES as u64
    }

    /// Runs the command on the whole commits, if there are any, and starts a new batch.
    pub fn run(&mut self) -> Result<()> {
        let next = Self::new(&self.command, self.has_rows);
        let Self { command, mut lines, whole_bytes, .. } = std::mem::replace(self, next);
        if whole_bytes == 0 {
            return Ok(());
        }
        lines.set_len(whole_bytes)?;
        lines.rewind()?;
        let (mut input, mut feeder) = io::pipe()?;
        let mut shell = Command::new("sh");
        shell.args(["-c", &command]).stdin(input.try_clone()?);
        let feeding = std::thread::spawn(move || io::copy(&mut lines, &mut feeder));
        let status = shell.status().context("cannot start the handler")?;
        let unread = io::copy(&mut input, &mut io::sink())?;
        feeding.join().expect("a copy does not panic")?;
        ensure!(status.success(), "the handler failed ({status}), so its batch is not saved");
        ensure!(
            unread == 0,
            "the handler left {unread} bytes of its input unread, so its batch is not saved. It \
             must read to the end; with --batch 1 it gets one commit at a time"
        );
        Ok(())
    }
}
