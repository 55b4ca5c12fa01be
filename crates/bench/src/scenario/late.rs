//! A consumer of rows starts far behind, while the stores go on selling.

use anyhow::Result;

use crate::clock::{self, Micros};
use crate::load::{Load, Run, Shape};
use crate::rig::Rig;
use crate::stores::Sink;
use crate::{Options, Report};

const COMMITS_USUAL: u64 = 200_000;
/// After the backlog is made, while subscribers and compaction take it in.
const REST_S: f64 = 5.0;

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let mut rig = Rig::any(options).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    let stores = load.stores().expect("this scenario has real stores");
    let mut sink = match options.knobs.sink {
        true => Some(load.watch_while(&rig, Sink::start(&rig)).await?),
        false => None,
    };
    // The sink began at heads that may not have been acknowledged yet.
    load.watch(&rig, REST_S).await;
    let start = stores.cursors(Micros::MAX);

    eprintln!("making the backlog");
    let commits = options.knobs.commits.unwrap_or(COMMITS_USUAL);
    load.watch_while(&rig, stores.rush(&rig, commits)).await?;
    load.watch(&rig, REST_S).await;
    let rested = clock::now();
    load.watch(&rig, options.seconds).await;

    eprintln!("the consumer starts");
    let since_start = || -> u64 {
        let heads = stores.cursors(Micros::MAX).into_iter();
        heads.zip(&start).map(|((_, head), (_, start))| head.since(*start)).sum()
    };
    let (began, missed) = (clock::now(), since_start());
    match &mut sink {
        Some(sink) => load.watch_while(&rig, sink.catch_up(&rig)).await?,
        None => load.watch_while(&rig, stores.follow_rows(&rig, &start)).await?,
    }
    let (ended, handled) = (clock::now(), since_start());
    load.stop_writers(&rig).await?;
    sink.map(|sink| sink.check(&stores, &start)).transpose()?;
    let run = load.finish(&rig).await?;

    let catch_up_s = clock::seconds(ended - began);
    report.put("missed_commits", missed);
    report.figure("catch_up_s", catch_up_s);
    report.figure("catch_up_commits_per_s", handled as f64 / catch_up_s);
    report.figure("usual_commit_p99_ms", run.waits(rested..began).ms(0.99));
    report.figure("catch_up_commit_p99_ms", run.waits(began..ended).ms(0.99));
    Ok(run)
}
