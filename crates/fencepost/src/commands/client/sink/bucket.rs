//! A prefix in a bucket as the target. It has neither a lock nor a rename.
//!
//! In place of the lock, each run claims the checkpoint with a new epoch, and every put of it is
//! conditional on the version before. So an older run can commit nothing more, however late its
//! requests arrive. In place of the rename, a file is copied and then deleted. A committed file has
//! one name and one content, so any run may repeat that at any time.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use fencepost_bucket::{
    Condition, Race, S3Bucket, S3Options, Store, SystemHost, Version, prove_conditions,
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::RETRY_AFTER;
use super::checkpoint::{CHECKPOINT, Checkpoint, Claim, Move, NOT_EMPTY, PENDING, TAKEN, epoch_of};
use crate::commands::client::follow::warn;

/// A dead run's last put can beat one claim. Only a live run keeps doing so.
const CLAIMS_MAX: usize = 3;
/// One lost answer leaves a trial of conditional puts undecided.
const TRIALS_MAX: usize = 5;
/// Each of these files is in memory while it is copied.
const COPIES_MAX: usize = 4;

pub struct Bucket {
    store: Store,
    /// That of the checkpoint which this run wrote last.
    version: Version,
    /// Once it is cancelled, a failed request is an error.
    give_up: CancellationToken,
}

impl Bucket {
    pub async fn open(
        url: &str,
        role_credentials: bool,
        give_up: CancellationToken,
    ) -> Result<(Self, Checkpoint)> {
        let connect = |url: &str| -> Result<Store> {
            let bucket = S3Bucket::new(&S3Options::from_env(url, role_credentials))?;
            Ok(Store::new(Arc::new(bucket), SystemHost::shared()))
        };
        // A failure at the start is more likely a wrong name or key than an outage.
        let at_once = CancellationToken::new();
        at_once.cancel();
        let mut bucket = Self { store: connect(url)?, version: Version::new(), give_up: at_once };
        bucket.refuse_strangers().await?;
        let (checkpoint, epoch) = bucket.claim().await?;
        bucket.delete_pending_before(epoch).await?;
        // Under this name, the next run deletes what a crash leaves of it.
        prove(&connect(&format!("{}/{PENDING}/{epoch}-trial", url.trim()))?).await?;
        Ok((Self { give_up, ..bucket }, checkpoint))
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

    /// Gives the checkpoint, and this run's epoch.
    async fn claim(&mut self) -> Result<(Checkpoint, u64)> {
        for _ in 0..CLAIMS_MAX {
            let (mut checkpoint, condition) = match self.store.get(CHECKPOINT).await? {
                Some(found) => (Checkpoint::parse(&found.bytes)?, Condition::Is(found.version)),
                None => (Checkpoint::default(), Condition::Absent),
            };
            // The claim lists no files, so those of the checkpoint before it must be in place.
            self.publish(checkpoint.take_moves()).await?;
            let epoch = checkpoint.claim.map_or(1, |claim| claim.epoch + 1);
            checkpoint.claim = Some(Claim { epoch, nonce: rand::random() });
            let json = checkpoint.to_json().into();
            if let Race::Won(version) = self.store.put(CHECKPOINT, json, condition).await? {
                self.version = version;
                return Ok((checkpoint, epoch));
            }
        }
        bail!(TAKEN)
    }

    /// Those of later epochs stay: this run may have been replaced already.
    async fn delete_pending_before(&self, epoch: u64) -> Result<()> {
        let keys = self.store.list(&format!("{PENDING}/")).await?.into_iter().map(|it| it.key);
        let strays = keys.filter(|key| epoch_of(key).is_some_and(|of| of < epoch));
        Ok(self.store.delete(&Vec::from_iter(strays)).await?)
    }

    /// Writes a file, unless it is there already.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Result<()> {
        match self.retry(|| self.store.create(path, bytes.clone())).await? {
            Race::Won(_) => Ok(()),
            Race::Lost(_) => bail!("{path} exists, and {CHECKPOINT} does not account for it"),
        }
    }

    pub async fn commit(&mut self, checkpoint: &mut Checkpoint) -> Result<()> {
        let (json, last) = (Bytes::from(checkpoint.to_json()), Condition::Is(self.version.clone()));
        match self.retry(|| self.store.put(CHECKPOINT, json.clone(), last.clone())).await? {
            Race::Won(version) => self.version = version,
            Race::Lost(_) => bail!(TAKEN),
        }
        self.publish(checkpoint.take_moves()).await
    }

    /// Moves committed files into place. One that is no longer pending has been moved.
    async fn publish(&self, moves: Vec<Move>) -> Result<()> {
        let copy = async |Move { from, to }| {
            if let Some(file) = self.retry(|| self.store.get(&from)).await? {
                self.create(&to, file.bytes).await?;
            }
            anyhow::Ok(from)
        };
        let copies = stream::iter(moves).map(copy).buffer_unordered(COPIES_MAX);
        let copied: Vec<_> = copies.try_collect().await?;
        self.retry(|| self.store.delete(&copied)).await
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

/// Refuses a store on which two runs could both commit.
async fn prove(store: &Store) -> fencepost_core::Result<()> {
    for _ in 1..TRIALS_MAX {
        match prove_conditions(store).await {
            Err(fencepost_core::Error::Unavailable(_)) => sleep(RETRY_AFTER).await,
            verdict => return verdict,
        }
    }
    prove_conditions(store).await
}
