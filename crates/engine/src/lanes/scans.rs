//! Reads segments for the sequencer, when a proposal's base is older than its memory.

use std::sync::Arc;

use fencepost_core::{Error, Result};
use fencepost_history::Priority;
use fencepost_log::Manifest;
use fencepost_sequencer::{ScanStep, Wanted};

use super::Running;

/// The commits read in one step. History stops sooner if they are large.
const STEP_COMMITS: usize = 8192;

impl Running {
    /// Carries out one step of a scan.
    pub(super) async fn scan(self: Arc<Self>, mut step: ScanStep) {
        let outcome = self.read_step(&mut step).await;
        self.with(|core| core.sequencer.scan_done(step, outcome));
    }

    async fn read_step(&self, step: &mut ScanStep) -> Result<()> {
        let (history, segments) = (&self.env.history, step.history.clone());
        let volume = step.volume().clone();
        // Most bases are only just out of memory. Longer scans share the budget of feeds that are
        // behind, so that they cannot crowd out reads.
        let priority = if step.is_first() { Priority::Live } else { Priority::CatchUp };
        let limit = match step.wanted() {
            Some(Wanted { after, pages, cuts_below }) => {
                let first = history.first_change(&segments, &volume, after, &pages, cuts_below);
                step.skip_to(first.await?);
                1
            }
            None => STEP_COMMITS,
        };
        let commits = match history.commits(&segments, &volume, step.after(), limit, priority).await
        {
            Err(expired @ Error::Expired { .. }) => {
                let receipts = history.receipts(&segments, &volume, step.after()).await?;
                step.pass_erased(&receipts);
                return if receipts.is_empty() { Err(expired) } else { Ok(()) };
            }
            commits => commits?,
        };
        if commits.is_empty() {
            let reason = format!("its segments end before LSN {} of {volume}", step.upto);
            return Err(Error::damaged(Manifest::key(self.lane), reason));
        }
        step.extend(&commits);
        Ok(())
    }
}
