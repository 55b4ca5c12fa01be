//! How long each volume's history is kept.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::VolumeName;

/// A retention, or `None` for ever.
pub type Period = Option<Duration>;

/// The operator's settings. The default keeps everything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Periods {
    /// That of a volume with none of the prefixes.
    pub usual: Period,
    /// The longest prefix of a volume's name decides.
    pub by_prefix: BTreeMap<String, Period>,
}

impl Periods {
    /// That of one volume.
    pub fn of(&self, volume: &VolumeName) -> Period {
        let name = volume.as_str();
        let own = (1..=name.len()).rev().find_map(|end| self.by_prefix.get(name.get(..end)?));
        *own.unwrap_or(&self.usual)
    }

    /// The shortest that any volume can have.
    pub fn shortest(&self) -> Period {
        self.by_prefix.values().chain([&self.usual]).flatten().min().copied()
    }
}
