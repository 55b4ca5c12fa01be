//! Has another node run an SQL request, and finds out what became of it.
//!
//! [`Forwarding`] decides, and this crate carries out its steps, with their waits and their news for
//! the choice of [homes](Homes). It knows neither HTTP nor SQLite, and so runs in the simulator too.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

use std::{sync::Arc, time::Duration};

use fencepost_core::{Commit, CommitId, Lsn, VolumeName};
use fencepost_outcome::forwarding::{End, Event, Step};
use fencepost_outcome::{Forwarding, Inquiry, Permit, Verdict};
use fencepost_service::Homes;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

/// No other node can go on with an open transaction, so a suspected holder gets this much longer.
const HOLDER_PATIENCE: Duration = Duration::from_secs(1);
/// A request that has had no answer by its last wait still gets this long for its recall.
const LAST_RECALL_TIME: Duration = Duration::from_millis(500);

/// A request at the node that its client has reached.
pub trait Passable {
    /// What another node sends back.
    type Answer;

    /// The id of its commit, unless its stream is held.
    fn id(&self) -> &CommitId;

    /// Gives it an id that no run has had.
    fn rename(&mut self);

    /// Sends it to the node at this address. The future may be dropped at any point.
    fn send(
        &self,
        to: &str,
        instruction: Instruction,
    ) -> impl Future<Output = Forwarded<Self::Answer>>;

    /// Stops its stream's transaction from committing. With `false`, that may still be able to.
    fn cancel(&self) -> impl Future<Output = bool>;
}

/// What another node is to do with a request.
#[derive(Clone, Copy, Debug)]
pub enum Instruction {
    /// Go on with the stream that it holds. One with no open transaction can be recalled.
    Resume(Option<Permit>),
    /// End that stream.
    End,
    /// Run it as the volume's home.
    Run {
        /// Where it may commit.
        permit: Permit,
        /// With `false` the home declines if the request writes.
        may_commit: bool,
    },
    /// Make the results of its commit at this LSN again.
    Replay(Lsn),
}

/// What came of an instruction. It travels between nodes.
#[derive(Serialize, Deserialize)]
pub enum Forwarded<A> {
    /// The other node has run or refused it.
    Answered(A),
    /// It has saved nothing and never will, as its terms did not allow that.
    Declined,
    /// The same, as the receiver lacks memory that the sender may have.
    NoRoom,
    /// It did not reach the other node.
    NotSent,
    /// The other node may have it.
    Silent,
}

impl<A> Forwarded<A> {
    fn event(&self) -> Event {
        match self {
            Self::Answered(_) => Event::Answered,
            Self::Declined => Event::Declined,
            Self::NoRoom | Self::NotSent => Event::NotRun,
            Self::Silent => Event::Silent,
        }
    }
}

/// How the client gets its answer. See [`End`].
pub enum Arrival<A> {
    /// It is the other node's.
    Answered(A),
    /// This node is to run the request, under its last id.
    RunHere,
    /// The request has made this commit. Unless a home has made its results again, this node must.
    Saved(Arc<Commit>, Option<A>),
    /// It has changed nothing, and never will.
    Late,
    /// It may be saved.
    Unknown,
}

/// One request's way to the node that should run it.
pub struct Trip<'a, R> {
    /// What this node knows of the others.
    pub homes: &'a dyn Homes,
    /// The request's volume.
    pub volume: &'a VolumeName,
    /// The request.
    pub request: &'a mut R,
    /// No run starts after this.
    pub deadline: Instant,
    /// No answer is awaited after this.
    pub last_wait: Instant,
}

impl<R: Passable> Trip<'_, R> {
    /// Takes `forwarding` to its end. `holder` is the node that holds the stream, if one does.
    pub async fn run(
        &mut self,
        forwarding: &mut Forwarding,
        holder: Option<String>,
    ) -> Arrival<R::Answer> {
        let (homes, volume) = (self.homes, self.volume);
        let (mut place, mut reply) = (holder.unwrap_or_default(), Forwarded::NotSent);
        let mut commit = None;
        let end = loop {
            let event = match forwarding.step() {
                Step::FindHome => match timeout_at(self.deadline, homes.find(volume)).await {
                    Ok(Some(home)) => {
                        place = home.address;
                        Event::Permit(Some(home.permit))
                    }
                    Ok(None) | Err(_) => Event::Permit(None),
                },
                Step::Pass { permit, may_commit } => {
                    reply = self.pass(&place, permit, may_commit).await;
                    reply.event()
                }
                Step::Recall(permit) => {
                    let inquiry = homes.inquire(volume, self.request.id(), Inquiry::recall(permit));
                    let found = timeout_at(self.last_wait + LAST_RECALL_TIME, inquiry).await;
                    Event::Inquired(match found {
                        Ok(Ok(Some(found))) => Some(Verdict::Saved(commit.insert(found).lsn())),
                        Ok(Ok(None)) => Some(Verdict::NotSaved),
                        Ok(Err(_)) | Err(_) => None,
                    })
                }
                Step::Retry => {
                    self.request.rename();
                    Event::Renamed { has_time: Instant::now() < self.deadline }
                }
                Step::AskPermit => {
                    let permit = timeout_at(self.last_wait, homes.permit(volume)).await;
                    Event::Permit(permit.ok().and_then(Result::ok))
                }
                Step::Resume(permit) => {
                    reply = self.send(&place, Instruction::Resume(permit), self.last_wait).await;
                    reply.event()
                }
                Step::Cancel => Event::Cancelled(self.request.cancel().await),
                Step::End(end) => break end,
            };
            forwarding.handle(event);
        };
        match (end, reply, commit) {
            (End::Answered, Forwarded::Answered(answer), _) => Arrival::Answered(answer),
            (End::RunHere, ..) => Arrival::RunHere,
            (End::Replay(lsn), _, Some(commit)) => {
                Arrival::Saved(commit, Box::pin(self.replay(lsn)).await)
            }
            (End::Refuse, ..) => Arrival::Late,
            (End::Unknown, ..) => Arrival::Unknown,
            (End::Answered | End::Replay(_), ..) => unreachable!("the last step has brought it"),
        }
    }

    /// Takes the first step for a request of an open transaction, which is the same whatever the request
    /// says. So that need not be decoded, unless this gives an event for its [`Forwarding`].
    pub async fn resume_open(&self, holder: &str) -> Result<R::Answer, Event> {
        match self.send(holder, Instruction::Resume(None), self.last_wait).await {
            Forwarded::Answered(answer) => Ok(answer),
            failed => Err(failed.event()),
        }
    }

    /// Ends the stream of a request that was refused before it came to its `holder`. With `false`,
    /// the holder may still have it, even if its commit has been stopped.
    pub async fn end_stream(&self, holder: &str) -> bool {
        let reply = self.send(holder, Instruction::End, self.last_wait).await;
        let has_heard = matches!(reply, Forwarded::Answered(_));
        if !has_heard {
            self.request.cancel().await;
        }
        has_heard
    }

    /// Has a home run the request, and notes what that shows of the home.
    async fn pass(&self, home: &str, permit: Permit, may_commit: bool) -> Forwarded<R::Answer> {
        let reply = self.send(home, Instruction::Run { permit, may_commit }, self.last_wait).await;
        match reply {
            Forwarded::Answered(_) => {}
            Forwarded::Declined => self.homes.note_declined(self.volume, permit),
            Forwarded::NoRoom => self.homes.note_no_room(self.volume, home),
            Forwarded::NotSent | Forwarded::Silent => self.homes.note_failed(self.volume, home),
        }
        reply
    }

    /// Has a commit's results made again where the volume's pages are now, unless that is here.
    async fn replay(&self, lsn: Lsn) -> Option<R::Answer> {
        let home = timeout_at(self.deadline, self.homes.find(self.volume)).await.ok()??;
        match self.send(&home.address, Instruction::Replay(lsn), self.deadline).await {
            Forwarded::Answered(answer) => Some(answer),
            _ => None,
        }
    }

    async fn send(
        &self,
        to: &str,
        instruction: Instruction,
        until: Instant,
    ) -> Forwarded<R::Answer> {
        let homes = self.homes;
        let suspected = async {
            match instruction {
                Instruction::Resume(_) => homes.suspect(to, HOLDER_PATIENCE).await,
                _ => homes.give_up(to).await,
            }
        };
        let reply = tokio::select! {
            biased;
            reply = timeout_at(until, self.request.send(to, instruction)) => reply.ok(),
            () = suspected => None,
        };
        let reply = reply.unwrap_or(Forwarded::Silent);
        if !matches!(reply, Forwarded::NotSent | Forwarded::Silent) {
            homes.note_heard(to);
        }
        reply
    }
}
