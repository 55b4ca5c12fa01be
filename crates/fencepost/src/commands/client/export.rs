//! `fencepost export`.

use std::fs::{File, Permissions};
use std::io::{BufWriter, IsTerminal, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use fencepost::{Client, Lsn, PAGE_BYTES, Snapshot};
use futures::TryStreamExt;
use serde_json::json;

use super::{Run, When, foreign, interruption, pages, progress_bar, sqlite_file};
use crate::commands::output::Output;

#[derive(clap::Args)]
pub struct Args {
    volume: String,
    /// It appears whole or not at all. `-` is standard output.
    file: PathBuf,
    #[command(flatten)]
    when: When,
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { volume, file: path, when } = self;
        let snapshot = client.snapshot(&volume, when.at()).await?;
        // A mistyped time must not replace the last backup with an empty file.
        let lsn = snapshot.lsn();
        ensure!(lsn != Lsn::EMPTY, "{volume} had no commit yet at that time or LSN");
        ensure!(
            !snapshot.head().deleted,
            "{volume} was deleted at LSN {lsn}; export an earlier LSN"
        );
        if path == Path::new("-") || path == Path::new("/dev/stdout") {
            ensure!(!std::io::stdout().is_terminal(), "pages are not text; name a file or a pipe");
            return copy(&snapshot, &mut out.bytes).await;
        }
        let written = async {
            // A device or a pipe must be written to, never replaced.
            if path.metadata().is_ok_and(|target| !target.is_file()) {
                let copied = copy(&snapshot, File::options().write(true).open(&path)?).await;
                // Only the reader of standard output may have had enough.
                return copied.map_err(|error| match error.downcast::<std::io::Error>() {
                    Ok(error) => anyhow!("{error}"),
                    Err(error) => error,
                });
            }
            tokio::select! {
                biased;
                () = interruption()? => bail!("interrupted"),
                replaced = replace(&snapshot, &path) => replaced,
            }
        };
        written.await.with_context(|| format!("cannot export to {}", path.display()))?;
        let page_count = snapshot.page_count();
        let text = format_args!(
            "Exported {} ({}) of {volume} at LSN {lsn}.",
            pages(page_count),
            ByteSize(size_bytes(&snapshot))
        );
        out.receipt(json!({"volume": volume, "lsn": lsn, "page_count": page_count}), text);
        Ok(())
    }
}

async fn replace(snapshot: &Snapshot, path: &Path) -> Result<()> {
    // This only spares a copy in vain. What counts is the look just before the rename.
    refuse(sqlite_file::live_journal(path))?;
    // A link keeps pointing at the file, and a file keeps its permissions.
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let folder = path.parent().context("that is not a file's name")?;
    ensure!(folder.is_dir(), "there is no folder {}", folder.display());
    let old = path.metadata().ok();
    let mode = Permissions::from_mode(if old.is_some() { 0o600 } else { 0o666 });
    let mut builder = tempfile::Builder::new();
    let mut file = builder.prefix(".fencepost-export-").permissions(mode).tempfile_in(folder)?;
    copy(snapshot, file.as_file_mut()).await?;
    if let Some(old) = old {
        // Only root may give a file away, and others may choose among their own groups.
        _ = fchown(&file, Some(old.uid()), None);
        _ = fchown(&file, None, Some(old.gid()));
        // The umask cuts a mode that is given when a file is made.
        file.as_file().set_permissions(old.permissions())?;
    }
    foreign::warn_readers(&foreign::schema(file.as_file(), snapshot.page_count())?);
    file.as_file().sync_all()?;
    refuse(sqlite_file::journal_in_use(&path))?;
    file.persist(&path)?;
    Ok(File::open(folder)?.sync_all()?)
}

fn refuse(journal: Option<PathBuf>) -> Result<()> {
    let Some(journal) = journal else { return Ok(()) };
    bail!(
        "SQLite would apply {} to the new file; close the old one's programs, or choose another name",
        journal.display()
    )
}

async fn copy(snapshot: &Snapshot, to: impl Write) -> Result<()> {
    let bar = progress_bar(size_bytes(snapshot))?;
    let mut to = BufWriter::with_capacity(1 << 20, to);
    let mut batches = snapshot.export();
    while let Some(batch) = batches.try_next().await? {
        batch.iter().try_for_each(|page| to.write_all(page))?;
        bar.inc((batch.len() * PAGE_BYTES) as u64);
    }
    Ok(to.flush()?)
}

fn size_bytes(snapshot: &Snapshot) -> u64 {
    u64::from(snapshot.page_count()) * PAGE_BYTES as u64
}
