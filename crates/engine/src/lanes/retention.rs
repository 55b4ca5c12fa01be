//! What retention lets merges drop, looked up once for all of the node's lanes.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Pacer;
use fencepost_consumers::{Consumers, expire, horizon};
use fencepost_core::{Result, Shard, Tenure};
use fencepost_history::{Edit, Horizon, ShardHistory};
use tokio::{sync::Mutex, time::Instant};

use crate::config::Env;

pub struct Retention {
    env: Arc<Env>,
    consumers: Consumers,
    known: Mutex<Option<(Instant, Arc<Horizon>)>>,
}

impl Retention {
    pub fn new(env: Arc<Env>) -> Self {
        Self { consumers: Consumers::new(env.store.clone()), env, known: Mutex::default() }
    }

    /// One step of the most urgent merge. `None` if none is due, or a new cursor has stopped it.
    pub async fn merge(
        &self,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        pacer: &Pacer,
    ) -> Result<Option<Edit>> {
        let horizon = self.horizon(history).await;
        let merged =
            self.env.history.merge_paced(shard, tenure, history, &horizon, Some(pacer)).await?;
        let Some(edit) = merged else { return Ok(None) };
        match self.permits(shard, history, &edit).await {
            Ok(true) => Ok(Some(edit)),
            refusal => {
                self.env.history.withdraw(edit);
                refusal.map(|_| None)
            }
        }
    }

    /// Whether an edit may be applied, however much later. From then on, a cursor that it would
    /// pass is refused.
    async fn permits(&self, shard: Shard, history: &ShardHistory, edit: &Edit) -> Result<bool> {
        let oldest = self.env.history.expiring(history, edit).await?;
        Ok(oldest.is_empty() || expire(&self.consumers, shard, oldest).await?)
    }

    /// What the next merge of `history` may drop. Nothing goes by an earlier look, since a cursor
    /// may have been saved, or the setting taken back.
    async fn horizon(&self, history: &ShardHistory) -> Arc<Horizon> {
        let horizon = self.look(self.env.config.tuning.retention_gap).await;
        match self.env.history.would_trim(history, &horizon) {
            // Where thousands of consumers move, a look is dear. This merge then keeps everything.
            true if !self.consumers.is_rested() => Arc::default(),
            true => self.look(Duration::ZERO).await,
            false => horizon,
        }
    }

    /// A look that began less than `age` before this call. While the setting cannot be read,
    /// everything is kept.
    async fn look(&self, age: Duration) -> Arc<Horizon> {
        let asked = Instant::now();
        // All shards ask at once, and each must get the answer.
        let mut known = self.known.lock().await;
        if let Some((_, horizon)) = known.as_ref().filter(|(began, _)| *began + age > asked) {
            return horizon.clone();
        }
        let began = Instant::now();
        let horizon = horizon(&self.consumers).await.unwrap_or_default();
        known.insert((began, Arc::new(horizon))).1.clone()
    }
}
