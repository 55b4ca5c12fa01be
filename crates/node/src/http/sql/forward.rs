//! Carries a call between two nodes, for a [`Trip`], and runs it at the other end. Where SQL runs
//! affects only its speed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fencepost_bucket::{set_near_loop, yield_loop};
use fencepost_core::{Commit, CommitId, Error, Lsn};
use fencepost_forward::{Arrival, Instruction, Passable, Trip};
use fencepost_outcome::forwarding::{Event, Held};
use fencepost_outcome::{Forwarding, Permit};
use fencepost_sql::limits::{ANSWER_TIME_MAX, connection_bytes_max};
use fencepost_sql::{Baton, Failure, Terms, only_reads, reports::AsReport};
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::packing::{pack, unpack};
use super::{Admitted, Answered, BATON_KEY, Call, Decoded, Searched, Sql, baton};
use crate::api::DEADLINE;
use crate::bounds::LOOP_BYTES_MAX;
use crate::peer::{SQL_ROUTE, Unanswered, patience};

/// A home declines a call that took longer to reach it, as its sender has probably recalled it.
/// Clocks that disagree cost only speed.
const TRANSIT_MAX: Duration = Duration::from_secs(2);
/// How long a refusal waits for each way of ending its stream.
const END_TIME_MAX: Duration = Duration::from_secs(1);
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
    /// Whether the sender would run it again as a report.
    may_be_report: Added<bool>,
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

type Forwarded = fencepost_forward::Forwarded<Result<Answered, Failure>>;

fn forwarded(answer: Result<Answered, Failure>) -> Forwarded {
    match answer {
        Err(failure) if failure.is_declined() => Forwarded::Declined,
        answer => Forwarded::Answered(answer),
    }
}

/// A call at the node that its client has reached.
struct Outgoing<'a> {
    sql: &'a Sql,
    call: Call,
    baton: Baton,
    began: Instant,
}

impl Passable for Outgoing<'_> {
    type Answer = Result<Answered, Failure>;

    fn id(&self) -> &CommitId {
        &self.call.id
    }

    fn rename(&mut self) {
        self.call.id = CommitId::from_random(rand::random());
    }

    async fn send(&self, to: &str, instruction: Instruction) -> Forwarded {
        let purpose = match instruction {
            Instruction::Resume(permit) => Purpose::Resume(permit),
            Instruction::End => Purpose::End(self.baton),
            Instruction::Run { permit, may_commit } => {
                let (from, sent_at) = (self.sql.address.clone(), SystemTime::now());
                let connection_bytes = connection_bytes_max();
                Purpose::Run(Run { from, permit, may_commit, sent_at, connection_bytes })
            }
            Instruction::Replay(lsn) => Purpose::Replay(lsn),
        };
        let question = pack(&Question {
            call: self.call.clone(),
            purpose,
            spent: self.began.elapsed(),
            may_drop_stream: Added(self.call.may_drop_stream),
            may_be_report: Added(self.call.as_report == AsReport::IfNeeded),
        });
        let is_beyond_recall = matches!(instruction, Instruction::Resume(None));
        let patience = if is_beyond_recall { DEADLINE } else { patience(&question) };
        match self.sql.network.post(SQL_ROUTE, to, question, patience).await {
            Ok(answer) => unpack(&answer).await.unwrap_or(Forwarded::Silent),
            Err(Unanswered::NotSent(_)) => Forwarded::NotSent,
            Err(Unanswered::Sent(_)) => Forwarded::Silent,
        }
    }

    /// A holder that this node cannot reach may still have the transaction, and others may reach it.
    async fn cancel(&self) -> bool {
        let Baton::Held { number, .. } = self.baton else { return true };
        let forbid = || timeout(END_TIME_MAX, self.sql.runner.forbid(&self.call.volume, number));
        !self.baton.state().is_held_open()
            || only_reads(&self.call.may_write)
            || forbid().await == Ok(true)
    }
}

impl Sql {
    /// The stream of a body whose first baton is `text`, and its holder, if that is another node and
    /// the request goes there whatever else it says.
    pub(super) fn other_holder(&self, body: &[u8], text: &str) -> Option<(Baton, String)> {
        // A key further on might be that of an inner object.
        let fields = body.trim_ascii_start().strip_prefix(b"{")?.trim_ascii_start();
        self.service.homes().filter(|_| fields.starts_with(BATON_KEY))?;
        let (baton, holder) = baton::open(&self.keys, text).ok()?;
        let goes_on = baton.state().is_held_open() && !baton.state().is_spent();
        Some((baton, holder.filter(|holder| goes_on && *holder != self.address)?))
    }

    /// Runs a call where its stream is held, or else at its volume's home, which may be this node.
    pub(super) async fn route(
        self: &Arc<Self>,
        call: Call,
        admitted: Admitted,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let (Admitted::HeldElsewhere(_, baton, holder), Some(homes)) =
            (&admitted, self.service.homes())
        else {
            return Box::pin(self.take_trip(call, admitted, began, None)).await;
        };
        let (volume, until) = (&call.volume.clone(), began + DEADLINE);
        let mut request = Outgoing { sql: self, call, baton: *baton, began };
        let trip = Trip { homes, volume, request: &mut request, deadline: until, last_wait: until };
        let failed = match trip.resume_open(holder).await {
            Ok(answer) => return answer,
            Err(failed) => failed,
        };
        Box::pin(self.after_failed_resume(request, admitted, failed)).await
    }

    /// What follows depends on whether the request may commit, so it is decoded now.
    async fn after_failed_resume(
        self: &Arc<Self>,
        request: Outgoing<'_>,
        admitted: Admitted,
        failed: Event,
    ) -> Result<Answered, Failure> {
        match self.decode(&request.call, admitted).await {
            Ok(decoded) => {
                let decoded = Admitted::Decoded(decoded.into());
                self.take_trip(request.call, decoded, request.began, Some(failed)).await
            }
            Err(failure) => {
                request.cancel().await;
                Err(failure)
            }
        }
    }

    /// `first` is the result of the first step, if that has been taken.
    async fn take_trip(
        self: &Arc<Self>,
        call: Call,
        admitted: Admitted,
        began: Instant,
        first: Option<Event>,
    ) -> Result<Answered, Failure> {
        let (mut forwarding, holder, baton) = match &admitted {
            Admitted::Decoded(it) => (forwarding_of(it), it.holder.clone(), it.request.baton),
            _ => (Forwarding::to_home(true, false), None, Baton::default()),
        };
        first.into_iter().for_each(|event| forwarding.handle(event));
        let Some(homes) = self.service.homes().filter(|_| holder.as_ref() != Some(&self.address))
        else {
            return self.run_here(&call, admitted, began).await;
        };
        if holder.is_none() && homes.is_cut_off() {
            let why = "this node is cut off from the bucket and from most hubs; try another node";
            return Err(Error::Unavailable(why.into()).into());
        }
        let (deadline, last_wait) = (began + ANSWER_TIME_MAX, began + DEADLINE);
        let (volume, request) =
            (&call.volume.clone(), &mut Outgoing { sql: self, call, baton, began });
        let mut trip = Trip { homes, volume, request, deadline, last_wait };
        let (arrival, call) = (trip.run(&mut forwarding, holder).await, &request.call);
        match arrival {
            Arrival::Answered(answer) => answer,
            Arrival::RunHere => self.run_here(call, admitted, began).await,
            Arrival::Saved(commit, Some(answer)) => answer.map_err(|failure| match failure.error {
                Error::Identical { .. } => failure,
                _ => Failure::results_lost(&commit),
            }),
            Arrival::Saved(commit, None) => {
                Box::pin(self.replay_here(call, admitted, commit, began)).await
            }
            Arrival::Late => Err(Failure::late()),
            Arrival::Unknown => Err(Failure::unknown(baton.commit_id().unwrap_or(call.id.clone()))),
        }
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

    async fn replay_here(
        self: &Arc<Self>,
        call: &Call,
        admitted: Admitted,
        commit: Arc<Commit>,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let decoded = self.decode(call, admitted).await;
        let mut decoded = decoded.map_err(|_| Failure::results_lost(&commit))?;
        decoded.request.replay(commit);
        self.run(call.endpoint, decoded, began).await
    }

    /// Ends the stream of a call that was refused before it came there. With `false`, its holder
    /// may still have it.
    pub(super) async fn end_stream(&self, call: Call, body: Searched) -> bool {
        let baton = body.baton().await.map(|text| baton::open(&self.keys, &text));
        let Some(Ok((baton, Some(holder)))) = baton else { return true };
        let Some(homes) = self.service.homes().filter(|_| holder != self.address) else {
            self.runner.end(&call.volume, baton);
            return true;
        };
        let (volume, began) = (&call.volume.clone(), Instant::now());
        let call = Call { body: Bytes::new(), ..call };
        let (request, deadline) =
            (&mut Outgoing { sql: self, call, baton, began }, began + END_TIME_MAX);
        Trip { homes, volume, request, deadline, last_wait: deadline }.end_stream(&holder).await
    }

    /// Runs a call that another node has passed on. It goes no further.
    pub async fn answer_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let relayed = match unpack::<Question>(&question).await {
            Ok(question) => {
                set_near_loop(question.call.body.len() <= LOOP_BYTES_MAX);
                yield_loop().await;
                self.answer_question(question).await
            }
            Err(error) => Forwarded::Answered(Err(error.into())),
        };
        pack(&relayed)
    }

    async fn answer_question(self: &Arc<Self>, question: Question) -> Forwarded {
        let Purpose::Run(Run { connection_bytes, .. }) = question.purpose else {
            return forwarded(self.run_for_peer(question).await);
        };
        let shortfall = connection_bytes.saturating_sub(connection_bytes_max());
        if !self.hosts() || shortfall > connection_bytes / SHORTFALL_SHARE {
            return Forwarded::NoRoom;
        }
        match self.run_for_peer(question).await {
            Err(failure) if failure.is_node_full() => Forwarded::NoRoom,
            Err(failure) if failure.is_too_large() && shortfall > 0 => Forwarded::NoRoom,
            answer => forwarded(answer),
        }
    }

    async fn run_for_peer(self: &Arc<Self>, question: Question) -> Result<Answered, Failure> {
        let Question { call, purpose, spent, may_drop_stream, may_be_report } = question;
        let as_report = if may_be_report.0 { AsReport::IfNeeded } else { AsReport::Never };
        let call = Call { may_drop_stream: may_drop_stream.0, as_report, ..call };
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
