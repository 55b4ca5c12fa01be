//! Finds the generation that a recovery takes.
//!
//! A generation holds every consumer, so it can be large. Each shows a later source than the one
//! before, which lets a search read only a few.

use fencepost_bucket::Store;
use fencepost_core::{Error, Head, Result, Timestamp, VolumeName};
use fencepost_history::History;
use futures::future::try_join_all;

use crate::generation::{Generation, Listing};
use crate::{forks::unless_damaged, settings::Settings, shard::of_backup};

const CACHE_BYTES: usize = 16 << 20;

/// Gives the generation, and those settings of the newest one that a recovery may need.
///
/// With a `time`, it has the commits of the last generation that has none after that time. Of those
/// with the same commits it is the one that was the newest then, or failing that the first. So it
/// undoes a change of consumers or of retention that came while no shop committed.
pub async fn choose(
    backup: &Store,
    time: Option<Timestamp>,
    warn: &dyn Fn(&Error),
) -> Result<(Generation, Settings)> {
    let none = || {
        Error::Invalid("there is no backup under that prefix, or its first has not finished".into())
    };
    let listed = Generation::list(backup).await?;
    let mut search = Search { backup, listed, warn, damaged: Vec::new() };
    let Some(time) = time else {
        let newest = search.listed.last().ok_or_else(none)?;
        let newest = newest.load(backup).await.map_err(of_backup)?;
        return Ok((newest.clone(), newest.settings));
    };
    let (_, newest) = search.last_before(search.listed.len()).await?.ok_or_else(none)?;
    let lasting = Settings::default().for_recovery(&newest.settings);
    drop(newest);
    let end = search.count(search.listed.len(), async |it| Ok(it.last_commit() <= time)).await?;
    let Some((last, latest)) = search.last_before(end).await? else {
        let (_, first) = search.last_before(end + 1).await?.ok_or_else(none)?;
        return Err(Error::Invalid(format!(
            "the backup does not go back that far; its earliest time is {}",
            first.last_commit()
        )));
    };
    if latest.began() <= time {
        return Ok((latest, lasting));
    }
    let history = History::new(backup.clone(), CACHE_BYTES, None);
    let Some(wanted) = heads(&history, &latest).await? else { return Ok((latest, lasting)) };
    let lacks = async |it: &Generation| Ok(heads(&history, it).await?.as_ref() != Some(&wanted));
    let first = search.count(last, lacks).await?;
    let by_then = search.count(last, async |it| Ok(it.began() <= time)).await?;
    match search.last_before(by_then.max(first + 1)).await? {
        Some((_, earlier)) if !lacks(&earlier).await? => Ok((earlier, lasting)),
        _ => Ok((latest, lasting)),
    }
}

/// `None` if they cannot be read.
async fn heads(history: &History, of: &Generation) -> Result<Option<Vec<(VolumeName, Head)>>> {
    let reads = Vec::from_iter(of.shards.values().map(|entry| history.catalog(&entry.history)));
    unless_damaged(try_join_all(reads).await.map(|catalogs| catalogs.concat()))
}

struct Search<'a> {
    backup: &'a Store,
    listed: Vec<Listing>,
    /// Is told of each damaged generation that is passed over.
    warn: &'a dyn Fn(&Error),
    damaged: Vec<usize>,
}

impl Search<'_> {
    /// The last sound generation among the first `end`, with its place.
    async fn last_before(&mut self, end: usize) -> Result<Option<(usize, Generation)>> {
        for (place, listing) in self.listed.iter().enumerate().take(end).rev() {
            if self.damaged.contains(&place) {
                continue;
            }
            match listing.load(self.backup).await {
                Err(damage @ Error::Damaged { .. }) => (self.warn)(&of_backup(damage)),
                loaded => return Ok(Some((place, loaded?))),
            }
            self.damaged.push(place);
        }
        Ok(None)
    }

    /// How many of the first `end` generations come before the first sound one that is not early.
    async fn count(
        &mut self,
        mut end: usize,
        is_early: impl AsyncFn(&Generation) -> Result<bool>,
    ) -> Result<usize> {
        let mut start = 0;
        while start < end {
            let middle = start.midpoint(end);
            match self.last_before(middle + 1).await? {
                Some((place, found)) if !is_early(&found).await? => end = place,
                _ => start = middle + 1,
            }
        }
        Ok(start)
    }
}
