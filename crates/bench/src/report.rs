//! A run's figures, as text and as JSON.

use std::fmt;

use anyhow::ensure;
use serde::{Serialize, Serializer};
use serde_json::Value;

use crate::checks::Checks;
use crate::latencies::Latencies;

/// Named figures, in the order in which they are shown. It serializes as one flat object, in which
/// a time that is infinite, because too many answers never came, is `null`.
#[derive(Debug, Default)]
pub struct Report {
    figures: Vec<(String, Value)>,
    series: Vec<(String, Value)>,
    checks: Checks,
    /// Says which parts of the run left no file.
    pub(crate) missing: Option<String>,
}

impl Report {
    /// Fails if an answer was wrong or could not be checked.
    pub fn ensure_clean(&self) -> anyhow::Result<()> {
        let Checks { verdict, unchecked } = &self.checks;
        ensure!(verdict.is_clean(), "wrong answers: {verdict}");
        let why = self.missing.as_ref().map_or(String::new(), |missing| format!(": {missing}"));
        ensure!(*unchecked == 0, "{unchecked} volumes could not be checked{why}");
        Ok(())
    }

    pub(crate) fn put(&mut self, name: impl Into<String>, value: impl Into<Value>) {
        self.figures.push((name.into(), value.into()));
    }

    /// Adds a measurement, rounded. One that is not a number, for want of samples, is left out.
    pub(crate) fn figure(&mut self, name: impl Into<String>, value: f64) {
        let unit = if value.abs() < 10.0 { 1000.0 } else { 10.0 };
        if !value.is_nan() {
            self.put(name, (value * unit).round() / unit);
        }
    }

    /// Adds a list of whole numbers to the JSON. The text has the timeline instead.
    pub(crate) fn series(&mut self, name: &str, values: impl Iterator<Item = f64>) {
        let whole = |value: f64| value.is_finite().then_some(value.round() as u64);
        self.series.push((name.into(), values.map(whole).collect()));
    }

    pub(crate) fn mib(&mut self, name: impl Into<String>, bytes: u64) {
        self.figure(name, bytes as f64 / f64::from(1 << 20));
    }

    pub(crate) fn percentiles(&mut self, name: &str, waits: &Latencies) {
        for (label, share) in [("p50", 0.5), ("p99", 0.99), ("p999", 0.999)] {
            self.figure(format!("{name}_{label}_ms"), waits.ms(share));
        }
    }

    pub(crate) fn checks(&mut self, checks: Checks) {
        self.put("commits_replayed", checks.verdict.commits);
        self.put("answers_checked", checks.verdict.answers);
        self.put("unchecked_volumes", checks.unchecked);
        self.put("wrong_answers", checks.verdict.violations());
        self.checks = checks;
    }
}

impl Serialize for Report {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.series.iter().chain(&self.figures).map(|(name, value)| (name, value)))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.figures.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        self.figures.iter().try_for_each(|(name, value)| match value {
            Value::Null => writeln!(f, "{name:width$}  infinite"),
            Value::String(text) => writeln!(f, "{name:width$}  {text}"),
            value => writeln!(f, "{name:width$}  {value}"),
        })
    }
}
