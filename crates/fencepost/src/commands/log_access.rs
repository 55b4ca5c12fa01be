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
use fencepost_log::{LogSetting, Provenance};
use futures::future::join_all;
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
            let options =
                S3Options::from_variables(&url, self.role_credentials, variables.into_iter());
            if options.place().map_err(|error| bad(error.to_string()))? == location {
                return Ok(options);
            }
        }
        Err(bad(format!("it has no entry for {location}")))
    }
}

/// Whether the prefix is the one whose log buckets it names. An unknown address of it is settled by
/// asking the nodes through it: only those of the original can be running.
pub async fn provenance(store: &Store, setting: &LogSetting) -> Result<Provenance> {
    let provenance = setting.provenance(store).await?;
    if provenance == Provenance::Unknown {
        let (mut call, began) = (RollCall::for_access(store, &[]).await?, Instant::now());
        while !call.silent().await?.is_empty()
            && call.answers.is_empty()
            && began.elapsed() < Mark::ANSWER_TIME
        {
            sleep(LOOK_GAP).await;
        }
        if !call.answers.is_empty() {
            return LogSetting::vouch(store, &[store.address()])
                .await
                .map(|_| Provenance::Original);
        }
    }
    Ok(provenance)
}

/// A copy of a cluster would write to the original's log buckets, and read its commits from them.
pub async fn refuse_a_copy(store: &Store) -> Result<LogSetting> {
    let setting = LogSetting::load(store).await?;
    let salvage = "give it a log of its own with `fencepost log-buckets --salvage`";
    Err(Error::Invalid(match provenance(store, &setting).await? {
        Provenance::Original => return Ok(setting),
        Provenance::Copy => format!(
            "this prefix is a copy of a cluster that has log buckets, and must not use the \
             original's; {salvage}"
        ),
        Provenance::Unknown => format!(
            "the cluster has log buckets, and has never been reached as {}. If that is a copy, \
             {salvage}. If it is the original, say so with `fencepost log-buckets --moved`",
            store.address()
        ),
    }))
}

/// A node that could not use them would be offered lanes, and fail each takeover. It starts without any
/// one of them, since that may be the one that is lost.
pub async fn check_node(store: &Store) -> Result<()> {
    let setting = &refuse_a_copy(store).await?;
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
