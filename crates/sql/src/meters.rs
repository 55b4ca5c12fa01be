//! What SQL shows to Prometheus. It is the process's, as SQLite's allocator is.
//!
//! No label names a volume, as there may be very many.

use std::{borrow::Cow, sync::LazyLock};

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::sqlite::memory;
use crate::{Baton, Failure, Request};

pub(crate) static METERS: LazyLock<Meters> = LazyLock::new(Meters::new);

type Counters = Family<[(&'static str, &'static str); 1], Counter>;
type Histograms = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

pub(crate) struct Meters {
    requests: Family<[(&'static str, Cow<'static, str>); 2], Counter>,
    turn_waits: Histogram,
    waits: Histograms,
    runs: Histogram,
    pub loop_runs: Counter,
    reruns: Counters,
    replays: Counters,
    rivals: Counters,
    pub reservations: Counter,
    pub expired: Counter,
    pub unshared_indexes: Counter,
    open: Gauge,
}

/// How many transactions wait for their client's next request.
pub fn open_transactions() -> i64 {
    METERS.open.get()
}

/// Counts as an open transaction until it is dropped.
pub(crate) struct Open(());

impl Meters {
    fn new() -> Self {
        // From 0.1 ms to 6.6 s.
        let times: fn() -> _ = || Histogram::new(exponential_buckets(0.0001, 2.0, 17));
        let (requests, reruns, replays, rivals, reservations, expired, open) = Default::default();
        let (turn_waits, waits, runs) = (times(), Family::new_with_constructor(times), times());
        let this = Self {
            requests,
            turn_waits,
            waits,
            runs,
            loop_runs: Counter::default(),
            reruns,
            replays,
            rivals,
            reservations,
            expired,
            unshared_indexes: Counter::default(),
            open,
        };
        // They are exported from 0, so that a rate sees the first.
        for kind in ["read", "write", "held"] {
            _ = this.requests.get_or_create(&[("kind", kind.into()), ("outcome", "ok".into())]);
        }
        for cause in ["conflict", "unforeseen_write", "cold", "wait", "long", "no_turn", "no_core"]
        {
            _ = this.reruns.get_or_create(&[("cause", cause)]);
        }
        for need in ["gate", "locks", "order", "ids"] {
            _ = this.waits.get_or_create(&[("for", need)]);
        }
        for outcome in ["same", "changed", "impossible"] {
            _ = this.replays.get_or_create(&[("outcome", outcome)]);
        }
        this
    }

    pub fn count_request(&self, request: &Request, failure: Option<&Failure>) {
        let kind = match request.baton {
            Baton::Held { .. } => "held",
            Baton::Free(_) if request.will_write => "write",
            Baton::Free(_) => "read",
        };
        self.count(kind, failure);
    }

    fn count(&self, kind: &'static str, failure: Option<&Failure>) {
        let outcome = failure.map_or("ok".into(), |failure| failure.code.to_lowercase().into());
        self.requests.get_or_create(&[("kind", kind.into()), ("outcome", outcome)]).inc();
    }

    pub fn got_turn(&self, asked_at: Instant) {
        self.turn_waits.observe(asked_at.elapsed().as_secs_f64());
    }

    pub fn waited(&self, need: &'static str, since: Instant) {
        self.waits.get_or_create(&[("for", need)]).observe(since.elapsed().as_secs_f64());
    }

    pub fn ran(&self, began: Instant) {
        self.runs.observe(began.elapsed().as_secs_f64());
    }

    pub fn count_rerun(&self, cause: &'static str) {
        self.reruns.get_or_create(&[("cause", cause)]).inc();
    }

    pub fn count_replay(&self, outcome: &'static str) {
        self.replays.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn count_rival(&self, cause: &'static str) {
        self.rivals.get_or_create(&[("cause", cause)]).inc();
    }

    pub fn open(&self) -> Open {
        self.open.inc();
        Open(())
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        METERS.open.dec();
    }
}

/// Counts a request that was refused before its SQL was read.
pub fn count_unread(failure: &Failure) {
    METERS.count("unread", Some(failure));
}

/// Adds the metrics of SQL to those of one scrape.
pub fn register(registry: &mut Registry) {
    let Meters {
        requests,
        turn_waits,
        waits,
        runs,
        loop_runs,
        reruns,
        replays,
        rivals,
        reservations,
        expired,
        unshared_indexes,
        open,
    } = &*METERS;
    let sql = registry.sub_registry_with_prefix("sql");
    sql.register("requests", "Requests that this node has run or refused", requests.clone());
    sql.register("turn_wait_seconds", "Time until a writer had its turn", turn_waits.clone());
    sql.register("wait_seconds", "Waits of concurrent transactions for each other", waits.clone());
    sql.register("run_seconds", "Time of each run of a request's SQL", runs.clone());
    sql.register("loop_runs", "Those runs that were on the node's loop", loop_runs.clone());
    sql.register("reruns", "Requests that started again", reruns.clone());
    sql.register("replays", "Open transactions that met a later state", replays.clone());
    sql.register("rivals", "Concurrent transactions that failed for another", rivals.clone());
    sql.register("reservations", "Times that it has reserved a volume", reservations.clone());

    sql.register("expired", "Transactions whose clients never came back", expired.clone());
    let help = "New indexes that keep the extension from writing to their table";
    sql.register("unshared_indexes", help, unshared_indexes.clone());
    sql.register("open_transactions", "Transactions that wait for their clients", open.clone());
    let mut gauge = |name, help, bytes: usize| {
        let gauge: Gauge = Gauge::default();
        gauge.set(bytes as i64);
        sql.register(name, help, gauge);
    };
    if crate::reports::time_max().is_some() {
        gauge("reports", "Long reads that are running", crate::reports::count());
    }
    gauge("memory_bytes", "Memory in connections and answers", memory::node_bytes());
    let limit = crate::limits::node_bytes_max();
    gauge("memory_limit_bytes", "Past this, only small requests are served", limit);
}
