//! Where sinks write, so that files and cursors advance together.
//!
//! A file is first written to `.pending`, where no query looks. One compare-and-swap of
//! `checkpoint.json` then commits the cursors with the list of those files, and only after that are
//! they moved into place. Whoever reads a checkpoint moves its files before it writes the next.
//!
//! A step is committed only if each of its volumes is still where the step began. That alone keeps
//! each row in one file, however many runs write, and whatever they believe about their shares.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use fencepost_bucket::{SystemHost, Version};
use fencepost_client::Timestamp;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use super::checkpoint::{
    Checkpoint, Move, Role, Staged, Step, TAKEN, TableOptions, parse_path, pending_path,
};
use super::{audit::Audit, bucket::Bucket, folder::Folder};

/// Spreads out the runs that lost a race for the checkpoint.
const LOSER_SPREAD: Duration = Duration::from_millis(100);

/// So many files are in memory during an audit.
const AUDITS_MAX: usize = 16;

/// One run's view of a target.
pub struct Target {
    place: Place,
    role: Role,
    /// `None` for a guest.
    options: Option<TableOptions>,
    epoch: u64,
    /// As it was last seen. Its files are in place.
    checkpoint: Checkpoint,
    version: Option<Version>,
    files_staged: u64,
}

enum Place {
    Folder(Folder),
    Bucket(Bucket),
}

impl Target {
    /// Joins the target's runs, and finishes what earlier ones left undone.
    ///
    /// From then on, a bucket that fails is tried again until `give_up` is cancelled.
    pub async fn open(
        name: &Path,
        role: Role,
        options: Option<TableOptions>,
        role_credentials: bool,
        give_up: CancellationToken,
    ) -> Result<Self> {
        let text = name.to_string_lossy();
        let place = match scheme(text.trim_start()) {
            None => Place::Folder(Folder::open(name, role)?),
            Some(scheme) if scheme.eq_ignore_ascii_case("s3") => {
                Place::Bucket(Bucket::open(&text, role_credentials).await?)
            }
            Some(_) => {
                bail!("give s3://BUCKET/PREFIX, or a folder; put ./ before one with this name")
            }
        };
        let checkpoint = Checkpoint::default();
        let mut target =
            Self { place, role, options, epoch: 0, checkpoint, version: None, files_staged: 0 };
        target.read().await?;
        ensure!(role != Role::Guest || !target.checkpoint.is_new(), "no sink has written to it");
        target.join().await?;
        if let Place::Bucket(bucket) = &mut target.place {
            // Under this name, a later run deletes what a crash leaves of it.
            bucket.prove(&pending_path(target.epoch, "trial")).await?;
            bucket.give_up = give_up;
        }
        Ok(target)
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Learns what other runs have committed. Fails if another has replaced this one.
    pub async fn refresh(&mut self) -> Result<()> {
        self.read().await?;
        ensure!(
            self.options.as_ref().is_none_or(|options| self.checkpoint.takes(&options.tables)),
            "another `fencepost sink` has changed its tables; give this one the same --table"
        );
        if !self.checkpoint.has_run(self.epoch) {
            ensure!(self.role == Role::Worker && !self.checkpoint.has_lone_run(), TAKEN);
            self.join().await?;
        }
        Ok(())
    }

    /// Stores a file where it waits for its checkpoint, and gives that path.
    pub async fn stage(&mut self, file: Vec<u8>) -> Result<String> {
        self.files_staged += 1;
        let path = pending_path(self.epoch, self.files_staged);
        match &self.place {
            Place::Folder(folder) => folder.stage(&path, &file)?,
            Place::Bucket(bucket) => bucket.create(&path, file.into()).await?,
        }
        Ok(path)
    }

    /// Makes a step's files appear, and moves its cursors. With `false`, go on from the checkpoint's
    /// cursors: another run came first, or else the step was committed and the answer was lost.
    pub async fn commit(&mut self, step: Step) -> Result<bool> {
        while let Some(next) = self.checkpoint.after(&step, self.epoch, now())? {
            if self.replace(next).await? {
                return Ok(true);
            }
            self.refresh().await?;
        }
        self.discard(step.files).await?;
        Ok(false)
    }

    /// Deletes files that no checkpoint will list.
    pub async fn discard(&self, files: Vec<Staged>) -> Result<()> {
        self.place.delete(Vec::from_iter(files.into_iter().map(|file| file.path))).await
    }

    async fn join(&mut self) -> Result<()> {
        let mut audit = Audit::default();
        loop {
            let mut next = self.checkpoint.clone();
            if let Some(last_file) = next.audited_in_part().filter(|_| self.role != Role::Guest)
                // Only format 2 spelt a column twice, and the first file is the oldest.
                && self.place.audit(&mut audit, 1).await?
                && audit.has_format_2()
                && self.place.audit(&mut audit, last_file).await?
            {
                next.clear(&audit)?;
            }
            if let Some(last_file) = next.unaudited().filter(|_| self.role != Role::Guest)
                && !(self.place.audit(&mut audit, last_file).await? && next.clear(&audit)?)
            {
                next.check_spellings()?;
                tracing::warn!(
                    "files that an earlier release wrote have been moved away, so nothing \
                     shows whether sums over them leave out fractions."
                );
            }
            self.options.iter().try_for_each(|options| next.select(options, self.role))?;
            self.epoch = next.join(self.role, now());
            if self.replace(next).await? {
                break;
            }
            self.read().await?;
        }
        let mut strays = match &self.place {
            Place::Folder(folder) => folder.pending()?,
            Place::Bucket(bucket) => bucket.pending().await?,
        };
        strays.retain(|path| self.checkpoint.disowns(path));
        self.place.delete(strays).await
    }

    async fn read(&mut self) -> Result<()> {
        let found = match &self.place {
            Place::Folder(folder) => folder.read()?,
            Place::Bucket(bucket) => bucket.read().await?,
        };
        match found {
            Some((_, version)) if self.version.as_ref() == Some(&version) => Ok(()),
            Some((json, version)) => self.adopt(Checkpoint::parse(&json)?, version).await,
            None if self.version.is_some() => bail!("its checkpoint.json has vanished"),
            None => Ok(()),
        }
    }

    async fn replace(&mut self, mut next: Checkpoint) -> Result<bool> {
        let (json, last) = (next.seal(rand::random()), self.version.as_ref());
        let won = match &self.place {
            Place::Folder(folder) => folder.replace(last, &json)?,
            Place::Bucket(bucket) => bucket.replace(last, json.into()).await?,
        };
        let Some(version) = won else {
            tokio::time::sleep(LOSER_SPREAD.mul_f64(rand::random())).await;
            return Ok(false);
        };
        self.adopt(next, version).await.map(|()| true)
    }

    async fn adopt(&mut self, mut checkpoint: Checkpoint, version: Version) -> Result<()> {
        self.place.publish(checkpoint.take_moves()).await?;
        (self.checkpoint, self.version) = (checkpoint, Some(version));
        Ok(())
    }
}

impl Place {
    /// Adds the files up to `last_file` that the audit lacks. False if some have been moved away.
    async fn audit(&self, audit: &mut Audit, last_file: u64) -> Result<bool> {
        let files = match self {
            Self::Folder(folder) => folder.files()?,
            Self::Bucket(bucket) => bucket.files("").await?,
        };
        let found = files.iter().filter_map(|(path, size_bytes)| {
            parse_path(path).map(|(number, folder)| (number, (folder, path, *size_bytes)))
        });
        let found = BTreeMap::from_iter(found);
        let lacking = (1..=last_file).filter(|number| !audit.has_file(*number));
        let lacking = lacking.map(|number| found.get_key_value(&number));
        let Some(lacking) = lacking.collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        if !lacking.is_empty() {
            tracing::info!("Reading {} files that an earlier release wrote.", lacking.len());
        }
        let reads = stream::iter(lacking).map(async |(number, &(folder, path, size_bytes))| {
            let file = match self {
                Self::Folder(folder) => folder.get(path)?,
                Self::Bucket(bucket) => bucket.get(path, size_bytes).await?,
            };
            anyhow::Ok((*number, folder, path, file))
        });
        let mut reads = reads.buffer_unordered(AUDITS_MAX);
        while let Some((number, folder, path, file)) = reads.try_next().await? {
            let Some(file) = file else { return Ok(false) };
            audit.add(number, folder, file).with_context(|| format!("cannot read {path}"))?;
        }
        Ok(true)
    }

    async fn publish(&self, moves: Vec<Move>) -> Result<()> {
        match self {
            Self::Folder(folder) => folder.publish(moves),
            Self::Bucket(bucket) => bucket.publish(moves).await,
        }
    }

    async fn delete(&self, paths: Vec<String>) -> Result<()> {
        match self {
            Self::Folder(folder) => folder.delete(&paths),
            Self::Bucket(bucket) => bucket.delete(&paths).await,
        }
    }
}

pub fn now() -> Timestamp {
    SystemHost::shared().now()
}

/// A target's name for a message. A URL that is no plain bucket's may hold a secret anywhere.
pub fn shown(name: &Path) -> String {
    let text = name.to_string_lossy();
    match scheme(text.trim_start()) {
        Some(scheme) if !scheme.eq_ignore_ascii_case("s3") || text.contains('@') => {
            "that URL".into()
        }
        _ => text.into(),
    }
}

/// That of a URL, also of one that lacks a slash.
fn scheme(text: &str) -> Option<&str> {
    let (scheme, _) = text.split_once(":/")?;
    (!scheme.contains('/')).then_some(scheme)
}
