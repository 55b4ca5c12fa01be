//! Remembers on this machine the last witness that its node has seen replaced. If the bucket names that
//! one again, or an older one, it was put back with its dates, which nothing in it can show.

use std::{path::PathBuf, sync::Arc, time::Duration};

use fencepost_bucket::{Identity, Store};
use fencepost_consumers::Witness;
use fencepost_core::Result;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::{Args, RETRY_WAIT, RETRY_WAIT_MAX};

/// A node that stops waits this long for its last look.
const LAST_LOOK: Duration = Duration::from_millis(500);

pub struct Note {
    store: Store,
    path: PathBuf,
    at_start: Option<Witness>,
}

impl Note {
    /// Must come before the node looks at the witness itself.
    pub async fn check(args: &Args, store: &Store, identity: &Identity) -> Result<Arc<Self>> {
        // Another copy of the cluster has other witnesses.
        let s3 = args.store.s3();
        let place = format!("{} {} {}", identity.id, s3.place()?, s3.endpoint.unwrap_or_default());
        let path = args.cache_dir.join(format!("witness-{:x}", xxh3_64(place.as_bytes())));
        let replaced = std::fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let at_start = Witness::current(store).await?;
        if let Some((current, replaced)) = at_start.as_ref().zip(replaced) {
            current.remove_unless_after(store, &replaced).await?;
        }
        Ok(Arc::new(Self { store: store.clone(), path, at_start }))
    }

    /// Waits for the replacement that follows each start.
    pub async fn keep(self: Arc<Self>) {
        let mut wait = RETRY_WAIT;
        while self.look().await != Ok(true) {
            wait = RETRY_WAIT_MAX.min(wait * 4);
            sleep(wait).await;
        }
    }

    pub async fn close(&self) {
        _ = timeout(LAST_LOOK, self.look()).await;
    }

    /// Says whether there is nothing more to note.
    async fn look(&self) -> Result<bool> {
        let Some(first) = &self.at_start else { return Ok(true) };
        let is_replaced = Witness::current(&self.store).await?.as_ref() != Some(first);
        if is_replaced {
            // A node without a disk does without it.
            _ = std::fs::write(&self.path, serde_json::to_vec(first).expect("it is plain JSON"));
        }
        Ok(is_replaced)
    }
}
