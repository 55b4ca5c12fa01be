//! How far back a backup goes when a run does not say so.
//!
//! That is the longest time that any run has asked for. A shorter one counts only for its own run,
//! or the `--keep 1s` that erases a customer would outlast its purpose.

use std::time::Duration;

use fencepost_bucket::Store;
use fencepost_core::Result;

const FOLDER: &str = "keep/";
pub const KEEP_DEFAULT: Duration = Duration::from_secs(7 * 24 * 3600);

/// `None` for a backup from before 0.6, which may have had any `--keep`.
pub async fn stored(backup: &Store) -> Result<Option<Duration>> {
    let listed = backup.list(FOLDER).await?;
    let seconds = listed.iter().filter_map(|it| it.key.strip_prefix(FOLDER)?.parse().ok());
    Ok(seconds.max().map(Duration::from_secs))
}

/// Has later runs keep at least this much.
pub async fn raise(backup: &Store, keep: Duration) -> Result<()> {
    let keep = Duration::from_secs(keep.max(KEEP_DEFAULT).as_secs());
    if stored(backup).await? < Some(keep) {
        let text = "A backup without --keep goes back the most seconds of any key here.\n";
        backup.create(&format!("{FOLDER}{}", keep.as_secs()), text.into()).await?;
    }
    Ok(())
}
