//! The traffic of real stores: each volume is an SQLite database, and each sale is SQL at a till.

mod backlog;
mod books;
mod chores;
mod hrana;
mod rows;
mod shop;
mod sink;
mod sql;
mod tills;
mod worker;

use std::fs::File;
use std::iter::repeat_n;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use fencepost_check::{Rule, Verdict};
use fencepost_client::Client;
use fencepost_core::PAGE_BYTES;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::LogNormal;
use tempfile::TempDir;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::checks::Checks;
use crate::clock::{self, Micros};
use crate::ledger::Ledger;
use crate::load::Neighbours;
use crate::options::{STORE_MIB_MAX, cores};
use crate::rig::Rig;
use crate::traffic::{Heat, Plan, Volume};
use books::Books;
pub use chores::Shift;
use shop::Shop;
pub use sink::Sink;
use sql::Cause;
pub use sql::{Outcome, Statement};
pub use tills::{GuestTills, extension};
use tills::{Till, Tills, Wiring};
pub use worker::work;
use worker::{Database, Worker};

/// The spread of ordinary stores' sizes: nine in ten have 0.44 to 2.3 times the median.
const SIZE_SIGMA: f64 = 0.5;
/// A store that is asked to fill a volume leaves this much of it for the run's sales.
const ROOM_MIB: f64 = 96.0;
/// How long a sale keeps a till, when all is well.
const SALE_S: f64 = 0.08;

pub struct Stores {
    /// For each of the plan's volumes.
    all: Vec<Arc<Store>>,
    wiring: Wiring,
}

pub struct Store {
    ledger: Arc<Ledger>,
    shop: Shop,
    books: Mutex<Books>,
    tills: Tills,
}

impl Stores {
    /// Makes and imports a database for each volume, and starts its tills. The plan gets the true
    /// sizes and the tills' nodes.
    pub async fn load(
        rig: &Rig,
        plan: &mut Plan,
        ledgers: &[Arc<Ledger>],
        neighbours: &Neighbours,
    ) -> Result<Self> {
        let (wiring, clients) = (Wiring::new(rig)?, rig.clients()?);
        let largest = plan.volumes.iter().position(|volume| volume.heat == Heat::Ordinary);
        let largest = largest.filter(|_| rig.options.part().index == 0);
        let loads = plan.volumes.iter_mut().zip(ledgers).enumerate().map(|(number, pair)| {
            let (wiring, clients) = (&wiring, &clients);
            async move {
                let (volume, ledger) = pair;
                let shop = draw_shop(rig, volume, Some(number) == largest);
                let client = clients[volume.writers[0]].clone();
                volume.pages = spawned(import(shop, ledger.clone(), client)).await??;
                let nodes = volume.writers.iter().copied().cycle();
                volume.writers = nodes.take(till_count(rig, volume)).collect();
                let name = &volume.name;
                let tills = volume.writers.iter().enumerate().map(|(till, &node)| async move {
                    match neighbours.beside(node) {
                        Some(part) => Ok(Till::Beside(part.clone(), name.clone(), till)),
                        None => wiring.till(name, node).await,
                    }
                });
                let tills = Tills::new(try_join_all(tills).await?);
                anyhow::Ok((number, Store::new(ledger.clone(), shop, tills)))
            }
        });
        let mut all: Vec<_> = stream::iter(loads).buffer_unordered(cores()).try_collect().await?;
        all.sort_by_key(|(number, _)| *number);
        Ok(Self { all: all.into_iter().map(|(_, store)| store).collect(), wiring })
    }

    pub fn store(&self, volume: usize) -> &Store {
        &self.all[volume]
    }

    /// The tills' processes.
    pub fn pids(&self) -> Vec<u32> {
        self.all.iter().flat_map(|store| store.tills.pids.clone()).collect()
    }

    /// Has every till connect and read one row. It waits for none of them.
    pub fn connect(&self, patience: Duration) {
        for store in self.all.iter().flat_map(|store| repeat_n(store, store.tills.count)) {
            let store = store.clone();
            let read = async |till: &mut Till| {
                till.run(sql::batch(&["SELECT price FROM items LIMIT 1"])).await
            };
            // A failure only leaves the till to connect at its first sale.
            tokio::spawn(async move { drop(store.tills.with(patience, read).await) });
        }
    }

    /// Checks every store. Nobody may be using them.
    pub async fn audit(&self, rig: &Rig, checks: &mut Checks) -> Result<()> {
        let clients = rig.clients()?;
        let audits = self.all.iter().enumerate().map(|(number, store)| {
            let (store, pair) = (store.clone(), Checks::pair(rig, &clients, number));
            spawned(async move { (store.audit(&pair).await, store.ledger.clone()) })
        });
        checks.gather(stream::iter(audits).buffer_unordered(cores()), self.all.len()).await
    }
}

fn spawned<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(work))
}

fn draw_shop(rig: &Rig, volume: &Volume, is_largest: bool) -> Shop {
    let (sizes, seed) = (&rig.options.stores, xxh3_64(volume.name.as_str().as_bytes()));
    let spread = LogNormal::new(0.0, SIZE_SIGMA).expect("sigma is positive");
    let mib = match volume.heat {
        Heat::Hot | Heat::Contended => sizes.hot_mib,
        Heat::Ordinary if is_largest => sizes.largest_mib,
        Heat::Ordinary => sizes.median_mib * SmallRng::seed_from_u64(!seed).sample(spread),
    };
    Shop::new(seed, (mib.min(STORE_MIB_MAX - ROOM_MIB) * f64::from(1 << 20)) as u64)
}

/// An ordinary store gets enough tills that a customer seldom waits for one.
fn till_count(rig: &Rig, volume: &Volume) -> usize {
    if volume.heat != Heat::Ordinary {
        return rig.options.stores.tills.into();
    }
    let busy = volume.per_s * rig.options.traffic.rate * SALE_S;
    volume.writers.len().max((1.0 + busy + 4.0 * busy.sqrt()).ceil() as usize)
}

/// A temporary database. It has a directory to itself, for the files that SQLite puts beside it.
struct Scratch(TempDir);

impl Scratch {
    fn new() -> Result<Self> {
        Ok(Self(TempDir::with_prefix("fencepost-store-")?))
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("store.db")
    }
}

/// Makes a store's database in a temporary file.
async fn make(shop: Shop) -> Result<Scratch> {
    let file = Scratch::new()?;
    let mut maker = Worker::start(Database::file(&file.path(), Duration::ZERO)).await?;
    maker.make(shop).await.context("cannot make a store's database")?;
    Ok(file)
}

/// Gives the volume's size in pages.
async fn import(shop: Shop, ledger: Arc<Ledger>, client: Client) -> Result<u32> {
    let file = make(shop).await?;
    let pages = (file.path().metadata()?.len() / PAGE_BYTES as u64).try_into()?;
    ledger.import(&client, pages, &file.path()).await?;
    Ok(pages)
}

impl Store {
    fn new(ledger: Arc<Ledger>, shop: Shop, tills: Tills) -> Arc<Self> {
        Arc::new(Self { ledger, shop, books: Mutex::new(Books::new(shop)), tills })
    }

    /// Sells the basket of this seed. Gives the number of attempts, or the code of the failure.
    pub async fn sell(&self, seed: u64, deadline: Micros) -> Result<u32, &'static str> {
        let sell = async |till: &mut Till| self.sell_at(till, seed, deadline).await;
        self.tills.with(clock::until(deadline), sell).await.ok_or("no_free_till")?
    }

    async fn sell_at(
        &self,
        till: &mut Till,
        seed: u64,
        deadline: Micros,
    ) -> Result<u32, &'static str> {
        let sale = self.shop.basket(seed).sale();
        let (outcome, attempts) = self.transact(till, &sale, deadline).await;
        self.books.lock().file(seed, &outcome);
        outcome.map(|_| attempts).map_err(|failure| failure.cause.code())
    }

    /// Runs a batch that is one write transaction, and again for as long as SQLite says so.
    async fn transact(
        &self,
        till: &mut Till,
        batch: &[Statement],
        deadline: Micros,
    ) -> (Outcome, u32) {
        for attempt in 1.. {
            let (span, outcome) = clock::timed(till.run(batch.to_vec())).await;
            match outcome.as_ref().map(|done| done.lsn).map_err(|failure| failure.cause) {
                Ok(lsn) => self.ledger.answered_unseen(span.start, lsn),
                Err(cause) if cause.leaves_doubt() => self.ledger.answered_unseen(span.start, None),
                Err(Cause::Busy) if span.end < deadline => continue,
                Err(_) => {}
            }
            return (outcome, attempt);
        }
        unreachable!("the deadline comes first")
    }

    /// Exports the final snapshot through one node, and holds the books against it. Holds that
    /// snapshot and the subscribers against the feed from another node.
    async fn audit(&self, [snapshots, history]: &[Client; 2]) -> Result<Verdict> {
        let file = Scratch::new()?;
        let mut verdict =
            self.ledger.audit(snapshots, history, Some(&File::create(file.path())?)).await?;
        let questions = self.books.lock().questions();
        let mut auditor = Worker::start(Database::file(&file.path(), Duration::ZERO)).await?;
        match auditor.run(questions).await {
            Ok(answers) => verdict.absorb("the books", self.books.lock().check(&answers.rows)),
            Err(failure) => verdict.report(Rule::Snapshot, format!("its export: {failure}")),
        }
        Ok(verdict)
    }
}
