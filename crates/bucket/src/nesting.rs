//! Keeps a command from writing into a cluster's own folders.

use fencepost_core::{Error, Result};

use crate::{Identity, S3Options, Store, SystemHost, open_bucket};

/// A cluster takes all that lies in these for its own.
const FOLDERS: [&str; 11] = [
    "bans",
    "consumers",
    "copyings",
    "expiry",
    "lanes",
    "nodes",
    "partitions",
    "pins",
    "probes",
    "shards",
    "witnesses",
];

/// Refuses a prefix in such a folder. Any other place under a cluster's prefix is safe.
pub async fn refuse_nesting(options: &S3Options) -> Result<()> {
    let place = format!("{}/", options.place()?);
    let ends = place.match_indices('/').skip(2).map(|(end, _)| end);
    let is_folder =
        |end: &usize| FOLDERS.iter().any(|it| place[*end..].starts_with(&format!("/{it}/")));
    for end in Vec::from_iter(ends.filter(is_folder)) {
        let url = place[..end].to_owned();
        let above = open_bucket(&S3Options { url: url.clone(), ..options.clone() })?;
        // Keys that are limited to their prefix may not look above it.
        if let Ok(Some(_)) = Store::new(above, SystemHost::shared()).modified(Identity::KEY).await {
            return Err(Error::Invalid(format!(
                "{place} lies in a folder that the cluster at {url} uses; choose a prefix beside it"
            )));
        }
    }
    Ok(())
}
