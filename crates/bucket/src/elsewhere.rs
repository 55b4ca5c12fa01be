//! The further buckets that a cluster's objects name by their locations, such as its log buckets.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Bucket, Store};

type Open = Box<dyn Fn(&str) -> Result<Arc<dyn Bucket>> + Send + Sync>;

/// Each location gets one [`Store`], with its own connections and its own idea of what is late.
pub(crate) struct Elsewhere {
    open: Open,
    opened: Mutex<BTreeMap<String, Store>>,
}

/// What a process has lately found of one such bucket.
#[derive(Default)]
pub struct Health {
    /// How many lanes look at it.
    watchers: AtomicUsize,
    /// When the first of the looks began that have not succeeded, and what the last one found.
    away: Mutex<Option<(Instant, Option<Error>)>>,
    /// How it failed its trial of conditions, until it passes one.
    unfit: Mutex<Option<Error>>,
}

/// See [`Health::watch`].
pub struct Watching<'a>(&'a Health);

impl Drop for Watching<'_> {
    fn drop(&mut self) {
        if self.0.watchers.fetch_sub(1, Relaxed) == 1 {
            *self.0.away.lock() = None;
        }
    }
}

impl Health {
    /// A look that takes less than this shows nothing yet.
    const LOOK_TIME: Duration = Duration::from_secs(2);

    /// Runs a look at the bucket, and notes its outcome.
    pub async fn look(&self, look: impl Future<Output = Result<()>>) -> Result<()> {
        self.away.lock().get_or_insert((Instant::now(), None));
        let outcome = look.await;
        let mut away = self.away.lock();
        let since = away.take().map_or_else(Instant::now, |(since, _)| since);
        *away = outcome.clone().err().map(|error| (since, Some(error)));
        outcome
    }

    /// For how long no look has succeeded, and why.
    pub fn away(&self) -> Option<(Duration, String)> {
        let (since, error) = self.away.lock().clone()?;
        let silent = || (since.elapsed() > Self::LOOK_TIME).then(|| "no answer".into());
        Some((since.elapsed(), error.map(|it| it.to_string()).or_else(silent)?))
    }

    /// Says that looks will follow, until the result is dropped.
    pub fn watch(&self) -> Watching<'_> {
        self.watchers.fetch_add(1, Relaxed);
        Watching(self)
    }

    /// Whether anybody looks. If not, nothing is known of it.
    pub fn is_watched(&self) -> bool {
        self.watchers.load(Relaxed) > 0
    }

    /// Fails while the bucket is known to ignore conditions.
    pub fn check_fit(&self) -> Result<()> {
        self.unfit.lock().clone().map_or(Ok(()), Err)
    }

    /// Notes the outcome of a trial of conditions.
    pub fn note_trial(&self, outcome: Result<()>) {
        *self.unfit.lock() = outcome.err();
    }
}

impl Store {
    /// What has been noted of this bucket.
    pub fn health(&self) -> &Health {
        &self.health
    }

    /// The further buckets that it has opened, by their locations.
    pub fn opened(&self) -> BTreeMap<String, Self> {
        self.elsewhere.as_ref().map(|it| it.opened.lock().clone()).unwrap_or_default()
    }

    /// Has the next use of a location open it anew, as its endpoint or keys may have been mended.
    pub(crate) fn close(&self, location: &str) {
        self.elsewhere.as_ref().inspect(|it| drop(it.opened.lock().remove(location)));
    }

    /// The same store, for which `open` gives the bucket at a location. It must send no request.
    pub fn reaching(
        mut self,
        open: impl Fn(&str) -> Result<Arc<dyn Bucket>> + Send + Sync + 'static,
    ) -> Self {
        self.elsewhere =
            Some(Arc::new(Elsewhere { open: Box::new(open), opened: Mutex::default() }));
        self
    }

    /// Whether it has been told how to reach other buckets.
    pub fn reaches_elsewhere(&self) -> bool {
        self.elsewhere.is_some()
    }

    /// The store at a location. If that cannot be opened, the next call tries again.
    pub fn elsewhere(&self, location: &str) -> Result<Self> {
        let no_access = || {
            Error::Invalid(format!(
                "{location} needs keys; name a file that has them in --log-access"
            ))
        };
        let Elsewhere { open, opened } = &**self.elsewhere.as_ref().ok_or_else(no_access)?;
        let mut opened = opened.lock();
        if !opened.contains_key(location) {
            let mut store = Self::new(open(location)?, self.host().clone());
            store.may_be_thin = self.may_be_thin;
            opened.insert(location.into(), store);
        }
        Ok(opened[location].clone())
    }
}
