//! A volume's *homes*, the nodes that run its SQL. The list is only advice.

use std::time::Duration;

use fencepost_core::{
    Lsn,
    attachment::{ASK_GAP_COMMITS, WANTED_COMMITS},
};

use crate::LinkId;

/// A home that has not asked for this long loses its place.
pub const HOME_LAPSE: Duration = Duration::from_secs(30);
/// The home, its standby, and two for nodes that reach neither.
const SEATS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Homes {
    /// In the order in which they came, with when each last asked.
    seats: Vec<(LinkId, Duration)>,
    /// The head when the volume's followers were last told that its rows are wanted.
    rows_wanted_at: Option<Lsn>,
}

impl Homes {
    pub fn seated(&self, now: Duration) -> Vec<LinkId> {
        let seats = self.seats.iter().filter(|(_, asked_at)| now < *asked_at + HOME_LAPSE);
        seats.map(|(link, _)| *link).collect()
    }

    /// Renews the asker's seat, or gives it one if fewer than `wanted` are taken.
    pub fn claim(
        &mut self,
        asker: LinkId,
        wanted: usize,
        now: Duration,
        is_linked: impl Fn(&LinkId) -> bool,
    ) -> impl Iterator<Item = LinkId> {
        self.seats.retain(|(link, asked_at)| is_linked(link) && now < *asked_at + HOME_LAPSE);
        let has_room = self.seats.len() < wanted.min(SEATS_MAX);
        match self.seats.iter_mut().find(|(link, _)| *link == asker) {
            Some((_, asked_at)) => *asked_at = now,
            None if has_room => self.seats.push((asker, now)),
            None => {}
        }
        self.seats.iter().map(|(link, _)| *link)
    }

    /// Notes a request for rows, and says whether to pass it on. Many nodes ask at about one time.
    pub fn want_rows(&mut self, head: Lsn) -> bool {
        let is_news = self.rows_wanted_at.is_none_or(|at| head.since(at) >= ASK_GAP_COMMITS);
        if is_news {
            self.rows_wanted_at = Some(head);
        }
        is_news
    }

    pub fn are_rows_wanted(&self, head: Lsn) -> bool {
        self.rows_wanted_at.is_some_and(|at| head.since(at) < WANTED_COMMITS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seats_go_to_the_first_who_ask_and_last_while_they_ask_and_are_linked() {
        let mut homes = Homes::default();
        let mut claim = |asker, wanted, second, gone| {
            let now = Duration::from_secs(second);
            let seats = homes.claim(LinkId(asker), wanted, now, |link| link.0 != gone);
            Vec::from_iter(seats.map(|link| link.0))
        };
        assert_eq!(claim(1, 1, 0, 0), [1]);
        assert_eq!(claim(2, 1, 0, 0), [1]);
        assert_eq!(claim(3, 2, 0, 0), [1, 3]);
        assert_eq!(claim(3, 0, 20, 0), [1, 3]);
        assert_eq!(claim(2, 2, 30, 0), [3, 2]);
        assert_eq!(claim(4, 1, 31, 3), [2]);
    }
}
