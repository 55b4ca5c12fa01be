//! What runs beside the sales: sampled reads, and bulk loads.

use std::sync::Arc;
use std::time::Duration;

use fencepost_client::Client;
use fencepost_core::{PAGE_BYTES, Result};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio_util::task::TaskTracker;

use super::{Chain, writers::Writers};
use crate::clock::{self, Micros};
use crate::latencies::{Latencies, NEVER};
use crate::ledger::{FILL_PAGES_MAX, Ledger};
use crate::rig::Rig;
use crate::traffic::volume_name;

/// Between two sampled reads of each kind. Slightly odd, so as not to keep step with the nodes.
const PROBE_GAP: Duration = Duration::from_millis(23);
/// How long it may take to notice that the timed part has been ended early.
const SLEEP_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Extras {
    pub heads: Mutex<Latencies>,
    pub cached_pages: Mutex<Latencies>,
    pub bulk_loads: Mutex<Latencies>,
    pub bulk_ledgers: Mutex<Vec<Arc<Ledger>>>,
    tasks: TaskTracker,
}

impl Extras {
    /// They run from the start of the timed part to its end.
    pub fn start(
        rig: &Rig,
        chain: &Arc<Chain>,
        writers: &Arc<Writers>,
    ) -> anyhow::Result<Arc<Self>> {
        let extras = Arc::new(Self::default());
        let mut rng = SmallRng::seed_from_u64(rig.seed ^ rig.options.part().index as u64);
        let (this, shared, writers) = (extras.clone(), chain.clone(), writers.clone());
        let own_node = rig.options.part().index;
        let probe = move |_| {
            let number = rng.random_range(0..shared.ledgers.len());
            let (volume, ledger) = (&shared.plan.volumes[number], shared.ledgers[number].clone());
            let page = rng.random_range(0..volume.pages);
            let probe = |client| this.clone().probe(ledger, client, page);
            let is_near = |node: &usize| shared.neighbours.beside(*node).is_none();
            let node = volume.writers.iter().copied().find(is_near).unwrap_or(own_node);
            writers.call(node, probe).map(drop)
        };
        // A real store reads few of its pages, so these would be most of its misses.
        if chain.stores.is_none() {
            extras.repeat(chain, PROBE_GAP * rig.options.part().count as u32, probe);
        }
        if let Some(mib_per_s) = rig.options.traffic.bulk {
            let (part, seed, content) = (rig.options.part(), rig.seed, rig.options.content());
            let mib = ((FILL_PAGES_MAX as usize * PAGE_BYTES) >> 20) * part.count;
            let (this, clients) = (extras.clone(), rig.clients()?);
            extras.repeat(chain, Duration::from_secs_f64(mib as f64 / mib_per_s), move |number| {
                let number = number * part.count + part.index;
                let ledger = Ledger::new(volume_name(seed, "bulk", number));
                this.bulk_ledgers.lock().push(ledger.clone());
                let (this, client) = (this.clone(), clients[number % clients.len()].clone());
                async move {
                    let (span, loaded) =
                        clock::timed(ledger.fill(&client, FILL_PAGES_MAX, content)).await;
                    this.bulk_loads.lock().add(loaded.map_or(NEVER, |()| span.end - span.start));
                }
            });
        }
        Ok(extras)
    }

    pub async fn finish(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    fn repeat<F: Future<Output = ()> + Send + 'static>(
        &self,
        chain: &Arc<Chain>,
        gap: Duration,
        mut call: impl FnMut(usize) -> F + Send + 'static,
    ) {
        let (chain, tasks) = (chain.clone(), self.tasks.clone());
        self.tasks.spawn(async move {
            let (mut due, mut calls) = (chain.timed().start, 0);
            while due < chain.timed().end {
                tokio::time::sleep(clock::until(due).min(SLEEP_MAX)).await;
                if clock::now() >= due {
                    tasks.spawn(call(calls));
                    (due, calls) = (due + gap.as_micros() as Micros, calls + 1);
                }
            }
        });
    }

    /// Times a fresh head, then the second of two reads of one page at that head.
    async fn probe(self: Arc<Self>, ledger: Arc<Ledger>, client: Client, page: u32) {
        let head = ledger.head(&client).await;
        self.heads.lock().add(head.as_ref().map_or(NEVER, |(_, took)| *took));
        let Ok((head, _)) = head else { return };
        let reread: Result<Micros> = async {
            ledger.read(&client, Some(head.lsn), &[page]).await?;
            ledger.read(&client, Some(head.lsn), &[page]).await
        }
        .await;
        self.cached_pages.lock().add(reread.unwrap_or(NEVER));
    }
}
