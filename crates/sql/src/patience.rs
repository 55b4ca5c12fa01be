//! How long a transaction that writes may be silent before it gives way to other writers.
//!
//! A dead client looks like a slow one, and a closed connection proves nothing, as many clients and
//! proxies use one for each request. A slow client that gives way fails if others change what it has
//! read, and on a busy volume it would fail at every try. So a volume learns from those that came back:
//!
//! - Short silences teach it to wait a little longer for all.
//! - A long one teaches it only if its transaction has failed, and only of that client. That is known by its
//!   token's subject and its statements. The volume waits for its next try, and at a *pause*: after a
//!   statement that is often followed by a long silence, as for a card terminal.
//!
//! See `journal/patience.md`.

use std::hash::BuildHasher;
use std::time::Duration;

use fencepost_core::{Author, VolumeName};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

use crate::limits::{SILENCE_MAX_LEAST, SILENCE_MAX_SHARED, SILENCE_TIME_KEPT};
use crate::transcript::Transcript;
use crate::words::{only_frames, shape};

/// A volume remembers so many pauses, and so many failed transactions.
const KEPT_MAX: usize = 32;
/// A failed transaction is expected to come again within this.
const RETRY_TIME_MAX: Duration = Duration::from_secs(10);
/// A transaction is known by so many of its first statements.
const MARKS_MAX: usize = 16;
/// All are waited for at a pause while one silence in so many is long there.
const CREDIT_OF_SILENCE: u32 = 32;
const CREDIT_MAX: u32 = 8 * CREDIT_OF_SILENCE;
/// So they are after this many failures whose next tries were not seen, as those may have new values.
const UNHEEDED_MAX: u8 = 2;

/// What is known of an open transaction's client.
#[derive(Clone)]
pub struct Likeness {
    /// The hash of its subject, and of its last statement without values.
    pause: u64,
    /// Those of its subject and each statement, with the values.
    marks: Vec<u64>,
}

impl Likeness {
    pub fn of(subject: Option<&Author>, transcript: &Transcript) -> Self {
        let subject = subject.map(Author::as_str);
        let steps = transcript.steps.iter().map(|(step, _)| step);
        let last = steps.clone().next_back().map(|it| shape(it.sql()));
        let telling = steps.filter(|it| !only_frames(it.sql())).take(MARKS_MAX);
        let marks = telling.map(|it| FxBuildHasher.hash_one((subject, it.digest()))).collect();
        Self { pause: FxBuildHasher.hash_one((subject, last)), marks }
    }

    /// A next try makes some new ids and times.
    fn repeats(&self, failed: &Self) -> bool {
        let same = self.marks.iter().filter(|it| failed.marks.contains(it)).count();
        3 * same > self.marks.len().min(failed.marks.len())
    }
}

/// For the volumes with slow clients.
#[derive(Default)]
pub struct Patience(FxHashMap<VolumeName, Lessons>);

#[derive(Default)]
struct Lessons {
    shared: Lesson,
    pauses: Vec<Pause>,
    failed: Vec<(Likeness, Lesson)>,
}

/// Twice the longest silence, and when that is forgotten.
#[derive(Clone, Copy, Default)]
struct Lesson(Option<(Duration, Instant)>);

#[derive(Default)]
struct Pause {
    hash: u64,
    lesson: Lesson,
    credit: u32,
    unheeded: u8,
}

impl Lesson {
    fn at(self, now: Instant) -> Option<Duration> {
        self.0.filter(|(_, until)| now < *until).map(|(patience, _)| patience)
    }

    fn learn(&mut self, wanted: Duration, now: Instant) {
        let known = self.at(now).unwrap_or_default();
        // A much shorter silence must not keep a long patience alive.
        if wanted > known * 3 / 4 {
            self.0 = Some((wanted.max(known), now + SILENCE_TIME_KEPT));
        }
    }
}

impl Lessons {
    /// Says whether anything is left.
    fn forget(&mut self, now: Instant) -> bool {
        self.pauses.retain(|it| it.lesson.at(now).is_some());
        self.failed.retain(|it| it.1.at(now).is_some());
        self.has_slow_clients() || self.shared.at(now).is_some()
    }

    fn has_slow_clients(&self) -> bool {
        !self.pauses.is_empty() || !self.failed.is_empty()
    }

    fn pause(&mut self, client: &Likeness) -> Option<&mut Pause> {
        self.pauses.iter_mut().find(|it| it.hash == client.pause)
    }

    /// How long it is waited for as the next try of one that failed.
    fn as_retry(&mut self, client: &Likeness, now: Instant) -> Option<Duration> {
        let (failed, lesson) = self.failed.iter().rfind(|it| client.repeats(&it.0))?;
        self.pauses.iter_mut().filter(|it| it.hash == failed.pause).for_each(|it| it.unheeded = 0);
        lesson.at(now)
    }

    fn note_long(&mut self, client: &Likeness, silence: Duration, now: Instant) -> &mut Pause {
        if self.pause(client).is_none() {
            self.pauses.drain(..self.pauses.len().saturating_sub(KEPT_MAX - 1));
            self.pauses.push(Pause { hash: client.pause, ..Pause::default() });
        }
        let pause = self.pause(client).expect("it has just been added");
        pause.lesson.learn(2 * silence, now);
        pause.credit = CREDIT_MAX.min(pause.credit + CREDIT_OF_SILENCE);
        pause
    }
}

impl Patience {
    /// `client` is asked only on a volume with slow clients.
    pub fn of(
        &mut self,
        volume: &VolumeName,
        client: impl FnOnce() -> Option<Likeness>,
        now: Instant,
    ) -> Duration {
        let Some(lessons) = self.0.get_mut(volume) else { return SILENCE_MAX_LEAST };
        lessons.forget(now);
        let own = lessons.has_slow_clients().then(client).flatten().and_then(|client| {
            let as_retry = lessons.as_retry(&client, now);
            let pause = lessons.pause(&client);
            let pause = pause.filter(|it| it.credit > 0 || it.unheeded >= UNHEEDED_MAX);
            as_retry.max(pause.and_then(|it| it.lesson.at(now)))
        });
        own.max(lessons.shared.at(now)).unwrap_or(SILENCE_MAX_LEAST)
    }

    /// A transaction has gone on after this `silence`.
    pub fn note_silence(
        &mut self,
        volume: &VolumeName,
        client: impl FnOnce() -> Option<Likeness>,
        silence: Duration,
        now: Instant,
    ) {
        let is_long = silence > SILENCE_MAX_SHARED;
        if !is_long && 2 * silence > SILENCE_MAX_LEAST {
            self.lessons(volume, now).shared.learn(SILENCE_MAX_SHARED.min(2 * silence), now);
        }
        let lessons = self.0.get_mut(volume).filter(|it| it.has_slow_clients());
        let Some((lessons, client)) = lessons.and_then(|it| Some((it, client()?))) else { return };
        if !is_long {
            lessons
                .pause(&client)
                .into_iter()
                .for_each(|it| it.credit = it.credit.saturating_sub(1));
        } else if lessons.pause(&client).is_some() || lessons.as_retry(&client, now).is_some() {
            let pause = lessons.note_long(&client, silence, now);
            pause.unheeded %= UNHEEDED_MAX;
        }
    }

    /// A transaction has failed for another's sake, and had been silent for so long.
    pub fn note_failure(
        &mut self,
        volume: &VolumeName,
        client: Likeness,
        silence: Duration,
        now: Instant,
    ) {
        let lessons = self.lessons(volume, now);
        let pause = lessons.note_long(&client, silence, now);
        pause.unheeded = UNHEEDED_MAX.min(pause.unheeded + 1);
        lessons.failed.drain(..lessons.failed.len().saturating_sub(KEPT_MAX - 1));
        lessons.failed.push((client, Lesson(Some((2 * silence, now + RETRY_TIME_MAX)))));
    }

    fn lessons(&mut self, volume: &VolumeName, now: Instant) -> &mut Lessons {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, lessons| lessons.forget(now));
        }
        self.0.entry(volume.clone()).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    struct Shop(Patience, VolumeName, Instant);

    fn shop() -> Shop {
        Shop(Patience::default(), "shop".parse().unwrap(), Instant::now())
    }

    /// One statement of every sale is the same.
    fn sale(pause: u64, basket: u64) -> Likeness {
        Likeness { pause, marks: vec![0, 10 * basket + 1, 10 * basket + 2, rand::random()] }
    }

    impl Shop {
        /// Says whether it was waited for. Otherwise it fails.
        fn waits(&mut self, client: Likeness, silence: Duration) -> bool {
            let Self(patience, name, now) = self;
            let waits = silence < patience.of(name, || Some(client.clone()), *now);
            *now += silence;
            patience.note_silence(name, || Some(client.clone()), silence, *now);
            if !waits && silence > SILENCE_MAX_SHARED {
                patience.note_failure(name, client, silence, *now);
            }
            waits
        }

        fn sell_quickly(&mut self) {
            (1000..1100).for_each(|basket| assert!(self.waits(sale(1, basket), SECOND / 1000)));
        }
    }

    #[test]
    fn short_silences_teach_a_patience_of_under_a_second_for_a_minute() {
        let mut shop = shop();
        assert!(!shop.waits(sale(1, 1), SECOND * 7 / 10));
        assert!(shop.waits(sale(2, 2), SECOND * 7 / 10) && !shop.waits(sale(3, 3), SECOND));
        shop.2 += 60 * SECOND;
        assert!(!shop.waits(sale(2, 2), SECOND * 7 / 10));
    }

    #[test]
    fn a_patience_is_one_volumes_and_a_much_shorter_silence_does_not_keep_it_alive() {
        let Shop(mut patience, name, start) = shop();
        let mut after = |seconds: u32, silence_ms, volume: &VolumeName| {
            let now = start + seconds * SECOND;
            patience.note_silence(volume, || None, Duration::from_millis(silence_ms), now);
            patience.of(volume, || None, now)
        };
        assert_eq!(after(0, 400, &name), SILENCE_MAX_SHARED);
        assert_eq!(after(0, 10, &"other".parse().unwrap()), SILENCE_MAX_LEAST);
        assert_eq!(after(30, 360, &name), SILENCE_MAX_SHARED);
        assert_eq!(after(80, 280, &name), SILENCE_MAX_SHARED);
        assert_eq!(after(90, 0, &name), SILENCE_MAX_LEAST);
    }

    #[test]
    fn rare_stalls_are_not_waited_for_but_their_next_tries_are() {
        let mut shop = shop();
        for basket in 1..20 {
            assert!(!shop.waits(sale(1, basket), 2 * SECOND));
            shop.sell_quickly();
            assert!(
                shop.waits(sale(1, basket), if basket % 2 == 0 { 2 * SECOND } else { SECOND / 9 })
            );
            shop.sell_quickly();
        }
    }

    #[test]
    fn a_next_try_is_waited_for_beyond_where_the_first_failed() {
        let mut shop = shop();
        assert!(!shop.waits(Likeness { pause: 2, marks: vec![11] }, 2 * SECOND));
        assert!(shop.waits(sale(3, 1), 2 * SECOND));
    }

    #[test]
    fn a_pause_that_is_often_long_is_waited_for_and_no_other() {
        let mut shop = shop();
        assert!(!shop.waits(sale(2, 1), 2 * SECOND));
        for basket in 2..99 {
            shop.sell_quickly();
            assert!(shop.waits(sale(2, basket), 2 * SECOND));
        }
        assert!(!shop.waits(sale(1, 200), 2 * SECOND));
    }

    #[test]
    fn a_slow_client_whose_tries_all_differ_finishes_at_its_third() {
        let mut shop = shop();
        let outcomes = [1, 2, 3].map(|basket| {
            shop.sell_quickly();
            shop.waits(sale(1, basket), 2 * SECOND)
        });
        assert_eq!(outcomes, [false, false, true]);
    }
}
