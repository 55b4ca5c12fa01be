//! One module for each subcommand.

mod backup;
mod bench;
mod client;
mod completions;
mod connect;
mod demo;
mod dev;
mod erase;
mod lanes;
mod log_access;
mod log_buckets;
mod migrate;
mod node;
mod output;
mod progress;
mod recover;
mod retention;
mod revert;
mod schemas;
mod signals;
mod sql;
mod stale_indexes;
mod status;
mod store;
mod store_options;
mod time_zone;
mod token;
mod transactions;
mod upgrade;
mod values;
mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Starts a cluster, shows tills selling while a consumer follows, and checks the totals.
    Demo(demo::Args),
    /// Runs a stand-in store and some nodes on this machine.
    Dev(dev::Args),
    /// Sends a retail chain's traffic, checks every answer, and reports the latency.
    Bench(Box<bench::Args>),
    /// Runs one node.
    Node(node::Args),
    /// Issues a token for a node's clients.
    Token(token::Args),
    /// Runs the stand-in for S3 alone.
    Store(store::Args),
    /// Checks that every history in a bucket is whole. No node needs to run.
    Verify(verify::Args),
    /// Copies a cluster to another bucket, while its nodes run.
    Backup(backup::Args),
    /// Makes an empty prefix a whole cluster, from a backup.
    Recover(recover::Args),
    /// Shows each node's release, or finishes an upgrade.
    Upgrade(upgrade::Args),
    /// Shows or sets how long history is kept.
    Retention(retention::Args),
    /// Drops volumes' history for good, and waits until nothing in the bucket holds it.
    ///
    /// The volumes' content stays, and so does all other history. It fails, and names the cause, if
    /// a fork, a named consumer or an object still holds an earlier state.
    Erase(erase::Args),
    /// Show or set how a store's lanes are planned.
    Lanes(lanes::Args),
    /// Shows or sets the time zone of SQL's 'localtime' and 'utc', for all nodes.
    TimeZone(time_zone::Args),
    /// Shows or sets whether volumes' SQL transactions run side by side, or one at a time.
    Transactions(transactions::Args),
    /// Shows or sets the three buckets that hold the log, two of which acknowledge a commit.
    LogBuckets(log_buckets::Args),
    /// Shows the cluster's lanes, load and lag.
    Status(status::Args),
    /// Runs SQL on a volume: a statement, a script, or a shell.
    ///
    /// It uses the first node that answers. A transaction that writes has 5 s, at the
    /// prompt too, and one that is left open is rolled back. A script runs to its end even if its
    /// output cannot be printed.
    ///
    /// Blobs are shown as x'00ff'. With --json, a column's name that comes again is numbered, as
    /// id:1. With --prefix, each volume is asked at its head when the command starts, and the rows
    /// come in no order of volumes, with tabs between the columns.
    Sql(sql::Args),
    /// Runs SQL scripts on many volumes, once on each.
    ///
    /// In a folder, names that start with a number come first, and those that start with R__ last.
    /// A script is known by its name, without the extension and in any letter case. A volume fails
    /// if it has had a folder's script under a name that is gone from that folder.
    /// Scripts in a subfolder are refused. A volume that is named is created if need be.
    ///
    /// A script is refused if it leaves a transaction open, or changes rows with foreign keys both
    /// on and off. Deferred keys are checked at its end. A file with only comments is left out.
    ///
    /// With --json, each line has `volume` and `state`, and the last has the totals. --timeout
    /// counts from a script's first failure on a volume. If a shard is damaged, the command
    /// migrates the other volumes and then fails.
    Migrate(migrate::Args),
    /// Undoes the commits that have a note, in many volumes, and keeps later changes.
    ///
    /// It goes by column: one that a later commit has changed is left, and listed. Each commit
    /// is undone once, however often the command runs. One that changed the schema is refused.
    ///
    /// With --json, each line has `volume` and either `state` or `left`, and the last has the totals.
    Revert(revert::Args),
    /// Prints a script that completes these commands in a shell.
    Completions(completions::Args),
    #[command(flatten)]
    Client(client::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Bench(args) => bench::run(*args),
            Self::Client(command) => command.run(),
            Self::Completions(args) => completions::run(args),
            Self::Retention(args) => retention::run(args),
            Self::Erase(args) => erase::run(args),
            Self::Lanes(args) => lanes::run(args),
            Self::TimeZone(args) => time_zone::run(args),
            Self::Transactions(args) => transactions::run(args),
            Self::LogBuckets(args) => log_buckets::run(args),
            Self::Sql(args) => sql::run(args),
            Self::Migrate(args) => migrate::run(args),
            Self::Revert(args) => revert::run(args),
            Self::Status(args) => status::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Dev(args) => dev::run(args),
            Self::Node(args) => node::run(args),
            Self::Token(args) => token::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Recover(args) => recover::run(args),
            Self::Store(args) => store::run(args),
        }
    }
}
