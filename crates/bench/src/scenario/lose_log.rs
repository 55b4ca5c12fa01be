//! One log bucket at a time fails under load, in each of four ways.

use anyhow::{Result, ensure};
use fencepost_cluster::{Cluster, Latency};

use crate::load::{Load, Run, Shape};
use crate::rig::{Needs, Rig};
use crate::{Options, Report, clock};

const PHASE_S: f64 = 8.0;
const SLOW: Latency = Latency::even(200, 800);

#[derive(Clone, Copy)]
enum Phase {
    Usual,
    Frozen,
    Slow,
    Killed,
    /// The killed one is back with no objects, and joins again.
    Wiped,
}

const PHASES: [(&str, Phase); 5] = [
    ("usual_commit", Phase::Usual),
    ("frozen_log_commit", Phase::Frozen),
    ("slow_log_commit", Phase::Slow),
    ("killed_log_commit", Phase::Killed),
    ("wiped_log_commit", Phase::Wiped),
];

pub async fn run(options: &Options, report: &mut Report) -> Result<Run> {
    let Some(latency) = options.own.log_latency() else {
        anyhow::bail!("this scenario needs --log-buckets 3");
    };
    ensure!(!options.own.disk, "a bucket on disk would not come back empty: leave --disk out");
    let mut rig = Rig::own(options, Needs::default()).await?;
    let shape = Shape::usual(&rig);
    let mut load = Load::start(&mut rig, shape).await?;
    let mut spans = Vec::new();
    for (name, phase) in PHASES {
        let began = clock::now();
        phase.begin(rig.cluster_mut(), latency).await?;
        load.watch(&rig, PHASE_S).await;
        spans.push((name, began..clock::now()));
    }
    let run = load.finish(&rig).await?;
    spans.into_iter().for_each(|(name, due)| report.percentiles(name, &run.waits(due)));
    Ok(run)
}

impl Phase {
    /// Also ends the phase before.
    async fn begin(self, cluster: &mut Cluster, usual: Latency) -> Result<()> {
        let logs = cluster.store().logs();
        match self {
            Self::Usual => {}
            Self::Frozen => logs[0].processes().iter().for_each(|it| it.pause()),
            Self::Slow => {
                logs[0].processes().iter().for_each(|it| it.resume());
                logs[1].control().set_delay(SLOW.into()).await?;
            }
            Self::Killed => {
                logs[1].control().set_delay(usual.into()).await?;
                logs[2].processes().iter().for_each(|it| it.kill());
            }
            Self::Wiped => cluster.restart_log(2).await?,
        }
        Ok(())
    }
}
