//! How long each volume's history is kept.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Head, Lsn, VolumeName};

/// A retention, or `None` for ever.
pub type Period = Option<Duration>;

/// The operator's settings. The default keeps everything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Periods {
    /// That of a volume with none of the prefixes.
    pub usual: Period,
    /// The longest prefix of a volume's name decides.
    pub by_prefix: BTreeMap<String, Period>,
    /// The history before each of these states is to go, whatever its period.
    pub erased: BTreeMap<VolumeName, Head>,
}

impl Periods {
    /// A dry run's fork has this before its parent's name. It gets that parent's period, as it would
    /// otherwise keep a state that the operator means to erase.
    pub const DRY_RUN_PREFIX: &str = "fencepost-dry-run.";

    /// That of one volume.
    pub fn of(&self, volume: &VolumeName) -> Period {
        let set_for = |name: &str| {
            (1..=name.len()).rev().find_map(|end| self.by_prefix.get(name.get(..end)?))
        };
        let parents = volume.as_str().strip_prefix(Self::DRY_RUN_PREFIX).and_then(set_for);
        *parents.or_else(|| set_for(volume.as_str())).unwrap_or(&self.usual)
    }

    /// That of a volume's history before `lsn`.
    pub fn before(&self, volume: &VolumeName, lsn: Lsn) -> Period {
        let is_erased = self.erased.get(volume).is_some_and(|state| lsn <= state.lsn);
        if is_erased { Some(Duration::ZERO) } else { self.of(volume) }
    }

    /// The shortest that any commit can have.
    pub fn shortest(&self) -> Period {
        let erased = (!self.erased.is_empty()).then_some(Duration::ZERO);
        self.by_prefix.values().chain([&self.usual, &erased]).flatten().min().copied()
    }

    /// Whether some commits may have another than the usual one.
    pub fn differ(&self) -> bool {
        !self.by_prefix.is_empty() || !self.erased.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dry_runs_fork_has_its_parents_period() {
        let minute = Some(Duration::from_secs(60));
        let periods =
            Periods { by_prefix: [("shop-7".into(), minute)].into(), ..Periods::default() };
        let of_fork = |shop| periods.of(&format!("fencepost-dry-run.{shop}").parse().unwrap());
        assert_eq!(["shop-7", "shop-8"].map(of_fork), [minute, None]);
    }
}
