//! Checks that the bucket holds nothing later than its manifests lead to.
//!
//! A manifest that was put back alone, or a copy that is partial or mixed with another, is whole in
//! every object. A node that trusted it would give LSNs out again, and delete the commits that had
//! them. What shows it is the rest of the bucket: other lanes' claims, slots, and segments.
//!
//! Nodes may be at work meanwhile. So everything is listed before the log is walked, and a verdict
//! counts only if the lane's manifest is still the same afterwards.
//!
//! A shard's folder or another lane's manifest that cannot be read does not keep a lane away. The
//! shard then stays in doubt, and the lane is [passed by](crate::passing).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fencepost_bucket::{Listed, Store, any_data};
use fencepost_core::{Error, Lane, Result, Shard, VolumeCommit};
use fencepost_history::{History, MIXED_TIMES, ShardHistory};
use futures::future::{FutureExt, OptionFuture, join, join_all, try_join, try_join_all};
use tokio::time::timeout;

use crate::passing::{check_no_earlier_holder, may_have_commits, notes, pass_by};
use crate::{Epoch, LogSetting, Manifest, Position, Slot, SlotStore, Watermark, walk::Walk};
use crate::{collect::is_traffic, giving::may_have_given, identity::has_had_log_buckets};

/// A watermark whose key hangs keeps no lane away for longer.
const WATERMARK_PATIENCE: Duration = Duration::from_secs(2);

/// What the bucket holds beside one lane's manifest and log.
pub(crate) struct Audit<'a> {
    store: &'a Store,
    history: &'a History,
    lanes: Vec<Listed>,
    setting: LogSetting,
    manifests: Vec<Manifest>,
    /// The lanes whose manifests are damaged, or missing beside their epochs. Each fails by itself.
    lost: Vec<(Lane, Error)>,
    /// Those of them whose manifests are from before they adopted shards.
    outdated: BTreeMap<Lane, Error>,
    /// The lanes whose manifests could not be read.
    pub unread: Vec<(Lane, Error)>,
}

/// What was listed for one lane before its log was walked.
pub(crate) struct Folders {
    /// Those of the shards that it carries or has been given.
    shards: BTreeMap<Shard, Result<Vec<Listed>>>,
    /// Its own in log buckets, each with its store.
    pub log: Vec<(Store, Vec<Listed>)>,
}

/// The shards whose folders or heads could not be read.
pub(crate) type Unchecked = BTreeMap<Shard, Error>;

impl<'a> Audit<'a> {
    pub async fn begin(store: &'a Store, history: &'a History) -> Result<Self> {
        let (lanes, setting) =
            join(store.list_soon("lanes/"), LogSetting::load_for_lanes(store)).await;
        // The setting only says where else to look, so one that cannot be read keeps no lane away.
        let (lanes, setting) = (lanes?, setting.unwrap_or_default());
        let (manifests, lost, outdated, unread) = Default::default();
        let mut this = Self { store, history, lanes, setting, manifests, lost, outdated, unread };
        let has = |key: String| this.lanes.binary_search_by(|object| object.key.cmp(&key)).is_ok();
        let is_used =
            |lane: &Lane| has(Manifest::key(*lane)) || this.epochs(*lane).next().is_some();
        let load = |lane| {
            let mark = timeout(WATERMARK_PATIENCE, Watermark::load(store, lane));
            let mark = OptionFuture::from(has(Watermark::key(lane)).then_some(mark));
            // A running lane writes the two in the other order.
            async move { (lane, mark.await.and_then(Result::ok), Manifest::load(store, lane).await) }
        };
        for (lane, mark, loaded) in
            join_all(Vec::from_iter(Lane::all().filter(is_used).map(load))).await
        {
            match loaded {
                Ok(manifest) if mark.is_some_and(|mark| manifest.counter < mark.adopted) => {
                    let later = Watermark::key(lane);
                    let reason = format!("it lacks shards that it has by {later}, {MIXED_TIMES}");
                    let damage = Error::damaged(Manifest::key(lane), reason);
                    this.outdated.insert(lane, damage.clone());
                    this.lost.push((lane, damage));
                }
                Ok(manifest) if manifest.is_stored() => this.manifests.push(manifest),
                Ok(_) => {
                    this.lost.push((lane, Error::damaged(Manifest::key(lane), "it is missing")))
                }
                Err(damage @ Error::Damaged { .. }) => this.lost.push((lane, damage)),
                Err(error) => this.unread.push((lane, error)),
            }
        }
        Ok(this)
    }

    /// Lists what [`Audit::check`] needs. A shard's folder is waited for as long as `patience`, and
    /// without any it is taken for empty.
    pub async fn list(&self, manifest: &Manifest, patience: Option<Duration>) -> Result<Folders> {
        let (shards, log) =
            join(self.list_shards(manifest, patience), self.list_log(manifest)).await;
        Ok(Folders { shards, log: log? })
    }

    /// If the claims are wrong, the check needs nothing.
    async fn list_shards(
        &self,
        manifest: &Manifest,
        patience: Option<Duration>,
    ) -> BTreeMap<Shard, Result<Vec<Listed>>> {
        let Some(patience) = patience else {
            return Shard::all().map(|shard| (shard, Ok(Vec::new()))).collect();
        };
        let shards = self.check_claims(manifest).unwrap_or_default().into_iter();
        let list = |(shard, _)| async move {
            let late = |_| Err(Error::Unavailable(format!("shard {shard} cannot be listed")));
            (shard, timeout(patience, self.history.list(shard)).await.unwrap_or_else(late))
        };
        join_all(Vec::from_iter(shards.map(list))).await.into_iter().collect()
    }

    /// The buckets of the setting are listed too, since a manifest that was put back may not name them.
    async fn list_log(&self, manifest: &Manifest) -> Result<Vec<(Store, Vec<Listed>)>> {
        let mut sets = BTreeSet::from_iter(manifest.layout.sets());
        sets.extend(Some(&self.setting.buckets[..]).filter(|it| !it.is_empty()));
        let list = async |buckets| SlotStore::new(self.store, buckets).list(manifest.lane).await;
        Ok(try_join_all(Vec::from_iter(sets.into_iter().map(list))).await?.concat())
    }

    /// `manifest` was read before the audit began, and `walk` has gone from it to the log's end
    /// since `folders` were listed.
    pub async fn check(
        &self,
        manifest: &Manifest,
        folders: &Folders,
        walk: &Walk,
    ) -> Result<Unchecked> {
        match self.verdict(manifest, folders, walk).await {
            Err(Error::Damaged { .. })
                if Manifest::load(self.store, manifest.lane).await? != *manifest =>
            {
                Ok(Unchecked::new())
            }
            verdict => verdict,
        }
    }

    /// The same, but what a running sequencer has done meanwhile can pass for damage. `manifest` may
    /// be a later one than the folders were listed for, if no shard has come or gone.
    pub async fn verdict(
        &self,
        manifest: &Manifest,
        folders: &Folders,
        walk: &Walk,
    ) -> Result<Unchecked> {
        let shards = self.check_manifest(manifest).await?;
        walk.commits().try_for_each(|(slot, (volume, _))| {
            walk.manifest.check_carries(volume.shard(), slot)
        })?;
        Ok(try_join(self.check_log(walk, folders), self.check_segments(shards, folders, walk))
            .await?
            .1)
    }

    /// The part of that which needs no log. Gives the shards that the lane carries or has been given.
    pub async fn check_manifest<'b>(
        &'b self,
        manifest: &'b Manifest,
    ) -> Result<Vec<(Shard, &'b ShardHistory)>> {
        self.check_stored(manifest).await?;
        let shards = self.check_claims(manifest)?;
        check_no_earlier_holder(manifest, &self.manifests)?;
        self.outdated.get(&manifest.lane).cloned().map_or(Ok(shards), Err)
    }

    /// For a lane that has passed [`Audit::check`] and is about to be taken. It fails if the lane
    /// cannot go on without a manifest that is unread or lost.
    pub async fn pass_unread_by(&self, manifest: &Manifest, folders: &Folders) -> Result<()> {
        let (lane, shards) = (manifest.lane, folders.shards.keys().copied().collect());
        for (other, error) in self.lost.iter().chain(&self.unread).filter(|(it, _)| *it != lane) {
            if may_have_given(self.store, manifest, *other, &self.lanes).await? {
                return Err(error.clone());
            }
        }
        for (other, damage) in self.lost.iter().filter(|(other, _)| *other != lane) {
            if may_have_commits(self.store, &self.setting, *other, &shards, &self.lanes).await? {
                return Err(damage.clone());
            }
        }
        for (other, error) in self.unread.iter().filter(|(other, _)| *other != lane) {
            if !pass_by(self.store, &self.setting, (lane, &shards), *other, &self.lanes).await? {
                return Err(error.clone());
            }
        }
        let was_read = |by: Lane| self.manifests.iter().any(|manifest| manifest.lane == by);
        let heeded = notes(lane, &self.lanes).filter(|(by, _)| was_read(*by));
        let (keys, store) =
            (Vec::from_iter(heeded.map(|(_, key)| key.clone())), self.store.clone());
        if !keys.is_empty() {
            self.store.host().detach(async move { drop(store.delete(&keys).await) });
        }
        Ok(())
    }

    /// A lane's manifest is its first object, and the first lane's comes before all data.
    async fn check_stored(&self, manifest: &Manifest) -> Result<()> {
        let later = match manifest.lane {
            _ if manifest.is_stored() => None,
            Lane::FIRST => any_data(self.store).await?,
            lane => self.epochs(lane).next().map(|(_, key)| key.into()),
        };
        later.map_or(Ok(()), |key| {
            let reason = format!("it is missing, though there is {key}");
            Err(Error::damaged(Manifest::key(manifest.lane), reason))
        })
    }

    /// Gives the shards that the lane carries or has been given. No other claim may outrank those.
    fn check_claims<'b>(&'b self, own: &'b Manifest) -> Result<Vec<(Shard, &'b ShardHistory)>> {
        let (lane, mut shards) = (own.lane, Vec::new());
        let damaged =
            |reason| Error::damaged(Manifest::key(lane), format!("{reason}, {MIXED_TIMES}"));
        // A blank first lane has no claims yet. `check_stored` sees that nothing else is there.
        for shard in Shard::all().filter(|_| own.is_stored() || lane != Lane::FIRST) {
            let all = self.manifests.iter().filter(|other| other.lane != lane).chain([own]);
            let claims = all.filter_map(|of| Some((of.lane, of.shards.get(&shard)?)));
            let for_lane = claims.clone().filter(|(_, claim)| claim.lane == lane);
            let Some((source, best)) =
                for_lane.max_by_key(|(of, claim)| (claim.moves, *of == lane))
            else {
                continue;
            };
            if own.shards.get(&shard).is_some_and(|given_on| given_on.moves > best.moves) {
                continue;
            }
            let mut rivals = claims.filter(|(_, it)| it.lane != lane && it.moves >= best.moves);
            if let Some((rival, _)) = rivals.next() {
                let rival = Manifest::key(rival);
                return Err(damaged(format!("{rival} has a later claim to its shard {shard}")));
            }
            let Some(history) = &best.history else {
                let giver = Manifest::key(source);
                return Err(damaged(format!("it lacks shard {shard}, which {giver} has given it")));
            };
            shards.push((shard, &**history));
        }
        Ok(shards)
    }

    /// From the floor on, each epoch lies on the walk's path, and has no commits past its end.
    async fn check_log(&self, walk: &Walk, folders: &Folders) -> Result<()> {
        let Manifest { lane, floor, .. } = walk.manifest;
        let ends = Vec::from_iter(walk.fences().map(|(at, _)| at).chain([walk.next]));
        let is_stray = |epoch: Epoch| {
            epoch.number >= floor.epoch.number && ends.iter().all(|end| end.epoch != epoch)
        };
        // The fences in the main bucket lead to an epoch on log buckets, but not to its slots.
        let is_unnamed = |epoch: Epoch| {
            epoch.number >= floor.epoch.number && walk.manifest.layout.buckets(epoch).is_empty()
        };
        let mut in_log = folders.log.iter().flat_map(|(_, listed)| epochs(lane, listed));
        let mut stray = self.epochs(lane).find(|(epoch, _)| is_stray(*epoch));
        // Until a claim lands, rivals take its epoch for one in the main bucket. They fence it there, and
        // then each other's epochs. If it turns out to lie on log buckets, no walk leads to those.
        if stray.is_some() && has_had_log_buckets(self.store).await? {
            let traffic = self.lanes.iter().filter(|it| is_traffic(it));
            stray = epochs(lane, traffic).find(|(epoch, _)| is_stray(*epoch));
        }
        if let Some((epoch, _)) = stray.or_else(|| in_log.find(|(epoch, _)| is_unnamed(*epoch))) {
            let reason = format!("it does not lead to {}, {MIXED_TIMES}", epoch.folder(lane));
            return Err(Error::damaged(Manifest::key(lane), reason));
        }
        let on_log_buckets = |end: Position| {
            let checks =
                folders.log.iter().map(move |(store, listed)| check_end(store, lane, end, listed));
            // Any one log bucket may fail, or hold a slot that cannot be read.
            join_all(checks).map(|checks| {
                checks.into_iter().find_map(|it| it.err().filter(|it| !it.is_transient()))
            })
        };
        let (on_main, on_log) = join(
            try_join_all(Vec::from_iter(
                ends.iter().map(|end| check_end(self.store, lane, *end, &self.lanes)),
            )),
            join_all(Vec::from_iter(ends.iter().copied().map(on_log_buckets))),
        )
        .await;
        on_log.into_iter().flatten().next().map_or(Ok(()), Err)?;
        let unreadable = on_main?.pop().flatten();
        // Past the fences that ended an epoch, it does not matter what a slot holds.
        unreadable.map_or(Ok(()), Err)
    }

    async fn check_segments(
        &self,
        shards: Vec<(Shard, &ShardHistory)>,
        folders: &Folders,
        walk: &Walk,
    ) -> Result<Unchecked> {
        let mut logged = BTreeMap::<Shard, Vec<VolumeCommit>>::new();
        for (_, commit) in walk.commits() {
            logged.entry(commit.0.shard()).or_default().push(commit.clone());
        }
        let checks = shards.into_iter().map(|(shard, history)| {
            let logged = logged.get(&shard).map_or(&[][..], Vec::as_slice);
            async move {
                let listed = folders.shards[&shard].as_ref().map_err(Error::clone);
                let check =
                    async { self.history.check_unlisted(shard, listed?, history, logged).await };
                match check.await {
                    Err(error) if error.is_transient() => Ok(Some((shard, error))),
                    checked => Ok(checked?.map(|damage| (shard, damage))),
                }
            }
        });
        Ok(try_join_all(Vec::from_iter(checks)).await?.into_iter().flatten().collect())
    }

    /// The keys in a lane's epochs, each with its epoch.
    fn epochs(&self, lane: Lane) -> impl Iterator<Item = (Epoch, &str)> {
        epochs(lane, &self.lanes)
    }
}

/// The same for any listing.
fn epochs<'a>(
    lane: Lane,
    listed: impl IntoIterator<Item = &'a Listed>,
) -> impl Iterator<Item = (Epoch, &'a str)> {
    let folder = format!("lanes/{lane}/");
    // An empty object is some tool's marker of a folder.
    listed.into_iter().filter(|object| object.size_bytes > 0).filter_map(move |object| {
        let (name, _) = object.key.strip_prefix(&folder)?.split_once('/')?;
        Some((Epoch::parse(name)?, object.key.as_str()))
    })
}

/// Fails if one of `listed` shows that an epoch did not end at `end`. A walk looks only a little
/// past a missing slot. Gives the damage of a slot there that cannot be read, if there is one.
pub(crate) async fn check_end(
    store: &Store,
    lane: Lane,
    end: Position,
    listed: &[Listed],
) -> Result<Option<Error>> {
    let folder = end.epoch.folder(lane);
    let numbers = listed.iter().filter_map(|object| object.key.strip_prefix(&folder)?.parse().ok());
    let check = |number| async move {
        match Slot::load(store, lane, end.epoch.slot(number)).await {
            Ok(Some(later)) if later.durable() > end.slot => {
                Err(Error::damaged(end.key(lane), "it is missing"))
            }
            Err(damage @ Error::Damaged { .. }) => Ok(Some(damage)),
            loaded => loaded.map(|_| None),
        }
    };
    let checks = Vec::from_iter(numbers.filter(|number: &u64| *number > end.slot).map(check));
    Ok(try_join_all(checks).await?.into_iter().flatten().next())
}
