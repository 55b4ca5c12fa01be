//! Which of a client's nodes serves a volume now. No I/O.
//!
//! The first node serves them all. While it is away the others share them, as one alone would have
//! twice its load, with none of the pages cached.

use fencepost_core::Shard;

pub struct Choice {
    /// The shards below this number are with the first node.
    at_home: usize,
    /// For each of the other nodes, whether it has failed since the first did.
    has_failed: Vec<bool>,
}

impl Choice {
    pub fn new(nodes: usize) -> Self {
        Self { at_home: Shard::COUNT, has_failed: vec![false; nodes - 1] }
    }

    pub fn node_for(&self, shard: usize) -> usize {
        let spares = self.has_failed.len();
        let mut order = (shard..shard + spares).map(|place| place % spares);
        let spare = (shard >= self.at_home).then(|| order.find(|spare| !self.has_failed[*spare]));
        spare.flatten().map_or(0, |spare| 1 + spare)
    }

    pub fn is_away(&self) -> bool {
        self.at_home < Shard::COUNT
    }

    /// Once every node has failed, a new round begins.
    pub fn failed(&mut self, node: usize) {
        match node.checked_sub(1) {
            None => self.at_home = 0,
            Some(spare) => self.has_failed[spare] = self.is_away(),
        }
        if self.has_failed.iter().all(|has_failed| *has_failed) {
            *self = Self::new(1 + self.has_failed.len());
        }
    }

    /// Gives the first node one shard back. If others have failed too it gets them all, as the few
    /// that are left are probably overloaded.
    pub fn return_shard(&mut self) {
        self.at_home += 1;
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
