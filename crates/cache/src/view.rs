//! One state of a volume, as far as the cache can give it.

use fencepost_core::{Head, Lsn, Page, PageNo, Proposal, Update, zero_page};
use rustc_hash::FxHashSet;

use crate::copies::{Copies, CopyId, Entry, Key, patched};
use crate::{Allowance, PageCache};

/// A volume's copy with some changes on top. It stays at its state while the copy moves on.
pub struct View {
    cache: PageCache,
    volume: Key,
    /// A copy whose history includes `update.from`.
    copy: CopyId,
    update: Update,
    /// Where it keeps fetched pages that do not fit the copy's state, and which those are.
    aside: CopyId,
    pages_aside: FxHashSet<PageNo>,
}

impl View {
    /// `other_copy` gives the copy to use if the volume's is not at one of the update's states.
    pub(crate) fn new(
        cache: &PageCache,
        volume: &Key,
        update: Update,
        other_copy: impl FnOnce(&mut Copies) -> CopyId,
    ) -> Self {
        let (copy, aside) = {
            let copies = &mut *cache.copies.write();
            let on_the_way = copies.get(volume).filter(|c| position(&update, &c.state).is_some());
            (on_the_way.map(|copy| copy.id).unwrap_or_else(|| other_copy(copies)), copies.new_id())
        };
        let (cache, volume, pages_aside) = (cache.clone(), volume.clone(), FxHashSet::default());
        let mut view = Self { cache, volume, copy, update, aside, pages_aside };
        view.pass_on_durable();
        view
    }

    /// Moves on by an update that starts at this state, or gives that update back.
    pub(crate) fn extend(&mut self, update: Update) -> Option<Update> {
        if !update.from.is_same(&self.head()) {
            return Some(update);
        }
        self.drop_aside();
        self.update.changes.extend(update.changes);
        self.update.durable = update.durable;
        self.pass_on_durable();
        None
    }

    /// The state that it shows.
    pub fn head(&self) -> Head {
        self.update.head()
    }

    /// How many of its commits are not known to be durable.
    pub fn provisional(&self) -> u64 {
        self.head().lsn.since(self.update.durable)
    }

    /// A part of the budget for pages that are fetched ahead. It is empty at first.
    pub fn allowance(&self) -> Allowance {
        Allowance::new(self.cache.clone())
    }

    pub(crate) fn room(&self) -> usize {
        self.cache.copies.read().room()
    }

    /// The page, if that costs no request. Pages past the end are zeros.
    pub fn page(&self, page: PageNo) -> Option<Page> {
        if page >= self.head().page_count {
            return Some(zero_page());
        }
        let (mut content, start) = self.start_of(page);
        let changes = &self.update.changes;
        let mut size = changes[..start].last().map_or(self.update.from, |c| c.head).page_count;
        for change in &changes[start..] {
            let writes = change.writes_to(page);
            if page >= size || writes.first().is_some_and(|write| write.is_whole()) {
                content = Some(zero_page());
            }
            if change.dropped.contains(page) {
                content = None;
            }
            if !writes.is_empty() {
                content = content.map(|content| patched(content, writes));
            }
            size = change.head.page_count;
        }
        content
    }

    /// The page as it is cached, and how many of the changes that includes.
    fn start_of(&self, page: PageNo) -> (Option<Page>, usize) {
        let copies = self.cache.copies.read();
        if let Some(entry) = copies.page(self.aside, page) {
            let included = self.update.changes.partition_point(|c| c.head.lsn <= entry.since);
            return (Some(entry.content.clone()), included);
        }
        let Some(entry) = copies.page(self.copy, page) else { return (None, 0) };
        match self.copy_position(&copies) {
            Some(position) => (Some(entry.content.clone()), position),
            None => ((entry.since <= self.update.from.lsn).then(|| entry.content.clone()), 0),
        }
    }

    /// Caches a page that was fetched as of this state.
    pub fn keep(&mut self, page: PageNo, content: &[u8]) {
        if page >= self.head().page_count {
            return;
        }
        let (copies, changes) = (&mut *self.cache.copies.write(), &self.update.changes);
        // A copy of the bytes, or one page would keep its whole message in memory.
        let content = copies.page_from(content);
        let altered = changes.iter().rposition(|change| change.alters(page));
        let since = altered.map_or(self.update.from.lsn, |last| changes[last].head.lsn);
        let copy = copies.get(&self.volume).filter(|copy| copy.id == self.copy);
        let fitting = copy.map(|copy| (copy, copies.unchanged_since(copy, page))).and_then(
            |(copy, unchanged)| match position(&self.update, &copy.state) {
                // The page is the same in all states after the change that last altered it.
                Some(position) => (Some(position) > altered).then_some(unchanged.min(since)),
                // Another transaction has moved the copy on, and the two have `from` in common.
                None => (altered.is_none() && unchanged <= since).then_some(unchanged),
            },
        );
        if let Some(since) = fitting {
            copies.keep(&self.volume, page, Entry { content, since });
        } else {
            copies.set_aside(self.aside, page, Entry { content, since });
            self.pages_aside.insert(page);
        }
    }

    /// Notes that the transaction on this state was confirmed at `lsn`, or that its proposal was
    /// saved there. If no other commit came between, this state is durable, and the view moves on
    /// to the proposal's.
    pub fn done(&mut self, lsn: Lsn, proposal: Option<Proposal>) {
        let seen = self.head();
        if lsn == if proposal.is_some() { seen.lsn.next() } else { seen.lsn } {
            self.update.durable = lsn;
            self.pass_on_durable();
            if let Some(proposal) = proposal {
                self.update.changes.push(proposal.into_commit(&seen, seen.time).into());
                self.pass_on_durable();
            }
        }
    }

    /// Moves the copy on to the last durable state, if it is on the way there.
    fn pass_on_durable(&mut self) {
        let copies = &mut *self.cache.copies.write();
        let Some(position) = self.copy_position(copies) else { return };
        let Update { from, changes, durable } = &mut self.update;
        let end = changes.partition_point(|change| change.head.lsn <= *durable).max(position);
        copies.advance(&self.volume, &changes[position..end]);
        if end == changes.len() {
            for page in self.pages_aside.drain() {
                if let Some(entry) = copies.take(self.aside, page)
                    && !changes.iter().any(|c| c.head.lsn > entry.since && c.alters(page))
                {
                    copies.keep(&self.volume, page, entry);
                }
            }
        }
        *from = changes.drain(..end).next_back().map_or(*from, |last| last.head);
    }

    fn drop_aside(&mut self) {
        for page in self.pages_aside.drain() {
            self.cache.copies.write().discard(self.aside, page);
        }
    }

    /// How many of the changes the copy includes, if it is at one of this view's states.
    fn copy_position(&self, copies: &Copies) -> Option<usize> {
        let copy = copies.get(&self.volume).filter(|copy| copy.id == self.copy)?;
        position(&self.update, &copy.state)
    }
}

impl Drop for View {
    fn drop(&mut self) {
        self.drop_aside();
    }
}

/// How many of the changes lead to `state`, if it is one of the update's.
fn position(update: &Update, state: &Head) -> Option<usize> {
    let count = update.changes.partition_point(|change| change.head.lsn <= state.lsn);
    let reached = update.changes[..count].last().map_or(update.from, |change| change.head);
    reached.is_same(state).then_some(count)
}
