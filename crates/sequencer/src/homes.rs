//! A volume's *homes*, the nodes that run its SQL. The list is only advice.
//!
//! Each node tells its *burden*: how short of CPU it is, and how much it runs for other busy volumes.
//! A home changes places with its standby, if that has the pages and a far lighter burden.
//! If both have a heavy one, a node with a light one first takes the standby's place.
//! So does a node in another zone, if the two share theirs. Zones count before burdens.

use std::{cmp::Ordering, time::Duration};

use fencepost_core::{
    Lsn,
    attachment::{ASK_GAP_COMMITS, WANTED_COMMITS},
};

use fencepost_wire::Zone;

use crate::LinkId;

/// A home that has not asked for this long loses its place.
pub const HOME_LAPSE: Duration = Duration::from_secs(30);
/// The home, its standby, and two for nodes that reach neither.
const SEATS_MAX: usize = 4;
/// A home gives way when its burden is this much heavier than its standby's, beside what chance can explain.
const LATE_PERCENT_MARGIN: u8 = 8;
const CHANCE_PERCENT_MAX: u8 = 10;
/// A node that has given way has time again, which it would not have as the home. So its burden at
/// that time still counts, but only half as much after this long.
const BURDEN_HALF_LIFE: Duration = Duration::from_secs(50);
/// A new standby must fetch the whole volume, and one that makes any home late would tour all nodes.
const NEW_STANDBY_GAP: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Homes {
    /// The home's comes first.
    seats: Vec<Seat>,
    /// Until when the standby keeps its place, however late it is.
    standby_kept_until: Duration,
    /// The head when the volume's followers were last told that its rows are wanted.
    rows_wanted_at: Option<Lsn>,
}

struct Seat {
    link: LinkId,
    asked_at: Duration,
    /// `None` unless it could be the home at once.
    late_percent: Option<u8>,
    /// Its figure when it last gave way, and when that was.
    gave_way: Option<(u8, Duration)>,
}

impl Homes {
    pub fn seated(&self, now: Duration) -> Vec<LinkId> {
        let seats = self.seats.iter().filter(|seat| now < seat.asked_at + HOME_LAPSE);
        seats.map(|seat| seat.link).collect()
    }

    /// Renews the asker's seat, or gives it one if fewer than `wanted` are taken. `zone_of` is `None`
    /// for a node that is no longer linked.
    pub fn claim<'a>(
        &mut self,
        asker: LinkId,
        wanted: usize,
        late_percent: Option<u8>,
        now: Duration,
        zone_of: impl Fn(LinkId) -> Option<&'a Zone>,
    ) -> impl Iterator<Item = LinkId> {
        self.seats.retain(|seat| zone_of(seat.link).is_some() && now < seat.asked_at + HOME_LAPSE);
        let seat = Seat { link: asker, asked_at: now, late_percent, gave_way: None };
        let cold = Seat { late_percent: None, ..seat };
        match self.seats.iter().position(|seat| seat.link == asker) {
            Some(0) => self.renew_home(seat),
            Some(place) => {
                let gave_way = self.seats[place].gave_way;
                let faded = gave_way.map_or(0, |(before, at)| {
                    let half_lives = (now - at).div_duration_f64(BURDEN_HALF_LIFE);
                    (f64::from(before) * 0.5_f64.powf(half_lives)) as u8
                });
                let late_percent = late_percent.map(|it| it.max(faded));
                self.seats[place] = Seat { late_percent, gave_way, ..seat };
            }
            None if self.seats.len() < wanted.min(SEATS_MAX) => self.seats.push(cold),
            None => match late_percent.map(|own| (own, self.zones_with(asker, zone_of))) {
                Some((_, Ordering::Greater)) => self.seats[1] = cold,
                Some((own, Ordering::Equal)) if self.would_be_relieved_by(own, now) => {
                    (self.seats[1], self.standby_kept_until) = (cold, now + NEW_STANDBY_GAP);
                }
                _ => {}
            },
        }
        self.seats.iter().map(|seat| seat.link)
    }

    /// Whether the home and its standby are both far later than this.
    fn would_be_relieved_by(&self, late_percent: u8, now: Duration) -> bool {
        let late = self
            .seats
            .iter()
            .take(2)
            .filter(|seat| seat.late_percent >= Some(far_later_than(late_percent)));
        late.count() == 2 && now >= self.standby_kept_until
    }

    /// Whether the first two seats would be in more zones or in fewer, with this node as the standby.
    fn zones_with<'a>(
        &self,
        other: LinkId,
        zone_of: impl Fn(LinkId) -> Option<&'a Zone>,
    ) -> Ordering {
        let [home, standby, ..] = &self.seats[..] else { return Ordering::Equal };
        let [Some(home), Some(standby), Some(other)] =
            [home.link, standby.link, other].map(zone_of)
        else {
            return Ordering::Equal;
        };
        let joins = other.is_shared_with(home) && standby.is_apart_from(home);
        (standby.is_shared_with(home) && other.is_apart_from(home)).cmp(&joins)
    }

    /// It gives way only when it asks itself, so it is the first to know, and tells its guests.
    fn renew_home(&mut self, home: Seat) {
        let both = home.late_percent.zip(self.seats.get(1).and_then(|seat| seat.late_percent));
        self.seats[0] = home;
        if let Some((own, _)) = both.filter(|(own, standby)| *own >= far_later_than(*standby)) {
            self.seats[0].gave_way = Some((own, self.seats[0].asked_at));
            self.seats.swap(0, 1);
        }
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

/// The figures of two busy machines differ by chance, and the more so the busier they are.
fn far_later_than(late_percent: u8) -> u8 {
    late_percent.saturating_add(late_percent.min(CHANCE_PERCENT_MAX) + LATE_PERCENT_MARGIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seats_go_to_the_first_who_ask_and_last_while_they_ask_and_are_linked() {
        let (mut homes, zone) = (Homes::default(), Zone::default());
        let mut claim = |asker, wanted, second, gone| {
            let now = Duration::from_secs(second);
            let seats =
                homes.claim(LinkId(asker), wanted, None, now, |it| (it.0 != gone).then_some(&zone));
            Vec::from_iter(seats.map(|link| link.0))
        };
        assert_eq!(claim(1, 1, 0, 0), [1]);
        assert_eq!(claim(2, 1, 0, 0), [1]);
        assert_eq!(claim(3, 2, 0, 0), [1, 3]);
        assert_eq!(claim(3, 0, 20, 0), [1, 3]);
        assert_eq!(claim(2, 2, 30, 0), [3, 2]);
        assert_eq!(claim(4, 1, 31, 3), [2]);
    }

    #[test]
    fn no_burden_puts_the_standby_in_the_homes_zone_or_keeps_it_there() {
        let zones: [Zone; 2] = ["a", "b"].map(|name| name.parse().unwrap());
        let mut homes = Homes::default();
        let mut claim = |asker, burden| {
            let zone_of = |link: LinkId| Some(&zones[link.0 as usize / 10]);
            let seats = homes.claim(LinkId(asker), 2, Some(burden), Duration::ZERO, zone_of);
            Vec::from_iter(seats.map(|link| link.0))
        };
        [1, 2, 1, 2].into_iter().for_each(|asker| drop(claim(asker, 40)));
        assert_eq!(claim(3, 0), [1, 3]);
        assert_eq!(claim(11, 40), [1, 11]);

        let mut homes = Homes::default();
        for (asker, burden) in [(1, 40), (11, 40), (1, 40), (11, 40), (2, 0)] {
            let zone_of = |link: LinkId| Some(&zones[link.0 as usize / 10]);
            drop(homes.claim(LinkId(asker), 2, Some(burden), Duration::ZERO, zone_of));
        }
        assert_eq!(homes.seated(Duration::ZERO), [LinkId(1), LinkId(11)]);
    }

    #[test]
    fn a_late_home_gives_way_to_a_warm_standby_with_more_time_and_does_not_soon_return() {
        let (mut homes, zone) = (Homes::default(), Zone::default());
        let mut now = Duration::ZERO;
        let mut home_after = |asker, late_percent| {
            now += Duration::from_secs(5);
            homes.claim(LinkId(asker), 2, late_percent, now, |_| Some(&zone)).next().unwrap().0
        };
        let mut round = |one, two| [home_after(1, one), home_after(2, two)];
        assert_eq!(round(Some(40), None), [1, 1]);
        assert_eq!(round(Some(40), Some(37)), [1, 1], "the standby was cold");
        assert_eq!(round(Some(40), Some(0)), [1, 1], "it was nearly as late");
        assert_eq!(round(Some(40), Some(20)), [2, 2]);
        for _ in 0..5 {
            assert_eq!(round(Some(0), Some(20)), [2, 2]);
        }
        assert_eq!(round(Some(0), Some(40)), [2, 1]);
    }
}
