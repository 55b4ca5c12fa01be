//! Takes a sale to its end: it runs again after a refusal and, if it has an id, after a doubt.

use fencepost_check::Rule;
use fencepost_core::Lsn;

use super::Store;
use super::sql::{Cause, Failure, Outcome, Statement};
use super::tills::Till;
use crate::clock::{self, Micros};
use crate::ledger::RETRY_GAP;

/// A sale that is saved.
pub struct Sold {
    pub attempts: u32,
    /// When it got its till, and when its last request left.
    pub times: [Micros; 2],
    /// If it has an id: its LSN, and the batch, which is safe to send again.
    pub saved: Option<(Lsn, Vec<Statement>)>,
}

impl Store {
    /// Sells the basket of this seed at the next free till, or gives the code of the failure. It
    /// also gives that till's own node.
    pub async fn sell(
        &self,
        seed: u64,
        deadline: Micros,
    ) -> (Option<usize>, Result<Sold, &'static str>) {
        let sell = async |till: &mut Till| {
            let sold = self.sell_at(till, seed, deadline).await;
            let is_too_late = sold.is_ok() && self.has_strict_deadlines && clock::now() > deadline;
            (till.node, if is_too_late { Err("too_late") } else { sold })
        };
        self.tills.with(clock::until(deadline), sell).await.unwrap_or((None, Err("no_free_till")))
    }

    pub(super) async fn sell_at(
        &self,
        till: &mut Till,
        seed: u64,
        deadline: Micros,
    ) -> Result<Sold, &'static str> {
        let (id, began) = (till.new_id(&self.ledger), clock::now());
        let has_id = id.is_some();
        let sale = self.shop.basket(seed).sale(id);
        let (outcome, sendings) = self.transact(till, &sale, has_id, deadline).await;
        self.books.lock().file(seed, &outcome);
        match outcome {
            Err(Failure { cause, .. }) if saved_at(&outcome).is_none() => Err(cause.code()),
            _ => {
                let commit = sendings.last + outcome.as_ref().map_or(0, |done| done.before_commit);
                let saved = saved_at(&outcome).filter(|_| has_id).zip(Some(sale));
                Ok(Sold { attempts: sendings.count, times: [began, commit], saved })
            }
        }
    }

    /// Sends a saved sale again from the next free till, as one whose answer was lost. It must be
    /// refused as saved at `lsn`. If it is saved once more, the audit finds that too.
    pub async fn repeat(&self, lsn: Lsn, sale: &[Statement], deadline: Micros) {
        let send = async |till: &mut Till| send(till, sale, true, deadline).await.0;
        let Some(outcome) = self.tills.with(clock::until(deadline), send).await else { return };
        let mut books = self.books.lock();
        match outcome {
            Err(Failure { cause: Cause::AlreadySaved(at), .. }) if at == lsn => books.repeated += 1,
            Err(Failure { cause: Cause::AlreadySaved(at), .. }) => {
                books.report(Rule::Once, format!("the sale of LSN {lsn} is said to be at {at}"));
            }
            Ok(_) => books.report(Rule::Once, format!("the sale of LSN {lsn} succeeded again")),
            Err(_) => {}
        }
    }

    /// Runs a batch that is one write transaction. All its sendings may make only one commit.
    pub(super) async fn transact(
        &self,
        till: &mut Till,
        batch: &[Statement],
        has_id: bool,
        deadline: Micros,
    ) -> (Outcome, Sendings) {
        let (outcome, sendings) = send(till, batch, has_id, deadline).await;
        let is_in_doubt = outcome.as_ref().is_err_and(|failure| failure.cause.leaves_doubt());
        if outcome.is_ok() || is_in_doubt || saved_at(&outcome).is_some() {
            self.ledger.answered_unseen(sendings.first_that_counts, saved_at(&outcome));
        }
        if sendings.had_doubt && !is_in_doubt {
            self.books.lock().settled += 1;
        }
        (outcome, sendings)
    }
}

#[derive(Default)]
pub(super) struct Sendings {
    count: u32,
    /// When the last one began.
    last: Micros,
    /// When the first one left that may have been saved.
    first_that_counts: Micros,
    /// Whether one was sent again with its outcome unknown.
    had_doubt: bool,
}

/// Follows the manual's recipe until the deadline. A refusal says nothing of an earlier sending, so
/// after a doubt only success and `ALREADY_SAVED` settle the outcome.
async fn send(
    till: &mut Till,
    batch: &[Statement],
    has_id: bool,
    deadline: Micros,
) -> (Outcome, Sendings) {
    let mut sendings = Sendings::default();
    loop {
        let (span, mut outcome) = clock::timed(till.run(batch)).await;
        (sendings.count, sendings.last) = (sendings.count + 1, span.start);
        if !sendings.had_doubt {
            sendings.first_that_counts = span.start;
        }
        let Err(Failure { cause, .. }) = &mut outcome else { return (outcome, sendings) };
        match *cause {
            Cause::Busy | Cause::Overloaded | Cause::Unreachable if span.end < deadline => {}
            Cause::Unknown if has_id && span.end < deadline => sendings.had_doubt = true,
            Cause::Busy | Cause::Overloaded | Cause::Unreachable | Cause::Refused
                if sendings.had_doubt =>
            {
                *cause = Cause::Unknown;
                return (outcome, sendings);
            }
            _ => return (outcome, sendings),
        }
        // The extension has waited by itself. Over HTTP, a till would spin on nodes that are down.
        if till.sends_sql && sendings.count > 1 {
            tokio::time::sleep(RETRY_GAP).await;
        }
    }
}

pub fn saved_at(outcome: &Outcome) -> Option<Lsn> {
    match outcome {
        Ok(done) => done.lsn,
        Err(Failure { cause: Cause::AlreadySaved(lsn), .. }) => Some(*lsn),
        Err(_) => None,
    }
}
