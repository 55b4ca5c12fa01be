//! Shards coming to the lane, being compacted, and leaving it.

use std::time::Duration;
use std::{mem, sync::Arc};

use fencepost_core::{
    Commit, Error, Head, Lsn, Result, Shard, Tenure, VolumeCommit, VolumeCommits, VolumeName,
};
use fencepost_wire::segments::ShardHistory;

use super::{Carried, Sequencer};
use crate::turns::Turns;
use crate::{Answer, Lock, Reply, load::ShardCounts, volume::Volume, volumes::Volumes};

/// The durable commits that are not in segments yet.
pub struct Cut {
    /// They are all that the log holds below this slot.
    pub slots: u64,
    /// For each shard that has any, its volumes' commits, in name order.
    pub shards: Vec<(Shard, Vec<VolumeCommits>)>,
    /// Commits that the sequencer has forgotten. Freeing them is too slow to do under its lock.
    pub forgotten: Vec<Arc<Commit>>,
}

impl Sequencer {
    /// Starts to carry a shard, from the heads in its segments or the damage that hides them.
    pub fn carry(
        &mut self,
        shard: Shard,
        tenure: Tenure,
        history: Arc<ShardHistory>,
        catalog: Result<Vec<(VolumeName, Head)>>,
    ) {
        let damage = catalog.as_ref().err().cloned();
        let heads = catalog.into_iter().flatten();
        let volumes = Volumes::compacted_at(heads);
        let carried = Carried {
            tenure,
            history,
            volumes,
            open: true,
            is_closing: false,
            damage,
            fenced_uploads: Default::default(),
            counts: ShardCounts::default(),
            news: Default::default(),
        };
        assert!(self.shards.insert(shard, carried).is_none(), "a shard is carried once");
    }

    /// Takes in the next commit that earlier sequencers left in the log. Returns false if it fits
    /// no history, and then its slot must be kept.
    pub fn recover(&mut self, (name, commit): VolumeCommit) -> bool {
        let Ok(shard) = self.open_shard(name.shard()) else { return false };
        let volume = shard.volume(&name);
        assert_eq!(volume.durable, volume.tip().lsn, "the log is replayed before any new commit");
        if commit.lsn() <= volume.compacted {
            return true;
        }
        if !commit.follows(&volume.tip()) {
            return false;
        }
        volume.durable = commit.lsn();
        let weight_bytes = commit.weight_bytes();
        volume.recent.push(commit);
        volume.uncut_bytes += weight_bytes;
        self.uncompacted_bytes += weight_bytes;
        true
    }

    /// Answers everything about a shard with `damage` from now on, unless it is damaged already.
    pub fn condemn(&mut self, shard: Shard, damage: Error) {
        let Some(shard) = self.shards.get_mut(&shard) else { return };
        shard.damage.get_or_insert(damage);
        for (name, volume) in &shard.volumes.awake {
            let tell = |link| (link, Reply::Condemned(name.clone()));
            self.replies.extend(volume.followers.all().map(tell));
        }
    }

    /// The shards that take questions.
    pub fn open_shards(&self) -> impl Iterator<Item = Shard> {
        self.shards.iter().filter(|(_, carried)| carried.open).map(|(shard, _)| *shard)
    }

    /// The shards that have been condemned.
    pub fn damaged_shards(&self) -> impl Iterator<Item = Shard> {
        self.shards.iter().filter(|(_, carried)| carried.damage.is_some()).map(|(shard, _)| *shard)
    }

    /// What a shard has been condemned for.
    pub fn damage(&self, shard: Shard) -> Option<&Error> {
        self.shards.get(&shard)?.damage.as_ref()
    }

    /// While this is set, the shard grants no [`Lock`], and tells the holders of reservations that those
    /// are wanted.
    pub fn set_closing(&mut self, shard: Shard, is_closing: bool) {
        match self.shards.get_mut(&shard) {
            Some(carried) if carried.is_closing != is_closing => carried.is_closing = is_closing,
            _ => return,
        }
        let names = Vec::from_iter(self.contended.iter().filter(|it| it.shard() == shard).cloned());
        names.iter().for_each(|name| self.serve_queue(name));
    }

    /// The locks that are held in these shards.
    pub fn locks(&self, shards: &[Shard]) -> Vec<(Shard, Lock)> {
        self.queues(shards).filter_map(|(shard, turns)| Some((shard, turns.lock()?))).collect()
    }

    /// For how much longer a node may count on one of those.
    pub fn leased_for(&self, shards: &[Shard]) -> Duration {
        let until = self.queues(shards).filter_map(|(_, turns)| turns.leased_until()).max();
        until.unwrap_or_default().saturating_sub(self.now)
    }

    fn queues(&self, shards: &[Shard]) -> impl Iterator<Item = (Shard, &Turns)> {
        self.contended.iter().filter_map(move |name| {
            let shard = Some(name.shard()).filter(|it| shards.contains(it))?;
            Some((shard, &self.shards.get(&shard)?.volumes.awake.get(name)?.turns))
        })
    }

    /// Stops taking questions about a shard. Its queued commits still become durable.
    pub fn close(&mut self, shard: Shard) {
        let Some(shard) = self.shards.get_mut(&shard) else { return };
        shard.open = false;
        let waiting: Vec<_> =
            shard.volumes.awake.values_mut().flat_map(|v| v.turns.dissolve()).collect();
        waiting.into_iter().for_each(|asker| self.answer(asker, Ok(Answer::NotHere)));
    }

    /// Takes questions about a shard that has been closed since it came.
    pub fn open(&mut self, shard: Shard) {
        self.shards.entry(shard).and_modify(|carried| carried.open = true);
    }

    /// Forgets a closed shard whose commits are all in segments.
    pub fn give_up(&mut self, shard: Shard) {
        let given = self.shards.remove(&shard).expect("only a carried shard is given up");
        assert!(!given.open, "a shard is closed before it moves");
        let is_compacted = |volume: &Volume| volume.compacted == volume.tip().lsn;
        assert!(
            given.volumes.awake.values().all(is_compacted),
            "a shard moves only when compacted"
        );
    }

    /// Refuses the commit of an upload from now on, as later tenures do. Returns false if it has been
    /// accepted, and the segments do not have it yet.
    pub fn fence_upload(&mut self, shard: Shard, nonce: u64) -> bool {
        let Some(shard) = self.shards.get_mut(&shard) else { return false };
        let is_accepted = shard.volumes.awake.values().any(|volume| {
            let mut commits = volume.recent.between(volume.compacted, volume.tip().lsn);
            commits.any(|commit| commit.changes.bulk().is_some_and(|bulk| bulk.nonce == nonce))
        });
        if !is_accepted {
            shard.fenced_uploads.insert(nonce);
        }
        !is_accepted
    }

    /// Forgets a shard's commits that are in segments, as retention may have dropped them there. A
    /// quiet lane would otherwise keep them, and send them to a follower that returns.
    pub fn forget_compacted(&mut self, shard: Shard) -> Vec<Arc<Commit>> {
        let mut forgotten = Vec::new();
        let carried = self.shards.get_mut(&shard).into_iter();
        for volume in carried.flat_map(|carried| carried.volumes.awake.values_mut()) {
            volume.recent.move_through(volume.forgettable(), &mut forgotten);
        }
        forgotten
    }

    /// Memory in durable commits that are not in segments yet.
    pub fn uncompacted_bytes(&self) -> usize {
        self.uncompacted_bytes
    }

    /// What to compact next. What the last compaction covered is forgotten only now, as most
    /// bases and most returning followers lie in it.
    pub fn cut(&mut self) -> Cut {
        let mut forgotten = Vec::new();
        self.kept_bytes = 0;
        let mut runs = |carried: &mut Carried| {
            let mut runs = Vec::new();
            for (name, volume) in &mut carried.volumes.awake {
                volume.recent.move_through(volume.forgettable(), &mut forgotten);
                volume.cut_bytes += mem::take(&mut volume.uncut_bytes);
                if volume.compacted < volume.durable {
                    let commits = volume.recent.between(volume.compacted, volume.durable).cloned();
                    runs.push((name.clone(), commits.collect::<Vec<_>>()));
                }
            }
            runs.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            runs
        };
        let shards = self.shards.iter_mut().map(|(shard, carried)| (*shard, runs(carried)));
        let shards = shards.filter(|(_, runs)| !runs.is_empty()).collect();
        Cut { slots: self.pipeline.durable(), shards, forgotten }
    }

    /// The manifest now lists `history`, which reaches to these LSNs of the last cut.
    pub fn compacted(
        &mut self,
        shard: Shard,
        history: Arc<ShardHistory>,
        upto: &[(VolumeName, Lsn)],
    ) {
        let Some(shard) = self.shards.get_mut(&shard) else { return };
        shard.history = history;
        for (name, lsn) in upto {
            let volume = shard.volume(name);
            assert!(volume.compacted <= *lsn, "segments never lose a commit");
            assert!(*lsn <= volume.durable, "only durable commits are compacted");
            self.kept_bytes += volume.cut_bytes;
            self.uncompacted_bytes -= mem::take(&mut volume.cut_bytes);
            volume.compacted = *lsn;
            self.locates.sent_bytes = 0;
        }
    }
}
