//! Brings a writer's pages to this node while the writer holds no turn.
//!
//! In a turn, a request reads only what the node has. At the first page that it lacks, it gives up
//! its seat and makes a *prefetch run*: it runs on the node's latest durable state, beside other such
//! runs, and waits there for each page. All that it wrote and answered is dropped. It then queues again.

use std::sync::{Arc, OnceLock};

use futures::future::{BoxFuture, FutureExt, Shared};
use tokio::sync::Semaphore;

use super::{Attempt, Pace, Runner};
use crate::source::{Remote, Source};
use crate::{Failure, likely};

/// After this many, a request waits for pages in its turn. It may want others at each run, as with
/// `random()`, or more than the caches hold.
pub const PREFETCH_RUNS_MAX: usize = 3;
/// One volume's prefetch runs that run at once, so that it leaves threads for other volumes.
const AT_ONCE_MAX: usize = 64;

/// One volume's prefetch runs.
pub struct Prefetching {
    places: Arc<Semaphore>,
    likely: OnceLock<Shared<BoxFuture<'static, ()>>>,
}

impl Default for Prefetching {
    fn default() -> Self {
        Self { places: Semaphore::new(AT_ONCE_MAX).into(), likely: OnceLock::new() }
    }
}

impl Prefetching {
    /// Starts to fetch the [`likely`] pages, once. The result tells when that has ended.
    pub fn fetch_likely(&self, remote: &Remote) -> &Shared<BoxFuture<'static, ()>> {
        self.likely.get_or_init(|| {
            let remote = remote.clone();
            // A request that needs one of these pages reports any error.
            let fetch = async move { likely::fetch(&*remote.latest().await?).await };
            tokio::spawn(fetch).map(drop).boxed().shared()
        })
    }
}

impl Runner {
    /// Fails only if the request is not worth a turn. Other failures are for its real run to find.
    pub(super) async fn prefetch(&self, attempt: Attempt) -> Result<(), Failure> {
        let (volume, remote) = (attempt.volume.clone(), attempt.remote.clone());
        let prefetching = &volume.prefetching;
        // One statement alone fetches only its own pages.
        if prefetching.places.available_permits() < AT_ONCE_MAX {
            _ = prefetching.fetch_likely(&remote);
        }
        let place = prefetching.places.clone().acquire_owned().await;
        let source = Source::in_turn(remote.latest().await?).await?;
        let run = move || {
            let _place = place;
            // The commit is sent only by polling `durable`, which is dropped here.
            attempt.run(Some(source), Pace::Apart).map(|ran| ran.open.is_some())
        };
        match self.prefetch_threads.run(run).await? {
            // Its next statements are not known yet, and will run in its turn.
            Ok(true) => prefetching.fetch_likely(&remote).clone().await,
            Err(failure) if failure.is_too_slow() => return Err(failure),
            Ok(false) | Err(_) => {}
        }
        Ok(())
    }
}
