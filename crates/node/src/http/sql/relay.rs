//! Has another node run a call. Where SQL runs affects only its speed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fencepost_core::{Error, Tenure};
use fencepost_sql::{Failure, Saved, Terms};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Answered, Call, Decoded, Sql};
use crate::api::DEADLINE;
use crate::peer::{SQL_ROUTE, Unanswered};

/// How often a node that waits for the sequencer's answer checks that it still is the sequencer.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// One that has only passed the volume on answers within this. One that is frozen does not.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);
/// A sequencer declines a call that took longer to reach it, as it might commit long after its
/// sender has given up. The sender then runs it, so clocks that disagree cost only speed.
const TRANSIT_MAX: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Question {
    call: Call,
    /// For a sequencer: the only tenure in which the call may run, and when it was sent.
    terms: Option<(Tenure, SystemTime)>,
}

enum Relayed {
    Answered(Result<Answered, Failure>),
    /// It has not run and never will.
    NotRun,
    Silent,
}

impl Sql {
    /// `None` if the call has not left this node. Its stream then counts as expired.
    pub(super) async fn ask_holder(
        &self,
        holder: &str,
        call: &Call,
        began: Instant,
    ) -> Option<Result<Answered, Failure>> {
        match self.relay(holder, Question { call: call.clone(), terms: None }, began).await {
            Relayed::Answered(answer) => Some(answer),
            Relayed::NotRun => None,
            Relayed::Silent if call.may_write.is_err() => Some(Err(Failure::expired())),
            Relayed::Silent => Some(Err(Failure::unknown(call.id.clone()))),
        }
    }

    /// Runs a writer at its volume's sequencer, `home`, or here if that fails. `earlier` is a commit
    /// of the volume from before the call.
    pub(super) async fn run_at_home(
        &self,
        home: &str,
        call: &Call,
        mut decoded: Decoded,
        earlier: Saved,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let terms = Some((earlier.tenure, SystemTime::now()));
        let deposed = async {
            while self.service.sequencer(&call.volume).is_none_or(|sequencer| sequencer == home) {
                sleep(LOOK_GAP).await;
            }
            sleep(HANDOVER_PATIENCE).await;
        };
        let relayed = tokio::select! {
            relayed = self.relay(home, Question { call: call.clone(), terms }, began) => relayed,
            () = deposed => Relayed::Silent,
        };
        decoded.request.terms = match relayed {
            Relayed::Answered(answer) => return answer,
            Relayed::NotRun => Terms::Any,
            Relayed::Silent => self.runner.recover(&decoded.request, earlier, began).await?,
        };
        self.run(call.endpoint, decoded, began).await
    }

    async fn relay(&self, place: &str, question: Question, began: Instant) -> Relayed {
        let question = postcard::to_stdvec(&question).expect("a call is plain data");
        let post = self.network.post(SQL_ROUTE, place, question.into());
        match timeout_at(began + DEADLINE, post).await {
            Ok(Ok(answer)) => match postcard::from_bytes::<Result<_, Failure>>(&answer) {
                Ok(Err(failure)) if failure.is_declined() => Relayed::NotRun,
                Ok(answer) => Relayed::Answered(answer),
                Err(_) => Relayed::Silent,
            },
            Ok(Err(Unanswered::NotSent(_))) => Relayed::NotRun,
            Ok(Err(Unanswered::Sent(_))) | Err(_) => Relayed::Silent,
        }
    }

    /// Runs a call that another node has relayed. It goes no further.
    pub async fn answer_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let began = Instant::now();
        let answer = async {
            let Question { call, terms } =
                postcard::from_bytes(&question).map_err(|why| Error::Invalid(why.to_string()))?;
            let mut decoded = self.decode(&call).await?;
            if let Some((tenure, sent_at)) = terms {
                // A request keeps to its tenure only if it starts in a turn.
                if !decoded.request.will_write
                    || sent_at.elapsed().is_ok_and(|transit| transit > TRANSIT_MAX)
                {
                    return Err(Failure::declined());
                }
                decoded.request.terms = Terms::Within(tenure);
            }
            self.run(call.endpoint, decoded, began).await
        };
        postcard::to_stdvec(&answer.await).expect("an answer is plain data").into()
    }
}
