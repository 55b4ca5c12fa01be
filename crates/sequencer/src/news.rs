//! Which of a shard's volumes have had commits lately.
//!
//! A feed of very many volumes follows only those that move, and asks for them here. The sequencer
//! keeps nothing for such a feed, and notes nothing while none asks.

use std::{collections::VecDeque, time::Duration};

use fencepost_core::{Tenure, Timestamp, VolumeName};
use rustc_hash::FxHashSet;

use crate::Bookmark;

/// A feed that is further behind lists the shard instead.
const NAMES_MAX: usize = 4096;
/// So does one that has not asked for this long.
const UNASKED_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct News {
    /// When it was first asked, which tells it from those of a bucket that has since been put back.
    began: Option<Timestamp>,
    /// `None` while nothing is noted.
    asked_at: Option<Duration>,
    /// The place of the first name.
    first: u64,
    names: VecDeque<VolumeName>,
    /// Those after the last bookmark. Each is noted only once.
    unread: FxHashSet<VolumeName>,
}

impl News {
    /// Call it when a commit becomes durable.
    pub fn note(&mut self, volume: &VolumeName) {
        if self.asked_at.is_none() || !self.unread.insert(volume.clone()) {
            return;
        }
        self.names.push_back(volume.clone());
        if self.unread.len() > NAMES_MAX {
            self.stop();
        } else if self.names.len() > NAMES_MAX {
            self.names.pop_front();
            self.first += 1;
        }
    }

    /// A new bookmark, and all volumes that have moved since `after`, if they are known.
    pub fn since(
        &mut self,
        after: Option<Bookmark>,
        tenure: Tenure,
        (now, time_of_day): (Duration, Timestamp),
    ) -> (Bookmark, Option<impl Iterator<Item = &VolumeName>>) {
        let began = *self.began.get_or_insert(time_of_day);
        self.asked_at = Some(now);
        self.unread.clear();
        let end = self.first + self.names.len() as u64;
        let is_own = |it: &Bookmark| (it.tenure, it.began) == (tenure, began);
        let known = after.filter(is_own).filter(|it| (self.first..=end).contains(&it.place));
        let names = known.map(|it| self.names.range((it.place - self.first) as usize..));
        (Bookmark { tenure, began, place: end }, names)
    }

    pub fn tick(&mut self, now: Duration) {
        if self.asked_at.is_some_and(|at| now > at + UNASKED_MAX) {
            self.stop();
        }
    }

    /// One place stands for all that is not noted, so no earlier bookmark counts any more.
    fn stop(&mut self) {
        let first = self.first + self.names.len() as u64 + 1;
        *self = Self { began: self.began, first, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: (Duration, Timestamp) = (Duration::ZERO, Timestamp(1));

    fn ask(news: &mut News, after: Option<Bookmark>) -> (Option<Bookmark>, Option<usize>) {
        let (bookmark, names) = news.since(after, Tenure::default(), NOW);
        (Some(bookmark), names.map(Iterator::count))
    }

    fn note(news: &mut News, shops: std::ops::Range<usize>) {
        shops.for_each(|number| news.note(&format!("shop-{number}").parse().unwrap()));
    }

    #[test]
    fn each_reader_gets_all_that_has_moved_or_is_told_that_it_is_unknown() {
        let mut news = News::default();
        let (slow, unknown) = ask(&mut news, None);
        assert_eq!(unknown, None);
        (0..3).for_each(|_| note(&mut news, 0..2));
        let (quick, count) = ask(&mut news, slow);
        assert_eq!(count, Some(2));
        note(&mut news, 0..NAMES_MAX);
        let (quick, count) = ask(&mut news, quick);
        assert_eq!((count, ask(&mut news, slow).1), (Some(NAMES_MAX), None));
        note(&mut news, 0..NAMES_MAX + 9);
        let (quick, count) = ask(&mut news, quick);
        assert_eq!((count, ask(&mut news, quick).1), (None, Some(0)));
        news.tick(2 * UNASKED_MAX);
        note(&mut news, 0..1);
        assert_eq!(ask(&mut news, quick).1, None);
    }

    #[test]
    fn the_bookmark_of_another_sequencer_does_not_count() {
        let mut news = News::default();
        let own = ask(&mut news, None).0.unwrap();
        let tenure = Tenure { moves: 1, ..own.tenure };
        for other in [Bookmark { tenure, ..own }, Bookmark { began: Timestamp(2), ..own }] {
            assert_eq!(ask(&mut news, Some(other)).1, None);
        }
    }
}
