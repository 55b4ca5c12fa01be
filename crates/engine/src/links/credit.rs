//! The one place where a node holds new work back: before a transaction or a commit starts.
//!
//! Nearly always a start goes on at once. It waits while its lane has no sequencer, and it asks the
//! sequencer for a credit while the lane rations (see [`fencepost_sequencer::flow`]). A node whose
//! link has become slow asks without being told to, as that news would be stuck in the same queue.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Result, VolumeName};
use fencepost_sequencer::{Answer, Question, Request};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Link, Routes};

/// A start is refused if it has no credit after this long, although its sequencer is heard.
const PATIENCE: Duration = Duration::from_millis(2500);
/// Starts that have waited for a lane go on this far apart, or other lanes' volumes would queue
/// behind them. A longer backlog shares the places.
const BACKLOG_GAP: Duration = Duration::from_micros(1250);
const BACKLOG_PLACES: u32 = 640;

/// Leave to start. Drop it when the work has its answer.
pub struct Credit {
    pub link: Arc<Link>,
    /// The number of the question that it answered, if the sequencer was asked.
    number: Option<u64>,
}

impl Drop for Credit {
    fn drop(&mut self) {
        self.number.inspect(|number| self.link.request(Request::Repay(*number)));
    }
}

impl Routes {
    /// Waits until work on a volume may start. `bytes` is what it writes, if that is known.
    pub async fn credit(&self, volume: &VolumeName, bytes: Option<usize>) -> Result<Credit> {
        match self.link_now(volume.shard()) {
            Some(link) if link.is_trusted() && !link.needs_credit() => {
                Ok(Credit { link, number: None })
            }
            _ => Box::pin(self.wait_for_credit(volume, bytes)).await,
        }
    }

    async fn wait_for_credit(&self, volume: &VolumeName, bytes: Option<usize>) -> Result<Credit> {
        let bytes = bytes.map(|bytes| bytes.try_into().unwrap_or(u32::MAX));
        loop {
            let link = self.await_lane(volume).await?;
            let deadline = Instant::now() + PATIENCE;
            while link.is_trusted() && self.serves(&link, volume.shard()) {
                if !link.needs_credit() {
                    return Ok(Credit { link, number: None });
                }
                let asked = link.ask(Question::Credit(volume.clone(), bytes));
                // It is repaid also if nobody waits for it any more.
                let credit = Credit { link: link.clone(), number: asked.number() };
                match timeout_at(deadline, asked.answer()).await {
                    Ok(Some(Ok(Answer::Credit))) => return Ok(credit),
                    Ok(Some(Err(error))) => return Err(credit.void(error)),
                    Ok(_) => self.pause().await,
                    Err(_) if link.is_lively() => return Err(backed_up()),
                    // The sequencer may have failed, and then its successor will serve.
                    Err(_) => break,
                }
            }
        }
    }

    /// Holds a start back while its lane is away, as the state here would be stale by the commit.
    async fn await_lane(&self, volume: &VolumeName) -> Result<Arc<Link>> {
        if let Some(link) = self.link_now(volume.shard()).filter(|link| link.is_trusted()) {
            return Ok(link);
        }
        let place = self.join_backlog(volume.shard());
        let link = self.link(volume.shard()).await?;
        sleep(BACKLOG_GAP * (place % BACKLOG_PLACES)).await;
        Ok(link)
    }
}

impl Credit {
    /// Drops a credit that was refused, and so has nothing to repay.
    fn void(mut self, refusal: Error) -> Error {
        self.number = None;
        refusal
    }
}

fn backed_up() -> Error {
    Error::Overloaded("the link to the volume's sequencer is full; wait, then try again".into())
}
