//! Saving, loading and removing named consumers.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::{num::NonZeroU32, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::{Store, Urgency};
use fencepost_core::{
    Cursor, Error, Gap, Result, Share, Timestamp, VolumeName, limits::REQUEST_TIME_MAX,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::join_all};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use crate::census::{Census, FOLDER, Roll};
use crate::expiry::{Defence, Oldest};
use crate::handover::{Handover, Peers, RECENT};
use crate::lineage::{CopyId, Lineage};
use crate::record::{CheckedCursors, Cursors, Occasion, Record, Standing};
use crate::spills::{Spills, UNSPILLED_MAX};
use crate::{
    CURSORS_MAX, FixedSnapshots, Heartbeat, Packed, Page, cell::Cell, partitions, room::Room,
    turn::Turn,
};

/// Of a node's requests to the bucket. Reads of pages keep some connections, and the log keeps more.
const REQUESTS_MAX: usize = 80;
/// The second is for the node that has taken the place of a silent first one, and for the hub.
const HANDOVERS_MAX: usize = 2;
/// The cursors that a node remembers to have defended, in some 50 bytes each.
const DEFENDED_MAX: usize = 1 << 20;
/// A small node remembers one for each so many bytes that it has for consumers.
const MEMORY_PER_DEFENDED: usize = 256;
/// A consumer's own entry there takes as much as so many cursors.
const DEFENDED_PER_CONSUMER: usize = 8;
/// For a program that has no budgets.
const MEMORY_DEFAULT: usize = 1 << 30;
/// The consumers in one roll, of those that the census does not keep.
const ROLL_CONSUMERS_MAX: usize = 128;
/// Turns that no longer matter are dropped whenever their number is a multiple of this.
const TURNS_STEP: usize = 4096;

struct Save {
    cursors: CheckedCursors,
    occasion: Occasion,
    /// The consumer's, when a node first read it for this save.
    removals: Option<u64>,
    done: oneshot::Sender<Result<Share>>,
}

impl Save {
    /// One that nobody waits for, or that a removal has overtaken, could undo that removal.
    fn is_void(&mut self, removals: u64) -> bool {
        *self.removals.get_or_insert(removals) != removals || self.done.is_closed()
    }
}

/// The volumes in which every pass of retention sees a consumer's cursor, until its next removal.
#[derive(Default)]
struct Defended {
    removals: u64,
    volumes: BTreeSet<VolumeName>,
}

/// The named consumers of one store. Saves through one value and its clones share their writes.
#[derive(Clone)]
pub struct Consumers {
    store: Store,
    /// Saves by key. A key is here exactly while a task writes for it.
    waiting: Arc<Mutex<BTreeMap<String, Vec<Save>>>>,
    /// By key. It spares later saves a read for each shard.
    defended: Arc<Mutex<BTreeMap<String, Defended>>>,
    /// By key, while no task writes for it.
    turns: Arc<Mutex<BTreeMap<String, Turn>>>,
    defended_max: usize,
    /// For the consumers that are being written.
    writing: Room,
    census: Arc<Census>,
    spills: Arc<Spills>,
    defence: Arc<Defence>,
    lineage: Arc<Lineage>,
    peers: Option<Arc<dyn Peers>>,
}

impl Consumers {
    /// Sends no request.
    pub fn new(store: Store) -> Self {
        Self::within(store, MEMORY_DEFAULT)
    }

    /// The same, with so much memory: half for the consumers that it writes, and half for its census.
    /// Large consumers' spills, which the two share, may take as much again.
    pub fn within(store: Store, bytes: usize) -> Self {
        let spills = Arc::new(Spills::new(UNSPILLED_MAX, bytes));
        let (waiting, defended, turns, defence, lineage) = Default::default();
        Self {
            store: store.at_most(Urgency::Data).queueing_past(REQUESTS_MAX),
            defended_max: DEFENDED_MAX.min(bytes / MEMORY_PER_DEFENDED),
            writing: Room::new(bytes / 2),
            census: Census::new(bytes / 2, spills.clone()).into(),
            spills,
            peers: None,
            waiting,
            defended,
            turns,
            defence,
            lineage,
        }
    }

    /// Stores a consumer by shard once it has more cursors than this, so that a test needs few.
    pub fn spilling_past(self, cursors: usize) -> Self {
        Self { spills: self.spills.with_unspilled_max(cursors).into(), ..self }
    }

    /// Shares writes with other nodes too.
    pub fn among(self, peers: Arc<dyn Peers>) -> Self {
        Self { peers: Some(peers), ..self }
    }

    /// Makes the saves that another node has handed over.
    pub async fn answer(&self, question: &[u8]) -> Bytes {
        let Ok(Handover { key, removals, saves }) = postcard::from_bytes(question) else {
            return Bytes::new();
        };
        let save = |(cursors, occasion)| self.enqueue(&key, cursors, occasion, Some(removals));
        let verdicts = join_all(saves.into_iter().map(save)).await;
        postcard::to_stdvec(&verdicts).expect("verdicts are plain data").into()
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// Moves cursors forward, never back, and returns once they are in the bucket and retention
    /// cannot pass them. With [`Error::Expired`] they are stored, but it has passed one already.
    /// For several cursors that is [`Error::ExpiredIn`].
    pub async fn save(
        &self,
        name: &str,
        cursors: BTreeMap<VolumeName, impl Into<Cursor>>,
    ) -> Result<()> {
        let cursors = cursors.into_iter().map(|(volume, cursor)| (volume, cursor.into()));
        self.write(name, cursors.collect(), Occasion::Progress).await.map(drop)
    }

    /// The same, but that with `Expired` none is stored.
    pub async fn save_all_or_none(&self, name: &str, cursors: CheckedCursors) -> Result<()> {
        let mut new =
            Cursors::from_iter(cursors.iter().map(|(volume, at)| (volume.clone(), at.lsn)));
        if let Some(known) = self.defended.lock().get(&key(name)?) {
            new.retain(|volume, _| !known.volumes.contains(volume));
        }
        let mut lost = self.defence.defend(&self.store, &new).await?;
        if !lost.is_empty() {
            let saved = self.read_whole(name).await?;
            lost.retain(|volume, oldest| saved.cursor(volume).is_none_or(|at| at.lsn < *oldest));
            check_kept(&cursors, &lost)?;
        }
        self.save(name, cursors).await.map_err(|error| match error {
            Error::Expired { .. } | Error::ExpiredIn { .. } => {
                Error::Unavailable("retention passed a cursor while it was saved; try again".into())
            }
            other => other,
        })
    }

    /// Makes a consumer that starts after `heads`, unless it exists. Of several at once, one counts.
    pub async fn begin(&self, name: &str, heads: CheckedCursors) -> Result<()> {
        self.write(name, heads, Occasion::Beginning).await.map(drop)
    }

    /// Fixes the snapshots of the volumes whose starts are not decided. Of several at once, one counts.
    pub async fn fix_snapshots(&self, name: &str, offered: FixedSnapshots) -> Result<()> {
        let cursors = offered.lsns.keys().map(|it| (it.clone(), Cursor::default())).collect();
        self.write(name, cursors, Occasion::Snapshots(offered)).await.map(drop)
    }

    /// Stores a sink's count of partitions unless the consumer has one, and gives the one that counts.
    pub async fn fix_partitions(&self, name: &str, offered: NonZeroU32) -> Result<NonZeroU32> {
        in_time(async {
            let removals = self.read(name).await?.into_value().removals;
            partitions::fix(&self.store, name, removals, offered).await
        })
        .await
    }

    /// The LSNs of the snapshots that are due. `None` unless all these volumes' starts are decided.
    pub async fn snapshots(
        &self,
        name: &str,
        prefix: Option<&str>,
        named: &[VolumeName],
        tables: &[String],
    ) -> Result<Option<Cursors>> {
        Ok(self.read_whole(name).await?.into_snapshots(prefix, named, tables))
    }

    /// The volumes whose snapshots are fixed, and not handled yet.
    pub async fn due_snapshots(&self, name: &str) -> Result<Vec<VolumeName>> {
        Ok(self.read_whole(name).await?.into_due_snapshots())
    }

    /// Saves a worker's cursors and renews its lease in one write, and gives its share.
    pub async fn heartbeat(
        &self,
        name: &str,
        cursors: CheckedCursors,
        heartbeat: Heartbeat,
    ) -> Result<Share> {
        heartbeat.worker.parse::<VolumeName>()?;
        self.write(name, cursors, Occasion::Heartbeat(heartbeat)).await
    }

    /// Moves a cursor past the commits just after it, and records them. A repeat changes nothing.
    ///
    /// `last` is the state at the gap's end.
    pub async fn skip(&self, name: &str, gap: Gap, last: Cursor) -> Result<()> {
        let cursors = [(gap.volume.clone(), last)].into();
        self.write(name, cursors, Occasion::Skip(gap)).await.map(drop)
    }

    /// What a consumer has skipped, the oldest first.
    pub async fn gaps(&self, name: &str) -> Result<Vec<Gap>> {
        Ok(self.read(name).await?.into_value().gaps)
    }

    /// By the clock that dates leases and gaps.
    pub fn now(&self) -> Timestamp {
        self.store.host().now()
    }

    async fn write(
        &self,
        name: &str,
        cursors: CheckedCursors,
        occasion: Occasion,
    ) -> Result<Share> {
        self.enqueue(&key(name)?, cursors, occasion, None).await
    }

    async fn enqueue(
        &self,
        key: &str,
        cursors: CheckedCursors,
        occasion: Occasion,
        removals: Option<u64>,
    ) -> Result<Share> {
        let (done, saved) = oneshot::channel();
        let save = Save { cursors, occasion, removals, done };
        match self.waiting.lock().entry(key.into()) {
            Entry::Occupied(queue) => queue.into_mut().push(save),
            Entry::Vacant(queue) => {
                queue.insert(vec![save]);
                self.store.host().detach(self.clone().write_batches(key.into()));
            }
        }
        in_time(async { saved.await.unwrap_or_else(|_| Err(too_slow())) }).await
    }

    /// A consumer's cursors, if it exists.
    pub async fn load(&self, name: &str) -> Result<Option<CheckedCursors>> {
        Ok(self.read_whole(name).await?.into_cursors(Share::ALL))
    }

    /// The same for a consumer that means to go on from them, which it may not in a copied store
    /// until an operator has confirmed that. If its feed has a prefix, that is stored.
    pub async fn resume(&self, name: &str, prefix: Option<&str>) -> Result<Option<CheckedCursors>> {
        self.resume_from(self.read_whole(name).await?, name, prefix, Share::ALL).await
    }

    /// The same without a prefix, for those of these volumes that have a cursor.
    pub async fn resume_volumes(
        &self,
        name: &str,
        volumes: impl IntoIterator<Item = &VolumeName>,
    ) -> Result<CheckedCursors> {
        let record = self.read_whole(name).await?;
        self.check_confirmed(&record, name).await?;
        Ok(volumes.into_iter().filter_map(|it| Some((it.clone(), record.cursor(it)?))).collect())
    }

    /// [`Consumers::resume`] for the volumes of some shards. Nothing is stored for a consumer that has no
    /// cursors yet, as its feed may not start.
    pub async fn resume_if_begun(
        &self,
        name: &str,
        prefix: Option<&str>,
        shards: Share,
    ) -> Result<Option<CheckedCursors>> {
        let record = self.read_whole(name).await?;
        let prefix = prefix.filter(|_| record.has_position());
        self.resume_from(record, name, prefix, shards).await
    }

    /// Fails if retention has passed any of these cursors.
    pub async fn check_unexpired(&self, cursors: CheckedCursors) -> Result<()> {
        let lsns = cursors.iter().map(|(volume, at)| (volume.clone(), at.lsn)).collect();
        check_kept(&cursors, &self.defence.defend(&self.store, &lsns).await?)
    }

    async fn check_confirmed(&self, record: &Record, name: &str) -> Result<()> {
        // Even one that does not exist: it may have been made after the copy was taken.
        if self.lineage.unconfirmed(&self.store, record.confirmed).await?.is_some() {
            return Err(Error::Unconfirmed(format!(
                "the bucket has been copied or put back, so the consumer {name} may have handled \
                 commits that are lost, whose LSNs now name others. Check what it has kept, and \
                 then run `fencepost consumers {name} --confirm`, or `--confirm-all` without a name"
            )));
        }
        Ok(())
    }

    async fn resume_from(
        &self,
        record: Record,
        name: &str,
        prefix: Option<&str>,
        shards: Share,
    ) -> Result<Option<CheckedCursors>> {
        self.check_confirmed(&record, name).await?;
        let Some(prefix) = prefix.filter(|prefix| !record.has_prefix(prefix)) else {
            return Ok(record.into_cursors(shards));
        };
        // The write can wait for seconds, and nothing counts a copy of the cursors meanwhile.
        let had_position = record.has_position();
        drop(record);
        self.write(name, CheckedCursors::new(), Occasion::Prefix(prefix.into())).await?;
        match had_position {
            true => Ok(self.read_whole(name).await?.into_cursors(shards)),
            false => Ok(None),
        }
    }

    /// What a consumer's lag is measured from, if it exists.
    pub async fn standing(&self, name: &str) -> Result<Option<Standing>> {
        Ok(self.packed(name).await?.as_ref().map(Packed::unpack))
    }

    /// The same, still packed.
    pub async fn packed(&self, name: &str) -> Result<Option<Packed>> {
        Ok(self.read_whole(name).await?.into_packed())
    }

    /// The copying of the store for which not all consumers are confirmed, if any.
    ///
    /// A node calls this when it starts, so that a later copying shows even if it serves no consumer.
    pub async fn unconfirmed(&self) -> Result<Option<CopyId>> {
        self.lineage.unconfirmed(&self.store, None).await
    }

    /// Lets a consumer go on in a copied store. Without a name, all may.
    pub async fn confirm(&self, name: Option<&str>) -> Result<()> {
        in_time(async {
            let Some(name) = name else { return self.lineage.confirm_all(&self.store).await };
            let (mut cell, copy) = (self.read(name).await?, self.unconfirmed().await?);
            if copy.is_some() {
                cell.update(|record| record.confirmed = copy).await?;
            }
            Ok(())
        })
        .await
    }

    async fn read(&self, name: &str) -> Result<Cell<Record>> {
        Cell::read(&self.store, key(name)?).await
    }

    /// With its spills, which whatever looks at cursors needs.
    async fn read_whole(&self, name: &str) -> Result<Record> {
        let mut cell = self.read(name).await?;
        cell.fill(&*self.spills).await?;
        Ok(cell.into_value())
    }

    /// Every consumer, in name order. It costs a listing, and a read for each consumer that has
    /// changed since the last call.
    pub async fn list(&self) -> Result<Roll> {
        let (all, others) = self.census.take(&self.store).await?;
        if others.is_empty() {
            return Ok(all);
        }
        // That fails if they are missing for damage, and not for want of room.
        self.census.read(&self.store, others).try_next().await?;
        Err(Error::TooLarge(
            "this node has too little memory for the cursors of all consumers; ask for one by its \
             name, or use a node with more memory"
                .into(),
        ))
    }

    /// The same in parts and in any order, however little memory there is. Each consumer that is
    /// damaged gives an error, after which the others still come.
    pub fn rolls(&self) -> BoxStream<'_, Result<Roll>> {
        let rolls = self.census.take(&self.store).map_ok(move |(kept, others)| {
            let read = move |some| self.census.roll(&self.store, some);
            let others = stream::iter(others).chunks(ROLL_CONSUMERS_MAX).then(read);
            stream::iter([Ok(kept)]).chain(others.flat_map(stream::iter))
        });
        rolls.try_flatten_stream().boxed()
    }

    /// Every consumer in name order, with at least its cursors on the page.
    pub async fn list_page(&self, page: &mut Page) -> Result<Roll> {
        if !page.is_limited() {
            return self.list().await;
        }
        let (mut rolls, mut found) = (self.rolls(), Roll::new());
        while let Some(roll) = rolls.try_next().await? {
            for (name, packed) in roll {
                packed.await_turn().await;
                found.push((name, Arc::new(page.take(&packed, |_| true).into())));
            }
        }
        found.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(found)
    }

    /// How long work that can wait should wait, after [`Consumers::list`] has read much.
    pub fn rest(&self) -> Option<Duration> {
        self.census.rest()
    }

    /// Forgets a consumer, even a damaged one, and tells whether there was one. A later save makes it anew.
    pub async fn remove(&self, name: &str) -> Result<bool> {
        in_time(async {
            let mut cell = match self.read(name).await {
                Err(Error::Damaged { object, .. }) => {
                    let mut removed = Record::default();
                    // The number is lost, and an earlier one may have a count of partitions.
                    removed.removals = self.store.host().random() >> 1;
                    // So is the edition, but none has counted as fast as the clock.
                    removed.spilled.edition = self.now().0;
                    removed.remove();
                    let spilled = removed.spilled.clone();
                    Cell::mend(&self.store, &object, removed).await?;
                    self.spills.sweep(&self.store, &object, &spilled);
                    return Ok(true);
                }
                cell => cell?,
            };
            let (exists, removals) = (cell.value().exists(), cell.value().removals);
            if !exists && !partitions::are_fixed(&self.store, name, removals).await? {
                return Ok(false);
            }
            let remove = |record: &mut Record| {
                if record.removals == removals {
                    record.remove();
                }
            };
            cell.update(remove).await?;
            if cell.value().spilled.edition > 0 {
                self.spills.sweep(&self.store, &key(name)?, &cell.value().spilled);
            }
            Ok(true)
        })
        .await
    }

    async fn write_batches(self, key: String) {
        let mut turn = self.turns.lock().remove(&key).unwrap_or_default();
        loop {
            let mut batch = self.take_waiting(&key);
            turn.begin_waiting();
            let verdicts = in_time(self.write_batch(&key, &mut turn, &mut batch)).await;
            for (index, save) in batch.into_iter().enumerate() {
                let verdict =
                    verdicts.as_ref().map_err(Error::clone).and_then(|v| v[index].clone());
                let _ = save.done.send(verdict);
            }
            let mut waiting = self.waiting.lock();
            if waiting[&key].is_empty() {
                waiting.remove(&key);
                let mut turns = self.turns.lock();
                turns.insert(key, turn);
                if turns.len().is_multiple_of(TURNS_STEP) {
                    turns.retain(|_, turn| turn.is_recent());
                }
                return;
            }
        }
    }

    /// Saves that arrive before the write starts join the batch, but only if there is a write. They
    /// may have come after the read, and nothing else would find that read stale.
    async fn write_batch(
        &self,
        key: &str,
        turn: &mut Turn,
        batch: &mut Vec<Save>,
    ) -> Result<Vec<Result<Share>>> {
        let (own, mut silent) = (self.peers.as_ref().map(|peers| peers.address()), Vec::new());
        // Only the start of a large consumer has so many, and another node would not answer in time.
        let is_bulky = batch.iter().any(|save| save.cursors.len() > CURSORS_MAX);
        let (cell, merged) = loop {
            let other_writer = |record: &Record, age| {
                let may_try = age < RECENT && silent.len() < HANDOVERS_MAX && !is_bulky;
                let is_other =
                    |it: &String| own.is_some_and(|own| own != it) && !silent.contains(it);
                let writer = record.writer.clone().filter(|it| may_try && is_other(it))?;
                let hub = self.peers.as_ref()?.hub(&key.strip_prefix(FOLDER)?.parse().ok()?);
                if hub.as_deref() == own {
                    return None;
                }
                let hub = hub.filter(|it| !silent.is_empty() && *it != writer && is_other(it));
                Some(Vec::from_iter([writer].into_iter().chain(hub)))
            };
            let merge = |record: &mut Record| {
                batch.retain_mut(|save| !save.is_void(record.removals));
                let (before, now) = (record.clone(), self.now());
                let apply = |save: &Save| record.save(&save.cursors, &save.occasion, now);
                let mut merged = Vec::from_iter(batch.iter().map(apply));
                if *record != before {
                    record.writer = own.map(Into::into);
                    for mut save in self.take_waiting(key) {
                        if !save.is_void(record.removals) {
                            merged.push(record.save(&save.cursors, &save.occasion, now));
                            batch.push(save);
                        }
                    }
                }
                merged
            };
            let mut cell = Cell::read(&self.store, key.into()).await?;
            let (room, spills) = (Some(&self.writing), &*self.spills);
            match cell.update_in_turn(turn, room, spills, other_writer, merge).await? {
                Ok(merged) => break (cell, merged),
                Err(writers) => {
                    let removals = cell.into_value().removals;
                    match self.hand_over(key, removals, &writers, batch).await {
                        Some(verdicts) => return Ok(verdicts),
                        None => silent.extend(writers),
                    }
                }
            }
        };
        let lost = self.defend(key, cell.value(), batch).await?;
        let verdict = |(merged, save): (Result<Share>, &Save)| {
            // A worker's feed tells of that volume, and the worker needs its share for the others.
            let is_told = !matches!(save.occasion, Occasion::Heartbeat(_) | Occasion::Snapshots(_));
            merged.and_then(|it| {
                if is_told { check_kept(&save.cursors, &lost).map(|()| it) } else { Ok(it) }
            })
        };
        Ok(merged.into_iter().zip(&*batch).map(verdict).collect())
    }

    async fn hand_over(
        &self,
        key: &str,
        removals: u64,
        writers: &[String],
        batch: &mut Vec<Save>,
    ) -> Option<Vec<Result<Share>>> {
        batch.extend(self.take_waiting(key));
        batch.retain_mut(|save| !save.is_void(removals));
        let saves =
            batch.iter().map(|save| (save.cursors.clone(), save.occasion.clone())).collect();
        Handover { key: key.into(), removals, saves }.send(self.peers.as_deref()?, writers).await
    }

    /// Defends the batch's cursors, as `record` has them. Gives those that retention has passed.
    async fn defend(&self, key: &str, record: &Record, batch: &[Save]) -> Result<Oldest> {
        let known = self.defended.lock().remove(key);
        let mut volumes =
            known.filter(|known| known.removals == record.removals).unwrap_or_default().volumes;
        let saved = batch.iter().flat_map(|save| save.cursors.keys());
        let new = saved.filter(|volume| !volumes.contains(*volume));
        let new: Cursors =
            new.filter_map(|volume| Some((volume.clone(), record.cursor(volume)?.lsn))).collect();
        let lost = self.defence.defend(&self.store, &new).await?;
        let has_grown = !new.is_empty();
        let safe = new.into_keys().filter(|volume| !lost.contains_key(volume));
        match volumes.is_empty() {
            true => volumes = safe.collect(),
            false => volumes.extend(safe),
        }
        let mut all = self.defended.lock();
        let count = |it: &Defended| DEFENDED_PER_CONSUMER + it.volumes.len();
        if has_grown && volumes.len() + all.values().map(count).sum::<usize>() > self.defended_max {
            all.clear();
        }
        if !volumes.is_empty() {
            all.insert(key.into(), Defended { removals: record.removals, volumes });
        }
        Ok(lost)
    }

    fn take_waiting(&self, key: &str) -> Vec<Save> {
        self.waiting.lock().get_mut(key).map(std::mem::take).unwrap_or_default()
    }
}

fn check_kept(cursors: &CheckedCursors, lost: &Oldest) -> Result<()> {
    match cursors.keys().find_map(|volume| lost.get_key_value(volume)) {
        None => Ok(()),
        Some((_, &oldest)) if cursors.len() == 1 => Err(Error::Expired { oldest }),
        Some((volume, &oldest)) => Err(Error::ExpiredIn { volume: volume.clone(), oldest }),
    }
}

/// A consumer's name follows the rule for a volume's.
fn key(name: &str) -> Result<String> {
    name.parse::<VolumeName>().map(|name| format!("{FOLDER}{name}"))
}

async fn in_time<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(REQUEST_TIME_MAX, work).await.unwrap_or_else(|_| Err(too_slow()))
}

fn too_slow() -> Error {
    Error::Unavailable(
        "the consumer could not be written in time: the object store is slow, or many nodes write \
         this consumer at once; try again"
            .into(),
    )
}

#[cfg(test)]
mod tests {
    use fencepost_bucket::{MemoryBucket, VirtualHost};
    use fencepost_core::Lsn;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_forgets_the_volumes_of_consumers_that_come_and_go() {
        let store = Store::new(Arc::new(MemoryBucket::default()), Arc::new(VirtualHost::new(0)));
        let consumers = Consumers::new(store);
        for job in 0..12 {
            let cursor = |shop| (format!("shop-{shop}").parse().unwrap(), Lsn(1));
            consumers
                .save(&format!("job-{job}"), (0..100_000).map(cursor).collect())
                .await
                .unwrap();
            let kept: usize = consumers.defended.lock().values().map(|it| it.volumes.len()).sum();
            assert!((100_000..=DEFENDED_MAX).contains(&kept), "{kept} after job {job}");
        }
    }
}
