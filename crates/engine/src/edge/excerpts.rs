//! Fetches the whole commits of a tip, for an attempt whose grant brought too little of them.

use std::sync::Arc;

use fencepost_core::{Commit, Error, Head, Result, VolumeName};
use fencepost_edge::View;
use fencepost_sequencer::{Answer, Question};

use super::{Transactions, drive::Entry};

impl Transactions {
    /// All the commits on top of a view's durable state, whole. After an excerpt that takes a round
    /// trip within the turn, so the volume's next turns are asked for with whole commits.
    pub(super) async fn whole_commits(
        self: &Arc<Self>,
        entry: &Entry,
        volume: &VolumeName,
        view: &View,
    ) -> Result<Arc<Vec<Arc<Commit>>>> {
        let Some((tip, _)) = view.excerpt.as_deref() else { return Ok(view.provisional.clone()) };
        tracing::debug!(%volume, "an excerpt was not enough");
        entry.note_short_excerpt(volume.clone());
        let mut commits = self.commits_to_tip(volume, view.durable, *tip).await?;
        commits.extend(view.provisional.iter().filter(|own| own.lsn() > tip.lsn).cloned());
        Ok(commits.into())
    }

    /// The commits from a durable state to a tip. Those that the sequencer has flushed and forgotten
    /// since it showed the tip come from the volume's history.
    async fn commits_to_tip(
        self: &Arc<Self>,
        volume: &VolumeName,
        mut state: Head,
        tip: Head,
    ) -> Result<Vec<Arc<Commit>>> {
        let lost = || state_is_gone("its sequencer has lost it");
        let mut commits = Vec::new();
        while state.lsn < tip.lsn {
            let next =
                match self.routes.ask(Question::Queued(volume.clone(), state.lsn, tip)).await? {
                    Answer::Queued(queued) => queued,
                    _ => {
                        self.reads
                            .commits(volume, state.lsn, tip.lsn.since(state.lsn) as usize)
                            .await?
                    }
                };
            state = next.last().filter(|_| next[0].follows(&state)).ok_or_else(lost)?.head;
            commits.extend(next);
        }
        if state.is_same(&tip) { Ok(commits) } else { Err(lost()) }
    }
}

pub fn state_is_gone(why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the state that this attempt saw is gone ({why}); run it again"))
}
