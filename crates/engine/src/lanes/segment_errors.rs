//! Passes a lane on when its log works here and its segments do not. The fault may be this node's.

use std::time::Duration;

use fencepost_core::Error;
use futures::future::select_all;
use tokio::time::{Instant, sleep};

use super::compactor::Compactor;
use super::{Departure, start::Arrival};

/// The least time between two offers. The standby reads the whole log for each.
const OFFER_GAP: Duration = Duration::from_secs(10);
/// The pause before a shard's heads are read again.
const REREAD_GAP: Duration = Duration::from_secs(1);

pub(super) struct SegmentErrors {
    /// Whether the last flush failed, which it does only after many tries.
    pub is_failing: bool,
    /// Whether the lane began without the heads of some shard.
    has_unread: bool,
    offered_at: Instant,
}

impl SegmentErrors {
    pub fn new() -> Self {
        Self { is_failing: false, has_unread: false, offered_at: Instant::now() }
    }
}

impl Compactor {
    /// Ends the lane once one of these shards can be read. They are kept as damaged ones are, so only
    /// a takeover brings them back.
    pub(super) fn await_unread(&mut self, shards: Vec<Arrival>) {
        if shards.is_empty() {
            return;
        }
        self.segment_errors.has_unread = true;
        let lane = self.lane.clone();
        self.lane.spawn(async move {
            let env = &lane.env;
            let rereads = shards.into_iter().map(|Arrival { shard, moves, history, .. }| {
                Box::pin(async move {
                    sleep(REREAD_GAP).await;
                    while Arrival::load(env, shard, moves, history.clone()).await.unread().is_some()
                    {
                        sleep(REREAD_GAP).await;
                    }
                })
            });
            select_all(Vec::from_iter(rereads)).await;
            lane.end(Departure::Readable);
        });
    }

    /// A standby takes the lane only once it has read every shard's heads.
    pub(super) async fn pass_on_if_ailing(&mut self) -> Result<(), Departure> {
        let SegmentErrors { is_failing, has_unread, offered_at } = self.segment_errors;
        if !(is_failing || has_unread) || offered_at.elapsed() < OFFER_GAP {
            return Ok(());
        }
        let (standby, waiting_bytes) = (self.lane)
            .with(|core| (core.roster.standby().cloned(), core.sequencer.uncompacted_bytes()));
        let limit = self.lane.backlog_limit();
        let Some(standby) = standby.filter(|_| has_unread || waiting_bytes > limit.flush_bytes())
        else {
            return Ok(());
        };
        self.hand_over(standby).await?;
        self.segment_errors.offered_at = Instant::now();
        // Commits would be refused before the standby has read so long a log.
        if is_failing && waiting_bytes > limit.urgent_bytes() {
            let why = "this node cannot write segments; check its path to the object store";
            return Err(Error::Unavailable(why.into()).into());
        }
        Ok(())
    }
}
