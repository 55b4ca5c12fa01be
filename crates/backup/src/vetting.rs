//! Keeps an object of release 0.5 or earlier out of the backup if it has the bytes of another.
//!
//! Its frames have no labels, so their checksums pass in any place. Only the hashes of its commits
//! tell, as in `verify`. A segment that is sound in itself must also lead to the later ones.

use std::{collections::HashSet, sync::Arc};

use fencepost_core::{Bulk, Result, VolumeName};
use fencepost_history::{History, Part, ShardHistory, Tail};
use fencepost_wire::segments::ObjectId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Each check reads up to 64 MiB ahead.
const CHECKS_MAX: usize = 8;

/// What all shards and rounds share.
pub struct Checks {
    source: History,
    room: Semaphore,
    /// The segments that have passed, so that a round which a merge has foiled is not lost.
    passed: Mutex<HashSet<ObjectId>>,
}

impl Checks {
    pub fn new(source: History) -> Self {
        Self { source, room: Semaphore::new(CHECKS_MAX), passed: Mutex::default() }
    }
}

/// The checks of one shard in one round.
pub struct Vetting {
    checks: Arc<Checks>,
    history: Arc<ShardHistory>,
    /// The uploads that no segment has yet and that have not passed, or the failure of any check.
    state: tokio::sync::Mutex<Result<Vec<(VolumeName, Bulk)>>>,
}

impl Vetting {
    pub fn new(checks: &Arc<Checks>, history: &Arc<ShardHistory>, tail: Option<&Tail>) -> Self {
        let uploads = tail.into_iter().flat_map(Tail::uploads);
        let uploads = uploads.map(|(volume, bulk)| (volume.clone(), bulk.clone())).collect();
        Self { checks: checks.clone(), history: history.clone(), state: Ok(uploads).into() }
    }

    /// Fails unless the `bytes` that were read of a part are its own.
    pub async fn vet(&self, part: Part, bytes: &[u8]) -> Result<()> {
        if Part::is_labelled(bytes) {
            return Ok(());
        }
        let mut state = self.state.lock().await;
        let uploads = state.as_mut().map_err(|failure| failure.clone())?;
        self.check(part, uploads).await.inspect_err(|failure| *state = Err(failure.clone()))
    }

    async fn check(&self, part: Part, uploads: &mut Vec<(VolumeName, Bulk)>) -> Result<()> {
        let (Checks { source, room, passed }, segments) = (&*self.checks, &self.history.segments);
        let _room = room.acquire().await;
        if let Some(position) = uploads.iter().position(|(_, bulk)| part.is_of(bulk)) {
            let (volume, bulk) = uploads.swap_remove(position);
            return source.verify_upload(&volume, &bulk).await;
        }
        let first = source.holder_of(&self.history, part).await?.unwrap_or(segments.len());
        for (position, segment) in segments.iter().enumerate().skip(first) {
            if !passed.lock().contains(&segment.id()) {
                source.verify_last(&segments[..=position]).await?;
                passed.lock().insert(segment.id());
            }
        }
        Ok(())
    }
}
