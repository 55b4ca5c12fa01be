//! Prometheus metrics. Labels name only the few fullest volumes, as there may be very many.

use std::{collections::BTreeMap, time::Duration};

use fencepost_bucket::{RequestCounts, RequestKind};
use fencepost_service::{LaneStatus, Status};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::metrics::{histogram::Histogram, info::Info};
use prometheus_client::{encoding::text::encode, registry::Registry};

use super::{Fill, Lag};

/// Finest around the time of one put.
const BOUNDS_S: [f64; 19] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2,
    0.3, 0.5, 1.0, 2.5, 10.0,
];
/// Errors that are not the client's doing. They are exported from 0, so that alerts see the first.
const FAULTS: [&str; 4] = ["damaged", "outcome_unknown", "overloaded", "unavailable"];
const ROUTES: [&str; 4] = ["direct", "relay", "inbox", "none"];

type Ratio = Gauge<f64, std::sync::atomic::AtomicU64>;
type Label = [(&'static str, String); 1];

/// A kind of call that is timed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    /// A commit, until it is durable.
    Commit,
    /// A transaction's commit that conflicts, until its next attempt has a turn.
    Retry,
    /// Pages, of a snapshot or in a transaction.
    Read,
    Head,
}

impl Operation {
    const NAMES: [&str; 4] = ["commit", "retry", "read", "head"];
}

/// What is counted as it happens.
pub struct Meters {
    times: [Histogram; Operation::NAMES.len()],
    store_gets: Histogram,
    store_puts: Histogram,
    errors: Mutex<BTreeMap<&'static str, u64>>,
    /// Commits whose rows feeds got by decoding, and by attachment.
    row_commits: [Counter; 2],
    pub feed_commits: Counter,
}

/// What is read when the metrics are asked for.
pub struct Readings {
    pub cluster: Status,
    pub store: RequestCounts,
    pub log_buckets: Vec<super::LogBucket>,
    pub log_requests: BTreeMap<String, RequestCounts>,
    pub undeleted: usize,
    pub peer_bytes: [(&'static str, u64); 3],
    /// In seconds since 1970.
    pub certificate_expiry: Option<i64>,
    pub uptime: Duration,
    pub subscribers: usize,
    pub subscriber_lag: Option<Lag>,
    pub consumer_lag: Option<Lag>,
}

impl Default for Meters {
    fn default() -> Self {
        Self {
            times: Operation::NAMES.map(|_| Histogram::new(BOUNDS_S)),
            store_gets: Histogram::new(BOUNDS_S),
            store_puts: Histogram::new(BOUNDS_S),
            row_commits: Default::default(),
            errors: Mutex::new(FAULTS.map(|code| (code, 0)).into()),
            feed_commits: Counter::default(),
        }
    }
}

impl Meters {
    pub fn record(&self, operation: Operation, took: Duration) {
        self.times[operation as usize].observe(took.as_secs_f64());
    }

    pub fn record_store_request(&self, kind: RequestKind, took: Duration) {
        match kind {
            RequestKind::Get => self.store_gets.observe(took.as_secs_f64()),
            RequestKind::Put => self.store_puts.observe(took.as_secs_f64()),
            RequestKind::Other => {}
        }
    }

    pub fn count_error(&self, code: &'static str) {
        *self.errors.lock().entry(code).or_default() += 1;
    }

    pub fn count_rows(&self, were_attached: bool) {
        self.row_commits[usize::from(were_attached)].inc();
    }

    pub fn errors(&self) -> BTreeMap<String, u64> {
        self.errors.lock().iter().map(|(&code, &count)| (code.into(), count)).collect()
    }

    pub fn faults(&self) -> u64 {
        let errors = self.errors.lock();
        FAULTS.iter().map(|code| errors[code]).sum()
    }

    /// The OpenMetrics text.
    pub fn encode(&self, readings: &Readings) -> String {
        let mut sheet = Sheet(Registry::with_prefix("fencepost"));
        let release = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
        sheet.0.register("build", "The release", release);
        for (name, times) in Operation::NAMES.iter().zip(&self.times) {
            let help = format!("Time in this node of each successful {name}");
            sheet.0.register(format!("{name}_seconds"), help, times.clone());
        }
        for (name, times) in [("get", &self.store_gets), ("put", &self.store_puts)] {
            let help = format!("Time of each {name} that the object store answered");
            sheet.0.register(format!("store_{name}_seconds"), help, times.clone());
        }
        sheet.counters("errors", "Errors sent to clients", "code", self.errors());
        let counts = self.row_commits.iter().map(Counter::get);
        let by_source = ["decoded", "attached"].into_iter().zip(counts);
        sheet.counters("row_commits", "Commits whose rows feeds needed", "source", by_source);
        sheet.counter("feed_commits", "Commits sent to subscribers", self.feed_commits.get());
        let help = "Bytes both ways on the connections that this node has made to others";
        sheet.counters("peer_bytes", help, "zone", readings.peer_bytes);
        sheet.add_store(readings);
        sheet.add_log_buckets(readings);
        sheet.add_node(readings);
        sheet.add_lanes(&readings.cluster);
        sheet.add_fill(&Fill::of_own(&readings.cluster));
        sheet.add_commit_waits(&readings.cluster);
        sheet.add_lag(readings);
        fencepost_sql::meters::register(&mut sheet.0);
        let mut text = String::new();
        encode(&mut text, &sheet.0).expect("a string takes any text");
        text
    }
}

/// The metrics of one scrape. A series whose subject has gone is simply not added.
struct Sheet(Registry);

impl Sheet {
    fn add_store(&mut self, Readings { store, undeleted, .. }: &Readings) {
        let requests = [("read", store.reads), ("write", store.writes)];
        self.counters("store_requests", "Requests to the object store", "kind", requests);
        let (failed, throttled) = (store.repeats_failed, store.repeats_throttled);
        let late = store.repeats - failed - throttled;
        let repeats = [("late", late), ("failed", failed), ("throttled", throttled)];
        self.counters("store_repeats", "Requests that repeated another", "cause", repeats);
        self.counter("store_throttled", "Requests that the store throttled", store.throttled);
        self.counter("store_deletes_failed", "Bulk deletes that failed", store.deletes_failed);
        self.gauge("store_undeleted_objects", "Objects whose delete is to be repeated", *undeleted);
    }

    fn add_log_buckets(&mut self, Readings { log_buckets, log_requests, .. }: &Readings) {
        if log_requests.is_empty() {
            return;
        }
        let reads = log_requests.iter().map(|(location, it)| (location, it.reads));
        self.counters("log_bucket_reads", "Gets from a log bucket", "bucket", reads);
        let writes = log_requests.iter().map(|(location, it)| (location, it.writes));
        self.counters("log_bucket_writes", "Its puts, listings and deletes", "bucket", writes);
        let away = log_buckets.iter().map(|it| (&it.location, it.away_s as usize));
        self.gauges("log_bucket_away_seconds", "How long it has been of no use", "bucket", away);
    }

    fn add_node(&mut self, Readings { cluster, uptime, certificate_expiry, .. }: &Readings) {
        if let Some(expiry) = *certificate_expiry {
            let help = "When --tls-cert expires";
            self.gauge("certificate_expiry_timestamp_seconds", help, expiry as usize);
        }
        self.counter("takeovers", "Lanes that this node has taken", cluster.takeovers);
        self.gauge(
            "uptime_seconds",
            "Time since this node began to serve",
            uptime.as_secs() as usize,
        );
        self.gauge("members", "Nodes in the cluster", cluster.members.len());
        self.gauge("volumes_followed", "Volumes kept current here", cluster.volumes_followed);
        self.gauge("window_bytes", "Memory in recent commits", cluster.window_bytes);
        self.gauge("page_cache_bytes", "Memory in cached pages", cluster.page_cache_bytes);
        self.gauge("disk_cache_bytes", "Disk in cached pages", cluster.disk_cache_bytes as usize);
    }

    /// Only its sequencer exports a lane's own figures, so that sums over nodes are right.
    fn add_lanes(&mut self, Status { lanes, address, .. }: &Status) {
        let routes = ROUTES.map(|route| (route, lanes.iter().filter(|l| l.route == route).count()));
        self.gauges("lanes", "Lanes, by how this node reaches their sequencers", "route", routes);
        let stopped = lanes.iter().map(|lane| (lane.lane, usize::from(lane.damage.is_some())));
        self.gauges("lane_stopped", "1 while damage in the bucket stops the lane", "lane", stopped);
        let mut add = |name, help, value: fn(&LaneStatus) -> usize| {
            let own = lanes.iter().filter(|lane| lane.sequencer == *address);
            self.gauges(name, help, "lane", own.map(|lane| (lane.lane, value(lane))));
        };
        add("lane_epoch", "The lane's epoch", |lane| lane.epoch as usize);
        add("lane_shards", "Shards in the lane", |lane| lane.shards);
        add("lane_volumes", "Volumes in the lane", |lane| lane.volumes);
        add("lane_commits_per_second", "The lane's recent rate", |l| {
            l.commits_per_s.round() as usize
        });
        add("lane_uncompacted_bytes", "Memory in commits yet to be compacted", |l| {
            l.uncompacted_bytes
        });
    }

    fn add_fill(&mut self, fullest: &[Fill]) {
        let (each, most) = (Family::<Label, Ratio>::default(), Ratio::default());
        for Fill { volume, fill, .. } in fullest {
            each.get_or_create(&[("volume", volume.to_string())]).set(*fill);
        }
        most.set(fullest.first().map_or(0.0, |first| first.fill));
        self.0.register("volume_fill_ratio", "A large volume's share of its limit", each);
        self.0.register("volume_fill_ratio_max", "That of the fullest in this node's lanes", most);
    }

    fn add_commit_waits(&mut self, Status { commit_waits: waits, .. }: &Status) {
        self.counter("sequenced_commits", "Commits that lanes here made durable", waits.commits);
        let family = Family::<Label, Counter<f64>>::default();
        for (cause, time) in [("slot", waits.for_slot), ("store", waits.for_store)] {
            family.get_or_create(&[("for", cause.into())]).inc_by(time.as_secs_f64());
        }
        self.0.register("sequenced_wait_seconds", "How long those waited here", family);
    }

    fn add_lag(&mut self, readings: &Readings) {
        self.gauge("subscribers", "Open feeds", readings.subscribers);
        if let Some(lag) = &readings.subscriber_lag {
            let worst = lag.furthest.first().map_or(0, |worst| worst.commits as usize);
            self.gauge("subscriber_lag_commits", "Lag of the furthest-behind feed", worst);
            let oldest = lag.furthest.iter().map(|each| each.seconds as usize).max().unwrap_or(0);
            self.gauge("subscriber_lag_seconds", "Age of the oldest commit not yet sent", oldest);
        }
        if let Some(lag) = &readings.consumer_lag {
            let each = lag.furthest.iter().map(|each| (&each.name, each.commits as usize));
            self.gauges(
                "consumer_lag_commits",
                "Commits after the saved cursors",
                "consumer",
                each,
            );
            let each = lag.furthest.iter().map(|each| (&each.name, each.seconds as usize));
            self.gauges("consumer_lag_seconds", "Age of the oldest of those", "consumer", each);
            let each = lag.furthest.iter().map(|each| (&each.name, usize::from(each.diverged)));
            self.gauges("consumer_diverged", "Whether it waits for an operator", "consumer", each);
            let is_unknown = usize::from(lag.error.is_some());
            self.gauge("consumer_lag_unknown", "Whether some lag cannot be measured", is_unknown);
        }
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        let counter: Counter = Counter::default();
        counter.inc_by(value);
        self.0.register(name, help, counter);
    }

    fn gauge(&mut self, name: &str, help: &str, value: usize) {
        let gauge: Gauge = Gauge::default();
        gauge.set(value as i64);
        self.0.register(name, help, gauge);
    }

    fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<Label, Counter>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_string())]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, usize)>,
    ) {
        let family = Family::<Label, Gauge>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_string())]).set(value as i64);
        }
        self.0.register(name, help, family);
    }
}
