//! What differs between two states of a volume.

use std::sync::Arc;

use fencepost_core::{Commit, Error, Head, Lsn, PageNo, PageSet, Result, VolumeName, Write};
use fencepost_service::{At, Service};
use futures::{StreamExt, TryStreamExt, future::try_join, stream::BoxStream};
use tokio::time::{Instant, timeout_at};

use super::streams::{scan_bytes, scan_persistently};
use super::{Caller, DEADLINE, ENTRIES_MAX, jobs::persist};

/// The pages whose content differs. A page that only one of the states has differs.
#[derive(Clone)]
pub struct Diff {
    pub from: Head,
    pub to: Head,
    pub pages: PageSet,
}

impl Caller {
    pub async fn diff(&self, volume: &VolumeName, from: Lsn, to: Lsn) -> Result<Diff> {
        let deadline = Instant::now() + DEADLINE;
        let head = |lsn| self.head(volume, At::Lsn(lsn));
        let (from, to) = try_join(head(from), head(to)).await?;
        let key = (volume.clone(), from.lsn, to.lsn);
        let ticket = self.client().transfer(2 * scan_bytes(from.page_count.min(to.page_count)))?;
        let (service, volume) = (self.service().clone(), volume.clone());
        let job = self.node().diffs.join(key, async move |_| {
            let _held = ticket;
            let sizes = from.page_count.min(to.page_count)..from.page_count.max(to.page_count);
            let mut runs = vec![sizes];
            let mut changed = changed(&service, &volume, from, to).await?;
            while let Some(writes) = changed.try_next().await? {
                runs.extend(writes.iter().map(|write| write.page..write.page + 1));
            }
            Ok(Diff { from, to, pages: runs.into() })
        });
        let job = self.node().observer.readiness.while_bucket_answers(job);
        let late = "the comparison is still running; ask this node again for its result";
        let result =
            timeout_at(deadline, job).await.map_err(|_| Error::Unavailable(late.into()))?;
        result.unwrap_or_else(|| Err(Error::Unavailable("this node cannot read its bucket".into())))
    }
}

/// The pages that both states have with different content, as they are in `to`.
pub async fn changed(
    service: &Arc<dyn Service>,
    volume: &VolumeName,
    from: Head,
    to: Head,
) -> Result<BoxStream<'static, Result<Vec<Write>>>> {
    let touched = touched(service, volume, from, to).await?;
    let pairs = scan_persistently(service, volume, from.lsn, touched.clone())
        .zip(scan_persistently(service, volume, to.lsn, touched));
    let differing = pairs.map(|(before, after)| {
        let pairs = before?.into_iter().zip(after?);
        Ok(pairs.filter(|(before, after)| before != after).map(|(_, after)| after).collect())
    });
    Ok(differing.boxed())
}

/// Of the pages that both states have, those that may differ.
async fn touched(
    service: &Arc<dyn Service>,
    volume: &VolumeName,
    from: Head,
    to: Head,
) -> Result<PageSet> {
    let common = from.page_count.min(to.page_count);
    let (mut cursor, last) = (from.lsn.min(to.lsn), from.lsn.max(to.lsn));
    if last.since(cursor) > u64::from(common) {
        // Comparing every page is less work than reading the commits.
        return Ok(std::iter::once(0..common).collect());
    }
    let mut touched = PageSet::default();
    while cursor < last {
        let limit = ENTRIES_MAX.min(last.since(cursor) as usize);
        let commits = persist(|| service.commits(volume, cursor, limit)).await?;
        touched = with_altered(&touched, &commits, common);
        cursor = commits.last().map_or(cursor, |last| last.lsn());
    }
    Ok(touched)
}

/// `pages`, and those before `end` that the commits wrote or cut off.
pub fn with_altered(pages: &PageSet, commits: &[Arc<Commit>], end: PageNo) -> PageSet {
    let mut runs = Vec::from(pages.runs());
    for commit in commits {
        runs.extend_from_slice(commit.changes.pages().runs());
        runs.push(commit.cut());
    }
    runs.into_iter().map(|run| run.start..run.end.min(end)).collect()
}
