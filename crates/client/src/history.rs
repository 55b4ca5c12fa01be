//! Volumes and their pasts.

use std::time::Duration;

use fencepost_core::Resize;
use fencepost_proto::{self as proto, DiffRequest, ListRequest, LogRequest, RestoreRequest};

use crate::{
    At, Client, Commit, Cursor, Error, ErrorKind, Head, Lsn, Outcome, PageSet, Result, VolumeName,
    Write,
};
use crate::{commit::random_id, error::Fault};

/// Volumes that one request asks for.
const LIST_VOLUMES_MAX: u32 = 1000;
/// Keeps a busy volume's writers off for the one round trip that a deletion needs.
const DELETE_TURN: Duration = Duration::from_secs(1);

/// A commit, or one part of a large one, as a feed or the log gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The volume that changed.
    pub volume: VolumeName,
    /// The volume after the commit: LSN, size, checksum, time, and whether it was deleted.
    pub head: Head,
    /// The commit's id.
    pub id: String,
    /// The writer's note, or empty.
    pub note: String,
    /// The subject of the token that made the commit, if it had one.
    pub author: Option<String>,
    /// The pages written. Only with [`Detail::Numbers`](crate::Detail::Numbers), and in the log.
    pub pages: PageSet,
    /// With the other details, the new bytes, ascending by page and offset.
    pub writes: Vec<Write>,
    /// With [`Follow::rows`](crate::Follow::rows), the rows that it changed. Otherwise empty.
    pub rows: crate::Rows,
    /// Whether more parts of this commit follow. Apply a commit only once it is whole.
    pub more: bool,
}

impl Event {
    pub(crate) fn of(
        part: proto::EventPart,
        decoder: &mut proto::RowDecoder,
    ) -> Result<Self, ErrorKind> {
        let proto::EventPart { volume, head, id, note, author, pages, writes, rows, more } = part;
        let rows = decoder.decode(&rows).ok_or_else(|| Fault::misfit().into_kind())?;
        let author = Some(author).filter(|author| !author.is_empty());
        Ok(Self { volume, head, id, note, author, pages, writes, rows, more })
    }

    pub(crate) fn decode(volume: VolumeName, event: proto::Event) -> Result<Self, ErrorKind> {
        Ok(Self {
            volume,
            head: proto::state(event.state)?,
            id: event.id,
            note: event.note,
            author: Some(event.author).filter(|author| !author.is_empty()),
            pages: proto::page_set(&event.pages),
            writes: proto::writes(event.writes)?,
            rows: event.rows.unwrap_or_default().try_into()?,
            more: event.more,
        })
    }
}

/// How two states of a volume differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diff {
    /// The first state.
    pub from: Head,
    /// The second state.
    pub to: Head,
    /// The pages whose content differs.
    pub pages: PageSet,
}

impl Client {
    /// Every volume whose name starts with `prefix`, in name order, with its head.
    pub async fn list(&self, prefix: &str) -> Result<Vec<(VolumeName, Head)>> {
        let (volumes, damage) = self.list_partly(prefix).await?;
        damage.map_or(Ok(volumes), Err)
    }

    /// The same without the volumes of damaged shards. If there are any, it gives one's damage too.
    pub async fn list_partly(
        &self,
        prefix: &str,
    ) -> Result<(Vec<(VolumeName, Head)>, Option<Error>)> {
        let (mut volumes, mut damage) = (Vec::new(), None);
        let mut next = Some(String::new());
        while let Some(after) = next {
            let request = &ListRequest {
                prefix: prefix.into(),
                after,
                limit: LIST_VOLUMES_MAX,
                partial: true,
            };
            let reply = self.nodes.ask(|this| {
                this.node.call(this.by, async |mut rpc| rpc.list(request.clone()).await)
            });
            let reply = reply.await?;
            for volume in reply.volumes {
                volumes.push((volume.name.parse()?, proto::state(volume.state)?));
            }
            (next, damage) = (reply.next, damage.or(reply.damage));
        }
        Ok((volumes, damage.map(|failure| ErrorKind::from(failure).into())))
    }

    /// Up to `limit` commits after `after`, without their bytes. Empty only at the head.
    pub async fn log(&self, volume: &str, after: Lsn, limit: u32) -> Result<Vec<Event>> {
        let name: VolumeName = volume.parse()?;
        let request = &LogRequest {
            volume: volume.into(),
            after: after.0,
            limit: limit.max(1),
            ..Default::default()
        };
        let reply = self
            .nodes
            .ask(|this| this.node.call(this.by, async |mut rpc| rpc.log(request.clone()).await));
        let events = reply.await?.events.into_iter();
        events.map(|event| Ok(Event::decode(name.clone(), event)?)).collect()
    }

    /// The pages whose content differs between two LSNs.
    pub async fn diff(&self, volume: &str, from: Lsn, to: Lsn) -> Result<Diff> {
        let request = &DiffRequest { volume: volume.into(), from: from.0, to: to.0 };
        let reply =
            self.nodes.ask(|this| this.node.job(async |mut rpc| rpc.diff(request.clone()).await));
        let reply = reply.await?;
        let pages = proto::page_set(&reply.pages);
        Ok(Diff { from: proto::state(reply.from)?, to: proto::state(reply.to)?, pages })
    }

    /// Makes the state at `target` the head again, by a new commit, which undoes all that precede
    /// it. It also brings back a deleted volume. Writers wait for it for 3 s at a time at most.
    ///
    /// If the bucket is put back from a copy meanwhile, or `target` has the checksum of another
    /// history, that is [`ErrorKind::Conflict`].
    pub async fn restore(&self, volume: &str, target: impl Into<Cursor>) -> Result<Lsn> {
        let target = self.with_checksum(volume, target.into()).await?;
        let base = self.latest(volume).await?.into();
        self.restore_until_known(volume, target, base, true).await
    }

    /// Like [`Client::restore`], but only if `base` is the head, so that it undoes no commit that
    /// the caller has not seen. Otherwise that is [`ErrorKind::Conflict`].
    pub async fn restore_on(
        &self,
        volume: &str,
        target: impl Into<Cursor>,
        base: impl Into<Cursor>,
    ) -> Result<Lsn> {
        let (target, base) = (target.into(), base.into());
        let base = self.with_checksum(volume, base).await?;
        self.restore_until_known(volume, self.with_checksum(volume, target).await?, base, false)
            .await
    }

    /// A bare LSN means the history of this moment, however late the request is sent again.
    async fn with_checksum(&self, volume: &str, cursor: Cursor) -> Result<Cursor> {
        match cursor.checksum {
            None => Ok(self.state_at(volume, cursor.lsn).await?.into()),
            Some(_) => Ok(cursor),
        }
    }

    async fn restore_until_known(
        &self,
        volume: &str,
        target: Cursor,
        base: Cursor,
        undo_later: bool,
    ) -> Result<Lsn> {
        let id = random_id();
        let request = &RestoreRequest {
            volume: volume.into(),
            lsn: target.lsn.0,
            checksum: proto::checksum_bytes(target.checksum),
            id: id.to_string(),
            base: base.lsn.0,
            base_checksum: proto::checksum_bytes(base.checksum),
            undo_later,
            tip: None,
        };
        let name = volume.parse()?;
        let restored = self.until_known(self.nodes.tries_on(&name), false, |this| async move {
            // A node that cannot be reached at all leaves no doubt.
            this.node.session(this.by).await?;
            let restore = async |mut rpc: crate::node::Rpc| rpc.restore(request.clone()).await;
            Ok(Lsn(this.node.job(restore).await?.lsn))
        });
        restored.await.map_err(|failure| failure.into_error(id, None))
    }

    /// Deletes a volume, by a commit whose LSN it returns. Earlier LSNs stay readable.
    ///
    /// If the bucket is put back from a copy meanwhile, that is [`ErrorKind::Conflict`].
    pub async fn delete(&self, volume: &str) -> Result<Lsn> {
        let (seen, mut tries) = (self.head(volume).await?, self.nodes.tries());
        loop {
            match self.delete_once(volume, seen).await {
                Ok(Some(lsn)) => return Ok(lsn),
                Ok(None) => {
                    return Err(ErrorKind::Conflict { head: self.latest(volume).await?.lsn }.into());
                }
                Err(error) if error.is_conflict() && !tries.deadline.is_over() => {}
                Err(error) if error.is_refusal() => {
                    self.nodes.pause(&mut tries, error.into_kind()).await?
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// `None` if the volume's history no longer has the state `seen`.
    async fn delete_once(&self, volume: &str, seen: Head) -> Result<Option<Lsn>> {
        let head = self.head(volume).await?.lsn;
        let client = self.clone().with_unsaved_commits();
        let attempt = client.begin(volume, &[], Some(DELETE_TURN)).await?;
        // This comes after the attempt has begun, whose own checksum covers the time from then on.
        if head < seen.lsn || !self.state_at(volume, seen.lsn).await?.is_same(&seen) {
            return Ok(None);
        }
        let mut commit = Commit::new(volume, head)?;
        commit.resize = Resize::Delete;
        match attempt.commit(commit, None).await? {
            Outcome::Done(lsn) => Ok(Some(lsn)),
            Outcome::Again(_) => Err(ErrorKind::Conflict { head }.into()),
        }
    }

    /// The state that the next commit builds on, whether or not the volume exists.
    pub async fn latest(&self, volume: &str) -> Result<Head> {
        match self.head(volume).await {
            Err(error) => match *error.kind() {
                ErrorKind::NoSuchVolume { head: Lsn::EMPTY, .. } => Ok(Head::default()),
                // The deletion's checksum ties the next commit to this history.
                ErrorKind::NoSuchVolume { head, .. } => self.state_at(volume, head).await,
                _ => Err(error),
            },
            head => head,
        }
    }

    async fn state_at(&self, volume: &str, lsn: Lsn) -> Result<Head> {
        Ok(*self.snapshot(volume, At::Lsn(lsn)).await?.head())
    }
}
