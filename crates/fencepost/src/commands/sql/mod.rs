//! `fencepost sql`.

mod chain;
mod effects;
mod moves;
mod print;
mod rebuilds;
mod script;
mod shell;
mod totals;

use std::io::{self, IsTerminal};

use clap::builder::BoolishValueParser;
use fencepost::{At, VolumeName};
use fencepost_sql_client::Stream;

use super::client::When;
use super::connect::Connect;
use super::{output::Output, values};
use {print::Printer, shell::Shell};

#[derive(clap::Args)]
pub struct Args {
    /// The database. The first statement that writes creates it.
    #[arg(required_unless_present = "prefix")]
    volume: Option<String>,
    /// Statements to run. Without them, it reads standard input.
    sql: Option<String>,
    /// In the place of VOLUME: puts one query to every volume whose name starts with this.
    #[arg(long, env = "FENCEPOST_SQL_PREFIX", value_parser = values::prefix, conflicts_with_all = ["sql", "lsn"])]
    prefix: Option<String>,
    /// With --prefix: a second query, over all volumes' rows in the table `results`. Its first
    /// column is `volume`. If a volume gives no answer, nothing is printed.
    #[arg(long, env = "FENCEPOST_SQL_THEN", value_name = "QUERY")]
    then: Option<String>,
    /// Prints CSV with a heading. NULL is an empty field, and an empty text is "".
    #[arg(long, env = "FENCEPOST_CSV", conflicts_with = "json", value_parser = BoolishValueParser::new())]
    csv: bool,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { volume, sql, prefix, then, csv, when, connect }: Args) -> anyhow::Result<()> {
    connect.block_on(async |client| {
        let printer = Printer { out: Output::new(connect.json), is_csv: csv };
        if let Some(prefix) = &prefix {
            let sql = volume.map_or_else(|| io::read_to_string(io::stdin()), Ok)?;
            let queries = (&*sql, then.as_deref());
            return chain::ask(&connect, client, (prefix, when.at()), queries, printer).await;
        }
        anyhow::ensure!(then.is_none(), "--then needs --prefix");
        let volume: VolumeName = volume.unwrap_or_default().parse()?;
        let at = match when.at() {
            At::Head => At::Head,
            past => At::Lsn(client.snapshot(volume.as_str(), past).await?.head().lsn),
        };
        let stream = Stream::new(connect.nodes()?, volume).at(at);
        let is_interactive = sql.is_none() && io::stdin().is_terminal();
        let shell = Shell::new(stream, printer, is_interactive);
        match &sql {
            Some(sql) => shell.run(sql.as_bytes()).await,
            None => shell.run(io::stdin()).await,
        }
    })
}
