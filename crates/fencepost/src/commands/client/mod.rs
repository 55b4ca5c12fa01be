//! The commands that talk to a running cluster.

mod change;
mod consumers;
mod events;
mod export;
mod follow;
pub mod foreign;
mod fork;
mod import;
mod inspect;
mod replica;
mod sink;
mod sqlite_file;
mod torn;

use fencepost::{At, Client, Lsn, Timestamp};

use super::{connect::Connect, output::Output, signals::interruption};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Lists volumes.
    Volumes(Connected<inspect::Volumes>),
    /// Shows a volume's LSN, size and checksum.
    Head(Connected<inspect::Head>),
    /// Lists a volume's commits, oldest first.
    Log(Connected<inspect::Log>),
    /// Prints one page: raw to a file or a pipe, as a hex dump to a terminal.
    Read(Connected<inspect::Read>),
    /// Commits one page, or some bytes of it.
    Write(Connected<change::Write>),
    /// Prints commits as they happen.
    ///
    /// It ends when its volumes are deleted. With rows, other volumes' lines may come between those
    /// of a large commit.
    ///
    /// `sh` runs the command of --exec. A batch has up to about 8 MiB and waits in a temporary
    /// file, so a command that has started gets all of it, even if this one is killed.
    Follow(Connected<follow::Args>),
    /// Lists the pages whose content differs between two LSNs.
    Diff(Connected<inspect::Diff>),
    /// Makes a file, such as an SQLite database, a volume's whole content, in one commit.
    ///
    /// A database in WAL mode imports as an ordinary one, but not from a pipe, which hides its -wal
    /// file. A database is refused if it has an index on a function that nodes lack, or rows that
    /// versions of SQLite read differently.
    Import(Connected<import::Args>),
    /// Saves one state of a volume as a file.
    ///
    /// A state from before the first commit, or in which the volume was deleted, is refused.
    Export(Connected<export::Args>),
    /// Keeps a local SQLite file current with a volume.
    ///
    /// It refuses an existing file that is not a replica of this volume. Each start reads the whole
    /// file, to see whether it was changed.
    ///
    /// Readers cannot leave WAL mode while the command runs. If one does so later, the next start
    /// needs a moment without readers. They must open the file again after an import that changes
    /// its text encoding.
    Replica(Connected<replica::Args>),
    /// Writes the rows that commits change to Parquet files, Kafka or a web hook.
    ///
    /// With --once, it fails if a volume's rows cannot be read, or the target fails. Otherwise it
    /// warns and keeps trying. A sink to files fails once all its volumes are deleted, unless it
    /// has a prefix.
    ///
    /// A second sink on a local folder is refused, unless both are workers. A worker may add tables
    /// but not drop one, and sinks with other tables then stop. With --start-at-head, an added
    /// table starts without its rows.
    Sink(Connected<sink::Args>),
    /// Makes a past state the head again, by a new commit.
    ///
    /// It uploads the pages that differ, or all of them if writers keep changing others. A state in
    /// which the volume was deleted is refused. With --json it gives the head that it replaced as
    /// `base`, and the number of commits as `undone`.
    Restore(Connected<change::Restore>),
    /// Makes new volumes from a state of another, without copying its pages.
    Fork(Connected<fork::Args>),
    /// Deletes a volume, by a commit. Its earlier LSNs stay readable.
    Delete(Connected<change::Delete>),
    /// Lists named consumers with their lag, or removes one.
    Consumers(Connected<consumers::Args>),
    /// Moves a named consumer or a sink past commits, and records the gap.
    Skip(Connected<sink::skip::Args>),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Volumes(command) => command.run(),
            Self::Head(command) => command.run(),
            Self::Log(command) => command.run(),
            Self::Read(command) => command.run(),
            Self::Write(command) => command.run(),
            Self::Follow(command) => command.run(),
            Self::Diff(command) => command.run(),
            Self::Import(command) => command.run(),
            Self::Export(command) => command.run(),
            Self::Replica(command) => command.run(),
            Self::Sink(command) => command.run(),
            Self::Restore(command) => command.run(),
            Self::Fork(command) => command.run(),
            Self::Delete(command) => command.run(),
            Self::Consumers(command) => command.run(),
            Self::Skip(command) => command.run(),
        }
    }
}

pub trait Run: clap::Args {
    async fn run(self, client: &Client, out: &mut Output) -> anyhow::Result<()>;
}

#[derive(clap::Args)]
pub struct Connected<C: Run> {
    #[command(flatten)]
    command: C,
    #[command(flatten)]
    connect: Connect,
}

impl<C: Run> Connected<C> {
    fn run(self) -> anyhow::Result<()> {
        self.connect.block_on(async |client| {
            let mut out = Output::new(self.connect.json);
            self.command.run(client, &mut out).await?;
            Ok(out.flush()?)
        })
    }
}

#[derive(clap::Args)]
pub struct When {
    /// The state as of this LSN.
    #[arg(long, env = "FENCEPOST_LSN")]
    lsn: Option<u64>,
    /// The state as of this time, such as 2027-01-05T09:30:00Z.
    #[arg(long, env = "FENCEPOST_TIME", conflicts_with = "lsn")]
    time: Option<Timestamp>,
}

impl When {
    pub fn at(&self) -> At {
        self.lsn.map(|lsn| At::Lsn(Lsn(lsn))).or(self.time.map(At::Time)).unwrap_or(At::Head)
    }
}

/// Drawn on standard error, if that is a terminal.
fn progress_bar(bytes: u64) -> anyhow::Result<indicatif::ProgressBar> {
    let template =
        "{wide_bar} {binary_bytes} of {binary_total_bytes}, {binary_bytes_per_sec}, {eta} left";
    let style = indicatif::ProgressStyle::with_template(template)?;
    let bar = indicatif::ProgressBar::new(bytes).with_style(style);
    Ok(bar.with_finish(indicatif::ProgressFinish::AndClear))
}

/// A count with its noun.
fn pages(count: impl TryInto<u64>) -> String {
    match count.try_into().unwrap_or(u64::MAX) {
        1 => "1 page".into(),
        count => format!("{count} pages"),
    }
}
