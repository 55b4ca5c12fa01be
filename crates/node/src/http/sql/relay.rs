//! Has another node run a call. Where SQL runs affects only its speed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fencepost_core::{Commit, CommitId, Error, Lsn};
use fencepost_service::{Homes, Permit};
use fencepost_sql::{Baton, Failure, Terms, limits::ANSWER_TIME_MAX};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Answered, Call, Decoded, Searched, Sql, baton};
use crate::api::DEADLINE;
use crate::peer::{SQL_ROUTE, Unanswered};

/// A home declines a call that took longer to reach it, as its sender has probably recalled it.
/// Clocks that disagree cost only speed.
const TRANSIT_MAX: Duration = Duration::from_secs(2);
/// A call is passed on so many times at most, and then runs here.
const PASSES_MAX: usize = 4;
/// No other node can go on with an open transaction, so a suspected holder gets this much longer.
const HOLDER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a refusal waits for each way of ending its stream.
const END_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Question {
    call: Call,
    purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    /// To go on with a stream that the receiver holds. One with no open transaction can be recalled.
    Resume(Option<Permit>),
    /// To end such a stream. The call has no body.
    End(Baton),
    /// To run at the volume's home.
    Run { from: String, permit: Permit, sent_at: SystemTime },
    /// To make the results of its commit at this LSN again.
    Replay(Lsn),
}

enum Relayed {
    Answered(Result<Answered, Failure>),
    /// It has saved nothing and never will, as its permit was too old.
    Declined,
    NotSent,
    Silent,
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
        match self.relay(homes, holder, call, Purpose::Resume(permit), deadline).await {
            Relayed::Answered(answer) => return Some(answer),
            Relayed::Silent if request.may_commit() && permit.is_none() => {
                return Some(Err(Failure::unknown(request.id.clone())));
            }
            _ if !request.may_commit() && !request.only_rolls_back() => {
                forbid_commit(homes, call, request.baton).await
            }
            _ => {}
        }
        None
    }

    /// Ends the stream of a call that was refused before it came there.
    pub(super) async fn end_stream(&self, call: Call, body: Searched) {
        let baton = body.baton().await.map(|text| baton::open(&self.keys, &text));
        let Some(Ok((baton, Some(holder)))) = baton else { return };
        let Some(homes) = self.service.homes().filter(|_| holder != self.address) else {
            return self.runner.end(&call.volume, baton);
        };
        let (call, deadline) = (Call { body: Bytes::new(), ..call }, Instant::now() + END_TIME_MAX);
        let relayed = self.relay(homes, &holder, &call, Purpose::End(baton), deadline).await;
        if !matches!(relayed, Relayed::Answered(_)) {
            forbid_commit(homes, &call, baton).await;
        }
    }

    /// Runs a call at its volume's home, which may be this node. If a home falls silent, the call is
    /// recalled, and goes to the next under a new id.
    pub(super) async fn run_at_home(
        &self,
        homes: &dyn Homes,
        mut call: Call,
        mut decoded: Decoded,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let (volume, deadline) = (call.volume.clone(), began + ANSWER_TIME_MAX);
        for _ in 0..PASSES_MAX {
            let Ok(Some(home)) = timeout_at(deadline, homes.find(&volume)).await else { break };
            if home.has_standby_here {
                self.runner.stand_by(&volume, home.permit.after);
            }
            let (from, permit, sent_at) = (self.address.clone(), home.permit, SystemTime::now());
            let purpose = Purpose::Run { from, permit, sent_at };
            match self.relay(homes, &home.address, &call, purpose, began + DEADLINE).await {
                Relayed::Answered(answer) => return answer,
                Relayed::Declined => homes.note_declined(&volume, permit),
                Relayed::NotSent => homes.note_failed(&volume, &home.address),
                Relayed::Silent => {
                    homes.note_failed(&volume, &home.address);
                    if let Some(commit) = recall(homes, &call, permit, began + DEADLINE).await? {
                        return self.replay(homes, &call, decoded, commit, began).await;
                    }
                }
            }
            call.id = CommitId::from_random(rand::random());
        }
        decoded.request.id = call.id;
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
                self.relay(homes, &home.address, call, purpose, deadline).await
        {
            return answer.map_err(|_| Failure::results_lost(&commit));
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
        deadline: Instant,
    ) -> Relayed {
        let patience = matches!(purpose, Purpose::Resume(_)).then_some(HOLDER_PATIENCE);
        let suspected = async {
            homes.suspect(place).await;
            if let Some(patience) = patience {
                sleep(patience).await;
                homes.suspect(place).await;
            }
        };
        let question = Question { call: call.clone(), purpose };
        let question = postcard::to_stdvec(&question).expect("a call is plain data");
        let post = timeout_at(deadline, self.network.post(SQL_ROUTE, place, question.into()));
        let posted = tokio::select! {
            biased;
            posted = post => posted,
            () = suspected => return Relayed::Silent,
        };
        match posted {
            Ok(Ok(answer)) => {
                homes.note_heard(place);
                match postcard::from_bytes::<Result<_, Failure>>(&answer) {
                    Ok(Err(failure)) if failure.is_declined() => Relayed::Declined,
                    Ok(answer) => Relayed::Answered(answer),
                    Err(_) => Relayed::Silent,
                }
            }
            Ok(Err(Unanswered::NotSent(_))) => Relayed::NotSent,
            Ok(Err(Unanswered::Sent(_))) | Err(_) => Relayed::Silent,
        }
    }

    /// Runs a call that another node has relayed. It goes no further.
    pub async fn answer_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let began = Instant::now();
        let answer = async {
            let Question { call, purpose } =
                postcard::from_bytes(&question).map_err(|why| Error::Invalid(why.to_string()))?;
            if let Purpose::End(baton) = purpose {
                self.runner.end(&call.volume, baton);
                return Err(Failure::expired());
            }
            let mut decoded = match self.decode(&call).await {
                Ok(decoded) => decoded,
                Err(failure) => {
                    self.end_stream(call.clone(), Searched::new(call.body.into())).await;
                    return Err(failure);
                }
            };
            match purpose {
                Purpose::Resume(None) | Purpose::End(_) => {}
                Purpose::Resume(Some(permit)) => decoded.request.terms = Terms::Within(permit),
                Purpose::Run { from, permit, sent_at } => {
                    let is_late = sent_at.elapsed().is_ok_and(|transit| transit > TRANSIT_MAX);
                    let homes = self.service.homes().filter(|_| !is_late);
                    homes.ok_or_else(Failure::declined)?.host(&call.volume, &from, permit).await;
                    decoded.request.terms = Terms::Within(permit);
                }
                Purpose::Replay(lsn) => {
                    let commits = self.service.commits(&call.volume, lsn.previous(), 1).await?;
                    let commit = commits.into_iter().find(|commit| commit.id == call.id);
                    decoded.request.replay(commit.ok_or_else(Failure::declined)?);
                }
            }
            self.run(call.endpoint, decoded, began).await
        };
        postcard::to_stdvec(&answer.await).expect("an answer is plain data").into()
    }
}

/// A holder that this node cannot reach may still have the transaction, and other nodes may reach it.
async fn forbid_commit(homes: &dyn Homes, call: &Call, baton: Baton) {
    let is_open = matches!(baton, Baton::Held { is_open: true, .. });
    if let Some(id) = baton.commit_id().filter(|_| is_open && call.may_write.is_ok()) {
        let recall =
            async { homes.recall(&call.volume, &id, homes.permit(&call.volume).await?).await };
        // The call is refused either way.
        drop(timeout(END_TIME_MAX, recall).await);
    }
}

/// The commit of a call whose home fell silent. With `None` there never will be one.
async fn recall(
    homes: &dyn Homes,
    call: &Call,
    permit: Permit,
    deadline: Instant,
) -> Result<Option<Arc<Commit>>, Failure> {
    if call.may_write.is_err() {
        return Ok(None);
    }
    let recalled = timeout_at(deadline, homes.recall(&call.volume, &call.id, permit)).await;
    recalled.ok().and_then(Result::ok).ok_or_else(|| Failure::unknown(call.id.clone()))
}
