//! Bounds the time that a lane spends on bases that are far behind.
//!
//! A proposal is held against every commit since its base, so a burst on one base costs the square of
//! its size. All of the lane's volumes would wait for that.

use std::collections::BTreeMap;

use fencepost_core::{Error, Result, VolumeName};

/// A scan of no more commits than this is not counted.
const SHORT_SCAN: u64 = 256;
/// The commits that longer scans may look at in one tick. Each takes some tens of nanoseconds.
const VOLUME_COMMITS_MAX: u64 = 400_000;
const LANE_COMMITS_MAX: u64 = 1_000_000;

/// What long scans have looked at in this tick.
#[derive(Default)]
pub(crate) struct Effort {
    volumes: BTreeMap<VolumeName, u64>,
    lane: u64,
}

impl Effort {
    /// Allows a scan of so many commits, or refuses it for this tick.
    pub fn spend(&mut self, volume: &VolumeName, commits: u64) -> Result<()> {
        if commits <= SHORT_SCAN {
            return Ok(());
        }
        let own = self.volumes.entry(volume.clone()).or_default();
        if *own >= VOLUME_COMMITS_MAX || self.lane >= LANE_COMMITS_MAX {
            let why = "too many commits have a base that is far behind the head; nothing was \
                       committed, so wait, or use a later base";
            return Err(Error::Overloaded(why.into()));
        }
        (*own, self.lane) = (*own + commits, self.lane + commits);
        Ok(())
    }
}
