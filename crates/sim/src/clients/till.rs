//! The Rust client, without its sockets: it calls a node's engine where the library calls its face.
//!
//! When a start is sent, which node is asked, whether a call is tried again and how long a turn is
//! are all decided by the library's own code.

use std::cell::{Cell, RefCell};
use std::{rc::Rc, time::Duration};

use fencepost_bench::traffic::{Content, Sale};
use fencepost_check::Answer;
use fencepost_client::policy::{
    Backoff, Choice, PROBE_EVERY, PROBE_TIME_MAX, RETURN_GAP, Reach, RetryBudget, Run,
};
use fencepost_core::{Changes, CommitId, Error, Page, Proposal, Resize, Result, VolumeName};
use fencepost_engine::Engine;
use fencepost_service::{At, Outcome, Service, Transaction};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Clients, session::Session, writes::told};
use crate::Node;
use crate::world::{Cost, dice, spawn, trace};

/// The client's timeout.
const PATIENCE: Duration = Duration::from_secs(10);

/// One client, which runs any number of sales at once.
pub struct Till {
    clients: Rc<Clients>,
    /// Its nodes, the one beside it first.
    route: Vec<(usize, Rc<Session>)>,
    choice: RefCell<Choice>,
    retries: RetryBudget,
    is_probing: Cell<bool>,
}

/// An attempt that a node holds, with the pages that came along.
struct Attempt {
    /// The node's place in the route.
    place: usize,
    node: Node,
    transaction: Box<dyn Transaction>,
    seen: Vec<Page>,
}

/// What is sold, and where.
#[derive(Clone, Copy)]
struct Order<'a> {
    volume: &'a VolumeName,
    sale: &'a Sale,
}

impl Till {
    /// A client of these nodes.
    pub fn new(clients: Rc<Clients>, route: Vec<usize>) -> Rc<Self> {
        Rc::new(Self {
            clients,
            choice: Choice::new(route.len()).into(),
            route: route.into_iter().map(|node| (node, Rc::default())).collect(),
            retries: RetryBudget::default(),
            is_probing: Cell::new(false),
        })
    }

    /// Its nodes, in order of preference.
    pub fn nodes(&self) -> impl Iterator<Item = usize> + Clone {
        self.route.iter().map(|(node, _)| *node)
    }

    /// Runs a sale as `Client::transact` does, and records it for the audit.
    pub async fn sell(self: &Rc<Self>, volume: &VolumeName, sale: &Sale) -> Result<()> {
        let order = Order { volume, sale };
        let (mut backoff, mut again, mut runs) = (Backoff::of_transaction(PATIENCE), None, 0);
        loop {
            let began = Instant::now();
            let attempt = match again.take() {
                Some(attempt) => Ok(attempt),
                None => self.begin(order, None).await,
            };
            runs += 1;
            let took = began.elapsed();
            let turn = backoff.ran(runs, Run { took, start_took: took }, attempt.is_ok());
            let outcome = match attempt {
                Ok(attempt) => self.commit(order, attempt, turn).await,
                // A start has had tries of its own.
                Err(error @ Error::Overloaded(_)) => return Err(error),
                Err(error) => Err(error),
            };
            match outcome {
                Ok(None) => return Ok(()),
                Ok(next) => again = next,
                Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => {
                    self.pause(&mut backoff, error).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn begin(self: &Rc<Self>, order: Order<'_>, turn: Option<Duration>) -> Result<Attempt> {
        let mut backoff = Backoff::of_transaction(PATIENCE);
        self.retries.note_first_try();
        loop {
            let (place, by) = (self.place_for(order.volume), backoff.answer_by());
            let (session, pages) = (&self.route[place].1, order.sale.reads());
            let begun = async {
                let start = timeout_at(by, session.queue(order.volume)).await.ok()?;
                let Some(start) = start else { return Some(Ok(None)) };
                let node = self.node(place)?;
                let begin = async |engine: &Engine| {
                    drop(start);
                    let transaction = engine.begin(order.volume, turn, pages).await?;
                    let _fetching = session.fetching();
                    let seen = transaction.read(pages).await?;
                    Ok(Some(Attempt { place, node: node.clone(), transaction, seen }))
                };
                self.call(place, &node, by, begin).await
            };
            match begun.await.unwrap_or_else(|| Err(silence())) {
                Ok(Some(attempt)) => return Ok(attempt),
                Ok(None) => return Err(Error::Overloaded("the client shed the start".into())),
                Err(error) => {
                    self.blame(place, order.volume, &error);
                    self.pause(&mut backoff, error).await?;
                }
            }
        }
    }

    /// Gives the next attempt after a conflict, and `None` once the sale is saved.
    async fn commit(
        self: &Rc<Self>,
        order: Order<'_>,
        Attempt { place, node, transaction, seen }: Attempt,
        turn: Option<Duration>,
    ) -> Result<Option<Attempt>> {
        let (clients, pages) = (&self.clients, order.sale.reads());
        let mut writes = order.sale.writes(&seen, Content::Records);
        writes.sort_by_key(|write| write.page);
        let proposal = Proposal {
            volume: order.volume.clone(),
            id: CommitId::from_random(u128::from(dice::any()) << 64 | u128::from(dice::any())),
            base: transaction.base(),
            reads: Some(pages.iter().copied().collect()),
            changes: Changes::of(writes).unwrap(),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        let (began, read) = (clients.tick(), pages.iter().copied().zip(seen).collect());
        node.process.processor.spend(Cost::CLIENT);
        trace::count("till: attempt");
        let mut answer = Answer::Unknown;
        let finish = async |_: &Engine| {
            let outcome = transaction.commit(proposal.clone(), turn).await;
            answer = told(Some(&outcome));
            let Outcome::Again(transaction) = outcome? else { return Ok(None) };
            let seen = transaction.read(pages).await?;
            Ok(Some(Attempt { place, node: node.clone(), transaction, seen }))
        };
        let outcome = self.call(place, &node, Backoff::new(PATIENCE).answer_by(), finish).await;
        clients.record_sending(began, &proposal, read, answer);
        match &outcome {
            Some(Ok(None)) => self.route[place].1.note_commit(),
            Some(Ok(Some(_))) => {}
            Some(Err(error)) => self.blame(place, order.volume, error),
            None => self.blame(place, order.volume, &silence()),
        }
        if let Some(known) = outcome.filter(|o| !matches!(o, Err(Error::OutcomeUnknown { .. }))) {
            return known;
        }
        match Box::pin(self.settle(&proposal)).await {
            Err(error) if error.is_conflict() && turn.is_some() => {
                Box::pin(self.begin(order, turn)).await.map(Some)
            }
            settled => settled.map(|()| None),
        }
    }

    /// Sends a proposal that is in doubt again, until it has an LSN or a conflict.
    async fn settle(self: &Rc<Self>, proposal: &Proposal) -> Result<()> {
        let mut backoff = Backoff::new(PATIENCE);
        loop {
            trace::count("till: resend");
            let (place, began) = (self.place_for(&proposal.volume), self.clients.tick());
            let commit = async |engine: &Engine| engine.commit(proposal.clone()).await;
            let send =
                async { self.call(place, &self.node(place)?, backoff.answer_by(), commit).await };
            let answer = send.await;
            let told = answer.as_ref().map_or(Answer::Unknown, Answer::of);
            self.clients.record_sending(began, proposal, Default::default(), told);
            let Err(error) = answer.unwrap_or_else(|| Err(silence())) else { return Ok(()) };
            self.blame(place, &proposal.volume, &error);
            self.pause(&mut backoff, error).await.map_err(|error| match error.is_conflict() {
                true => error,
                false => Error::OutcomeUnknown { id: proposal.id.clone() },
            })?;
        }
    }

    fn place_for(&self, volume: &VolumeName) -> usize {
        self.choice.borrow().node_for(volume.shard().index())
    }

    fn node(&self, place: usize) -> Option<Node> {
        self.clients.cluster.serving(self.route[place].0)
    }

    /// Makes one call on a session. `None` if the node dies or has not answered `by` then.
    async fn call<T>(
        &self,
        place: usize,
        node: &Node,
        by: Instant,
        call: impl AsyncFnOnce(&Engine) -> Result<T>,
    ) -> Option<Result<T>> {
        let work = node.process.run(async {
            node.process.processor.spend(Cost::CALL);
            call(&node.engine).await
        });
        let answer =
            timeout_at(by, self.clients.paths.call(node.number(), work)).await.ok()???;
        self.route[place].1.heard();
        if let Some(error) = answer.as_ref().err().filter(|error| !self.is_fair(error)) {
            trace::violation(format_args!("n{} answered a sale with {error:?}", node.number()));
        }
        Some(answer)
    }

    fn is_fair(&self, error: &Error) -> bool {
        self.clients.is_fair("transaction", error, false)
    }

    async fn pause(&self, backoff: &mut Backoff, error: Error) -> Result<()> {
        let client =
            Reach { nodes: self.route.len(), has_had_answer: true, retries: &self.retries };
        let due = backoff.next_try_at(&error, client, dice::within(0.0..1.0)).ok_or(error)?;
        trace::count("till: retry");
        sleep_until(due).await;
        Ok(())
    }

    fn blame(self: &Rc<Self>, place: usize, volume: &VolumeName, error: &Error) {
        if !error.is_transient() || matches!(error, Error::Overloaded(_)) {
            return;
        }
        trace::count("till: leaves a node");
        let is_committing = self.node(place).is_some() && self.route[place].1.is_committing();
        self.choice.borrow_mut().blame(place, volume.shard().index(), is_committing);
        if !self.is_probing.replace(true) {
            spawn(self.clone().return_to_first()).forget();
        }
    }

    async fn return_to_first(self: Rc<Self>) {
        let (probe, mut pause) = ("probe".parse().expect("it is a name"), PROBE_EVERY);
        while self.choice.borrow().is_away() {
            sleep(std::mem::replace(&mut pause, PROBE_EVERY)).await;
            let Some(node) = self.node(0) else { continue };
            let head = async |engine: &Engine| engine.head(&probe, At::Head).await;
            let answer = self.call(0, &node, Instant::now() + PROBE_TIME_MAX, head).await;
            if answer.is_some_and(|answer| !answer.is_err_and(|error| error.is_transient())) {
                self.choice.borrow_mut().return_shard();
                pause = RETURN_GAP;
            }
        }
        self.is_probing.set(false);
    }
}

fn silence() -> Error {
    Error::Unavailable("the node did not answer".into())
}
