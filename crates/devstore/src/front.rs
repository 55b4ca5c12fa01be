//! Gives each S3 request its delay and its fault, and counts it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hyper::StatusCode;
use hyper::body::Body;
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::request::{Operation, Reply, Request, Summary, refusal};
use crate::{Delay, Fault, FaultKind, Stats};

/// A request takes effect at least this long before its reply is due, so that the work of storing
/// it falls inside its delay.
const WORK_TIME: Duration = Duration::from_millis(10);

/// Whatever answers S3 requests.
#[async_trait::async_trait]
pub trait Origin: Send + Sync {
    /// `None` closes the connection without a reply.
    async fn answer(&self, request: Request) -> Option<Reply>;

    /// The number of objects and their size, if known.
    fn holdings(&self) -> Option<(u64, u64)>;
}

pub struct Front {
    origin: Box<dyn Origin>,
    stats: Mutex<Stats>,
    pub delay: Mutex<Delay>,
    pub faults: watch::Sender<Vec<Fault>>,
}

impl Front {
    pub fn new(origin: Box<dyn Origin>, delay: Delay) -> Self {
        Self {
            origin,
            stats: Default::default(),
            delay: Mutex::new(delay),
            faults: Default::default(),
        }
    }

    pub fn stats(&self) -> Stats {
        let (objects, stored_bytes) = self.origin.holdings().unzip();
        Stats { objects, stored_bytes, ..self.stats.lock().clone() }
    }

    /// `None` closes the connection without a reply.
    pub async fn answer(self: Arc<Self>, request: Request, began: Instant) -> Option<Reply> {
        let summary = Summary::of(&request);
        let fault = self.faults.borrow().iter().find(|fault| fault.hits(&summary)).cloned();
        self.stats.lock().count(&summary, request.body().len(), fault.is_some());
        let operation = summary.operation;
        if !operation.changes_objects() {
            return self.delayed(request, fault, began).await;
        }
        // As on S3, a write that has arrived takes effect even if its sender hangs up.
        let front = self.clone();
        let write = tokio::spawn(async move { front.delayed(request, fault, began).await });
        let reply = write.await.ok()??;
        // Compaction sends a segment slowly on purpose, so its time says nothing of the store.
        if operation == Operation::Put && !summary.path.contains("/shards/") {
            self.stats.lock().time_put(began.elapsed());
        }
        Some(reply)
    }

    async fn delayed(
        self: Arc<Self>,
        mut request: Request,
        fault: Option<Fault>,
        began: Instant,
    ) -> Option<Reply> {
        let setting = *self.delay.lock();
        let upload = setting.latency.transfer_time(request.body().len() as u64);
        let delay = setting.draw(SystemTime::now()) + upload;
        wait_until(began + delay.saturating_sub(WORK_TIME).mul_f64(rand::random())).await;
        let reply = match fault.as_ref().map(|fault| (fault, fault.kind)) {
            None => self.origin.answer(request).await,
            Some((_, FaultKind::Outage)) => return None,
            Some((fault, FaultKind::Hang)) => {
                self.faults.subscribe().wait_for(|faults| !faults.contains(fault)).await.ok()?;
                self.origin.answer(request).await
            }
            Some((_, FaultKind::LoseReply)) => self.origin.answer(request).await.and(None),
            Some((_, FaultKind::LandLate { after_ms })) => {
                tokio::spawn(async move {
                    sleep(Duration::from_millis(after_ms.into())).await;
                    self.origin.answer(request).await
                });
                return None;
            }
            Some((_, FaultKind::Conflict)) => {
                Some(refusal(StatusCode::CONFLICT, "ConditionalRequestConflict", "Try again."))
            }
            Some((_, FaultKind::SlowDown)) => {
                Some(refusal(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "Send fewer requests."))
            }
            Some((_, FaultKind::IgnoreConditions)) => {
                request.headers_mut().remove(IF_MATCH);
                request.headers_mut().remove(IF_NONE_MATCH);
                self.origin.answer(request).await
            }
        };
        let reply_bytes = reply.as_ref().map_or(0, |reply| reply.body().size_hint().lower());
        wait_until(began + delay + setting.latency.transfer_time(reply_bytes)).await;
        reply
    }
}

/// A timer rounds up to a millisecond, even for a time that has just passed.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}
