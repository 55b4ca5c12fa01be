//! What a node shows to its operators: metrics, a status report, and a page that draws the report.
//!
//! `api` tells the [`Observer`] what it does, at the cost of a few counters. Lag needs fresh heads,
//! so it is measured only while somebody is looking.

mod fill;
mod lag;
mod metrics;
mod readiness;
mod report;
mod subscribers;
mod survey;
mod timeline;

use std::{sync::Arc, time::Duration};

use fencepost_access::Tls;
use fencepost_bucket::{Store, Task};
use fencepost_consumers::Consumers;
use fencepost_core::Result;
use fencepost_service::Service;
use tokio::time::{Instant, MissedTickBehavior};

pub use fill::Fill;
pub(crate) use metrics::{Meters, Operation};
pub use report::{Behind, Lag, LogBucket, Report, Sample};
pub(crate) use subscribers::Watch;

use crate::peer::Membership;
use readiness::Readiness;
use subscribers::Subscribers;
use survey::Survey;
use timeline::Timeline;

/// The age from which a report, or the metrics, have the lag measured again.
const REPORT_LAG_AGE_MAX: Duration = Duration::from_secs(5);
const METRICS_LAG_AGE_MAX: Duration = Duration::from_secs(30);

const SCRIPT: &str = "text/javascript; charset=utf-8";
/// The status page's files: path, content type and text.
pub(crate) const PAGE_FILES: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/status.css", "text/css; charset=utf-8", include_str!("page/status.css")),
    ("/status.js", SCRIPT, include_str!("page/status.js")),
    ("/plot.js", SCRIPT, include_str!("page/plot.js")),
];

pub(crate) struct Observer {
    service: Arc<dyn Service>,
    store: Store,
    tls: Tls,
    membership: Arc<Membership>,
    pub readiness: Readiness,
    started: Instant,
    pub meters: Arc<Meters>,
    timeline: Arc<Timeline>,
    subscribers: Subscribers,
    subscriber_lag: Survey<Lag>,
    consumer_lag: Survey<Lag>,
    /// Requests use the same, as it remembers the consumers that it has read.
    pub consumers: Consumers,
    _sampler: Task,
}

impl Observer {
    pub fn new(
        service: Arc<dyn Service>,
        store: Store,
        consumers: Consumers,
        tls: Tls,
        membership: Arc<Membership>,
    ) -> Self {
        let (meters, subscribers) = (Arc::new(Meters::default()), Subscribers::default());
        let timer = meters.clone();
        store.observe(move |kind, took| timer.record_store_request(kind, took));
        let timeline = Arc::new(Timeline::new(&store));
        let sampler = sample(timeline.clone(), meters.clone(), service.clone(), store.clone());
        let (heads, listed) = (service.clone(), subscribers.clone());
        let host = store.host().clone();
        let subscriber_lag =
            Survey::new(move || lag::of_subscribers(heads.clone(), listed.clone(), host.now()));
        let (heads, listed) = (service.clone(), consumers.clone());
        let consumer_lag = Survey::new(move || lag::of_consumers(heads.clone(), listed.clone()));
        Self {
            readiness: Readiness::new(service.clone(), store.clone()),
            tls,
            membership,
            _sampler: store.host().start(sampler),
            started: Instant::now(),
            service,
            store,
            meters,
            timeline,
            subscribers,
            subscriber_lag,
            consumer_lag,
            consumers,
        }
    }

    /// Runs a call, and records how long it took if it succeeds.
    pub async fn time<T>(
        &self,
        operation: Operation,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let began = Instant::now();
        call.await.inspect(|_| self.succeeded(operation, began))
    }

    pub fn succeeded(&self, operation: Operation, began: Instant) {
        let took = began.elapsed();
        self.meters.record(operation, took);
        self.timeline.record(operation, took);
    }

    /// Counts an error that goes to a client, by [`fencepost_core::Error::code`].
    pub fn failed(&self, code: &'static str) {
        self.meters.count_error(code);
    }

    /// Counts a commit whose rows a feed needed.
    pub fn count_rows(&self, were_attached: bool) {
        self.meters.count_rows(were_attached);
    }

    /// Lists a subscriber, with its cursors, for as long as the watch lives.
    pub fn watch(&self, name: String) -> Watch {
        self.subscribers.watch(name, self.meters.clone())
    }

    /// With up to `samples` seconds of the past. It answers whatever has failed.
    pub async fn report(&self, samples: usize) -> Report {
        let (subscribers, consumers) = tokio::join!(
            self.subscriber_lag.get(REPORT_LAG_AGE_MAX),
            self.consumer_lag.get(REPORT_LAG_AGE_MAX)
        );
        let cluster = self.service.status();
        Report {
            fullest_volumes: Fill::of(&cluster.lanes),
            volume_bytes_max: fill::bytes_of(fencepost_bucket::envelope::pages_max()),
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_s: self.started.elapsed().as_secs(),
            cluster,
            errors: self.meters.errors(),
            subscribers: Lag::dated(subscribers),
            consumers: Lag::dated(consumers),
            samples: self.timeline.last(samples),
            log_buckets: LogBucket::all(&self.store),
        }
    }

    pub async fn metrics(&self) -> String {
        let cluster = self.service.status();
        // Consumers belong to the whole store, so one node lists them for all.
        let is_first = cluster.lanes.first().is_some_and(|lane| lane.sequencer == cluster.address);
        let (subscribers, consumers) =
            tokio::join!(self.subscriber_lag.get(METRICS_LAG_AGE_MAX), async {
                if is_first { Some(self.consumer_lag.get(METRICS_LAG_AGE_MAX).await) } else { None }
            });
        self.meters.encode(&metrics::Readings {
            cluster,
            store: self.store.counts(),
            log_buckets: LogBucket::all(&self.store),
            log_requests: self
                .store
                .opened()
                .into_iter()
                .map(|(at, it)| (at, it.counts()))
                .collect(),
            peer_bytes: self.membership.traffic.bytes(),
            undeleted: self.store.undeleted(),
            certificate_expiry: self.tls.expiry(),
            uptime: self.started.elapsed(),
            subscribers: self.subscribers.count(),
            subscriber_lag: subscribers.ok().map(|(lag, _)| lag),
            consumer_lag: consumers.map(Lag::dated),
        })
    }
}

async fn sample(
    timeline: Arc<Timeline>,
    meters: Arc<Meters>,
    service: Arc<dyn Service>,
    store: Store,
) {
    let mut ticks = tokio::time::interval_at(Instant::now() + timeline::STEP, timeline::STEP);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut warnings = fill::Warnings::new();
    loop {
        ticks.tick().await;
        let status = service.status();
        warnings.look_at(&status);
        timeline.close_step(&status, &store, meters.faults());
    }
}
