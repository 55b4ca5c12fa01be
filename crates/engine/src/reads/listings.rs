//! Questions about many volumes at once.
//!
//! They share each link with commits, and no flow control holds them back. So each costs a sequencer
//! about what it returns, and a node has only a few large ones under way for each shard.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Head, Result, Shard, Share, VolumeName};
use fencepost_sequencer::{Answer, Bookmark, LISTED_MAX, Question};
use futures::{FutureExt, future::try_join_all};
use tokio::{sync::Semaphore, sync::oneshot, time::timeout};

use super::Reads;
use crate::deadline::{in_time, out_of_time, unexpected};

/// The volumes of one shard that may be asked about at once.
const UNDER_WAY_MAX: usize = 2 * LISTED_MAX;
/// What the smallest question counts as.
const VOLUMES_LEAST: usize = LISTED_MAX / 32;
/// Well below a request's time, so that a question that is sent is also waited for.
const WAIT_MAX: Duration = Duration::from_secs(4);

type Listed = Vec<(VolumeName, Head)>;

/// The questions that may be under way, by shard.
pub struct Listings([Arc<Semaphore>; Shard::COUNT]);

impl Default for Listings {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Arc::new(Semaphore::new(UNDER_WAY_MAX))))
    }
}

impl Reads {
    /// The first `limit` volumes of a share, in order.
    pub async fn list(
        &self,
        share: Share,
        prefix: &str,
        after: &str,
        limit: usize,
        deleted: bool,
    ) -> Result<Listed> {
        let (volumes, damage) = self.list_partly(share, prefix, after, limit, deleted).await?;
        damage.map_or(Ok(volumes), Err)
    }

    /// The same for the shards that are not damaged, with the damage of one that is.
    pub async fn list_partly(
        &self,
        share: Share,
        prefix: &str,
        after: &str,
        limit: usize,
        deleted: bool,
    ) -> Result<(Listed, Option<Error>)> {
        let mut unread = Vec::from_iter(share.shards().map(|shard| (shard, after.to_owned())));
        let (mut volumes, mut damage) = (Listed::new(), None);
        while !unread.is_empty() {
            // Names are spread evenly, so few shards need a second question.
            let each = ((limit / unread.len()).min(LISTED_MAX) * 3 / 2 + 8).min(LISTED_MAX);
            let questions = unread.drain(..).map(|(shard, after)| {
                let prefix = prefix.into();
                let question = Question::List { shard, prefix, after, limit: each, deleted };
                self.ask_many(question).map(|answer| match answer {
                    Err(damage @ Error::Damaged { .. }) => Ok((Listed::new(), Some(damage))),
                    answer => answer.map(|volumes| (volumes, None)),
                })
            });
            let (answers, damages): (Vec<_>, Vec<_>) =
                try_join_all(questions).await?.into_iter().unzip();
            damage = damage.or(damages.into_iter().flatten().next());
            let cut_at = Vec::from_iter(answers.iter().filter_map(|a| a.get(each - 1)).cloned());
            volumes.extend(answers.into_iter().flatten());
            volumes.sort_by(|a, b| a.0.cmp(&b.0));
            volumes.truncate(limit);
            let may_add = |last: &VolumeName| {
                volumes.len() < limit || volumes.last().is_some_and(|(end, _)| last < end)
            };
            let lasts = cut_at.into_iter().map(|(last, _)| last).filter(may_add);
            unread.extend(lasts.map(|last| (last.shard(), last.to_string())));
        }
        Ok((volumes, damage))
    }

    pub async fn heads(&self, volumes: BTreeSet<VolumeName>) -> Result<BTreeMap<VolumeName, Head>> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for volume in volumes {
            by_shard.entry(volume.shard()).or_default().push(volume);
        }
        let questions = by_shard.iter().flat_map(|(&shard, volumes)| {
            volumes.chunks(LISTED_MAX).map(move |some| Question::Heads(shard, some.into()))
        });
        let answers = try_join_all(questions.map(|question| self.ask_many(question))).await?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// A new bookmark, and the volumes that have moved since `after`, if their sequencer knows them.
    pub async fn news(
        &self,
        shard: Shard,
        prefix: &str,
        after: Option<Bookmark>,
    ) -> Result<(Bookmark, Option<Listed>)> {
        let question = Question::News { shard, prefix: prefix.into(), after };
        match in_time(self.routes.ask(question)).await? {
            Answer::News(bookmark, heads) => Ok((bookmark, heads)),
            other => Err(unexpected(&other)),
        }
    }

    async fn ask_many(&self, question: Question) -> Result<Listed> {
        let shard = question.shard();
        // A shard without a sequencer is unavailable, which is no overload.
        self.routes.link(shard).await?;
        let volumes = match &question {
            Question::Heads(_, volumes) => volumes.len().max(VOLUMES_LEAST),
            _ => LISTED_MAX,
        };
        let places = self.listings.0[shard.index()].clone();
        let place = timeout(WAIT_MAX, places.acquire_many_owned(volumes as u32)).await;
        let place = place.map_err(|_| {
            Error::Overloaded(
                "too many requests ask about many volumes; wait, then try again".into(),
            )
        })?;
        let (routes, (done, answer)) = (self.routes.clone(), oneshot::channel());
        // The sequencer does the work even if the caller has gone, so the place is kept until then.
        self.env.host.detach(async move {
            drop((done.send(in_time(routes.ask(question)).await), place));
        });
        match answer.await.map_err(|_| out_of_time())?? {
            Answer::Listed(volumes) => Ok(volumes),
            other => Err(unexpected(&other)),
        }
    }
}
