//! The wait that keeps an application's attempt from reading an old state, or a commit that may
//! yet be lost.

use std::{cmp::Ordering, num::NonZeroU64, time::Duration};

use tokio::time::{Instant, sleep, timeout_at};

use super::{Attempt, Outcome, Pages, Retry};
use crate::{At, Client, ErrorKind, Head, Lsn, PageNo, Result, VolumeName};

/// How long at first, and how often, to ask whether an attempt's state has been saved.
const SAVE_WAIT: Duration = Duration::from_secs(1);
const SAVE_POLL: Duration = Duration::from_millis(5);

impl Client {
    /// An attempt for the application: `begun` if it reaches its LSN, or a new one. A `waiter` has no
    /// limit on its wait for the turn.
    ///
    /// Nothing tells a lost commit from a slow one. So after a wait this begins again, which leaves
    /// a lost commit out, and gives a slow one twice as long.
    pub(super) async fn start_saved(
        &self,
        volume: &VolumeName,
        pages: &[PageNo],
        turn: Option<Duration>,
        waiter: Option<NonZeroU64>,
        begun: Option<(Attempt, Lsn)>,
    ) -> Result<Attempt> {
        let (mut wait, mut waited) = (SAVE_WAIT, Duration::ZERO);
        let mut deadline = self.nodes.deadline();
        let (mut begun, floor) = match begun {
            Some((attempt, floor)) => (Some(attempt), floor),
            // A node sees to it that a turn is current.
            None if turn.is_some() || self.shows_unsaved => (None, Lsn::EMPTY),
            None => (None, self.latest(volume.as_str()).await?.lsn),
        };
        loop {
            let asked = Instant::now();
            let mut attempt = match begun.take() {
                Some(attempt) => attempt,
                None => {
                    let started = self.start(volume, pages, turn, waiter, true, deadline).await;
                    if waiter.is_some() {
                        deadline = deadline.extended(asked.elapsed());
                    }
                    match started {
                        Err(error) if waiter.is_some() && error.is_overloaded() => continue,
                        started => started?,
                    }
                }
            };
            let Pages::Cached(view) = &mut attempt.pages else {
                unreachable!("applications get only attempts that use the cache")
            };
            if view.head().lsn < floor {
                drop(attempt);
                if deadline.is_over() {
                    let why = "the node did not catch up with the volume within the timeout; \
                               this transaction has not begun";
                    return Err(ErrorKind::Unavailable(why.into()).into());
                }
                sleep(SAVE_POLL).await;
                continue;
            }
            if self.shows_unsaved || view.provisional() == 0 {
                return Ok(attempt);
            }
            let (tip, began) = (view.head(), Instant::now());
            let saved = self.comes_to(volume, &tip, deadline.last_try_at().min(began + wait));
            let is_saved = timeout_at(deadline.answer_by(), saved).await.unwrap_or(Ok(false))?;
            (wait, waited) = (wait.saturating_mul(2), waited + began.elapsed());
            if is_saved {
                view.done(tip.lsn, None);
                return Ok(Attempt { saving_took: waited, ..attempt });
            }
            if deadline.is_over() {
                let why = "earlier writers' commits did not reach the bucket within the timeout; \
                           this transaction has not begun";
                return Err(ErrorKind::Unavailable(why.into()).into());
            }
        }
    }

    /// Whether the volume's history gets the state `tip` by the deadline.
    async fn comes_to(&self, volume: &VolumeName, tip: &Head, deadline: Instant) -> Result<bool> {
        loop {
            // To ask for an LSN that has yet to come would count as an error on the node.
            let head = self.latest(volume.as_str()).await?;
            match head.lsn.cmp(&tip.lsn) {
                Ordering::Less => {}
                Ordering::Equal => return Ok(head.is_same(tip)),
                Ordering::Greater => {
                    let saved = self.snapshot(volume.as_str(), At::Lsn(tip.lsn)).await?;
                    return Ok(saved.head().is_same(tip));
                }
            }
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(SAVE_POLL).await;
        }
    }
}

impl Attempt {
    /// What to ask for after a conflict. If the next attempt is to wait, also a copy of that, and the
    /// LSN that it must reach. This one's has all that was acknowledged before the transaction began.
    ///
    /// The wait uses up a turn. Without more time, a short one would never do on a slow bucket.
    pub(super) fn plan(&self, retry: Option<Retry>) -> (Option<Retry>, Option<(Retry, Lsn)>) {
        if self.place.client.shows_unsaved {
            return (retry, None);
        }
        let longer = |Retry { turn, pages }| Retry {
            turn: turn.saturating_add(2 * self.saving_took),
            pages,
        };
        let retry = retry.map(longer);
        (retry.clone(), retry.map(|retry| (retry, self.head().lsn)))
    }
}

impl Outcome {
    /// With a `retry`, the next attempt waits until its state is saved.
    pub(super) async fn saved(self, retry: Option<(Retry, Lsn)>) -> Result<Self> {
        let (attempt, (Retry { turn, pages }, floor)) = match (self, retry) {
            (Self::Again(attempt), Some(retry)) => (attempt, retry),
            (outcome, _) => return Ok(outcome),
        };
        let (client, volume) = (attempt.place.client.clone(), attempt.place.volume.clone());
        let saved = client.start_saved(&volume, &pages, Some(turn), None, Some((attempt, floor)));
        Box::pin(saved).await.map(Self::Again)
    }
}
