//! Fencepost's benchmark: a retail chain's traffic, sent open loop, with every answer checked.

mod access;
mod checks;
mod clock;
mod http;
mod latencies;
mod ledger;
mod load;
mod measured;
mod network;
mod options;
mod report;
mod rig;
mod scenario;
mod stores;
pub mod traffic;
mod usage;

use std::path::PathBuf;

use anyhow::{Context, Result};

use measured::Measured;
pub use options::{Options, Scenario};
pub use report::Report;
pub use scenario::run;
pub use stores::work;

/// Adds up the files that all the parts of one run saved, and prints their timeline.
pub fn merge(files: &[PathBuf]) -> Result<Report> {
    let read = |file: &PathBuf| -> Result<Measured> {
        let bytes =
            std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is not a file that --save wrote", file.display()))
    };
    let whole = Measured::merge(files.iter().map(read).collect::<Result<_>>()?)?;
    for (second, waits) in whole.each_second.iter().enumerate() {
        let (due, p50, p99, failed) = (waits.count(), waits.ms(0.5), waits.ms(0.99), waits.never());
        eprintln!("{second:>4} s {due:>7} due  p50 {p50:>6.1}  p99 {p99:>7.1} ms  failed {failed}");
    }
    let mut report = Report::default();
    whole.report(&mut report);
    Ok(report)
}
