//! Makes a past state the head again, by one commit that writes pages of that state.
//!
//! Such a commit gives exactly the past state on any head, provided that it writes every page that
//! may differ there. So on a busy volume the slow part, the upload, comes first, while writers go
//! on. A short turn then checks that they have touched no page that the upload lacks. If they
//! have, the restore uploads more: in the turn if that is quick, and otherwise before the next one.
//! The last resort is every page, which no writer can outdate.

use std::{sync::Arc, time::Duration};

use fencepost_access::Pass;
use fencepost_core::rows::Origin;
use fencepost_core::{
    Attributes, Base, Changes, Commit, CommitId, Cursor, Error, Have, Head, Lsn, PageSet, Proposal,
    Resize, Result, Tip, VolumeName, Write, zero_page,
};
use fencepost_service::{At, Outcome, Service, Transaction};
use futures::{StreamExt, TryStreamExt, future::join, stream::BoxStream};
use tokio::time::{Instant, sleep, timeout};

use super::compare::{changed, with_altered};
use super::jobs::{Clients, persist};
use super::streams::scan_persistently;
use super::{Caller, ENTRIES_MAX, UPLOAD_BYTES, settle};

/// The longest that a restore keeps writers waiting at a time.
const TURN: Duration = Duration::from_secs(3);
/// An upload that took less than this can be made again within a turn.
const QUICK_UPLOAD: Duration = Duration::from_secs(1);
/// After a turn that came to nothing, the writers that waited get this long.
const TURN_GAP: Duration = Duration::from_secs(1);
/// The uploads and turns after which a restore gives up.
const ROUNDS_MAX: usize = 8;

/// A request to make the state at `target` the head again.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Restore {
    pub volume: VolumeName,
    pub target: Cursor,
    pub id: CommitId,
    pub base: Cursor,
    /// Whether it also undoes the commits that follow `base`. Otherwise they are a conflict.
    pub undo_later: bool,
    /// Names the turn that its client holds for it.
    pub tip: Option<Tip>,
}

impl Caller {
    pub async fn restore(&self, request: Restore) -> Result<Lsn> {
        self.grant().may_replace(&request.volume)?;
        if request.undo_later && request.tip.is_some() {
            return Err(Error::Invalid("with undo_later, a restore takes its own turn".into()));
        }
        if request.undo_later && request.id.is_stand_in() {
            let why = "undo_later needs an id, or each sending would undo the newest commits again";
            return Err(Error::Invalid(why.into()));
        }
        let (service, ticket) = (self.service().clone(), self.client().transfer(UPLOAD_BYTES)?);
        let (id, pass) = (request.id.clone(), self.grant().clone());
        let job = self.node().restores.join(request.clone(), async move |clients| {
            let _held = ticket;
            restore(service, request, pass, clients).await
        });
        let job = self.node().observer.readiness.while_bucket_answers(job);
        settle(id.clone(), async { job.await.unwrap_or(Err(Error::OutcomeUnknown { id })) }).await
    }
}

async fn restore(
    service: Arc<dyn Service>,
    request: Restore,
    pass: Pass,
    clients: Clients,
) -> Result<Lsn> {
    let Restore { volume, target, base, .. } = &request;
    let head = fresh_lsn(&*service, volume).await?;
    if base.lsn > head {
        // Clients take `invalid` to mean that no sending was saved. This head rests on a lease, so
        // it cannot prove that.
        return Err(Error::NoSuchLsn { lsn: base.lsn, head });
    }
    if base.lsn < head && !request.undo_later {
        // It can only follow its base directly, so this settles it without an upload.
        let next = match service.commits(volume, base.lsn, 1).await {
            Err(expired @ Error::Expired { .. }) => {
                return request.earlier_sending(&*service, base.lsn.next()).await?.ok_or(expired);
            }
            next => next?,
        };
        return match next.first() {
            Some(next) if request.is_saved_as(next)? => Ok(next.lsn()),
            Some(next) if request.id.is_stand_in() && next.attributes.note() == request.note() => {
                Err(Error::Identical { head, lsn: next.lsn() })
            }
            _ => Err(Error::Conflict { head }),
        };
    }
    let state = async |cursor: &Cursor| {
        let state = service.head(volume, At::Lsn(cursor.lsn)).await?;
        cursor.check(volume, &state).map(|()| state).map_err(|_| Error::Conflict { head })
    };
    let (from, to) = match join(state(base), state(target)).await {
        (Ok(_), Err(expired @ Error::Expired { .. }))
        | (Err(expired @ Error::Expired { .. }), _) => {
            return request.earlier_sending(&*service, head).await?.ok_or(expired);
        }
        (from, to) => (from?, to?),
    };
    if to.deleted {
        let lsn = to.lsn;
        let why =
            format!("{volume} was deleted at LSN {lsn}; restore an earlier LSN, or delete it");
        return Err(Error::Invalid(why));
    }
    let job = Job { service, request, pass, to };
    match job.request.undo_later {
        true => job.on_any_head(from, head, clients).await,
        false => job.on_base(from).await,
    }
}

async fn fresh_lsn(service: &dyn Service, volume: &VolumeName) -> Result<Lsn> {
    match service.head(volume, At::Head).await {
        Err(Error::NoSuchVolume { head, .. }) if head != Lsn::EMPTY => Ok(head),
        other => Ok(other?.lsn),
    }
}

impl Restore {
    fn note(&self) -> String {
        format!("{}{}", Origin::RESTORE_NOTE, self.target.lsn)
    }

    /// Where one was saved, if that was by `head`.
    async fn earlier_sending(&self, service: &dyn Service, head: Lsn) -> Result<Option<Lsn>> {
        let mut after = self.base.lsn;
        while after < head {
            let commits = persist(|| service.commits(&self.volume, after, ENTRIES_MAX)).await;
            if let Err(Error::Expired { oldest }) = commits {
                let upto = oldest.clamp(after.next(), head);
                for (state, kept) in
                    persist(|| service.attributes(&self.volume, after, upto)).await?
                {
                    if kept.are_receipt_of(&self.id) {
                        return self.check_same(&kept).map(|()| Some(state.lsn));
                    }
                    after = state.lsn;
                }
                continue;
            }
            for commit in commits? {
                if self.is_saved_as(&commit)? {
                    return Ok(Some(commit.lsn()));
                }
                after = commit.lsn();
            }
        }
        Ok(None)
    }

    /// Whether an earlier sending made this commit.
    fn is_saved_as(&self, commit: &Commit) -> Result<bool> {
        if commit.id == self.id {
            self.check_same(&commit.attributes)?;
        }
        Ok(commit.id == self.id)
    }

    fn check_same(&self, saved: &Attributes) -> Result<()> {
        let reused = || Error::Invalid("that id names another commit".into());
        (saved.note() == self.note()).then_some(()).ok_or_else(reused)
    }
}

struct Job {
    service: Arc<dyn Service>,
    request: Restore,
    /// That of the request which began it. The job can outlast both.
    pass: Pass,
    /// The state to bring back.
    to: Head,
}

/// What a restore knows of the commits after its base.
struct Progress {
    /// The state after the last one that it has read.
    seen: Head,
    /// Every page of the target that may differ in that state. Pages past its end count as zeros.
    needed: PageSet,
    /// Where an earlier sending was saved.
    saved: Option<Lsn>,
}

/// Pages of the target, ready to commit. They are deleted if they are dropped unused.
struct Upload {
    service: Arc<dyn Service>,
    volume: VolumeName,
    changes: Option<Changes>,
    took: Duration,
}

impl Upload {
    fn pages(&self) -> PageSet {
        self.changes.as_ref().map(Changes::pages).unwrap_or_default()
    }

    fn covers(&self, needed: &PageSet) -> bool {
        let pages = self.pages();
        self.changes.is_some() && pages.union(needed) == pages
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(Changes::Bulk(bulk)) = self.changes.take() {
            self.service.discard(&self.volume, *bulk);
        }
    }
}

impl Job {
    async fn on_base(&self, from: Head) -> Result<Lsn> {
        let mut upload = self.upload_difference(from).await?;
        persist(|| async { self.check_pass() }).await?;
        // The writes rest on the base alone, so what the turn has committed on top of that is a conflict.
        let tip = self.request.tip.map(|tip| Tip { position: 0, ..tip });
        self.service.commit(self.proposal(Base { tip, ..from.into() }, &mut upload)).await
    }

    /// Each proposal demands the very state up to which its job has looked for the id. So however
    /// many nodes run this request, it is saved once.
    async fn on_any_head(&self, base: Head, head: Lsn, clients: Clients) -> Result<Lsn> {
        let mut progress = Progress { seen: base, needed: PageSet::default(), saved: None };
        self.read_up_to(head, &mut progress).await?;
        if let Some(lsn) = progress.saved {
            return Ok(lsn);
        }
        let mut upload = self.upload_difference(progress.seen).await?;
        progress.needed = upload.pages();
        let mut has_widened = false;
        for _ in 0..ROUNDS_MAX {
            let head = persist(|| fresh_lsn(&*self.service, &self.request.volume)).await?;
            self.read_up_to(head, &mut progress).await?;
            if let Some(lsn) = progress.saved {
                return Ok(lsn);
            }
            if !upload.covers(&progress.needed) && upload.took > QUICK_UPLOAD {
                if std::mem::replace(&mut has_widened, true) {
                    progress.needed = std::iter::once(0..self.to.page_count).collect();
                }
                upload = self.upload_pages(&progress.needed).await?;
            } else if let Some(lsn) = self.try_turn(&mut progress, &mut upload, &clients).await? {
                return Ok(lsn);
            } else {
                sleep(TURN_GAP).await;
            }
        }
        let why = "the restore was too slow for each of its turns; use a node nearer the bucket";
        Err(Error::Unavailable(why.into()))
    }

    /// `None` if it saved nothing, and another round may.
    async fn try_turn(
        &self,
        progress: &mut Progress,
        upload: &mut Upload,
        clients: &Clients,
    ) -> Result<Option<Lsn>> {
        let turn = persist(|| async {
            self.check_pass()?;
            // Otherwise a restore that was given up long ago would undo the sales made since.
            Ok(match clients.one_waits().await {
                true => Some(self.service.begin(&self.request.volume, Some(TURN), &[]).await?),
                false => None,
            })
        });
        let abandoned = || Error::Unavailable("nobody waits for the restore".into());
        let turn = turn.await?.ok_or_else(abandoned)?;
        let commit = async {
            match timeout(TURN, self.prepare(&*turn, progress, upload)).await {
                Ok(Ok(true)) => {}
                Ok(Err(error)) => return Err(error),
                Ok(Ok(false)) | Err(_) => return Ok(None),
            }
            self.check_pass()?;
            let proposal = self.proposal(turn.base(), upload);
            Ok(match turn.commit(proposal, None).await? {
                Outcome::Done(lsn) => Some(lsn),
                Outcome::Again(_) => None,
            })
        };
        match commit.await {
            // Another node's copy makes the id `invalid`. The next round reads that commit.
            Err(Error::Invalid(_) | Error::Unavailable(_) | Error::Overloaded(_)) => Ok(None),
            Err(error) if error.is_conflict() => Ok(None),
            outcome => outcome,
        }
    }

    /// Whether `upload` now gives the target on top of what the turn sees.
    async fn prepare(
        &self,
        turn: &dyn Transaction,
        progress: &mut Progress,
        upload: &mut Upload,
    ) -> Result<bool> {
        let since = turn.commits_since(Have { state: progress.seen, behind_max: u64::MAX }).await?;
        self.read_up_to(since.from.lsn, progress).await?;
        // The last of these commits may yet be lost, so only their pages are kept for another round.
        let mut at_tip = Progress { needed: progress.needed.clone(), ..*progress };
        self.note(&since.commits, &mut at_tip)?;
        progress.needed = at_tip.needed;
        let tip = since.commits.last().map_or(since.from, |last| last.head);
        if at_tip.saved.is_some() || !at_tip.seen.is_same(&tip) {
            return Ok(false);
        }
        if !upload.covers(&progress.needed) && upload.took <= QUICK_UPLOAD {
            // This stays if the turn ends first.
            upload.took = TURN;
            *upload = self.upload_pages(&progress.needed).await?;
        }
        Ok(upload.covers(&progress.needed))
    }

    async fn read_up_to(&self, durable: Lsn, progress: &mut Progress) -> Result<()> {
        while progress.seen.lsn < durable && progress.saved.is_none() {
            let after = progress.seen.lsn;
            let limit = ENTRIES_MAX.min(durable.since(after) as usize);
            let commits = persist(|| self.service.commits(&self.request.volume, after, limit));
            self.note(&commits.await?, progress)?;
        }
        Ok(())
    }

    /// Takes in those of the commits that it has not seen.
    fn note(&self, commits: &[Arc<Commit>], progress: &mut Progress) -> Result<()> {
        let unseen = &commits[commits.partition_point(|it| it.lsn() <= progress.seen.lsn)..];
        progress.needed = with_altered(&progress.needed, unseen, self.to.page_count);
        for commit in unseen {
            if !commit.follows_checksum(progress.seen.checksum) {
                return Err(Error::Conflict { head: commit.lsn() });
            }
            if self.request.is_saved_as(commit)? {
                progress.saved = Some(commit.lsn());
            }
            progress.seen = commit.head;
        }
        Ok(())
    }

    /// Growing makes zeros, and to write those too would be a conflict for other writers of pages
    /// that did not change.
    async fn upload_difference(&self, from: Head) -> Result<Upload> {
        let changed = changed(&self.service, &self.request.volume, from, self.to).await?;
        let is_needed = |write: &Write| write.data != zero_page();
        let regrown = self
            .scan(std::iter::once(from.page_count..self.to.page_count).collect())
            .map_ok(move |writes| writes.into_iter().filter(is_needed).collect());
        self.upload(changed.chain(regrown).boxed()).await
    }

    async fn upload_pages(&self, pages: &PageSet) -> Result<Upload> {
        self.upload(self.scan(pages.clone())).await
    }

    fn scan(&self, pages: PageSet) -> BoxStream<'static, Result<Vec<Write>>> {
        scan_persistently(&self.service, &self.request.volume, self.to.lsn, pages)
    }

    async fn upload(&self, writes: BoxStream<'static, Result<Vec<Write>>>) -> Result<Upload> {
        let (began, volume) = (Instant::now(), self.request.volume.clone());
        let changes = Some(self.service.upload(&volume, writes).await?);
        Ok(Upload { service: self.service.clone(), volume, changes, took: began.elapsed() })
    }

    fn check_pass(&self) -> Result<()> {
        self.pass.may_replace(&self.request.volume)
    }

    /// It uses the upload up, since the engine deletes that of a commit that it refuses.
    fn proposal(&self, base: Base, upload: &mut Upload) -> Proposal {
        let mut attributes =
            Attributes::with_note(self.request.note()).and_origin(Some(Origin::Restore));
        attributes.set_author(self.pass.subject());
        Proposal {
            volume: self.request.volume.clone(),
            id: self.request.id.clone(),
            base,
            reads: None,
            changes: upload.changes.take().expect("an upload is proposed once"),
            resize: Resize::To(self.to.page_count),
            attributes,
        }
    }
}
