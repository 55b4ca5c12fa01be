//! How far cursors are behind, in commits and in seconds.
//!
//! The lag in seconds is the age of the first commit after a cursor, which takes a look into history.
//! Those looks are limited. A cursor that gets none shows the age of its volume's head, which is
//! free, and is right for a quiet volume. So a lag is never overstated.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, ops::Bound, pin::pin, time::Duration};

use fencepost_core::{Head, Lsn, Result, Share, Timestamp, VolumeName};
use fencepost_service::{At, Service};
use futures::{StreamExt, stream};

use crate::{Page, Roll, Standing};

/// Of one measurement, for each consumer's cursors that are the most commits behind.
const LOOKS_MAX: usize = 1024;
const LOOKS_AT_ONCE: usize = 32;
const LOOKING_TIME_MAX: Duration = Duration::from_secs(1);
/// The volumes that are listed at a time, of which only those under the consumers' prefixes are kept.
const LISTED_AT_ONCE: usize = 20_000;

/// Fresh heads, and the times of some commits before them.
pub struct Backlog {
    heads: BTreeMap<VolumeName, Head>,
    /// The volumes under the consumers' prefixes. A feed brings the commits of deleted ones too.
    listed: BTreeSet<VolumeName>,
    /// By cursor, the time of the next commit.
    times: BTreeMap<VolumeName, BTreeMap<Lsn, Timestamp>>,
    page: Page,
    now: Timestamp,
}

impl Backlog {
    /// Fetches the heads of these volumes.
    pub async fn new(
        service: &dyn Service,
        volumes: BTreeSet<VolumeName>,
        now: Timestamp,
    ) -> Result<Self> {
        let (heads, (listed, times)) = (service.heads(volumes).await?, Default::default());
        Ok(Self { heads, listed, times, page: Page::whole(), now })
    }

    /// Fetches all that the lag of these consumers needs.
    pub async fn of(service: &dyn Service, roll: &Roll, now: Timestamp) -> Result<Self> {
        Self::on_page(service, roll, Page::whole(), now).await
    }

    /// The same for some volumes. Those under the consumers' prefixes may end the page earlier.
    pub async fn on_page(
        service: &dyn Service,
        roll: &Roll,
        page: Page,
        now: Timestamp,
    ) -> Result<Self> {
        let (mut volumes, mut followers) = (BTreeSet::new(), BTreeMap::new());
        for (_, packed) in roll {
            let standing = packed.unpack_in_turn(Share::ALL).await;
            volumes.extend(standing.cursors.into_keys().filter(|it| page.has(it.as_str())));
            standing.prefixes.into_iter().for_each(|it| *followers.entry(it).or_default() += 1);
        }
        let mut backlog = Self { page, ..Self::new(service, volumes, now).await? };
        backlog.list(service, &followers).await?;
        backlog.date(service, roll).await;
        Ok(backlog)
    }

    /// Lists what the prefixes have in common, as each of thousands of consumers may have its own.
    async fn list(
        &mut self,
        service: &dyn Service,
        followers: &BTreeMap<String, usize>,
    ) -> Result<()> {
        let Some((first, last)) = followers.keys().next().zip(followers.keys().next_back()) else {
            return Ok(());
        };
        let shared = first.chars().zip(last.chars()).take_while(|(a, b)| a == b);
        let shared = String::from_iter(shared.map(|(a, _)| a));
        let (mut after, mut positions) = (self.page.after().to_owned(), 0);
        loop {
            let (lot, _) = service.list_partly(&shared, &after, LISTED_AT_ONCE, true).await?;
            let next = lot.get(LISTED_AT_ONCE - 1).map(|(volume, _)| volume.to_string());
            for (volume, head) in lot {
                if self.page.ends_before(volume.as_str()) {
                    return Ok(());
                }
                let count: usize = volume.prefixes().filter_map(|it| followers.get(it)).sum();
                if count > 0 {
                    positions += count;
                    self.page.fill(positions, &volume);
                    self.listed.insert(volume.clone());
                    self.heads.insert(volume, head);
                }
            }
            let Some(next) = next else { return Ok(()) };
            after = next;
        }
    }

    /// A consumer's cursors, and then 0 for each volume that it follows and has no cursor in.
    pub fn cursors<'a>(
        &'a self,
        Standing { cursors, prefixes, .. }: &'a Standing,
    ) -> impl Iterator<Item = (&'a VolumeName, Lsn)> + Clone {
        let followed = prefixes.iter().flat_map(|prefix| {
            let from = (Bound::Included(prefix.as_str()), Bound::Unbounded);
            let later = self.listed.range::<str, _>(from);
            later.take_while(move |volume| volume.as_str().starts_with(prefix))
        });
        let new = followed.filter(|volume| !cursors.contains_key(*volume));
        let saved = cursors.iter().map(|(volume, &after)| (volume, after));
        saved.chain(new.map(|it| (it, Lsn::EMPTY))).filter(|(it, _)| self.page.has(it.as_str()))
    }

    /// The volumes that it tells about.
    pub fn page(&self) -> &Page {
        &self.page
    }

    /// Looks up when the commits after these cursors were made.
    pub async fn date(&mut self, service: &dyn Service, roll: &Roll) {
        let mut chosen = BTreeSet::new();
        for (_, packed) in roll {
            let (standing, mut own) = (packed.unpack_in_turn(Share::ALL).await, BTreeSet::new());
            for (volume, after) in self.cursors(&standing) {
                let commits = self.commits(volume, after);
                let is_head_next = commits == 1 && self.head_time(volume).is_some();
                if commits > 0 && !is_head_next {
                    own.insert((Reverse(commits), volume, after));
                }
                if own.len() > LOOKS_MAX {
                    own.pop_last();
                }
            }
            // Consumers take turns, so that one with a wide backlog hides no other that is stuck.
            for (turn, (commits, volume, after)) in own.into_iter().enumerate() {
                chosen.insert((turn, commits, volume.clone(), after));
                if chosen.len() > LOOKS_MAX {
                    chosen.pop_last();
                }
            }
        }
        let looks = stream::iter(chosen).map(|(_, _, volume, after)| async move {
            let next = service.head(&volume, At::Lsn(after.next())).await;
            (volume, after, next)
        });
        let deadline = tokio::time::sleep(LOOKING_TIME_MAX);
        let mut looks = pin!(looks.buffer_unordered(LOOKS_AT_ONCE).take_until(deadline));
        while let Some((volume, after, next)) = looks.next().await {
            // A commit that has expired or cannot be read must not hide the lag of all others.
            if let Ok(next) = next {
                self.times.entry(volume).or_default().insert(after, next.time);
            }
        }
    }

    /// 0 for a volume that was not asked for.
    pub fn head(&self, volume: &VolumeName) -> Lsn {
        self.heads.get(volume).map_or(Lsn::EMPTY, |head| head.lsn)
    }

    /// How many commits follow a cursor.
    pub fn commits(&self, volume: &VolumeName, after: Lsn) -> u64 {
        self.head(volume).since(after)
    }

    /// For how many whole seconds the first of those has waited.
    pub fn seconds(&self, volume: &VolumeName, after: Lsn) -> u64 {
        let looked_up = self.times.get(volume).and_then(|times| times.get(&after).copied());
        let since = looked_up.or(self.head_time(volume)).filter(|_| self.head(volume) > after);
        since.map_or(0, |time| Duration::from_micros(self.now.0.saturating_sub(time.0)).as_secs())
    }

    fn head_time(&self, volume: &VolumeName) -> Option<Timestamp> {
        self.heads.get(volume).map(|head| head.time).filter(|time| time.0 > 0)
    }
}
