//! What differs between two states of a volume, and the commit that undoes it.

use std::sync::Arc;

use fencepost_core::rows::Origin;
use fencepost_core::{
    Attributes, Base, CommitId, Error, Head, Lsn, PageSet, Proposal, Resize, Result, Tip,
    VolumeName, Write, zero_page,
};
use fencepost_service::{At, Service};
use futures::{StreamExt, TryStreamExt, future::try_join, stream::BoxStream};
use tokio::time::{Instant, timeout_at};

use super::streams::{scan, scan_bytes};
use super::{Caller, DEADLINE, ENTRIES_MAX, UPLOAD_BYTES, settle};

/// The pages whose content differs. A page that only one of the states has differs.
#[derive(Clone)]
pub struct Diff {
    pub from: Head,
    pub to: Head,
    pub pages: PageSet,
}

/// A request to make the state at `lsn` the head again.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Restore {
    pub volume: VolumeName,
    pub lsn: Lsn,
    pub id: CommitId,
    pub base: Lsn,
    /// Names the turn that its client holds for it.
    pub tip: Option<Tip>,
}

impl Caller {
    pub async fn diff(&self, volume: &VolumeName, from: Lsn, to: Lsn) -> Result<Diff> {
        let deadline = Instant::now() + DEADLINE;
        let head = |lsn| self.head(volume, At::Lsn(lsn));
        let (from, to) = try_join(head(from), head(to)).await?;
        let key = (volume.clone(), from.lsn, to.lsn);
        let ticket = self.client().transfer(2 * scan_bytes(from.page_count.min(to.page_count)))?;
        let (service, volume) = (self.service().clone(), volume.clone());
        let job = self.node().diffs.join(key, async move {
            let _held = ticket;
            let sizes = from.page_count.min(to.page_count)..from.page_count.max(to.page_count);
            let mut runs = vec![sizes];
            let mut changed = changed(&service, &volume, from, to).await?;
            while let Some(writes) = changed.try_next().await? {
                runs.extend(writes.iter().map(|write| write.page..write.page + 1));
            }
            Ok(Diff { from, to, pages: runs.into() })
        });
        let late = "the comparison is still running; ask this node again for its result";
        timeout_at(deadline, job).await.unwrap_or_else(|_| Err(Error::Unavailable(late.into())))
    }

    pub async fn restore(&self, request: Restore) -> Result<Lsn> {
        self.grant().may_write(&request.volume)?;
        let (service, ticket) = (self.service().clone(), self.client().transfer(UPLOAD_BYTES)?);
        let id = request.id.clone();
        let job = self.node().restores.join(request.clone(), async move {
            let _held = ticket;
            restore(&service, request).await
        });
        settle(id, job).await
    }
}

async fn restore(service: &Arc<dyn Service>, request: Restore) -> Result<Lsn> {
    let Restore { volume, lsn, id, base, tip } = request;
    // The writes rest on `base` alone, so what the turn has committed on top of that is a conflict.
    let tip = tip.map(|tip| Tip { position: 0, ..tip });
    let note = format!("{}{lsn}", Origin::RESTORE_NOTE);
    let head = match service.head(&volume, At::Head).await {
        Err(Error::NoSuchVolume { head, .. }) if head != Lsn::EMPTY => head,
        other => other?.lsn,
    };
    if base > head {
        // Clients take `invalid` to mean that no sending was saved. This head rests on a lease, so
        // it cannot prove that.
        return Err(Error::NoSuchLsn { lsn: base, head });
    }
    if base < head {
        // A restore can only follow its base directly, so this settles it without an upload.
        return match service.commits(&volume, base, 1).await?.first() {
            Some(next) if next.id == id && next.attributes.note() == note => Ok(next.lsn()),
            Some(next) if next.id == id => {
                Err(Error::Invalid("that id names another commit".into()))
            }
            Some(next) if id.is_stand_in() && next.attributes.note() == note => {
                Err(Error::Identical { head, lsn: next.lsn() })
            }
            _ => Err(Error::Conflict { head }),
        };
    }
    let state = |lsn| service.head(&volume, At::Lsn(lsn));
    let (from, to) = try_join(state(base), state(lsn)).await?;
    if to.deleted {
        let why =
            format!("{volume} was deleted at LSN {lsn}; restore an earlier LSN, or delete it");
        return Err(Error::Invalid(why));
    }
    let writes = changed(service, &volume, from, to).await?;
    let writes = writes.chain(regrown(service, &volume, from, to));
    let changes = service.upload(&volume, writes.boxed()).await?;
    let resize = Resize::To(to.page_count);
    let attributes = Attributes::with_note(note).and_origin(Some(Origin::Restore));
    service
        .commit(Proposal {
            volume,
            id,
            base: Base { tip, ..base.into() },
            reads: None,
            changes,
            resize,
            attributes,
        })
        .await
}

/// The pages that only `to` has. Growing makes zeros, and to write those too would be a conflict
/// for other writers of pages that did not change.
fn regrown(
    service: &Arc<dyn Service>,
    volume: &VolumeName,
    from: Head,
    to: Head,
) -> BoxStream<'static, Result<Vec<Write>>> {
    let pages = std::iter::once(from.page_count..to.page_count).collect();
    let is_needed = |write: &Write| write.data != zero_page();
    let needed = move |writes: Vec<Write>| writes.into_iter().filter(is_needed).collect();
    scan(service, volume, to.lsn, pages).map_ok(needed).boxed()
}

/// The pages that both states have with different content, as they are in `to`.
async fn changed(
    service: &Arc<dyn Service>,
    volume: &VolumeName,
    from: Head,
    to: Head,
) -> Result<BoxStream<'static, Result<Vec<Write>>>> {
    let touched = touched(service, volume, from, to).await?;
    let pairs = scan(service, volume, from.lsn, touched.clone())
        .zip(scan(service, volume, to.lsn, touched));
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
        let mut runs = Vec::from(touched.runs());
        for commit in service.commits(volume, cursor, limit).await? {
            runs.extend_from_slice(commit.changes.pages().runs());
            runs.push(commit.cut());
            cursor = commit.lsn();
        }
        touched = runs.into_iter().map(|run| run.start..run.end.min(common)).collect();
    }
    Ok(touched)
}
