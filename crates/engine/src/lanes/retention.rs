//! What retention lets merges drop, looked up once for all of the node's lanes.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Pacer;
use fencepost_consumers::{Consumers, expire, horizon};
use fencepost_core::{Result, Shard, Tenure, Timestamp};
use fencepost_history::{Edit, Horizon, Periods, ShardHistory};
use futures::future::join;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::{Running, pins::Pins, steady_clock::SteadyClock};
use crate::env::Env;

/// A segment is stored after its commits, and the bucket's clock has whole seconds. So a merge that
/// is due by the node's clock waits up to this long for the bucket's, and not for the next round.
const CLOCK_WAIT: Duration = Duration::from_secs(3);
/// The memory for consumers' cursors: one part in this many of the cache's size, and at least so much.
const CONSUMERS_SHARE: usize = 8;
const CONSUMERS_BYTES_MIN: usize = 64 << 20;

/// The horizon by this node's clock, and the time by the bucket's.
type Look = (Arc<Horizon>, Timestamp);

pub struct Retention {
    env: Arc<Env>,
    consumers: Consumers,
    pub pins: Pins,
    known: Mutex<Option<(Instant, Look)>>,
    clock: Mutex<SteadyClock>,
}

impl Retention {
    pub fn new(env: Arc<Env>) -> Self {
        let bytes = CONSUMERS_BYTES_MIN.max(env.config.cache_bytes / CONSUMERS_SHARE);
        let (consumers, pins) =
            (Consumers::within(env.store.clone(), bytes), Pins::new(env.clone()));
        Self { consumers, pins, env, known: Mutex::default(), clock: Mutex::default() }
    }

    /// The shards in which the last look has found an erasure. None while a look is under way.
    pub fn erasing(&self) -> Vec<Shard> {
        let Ok(known) = self.known.try_lock() else { return Vec::new() };
        let volumes = known.iter().flat_map(|(_, (horizon, _))| horizon.periods.erased.keys());
        volumes.map(|volume| volume.shard()).collect()
    }

    /// One step of the most urgent merge. `None` if none is due, or a new cursor has stopped it.
    pub async fn merge(
        &self,
        lane: &Arc<Running>,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        pacer: &Pacer,
    ) -> Result<Option<Edit>> {
        let horizon = match self.pins.horizon(lane, shard, history).await {
            Some(horizon) => horizon,
            None => self.horizon(lane, shard, history).await?,
        };
        let merged =
            self.env.history.merge_paced(shard, tenure, history, &horizon, Some(pacer)).await?;
        let Some(edit) = merged else { return Ok(None) };
        match self.permits(shard, history, &edit, &horizon.periods).await {
            Ok(true) => Ok(Some(edit)),
            refusal => {
                self.env.history.withdraw(edit);
                refusal.map(|_| None)
            }
        }
    }

    /// Whether an edit may be applied, however much later. From then on, a cursor or a fork that it would
    /// pass is refused.
    async fn permits(
        &self,
        shard: Shard,
        history: &ShardHistory,
        edit: &Edit,
        periods: &Periods,
    ) -> Result<bool> {
        let oldest = self.env.history.expiring(history, edit).await?;
        Ok((oldest.is_empty() || expire(&self.consumers, shard, oldest, periods).await?)
            && self.env.history.spares_pins(shard, history, edit).await?)
    }

    /// What the next merge of `history` may drop. No pass begins by an earlier look, since a cursor
    /// may have been saved, or the setting taken back.
    async fn horizon(
        &self,
        lane: &Arc<Running>,
        shard: Shard,
        history: &ShardHistory,
    ) -> Result<Arc<Horizon>> {
        let would_trim = |horizon: &Horizon| self.env.history.would_trim(history, horizon);
        let gap = self.env.config.tuning.retention_gap;
        let (began, (horizon, store_time)) = self.look(gap).await;
        let later =
            |time: Timestamp, by: Duration| Timestamp(time.0.saturating_add(by.as_micros() as u64));
        // Time has passed since, in which a merge may have joined what was due with later commits.
        let before = horizon.before.map(|before| later(before, began.elapsed()));
        let (keep, periods) = (horizon.keep, horizon.periods.clone());
        let now = later(horizon.now, began.elapsed());
        let expected = Arc::new(Horizon { before, keep, periods, now, ..Horizon::default() });
        let soon = later(store_time, began.elapsed() + CLOCK_WAIT);
        if !would_trim(&*self.confirmed(history, (expected, soon)).await?) {
            return Ok(Arc::default());
        }
        // Where thousands of consumers move, a look is dear.
        if let Some(rest) = self.consumers.rest() {
            // A pass that has begun goes on, since `permits` looks again before it has any effect.
            if would_trim(&Horizon::default()) {
                return self.confirmed(history, self.look_with_pins(lane, shard, gap).await).await;
            }
            // A busy shard has other merges to do, and asks again soon. A quiet one asks just after
            // each regular look, so it would never find the consumers rested.
            let now = self.env.host.now();
            if history.segments.last().is_some_and(|newest| later(newest.time, gap) > now) {
                return Ok(Arc::default());
            }
            sleep(rest).await;
        }
        let look = self.look_with_pins(lane, shard, Duration::ZERO).await;
        let horizon = self.confirmed(history, look.clone()).await?;
        if would_trim(&horizon) || !would_trim(&look.0) {
            return Ok(horizon);
        }
        sleep(CLOCK_WAIT).await;
        self.confirmed(history, self.look_with_pins(lane, shard, Duration::ZERO).await).await
    }

    /// A look for one shard. While its pins cannot be listed, everything is kept.
    async fn look_with_pins(&self, lane: &Arc<Running>, shard: Shard, age: Duration) -> Look {
        match join(self.look(age), self.pins.needed(lane, shard)).await {
            ((_, (horizon, time)), Ok((pins, _))) => {
                (Horizon { pins, ..Horizon::clone(&horizon) }.into(), time)
            }
            (_, Err(error)) => {
                tracing::warn!("retention drops nothing for now: {error}");
                Look::default()
            }
        }
    }

    /// The horizon of a look, as far as the bucket's clock agrees with it.
    async fn confirmed(&self, history: &ShardHistory, look: Look) -> Result<Arc<Horizon>> {
        let (mut horizon, store_time) = look;
        if horizon.periods.differ() && self.env.history.would_trim(history, &horizon) {
            let narrowed = self.env.history.narrow(history, &horizon).await?;
            horizon = Arc::new(Horizon { now: narrowed.now.min(store_time), ..narrowed });
        }
        if self.env.history.would_trim(history, &horizon) {
            let before = self.env.history.confirm(history, &horizon, store_time).await?;
            if before != horizon.before {
                Arc::make_mut(&mut horizon).before = before;
            }
        }
        Ok(horizon)
    }

    /// A look that began less than `age` before this call, and when. While the setting cannot be read,
    /// everything is kept.
    async fn look(&self, age: Duration) -> (Instant, Look) {
        let asked = Instant::now();
        // All shards ask at once, and each must get the answer.
        let mut known = self.known.lock().await;
        if let Some(look) = known.as_ref().filter(|(began, _)| *began + age > asked) {
            return look.clone();
        }
        let began = Instant::now();
        let warn = |error: &_| tracing::warn!("retention drops nothing for now: {error}");
        let look = async {
            let mut horizon = horizon(&self.consumers)
                .await
                .inspect_err(warn)
                .ok()
                .filter(|it| it.before.is_some())?;
            let store_time = self.env.store.time().await.ok()?;
            let store_time = self.clock.lock().await.steady(store_time, self.env.host.uptime());
            // An erasure names an LSN, so a clock that is behind need not hold it up.
            if !horizon.periods.erased.is_empty() {
                horizon.before = horizon.before.max(Some(store_time));
            }
            Some((Arc::new(horizon), store_time))
        };
        known.insert((began, look.await.unwrap_or_default())).clone()
    }
}
