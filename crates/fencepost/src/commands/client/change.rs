//! The commands that make one small commit: `write`, `restore` and `delete`.

use std::io::{self, Read};
use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use fencepost::{
    At, Bytes, Client, Commit, CommitId, Cursor, Head, Lsn, PAGE_BYTES, PageNo, Transaction,
};
use serde_json::json;

use super::{Run, When};
use crate::commands::output::Output;

#[derive(clap::Args)]
pub struct Write {
    volume: String,
    /// The page's number, from 0. Writing past the end grows the volume.
    page: PageNo,
    /// The page's 4,096 bytes, or `-` to read them from standard input.
    file: PathBuf,
    /// Changes only the bytes from this offset on, so FILE may be shorter.
    #[arg(long, env = "FENCEPOST_OFFSET")]
    offset: Option<u16>,
    /// Travels with the commit to subscribers.
    #[arg(long, env = "FENCEPOST_NOTE")]
    note: Option<String>,
    /// Commits only if this LSN is the head.
    #[arg(long, env = "FENCEPOST_BASE", value_name = "LSN")]
    base: Option<u64>,
    /// With the same id and base, running the command again applies it once.
    #[arg(long, env = "FENCEPOST_ID", requires = "base")]
    id: Option<CommitId>,
}

impl Write {
    fn data(&self) -> Result<Bytes> {
        let name = self.file.display();
        let from: Box<dyn Read> = match self.file.as_os_str() == "-" {
            true => Box::new(io::stdin()),
            false => {
                Box::new(File::open(&self.file).with_context(|| format!("cannot read {name}"))?)
            }
        };
        let mut data = Vec::new();
        let read = from.take(PAGE_BYTES as u64 + 1).read_to_end(&mut data);
        let size = read.with_context(|| format!("cannot read {name}"))?;
        ensure!(
            size <= PAGE_BYTES,
            "{name} is larger than a page of {PAGE_BYTES} bytes; `fencepost import` takes a whole file"
        );
        ensure!(
            size == PAGE_BYTES || self.offset.is_some(),
            "{name} has {size} bytes, and a page has {PAGE_BYTES}; add --offset 0 to change only the page's first {size}"
        );
        Ok(data.into())
    }
}

impl Run for Write {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let data = self.data()?;
        let Self { volume, page, offset, note, base, id, .. } = self;
        let (offset, note) = (offset.unwrap_or(0), note.unwrap_or_default());
        let lsn = if let Some(base) = base {
            let commit = Commit::new(&volume, Lsn(base))?.patch(page, offset, data).note(note);
            let id = id.unwrap_or_else(|| commit.id().clone());
            client.commit(commit.with_id(id)).await?
        } else {
            let write = async |transaction: &mut Transaction| {
                transaction.note(&note);
                transaction.patch(page, offset.into(), &data)
            };
            client.transact_patiently(&volume, write).await?.lsn
        };
        let text = format_args!("Wrote page {page} of {volume} at LSN {lsn}.");
        out.receipt(json!({"volume": volume, "lsn": lsn}), text);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Restore {
    volume: String,
    #[command(flatten)]
    when: When,
    /// Restores only if this LSN is the head, so that no later commit is undone unseen.
    #[arg(long, env = "FENCEPOST_BASE", value_name = "LSN[-CHECKSUM]")]
    base: Option<Cursor>,
}

impl Run for Restore {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { volume, when, base } = self;
        let target = match when.at() {
            At::Head => bail!("say which state to restore, with --lsn or --time"),
            At::Lsn(lsn) => Cursor::from(lsn),
            At::Time(time) => match *client.snapshot(&volume, At::Time(time)).await?.head() {
                Head { lsn: Lsn::EMPTY, .. } => {
                    bail!("{volume} had no commit yet at {time}; --lsn 0 empties it")
                }
                state => state.into(),
            },
        };
        let past = target.lsn;
        let lsn = match base {
            Some(base) => client.restore_on(&volume, target, base).await?,
            None => client.restore(&volume, target).await?,
        };
        // A restore follows its base directly.
        let (base, undone) = (lsn.previous(), lsn.previous().since(past));
        // The restore is saved, so a failure to look only leaves the usual advice.
        let undo = match client.snapshot(&volume, At::Lsn(base)).await {
            Ok(undone) if undone.head().deleted => format!("fencepost delete {volume}"),
            _ => undoing(&volume, lsn),
        };
        let effect = match undone {
            0 => "That undid no commit.".into(),
            1 => format!("That undid 1 commit. To get it back: {undo}"),
            _ => format!("That undid {undone} commits. To get them back: {undo}"),
        };
        let text =
            format_args!("Restored {volume} to its state at LSN {past}, as LSN {lsn}. {effect}");
        let fields =
            json!({"volume": volume, "lsn": lsn, "restored": past, "base": base, "undone": undone});
        out.receipt(fields, text);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Delete {
    volume: String,
}

impl Run for Delete {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { volume } = self;
        let lsn = client.delete(&volume).await?;
        let undo = undoing(&volume, lsn);
        let text = format_args!("Deleted {volume} at LSN {lsn}. To bring it back: {undo}");
        out.receipt(json!({"volume": volume, "lsn": lsn}), text);
        Ok(())
    }
}

/// The command that takes this commit back, and is refused if it would take a later one too.
pub fn undoing(volume: &str, lsn: Lsn) -> String {
    format!("fencepost restore {volume} --lsn {} --base {lsn}", lsn.previous())
}
