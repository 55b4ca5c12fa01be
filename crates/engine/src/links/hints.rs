//! What one link to a lane leaves behind for finding the next.

use fencepost_log::Epoch;

use crate::transport::{Path, Report};

/// How a link ended.
pub enum Ending {
    /// The lane has ended there. The node named, if any, should take it.
    Goodbye(Option<String>),
    Silent,
    Closed,
}

/// What a node knows of a lane that it has no link to.
#[derive(Clone, Default)]
pub struct Hints {
    /// The last epoch known, and its sequencer.
    pub sequencer: Option<(Epoch, String)>,
    /// The last counter that its manifest is known to have had in that epoch.
    pub counter: u64,
    /// Who is expected to take over, in order.
    pub heirs: Vec<String>,
    /// The nodes to ask about the lane, the heirs among them.
    pub watchers: Vec<String>,
    /// How many nodes the lane had.
    pub members: usize,
    /// Whether it was last said to be full.
    pub was_full: bool,
    /// The epoch that this node had a direct link to.
    pub direct: Option<Epoch>,
    /// The epoch whose link fell silent.
    pub silent: Option<Epoch>,
    /// An epoch whose sequencer has said that it no longer runs the lane.
    pub abandoned: Option<Epoch>,
    /// Whether the last search found no peer at all.
    pub isolated: bool,
}

impl Hints {
    pub fn after_link(report: &Report, path: Path, ending: Ending) -> Self {
        let epoch = Some(report.epoch);
        let mut hints = Self {
            sequencer: Some((report.epoch, report.sequencer.clone())),
            counter: report.counter,
            heirs: report.standby.iter().chain(&report.deputies).cloned().collect(),
            watchers: report.watchers().cloned().collect(),
            members: report.members,
            was_full: report.load.is_full,
            direct: epoch.filter(|_| path == Path::Direct),
            silent: epoch.filter(|_| matches!(ending, Ending::Silent)),
            ..Self::default()
        };
        if let Ending::Goodbye(successor) = ending {
            hints.abandoned = epoch;
            hints.put_first(successor);
        }
        hints
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.sequencer.as_ref().map(|(epoch, _)| *epoch)
    }

    /// Takes in who runs an epoch, and says whether that was news.
    pub fn learn(&mut self, epoch: Epoch, sequencer: Option<&String>) -> bool {
        let is_news = self.epoch().is_none_or(|known| known.number < epoch.number);
        if is_news {
            (self.sequencer, self.heirs) = (sequencer.map(|at| (epoch, at.clone())), Vec::new());
            self.counter = 0;
        }
        is_news
    }

    pub fn put_first(&mut self, heir: Option<String>) {
        let Some(heir) = heir else { return };
        for nodes in [&mut self.heirs, &mut self.watchers] {
            nodes.retain(|node| *node != heir);
            nodes.insert(0, heir.clone());
        }
    }
}
