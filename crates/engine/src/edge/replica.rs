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

/// What the sequencer sent does not continue the replica's history, as when the bucket was put back
/// from a copy. The replica has dropped all that it had, and must be followed anew.
#[derive(Debug)]
pub struct Diverged;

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

    /// Starts the window anew at `from`, unless it already reaches that far. The sequencer's head
    /// is at `head`.
    pub fn resume(&self, from: Head, head: Lsn) -> Result<(), Diverged> {
        let state = &mut *self.state.lock();
        match &state.window {
            Some(window) if head < window.end().lsn || contradicts(window, from) => {
                return Err(state.diverge());
            }
            Some(window) if from.lsn <= window.end().lsn => {}
            _ => state.restart(Some(from)),
        }
        Ok(())
    }

    /// Adds a commit if it is the next one.
    pub fn push(&self, commit: Arc<Commit>, undos_max: u64) -> Result<Pushed, Diverged> {
        let state = &mut *self.state.lock();
        let Some(window) = &mut state.window else { return Ok(Pushed::Ignored) };
        let is_next = commit.lsn() == window.end().lsn.next();
        if contradicts(window, commit.head) || (is_next && !commit.follows(&window.end())) {
            return Err(state.diverge());
        } else if !is_next {
            return Ok(Pushed::Ignored);
        }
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
        Ok(Pushed::Added { needs_alert })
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

    /// Caches pages of the state `at`, if the window still has that very state.
    pub fn admit(&self, at: Head, pages: &[PageNo], contents: &[Page]) {
        let state = &mut *self.state.lock();
        if let Some(window) = state.window.as_ref().filter(|w| w.state_at(at.lsn) == Some(at)) {
            state.images.admit(window, at.lsn, pages, contents);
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

/// Whether the window has another state at the same LSN.
fn contradicts(window: &Stretch, state: Head) -> bool {
    window.state_at(state.lsn).is_some_and(|own| own != state)
}

impl State {
    fn restart(&mut self, from: Option<Head>) {
        self.window = from.map(Stretch::new);
        self.images.restart();
        self.alert();
    }

    fn diverge(&mut self) -> Diverged {
        self.restart(None);
        Diverged
    }

    fn alert(&mut self) {
        self.has_news = false;
        for (alerts, number) in &self.watchers {
            if let Some(alerts) = alerts.upgrade() {
                alerts.raise(*number);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use fencepost_core::{Changes, CommitId, PAGE_BYTES, Proposal, Resize, Timestamp, Write};

    use super::*;

    /// The commit after `before` that fills page 0.
    fn commit(before: Head, filler: u8) -> Commit {
        let proposal = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(0),
            base: before.lsn.into(),
            reads: None,
            changes: Changes::Inline(vec![Write::whole(0, vec![filler; PAGE_BYTES].into())]),
            resize: Resize::Fit,
            note: String::new(),
        };
        proposal.into_commit(&before, Timestamp(0))
    }

    /// A replica with two commits and page 0 cached, and its states from LSN 0 on.
    fn replica() -> (Replica, [Head; 3]) {
        let replica = Replica::new("shop".parse().unwrap(), Arc::new(Budget::new(usize::MAX)));
        replica.resume(Head::default(), Lsn::EMPTY).unwrap();
        replica.read(Lsn::EMPTY, &[]);
        let first = commit(Head::default(), 1);
        let second = commit(first.head, 2);
        let states = [Head::default(), first.head, second.head];
        for commit in [first, second] {
            replica.push(Arc::new(commit), 8).unwrap();
        }
        assert!(replica.read(Lsn(2), &[0])[0].is_some());
        (replica, states)
    }

    #[test]
    fn a_commit_that_does_not_follow_empties_the_replica() {
        let (_, [empty, first, second]) = replica();
        let past_its_page = Write { page: 0, offset: 4095, data: vec![0; 2].into() };
        let altered = |changes| Commit { changes, ..commit(second, 3) };
        for wrong in [
            altered(commit(second, 4).changes),
            altered(Changes::Inline(vec![past_its_page])),
            commit(commit(first, 9).head, 3),
            commit(empty, 9),
        ] {
            let (replica, _) = replica();
            assert!(replica.push(Arc::new(wrong), 8).is_err());
            assert_eq!((replica.head(), replica.read(Lsn(2), &[0])), (None, vec![None]));
        }
    }

    #[test]
    fn a_repeat_changes_nothing() {
        let (replica, [_, first, second]) = replica();
        replica.resume(first, second.lsn).unwrap();
        assert!(matches!(replica.push(Arc::new(commit(first, 2)), 8), Ok(Pushed::Ignored)));
        assert!(replica.read(Lsn(2), &[0])[0].is_some());
    }

    #[test]
    fn a_sequencer_with_a_shorter_or_another_history_empties_the_replica() {
        let (_, [_, first, second]) = replica();
        let other = commit(first, 9).head;
        for from in [first, other] {
            let (replica, _) = replica();
            assert!(replica.resume(from, from.lsn).is_err());
            replica.resume(other, other.lsn).unwrap();
            // A read of the lost history ends late.
            replica.admit(second, &[0], &[vec![2; PAGE_BYTES].into()]);
            assert_eq!((replica.head(), replica.read(Lsn(2), &[0])), (Some(other), vec![None]));
        }
    }
}
