//! Where the sink writes, so that files and cursors advance together.
//!
//! A file is first written to `.pending`, where no query looks. One atomic write of `checkpoint.json`
//! then commits the cursors with the list of those files, and only after that are they moved into place.
//! After a crash, the listed files are moved and all others deleted, as their rows will come again.

use std::path::Path;

use anyhow::{Result, bail};
use tokio_util::sync::CancellationToken;

use super::{bucket::Bucket, checkpoint::Checkpoint, folder::Folder};

pub enum Target {
    Folder(Folder),
    Bucket(Bucket),
}

impl Target {
    /// Finishes what the last run left undone, and gives its checkpoint.
    ///
    /// From then on, a bucket that fails is tried again until `give_up` is cancelled.
    pub async fn open(
        name: &Path,
        role_credentials: bool,
        give_up: CancellationToken,
    ) -> Result<(Self, Checkpoint)> {
        let text = name.to_string_lossy();
        match scheme(text.trim_start()) {
            None => Folder::open(name).map(|(folder, found)| (Self::Folder(folder), found)),
            Some(scheme) if scheme.eq_ignore_ascii_case("s3") => {
                let (bucket, found) = Bucket::open(&text, role_credentials, give_up).await?;
                Ok((Self::Bucket(bucket), found))
            }
            Some(_) => {
                bail!("give s3://BUCKET/PREFIX, or a folder; put ./ before one with this name")
            }
        }
    }

    /// Stores a file at the path that [`Checkpoint::add_file`] gave.
    pub async fn stage(&self, path: &str, file: Vec<u8>) -> Result<()> {
        match self {
            Self::Folder(folder) => folder.stage(path, &file),
            Self::Bucket(bucket) => bucket.create(path, file.into()).await,
        }
    }

    /// Saves the checkpoint, and makes its files appear.
    pub async fn commit(&mut self, checkpoint: &mut Checkpoint) -> Result<()> {
        match self {
            Self::Folder(folder) => folder.commit(checkpoint),
            Self::Bucket(bucket) => bucket.commit(checkpoint).await,
        }
    }
}

/// That of a URL, also of one that lacks a slash.
fn scheme(text: &str) -> Option<&str> {
    let (scheme, _) = text.split_once(":/")?;
    (!scheme.contains('/')).then_some(scheme)
}
