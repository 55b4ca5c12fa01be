//! Merges neighbouring segments, one bounded step and one object at a time.

use std::sync::Arc;

use std::time::Duration;

use fencepost_bucket::{Pace, Pacer};
use fencepost_core::{Result, Shard, Tenure};
use fencepost_wire::segments::{Change, Inputs, Merge, Segment};
use futures::future::{OptionFuture, try_join_all};
use tokio::time::timeout;

use super::part::Draft;
use super::plan::{self, Job, YOUNG_LEVEL_MAX};
use super::{Horizon, rewrite::rewrite};
use crate::fetch::Requester;
use crate::format::{Ledger, ObjectId, Role};
use crate::{Edit, History, Need, ShardHistory, Tuning};

/// A step waits this long for readers. The longer merges wait, the more segments each read has.
const GIVE_WAY_MAX: Duration = Duration::from_secs(10);

impl History {
    /// Whether the next step of [`History::merge`] belongs to a pass of retention.
    pub fn would_trim(&self, history: &ShardHistory, horizon: &Horizon) -> bool {
        let job = plan::next(history, horizon, self.store().host().now(), &self.tuning);
        job.is_some_and(|job| job.level == Segment::TRIMMED)
    }

    /// Does one step of the most urgent merge. `None`, with no I/O, if nothing is due.
    pub async fn merge(
        &self,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        horizon: &Horizon,
    ) -> Result<Option<Edit>> {
        self.merge_paced(shard, tenure, history, horizon, None).await
    }

    /// [`History::merge`], once a `pacer` has given it its turn.
    pub async fn merge_paced(
        &self,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        horizon: &Horizon,
        pacer: Option<&Pacer>,
    ) -> Result<Option<Edit>> {
        let now = self.store().host().now();
        let Some(job) = plan::next(history, horizon, now, &self.tuning) else { return Ok(None) };
        drop(timeout(GIVE_WAY_MAX, self.queue.turn(Need::Merge, 0, 0)).await);
        let role = if job.level <= YOUNG_LEVEL_MAX { Role::Young } else { Role::Old };
        let object = self.new_object(shard, tenure, role);
        let weight_bytes: u64 =
            history.segments[job.inputs.clone()].iter().map(|s| s.weight_bytes).sum();
        // A step's object can be twice its input, and must pass any limit that a put has met.
        let step_bytes = self.store().refused_bytes().map_or(usize::MAX, |bytes| bytes / 4);
        let step_bytes =
            step_bytes.clamp(self.tuning.step_bytes.div_ceil(64), self.tuning.step_bytes);
        let merger = self.clone().with_tuning(Tuning { step_bytes, ..self.tuning });
        let turn = pacer.map(|pacer| pacer.turn(step_bytes.min(weight_bytes as usize)));
        let pace = OptionFuture::from(turn).await.unwrap_or_default();
        let step = Box::pin(merger.advance(history, &job, horizon, object, pace));
        let is_large = weight_bytes > self.tuning.step_bytes as u64 / 2;
        self.budget().merge(is_large, step).await.map(Some)
    }

    async fn advance(
        &self,
        history: &ShardHistory,
        job: &Job<'_>,
        horizon: &Horizon,
        object: ObjectId,
        pace: Pace,
    ) -> Result<Edit> {
        let segments = &history.segments[job.inputs.clone()];
        let inputs = Inputs { first: segments[0].id(), count: segments.len() };
        let ledgers = try_join_all(segments.iter().map(|segment| self.ledger(segment))).await?;
        let mut draft = match job.begun {
            Some(begun) => self.resume(&begun.output).await?,
            None => self.begin(history, job, &ledgers, horizon, object).await?,
        };
        if let Some(Merge { output, .. }) = job.begun
            && output.trim.is_some()
            && !horizon.allows(output, &draft.ledger, &ledgers[0])
        {
            return Ok(Edit {
                change: Change::Abandon(inputs),
                garbage: self.parts(output).await?,
            });
        }

        let trim = draft.trim.map(|_| &draft.ledger);
        let (work, stop) = self.load_step(segments, job.begun, trim).await?;
        if stop.is_none() {
            draft.heads = self.heads(&history.segments[..job.inputs.end]).await?;
        }
        let tuning = self.tuning;
        let writer = self.budget().compute(move || rewrite(work, tuning)).await?;
        if let (true, Some(begun), Some(resume)) = (writer.is_empty(), job.begun, stop.clone()) {
            let change = Change::Advance(Merge { resume, ..begun.clone() });
            return Ok(Edit { change, garbage: Vec::new() });
        }
        let (bytes, output) =
            self.budget().compute(move || writer.finish(object, &mut draft)).await;
        self.put(object, bytes, pace).await?;

        if let Some(resume) = stop {
            let change = Change::Advance(Merge { inputs, output, resume });
            return Ok(Edit { change, garbage: Vec::new() });
        }
        let garbage = self.replaced(segments, &ledgers, &output).await;
        let garbage = garbage.inspect_err(|_| self.delete_later(vec![object]))?;
        segments
            .iter()
            .filter(|input| input.is_young())
            .for_each(|input| self.loader.source.young.forget(input.heads));
        Ok(Edit { change: Change::Replace(inputs, output), garbage })
    }

    async fn begin(
        &self,
        history: &ShardHistory,
        job: &Job<'_>,
        ledgers: &[Arc<Ledger>],
        horizon: &Horizon,
        object: ObjectId,
    ) -> Result<Draft> {
        let time = history.segments[job.inputs.end - 1].time;
        let mut draft = Draft { level: job.level, time, ..Draft::default() };
        if job.level == Segment::TRIMMED {
            let (trim, ledger) = self.plan_trim(history, job.inputs.end, horizon).await?;
            (draft.trim, draft.ledger) = (Some(trim), ledger);
            self.plan_forks(history, ledgers, &horizon.pins, &mut draft.ledger).await?;
            self.plan_receipts(history, &horizon.periods, object, &mut draft.ledger).await?;
        } else {
            // Blocks of the log may be copied unread, and with them their uploads and forks.
            draft.ledger.uploads = ledgers.iter().flat_map(|l| &l.uploads).copied().collect();
            draft.ledger.forks = ledgers.iter().flat_map(|l| l.forks.clone()).collect();
        }
        Ok(draft)
    }

    async fn resume(&self, output: &Segment) -> Result<Draft> {
        let Segment { level, time, weight_bytes, has_cuts, trim, .. } = *output;
        let root = Arc::unwrap_or_clone(self.root(output, Requester::LIVE).await?);
        let ledger = Arc::unwrap_or_clone(self.ledger(output).await?);
        Ok(Draft { level, time, weight_bytes, has_cuts, trim, root, ledger, ..Draft::default() })
    }

    /// The objects of the inputs that the output does not refer to.
    async fn replaced(
        &self,
        inputs: &[Segment],
        ledgers: &[Arc<Ledger>],
        output: &Segment,
    ) -> Result<Vec<ObjectId>> {
        let mut garbage =
            try_join_all(inputs.iter().map(|input| self.parts(input))).await?.concat();
        garbage.extend(ledgers.iter().flat_map(|ledger| &ledger.uploads));
        let kept = self.ledger(output).await?;
        garbage.retain(|object| !kept.uploads.contains(object));
        Ok(garbage)
    }
}
