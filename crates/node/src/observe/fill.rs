//! How near the largest volumes are to their limit, past which every sale that needs a new page fails.

use std::{cmp::Reverse, collections::HashSet, time::Duration};

use fencepost_bucket::envelope::pages_max;
use fencepost_core::{PAGE_BYTES, VolumeName, limits::PAGES_MAX};
use fencepost_service::{LaneStatus, Status};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const NAMED_MAX: usize = 10;
const WARN_FROM: f64 = 0.8;
const WARNING_GAP: Duration = Duration::from_secs(3600);

/// One large volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    /// Its name.
    pub volume: VolumeName,
    /// Its size.
    pub bytes: u64,
    /// That as a share of the limit.
    pub fill: f64,
}

impl Fill {
    /// The fullest volumes of these lanes, in order.
    pub(super) fn of<'a>(lanes: impl IntoIterator<Item = &'a LaneStatus>) -> Vec<Self> {
        let mut all = Vec::from_iter(lanes.into_iter().flat_map(|lane| &lane.fullest));
        all.sort_by_key(|(_, pages)| Reverse(*pages));
        let describe = |(volume, pages): &(VolumeName, u32)| Self {
            volume: volume.clone(),
            bytes: bytes_of(*pages),
            fill: f64::from(*pages) / f64::from(pages_max()),
        };
        all.into_iter().take(NAMED_MAX).map(describe).collect()
    }

    /// Those of the lanes that the node sequences, so that one node speaks for each volume.
    pub(super) fn of_own(status: &Status) -> Vec<Self> {
        Self::of(status.lanes.iter().filter(|lane| lane.sequencer == status.address))
    }
}

pub fn bytes_of(pages: u32) -> u64 {
    u64::from(pages) * PAGE_BYTES as u64
}

/// Logs the volumes that are nearly full, each once in a while.
pub struct Warnings {
    since: Instant,
    named: HashSet<VolumeName>,
}

impl Warnings {
    pub fn new() -> Self {
        Self { since: Instant::now(), named: HashSet::new() }
    }

    pub fn look_at(&mut self, status: &Status) {
        if self.since.elapsed() >= WARNING_GAP {
            *self = Self::new();
        }
        for Fill { volume, fill, .. } in Fill::of_own(status) {
            if fill >= WARN_FROM && self.named.insert(volume.clone()) {
                let remedy = match pages_max() {
                    PAGES_MAX => "delete old rows, or move them to another volume",
                    _ => "`fencepost upgrade --finish` raises the limit to 32 GiB",
                };
                let (percent, gib) = ((100.0 * fill).floor(), bytes_of(pages_max()) >> 30);
                tracing::warn!(
                    "volume {volume} is at {percent}% of its limit of {gib} GiB; {remedy}"
                );
            }
        }
    }
}
