//! Bounds the time that a lane spends on bases that are far behind.
//!
//! A proposal is held against every commit since its base, so a burst on one base costs the square of
//! its size. All of the lane's volumes would wait for that. So a volume with many long scans gets an
//! [index](crate::touches) for the rest of the tick, and the scans that it cannot shorten are rationed.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_core::{Error, Lsn, Proposal, Result, Stretch, VolumeName};

use crate::{scan::Scan, touches::Touches};

/// A scan of no more commits than this is not counted.
const SHORT_SCAN: u64 = 256;
/// The commits that longer scans may look at in one tick. Each takes some tens of nanoseconds.
const VOLUME_COMMITS_MAX: u64 = 400_000;
const LANE_COMMITS_MAX: u64 = 1_000_000;
/// To index a commit costs as much as so many looks at it. So a volume is scanned that often first.
const INDEX_LOOKS: u64 = 16;
/// The index reaches back so many commits at most.
const INDEXED_COMMITS_MAX: u64 = 8192;

/// What long scans have looked at in this tick.
#[derive(Default)]
pub(crate) struct Effort {
    volumes: BTreeMap<VolumeName, (u64, Option<Touches>)>,
    lane: u64,
}

impl Effort {
    /// Allows a scan to go on through `recent`, or refuses it for this tick. If it need look at only
    /// some of the commits, this gives them.
    pub fn spend(
        &mut self,
        proposal: &Proposal,
        scan: &Scan,
        recent: &Stretch,
    ) -> Result<Option<BTreeSet<Lsn>>> {
        let commits = recent.end().lsn.since(scan.through);
        if scan.through < recent.start() || commits <= SHORT_SCAN {
            return Ok(None);
        }
        let (own, touches) = self.volumes.entry(proposal.volume.clone()).or_default();
        if *own >= VOLUME_COMMITS_MAX || self.lane >= LANE_COMMITS_MAX {
            let why = "too many commits have a base that is far behind the head; nothing was \
                       committed, so wait, or use a later base";
            return Err(Error::Overloaded(why.into()));
        }
        let (mut suspects, mut looks) = (None, 0);
        let pays = *own >= commits * INDEX_LOOKS && commits <= INDEXED_COMMITS_MAX;
        if pays && Touches::serve(proposal) {
            let touches = touches.get_or_insert_with(|| Touches::at(recent.end()));
            looks += touches.cover(recent, scan.through) * INDEX_LOOKS;
            suspects =
                scan.may_skip(touches.bytes).then(|| touches.suspects(proposal, scan.through));
        }
        looks += suspects.as_ref().map_or(commits, |suspects| suspects.len() as u64);
        (*own, self.lane) = (*own + looks, self.lane + looks);
        Ok(suspects)
    }
}
