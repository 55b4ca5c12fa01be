//! The traffic of real stores: each volume is an SQLite database, and each sale is SQL at a till.

mod backlog;
mod books;
mod chores;
pub(crate) mod hrana;
mod prices;
mod rows;
mod sales;
mod shop;
mod sink;
pub(crate) mod sql;
mod tills;
mod worker;

use std::collections::BTreeMap;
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
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::LogNormal;
use tempfile::TempDir;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::Options;
use crate::checks::{AT_ONCE_MIN, Checks};
use crate::ledger::Ledger;
use crate::load::Neighbours;
use crate::options::{STORE_MIB_MAX, cores};
use crate::rig::Rig;
use crate::traffic::{Heat, Plan, Volume};
use books::Books;
pub use chores::Shift;
use rows::Deliveries;
use shop::{Form, Shop};
pub use sink::Sink;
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
/// With `--interactive`, one ordinary store in this many is.
const INTERACTIVE_ONE_IN: usize = 10;
/// Tills that connect at once. More would open connections over HTTP that no sale needs.
const CONNECTING_MAX: usize = 512;

pub struct Stores {
    /// For each of the plan's volumes.
    all: Vec<Arc<Store>>,
    wiring: Wiring,
}

pub struct Store {
    ledger: Arc<Ledger>,
    shop: Shop,
    books: Mutex<Books>,
    deliveries: Mutex<Deliveries>,
    tills: Tills,
    /// Whether a sale counts as failed if it is saved after its deadline.
    has_strict_deadlines: bool,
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
                let mut shop = draw_shop(rig, volume, Some(number) == largest);
                if volume.heat != Heat::Ordinary || number.is_multiple_of(INTERACTIVE_ONE_IN) {
                    shop.form = busy_form(&rig.options);
                }
                let client = clients[volume.writers[0]].clone();
                volume.pages = spawned(import(shop, ledger.clone(), client)).await??;
                let nodes = volume.writers.iter().copied().cycle();
                volume.writers = nodes.take(till_count(rig, volume)).collect();
                let name = &volume.name;
                let tills = volume.writers.iter().enumerate().map(|(till, &node)| async move {
                    match neighbours.beside(node) {
                        Some(part) => Ok(wiring.till_beside(part, name, till, node)),
                        None => wiring.till(name, node).await,
                    }
                });
                let tills = Tills::new(try_join_all(tills).await?);
                anyhow::Ok((number, Store::new(rig, ledger.clone(), shop, tills)))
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
        let tills = self.all.iter().flat_map(|store| repeat_n(store.clone(), store.tills.count));
        let connect = move |store: Arc<Store>| async move {
            let read = async |till: &mut Till| {
                till.run(&sql::batch(&["SELECT price FROM items LIMIT 1"])).await
            };
            // A failure only leaves the till to connect at its first sale.
            drop(store.tills.with(patience, read).await);
        };
        let tills = stream::iter(Vec::from_iter(tills));
        tokio::spawn(tills.for_each_concurrent(CONNECTING_MAX, move |store| {
            tokio::spawn(connect(store)).map(drop)
        }));
    }

    /// Has the tills that moved to other nodes go back to their own, as a load balancer would.
    pub fn recall_tills(&self) {
        self.wiring.recall();
    }

    /// How many sales were sent again, by the figures' names.
    pub fn resendings(&self) -> BTreeMap<String, u64> {
        let sum =
            |of: fn(&Books) -> u64| self.all.iter().map(|store| of(&store.books.lock())).sum();
        let (repeated, settled) = (sum(|books| books.repeated), sum(|books| books.settled));
        [("sales_repeated".into(), repeated), ("sales_settled_by_id".into(), settled)].into()
    }

    /// Checks every store. Nobody may be using them.
    pub async fn audit(&self, rig: &Rig, checks: &mut Checks) -> Result<()> {
        let clients = rig.clients()?;
        let audits = self.all.iter().enumerate().map(|(number, store)| {
            let (store, pair) = (store.clone(), Checks::pair(rig, &clients, number));
            spawned(async move { (store.audit(&pair).await, store.ledger.clone()) })
        });
        checks
            .gather(stream::iter(audits).buffer_unordered(cores().max(AT_ONCE_MIN)), self.all.len())
            .await
    }
}

fn spawned<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(work))
}

/// How hot stores, and some others, send their sales.
fn busy_form(options: &Options) -> Form {
    match (options.is_interactive(), options.stores.deferred) {
        (false, _) => Form::Batch,
        (true, false) => Form::Immediate,
        (true, true) => Form::Deferred,
    }
}

fn draw_shop(rig: &Rig, volume: &Volume, is_largest: bool) -> Shop {
    let [hot_mib, largest_mib, median_mib] = rig.options.stores_mib();
    let seed = xxh3_64(volume.name.as_str().as_bytes());
    let spread = LogNormal::new(0.0, SIZE_SIGMA).expect("sigma is positive");
    let mib = match volume.heat {
        Heat::Hot | Heat::Contended => hot_mib,
        Heat::Ordinary if is_largest => largest_mib,
        Heat::Ordinary => median_mib * SmallRng::seed_from_u64(!seed).sample(spread),
    };
    let mut shop = Shop::new(seed, (mib.min(STORE_MIB_MAX - ROOM_MIB) * f64::from(1 << 20)) as u64);
    if rig.options.is_worst_day() {
        shop.repriced = prices::PUSHED;
    }
    shop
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
    fn new(rig: &Rig, ledger: Arc<Ledger>, shop: Shop, tills: Tills) -> Arc<Self> {
        let (books, deliveries) = (Mutex::new(Books::new(shop)), Mutex::default());
        let has_strict_deadlines = rig.options.is_worst_day();
        Arc::new(Self { ledger, shop, books, deliveries, tills, has_strict_deadlines })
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
            Ok(answers) => {
                let delivered = self.deliveries.lock().sales();
                verdict.absorb("the books", self.books.lock().check(&answers.rows, &delivered));
            }
            Err(failure) => verdict.report(Rule::Snapshot, format!("its export: {failure}")),
        }
        Ok(verdict)
    }
}
