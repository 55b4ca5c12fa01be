//! `fencepost bench`.

use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use fencepost_bench::{Options, Report};

use super::output::unless_pipe_closed;
use super::signals::interruption;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Prints one JSON object as the last line.
    #[arg(long, global = true, env = "FENCEPOST_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Adds up what the parts of one run wrote with --save.
    Merge {
        /// One file for each part.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Is one till of a run. The benchmark starts these itself.
    #[command(hide = true)]
    Worker,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let report = match &args.command {
        Some(Command::Merge { files }) => fencepost_bench::merge(files)?,
        Some(Command::Worker) => return fencepost_bench::work(),
        None => measure(&args.options)?,
    };
    let text = if args.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    let printed = std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes());
    unless_pipe_closed(printed.map_err(Into::into))?;
    report.ensure_clean()
}

#[tokio::main]
async fn measure(options: &Options) -> anyhow::Result<Report> {
    tokio::select! {
        report = fencepost_bench::run(options) => report,
        () = interruption()? => anyhow::bail!("interrupted"),
    }
}
