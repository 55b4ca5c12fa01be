//! Tells leftovers from the commits that a stale manifest has lost.
//!
//! Only durable commits are written to a shard's folder. So whatever a history does not list, it or
//! its lane's log has the same commits, unless the manifest is older than the folder.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_bucket::Listed;
use fencepost_core::{Error, Head, Lsn, Result, Shard, VolumeCommit, VolumeName};
use fencepost_wire::segments::{Change, Doubt};

use crate::format::{
    Block, Entry, Extent, Heads, Leaf, ObjectId, QuarantineBlock, Role, Run, frame,
};
use crate::write::{few_at_once, upload::marked};
use crate::{Edit, History, ShardHistory};

/// How the reason ends for damage that no single object can mend.
pub const MIXED_TIMES: &str = "so the bucket mixes objects of different times";

/// Has a line with the key of each object that recoveries of other generations may have stored, or may
/// yet. The commits in those were left out on purpose.
pub const NOT_RECOVERED: &str = "not-recovered";

/// A frame's size is in its header. Most leaves are smaller than this, and so need no second request.
const FIRST_READ_BYTES: u32 = 4096;

/// The highest LSN that each volume is known to have.
#[derive(Clone, Debug, Default)]
pub struct Reach(BTreeMap<VolumeName, Lsn>);

impl Reach {
    /// That of a shard's catalog and its quarantine.
    pub fn of(catalog: &[(VolumeName, Head)], quarantined: &[(String, VolumeCommit)]) -> Self {
        let mut reach = Self(catalog.iter().map(|(name, head)| (name.clone(), head.lsn)).collect());
        quarantined.iter().for_each(|(_, commit)| reach.add(commit));
        reach
    }

    /// Takes in one more commit.
    pub fn add(&mut self, (volume, commit): &VolumeCommit) {
        let lsn = self.0.entry(volume.clone()).or_default();
        *lsn = commit.lsn().max(*lsn);
    }
}

/// If a sweep failed with `error` for commits that the history lacks, the edit that records it.
pub fn doubt_after_sweep(shard: Shard, error: &Error) -> Option<Edit> {
    let Error::Damaged { object, reason } = error else { return None };
    let object = ObjectId::parse(shard, object).filter(|_| reason.ends_with(MIXED_TIMES))?;
    Some(Edit { change: Change::Doubt(Some(Doubt::Lost(object))), garbage: Vec::new() })
}

impl History {
    /// Gives the edit that ends a history's doubt, unless its folder has commits that it lacks.
    /// `inherited` is how far its volumes have come, in the history and in the log.
    pub async fn settle(
        &self,
        shard: Shard,
        history: &ShardHistory,
        inherited: &Reach,
    ) -> Result<Edit> {
        let unlisted = self.unlisted(shard, &self.list(shard).await?, history).await?;
        self.check_leftovers(&unlisted, inherited).await?;
        Ok(Edit { change: Change::Doubt(None), garbage: Vec::new() })
    }

    /// Lists a shard's folder, for [`History::check_unlisted`].
    pub async fn list(&self, shard: Shard) -> Result<Vec<Listed>> {
        self.store().list_soon(&ObjectId::folder(shard)).await
    }

    /// Fails if one of `listed` has a commit that neither `history` nor the log has, which must have
    /// been read after the listing. If the history is too damaged to tell, it gives that damage.
    pub async fn check_unlisted(
        &self,
        shard: Shard,
        listed: &[Listed],
        history: &ShardHistory,
        logged: &[VolumeCommit],
    ) -> Result<Option<Error>> {
        let unlisted = self.unlisted(shard, listed, history).await?;
        if unlisted.is_empty() {
            return Ok(None);
        }
        let stored = futures::try_join!(self.catalog(history), self.quarantined(history));
        let (catalog, quarantined) = match stored {
            Err(damage @ Error::Damaged { .. }) => return Ok(Some(damage)),
            stored => stored?,
        };
        let mut reach = Reach::of(&catalog, &quarantined);
        logged.iter().for_each(|commit| reach.add(commit));
        self.check_leftovers(&unlisted, &reach).await.map(|()| None)
    }

    /// Those of `listed` that have commits, and are no part of the history's segments.
    pub(crate) async fn unlisted(
        &self,
        shard: Shard,
        listed: &[Listed],
        history: &ShardHistory,
    ) -> Result<BTreeSet<ObjectId>> {
        let objects = listed.iter().filter_map(|object| ObjectId::parse(shard, &object.key));
        let mut unlisted: BTreeSet<_> = objects.filter(has_commits).collect();
        if let Some(Doubt::Lost(object)) = history.doubt
            && unlisted.contains(&object)
        {
            return Err(
                object.damaged(format!("it has commits that no manifest leads to, {MIXED_TIMES}"))
            );
        }
        let parts = history.segments.iter().map(async |of| unless_damaged(self.parts(of).await));
        for part in few_at_once(parts.collect()).await?.into_iter().flatten().flatten() {
            unlisted.remove(&part);
        }
        // Merges leave parts with much log in place.
        if unlisted.iter().any(|object| object.role == Role::Old) {
            let read =
                history.segments.iter().map(async |of| unless_damaged(self.ledger(of).await));
            for ledger in few_at_once(read.collect()).await?.into_iter().flatten() {
                unlisted.retain(|object| !ledger.uploads.contains(object));
            }
        }
        Ok(unlisted)
    }

    /// Fails if one of `objects` has a commit beyond `reach`. One that cannot be read shows nothing.
    pub(crate) async fn check_leftovers(
        &self,
        objects: &BTreeSet<ObjectId>,
        reach: &Reach,
    ) -> Result<()> {
        let check = |object: ObjectId| async move {
            for (volume, lsn) in unless_damaged(self.lsns_in(object).await)?.unwrap_or_default() {
                let head = reach.0.get(&volume).copied().unwrap_or_default();
                if lsn > head {
                    if self.is_of_another_recovery(object).await? {
                        break;
                    }
                    return Err(object.damaged(format!(
                        "it has LSN {lsn} of {volume}, but the manifests lead only to LSN {head}, \
                         {MIXED_TIMES}"
                    )));
                }
            }
            Ok(())
        };
        let checks = objects.iter().copied().filter(has_commits).map(check);
        few_at_once(checks.collect()).await.map(drop)
    }

    /// Whether an object may have something that one of these volumes wrote by its LSN.
    pub async fn may_have(&self, object: ObjectId, states: &[(VolumeName, Lsn)]) -> Result<bool> {
        match object.role {
            Role::Young | Role::Old => {}
            Role::Quarantine => return Ok(true),
            Role::Upload(_) => {
                return Ok(states.iter().any(|(of, _)| marked(object.nonce, of) == object.nonce));
            }
        }
        let leaf = self.frame_after(Extent::start_of(object)).await;
        let runs = leaf.and_then(|(at, bytes)| frame::open::<Leaf>(at, &bytes)?.runs());
        let has = |runs: &[Run<Entry>], (volume, lsn): &(VolumeName, Lsn)| {
            let runs = runs.iter().filter(|run| run.volume == *volume);
            runs.flat_map(|run| &run.blocks).any(|entry| entry.about.earliest <= *lsn)
        };
        Ok(unless_damaged(runs)?.is_none_or(|runs| states.iter().any(|state| has(&runs, state))))
    }

    pub(crate) async fn is_of_another_recovery(&self, object: ObjectId) -> Result<bool> {
        let (list, key) = (self.store().get(NOT_RECOVERED).await?, object.key());
        let mut lines = list.iter().flat_map(|it| it.bytes.split(|byte| *byte == b'\n'));
        Ok(lines.any(|line| line == key.as_bytes()))
    }

    /// The LSNs that an object has of its volumes.
    pub(crate) async fn lsns_in(&self, object: ObjectId) -> Result<Vec<(VolumeName, Lsn)>> {
        let (at, bytes) = self.frame_after(Extent::start_of(object)).await?;
        if object.role == Role::Quarantine {
            let QuarantineBlock(commits) = frame::open(at, &bytes)?;
            return Ok(commits
                .into_iter()
                .map(|(volume, commit)| (volume, commit.lsn()))
                .collect());
        }
        let (mut lsns, leaf) = (Vec::new(), frame::open::<Leaf>(at, &bytes)?);
        for run in leaf.runs()? {
            let end = run.blocks.iter().map(|entry| entry.about.last.lsn).max();
            lsns.extend(end.map(|lsn| (run.volume, lsn)));
        }
        // Retention leaves no block of a volume without pages, but only its head.
        if object.role == Role::Old {
            let (_, (at, bytes)) = self.root_and_heads(&leaf).await?;
            let Heads(heads) = frame::open(at, &bytes)?;
            lsns.extend(heads.into_iter().map(|(volume, head)| (volume, head.lsn)));
        }
        Ok(lsns)
    }

    /// What follows a part's blocks: its root, unless it is the first part, and the frame of its heads.
    pub(crate) async fn root_and_heads(
        &self,
        leaf: &Leaf,
    ) -> Result<(Option<Extent>, (Extent, Bytes))> {
        let (at, bytes) = self.frame_after(leaf.last).await?;
        match bytes.first() == Some(&Heads::KIND) {
            true => Ok((None, (at, bytes))),
            false => Ok((Some(at), self.frame_after(at).await?)),
        }
    }

    pub(crate) async fn frame_after(&self, before: Extent) -> Result<(Extent, Bytes)> {
        let object = before.object;
        let read = |len| async move {
            let at = before.next(len);
            let bytes = self.store().get_range(&object.key(), at.range()).await?;
            Result::Ok((at, bytes.ok_or_else(|| object.missing())?))
        };
        let (_, start) = read(FIRST_READ_BYTES).await?;
        let header = &start[..start.len().min(frame::HEADER_BYTES)];
        match frame::size(header).unwrap_or_default() {
            size @ 1.. if size as usize <= start.len() => {
                Ok((before.next(size), start.slice(..size as usize)))
            }
            size => read(size).await,
        }
    }
}

/// An upload has only writes, and may never have been committed.
fn has_commits(object: &ObjectId) -> bool {
    !matches!(object.role, Role::Upload(_))
}

pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}
