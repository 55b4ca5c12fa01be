use super::*;

const SECOND: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(50);

/// A volume whose callers stop waiting.
const GONE: char = '0';

fn name(volume: char) -> VolumeName {
    volume.to_string().parse().unwrap()
}

fn offer(starts: &mut Starts<char>, volume: char, count: usize, now: Instant) -> usize {
    (0..count).filter_map(|_| starts.offer(&name(volume), volume, now, now)).count()
}

/// Those that are sent.
fn poll(starts: &mut Starts<char>, now: Instant) -> String {
    std::iter::from_fn(|| starts.poll(now, |start| *start == GONE)).collect()
}

/// A volume with 200 sales a second that each wait at the node, beside one whose calls never end.
struct Shop {
    starts: Starts<char>,
    in_flight: usize,
}

impl Shop {
    /// It has sold for so long that its session knows the rate.
    async fn new() -> Self {
        let mut starts = Starts::default();
        offer(&mut starts, 'z', 100, Instant::now());
        let mut shop = Self { starts, in_flight: 0 };
        assert_eq!(shop.run(30, 200, 400).await, (0, 0));
        shop
    }

    fn admits(&mut self, volume: char) -> bool {
        self.starts.admits(&name(volume), Deadline::of_transaction(30 * SECOND), Instant::now())
    }

    /// Sells and saves so many a second. Gives the refusals, and the queue at the end.
    async fn run(
        &mut self,
        seconds: usize,
        due_per_s: usize,
        saved_per_s: usize,
    ) -> (usize, usize) {
        let mut refused = 0;
        for _ in 0..20 * seconds {
            tokio::time::advance(TICK).await;
            let now = Instant::now();
            for _ in 0..due_per_s / 20 {
                match self.admits('a') {
                    true => self.in_flight += offer(&mut self.starts, 'a', 1, now),
                    false => refused += 1,
                }
            }
            for _ in 0..saved_per_s / 20 {
                let Some(left) = self.in_flight.checked_sub(1) else { break };
                self.starts.ended(&name('a'), Ending::Started(2 * WAIT_IN_OVERLOAD));
                self.starts.committing(&name('a'));
                self.starts.ended(&name('a'), Ending::Saved);
                self.starts.reached(u64::MAX, now);
                self.in_flight = left + poll(&mut self.starts, now).len();
            }
        }
        (refused, self.starts.volumes.get(&name('a')).map_or(0, |it| it.waiting.len()))
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_a_slow_recovery_and_their_backlog_refuse_nothing() {
    let mut shop = Shop::new().await;
    assert_eq!(shop.run(20, 200, 0).await, (0, 4000 - WINDOW));
    assert_eq!(shop.run(4, 200, 40).await.0, 0);
    assert_eq!(shop.run(50, 200, 300).await, (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_back_cold_has_time_to_warm_but_not_for_ever() {
    let mut shop = Shop::new().await;
    shop.run(3, 200, 0).await;
    assert_eq!(shop.run(20, 200, 100).await.0, 0);
    assert!(shop.run(10, 200, 100).await.0 > 0);
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_is_refused_on_arrival_until_it_ends() {
    let mut shop = Shop::new().await;
    shop.run(10, 2400, 400).await;
    let (refused, queue) = shop.run(60, 2400, 400).await;
    // The node is never idle, and the queue has about half a second of its work.
    assert!(refused.abs_diff(60 * 2000) < 400 && queue <= 200, "{refused} and {queue}");
    assert_eq!(shop.run(1, 200, 400).await.1, 0);
    assert_eq!((shop.run(3, 200, 100).await.0, shop.run(3, 200, 400).await), (0, (0, 0)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "seconds of work wait")]
async fn a_young_session_bounds_its_queue_too() {
    let mut shop = Shop { starts: Starts::default(), in_flight: 0 };
    offer(&mut shop.starts, 'z', 100, Instant::now());
    shop.run(10, 200, 400).await;
    let seconds = shop.run(10, 2400, 400).await.1 / 400;
    assert!(seconds <= 10, "{seconds} seconds of work wait");
}

#[tokio::test(start_paused = true)]
async fn a_surge_that_fits_the_queue_refuses_nothing_even_after_an_overload() {
    let mut shop = Shop::new().await;
    shop.run(20, 2400, 400).await;
    shop.run(2, 200, 400).await;
    assert_eq!(shop.run(4, 800, 400).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_follows_an_overload_refuses_nothing() {
    let mut shop = Shop::new().await;
    shop.run(20, 2400, 400).await;
    shop.run(2, 200, 0).await;
    assert_eq!(shop.run(10, 200, 0).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn an_overload_is_bounded_although_nothing_is_saved() {
    let mut shop = Shop::new().await;
    let (_, queue) = shop.run(10, 1200, 0).await;
    assert!(queue <= (10 + 6) * 200, "{queue}");
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_only_the_volumes_that_fill_it() {
    let mut shop = Shop::new().await;
    shop.run(10, 2400, 400).await;
    offer(&mut shop.starts, 'a', 400, Instant::now());
    tokio::time::advance(WAIT_IN_OVERLOAD).await;
    assert!(!shop.admits('a'));
    for _ in 0..10 * WINDOW {
        assert!(shop.admits('b'));
        offer(&mut shop.starts, 'b', 1, Instant::now());
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_gets_in_whole_and_so_do_sales_that_have_waited_for_a_node() {
    let mut shop = Shop::new().await;
    let held_back = Deadline::of_transaction(30 * SECOND);
    assert_eq!(shop.run(1, 20_000, 0).await.0, 0);
    assert!(shop.run(1, 200, 0).await.0 > 0);
    assert!(shop.starts.admits(&name('a'), held_back, Instant::now()));
}

#[test]
fn a_volumes_window_grows_while_it_commits_and_conflicts_let_no_rivals_in() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    assert_eq!(offer(&mut starts, 'a', 1000, now), WINDOW);
    let mut end = |count, ending| {
        (0..count).for_each(|_| starts.ended(&name('a'), ending));
        starts.reached(u64::MAX, now);
        poll(&mut starts, now).len()
    };
    assert_eq!(end(WINDOW, Ending::Saved), 2 * WINDOW);
    assert_eq!(end(2 * WINDOW, Ending::Lost), 0);
    (0..2 * WINDOW).for_each(|_| starts.leave_window(&name('a')));
    assert_eq!(poll(&mut starts, now).len(), WINDOW);
}

#[test]
fn a_window_grows_to_fill_chained_turns_however_slow_and_shrinks_without_them() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    let mut in_flight = offer(&mut starts, 'a', 1000, now);
    let windows = [true, true, true, false].map(|is_chained| {
        for _ in 0..in_flight {
            starts.ended_with(&name('a'), Ending::Started(SECOND), is_chained);
        }
        starts.reached(u64::MAX, now);
        in_flight = poll(&mut starts, now).len();
        starts.reached(u64::MAX, now);
        in_flight += poll(&mut starts, now).len();
        in_flight
    });
    assert_eq!(windows, [2 * WINDOW, CHAINED_WINDOW, CHAINED_WINDOW, WINDOW]);
}

#[test]
fn a_flood_on_some_volumes_does_not_hold_up_another() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    let sent = ['a', 'b', 'c', 'd'].map(|volume| offer(&mut starts, volume, 1000, now));
    assert_eq!((sent, offer(&mut starts, 'e', 1, now)), ([24, 24, 16, 0], 0));
    assert_eq!(poll(&mut starts, now), "");
    starts.reached(33, now);
    assert_eq!(poll(&mut starts, now), "c".repeat(8) + &"d".repeat(24) + "e");
}

/// The share of a node's 2,000 starts a second that busy volumes get, beside 6,000 of quiet ones.
async fn share_in_overload(busy_volumes: usize) -> f64 {
    let (mut starts, mut sent) = (Starts::default(), Vec::new());
    let mut answered = 0;
    for step in 0..3500 {
        tokio::time::advance(Duration::from_millis(10)).await;
        let now = Instant::now();
        let busy = (0..10 * busy_volumes).map(|sale| format!("busy-{}", sale / 10));
        for shop in (0..60).map(|sale| format!("quiet-{step}-{sale}")).chain(busy) {
            let shop = shop.parse::<VolumeName>().unwrap();
            if starts.admits(&shop, Deadline::of_transaction(30 * SECOND), now) {
                sent.extend(starts.offer(&shop, shop.clone(), now, now));
            }
        }
        for shop in &sent[answered..answered + 20] {
            starts.committing(shop);
            starts.ended(shop, Ending::Started(TICK));
            starts.ended(shop, Ending::Saved);
        }
        answered += 20;
        starts.reached(answered as u64, now);
        sent.extend(std::iter::from_fn(|| starts.poll(now, |_| false)));
    }
    let last = sent.iter().rev().take(10_000);
    last.filter(|shop| shop.as_str().starts_with("busy")).count() as f64 / 10_000.0
}

#[tokio::test(start_paused = true)]
async fn in_an_overload_busy_volumes_get_their_share_but_no_more_than_half() {
    let shares = [share_in_overload(2).await, share_in_overload(40).await];
    // Two are offered a quarter of all starts, and forty are offered 87%.
    assert!((0.3..0.51).contains(&shares[0]) && (0.49..0.51).contains(&shares[1]), "{shares:?}");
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
        sent += poll(&mut starts, now).len();
    }
    assert_eq!((sent, offer(&mut starts, 'a', 1, now)), (AHEAD, 0));
    assert_eq!(offer(&mut starts, 'b', 1, now), 1);
    starts.ended(&away[0], Ending::Started(TICK));
    assert_eq!(poll(&mut starts, now), "a");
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
        while let Some(shop) = starts.poll(now, |_| false) {
            sent.push(shop);
        }
    }
    let busy = sent.iter().filter(|shop| **shop == name('a')).count();
    assert!((200..=332).contains(&busy), "{busy} of {}", sent.len());
}

#[test]
fn the_oldest_start_goes_first_whenever_it_was_offered() {
    let (mut starts, began) = (Starts::default(), Instant::now());
    let now = began + 9 * SECOND;
    (0..AHEAD).for_each(|_| starts.passed(now));
    for (volume, start, second) in [('a', '2', 2), ('a', '4', 4), ('b', '3', 3), ('b', '1', 1)] {
        starts.offer(&name(volume), start, began + second * SECOND, now);
    }
    starts.reached(u64::MAX, now);
    assert_eq!(poll(&mut starts, now), "1234");
}

#[test]
fn starts_that_nobody_waits_for_are_not_sent_and_leave_no_trace() {
    let (mut starts, now) = (Starts::default(), Instant::now());
    (0..AHEAD).for_each(|_| starts.passed(now));
    offer(&mut starts, GONE, 100, now);
    starts.withdraw(&name(GONE), |_| true);
    starts.reached(u64::MAX, now);
    assert_eq!(poll(&mut starts, now), "");
    assert!(starts.volumes.is_empty() && starts.queued == 0);
}

#[test]
fn fewer_are_sent_ahead_while_they_wait_at_the_node() {
    let (mut starts, mut now) = (Starts::default(), Instant::now());
    ('a'..='z').for_each(|volume| _ = offer(&mut starts, volume, 1000, now));
    let sent = [0, 150, 0, 0, 0].map(|wait_ms| {
        now += Duration::from_millis(wait_ms);
        starts.reached(u64::MAX, now);
        poll(&mut starts, now).len()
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
    let (back_at, mut sent, mut commits) = (began + 20 * SECOND, Vec::new(), VecDeque::new());
    for sale in 0..20_000 {
        let shop = format!("shop-{}", sale % 500).parse::<VolumeName>().unwrap();
        sent.extend(starts.offer(&shop, shop.clone(), began + sale * SECOND / 1000, back_at));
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
        sent.extend(std::iter::from_fn(|| starts.poll(now, |_| false)));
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
    let (_, seconds) = replay(2 * SECOND);
    assert!(seconds < 21, "{seconds} s");
}

#[test]
fn a_window_that_the_node_has_no_room_for_stays_smaller_for_a_while() {
    let (mut starts, mut now) = (Starts::default(), Instant::now());
    let mut in_flight = offer(&mut starts, 'a', 1000, now);
    starts.refused(&name('a'), now);
    let windows = [1, 2, 2, 0].map(|seconds| {
        starts.reached(u64::MAX, now);
        now += seconds * SECOND;
        for _ in 0..in_flight {
            starts.committing(&name('a'));
            starts.ended(&name('a'), Ending::Started(TICK));
            starts.ended(&name('a'), Ending::Saved);
        }
        in_flight = poll(&mut starts, now).len();
        in_flight
    });
    assert_eq!(windows, [WINDOW, WINDOW, WINDOW, 2 * WINDOW]);
}
