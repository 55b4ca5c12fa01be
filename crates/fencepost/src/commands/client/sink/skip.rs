//! `fencepost skip`: the only way past a commit whose rows a consumer has not handled.

use std::{ops::RangeInclusive, path::PathBuf};

use anyhow::Result;
use clap::builder::BoolishValueParser;
use fencepost::{Client, Lsn, VolumeName};
use serde_json::json;

use super::notices;
use crate::commands::{client::Run, output::Output};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("whose").required(true)))]
pub struct Args {
    /// The volume.
    volume: VolumeName,
    /// The commit just after the cursor, or several from there.
    #[arg(value_name = "LSN[-LAST]", value_parser = lsns)]
    commits: RangeInclusive<Lsn>,
    /// Moves this named consumer's cursor.
    #[arg(long, env = "FENCEPOST_CONSUMER", value_name = "NAME", group = "whose")]
    consumer: Option<String>,
    /// Moves the cursor of the sink that writes to this folder, or to this s3://BUCKET/PREFIX.
    #[arg(
        long,
        env = "FENCEPOST_SINK",
        hide_env_values = true,
        value_name = "TARGET",
        group = "whose"
    )]
    sink: Option<PathBuf>,
    /// Why, for those who later find the gap.
    #[arg(long, env = "FENCEPOST_REASON", default_value = "")]
    reason: String,
    /// Without keys for the bucket, ask the cloud's metadata service for this machine's role.
    #[arg(long, env = "FENCEPOST_ROLE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    role_credentials: bool,
}

fn lsns(text: &str) -> Result<RangeInclusive<Lsn>, &'static str> {
    let lsn = |text: &str| text.trim().parse().map(Lsn).map_err(|_| "give 12, or 12-15");
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(lsn(first)?..=lsn(last)?)
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        if let Some(name) = &self.consumer {
            client.skip(name, &self.volume, self.commits.clone(), &self.reason).await?;
        }
        if let Some(target) = &self.sink {
            notices::print_from_now()?;
            let (volume, commits) = (&self.volume, self.commits.clone());
            fencepost_sink::skip(
                client,
                target,
                self.role_credentials,
                volume,
                commits,
                &self.reason,
            )
            .await?;
        }
        let (volume, (first, last)) = (self.volume, self.commits.into_inner());
        let commits = if first == last { first.to_string() } else { format!("{first}-{last}") };
        out.receipt(
            json!({"volume": volume, "first": first, "last": last}),
            format_args!("Skipped LSN {commits} of {volume}, and recorded the gap."),
        );
        Ok(())
    }
}
