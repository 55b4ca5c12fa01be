//! The one place where a node holds new work back: before a transaction or a commit starts.
//!
//! Nearly always a start goes on at once. It waits while its lane has no sequencer, and at the lane's
//! [`Gate`] while the lane rations (see [`fencepost_sequencer::flow`]). Neither a wait nor a refusal
//! sends anything.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Host;
use fencepost_core::{Error, Result, VolumeName, limits::BURST_TIME_MAX};
use fencepost_sequencer::flow::{Gate, TICK, Terms};
use tokio::time::{Instant, sleep};

use super::{Link, Routes};

/// For how long the sequencer's word holds that its lane rations.
const HEARD_FOR: Duration = Duration::from_secs(2);

/// What a link has said about starts.
#[derive(Default)]
pub(super) struct Heard {
    /// With how old they were, and when that was.
    terms: Option<(Arc<Terms>, Duration, Instant)>,
}

impl Heard {
    pub fn set(&mut self, terms: Arc<Terms>, age: Duration) {
        self.terms = Some((terms, age.min(TICK), Instant::now()));
    }
}

impl Link {
    /// Whether its lane has lately said that it rations.
    pub fn is_rationed(&self) -> bool {
        self.state.lock().terms.terms.as_ref().is_some_and(|(.., at)| at.elapsed() < HEARD_FOR)
    }

    fn is_open(&self, volume: &VolumeName) -> bool {
        let gate = self.gate(volume);
        self.is_trusted() && gate.wait.is_zero() && gate.share >= 1.0
    }

    /// A volume's gate as it is by now.
    fn gate(&self, volume: &VolumeName) -> Gate {
        let heard = &self.state.lock().terms;
        heard.terms.as_ref().map_or(Gate::OPEN, |(terms, age, heard_at)| {
            let gate = terms.gate(volume);
            Gate { wait: gate.wait_after(*age + heard_at.elapsed()), ..gate }
        })
    }
}

impl Routes {
    /// Whether a volume's lane has a sequencer.
    pub fn is_linked(&self, volume: &VolumeName) -> bool {
        self.link_now(volume.shard()).is_some_and(|link| link.is_trusted())
    }

    /// Lets work on a volume start if it need not wait. Otherwise nothing is counted.
    pub fn admits(&self, volume: &VolumeName) -> bool {
        let link = self.link_now(volume.shard()).filter(|link| link.is_open(volume));
        link.inspect(|link| link.offer(volume)).is_some()
    }

    /// Waits until work on a volume may start, and gives the link that serves it.
    pub async fn admit(&self, volume: &VolumeName, host: &dyn Host) -> Result<Arc<Link>> {
        match self.link_now(volume.shard()).inspect(|link| link.offer(volume)) {
            Some(link) if link.is_open(volume) => Ok(link),
            _ => Box::pin(self.wait_at_gate(volume, host)).await,
        }
    }

    async fn wait_at_gate(&self, volume: &VolumeName, host: &dyn Host) -> Result<Arc<Link>> {
        let arrived_at = Instant::now();
        loop {
            // While its lane is away, the state here would be stale by the commit.
            let link = self.link(volume.shard()).await?;
            let Gate { wait, speed, share } = link.gate(volume);
            let left = wait.saturating_sub(arrived_at.elapsed());
            if left.is_zero() {
                let is_drawn = (host.random() as f64) < f64::from(share) * u64::MAX as f64;
                return if is_drawn { Ok(link) } else { Err(overloaded()) };
            }
            // A silent sequencer may have failed, and then its successor will serve.
            if arrived_at.elapsed() > BURST_TIME_MAX + 5 * TICK && link.is_lively() {
                return Err(overloaded());
            }
            // New terms come once in a tick.
            let due_in = left.min(BURST_TIME_MAX).div_f32(speed.max(0.01));
            sleep(due_in.clamp(Duration::from_millis(1), TICK)).await;
        }
    }
}

fn overloaded() -> Error {
    let why = "the volume's sequencer is offered more than it can carry; wait, then try again";
    Error::Overloaded(why.into())
}
