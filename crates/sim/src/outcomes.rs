//! Sales that run on another node than the one that answers for them, as in SQL, under every fault.
//!
//! The [`Trip`] of a request, the machines of [`fencepost_outcome`], the choice of homes, inquiries,
//! bans and sequencers are the real ones. This module stands in for HTTP and SQLite: a run takes a turn
//! or does without one, and commits a note with its sale's number. A run may stall at any point, for
//! longer than anyone waits.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, rc::Rc};

use fencepost_core::{Attributes, CommitId, Error, Have, Lsn, Proposal, Tenure, VolumeName};
use fencepost_forward::{Arrival, Forwarded, Instruction, Passable, Trip};
use fencepost_outcome::forwarding::Held;
use fencepost_outcome::{BanWatch, Forwarding, Inquiry, Permit, Verdict};
use fencepost_service::{DEADLINE, Homes, Outcome, Service, Transaction};
use futures::future::{RemoteHandle, join_all};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::faults::{Fault, Saboteur};
use crate::world::trace::{self, Trace};
use crate::world::{dice, ms, spawn};
use crate::{Clients, Cluster, Node, Setup, address, run::simulate, sale};

const NODES: usize = 4;
const TILLS: usize = 6;
const TRADE_MS: u64 = 15_000;

/// Runs one seed, and holds what each till was told against the history.
pub fn run_seed(seed: u64, tells_story: bool) -> Trace {
    simulate(seed, tells_story, async {
        // A small volume would have no home.
        let cluster =
            Cluster::new(Setup::nodes(NODES).configured(|_, it| it.tuning.small_pages = 0));
        cluster.start_all().await;
        let (clients, heal) = (Clients::new(cluster.clone()), CancellationToken::new());
        let (volume, told, runs) =
            ("shop".parse().expect("it is a name"), RefCell::default(), RefCell::default());
        let shop = Rc::new(Shop { cluster: cluster.clone(), volume, told, runs });
        let tills = Vec::from_iter((0..TILLS).map(|_| spawn(shop.clone().till(heal.clone()))));
        let saboteur = Saboteur { cluster, clients, heal: heal.clone() };
        let faults = spawn(saboteur.run(Fault::ALL.into(), dice::pick(&[3000, 8000])));
        sleep(ms(TRADE_MS)).await;
        heal.cancel();
        faults.await;
        join_all(tills).await;
        join_all(shop.runs.take()).await;
        shop.audit().await;
    })
}

struct Shop {
    cluster: Rc<Cluster>,
    volume: VolumeName,
    /// For each sale, what its till was told. `None` is "unknown".
    told: RefCell<Vec<Option<Verdict>>>,
    runs: RefCell<Vec<RemoteHandle<()>>>,
}

/// One sending of a sale.
#[derive(Clone)]
struct Run {
    number: usize,
    id: CommitId,
    terms: Terms,
}

#[derive(Clone, Copy)]
enum Terms {
    Any,
    Within(Permit),
    Held(BanWatch),
}

/// A sale at the node that its till has reached.
struct Outgoing {
    shop: Rc<Shop>,
    run: Run,
    /// The node that holds its open transaction.
    holder: Option<Node>,
    /// Whether its last run has given no answer.
    is_unanswered: Cell<bool>,
}

impl Passable for Outgoing {
    type Answer = Lsn;

    fn id(&self) -> &CommitId {
        &self.run.id
    }

    fn rename(&mut self) {
        if self.is_unanswered.take() {
            trace::count("recall: not saved");
        }
        self.run = Run::of(self.run.number);
    }

    async fn send(&self, to: &str, instruction: Instruction) -> Forwarded<Lsn> {
        let cluster = &self.shop.cluster;
        let (to, terms) = match instruction {
            Instruction::Run { permit, .. } => {
                (cluster.number_of(to).and_then(|to| cluster.serving(to)), Terms::Within(permit))
            }
            Instruction::Resume(_) => (self.holder.clone(), self.run.terms),
            Instruction::Replay(lsn) => return Forwarded::Answered(lsn),
            Instruction::End => unreachable!("no sale is refused on its way"),
        };
        self.is_unanswered.set(true);
        let answer = self.shop.send(to, Run { terms, ..self.run.clone() }).await;
        self.is_unanswered.set(answer.is_none());
        match answer {
            Some(Verdict::Saved(lsn)) => Forwarded::Answered(lsn),
            Some(Verdict::NotSaved) => Forwarded::Declined,
            None => Forwarded::Silent,
        }
    }

    async fn cancel(&self) -> bool {
        unreachable!("a live baton's COMMIT leaves no gap")
    }
}

impl Outgoing {
    fn new(shop: &Rc<Shop>, run: Run, holder: Option<Node>) -> Self {
        Self { shop: shop.clone(), run, holder, is_unanswered: false.into() }
    }

    /// Some have little time left, as after a long wait to be let in.
    async fn travel(&mut self, node: &Node, mut forwarding: Forwarding) -> Arrival<Lsn> {
        let (volume, began) = (&self.shop.volume.clone(), Instant::now());
        let left = if dice::chance(0.3) { dice::time(1..1500) } else { DEADLINE };
        let (homes, deadline, last_wait) = (homes(node), began + left, began + left);
        let holder = self.holder.as_ref().map(|holder| address(holder.number()));
        let mut trip = Trip { homes, volume, request: self, deadline, last_wait };
        trip.run(&mut forwarding, holder).await
    }
}

impl Shop {
    async fn till(self: Rc<Self>, closing: CancellationToken) {
        while !closing.is_cancelled() {
            sleep(dice::time(10..600)).await;
            let node = self.cluster.any_node().await;
            let number = self.told.borrow().len();
            self.told.borrow_mut().push(None);
            let told = match dice::chance(0.6) {
                true => node.wait(self.forward(&node, number)).await,
                false => node.wait(self.commit_and_cancel(&node, number)).await,
            };
            trace::tell(format_args!("sale {number}: {told:?}"));
            self.told.borrow_mut()[number] = told.flatten();
        }
    }

    /// A sale in one request.
    async fn forward(self: &Rc<Self>, node: &Node, number: usize) -> Option<Verdict> {
        let mut sale = Outgoing::new(self, Run::of(number), None);
        match sale.travel(node, Forwarding::to_home(true, false)).await {
            Arrival::Answered(lsn) => {
                homes(node).note_lsn(&self.volume, lsn);
                Some(Verdict::Saved(lsn))
            }
            Arrival::RunHere => self.run(node, &sale.run).await,
            Arrival::Saved(commit, _) => {
                trace::count("recall: saved");
                Some(Verdict::Saved(commit.lsn()))
            }
            Arrival::Late => Some(Verdict::NotSaved),
            Arrival::Unknown => None,
        }
    }

    /// An open transaction whose `COMMIT` is sent again, if it gets no answer from its holder.
    async fn commit_and_cancel(self: &Rc<Self>, node: &Node, number: usize) -> Option<Verdict> {
        let holder = self.cluster.any_node().await;
        let permit = holder.wait(homes(&holder).permit(&self.volume)).await?.ok()?;
        let run = Run { terms: Terms::Held(BanWatch::since(permit)), ..Run::of(number) };
        let mut sale = Outgoing::new(self, run, Some(holder));
        let held = Held { is_open: true, ..Held::default() };
        match sale.travel(node, Forwarding::to_holder(true, held)).await {
            Arrival::Answered(lsn) => Some(Verdict::Saved(lsn)),
            // The holder has declined it.
            Arrival::RunHere | Arrival::Late => Some(Verdict::NotSaved),
            Arrival::Unknown => self.cancel(node, &sale.run, permit.after).await,
            Arrival::Saved(..) => unreachable!("an open transaction is never replayed"),
        }
    }

    /// Has another node make a run, which goes on when its sender has died or stopped waiting.
    async fn send(self: &Rc<Self>, to: Option<Node>, run: Run) -> Option<Verdict> {
        let (to, shop, (reply, answer)) = (to?, self.clone(), oneshot::channel());
        self.runs.borrow_mut().push(spawn(async move {
            stall(8000).await;
            _ = reply.send(to.wait(shop.run(&to, &run)).await.flatten());
        }));
        timeout(dice::time(20..1500), answer).await.ok()?.ok()?
    }

    async fn run(&self, node: &Node, run: &Run) -> Option<Verdict> {
        let optimistic = match run.terms {
            Terms::Any if dice::chance(0.5) => node.engine.begin_optimistic(&self.volume, None),
            Terms::Within(permit) if dice::chance(0.5) => {
                node.engine.begin_optimistic(&self.volume, Some(permit.tenure))
            }
            _ => None,
        };
        if let Some(attempt) = optimistic
            && let saved @ Verdict::Saved(_) = self.run_in(attempt, node, run).await?
        {
            trace::count("run: saved without a turn");
            return Some(saved);
        }
        let turn = node.engine.begin(&self.volume, Some(ms(5000)), &[]).await.ok()?;
        self.run_in(turn, node, run).await
    }

    async fn run_in(&self, turn: Box<dyn Transaction>, node: &Node, run: &Run) -> Option<Verdict> {
        let since = turn.commits_since(Have::default()).await.ok()?;
        let (base, state) =
            (turn.base(), since.commits.last().map_or(since.from.lsn, |it| it.lsn()));
        if !run.may_commit(node, base.tip.map(|tip| tip.tenure), state).await? {
            return Some(Verdict::NotSaved);
        }
        stall(400).await;
        let (id, attributes) = (run.id.clone(), Attributes::with_note(run.number.to_string()));
        let proposal = Proposal { id, base, attributes, ..sale(&self.volume, base.lsn) };
        match turn.commit(proposal, None).await {
            Ok(Outcome::Done(lsn)) => Some(Verdict::Saved(lsn)),
            Err(Error::Conflict { .. }) => Some(Verdict::NotSaved),
            _ => None,
        }
    }

    async fn cancel(&self, node: &Node, run: &Run, after: Lsn) -> Option<Verdict> {
        let commit =
            homes(node).inquire(&self.volume, &run.id, Inquiry::cancel(after)).await.ok()?;
        trace::count(if commit.is_some() { "cancel: saved" } else { "cancel: not saved" });
        Some(commit.map_or(Verdict::NotSaved, |commit| Verdict::Saved(commit.lsn())))
    }

    async fn audit(&self) {
        // Once a last sale is saved, no earlier one is still on its way.
        let end = loop {
            sleep(ms(1000)).await;
            let node = self.cluster.any_node().await;
            if let Some(Some(Verdict::Saved(lsn))) =
                node.wait(self.run(&node, &Run::of(usize::MAX))).await
            {
                break lsn;
            }
        };
        let (mut saved, mut after) = (BTreeMap::<String, Vec<Lsn>>::new(), Lsn::EMPTY);
        while after < end {
            sleep(ms(10)).await;
            let node = self.cluster.any_node().await;
            let commits = node.wait(node.engine.commits(&self.volume, after, 1000)).await;
            for commit in commits.and_then(Result::ok).unwrap_or_default() {
                after = commit.lsn();
                saved.entry(commit.attributes.note().into()).or_default().push(after);
            }
        }
        for (number, told) in self.told.take().into_iter().enumerate() {
            match (told, &saved.remove(&number.to_string()).unwrap_or_default()[..]) {
                (None, [] | [_]) | (Some(Verdict::NotSaved), []) => {}
                (Some(Verdict::Saved(told)), [lsn]) if told == *lsn => trace::count("sale: saved"),
                (_, lsns) => trace::violation(format_args!(
                    "sale {number} was told {told:?}, and is at {lsns:?}"
                )),
            }
        }
    }
}

impl Run {
    fn of(number: usize) -> Self {
        Self { number, id: CommitId::from_random(dice::any().into()), terms: Terms::Any }
    }

    async fn may_commit(&self, node: &Node, tenure: Option<Tenure>, state: Lsn) -> Option<bool> {
        let obstacle = match self.terms {
            Terms::Within(permit) if !permit.covers(tenure, state) => "run: outside its permit",
            Terms::Held(watch)
                if watch.must_look(tenure, state)
                    && homes(node).is_banned(&self.id).await.ok()? =>
            {
                "run: banned"
            }
            _ => return Some(true),
        };
        trace::count(obstacle);
        Some(false)
    }
}

fn homes(node: &Node) -> &dyn Homes {
    node.engine.homes().expect("an engine knows of homes")
}

/// Now and then, waits for up to this long.
async fn stall(ms_max: u64) {
    if dice::chance(0.2) {
        sleep(ms(dice::within(0..ms_max))).await;
    }
}
