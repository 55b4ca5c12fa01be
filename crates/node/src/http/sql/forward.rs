//! Has another node run a call. Where SQL runs affects only its speed. [`Forwarding`] decides,
//! and this module carries out its steps.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fencepost_core::{Commit, CommitId, Error, Lsn};
use fencepost_outcome::forwarding::{End, Event, Held, Step};
use fencepost_outcome::{Forwarding, Inquiry, Permit, Verdict};
use fencepost_service::Homes;
use fencepost_sql::limits::{ANSWER_TIME_MAX, connection_bytes_max};
use fencepost_sql::{Baton, Failure, Terms, only_reads};
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::packing::{pack, unpack};
use super::{Admitted, Answered, Call, Decoded, Refused, Searched, Sql, baton};
use crate::api::DEADLINE;
use crate::peer::{SQL_ROUTE, Unanswered, patience};

/// A home declines a call that took longer to reach it, as its sender has probably recalled it.
/// Clocks that disagree cost only speed.
const TRANSIT_MAX: Duration = Duration::from_secs(2);
/// No other node can go on with an open transaction, so a suspected holder gets this much longer.
const HOLDER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a refusal waits for each way of ending its stream.
const END_TIME_MAX: Duration = Duration::from_secs(1);
/// A call that has had no answer by its deadline still gets this long for its recall.
const LAST_RECALL_TIME: Duration = Duration::from_millis(500);
/// A home whose limits fall short of the sender's by this share runs none of its calls, as a
/// transaction cannot move once it has begun.
const SHORTFALL_SHARE: usize = 8;

#[derive(Serialize, Deserialize)]
struct Question {
    call: Call,
    purpose: Purpose,
    /// The part of the call's time that has passed.
    spent: Duration,
    may_drop_stream: Added<bool>,
    is_concurrent: Added<bool>,
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    /// To go on with a stream that the receiver holds. One with no open transaction can be recalled.
    Resume(Option<Permit>),
    /// To end such a stream. The call has no body.
    End(Baton),
    /// To run at the volume's home.
    Run(Run),
    /// To make the results of its commit at this LSN again.
    Replay(Lsn),
}

#[derive(Serialize, Deserialize)]
struct Run {
    from: String,
    permit: Permit,
    may_commit: bool,
    sent_at: SystemTime,
    /// The sender's limit for one connection. Its other limits are in proportion.
    connection_bytes: usize,
}

#[derive(Serialize, Deserialize)]
enum Forwarded {
    Answered(Result<Answered, Failure>),
    /// It has saved nothing and never will, as its terms did not allow that.
    Declined,
    /// The same, as the receiver lacks memory that the sender may have.
    NoRoom,
    NotSent,
    Silent,
}

impl From<Result<Answered, Failure>> for Forwarded {
    fn from(answer: Result<Answered, Failure>) -> Self {
        match answer {
            Err(failure) if failure.is_declined() => Self::Declined,
            answer => Self::Answered(answer),
        }
    }
}

impl Forwarded {
    fn event(&self) -> Event {
        match self {
            Self::Answered(_) => Event::Answered,
            Self::Declined => Event::Declined,
            Self::NoRoom | Self::NotSent => Event::NotRun,
            Self::Silent => Event::Silent,
        }
    }
}

impl Sql {
    /// Runs a call where its stream is held, or else at its volume's home, which may be this node.
    pub(super) async fn route(
        self: &Arc<Self>,
        mut call: Call,
        admitted: Admitted,
        began: Instant,
    ) -> Result<Answered, Refused> {
        let (mut forwarding, holder, baton) = match &admitted {
            Admitted::Undecoded(_) => (Forwarding::to_home(true, false), None, Baton::default()),
            Admitted::Decoded(it) => (forwarding_of(it), it.holder.clone(), it.request.baton),
        };
        let Some(homes) = self.service.homes().filter(|_| holder.as_ref() != Some(&self.address))
        else {
            return self.run_here(&call, admitted, began).await.map_err(Refused::Ended);
        };
        let (volume, deadline, last_wait) =
            (call.volume.clone(), began + ANSWER_TIME_MAX, began + DEADLINE);
        let (mut place, mut reply, mut commit) =
            (holder.unwrap_or_default(), Forwarded::NotSent, None);
        let end = loop {
            let event = match forwarding.step() {
                Step::FindHome => match timeout_at(deadline, homes.find(&volume)).await {
                    Ok(Some(home)) => {
                        place = home.address;
                        Event::Permit(Some(home.permit))
                    }
                    Ok(None) | Err(_) => Event::Permit(None),
                },
                Step::Pass { permit, may_commit } => {
                    reply = self.pass(homes, &place, &call, permit, may_commit, began).await;
                    reply.event()
                }
                Step::Recall(permit) => {
                    let inquiry = homes.inquire(&volume, &call.id, Inquiry::recall(permit));
                    Event::Inquired(match timeout_at(last_wait + LAST_RECALL_TIME, inquiry).await {
                        Ok(Ok(Some(found))) => Some(Verdict::Saved(commit.insert(found).lsn())),
                        Ok(Ok(None)) => Some(Verdict::NotSaved),
                        Ok(Err(_)) | Err(_) => None,
                    })
                }
                Step::Retry => {
                    call.id = CommitId::from_random(rand::random());
                    Event::Renamed { has_time: Instant::now() < deadline }
                }
                Step::AskPermit => {
                    let permit = timeout_at(last_wait, homes.permit(&volume)).await;
                    Event::Permit(permit.ok().and_then(Result::ok))
                }
                Step::Resume(permit) => {
                    let purpose = Purpose::Resume(permit);
                    reply = self.send(homes, &place, &call, purpose, began, last_wait).await;
                    reply.event()
                }
                Step::Cancel => Event::Cancelled(self.forbid_commit(&call, baton).await),
                Step::End(end) => break end,
            };
            forwarding.handle(event);
        };
        let answer = match (end, reply, commit) {
            (End::Answered, Forwarded::Answered(answer), _) => answer,
            (End::RunHere, ..) => self.run_here(&call, admitted, began).await,
            (End::Replay(_), _, Some(commit)) => match self.decode(&call, admitted).await {
                Ok(decoded) => Box::pin(self.replay(homes, &call, decoded, commit, began)).await,
                Err(_) => Err(Failure::results_lost(&commit)),
            },
            (End::Refuse, ..) => Err(Failure::late()),
            (End::Unknown, ..) => Err(Failure::unknown(baton.commit_id().unwrap_or(call.id))),
            (End::Answered | End::Replay(_), ..) => unreachable!("the last step has brought it"),
        };
        answer.map_err(if forwarding.is_ended() { Refused::Ended } else { Refused::Unended })
    }

    async fn run_here(
        self: &Arc<Self>,
        call: &Call,
        admitted: Admitted,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let mut decoded = self.decode(call, admitted).await?;
        decoded.request.id = decoded.request.baton.commit_id().unwrap_or_else(|| call.id.clone());
        self.run(call.endpoint, decoded, began).await
    }

    /// Has a home run a call, and notes what that shows of the home.
    async fn pass(
        &self,
        homes: &dyn Homes,
        home: &str,
        call: &Call,
        permit: Permit,
        may_commit: bool,
        began: Instant,
    ) -> Forwarded {
        let (from, sent_at) = (self.address.clone(), SystemTime::now());
        let connection_bytes = connection_bytes_max();
        let purpose = Purpose::Run(Run { from, permit, may_commit, sent_at, connection_bytes });
        let reply = self.send(homes, home, call, purpose, began, began + DEADLINE).await;
        match reply {
            Forwarded::Answered(_) => {}
            Forwarded::Declined => homes.note_declined(&call.volume, permit),
            Forwarded::NoRoom => homes.note_no_room(&call.volume, home),
            Forwarded::NotSent | Forwarded::Silent => homes.note_failed(&call.volume, home),
        }
        reply
    }

    /// Ends the stream of a call that was refused before it came there. With `false`, its transaction
    /// may still be able to commit.
    pub(super) async fn end_stream(&self, call: Call, body: Searched) -> bool {
        let baton = body.baton().await.map(|text| baton::open(&self.keys, &text));
        let Some(Ok((baton, Some(holder)))) = baton else { return true };
        let Some(homes) = self.service.homes().filter(|_| holder != self.address) else {
            self.runner.end(&call.volume, baton);
            return true;
        };
        let (call, now) = (Call { body: Bytes::new(), ..call }, Instant::now());
        let (purpose, deadline) = (Purpose::End(baton), now + END_TIME_MAX);
        let relayed = self.send(homes, &holder, &call, purpose, now, deadline).await;
        matches!(relayed, Forwarded::Answered(_)) || self.forbid_commit(&call, baton).await
    }

    /// A holder that this node cannot reach may still have the transaction, and others may reach it.
    /// With `false`, it may still be able to commit.
    async fn forbid_commit(&self, call: &Call, baton: Baton) -> bool {
        let Baton::Held { number, .. } = baton else { return true };
        !baton.state().is_held_open()
            || only_reads(&call.may_write)
            || timeout(END_TIME_MAX, self.runner.forbid(&call.volume, number)).await == Ok(true)
    }

    /// Makes a commit's results again, where the volume's pages are now.
    async fn replay(
        &self,
        homes: &dyn Homes,
        call: &Call,
        mut decoded: Decoded,
        commit: Arc<Commit>,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let deadline = began + ANSWER_TIME_MAX;
        if let Ok(Some(home)) = timeout_at(deadline, homes.find(&call.volume)).await
            && let purpose = Purpose::Replay(commit.lsn())
            && let Forwarded::Answered(answer) =
                self.send(homes, &home.address, call, purpose, began, deadline).await
        {
            return answer.map_err(|failure| match failure.error {
                Error::Identical { .. } => failure,
                _ => Failure::results_lost(&commit),
            });
        }
        decoded.request.replay(commit);
        self.run(call.endpoint, decoded, began).await
    }

    async fn send(
        &self,
        homes: &dyn Homes,
        place: &str,
        call: &Call,
        purpose: Purpose,
        began: Instant,
        deadline: Instant,
    ) -> Forwarded {
        let is_holder = matches!(purpose, Purpose::Resume(_));
        let suspected = async {
            if !is_holder {
                return homes.give_up(place).await;
            }
            homes.suspect(place).await;
            sleep(HOLDER_PATIENCE).await;
            homes.suspect(place).await;
        };
        let is_beyond_recall = matches!(purpose, Purpose::Resume(None));
        let (spent, may_drop_stream) = (began.elapsed(), Added(call.may_drop_stream));
        let is_concurrent = Added(call.is_concurrent);
        let question =
            Question { call: call.clone(), purpose, spent, may_drop_stream, is_concurrent };
        let question = pack(&question);
        let patience = if is_beyond_recall { DEADLINE } else { patience(&question) };
        let post = self.network.post(SQL_ROUTE, place, question, patience);
        let post = timeout_at(deadline, post);
        let posted = tokio::select! {
            biased;
            posted = post => posted,
            () = suspected => return Forwarded::Silent,
        };
        match posted {
            Ok(Ok(answer)) => {
                homes.note_heard(place);
                unpack(&answer).unwrap_or(Forwarded::Silent)
            }
            Ok(Err(Unanswered::NotSent(_))) => Forwarded::NotSent,
            Ok(Err(Unanswered::Sent(_))) | Err(_) => Forwarded::Silent,
        }
    }

    /// Runs a call that another node has passed on. It goes no further.
    pub async fn answer_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let relayed = match unpack(&question) {
            Ok(question) => self.answer_question(question).await,
            Err(error) => Forwarded::Answered(Err(error.into())),
        };
        pack(&relayed)
    }

    async fn answer_question(self: &Arc<Self>, question: Question) -> Forwarded {
        let Purpose::Run(Run { connection_bytes, .. }) = question.purpose else {
            return self.run_for_peer(question).await.into();
        };
        let shortfall = connection_bytes.saturating_sub(connection_bytes_max());
        if !self.hosts() || shortfall > connection_bytes / SHORTFALL_SHARE {
            return Forwarded::NoRoom;
        }
        match self.run_for_peer(question).await {
            Err(failure) if failure.is_node_full() => Forwarded::NoRoom,
            Err(failure) if failure.is_too_large() && shortfall > 0 => Forwarded::NoRoom,
            answer => answer.into(),
        }
    }

    async fn run_for_peer(self: &Arc<Self>, question: Question) -> Result<Answered, Failure> {
        let Question { call, purpose, spent, may_drop_stream, is_concurrent } = question;
        let call =
            Call { may_drop_stream: may_drop_stream.0, is_concurrent: is_concurrent.0, ..call };
        let began = Instant::now().checked_sub(spent).unwrap_or_else(Instant::now);
        if let Purpose::End(baton) = purpose {
            self.runner.end(&call.volume, baton);
            return Err(Failure::expired());
        }
        let mut decoded = match self.decode_for_peer(&call).await {
            Ok(decoded) => decoded,
            Err(failure) => {
                Box::pin(self.end_stream(call.clone(), Searched::new(call.body.into()))).await;
                return Err(failure);
            }
        };
        match purpose {
            Purpose::Resume(None) | Purpose::End(_) => {}
            Purpose::Resume(Some(permit)) => decoded.request.terms = Terms::Within(permit),
            Purpose::Run(Run { from, permit, may_commit, sent_at, .. }) => {
                let is_late = sent_at.elapsed().is_ok_and(|transit| transit > TRANSIT_MAX);
                let homes = self.service.homes().filter(|_| !is_late);
                if !homes.ok_or_else(Failure::declined)?.host(&call.volume, &from, permit).await {
                    return Err(Failure::declined());
                }
                let is_reading = !may_commit && call.may_write.is_ok();
                decoded.request.terms =
                    if is_reading { Terms::Reading } else { Terms::Within(permit) };
            }
            Purpose::Replay(lsn) => {
                let commits = self.service.commits(&call.volume, lsn.previous(), 1).await?;
                let commit = commits.into_iter().find(|commit| commit.id == call.id);
                decoded.request.replay(commit.ok_or_else(Failure::declined)?);
            }
        }
        self.run(call.endpoint, decoded, began).await
    }
}

fn forwarding_of(Decoded { request, holder, .. }: &Decoded) -> Forwarding {
    if holder.is_none() {
        return Forwarding::to_home(request.may_write.is_ok(), request.only_selects());
    }
    let (state, only_rolls_back) = (request.baton.state(), request.intent.only_rolls_back);
    let held = Held { is_open: state.is_held_open(), only_rolls_back, is_spent: state.is_spent() };
    Forwarding::to_holder(request.may_commit(), held)
}
