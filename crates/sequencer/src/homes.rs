//! A volume's *homes*, the nodes that run its SQL. The list is only advice.

use std::time::Duration;

use crate::LinkId;

/// A home that has not asked for this long loses its place.
pub const HOME_LAPSE: Duration = Duration::from_secs(30);
/// The home, its standby, and two for nodes that reach neither.
const SEATS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Homes {
    /// In the order in which they came, with when each last asked.
    seats: Vec<(LinkId, Duration)>,
}

impl Homes {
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
        self.links()
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.seats.iter().map(|(link, _)| *link)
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
