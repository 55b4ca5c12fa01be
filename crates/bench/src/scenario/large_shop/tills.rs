//! Sales over SQL, open loop. A few items are in most of them.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use fencepost_check::{Rule, Verdict};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp, Zipf};
use tokio::{task::JoinSet, time::sleep};
use url::Url;

use super::shop::{self, ITEMS, Sold};
use crate::clock;
use crate::latencies::{Latencies, NEVER};
use crate::stores::hrana::{Connections, HranaTill};
use crate::stores::sql::{Cause, Outcome, Statement};

/// A report takes minutes.
const PATIENCE: Duration = Duration::from_secs(620);
const LOOK_UPS_AT_ONCE: usize = 32;
const SALES_IN_ONE_READ: i64 = 2000;
/// It has no factor in common with the number of items, and scatters the popular ones.
const STRIDE: i64 = 7919;

/// One volume, through all of a cluster's nodes.
#[derive(Clone)]
pub struct Counter {
    connections: Arc<Connections>,
    urls: Arc<[Url]>,
    volume: fencepost_core::VolumeName,
}

impl Counter {
    pub fn new(urls: &[String], access: &fencepost_client::Options, volume: &str) -> Result<Self> {
        let urls = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
        Ok(Self {
            connections: Connections::new(access, Some(PATIENCE)),
            urls,
            volume: volume.parse()?,
        })
    }

    pub async fn run(&self, node: usize, batch: &[Statement]) -> Outcome {
        let node = std::slice::from_ref(&self.urls[node % self.urls.len()]);
        HranaTill::new(self.connections.clone(), node, &self.volume).run(batch).await
    }

    /// Has each node read what a shop that has been open for a day has in its cache.
    pub async fn look_up_every_item(&self) -> Result<()> {
        let each = (0..ITEMS).flat_map(|item| (0..self.urls.len()).map(move |node| (node, item)));
        let look_up = async |(node, item)| self.run(node, &[shop::look_up(item)]).await.map(drop);
        Ok(stream::iter(each).map(look_up).buffer_unordered(LOOK_UPS_AT_ONCE).try_collect().await?)
    }

    /// The lines of all sales after this one.
    pub async fn lines_after(&self, last: i64) -> Result<Vec<i64>> {
        let (mut lines, mut next) = (Vec::new(), last + 1);
        loop {
            let more = self.run(0, &[shop::lines_of(next..next + SALES_IN_ONE_READ)]).await?;
            if more.integers().is_empty() {
                return Ok(lines);
            }
            lines.extend(more.integers());
            next += SALES_IN_ONE_READ;
        }
    }
}

pub struct Tills {
    pub counter: Counter,
    per_s: f64,
    rng: SmallRng,
    pub sold: Vec<Sold>,
    pub in_doubt: usize,
}

impl Tills {
    pub fn new(counter: Counter, per_s: f64, seed: u64) -> Self {
        Self { counter, per_s, rng: SmallRng::seed_from_u64(seed), sold: Vec::new(), in_doubt: 0 }
    }

    /// Sells for as long as it is `is_open`, and gives the waits. No sale is sent twice.
    pub async fn sell(
        &mut self,
        is_open: impl Fn() -> bool,
        verdict: &mut Verdict,
    ) -> Result<Latencies> {
        let (gaps, ranks) = (Exp::new(self.per_s)?, Zipf::new(ITEMS as f64, 0.8)?);
        let (mut sales, mut due, mut waits) = (JoinSet::new(), clock::now(), Latencies::default());
        while is_open() {
            due += clock::micros(self.rng.sample(gaps));
            sleep(clock::until(due)).await;
            let items = std::array::from_fn(|_| self.rng.sample(ranks) as i64 * STRIDE % ITEMS);
            let (counter, node) = (self.counter.clone(), self.rng.random::<u16>().into());
            sales.spawn(async move {
                let outcome = counter.run(node, &shop::sale(&items)).await;
                (items, outcome, clock::now().saturating_sub(due))
            });
        }
        for (items, outcome, wait) in sales.join_all().await {
            waits.add(if outcome.is_ok() { wait } else { NEVER });
            match outcome {
                Ok(done) => self.sold.push(Sold { items, answer: done.integers() }),
                Err(failure) if failure.cause == Cause::Corrupt => {
                    verdict.report(Rule::Snapshot, failure.message);
                }
                Err(failure) => {
                    self.in_doubt += usize::from(failure.cause.leaves_doubt());
                    if waits.never() == 1 {
                        eprintln!("a sale failed: {failure}");
                    }
                }
            }
        }
        Ok(waits)
    }
}
