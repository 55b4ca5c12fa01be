//! Compares each shard's folder with its history from time to time, and deletes what nothing names.
//!
//! An earlier tenure can name nothing more, so one sweep settles its objects. An object of the running
//! tenure takes two. The first makes it a *suspect*. It is then *fenced*, so that nothing can come to
//! name it, and the second deletes it if the history does not. Every job that could have written it must
//! have ended. An upload is also fenced by the sequencer, which refuses its commit from
//! then on. Time only decides when to give up on an upload. `model/src/strays.rs` checks these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, time::Duration};

use fencepost_core::{Result, Shard, Tenure};
use fencepost_history::{Reach, doubt_after_sweep};
use fencepost_wire::segments::{ObjectId, Role};
use tokio::time::Instant;

use super::compactor::Compactor;
use super::jobs::{Done, Holding};
use crate::env::Env;

/// How often a node tells the sequencer that an upload goes on.
pub const UPLOAD_NOTICE_GAP: Duration = Duration::from_secs(5);
/// A suspect is fenced after this long without such a notice.
const PATIENCE: Duration = Duration::from_secs(30);
/// Unless something calls for one, sweeps are this many of retention's looks apart.
const GAP_LOOKS: u32 = 10;
/// That is for each so many objects, as many as one request lists.
const LISTED_OBJECTS: u64 = 1000;
/// A sweep lists a whole shard, and nothing waits for it.
const RETRY_GAP: Duration = Duration::from_secs(60);
/// No tenure before this one has written anything.
const FIRST_TENURE: Tenure = Tenure { moves: 0, epoch: 1 };

/// How the sweeping of one shard stands in this tenure.
pub struct Sweeps {
    due_at: Instant,
    /// When it is due during an erasure, if retention has ever trimmed it. The erasure waits for the
    /// leftovers of every such shard, as they may have a state that the erased volume was forked from.
    hurried_at: Instant,
    is_running: bool,
    /// Whether the next is there only to finish the work of the last. A busy shard always has suspects.
    is_sequel: bool,
    /// How far its volumes had come when the tenure began, until a sweep has passed.
    inherited: Option<Reach>,
    /// Each with when a sweep had found it, or its node was last heard of.
    suspects: BTreeMap<ObjectId, Instant>,
}

/// What a sweep has left.
pub struct Swept {
    held: Holding,
    was_sequel: bool,
    suspects: Result<BTreeSet<ObjectId>>,
    keeps_pinned_states: bool,
}

impl Compactor {
    /// Starts to sweep a shard that has arrived, with how far its volumes had come.
    pub(super) fn plan_sweeps(&mut self, shard: Shard, inherited: Reach) {
        let Some(held) = self.holding(shard) else { return };
        let (now, gap) = (Instant::now(), self.sweep_gap(&held));
        let sweeps = Sweeps {
            due_at: now + gap,
            hurried_at: now + gap / GAP_LOOKS,
            is_running: false,
            is_sequel: false,
            inherited: Some(inherited),
            suspects: BTreeMap::new(),
        };
        self.sweeps.insert(shard, sweeps);
        if held.tenure > FIRST_TENURE {
            self.sweep_soon(shard);
        }
    }

    pub(super) fn sweep_soon(&mut self, shard: Shard) {
        let delay = self.lane.env.config.tuning.collect_delay;
        let soon = Instant::now() + delay + self.lane.env.host.jitter(delay);
        if let Some(sweeps) = self.sweeps.get_mut(&shard) {
            (sweeps.due_at, sweeps.is_sequel) = (sweeps.due_at.min(soon), false);
        }
    }

    pub(super) fn note_upload(&mut self, shard: Shard, nonce: u64) {
        let suspects = self.sweeps.get_mut(&shard).into_iter().flat_map(|it| &mut it.suspects);
        suspects.filter(|(it, _)| it.nonce == nonce).for_each(|(_, since)| *since = Instant::now());
    }

    pub(super) fn start_due_sweeps(&mut self) {
        // Until the floor has passed the fences, the log may hold an earlier tenure's upload.
        if !self.fences.is_empty() {
            return;
        }
        let now = Instant::now();
        let is_erasing = !self.retention.erasing().is_empty();
        let is_trimmed = |held: Holding| held.history.segments.iter().any(|it| it.trim.is_some());
        let is_due = |shard, it: &Sweeps| {
            it.due_at <= now
                || (is_erasing
                    && it.hurried_at <= now
                    && self.holding(shard).is_some_and(is_trimmed))
        };
        let due = self.sweeps.iter().filter(|(shard, it)| !it.is_running && is_due(**shard, it));
        for held in Vec::from_iter(due.filter_map(|(shard, _)| self.holding(*shard))) {
            let is_sound = !self.damaged.contains_key(&held.shard) && !held.history.is_in_doubt();
            if is_sound && !self.edited.contains(&held.shard) {
                self.start_sweep(held);
            }
        }
    }

    /// The history must be as stored.
    fn start_sweep(&mut self, held: Holding) {
        let (fenced, gap) = (self.fence_suspects(held.shard), self.sweep_gap(&held));
        let Some(sweeps) = self.sweeps.get_mut(&held.shard) else { return };
        (sweeps.is_running, sweeps.due_at) = (true, Instant::now() + gap);
        let (inherited, was_sequel) = (sweeps.inherited.clone(), mem::take(&mut sweeps.is_sequel));
        let (lane, retention) = (self.lane.clone(), self.retention.clone());
        self.jobs.start(async move {
            let suspects = sweep(&lane.env, &held, inherited, &fenced).await;
            let keeps_pinned_states =
                suspects.is_ok() && retention.pins.review(&lane, held.shard, &held.history).await;
            Done::Swept(Swept { held, was_sequel, suspects, keeps_pinned_states })
        });
    }

    /// The suspects that no history will ever name, unless the present one does.
    fn fence_suspects(&self, shard: Shard) -> BTreeSet<ObjectId> {
        let jobs = [self.flush.as_ref().map(|flush| flush.began), self.jobs.merge_began(shard)];
        let fence_upload = |nonce| self.lane.with(|core| core.sequencer.fence_upload(shard, nonce));
        let fence = |(object, since): &(&ObjectId, &Instant)| {
            since.elapsed() >= PATIENCE
                && jobs.iter().flatten().all(|began| began > *since)
                && (!matches!(object.role, Role::Upload(_)) || fence_upload(object.nonce))
        };
        self.sweeps[&shard].suspects.iter().filter(fence).map(|(object, _)| *object).collect()
    }

    pub(super) fn end_sweep(&mut self, swept: Swept) {
        let (shard, now) = (swept.held.shard, Instant::now());
        let Some(held) = self.holding(shard).filter(|it| it.tenure == swept.held.tenure) else {
            return;
        };
        let hurried_at = now + self.sweep_gap(&held) / GAP_LOOKS;
        let Some(sweeps) = self.sweeps.get_mut(&shard) else { return };
        (sweeps.is_running, sweeps.hurried_at) = (false, hurried_at);
        match swept.suspects {
            Ok(suspects) => {
                let since = |it| (it, sweeps.suspects.get(&it).copied().unwrap_or(now));
                (sweeps.suspects, sweeps.inherited) =
                    (suspects.into_iter().map(since).collect(), None);
                let has_more = swept.keeps_pinned_states || !sweeps.suspects.is_empty();
                if has_more && !swept.was_sequel && now + PATIENCE < sweeps.due_at {
                    (sweeps.due_at, sweeps.is_sequel) = (now + PATIENCE, true);
                }
                if swept.keeps_pinned_states {
                    self.start_merge(shard);
                }
            }
            Err(error) if let Some(edit) = doubt_after_sweep(shard, &error) => {
                self.amend(shard, &edit);
                self.lane.with(|core| core.sequencer.condemn(shard, error));
            }
            // A merge may have deleted segments of the history that was swept.
            Err(error) if !error.is_transient() && held.history != swept.held.history => {
                self.sweep_soon(shard);
            }
            // So may a successor's, which this lane will soon hear of.
            Err(error) if !error.is_transient() && !swept.was_sequel => {
                (sweeps.due_at, sweeps.is_sequel) = (now + PATIENCE, true);
            }
            Err(error) => {
                if error.is_transient() {
                    sweeps.due_at = now + RETRY_GAP + self.lane.env.host.jitter(RETRY_GAP);
                }
                self.lane.log_as_owner(error, move |error| {
                    tracing::warn!("cannot delete the leftovers of shard {shard}: {error}");
                });
            }
        }
    }

    fn sweep_gap(&self, held: &Holding) -> Duration {
        let tuning = &self.lane.env.config.tuning;
        let bytes: u64 = held.history.segments.iter().map(|segment| segment.weight_bytes).sum();
        let requests = 1 + bytes / tuning.history.step_bytes as u64 / LISTED_OBJECTS;
        tuning.retention_gap.saturating_mul(GAP_LOOKS * requests as u32)
    }
}

/// Gives the suspects that are left.
async fn sweep(
    env: &Env,
    Holding { shard, tenure, history }: &Holding,
    inherited: Option<Reach>,
    fenced: &BTreeSet<ObjectId>,
) -> Result<BTreeSet<ObjectId>> {
    let reach = match inherited {
        Some(inherited) => inherited,
        None => env.history.reach(history).await?,
    };
    let unnamed = env.history.sweep(*shard, *tenure, history, &[], &reach).await?;
    // What a failed flush has left may be ahead of the history. It goes once that has caught up.
    Ok(match env.history.delete_leftovers(&(&unnamed & fenced), &reach).await {
        Ok(()) => &unnamed - fenced,
        Err(_) => unnamed,
    })
}
