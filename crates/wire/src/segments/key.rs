//! Positions in a segment.

use fencepost_core::{Lsn, VolumeName};
use serde::{Deserialize, Serialize};

/// The three kinds of content, in the order in which a segment holds them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Section {
    Log,
    Cuts,
    Pages,
}

/// A position within one volume's share of a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// In the log the commit's time, among pages the page's number, among cuts 0.
    pub place: u64,
    pub lsn: Lsn,
}

/// A position in a segment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub section: Section,
    pub volume: VolumeName,
    pub point: Point,
}
