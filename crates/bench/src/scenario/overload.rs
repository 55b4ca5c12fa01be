//! More than the cluster can take, and then the usual load again.

use anyhow::Result;

use crate::clock;
use crate::load::{Load, Run, Sample, Shape};
use crate::rig::Rig;
use crate::{Options, Report};

/// The cluster has recovered when each later second's p99 is within this factor of the usual.
const RECOVERED_FACTOR: f64 = 1.5;

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let mut rig = Rig::any(options).await?;
    let third_s = options.seconds / 3.0;
    let surge = Some((third_s..2.0 * third_s, options.knobs.surge));
    let shape = Shape { surge, ..Shape::usual(&rig) };
    let run = Load::start(&mut rig, shape).await?.complete(&rig).await?;

    let third = clock::micros(third_s);
    let surge = run.timed.start + third..run.timed.start + 2 * third;
    let (usual, during) = (run.waits(run.timed.start..surge.start), run.waits(surge.clone()));
    let commits = run.samples().filter_map(Sample::acknowledged).filter(|at| surge.contains(at));
    report.figure("usual_commit_p99_ms", usual.ms(0.99));
    report.figure("surge_offered_per_s", during.count() as f64 / third_s);
    report.figure("surge_commits_per_s", commits.count() as f64 / third_s);
    report.put("surge_failed", during.never());
    report.percentiles("surge_commit", &during);

    let after = run.seconds_from(surge.end);
    report.figure("recovery_s", super::recovery_s(&after, RECOVERED_FACTOR * usual.ms(0.99)));
    Ok(run)
}
