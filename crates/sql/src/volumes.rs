//! What a node keeps for each volume that has had SQL lately: idle connections, and its pace.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{Lsn, VolumeName};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::desk::Desk;
use crate::limits::node_bytes_max;
use crate::recovery::Saved;
use crate::runner::Stage;
use crate::session::Session;
use crate::sqlite::memory;

/// One volume's readers that run at once, so that its reports leave threads for other volumes.
const READERS_MAX: usize = 8;
/// A volume without requests is forgotten after this, or after twice this.
const SWEEP_GAP: Duration = Duration::from_secs(15);
/// A volume is busy while other nodes commit to it this often. Below that, turns seldom queue.
const BUSY_PER_S: f64 = 25.0;
/// The rate is measured over at least this long, and is believed for the second.
const PACE_SPAN: Duration = Duration::from_millis(250);
const BUSY_SPAN: Duration = Duration::from_secs(5);

pub struct Volumes(Arc<Mutex<FxHashMap<VolumeName, Arc<Volume>>>>);

pub struct Volume {
    pub readers: Arc<Semaphore>,
    pub desk: Desk,
    pub stage: Stage,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The connection of the last writer, whose cache is likely to be good for the next.
    writer: Option<Session>,
    readers: Vec<Session>,
    is_used: bool,
    pace: Pace,
    last_saved: Option<Saved>,
}

impl Volumes {
    pub fn start() -> Self {
        let volumes = Arc::default();
        tokio::spawn(sweep(Arc::downgrade(&volumes)));
        Self(volumes)
    }

    pub fn get(&self, name: &VolumeName) -> Arc<Volume> {
        let new = || Volume {
            readers: Semaphore::new(READERS_MAX).into(),
            desk: Desk::default(),
            stage: Stage::default(),
            state: Mutex::default(),
        };
        let volume = self.0.lock().entry(name.clone()).or_insert_with(|| new().into()).clone();
        volume.state.lock().is_used = true;
        volume
    }
}

async fn sweep(volumes: Weak<Mutex<FxHashMap<VolumeName, Arc<Volume>>>>) {
    while let ((), Some(volumes)) = (sleep(SWEEP_GAP).await, volumes.upgrade()) {
        let is_unused = |_: &VolumeName, volume: &mut Arc<Volume>| {
            !std::mem::take(&mut volume.state.lock().is_used) && Arc::strong_count(volume) == 1
        };
        let unused: Vec<_> = volumes.lock().extract_if(is_unused).collect();
        tokio::task::spawn_blocking(|| drop(unused));
    }
}

impl Volume {
    pub fn take_session(&self, writes: bool) -> Option<Session> {
        let state = &mut *self.state.lock();
        writes.then(|| state.writer.take()).flatten().or_else(|| state.readers.pop())
    }

    /// It must have no open transaction.
    pub fn keep_session(&self, session: Session, has_written: bool) {
        // Idle connections are kept only while half of the node's memory for SQL is free. A writer
        // is kept for longer, as every other writer waits while it warms up.
        let headroom = node_bytes_max() / if has_written { 4 } else { 2 };
        if memory::node_bytes() + headroom > node_bytes_max() {
            return;
        }
        let mut state = self.state.lock();
        let spare = if has_written { state.writer.replace(session) } else { Some(session) };
        state.readers.extend(spare);
        let _dropped_outside_the_lock =
            (state.readers.len() > READERS_MAX).then(|| state.readers.remove(0));
        drop(state);
    }

    pub fn last_saved_if_busy(&self) -> Option<Saved> {
        let state = self.state.lock();
        state.last_saved.filter(|_| state.pace.is_busy(Instant::now()))
    }

    pub fn note_commit(&self, saved: Saved) {
        let mut state = self.state.lock();
        state.pace.note(saved.lsn, Instant::now());
        state.last_saved = Some(saved);
    }
}

/// How fast others write a volume, going by the LSNs that this node's own clients get.
#[derive(Default)]
struct Pace {
    /// The start of the measurement, and the commits of this node's clients since.
    start: Option<(Lsn, Instant)>,
    own: u64,
    busy_until: Option<Instant>,
}

impl Pace {
    fn note(&mut self, lsn: Lsn, now: Instant) {
        let (first, since) = *self.start.get_or_insert((lsn, now));
        self.own += u64::from(lsn > first);
        if now - since >= PACE_SPAN {
            let others = lsn.0.saturating_sub(first.0 + self.own);
            if others as f64 >= BUSY_PER_S * (now - since).as_secs_f64() {
                self.busy_until = Some(now + BUSY_SPAN);
            }
            (self.start, self.own) = (Some((lsn, now)), 0);
        }
    }

    fn is_busy(&self, now: Instant) -> bool {
        self.busy_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_nodes_commits_make_a_volume_busy() {
        let start = Instant::now();
        let at = |step: u64| start + Duration::from_millis(10 * step);
        for (lsns_per_step, is_busy) in [(1, false), (2, true)] {
            let mut pace = Pace::default();
            (0..100).for_each(|step| pace.note(Lsn(step * lsns_per_step), at(step)));
            assert_eq!(pace.is_busy(at(100)), is_busy);
            assert!(!pace.is_busy(at(100) + BUSY_SPAN));
        }
    }
}
