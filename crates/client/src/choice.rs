//! Which of a client's nodes serves a volume now. No I/O.
//!
//! The first node serves them all. While it is away the others share them, as one alone would have
//! twice its load, with none of the pages cached.

use std::time::Duration;

use fencepost_core::Shard;

/// How often a client that has left its first node looks whether that one serves again.
pub const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How long it waits for the answer.
pub const PROBE_TIME_MAX: Duration = Duration::from_secs(5);
/// It gets its volumes back one shard at a time, as it may have to fetch their pages.
pub const RETURN_GAP: Duration = Duration::from_millis(200);

const _: () = assert!(Shard::COUNT == u64::BITS as usize);

/// Nodes are named by their place in the client's list.
pub struct Choice {
    /// A bit for each shard that is not with the first node.
    away: u64,
    /// For each of the other nodes, whether it has failed since the first did.
    has_failed: Vec<bool>,
}

impl Choice {
    /// All volumes start with the first of so many nodes.
    pub fn new(nodes: usize) -> Self {
        Self { away: 0, has_failed: vec![false; nodes - 1] }
    }

    /// The node to ask about a shard.
    pub fn node_for(&self, shard: usize) -> usize {
        let spares = self.has_failed.len();
        let mut order = (shard..shard + spares).map(|place| place % spares);
        let spare =
            (self.away >> shard & 1 == 1).then(|| order.find(|spare| !self.has_failed[*spare]));
        spare.flatten().map_or(0, |spare| 1 + spare)
    }

    /// Whether any shard is not with the first node.
    pub fn is_away(&self) -> bool {
        self.away != 0
    }

    /// Moves on from a node that failed a call about `shard`, and may be committing on others.
    pub fn blame(&mut self, node: usize, shard: usize, is_committing: bool) {
        // One slow volume must not send all to nodes where they are cold: under load, those would
        // then be slow too.
        if node == 0 && is_committing { self.send_away(shard) } else { self.failed(node) }
    }

    /// The first node has failed for this shard only.
    fn send_away(&mut self, shard: usize) {
        self.away |= u64::from(!self.has_failed.is_empty()) << shard;
    }

    /// Once every node has failed, a new round begins.
    fn failed(&mut self, node: usize) {
        match node.checked_sub(1) {
            None => self.away = u64::MAX,
            Some(spare) => self.has_failed[spare] = self.is_away(),
        }
        if self.has_failed.iter().all(|has_failed| *has_failed) {
            *self = Self::new(1 + self.has_failed.len());
        }
    }

    /// Gives the first node one shard back. If others have failed too it gets them all, as the few
    /// that are left are probably overloaded.
    pub fn return_shard(&mut self) {
        self.away &= self.away.wrapping_sub(1);
        if !self.is_away() || self.has_failed.contains(&true) {
            *self = Self::new(1 + self.has_failed.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(choice: &Choice) -> [usize; 5] {
        [0, 1, 2, 3, 4]
            .map(|node| (0..Shard::COUNT).filter(|s| choice.node_for(*s) == node).count())
    }

    #[test]
    fn the_others_share_the_first_nodes_volumes_until_it_returns() {
        let mut choice = Choice::new(5);
        choice.failed(3);
        assert_eq!(shares(&choice), [64, 0, 0, 0, 0]);
        choice.failed(0);
        assert_eq!(shares(&choice), [0, 16, 16, 16, 16]);
        (0..32).for_each(|_| choice.return_shard());
        assert_eq!(shares(&choice), [32, 8, 8, 8, 8]);
        choice.failed(2);
        assert_eq!(shares(&choice), [32, 8, 0, 16, 8]);
        choice.return_shard();
        assert_eq!(shares(&choice), [64, 0, 0, 0, 0]);
        choice.failed(0);
        assert_eq!(shares(&choice), [0, 16, 16, 16, 16]);
    }

    #[test]
    fn one_shard_can_be_away_alone() {
        let mut choice = Choice::new(5);
        choice.send_away(6);
        assert_eq!((shares(&choice), choice.node_for(6)), ([63, 0, 0, 1, 0], 3));
        choice.return_shard();
        assert!(!choice.is_away());
    }

    #[test]
    fn a_volume_tries_every_node_in_each_round() {
        for nodes in 1..5 {
            let mut choice = Choice::new(nodes);
            for _round in 0..2 {
                let fail = |_| {
                    let node = choice.node_for(5);
                    choice.failed(node);
                    node
                };
                let mut tried: Vec<_> = (0..nodes).map(fail).collect();
                tried.sort_unstable();
                assert_eq!(tried, Vec::from_iter(0..nodes));
            }
        }
    }
}
