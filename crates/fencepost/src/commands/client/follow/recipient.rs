//! Who gets the commits of `follow`, and what shows that they have been handled.

use std::io::{self, Write, stdout};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::{fs::File, os::fd::AsFd, time::Duration};

use anyhow::Result;
use fencepost::{Event, VolumeName};
use tokio::time::Instant;

use super::{events, handler::Handler, repeats::Repeats};
use crate::commands::output::Output;

/// A batch of printed commits ends after this long, so that a slow reader still shows progress.
const PRINTING_TIME_MAX: Duration = Duration::from_millis(200);

pub enum Recipient<'a> {
    Printer(Printer<'a>),
    Handler(Handler),
}

pub struct Printer<'a> {
    out: &'a mut Output,
    has_rows: bool,
    repeats: Repeats,
    /// Standard output, if it is a file whose lines must be on disk before their cursors are saved.
    file: Option<File>,
}

/// Whether another program reads standard output. It may die with lines that it has not handled.
pub fn prints_into_pipe() -> io::Result<bool> {
    let kind = standard_output()?.metadata()?.file_type();
    Ok(kind.is_fifo() || kind.is_socket())
}

/// A kill or a full disk can leave that in a file, and the next line must not be joined to it.
fn ends_inside_a_line() -> io::Result<bool> {
    let (file, mut last) = (File::open("/dev/stdout")?, [b'\n']);
    file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
    Ok(last != *b"\n")
}

fn standard_output() -> io::Result<File> {
    Ok(stdout().as_fd().try_clone_to_owned()?.into())
}

impl<'a> Recipient<'a> {
    pub fn printer(out: &'a mut Output, has_rows: bool, saves: bool) -> io::Result<Self> {
        let file = standard_output()?;
        let file = (saves && file.metadata()?.is_file()).then_some(file);
        // A file that this process may only write cannot be looked at.
        if file.is_some() && ends_inside_a_line().unwrap_or(false) {
            writeln!(out.bytes)?;
        }
        Ok(Self::Printer(Printer { out, has_rows, repeats: Repeats::default(), file }))
    }

    pub fn add(&mut self, mut event: Event) -> Result<()> {
        match self {
            Self::Printer(Printer { out, has_rows, repeats, .. }) => {
                let Some(part) = repeats.trim(&mut event) else { return Ok(()) };
                Ok(events::print(&event, part, *has_rows, out)?)
            }
            Self::Handler(handler) => handler.add(&event),
        }
    }

    /// The commit that the volume was in, if any, will come again from its start.
    pub fn note_trouble(&mut self, volume: &VolumeName) {
        match self {
            Self::Printer(printer) => printer.repeats.note_trouble(volume),
            Self::Handler(handler) => handler.abandon(volume),
        }
    }

    pub fn is_full(&self, began: Instant) -> bool {
        match self {
            Self::Printer(_) => began.elapsed() > PRINTING_TIME_MAX,
            Self::Handler(handler) => handler.is_full(),
        }
    }

    /// Ends a batch. If this succeeds, its whole commits count as handled.
    pub fn finish(&mut self) -> Result<()> {
        match self {
            Self::Printer(Printer { out, file, .. }) => {
                out.flush()?;
                Ok(file.as_ref().map_or(Ok(()), File::sync_data)?)
            }
            Self::Handler(handler) => handler.run(),
        }
    }
}
