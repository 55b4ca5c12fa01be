//! Hands the followers of busy volumes to [relays](crate::relays), and tells them what they await.

use std::collections::BTreeSet;

use fencepost_core::VolumeName;
use fencepost_wire::Zone;

use super::Sequencer;
use crate::{FanOut, LinkId, Reply};

/// An odd number with well-mixed bits, to order links differently for each volume.
const SCRAMBLE: u64 = 0x9E37_79B9_7F4A_7C15;

impl Sequencer {
    /// Gives relays to smaller and quieter volumes than is worth it, as tests need.
    pub fn set_fan_out(&mut self, fan_out: FanOut) {
        self.fan_out = fan_out;
    }

    /// Notes whether a link's node runs lanes, and so has no packets to spare for relaying.
    pub fn set_has_lanes(&mut self, link: LinkId, has_lanes: bool) {
        self.relaying.entry(link).or_default().has_lanes = has_lanes;
    }

    /// Notes the zone of a link's node.
    pub fn set_zone(&mut self, link: LinkId, zone: Zone) {
        self.nodes.set_zone(link, zone);
    }

    pub(super) fn assign_relays(&mut self, name: &VolumeName) {
        let is_link_full = self.is_congested();
        let shard = self.shards.get_mut(&name.shard()).expect("the volume was just found in it");
        let volume = shard.volume(name);
        let lot = volume.head().checksum.0.iter().fold(0, |lot, byte| lot << 8 | u64::from(*byte));
        let rank = |link: LinkId| {
            let is_behind = !self.outflows.get(&link)?.backlogs.is_empty();
            let has_lanes = self.relaying.get(&link).is_some_and(|node| node.has_lanes);
            let rank = (is_behind, has_lanes, (link.0 ^ lot).wrapping_mul(SCRAMBLE));
            self.addresses.contains_key(&link).then_some(rank)
        };
        // Each zone has relays of its own, so a commit crosses to it once for each of those. And a
        // lost zone takes no other zone's relay with it.
        let (zone_of, mut assigned) = (|link| self.nodes.zone_of(link), Vec::new());
        for zone in BTreeSet::from_iter(volume.followers.direct().iter().copied().map(zone_of)) {
            let rank = |link| rank(link).filter(|_| zone_of(link) == zone);
            assigned.extend(volume.followers.assign(self.now, self.fan_out, rank));
        }
        // Each turn's grant queues behind the commits of the turn before. Elsewhere one more hop does harm.
        if is_link_full && volume.turns.holders().1 > self.fan_out.followers {
            assigned.extend(volume.followers.gather(self.now, self.fan_out, rank));
        }
        for (link, relay) in assigned {
            self.replies.push((link, Reply::Relay(name.clone(), self.addresses[&relay].clone())));
            let relayed = &mut self.relaying.entry(link).or_default().volumes;
            if !relayed.contains(name) {
                relayed.push(name.clone());
            }
        }
    }

    /// A [`Reply::Fresh`]. The link's own order vouches only for the commits that travel on it.
    pub(super) fn proof(&mut self, link: LinkId) -> Reply {
        let mut heads = Vec::new();
        if let Some(Relaying { volumes, .. }) = self.relaying.get_mut(&link) {
            volumes.retain(|name| {
                let volume = self.shards.get(&name.shard()).and_then(|s| s.volumes.awake.get(name));
                let relayed = volume.filter(|volume| volume.followers.is_relayed(link));
                relayed.inspect(|volume| heads.push((name.clone(), volume.durable))).is_some()
            });
        }
        Reply::Fresh(heads)
    }
}

/// One link's part in relaying.
#[derive(Default)]
pub(super) struct Relaying {
    pub has_lanes: bool,
    /// Those that it follows through relays, and perhaps some that it no longer does.
    volumes: Vec<VolumeName>,
}
