//! `fencepost skip`: the only way past a commit whose rows a consumer has not handled.

use std::{ops::RangeInclusive, path::Path, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use fencepost::{At, Client, Cursor, ErrorKind, Gap, Lsn, VolumeName};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::checkpoint::{Purpose, Role, Staged, Step};
use super::target::{Target, now, shown};
use super::{stream, table::encode_gap};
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
            ensure!(
                stream::split_url(&target.to_string_lossy()).is_none(),
                "a sink to Kafka or a web hook keeps its cursors in a consumer; give --consumer NAME"
            );
            let skipped = self.skip_in(target, client).await;
            skipped.with_context(|| format!("cannot skip in {}", shown(target)))?;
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

impl Args {
    /// The gap's file and the cursor are one step, like any other of the target's.
    async fn skip_in(&self, target: &Path, client: &Client) -> Result<()> {
        let (volume, (first, last)) = (self.volume.clone(), self.commits.clone().into_inner());
        let gap = Gap { volume, first, last, time: now(), reason: self.reason.clone() };
        let from_now = fencepost::Follow::new().volume(gap.volume.as_str(), None);
        let heads = super::follow_heads(client, from_now).await?;
        gap.check(heads.cursors().next().map_or(Lsn::EMPTY, |(_, head)| head))?;
        let at_once = CancellationToken::new();
        at_once.cancel();
        let mut target =
            Target::open(target, Role::Guest, None, self.role_credentials, at_once).await?;
        let from = target.checkpoint().cursor(&gap.volume)?;
        gap.check_follows(from.lsn)?;
        // A skip must neither hide that the bucket was put back, nor keep a later start from seeing it.
        checked(client, &gap.volume, from).await?;
        let to = checked(client, &gap.volume, last.into()).await?;
        let files = vec![Staged { path: target.stage(encode_gap(&gap)?).await?, shape: None }];
        let step =
            Step { cursors: vec![(gap.volume, from.lsn, to)], files, purpose: Purpose::Skip };
        ensure!(target.commit(step).await?, "its cursor has just moved; see fencepost.gaps there");
        Ok(())
    }
}

/// Compares a cursor with the volume's history, and gives it with its checksum if that can be read.
async fn checked(client: &Client, volume: &VolumeName, cursor: Cursor) -> Result<Cursor> {
    if cursor.lsn == Lsn::EMPTY {
        return Ok(cursor);
    }
    match client.snapshot(volume.as_str(), At::Lsn(cursor.lsn)).await {
        Ok(state) => Ok(cursor.check(volume, state.head()).map(|()| (*state.head()).into())?),
        Err(error) => match error.kind() {
            ErrorKind::Expired { .. } | ErrorKind::Damaged { .. } => Ok(cursor),
            _ => Err(error.into()),
        },
    }
}
