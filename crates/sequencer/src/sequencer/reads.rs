//! What the sequencer tells readers. Only durable commits are shown.

use std::{collections::BTreeSet, sync::Arc};

use fencepost_core::{CommitId, Head, Lsn, Shard, Tenure, VolumeName};
use fencepost_wire::{Activity, encoding::Added, segments::ShardHistory};

use super::{Asker, Carried, Sequencer, deferred::Deferred};
use crate::{Answer, Bookmark, LinkId, Locate, Located, Reply, volume::Volume};

/// Enough to name one that has the pages when another has failed and a third is cold.
const WRITERS_NAMED: usize = 3;

impl Sequencer {
    /// The volume's head, if the lane still has its shard.
    pub(super) fn head(&self, name: &VolumeName) -> Option<Head> {
        Some(self.shards.get(&name.shard())?.volumes.peek(name, Volume::head).unwrap_or_default())
    }

    pub(super) fn list(
        &self,
        shard: Shard,
        prefix: &str,
        after: &str,
        limit: usize,
        deleted: bool,
    ) -> Vec<(VolumeName, Head)> {
        let is_listed = |head: Head| head.exists() || (deleted && head.deleted);
        let heads = self.shards[&shard].volumes.heads(prefix, after);
        let listed = heads.filter(|(_, head)| is_listed(*head)).take(limit);
        listed.map(|(name, head)| (name.clone(), head)).collect()
    }

    pub(super) fn news(&mut self, shard: Shard, prefix: &str, after: Option<Bookmark>) -> Answer {
        let Carried { news, tenure, volumes, .. } =
            self.shards.get_mut(&shard).expect("it is open");
        let (bookmark, moved) = news.since(after, *tenure, (self.now, self.time_of_day));
        let head = |name: &VolumeName| Some((name.clone(), volumes.peek(name, Volume::head)?));
        let heads = moved.map(|names| {
            let own = BTreeSet::from_iter(names.filter(|name| name.as_str().starts_with(prefix)));
            own.into_iter().filter_map(head).collect()
        });
        Answer::News(bookmark, heads)
    }

    pub(super) fn locate(&self, link: LinkId, locate: &Locate) -> Answer {
        let Some(shard) = self.shards.get(&locate.volume.shard()) else {
            return Answer::NotHere;
        };
        let bytes = self.answer_bytes(link);
        let located = |volume: &Volume| located(volume, &shard.history, locate, bytes);
        shard.volumes.peek(&locate.volume, located).unwrap_or(Answer::NotHere)
    }

    /// Each asker gets other ones first, so that no one node's link carries all copies. Nodes that run
    /// lanes come last, as all of a lane's sales would wait behind those. Before them come those of
    /// other zones.
    pub(super) fn writers(&mut self, name: &VolumeName, asker: LinkId) -> Answer {
        let Some(volume) = self.volume_mut(name) else { return Answer::Writers(Vec::new()) };
        let writers = volume.writers.clone();
        volume.writers.rotate_left(usize::from(writers.len() > WRITERS_NAMED));
        let is_heard =
            |link: &LinkId| self.outflows.get(link).is_some_and(|it| !it.is_silent(self.now));
        let others = writers.into_iter().filter(|link| *link != asker && is_heard(link));
        let mut others = Vec::from_iter(others);
        others.sort_by_key(|link| {
            let has_lanes = self.relaying.get(link).is_some_and(|node| node.has_lanes);
            (has_lanes, self.nodes.zone_of(*link).is_apart_from(self.nodes.zone_of(asker)))
        });
        let addresses = others.into_iter().filter_map(|link| self.addresses.get(&link).cloned());
        Answer::Writers(addresses.take(WRITERS_NAMED).collect())
    }

    pub(super) fn activity(&self, name: &VolumeName) -> Answer {
        let named = |links: Vec<LinkId>| {
            links.iter().filter_map(|link| self.addresses.get(link).cloned()).collect()
        };
        let activity = |volume: &Volume| {
            let (holders, waiting) = volume.turns.holders();
            let (homes, turn_holders) = (named(volume.homes.seated(self.now)), named(holders));
            let writers = named(volume.writers.to_vec());
            let waiting_nodes = Added(named(volume.turns.waiting_nodes()));
            Activity { homes, writers, turn_holders, waiting, waiting_nodes }
        };
        Answer::Activity(
            self.shards[&name.shard()].volumes.peek(name, activity).unwrap_or_default(),
        )
    }

    pub(super) fn homes(
        &mut self,
        name: &VolumeName,
        asker: LinkId,
        seats: usize,
        late_percent: Option<u8>,
    ) -> Answer {
        let Some(shard) = self.shards.get_mut(&name.shard()) else { return Answer::NotHere };
        let (tenure, volume, addresses) = (shard.tenure, shard.volume(name), &self.addresses);
        let zone_of = |link| addresses.contains_key(&link).then(|| self.nodes.zone_of(link));
        let links = volume.homes.claim(asker, seats, late_percent, self.now, zone_of);
        let homes = links.filter_map(|link| addresses.get(&link).cloned()).collect();
        Answer::Homes(homes, tenure, volume.head())
    }

    /// Tells all followers, as any of them may run the volume's next SQL.
    pub(super) fn want_rows(&mut self, name: &VolumeName) {
        let Some(volume) = self.volume_mut(name) else { return };
        let is_news = volume.homes.want_rows(volume.durable);
        let links = Vec::from_iter(volume.followers.all().filter(|_| is_news));
        self.replies.extend(links.into_iter().map(|link| (link, Reply::RowsWanted(name.clone()))));
    }

    /// It needs no lease: a deposed sequencer's tip still has all that was saved in its tenure.
    pub(super) fn recall(
        &mut self,
        name: &VolumeName,
        id: CommitId,
        of: Tenure,
        until: Lsn,
    ) -> Answer {
        let Some(shard) = self.shards.get_mut(&name.shard()) else { return Answer::NotHere };
        let (tenure, volume) = (shard.tenure, shard.volume(name));
        let tip = volume.tip().lsn;
        if tenure == of {
            volume.recalls.add(id, until, tip);
        }
        Answer::Recalled { tenure, durable: volume.durable, tip }
    }

    /// A node that is ahead has most likely had a successor's commits, as through a relay. So it is
    /// told that they are lost only with the proof that a head needs, and before any later head.
    pub(super) fn handle_follow(&mut self, asker: Asker, name: VolumeName, have: Option<Lsn>) {
        if self.open_shard(name.shard()).is_ok() && have > self.head(&name).map(|head| head.lsn) {
            self.defer(asker, 0, Deferred::Diverged(name));
        } else {
            self.follow(asker.link, name.clone(), have);
            if self.volume_mut(&name).is_some_and(|it| it.homes.are_rows_wanted(it.durable)) {
                self.replies.push((asker.link, Reply::RowsWanted(name)));
            }
        }
    }

    pub(super) fn follow(&mut self, link: LinkId, name: VolumeName, have: Option<Lsn>) {
        let (now, fan_out) = (self.now, self.fan_out);
        let Ok(shard) = self.open_shard(name.shard()) else { return };
        let volume = shard.volume(&name);
        let wants_no_relay = volume.followers.has_sound_relay(link, now);
        volume.followers.add(link);
        let have = have.filter(|have| volume.is_in_reach(*have));
        let from = have.and_then(|have| volume.recent.state_at(have));
        let from = from.unwrap_or_else(|| volume.head());
        let is_behind = volume.durable.since(from.lsn) >= fan_out.commits.into();
        let needs_relay = is_behind && !wants_no_relay && volume.followers.are_many(fan_out);
        let reply = Reply::Following(name.clone(), from, volume.durable);
        self.replies.push((link, reply));
        // After a takeover or a late relay, all followers come at once, and each would be sent the backlog.
        if needs_relay {
            self.assign_relays(&name);
        }
    }
}

fn located(volume: &Volume, history: &Arc<ShardHistory>, locate: &Locate, bytes: usize) -> Answer {
    // If the asker knows of an LSN that we do not, we have been deposed.
    if locate.upto > volume.durable {
        return Answer::NotHere;
    }
    let mut through = locate.after.max(volume.compacted).min(locate.upto);
    let (mut commits, mut weight_bytes) = (Vec::new(), 0);
    for commit in volume.recent.between(through, locate.upto) {
        if weight_bytes > bytes {
            break;
        }
        through = commit.lsn();
        if locate.pages.as_ref().is_none_or(|pages| commit.alters(pages)) {
            weight_bytes += commit.carried_bytes();
            commits.push(commit.clone());
        }
    }
    let (history, compacted) = (history.clone(), volume.compacted);
    Answer::Located(Located { history, compacted, commits, through })
}
