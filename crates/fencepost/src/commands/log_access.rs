//! The file that tells a process how to reach log buckets. No key is ever stored in a bucket.
//!
//! It is a JSON object with an entry for each bucket, which has the usual `AWS_` variables:
//!
//! ```json
//! { "s3://log-a/prod": { "AWS_REGION": "eu-west-1", "AWS_ACCESS_KEY_ID": "..." } }
//! ```

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use fencepost_bucket::{Mark, RollCall, S3Options, Store, probe_listing};
use fencepost_core::{Error, Result};
use fencepost_log::{LogSetting, Provenance, refuse_a_log_bucket};
use futures::future::{join_all, try_join};
use tokio::time::{Instant, sleep, timeout};

pub const LOOK_GAP: Duration = Duration::from_millis(500);
/// A node starts without a word from a log bucket that takes longer.
const START_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct LogAccess {
    pub file: PathBuf,
    pub role_credentials: bool,
}

impl LogAccess {
    /// Reads the file each time, so that a running node can be given one more bucket.
    pub fn options(&self, location: &str) -> Result<S3Options> {
        let file = &self.file;
        let bad =
            |why: String| Error::Invalid(format!("--log-access names {}: {why}", file.display()));
        let text = std::fs::read_to_string(file).map_err(|error| bad(error.to_string()))?;
        // The parser's own words could quote a key.
        let entries: BTreeMap<String, BTreeMap<String, String>> =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| {
                bad(format!(
                    "line {} is wrong; it takes JSON such as {{\"s3://BUCKET/PREFIX\": \
                     {{\"AWS_REGION\": \"us-east-1\"}}}}",
                    error.line()
                ))
            })?;
        for (url, variables) in entries {
            let unknown = variables.keys().find(|name| !S3Options::is_variable(name)).cloned();
            let options =
                S3Options::from_variables(&url, self.role_credentials, variables.into_iter());
            if options.place().map_err(|error| bad(error.to_string()))? == location {
                let misspelt = |name| bad(format!("{location} has the unknown variable {name}"));
                return unknown.map(misspelt).map_or(Ok(options), Err);
            }
        }
        Err(bad(format!("it has no entry for {location}")))
    }
}

/// Asks the nodes through this prefix, and gives the first to answer in time. None of a copy's can.
pub async fn answers(store: &Store) -> Result<Vec<Mark>> {
    let (mut call, began) = (RollCall::for_access(store, &[]).await?, Instant::now());
    while !call.silent().await?.is_empty()
        && call.answers.is_empty()
        && began.elapsed() < Mark::ANSWER_TIME
    {
        sleep(LOOK_GAP).await;
    }
    Ok(call.answers)
}

/// A copy of a cluster would write to the original's log buckets, and read its commits from them. An
/// unknown address is settled by asking the nodes through it.
pub async fn refuse_a_copy(store: &Store) -> Result<LogSetting> {
    let setting = LogSetting::load(store).await?;
    match setting.provenance(store).await? {
        Provenance::Unknown if !answers(store).await?.is_empty() => {
            LogSetting::vouch(store, &[store.address()]).await
        }
        provenance => check_original(store, provenance).map(|()| setting),
    }
}

/// The same for a command that writes nothing, and so can ask no node.
pub async fn refuse_what_may_be_a_copy(store: &Store) -> Result<()> {
    check_original(store, LogSetting::load(store).await?.provenance(store).await?)
}

/// Fails with advice unless the prefix is the original.
pub fn check_original(store: &Store, provenance: Provenance) -> Result<()> {
    let salvage = "give it a log of its own with `fencepost log-buckets --salvage`";
    Err(Error::Invalid(match provenance {
        Provenance::Original => return Ok(()),
        Provenance::Copy => format!(
            "this prefix is a copy of a cluster that has log buckets, and must not use the \
             original's; {salvage}"
        ),
        Provenance::Unknown => format!(
            "the cluster has log buckets, and has never been reached as {}. If that is the \
             original, use the nodes' endpoint, or say so once with `fencepost log-buckets --moved` \
             at this one. If it is a copy, {salvage}",
            store.address()
        ),
    }))
}

/// A node that could not use them would be offered lanes, and fail each takeover. It starts without any
/// one of them, since that may be the one that is lost.
pub async fn check_node(store: &Store) -> Result<()> {
    let (setting, ()) = &try_join(refuse_a_copy(store), refuse_a_log_bucket(store)).await?;
    let logs = setting.buckets.iter().map(|it| Ok((&it.location, store.elsewhere(&it.location)?)));
    let logs: Vec<_> = logs.collect::<Result<_>>()?;
    let try_one = async |(location, log): &(&String, Store)| {
        let tried = async {
            probe_listing(log).await?;
            setting.vouch_for(store, location).await?;
            setting.check_address(store, location).await
        };
        match timeout(START_PATIENCE, tried).await {
            Ok(Err(Error::Invalid(why))) => Some(format!("{location}: {why}")),
            _ => None,
        }
    };
    match &Vec::from_iter(join_all(logs.iter().map(try_one)).await.into_iter().flatten())[..] {
        [] => {}
        [one] => tracing::warn!("this node cannot use the log bucket {one}"),
        more => {
            let why = more.join("; ");
            return Err(Error::Invalid(format!("too few log buckets can be used ({why})")));
        }
    }
    Ok(())
}
