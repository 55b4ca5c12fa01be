//! The feeds that are open on this node, and how far each has come.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_consumers::Cursors;
use fencepost_core::{Cursor, Lsn, VolumeName};
use parking_lot::Mutex;

use super::Meters;

pub struct Subscriber {
    pub name: String,
    /// What has been sent. Some of that may still be in network buffers.
    pub cursors: Mutex<Cursors>,
}

#[derive(Clone, Default)]
pub struct Subscribers(Arc<Mutex<BTreeMap<u64, Arc<Subscriber>>>>);

/// Keeps one subscriber on the list until it is dropped.
pub struct Watch {
    list: Subscribers,
    number: u64,
    subscriber: Arc<Subscriber>,
    meters: Arc<Meters>,
}

impl Subscribers {
    pub fn watch(&self, name: String, meters: Arc<Meters>) -> Watch {
        let subscriber = Arc::new(Subscriber { name, cursors: Mutex::default() });
        let mut list = self.0.lock();
        let number = list.last_key_value().map_or(0, |(last, _)| last + 1);
        list.insert(number, subscriber.clone());
        Watch { list: self.clone(), number, subscriber, meters }
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn all(&self) -> Vec<Arc<Subscriber>> {
        self.0.lock().values().cloned().collect()
    }
}

impl Watch {
    pub fn started(&self, cursors: &[(VolumeName, Cursor)]) {
        let lsns = cursors.iter().map(|(volume, cursor)| (volume.clone(), cursor.lsn));
        let mut cursors = Cursors::from_iter(lsns);
        self.subscriber.cursors.lock().append(&mut cursors);
    }

    /// Notes so many commits, up to `lsn`.
    pub fn sent(&self, volume: &VolumeName, lsn: Lsn, commits: usize) {
        self.meters.feed_commits.inc_by(commits as u64);
        let mut cursors = self.subscriber.cursors.lock();
        match cursors.get_mut(volume) {
            Some(cursor) => *cursor = lsn,
            None => _ = cursors.insert(volume.clone(), lsn),
        }
    }

    pub fn last_sent(&self, volume: &VolumeName) -> Option<Lsn> {
        self.subscriber.cursors.lock().get(volume).copied()
    }

    pub fn failed(&self, code: &'static str) {
        self.meters.count_error(code);
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.list.0.lock().remove(&self.number);
    }
}
