//! What `fencepost log-buckets` shows.

use anyhow::Result;
use fencepost_bucket::Store;
use fencepost_core::Error;
use fencepost_log::{LogBucket, LogSetting};
use futures::future::{join_all, try_join};

use crate::commands::output::printable;

/// Why the log is not as safe as it should be.
#[derive(PartialEq, Eq)]
pub enum Fault {
    Bucket,
    /// A lane still has its log on other buckets, or on one that has been wiped since.
    Straggler,
    Damage,
}

pub async fn describe(store: &Store) -> Result<(String, Option<Fault>)> {
    let setting = LogSetting::load(store).await?;
    let health = async |bucket: &LogBucket| {
        let is_whole = bucket.is_whole(store).await?;
        setting.check_address(store, &bucket.location).await?;
        Ok::<_, Error>(if is_whole { Some(bucket.try_puts(store).await) } else { None })
    };
    let healths = join_all(setting.buckets.iter().map(health));
    let lanes = try_join(setting.stragglers(store), LogSetting::damaged_lanes(store, &[]));
    let (healths, lanes) = futures::join!(healths, lanes);
    let ((stragglers, damaged), mut lines) = (lanes?, Vec::new());
    for (LogBucket { location, .. }, health) in setting.buckets.iter().zip(&healths) {
        lines.push(match health {
            Ok(Some(Ok(()))) => format!("{location}  whole"),
            Ok(Some(Err(error))) => format!("{location}  cannot be written: {error}"),
            Ok(None) => {
                format!("{location}  has lost its objects; a running node has it join again")
            }
            Err(error) => format!("{location}  cannot be reached: {error}"),
        });
    }
    if lines.is_empty() {
        lines.push("The log is in the main bucket.".into());
    }
    for lane in stragglers.iter().map(|it| it.lane).filter(|it| !damaged.contains(it)) {
        lines.push(format!("Lane {lane} has yet to move there, which takes a running node."));
    }
    lines.extend(damaged.iter().map(|lane| format!("Lane {lane} is damaged.")));
    for location in &setting.former {
        lines.push(match stragglers.iter().any(|it| it.locations.contains(location)) {
            true => format!("{location} is a former log bucket on which a lane still has its log. Keep it."),
            false => format!(
                "{location} is a former log bucket that no lane needs. `erase` looks there until you \
                 have destroyed it, and named it with --lost."
            ),
        });
    }
    let fault = match healths.iter().all(|health| *health == Ok(Some(Ok(())))) {
        _ if !damaged.is_empty() => Some(Fault::Damage),
        true => (!stragglers.is_empty()).then_some(Fault::Straggler),
        false => Some(Fault::Bucket),
    };
    Ok((Vec::from_iter(lines.iter().map(|line| printable(line))).join("\n"), fault))
}
