//! Many calls at once over one stream.

use std::sync::Arc;

use fencepost_core::Proposal;
use fencepost_proto::{self as proto, Answers, Call, CommitRequest, answer, call, frames};
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Duration, Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, Outbox, SESSION};
use crate::node::{Address, no_answer, silence};
use crate::starts::{Next, Starts};
use crate::{Bytes, VolumeName, error::Fault};

/// Shorter than a node takes to give up on a request, so one that has lost the store is not
/// vouched for by its last commit.
pub const COMMITTING_FOR: Duration = Duration::from_millis(500);

/// Takes in the previews of one start, as they arrive.
pub type Previewer = Arc<dyn Fn(proto::Update) + Send + Sync>;

/// The stream ends when the last handle is dropped.
pub struct Session {
    url: Arc<str>,
    outbox: Arc<Outbox>,
    takes_packed_writes: bool,
    waiting: Arc<Mutex<Waiting>>,
    _router: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Waiting {
    last_number: u64,
    callers: FxHashMap<u64, Caller>,
    /// The last call that had been made when the last answer came.
    last_number_at_answer: u64,
    /// Set once a call has waited in vain with no answer to any other. Pings do not show that, as
    /// a proxy may answer them.
    is_mute: bool,
    committed_at: Option<Instant>,
    ended: Option<Fault>,
    starts: Starts<Call>,
}

struct Caller {
    reply: oneshot::Sender<Result<Reply, Fault>>,
    previewer: Option<Previewer>,
}

/// An answer that is not a failure.
pub enum Reply {
    Head(proto::VolumeState),
    Read(proto::ReadReply),
    Synced(proto::SyncReply),
    Commit(proto::CommitReply),
    Attempt(Ticket, proto::Attempt),
}

/// Names an attempt that the node holds, and abandons it when dropped. It is made as the answer
/// arrives, so a turn is given up even if its caller has gone.
pub struct Ticket {
    number: u64,
    outbox: Option<Arc<Outbox>>,
}

impl Ticket {
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The number, for the call that ends the attempt.
    pub fn spend(mut self) -> u64 {
        self.outbox = None;
        self.number
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(outbox) = &self.outbox {
            send(outbox, &Call { number: 0, kind: Some(call::Kind::Abandon(self.number)) });
        }
    }
}

impl Session {
    pub async fn open(to: &Address) -> Result<Arc<Self>, Fault> {
        let (outbox, waiting) = (Arc::<Outbox>::default(), Arc::<Mutex<Waiting>>::default());
        let connection = Connection::open(to, &SESSION, outbox.clone()).await?;
        let takes_packed_writes = connection.takes_packed_writes();
        let router = Router {
            outbox: outbox.clone(),
            waiting: waiting.clone(),
            fault: no_answer(&to.url, "the runtime of the connection has stopped"),
        };
        let _router = AbortOnDropHandle::new(tokio::spawn(router.run(connection)));
        Ok(Arc::new(Self { url: to.url.clone(), outbox, takes_packed_writes, waiting, _router }))
    }

    /// The proposal as it travels here.
    pub fn request(&self, proposal: &Proposal) -> CommitRequest {
        match self.takes_packed_writes {
            true => CommitRequest::packed(proposal),
            false => CommitRequest::listed(proposal),
        }
    }

    /// Whether new calls should come here.
    pub fn is_open(&self) -> bool {
        let waiting = self.waiting.lock();
        waiting.ended.is_none() && !waiting.is_mute
    }

    /// Whether the node has just acknowledged a commit here, and so is working.
    pub fn is_committing(&self) -> bool {
        let committed_at = self.waiting.lock().committed_at;
        self.is_open() && committed_at.is_some_and(|at| at.elapsed() < COMMITTING_FOR)
    }

    /// Sends a call, and waits for its answer until `by`.
    pub async fn call(&self, kind: call::Kind, by: Instant) -> Result<Reply, Fault> {
        self.exchange(kind, None, None, by).await
    }

    /// The same for the start of an attempt, which may have to wait for earlier ones.
    pub async fn begin(
        &self,
        volume: &VolumeName,
        begin: proto::Begin,
        previewer: Option<Previewer>,
        by: Instant,
    ) -> Result<Reply, Fault> {
        self.exchange(call::Kind::Begin(begin), Some(volume), previewer, by).await
    }

    async fn exchange(
        &self,
        kind: call::Kind,
        starts_on: Option<&VolumeName>,
        previewer: Option<Previewer>,
        by: Instant,
    ) -> Result<Reply, Fault> {
        let (caller, reply) = oneshot::channel();
        let (number, due) = {
            let mut waiting = self.waiting.lock();
            if let Some(fault) = &waiting.ended {
                return Err(fault.clone().before_sending());
            }
            let number = waiting.last_number + 1;
            waiting.last_number = number;
            waiting.callers.insert(number, Caller { reply: caller, previewer });
            let call = Call { number, kind: Some(kind) };
            match starts_on {
                Some(volume) => (number, waiting.starts.offer(volume, call, Instant::now())),
                None => (number, Some(call)),
            }
        };
        // If the stream has just broken, the router fails the caller.
        due.into_iter().for_each(|call| send(&self.outbox, &call));
        if let Ok(Ok(reply)) = tokio::time::timeout_at(by, reply).await {
            return reply;
        }
        let mut waiting = self.waiting.lock();
        waiting.callers.remove(&number);
        waiting.is_mute |= waiting.last_number_at_answer < number;
        Err(silence(&self.url))
    }
}

fn send(outbox: &Outbox, call: &Call) {
    outbox.put(|output| frames::put_call(output, call));
}

/// Hands each answer to its caller. When it is dropped, those who wait fail with `fault`.
struct Router {
    outbox: Arc<Outbox>,
    waiting: Arc<Mutex<Waiting>>,
    fault: Fault,
}

impl Drop for Router {
    fn drop(&mut self) {
        let mut waiting = self.waiting.lock();
        for (_, caller) in waiting.callers.drain() {
            let _ = caller.reply.send(Err(self.fault.clone()));
        }
        waiting.ended = Some(self.fault.clone());
    }
}

impl Router {
    async fn run(mut self, connection: Connection) {
        let mut decoded = Answers::default();
        self.fault = match connection.run(|message| self.receive(message, &mut decoded)).await {
            // A node that ends the session itself has answered every call that it started.
            Fault::Answered(why) => Fault::Unsent(why.to_string()),
            fault => fault,
        };
    }

    fn receive(&self, message: Bytes, decoded: &mut Answers) -> Result<(), Fault> {
        decoded.merge(message).map_err(|_| Fault::misfit())?;
        if decoded.begun > 0 {
            self.start_more(std::mem::take(&mut decoded.begun));
        }
        decoded.answers.drain(..).for_each(|answer| self.route(answer));
        Ok(())
    }

    fn start_more(&self, begun: u64) {
        let (Waiting { starts, callers, .. }, now) = (&mut *self.waiting.lock(), Instant::now());
        starts.reached(begun, now);
        while let Some(next) = starts.poll(now) {
            match next {
                Next::Send(call) => send(&self.outbox, &call),
                Next::Refuse(Call { number, .. }) => {
                    if let Some(caller) = callers.remove(&number) {
                        let _ = caller.reply.send(Err(Fault::Shed));
                    }
                }
            }
        }
    }

    fn route(&self, proto::Answer { number, kind }: proto::Answer) {
        let reply = match kind {
            Some(answer::Kind::Failure(failure)) => Err(Fault::Answered(failure.into())),
            Some(answer::Kind::Head(state)) => Ok(Reply::Head(state)),
            Some(answer::Kind::Read(read)) => Ok(Reply::Read(read)),
            Some(answer::Kind::Synced(synced)) => Ok(Reply::Synced(synced)),
            Some(answer::Kind::Commit(commit)) => Ok(Reply::Commit(commit)),
            Some(answer::Kind::Attempt(attempt)) => {
                Ok(Reply::Attempt(Ticket { number, outbox: Some(self.outbox.clone()) }, attempt))
            }
            Some(answer::Kind::Preview(update)) => {
                let previewer = self
                    .waiting
                    .lock()
                    .callers
                    .get(&number)
                    .and_then(|caller| caller.previewer.clone());
                return previewer.map_or((), |take_in| take_in(update));
            }
            None => Err(Fault::misfit()),
        };
        let caller = {
            let mut waiting = self.waiting.lock();
            waiting.last_number_at_answer = waiting.last_number;
            if matches!(reply, Ok(Reply::Commit(_))) {
                waiting.committed_at = Some(Instant::now());
            }
            waiting.callers.remove(&number)
        };
        if let Some(caller) = caller {
            let _ = caller.reply.send(reply);
        }
    }
}
