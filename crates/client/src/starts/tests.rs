use super::*;

const TICK: Duration = Duration::from_millis(50);

/// A volume whose callers stop waiting.
const GONE: char = '0';

fn name(volume: char) -> VolumeName {
    volume.to_string().parse().unwrap()
}

fn offer(starts: &mut Starts<char>, volume: char, count: usize, now: Instant) -> usize {
    (0..count).filter_map(|_| starts.offer(&name(volume), volume, now, now)).count()
}

/// Those that are sent, and those that are refused.
fn poll(starts: &mut Starts<char>, now: Instant) -> (String, String) {
    let (mut sent, mut refused) = (String::new(), String::new());
    while let Some(next) = starts.poll(now, |start| *start == GONE) {
        match next {
            Next::Send(start) => sent.push(start),
            Next::Refuse(start) => refused.push(start),
        }
    }
    (sent, refused)
}

/// A volume with 200 sales a second that each wait at the node, beside one whose calls never end.
struct Shop {
    starts: Starts<char>,
    now: Instant,
    in_flight: usize,
}

impl Shop {
    fn new() -> Self {
        let (mut starts, now) = (Starts::default(), Instant::now());
        offer(&mut starts, 'z', 100, now);
        let mut shop = Self { starts, now, in_flight: 0 };
        shop.run(3, 400);
        shop
    }

    /// Sells while the node saves so many a second. Gives the refusals, and the queue at the end.
    fn run(&mut self, seconds: usize, saved_per_s: usize) -> (usize, usize) {
        let mut refused = String::new();
        for _ in 0..20 * seconds {
            self.now += TICK;
            self.in_flight += offer(&mut self.starts, 'a', 10, self.now);
            for _ in 0..saved_per_s / 20 {
                let Some(left) = self.in_flight.checked_sub(1) else { break };
                self.starts.ended(&name('a'), Ending::Started(2 * WAIT_IN_OVERLOAD));
                self.starts.committing(&name('a'));
                self.starts.ended(&name('a'), Ending::Saved);
                self.starts.reached(u64::MAX, self.now);
                let polled = poll(&mut self.starts, self.now);
                self.in_flight = left + polled.0.len();
                refused += &polled.1;
            }
        }
        assert!(!refused.contains('z'));
        (refused.len(), self.starts.volumes.get(&name('a')).map_or(0, |it| it.waiting.len()))
    }
}

#[test]
fn an_outage_a_slow_recovery_and_their_backlog_refuse_nothing() {
    let mut shop = Shop::new();
    assert_eq!(shop.run(20, 0), (0, 4000 - WINDOW));
    assert_eq!(shop.run(4, 40).0, 0);
    assert_eq!(shop.run(50, 300), (0, 0));
}

#[test]
fn a_node_that_comes_back_cold_has_time_to_warm_but_not_for_ever() {
    let mut shop = Shop::new();
    shop.run(3, 0);
    assert_eq!(shop.run(20, 100).0, 0);
    assert!(shop.run(10, 100).0 > 0);
}

#[test]
fn a_lasting_overload_is_refused_early_until_it_ends() {
    let mut shop = Shop::new();
    shop.run(10, 100);
    let (refused, queue) = shop.run(10, 100);
    assert!(refused == 1000 && queue <= 60, "{refused} and {queue}");
    assert_eq!(shop.run(2, 400).1, 0);
    assert_eq!((shop.run(3, 100).0, shop.run(3, 400)), (0, (0, 0)));
}

#[test]
fn a_volumes_window_grows_while_it_commits_and_conflicts_let_no_rivals_in() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    assert_eq!(offer(&mut starts, 'a', 1000, now), WINDOW);
    let mut end = |count, ending| {
        (0..count).for_each(|_| starts.ended(&name('a'), ending));
        starts.reached(u64::MAX, now);
        poll(&mut starts, now).0.len()
    };
    assert_eq!(end(WINDOW, Ending::Saved), 2 * WINDOW);
    assert_eq!(end(2 * WINDOW, Ending::Lost), 0);
    (0..2 * WINDOW).for_each(|_| starts.leave_window(&name('a')));
    assert_eq!(poll(&mut starts, now).0.len(), WINDOW);
}

#[test]
fn a_flood_on_some_volumes_does_not_hold_up_another() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    let sent = ['a', 'b', 'c', 'd'].map(|volume| offer(&mut starts, volume, 1000, now));
    assert_eq!((sent, offer(&mut starts, 'e', 1, now)), ([24, 24, 16, 0], 0));
    assert_eq!(poll(&mut starts, now).0, "");
    starts.reached(33, now);
    assert_eq!(poll(&mut starts, now).0, "c".repeat(8) + &"d".repeat(24) + "e");
}

/// The share of a node's 2,000 starts a second that busy volumes get, beside 6,000 of quiet ones.
fn share_in_overload(busy_volumes: usize) -> f64 {
    let (mut starts, mut now, mut sent) = (Starts::default(), Instant::now(), Vec::new());
    let mut answered = 0;
    for step in 0..100 * (RECOVERY_PERIODS + 15) {
        now += Duration::from_millis(10);
        let busy = (0..10 * busy_volumes).map(|sale| format!("busy-{}", sale / 10));
        for shop in (0..60).map(|sale| format!("quiet-{step}-{sale}")).chain(busy) {
            let shop = shop.parse::<VolumeName>().unwrap();
            sent.extend(starts.offer(&shop, shop.clone(), now, now));
        }
        for shop in &sent[answered..answered + 20] {
            starts.committing(shop);
            starts.ended(shop, Ending::Started(TICK));
            starts.ended(shop, Ending::Saved);
        }
        answered += 20;
        starts.reached(answered as u64, now);
        while let Some(next) = starts.poll(now, |_| false) {
            if let Next::Send(shop) = next {
                sent.push(shop);
            }
        }
    }
    let last = sent.iter().rev().take(10_000);
    last.filter(|shop| shop.as_str().starts_with("busy")).count() as f64 / 10_000.0
}

#[test]
fn in_an_overload_busy_volumes_get_their_windows_but_no_more_than_half() {
    let shares = [2, 40].map(share_in_overload);
    assert!(shares.iter().all(|share| (0.3..0.51).contains(share)), "{shares:?}");
}

#[test]
fn a_shard_that_answers_nothing_is_sent_little_and_holds_up_no_other() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    let shops = (0..).map(|number| format!("shop-{number}").parse::<VolumeName>().unwrap());
    let away = Vec::from_iter(shops.filter(|it| it.shard() == name('a').shard()).take(200));
    let mut sent = 0;
    for shop in &away {
        sent += starts.offer(shop, 'a', now, now).into_iter().count();
        starts.reached(u64::MAX, now);
        sent += poll(&mut starts, now).0.len();
    }
    assert_eq!((sent, offer(&mut starts, 'a', 1, now)), (AHEAD, 0));
    assert_eq!(offer(&mut starts, 'b', 1, now), 1);
    starts.ended(&away[0], Ending::Started(TICK));
    assert_eq!(poll(&mut starts, now).0, "a");
}

#[test]
fn a_busy_volume_does_not_wait_for_the_backlog_of_a_full_shard() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    let shops = (0..).map(|number| format!("shop-{number}").parse::<VolumeName>().unwrap());
    let quiet = shops.filter(|it| it.shard() == name('a').shard()).take(1000);
    let sales = quiet.flat_map(|shop| [shop, name('a')]);
    let mut sent = Vec::from_iter(sales.filter_map(|it| starts.offer(&it, it.clone(), now, now)));
    for answered in 0..600 {
        starts.ended(&sent[answered], Ending::Started(TICK));
        starts.reached(u64::MAX, now);
        while let Some(Next::Send(shop)) = starts.poll(now, |_| false) {
            sent.push(shop);
        }
    }
    let busy = sent.iter().filter(|shop| **shop == name('a')).count();
    assert!((200..=332).contains(&busy), "{busy} of {}", sent.len());
}

#[test]
fn the_oldest_start_goes_first_whenever_it_was_offered() {
    let (mut starts, began) = (Starts::default(), Instant::now());
    let now = began + 9 * PERIOD;
    (0..AHEAD).for_each(|_| starts.passed(now));
    for (volume, start, second) in [('a', '2', 2), ('a', '4', 4), ('b', '3', 3), ('b', '1', 1)] {
        starts.offer(&name(volume), start, began + second * PERIOD, now);
    }
    starts.reached(u64::MAX, now);
    assert_eq!(poll(&mut starts, now).0, "1234");
}

#[test]
fn starts_that_nobody_waits_for_are_not_sent_and_leave_no_trace() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    (0..AHEAD).for_each(|_| starts.passed(now));
    offer(&mut starts, GONE, 100, now);
    starts.withdraw(&name(GONE), |_| true);
    starts.reached(u64::MAX, now);
    assert_eq!(poll(&mut starts, now).0, "");
    assert!(starts.volumes.is_empty());
}

#[test]
fn fewer_are_sent_ahead_while_they_wait_at_the_node() {
    let (mut starts, mut now) = (Starts::default(), Instant::now());
    ('a'..='z').for_each(|volume| _ = offer(&mut starts, volume, 1000, now));
    let sent = [0, 150, 0, 0, 0].map(|wait_ms| {
        now += Duration::from_millis(wait_ms);
        starts.reached(u64::MAX, now);
        poll(&mut starts, now).0.len()
    });
    assert_eq!(sent, [64, 8, 16, 32, 64]);
}

#[test]
fn more_are_sent_ahead_to_a_distant_node() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    starts.passed(now);
    starts.reached(u64::MAX, now + 3 * AHEAD_TIME);
    let sent = ('a'..='z').map(|volume| offer(&mut starts, volume, 1000, now));
    assert_eq!(sent.sum::<usize>(), 4 * AHEAD);
}

/// Replays 20 s of sales, 1,000 a second on 500 volumes, at a node that starts each at once and saves
/// it in `commit_time`. Gives the most commits that were in flight, and the seconds that it took.
fn replay(commit_time: Duration) -> (usize, u64) {
    let (mut starts, began) = (Starts::default(), Instant::now());
    let (back_at, mut sent, mut commits) = (began + 20 * PERIOD, Vec::new(), VecDeque::new());
    for sale in 0..20_000 {
        let shop = format!("shop-{}", sale % 500).parse::<VolumeName>().unwrap();
        sent.extend(starts.offer(&shop, shop.clone(), began + sale * PERIOD / 1000, back_at));
    }
    let (mut now, mut most) = (back_at, 0);
    while !starts.volumes.is_empty() {
        now += Duration::from_millis(1);
        for shop in sent.drain(..) {
            starts.committing(&shop);
            starts.ended(&shop, Ending::Started(Duration::ZERO));
            commits.push_back((now + commit_time, shop));
        }
        most = most.max(commits.len());
        while let Some((_, shop)) = commits.pop_front_if(|(saved_at, _)| *saved_at <= now) {
            starts.ended(&shop, Ending::Saved);
        }
        starts.reached(u64::MAX, now);
        while let Some(next) = starts.poll(now, |_| false) {
            let Next::Send(shop) = next else { panic!("a sale was refused") };
            sent.push(shop);
        }
    }
    (most, (now - back_at).as_secs())
}

#[test]
fn a_backlog_drains_quickly_without_moving_to_the_node() {
    let (in_flight, seconds) = replay(TICK);
    assert!(in_flight < 400 && seconds < 8, "{in_flight} in flight, for {seconds} s");
}

#[test]
fn a_backlog_goes_faster_than_it_came_however_slow_commits_are() {
    let (_, seconds) = replay(2 * PERIOD);
    assert!(seconds < 21, "{seconds} s");
}

#[test]
fn a_window_that_the_node_has_no_room_for_stays_smaller_for_a_while() {
    let (mut starts, mut now) = (Starts::default(), Instant::now());
    let mut in_flight = offer(&mut starts, 'a', 1000, now);
    starts.refused(&name('a'), now);
    let windows = [1, 2, 2, 0].map(|seconds| {
        starts.reached(u64::MAX, now);
        now += seconds * PERIOD;
        for _ in 0..in_flight {
            starts.committing(&name('a'));
            starts.ended(&name('a'), Ending::Started(TICK));
            starts.ended(&name('a'), Ending::Saved);
        }
        in_flight = poll(&mut starts, now).0.len();
        in_flight
    });
    assert_eq!(windows, [WINDOW, WINDOW, WINDOW, 2 * WINDOW]);
}
