//! This node's copy of one volume: its latest commits, and some of its pages.

use std::mem;
use std::sync::{Arc, Weak};

use fencepost_core::{Commit, Head, Lsn, Page, PageNo, Stretch, VolumeName};
use parking_lot::Mutex;

use super::alerts::Alerts;
use super::foresight::Foresight;
use super::images::{Budget, Images};
use super::siblings::Siblings;
use super::turns::Waiting;
use super::warming::{MEDIUM_PAGES, Warmth};

/// A commit can be undone for this long, which covers the transactions that began before it.
const UNDO_MICROS: u64 = 1_000_000;
/// For a turn, this many times the usual number of commits can be.
const PINNED_UNDOS_FACTOR: u64 = 32;

pub struct Replica {
    pub volume: VolumeName,
    pub waiting: Mutex<Waiting>,
    pub foresight: Mutex<Foresight>,
    pub siblings: Mutex<Siblings>,
    pub warmth: Mutex<Warmth>,
    state: Mutex<State>,
}

struct State {
    /// `None` until the sequencer has said where the volume stands. All of it is durable.
    window: Option<Stretch>,
    images: Images,
    /// Feeds, each with its own number for this volume.
    watchers: Vec<(Weak<Alerts>, usize)>,
    /// The LSN at which the transactions of a turn read.
    pinned: Option<Lsn>,
    /// Whether the feeds are about to be alerted.
    has_news: bool,
    is_read: bool,
    /// Sweeps since a client last used the replica.
    idle_sweeps: u32,
}

/// What a replica has after a cursor.
pub enum After {
    /// The next commits, and whether they reach the replica's head. Empty if the cursor does.
    Commits(Vec<Arc<Commit>>, bool),
    /// Nothing: its window starts later.
    Gap,
}

/// What a replica made of a commit.
pub enum Pushed {
    /// It is a repeat, or precedes a [`Replica::resume`] that is on its way.
    Ignored,
    /// With `needs_alert`, a call of [`Replica::alert`] must follow.
    Added { needs_alert: bool },
}

impl Replica {
    pub fn new(volume: VolumeName, budget: Arc<Budget>) -> Self {
        let (images, watchers) = (Images::new(budget), Vec::new());
        let state = State {
            window: None,
            images,
            watchers,
            pinned: None,
            has_news: false,
            is_read: false,
            idle_sweeps: 0,
        };
        let state = Mutex::new(state);
        let (waiting, foresight, siblings, warmth) = Default::default();
        Self { volume, waiting, foresight, siblings, warmth, state }
    }

    /// The latest state known here, which may be behind.
    pub fn head(&self) -> Option<Head> {
        self.state.lock().window.as_ref().map(Stretch::end)
    }

    /// The same, for a client.
    pub fn used(&self) -> Option<Head> {
        let mut state = self.state.lock();
        state.idle_sweeps = 0;
        state.window.as_ref().map(Stretch::end)
    }

    /// Counts one more sweep, and returns how many have passed since the last use.
    pub fn age(&self) -> u32 {
        let mut state = self.state.lock();
        state.watchers.retain(|(alerts, _)| alerts.strong_count() > 0);
        state.idle_sweeps += 1;
        state.idle_sweeps
    }

    pub fn state_at(&self, lsn: Lsn) -> Option<Head> {
        self.state.lock().window.as_ref()?.state_at(lsn)
    }

    /// Starts the window anew at `from`, unless it already reaches that far.
    pub fn resume(&self, from: Head) {
        let state = &mut *self.state.lock();
        if state.window.as_ref().is_none_or(|window| window.end().lsn < from.lsn) {
            state.window = Some(Stretch::new(from));
            state.images.restart();
            state.alert();
        }
    }

    /// Adds a commit if it is the next one.
    pub fn push(&self, commit: Arc<Commit>, undos_max: u64) -> Pushed {
        let state = &mut *self.state.lock();
        let window = state.window.as_mut().filter(|w| w.end().lsn.next() == commit.lsn());
        let Some(window) = window else { return Pushed::Ignored };
        let Head { lsn, time, .. } = commit.head;
        let by_page = commit.changes.inline().chunk_by(|one, next| one.page == next.page);
        self.foresight.lock().saw(by_page.map(|writes| writes[0].page));
        state.images.advance(&commit, state.is_read);
        window.push(commit);
        let pinned = state.pinned.map_or(0, |pinned| lsn.since(pinned));
        state.images.forget_undos(|made, count| match count <= pinned {
            true => count > undos_max * PINNED_UNDOS_FACTOR,
            false => count > undos_max || made.0 + UNDO_MICROS < time.0,
        });
        let needs_alert = !state.watchers.is_empty() && !mem::replace(&mut state.has_news, true);
        Pushed::Added { needs_alert }
    }

    /// Keeps the pages readable as of `lsn`. In a long turn each read would otherwise go to the
    /// bucket, and make the turn longer still.
    pub fn pin(&self, lsn: Option<Lsn>) {
        self.state.lock().pinned = lsn;
    }

    pub fn forget_through(&self, lsn: Lsn) {
        let state = &mut *self.state.lock();
        if let Some(window) = &mut state.window {
            window.forget_through(lsn);
            let kept = window.end().lsn.since(window.start());
            state.images.forget_undos(|_, count| count > kept);
        }
    }

    pub fn after(&self, cursor: Lsn, limit: usize, limit_bytes: usize) -> After {
        let state = self.state.lock();
        let Some(window) = &state.window else { return After::Commits(Vec::new(), false) };
        if cursor < window.start() {
            return After::Gap;
        }
        let (head, mut bytes) = (window.end().lsn, 0);
        let has_room = |commit: &&Arc<Commit>| {
            let before = bytes;
            bytes += commit.weight_bytes();
            before < limit_bytes
        };
        let commits: Vec<_> =
            window.between(cursor, head).take(limit).take_while(has_room).cloned().collect();
        let reaches_head = commits.last().is_none_or(|last| last.lsn() == head);
        After::Commits(commits, reaches_head)
    }

    /// An LSN that the window has now, and should still have after a read of the archive.
    pub fn well_inside_window(&self) -> Lsn {
        let inside = |w: &Stretch| Lsn(w.start().0 + w.end().lsn.since(w.start()).div_ceil(4));
        self.state.lock().window.as_ref().map(inside).unwrap_or_default()
    }

    pub fn watch(&self, alerts: &Arc<Alerts>, number: usize) {
        self.state.lock().watchers.push((Arc::downgrade(alerts), number));
    }

    pub fn alert(&self) {
        self.state.lock().alert();
    }

    /// The pages as of `at`. `None` for those that need fetching.
    pub fn read(&self, at: Lsn, pages: &[PageNo]) -> Vec<Option<Page>> {
        let state = &mut *self.state.lock();
        state.is_read = true;
        match &state.window {
            Some(window) if window.state_at(at).is_some() => state.images.read(window, at, pages),
            _ => vec![None; pages.len()],
        }
    }

    pub fn admit(&self, at: Lsn, pages: &[PageNo], contents: &[Page]) {
        let state = &mut *self.state.lock();
        if let Some(window) = state.window.as_ref().filter(|window| window.state_at(at).is_some()) {
            state.images.admit(window, at, pages, contents);
        }
    }

    pub fn shed(&self, bytes: usize) {
        self.state.lock().images.shed(bytes);
    }

    /// The first pages that are not cached, of a volume that is small enough to be cached whole.
    pub fn uncached(&self, limit: usize) -> Vec<PageNo> {
        let state = self.state.lock();
        let head = state.window.as_ref().map(Stretch::end).unwrap_or_default();
        let pages = 0..if head.page_count <= MEDIUM_PAGES { head.page_count } else { 0 };
        pages.filter(|page| !state.images.has(*page)).take(limit).collect()
    }
}

impl State {
    fn alert(&mut self) {
        self.has_news = false;
        for (alerts, number) in &self.watchers {
            if let Some(alerts) = alerts.upgrade() {
                alerts.raise(*number);
            }
        }
    }
}
