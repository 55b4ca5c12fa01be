//! Since when the bucket has had the commits that a pass of retention holds back.
//!
//! A pass for a short period rewrites the history of volumes with longer ones, and so ends the dates
//! of their segments. Their commits' own times will not do, as a sequencer's clock may have been
//! behind. So the pass carries a few of those dates on in its ledger.

use std::collections::BTreeMap;

use fencepost_core::{Result, VolumeName};
use fencepost_wire::segments::Segment;
use futures::future::try_join;

use super::few_at_once;
use crate::History;
use crate::fetch::Requester;
use crate::format::{Arrival, Heads};

impl History {
    /// What the first `segments` of a history show of each volume, ascending.
    pub(super) async fn arrivals(
        &self,
        segments: &[Segment],
    ) -> Result<BTreeMap<VolumeName, Vec<Arrival>>> {
        let read = |&Segment { heads: at, .. }: &Segment| async move {
            let (key, heads) = (at.object.key(), self.loader.one::<Heads>(at, Requester::LIVE));
            let (stored, heads) = try_join(self.store().modified(&key), heads).await?;
            Ok((stored.ok_or_else(|| at.object.missing())?, heads))
        };
        let mut arrivals = self.ledger(&segments[0]).await?.arrivals.clone();
        for (by, heads) in few_at_once(segments.iter().map(read).collect()).await? {
            for (volume, head) in &heads.0 {
                let known = arrivals.entry(volume.clone()).or_default();
                if known.last().is_none_or(|last| last.lsn < head.lsn) {
                    // A segment that was rewritten can be younger than the next.
                    known.retain(|earlier| earlier.by < by);
                    known.push(Arrival { lsn: head.lsn, by });
                }
            }
        }
        Ok(arrivals)
    }
}

/// Leaves out as many as it can, so that no commit seems over `gap_us` younger for it.
pub fn thinned(arrivals: impl Iterator<Item = Arrival>, gap_us: u64) -> Vec<Arrival> {
    let mut kept = Vec::<Arrival>::new();
    for arrival in arrivals {
        match &mut kept[..] {
            [.., before, last] if arrival.by.0.saturating_sub(before.by.0) <= gap_us => {
                *last = arrival;
            }
            _ => kept.push(arrival),
        }
    }
    kept
}
