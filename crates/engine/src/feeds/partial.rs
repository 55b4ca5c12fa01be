//! A feed by prefix that goes on while shards are damaged.
//!
//! It is the feed of a share without those shards. When one is damaged or mended, it ends as
//! unavailable. Its client then follows on from its cursors, as after any failure of a node.

use std::sync::Arc;

use fencepost_core::{Error, Result, Shard, Share};
use fencepost_service::{Feed, FeedItem, Follow};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use super::{Feeds, table::Membership};
use crate::deadline::in_time;

impl Feeds {
    pub async fn follow_partly(
        self: &Arc<Self>,
        mut request: Follow,
        table: Option<Membership>,
    ) -> Result<Feed> {
        if !request.partial || request.prefix.is_none() {
            return self.follow(request, table).await;
        }
        let wanted = request.share.unwrap_or(Share::ALL);
        let damage = match self.follow(request.clone(), table.clone()).await {
            // A damaged shard cannot say where "now" is.
            Err(damage @ Error::Damaged { .. }) if !request.prefix_from_head => damage,
            whole => return Ok(self.until_damage_changes(whole?, wanted, Share(0))),
        };
        let damaged = self.clone().damaged(wanted).await?;
        // The client must not forget these cursors.
        let waiting = request.cursors.iter().filter(|(volume, _)| damaged.covers(volume));
        let waiting = waiting.map(|(volume, cursor)| Some((volume.clone(), (*cursor)?)));
        let Some(waiting) = waiting.collect::<Option<Vec<_>>>().filter(|_| damaged.0 != 0) else {
            return Err(damage);
        };
        request.share = Some(Share(wanted.0 & !damaged.0));
        let mut feed = self.follow(request, table).await?;
        let Some(FeedItem::Started(mut cursors)) = feed.try_next().await? else {
            unreachable!("a feed begins with its cursors")
        };
        cursors.extend(waiting);
        let start = stream::iter([Ok(FeedItem::Started(cursors)), Ok(FeedItem::Damage(damage))]);
        Ok(start.chain(self.until_damage_changes(feed, wanted, damaged)).boxed())
    }

    fn until_damage_changes(self: &Arc<Self>, feed: Feed, wanted: Share, damaged: Share) -> Feed {
        let changed = || Error::Unavailable("a shard was damaged or mended; follow on".into());
        let next = move |(feeds, mut feed): (Arc<Self>, Feed)| async move {
            let item = match feed.try_next().await {
                Ok(Some(FeedItem::Heartbeat | FeedItem::CatchingUp)) if damaged.0 != 0 => {
                    if feeds.clone().damaged(damaged).await? != damaged {
                        return Err(changed());
                    }
                    Some(FeedItem::CatchingUp)
                }
                Err(Error::Damaged { .. }) if feeds.clone().damaged(wanted).await? != damaged => {
                    return Err(changed());
                }
                item => item?,
            };
            Ok(item.map(|item| (item, (feeds, feed))))
        };
        stream::try_unfold((self.clone(), feed), next).boxed()
    }

    /// Those of these shards that cannot be listed.
    async fn damaged(self: Arc<Self>, among: Share) -> Result<Share> {
        let host = self.env.host.clone();
        let ask = move |shard: Shard| {
            let (feeds, only) = (self.clone(), 1 << shard.index());
            async move {
                let (_, damage) = feeds.reads.list_partly(Share(only), "", "", 1, true).await?;
                Ok(damage.map_or(0, |_| only))
            }
        };
        // On a task of its own, or a pause of the feed would use up its time.
        let bits = host.run(in_time(try_join_all(among.shards().map(ask)))).await?;
        Ok(Share(bits.into_iter().sum()))
    }
}
