//! A prefix in a bucket as the target. Every put of the checkpoint is conditional on the version before.
//!
//! A bucket has no rename, so a file is copied and then deleted. A committed file has one name and
//! one content, so any run may repeat that at any time.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use fencepost_bucket::{
    Condition, Race, S3Bucket, S3Options, Store, SystemHost, Version, prove_conditions,
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::RETRY_AFTER;
use super::checkpoint::{CHECKPOINT, Move, NOT_EMPTY, PENDING};
use crate::warn;

/// One lost answer leaves a trial of conditional puts undecided.
const TRIALS_MAX: usize = 5;
/// Each of these files is in memory while it is copied.
const COPIES_MAX: usize = 4;

pub struct Bucket {
    url: String,
    role_credentials: bool,
    store: Store,
    /// Once it is cancelled, a failed request is an error.
    pub give_up: CancellationToken,
}

impl Bucket {
    pub async fn open(url: &str, role_credentials: bool) -> Result<Self> {
        // Checked first, so that no message repeats a password.
        let has_login =
            url.split_once('@').is_some_and(|(login, _)| login.matches(':').count() > 1);
        ensure!(!has_login, "give the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        // A failure at the start is more likely a wrong name or key than an outage.
        let give_up = CancellationToken::new();
        give_up.cancel();
        let store = connect(url, role_credentials)?;
        let bucket = Self { url: url.trim().into(), role_credentials, store, give_up };
        bucket.refuse_strangers().await.map(|()| bucket)
    }

    /// Refuses a store on which two runs could both commit. It tries that under `path`.
    pub async fn prove(&self, path: &str) -> Result<()> {
        let store = connect(&format!("{}/{path}", self.url), self.role_credentials)?;
        for _ in 1..TRIALS_MAX {
            match prove_conditions(&store).await {
                Err(fencepost_core::Error::Unavailable(_)) => sleep(RETRY_AFTER).await,
                verdict => return Ok(verdict?),
            }
        }
        Ok(prove_conditions(&store).await?)
    }

    async fn refuse_strangers(&self) -> Result<()> {
        if self.store.get(CHECKPOINT).await?.is_none() {
            let keys = Vec::from_iter(self.store.list("").await?.into_iter().map(|it| it.key));
            let is_pending = |key: &String| key.split('/').next() == Some(PENDING);
            // Another run may have begun meanwhile.
            let has_begun = keys.iter().any(|key| key == CHECKPOINT);
            ensure!(has_begun || keys.iter().all(is_pending), NOT_EMPTY);
        }
        Ok(())
    }

    /// The checkpoint.
    pub async fn read(&self) -> Result<Option<(Bytes, Version)>> {
        let found = self.retry(|| self.store.get(CHECKPOINT)).await?;
        Ok(found.map(|found| (found.bytes, found.version)))
    }

    /// Replaces the checkpoint if it is still `last`, and gives the new version.
    pub async fn replace(&self, last: Option<&Version>, json: Bytes) -> Result<Option<Version>> {
        let condition = last.cloned().map_or(Condition::Absent, Condition::Is);
        match self.retry(|| self.store.put(CHECKPOINT, json.clone(), condition.clone())).await? {
            Race::Won(version) => Ok(Some(version)),
            Race::Lost(_) => Ok(None),
        }
    }

    pub async fn pending(&self) -> Result<Vec<String>> {
        Ok(self.pending_sizes().await?.into_keys().collect())
    }

    async fn pending_sizes(&self) -> Result<BTreeMap<String, usize>> {
        self.files(&format!("{PENDING}/")).await
    }

    /// All that is under a folder, with the sizes.
    pub async fn files(&self, folder: &str) -> Result<BTreeMap<String, usize>> {
        let listed = self.retry(|| self.store.list(folder)).await?;
        Ok(listed.into_iter().map(|it| (it.key, it.size_bytes as usize)).collect())
    }

    pub async fn get(&self, path: &str, size_bytes: usize) -> Result<Option<Bytes>> {
        Ok(self.retry(|| self.store.get_large(path, size_bytes)).await?.map(|file| file.bytes))
    }

    pub async fn delete(&self, paths: &[String]) -> Result<()> {
        self.retry(|| self.store.delete(paths)).await
    }

    /// Writes a file, unless it is there already.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Result<()> {
        match self.retry(|| self.store.create(path, bytes.clone())).await? {
            Race::Won(_) => Ok(()),
            Race::Lost(_) => bail!("{path} exists, and {CHECKPOINT} does not account for it"),
        }
    }

    /// Moves committed files into place. One that is no longer pending has been moved.
    pub async fn publish(&self, moves: Vec<Move>) -> Result<()> {
        if moves.is_empty() {
            return Ok(());
        }
        let sizes = self.pending_sizes().await?;
        let copy = async |Move { from, to }| {
            let size_bytes = sizes.get(&from).copied().unwrap_or_default();
            if let Some(file) = self.get(&from, size_bytes).await? {
                self.create(&to, file).await?;
                // At once, as until then another run would put it back if it were moved away.
                self.delete(&[from]).await?;
            }
            Ok(())
        };
        stream::iter(moves).map(copy).buffer_unordered(COPIES_MAX).try_collect().await
    }

    async fn retry<T, F>(&self, request: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = fencepost_core::Result<T>>,
    {
        loop {
            match request().await {
                Err(error) if !self.give_up.is_cancelled() => warn(&error),
                answer => return Ok(answer?),
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

fn connect(url: &str, role_credentials: bool) -> Result<Store> {
    let bucket = S3Bucket::new(&S3Options::from_env(url, role_credentials))?;
    Ok(Store::new(Arc::new(bucket), SystemHost::shared()).over_any_link())
}
