//! Lets a volume's transactions begin only as fast as they end.
//!
//! A transaction that has begun is never held back or refused here. So the waiting must be done before
//! it begins, when it has no lock, no snapshot and no client that believes in it. A *window* of
//! transactions is inside, which is about what the volume finishes in a second. Others wait in order.
//!
//! A transaction takes room in the window while the node has a request of it. One whose client is
//! thinking takes none, unless it has only just begun: a crowd's `BEGIN`s are all answered at once, and
//! its waits for locks come later.
//!
//! A burst may wait for seconds. Once that has not been enough, the volume is overloaded, and a long line
//! would only delay every sale. So for as long as some are refused, the line is kept short.
//! See `journal/whole-transactions.md`.

use std::sync::Arc;
use std::{collections::VecDeque, mem, time::Duration};

use fencepost_core::Error;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::meters::METERS;

/// A shop with no more tills than this never has a line, however slow its sales are.
const WINDOW_MIN: usize = 64;
/// It leaves room for other kinds of writers among the 256 that may wait for a volume's turn.
const WINDOW_MAX: usize = 192;
const WAITING_MAX: usize = 1024;
/// The line knows the last second, in ticks. A transaction is young in its first two.
const TICK: Duration = Duration::from_millis(250);
const TICKS: usize = 4;
const YOUNG_TICKS: usize = 2;

#[derive(Default)]
pub struct Line(Mutex<State>);

struct State {
    /// The transactions of which the node has a request.
    busy: usize,
    waiting: VecDeque<oneshot::Sender<Slot>>,
    /// From the present one back.
    ticks: [Tick; TICKS],
    tick_number: u64,
    tick_began: Instant,
}

#[derive(Clone, Copy, Default)]
struct Tick {
    /// The transactions that began in it, are young, and wait for their clients.
    silent: usize,
    /// Those that gave up their room in it.
    left: usize,
    has_refused: bool,
}

/// A transaction's part in its line. Dropping it ends that.
pub struct Slot {
    line: Arc<Line>,
    /// The number of the tick in which it began.
    began: u64,
    phase: Mutex<Phase>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The node has a request of it.
    Busy,
    /// It waits for its client, or for something else that no other transaction needs.
    Silent,
    /// It has nothing left to run. Its commit may still be on its way.
    Ended,
}

impl Line {
    /// Waits until a transaction may begin, and at most `until` then.
    pub async fn enter(self: &Arc<Self>, until: Instant) -> Result<Slot, Error> {
        let mut slot = match self.change(|state| state.join(self))? {
            Joined::Inside(slot) => return Ok(slot),
            Joined::Waiting(slot) => slot,
        };
        let since = Instant::now();
        while Instant::now() < until {
            if let Ok(Ok(slot)) = timeout_at(until.min(Instant::now() + TICK), &mut slot).await {
                METERS.waited("line", since);
                return Ok(slot);
            }
            // Time alone makes room, when those inside are no longer young.
            self.change(|_| ());
        }
        drop(slot);
        Err(self.change(State::refuse))
    }

    /// Also lets in those for whom there is room afterwards.
    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, mut admitted) = (self.0.lock(), Vec::new());
        state.advance(Instant::now());
        let result = change(&mut state);
        loop {
            let has_room = state.has_room();
            match state.waiting.pop_front_if(|first| has_room || first.is_closed()) {
                Some(first) if first.is_closed() => {}
                Some(first) => admitted.push((first, state.admit(self))),
                None => break,
            }
        }
        // A slot that nobody takes is dropped, which needs the lock.
        drop(state);
        admitted.into_iter().for_each(|(waiter, slot)| _ = waiter.send(slot));
        result
    }
}

enum Joined {
    Inside(Slot),
    Waiting(oneshot::Receiver<Slot>),
}

impl Default for State {
    fn default() -> Self {
        let (busy, waiting, ticks, tick_number) = Default::default();
        Self { busy, waiting, ticks, tick_number, tick_began: Instant::now() }
    }
}

impl State {
    fn advance(&mut self, now: Instant) {
        let passed = (now - self.tick_began).div_duration_f64(TICK) as u32;
        for _ in 0..passed.min((TICKS + YOUNG_TICKS) as u32) {
            let grown_old = mem::take(&mut self.ticks[YOUNG_TICKS - 1].silent);
            self.ticks.rotate_right(1);
            self.ticks[0] = Tick { left: grown_old, ..Tick::default() };
        }
        self.tick_number += u64::from(passed);
        self.tick_began += passed * TICK;
    }

    /// How many have given up their room in the last second.
    fn rate(&self) -> usize {
        self.ticks.iter().map(|tick| tick.left).sum()
    }

    fn has_room(&self) -> bool {
        let young: usize = self.ticks.iter().map(|tick| tick.silent).sum();
        self.busy + young < self.rate().clamp(WINDOW_MIN, WINDOW_MAX)
    }

    fn join(&mut self, line: &Arc<Line>) -> Result<Joined, Error> {
        if self.waiting.is_empty() && self.has_room() {
            return Ok(Joined::Inside(self.admit(line)));
        }
        let is_overloaded = self.ticks.iter().any(|tick| tick.has_refused);
        let waiting_max = if is_overloaded { self.rate() / TICKS } else { WAITING_MAX };
        if self.waiting.len() >= waiting_max.min(WAITING_MAX) {
            return Err(self.refuse());
        }
        let (waiter, slot) = oneshot::channel();
        self.waiting.push_back(waiter);
        Ok(Joined::Waiting(slot))
    }

    fn admit(&mut self, line: &Arc<Line>) -> Slot {
        self.busy += 1;
        Slot { line: line.clone(), began: self.tick_number, phase: Phase::Busy.into() }
    }

    fn refuse(&mut self) -> Error {
        self.ticks[0].has_refused = true;
        let why =
            "too many transactions wait for this volume; nothing was run, so wait, then try again";
        Error::Overloaded(why.into())
    }

    /// The count of a `phase`, for a transaction that `began` in that tick.
    fn count_of(&mut self, phase: Phase, began: u64) -> Option<&mut usize> {
        let age = (self.tick_number - began) as usize;
        match phase {
            Phase::Busy => Some(&mut self.busy),
            Phase::Silent => self.ticks[..YOUNG_TICKS].get_mut(age).map(|tick| &mut tick.silent),
            Phase::Ended => Some(&mut self.ticks[0].left),
        }
    }
}

impl Slot {
    /// Nothing follows [`Phase::Ended`].
    pub fn set(&self, next: Phase) {
        let mut phase = self.phase.lock();
        if *phase == Phase::Ended {
            return;
        }
        let last = mem::replace(&mut *phase, next);
        self.line.change(|state| {
            state.count_of(last, self.began).into_iter().for_each(|count| *count -= 1);
            state.count_of(next, self.began).into_iter().for_each(|count| *count += 1);
        });
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.set(Phase::Ended);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use futures::future::{join, join_all};
    use tokio::time::sleep;

    use super::*;
    use crate::limits::{ANSWER_TIME_MAX, LINE_TIME_MAX};

    const MS: Duration = Duration::from_millis(1);

    /// A shop whose sales all need one row, each for `hold`.
    struct Shop {
        line: Arc<Line>,
        row: tokio::sync::Mutex<()>,
        hold: Duration,
        opened: Instant,
    }

    #[derive(Debug)]
    struct Sale {
        came: Duration,
        took: Duration,
        is_saved: bool,
    }

    impl Shop {
        fn new(hold: Duration) -> Arc<Self> {
            Arc::new(Self { line: Arc::default(), row: ().into(), hold, opened: Instant::now() })
        }

        async fn sell(self: Arc<Self>) -> Sale {
            let came = Instant::now();
            let slot = self.line.enter(came + LINE_TIME_MAX).await;
            if let Ok(slot) = &slot {
                slot.set(Phase::Silent);
                sleep(10 * MS).await;
                slot.set(Phase::Busy);
                let (asked, _row) = (Instant::now(), self.row.lock().await);
                assert!(asked.elapsed() < ANSWER_TIME_MAX / 2, "it must not fail halfway");
                sleep(self.hold).await;
            }
            Sale { came: came - self.opened, took: came.elapsed(), is_saved: slot.is_ok() }
        }

        async fn offer(
            self: &Arc<Self>,
            gap: Duration,
            seconds: u64,
        ) -> Vec<impl Future<Output = Sale> + use<>> {
            let (until, mut sales) = (Instant::now() + Duration::from_secs(seconds), Vec::new());
            while Instant::now() < until {
                let sale = tokio::spawn(self.clone().sell());
                sales.push(async { sale.await.unwrap() });
                sleep(gap).await;
            }
            sales
        }

        /// So many tills sell without a pause in those `seconds`. One that is refused waits a little.
        async fn tills(self: &Arc<Self>, tills: u32, seconds: Range<u64>) -> Vec<Sale> {
            let till = async |number: u32| {
                sleep(Duration::from_secs(seconds.start)).await;
                let mut sales = Vec::new();
                while self.opened.elapsed().as_secs() < seconds.end {
                    let sale = self.clone().sell().await;
                    if !sale.is_saved {
                        sleep((100 + number * 37 % 800) * MS).await;
                    }
                    sales.push(sale);
                }
                sales
            };
            join_all((0..tills).map(till)).await.into_iter().flatten().collect()
        }
    }

    /// A crowd leaves after 20 s. Gives the usual tills' refusals from 10 s after that.
    async fn refusals_after_a_crowd(tills: u32) -> usize {
        let shop = Shop::new(55 * MS);
        let (usual, crowd) = join(shop.tills(tills, 0..50), shop.tills(300, 6..20)).await;
        assert!(crowd.iter().any(|it| !it.is_saved));
        assert!(usual.iter().all(|it| it.is_saved || it.came.as_secs() >= 6));
        usual.iter().filter(|it| !it.is_saved && it.came.as_secs() >= 30).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_shop_stops_refusing_its_usual_tills_when_a_crowd_has_left() {
        for tills in [32, 48, 64] {
            assert_eq!(refusals_after_a_crowd(tills).await, 0, "{tills} tills");
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the refusals go on")]
    async fn so_does_one_whose_usual_tills_outnumber_the_window() {
        assert_eq!(refusals_after_a_crowd(100).await, 0, "the refusals go on");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a sale of another row is refused")]
    async fn a_crowd_on_one_row_leaves_room_for_the_sales_of_other_rows() {
        let shop = Shop::new(55 * MS);
        let others = async {
            for _ in 0..100 {
                let slot = shop.line.enter(Instant::now() + LINE_TIME_MAX).await;
                drop(slot.expect("a sale of another row is refused"));
                sleep(200 * MS).await;
            }
        };
        join(shop.tills(300, 6..20), others).await;
    }

    async fn offer_three_times_capacity(hold: Duration) {
        let shop = Shop::new(hold);
        let (surge, usual) = (shop.offer(hold / 3, 20).await, shop.offer(3 * hold, 10).await);
        let (surge, usual) = (join_all(surge).await, join_all(usual).await);
        let is_in_time = |it: &&Sale| it.is_saved && (it.came + it.took).as_secs() < 20;
        assert!((surge.iter().filter(is_in_time).count() as u32 * hold).as_secs_f64() > 19.9);
        let mut late_refusals = surge.iter().filter(|it| !it.is_saved && it.came.as_secs() >= 12);
        assert!(late_refusals.all(|it| it.took.is_zero()), "they are refused on arrival");
        let mut after = usual.iter().filter(|it| it.came.as_secs() >= 25);
        let is_back = after.all(|it| it.is_saved && it.took <= hold + 10 * MS);
        assert!(is_back, "it is still slow after 5 s, at {hold:?} a sale");
    }

    #[tokio::test(start_paused = true)]
    async fn a_shop_at_three_times_its_capacity_saves_that_capacity_and_is_soon_as_quick_as_usual()
    {
        for hold in [3 * MS, 12 * MS, 45 * MS] {
            offer_three_times_capacity(hold).await;
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it is still slow after 5 s")]
    async fn so_is_a_shop_that_makes_under_twenty_sales_a_second() {
        offer_three_times_capacity(60 * MS).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_can_be_served_in_time_is_not_refused_and_goes_in_order() {
        for (hold, sales) in [(2 * MS, 1000), (55 * MS, 130)] {
            let shop = Shop::new(hold);
            let sales = join_all((0..sales).map(|_| shop.clone().sell())).await;
            assert!(sales.iter().all(|it| it.is_saved));
            assert!(sales[WINDOW_MAX.min(sales.len() - 1)].took > sales[0].took);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_refused_before_it_begins_and_leaves_nothing_behind() {
        let shop = Shop::new(55 * MS);
        let sales = join_all((0..1500).map(|_| shop.clone().sell())).await;
        let at_once = sales.iter().filter(|it| !it.is_saved && it.took.is_zero());
        assert_eq!(at_once.count(), 1500 - WINDOW_MIN - WAITING_MAX);
        let state = shop.line.0.lock();
        assert_eq!((state.busy, state.waiting.len()), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_think_keep_nobody_out() {
        let (line, until) = (Arc::<Line>::default(), Instant::now() + LINE_TIME_MAX / 2);
        let begin = async |_| line.enter(until).await.inspect(|slot| slot.set(Phase::Silent));
        assert!(join_all((0..400).map(begin)).await.iter().all(Result::is_ok));
    }
}
