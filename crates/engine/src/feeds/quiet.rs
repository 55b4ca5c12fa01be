//! The volumes of a prefix that are too many for a replica each.
//!
//! A volume that is level *rests*: the feed keeps only its cursor, and asks each shard's sequencer
//! which volumes have moved. One that has is *due*, and then *awake*: it is followed like any other
//! until it has been level for a while, or others wait for its place.
//! A sequencer that cannot tell what has moved, as after a
//! takeover, has its shard listed. So the heads here are never older than the shard's bookmark.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use fencepost_bucket::envelope::written_format;
use fencepost_core::limits::FOLLOWED_MAX;
use fencepost_core::{Cursor, Error, Head, Lsn, Result, Shard, Share, VolumeName};
use fencepost_sequencer::Bookmark;
use futures::future::{BoxFuture, FutureExt, try_join_all};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::Feeds;

/// From this stored format on, every sequencer knows the question.
const FORMAT: u16 = 6;

/// A volume, and where the feed is to start it. `None` is its head.
pub type Named = (VolumeName, Option<Cursor>);

pub struct Quiet {
    feeds: Arc<Feeds>,
    prefix: Arc<str>,
    shards: BTreeMap<Shard, Known>,
    asks: FuturesUnordered<BoxFuture<'static, (Shard, Result<Told>)>>,
    due: VecDeque<VolumeName>,
}

struct Known {
    volumes: BTreeMap<VolumeName, Entry>,
    bookmark: Bookmark,
    /// When that was asked for.
    asked_at: Instant,
    is_asking: bool,
}

#[derive(Default)]
struct Entry {
    /// Out of date while the volume is awake.
    cursor: Cursor,
    head: Lsn,
    state: State,
}

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Resting,
    Due,
    Awake,
}

/// The heads of all volumes that have moved between two bookmarks, and perhaps of others.
struct Told {
    heads: Vec<(VolumeName, Head)>,
    bookmark: Bookmark,
    asked_at: Instant,
}

impl Feeds {
    /// A feed by prefix lets its volumes rest if it has more than so many. `None` if it cannot.
    pub(super) fn quiet_past(&self) -> Option<usize> {
        let most = self.held.volumes_max;
        let past = self.env.config.tuning.quiet_past.map_or(most, |past| past.min(most));
        (written_format() >= FORMAT).then_some(past)
    }

    /// On a task of its own, or a pause of the feed would use up its time.
    fn ask_for_news(
        self: &Arc<Self>,
        shard: Shard,
        prefix: &Arc<str>,
        after: Option<Bookmark>,
    ) -> impl Future<Output = Result<Told>> + use<> {
        let (reads, prefix) = (self.reads.clone(), prefix.clone());
        let ask = async move {
            let asked_at = Instant::now();
            let (bookmark, heads) = reads.news(shard, &prefix, after).await?;
            let only = Share::from_iter([shard]);
            let heads = match heads {
                Some(heads) => heads,
                // Deleted volumes count: their commits are history too.
                None => reads.list(only, &prefix, "", FOLLOWED_MAX + 1, true).await?,
            };
            Ok(Told { heads, bookmark, asked_at })
        };
        let host = self.env.host.clone();
        async move { host.run(ask).await }
    }
}

impl Quiet {
    /// Lists the prefix. Gives back those of `named` that the feed must start itself: the ones outside
    /// the prefix, and the ones whose cursors the listing does not bear out, for their errors.
    pub async fn start(
        feeds: Arc<Feeds>,
        (prefix, share): (&str, Share),
        from_head: bool,
        named: Vec<Named>,
    ) -> Result<(Self, Vec<Named>)> {
        let prefix = Arc::<str>::from(prefix);
        let (mut by_shard, mut others) = (BTreeMap::<_, Vec<Named>>::new(), Vec::new());
        for (volume, cursor) in named {
            match volume.as_str().starts_with(&*prefix) {
                true => by_shard.entry(volume.shard()).or_default().push((volume, cursor)),
                false => others.push((volume, cursor)),
            }
        }
        let starts = share.shards().map(|shard| {
            let (told, named) = (feeds.ask_for_news(shard, &prefix, None), by_shard.remove(&shard));
            let named = named.unwrap_or_default();
            let start = async move { Ok((shard, Known::start(told.await?, from_head, named))) };
            feeds.env.host.run::<Result<_>>(start)
        });
        let (mut shards, mut due) = (BTreeMap::new(), VecDeque::new());
        for (shard, (known, doubted)) in try_join_all(Vec::from_iter(starts)).await? {
            let is_due = |(_, entry): &(_, &Entry)| entry.state == State::Due;
            due.extend(known.volumes.iter().filter(is_due).map(|(volume, _)| volume.clone()));
            shards.insert(shard, known);
            others.extend(doubted);
        }
        Ok((Self { feeds, prefix, shards, asks: FuturesUnordered::new(), due }, others))
    }

    /// How many volumes it has, unless they are more than a client could follow on from.
    pub fn count(&self) -> Result<usize> {
        match self.shards.values().map(|known| known.volumes.len()).sum() {
            count @ ..=FOLLOWED_MAX => Ok(count),
            _ => Err(Error::TooLarge(format!(
                "a feed has at most {FOLLOWED_MAX} volumes; divide them among workers"
            ))),
        }
    }

    /// Those of the volumes that are not awake.
    pub fn cursors(&self) -> impl Iterator<Item = (VolumeName, Cursor)> {
        let all = self.shards.values().flat_map(|known| &known.volumes);
        let asleep = all.filter(|(_, entry)| entry.state != State::Awake);
        asleep.map(|(volume, entry)| (volume.clone(), entry.cursor))
    }

    /// Asks each shard what has moved, unless its last answer is still to come.
    pub fn ask(&mut self) {
        for (&shard, known) in self.shards.iter_mut().filter(|(_, known)| !known.is_asking) {
            known.is_asking = true;
            let told = self.feeds.ask_for_news(shard, &self.prefix, Some(known.bookmark));
            self.asks.push(told.map(move |told| (shard, told)).boxed());
        }
    }

    /// Takes in the next answer, and says whether it had new volumes. It is safe to cancel.
    pub async fn hear(&mut self) -> Result<bool> {
        let Some((shard, told)) = self.asks.next().await else {
            return std::future::pending().await;
        };
        let known = self.shards.get_mut(&shard).expect("it was asked");
        known.is_asking = false;
        let Told { heads, bookmark, asked_at } = match told {
            Err(Error::Overloaded(_)) => return Ok(false),
            told => told?,
        };
        let before = known.volumes.len();
        for (volume, head) in heads {
            let entry = known.volumes.entry(volume.clone()).or_default();
            entry.head = head.lsn;
            if entry.state == State::Resting && !is_at(&volume, entry.cursor, &head) {
                entry.state = State::Due;
                self.due.push_back(volume);
            }
        }
        (known.bookmark, known.asked_at) = (bookmark, asked_at);
        Ok(known.volumes.len() > before)
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// The volume that has been due for longest, which counts as awake from now on.
    pub fn wake(&mut self) -> Option<Named> {
        let volume = self.due.pop_front()?;
        let entry = self.entry(&volume).expect("it was due");
        entry.state = State::Awake;
        let cursor = entry.cursor;
        Some((volume, Some(cursor)))
    }

    /// Takes a volume back, unless it lacks the prefix. It is due again if it is known to have moved on.
    pub fn rest(&mut self, volume: &VolumeName, cursor: Cursor, is_level: bool) -> bool {
        let Some(entry) = self.entry(volume) else { return false };
        let has_all_news = entry.head <= cursor.lsn;
        if is_level && !has_all_news {
            // Its replica has yet to hear of that, and a new one would be no sooner.
            return false;
        }
        (entry.cursor, entry.state) = (cursor, if is_level { State::Resting } else { State::Due });
        self.due.extend((!is_level).then(|| volume.clone()));
        true
    }

    /// Whether the volumes that are not awake were level at a time for which `is_recent` holds.
    pub fn is_level(&self, is_recent: impl Fn(Instant) -> bool) -> bool {
        self.due.is_empty() && self.shards.values().all(|known| is_recent(known.asked_at))
    }

    fn entry(&mut self, volume: &VolumeName) -> Option<&mut Entry> {
        self.shards.get_mut(&volume.shard())?.volumes.get_mut(volume)
    }
}

impl Known {
    fn start(told: Told, from_head: bool, named: Vec<Named>) -> (Self, Vec<Named>) {
        let (Told { heads, bookmark, asked_at }, mut named) = (told, BTreeMap::from_iter(named));
        let mut doubted = Vec::new();
        let entry = |(volume, head): (VolumeName, Head)| {
            let unnamed = (!from_head).then(Cursor::default);
            let cursor = named.remove(&volume).unwrap_or(unnamed).unwrap_or(head.into());
            let (cursor, state) = if is_at(&volume, cursor, &head) {
                (head.into(), State::Resting)
            } else if cursor.lsn < head.lsn {
                (cursor, State::Due)
            } else {
                doubted.push((volume.clone(), Some(cursor)));
                (cursor, State::Awake)
            };
            (volume, Entry { cursor, head: head.lsn, state })
        };
        let mut volumes = BTreeMap::from_iter(heads.into_iter().map(entry));
        let awake = || Entry { state: State::Awake, ..Entry::default() };
        volumes.extend(named.keys().map(|volume| (volume.clone(), awake())));
        doubted.extend(named);
        (Self { volumes, bookmark, asked_at, is_asking: false }, doubted)
    }
}

fn is_at(volume: &VolumeName, cursor: Cursor, head: &Head) -> bool {
    cursor.lsn == head.lsn && cursor.check(volume, head).is_ok()
}
