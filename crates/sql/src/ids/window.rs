//! Which of a volume's commits are recent enough for their ids to count.
//!
//! Commits are dated by their sequencers' clocks, and one of those may be far ahead. So a commit's
//! age is the sum of the gaps between the later ones, and no gap counts for more than a little.

use std::time::Duration;

use async_trait::async_trait;
use fencepost_core::{Attributes, Error, Head, Lsn, Result, Timestamp};
use fencepost_service::At;
use futures::{StreamExt, TryStreamExt, stream};

use super::Key;
use crate::limits::{ID_COMMITS_KEPT, ID_COMMITS_LEAST, ID_TIME_KEPT, ID_TIME_SOUGHT};
use crate::source::Remote;

/// How far back a sale must look, and how far it should.
pub const SHORT: Span = Span::of(ID_TIME_KEPT);
pub const LONG: Span = Span::of(ID_TIME_SOUGHT);
/// This many runs of commits are read at once, each this long.
const RUNS_AT_ONCE: usize = 8;
const RUN_COMMITS: u64 = 512;
/// Each step back takes this many commits more than seem needed, which mostly saves another.
const SPARE_COMMITS: u64 = 64;

/// What an index needs of a commit.
#[derive(Clone, Copy)]
pub struct Seen {
    pub head: Head,
    pub key: Option<Key>,
}

impl Seen {
    pub fn of(head: Head, attributes: &Attributes) -> Self {
        Self { head, key: attributes.transaction().map(Key::of) }
    }
}

#[derive(Clone, Copy)]
pub struct Span {
    pub micros: u64,
    gap_max: u64,
}

impl Span {
    const fn of(time: Duration) -> Self {
        let micros = time.as_micros() as u64;
        Self { micros, gap_max: micros / ID_COMMITS_LEAST }
    }

    /// What is left of it before these commits.
    pub fn less(self, seen: &[Seen]) -> Self {
        let age = seen.windows(2).map(|pair| self.gap(&pair[0].head, &pair[1].head)).sum();
        Self { micros: self.micros.saturating_sub(age), ..self }
    }

    /// How much older a commit makes those before it.
    pub fn gap(self, before: &Head, next: &Head) -> u64 {
        next.time.0.saturating_sub(before.time.0).min(self.gap_max)
    }
}

/// A volume's durable commits.
#[async_trait]
pub trait History: Sync {
    /// The last at or before a time.
    async fn at(&self, time: Timestamp) -> Result<Lsn>;

    async fn head(&self, lsn: Lsn) -> Result<Head>;

    /// The first from after `after` up to `upto`, and at least one.
    async fn some(&self, after: Lsn, upto: Lsn) -> Result<Vec<Seen>>;
}

#[async_trait]
impl History for Remote {
    async fn at(&self, time: Timestamp) -> Result<Lsn> {
        Ok(self.service.head(&self.volume, At::Time(time)).await?.lsn)
    }

    async fn head(&self, lsn: Lsn) -> Result<Head> {
        self.service.head(&self.volume, At::Lsn(lsn)).await
    }

    async fn some(&self, after: Lsn, upto: Lsn) -> Result<Vec<Seen>> {
        let commits = self.service.attributes(&self.volume, after, upto).await?;
        if commits.is_empty() {
            return Err(Error::Diverged { volume: self.volume.clone(), lsn: upto });
        }
        Ok(commits.iter().map(|(head, attributes)| Seen::of(*head, attributes)).collect())
    }
}

pub struct Window {
    /// Oldest first.
    pub seen: Vec<Seen>,
    /// Set if retention has deleted some of its commits, or some are damaged. None of those is later.
    pub lost: Option<Head>,
}

/// The commits after `known` whose ids count in `state`, and perhaps a few more.
pub async fn read(history: &dyn History, known: Lsn, state: Head, span: Span) -> Result<Window> {
    let mut floor = known.max(Lsn(state.lsn.0.saturating_sub(ID_COMMITS_KEPT)));
    let (mut seen, mut upto, mut expired) = (Vec::<Seen>::new(), state.lsn, None);
    loop {
        let time = seen.first().map_or(state.time, |first| first.head.time);
        let lack = span.less(&seen).micros;
        if upto <= floor || lack == 0 {
            break;
        }
        let earlier = async {
            let by_time = history.at(Timestamp(time.0.saturating_sub(lack))).await;
            let by_time = match by_time {
                Err(Error::Expired { oldest }) => oldest,
                Err(Error::Damaged { .. }) => upto,
                lsn => lsn?,
            };
            let after = by_time.0.min(upto.0.saturating_sub(lack / span.gap_max));
            let after = floor.max(Lsn(after.saturating_sub(SPARE_COMMITS)));
            read_all(history, after, upto).await.map(|earlier| (after, earlier))
        };
        match earlier.await {
            Err(Error::Expired { oldest }) if oldest > floor => match history.head(oldest).await {
                Err(Error::Expired { oldest: later }) if later > oldest => {}
                head => (floor, expired) = (oldest, Some(head?)),
            },
            earlier => {
                let (after, earlier) = earlier?;
                seen.splice(..0, earlier);
                upto = after;
            }
        }
    }
    if known < state.lsn && seen.last().is_none_or(|last| last.head.lsn < state.lsn) {
        seen.push(Seen { head: state, key: None });
        return Ok(Window { seen, lost: Some(state) });
    }
    let before = std::iter::once(upto).chain(seen.iter().map(|it| it.head.lsn));
    let after_holes = seen.iter().zip(before).filter(|(it, before)| it.head.lsn > before.next());
    let lost = after_holes.last().map(|(it, _)| it.head).or(expired);
    Ok(Window { seen, lost })
}

/// Those that are not damaged.
async fn read_all(history: &dyn History, after: Lsn, upto: Lsn) -> Result<Vec<Seen>> {
    let run = move |after| read_run(history, Lsn(after), upto.min(Lsn(after + RUN_COMMITS)));
    let runs = (after.0..upto.0).step_by(RUN_COMMITS as usize).map(run);
    stream::iter(runs).buffered(RUNS_AT_ONCE).boxed().try_concat().await
}

async fn read_run(history: &dyn History, mut after: Lsn, upto: Lsn) -> Result<Vec<Seen>> {
    let (mut seen, mut count) = (Vec::new(), RUN_COMMITS);
    while after < upto {
        match history.some(after, upto.min(Lsn(after.0 + count))).await {
            Err(Error::Damaged { .. }) if count > 1 => count /= 2,
            // A whole segment may be damaged, with too many commits to try each.
            Err(Error::Damaged { .. }) => match history.some(upto.previous(), upto).await {
                Err(Error::Damaged { .. }) => break,
                last => after = last.map(|_| after.next())?,
            },
            some => {
                let some = some?;
                (after, count) = (Lsn(after.0 + some.len() as u64), RUN_COMMITS.min(2 * count));
                seen.extend(some);
            }
        }
    }
    Ok(seen)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each commit's time in milliseconds, and the LSN before which all have expired.
    struct Times(Vec<u64>, Lsn);

    impl Times {
        fn state(&self, lsn: u64) -> Head {
            let time = Timestamp(self.0[lsn as usize - 1] * 1000);
            Head { lsn: Lsn(lsn), time, ..Head::default() }
        }

        fn check(&self, lsn: Lsn) -> Result<Lsn> {
            if lsn < self.1 { Err(Error::Expired { oldest: self.1 }) } else { Ok(lsn) }
        }

        /// The first LSN that is read.
        async fn start(&self, span: Span) -> u64 {
            let last = self.0.len() as u64;
            let seen = read(self, Lsn::EMPTY, self.state(last), span).await.unwrap().seen;
            let first = seen[0].head.lsn.0;
            assert!(seen.iter().map(|seen| seen.head.lsn.0).eq(first..=last));
            first
        }
    }

    #[async_trait]
    impl History for Times {
        async fn at(&self, time: Timestamp) -> Result<Lsn> {
            self.check(Lsn(self.0.partition_point(|at| at * 1000 <= time.0) as u64))
        }

        async fn head(&self, lsn: Lsn) -> Result<Head> {
            Ok(self.state(self.check(lsn)?.0))
        }

        async fn some(&self, after: Lsn, upto: Lsn) -> Result<Vec<Seen>> {
            let lsns = (self.check(after)?.0 + 1..=upto.0).take(500);
            Ok(lsns.map(|lsn| Seen { head: self.state(lsn), key: None }).collect())
        }
    }

    #[tokio::test]
    async fn a_span_is_read_also_if_a_clock_has_jumped_ahead() {
        let spans = [(SHORT, 100), (LONG, 14_400)];
        for ((span, ms), jump) in spans.into_iter().flat_map(|it| [(it, 0), (it, 864_000_000)]) {
            let time = |lsn: u64| ms * lsn + if lsn > 19_000 { jump } else { 0 };
            let start = Times((1..=20_000).map(time).collect(), Lsn::EMPTY).start(span).await;
            assert!((13_800..=14_001).contains(&start), "{start}");
        }
    }

    #[tokio::test]
    async fn a_quiet_volume_is_read_back_by_its_commits_as_far_as_they_are_kept() {
        let hourly = Vec::from_iter((1..=5000).map(|lsn| lsn * 3_600_000));
        assert!((2500..=2600).contains(&Times(hourly.clone(), Lsn::EMPTY).start(SHORT).await));
        let times = Times(hourly, Lsn(4000));
        assert_eq!(times.start(SHORT).await, 4001);
        let expired =
            async |known| read(&times, Lsn(known), times.state(5000), SHORT).await.unwrap();
        assert_eq!(expired(3999).await.lost, Some(times.state(4000)));
        assert_eq!(expired(4000).await.lost, None);
    }

    struct Damaged(Times, std::ops::RangeInclusive<u64>);

    #[async_trait]
    impl History for Damaged {
        async fn at(&self, _: Timestamp) -> Result<Lsn> {
            Err(Error::damaged("a block", "its checksum differs"))
        }

        async fn head(&self, lsn: Lsn) -> Result<Head> {
            self.0.head(lsn).await
        }

        async fn some(&self, after: Lsn, upto: Lsn) -> Result<Vec<Seen>> {
            if (after.0 + 1..=upto.0).any(|lsn| self.1.contains(&lsn)) {
                return Err(Error::damaged("a block", "its checksum differs"));
            }
            self.0.some(after, upto).await
        }
    }

    #[tokio::test]
    async fn only_the_damaged_commits_are_passed_over() {
        for (hole, lost) in [(1..=9, 10), (500..=1100, 1101), (2900..=3000, 3000), (1..=3000, 3000)]
        {
            let history = Damaged(Times((1..=3000).collect(), Lsn::EMPTY), hole.clone());
            let window = read(&history, Lsn::EMPTY, history.0.state(3000), SHORT).await.unwrap();
            let sound = (1..=3000).filter(|lsn| !hole.contains(lsn) || *lsn == 3000);
            assert!(window.seen.iter().map(|seen| seen.head.lsn.0).eq(sound));
            assert_eq!(window.lost, Some(history.0.state(lost)));
        }
    }
}
