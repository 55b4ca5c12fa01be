//! Retention is a merge of the oldest segments that drops what has expired.
//!
//! Whole segments expire, so a commit may outlive the horizon, but never the reverse.
//! A pass goes by the shortest period of any volume in its shard. A longer one holds its volume back, as
//! a cursor does. A volume that is being erased has the period 0, and is held back at the state to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fencepost_core::{Error, Head, Lsn, Result, Timestamp, VolumeName};
use fencepost_wire::segments::{Change, Segment, Trim};

use super::arrivals::thinned;
use crate::format::Ledger;
use crate::{Edit, History, Periods, Pin, ShardHistory, Tuning};

/// A pass rewrites every live page, so it waits for this share of that, or of the retention.
const WORTHWHILE_SHARE: u64 = 4;

/// What retention may drop. The default keeps everything.
#[derive(Clone, Debug, Default)]
pub struct Horizon {
    /// Commits older than this may go. Each volume's state at that time stays.
    pub before: Option<Timestamp>,
    /// The retention from which that follows.
    pub keep: Duration,
    /// Cursors. The state at each, and all later commits, stay whatever their age.
    pub keep_after: BTreeMap<VolumeName, Lsn>,
    /// Prefixes. A volume that has one, and is not in `keep_after`, has a cursor of 0.
    pub keep_whole: BTreeSet<String>,
    /// The pins on the shard's volumes. The pages of their states stay.
    pub pins: BTreeSet<Pin>,
    /// The settings, by which some volumes may be kept for longer than `keep`.
    pub periods: Periods,
    /// The time from which those longer periods count back.
    pub now: Timestamp,
    /// Asks for a pass in which nothing expires, and only the states without a pin go.
    pub only_unpins: bool,
}

impl Horizon {
    /// The LSN after which some consumer has yet to handle the volume's commits.
    pub fn cursor(&self, volume: &VolumeName) -> Option<Lsn> {
        let is_followed = || volume.prefixes().any(|prefix| self.keep_whole.contains(prefix));
        self.keep_after.get(volume).copied().or_else(|| is_followed().then_some(Lsn::EMPTY))
    }

    /// The LSN beyond which a volume must not be trimmed, whatever its age.
    fn limit(&self, volume: &VolumeName) -> Option<Lsn> {
        let erased = self.periods.erased.get(volume).map(|state| state.lsn);
        self.cursor(volume).into_iter().chain(erased).min()
    }

    /// For a volume that is kept for longer, the time whose state stays.
    fn kept_from(&self, volume: &VolumeName) -> Option<Timestamp> {
        let period = self.periods.of(volume).unwrap_or(Duration::MAX);
        let period_us = u64::try_from(period.as_micros()).unwrap_or(u64::MAX);
        (self.periods.differ() && period > self.keep && !self.periods.erased.contains_key(volume))
            .then(|| Timestamp(self.now.0.saturating_sub(period_us)))
    }

    /// How many of `segments`, from the first, are due to be trimmed.
    pub(super) fn trim_count(
        &self,
        segments: &[Segment],
        now: Timestamp,
        tuning: &Tuning,
    ) -> Option<usize> {
        if self.only_unpins {
            return segments.first()?.trim.map(|_| 1);
        }
        let before = self.before?;
        let expired = &segments[..segments.partition_point(|segment| segment.time < before)];
        let (first, newly) = expired.split_first()?;
        let Some(last_pass) = first.trim else { return Some(expired.len()) };
        let newly_bytes: u64 = newly.iter().map(|segment| segment.weight_bytes).sum();
        let gap = now.0.saturating_sub(before.0) / WORTHWHILE_SHARE;
        let gap = gap.max(tuning.trim_gap.as_micros() as u64);
        // A clock that was ahead may have dated the last pass.
        let waited = before.0.saturating_sub(last_pass.before.0) > gap
            || last_pass.before.0.saturating_sub(now.max(before).0) > gap;
        let due = match newly {
            [] => last_pass.held && waited,
            _ => waited || newly_bytes >= first.weight_bytes / WORTHWHILE_SHARE,
        };
        due.then_some(expired.len())
    }

    /// Whether a pass that has begun may still take effect. `kept` is what is readable now.
    pub(super) fn allows(&self, pass: &Segment, planned: &Ledger, kept: &Ledger) -> bool {
        let passes = |(volume, state): (&VolumeName, &Head)| {
            self.limit(volume).is_some_and(|it| state.lsn > kept.oldest(volume).lsn.max(it))
        };
        let is_early = |(volume, state): (&VolumeName, &Head)| {
            let arrival = planned.arrivals.get(volume).and_then(|all| all.first());
            let is_younger = |time| state.time > time || arrival.is_none_or(|it| it.by >= time);
            state.lsn > kept.oldest(volume).lsn && self.kept_from(volume).is_some_and(is_younger)
        };
        (planned.oldest.0 == kept.oldest.0 || self.before.is_some_and(|before| pass.time < before))
            && !planned.oldest.0.iter().any(passes)
            && !planned.oldest.0.iter().any(is_early)
            && super::pinned::spares(&self.pins, planned, kept)
    }
}

impl History {
    /// The horizon for the shortest period that any volume of this shard has. So a prefix causes no
    /// pass in a shard that has none of its volumes, and an erasure none once it can get no further.
    pub async fn narrow(&self, shard: &ShardHistory, horizon: &Horizon) -> Result<Horizon> {
        let heads = self.heads(&shard.segments).await?;
        let mut periods = Periods { erased: BTreeMap::new(), ..horizon.periods.clone() };
        for (volume, state) in &horizon.periods.erased {
            // In a cluster that was recovered, the LSN may have come to hold another state.
            if heads.0.get(volume).is_some_and(|head| head.lsn >= state.lsn)
                && Some(self.trimmed(shard).await?.oldest(volume).lsn) < horizon.limit(volume)
                && self.head(shard, volume, state.lsn).await? == *state
            {
                periods.erased.insert(volume.clone(), *state);
            }
        }
        let shortest = heads.0.keys().filter_map(|it| periods.before(it, Lsn::EMPTY)).min();
        let Some(keep) = shortest else { return Ok(Horizon::default()) };
        let keep_us = u64::try_from(keep.as_micros()).unwrap_or(u64::MAX);
        let before = match keep == horizon.keep {
            true => horizon.before,
            false => horizon.before.and(Some(Timestamp(horizon.now.0.saturating_sub(keep_us)))),
        };
        Ok(Horizon { before, keep, periods, ..horizon.clone() })
    }

    /// The horizon's time, or that of an earlier segment that the bucket has not held for the retention.
    /// `store_time` is a past time by the bucket's clock.
    ///
    /// A segment is younger than its commits. So these never go early, however wrong the clock that
    /// dated them or the one that gave the horizon.
    pub async fn confirm(
        &self,
        shard: &ShardHistory,
        horizon: &Horizon,
        store_time: Timestamp,
    ) -> Result<Option<Timestamp>> {
        let is_due = |segment: &&Segment| Some(segment.time) < horizon.before;
        // A trimmed segment has no commits left to drop, unless a cursor held some back.
        let has_commits = |segment: &&Segment| segment.trim.is_none_or(|pass| pass.held);
        for segment in shard.segments.iter().take_while(is_due).filter(has_commits) {
            let object = segment.id();
            let stored = self.store().modified(&object.key()).await?;
            let age = store_time.0.saturating_sub(stored.ok_or_else(|| object.missing())?.0);
            if Duration::from_micros(age) <= horizon.keep {
                return Ok(Some(segment.time));
            }
        }
        Ok(horizon.before)
    }

    /// The oldest LSN that can be read of each volume that retention has trimmed.
    pub async fn oldest(&self, shard: &ShardHistory) -> Result<BTreeMap<VolumeName, Lsn>> {
        let ledger = self.trimmed(shard).await?;
        Ok(ledger.oldest.0.iter().map(|(volume, head)| (volume.clone(), head.lsn)).collect())
    }

    /// The volumes whose oldest LSN an edit of `shard` raises, each with the new one.
    pub async fn expiring(
        &self,
        shard: &ShardHistory,
        edit: &Edit,
    ) -> Result<BTreeMap<VolumeName, Lsn>> {
        let Change::Replace(_, output @ Segment { trim: Some(_), .. }) = &edit.change else {
            return Ok(BTreeMap::new());
        };
        let (planned, kept) = (self.ledger(output).await?, self.ledger(&shard.segments[0]).await?);
        let oldest = planned.oldest.0.iter().map(|(volume, head)| (volume.clone(), head.lsn));
        Ok(oldest.filter(|(volume, lsn)| *lsn > kept.oldest(volume).lsn).collect())
    }

    /// Deletes what the last step of a merge wrote, when its edit will never be applied.
    pub fn withdraw(&self, edit: Edit) {
        if let Change::Replace(_, output) = edit.change {
            self.delete_later(vec![output.id()]);
        }
    }

    /// A ledger with the oldest state to keep of each volume, when the first `count` segments are trimmed.
    pub(super) async fn plan_trim(
        &self,
        shard: &ShardHistory,
        count: usize,
        horizon: &Horizon,
    ) -> Result<(Trim, Ledger)> {
        let mut oldest = self.heads(&shard.segments[..count]).await?;
        let kept = self.ledger(&shard.segments[0]).await?;
        if let Some(trim) = shard.segments[0].trim.filter(|_| horizon.only_unpins) {
            let (oldest, arrivals) = (kept.oldest.clone(), kept.arrivals.clone());
            return Ok((trim, Ledger { oldest, arrivals, ..Ledger::default() }));
        }
        let held = oldest.0.iter().filter_map(|(volume, head)| {
            Some((volume, horizon.limit(volume).filter(|cursor| *cursor < head.lsn)?))
        });
        let state = |(volume, cursor): (&VolumeName, Lsn)| {
            let (at, volume) = (kept.oldest(volume).lsn.max(cursor), volume.clone());
            async move { self.head(shard, &volume, at).await.map(|head| (volume, head)) }
        };
        let states: Vec<_> = held.map(state).collect();
        let has_cursors = !states.is_empty();
        oldest.0.extend(super::few_at_once(states).await?);
        let mut arrivals = BTreeMap::new();
        if oldest.0.keys().any(|volume| horizon.kept_from(volume).is_some()) {
            arrivals = self.arrivals(&shard.segments[..count]).await?;
        }
        let earlier_state = |(volume, head): (&VolumeName, &Head)| {
            let (time, first) = (horizon.kept_from(volume)?, kept.oldest(volume));
            let arrived = arrivals.get(volume).into_iter().flatten().rfind(|it| it.by < time);
            let latest = arrived.map_or(first.lsn, |it| it.lsn.max(first.lsn)).min(head.lsn);
            let volume = (time < head.time || latest < head.lsn).then(|| volume.clone())?;
            Some(async move {
                let state = match self.head_at_time(shard, &volume, time).await {
                    Err(Error::Expired { .. }) => first,
                    Ok(state) if state.lsn > latest => self.head(shard, &volume, latest).await?,
                    state => state?,
                };
                Ok((volume, state))
            })
        };
        let states: Vec<_> = oldest.0.iter().filter_map(earlier_state).collect();
        let held = has_cursors || !states.is_empty();
        oldest.0.extend(super::few_at_once(states).await?);
        let trim = Trim { before: horizon.before.unwrap_or_default(), held };
        let mut ledger = Ledger { oldest, ..Ledger::default() };
        for (volume, all) in arrivals {
            let Some(time) = horizon.kept_from(&volume) else { continue };
            let (first, gap_us) =
                (ledger.oldest(&volume), (horizon.now.0 - time.0) / WORTHWHILE_SHARE);
            let held = all.into_iter().filter(|it| it.lsn >= first.lsn);
            ledger.arrivals.insert(volume, thinned(held, gap_us));
        }
        Ok((trim, ledger))
    }
}
