//! What a lane's nodes have said of themselves.

use std::collections::BTreeMap;

use fencepost_wire::Zone;

use crate::LinkId;

/// A node is starved if its tasks cannot run for this much of the time, beside twice the usual share.
const STARVED_PERCENT_MIN: u8 = 10;

#[derive(Default)]
struct Node {
    zone: Zone,
    late_percent: u8,
}

#[derive(Default)]
pub(crate) struct Nodes {
    nodes: BTreeMap<LinkId, Node>,
    unknown: Node,
    /// The median, as of the last tick.
    usual_late_percent: u8,
}

impl Nodes {
    pub fn set_zone(&mut self, link: LinkId, zone: Zone) {
        self.nodes.entry(link).or_default().zone = zone;
    }

    pub fn set_late_percent(&mut self, link: LinkId, late_percent: u8) {
        self.nodes.entry(link).or_default().late_percent = late_percent;
    }

    pub fn remove(&mut self, link: LinkId) {
        self.nodes.remove(&link);
    }

    pub fn tick(&mut self) {
        let mut percents = Vec::from_iter(self.nodes.values().map(|node| node.late_percent));
        let middle = percents.len() / 2;
        if !percents.is_empty() {
            self.usual_late_percent = *percents.select_nth_unstable(middle).1;
        }
    }

    pub fn zone_of(&self, link: LinkId) -> &Zone {
        &self.get(link).zone
    }

    /// Whether it is far shorter of CPU than most. Where all are short of it, none is starved.
    pub fn is_starved(&self, link: LinkId) -> bool {
        let least = self.usual_late_percent.saturating_mul(2).saturating_add(STARVED_PERCENT_MIN);
        self.get(link).late_percent >= least
    }

    fn get(&self, link: LinkId) -> &Node {
        self.nodes.get(&link).unwrap_or(&self.unknown)
    }
}
