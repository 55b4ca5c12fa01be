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
mod phases;
mod report;
mod rig;
mod scenario;
mod seconds;
mod stores;
pub mod traffic;
mod usage;

use std::path::PathBuf;

use anyhow::Result;

use measured::Measured;
pub use options::{Options, Scenario};
pub use report::Report;
pub use scenario::run;
pub use stores::work;

/// Adds up the files that the parts of one run saved, and prints their timeline. The volumes of a
/// part without a file count as unchecked.
pub fn merge(files: &[PathBuf]) -> Result<Report> {
    let whole = Measured::merge(files.iter().filter_map(|file| Measured::read(file).transpose()))?;
    whole.each_second.print();
    let mut report = Report::default();
    whole.report(&mut report);
    Ok(report)
}
