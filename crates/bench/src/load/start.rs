//! Lines up the parts of a run.

use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::sync::oneshot;

use crate::clock::{self, Micros};
use crate::options::{Options, StartAt};

/// Gives the time at which the warm-up begins. A part that is late has a shorter one.
pub async fn wait_for_start(options: &Options) -> Result<Micros> {
    let start_at = match options.running.start_at {
        None => return Ok(clock::now()),
        Some(StartAt::Time(unix_s)) => unix_s,
        Some(StartAt::Input) => ask().await?,
    };
    let unix_s =
        SystemTime::UNIX_EPOCH.elapsed().context("the clock is before 1970")?.as_secs_f64();
    let ahead_s = start_at - unix_s;
    let start = clock::micros(clock::seconds(clock::now()) + ahead_s);
    ensure!(
        start > 0 && ahead_s + options.untimed_s() > 0.0,
        "loading ended {:.0} s after --start-at, too late for the timed part; give a later time",
        -ahead_s
    );
    eprintln!("the warm-up begins in {ahead_s:.1} s");
    tokio::time::sleep(clock::until(start)).await;
    Ok(start)
}

/// Says that this part is ready, and reads the time to start at.
async fn ask() -> Result<f64> {
    println!("loaded");
    let (sender, line) = oneshot::channel();
    // Not one of the runtime's threads, for which an interrupted run would have to wait.
    std::thread::spawn(move || sender.send(std::io::stdin().lines().next()));
    let line = line.await?.context("standard input ended before it gave a time to start at")??;
    StartAt::time(&line).map_err(|advice| anyhow!("{line:?} is no time to start at: {advice}"))
}
