//! A dry run lets a fork stand in for each volume.

use std::{collections::HashSet, fmt};

use anyhow::{Context, Result, bail, ensure};
use fencepost_client::{Client, ErrorKind, Event, Lsn, VolumeName};
use fencepost_core::limits::NAME_CHARS_MAX;
use fencepost_history::Periods;
use tokio::time::{Duration, timeout};
use xxhash_rust::xxh3::xxh3_64;

/// No feed of the volumes' own prefix gets these.
pub const PREFIX: &str = Periods::DRY_RUN_PREFIX;
pub const INTERRUPTED: &str = "the dry run was interrupted";
/// Each other `migrate` deletes a fork at most a few times.
const TRIES_MAX: usize = 3;
const LOG_COMMITS: u32 = 1000;
const LISTING_TIME_MAX: Duration = Duration::from_secs(10);

/// The fork has commits of another dry run, which has gone on after this one replaced its fork.
#[derive(Debug)]
struct Rival;

impl std::error::Error for Rival {}

impl fmt::Display for Rival {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("another dry run has written to the fork")
    }
}

/// Runs `work` on a fork of the volume, and deletes that, also once the command is to `stop`.
/// It gets the fork's name and its first LSN.
pub async fn on_fork<T>(
    client: &Client,
    volume: &VolumeName,
    stop: impl Future<Output = ()>,
    work: impl AsyncFn(VolumeName, Lsn) -> Result<T>,
) -> Result<T> {
    let (name, mut stop) = (name_for(volume), std::pin::pin!(stop));
    let rehearse = async {
        for _ in 0..TRIES_MAX {
            delete(client, &name).await.with_context(|| format!("cannot rehearse in {name}"))?;
            let start = match client.latest(volume.as_str()).await? {
                state if state.exists() => client.fork(volume.as_str(), state, &name).await?,
                _ => client.latest(&name).await?.lsn,
            };
            let outcome = tokio::select! {
                outcome = work(name.parse()?, start) => outcome,
                () = &mut stop => bail!(INTERRUPTED),
            };
            // The scripts may have run on an empty volume, which says nothing of the real one.
            let was_deleted = has_commit(client, &name, start, |it| it.head.deleted).await?;
            if !was_deleted && !outcome.as_ref().is_err_and(anyhow::Error::is::<Rival>) {
                return outcome;
            }
        }
        bail!("another command keeps using {name}; is a second dry run under way?")
    };
    let outcome = rehearse.await;
    delete(client, &name).await.with_context(|| format!("cannot delete {name}")).and(outcome)
}

/// The last step of some work [on a fork](on_fork). It has that start again, unless each commit since
/// `start` has a note of its own.
pub async fn refuse_rivals(
    client: &Client,
    fork: &VolumeName,
    start: Lsn,
    is_own: impl Fn(&str) -> bool,
) -> Result<()> {
    ensure!(!has_commit(client, fork.as_str(), start, |it| !is_own(&it.note)).await?, Rival);
    Ok(())
}

async fn has_commit(
    client: &Client,
    name: &str,
    mut after: Lsn,
    is_sought: impl Fn(&Event) -> bool,
) -> Result<bool> {
    loop {
        let commits = client.log(name, after, LOG_COMMITS).await?;
        match commits.last() {
            None => return Ok(false),
            Some(_) if commits.iter().any(&is_sought) => return Ok(true),
            Some(last) => after = last.head.lsn,
        }
    }
}

/// Deletes the forks that a dry run of these volumes, or of their `prefix`, has left by being killed.
pub async fn tidy(client: &Client, prefix: Option<&str>, volumes: &[VolumeName]) -> Result<()> {
    // A run on named volumes needs neither the right to list, nor a proxy that lets a listing pass.
    let Ok(Ok((left, _))) = timeout(LISTING_TIME_MAX, client.list_partly(PREFIX)).await else {
        return Ok(());
    };
    let names = HashSet::<_>::from_iter(volumes.iter().map(name_for));
    for name in left.iter().map(|(name, _)| name.as_str()) {
        if names.contains(name) || prefix.is_some_and(|it| name[PREFIX.len()..].starts_with(it)) {
            delete(client, name).await.with_context(|| format!("cannot delete {name}"))?;
        }
    }
    Ok(())
}

/// The fork that stands in for a volume. A deleted name is kept for ever, so each run uses the same.
pub fn name_for(volume: &VolumeName) -> String {
    let mut name = format!("{PREFIX}{volume}");
    if name.len() > NAME_CHARS_MAX {
        let hash = format!("{:016x}", xxh3_64(name.as_bytes()));
        name.replace_range(NAME_CHARS_MAX - hash.len().., &hash);
    }
    name
}

async fn delete(client: &Client, name: &str) -> fencepost_client::Result<()> {
    match client.delete(name).await {
        Err(error) if matches!(error.kind(), ErrorKind::NoSuchVolume { .. }) => Ok(()),
        deleted => deleted.map(drop),
    }
}
