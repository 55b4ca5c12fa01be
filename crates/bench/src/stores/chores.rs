//! What else a store does with its database, timed beside its sales.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow};
use fencepost_aside::{Job, build_index};
use fencepost_check::{Rule, Verdict};
use fencepost_client::Client;
use tokio::task::JoinSet;

use super::shop::Shop;
use super::sql::{Outcome, Rows, Statement, batch};
use super::tills::{Till, Tills};
use super::worker::{Database, Worker};
use super::{Store, Stores, make};
use crate::clock::{self, Micros};
use crate::latencies::{Latencies, NEVER};
use crate::ledger::Ledger;
use crate::rig::Rig;
use crate::traffic::{Arrivals, Pace, Volume};

/// After each chore, while nodes and subscribers take its commit in.
const PAUSE: Duration = Duration::from_secs(1);
/// How many tills connect for one sale each.
const VISITS: usize = 10;
const CUSTOMERS_MAX: i64 = 500_000;

/// It reads every page of the lines, of the sales and of the largest index.
const REPORT: [&str; 3] = [
    "SELECT count(*), sum(quantity * price), sum(length(name)) FROM lines WHERE sale <= ?",
    "SELECT count(*), max(receipt), sum(length(payment)) FROM sales WHERE id <= ?",
    "SELECT item, count(*) FROM lines INDEXED BY lines_by_item WHERE sale <= ?
        GROUP BY item ORDER BY 2 DESC, 1 LIMIT 100",
];
const LOOKUPS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000)
    SELECT (SELECT receipt FROM sales WHERE id = 1 + i * 2654435761 % ?) FROM n";
const INDEX: &str = "CREATE INDEX lines_by_price ON lines(price, quantity)";
const INDEX_PROOF: &str = "SELECT count(*), sum(quantity) FROM lines INDEXED BY lines_by_price
    WHERE price BETWEEN 100 AND 120 AND sale <= ?";
const CUSTOMERS: &str =
    "CREATE TABLE customers(id INTEGER PRIMARY KEY, card INTEGER UNIQUE, address TEXT)";
const CUSTOMER_ROWS: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)
    INSERT INTO customers SELECT i, i * 2654435761 % 4294967296,
        printf('%d Station Road, district %X, town %X, phone %012d, customer%d@example.com',
            i % 977, i * 40503 % 65521, i * 69069 % 1000003, i * 1103515245 % 999999999989, i)
    FROM n";
const CUSTOMERS_PROOF: &str = "SELECT count(*), sum(card), sum(length(address)) FROM customers";

/// One transaction from the back office.
struct Chore {
    name: &'static str,
    on_largest: bool,
    statements: Vec<Statement>,
    /// The index that it builds, which on a volume is done aside.
    index: Option<&'static str>,
    /// For a chore that writes, a query that shows what it did.
    proof: Option<Statement>,
}

fn chores(busy: &Shop, largest: &Shop) -> [Chore; 6] {
    let read = |name, on_largest, statements| Chore {
        name,
        on_largest,
        statements,
        index: None,
        proof: None,
    };
    let write = |name, statements, proof| Chore {
        name,
        on_largest: false,
        statements,
        index: None,
        proof: Some(proof),
    };
    let report = REPORT.map(|sql| Statement::new(sql, &[largest.past_sales])).to_vec();
    let customers = Statement::new(CUSTOMER_ROWS, &[busy.past_sales.min(CUSTOMERS_MAX)]);
    [
        write(
            "price_update",
            busy.price_update(),
            Statement::new("SELECT sum(price) FROM items", &[]),
        ),
        read("lookups", false, vec![Statement::new(LOOKUPS, &[busy.past_sales])]),
        Chore {
            index: Some(INDEX),
            ..write("index_build", batch(&[INDEX]), Statement::new(INDEX_PROOF, &[busy.past_sales]))
        },
        write(
            "bulk_load",
            vec![Statement::new(CUSTOMERS, &[]), customers],
            Statement::new(CUSTOMERS_PROOF, &[]),
        ),
        read("report", true, report.clone()),
        read("report_again", true, report),
    ]
}

/// How the chores went, on volumes or on local files.
#[derive(Default)]
pub struct Shift {
    pub chores: Vec<Finished>,
    /// From connecting until the one sale was acknowledged.
    pub visits: Latencies,
}

pub struct Finished {
    pub name: &'static str,
    pub span: Range<Micros>,
    /// Whether no sale was queuing as it began, so that their waits are its own doing.
    pub began_calm: bool,
    /// What it read, or what its proof read. `None` if it failed.
    pub answer: Option<Vec<Rows>>,
}

impl Shift {
    /// Does every chore on a new connection, except that a report is repeated on its own.
    async fn work(
        [busy, largest]: [&Store; 2],
        mut connect: impl AsyncFnMut(&Store) -> Result<Till>,
        client: Option<&Client>,
        patience: Micros,
    ) -> Result<Self> {
        let mut shift = Self::default();
        busy.tills.calm(Duration::from_micros(patience)).await;
        for _ in 0..VISITS {
            let mut till = connect(busy).await?;
            let sale = busy.sell_at(&mut till, rand::random(), clock::now() + patience);
            let (span, sold) = clock::timed(sale).await;
            shift.visits.add(sold.map_or(NEVER, |_| span.end - span.start));
        }
        let mut analyst = connect(largest).await?;
        for Chore { name, on_largest, statements, index, proof } in
            chores(&busy.shop, &largest.shop)
        {
            let began_calm = busy.tills.calm(Duration::from_micros(patience)).await;
            eprintln!("{name} begins");
            let till = if on_largest { &mut analyst } else { &mut connect(busy).await? };
            let begin = if proof.is_some() { "BEGIN IMMEDIATE" } else { "BEGIN" };
            let transaction = [batch(&[begin]), statements, batch(&["COMMIT"])].concat();
            let began = clock::now();
            let mut outcome = match (index.zip(client), &proof) {
                (Some((sql, client)), _) => build_aside(client, busy, sql).await,
                (None, Some(_)) => {
                    rows(busy.transact(till, &transaction, false, began + patience).await.0)
                }
                (None, None) => rows(till.run(&transaction).await),
            };
            let span = began..clock::now();
            if let Some(proof) = proof.filter(|_| outcome.is_ok()) {
                outcome = rows(connect(busy).await?.run(&[proof]).await);
            }
            let answer = outcome.inspect_err(|failure| eprintln!("{name} failed: {failure}"));
            shift.chores.push(Finished { name, span, began_calm, answer: answer.ok() });
            tokio::time::sleep(PAUSE).await;
        }
        Ok(shift)
    }

    /// Holds the answers against those of plain SQLite.
    pub fn check(&self, local: &Self) -> Verdict {
        let mut verdict = Verdict::default();
        for (ours, theirs) in self.chores.iter().zip(&local.chores) {
            verdict.answers += u64::from(ours.answer.is_some());
            if ours.answer.is_some() && ours.answer != theirs.answer {
                verdict
                    .report(Rule::Snapshot, format!("{} differs from a local file's", ours.name));
            }
        }
        verdict
    }
}

fn rows(outcome: Outcome) -> Result<Vec<Rows>> {
    outcome.map(|done| done.rows).map_err(|failure| anyhow!("{failure}"))
}

/// As `fencepost migrate` does it.
async fn build_aside(client: &Client, store: &Store, sql: &str) -> Result<Vec<Rows>> {
    let (volume, ledger) = (store.ledger.name.to_string(), store.ledger.clone());
    let on_commit = Box::new(move |took: Duration, lsn| {
        ledger.answered_unseen(clock::now() - clock::micros(took.as_secs_f64()), lsn)
    });
    build_index(client, Job { volume, sql: sql.into(), also: Vec::new(), on_commit }).await?;
    Ok(Vec::new())
}

impl Stores {
    /// The first store, which is hot if any is, and the largest.
    fn busy_and_largest(&self) -> [&Store; 2] {
        let largest = self.all.iter().max_by_key(|store| store.shop.past_sales);
        [&self.all[0], largest.expect("there is a store")]
    }

    /// Does the chores on the volumes, each connection at the next node.
    pub async fn chores(&self, rig: &Rig) -> Result<Shift> {
        let mut nodes = (0..rig.urls.len()).cycle();
        let connect = async |store: &Store| {
            self.wiring.till(&store.ledger.name, nodes.next().expect("there is a node")).await
        };
        let client = rig.client(0)?;
        Shift::work(
            self.busy_and_largest(),
            connect,
            Some(&client),
            clock::micros(rig.options.patience_s()),
        )
        .await
    }

    /// Does them on new local files in WAL mode, beside the sales of `volume` at as many tills.
    /// Also gives when each of those was due, and its wait.
    pub async fn local_chores(
        &self,
        rig: &Rig,
        volume: &Volume,
    ) -> Result<(Shift, Vec<(Micros, Micros)>)> {
        let (timeout, patience) = (rig.access.timeout, clock::micros(rig.options.patience_s()));
        let [busy, largest] = self.busy_and_largest();
        let (busy_file, largest_file) = tokio::try_join!(make(busy.shop), make(largest.shop))?;
        let connect = async |store: &Store| {
            let file = if std::ptr::eq(store, largest) { &largest_file } else { &busy_file };
            Worker::start(Database::file(&file.path(), timeout)).await.map(Till::sqlite)
        };
        let mut tills = Vec::new();
        for _ in &volume.writers {
            let till = tills.push_mut(connect(busy).await?);
            till.run(&batch(&["PRAGMA journal_mode = WAL"])).await?;
        }
        let local = Store::new(rig, Ledger::new(volume.name.clone()), busy.shop, Tills::new(tills));

        let (origin, mut sales) = (clock::now(), JoinSet::new());
        let pace = Pace { rate: rig.options.traffic.rate, ..Pace::default() };
        let customers = async {
            for arrival in Arrivals::new(std::slice::from_ref(volume), pace, rig.seed) {
                let (due, local) = (origin + clock::micros(arrival.due_s), local.clone());
                tokio::time::sleep(clock::until(due)).await;
                sales.spawn(async move {
                    let sold = local.sell(arrival.seed, due + patience).await;
                    (due, sold.1.map_or(NEVER, |_| clock::now() - due))
                });
            }
        };
        let shift = tokio::select! {
            shift = Shift::work([&local, largest], connect, None, patience) => shift?,
            () = customers => unreachable!("arrivals have no end"),
        };
        Ok((shift, sales.join_all().await))
    }
}
