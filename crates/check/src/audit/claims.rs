//! Checks the answers that commit nothing: heads, pages and 404s.

use fencepost_core::{Error, Head, Lsn};

use super::{Audit, Probe};
use crate::record::Claim;
use crate::timeline::Timeline;
use crate::{Rule, Span};

impl Claim {
    /// What of this claim can only be checked while the replay is at some LSN.
    pub(super) fn probes(&self, span: &Span, timeline: &Timeline) -> Vec<(Lsn, Probe)> {
        match self {
            Self::Pages { lsn, pages, .. } => {
                vec![(*lsn, Probe::Pages(Rule::Snapshot, pages.clone()))]
            }
            Self::Confirmed { lsn, seen } => {
                // Reads confirmed at an old LSN must still have held when the transaction began.
                let floor = timeline.floor(span.start);
                let current =
                    (floor > *lsn).then(|| (floor, Probe::Pages(Rule::Fresh, seen.clone())));
                let durable = (*lsn, Probe::Pages(Rule::Serializable, seen.clone()));
                std::iter::once(durable).chain(current).collect()
            }
            Self::Head { .. } | Self::Fresh(_) | Self::Turn { .. } | Self::Failed { .. } => {
                Vec::new()
            }
        }
    }
}

impl Audit {
    pub(super) fn check_claim(&mut self, span: &Span, claim: &Claim) {
        match claim {
            Claim::Head { at, head } => {
                let kept = self.check_snapshot(span, *at, head.lsn);
                let sums = |head: &Head| (head.page_count, head.checksum);
                if let Some(kept) = kept.filter(|kept| sums(kept) != sums(head)) {
                    let what = format!("a client got {head:?}, and the history has {kept:?}");
                    self.verdict.report(Rule::Snapshot, what);
                }
            }
            Claim::Pages { at, lsn, pages } => {
                let kept = self.check_snapshot(span, *at, *lsn);
                let last = pages.numbers.iter().max();
                if let Some((kept, page)) = kept.zip(last)
                    && *page >= kept.page_count
                {
                    let what = format!("a client got page {page}, past the end at LSN {lsn}");
                    self.verdict.report(Rule::Snapshot, what);
                }
            }
            Claim::Confirmed { lsn, .. } => {
                self.check_shown(span, *lsn);
            }
            Claim::Fresh(lsn) => {
                self.check_fresh(span, *lsn);
            }
            Claim::Turn { durable, provisional } => {
                self.check_claim(span, &Claim::Head { at: Some(durable.lsn), head: *durable });
                let is_saved =
                    |shown: &&Head| self.state(shown.lsn).is_some_and(|it| it.head.is_same(shown));
                let reached = provisional.iter().rfind(is_saved).unwrap_or(durable).lsn;
                self.check_floor(span, reached);
            }
            Claim::Failed { at, error } => self.check_failure(span, *at, error),
        }
    }

    /// Checks that an LSN that a client was shown is in the history, and had been sent by then.
    fn check_shown(&mut self, span: &Span, lsn: Lsn) -> Option<Head> {
        if lsn > *self.timeline.heads(span).end() {
            let what = format!("a call in {span:?} was shown LSN {lsn}, which was not durable");
            self.verdict.report(Rule::Durable, what);
        }
        self.state(lsn).map(|state| state.head)
    }

    fn check_fresh(&mut self, span: &Span, lsn: Lsn) -> Option<Head> {
        self.check_floor(span, lsn);
        self.check_shown(span, lsn)
    }

    fn check_floor(&mut self, span: &Span, lsn: Lsn) {
        let floor = self.timeline.floor(span.start);
        if lsn < floor {
            let what = format!("a call in {span:?} got head {lsn} after {floor} was acknowledged");
            self.verdict.report(Rule::Fresh, what);
        }
    }

    fn check_snapshot(&mut self, span: &Span, at: Option<Lsn>, lsn: Lsn) -> Option<Head> {
        let Some(asked) = at else { return self.check_fresh(span, lsn) };
        if asked != lsn {
            self.verdict.report(Rule::Snapshot, format!("a read at LSN {asked} got LSN {lsn}"));
        }
        self.check_shown(span, lsn)
    }

    fn check_failure(&mut self, span: &Span, at: Option<Lsn>, error: &Error) {
        let heads = self.timeline.heads(span);
        let fresh = || (heads.start().0..=heads.end().0).filter_map(|lsn| self.state(Lsn(lsn)));
        let asked = at.and_then(|lsn| self.state(lsn));
        let (rule, holds) = match error {
            Error::NoSuchVolume { .. } => {
                (Rule::Fresh, fresh().chain(asked).any(|state| !state.head.exists()))
            }
            Error::NoSuchPage { page, .. } if at.is_some() => {
                (Rule::Snapshot, asked.is_some_and(|state| *page >= state.head.page_count))
            }
            Error::NoSuchPage { page, .. } => {
                (Rule::Fresh, fresh().any(|state| *page >= state.head.page_count))
            }
            Error::NoSuchLsn { lsn, head } => (Rule::Fresh, head < lsn && heads.contains(head)),
            Error::Damaged { .. } => (Rule::Durable, false),
            _ => return,
        };
        if !holds {
            let what = format!("a call in {span:?} at {at:?}, with heads {heads:?}, got {error:?}");
            self.verdict.report(rule, what);
        }
    }
}
