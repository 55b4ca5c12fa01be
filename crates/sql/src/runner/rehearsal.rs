//! Brings a writer's pages to this node while the writer holds no turn.
//!
//! In a turn, a request reads only what the node has. At the first page that it lacks, it gives up
//! its seat and *rehearses*: it runs on the node's latest durable state, beside other rehearsals,
//! and waits there for each page. All that it wrote and answered is dropped. It then queues again.

use std::sync::{Arc, OnceLock};

use fencepost_core::Error;
use futures::future::{BoxFuture, FutureExt, Shared};
use tokio::{runtime::Handle, sync::Semaphore};

use super::{Attempt, Runner};
use crate::source::{Remote, Source};
use crate::{Failure, likely};

/// After this many, a request waits for pages in its turn. It may want others at each run, as with
/// `random()`, or more than the caches hold.
pub const REHEARSALS_MAX: usize = 3;
/// One volume's rehearsals that run at once, so that it leaves threads for other volumes.
const AT_ONCE_MAX: usize = 64;

/// One volume's rehearsals.
pub struct Stage {
    places: Arc<Semaphore>,
    likely: OnceLock<Shared<BoxFuture<'static, ()>>>,
}

impl Default for Stage {
    fn default() -> Self {
        Self { places: Semaphore::new(AT_ONCE_MAX).into(), likely: OnceLock::new() }
    }
}

impl Stage {
    /// Starts to fetch the [`likely`] pages, once. The result tells when that has ended.
    pub fn fetch_likely(
        &self,
        remote: &Remote,
        runtime: &Handle,
    ) -> &Shared<BoxFuture<'static, ()>> {
        self.likely.get_or_init(|| {
            let remote = remote.clone();
            // A request that needs one of these pages reports any error.
            let fetch = async move { likely::fetch(&*remote.latest().await?).await };
            runtime.spawn(fetch).map(drop).boxed().shared()
        })
    }
}

impl Runner {
    /// Fails only if the request is not worth a turn. Other failures are for its real run to find.
    pub(super) async fn rehearse(&self, attempt: Attempt) -> Result<(), Failure> {
        let (volume, remote) = (attempt.volume.clone(), attempt.remote.clone());
        let (stage, runtime) = (&volume.stage, Handle::current());
        // One statement alone fetches only its own pages.
        if stage.places.available_permits() < AT_ONCE_MAX {
            _ = stage.fetch_likely(&remote, &runtime);
        }
        let place = stage.places.clone().acquire_owned().await;
        let source = Source::in_turn(remote.latest().await?).await?;
        let run = move || {
            let _place = place;
            // The commit is sent only by polling `durable`, which is dropped here.
            attempt.run(Some(source)).map(|ran| ran.open.is_some())
        };
        let run = self.rehearsal_threads.handle().spawn_blocking(run);
        match run.await.map_err(|why| Error::Unavailable(why.to_string()))? {
            // Its next statements are not known yet, and will run in its turn.
            Ok(true) => stage.fetch_likely(&remote, &runtime).clone().await,
            Err(failure) if failure.is_too_slow() => return Err(failure),
            Ok(false) | Err(_) => {}
        }
        Ok(())
    }
}
