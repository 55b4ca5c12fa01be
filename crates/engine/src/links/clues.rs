//! What one link to a lane leaves behind for finding the next.

use std::time::Duration;

use fencepost_log::Epoch;

use crate::config::Env;
use crate::transport::{Path, Report};

/// Silence that proves false makes a node this many times more patient at most, for this long.
const TOLERANCE_MAX: u32 = 8;
const TOLERANCE_LASTS: Duration = Duration::from_secs(30);

/// How a link ended.
pub enum Ending {
    /// The lane has ended there. The node named, if any, should take it.
    Goodbye(Option<String>),
    Silent,
    Closed,
}

/// What a node knows of a lane that it has no link to.
#[derive(Clone, Default)]
pub struct Clues {
    /// The last epoch known, and its sequencer.
    pub sequencer: Option<(Epoch, String)>,
    /// Who is expected to take over.
    pub successor: Option<String>,
    pub witnesses: Vec<String>,
    /// How many nodes the lane had.
    pub members: usize,
    /// The epoch for which this node is the standby, by a direct link's word.
    pub standby_for: Option<Epoch>,
    /// An epoch that this node should end at once.
    pub mandate: Option<Epoch>,
    /// An epoch whose sequencer has said that it no longer runs the lane.
    pub abandoned: Option<Epoch>,
    /// Whether a dial has failed.
    pub unreached: bool,
    /// Whether no witness answered.
    pub isolated: bool,
    /// The epoch whose direct link fell silent.
    silent: Option<Epoch>,
    tolerance: u32,
}

impl Clues {
    pub fn link_ended(
        &mut self,
        env: &Env,
        report: &Report,
        path: Path,
        ending: Ending,
        lasted: Duration,
    ) {
        let epoch = Some(report.epoch);
        let is_standby = env.is_me(report.standby.as_ref()) && path == Path::Direct;
        *self = Self {
            sequencer: Some((report.epoch, report.sequencer.clone())),
            successor: report.standby.clone(),
            witnesses: report.witnesses.clone(),
            members: report.members,
            standby_for: epoch.filter(|_| is_standby),
            silent: epoch.filter(|_| matches!(ending, Ending::Silent)),
            tolerance: if lasted < TOLERANCE_LASTS { self.tolerance } else { 1 },
            ..Self::default()
        };
        if let Ending::Goodbye(successor) = ending {
            self.mandate = epoch.filter(|_| env.is_me(successor.as_ref()));
            (self.successor, self.standby_for, self.abandoned) = (successor, None, epoch);
        }
    }

    /// By how much to stretch the limits on silence for a new link.
    pub fn tolerance_for(&mut self, report: &Report, path: Path) -> u32 {
        if path == Path::Inbox {
            return 1;
        }
        let was_false_alarm = self.silent == Some(report.epoch) && path == Path::Direct;
        self.tolerance = (self.tolerance << u32::from(was_false_alarm)).clamp(1, TOLERANCE_MAX);
        self.tolerance
    }
}
