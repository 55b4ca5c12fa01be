//! All subscribers return at once, far behind, to nodes that have just started with nothing.

use anyhow::Result;
use fencepost_cluster::Disk;
use futures::future::try_join_all;

use crate::clock::{self, Micros, SECOND};
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::{Needs, Rig};
use crate::traffic::Placement;
use crate::{Options, Report};

/// A subscriber has caught up when it has every commit that was acknowledged this long ago. A
/// sale that waits longer is part of a backlog.
const LAG_MAX: Micros = SECOND / 2;
const UNANSWERED_FEW: u64 = 100;
const CATCH_UP_MAX: Micros = 180 * SECOND;

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let (nodes, knobs) = (usize::from(options.own.nodes), &options.knobs);
    let edges = if knobs.apart { nodes } else { 0 };
    let mut rig = Rig::own(options, Needs { edges, ..Needs::default() }).await?;
    let restarted = edges..edges + nodes;
    let placement = Placement { writers: 0..nodes, subscribers: restarted.clone() };
    let shape = Shape { placement, ..Shape::usual(&rig) };
    let mut load = Load::start(&mut rig, shape).await?;
    let (began, reads_at_start) = (clock::now(), reads(&rig).await?);
    load.watch(&rig, options.seconds).await;
    let usual = began..clock::now();
    let usual_reads_per_s = (reads(&rig).await? - reads_at_start) / options.seconds;

    eprintln!("the subscribers leave");
    load.subscribers.leave().await;
    load.watch(&rig, knobs.behind).await;
    let (killed, usual_unanswered) = (clock::now(), load.unanswered());
    if !knobs.no_restart {
        eprintln!("the nodes restart");
        let cluster = rig.cluster_mut();
        cluster.kill_together(restarted.clone());
        restarted.clone().try_for_each(|node| cluster.respawn(node, Disk::Empty))?;
        try_join_all(restarted.map(|node| cluster.wait_for(node))).await?;
    }
    load.watch(&rig, knobs.settle).await;

    eprintln!("the subscribers return");
    let (missed, reads_before) = (load.subscribers.owed(Micros::MAX), reads(&rig).await?);
    let returned = clock::now();
    let caught_up = bring_subscribers_back(&mut load, &rig).await;
    let (catch_up, reads) = (returned..clock::now(), reads(&rig).await? - reads_before);
    // A backlog of sales must clear while new ones come.
    while load.unanswered() > 2 * usual_unanswered + UNANSWERED_FEW
        && clock::now() < returned + CATCH_UP_MAX
    {
        load.watch(&rig, 0.1).await;
    }
    let run = load.finish(&rig).await?;

    let catch_up_s = clock::seconds(catch_up.end - catch_up.start);
    let (usual_ms, during_ms) = (run.waits(usual).ms(0.99), run.waits(catch_up).ms(0.99));
    let late = run.samples().filter(|sale| sale.wait > LAG_MAX).filter_map(Sample::acknowledged);
    report.figure("backlog_s", clock::seconds(late.max().unwrap_or(0).saturating_sub(killed)));
    report.put("backlog_peak_sales", backlog_peak(&run, killed));
    report.put("missed_events", missed);
    report.figure("catch_up_s", if caught_up { catch_up_s } else { f64::INFINITY });
    report.figure("catch_up_store_reads", reads);
    report.figure("catch_up_store_reads_per_subscriber", reads / run.measured.subscribers as f64);
    report.figure("usual_store_reads_per_s", usual_reads_per_s);
    report.figure("usual_commit_p99_ms", usual_ms);
    report.figure("catch_up_commit_p99_ms", during_ms);
    report.figure("catch_up_commit_p99_ratio", during_ms / usual_ms);
    Ok(run)
}

/// Lets all subscribers return, and tells whether they caught up in time.
pub async fn bring_subscribers_back(load: &mut Load, rig: &Rig) -> bool {
    let (returned, mut caught_up) = (clock::now(), false);
    load.subscribers.arrive();
    while !caught_up && clock::now() < returned + CATCH_UP_MAX {
        load.watch(rig, 0.1).await;
        caught_up = load.subscribers.owed(returned.max(clock::now() - LAG_MAX)) == 0;
    }
    caught_up
}

/// The most sales that waited at once, of those that were due from `since` on and were saved.
fn backlog_peak(run: &Run, since: Micros) -> u64 {
    let sales = run.samples().filter(|sale| sale.due >= since);
    let (mut dues, mut ends): (Vec<_>, Vec<_>) =
        sales.filter_map(|sale| Some((sale.due, sale.acknowledged()?))).unzip();
    dues.sort_unstable();
    ends.sort_unstable();
    let waiting = |(ended, end): (usize, &Micros)| dues.partition_point(|due| due <= end) - ended;
    ends.iter().enumerate().map(waiting).max().unwrap_or(0) as u64
}

async fn reads(rig: &Rig) -> Result<f64> {
    Ok(rig.counts().await?.reads as f64)
}
