//! `fencepost migrate`: runs scripts on many volumes, once on each.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use anyhow::Result;
use fencepost::VolumeName;
pub use fencepost_migrate::dry_runs_fork;
use fencepost_migrate::{Migration, Notice, Settings, Volumes};
use futures::{FutureExt, future::pending};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::connect::{Connect, Refusal, error_code};
use super::output::{Output, printable, remark};
use super::{signals::interruption, values};

#[derive(clap::Args)]
pub struct Args {
    /// SQL files, which run in this order. A folder stands for its .sql files, ordered by name.
    #[arg(required = true)]
    scripts: Vec<PathBuf>,
    /// Every volume whose name starts with this.
    #[arg(long, env = "FENCEPOST_PREFIX", value_parser = values::prefix, required_unless_present = "volume")]
    prefix: Option<String>,
    /// A volume, which is created if need be. Repeat the option, or separate names by commas.
    #[arg(long, env = "FENCEPOST_VOLUME", value_delimiter = ',', conflicts_with = "prefix")]
    #[arg(value_parser = values::item::<VolumeName>)]
    volume: Vec<VolumeName>,
    /// How many volumes to work on at once.
    #[arg(long, env = "FENCEPOST_AT_ONCE", value_name = "N", default_value_t = 32)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    at_once: u16,
    /// How many indexes to build aside at once. Each needs a temporary copy of its volume.
    #[arg(long, env = "FENCEPOST_BUILDS", value_name = "N", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    builds: u16,
    /// Runs the scripts on a fork of each volume, and deletes that. No volume changes.
    #[arg(long, env = "FENCEPOST_DRY_RUN", value_parser = clap::builder::BoolishValueParser::new())]
    dry_run: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(
    Args { scripts, prefix, volume, at_once, builds, dry_run, connect }: Args,
) -> Result<()> {
    connect.block_on(async |client| {
        let mut report = Report::new(connect.json)?;
        let volumes = prefix.map_or(Volumes::Named(volume), Volumes::Prefix);
        let (at_once, builds) = (usize::from(at_once).try_into()?, usize::from(builds).try_into()?);
        let settings = Settings { scripts, volumes, at_once, builds, dry_run };
        let bar = report.bar.clone();
        let notify = Arc::new(move |notice| match notice {
            Notice::Warning(text) => {
                bar.suspend(|| remark(format_args!("Warning: {}", printable(&text))));
            }
            Notice::Progress(text) => bar.set_message(text),
        });
        let migration = Migration::plan(client, connect.nodes()?, settings, notify).await?;
        // A real run is safe to end at any point.
        let stop = if dry_run { interruption()?.boxed() } else { pending().boxed() };
        // A dry run outlives its terminal, as under `nohup`, and so gets to delete its forks.
        let _hangups = dry_run.then(|| signal(SignalKind::hangup())).transpose()?;
        report.begin(migration.volumes().len());
        migration.run(stop, |volume, outcome| report.add(volume, outcome)).await?;
        let finished = report.finish();
        if dry_run && !connect.json {
            remark("That was a dry run on forks, so no volume has changed.");
        }
        migration.check_listing().and(finished)
    })
}

/// A line for each volume as it ends, and the totals.
struct Report {
    out: Output,
    bar: ProgressBar,
    counts: BTreeMap<&'static str, usize>,
}

impl Report {
    fn new(json: bool) -> Result<Self> {
        let style = ProgressStyle::with_template(
            "{bar:30} {pos} of {len} volumes, {eta} left  {wide_msg}",
        )?;
        let bar = ProgressBar::hidden().with_style(style);
        let counts = ["migrated", "current", "failed", "unknown"].map(|state| (state, 0)).into();
        Ok(Self { out: Output::new(json), bar, counts })
    }

    fn begin(&self, volumes: usize) {
        self.bar.set_length(volumes as u64);
        self.bar.reset();
        self.bar.set_draw_target(ProgressDrawTarget::stderr());
    }

    fn add(&mut self, volume: &VolumeName, outcome: &Result<bool>) {
        let state = match outcome {
            Ok(true) => "migrated",
            Ok(false) => "current",
            Err(error) if error_code(error) == "outcome_unknown" => "unknown",
            Err(_) => "failed",
        };
        *self.counts.entry(state).or_default() += 1;
        self.bar.set_message("");
        self.bar.inc(1);
        let (mut line, mut text) =
            (json!({"volume": volume.as_str(), "state": state}), format!("{volume}  {state}"));
        if let Err(error) = outcome {
            let message = format!("{error:#}");
            text = format!("{text}: {}", printable(&message));
            (line["error"], line["message"]) = (error_code(error).into(), message.into());
        }
        self.print(line, text);
    }

    /// The work goes on if nobody reads about it, so that exit code 0 always means that it is done.
    fn print(&mut self, line: serde_json::Value, text: String) {
        let Self { out, bar, .. } = self;
        bar.suspend(|| out.receipt(line, text));
    }

    fn finish(mut self) -> Result<()> {
        self.bar.finish_and_clear();
        let [migrated, current, failed, unknown] =
            ["migrated", "current", "failed", "unknown"].map(|state| self.counts[state]);
        let text = format!(
            "{migrated} migrated, {current} already current, {failed} failed, {unknown} unknown."
        );
        self.print(json!(self.counts), text);
        let message = format!(
            "{} of {} volumes are not known to be current; it is safe to run the command again",
            failed + unknown,
            migrated + current + failed + unknown
        );
        let code = if unknown > 0 { "outcome_unknown" } else { "incomplete" }.into();
        if failed + unknown > 0 { Err(Refusal { code, message }.into()) } else { Ok(()) }
    }
}
