//! The checks that buckets pass before the log goes to them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use fencepost_bucket::{Identity, Mark, S3Options, Store, any_data, refuse_nesting};
use fencepost_bucket::{probe_size, prove_conditions};
use fencepost_log::{LogBucket, LogSetting};
use futures::future::try_join;

use super::{Args, call_roll};
use crate::commands::output::printable;

/// The buckets that the arguments name, and the addresses at which the nodes reach the new ones.
pub async fn admit(
    store: &Store,
    args: &Args,
    old: &LogSetting,
) -> Result<(Vec<LogBucket>, Vec<String>)> {
    if args.urls.is_empty() {
        return Ok(Default::default());
    }
    LogSetting::require_format()?;
    let access = args.store.log_access().context("name a file with their keys in --log-access")?;
    let options = args.urls.iter().map(|url| access.options(url));
    let options = options.collect::<fencepost_core::Result<Vec<_>>>()?;
    // A server may have any number of endpoints, so only their names tell two buckets apart.
    let name = |url: &str| url.split('/').nth(2).map(str::to_lowercase);
    let names = args.urls.iter().map(|url| name(url));
    let same = "two of these may be one bucket, and would be lost together; give each log bucket a \
                name of its own";
    ensure!(BTreeSet::from_iter(names).len() == args.urls.len(), same);
    let (mut buckets, mut new) = (Vec::new(), Vec::new());
    for (location, options) in args.urls.iter().zip(&options) {
        // One that stays need not be reached, or no bucket could be replaced while another is down.
        match old.buckets.iter().find(|it| it.location == *location) {
            Some(staying) => buckets.push(staying.clone()),
            None => {
                ensure!(
                    name(location) != name(&args.store.s3().place()?),
                    "{location} may lie in the main bucket, and would be lost, copied or put back \
                     with it; give each log bucket a name of its own"
                );
                new.push(location.clone());
                buckets.push(try_new(store, location, options).await.with_context(|| {
                    format!("nothing was changed, as {location} cannot be a log bucket")
                })?);
            }
        }
    }
    ensure!(BTreeSet::from_iter(buckets.iter().map(|it| it.identity)).len() == buckets.len(), same);
    if new.is_empty() {
        return Ok((buckets, Vec::new()));
    }
    // A node without access could not take a lane, and would hold up the failover of any.
    let mut reached = Vec::new();
    for Mark { address, refusal, reaches, .. } in
        call_roll(store, args, &new).await.context("nothing was changed")?
    {
        if let Some(why) = refusal {
            let why = printable(&format!("the node at {address} has no access: {why}"));
            bail!("nothing was changed, as {why}");
        }
        reached.extend(reaches);
    }
    Ok((buckets, reached))
}

async fn try_new(store: &Store, location: &str, options: &S3Options) -> Result<LogBucket> {
    let log = store.elsewhere(location)?;
    refuse_nesting(options).await?;
    if log.get(Identity::KEY).await?.is_none()
        && let Some(key) = any_data(&log).await?
    {
        bail!("it has {key}, which may be another cluster's; choose an empty prefix");
    }
    try_join(prove_conditions(&log), probe_size(&log)).await?;
    Ok(LogBucket::establish(store, location).await?)
}
