//! This node's copy of one volume: its latest commits, and some of its pages.

use std::mem;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{Commit, Head, Lsn, Page, PageNo, Stretch, Timestamp, VolumeName, zero_page};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::{alerts::Alerts, predictor::ConflictPredictor, relay::Source};
use crate::cache::{Ages, Behind, Budget, Cache, Listing, Stored, by_page};

/// A commit can be undone for this long, which covers the transactions that began before it.
const UNDO_MICROS: u64 = 1_000_000;
/// For a turn, or a snapshot that is still being read, this many times the usual number can be.
const PINNED_UNDOS_FACTOR: u64 = 32;
/// A read of this many pages does not count as a use of each, so a scan keeps none in memory.
const BULK_READ_PAGES: usize = 64;

pub struct Replica {
    pub volume: VolumeName,
    /// Tells it from the volume's earlier and later replicas on this node.
    pub serial: u64,
    pub source: Mutex<Source>,
    /// The provisional commits of the last grant that had them whole.
    pub last_grant: watch::Sender<Vec<Arc<Commit>>>,
    pub predictor: Mutex<ConflictPredictor>,
    /// Held by whoever asks the sequencer for its first state, or pulls its next commits.
    pub opening: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

struct State {
    /// `None` until the sequencer has said where the volume stands. All of it is durable.
    window: Option<Stretch>,
    /// As of the window's end.
    cache: Cache,
    budget: Arc<Budget>,
    /// Kept from the first read of single pages from the bucket on.
    ages: Option<Ages>,
    /// The cache from before the window last jumped ahead, until recovery takes it.
    behind: Option<Box<Behind>>,
    /// How often the window has started anew.
    restarts: u64,
    /// Whether pages may have gone missing since warming last went over the volume.
    has_gaps: bool,
    /// Whether the cache has changed since a checkpoint last began.
    is_unsaved: bool,
    /// Feeds, each with its own number for this volume.
    watchers: Vec<(Weak<Alerts>, usize)>,
    /// The LSN at which the transactions of a turn read.
    pinned: Option<Lsn>,
    /// The oldest LSN behind the head that clients have read in this second, and in the last.
    oldest_reads: [Option<Lsn>; 2],
    /// Whether the feeds are about to be alerted.
    has_news: bool,
    /// Whether its pages are wanted here, and not only its commits.
    is_read: bool,
    /// Since a client last used the replica.
    idle_seconds: u32,
    /// The head and the time when this node last heard that the volume's rows are wanted.
    rows_wanted_at: Option<(Lsn, Instant)>,
}

/// What a replica has after a cursor.
pub enum After {
    /// The next commits, and whether they reach the replica's head. Empty if the cursor does.
    Commits(Vec<Arc<Commit>>, bool),
    /// Nothing: its window starts later. This LSN is past the cursor, and so far inside the window
    /// that it should still be there after a read of the archive.
    Gap(Lsn),
}

/// What a replica made of a commit.
pub enum Pushed {
    /// It is a repeat, or precedes a [`Replica::resume`] that is on its way.
    Ignored,
    /// With `needs_alert`, a call of [`Replica::alert`] must follow.
    Added { needs_alert: bool },
}

/// Whether an older cache has become part of the replica's.
pub enum Rejoined {
    Yes,
    /// It must apply more commits first.
    NotYet(Box<Behind>),
    /// It is of another history.
    Never,
}

/// What the sequencer sent does not continue the replica's history, as when the bucket was put back
/// from a copy. The replica has dropped all that it had, and must be followed anew.
#[derive(Debug)]
pub struct Diverged;

impl Replica {
    pub fn new(volume: VolumeName, serial: u64, budget: Arc<Budget>) -> Self {
        let state = State {
            window: None,
            cache: Cache::new(&budget, Listing::default()),
            budget,
            ages: None,
            behind: None,
            restarts: 0,
            has_gaps: true,
            is_unsaved: false,
            watchers: Vec::new(),
            pinned: None,
            oldest_reads: [None; 2],
            has_news: false,
            is_read: false,
            idle_seconds: 0,
            rows_wanted_at: None,
        };
        let state = Mutex::new(state);
        let (source, last_grant, predictor, opening) = Default::default();
        Self { volume, serial, source, last_grant, predictor, opening, state }
    }

    /// The latest state known here, which may be behind.
    pub fn head(&self) -> Option<Head> {
        self.state.lock().window.as_ref().map(Stretch::end)
    }

    /// Notes that the volume has reached `head`, which a relay may not have brought yet.
    pub fn expect(&self, head: Lsn) {
        let expected = &mut self.source.lock().expected;
        *expected = head.max(*expected);
    }

    /// Whether no commit after `lsn` is here, or known to be on its way.
    pub fn ends_by(&self, lsn: Lsn) -> bool {
        self.source.lock().expected <= lsn && self.head().is_some_and(|head| head.lsn <= lsn)
    }

    /// [`Replica::head`], for a client.
    pub fn used(&self) -> Option<Head> {
        let mut state = self.state.lock();
        state.idle_seconds = 0;
        state.window.as_ref().map(Stretch::end)
    }

    /// Counts one more second, and returns how many have passed since the last use.
    pub fn age(&self) -> u32 {
        let mut state = self.state.lock();
        state.watchers.retain(|(alerts, _)| alerts.strong_count() > 0);
        state.oldest_reads = [None, state.oldest_reads[0]];
        state.idle_seconds += 1;
        state.idle_seconds
    }

    pub fn idle_seconds(&self) -> u32 {
        self.state.lock().idle_seconds
    }

    pub fn note_rows_wanted(&self) {
        let state = &mut *self.state.lock();
        state.rows_wanted_at =
            state.window.as_ref().map(|window| (window.end().lsn, Instant::now()));
    }

    /// The head at that time, and how long ago it was.
    pub fn rows_wanted_at(&self) -> Option<(Lsn, Duration)> {
        self.state.lock().rows_wanted_at.map(|(lsn, at)| (lsn, at.elapsed()))
    }

    pub fn state_at(&self, lsn: Lsn) -> Option<Head> {
        self.state.lock().window.as_ref()?.state_at(lsn)
    }

    /// Starts the window anew at `from`, unless it already reaches that far. To be ahead of the
    /// sequencer is no sign of another history: a relay can be quicker, or follow a successor.
    pub fn resume(&self, from: Head) -> Result<(), Diverged> {
        let state = &mut *self.state.lock();
        match &state.window {
            Some(window) if contradicts(window, from) => return Err(state.diverge()),
            Some(window) if from.lsn <= window.end().lsn => {}
            _ => state.restart(Some(from)),
        }
        Ok(())
    }

    /// Drops all that it has. It must be followed anew.
    pub fn clear(&self) {
        self.state.lock().restart(None);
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
        self.predictor.lock().saw(by_page(&commit).map(|(page, _)| page));
        state.cache.advance(&commit, state.is_read);
        state.ages.iter_mut().for_each(|ages| ages.advance(&commit));
        state.has_gaps |= commit.changes.uncarried().is_some();
        state.is_unsaved = true;
        window.push(commit);
        let in_use = state.oldest_reads.iter().chain([&state.pinned]).flatten().min();
        let pinned = in_use.map_or(0, |oldest| lsn.since(*oldest));
        state.cache.images.forget_undos(|made, count| match count <= pinned {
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
            state.cache.images.forget_undos(|_, count| count > kept);
        }
    }

    pub fn after(&self, cursor: Lsn, limit: usize, limit_bytes: usize) -> After {
        let state = self.state.lock();
        let Some(window) = &state.window else { return After::Commits(Vec::new(), false) };
        let (start, head, mut bytes) = (window.start(), window.end().lsn, 0);
        if cursor < start {
            return After::Gap(Lsn(start.0 + head.since(start).div_ceil(4)));
        }
        let has_room = |commit: &&Arc<Commit>| {
            let before = bytes;
            bytes += commit.carried_bytes();
            before < limit_bytes
        };
        let commits: Vec<_> =
            window.between(cursor, head).take(limit).take_while(has_room).cloned().collect();
        let reaches_head = commits.last().is_none_or(|last| last.lsn() == head);
        After::Commits(commits, reaches_head)
    }

    /// The same for a feed. A window outlasts retention, and uploads and old states do not. So a first
    /// commit comes from the archive, which refuses it if it has expired, when a later one is an upload
    /// or older than `doubts_before`. The reader then has nothing of the volume, and can take a snapshot.
    pub fn after_for_feed(
        &self,
        cursor: Lsn,
        doubts_before: Timestamp,
        limit: usize,
        limit_bytes: usize,
    ) -> After {
        let is_in_doubt = |window: &Stretch| {
            let mut later = window.between(window.start(), window.end().lsn).skip(1);
            window.start() == Lsn::EMPTY
                && later.any(|it| it.changes.uncarried().is_some() || it.head.time < doubts_before)
        };
        if cursor == Lsn::EMPTY && self.state.lock().window.as_ref().is_some_and(is_in_doubt) {
            return After::Gap(cursor.next());
        }
        self.after(cursor, limit, limit_bytes)
    }

    /// How busy the volume has been over the time of its window, or over a second if that is shorter.
    pub fn commits_per_s(&self) -> f64 {
        let Some(window) = &self.state.lock().window else { return 0.0 };
        let end = window.end();
        let first = window.between(window.start(), end.lsn).next().map_or(end, |it| it.head);
        let span = Duration::from_micros(end.time.0.saturating_sub(first.time.0));
        end.lsn.since(first.lsn) as f64 / span.as_secs_f64().max(1.0)
    }

    /// The commits after `after` and up to `upto`, if the window has them all.
    pub fn between(&self, after: Lsn, upto: Lsn) -> Option<Vec<Arc<Commit>>> {
        let state = self.state.lock();
        let covers = |window: &&Stretch| window.start() <= after && upto <= window.end().lsn;
        Some(state.window.as_ref().filter(covers)?.between(after, upto).cloned().collect())
    }

    pub fn watch(&self, alerts: &Arc<Alerts>, number: usize) {
        self.state.lock().watchers.push((Arc::downgrade(alerts), number));
    }

    pub fn unwatch(&self, alerts: &Arc<Alerts>) {
        self.state.lock().watchers.retain(|(other, _)| other.as_ptr() != Arc::as_ptr(alerts));
    }

    pub fn alert(&self) {
        self.state.lock().alert();
    }

    /// The pages as of `at`, for a client. `None` for those that memory lacks.
    pub fn read(&self, at: Lsn, pages: &[PageNo]) -> Vec<Option<Page>> {
        let state = &mut *self.state.lock();
        state.note_read(at);
        state.read(at, pages, pages.len() < BULK_READ_PAGES)
    }

    /// The same if memory has them all. Those past the end are zeros. A miss counts as no use.
    pub fn read_all(&self, at: Head, pages: &[PageNo]) -> Option<Vec<Page>> {
        let state = &mut *self.state.lock();
        let (window, images) = (state.window.as_ref()?, &state.cache.images);
        let is_past_end = |page: &PageNo| *page >= at.page_count;
        if !images.reaches(window, at.lsn)
            || !pages.iter().all(|p| is_past_end(p) || images.has(*p))
        {
            return None;
        }
        state.note_read(at.lsn);
        let found = state.read(at.lsn, pages, pages.len() < BULK_READ_PAGES).into_iter().zip(pages);
        found
            .map(|(found, page)| if is_past_end(page) { Some(zero_page()) } else { found })
            .collect()
    }

    /// The same, and it does not count as a use.
    pub fn peek(&self, at: Lsn, pages: &[PageNo]) -> Vec<Option<Page>> {
        self.state.lock().read(at, pages, false)
    }

    /// Runs `work` on the cache and the window, if there is one yet.
    pub fn with_cache<T>(&self, work: impl FnOnce(&mut Cache, &Stretch) -> T) -> Option<T> {
        let state = &mut *self.state.lock();
        Some(work(&mut state.cache, state.window.as_ref()?))
    }

    /// Adds what was read or written as of `at` to the cache, if the window has that very state.
    pub fn change_cache(&self, at: Head, add: impl FnOnce(&mut Cache, &Stretch)) {
        let state = &mut *self.state.lock();
        if let Some(window) = state.window.as_ref().filter(|w| w.state_at(at.lsn) == Some(at)) {
            add(&mut state.cache, window);
            (state.is_read, state.is_unsaved) = (true, true);
        }
    }

    /// An LSN, as early as is known, at which the pages were as they are at `at`.
    pub fn unchanged_since(&self, pages: &[PageNo], at: Lsn) -> Lsn {
        let state = &mut *self.state.lock();
        let head = state.window.as_ref().map(|window| window.end().lsn);
        let Some(head) = head.filter(|head| at <= *head) else { return at };
        let ages = state.ages.get_or_insert_with(|| Ages::new(state.budget.clone(), head));
        ages.unchanged_since(pages, at)
    }

    pub fn note_gaps(&self) {
        self.state.lock().has_gaps = true;
    }

    /// The head, if pages may be missing.
    pub fn head_with_gaps(&self) -> Option<Head> {
        let state = self.state.lock();
        state.window.as_ref().filter(|_| state.has_gaps).map(Stretch::end)
    }

    /// The head, for a pass that is about to fill the gaps.
    pub fn take_gaps(&self) -> Option<Head> {
        let state = &mut *self.state.lock();
        state.has_gaps = false;
        state.window.as_ref().map(Stretch::end)
    }

    pub fn has_behind(&self) -> bool {
        self.state.lock().behind.is_some()
    }

    /// Whether it may have anything to warm, to recover or to write to disk.
    pub fn needs_upkeep(&self, small_pages: u32) -> bool {
        let state = self.state.lock();
        let is_large = state.window.as_ref().is_some_and(|it| it.end().page_count > small_pages);
        is_large || state.behind.is_some() || !state.cache.stored.is_unused()
    }

    /// Forgets what the disk has, and voids a checkpoint that is under way.
    pub fn forget_stored(&self) {
        let state = &mut *self.state.lock();
        state.cache.stored = Stored::new(state.budget.clone(), Listing::default());
        (state.behind, state.restarts, state.has_gaps) = (None, state.restarts + 1, true);
    }

    pub fn take_behind(&self) -> Option<Behind> {
        self.state.lock().behind.take().map(|behind| *behind)
    }

    /// Takes in an older cache, if it lacks only a few of the window's commits.
    pub fn rejoin(&self, behind: Behind, commits_max: u64) -> Rejoined {
        let state = &mut *self.state.lock();
        let Some(window) = state.window.as_ref().filter(|w| behind.until.lsn <= w.start()) else {
            return Rejoined::Never;
        };
        let (at, head) = (behind.at.lsn, window.end());
        if at < window.start() || head.lsn.since(at) > commits_max {
            return Rejoined::NotYet(Box::new(behind));
        }
        let commits = Vec::from_iter(window.between(at, head.lsn).cloned());
        match behind.catch_up(&commits).filter(|behind| behind.at == head) {
            Some(behind) => state.cache.absorb(behind.cache),
            None => return Rejoined::Never,
        }
        (state.is_read, state.is_unsaved) = (true, true);
        Rejoined::Yes
    }

    pub fn is_unsaved(&self) -> bool {
        self.state.lock().is_unsaved
    }

    /// The head, and a count for [`Replica::head_unless_restarted`].
    pub fn begin_checkpoint(&self) -> Option<(Head, u64)> {
        let state = &mut *self.state.lock();
        state.is_unsaved = false;
        Some((state.window.as_ref()?.end(), state.restarts))
    }

    /// The head, if every commit since the checkpoint began has passed through the cache.
    pub fn head_unless_restarted(&self, restarts: u64) -> Option<Head> {
        let state = self.state.lock();
        state.window.as_ref().filter(|_| state.restarts == restarts).map(Stretch::end)
    }
}

/// Whether the window has another state at the same LSN.
fn contradicts(window: &Stretch, state: Head) -> bool {
    window.state_at(state.lsn).is_some_and(|own| own != state)
}

impl State {
    fn note_read(&mut self, at: Lsn) {
        self.is_read = true;
        if self.window.as_ref().is_some_and(|it| (it.start()..it.end().lsn).contains(&at)) {
            self.oldest_reads[0] = Some(self.oldest_reads[0].map_or(at, |oldest| oldest.min(at)));
        }
    }

    fn read(&mut self, at: Lsn, pages: &[PageNo], is_use: bool) -> Vec<Option<Page>> {
        match self.window.as_ref().filter(|window| at <= window.end().lsn) {
            Some(window) => self.cache.images.read(window, at, pages, is_use),
            None => vec![None; pages.len()],
        }
    }

    fn restart(&mut self, from: Option<Head>) {
        let cache = mem::replace(&mut self.cache, Cache::new(&self.budget, Listing::default()));
        let before = mem::replace(&mut self.window, from.map(Stretch::new));
        let at = before.map(|window| window.end()).filter(|_| cache.is_used());
        let behind = self.behind.take().or(at.map(|at| Box::new(Behind { cache, at, until: at })));
        self.behind = behind.filter(|_| from.is_some());
        (self.restarts, self.has_gaps, self.ages) = (self.restarts + 1, true, None);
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
            changes: Changes::of(vec![Write::whole(0, vec![filler; PAGE_BYTES].into())]).unwrap(),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        proposal.into_commit(&before, Timestamp(0))
    }

    /// A replica with two commits and page 0 cached, and its states from LSN 0 on.
    fn replica() -> (Replica, [Head; 3]) {
        let replica = Replica::new("shop".parse().unwrap(), 0, Budget::new(usize::MAX));
        replica.resume(Head::default()).unwrap();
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
        let altered = |changes| Commit { changes, ..commit(second, 3) };
        for wrong in
            [altered(commit(second, 4).changes), commit(commit(first, 9).head, 3), commit(empty, 9)]
        {
            let (replica, _) = replica();
            assert!(replica.push(Arc::new(wrong), 8).is_err());
            assert_eq!((replica.head(), replica.read(Lsn(2), &[0])), (None, vec![None]));
        }
    }

    #[test]
    fn a_repeat_or_a_sequencer_that_is_behind_changes_nothing() {
        let (replica, [_, first, _]) = replica();
        replica.resume(first).unwrap();
        assert!(matches!(replica.push(Arc::new(commit(first, 2)), 8), Ok(Pushed::Ignored)));
        assert!(replica.read(Lsn(2), &[0])[0].is_some());
    }

    #[test]
    fn a_sequencer_with_a_shorter_or_another_history_empties_the_replica() {
        let (_, [_, first, second]) = replica();
        let other = commit(first, 9).head;
        for is_shorter in [true, false] {
            let (replica, _) = replica();
            match is_shorter {
                true => replica.clear(),
                false => assert!(replica.resume(other).is_err()),
            }
            assert_eq!(replica.head(), None);
            replica.resume(other).unwrap();
            // A read of the lost history ends late.
            let lost = vec![(0, vec![2; PAGE_BYTES].into())];
            replica.change_cache(second, |cache, window| cache.images.admit(window, Lsn(2), lost));
            assert_eq!((replica.head(), replica.read(Lsn(2), &[0])), (Some(other), vec![None]));
        }
    }
}
