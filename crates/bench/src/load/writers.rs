//! Runs sales when they are due, and notes how long each took.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use fencepost_check::{Answer, Attempt, Pages};
use fencepost_client::Client;
use fencepost_core::{Changes, CommitId, Error, Proposal, Resize, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio_util::task::AbortOnDropHandle;

use super::Chain;
use super::places::Places;
use super::schedule::Schedule;
use super::till::{self, left, read};
use crate::clock::{self, Alarm, Micros};
use crate::http::Http;
use crate::latencies::{Latencies, NEVER};
use crate::ledger::{Ledger, RETRY_GAP};
use crate::rig::Rig;
use crate::traffic::{Arrival, Content, Heat, Sale};

/// Sales that fall due within this time start together.
const TICK: Duration = Duration::from_micros(400);
/// Sales past this many unanswered ones fail without being sent, to bound the generator's memory.
const UNANSWERED_MAX: u64 = 1_000_000;

/// One sale that has ended.
#[derive(Clone, Copy)]
pub struct Sample {
    pub due: Micros,
    /// Until it was acknowledged, or [`NEVER`].
    pub wait: Micros,
    /// The part of `wait` that passed at its till, or [`NEVER`].
    pub at_till: Micros,
    /// Until the generator started it.
    pub lateness: u32,
    /// From the till's start until it sent its first commit, and its last. Both are 0 if unknown.
    /// In a real store, the first is the wait for a free till.
    pub sent: [u32; 2],
    /// Its till's own node, even if the till had moved to another.
    pub node: u16,
    pub attempts: u16,
    pub pages_written: u8,
    pub broadcast: bool,
}

impl Sample {
    pub fn acknowledged(&self) -> Option<Micros> {
        (self.wait != NEVER).then(|| self.due + self.wait)
    }
}

/// A sale that was acknowledged.
struct Sold {
    attempts: u32,
    /// How long its till took, if the till timed it.
    took: Option<Micros>,
    /// As in a [`Sample`].
    sent: [Micros; 2],
}

impl Sold {
    fn untimed(attempts: u32) -> Self {
        Self { attempts, took: None, sent: [0; 2] }
    }
}

pub struct Writers {
    chain: Arc<Chain>,
    clients: Vec<Client>,
    /// With `--http`, each node's URL and its fallbacks.
    http: Option<(Http, Vec<Vec<String>>, Places)>,
    /// Whether turns over HTTP opt in to seeing unsaved commits.
    shows_unsaved: bool,
    content: Content,
    patience: Micros,
    /// The share of saved sales with ids that are sent again.
    repeated_share: f64,
    /// For each volume.
    pub samples: Vec<Mutex<Vec<Sample>>>,
    /// Since the timeline last took them.
    pub recent: Mutex<Latencies>,
    /// The failures among those, by their volumes' heat and their errors' codes.
    pub recent_errors: Mutex<BTreeMap<(Heat, &'static str), u64>>,
    pub errors: Mutex<BTreeMap<String, u64>>,
    /// The same for the sales that were due in the timed part.
    pub timed_errors: Mutex<BTreeMap<String, u64>>,
    pub unanswered: AtomicU64,
}

impl Writers {
    pub fn new(rig: &Rig, chain: Arc<Chain>, clients: Vec<Client>) -> Arc<Self> {
        let routes = || (0..rig.urls.len()).map(|node| rig.route(node)).collect();
        let places = || Places::new(rig.urls.len(), chain.ledgers.len());
        Arc::new(Self {
            clients,
            http: rig.options.traffic.http.then(|| (rig.http.clone(), routes(), places())),
            shows_unsaved: !rig.options.traffic.saved_only,
            content: rig.options.content(),
            patience: clock::micros(rig.options.patience_s()),
            repeated_share: rig.options.stores.repeat,
            samples: chain.ledgers.iter().map(|_| Mutex::default()).collect(),
            recent: Mutex::default(),
            recent_errors: Mutex::default(),
            errors: Mutex::default(),
            timed_errors: Mutex::default(),
            unanswered: AtomicU64::new(0),
            chain,
        })
    }

    /// Makes a call on a node's connection, from that connection's thread.
    pub fn call<F>(&self, node: usize, call: impl FnOnce(Client) -> F) -> AbortOnDropHandle<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let call = call(self.clients[node].clone());
        AbortOnDropHandle::new(self.chain.threads.of_writers(node).spawn(call))
    }

    /// Starts each sale of this thread that is due before the timed part ends, however late.
    pub async fn pace(
        self: Arc<Self>,
        thread: usize,
        schedule: Arc<Mutex<Schedule>>,
    ) -> std::io::Result<()> {
        let (alarm, mut batch) = (Alarm::new()?, Vec::new());
        loop {
            let (now, end) = (clock::now(), self.chain.timed().end);
            let next = schedule.lock().take(thread, now.min(end), &mut batch);
            for (due, arrival) in batch.drain(..) {
                let room = self.unanswered.fetch_add(1, Relaxed) < UNANSWERED_MAX;
                let writers = self.clone();
                tokio::spawn(async move {
                    writers.sell(due, arrival, room).await;
                    writers.unanswered.fetch_sub(1, Relaxed);
                });
            }
            if now >= end {
                return Ok(());
            }
            alarm.sleep(clock::until(next.min(end)).max(TICK)).await?;
        }
    }

    /// Starts one of a volume's writers, which sells without a pause until the timed part ends.
    pub fn sell_flat_out(self: Arc<Self>, volume: usize, node: usize, mut rng: SmallRng) {
        self.unanswered.fetch_add(1, Relaxed);
        self.chain.threads.of_writers(node).clone().spawn(async move {
            while clock::now() < self.chain.timed().end {
                let arrival =
                    Arrival { due_s: 0.0, volume, node, seed: rng.random(), broadcast: false };
                if !self.sell(clock::now(), arrival, true).await {
                    tokio::time::sleep(RETRY_GAP).await;
                }
            }
            self.unanswered.fetch_sub(1, Relaxed);
        });
    }

    /// Tells whether the sale was acknowledged.
    async fn sell(&self, due: Micros, arrival: Arrival, room: bool) -> bool {
        let lateness = clock::now() - due;
        let (mut saved, mut node) = (None, arrival.node);
        let (result, pages_written) = match &self.chain.stores {
            _ if !room => (Err("not_sent"), 0),
            Some(stores) => {
                let sale = stores.store(arrival.volume).sell(arrival.seed, due + self.patience);
                let (tills_node, sold) = Box::pin(sale).await;
                node = tills_node.unwrap_or(node);
                let sold = sold.map(|sold| {
                    saved = sold.saved;
                    let sent = sold.times.map(|time| time.saturating_sub(due + lateness));
                    Sold { attempts: sold.attempts, took: None, sent }
                });
                (sold, 0)
            }
            None => self.sell_pages(&arrival).await,
        };
        let wait = if result.is_ok() { clock::now() - due } else { NEVER };
        let at_till = result.as_ref().map_or(NEVER, |sold| sold.took.unwrap_or(wait - lateness));
        if let Err(code) = result {
            let heat = self.chain.plan.volumes[arrival.volume].heat;
            *self.recent_errors.lock().entry((heat, code)).or_default() += 1;
            *self.errors.lock().entry(code.into()).or_default() += 1;
            if self.chain.timed().contains(&due) {
                *self.timed_errors.lock().entry(code.into()).or_default() += 1;
            }
        }
        self.recent.lock().add(wait);
        let attempts = result.as_ref().map_or(0, |sold| sold.attempts);
        let sent = result.as_ref().map_or([0; 2], |sold| sold.sent);
        self.samples[arrival.volume].lock().push(Sample {
            due,
            wait,
            at_till,
            lateness: lateness.try_into().unwrap_or(u32::MAX),
            sent: sent.map(|sent| sent.try_into().unwrap_or(u32::MAX)),
            node: node as u16,
            attempts: attempts.try_into().unwrap_or(u16::MAX),
            pages_written,
            broadcast: arrival.broadcast,
        });
        if let Some((stores, (lsn, sale))) = self.chain.stores.as_ref().zip(saved)
            && SmallRng::seed_from_u64(!arrival.seed).random_bool(self.repeated_share)
        {
            let store = stores.store(arrival.volume);
            Box::pin(store.repeat(lsn, &sale, clock::now() + self.patience)).await;
        }
        result.is_ok()
    }

    /// Gives the outcome, with the code of any failure, and how many pages the sale writes.
    async fn sell_pages(&self, arrival: &Arrival) -> (Result<Sold, &'static str>, u8) {
        let ledger = &self.chain.ledgers[arrival.volume];
        let sale = Sale::new(&self.chain.plan.volumes[arrival.volume], arrival.seed);
        let result = match &self.http {
            None => self.transact(ledger, &sale, arrival.node).await,
            Some((http, routes, places)) => {
                match Box::pin(places.take(arrival.node, arrival.volume)).await {
                    Some(_place) => {
                        let posted =
                            Box::pin(self.post(http, &routes[arrival.node], ledger, &sale));
                        posted.await.map(Sold::untimed).map_err(|error| error.code())
                    }
                    None => Err("not_sent"),
                }
            }
        };
        (result, sale.pages_written() as u8)
    }

    /// Runs a sale through the client library.
    async fn transact(
        &self,
        ledger: &Ledger,
        sale: &Sale,
        node: usize,
    ) -> Result<Sold, &'static str> {
        let began = clock::now();
        let receipt = match self.chain.neighbours.beside(node) {
            Some(neighbour) => neighbour.sell(&ledger.name, sale.clone()).await,
            None => Some(till::sell(&self.clients[node], &ledger.name, sale, self.content).await),
        };
        let Some(receipt) = receipt else {
            ledger.lose_receipt(began);
            return Err("receipt_lost");
        };
        let took = Some(receipt.took);
        let ends = [receipt.attempts.first(), receipt.attempts.last()];
        let sent = ends.map(|attempt| attempt.map_or(0, |(sent, ..)| *sent));
        let attempts = receipt.file(ledger, began).map_err(|error| error.code())?;
        Ok(Sold { attempts, took, sent })
    }

    /// Runs a sale over HTTP, after a conflict in a turn. It moves to the next node whenever one fails.
    async fn post(
        &self,
        http: &Http,
        route: &[String],
        ledger: &Ledger,
        sale: &Sale,
    ) -> Result<u32> {
        let deadline = clock::now() + self.patience;
        let (mut failures, mut attempts, mut unsettled) = (0, 1, None);
        loop {
            let node = &route[failures % route.len()];
            let result = async {
                let (proposal, turn, attempt) = match &mut unsettled {
                    Some(sent) => sent,
                    none => {
                        none.insert(self.propose(http, node, ledger, sale, attempts > 1).await?)
                    }
                };
                let (span, result) =
                    clock::timed(http.commit(node, proposal, turn.as_deref())).await;
                ledger.answered(span.start, attempt.clone(), Answer::of(&result));
                result
            };
            match result.await {
                Ok(_) => return Ok(attempts),
                Err(error) if clock::now() > deadline => return Err(error),
                Err(Error::Conflict { .. }) => (attempts, unsettled) = (attempts + 1, None),
                Err(error) if error.is_transient() => {
                    failures += usize::from(!matches!(error, Error::Overloaded(_)));
                    tokio::time::sleep(RETRY_GAP).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads a sale's pages. Gives its commit, the turn if any, and what the audit must know.
    async fn propose(
        &self,
        http: &Http,
        node: &str,
        ledger: &Ledger,
        sale: &Sale,
        in_turn: bool,
    ) -> Result<(Proposal, Option<String>, Attempt)> {
        let get = |page, at| async move {
            let (span, answer) = clock::timed(http.page(node, &ledger.name, page, at)).await;
            let hashed = |(lsn, content)| (lsn, Pages::from_iter([(page, content)]));
            ledger.record().read(span, at, answer.clone().map(hashed));
            answer
        };
        let (base, turn, seen) = if in_turn {
            let (turn, seen) =
                http.turn(node, &ledger.name, sale.reads(), self.shows_unsaved).await?;
            (Default::default(), Some(turn), seen)
        } else {
            let (base, first) = get(sale.reads()[0], None).await?;
            let rest = sale.reads()[1..].iter().map(|page| get(*page, Some(base)));
            let rest = try_join_all(rest).await?.into_iter().map(|(_, page)| page);
            (base.into(), None, [first].into_iter().chain(rest).collect())
        };
        let writes = sale.writes(&seen, self.content);
        let proposal = Proposal {
            volume: ledger.name.clone(),
            id: CommitId::from_random(rand::random()),
            base,
            reads: Some(sale.reads().iter().copied().collect()),
            changes: Changes::of(writes.clone()).expect("a sale writes each byte once"),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        let attempt = match turn {
            Some(_) => Attempt::leaving(proposal.id.as_str(), left(&seen, &writes)),
            None => Attempt::of(&proposal),
        };
        Ok((proposal, turn, attempt.having_read(read(sale, &seen))))
    }
}
