//! `fencepost fork`.

use anyhow::{Result, anyhow, ensure};
use fencepost::{Client, ErrorKind, VolumeName};
use futures::{StreamExt, stream};
use serde_json::json;

use super::{Run, When};
use crate::commands::connect::{Refusal, report};
use crate::commands::output::Output;

const AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The volume to start from.
    source: String,
    /// One name or several, each new or deleted. All get the same state.
    #[arg(required = true)]
    new: Vec<VolumeName>,
    #[command(flatten)]
    when: When,
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { source, new, when } = &self;
        let state = *client.snapshot(source, when.at()).await?.head();
        ensure!(state.exists(), "{source} did not exist then, so it has no pages");
        let fork = async |name: &'_ VolumeName| {
            (name.clone(), client.fork(source, state, name.as_str()).await)
        };
        let (mut forks, mut failures) = (stream::iter(new).map(fork).buffered(AT_ONCE), Vec::new());
        while let Some((volume, forked)) = forks.next().await {
            match forked {
                Ok(lsn) => out.receipt(
                    json!({"volume": volume, "lsn": lsn, "parent": source, "parent_lsn": state.lsn}),
                    format_args!("Forked {source} at LSN {} as {volume}.", state.lsn),
                ),
                Err(error) => failures.push((volume, error)),
            }
        }
        // The last one decides the exit code, and an unknown outcome matters most.
        failures.sort_by_key(|(_, it)| matches!(it.kind(), ErrorKind::OutcomeUnknown { .. }));
        let mut failures = failures.into_iter().map(|(volume, error)| match error.kind() {
            ErrorKind::Conflict { .. } => {
                anyhow!(Refusal {
                    code: error.kind().code().into(),
                    message: format!("{volume} exists; a fork needs a new or deleted name")
                })
            }
            _ => anyhow!(error).context(format!("cannot make {volume}")),
        });
        let last = failures.next_back();
        failures.for_each(|it| report(&it, out.json));
        last.map_or(Ok(()), Err)
    }
}
