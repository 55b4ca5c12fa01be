//! Sees one proposal through broken links and takeovers, to one of three outcomes: saved, refused for
//! good, or unknown.
//!
//! A copy whose answer was not seen may be saved at any later time. From then on the proposal is *in
//! doubt*, and no refusal counts unless it holds for every copy. Only a conflict does.
//!
//! But a proposal on a durable state gets no conflict while it only waits for another writer's turn.
//! So once all such copies went to sequencers that have been replaced, the successor gets it as an only
//! copy. If that is `Stale`, it is not in the history, and none of this node's copies ever will be.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Error, Head, Lsn, Proposal, Result};
use fencepost_wire::requests::{Answer, Grant, Question};

use crate::{QuestionId, SequencerId, out_of_time, step::ASK_AGAIN};

/// The pause after a refusal that does not settle an earlier copy.
const RESEND_GAP: Duration = Duration::from_millis(50);

pub struct Sending {
    pub proposal: Arc<Proposal>,
    pub purpose: Purpose,
    pub wait: Wait,
    /// Who got the last copy.
    sent_to: Option<SequencerId>,
    /// Who got those whose links broke before their answers came.
    unanswered: Vec<SequencerId>,
}

#[derive(Clone, Copy)]
pub enum Purpose {
    /// It has never been sent, so a refusal at the tip is enough. That may bring a peek from `peek`.
    First { peek: Option<Head>, retry: Option<Duration>, ran_for: Duration },
    /// Other copies may exist, so only an LSN or a durable conflict will do.
    Settle,
    /// It commits nothing, so it is never in doubt.
    Confirm { retry: Option<Duration> },
}

/// What it waits for.
#[derive(Clone, Copy)]
pub enum Wait {
    Link(QuestionId),
    Answer(QuestionId),
    Until(Duration),
}

/// What a sequencer made of a proposal, short of an error.
pub enum Sent {
    Saved(Lsn),
    /// See [`Answer::Stale`]. It may come with the peek that was asked for.
    Stale(Option<Box<Grant>>),
}

impl Sending {
    pub fn new(proposal: Arc<Proposal>, purpose: Purpose, now: Duration) -> Self {
        Self { proposal, purpose, wait: Wait::Until(now), sent_to: None, unanswered: Vec::new() }
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// The next copy. `place` is its position among the commits of its turn.
    pub fn question(&mut self, to: SequencerId, place: Option<u32>) -> Question {
        assert!(
            !matches!(self.wait, Wait::Answer(_)),
            "each copy is answered, or noted as in doubt"
        );
        self.sent_to = Some(to);
        let proposal = self.proposal.clone();
        let (is_first, peek) = match self.purpose {
            Purpose::First { peek, .. } => (true, peek),
            Purpose::Settle => (false, None),
            Purpose::Confirm { .. } => return Question::Confirm(proposal),
        };
        let only_copy = (is_first && !self.is_in_doubt()) || self.can_end_doubt();
        assert!(!only_copy || !self.unanswered.contains(&to), "an only copy has no twin under way");
        let peek = peek.filter(|_| !self.is_in_doubt());
        Question::Commit { proposal, only_copy, place, peek }
    }

    /// Takes a copy's answer, or why no copy could be sent. Gives the outcome, unless another copy
    /// must follow after a pause.
    pub fn take(&mut self, answer: Option<Result<Answer>>, now: Duration) -> Option<Result<Sent>> {
        if answer.is_none() && self.commits() {
            self.unanswered.push(self.sent_to.expect("only a copy's link can break"));
        }
        self.wait = Wait::Until(now);
        let is_upload = self.proposal.changes.bulk().is_some();
        let pause = match answer {
            Some(Ok(Answer::Saved(lsn))) => return Some(Ok(Sent::Saved(lsn))),
            // Other nodes may have copies, so it goes on as if it had only just come.
            Some(Ok(Answer::Stale))
                if self.can_end_doubt() && matches!(self.purpose, Purpose::Settle) =>
            {
                self.unanswered.clear();
                ASK_AGAIN
            }
            Some(Ok(Answer::Stale)) => return Some(Ok(Sent::Stale(None))),
            Some(Ok(Answer::Turn(peek))) => return Some(Ok(Sent::Stale(Some(peek.into())))),
            // Its writer would upload it again, and leave this upload behind.
            Some(Err(Error::Overloaded(_)))
                if is_upload && matches!(self.purpose, Purpose::Settle) =>
            {
                RESEND_GAP
            }
            Some(Err(error)) if !self.is_in_doubt() || error.is_conflict() => {
                return Some(Err(error));
            }
            Some(Err(error)) if !error.is_transient() => return Some(Err(self.unknown())),
            Some(Err(_)) => RESEND_GAP,
            None | Some(Ok(_)) => ASK_AGAIN,
        };
        self.wait = Wait::Until(now + pause);
        None
    }

    /// The outcome when time has run out.
    pub fn give_up(&self) -> Error {
        let is_unanswered = matches!(self.wait, Wait::Answer(_)) && self.commits();
        if self.is_in_doubt() || is_unanswered { self.unknown() } else { out_of_time() }
    }

    /// Whether its writer may be given this error. One that says "not saved" must hold for every copy.
    pub fn may_fail_with(&self, error: &Error) -> bool {
        let has_open_copy = self.is_in_doubt() || matches!(self.wait, Wait::Answer(_));
        !(has_open_copy && self.commits())
            || error.is_conflict()
            || matches!(error, Error::OutcomeUnknown { .. })
    }

    /// Whether an outcome means that no copy will be sent again or accepted.
    pub fn is_refused_for_good(&self, outcome: &Result<Sent>) -> bool {
        match (self.purpose, outcome) {
            // Without a retry, the caller goes on to settle this very proposal.
            (Purpose::First { retry, .. }, Ok(Sent::Stale(_))) => retry.is_some(),
            (Purpose::First { .. }, Err(Error::Overloaded(_))) => true,
            (_, outcome) => outcome.as_ref().is_err_and(Error::is_conflict),
        }
    }

    /// Whether the last copy went to a successor of all who have left one unanswered.
    fn can_end_doubt(&self) -> bool {
        let is_replaced = |old: &SequencerId| self.sent_to.is_some_and(|to| to.succeeds(*old));
        self.is_in_doubt()
            && self.proposal.base.tip.is_none()
            && self.unanswered.iter().all(is_replaced)
    }

    fn commits(&self) -> bool {
        !matches!(self.purpose, Purpose::Confirm { .. })
    }

    fn unknown(&self) -> Error {
        Error::OutcomeUnknown { id: self.proposal.id.clone() }
    }
}
