//! Many calls at once over one stream.

use std::sync::Arc;

use fencepost_core::{Proposal, limits::REQUEST_TIME_MAX};
use fencepost_proto::{self as proto, Answers, Call, CommitRequest, answer, call, frames};
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::chain::{ChainSeat, Chains};
use crate::connection::{Connection, Outbox, SESSION};
use crate::node::{ANSWER_TIME_MAX, Address, no_answer, silence};
use crate::starts::{Ending, Starts};
use crate::{Bytes, ErrorKind, VolumeName, deadline::Deadline, error::Fault};

/// Takes in the previews of one start, as they arrive.
pub type Previewer = Arc<dyn Fn(proto::Update) + Send + Sync>;

/// The stream ends when the last handle is dropped.
pub struct Session {
    url: Arc<str>,
    outbox: Arc<Outbox>,
    takes_packed_writes: bool,
    waiting: Arc<Mutex<Waiting>>,
    pub chains: Chains,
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
    ended: Option<Fault>,
    starts: Starts<(VolumeName, Call)>,
}

type Awaited = oneshot::Receiver<Result<Reply, Fault>>;

struct Caller {
    reply: oneshot::Sender<Result<Reply, Fault>>,
    previewer: Option<Previewer>,
    /// The volume in whose window it counts, and since when.
    in_flight: Option<(VolumeName, Instant)>,
    is_start: bool,
}

/// How a call passes the [queue of starts](Starts).
enum Passage<'a> {
    Direct,
    Start(&'a VolumeName, Deadline),
    StartWithTurn(Option<Previewer>),
    Finish(&'a VolumeName),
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
    /// An attempt that follows a conflict has a place in its volume's window.
    place: Option<(Arc<Mutex<Waiting>>, VolumeName)>,
    /// Set in a chained turn, with the volume's size there.
    pub seat: Option<Box<(ChainSeat, u32)>>,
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
        if let Some((waiting, volume)) = &self.place {
            let waiting = &mut *waiting.lock();
            waiting.starts.leave_window(volume);
            self.outbox.iter().for_each(|outbox| waiting.start_more(outbox, Instant::now()));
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
        let (url, chains) = (to.url.clone(), Chains::default());
        Ok(Arc::new(Self { url, outbox, takes_packed_writes, waiting, chains, _router }))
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
        self.waiting.lock().is_open()
    }

    /// Whether a transaction that has just begun is refused as overloaded.
    pub fn is_full(&self, volume: &VolumeName, deadline: Deadline) -> bool {
        let waiting = &mut *self.waiting.lock();
        waiting.is_open() && !waiting.starts.admits(volume, deadline, Instant::now())
    }

    /// Sends a call, and waits for its answer until `by`.
    pub fn call(
        &self,
        kind: call::Kind,
        by: Instant,
    ) -> impl Future<Output = Result<Reply, Fault>> {
        self.exchange(kind, Passage::Direct, by)
    }

    /// The same for the start of an attempt, which may have to wait for earlier ones. It keeps its
    /// place among them for as long as the node answers, and the client `stays` with that node.
    pub fn begin(
        &self,
        volume: &VolumeName,
        begin: proto::Begin,
        deadline: Deadline,
        stays: impl Fn() -> bool,
    ) -> impl Future<Output = Result<Reply, Fault>> {
        let entered = self.enter(call::Kind::Begin(begin), Passage::Start(volume, deadline));
        async move {
            let ((number, mut reply), mut by) = (entered?, deadline.leave_queue_by());
            loop {
                let later = match timeout_at(by, &mut reply).await {
                    Ok(Ok(reply)) => return reply,
                    Ok(Err(_)) => None,
                    Err(_) => self.waiting.lock().start_due(number, deadline),
                };
                let later = later.filter(|later| *later > by && stays());
                by = later.ok_or_else(|| self.give_up(number, Some(volume)))?;
            }
        }
    }

    /// The same for a start that asks for a turn.
    pub fn begin_in_turn(
        &self,
        begin: proto::Begin,
        previewer: Option<Previewer>,
        by: Instant,
    ) -> impl Future<Output = Result<Reply, Fault>> {
        self.exchange(call::Kind::Begin(begin), Passage::StartWithTurn(previewer), by)
    }

    /// The same for an attempt's end.
    pub fn finish(
        &self,
        volume: &VolumeName,
        finish: proto::Finish,
        by: Instant,
    ) -> impl Future<Output = Result<Reply, Fault>> {
        self.exchange(call::Kind::Finish(finish), Passage::Finish(volume), by)
    }

    fn exchange(
        &self,
        kind: call::Kind,
        passage: Passage<'_>,
        by: Instant,
    ) -> impl Future<Output = Result<Reply, Fault>> {
        let entered = self.enter(kind, passage);
        async move {
            let (number, reply) = entered?;
            match timeout_at(by, reply).await {
                Ok(Ok(reply)) => reply,
                _ => Err(self.give_up(number, None)),
            }
        }
    }

    /// The call is sent or queued at once, so no future need carry it.
    fn enter(&self, kind: call::Kind, passage: Passage<'_>) -> Result<(u64, Awaited), Fault> {
        let (sender, reply) = oneshot::channel();
        let (number, due) = self.waiting.lock().enter(kind, passage, sender)?;
        // If the stream has just broken, the router fails the caller.
        due.into_iter().for_each(|call| send(&self.outbox, &call));
        Ok((number, reply))
    }

    fn give_up(&self, number: u64, starts_on: Option<&VolumeName>) -> Fault {
        let waiting = &mut *self.waiting.lock();
        let sent_at = waiting.callers.get(&number).map(|it| it.in_flight.as_ref().map(|it| it.1));
        let is_mute = waiting.last_number_at_answer < number;
        waiting.is_mute |= is_mute;
        match (sent_at, starts_on) {
            (Some(None), Some(volume)) => {
                waiting.callers.remove(&number);
                waiting
                    .starts
                    .withdraw(volume, |(_, call)| !waiting.callers.contains_key(&call.number));
                waiting.start_more(&self.outbox, Instant::now());
                return Fault::Queued;
            }
            // Its time has gone in the queue. To leave the node for that would send the backlog to
            // others, which lack its pages.
            (Some(Some(at)), Some(_)) if !is_mute && at.elapsed() < REQUEST_TIME_MAX => {
                return Fault::Queued;
            }
            (Some(None), None) => drop(waiting.callers.remove(&number)),
            // A call that was sent keeps its place in the window until the node has done with it.
            _ => {}
        }
        silence(&self.url)
    }
}

impl Waiting {
    fn is_open(&self) -> bool {
        self.ended.is_none() && !self.is_mute
    }

    /// Gives a call its number, and returns it if it is to be sent now.
    fn enter(
        &mut self,
        kind: call::Kind,
        passage: Passage<'_>,
        reply: oneshot::Sender<Result<Reply, Fault>>,
    ) -> Result<(u64, Option<Call>), Fault> {
        self.ended.clone().map_or(Ok(()), |fault| Err(fault.before_sending()))?;
        let now = Instant::now();
        if let Passage::Start(volume, deadline) = passage
            && !self.starts.admits(volume, deadline, now)
        {
            return Err(Fault::Shed);
        }
        self.last_number += 1;
        let number = self.last_number;
        let (call, is_start) =
            (Call { number, kind: Some(kind) }, matches!(passage, Passage::Start(..)));
        let (due, volume, previewer) = match passage {
            Passage::Direct => (Some(call), None, None),
            Passage::Start(volume, deadline) => {
                let since = deadline.began();
                let (volume, due) =
                    self.starts.offer(volume, (volume.clone(), call), since, now).unzip();
                (due, volume, None)
            }
            Passage::StartWithTurn(previewer) => {
                self.starts.passed(now);
                (Some(call), None, previewer)
            }
            Passage::Finish(volume) => {
                self.starts.committing(volume);
                (Some(call), Some(volume.clone()), None)
            }
        };
        self.callers.insert(
            number,
            Caller { reply, previewer, in_flight: volume.zip(Some(now)), is_start },
        );
        Ok((number, due))
    }

    /// Until when a start is worth waiting for. In the queue, only if the node has answered since it came.
    fn start_due(&self, number: u64, deadline: Deadline) -> Option<Instant> {
        match &self.callers.get(&number)?.in_flight {
            Some((_, sent_at)) => Some(deadline.start_by().min(*sent_at + ANSWER_TIME_MAX)),
            None if self.is_mute || self.last_number_at_answer < number => None,
            None => Some(deadline.leave_queue_by()),
        }
    }

    fn start_more(&mut self, outbox: &Outbox, now: Instant) {
        while let Some((volume, call)) =
            self.starts.poll(now, |(_, call)| !self.callers.contains_key(&call.number))
        {
            let caller = self.callers.get_mut(&call.number);
            caller.expect("its caller still waits").in_flight = Some((volume, now));
            send(outbox, &call);
        }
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
            // No other node would take the token either.
            ended @ Fault::Answered(ErrorKind::Unauthenticated(_)) => ended,
            // A node that ends the session itself has answered every call that it started.
            Fault::Answered(why) => Fault::Unsent(why.to_string()),
            fault => fault,
        };
    }

    fn receive(&self, message: Bytes, decoded: &mut Answers) -> Result<(), Fault> {
        let is_heartbeat = message.is_empty();
        decoded.merge(message).map_err(|_| Fault::misfit())?;
        decoded.answers.drain(..).for_each(|answer| self.route(answer));
        // The count comes with each batch of answers, or right after it. Time alone can free a start too.
        if decoded.begun > 0 || is_heartbeat {
            let (waiting, now) = (&mut *self.waiting.lock(), Instant::now());
            waiting.starts.reached(std::mem::take(&mut decoded.begun), now);
            waiting.start_more(&self.outbox, now);
        }
        Ok(())
    }

    fn route(&self, proto::Answer { number, kind }: proto::Answer) {
        let mut reply = match kind {
            Some(answer::Kind::Failure(failure)) => Err(Fault::Answered(failure.into())),
            Some(answer::Kind::Head(state)) => Ok(Reply::Head(state)),
            Some(answer::Kind::Read(read)) => Ok(Reply::Read(read)),
            Some(answer::Kind::Synced(synced)) => Ok(Reply::Synced(synced)),
            Some(answer::Kind::Commit(commit)) => Ok(Reply::Commit(commit)),
            Some(answer::Kind::Attempt(attempt)) => Ok(Reply::Attempt(
                Ticket { number, outbox: Some(self.outbox.clone()), place: None, seat: None },
                attempt,
            )),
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
            let caller = waiting.callers.remove(&number);
            if let Some(Caller { in_flight: Some((volume, since)), is_start, .. }) = &caller {
                if let Err(Fault::Answered(ErrorKind::Overloaded(_))) = reply {
                    waiting.starts.refused(volume, Instant::now());
                }
                let is_chained = matches!(&reply, Ok(Reply::Attempt(_, it)) if it.chained);
                let ending = match &mut reply {
                    _ if *is_start => Ending::Started(since.elapsed()),
                    Ok(Reply::Commit(_)) => Ending::Saved,
                    Ok(Reply::Attempt(ticket, _)) => {
                        ticket.place = Some((self.waiting.clone(), volume.clone()));
                        Ending::Lost
                    }
                    _ => Ending::Failed,
                };
                waiting.starts.ended_with(volume, ending, is_chained);
            }
            caller
        };
        if let Some(caller) = caller {
            let _ = caller.reply.send(reply);
        }
    }
}

#[cfg(test)]
mod tests;
