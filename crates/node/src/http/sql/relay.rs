//! Has another node run a call. Where SQL runs affects only its speed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fencepost_core::Error;
use fencepost_sql::Failure;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Answered, Call, Sql};
use crate::api::DEADLINE;
use crate::peer::{SQL_ROUTE, Unanswered};

/// How often a node that waits for the sequencer's answer checks that it still is the sequencer.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// One that has only passed the volume on answers within this. One that is frozen does not.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);

impl Sql {
    /// `None` if the call has not left this node, and may run here instead. A stream that was
    /// held there then counts as expired.
    pub(super) async fn relay(
        &self,
        place: &str,
        call: &Call,
        holds_stream: bool,
        began: Instant,
    ) -> Option<Result<Answered, Failure>> {
        let question = postcard::to_stdvec(call).expect("a call is plain data");
        let post =
            timeout_at(began + DEADLINE, self.network.post(SQL_ROUTE, place, question.into()));
        let deposed = async {
            while self.service.sequencer(&call.volume).is_none_or(|sequencer| sequencer == place) {
                sleep(LOOK_GAP).await;
            }
            sleep(HANDOVER_PATIENCE).await;
        };
        let answer = tokio::select! {
            answer = post => answer.ok(),
            () = deposed, if !holds_stream => None,
        };
        let silent = || match call.may_write {
            Ok(()) => Failure::unknown(call.id.clone()),
            Err(_) => Failure::expired(),
        };
        Some(match answer {
            Some(Ok(answer)) => postcard::from_bytes(&answer).unwrap_or_else(|_| Err(silent())),
            Some(Err(Unanswered::NotSent(_))) => return None,
            Some(Err(Unanswered::Sent(_))) | None => Err(silent()),
        })
    }

    /// Runs a call that another node has relayed. It goes no further.
    pub async fn answer_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let began = Instant::now();
        let answer = async {
            let call: Call =
                postcard::from_bytes(&question).map_err(|why| Error::Invalid(why.to_string()))?;
            self.run(call.endpoint, self.decode(&call).await?, began).await
        };
        postcard::to_stdvec(&answer.await).expect("an answer is plain data").into()
    }
}
