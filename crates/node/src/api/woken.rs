//! Spares a worker the error `expired` where its consumer has missed nothing.
//!
//! While a worker stands still, others get its volumes, and retention follows their cursors. Its old
//! feed then ends as unavailable, and a new one starts from the saved cursors.

use std::{collections::BTreeSet, time::Duration};

use async_stream::stream;
use fencepost_core::{Error, Lsn, Share, VolumeName};
use fencepost_service::Follow;
use futures::Stream;
use tokio::time::Instant;

use super::{Caller, Step, delivery::Delivery, streams::detached};
use crate::observe::Watch;

/// Thousands of volumes may expire at once. Retention takes longer than this to follow a cursor.
const LOOK_GAP: Duration = Duration::from_secs(1);

/// What a worker has asked for.
pub struct WorkersFeed {
    consumer: String,
    share: Share,
    prefix: Option<String>,
    /// A new feed would start these at the worker's own cursors again.
    with_cursors: BTreeSet<VolumeName>,
}

impl WorkersFeed {
    /// `None` for any other feed.
    pub fn of(request: &Follow, consumer: Option<&str>) -> Option<Self> {
        let given = request.cursors.iter().filter(|(_, cursor)| cursor.is_some());
        Some(Self {
            consumer: consumer?.into(),
            share: request.share?,
            prefix: request.prefix.clone(),
            with_cursors: given.map(|(volume, _)| volume.clone()).collect(),
        })
    }

    pub fn deliver(self, caller: Caller, delivery: Delivery) -> impl Stream<Item = Vec<Step>> {
        let (watch, mut looked_at) = (delivery.watch.clone(), None::<Instant>);
        stream! {
            for await mut steps in delivery {
                if let Some(place) = steps.iter().position(has_expired)
                    && looked_at.is_none_or(|at| at.elapsed() > LOOK_GAP)
                {
                    if self.is_overtaken(&caller, &watch).await {
                        let why = "other workers have gone on in this feed's volumes; follow again";
                        steps.truncate(place);
                        steps.push(Step::Failed(Error::Unavailable(why.into())));
                        yield steps;
                        break;
                    }
                    looked_at = Some(Instant::now());
                }
                yield steps;
            }
        }
    }

    /// Whether a new feed would start some volume past what this one has sent.
    async fn is_overtaken(&self, caller: &Caller, watch: &Watch) -> bool {
        let (caller, name, share) = (caller.clone(), self.consumer.clone(), self.share);
        let saved =
            detached(async move { caller.answer(0, caller.cursors(&name, None, share)).await });
        saved.await.ok().flatten().unwrap_or_default().iter().any(|(volume, saved)| {
            let has_prefix = self.prefix.as_ref().is_some_and(|it| volume.as_str().starts_with(it));
            let is_due = has_prefix && self.share.covers(volume);
            let sent = watch.last_sent(volume).or(is_due.then_some(Lsn::EMPTY));
            sent.is_some_and(|sent| sent < saved.lsn) && !self.with_cursors.contains(volume)
        })
    }
}

fn has_expired(step: &Step) -> bool {
    let (Step::Failed(error) | Step::Trouble(_, error)) = step else { return false };
    matches!(error, Error::Expired { .. } | Error::ExpiredIn { .. })
}
