//! The state that an attempt sees: a durable one from the replica, and commits on top of that.

use std::sync::Arc;

use fencepost_core::{Base, Commit, Error, Head, PageNo, PageSet, Result, Tip, VolumeName};
use fencepost_sequencer::{Answer, Grant, Question};

use super::Edge;
use crate::replicas::Replica;

#[derive(Clone)]
pub struct View {
    pub base: Base,
    /// A durable state, which pages are read from.
    pub durable: Head,
    /// The commits on top of that. They enter no cache.
    pub provisional: Arc<Vec<Arc<Commit>>>,
    /// If set, those up to this tip are cut down to these pages.
    excerpt: Option<Arc<(Head, PageSet)>>,
    pub page_count: u32,
}

impl View {
    pub fn at(head: Head) -> Self {
        let (base, page_count) = (head.into(), head.page_count);
        Self { base, durable: head, provisional: Arc::default(), excerpt: None, page_count }
    }

    /// The tip of a grant.
    pub fn in_turn(grant: Grant, turn: u64, replica: &Replica) -> Self {
        let Grant { tenure, head, tip, mut queued, excerpt, .. } = grant;
        replica.expect(head.lsn);
        if excerpt.is_some() {
            tracing::debug!(volume = %replica.volume, "was granted an excerpt");
        }
        // An excerpt leads to the tip from any state that it names. The replica's latest of those
        // will do if it is durable, and is the very state that the sequencer has.
        let named =
            excerpt.iter().map(|excerpt| excerpt.after).chain(queued.iter().map(|c| c.head));
        let durable = (named.filter(|state| state.lsn < head.lsn).chain([head]))
            .rfind(|state| replica.state_at(state.lsn) == Some(*state))
            .unwrap_or(head);
        queued.retain(|commit| commit.lsn() > durable.lsn);
        Self {
            base: Base { tip: Some(Tip { tenure, turn, position: 0 }), ..tip.into() },
            durable,
            provisional: queued.into(),
            excerpt: excerpt.map(|excerpt| Arc::new((tip, excerpt.pages))),
            page_count: tip.page_count,
        }
    }

    /// Whether `provisional` has every change to these pages.
    pub fn covers(&self, pages: &[PageNo]) -> bool {
        self.excerpt.as_deref().is_none_or(|(_, own)| pages.iter().all(|page| own.contains(*page)))
    }
}

impl Edge {
    /// All the commits on top of a view's durable state, whole. After an excerpt that takes a round
    /// trip within the turn, so the volume's next turns are asked for with whole commits.
    pub(super) async fn whole_commits(
        self: &Arc<Self>,
        replica: &Replica,
        view: &View,
    ) -> Result<Arc<Vec<Arc<Commit>>>> {
        let Some((tip, _)) = view.excerpt.as_deref() else { return Ok(view.provisional.clone()) };
        tracing::debug!(volume = %replica.volume, "an excerpt was not enough");
        replica.waiting.lock().want_whole_commits();
        let mut commits = self.commits_to_tip(&replica.volume, view.durable, *tip).await?;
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
