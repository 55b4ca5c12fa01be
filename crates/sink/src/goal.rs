//! When a sink with `--once` is done, and whether it has succeeded. It is the same for every target.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use fencepost_client::{Client, Lsn, Trouble, VolumeName};

use super::{Settings, follow_heads};

pub const STOPPED: &str =
    "it was stopped before every commit was written; the next start goes on from there";

/// The default is that of a sink which runs until it is stopped.
#[derive(Default)]
pub struct Goal {
    is_once: bool,
    /// The heads that it has yet to reach.
    awaited: BTreeMap<VolumeName, Lsn>,
    /// Those of them that it cannot reach.
    stuck: BTreeMap<VolumeName, Trouble>,
}

impl Goal {
    pub async fn of(settings: &Settings, client: &Client) -> fencepost_client::Result<Self> {
        if !settings.once {
            return Ok(Self::default());
        }
        let heads = follow_heads(client, settings.heads()).await?;
        let awaited = heads.cursors().map(|(name, lsn)| (name.clone(), lsn)).collect();
        Ok(Self { is_once: true, awaited, ..Self::default() })
    }

    /// Notes where a new feed starts, which reports all troubles anew.
    pub fn start<'v>(&mut self, cursors: impl Iterator<Item = (&'v VolumeName, Lsn)>) {
        self.stuck.clear();
        cursors.for_each(|(volume, lsn)| self.arrive(volume, lsn));
    }

    pub fn arrive(&mut self, volume: &VolumeName, lsn: Lsn) {
        if self.awaited.get(volume).is_some_and(|head| *head <= lsn) {
            self.awaited.remove(volume);
        }
        self.stuck.remove(volume);
    }

    /// For a commit that had arrived, and that the target did not take.
    pub fn await_again(&mut self, volume: &VolumeName, lsn: Lsn) {
        if self.is_once {
            self.awaited.entry(volume.clone()).or_insert(lsn);
        }
    }

    /// Warns of it.
    pub fn note_trouble(&mut self, trouble: &Trouble) {
        let hint = "the other volumes go on, and `fencepost skip` moves past it";
        tracing::warn!("{trouble}; {hint}");
        if self.awaited.contains_key(&trouble.volume) {
            self.stuck.insert(trouble.volume.clone(), trouble.clone());
        }
    }

    pub fn is_done(&self) -> bool {
        self.is_once && self.awaited.len() == self.stuck.len()
    }

    pub fn verdict(&self) -> Result<()> {
        if let Some(first) = self.stuck.values().next() {
            bail!("not every commit was written ({} waiting): {first}", self.stuck.len());
        }
        ensure!(self.awaited.is_empty(), STOPPED);
        Ok(())
    }
}
