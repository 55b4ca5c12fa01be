//! Cuts messages into requests that the target can take, and sends each until it is confirmed.

use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Message, Target};
use crate::warn;

/// One request has this much, unless it is a single row. Kafka and nginx take 1 MB by default.
const REQUEST_BYTES_MAX: usize = 512 << 10;
/// No broker is taken to have a lower limit.
const LIMIT_BYTES_MIN: usize = 4 << 10;
/// After this long without an answer, a request is sent again.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(20);
/// A request that was halved doubles again after an answer this soon, and otherwise grows by a fifth.
const QUICK_ANSWER: Duration = Duration::from_secs(9);
const RETRY_AFTER_MIN: Duration = Duration::from_millis(100);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3);

/// Why a target has not confirmed a request. It may have its rows all the same.
pub enum Refusal {
    /// Waiting may help.
    ForNow(anyhow::Error),
    /// Silence, a gateway's error or a hang-up, which may also mean that the request was too much.
    Unclear(anyhow::Error),
    /// A broker that has just answered hangs up, as it does on a request that is past its limit.
    HungUp(anyhow::Error),
    /// Smaller requests may help.
    TooLarge,
    ForGood(anyhow::Error),
}

pub struct Sender {
    pub target: Target,
    /// Otherwise an outage is an error.
    waits: bool,
    interrupted: CancellationToken,
    /// The size of the next request.
    request_bytes: usize,
    /// Half of the last request that the target has called too large.
    request_bytes_max: usize,
}

impl Refusal {
    /// Sorts a failure to reach the target. `reqwest` gives these causes no type.
    pub fn of_connection(error: impl Into<anyhow::Error>) -> Self {
        let error = error.into();
        let text = format!("{error:#}");
        if text.contains("CaUsedAsEndEntity") {
            return Self::ForGood(anyhow!(
                "the target's certificate is marked as an authority, which a server's must not be; \
                 make a self-signed one with `openssl req -x509 -addext basicConstraints=CA:FALSE`"
            ));
        }
        if text.contains("invalid peer certificate") {
            return Self::ForGood(error);
        }
        Self::ForNow(error)
    }
}

impl Sender {
    pub fn new(target: Target, waits: bool, interrupted: CancellationToken) -> Self {
        let (request_bytes, request_bytes_max) = (REQUEST_BYTES_MAX, REQUEST_BYTES_MAX);
        Self { target, waits, interrupted, request_bytes, request_bytes_max }
    }

    /// Removes the messages as the target confirms them, and shows those left after each such
    /// step. After an interruption it waits for the answer that is due, and leaves the other messages.
    pub async fn deliver(
        &mut self,
        messages: &mut Vec<Message>,
        on_progress: impl Fn(&[Message]),
    ) -> Result<()> {
        let mut pause = RETRY_AFTER_MIN;
        while self.interrupted.run_until_cancelled(self.target.rest()).await.is_some() {
            let began = Instant::now();
            let Err(refusal) = self.target.send(messages, self.request_bytes).await else {
                on_progress(messages);
                if messages.is_empty() {
                    break;
                }
                let growth =
                    self.request_bytes / if began.elapsed() < QUICK_ANSWER { 1 } else { 5 };
                self.request_bytes = self.request_bytes_max.min(self.request_bytes + growth);
                pause = RETRY_AFTER_MIN;
                continue;
            };
            let refused = &messages[..count_within(messages, self.request_bytes)];
            if refused.len() > 1 && !matches!(refusal, Refusal::ForNow(_) | Refusal::ForGood(_)) {
                self.request_bytes = refused.iter().map(Message::size_bytes).sum::<usize>() / 2;
            }
            let error = match (refusal, refused) {
                (Refusal::ForGood(error), _) => return Err(error),
                (Refusal::TooLarge, [row]) => return Err(anyhow!(row.too_large("is"))),
                (Refusal::TooLarge, _) => {
                    self.request_bytes_max = self.request_bytes;
                    continue;
                }
                (Refusal::Unclear(error), [row]) if row.size_bytes() > self.request_bytes_max => {
                    anyhow!("{error:#}; {}", row.too_large("may be"))
                }
                (Refusal::HungUp(error), [row]) if row.size_bytes() > LIMIT_BYTES_MIN => {
                    anyhow!("{error:#}; {}", row.too_large("may be"))
                }
                (Refusal::ForNow(error) | Refusal::Unclear(error) | Refusal::HungUp(error), _) => {
                    error
                }
            };
            if !self.waits && pause == RETRY_AFTER_MAX {
                return Err(error);
            }
            warn(&format_args!("{error:#}"));
            self.interrupted.run_until_cancelled(sleep(pause)).await;
            pause = RETRY_AFTER_MAX.min(2 * pause);
        }
        Ok(())
    }
}

/// How many of the first messages make a request. One that is too large by itself goes alone.
pub fn count_within(messages: &[Message], bytes_max: usize) -> usize {
    let mut bytes = 0;
    let fits = |message: &&Message| {
        bytes += message.size_bytes();
        bytes <= bytes_max
    };
    let count = messages.iter().take_while(fits).count().max(messages.len().min(1));
    // It ends with a commit if it can, so that a sink which is stopped there repeats nothing.
    let whole = messages[..count].iter().rposition(|message| message.is_last);
    whole.filter(|_| count < messages.len()).map_or(count, |last| last + 1)
}

/// The time for the request that begins with these messages.
pub fn time_for(messages: &[Message]) -> Duration {
    time_for_row(messages.first().map_or(0, Message::size_bytes))
}

/// A row cannot be halved, so a large one gets the time of as many requests as it would fill. Its
/// progress is no guide, since sockets and proxies take megabytes at once.
fn time_for_row(bytes: usize) -> Duration {
    ANSWER_TIME_MAX * bytes.div_ceil(REQUEST_BYTES_MAX).max(1) as u32
}

pub async fn in_time<T>(
    time: Duration,
    call: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let silent = |_| Refusal::Unclear(anyhow!("the target gave no answer in {time:?}"));
    timeout(time, call).await.map_err(silent)?
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_row_has_time_to_cross_a_slow_link_and_silence_still_ends() {
        let is_confirmed = async |bytes, seconds| {
            in_time(time_for_row(bytes), sleep(Duration::from_secs(seconds)).map(Ok)).await.is_ok()
        };
        assert!(is_confirmed(4_000_000, 32).await);
        assert!(!is_confirmed(4_000_000, 161).await);
        assert!(!is_confirmed(1000, 21).await);
    }
}
