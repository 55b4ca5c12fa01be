//! `follow --exec`: a command that gets batches of commits on its standard input, and acknowledges
//! each by exiting with 0.

use std::collections::HashMap;
use std::io::{self, BufWriter, Seek, Write};
use std::process::{Command, Stdio};
use std::{fs::File, os::unix::process::CommandExt};

use anyhow::{Context, Result, ensure};
use fencepost::{Event, VolumeName};
use tempfile::tempfile;

use super::events;
use crate::commands::output::json_text;

/// A batch takes no further commit past this size.
const BATCH_BYTES: u64 = 8 << 20;

pub struct Handler {
    command: String,
    has_rows: bool,
    /// The next batch: whole commits, as JSON lines.
    batch: BufWriter<File>,
    batch_bytes: u64,
    /// The commits that have come in part, with the count of parts. Other volumes' may pass them.
    unfinished: HashMap<VolumeName, (File, u64)>,
}

impl Handler {
    pub fn new(command: &str, has_rows: bool) -> Result<Self> {
        let (command, batch) = (command.into(), BufWriter::new(spool()?));
        Ok(Self { command, has_rows, batch, batch_bytes: 0, unfinished: HashMap::new() })
    }

    pub fn add(&mut self, event: &Event) -> Result<()> {
        let (earlier, part) = self.unfinished.remove(&event.volume).unzip();
        let part = part.unwrap_or(0);
        let line = json_text(&events::to_json(event, part, self.has_rows)) + "\n";
        if event.more {
            let mut parts = earlier.map_or_else(spool, Ok)?;
            parts.write_all(line.as_bytes())?;
            self.unfinished.insert(event.volume.clone(), (parts, part + 1));
            return Ok(());
        }
        let mut bytes = line.len() as u64;
        if let Some(mut parts) = earlier {
            parts.rewind()?;
            bytes += io::copy(&mut parts, &mut self.batch)?;
        }
        self.batch.write_all(line.as_bytes())?;
        self.batch_bytes += bytes;
        Ok(())
    }

    /// Drops the parts of a commit that the feed will bring again from its start.
    pub fn abandon(&mut self, volume: &VolumeName) {
        self.unfinished.remove(volume);
    }

    pub fn is_full(&self) -> bool {
        self.batch_bytes >= BATCH_BYTES
    }

    /// Runs the command on the whole commits, if there are any, and starts a new batch.
    pub fn run(&mut self) -> Result<()> {
        if self.batch_bytes == 0 {
            return Ok(());
        }
        let mut batch =
            std::mem::replace(&mut self.batch, BufWriter::new(spool()?)).into_inner()?;
        // A write that failed may have left half a commit.
        batch.set_len(std::mem::take(&mut self.batch_bytes))?;
        batch.rewind()?;
        // A process of its own feeds the command, which would take a cut batch for a whole one if
        // `follow` were killed. In its own group, it is also spared the terminal's Ctrl-C.
        let (mut input, output) = io::pipe()?;
        let feeder = Command::new("cat")
            .stdin(batch)
            .stdout(output)
            .stderr(Stdio::null())
            .process_group(0)
            .spawn();
        let mut feeder = feeder.context("cannot start `cat` to feed the handler")?;
        let status =
            Command::new("sh").args(["-c", &self.command]).stdin(input.try_clone()?).status();
        let unread = io::copy(&mut input, &mut io::sink())?;
        let (fed, status) = (feeder.wait()?, status.context("cannot start the handler")?);
        ensure!(status.success(), "the handler failed ({status}), so its batch is not saved");
        ensure!(fed.success(), "the handler's input was cut ({fed}), so its batch is not saved");
        ensure!(
            unread == 0,
            "the handler left {unread} bytes of its input unread, so its batch is not saved. It \
             must read to the end; with --batch 1 it gets one commit at a time"
        );
        Ok(())
    }
}

fn spool() -> Result<File> {
    tempfile().context("cannot make a temporary file for the handler's input; set TMPDIR")
}
