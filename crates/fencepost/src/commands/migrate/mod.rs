//! `fencepost migrate`: runs scripts on many volumes, once on each.

mod folder;
mod rehearsal;
mod script;
mod sharing;
mod shop;
mod step;
mod transactions;
mod undoing;

use std::cell::Cell;
use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Result, ensure};
use fencepost::{Client, VolumeName};
use futures::{FutureExt, StreamExt, future::pending, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;

use super::connect::{Connect, Refusal, error_code};
use super::output::{Output, printable, remark};
use super::signals::interruption;
use super::sql::stream::{Nodes, Stream};
use crate::commands::values;
pub use rehearsal::name_for as dry_runs_fork;
use shop::Shop;
use step::Step;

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

pub fn run(args: Args) -> Result<()> {
    args.connect.block_on(async |client| {
        let scripts = script::load(&args.scripts)?;
        let (steps, (volumes, damage)) = (Step::all(&scripts), args.volumes(client).await?);
        if let Err(error) = rehearsal::tidy(client, args.prefix.as_deref(), &volumes).await {
            remark(format_args!("Warning: an earlier dry run may have left forks: {error:#}"));
        }
        // A real run is safe to end at any point.
        let stop = if args.dry_run { interruption()?.boxed() } else { pending().boxed() }.shared();
        // A dry run outlives its terminal, as under `nohup`, and so gets to delete its forks.
        let _hangups = args.dry_run.then(|| signal(SignalKind::hangup())).transpose()?;
        let nodes = Nodes::new(&args.connect)?;
        let mut report = Report::new(volumes.len(), args.connect.json)?;
        let (builds, bar) = (Semaphore::new(args.builds.into()), report.bar.clone());
        let has_looked = Cell::new(false);
        let migrate = async |volume: VolumeName| {
            let mut shop = Shop {
                stream: Stream::new(nodes.clone(), volume.clone()),
                volume: volume.as_str(),
                client,
                builds: &builds,
                bar: &bar,
                steps: &steps,
                was_listed: args.prefix.is_some(),
            };
            let outcome = shop.migrate().await.inspect(|_| shop.stream.note_done());
            // Shops mostly have one schema, so the first stands for all.
            if matches!(outcome, Ok(true)) && !has_looked.replace(true) {
                shop.warn_of_indexes().await;
            }
            outcome
        };
        let migrate = async |volume: VolumeName| {
            let outcome = match args.dry_run {
                true => rehearsal::on_fork(client, &volume, stop.clone(), &migrate).await,
                false => migrate(volume.clone()).await,
            };
            (volume, outcome)
        };
        let volumes = stream::iter(volumes).take_until(stop.clone());
        let mut outcomes = volumes.map(migrate).buffer_unordered(args.at_once.into());
        while let Some((volume, outcome)) = outcomes.next().await {
            report.add(&volume, &outcome);
        }
        ensure!(stop.peek().is_none(), rehearsal::INTERRUPTED);
        let finished = report.finish();
        if args.dry_run && !args.connect.json {
            remark("That was a dry run on forks, so no volume has changed.");
        }
        let why = "the volumes of a damaged shard could not be listed, and are not migrated";
        damage.map_or(finished, |damage| Err(anyhow::Error::from(damage).context(why)))
    })
}

impl Args {
    /// With the damage that may hide others.
    async fn volumes(
        &self,
        client: &Client,
    ) -> Result<(Vec<VolumeName>, Option<fencepost::Error>)> {
        let Some(prefix) = &self.prefix else {
            let named = std::collections::BTreeSet::from_iter(&self.volume);
            return Ok((named.into_iter().cloned().collect(), None));
        };
        let (mut listed, damage) = client.list_partly(prefix).await?;
        listed.retain(|(name, _)| !name.as_str().starts_with(rehearsal::PREFIX));
        ensure!(!listed.is_empty() || damage.is_some(), "no volume's name starts with {prefix:?}");
        Ok((listed.into_iter().map(|(name, _)| name).collect(), damage))
    }
}

/// A line for each volume as it ends, and the totals.
struct Report {
    out: Output,
    bar: ProgressBar,
    counts: BTreeMap<&'static str, usize>,
}

impl Report {
    fn new(volumes: usize, json: bool) -> Result<Self> {
        let style = ProgressStyle::with_template(
            "{bar:30} {pos} of {len} volumes, {eta} left  {wide_msg}",
        )?;
        let bar = ProgressBar::new(volumes as u64).with_style(style);
        let counts = ["migrated", "current", "failed", "unknown"].map(|state| (state, 0)).into();
        Ok(Self { out: Output::new(json), bar, counts })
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
