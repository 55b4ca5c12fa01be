//! Stops an id from committing, and then finds out whether it has.
//!
//! ```text
//! cancel:  AskPermit → Recall → Ban → ProveHead → AskPermit ─┐
//! recall:  ──────────────────────────────────────────────────┴→ Recall ⇄ Search, Pause → End
//! ```

use std::cmp::Ordering;

use fencepost_core::{Lsn, Tenure};

use crate::Permit;

/// What became of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// Its commit is durable at this LSN.
    Saved(Lsn),
    /// It has no commit, and never will.
    NotSaved,
}

/// What the driver must do next. A step that fails may be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Ask the sequencer for its tenure and head.
    AskPermit,
    /// Have the sequencer refuse the id, if its tenure is the permit's.
    Recall(Permit),
    /// Record in the bucket that the id must not commit.
    Ban,
    /// Read the volume's head, which only a sequencer that is still in charge can give.
    ProveHead,
    /// Look for the id among some or all of these durable commits, from the first.
    Search {
        /// The last LSN not wanted.
        after: Lsn,
        /// The last LSN wanted.
        upto: Lsn,
    },
    /// Wait a moment, for commits that are on their way to the bucket.
    Pause,
    /// Nothing more.
    End(Verdict),
}

/// What a step came to.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The answer to [`Step::AskPermit`].
    Permit(Permit),
    /// The answer to [`Step::Recall`], from a sequencer that may be deposed.
    Recalled {
        /// Its tenure.
        tenure: Tenure,
        /// The last commit that it knows to be durable.
        durable: Lsn,
        /// The last that it has accepted.
        tip: Lsn,
    },
    /// The commit at this LSN has the id.
    Found(Lsn),
    /// None up to this LSN has it.
    Absent(Lsn),
    /// A step with no result has succeeded.
    Done,
}

/// One inquiry about one id. If its driver gives up before the end, the outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Inquiry {
    step: Step,
    permit: Permit,
    needs_ban: bool,
    /// No commit up to this has the id.
    searched: Lsn,
    /// No commit after this will have it.
    last: Lsn,
}

impl Inquiry {
    /// For a request that was passed on under `permit`.
    pub fn recall(permit: Permit) -> Self {
        let (searched, last) = (permit.after, permit.until());
        Self { step: Step::Recall(permit), permit, needs_ban: false, searched, last }
    }

    /// For a held stream's transaction, which may commit in any tenure, at any LSN past `after`.
    pub fn cancel(after: Lsn) -> Self {
        let (permit, last) = (Permit::default(), Lsn(u64::MAX));
        Self { step: Step::AskPermit, permit, needs_ban: true, searched: after, last }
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
            (Step::AskPermit, Event::Permit(permit)) => {
                self.permit = permit;
                Step::Recall(permit)
            }
            // This first recall stops the transaction even if the bucket is out of reach. It proves
            // nothing, since its sequencer may go, or forget it, before the ban is stored.
            (Step::Recall(_), Event::Recalled { .. }) if self.needs_ban => Step::Ban,
            // So any tenure after the next permit's begins after the ban, and its holders see that.
            (Step::Ban, Event::Done) => {
                self.needs_ban = false;
                Step::ProveHead
            }
            (Step::ProveHead, Event::Done) => Step::AskPermit,
            (Step::Recall(permit), Event::Recalled { tenure, durable, tip }) => {
                assert!(durable <= tip, "a commit is accepted before it is durable");
                // The permit's sequencer accepts no copy from now on. A later one has all that it saved.
                match tenure.cmp(&permit.tenure) {
                    Ordering::Less => {}
                    Ordering::Equal => self.last = self.last.min(tip),
                    Ordering::Greater => self.last = self.last.min(durable),
                }
                self.search(durable.min(self.last))
            }
            (Step::Search { after, upto }, Event::Found(lsn)) if after < lsn && lsn <= upto => {
                Step::End(Verdict::Saved(lsn))
            }
            (Step::Search { after, upto }, Event::Absent(lsn)) if after < lsn && lsn <= upto => {
                self.searched = lsn;
                self.search(upto)
            }
            (Step::Pause, Event::Done) => Step::Recall(self.permit),
            (step, event) => panic!("{event:?} is no result of {step:?}"),
        };
    }

    fn search(&self, upto: Lsn) -> Step {
        if self.searched >= self.last {
            Step::End(Verdict::NotSaved)
        } else if self.searched < upto {
            Step::Search { after: self.searched, upto }
        } else {
            Step::Pause
        }
    }
}
