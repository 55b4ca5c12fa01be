//! More than the cluster can take, and then the usual load again.

use std::ops::Range;

use anyhow::Result;

use crate::clock::{self, Micros, SECOND};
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
    report.put("surge_worst_second_commits", worst_second(&run, &surge));
    report.put("surge_failed", during.never());
    report.percentiles("surge_commit", &during);

    let after = run.seconds_from(surge.end);
    report.figure("recovery_s", super::recovery_s(&after, RECOVERED_FACTOR * usual.ms(0.99)));
    Ok(run)
}

/// The fewest sales that were acknowledged in a whole second of the surge.
fn worst_second(run: &Run, surge: &Range<Micros>) -> u64 {
    let mut seconds = vec![0; ((surge.end - surge.start) / SECOND) as usize];
    for at in run.samples().filter_map(Sample::acknowledged).filter(|at| surge.contains(at)) {
        if let Some(count) = seconds.get_mut(((at - surge.start) / SECOND) as usize) {
            *count += 1;
        }
    }
    seconds.into_iter().min().unwrap_or(0)
}
