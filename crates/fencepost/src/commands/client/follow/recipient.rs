//! Who gets the commits of `follow`, and what shows that they have been handled.

use std::io::{self, stdout};
use std::{fs::File, os::fd::AsFd, os::unix::fs::FileTypeExt, time::Duration};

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

fn standard_output() -> io::Result<File> {
    Ok(stdout().as_fd().try_clone_to_owned()?.into())
}

impl<'a> Recipient<'a> {
    pub fn printer(out: &'a mut Output, has_rows: bool, saves: bool) -> io::Result<Self> {
        let file = standard_output()?;
        let file = (saves && file.metadata()?.is_file()).then_some(file);
        Ok(Self::Printer(Printer { out, has_rows, repeats: Repeats::default(), file }))
    }

    pub fn add(&mut self, mut event: Event) -> io::Result<()> {
        match self {
            Self::Printer(Printer { out, has_rows, repeats, .. }) => {
                match (repeats.trim(&mut event), has_rows) {
                    (false, _) => Ok(()),
                    (true, true) => events::print_with_rows(&event, out),
                    (true, false) => events::print(&event, out),
                }
            }
            Self::Handler(handler) => handler.add(&event),
        }
    }

    /// The commit that the volume was in, if any, will come again from its start.
    pub fn note_trouble(&mut self, volume: &VolumeName) -> io::Result<()> {
        match self {
            Self::Printer(printer) => printer.repeats.note_trouble(volume),
            Self::Handler(handler) => handler.abandon(volume)?,
        }
        Ok(())
    }

    /// Whether the batch cannot end before the rest of a commit has come.
    pub fn needs_more(&self) -> bool {
        matches!(self, Self::Handler(handler) if handler.is_inside_commit())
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
