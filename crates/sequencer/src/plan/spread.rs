//! Deals shards out to lanes, and lanes to hubs.

use std::collections::BTreeMap;

use fencepost_core::{Lane, Shard};

use super::{LaneLoad, Plan, weights::ByShard};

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
    hubs: &[String],
    wanted: usize,
) -> Option<Plan> {
    let kept = &lanes[..wanted.min(lanes.len())];
    let mut open = new_lanes(kept, hubs, wanted - kept.len());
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

/// New homes for all lanes that can have a better one: a hub with fewer other lanes, or else one that is
/// not shunned. Each change pauses sales, so they all go at once.
pub(super) fn better_homes(
    lanes: &[LaneLoad],
    hubs: &[String],
    shunned: &[String],
) -> BTreeMap<Lane, String> {
    let mut lanes = Vec::from_iter(lanes.iter().filter(|lane| hubs.contains(&lane.node)));
    // The last of equals goes first, which matters when good hubs are few.
    lanes.sort_by(|a, b| a.load.late_trips_share.total_cmp(&b.load.late_trips_share));
    let mut homes = Vec::from_iter(lanes.iter().map(|lane| (lane.lane, &lane.node)));
    let pass_one = || {
        let held = |hub: &String| homes.iter().filter(|(_, node)| *node == hub).count();
        let cost = |hub: &String, arriving| (held(hub) + arriving, shunned.contains(hub));
        let best = hubs.iter().min_by_key(|hub| cost(hub, 1))?;
        let worst = (0..homes.len()).max_by_key(|place| cost(homes[*place].1, 0))?;
        let (lane, node) = homes[worst];
        (cost(best, 1) < cost(node, 0)).then(|| {
            homes[worst] = (lane, best);
            (lane, best.clone())
        })
    };
    BTreeMap::from_iter(std::iter::from_fn(pass_one))
}

/// So many unused lanes, each on the first hub that has the fewest.
fn new_lanes(kept: &[LaneLoad], hubs: &[String], count: usize) -> Vec<(Lane, String)> {
    let mut counts = lane_counts(kept, hubs);
    let unused = Lane::all().filter(|lane| kept.iter().all(|used| used.lane != *lane));
    let place = |lane| {
        let (hub, count) = counts.iter_mut().min_by_key(|(_, count)| *count)?;
        *count += 1;
        Some((lane, hub.to_string()))
    };
    unused.take(count).filter_map(place).collect()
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

fn lane_counts<'a>(lanes: &[LaneLoad], hubs: &'a [String]) -> Vec<(&'a str, usize)> {
    let count = |hub: &String| lanes.iter().filter(|lane| lane.node == *hub).count();
    hubs.iter().map(|hub| (hub.as_str(), count(hub))).collect()
}

fn shards_of(lane: &LaneLoad) -> Vec<Shard> {
    lane.load.shards.iter().map(|(shard, _)| *shard).collect()
}

fn sum(shards: &[Shard], loads: &ByShard) -> f64 {
    shards.iter().map(|shard| loads[shard.index()]).sum()
}
