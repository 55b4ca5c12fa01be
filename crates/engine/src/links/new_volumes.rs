//! The volumes that sequencers have lately reported as new.

use std::collections::VecDeque;

use fencepost_core::VolumeName;

/// A reader that is further behind lists the volumes instead.
const NAMES_MAX: usize = 4096;

#[derive(Default)]
pub struct NewVolumes {
    version: u64,
    /// One for each of the last versions.
    names: VecDeque<VolumeName>,
}

impl NewVolumes {
    /// Rises whenever there may be a new volume.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// `None` if there may be new volumes whose names are not known.
    pub fn add(&mut self, names: Option<Vec<VolumeName>>) {
        let Some(names) = names else {
            self.version += 1;
            return self.names.clear();
        };
        self.version += names.len() as u64;
        self.names.extend(names);
        self.names.drain(..self.names.len().saturating_sub(NAMES_MAX));
    }

    /// All volumes made after `version`, if they are known.
    pub fn since(&self, version: u64) -> Option<impl Iterator<Item = &VolumeName>> {
        let first = self.names.len().checked_sub((self.version - version) as usize)?;
        Some(self.names.range(first..))
    }
}
