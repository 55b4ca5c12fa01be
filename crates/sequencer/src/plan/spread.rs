//! Deals shards out to lanes, and lanes to hubs.

use std::collections::BTreeMap;

use fencepost_core::{Lane, Shard};

use super::{LaneLoad, Plan, weights::ByShard, zones::Zones};

/// The shards of each lane.
type Deal = BTreeMap<Lane, Vec<Shard>>;

/// A lane keeps its shards up to this many times the mean load.
const EVEN_ENOUGH: f64 = 1.06;
/// With as many lanes as before, shards move only if the busiest lane is left with at most this
/// share of its load. Otherwise noise would keep them moving.
const WORTH_AT: f64 = 0.85;

/// The load of a lane's shards.
pub(super) fn share(lane: &LaneLoad, loads: &ByShard) -> f64 {
    sum(&shards_of(lane), loads)
}

/// The same of the busiest lane.
pub(super) fn busiest(lanes: &[LaneLoad], loads: &ByShard) -> f64 {
    lanes.iter().map(|lane| share(lane, loads)).fold(0.0, f64::max)
}

/// Evens the shards out over `wanted` lanes, and moves few.
pub(super) fn spread(
    lanes: &[LaneLoad],
    loads: &ByShard,
    placing: &Placing<'_>,
    wanted: usize,
) -> Option<Plan> {
    let kept = &lanes[..wanted.min(lanes.len())];
    let mut open = placing.new_lanes(kept, wanted - kept.len());
    let mut deal: Deal = open.iter().map(|(lane, _)| (*lane, Vec::new())).collect();
    let enough = loads.iter().sum::<f64>() / wanted as f64 * EVEN_ENOUGH;
    let heaviest_first = |a: &Shard, b: &Shard| loads[b.index()].total_cmp(&loads[a.index()]);
    let mut loose = Vec::new();
    for (index, lane) in lanes.iter().enumerate() {
        let (mut shards, mut own) = (shards_of(lane), Vec::new());
        shards.sort_by(heaviest_first);
        for shard in shards {
            // A kept lane keeps its busiest shard, which would be as busy anywhere else. So the
            // first lane always has one.
            let fits = own.is_empty() || sum(&own, loads) + loads[shard.index()] <= enough;
            if index < wanted && fits { own.push(shard) } else { loose.push(shard) }
        }
        deal.extend((index < wanted).then_some((lane.lane, own)));
    }
    loose.sort_by(heaviest_first);
    for shard in loose {
        deal.values_mut().min_by(|a, b| sum(a, loads).total_cmp(&sum(b, loads)))?.push(shard);
    }
    while relieve_busiest(&mut deal, loads, enough).is_some() {}
    let most = deal.values().map(|shards| sum(shards, loads)).fold(0.0, f64::max);
    if wanted == lanes.len() && most > busiest(lanes, loads) * WORTH_AT {
        return None;
    }
    open.retain(|(lane, _)| !deal[lane].is_empty());
    let moves = moves(lanes, &deal);
    (!moves.is_empty()).then_some(Plan::Move { open, moves })
}

/// Chooses hubs for lanes.
pub(super) struct Placing<'a> {
    /// The best first.
    pub hubs: &'a [String],
    pub shunned: &'a [String],
    pub zones: &'a Zones<'a>,
}

/// Lanes, each with its hub.
type Homes<'a> = Vec<(Lane, &'a String)>;

impl<'a> Placing<'a> {
    /// New homes for all lanes that can have a better one: a hub with fewer other lanes, or else one that is
    /// not shunned. Each change pauses sales, so they all go at once.
    pub fn better_homes(&self, lanes: &'a [LaneLoad]) -> BTreeMap<Lane, String> {
        let mut lanes = Vec::from_iter(lanes.iter().filter(|lane| self.hubs.contains(&lane.node)));
        // The last of equals goes first, which matters when good hubs are few.
        lanes.sort_by(|a, b| a.load.late_trips_share.total_cmp(&b.load.late_trips_share));
        let mut homes = Vec::from_iter(lanes.iter().map(|lane| (lane.lane, &lane.node)));
        let pass_one = || {
            let worst = (0..homes.len()).max_by_key(|place| self.cost(homes[*place].1, &homes))?;
            let (lane, node) = homes[worst];
            let best = self.best(&homes, Some(lane))?;
            let (held, is_shunned) = self.cost(best, &homes);
            ((held + 1, is_shunned) < self.cost(node, &homes)).then(|| {
                homes[worst] = (lane, best);
                (lane, best.clone())
            })
        };
        BTreeMap::from_iter(std::iter::from_fn(pass_one))
    }

    /// So many unused lanes, each on the best hub.
    fn new_lanes(&self, kept: &'a [LaneLoad], count: usize) -> Vec<(Lane, String)> {
        let mut homes = Vec::from_iter(kept.iter().map(|lane| (lane.lane, &lane.node)));
        let unused = Lane::all().filter(|lane| kept.iter().all(|used| used.lane != *lane));
        let place = |lane| {
            let hub = self.best(&homes, None)?;
            homes.push((lane, hub));
            Some((lane, hub.clone()))
        };
        unused.take(count).filter_map(place).collect()
    }

    /// Of the cheapest hubs, the first in a zone with the fewest lanes beside the one that is `moving`.
    fn best(&self, homes: &Homes<'_>, moving: Option<Lane>) -> Option<&'a String> {
        let staying = || homes.iter().filter(|(lane, _)| Some(*lane) != moving).map(|it| it.1);
        self.hubs
            .iter()
            .min_by_key(|hub| (self.cost(hub, homes), self.zones.beside(hub, staying())))
    }

    fn cost(&self, hub: &String, homes: &Homes<'_>) -> (usize, bool) {
        (homes.iter().filter(|(_, node)| *node == hub).count(), self.shunned.contains(hub))
    }
}

/// Swaps a shard of the busiest lane for a lighter one or for none, if that lane has more than
/// `enough` and the swap helps. The first shard of each lane stays.
fn relieve_busiest(deal: &mut Deal, loads: &ByShard, enough: f64) -> Option<()> {
    let sums: Vec<_> = deal.iter().map(|(lane, shards)| (*lane, sum(shards, loads))).collect();
    let (from, most) = sums.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1))?;
    let mut best = (most * 0.99, None);
    for given in deal[&from].iter().skip(1).filter(|_| most > enough) {
        for (to, load) in sums.iter().filter(|(to, _)| *to != from) {
            for taken in deal[to].iter().skip(1).map(Some).chain([None]) {
                let shift = loads[given.index()] - taken.map_or(0.0, |taken| loads[taken.index()]);
                let higher = (most - shift).max(load + shift);
                if higher < best.0 {
                    best = (higher, Some((*given, *to, taken.copied())));
                }
            }
        }
    }
    let (given, to, taken) = best.1?;
    for (lane, leaving, coming) in [(from, Some(given), taken), (to, taken, Some(given))] {
        let shards = deal.get_mut(&lane)?;
        shards.retain(|shard| Some(*shard) != leaving);
        shards.extend(coming);
    }
    Some(())
}

fn moves(lanes: &[LaneLoad], deal: &Deal) -> BTreeMap<Lane, Vec<(Shard, Lane)>> {
    let transfers = |lane: &LaneLoad| {
        let own = shards_of(lane);
        let others = deal.iter().filter(|(to, _)| **to != lane.lane);
        let dealt = others.flat_map(|(to, shards)| shards.iter().map(|shard| (*shard, *to)));
        (lane.lane, Vec::from_iter(dealt.filter(|(shard, _)| own.contains(shard))))
    };
    lanes.iter().map(transfers).filter(|(_, transfers)| !transfers.is_empty()).collect()
}

fn shards_of(lane: &LaneLoad) -> Vec<Shard> {
    lane.load.shards.iter().map(|(shard, _)| *shard).collect()
}

fn sum(shards: &[Shard], loads: &ByShard) -> f64 {
    shards.iter().map(|shard| loads[shard.index()]).sum()
}
