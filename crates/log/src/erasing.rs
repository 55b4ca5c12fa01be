//! Finds what still holds the bytes of volumes' earlier states. It writes nothing.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::Store;
use fencepost_core::{Error, Head, Lane, Lsn, Result, Shard, VolumeName};
use fencepost_history::{History, Pin, ShardHistory};
use fencepost_wire::segments::{ObjectId, Role};
use futures::future::try_join_all;

use crate::collect::{list_all_traffic, slots_among};
use crate::{Depth, Manifest, overlap::REACH, read_shards, survey::View, survey::beside_nodes};

const CACHE_BYTES: usize = 64 << 20;

/// Each volume's state at an LSN, or its head. The oldest state stands in for one that has expired.
/// Volumes that have never had a commit are left out.
pub async fn read_states(
    store: &Store,
    wanted: &BTreeMap<VolumeName, Option<Lsn>>,
) -> Result<BTreeMap<VolumeName, Head>> {
    let history = History::new(store.clone(), CACHE_BYTES, None);
    let read = async || {
        let (shards, mut states) =
            (read_shards(store, &history, Depth::Quick).await?, BTreeMap::new());
        for (volume, &lsn) in wanted {
            let shard = shards[&volume.shard()].as_ref().map_err(Error::clone)?;
            let tail = history.tail(&shard.history, shard.logged.clone()).await?;
            let Some(head) = tail.heads().remove(volume) else { continue };
            let logged = shard.logged.iter().filter(|(_, (of, _))| of == volume);
            let mut known = logged.map(|(_, (_, commit))| commit.head).chain([head]);
            let lsn = lsn.unwrap_or(head.lsn);
            let state = match known.find(|state| state.lsn == lsn) {
                Some(state) => state,
                None if lsn > head.lsn => return Err(Error::NoSuchLsn { lsn, head: head.lsn }),
                None => match history.head(&shard.history, volume, lsn).await {
                    Err(Error::Expired { oldest }) => {
                        history.head(&shard.history, volume, oldest).await?
                    }
                    state => state?,
                },
            };
            states.insert(volume.clone(), state);
        }
        Ok(states)
    };
    beside_nodes(read).await
}

/// A fork that would keep an earlier state although each volume's history were to start at one of these.
pub async fn lasting_fork(store: &Store, kept: &BTreeMap<VolumeName, Head>) -> Result<Option<Pin>> {
    let history = History::new(store.clone(), CACHE_BYTES, None);
    let read = async || {
        let (shards, mut pins) =
            (read_shards(store, &history, Depth::Quick).await?, history.pins(None).await?);
        pins.retain(|pin| kept.get(&pin.parent).is_some_and(|state| pin.at < state.lsn));
        for pin in pins {
            let shard = shards[&pin.child.shard()].as_ref().map_err(Error::clone)?;
            let tail = history.tail(&shard.history, shard.logged.clone()).await?;
            let is_made = history.forks(&shard.history).await?.contains_key(&pin)
                || tail.forks().iter().any(|(made, _)| *made == pin);
            let lasts = match kept.get(&pin.child).filter(|state| state.lsn >= pin.lsn) {
                Some(state) => {
                    history.shows_parent((&shard.history, &tail), &pin, state.lsn).await?
                }
                None => true,
            };
            if is_made && lasts {
                return Ok(Some(pin));
            }
        }
        Ok(None)
    };
    beside_nodes(read).await
}

/// Something that keeps an earlier state in the bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Holder {
    /// A fork rests on it, now or in a state of its own history. No node will end that.
    Fork(Pin),
    /// This volume's history still starts at this LSN.
    History(VolumeName, Lsn),
    /// This state's pages were kept for a fork that is gone, or was never made.
    Pinned(VolumeName, Lsn),
    /// This object is no part of the trimmed history, and has yet to be deleted.
    Object(String),
}

/// A search for the states before one LSN of each of some volumes.
pub struct Remains {
    store: Store,
    history: History,
    before: BTreeMap<VolumeName, Lsn>,
    /// The states that those volumes were forked from, and so on. A pin goes before its pages do.
    origins: BTreeSet<(VolumeName, Lsn)>,
    has_looked: bool,
    suspects: Option<Suspects>,
}

/// What was there or under way when the histories had let go. Whatever is sent later is made from
/// those histories, or from later commits.
struct Suspects {
    /// Those that have been neither deleted nor named since.
    keys: BTreeSet<String>,
    /// The only objects that an earlier look could not clear. If the histories come to name them all,
    /// they were of later commits, and the bucket was clean at that look.
    doubtful: Vec<ObjectId>,
    /// The epoch's number and the slot up to which each lane may repeat an earlier commit.
    last_slots: BTreeMap<Lane, (u32, u64)>,
}

impl Suspects {
    fn new(view: &View, unnamed: &BTreeSet<String>) -> Self {
        let last_slot = |of: &Manifest| {
            let known = slots_among(unnamed, of.lane).chain([of.floor]);
            let known = known.map(|it| (it.epoch.number, it.slot));
            let (epoch, slot) = known.fold((of.epoch.number, 0), Ord::max);
            (of.lane, (epoch, slot + REACH))
        };
        let last_slots = view.manifests.iter().map(last_slot).collect();
        Self { keys: unnamed.clone(), doubtful: Vec::new(), last_slots }
    }

    fn update(&mut self, unnamed: &BTreeSet<String>) {
        self.keys.retain(|key| unnamed.contains(key));
        for (&lane, &last) in &self.last_slots {
            let early = slots_among(unnamed, lane).filter(|it| (it.epoch.number, it.slot) <= last);
            self.keys.extend(early.map(|it| it.key(lane)));
        }
    }
}

impl Remains {
    /// Reads nothing yet.
    pub fn new(store: &Store, before: BTreeMap<VolumeName, Lsn>) -> Self {
        let history = History::new(store.clone(), CACHE_BYTES, None);
        Self {
            store: store.clone(),
            history,
            before,
            origins: BTreeSet::new(),
            has_looked: false,
            suspects: None,
        }
    }

    /// One thing that still holds them. Beside running nodes it takes several calls to get `None`.
    pub async fn holder(&mut self) -> Result<Option<Holder>> {
        let pins = self.history.pins(None).await?;
        let mut view = View::load(&self.store).await?;
        loop {
            match self.look(&pins, &view).await {
                Err(failure) => view.renew(failure).await?,
                found => return found,
            }
        }
    }

    /// The states of other volumes that a volume's history rests on.
    pub async fn parents(&self, volume: &VolumeName) -> Result<Vec<Pin>> {
        let mut view = View::load(&self.store).await?;
        loop {
            match self.history.forks(view.claim(volume.shard())?.1).await {
                Ok(forks) => {
                    return Ok(forks.into_keys().filter(|it| it.child == *volume).collect());
                }
                Err(failure) => view.renew(failure).await?,
            }
        }
    }

    async fn look(&mut self, pins: &BTreeSet<Pin>, view: &View) -> Result<Option<Holder>> {
        self.note_origins(pins, view).await?;
        match self.in_histories(view).await? {
            None => self.among_objects(view).await,
            found => {
                self.suspects = None;
                Ok(found)
            }
        }
    }

    /// Only a pin tells whom a state was kept for. So any that has lost its fork before the first look
    /// may be an origin.
    async fn note_origins(&mut self, pins: &BTreeSet<Pin>, view: &View) -> Result<()> {
        if !self.has_looked {
            let orphans = async |_, history: &ShardHistory| {
                let mut orphans = Vec::new();
                for state in self.history.pinned_states(history).await? {
                    orphans.extend(self.is_orphan(&state, pins, view).await?.then_some(state));
                }
                Ok(orphans)
            };
            let orphans = self.in_trimmed_shards(view, orphans).await?;
            self.origins.extend(orphans);
            self.has_looked = true;
        }
        let mut open = self.states();
        while let Some((volume, lsn)) = open.pop() {
            let own = pins.iter().filter(|pin| pin.child == volume && pin.lsn <= lsn);
            open.extend(own.map(Pin::state).filter(|state| self.origins.insert(state.clone())));
        }
        Ok(())
    }

    fn states(&self) -> Vec<(VolumeName, Lsn)> {
        self.before.clone().into_iter().chain(self.origins.clone()).collect()
    }

    /// Reads each shard that retention has passed. A damaged one must not stop erasing in all others.
    async fn in_trimmed_shards<T>(
        &self,
        view: &View,
        read: impl AsyncFn(Shard, &ShardHistory) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let read = async |shard| {
            let (_, history) = view.claim(shard)?;
            if history.is_in_doubt() || history.segments.iter().all(|it| it.trim.is_none()) {
                return Ok(Vec::new());
            }
            match read(shard, history).await {
                Err(Error::Damaged { .. })
                    if View::load(&self.store)
                        .await?
                        .claim(shard)?
                        .1
                        .segments
                        .starts_with(&history.segments) =>
                {
                    Ok(Vec::new())
                }
                found => found,
            }
        };
        Ok(try_join_all(Shard::all().map(read)).await?.into_iter().flatten().collect())
    }

    /// Whether no fork rests on a state.
    async fn is_orphan(
        &self,
        (parent, at): &(VolumeName, Lsn),
        pins: &BTreeSet<Pin>,
        view: &View,
    ) -> Result<bool> {
        for pin in pins.iter().filter(|pin| (&pin.parent, pin.at) == (parent, *at)) {
            if self.history.forks(view.claim(pin.child.shard())?.1).await?.contains_key(pin) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// An origin that has expired, and whose pages no fork needs any more.
    async fn in_origins(&self, view: &View) -> Result<Option<Holder>> {
        for state @ (parent, at) in &self.origins {
            let shard = parent.shard();
            if self.history.pinned_states(view.claim(shard)?.1).await?.contains(state)
                && self.is_orphan(state, &self.history.pins(Some(shard)).await?, view).await?
            {
                return Ok(Some(Holder::Pinned(parent.clone(), *at)));
            }
        }
        Ok(None)
    }

    async fn in_histories(&self, view: &View) -> Result<Option<Holder>> {
        let segments = |volume: &VolumeName| view.claim(volume.shard()).map(|(_, it)| it);
        let mut forks = Vec::new();
        for (volume, lsn) in &self.before {
            for pin in self.history.pins(Some(volume.shard())).await? {
                if (pin.parent == *volume && pin.at < *lsn)
                    && self.history.forks(segments(&pin.child)?).await?.contains_key(&pin)
                {
                    if !self.before.contains_key(&pin.child) {
                        return Ok(Some(Holder::Fork(pin)));
                    }
                    forks.push(pin);
                }
            }
        }
        let mut pinned = Vec::new();
        for (volume, lsn) in &self.before {
            let oldest = self.history.oldest(segments(volume)?).await?.remove(volume);
            if oldest.unwrap_or_default() < *lsn {
                return Ok(Some(Holder::History(volume.clone(), oldest.unwrap_or_default())));
            }
            let states = self.history.pinned_states(segments(volume)?).await?;
            pinned.extend(states.into_iter().filter(|(of, at)| of == volume && at < lsn));
        }
        // A state that no fork needs is about to go, and with it perhaps a fork that it rests on.
        let needless = pinned.into_iter().find(|it| forks.iter().all(|pin| pin.state() != *it));
        let needless = needless.map(|(volume, at)| Holder::Pinned(volume, at));
        match needless.or(forks.pop().map(Holder::Fork)) {
            None => self.in_origins(view).await,
            holder => Ok(holder),
        }
    }

    async fn among_objects(&mut self, view: &View) -> Result<Option<Holder>> {
        let states = self.states();
        let own = BTreeSet::from_iter(states.iter().map(|(volume, _)| volume.shard()));
        // Any other shard may have dropped an origin just before the first look.
        let dropped = async |shard, history: &ShardHistory| {
            let is_its = |key: &String| ObjectId::parse(shard, key).is_some();
            let is_settled = self.suspects.as_ref().is_some_and(|it| !it.keys.iter().any(is_its));
            if is_settled || own.contains(&shard) {
                return Ok(Vec::new());
            }
            let strays = self.strays(shard, history).await?.into_iter();
            Ok(strays.filter(|it| it.role != Role::Young).map(|it| it.key()).collect())
        };
        let mut unnamed = BTreeSet::from_iter(self.in_trimmed_shards(view, dropped).await?);
        unnamed.extend(list_all_traffic(&self.store).await?);
        let mut strays = Vec::new();
        for shard in own {
            strays.extend(self.strays(shard, view.claim(shard)?.1).await?);
        }
        unnamed.extend(strays.iter().map(ObjectId::key));
        let suspects = self.suspects.get_or_insert_with(|| Suspects::new(view, &unnamed));
        suspects.update(&unnamed);
        if suspects.keys.is_empty() && !all_named(&self.history, view, &suspects.doubtful).await? {
            // A busy shard always has new strays, and an old put may have landed among them.
            let mut doubtful = Vec::new();
            for stray in strays {
                doubtful.extend(self.history.may_have(stray, &states).await?.then_some(stray));
            }
            suspects.keys.extend(doubtful.iter().map(ObjectId::key));
            suspects.doubtful = doubtful;
        }
        Ok(suspects.keys.last().cloned().map(Holder::Object))
    }

    async fn strays(&self, shard: Shard, history: &ShardHistory) -> Result<Vec<ObjectId>> {
        let named = self.history.objects(history).await?;
        let listed = self.store.list(&ObjectId::folder(shard)).await?;
        let objects = listed.iter().filter_map(|object| ObjectId::parse(shard, &object.key));
        Ok(objects.filter(|object| !named.contains(object)).collect())
    }
}

/// Whether there are any, and each is a part of its shard's history.
async fn all_named(history: &History, view: &View, objects: &[ObjectId]) -> Result<bool> {
    for of_shard in objects.chunk_by(|a, b| a.shard == b.shard) {
        let named = history.objects(view.claim(of_shard[0].shard)?.1).await?;
        if !of_shard.iter().all(|object| named.contains(object)) {
            return Ok(false);
        }
    }
    Ok(!objects.is_empty())
}
