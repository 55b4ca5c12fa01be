//! Takes one request from the node that its client reached to the node that should run it.
//!
//! ```text
//! to_home:    FindHome → Pass → (Recall) → Retry → FindHome …
//! to_holder:  (AskPermit) → Resume → (Cancel)
//! ```
//!
//! Each step may also lead to an [`End`].

use fencepost_core::Lsn;

use crate::{Permit, Verdict};

/// A request is passed to so many homes at most, and then runs here.
pub const PASSES_MAX: u8 = 4;

/// What the driver must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Choose another node as the volume's home, and take a permit of any age.
    FindHome,
    /// Have that node run the request.
    Pass {
        /// Where it may commit.
        permit: Permit,
        /// With `false` the home declines if the request writes, so it needs no recall.
        may_commit: bool,
    },
    /// Carry out [`Inquiry::recall`](crate::Inquiry::recall) for that run's id.
    Recall(Permit),
    /// Give the request a new id, as the last may be recalled, and look at the clock.
    Retry,
    /// Ask the sequencer for a permit.
    AskPermit,
    /// Have the stream's holder run the request.
    Resume(Option<Permit>),
    /// Carry out [`Inquiry::cancel`](crate::Inquiry::cancel) for the stream's transaction.
    Cancel,
    /// Nothing more.
    End(End),
}

/// How the client gets its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    /// It is the other node's.
    Answered,
    /// Run the request here. If it has a stream, that counts as gone.
    RunHere,
    /// It is saved at this LSN. Make its results again.
    Replay(Lsn),
    /// Refuse it, as one that has changed nothing and never will.
    Refuse,
    /// Say that it may be saved.
    Unknown,
}

/// What a step came to.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The end of [`Step::FindHome`] or [`Step::AskPermit`], unless there is none to be had.
    Permit(Option<Permit>),
    /// The other node has answered.
    Answered,
    /// It has saved nothing and never will, as its terms did not allow that.
    Declined,
    /// The same, as it never got the request or has no room for it.
    NotRun,
    /// It may have the request, and gives no answer.
    Silent,
    /// The end of [`Step::Recall`], with `None` if that was given up.
    Inquired(Option<Verdict>),
    /// The end of [`Step::Cancel`], with `false` if that was given up.
    Cancelled(bool),
    /// The end of [`Step::Retry`].
    Renamed {
        /// Whether the client's deadline is still ahead.
        has_time: bool,
    },
}

/// What matters about a request whose stream another node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Held {
    /// Whether the stream has an open transaction.
    pub is_open: bool,
    /// Whether all that the request does is to give that up.
    pub only_rolls_back: bool,
    /// Whether its baton is [spent](crate::StreamState::Spent).
    pub is_spent: bool,
}

/// One request on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Forwarding {
    step: Step,
    may_write: bool,
    may_commit: bool,
    held: Held,
    passes: u8,
    /// Whether a home has a run that has committed, or still may.
    is_in_doubt: bool,
}

impl Forwarding {
    /// For a request that any node can run. `only_selects` is a guess, which costs a pass if wrong.
    pub fn to_home(may_write: bool, only_selects: bool) -> Self {
        Self {
            step: Step::FindHome,
            may_write,
            may_commit: may_write && !only_selects,
            held: Held::default(),
            passes: 0,
            is_in_doubt: false,
        }
    }

    /// For a request whose stream another node holds.
    pub fn to_holder(may_commit: bool, held: Held) -> Self {
        let step = if may_commit && !held.is_open { Step::AskPermit } else { Step::Resume(None) };
        Self { step, held, ..Self::to_home(may_commit, false) }
    }

    /// What to do next.
    pub fn step(&self) -> Step {
        self.step
    }

    /// Takes the result of that step.
    ///
    /// # Panics
    /// If the step cannot have had this result.
    pub fn handle(&mut self, event: Event) {
        self.step = match (self.step, event) {
            (Step::Pass { .. } | Step::Resume(_), Event::Answered) => Step::End(End::Answered),
            (Step::AskPermit | Step::Resume(_) | Step::Cancel, _) => self.after_holder(event),
            _ => self.after_home(event),
        };
        let disowns_last_run =
            matches!(self.step, Step::Retry | Step::End(End::RunHere | End::Refuse));
        assert!(!(disowns_last_run && self.is_in_doubt), "the last run may still commit");
    }

    fn after_home(&mut self, event: Event) -> Step {
        match (self.step, event) {
            (Step::FindHome, Event::Permit(None)) => Step::End(End::RunHere),
            (Step::FindHome, Event::Permit(Some(permit))) => {
                (self.passes, self.is_in_doubt) = (self.passes + 1, self.may_commit);
                Step::Pass { permit, may_commit: self.may_commit }
            }
            (Step::Pass { permit, may_commit: true }, Event::Silent) => Step::Recall(permit),
            (Step::Pass { .. }, Event::Declined) => {
                (self.may_commit, self.is_in_doubt) = (self.may_write, false);
                Step::Retry
            }
            (Step::Pass { .. }, Event::NotRun | Event::Silent)
            | (Step::Recall(_), Event::Inquired(Some(Verdict::NotSaved))) => {
                self.is_in_doubt = false;
                Step::Retry
            }
            (Step::Recall(_), Event::Inquired(Some(Verdict::Saved(lsn)))) => {
                Step::End(End::Replay(lsn))
            }
            (Step::Recall(_), Event::Inquired(None)) => Step::End(End::Unknown),
            (Step::Retry, Event::Renamed { has_time: false }) => Step::End(End::Refuse),
            (Step::Retry, Event::Renamed { .. }) if self.passes < PASSES_MAX => Step::FindHome,
            (Step::Retry, Event::Renamed { .. }) => Step::End(End::RunHere),
            (step, event) => panic!("{event:?} is no result of {step:?}"),
        }
    }

    fn after_holder(&self, event: Event) -> Step {
        let Held { is_open, only_rolls_back, is_spent } = self.held;
        // Others may still reach the holder, where a `COMMIT` would save all but this request.
        let leaves_a_gap = !self.may_commit && !only_rolls_back;
        match (self.step, event) {
            (Step::AskPermit, Event::Permit(permit)) => Step::Resume(permit),
            (Step::Resume(None), Event::Silent) if self.may_commit => Step::End(End::Unknown),
            (Step::Resume(_), Event::Declined | Event::NotRun | Event::Silent) => {
                let must_cancel = is_open && (leaves_a_gap || is_spent);
                if must_cancel { Step::Cancel } else { Step::End(End::RunHere) }
            }
            (Step::Cancel, Event::Cancelled(is_ended)) => {
                // Here a rollback would succeed, and so say that the transaction is over.
                Step::End(if is_ended || leaves_a_gap { End::RunHere } else { End::Refuse })
            }
            (step, event) => panic!("{event:?} is no result of {step:?}"),
        }
    }
}
