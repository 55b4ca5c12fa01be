//! Has another node run a call. Where SQL runs affects only its speed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fencepost_core::{Commit, CommitId, Error, Lsn};
use fencepost_service::{Homes, Permit};
use fencepost_sql::limits::{ANSWER_TIME_MAX, connection_bytes_max};
use fencepost_sql::{Baton, Failure, Terms, only_reads};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Admitted, Answered, Call, Decoded, Searched, Sql, baton};
use crate::api::DEADLINE;
use crate::peer::{SQL_ROUTE, Unanswered, patience};

/// A home declines a call that took longer to reach it, as its sender has probably recalled it.
/// Clocks that disagree cost only speed.
const TRANSIT_MAX: Duration = Duration::from_secs(2);
/// A call is passed on so many times at most, and then runs here.
const PASSES_MAX: usize = 4;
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
enum Relayed {
    Answered(Result<Answered, Failure>),
    /// It has saved nothing and never will, as its terms did not allow that.
    Declined,
    /// The same, as the receiver lacks memory that the sender may have.
    NoRoom,
    NotSent,
    Silent,
}

impl From<Result<Answered, Failure>> for Relayed {
    fn from(answer: Result<Answered, Failure>) -> Self {
        match answer {
            Err(failure) if failure.is_declined() => Self::Declined,
            answer => Self::Answered(answer),
        }
    }
}

impl Sql {
    /// `None` if there is no answer, and the call cannot have committed or can be recalled. Its
    /// stream then counts as gone.
    pub(super) async fn ask_holder(
        &self,
        homes: &dyn Homes,
        holder: &str,
        call: &Call,
        decoded: &Decoded,
        began: Instant,
    ) -> Option<Result<Answered, Failure>> {
        let (request, deadline) = (&decoded.request, began + DEADLINE);
        let mut permit = None;
        if request.may_commit() && matches!(request.baton, Baton::Held { is_open: false, .. }) {
            permit = timeout_at(deadline, homes.permit(&call.volume)).await.ok()?.ok();
        }
        match self.relay(homes, holder, call, Purpose::Resume(permit), began, deadline).await {
            Relayed::Answered(answer) => Some(answer),
            Relayed::Silent if request.may_commit() && permit.is_none() => {
                Some(Err(Failure::unknown(request.id.clone())))
            }
            _ => None,
        }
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
        let relayed = self.relay(homes, &holder, &call, purpose, now, deadline).await;
        matches!(relayed, Relayed::Answered(_)) || self.forbid_commit(&call, baton).await
    }

    /// A holder that this node cannot reach may still have the transaction, and others may reach it.
    /// With `false`, it may still be able to commit.
    pub(super) async fn forbid_commit(&self, call: &Call, baton: Baton) -> bool {
        let Baton::Held { number, is_open: true, .. } = baton else { return true };
        only_reads(&call.may_write)
            || timeout(END_TIME_MAX, self.runner.forbid(&call.volume, number)).await == Ok(true)
    }

    /// Runs a call at its volume's home, which may be this node. If a home fails, the call is
    /// recalled, and goes to the next under a new id.
    pub(super) async fn run_at_home(
        self: &Arc<Self>,
        homes: &dyn Homes,
        mut call: Call,
        admitted: Admitted,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let (volume, deadline) = (call.volume.clone(), began + ANSWER_TIME_MAX);
        let only_selects = matches!(&admitted, Admitted::Decoded(it) if it.request.only_selects());
        let mut may_commit = call.may_write.is_ok() && !only_selects;
        for _ in 0..PASSES_MAX {
            let Ok(Some(home)) = timeout_at(deadline, homes.find(&volume)).await else { break };
            let (from, permit, sent_at) = (self.address.clone(), home.permit, SystemTime::now());
            let connection_bytes = connection_bytes_max();
            let purpose = Purpose::Run(Run { from, permit, may_commit, sent_at, connection_bytes });
            match self.relay(homes, &home.address, &call, purpose, began, began + DEADLINE).await {
                Relayed::Answered(answer) => return answer,
                Relayed::Declined => {
                    homes.note_declined(&volume, permit);
                    may_commit = call.may_write.is_ok();
                }
                Relayed::NoRoom => homes.note_no_room(&volume, &home.address),
                Relayed::NotSent => homes.note_failed(&volume, &home.address),
                Relayed::Silent => {
                    homes.note_failed(&volume, &home.address);
                    if may_commit && let Some(commit) = recall(homes, &call, permit, began).await? {
                        let decoded = self.decode(&call, admitted).await;
                        let decoded = decoded.map_err(|_| Failure::results_lost(&commit))?;
                        return Box::pin(self.replay(homes, &call, decoded, commit, began)).await;
                    }
                }
            }
            call.id = CommitId::from_random(rand::random());
            if Instant::now() >= deadline {
                return Err(Failure::late());
            }
        }
        let mut decoded = self.decode(&call, admitted).await?;
        decoded.request.id = decoded.request.baton.commit_id().unwrap_or(call.id);
        self.run(call.endpoint, decoded, began).await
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
            && let Relayed::Answered(answer) =
                self.relay(homes, &home.address, call, purpose, began, deadline).await
        {
            return answer.map_err(|failure| match failure.error {
                Error::Identical { .. } => failure,
                _ => Failure::results_lost(&commit),
            });
        }
        decoded.request.replay(commit);
        self.run(call.endpoint, decoded, began).await
    }

    async fn relay(
        &self,
        homes: &dyn Homes,
        place: &str,
        call: &Call,
        purpose: Purpose,
        began: Instant,
        deadline: Instant,
    ) -> Relayed {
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
        let question = Question { call: call.clone(), purpose, spent: began.elapsed() };
        let question = postcard::to_stdvec(&question).expect("a call is plain data");
        let patience = if is_beyond_recall { DEADLINE } else { patience(&question) };
        let post = self.network.post(SQL_ROUTE, place, question.into(), patience);
        let post = timeout_at(deadline, post);
        let posted = tokio::select! {
            biased;
            posted = post => posted,
            () = suspected => return Relayed::Silent,
        };
        match posted {
            Ok(Ok(answer)) => {
                homes.note_heard(place);
                postcard::from_bytes(&answer).unwrap_or(Relayed::Silent)
            }
            Ok(Err(Unanswered::NotSent(_))) => Relayed::NotSent,
            Ok(Err(Unanswered::Sent(_))) | Err(_) => Relayed::Silent,
        }
    }

    /// Runs a call that another node has relayed. It goes no further.
    pub async fn answer_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let relayed = match postcard::from_bytes(&question) {
            Ok(question) => self.answer_question(question).await,
            Err(why) => Relayed::Answered(Err(Error::Invalid(why.to_string()).into())),
        };
        postcard::to_stdvec(&relayed).expect("an answer is plain data").into()
    }

    async fn answer_question(self: &Arc<Self>, question: Question) -> Relayed {
        let Purpose::Run(Run { connection_bytes, .. }) = question.purpose else {
            return self.run_for_peer(question).await.into();
        };
        let shortfall = connection_bytes.saturating_sub(connection_bytes_max());
        if shortfall > connection_bytes / SHORTFALL_SHARE {
            return Relayed::NoRoom;
        }
        match self.run_for_peer(question).await {
            Err(failure) if failure.is_node_full() => Relayed::NoRoom,
            Err(failure) if failure.is_too_large() && shortfall > 0 => Relayed::NoRoom,
            answer => answer.into(),
        }
    }

    async fn run_for_peer(self: &Arc<Self>, question: Question) -> Result<Answered, Failure> {
        let Question { call, purpose, spent } = question;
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
                homes.ok_or_else(Failure::declined)?.host(&call.volume, &from, permit).await;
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

/// The commit of a call whose home fell silent. With `None` there never will be one.
async fn recall(
    homes: &dyn Homes,
    call: &Call,
    permit: Permit,
    began: Instant,
) -> Result<Option<Arc<Commit>>, Failure> {
    let deadline = began + DEADLINE + LAST_RECALL_TIME;
    let recalled = timeout_at(deadline, homes.recall(&call.volume, &call.id, permit)).await;
    recalled.ok().and_then(Result::ok).ok_or_else(|| Failure::unknown(call.id.clone()))
}
