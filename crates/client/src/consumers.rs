//! Named consumers, whose cursors the bucket keeps.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use fencepost_core::limits::CURSORS_MAX;
use fencepost_proto::{self as proto, ConsumersRequest, SaveCursorsRequest};
use tonic::{Response, Status};

use crate::{Client, Cursor, Error, ErrorKind, Gap, Lsn, Result, Timestamp, VolumeName, node::Rpc};

/// The positions that a node is asked for at once. The smallest node has room for twice as many.
const PAGE_POSITIONS: u32 = 20_000;

/// A named consumer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Consumer {
    /// The name that it saves its cursors under.
    pub name: String,
    /// Where it is in each of its volumes.
    pub positions: Vec<Position>,
    /// What it has [skipped](Client::skip). Only [`Client::consumer`] tells that.
    pub gaps: Vec<Gap>,
    /// Whether it waits to be [confirmed](Client::confirm_consumer).
    pub unconfirmed: bool,
}

/// A consumer's place in one volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    /// The volume.
    pub volume: VolumeName,
    /// The last LSN that the consumer has handled.
    pub after: Lsn,
    /// The volume's head.
    pub head: Lsn,
    /// The age of the first commit after the cursor, in whole seconds. Zero if there is none.
    pub lag_time: Duration,
}

impl Client {
    /// Saves a consumer's cursors in the bucket. Its cursors in other volumes stay.
    ///
    /// Each is an [`Lsn`], or a [`Cursor`], which is refused unless the history has its checksum.
    pub async fn save_cursors(
        &self,
        consumer: &str,
        cursors: impl IntoIterator<Item = (VolumeName, impl Into<Cursor>)>,
    ) -> Result<()> {
        self.save(consumer, cursors, true).await
    }

    /// The same for a feed that goes on beside a volume which has expired, and reports that itself.
    /// Such a volume's cursor does not keep the others from being saved. More cursors than one request
    /// takes are saved in several.
    pub async fn save_cursors_of_feed(
        &self,
        consumer: &str,
        cursors: impl IntoIterator<Item = (VolumeName, impl Into<Cursor>)>,
    ) -> Result<()> {
        let cursors = cursors.into_iter().map(|(volume, at)| (volume, at.into()));
        self.save_in_lots(consumer, cursors.collect(), false).await
    }

    /// With `all_or_none`, each request is so, and the first that is refused ends it.
    pub(crate) async fn save_in_lots(
        &self,
        consumer: &str,
        mut cursors: Vec<(VolumeName, Cursor)>,
        all_or_none: bool,
    ) -> Result<()> {
        // A lot then has few shards, and the node rewrites only those.
        if cursors.len() > CURSORS_MAX {
            cursors.sort_by_cached_key(|(volume, _)| volume.shard());
        }
        loop {
            let lot = cursors.split_off(cursors.len().saturating_sub(CURSORS_MAX));
            match self.save(consumer, lot, all_or_none).await {
                Err(error) if !all_or_none && matches!(error.kind(), ErrorKind::Expired { .. }) => {
                }
                saved => saved?,
            }
            if cursors.is_empty() {
                return Ok(());
            }
        }
    }

    async fn save(
        &self,
        consumer: &str,
        cursors: impl IntoIterator<Item = (VolumeName, impl Into<Cursor>)>,
        all_or_none: bool,
    ) -> Result<()> {
        let cursors = cursors.into_iter().map(|(volume, cursor)| (volume, Some(cursor.into())));
        let cursors = cursors.map(|(volume, at)| proto::Cursor::new(volume.as_str(), at)).collect();
        let request = &SaveCursorsRequest { consumer: consumer.into(), cursors, all_or_none };
        let saved = self.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.save_cursors(request.clone()).await)
        });
        saved.await.map(drop)
    }

    /// Stores how many partitions a consumer spreads its volumes over, unless it has a count already,
    /// and gives the one that counts. A sink to Kafka keeps each volume in its partition by that.
    pub async fn fix_partitions(&self, consumer: &str, count: u32) -> Result<u32> {
        let request = &proto::Partitions { consumer: consumer.into(), count };
        let fixed = self.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.fix_partitions(request.clone()).await)
        });
        Ok(fixed.await?.count)
    }

    /// Every named consumer.
    pub async fn consumers(&self) -> Result<Vec<Consumer>> {
        self.find_consumers(ConsumersRequest::default()).await
    }

    /// One named consumer, if it has saved cursors.
    pub async fn consumer(&self, name: &str) -> Result<Option<Consumer>> {
        Ok(self.find_consumers(only(name)?).await?.pop())
    }

    /// A consumer that is made meanwhile lacks the positions of the earlier pages.
    async fn find_consumers(&self, which: ConsumersRequest) -> Result<Vec<Consumer>> {
        let mut request = ConsumersRequest { limit: PAGE_POSITIONS, ..which };
        let mut earlier = BTreeMap::<String, Vec<Position>>::new();
        loop {
            let mut consumers;
            (consumers, request.after) = self.page_of_consumers(&request).await?;
            for Consumer { name, positions, .. } in &mut consumers {
                earlier.entry(name.clone()).or_default().append(positions);
            }
            if request.after.is_empty() {
                for Consumer { name, positions, .. } in &mut consumers {
                    *positions = earlier.remove(name).unwrap_or_default();
                }
                return Ok(consumers);
            }
        }
    }

    /// With the name after which the next page starts.
    async fn page_of_consumers(
        &self,
        request: &ConsumersRequest,
    ) -> Result<(Vec<Consumer>, String)> {
        let reply = self.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.consumers(request.clone()).await)
        });
        let (reply, mut consumers) = (reply.await?, Vec::new());
        for consumer in reply.consumers {
            let positions = consumer.positions.into_iter().map(|position| {
                let (after, head) = (Lsn(position.after), Lsn(position.head));
                let lag_time = Duration::from_secs(position.lag_seconds);
                Ok(Position { volume: position.volume.parse()?, after, head, lag_time })
            });
            let positions = positions.collect::<Result<_>>()?;
            let gaps = consumer.gaps.into_iter().map(|gap| {
                let (first, last, time) = (Lsn(gap.first), Lsn(gap.last), Timestamp(gap.time_us));
                Ok(Gap { volume: gap.volume.parse()?, first, last, time, reason: gap.reason })
            });
            let gaps = gaps.collect::<Result<_>>()?;
            let (name, unconfirmed) = (consumer.name, consumer.unconfirmed);
            consumers.push(Consumer { name, positions, gaps, unconfirmed });
        }
        Ok((consumers, reply.next))
    }

    /// Moves a consumer's cursor past commits that it has not handled, and records the gap. They
    /// must begin just after the cursor. A repeat changes nothing, so repeat it after `OutcomeUnknown`.
    pub async fn skip(
        &self,
        consumer: &str,
        volume: &VolumeName,
        commits: RangeInclusive<Lsn>,
        reason: &str,
    ) -> Result<()> {
        let (Lsn(first), Lsn(last)) = commits.into_inner();
        let gap = proto::Gap {
            volume: volume.to_string(),
            first,
            last,
            time_us: 0,
            reason: reason.into(),
        };
        let request = &proto::SkipRequest { consumer: consumer.into(), gap: Some(gap) };
        self.change_consumer(async |mut rpc| rpc.skip(request.clone()).await).await
    }

    /// Forgets a named consumer. After `OutcomeUnknown` it may yet be forgotten: call this again.
    pub async fn remove_consumer(&self, name: &str) -> Result<()> {
        let request = &only(name)?;
        self.change_consumer(async |mut rpc| rpc.remove_consumer(request.clone()).await).await
    }

    /// Lets a named consumer go on from its saved cursors after the bucket has been copied or put
    /// back. Until then it gets [`ErrorKind::Unconfirmed`].
    pub async fn confirm_consumer(&self, name: &str) -> Result<()> {
        self.confirm(&only(name)?).await
    }

    /// The same for every consumer, those that do not exist yet included.
    pub async fn confirm_all_consumers(&self) -> Result<()> {
        self.confirm(&ConsumersRequest::default()).await
    }

    async fn confirm(&self, request: &ConsumersRequest) -> Result<()> {
        self.change_consumer(async |mut rpc| rpc.confirm_consumers(request.clone()).await).await
    }

    /// Once a try may have taken effect, only success settles it.
    async fn change_consumer<F>(&self, change: impl Fn(Rpc) -> F) -> Result<()>
    where
        F: Future<Output = Result<Response<proto::Empty>, Status>>,
    {
        let (change, is_in_doubt) = (&change, &AtomicBool::new(false));
        let changed = self.nodes.ask(|this| async move {
            let tried = this.node.call(this.by, change).await;
            tried.inspect_err(|fault| _ = is_in_doubt.fetch_or(fault.leaves_doubt(), Relaxed))
        });
        match changed.await {
            Err(error) if is_in_doubt.load(Relaxed) => Err(Error::unknown_change(error)),
            changed => changed.map(drop),
        }
    }
}

/// Checks the name, as an empty one would mean all consumers. They are named like volumes.
fn only(name: &str) -> Result<ConsumersRequest> {
    let consumer = name.parse::<VolumeName>()?.to_string();
    Ok(ConsumersRequest { consumer, ..ConsumersRequest::default() })
}
