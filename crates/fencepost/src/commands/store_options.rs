//! The options of every command that opens the bucket itself.

use std::path::PathBuf;

use anyhow::Context;
use fencepost_bucket::{Identity, S3Options, Store, SystemHost, open_bucket};
use fencepost_log::refuse_a_log_bucket;

use super::connect::{Refusal, fail};
use super::log_access::{LogAccess, refuse_a_copy};

#[derive(clap::Args)]
pub struct StoreOptions {
    /// The bucket. AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY say
    /// how to reach it.
    #[arg(long, env = "FENCEPOST_STORE", value_name = "s3://BUCKET/PREFIX")]
    pub store: String,

    /// Without keys, ask the cloud's metadata service for this machine's role.
    #[arg(long, env = "FENCEPOST_ROLE_CREDENTIALS", value_parser = clap::builder::BoolishValueParser::new())]
    role_credentials: bool,

    /// A file with the endpoints and keys of log buckets.
    #[arg(long, env = "FENCEPOST_LOG_ACCESS", value_name = "FILE")]
    log_access: Option<PathBuf>,
}

impl StoreOptions {
    pub fn s3(&self) -> S3Options {
        S3Options::from_env(&self.store, self.role_credentials)
    }

    /// Checks the options. It sends no request.
    pub fn open(&self) -> anyhow::Result<Store> {
        self.open_on(SystemHost::shared()).map(Store::over_any_link)
    }

    pub fn open_on(
        &self,
        host: std::sync::Arc<dyn fencepost_bucket::Host>,
    ) -> anyhow::Result<Store> {
        let store = Store::new(open_bucket(&self.s3())?, host);
        Ok(match self.log_access() {
            Some(access) => store.reaching(move |location| open_bucket(&access.options(location)?)),
            None => store,
        })
    }

    pub fn log_access(&self) -> Option<LogAccess> {
        Some(LogAccess { file: self.log_access.clone()?, role_credentials: self.role_credentials })
    }

    /// Opens the bucket of a backup.
    pub fn open_backup(&self, url: &str) -> anyhow::Result<Store> {
        let (options, is_own) = self.backup_s3(url);
        let bucket = match is_own {
            false => open_bucket(&options)?,
            true => open_bucket(&options).context(
                "the backup's bucket takes only the variables that start with FENCEPOST_BACKUP_AWS_",
            )?,
        };
        Ok(Store::new(bucket, SystemHost::shared()).over_any_link())
    }

    /// The options of a backup's bucket, and whether they are its own. If any `FENCEPOST_BACKUP_AWS_`
    /// variable is set, only those apply, so that one store's keys are never mixed with another's
    /// settings.
    pub fn backup_s3(&self, url: &str) -> (S3Options, bool) {
        let own = std::env::vars_os().filter_map(|(name, value)| {
            let name = name.to_str()?.strip_prefix("FENCEPOST_BACKUP_")?.to_owned();
            Some((name, value.into_string().ok()?))
        });
        let own = S3Options::from_variables(url, self.role_credentials, own);
        match own.settings.is_empty() {
            true => (S3Options::from_env(url, self.role_credentials), false),
            false => (own, true),
        }
    }

    /// Refuses a prefix that no node has set up, as its name is probably mistyped.
    pub async fn open_existing(&self) -> anyhow::Result<(Store, Identity)> {
        let (store, identity) = self.open_even_a_copy().await?;
        refuse_a_copy(&store).await?;
        Ok((store, identity))
    }

    /// The same, but it may be a copy that still names the original's log buckets.
    pub async fn open_even_a_copy(&self) -> anyhow::Result<(Store, Identity)> {
        let store = self.open()?;
        let identity = Identity::find(&store).await;
        if identity.as_ref().is_err_and(|error| !error.is_transient()) {
            refuse_a_log_bucket(&store).await?;
        }
        let identity = identity?.with_context(|| {
            format!("no node has used {} yet; check the name, or start a node first", self.store)
        })?;
        Ok((store, identity))
    }

    /// The same for a command that writes what nodes read. It refuses a cluster whose nodes could not.
    pub async fn open_to_change(&self) -> anyhow::Result<(Store, Identity)> {
        let (store, identity) = self.open_existing().await?;
        Identity::refuse_old_store(&store).await?;
        Ok((store, identity))
    }
}

/// Changes a setting in the bucket. A put that has failed may still land, and a later step may fail
/// once it has. So if the bucket fails here, the process ends as after an unknown outcome.
pub async fn change<T>(
    steps: impl Future<Output = fencepost_core::Result<T>>,
) -> anyhow::Result<T> {
    match steps.await {
        Err(error) if error.is_transient() => {
            let message =
                format!("the change may have taken effect; run the command again: {error}");
            fail(&Refusal { code: "outcome_unknown".into(), message }.into(), false)
        }
        outcome => Ok(outcome?),
    }
}
