//! Replays a volume's final history, and holds its record against each state on the way.

mod claims;
mod commits;

use std::collections::BTreeMap;

use fencepost_core::{Checksum, ContentHasher, Head, Lsn, Writes, check_patches};

use crate::attempt::{Condition, writes_hash};
use crate::feed::bind;
use crate::model::Model;
use crate::record::{Claim, Entry};
use crate::shifts::patches;
use crate::timeline::Timeline;
use crate::{Answer, Detail, Event, Pages, Rule, Span, Subscription, Verdict};
use commits::Proposals;

/// Something to hold against the model when the replay reaches an LSN.
enum Probe {
    Pages(Rule, Pages),
    Conflict(Condition),
}

/// What is kept of each replayed state.
#[derive(Default)]
struct State {
    head: Head,
    /// For each [`Detail`], what a subscription from LSN 0 has summed to here.
    feed_sums: [u64; 3],
}

/// One volume's check. It holds the volume's pages, and about 100 bytes for each commit.
pub struct Audit {
    model: Model,
    states: Vec<State>,
    timeline: Timeline,
    proposals: Proposals,
    probes: BTreeMap<Lsn, Vec<Probe>>,
    claims: Vec<(Span, Claim)>,
    feeds: Vec<(Subscription, bool)>,
    verdict: Verdict,
    abandoned: bool,
}

impl Audit {
    pub(crate) fn new(entries: impl Iterator<Item = Entry>) -> Self {
        let (mut proposals, mut verdict) = (Proposals::default(), Verdict::default());
        let (mut claims, mut feeds, mut acknowledged) = (Vec::new(), Vec::new(), Vec::new());
        let mut probes = BTreeMap::<Lsn, Vec<Probe>>::new();
        for entry in entries {
            verdict.answers += 1;
            match entry {
                Entry::Commit(span, attempt, answer) => {
                    if let Answer::Saved(lsn) = answer {
                        acknowledged.push((span.end, lsn));
                    }
                    if let Answer::Conflict(head) = answer {
                        claims.push((span.clone(), Claim::Fresh(head)));
                        let cause = attempt.condition.clone().map(Probe::Conflict);
                        probes.entry(head).or_default().extend(cause);
                    }
                    proposals.add(&span, attempt, answer, &mut verdict);
                }
                Entry::Unseen(span, lsn) => {
                    acknowledged.extend(lsn.map(|lsn| (span.end, lsn)));
                    proposals.add_unseen(&span, lsn, &mut verdict);
                }
                Entry::Claim(span, claim) => claims.push((span, claim)),
                Entry::Feed { subscription, complete } => feeds.push((subscription, complete)),
            }
        }
        let timeline = Timeline::new(acknowledged);
        for (lsn, probe) in claims.iter().flat_map(|(span, claim)| claim.probes(span, &timeline)) {
            probes.entry(lsn).or_default().push(probe);
        }
        let (model, states) = (Model::default(), vec![State::default()]);
        let mut audit = Self {
            model,
            states,
            timeline,
            proposals,
            probes,
            claims,
            feeds,
            verdict,
            abandoned: false,
        };
        audit.probe();
        audit
    }

    /// The last LSN replayed.
    pub fn cursor(&self) -> Lsn {
        self.model.head().lsn
    }

    /// Whether the history itself is malformed, so that the rest of it need not be read.
    pub fn is_abandoned(&self) -> bool {
        self.abandoned
    }

    /// Takes the history's next commit, from LSN 1 on, with [`Detail::Changes`].
    pub fn replay(&mut self, event: Event<'_>) {
        let mut hasher = ContentHasher::default();
        event.writes.iter().for_each(|write| hasher.add(write));
        self.replay_hashed(event, hasher.finish());
    }

    /// The same for a fork, whose checksum follows from its `parent`'s and not from its pages.
    pub fn replay_fork(&mut self, event: Event<'_>, parent: Checksum) {
        self.replay_hashed(event, parent);
    }

    fn replay_hashed(&mut self, event: Event<'_>, content: Checksum) {
        if self.abandoned || !self.follows_on(&event) {
            self.abandoned = true;
            return;
        }
        let (before, head) = (self.model.head(), event.head);
        let after = |content| before.next(content, head.page_count, head.deleted, head.time);
        // A node's SQL stores shifts, which a feed gives as plain writes.
        let shifted = || Writes::shifted(event.writes, |page| self.model.page(page));
        let expected = after(content);
        if expected != head && !shifted().is_ok_and(|it| after(it.content()) == head) {
            let what = format!("the feed gives {head:?}, and its writes give {expected:?}");
            self.verdict.report(Rule::Snapshot, what);
        }
        let writes = writes_hash(content, event.note);
        let sent = self.proposals.apply(&event, writes, &mut self.model, &mut self.verdict);
        if let Some(floor) = sent.map(|sent| self.timeline.floor(sent))
            && floor >= head.lsn
        {
            let what = format!("LSN {} was sent after LSN {floor} was acknowledged", head.lsn);
            self.verdict.report(Rule::Linear, what);
        }
        self.timeline.push_sent(sent.unwrap_or(0));
        self.keep_state(&event);
        self.verdict.commits += 1;
        self.probe();
    }

    /// Ends the check. The history must have been replayed up to a head that was read after the
    /// last recorded call ended.
    pub fn finish(mut self) -> Verdict {
        if !self.abandoned {
            self.proposals.finish(&mut self.verdict);
            for (span, claim) in std::mem::take(&mut self.claims) {
                self.check_claim(&span, &claim);
            }
            for (subscription, complete) in std::mem::take(&mut self.feeds) {
                self.check_feed(&subscription, complete);
            }
        }
        self.verdict
    }

    fn follows_on(&mut self, event: &Event<'_>) -> bool {
        let (cursor, lsn) = (self.cursor(), event.head.lsn);
        if lsn != cursor.next() {
            self.verdict.report(Rule::Linear, format!("LSN {lsn} follows LSN {cursor}"));
            return false;
        }
        if check_patches(patches(event.writes)).is_err()
            || event.pages().end() > event.head.page_count
        {
            self.verdict.report(Rule::Whole, format!("LSN {lsn} has malformed writes"));
            return false;
        }
        true
    }

    fn keep_state(&mut self, event: &Event<'_>) {
        let label = event.label();
        let mut feed_sums = self.states.last().expect("LSN 0 is there").feed_sums;
        for detail in [Detail::Numbers, Detail::Changes, Detail::Pages] {
            let body = match detail {
                Detail::Pages => self.model.sum(event.pages().iter()),
                Detail::Numbers | Detail::Changes => event.body(detail),
            };
            let sum = &mut feed_sums[detail as usize];
            *sum = sum.wrapping_add(bind(label, body));
        }
        self.states.push(State { head: event.head, feed_sums });
    }

    fn probe(&mut self) {
        let lsn = self.cursor();
        for probe in self.probes.remove(&lsn).unwrap_or_default() {
            match probe {
                Probe::Pages(rule, pages) if !self.model.holds(&pages) => {
                    let shown = &pages.numbers[..pages.numbers.len().min(16)];
                    let what = format!("pages {shown:?} were not what a client read, at LSN {lsn}");
                    self.verdict.report(rule, what);
                }
                Probe::Conflict(condition) if !self.model.rules_out(&condition) => {
                    let what = format!("nothing up to head {lsn} conflicts with {condition:?}");
                    self.verdict.report(Rule::Justified, what);
                }
                Probe::Pages(..) | Probe::Conflict(_) => {}
            }
        }
    }

    fn state(&self, lsn: Lsn) -> Option<&State> {
        self.states.get(usize::try_from(lsn.0).ok()?)
    }

    fn check_feed(&mut self, subscription: &Subscription, complete: bool) {
        let &Subscription { detail, after, cursor, sum, misstep } = subscription;
        self.verdict.answers += cursor.since(after);
        let sum_at = |lsn| self.state(lsn).map(|state| state.feed_sums[detail as usize]);
        let acknowledged = self.timeline.floor(u64::MAX);
        let (rule, what) = match (misstep, sum_at(after), sum_at(cursor)) {
            (Some((cursor, came)), ..) => (Rule::Feed, format!("got LSN {came} after {cursor}")),
            (None, Some(first), Some(last)) if last.wrapping_sub(first) != sum => {
                (Rule::Feed, format!("got other commits than the history's, in {after}..={cursor}"))
            }
            (None, Some(_), Some(_)) if complete && cursor < acknowledged => {
                (Rule::Feed, format!("got no further than LSN {cursor} of {acknowledged}"))
            }
            (None, Some(_), Some(_)) => return,
            (None, ..) => (Rule::Durable, format!("reached LSN {cursor}, past the history's end")),
        };
        self.verdict.report(rule, format!("a subscriber {what}"));
    }
}
