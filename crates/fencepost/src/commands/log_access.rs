//! The file that tells a process how to reach log buckets. No key is ever stored in a bucket.
//!
//! It is a JSON object with an entry for each bucket, which has the usual `AWS_` variables:
//!
//! ```json
//! { "s3://log-a/prod": { "AWS_REGION": "eu-west-1", "AWS_ACCESS_KEY_ID": "..." } }
//! ```

use std::{collections::BTreeMap, path::PathBuf};

use fencepost_bucket::{S3Options, Store};
use fencepost_core::{Error, Result};
use fencepost_log::LogSetting;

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

/// A copy of a cluster would write to the original's log buckets, and read its commits from them.
pub async fn refuse_a_copy(store: &Store) -> Result<LogSetting> {
    let setting = LogSetting::load(store).await?;
    match setting.is_of_a_copy(store).await? {
        false => Ok(setting),
        true => Err(Error::Invalid(
            "this prefix is a copy of a cluster that has log buckets, and must not use the \
             original's; give it a log of its own with `fencepost log-buckets --salvage`"
                .into(),
        )),
    }
}

/// A node that could not reach them would be offered lanes, and fail each takeover.
pub async fn check_node(store: &Store) -> Result<()> {
    let setting = refuse_a_copy(store).await?;
    setting.buckets.iter().try_for_each(|it| store.elsewhere(&it.location).map(drop))
}
