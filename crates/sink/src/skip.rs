//! Moves a sink to files past commits whose rows it cannot write.

use std::{ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, ensure};
use fencepost_client::{At, Client, Cursor, ErrorKind, Gap, Lsn, VolumeName};
use tokio_util::sync::CancellationToken;

use super::checkpoint::{Purpose, Role, Staged, Step};
use super::target::{Target, now, shown};
use super::{stream, table::encode_gap};

/// Moves the cursor of the sink that writes to this folder or bucket past the commits just after it,
/// and records the gap. For Kafka or a web hook, use [`Client::skip`].
pub async fn skip(
    client: &Client,
    target: &Path,
    role_credentials: bool,
    volume: &VolumeName,
    commits: RangeInclusive<Lsn>,
    reason: &str,
) -> Result<()> {
    ensure!(
        stream::split_url(&target.to_string_lossy()).is_none(),
        "a sink to Kafka or a web hook keeps its cursors in a consumer; give --consumer NAME"
    );
    let (first, last) = commits.into_inner();
    let gap = Gap { volume: volume.clone(), first, last, time: now(), reason: reason.into() };
    let recorded = record(client, target, role_credentials, gap).await;
    recorded.with_context(|| format!("cannot skip in {}", shown(target)))
}

/// The gap's file and the cursor are one step, like any other of the target's.
async fn record(client: &Client, target: &Path, role_credentials: bool, gap: Gap) -> Result<()> {
    let from_now = fencepost_client::Follow::new().volume(gap.volume.as_str(), None);
    let heads = super::follow_heads(client, from_now).await?;
    gap.check(heads.cursors().next().map_or(Lsn::EMPTY, |(_, head)| head))?;
    let at_once = CancellationToken::new();
    at_once.cancel();
    let mut target = Target::open(target, Role::Guest, None, role_credentials, at_once).await?;
    let from = target.checkpoint().cursor(&gap.volume)?;
    gap.check_follows(from.lsn)?;
    // A skip must neither hide that the bucket was put back, nor keep a later start from seeing it.
    checked(client, &gap.volume, from).await?;
    let to = checked(client, &gap.volume, gap.last.into()).await?;
    let files = vec![Staged { path: target.stage(encode_gap(&gap)?).await?, shape: None }];
    let step = Step { cursors: vec![(gap.volume, from.lsn, to)], files, purpose: Purpose::Skip };
    ensure!(target.commit(step).await?, "its cursor has just moved; see fencepost.gaps there");
    Ok(())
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
