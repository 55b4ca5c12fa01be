//! The further buckets that a cluster's objects name by their locations, such as its log buckets.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Error, Result};
use parking_lot::Mutex;

use crate::{Bucket, Store};

type Open = Box<dyn Fn(&str) -> Result<Arc<dyn Bucket>> + Send + Sync>;

/// Each location gets one [`Store`], with its own connections and its own idea of what is late.
pub(crate) struct Elsewhere {
    open: Open,
    opened: Mutex<BTreeMap<String, Store>>,
}

impl Store {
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
