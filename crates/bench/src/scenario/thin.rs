//! The only sequencer's link carries half of what the load needs, and then all of it again.

use anyhow::Result;

use crate::clock::{self, SECOND};
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::{Needs, Rig};
use crate::{Options, Report};

const SEQUENCER: usize = 0;
const EDGES: usize = 7;
/// The share of its usual traffic to other nodes that the sequencer can send.
const SHARE: f64 = 0.5;
/// The cluster has recovered when each later second's p99 is within this factor of the usual.
const RECOVERED_FACTOR: f64 = 1.5;

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let needs = Needs { sequencers: Some(1), edges: EDGES, proxies: true };
    let mut rig = Rig::own(options, needs).await?;
    let (links, shape) = (rig.cluster_mut().links().clone(), Shape::usual(&rig));
    let mut load = Load::start(&mut rig, shape).await?;
    let (third_s, at_first) = (options.seconds / 3.0, links.sent_bytes(SEQUENCER));
    load.watch(&rig, third_s).await;
    let (began, at_limit) = (clock::now(), links.sent_bytes(SEQUENCER));
    let bytes_per_s = SHARE * (at_limit - at_first) as f64 / third_s;
    links.limit(SEQUENCER, Some(bytes_per_s));
    load.watch(&rig, third_s).await;
    let limited = began..clock::now();
    links.limit(SEQUENCER, None);
    load.watch(&rig, third_s).await;
    let run = load.finish(&rig).await?;

    let (usual, during) = (run.waits(run.timed.start..began - SECOND), run.waits(limited.clone()));
    let commits = run.samples().filter_map(Sample::acknowledged).filter(|at| limited.contains(at));
    report.figure("usual_commit_p99_ms", usual.ms(0.99));
    report.figure("thin_mb_per_s", bytes_per_s / 1e6);
    report.figure("thin_offered_per_s", during.count() as f64 / third_s);
    report.figure("thin_commits_per_s", commits.count() as f64 / third_s);
    report.put("thin_failed", during.never());
    report.percentiles("thin_commit", &during);

    let after = run.seconds_from(limited.end);
    report.figure("recovery_s", super::recovery_s(&after, RECOVERED_FACTOR * usual.ms(0.99)));
    Ok(run)
}
