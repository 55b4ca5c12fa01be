//! The Rust client, without its sockets: it calls a node's engine where the library calls its face.
//!
//! When a start is sent, which node is asked, whether a call is tried again and how long a turn is
//! are all decided by the library's own code.

use std::{rc::Rc, time::Duration};

use fencepost_bench::traffic::{Content, Sale};
use fencepost_check::Answer;
use fencepost_client::policy::{Deadline, Ending, Probe, Retries, Tries};
use fencepost_core::{Changes, CommitId, Error, Page, Proposal, Resize, Result, VolumeName};
use fencepost_engine::Engine;
use fencepost_service::{At, Outcome, Service, Transaction};
use tokio::time::{Instant, timeout_at};

use super::{
    Clients,
    session::{Rerun, Session},
    writes::told,
};
use crate::Node;
use crate::world::{Cost, dice, spawn, trace};

/// The client's timeout.
const PATIENCE: Duration = Duration::from_secs(10);

/// One client, which runs any number of sales at once.
pub struct Till {
    clients: Rc<Clients>,
    /// Its nodes, the one beside it first.
    route: Vec<(usize, Rc<Session>)>,
    retries: Retries,
}

/// An attempt that a node holds, with the pages that came along.
struct Attempt {
    /// The node's place in the route.
    place: usize,
    node: Node,
    transaction: Box<dyn Transaction>,
    seen: Vec<Page>,
    rerun: Option<Rerun>,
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
            retries: Retries::new(route.len()),
            route: route.into_iter().map(|node| (node, Rc::default())).collect(),
        })
    }

    /// Its nodes, in order of preference.
    pub fn nodes(&self) -> impl Iterator<Item = usize> + Clone {
        self.route.iter().map(|(node, _)| *node)
    }

    /// Runs a sale as `Client::transact` does, and records it for the audit.
    pub async fn sell(self: &Rc<Self>, volume: &VolumeName, sale: &Sale) -> Result<()> {
        let order = Order { volume, sale };
        let mut tries = Tries::of_transaction(Deadline::of_transaction(PATIENCE), volume);
        let (mut again, mut runs) = (None, 0);
        loop {
            let attempt = match again.take() {
                Some(attempt) => Ok(attempt),
                None => self.begin(order, None, tries.deadline).await,
            };
            runs += 1;
            let turn = tries.deadline.ran(runs, Duration::ZERO);
            let outcome = match attempt {
                Ok(attempt) => self.commit(order, attempt, turn, tries.deadline).await,
                // A start has had tries of its own.
                Err(error @ Error::Overloaded(_)) => return Err(error),
                Err(error) => Err(error),
            };
            match outcome {
                Ok(None) => return Ok(()),
                Ok(next) => again = next,
                Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => {
                    self.pause(&mut tries, error).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn begin(
        self: &Rc<Self>,
        order: Order<'_>,
        turn: Option<Duration>,
        deadline: Deadline,
    ) -> Result<Attempt> {
        let mut tries = Tries::of_transaction(deadline, order.volume);
        self.retries.wait_out_outage(&tries).await?;
        loop {
            let (place, by) = (self.place_for(&tries).await, deadline.start_by());
            let (session, pages) = (&self.route[place].1, order.sale.reads());
            let queued = session.queue(order.volume, deadline);
            let Ok(start) = timeout_at(deadline.leave_queue_by(), queued).await else {
                session.withdraw(order.volume);
                self.pause(&mut tries, silence()).await?;
                continue;
            };
            let shed = || Error::Overloaded("the client shed the start".into());
            let (start, in_flight) = start.ok_or_else(shed)?;
            let begun = async {
                let mut in_flight = in_flight;
                let node = self.node(place)?;
                let begin = async |engine: &Engine| {
                    drop(start);
                    let transaction = match turn {
                        None => {
                            engine.begin_chainable(order.volume, pages, session.chainer).await?
                        }
                        Some(_) => engine.begin(order.volume, turn, pages).await?,
                    };
                    in_flight.is_chained = transaction.chain_role().is_some();
                    let seen = transaction.read(pages).await?;
                    Ok(Attempt { place, node: node.clone(), transaction, seen, rerun: None })
                };
                self.call(place, &node, by, begin).await
            };
            match begun.await.unwrap_or_else(|| Err(silence())) {
                Ok(attempt) => return Ok(attempt),
                Err(error) => {
                    self.blame(place, order.volume, &error);
                    self.pause(&mut tries, error).await?;
                }
            }
        }
    }

    /// Gives the next attempt after a conflict, and `None` once the sale is saved.
    async fn commit(
        self: &Rc<Self>,
        order: Order<'_>,
        Attempt { place, node, mut transaction, mut seen, rerun }: Attempt,
        turn: Option<Duration>,
        deadline: Deadline,
    ) -> Result<Option<Attempt>> {
        let (clients, pages) = (&self.clients, order.sale.reads());
        let mut base = transaction.base();
        let chains = &self.route[place].1.chains;
        let mut seat =
            base.tip.zip(transaction.chain_role()).map(|(tip, role)| chains.seat(tip.turn, role));
        if let Some(seat) = &mut seat {
            seat.wait().await;
            pages.iter().zip(&mut seen).for_each(|(number, page)| seat.show(*number, page));
            base = seat.built_on().base(base);
        }
        let mut writes = order.sale.writes(&seen, Content::Records);
        writes.sort_by_key(|write| write.page);
        let proposal = Proposal {
            volume: order.volume.clone(),
            id: CommitId::from_random(u128::from(dice::any()) << 64 | u128::from(dice::any())),
            base,
            reads: Some(pages.iter().copied().collect()),
            changes: Changes::of(writes).unwrap(),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        if let Some(seat) = &mut seat {
            let built_on = seat.commit(&proposal, transaction.page_count());
            if built_on.count > 0 {
                trace::count("till: builds on its chain");
            }
            transaction.build_on(built_on);
            seat.pass_on();
        }
        let (began, read) = (clients.tick(), pages.iter().copied().zip(seen).collect());
        node.process.processor.spend(Cost::CLIENT);
        trace::count("till: attempt");
        let mut answer = Answer::Unknown;
        let finish = async |_: &Engine| {
            let outcome = transaction.commit(proposal.clone(), turn).await;
            answer = told(Some(&outcome));
            let Outcome::Again(transaction) = outcome? else { return Ok(None) };
            let seen = transaction.read(pages).await?;
            Ok(Some(Attempt { place, node: node.clone(), transaction, seen, rerun: None }))
        };
        let mut in_flight = self.route[place].1.committing(order.volume);
        drop(rerun);
        let mut outcome = self.call(place, &node, deadline.answer_by(), finish).await;
        if let Some(Ok(None)) = outcome {
            in_flight.ending = |_| Ending::Saved;
        }
        match &mut outcome {
            Some(Ok(Some(again))) => {
                in_flight.is_chained = again.transaction.chain_role().is_some();
                again.rerun = Some(in_flight.lose());
            }
            _ => drop(in_flight),
        }
        clients.record_sending(began, &proposal, read, answer);
        match &outcome {
            Some(Ok(None)) => self.retries.saved(place, order.volume),
            Some(Ok(Some(_))) => {}
            Some(Err(error)) => self.blame(place, order.volume, error),
            None => self.blame(place, order.volume, &silence()),
        }
        if let Some(known) = outcome.filter(|o| !matches!(o, Err(Error::OutcomeUnknown { .. }))) {
            return known;
        }
        match Box::pin(self.settle(&proposal, deadline)).await {
            Err(error) if error.is_conflict() && turn.is_some() => {
                Box::pin(self.begin(order, turn, deadline)).await.map(Some)
            }
            settled => settled.map(|()| None),
        }
    }

    /// Sends a proposal that is in doubt again, until it has an LSN or a conflict.
    async fn settle(self: &Rc<Self>, proposal: &Proposal, deadline: Deadline) -> Result<()> {
        let mut tries = Tries::new(deadline, Some(&proposal.volume));
        if deadline.answer_by() <= Instant::now()
            || self.retries.wait_out_outage(&tries).await.is_err()
        {
            return Err(Error::OutcomeUnknown { id: proposal.id.clone() });
        }
        loop {
            trace::count("till: resend");
            let (place, began) = (self.place_for(&tries).await, self.clients.tick());
            let commit = async |engine: &Engine| engine.commit(proposal.clone()).await;
            let send =
                async { self.call(place, &self.node(place)?, deadline.answer_by(), commit).await };
            let answer = send.await;
            let told = answer.as_ref().map_or(Answer::Unknown, Answer::of);
            self.clients.record_sending(began, proposal, Default::default(), told);
            let Err(error) = answer.unwrap_or_else(|| Err(silence())) else { return Ok(()) };
            self.blame(place, &proposal.volume, &error);
            self.pause(&mut tries, error).await.map_err(|error| match error.is_conflict() {
                true => error,
                false => Error::OutcomeUnknown { id: proposal.id.clone() },
            })?;
        }
    }

    async fn place_for(self: &Rc<Self>, tries: &Tries) -> usize {
        let connect = |place: usize| self.clients.paths.call(self.route[place].0, async {});
        let start = |probe| spawn(self.clone().probe(probe)).forget();
        self.retries.reachable_node(tries, connect, start).await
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

    async fn pause(&self, tries: &mut Tries, error: Error) -> Result<()> {
        self.retries.answered();
        self.retries.pause(tries, error, dice::within(0.0..1.0)).await?;
        trace::count("till: retry");
        Ok(())
    }

    fn blame(self: &Rc<Self>, place: usize, volume: &VolumeName, error: &Error) {
        if error.is_transient() && !matches!(error, Error::Overloaded(_)) {
            trace::count("till: leaves a node");
        }
        for probe in self.retries.failed(place, Some(volume), error) {
            spawn(self.clone().probe(probe)).forget();
        }
    }

    async fn probe(self: Rc<Self>, probe: Probe) {
        let head = async |place, volume: VolumeName| {
            let head = async |engine: &Engine| engine.head(&volume, At::Head).await.map(drop);
            self.call(place, &self.node(place)?, Deadline::after(PATIENCE).answer_by(), head).await
        };
        let answer =
            async |place, volume| Some(head(place, volume).await.unwrap_or(Err(silence())));
        self.retries.probe(probe, answer).await;
    }
}

fn silence() -> Error {
    Error::Unavailable("the node did not answer".into())
}
