//! `fencepost import`.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use fencepost::{Bytes, Client, Head, Lsn, PAGE_BYTES, VolumeName, limits::PAGES_MAX};
use fencepost_dbfile::{Catalog, SQLITE_VERSION};
use rusqlite::{Connection, OpenFlags};
use serde_json::json;
use tokio_util::io::StreamReader;

use super::{Run, change::undoing, foreign, pages, progress_bar, sqlite_file, torn};
use crate::commands::output::Output;

const VOLUME_BYTES_MAX: u64 = PAGES_MAX as u64 * PAGE_BYTES as u64;
const CHUNK_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    volume: VolumeName,
    /// A whole number of 4,096-byte pages, 32 GiB at most. `-` is standard input.
    file: PathBuf,
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { volume, file: path } = self;
        // Before a pipe is read, which may take long, and once for all sendings.
        let before = client.latest(volume.as_str()).await?;
        let (source, piped) =
            Source::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        source.page_count(&path)?;
        piped.iter().try_for_each(|piped| torn::check(piped, &source.file, &source.start))?;
        let fit = source.fit_for_nodes(piped);
        let (source, rebuilt) = fit.with_context(|| format!("cannot import {}", path.display()))?;
        let page_count = source.page_count(&path)?;
        let sent = source.send(client, volume.as_str(), before, page_count).await;
        let lsn = sent.with_context(|| format!("cannot import into {volume}"))?;
        let size = ByteSize(source.as_opened.len());
        let mut text =
            format!("Imported {} ({size}) into {volume} at LSN {lsn}.", pages(page_count));
        if !rebuilt.is_empty() {
            text += &format!(" These indexes were rebuilt, and belong to the nodes: {rebuilt:?}.");
        }
        if before.lsn != Lsn::EMPTY && !before.deleted {
            let undo = undoing(volume.as_str(), lsn);
            text += &format!(" That replaced its content. To bring it back: {undo}");
        }
        out.receipt(json!({"volume": volume, "lsn": lsn, "page_count": page_count}), text);
        Ok(())
    }
}

struct Source {
    file: File,
    as_opened: Metadata,
    /// Its first bytes then. SQLite counts its commits there, however coarse the file's times are.
    start: Vec<u8>,
    /// Where its journals would be. `None` for a private copy.
    place: Option<PathBuf>,
}

impl Source {
    /// Also gives the copy of a pipe as SQLite reads it.
    fn open(path: &Path) -> Result<(Self, Option<Connection>)> {
        let (mut file, place) = match path == "-" {
            true => (
                File::from(io::stdin().as_fd().try_clone_to_owned()?),
                Path::new("/dev/stdin").canonicalize().ok(),
            ),
            false => (File::open(path)?, Some(path.into())),
        };
        let is_whole_file = file.metadata()?.is_file() && file.stream_position()? == 0;
        let place = place.filter(|_| is_whole_file);
        let (file, piped) = match place {
            Some(_) => (file, None),
            None => spool(|copy| io::copy(&mut file.take(VOLUME_BYTES_MAX + 1), copy).map(drop))
                .map(|(file, database)| (file, Some(database)))?,
        };
        Ok((Self::new(file, place)?, piped))
    }

    fn new(file: File, place: Option<PathBuf>) -> io::Result<Self> {
        Ok(Self { as_opened: file.metadata()?, start: start_of(&file)?, file, place })
    }

    /// Gives a copy if indexes had to be rebuilt, and names the nodes' own. The file is never changed.
    fn fit_for_nodes(self, piped: Option<Connection>) -> Result<(Self, Vec<String>)> {
        if self.start.starts_with(sqlite_file::MAGIC) {
            let named = self.place.as_deref().map(foreign::open).transpose()?;
            let database = named.as_ref().or(piped.as_ref()).expect("it is a file or a pipe");
            if !foreign::check_schema(database, &self.start)? {
                return Ok((self, Vec::new()));
            }
        }
        let page_count = (self.as_opened.len() / PAGE_BYTES as u64) as u32;
        let schema = foreign::check(&self.file, page_count)?;
        let names = Vec::from_iter(Catalog::of(&schema).of_nodes().map(|it| it.name.clone()));
        let catalog = foreign::distrusted(&self.file, page_count, &schema)?;
        if catalog.of_nodes().next().is_none() && catalog.watched.is_empty() {
            return Ok((self, names));
        }
        let (file, copy) = match piped {
            Some(copy) => (self.file, copy),
            None => {
                spool(|copy| self.offsets().try_for_each(|at| copy.write_all(&self.chunk(at)?)))?
            }
        };
        foreign::rebuild(&copy, &catalog)?;
        Ok((Self::new(file, None)?, names))
    }

    fn offsets(&self) -> impl Iterator<Item = u64> + use<> {
        (0..self.as_opened.len()).step_by(CHUNK_BYTES as usize)
    }

    fn page_count(&self, path: &Path) -> Result<u32> {
        let name = if path == "-" { "standard input".into() } else { path.to_string_lossy() };
        let size = self.as_opened.len();
        ensure!(size <= VOLUME_BYTES_MAX, "{name} is larger than a volume's limit of 32 GiB");
        sqlite_file::check(self.place.as_deref(), &self.start, size)?;
        self.check_unchanged().with_context(|| format!("cannot read {name}"))?;
        ensure!(
            size.is_multiple_of(PAGE_BYTES as u64),
            "{name} has {size} bytes, which is not a multiple of the page size, {PAGE_BYTES}; \
             `truncate -s %{PAGE_BYTES} FILE` pads a file with zeros"
        );
        // An empty pipe is far more often a failed command than a wish to empty the volume.
        ensure!(size > 0 || (self.place.is_some() && path != "-"), "nothing came from {name}");
        Ok((size / PAGE_BYTES as u64) as u32)
    }

    async fn send(
        &self,
        client: &Client,
        volume: &str,
        before: Head,
        page_count: u32,
    ) -> Result<Lsn> {
        let bar = progress_bar(self.as_opened.len())?;
        let chunk = |offset| {
            bar.set_position(offset);
            self.chunk(offset)
        };
        let open = || StreamReader::new(futures::stream::iter(self.offsets().map(chunk)));
        Ok(client.import_checked(volume, before, page_count, open, SQLITE_VERSION).await?)
    }

    fn chunk(&self, offset: u64) -> io::Result<Bytes> {
        let mut chunk = vec![0; CHUNK_BYTES.min(self.as_opened.len() - offset) as usize];
        self.file.read_exact_at(&mut chunk, offset)?;
        self.check_unchanged()?;
        if offset == 0 {
            sqlite_file::leave_wal_mode(&mut chunk);
        }
        Ok(chunk.into())
    }

    fn check_unchanged(&self) -> io::Result<()> {
        if sqlite_file::is_being_written(&self.file, &self.start) {
            let why = "another program has the database locked for writing; import it afterwards";
            return Err(io::Error::other(why));
        }
        let has_wal_elsewhere =
            |path| sqlite_file::has_wal_elsewhere(&self.file, &self.start, path);
        if self.place.as_deref().is_some_and(has_wal_elsewhere) {
            // A program on this very path looks the same between its lock and its -wal.
            return Err(io::Error::other(
                "the database may have changed while it was read, or before: another program has it \
                 open in WAL mode, and its -wal file is not beside this path; close that program, or \
                 use its own path",
            ));
        }
        let is_database = self.start.starts_with(sqlite_file::MAGIC);
        let (now, then) = (self.file.metadata()?, &self.as_opened);
        if (now.len(), now.modified()?) != (then.len(), then.modified()?)
            || start_of(&self.file)? != self.start
            || self
                .place
                .as_deref()
                .filter(|_| is_database)
                .and_then(sqlite_file::live_wal)
                .is_some()
        {
            return Err(io::Error::other("the file changed while it was read; import a copy"));
        }
        Ok(())
    }
}

fn start_of(file: &File) -> io::Result<Vec<u8>> {
    let mut start = vec![0; sqlite_file::HEADER_BYTES];
    let bytes = file.read_at(&mut start, 0)?;
    start.truncate(bytes);
    Ok(start)
}

/// A private copy. A commit states its size first, so a pipe is read to its end before anything is sent.
fn spool(fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<(File, Connection)> {
    // SQLite needs a name to open it by. That goes at once, so that a kill leaves nothing behind.
    let named = tempfile::NamedTempFile::new()?;
    let database = Connection::open_with_flags(&named, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    let mut file = named.into_file();
    fill(&mut file)?;
    Ok((file, database))
}
