//! The options that every client command shares, and how such a command ends.

use std::{path::PathBuf, sync::Arc, time::Duration};

use clap::builder::BoolishValueParser;
use fencepost::{Client, Options};
use fencepost_sql_client::Nodes;
pub use fencepost_sql_client::{Refusal, error_code};

use super::output::{json_text, printable, remark, unless_pipe_closed};

/// The exit code of a commit that may or may not be saved.
const EXIT_UNKNOWN: i32 = 3;
/// The error's name and the exit code if SQL has run to its end, and its results cannot be printed.
pub const OUTPUT_LOST: &str = "output_lost";
const EXIT_OUTPUT_LOST: i32 = 4;
/// The same if `revert` has worked on every volume, and has left something.
pub const LEFT: &str = "left";
const EXIT_LEFT: i32 = 5;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connect {
    /// A node's URL. With several, repeated or separated by commas, the first is preferred.
    #[arg(
        long,
        env = "FENCEPOST_NODE",
        value_name = "URL",
        default_value = "http://127.0.0.1:7400"
    )]
    pub node: Vec<String>,
    /// A token from `fencepost token`. The variable keeps it out of the process list.
    #[arg(long, env = "FENCEPOST_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// A file that holds the token. Put a new one there before the old one ends, and the command goes on.
    #[arg(long, env = "FENCEPOST_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// The certificates (PEM) that https nodes are checked against, in place of the system's.
    #[arg(long, env = "FENCEPOST_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// How long to keep trying while nodes fail.
    #[arg(long, env = "FENCEPOST_TIMEOUT", value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    pub timeout: u64,
    /// Prints JSON, one value a line.
    #[arg(long, env = "FENCEPOST_JSON", value_parser = BoolishValueParser::new())]
    pub json: bool,
}

impl Connect {
    /// The nodes as `scheme://host:port`.
    pub fn urls(&self) -> fencepost::Result<Vec<String>> {
        fencepost::node_urls(&self.node.join(","))
    }

    pub fn client(&self) -> fencepost::Result<Client> {
        Client::with_options(&self.urls()?.join(","), self.options()).map(Client::waiting_for_start)
    }

    /// A client for the HTTP face, with the token and the certificates.
    pub fn http(&self, patience: Duration) -> anyhow::Result<reqwest::Client> {
        fencepost_sql_client::http_client(&self.options(), patience)
    }

    /// The nodes, for SQL over HTTP.
    pub fn nodes(&self) -> anyhow::Result<Arc<Nodes>> {
        Nodes::new(&self.node.join(","), &self.options())
    }

    fn options(&self) -> Options {
        let (token, ca_file) = (self.token.clone(), self.ca_file.clone());
        let (token_file, timeout) = (self.token_file.clone(), Duration::from_secs(self.timeout));
        Options { token, token_file, ca_file, timeout }
    }

    /// Runs a command. If it fails, this reports why and ends the process.
    pub fn block_on(
        &self,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // The command has this thread to itself, so it may block on files and pipes.
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let outcome = runtime.block_on(async { command(&self.client()?).await });
        runtime.shutdown_background();
        unless_pipe_closed(outcome).map_err(|error| fail(&error, self.json))
    }
}

/// Reports an error, and ends the process with its exit code.
pub fn fail(error: &anyhow::Error, as_json: bool) -> ! {
    report(error, as_json);
    std::process::exit(match error_code(error) {
        "outcome_unknown" => EXIT_UNKNOWN,
        OUTPUT_LOST => EXIT_OUTPUT_LOST,
        LEFT => EXIT_LEFT,
        _ => 1,
    })
}

/// Writes an error to standard error.
pub fn report(error: &anyhow::Error, as_json: bool) {
    let message = format!("{error:#}");
    if as_json {
        remark(json_text(&serde_json::json!({"error": error_code(error), "message": message})));
    } else {
        remark(format_args!("Error: {}", printable(&message)));
    }
}
