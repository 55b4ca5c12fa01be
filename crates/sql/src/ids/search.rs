//! One pass over a volume's durable commits, and what it remembers. It does no I/O.
//!
//! A search vouches for a range of keys: it has every id in that range that was saved up to
//! [`through`](Search::through). It may start at the range's first base, since an id is only ever
//! saved after its base. When it is full it narrows the range, and so says "ask another" where a
//! cache that merely forgot would say "new".
//!
//! Keys sort by base. So a search that keeps up with the head holds the latest ids, and one for a
//! till that was offline holds that till's ids, however many others were saved meanwhile.

use std::collections::VecDeque;
use std::ops::Range;

use fencepost_core::{Attributes, Head, Lsn};

use super::id::Key;

/// The ids that one search holds, in 1.5 MiB.
const IDS_MAX: usize = 1 << 16;
/// A full search keeps this many that are older than the one that is wanted.
const OLDER_IDS: usize = IDS_MAX / 4;

pub struct Search {
    keys: Range<Key>,
    through: Head,
    /// Whether the last try to read the next commit found it deleted or damaged.
    is_stuck: bool,
    /// Sorted. New ids have late bases, and so go in near the end.
    saved: VecDeque<(Key, Lsn)>,
}

/// What a search knows of an id in one durable state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Saved(Lsn),
    Unsaved,
    /// It has yet to take some commits.
    Behind,
    /// The next commit could not be read, and may have the id.
    StuckAfterBase,
    /// The next commit could not be read, but a search from the base would not need it.
    StuckBeforeBase,
    /// The id is outside its range.
    Elsewhere,
}

impl Answer {
    /// Whether more commits would settle it. Damage may have been mended since the last try.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Behind | Self::StuckAfterBase | Self::StuckBeforeBase)
    }
}

/// Where a new search for `key` starts, if the durable state is at `upto`.
///
/// It is further back than it need be, so that ids which come with ever older bases share passes.
pub fn start_for(key: Key, upto: Lsn) -> Lsn {
    let margin = (upto.since(key.base) / 2).min(OLDER_IDS as u64);
    Lsn(key.base.min(upto).0.saturating_sub(margin))
}

impl Search {
    /// For all bases from that of `start` on. Only its LSN matters until a commit is taken.
    pub fn new(start: Head) -> Self {
        let keys = Key::first(start.lsn)..Key::MAX;
        Self { keys, through: start, is_stuck: false, saved: VecDeque::new() }
    }

    /// The state up to which it has looked.
    pub fn through(&self) -> Head {
        self.through
    }

    /// Its answers hold only in a history that has this state.
    pub fn last_taken(&self) -> Option<Head> {
        (self.through.lsn > self.keys.start.base).then_some(self.through)
    }

    pub fn covers(&self, key: Key) -> bool {
        self.keys.contains(&key)
    }

    pub fn answer(&self, key: Key, upto: Lsn) -> Answer {
        match self.place(key).map(|at| self.saved[at].1) {
            _ if !self.covers(key) => Answer::Elsewhere,
            Ok(lsn) if lsn <= upto => Answer::Saved(lsn),
            _ if self.through.lsn >= upto => Answer::Unsaved,
            _ if !self.is_stuck => Answer::Behind,
            _ if self.through.lsn >= key.base => Answer::StuckAfterBase,
            _ => Answer::StuckBeforeBase,
        }
    }

    /// Takes a durable commit, unless it has done so. If it must narrow, it keeps `wanted`.
    pub fn take(&mut self, head: Head, attributes: &Attributes, wanted: Key) {
        if head.lsn <= self.through.lsn {
            return;
        }
        assert_eq!(head.lsn, self.through.lsn.next(), "a search must not skip a commit");
        (self.through, self.is_stuck) = (head, false);
        // Text that an earlier release stored may look like an id with a later base.
        let key =
            attributes.transaction().and_then(Key::of_stored).filter(|key| key.base < head.lsn);
        let Some(key) = key.filter(|key| self.covers(*key)) else { return };
        if self.saved.len() == IDS_MAX {
            self.narrow(wanted);
        }
        if let (true, Err(at)) = (self.covers(key), self.place(key)) {
            self.saved.insert(at, (key, head.lsn));
        }
    }

    /// The commit after `lsn` is deleted or damaged.
    pub fn fail_after(&mut self, lsn: Lsn) {
        self.is_stuck |= lsn == self.through.lsn;
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.saved.capacity() * size_of::<(Key, Lsn)>()
    }

    fn place(&self, key: Key) -> Result<usize, usize> {
        self.saved.binary_search_by_key(&key, |(key, _)| *key)
    }

    /// Gives up one id, from either end.
    fn narrow(&mut self, wanted: Key) {
        let (first, last) = (self.saved[0].0, self.saved[self.saved.len() - 1].0);
        if last > wanted && self.saved[OLDER_IDS].0.base >= wanted.base {
            self.saved.pop_back();
            self.keys.end = last;
        } else {
            self.saved.pop_front();
            self.keys.start = first.next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Id;

    const COMMITS: u64 = 3 * IDS_MAX as u64;

    fn key(base: u64, nonce: u64) -> Key {
        Key::of(&Id::spell(Lsn(base), nonce.into())).unwrap()
    }

    fn save(search: &mut Search, id: &str, wanted: Key) {
        let head = Head { lsn: search.through.lsn.next(), ..Head::default() };
        search.take(head, &Attributes::default().and_transaction(&id.parse().unwrap()), wanted);
    }

    /// A pass over a history in which each commit's nonce is its LSN. Checks every answer, and gives
    /// the LSNs of the ids for which it has one.
    fn pass(base: impl Fn(u64) -> u64, wanted: impl Fn(u64) -> Key) -> (Search, Vec<u64>) {
        let mut search = Search::new(Head::default());
        for lsn in 1..=COMMITS {
            save(&mut search, &Id::spell(Lsn(base(lsn)), lsn.into()), wanted(lsn));
        }
        assert!(search.bytes() < 1_600_000);
        let is_known = |&lsn: &u64| {
            let [saved, new] = [lsn, 0].map(|it| search.answer(key(base(lsn), it), Lsn(COMMITS)));
            assert!([Answer::Unsaved, Answer::Elsewhere].contains(&new));
            assert!([Answer::Saved(Lsn(lsn)), Answer::Elsewhere].contains(&saved));
            saved != Answer::Elsewhere
        };
        let known = (1..=COMMITS).filter(is_known).collect();
        (search, known)
    }

    #[test]
    fn a_search_that_keeps_up_has_the_latest_ids_and_calls_no_older_one_new() {
        let (search, known) = pass(|lsn| lsn - 1, |lsn| key(lsn.saturating_sub(9000), 0));
        assert!(known.into_iter().eq(COMMITS - IDS_MAX as u64 + 1..=COMMITS));
        assert_eq!(search.answer(key(COMMITS, 0), Lsn(COMMITS)), Answer::Unsaved);
    }

    #[test]
    fn one_pass_serves_all_sales_of_a_till_that_was_offline() {
        let is_late = |lsn: &u64| lsn.is_multiple_of(50) && *lsn > 1000;
        let (search, known) =
            pass(|lsn| if is_late(&lsn) { 1000 } else { lsn - 1 }, |_| key(1000, 0));
        assert!((1..=COMMITS).filter(is_late).all(|lsn| known.binary_search(&lsn).is_ok()));
        assert!(
            (1..1000).all(|new| search.answer(key(1000, new), Lsn(COMMITS)) == Answer::Unsaved)
        );
    }

    #[test]
    fn the_wanted_id_is_answered_although_all_have_one_base() {
        let (search, known) = pass(|_| 0, |_| key(0, 5));
        assert_eq!(search.answer(key(0, 5), Lsn(COMMITS)), Answer::Saved(Lsn(5)));
        assert!(known.len() >= IDS_MAX - 1);
    }

    #[test]
    fn an_answer_is_for_one_state() {
        let (mut search, id) = (Search::new(Head::default()), key(0, 1));
        for text in ["till-4/17", &Id::spell(Lsn(0), 1), &Id::spell(Lsn(3), 1)] {
            save(&mut search, text, id);
        }
        let answers = |key| [1, 3, 9].map(|upto| search.answer(key, Lsn(upto)));
        assert_eq!(answers(id), [Answer::Unsaved, Answer::Saved(Lsn(2)), Answer::Saved(Lsn(2))]);
        assert_eq!(answers(key(3, 1)), [Answer::Unsaved, Answer::Unsaved, Answer::Behind]);
    }

    #[test]
    fn a_commit_that_cannot_be_read_leaves_in_doubt_only_the_ids_that_it_may_have() {
        let (mut search, id) = (Search::new(Head::default()), key(0, 1));
        save(&mut search, &Id::spell(Lsn(0), 1), id);
        search.fail_after(Lsn(1));
        assert_eq!(
            [id, key(1, 1), key(2, 1)].map(|key| search.answer(key, Lsn(9))),
            [Answer::Saved(Lsn(1)), Answer::StuckAfterBase, Answer::StuckBeforeBase]
        );
        save(&mut search, "mended", id);
        search.fail_after(Lsn(1));
        assert_eq!(search.answer(key(1, 1), Lsn(9)), Answer::Behind);
    }
}
