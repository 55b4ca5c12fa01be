//! The state that an attempt sees: a durable one from the replica, and commits on top of that.

use std::sync::Arc;

use fencepost_core::{Base, ChainRole, Commit, Head, PageNo, PageSet, Tip};
use fencepost_wire::requests::Grant;

use crate::{Output, step::Step};

/// The state that an attempt sees.
#[derive(Clone, Debug)]
pub struct View {
    /// What a proposal made from it must carry.
    pub base: Base,
    /// A durable state, which pages are read from.
    pub durable: Head,
    /// The commits on top of that. They enter no cache.
    pub provisional: Arc<Vec<Arc<Commit>>>,
    /// If set, those up to this tip are cut down to these pages.
    pub excerpt: Option<Arc<(Head, PageSet)>>,
    /// The volume's size after them.
    pub page_count: u32,
    /// Set in a chained turn.
    pub chain_role: Option<ChainRole>,
}

impl View {
    pub(crate) fn at(head: Head) -> Self {
        let (base, page_count) = (head.into(), head.page_count);
        Self {
            base,
            durable: head,
            provisional: Arc::default(),
            excerpt: None,
            page_count,
            chain_role: None,
        }
    }

    /// The tip that a turn or a peek has brought.
    pub(crate) fn of_grant(grant: Grant, turn: u64, step: &mut Step) -> Self {
        let Grant { volume, tenure, head, tip, mut queued, excerpt } = grant;
        if excerpt.is_some() {
            tracing::debug!(%volume, "was granted an excerpt");
        }
        // An excerpt leads to the tip from any state that it names. The replica's latest of those
        // will do if it is durable, and is the very state that the sequencer has.
        let named =
            excerpt.iter().map(|excerpt| excerpt.after).chain(queued.iter().map(|c| c.head));
        let durable = (named.filter(|state| state.lsn < head.lsn).chain([head]))
            .rfind(|state| step.world.has_state(&volume, *state))
            .unwrap_or(head);
        queued.retain(|commit| commit.lsn() > durable.lsn);
        step.output(Output::Expect(volume, head.lsn));
        Self {
            base: Base { tip: Some(Tip { tenure, turn, position: 0 }), ..tip.into() },
            durable,
            provisional: queued.into(),
            excerpt: excerpt.map(|excerpt| Arc::new((tip, excerpt.pages))),
            page_count: tip.page_count,
            chain_role: None,
        }
    }

    /// Whether the state has all commits up to this durable one. A deposed sequencer's tip may be
    /// further on, and yet lack them.
    pub fn reaches(&self, head: &Head) -> bool {
        head.lsn <= self.durable.lsn || self.provisional.iter().any(|it| it.head.is_same(head))
    }

    /// Whether `provisional` has every change to these pages.
    pub fn covers(&self, pages: &[PageNo]) -> bool {
        self.excerpt.as_deref().is_none_or(|(_, own)| pages.iter().all(|page| own.contains(*page)))
    }
}
