//! Matches each commit of the history to the proposal that it came from.

use std::collections::BTreeMap;

use fencepost_core::{Head, Lsn, Resize};

use crate::attempt::{Effect, Name};
use crate::model::Model;
use crate::{Answer, Attempt, Event, Rule, Span, Verdict};

/// All the sendings of one attempt.
struct Proposed {
    attempt: Attempt,
    first_sent: u64,
    saved: Option<Lsn>,
    unknown: bool,
    conflicted: bool,
    applied: Option<Lsn>,
}

impl Proposed {
    fn may_appear(&self) -> bool {
        !self.conflicted && (self.unknown || self.saved.is_some())
    }

    /// Whether it is the same request as `other`, which may not repeat what was read.
    fn repeats(&self, other: &Attempt) -> bool {
        let Attempt { effect, resize, condition, .. } = &self.attempt;
        (effect, resize, condition) == (&other.effect, &other.resize, &other.condition)
    }

    /// Ranks proposals that share a name, as one id may be used again on a later base.
    fn likeness(&self, before: &Model, writes: u64) -> impl Ord + use<> {
        let conflicts = self.attempt.condition.as_ref().is_some_and(|rule| before.rules_out(rule));
        (
            self.saved == Some(before.head().lsn.next()),
            self.attempt.effect == Effect::Writes(writes),
            self.applied.is_none() && self.saved.is_none() && self.may_appear(),
            !conflicts && before.holds(&self.attempt.seen),
        )
    }

    fn check_before(&self, before: &Model, verdict: &mut Verdict) {
        let lsn = before.head().lsn.next();
        if let Some(first) = self.applied {
            verdict.report(Rule::Once, format!("LSN {lsn} repeats the commit at LSN {first}"));
            return;
        }
        if !self.may_appear() {
            verdict.report(Rule::Refused, format!("LSN {lsn} is a commit that was turned down"));
        }
        if let Some(condition) = &self.attempt.condition
            && (condition.base >= lsn || before.rules_out(condition))
        {
            verdict.report(Rule::Serializable, format!("LSN {lsn} breaks its {condition:?}"));
        }
        if !before.holds(&self.attempt.seen) {
            let pages = &self.attempt.seen.numbers;
            let what = format!("LSN {lsn} read pages {pages:?}, not as they were just before it");
            verdict.report(Rule::Serializable, what);
        }
    }

    fn is_whole(&self, before: &Head, event: &Event<'_>, writes: u64, after: &Model) -> bool {
        let pages = event.pages();
        let size = match self.attempt.resize {
            Resize::Fit => (before.page_count.max(pages.end()), false),
            Resize::To(page_count) => (page_count, false),
            Resize::Delete => (0, true),
        };
        size == (event.head.page_count, event.head.deleted)
            && match &self.attempt.effect {
                Effect::Writes(sent) => *sent == writes,
                Effect::Leaves(left) => {
                    let meant = left.numbers.iter().copied().collect();
                    after.holds(left) && pages.union(&meant) == meant
                }
            }
    }
}

#[derive(Default)]
pub struct Proposals {
    named: BTreeMap<Name, Vec<Proposed>>,
    /// When each commit that is known only by its LSN was sent. The replay takes them out.
    unseen: BTreeMap<Lsn, u64>,
    /// How many more such commits may appear, as their outcomes are unknown.
    unseen_in_doubt: u64,
}

impl Proposals {
    pub fn add(&mut self, span: &Span, attempt: Attempt, answer: Answer, verdict: &mut Verdict) {
        let namesakes = self.named.entry(attempt.name).or_insert_with(|| Vec::with_capacity(1));
        let known = namesakes.iter().position(|proposed| proposed.repeats(&attempt));
        let proposed = match known {
            Some(index) => {
                let proposed = &mut namesakes[index];
                if proposed.attempt.seen.numbers.is_empty() {
                    proposed.attempt.seen = attempt.seen;
                }
                proposed
            }
            None => namesakes.push_mut(Proposed {
                attempt,
                first_sent: span.start,
                saved: None,
                unknown: false,
                conflicted: false,
                applied: None,
            }),
        };
        proposed.first_sent = proposed.first_sent.min(span.start);
        match answer {
            Answer::Saved(lsn) => {
                let first = *proposed.saved.get_or_insert(lsn);
                if first != lsn {
                    let what = format!("one commit was acknowledged as LSN {first} and as {lsn}");
                    verdict.report(Rule::Once, what);
                }
            }
            Answer::Conflict(_) | Answer::Again => proposed.conflicted = true,
            Answer::Unknown => proposed.unknown = true,
            Answer::Refused => {}
        }
    }

    pub fn add_unseen(&mut self, span: &Span, lsn: Option<Lsn>, verdict: &mut Verdict) {
        let Some(lsn) = lsn else { return self.unseen_in_doubt += 1 };
        if self.unseen.insert(lsn, span.start).is_some() {
            verdict.report(Rule::Linear, format!("two commits were acknowledged as LSN {lsn}"));
        }
    }

    /// Checks the next commit and applies it to the model. Returns when it was first sent.
    pub fn apply(
        &mut self,
        event: &Event<'_>,
        writes: u64,
        model: &mut Model,
        verdict: &mut Verdict,
    ) -> Option<u64> {
        let (before, lsn) = (model.head(), event.head.lsn);
        let namesakes = self.named.get_mut(&Name::id(event.id)).into_iter().flatten();
        let Some(proposed) = namesakes.max_by_key(|proposed| proposed.likeness(model, writes))
        else {
            model.apply(event.head, event.writes);
            return self.apply_unseen(event, verdict);
        };
        proposed.check_before(model, verdict);
        model.apply(event.head, event.writes);
        if !proposed.is_whole(&before, event, writes, model) {
            verdict.report(Rule::Whole, format!("LSN {lsn} is not what its client sent"));
        }
        proposed.applied.get_or_insert(lsn);
        Some(proposed.first_sent)
    }

    fn apply_unseen(&mut self, event: &Event<'_>, verdict: &mut Verdict) -> Option<u64> {
        let (lsn, id) = (event.head.lsn, event.id);
        let sent = self.unseen.remove(&lsn);
        match (sent, self.unseen_in_doubt) {
            (Some(_), _) => {}
            (None, 1..) => self.unseen_in_doubt -= 1,
            (None, 0) => {
                verdict.report(Rule::Whole, format!("no client sent LSN {lsn}, with id {id}"))
            }
        }
        sent
    }

    pub fn finish(&self, verdict: &mut Verdict) {
        for lsn in self.unseen.keys() {
            verdict.report(Rule::Durable, format!("the commit acknowledged as LSN {lsn} is gone"));
        }
        for Proposed { saved, applied, .. } in self.named.values().flatten() {
            if let Some(lsn) = saved.filter(|_| saved != applied) {
                let place = applied.map_or("nowhere".into(), |found| format!("at LSN {found}"));
                let what =
                    format!("the commit acknowledged as LSN {lsn} is {place} in the history");
                verdict.report(Rule::Durable, what);
            }
        }
    }
}
