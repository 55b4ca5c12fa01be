//! What a pass of retention leaves for forks.
//!
//! A pinned state keeps only its pages. The pass folds a volume's rows at each such state, as it does at
//! the oldest, so the commits around them expire as usual.

use std::{collections::BTreeSet, sync::Arc};

use fencepost_core::{Lsn, Result, Shard};
use fencepost_wire::segments::{Change, Segment};
use itertools::Itertools;

use super::few_at_once;
use crate::format::{Cut, Ledger};
use crate::{Edit, History, Pin, ShardHistory, Tail};

impl History {
    /// Whether an edit keeps every state that is pinned by now. Ask once its expiry is final.
    pub async fn spares_pins(
        &self,
        shard: Shard,
        history: &ShardHistory,
        edit: &Edit,
    ) -> Result<bool> {
        let Change::Replace(_, output @ Segment { trim: Some(_), .. }) = &edit.change else {
            return Ok(true);
        };
        let (planned, kept) = (self.ledger(output).await?, self.trimmed(history).await?);
        Ok(spares(&self.pins(Some(shard)).await?, &planned, &kept))
    }

    /// Whether a fork's parent still shows in its state at `at`. The `tail` follows its `shard`.
    pub async fn shows_parent(
        &self,
        (shard, tail): (&ShardHistory, &Tail),
        Pin { child, lsn, .. }: &Pin,
        at: Lsn,
    ) -> Result<bool> {
        let mut cuts = self.reader(child, crate::Priority::Live).cuts(&shard.segments).await?;
        cuts.0.extend(tail.runs.get(child).into_iter().flatten().filter_map(|it| Cut::of(it)));
        Ok(cuts.between(Lsn::EMPTY, at).last_cut(0) == Some(*lsn))
    }

    /// Adds to a pass's ledger the states that it keeps for `pins`, and the forks that still show.
    /// `inputs` are the ledgers of the segments that it takes.
    pub(super) async fn plan_forks(
        &self,
        shard: &ShardHistory,
        inputs: &[Arc<Ledger>],
        pins: &BTreeSet<Pin>,
        planned: &mut Ledger,
    ) -> Result<()> {
        let kept = &inputs[0];
        let mut states = Vec::new();
        for (volume, at) in pins.iter().map(|pin| (&pin.parent, pin.at)).dedup() {
            if kept.keeps(volume, at) && !planned.keeps(volume, at) {
                states.push(async move {
                    let state = match kept.pinned(volume).iter().find(|state| state.lsn == at) {
                        Some(state) => *state,
                        None => self.head(shard, volume, at).await?,
                    };
                    Ok((volume.clone(), state))
                });
            }
        }
        for (volume, state) in few_at_once(states).await? {
            planned.pinned.entry(volume).or_default().push(state);
        }

        let mut forks = Vec::new();
        for (commit @ (child, lsn), fork) in inputs.iter().flat_map(|ledger| &ledger.forks) {
            let (folds, oldest) = (planned.folds(child), planned.oldest(child).lsn);
            forks.push(async move {
                let reader = self.reader(child, crate::Priority::Live);
                let cuts = reader.cuts(&shard.segments[..inputs.len()]).await?;
                let shows = |at: &Lsn| cuts.between(Lsn::EMPTY, *at).last_cut(0) == Some(*lsn);
                Ok((*lsn > oldest || folds.iter().any(shows))
                    .then(|| (commit.clone(), fork.clone())))
            });
        }
        planned.forks = few_at_once(forks).await?.into_iter().flatten().collect();
        Ok(())
    }
}

/// Whether `planned` has each pinned state that is still `kept`. Other pins came too late.
pub fn spares(pins: &BTreeSet<Pin>, planned: &Ledger, kept: &Ledger) -> bool {
    pins.iter().all(|Pin { parent, at, .. }| planned.keeps(parent, *at) || !kept.keeps(parent, *at))
}
