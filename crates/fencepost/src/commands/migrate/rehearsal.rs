//! `fencepost migrate --dry-run`: lets a fork stand in for each volume.

use anyhow::{Context, Result};
use fencepost::{Client, ErrorKind, VolumeName};
use fencepost_core::limits::NAME_CHARS_MAX;
use fencepost_history::Periods;
use xxhash_rust::xxh3::xxh3_64;

/// No feed of the volumes' own prefix gets these.
pub const PREFIX: &str = Periods::DRY_RUN_PREFIX;

/// Runs `migrate` on a fork of the volume, and deletes that.
pub async fn on_fork<T>(
    client: &Client,
    volume: &VolumeName,
    migrate: impl AsyncFnOnce(VolumeName) -> Result<T>,
) -> Result<T> {
    // A deleted volume's name is kept for ever, so each run uses the same.
    let mut name = format!("{PREFIX}{volume}");
    if name.len() > NAME_CHARS_MAX {
        let hash = format!("{:016x}", xxh3_64(name.as_bytes()));
        name.replace_range(NAME_CHARS_MAX - hash.len().., &hash);
    }
    let delete = async || match client.delete(&name).await {
        Err(error) if matches!(error.kind(), ErrorKind::NoSuchVolume { .. }) => Ok(()),
        deleted => deleted.map(drop),
    };
    delete().await.with_context(|| format!("cannot rehearse in {name}"))?;
    let state = client.latest(volume.as_str()).await?;
    if state.exists() {
        client.fork(volume.as_str(), state, &name).await?;
    }
    let outcome = migrate(name.parse()?).await;
    let deleted = delete().await.with_context(|| format!("cannot delete {name}"));
    outcome.and_then(|outcome| deleted.map(|()| outcome))
}
