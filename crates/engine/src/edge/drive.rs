//! Carries out what the [`Edge`] decides: questions on the link, replies and timers.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_core::{Head, Proposal, Result, Shard, VolumeName};
use fencepost_edge::{
    AttemptId, Call, Edge, Following, Input, Output, QuestionId, Reply, SequencerId, World,
};
use fencepost_sequencer::Answer;
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::links::{Link, Outstanding, Recipient, Routes};
use crate::{env::Env, pages::Pages, replicas::Replicas};

pub struct Driver {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    pages: Arc<Pages>,
    /// The machine's times count from here.
    started_at: Instant,
    state: Mutex<State>,
    /// An attempt may be dropped on any thread, so all that waits is left to the driver's own task.
    waits: UnboundedSender<Wait>,
    attempts_made: AtomicU64,
}

#[derive(Default)]
struct State {
    edge: Edge,
    /// The calls that wait.
    calls: FxHashMap<AttemptId, oneshot::Sender<Result<Reply>>>,
    /// The reply to the call that is being made, if that need not wait.
    reply: Option<Result<Reply>>,
    questions: FxHashMap<QuestionId, Outstanding>,
    /// When the driver's task will next look, if it is not woken.
    timer_at: Option<Duration>,
}

enum Called {
    Answered(Result<Reply>),
    Waits(oneshot::Receiver<Result<Reply>>),
}

enum Wait {
    EarlierTimer,
    Link(QuestionId, Shard),
}

/// A transaction's entry in its machine. Dropping it gives up its place or its seat.
pub struct Entry {
    driver: Arc<Driver>,
    id: AttemptId,
    has_ended: bool,
}

impl Entry {
    pub fn call(&mut self, call: Call, deadline: Instant) -> impl Future<Output = Result<Reply>> {
        let called = self.driver.call(self.id, call, deadline);
        async move {
            let reply = match called {
                Called::Answered(reply) => reply,
                Called::Waits(reply) => reply.await.expect("every call gets a reply"),
            };
            self.has_ended = !matches!(reply, Ok(Reply::Run(_)));
            reply
        }
    }

    pub fn note_short_excerpt(&self, volume: VolumeName) {
        self.driver.handle(Input::ExcerptFellShort(volume));
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if !self.has_ended {
            let state = &mut *self.driver.state.lock();
            state.calls.remove(&self.id);
            self.driver.step(state, Input::Abandon(self.id));
        }
    }
}

impl Recipient for Driver {
    fn answered(self: Arc<Self>, question: u64, answer: Option<Result<Answer>>) {
        let (state, question) = (&mut *self.state.lock(), QuestionId(question));
        state.questions.remove(&question).into_iter().for_each(Outstanding::answered);
        self.step(state, Input::Answered(question, answer));
    }
}

impl Driver {
    pub fn start(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        pages: Arc<Pages>,
    ) -> Arc<Self> {
        let ((waits, queue), (state, attempts_made)) = (unbounded_channel(), Default::default());
        let started_at = Instant::now();
        let this = Arc::new(Self {
            env,
            routes,
            replicas,
            pages,
            started_at,
            state,
            waits,
            attempts_made,
        });
        this.env.host.spawn_on_loop(Box::pin(this.clone().wait(queue)));
        this
    }

    /// For a transaction that is about to start.
    pub fn entry(self: &Arc<Self>) -> Entry {
        let id = AttemptId(self.attempts_made.fetch_add(1, Relaxed));
        Entry { driver: self.clone(), id, has_ended: false }
    }

    pub fn waiting(&self, volume: &VolumeName) -> usize {
        self.state.lock().edge.waiting(volume)
    }

    /// Deletes the upload of a proposal that no sequencer will ever accept.
    pub fn discard_upload(&self, proposal: &Proposal) {
        if let Some(bulk) = proposal.changes.bulk().cloned() {
            let (history, volume) = (self.env.history.clone(), proposal.volume.clone());
            self.env.host.detach(async move {
                // Later transactions of its turn may still be reading it.
                sleep(REQUEST_TIME_MAX).await;
                history.discard(&volume, &bulk).await;
            });
        }
    }

    fn call(self: &Arc<Self>, attempt: AttemptId, call: Call, deadline: Instant) -> Called {
        let (state, deadline) = (&mut *self.state.lock(), deadline - self.started_at);
        self.step(state, Input::Call { attempt, call, deadline });
        state.reply.take().map_or_else(
            || {
                let (caller, reply) = oneshot::channel();
                state.calls.insert(attempt, caller);
                Called::Waits(reply)
            },
            Called::Answered,
        )
    }

    fn handle(self: &Arc<Self>, input: Input) {
        self.step(&mut self.state.lock(), input);
    }

    fn step(self: &Arc<Self>, state: &mut State, input: Input) {
        let now = self.started_at.elapsed();
        let world = Surroundings { driver: self, links: RefCell::default() };
        state.edge.handle(now, &world, input);
        while let Some(output) = state.edge.poll() {
            if let Some(unsent) = self.carry_out(state, &world, output) {
                state.edge.handle(now, &world, Input::Answered(unsent, None));
            }
        }
        let due_at = state.edge.due_at();
        if due_at.is_some_and(|due_at| state.timer_at.is_none_or(|timer_at| due_at < timer_at)) {
            state.timer_at = due_at;
            drop(self.waits.send(Wait::EarlierTimer));
        }
    }

    /// Gives a question that could not be sent, as its link has just closed.
    fn carry_out(
        self: &Arc<Self>,
        state: &mut State,
        world: &Surroundings,
        output: Output,
    ) -> Option<QuestionId> {
        let link = |shard| world.on_link(shard, Arc::clone).expect("the machine has just seen it");
        match output {
            Output::Reply(attempt, reply) => match state.calls.remove(&attempt) {
                Some(caller) => drop(caller.send(reply)),
                None => assert!(state.reply.replace(reply).is_none(), "each reply has its call"),
            },
            Output::Ask(id, question) => {
                let recipient: Weak<Self> = Arc::downgrade(self);
                let Some(outstanding) = link(question.shard()).ask_for(recipient, id.0, question)
                else {
                    return Some(id);
                };
                state.questions.insert(id, outstanding);
            }
            Output::Send(shard, request) => link(shard).request(request),
            Output::AwaitLink(id, shard) => drop(self.waits.send(Wait::Link(id, shard))),
            Output::Forget(id) => drop(state.questions.remove(&id)),
            Output::FollowDirectly(volume) => {
                self.replicas.follow_directly(&*self.replicas.get(&volume)?)
            }
            Output::Expect(volume, head) => self.replicas.get(&volume)?.expect(head),
            Output::Pin(volume, lsn) => self.replicas.get(&volume)?.pin(lsn),
            Output::Preview(volume, queued) => {
                drop(self.replicas.get(&volume)?.last_grant.send_replace(queued))
            }
            Output::Queued { volume, is_behind_others: true } => {
                self.pages.keep_warm(&self.replicas.get(&volume)?)
            }
            Output::Queued { volume, is_behind_others: false } => {
                self.pages.start_pass(&self.replicas.get(&volume)?)
            }
            Output::Lost(volume, ran_for) => {
                self.replicas.get(&volume)?.predictor.lock().lost(ran_for)
            }
            Output::DiscardUpload(proposal) => self.discard_upload(&proposal),
        }
        None
    }

    /// Tells the machine when a timer is due, and when a link has come. It lasts as long as the node.
    async fn wait(self: Arc<Self>, mut waits: UnboundedReceiver<Wait>) {
        let await_link = async |id, shard| {
            // The machine asks again if it still cares.
            let linked = timeout(REQUEST_TIME_MAX, self.routes.link(shard)).await;
            Input::Linked(id, linked.map_or(Ok(()), |link| link.map(drop)))
        };
        let mut links = FuturesUnordered::new();
        loop {
            let timer = self.state.lock().timer_at.map(|at| sleep_until(self.started_at + at));
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(timer) => {
                    let state = &mut *self.state.lock();
                    self.step(state, Input::Tick);
                    state.timer_at = state.edge.due_at();
                }
                Some(linked) = links.next() => self.handle(linked),
                Some(wait) = waits.recv() => match wait {
                    Wait::EarlierTimer => {}
                    Wait::Link(id, shard) => links.push(await_link(id, shard)),
                },
            }
        }
    }
}

/// The node during one step of a machine.
struct Surroundings<'a> {
    driver: &'a Driver,
    /// Each is looked up once, so that the step's requests go on the link that it decided by.
    links: RefCell<Vec<(Shard, Option<Arc<Link>>)>>,
}

impl Surroundings<'_> {
    fn on_link<T>(&self, shard: Shard, look: impl FnOnce(&Arc<Link>) -> T) -> Option<T> {
        let mut links = self.links.borrow_mut();
        let place = links.iter().position(|(known, _)| *known == shard).unwrap_or_else(|| {
            links.push((shard, self.driver.routes.link_now(shard)));
            links.len() - 1
        });
        links[place].1.as_ref().map(look)
    }
}

impl World for Surroundings<'_> {
    fn link(&self, shard: Shard) -> Option<fencepost_edge::Link> {
        self.on_link(shard, |link| fencepost_edge::Link {
            serial: link.serial,
            sequencer: SequencerId { lane: link.lane, epoch: link.epoch.number },
            path: link.path,
            is_trusted: link.is_trusted(),
        })
    }

    fn hears_directly(&self, shard: Shard) -> bool {
        self.on_link(shard, |link| link.hears_directly()).unwrap_or(false)
    }

    fn round_trip(&self, shard: Shard) -> Option<Duration> {
        self.on_link(shard, |link| link.round_trip())?
    }

    fn replica(&self, volume: &VolumeName) -> Following {
        let Some(replica) = self.driver.replicas.get(volume) else { return Following::default() };
        let (head, source) = (replica.head(), replica.source.lock());
        Following { head, is_relayed: source.is_relayed(), is_late: source.is_late() }
    }

    fn has_state(&self, volume: &VolumeName, state: Head) -> bool {
        self.driver.replicas.get(volume).is_some_and(|it| it.state_at(state.lsn) == Some(state))
    }

    fn random(&self) -> u64 {
        self.driver.env.host.random()
    }
}
