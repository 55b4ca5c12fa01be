//! Everything that adds objects to a shard's folder or removes them.

mod arrivals;
mod flush;
mod merge;
mod part;
mod patches;
mod periods;
mod pinned;
mod plan;
mod quarantine;
mod retention;
mod rewrite;
mod step;
mod sweep;
pub(crate) mod upload;

pub(crate) use flush::build_segment;
pub use periods::{Period, Periods};
pub use retention::Horizon;

use bytes::Bytes;
use fencepost_bucket::Condition;
use fencepost_bucket::Pace;
use fencepost_bucket::Race;
use fencepost_core::{Error, Result, Shard, Tenure};
use futures::{StreamExt, TryStreamExt, stream};

use crate::History;
use crate::format::{ObjectId, Role};

impl History {
    pub(crate) fn new_object(&self, shard: Shard, tenure: Tenure, role: Role) -> ObjectId {
        ObjectId { shard, tenure, nonce: self.store().host().random(), role }
    }

    /// The bytes leave at a `pace`, so that they leave room for commits.
    pub(crate) async fn put(&self, object: ObjectId, bytes: Bytes, pace: Pace) -> Result<()> {
        match self.store().put_paced(&object.key(), bytes.clone(), Condition::Absent, pace).await {
            Ok(Race::Won(_)) => {
                self.loader.remember(object, bytes).await;
                Ok(())
            }
            Ok(Race::Lost(_)) => Err(Error::Unavailable(format!("{} is taken", object.key()))),
            Err(error) => {
                self.delete_later(vec![object]);
                Err(error)
            }
        }
    }

    /// Deletes objects that nothing will ever refer to. A later sweep finds any that this misses.
    fn delete_later(&self, objects: Vec<ObjectId>) {
        let history = self.clone();
        self.store().host().detach(async move { drop(history.delete(&objects).await) });
    }

    async fn delete(&self, objects: &[ObjectId]) -> Result<()> {
        self.store().delete(&objects.iter().map(ObjectId::key).collect::<Vec<_>>()).await
    }
}

/// The results of `reads`, in order.
pub(crate) async fn few_at_once<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    const AT_ONCE: usize = 16;
    stream::iter(reads).buffered(AT_ONCE).try_collect().await
}
