//! Many calls at once over one stream.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use fencepost_proto::{self as proto, Answers, Call, Calls, answer, call};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Duration, Instant};
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;

use crate::node::{Rpc, fault_of, silence};
use crate::starts::{Next, Starts};
use crate::{VolumeName, error::Fault};

/// A batch takes no further call once it is this large.
const BATCH_BYTES_MAX: usize = 1 << 20;

/// Shorter than a node takes to give up on a request, so one that has lost the store is not
/// vouched for by its last commit.
pub const COMMITTING_FOR: Duration = Duration::from_millis(500);

/// A call with its rough size on the wire.
type Queued = (Call, usize);

/// Takes in the previews of one start, as they arrive.
pub type Previewer = Arc<dyn Fn(proto::Update) + Send + Sync>;

/// The stream ends when the last handle is dropped.
pub struct Session {
    url: Arc<str>,
    queue: mpsc::UnboundedSender<Queued>,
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
    starts: Starts<Queued>,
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
    queue: Option<mpsc::WeakUnboundedSender<Queued>>,
}

impl Ticket {
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The number, for the call that ends the attempt.
    pub fn spend(mut self) -> u64 {
        self.queue = None;
        self.number
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(queue) = self.queue.take().and_then(|queue| queue.upgrade()) {
            // If the stream has ended, so have its attempts.
            let _ =
                queue.send((Call { number: 0, kind: Some(call::Kind::Abandon(self.number)) }, 16));
        }
    }
}

impl Session {
    pub async fn open(url: Arc<str>, mut rpc: Rpc) -> Result<Arc<Self>, Fault> {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let batches = futures::stream::poll_fn(move |context| poll_batch(&mut queued, context));
        let answers = rpc.session(batches).await.map_err(|status| fault_of(&url, &status))?;
        let waiting = Arc::<Mutex<Waiting>>::default();
        let router =
            Router { url: url.clone(), queue: queue.downgrade(), waiting: waiting.clone() };
        let router = AbortOnDropHandle::new(tokio::spawn(router.run(answers.into_inner())));
        Ok(Arc::new(Self { url, queue, waiting, _router: router }))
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
        let size = size_bytes(&kind);
        let (caller, reply) = oneshot::channel();
        let number = {
            let mut waiting = self.waiting.lock();
            if let Some(fault) = &waiting.ended {
                return Err(fault.clone().before_sending());
            }
            let number = waiting.last_number + 1;
            waiting.last_number = number;
            waiting.callers.insert(number, Caller { reply: caller, previewer });
            let queued = (Call { number, kind: Some(kind) }, size);
            let due = match starts_on {
                Some(volume) => waiting.starts.offer(volume, queued, Instant::now()),
                None => Some(queued),
            };
            // If the stream has just broken, the router fails the caller.
            due.into_iter().for_each(|queued| drop(self.queue.send(queued)));
            number
        };
        if let Ok(Ok(reply)) = tokio::time::timeout_at(by, reply).await {
            return reply;
        }
        let mut waiting = self.waiting.lock();
        waiting.callers.remove(&number);
        waiting.is_mute |= waiting.last_number_at_answer < number;
        Err(silence(&self.url))
    }
}

/// The calls that are queued now. It never waits for more.
fn poll_batch(
    queued: &mut mpsc::UnboundedReceiver<Queued>,
    context: &mut Context<'_>,
) -> Poll<Option<Calls>> {
    let Some((first, mut bytes)) = ready!(queued.poll_recv(context)) else {
        return Poll::Ready(None);
    };
    let mut calls = vec![first];
    while bytes < BATCH_BYTES_MAX
        && let Ok((call, size)) = queued.try_recv()
    {
        calls.push(call);
        bytes += size;
    }
    Poll::Ready(Some(Calls { calls }))
}

fn size_bytes(kind: &call::Kind) -> usize {
    use proto::finish::Kind::{Commit, Confirm};
    let bytes = match kind {
        call::Kind::Commit(commit)
        | call::Kind::Finish(proto::Finish { kind: Some(Commit(commit)), .. }) => {
            crate::commit::size_bytes(commit)
        }
        call::Kind::Finish(proto::Finish { kind: Some(Confirm(reads)), .. }) => {
            size_of_val(&reads.pages[..])
        }
        _ => 0,
    };
    // The rest is a name and at most one read's page numbers.
    bytes + 2048
}

/// Hands each answer to its caller.
struct Router {
    url: Arc<str>,
    queue: mpsc::WeakUnboundedSender<Queued>,
    waiting: Arc<Mutex<Waiting>>,
}

impl Router {
    async fn run(self, mut answers: Streaming<Answers>) {
        let fault = loop {
            match answers.message().await {
                Ok(Some(Answers { answers, begun })) => {
                    self.start_more(begun);
                    answers.into_iter().for_each(|answer| self.route(answer));
                }
                Ok(None) => break Fault::Lost(format!("{} closed the connection", self.url)),
                Err(status) => match fault_of(&self.url, &status) {
                    // A node that ends the session itself has answered every call that it started.
                    Fault::Answered(why) => break Fault::Unsent(why.to_string()),
                    fault => break fault,
                },
            }
        };
        let mut waiting = self.waiting.lock();
        for (_, caller) in waiting.callers.drain() {
            let _ = caller.reply.send(Err(fault.clone()));
        }
        waiting.ended = Some(fault);
    }

    fn start_more(&self, begun: u64) {
        let (Waiting { starts, callers, .. }, now) = (&mut *self.waiting.lock(), Instant::now());
        starts.reached(begun, now);
        while let Some(next) = starts.poll(now) {
            match next {
                Next::Send(queued) => {
                    if let Some(queue) = self.queue.upgrade() {
                        drop(queue.send(queued));
                    }
                }
                Next::Refuse((Call { number, .. }, _)) => {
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
                Ok(Reply::Attempt(Ticket { number, queue: Some(self.queue.clone()) }, attempt))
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
