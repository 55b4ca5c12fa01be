//! One module for each subcommand.

mod backup;
mod bench;
mod client;
mod completions;
mod connect;
mod demo;
mod dev;
mod lanes;
mod migrate;
mod node;
mod output;
mod recover;
mod retention;
mod schemas;
mod signals;
mod sql;
mod status;
mod store;
mod store_options;
mod token;
mod upgrade;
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
    /// Show or set how a store's lanes are planned.
    Lanes(lanes::Args),
    /// Shows the cluster's lanes, load and lag.
    Status(status::Args),
    /// Runs SQL on a volume: a statement, a script, or a shell.
    Sql(sql::Args),
    /// Runs SQL scripts on many volumes, once on each.
    Migrate(migrate::Args),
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
            Self::Lanes(args) => lanes::run(args),
            Self::Sql(args) => sql::run(args),
            Self::Migrate(args) => migrate::run(args),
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
