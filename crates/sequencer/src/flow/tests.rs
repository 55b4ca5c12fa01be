//! Admission against a link of 20 MB/s, with load as a fluid.

use std::time::Duration;

use fencepost_core::VolumeName;

use super::{Gate, TICK, admission::Admission};

const LINK: f64 = 20e6;

/// What a volume is offered.
#[derive(Clone, Copy)]
enum Offer {
    /// This share of the link, whatever becomes of it.
    Open(f64),
    /// Writers with this many bytes between them, who each wait 100 ms for their last answer.
    Closed(f64),
}

#[derive(Default)]
struct Lane {
    admission: Admission,
    now: Duration,
    queued_bytes: f64,
    /// How late the nodes answer, whatever they are sent.
    lateness: Duration,
}

/// What became of a volume's load: the bytes a second that went on, and the share that was refused.
#[derive(Clone, Copy, Debug, Default)]
struct Fate {
    sent: f64,
    refused: f64,
}

impl Lane {
    fn run(&mut self, seconds: u32, link: f64, offers: &[Offer]) -> Vec<Fate> {
        let (mut fates, ticks) = (vec![Fate::default(); offers.len()], f64::from(seconds * 10));
        for _ in 0..seconds * 10 {
            let terms = self.admission.terms(self.now).0;
            for (number, (offer, fate)) in offers.iter().zip(&mut fates).enumerate() {
                let name: VolumeName = format!("v{number}").parse().unwrap();
                let Gate { wait, speed, share } = terms.gate(&name);
                let offered = match offer {
                    Offer::Open(share) => share * LINK,
                    Offer::Closed(bytes) => bytes / (wait + TICK).as_secs_f64(),
                };
                let sent = offered * f64::from(speed * share);
                self.admission.offer(name, offered / 10.0);
                self.admission.spend(sent as usize / 10);
                self.queued_bytes += sent / 10.0;
                fate.sent += sent / ticks;
                fate.refused += f64::from(speed * (1.0 - share)) / ticks;
            }
            self.queued_bytes = (self.queued_bytes - link / 10.0).max(0.0);
            self.now += TICK;
            let delay = Duration::from_secs_f64(self.queued_bytes / link) + self.lateness;
            self.admission.tick(self.now, Some(delay), false);
        }
        fates
    }
}

/// Some volumes, and then 100 light ones that together are offered this share of the link.
fn beside_light(heavy: &[Offer], light: f64) -> Vec<Offer> {
    [heavy, &[Offer::Open(light / 100.0); 100]].concat()
}

/// The fates in a shortage that has lasted.
fn lasting(offers: &[Offer]) -> Vec<Fate> {
    let mut lane = Lane::default();
    lane.run(30, LINK, offers);
    let fates = lane.run(30, LINK, offers);
    let used = fates.iter().map(|fate| fate.sent).sum::<f64>() / LINK;
    assert!((0.9..1.02).contains(&used), "{used:.2} of the link is used");
    fates
}

#[test]
fn a_short_shortage_refuses_nothing_and_leaves_no_trace() {
    let (mut lane, offers) = (Lane::default(), beside_light(&[Offer::Open(0.3)], 0.3));
    lane.run(2, LINK, &offers);
    let mut fates = lane.run(1, LINK / 4.0, &offers);
    assert!(!lane.admission.longest_wait().is_zero());
    fates.extend(lane.run(4, LINK, &offers));
    assert!(fates.iter().all(|fate| fate.refused == 0.0));
    assert!(!lane.admission.is_rationing());
}

#[test]
fn late_nodes_do_not_keep_the_limit_down_once_the_link_has_room() {
    for lateness in [45, 70, 110].map(Duration::from_millis) {
        let (mut lane, offers) = (Lane { lateness, ..Lane::default() }, beside_light(&[], 0.6));
        lane.run(2, LINK / 4.0, &offers);
        assert!(lane.admission.is_rationing());
        lane.run(8, LINK, &offers);
        let fates = lane.run(20, LINK, &offers);
        assert!(fates.iter().all(|fate| fate.refused == 0.0), "{lateness:?}: {:?}", fates[0]);
        assert!(lane.admission.longest_wait().is_zero());
    }
}

#[test]
fn a_long_backlog_is_refused_within_two_seconds_and_later_starts_sooner() {
    let (mut lane, offers) = (Lane::default(), beside_light(&[], 3.0));
    let waits_ms = Vec::from_iter((0..30).map(|_| {
        lane.run(1, LINK, &offers);
        lane.admission.longest_wait().as_millis()
    }));
    assert!(waits_ms.iter().all(|wait| *wait <= 2000), "{waits_ms:?}");
    assert!(waits_ms[6..].iter().all(|wait| (1..=200).contains(wait)), "{waits_ms:?}");
}

#[test]
fn a_long_shortage_takes_the_same_share_of_hot_and_ordinary_volumes() {
    let fates = lasting(&beside_light(&[Offer::Open(0.45), Offer::Open(0.25)], 1.3));
    assert!(fates.iter().all(|fate| (0.48..0.55).contains(&fate.refused)), "{fates:?}");
}

#[test]
fn light_volumes_that_need_little_lose_nothing() {
    let fates = lasting(&beside_light(&[Offer::Open(1.0); 3], 0.3));
    assert!(fates[0].refused > 0.7 && fates[3].refused == 0.0, "{fates:?}");
}

#[test]
fn a_flood_does_not_starve_its_neighbours() {
    let fates = lasting(&beside_light(&[Offer::Open(100.0), Offer::Open(0.2)], 0.2));
    assert!(fates[1..].iter().all(|fate| fate.refused == 0.0), "{fates:?}");
}

#[test]
fn writers_who_wait_for_their_answers_only_slow_down() {
    let fates = lasting(&beside_light(&[Offer::Closed(8e6)], 0.2));
    assert!(fates.iter().all(|fate| fate.refused == 0.0), "{fates:?}");
}
