//! One named consumer of all shops' rows, which saves its cursors as often as it can.

use std::time::Duration;
use std::{pin::pin, sync::Arc};

use anyhow::{Context, Result};
use fencepost_check::Rule;
use fencepost_client::{Client, Event, Feed, Follow, Lsn, Value};
use futures::future::{BoxFuture, FutureExt};
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::chain::{Chain, PREFIX, Sold};
use crate::clock::{Micros, timed};
use crate::latencies::Latencies;
use crate::rig::Rig;

const NAME: &str = "bench-head-office";
const SAVE_GAP: Duration = Duration::from_secs(1);

pub struct Consumer {
    chain: Arc<Chain>,
    /// Cancelled to stop it, and when it has failed.
    stopping: CancellationToken,
    task: tokio::sync::Mutex<AbortOnDropHandle<Result<(Feed, Latencies)>>>,
}

impl Consumer {
    /// Starts at the heads the first time, and from its saved cursors afterwards.
    pub async fn start(rig: &Rig, node: usize, chain: &Arc<Chain>) -> Result<Self> {
        let feed = follow(&rig.client(node)?).await?;
        chain.check(feed.cursors().count() == chain.shops, Rule::Feed, || {
            "shops are lacking".into()
        });
        let stopping = CancellationToken::new();
        let task = tokio::spawn(consume(feed, chain.clone(), stopping.clone()));
        Ok(Self { chain: chain.clone(), stopping, task: AbortOnDropHandle::new(task).into() })
    }

    /// Does the work, unless the consumer fails first.
    pub async fn beside<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        if let Some(done) = self.stopping.run_until_cancelled(work).await {
            return done;
        }
        let failure = (&mut *self.task.lock().await).await?.err();
        Err(failure.context("the consumer has ended")?.context("the consumer has failed"))
    }

    /// Ends it without a last save, as a crash would. Gives the times of its saves.
    pub async fn stop(self) -> Result<Latencies> {
        self.stopping.cancel();
        Ok(self.task.into_inner().await??.1)
    }

    /// Saves all that it has, and checks that another node would go on from exactly there.
    pub async fn finish(self, rig: &Rig) -> Result<()> {
        self.stopping.cancel();
        let (feed, _) = self.task.into_inner().await??;
        feed.save().await?;
        let mut handled = Vec::from_iter(feed.checked_cursors().map(|(it, at)| (it.clone(), at)));
        drop(feed);
        let next = follow(&rig.client(0)?).await?;
        let mut saved = Vec::from_iter(next.checked_cursors().map(|(it, at)| (it.clone(), at)));
        for cursors in [&mut handled, &mut saved] {
            cursors.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        }
        self.chain.check(saved == handled, Rule::Durable, || "saved cursors have changed".into());
        Ok(())
    }
}

async fn follow(client: &Client) -> Result<Feed> {
    let follow = Follow::new().prefix(PREFIX).rows().consumer(NAME).start_at_head();
    client.follow(follow).await.context("the consumer cannot start")
}

/// The client refuses a commit that does not follow its volume's cursor. A gap between two runs shows
/// in the audit.
async fn consume(
    mut feed: Feed,
    chain: Arc<Chain>,
    stopping: CancellationToken,
) -> Result<(Feed, Latencies)> {
    let (_failing, mut saves) = (stopping.clone().drop_guard(), Latencies::default());
    let (mut saving, mut stopped) = (save(&feed), pin!(stopping.cancelled()));
    loop {
        tokio::select! {
            biased;
            () = &mut stopped => return Ok((feed, saves)),
            took = &mut saving => {
                saves.add(took?);
                saving = save(&feed);
            }
            event = feed.next() => {
                let event = event?.context("the feed ended")?;
                let sale = sale_in(&chain, &event);
                chain.check(sale.is_some(), Rule::Whole, || format!("this is no sale: {event:?}"));
                sale.into_iter().for_each(|(id, place, sold)| chain.deliver(id, place, sold));
            }
        }
    }
}

fn save(feed: &Feed) -> BoxFuture<'static, Result<Micros>> {
    let save = AbortOnDropHandle::new(tokio::spawn(timed(feed.save())));
    let paced = async move {
        sleep(SAVE_GAP).await;
        let (span, saved) = save.await?;
        saved.context("the cursors cannot be saved").map(|()| span.end - span.start)
    };
    paced.boxed()
}

/// A sale's id, its shop and item, and what it came to.
fn sale_in(chain: &Chain, event: &Event) -> Option<(usize, (usize, i64), Sold)> {
    let pair = |table: &str, of_before: bool| {
        let row = event.rows.rows.iter().find(|row| &*row.table == table)?;
        match if of_before { &row.before } else { &row.after }.as_ref()?.values[..] {
            [Value::Integer(key), Value::Integer(value)] => Some((key, value)),
            _ => None,
        }
    };
    let ((id, item), (stocked, stock)) = (pair("sales", false)?, pair("stock", false)?);
    let is_sale = event.rows.rows.len() == 2
        && !event.more
        && event.head.lsn > Lsn(1)
        && stocked == item
        && pair("stock", true) == Some((item, stock + 1));
    let (shop, lsn) = (chain.number(event.volume.as_str())?, event.head.lsn);
    is_sale.then_some((id.try_into().ok()?, (shop, item), Sold { lsn, stock }))
}
