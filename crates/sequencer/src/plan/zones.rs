//! Keeps the lanes spread over zones, so that the loss of one stops no more than its share of them.

use std::collections::BTreeMap;

use fencepost_core::Lane;
use fencepost_wire::Zone;

use super::{Hub, LaneLoad};

/// The zones must be uneven for so many looks in a row before a lane moves for that alone. A zone that
/// has just come back has its caches to fill, and may be lost again.
const UNEVEN_LOOKS: u32 = 60;

/// The zone of each hub.
pub(super) struct Zones<'a>(BTreeMap<&'a str, &'a Zone>);

impl<'a> Zones<'a> {
    pub fn of(hubs: &'a [Hub]) -> Self {
        Self(hubs.iter().map(|hub| (hub.address.as_str(), &hub.zone)).collect())
    }

    /// How many of `nodes` are in this hub's zone. The hubs that name none count as one zone.
    pub fn beside<'n>(&self, hub: &str, nodes: impl Iterator<Item = &'n String>) -> usize {
        let zone = self.0.get(hub);
        nodes.filter(|node| self.0.get(node.as_str()) == zone).count()
    }

    fn is_named(&self, hub: &str) -> bool {
        self.0.get(hub).is_some_and(|zone| zone.name().is_some())
    }

    /// New homes among the idle ones of `good`, until no zone has two lanes more than another could take.
    fn evened(&self, lanes: &[LaneLoad], good: &[String]) -> BTreeMap<Lane, String> {
        let named = lanes.iter().filter(|lane| self.is_named(&lane.node));
        let mut homes = BTreeMap::from_iter(named.map(|lane| (lane.lane, &lane.node)));
        let mut idle = Vec::from_iter(good.iter().filter(|hub| self.is_named(hub)));
        idle.retain(|hub| lanes.iter().all(|lane| lane.node != **hub));
        let pass_one = || {
            let beside = |hub: &str| self.beside(hub, homes.values().copied());
            let best = (0..idle.len()).min_by_key(|place| beside(idle[*place]))?;
            // The last of equals goes, so the first lane and its planner stay.
            let (&lane, &node) = homes.iter().max_by_key(|(_, node)| beside(node))?;
            (beside(idle[best]) + 1 < beside(node)).then(|| {
                homes.insert(lane, idle[best]);
                (lane, idle.remove(best).clone())
            })
        };
        BTreeMap::from_iter(std::iter::from_fn(pass_one))
    }
}

/// For how many looks in a row the zones could have been more even.
#[derive(Default)]
pub(super) struct Balance(u32);

impl Balance {
    /// The hand-overs that are due for the zones' sake.
    pub fn look(
        &mut self,
        zones: &Zones<'_>,
        lanes: &[LaneLoad],
        good: &[String],
    ) -> BTreeMap<Lane, String> {
        let homes = zones.evened(lanes, good);
        self.0 = if homes.is_empty() { 0 } else { self.0 % UNEVEN_LOOKS + 1 };
        if self.0 == UNEVEN_LOOKS { homes } else { BTreeMap::new() }
    }
}
