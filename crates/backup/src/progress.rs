//! How far a backup or a recovery has come, for people and for Prometheus.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use fencepost_core::Timestamp;
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::{encoding::text::encode, registry::Registry};
use tokio::net::TcpListener;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Counters that a backup or a recovery keeps while it works.
#[derive(Default)]
pub struct Progress {
    copied_bytes: AtomicU64,
    due_bytes: AtomicU64,
    generation: AtomicU64,
    /// The backup has every commit that was acknowledged before this.
    as_of: AtomicU64,
    is_failing: AtomicBool,
}

/// An object that counts as due until this is dropped.
pub(crate) struct Due(Arc<Progress>, u64);

impl Due {
    pub fn finish(self, copied_bytes: usize) {
        self.0.copied_bytes.fetch_add(copied_bytes as u64, Relaxed);
    }
}

impl Drop for Due {
    fn drop(&mut self) {
        self.0.due_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl Progress {
    /// The bytes copied so far.
    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Relaxed)
    }

    /// An estimate of the bytes that are known to wait.
    pub fn due_bytes(&self) -> u64 {
        self.due_bytes.load(Relaxed)
    }

    /// The newest generation, and the time before which it has every acknowledged commit.
    pub fn newest(&self) -> Option<(u64, Timestamp)> {
        let number = self.generation.load(Relaxed);
        (number > 0).then(|| (number, Timestamp(self.as_of.load(Relaxed))))
    }

    /// How much of the cluster's work could be lost now. `None` before the first generation.
    pub fn lag(&self) -> Option<Duration> {
        let as_of = SystemTime::UNIX_EPOCH + Duration::from_micros(self.newest()?.1.0);
        Some(as_of.elapsed().unwrap_or_default())
    }

    /// Answers `GET /metrics` for ever.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        let metrics = async move || ([(CONTENT_TYPE, OPEN_METRICS)], self.metrics());
        axum::serve(listener, Router::new().route("/metrics", get(metrics))).await
    }

    pub(crate) fn expect(self: &Arc<Self>, size_bytes: usize) -> Due {
        self.due_bytes.fetch_add(size_bytes as u64, Relaxed);
        Due(self.clone(), size_bytes as u64)
    }

    pub(crate) fn reach(&self, generation: u64, as_of: Timestamp) {
        self.as_of.fetch_max(as_of.0, Relaxed);
        self.generation.store(generation, Relaxed);
    }

    pub(crate) fn set_failing(&self, is_failing: bool) {
        self.is_failing.store(is_failing, Relaxed);
    }

    fn metrics(&self) -> String {
        let mut registry = Registry::with_prefix("fencepost_backup");
        let lag = self.lag().map_or(f64::MAX, |lag| lag.as_secs_f64());
        let failing = f64::from(u8::from(self.is_failing.load(Relaxed)));
        for (name, help, value) in [
            ("lag_seconds", "Every commit that was acknowledged this long ago is saved", lag),
            ("failing", "Whether a fault has lasted for two rounds", failing),
            ("generation", "The newest generation", self.generation.load(Relaxed) as f64),
            ("due_bytes", "An estimate of what waits to be copied", self.due_bytes() as f64),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register("copied_bytes", "Bytes copied", ConstCounter::new(self.copied_bytes()));
        let mut text = String::new();
        encode(&mut text, &registry).expect("a string takes any text");
        text
    }
}
