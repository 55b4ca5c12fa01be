//! What the commands that change many volumes share: their options, and a line for each volume.

use std::{collections::BTreeMap, fmt::Display, num::NonZeroUsize};

use anyhow::Result;
use fencepost::VolumeName;
use fencepost_migrate::{Counts, Volumes};
use futures::future::{BoxFuture, FutureExt, pending};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use super::connect::{Refusal, error_code};
use super::output::{Output, printable, remark};
use super::{signals::interruption, values};

#[derive(clap::Args)]
pub struct Chain {
    /// Every volume whose name starts with this.
    #[arg(long, env = "FENCEPOST_PREFIX", value_parser = prefix, required_unless_present = "volume")]
    prefix: Option<String>,
    /// A volume. Repeat the option, or separate names by commas.
    #[arg(long, env = "FENCEPOST_VOLUME", value_delimiter = ',', conflicts_with = "prefix")]
    #[arg(value_parser = values::item::<VolumeName>)]
    volume: Vec<VolumeName>,
    /// How many volumes to work on at once.
    #[arg(long, env = "FENCEPOST_AT_ONCE", value_name = "N", default_value_t = 32)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    at_once: u16,
    /// Works on a fork of each volume, counts the rows that change, and deletes the fork.
    #[arg(long, env = "FENCEPOST_DRY_RUN", value_parser = clap::builder::BoolishValueParser::new())]
    pub dry_run: bool,
}

/// An empty prefix would cover every volume, and is far more often a shell's variable that is not set.
fn prefix(text: &str) -> Result<String> {
    anyhow::ensure!(!text.is_empty(), "give the start of the volumes' names; it cannot be empty");
    Ok(values::prefix(text)?)
}

impl Chain {
    pub fn volumes(&self) -> Volumes {
        self.prefix.clone().map_or_else(|| Volumes::Named(self.volume.clone()), Volumes::Prefix)
    }

    pub fn at_once(&self) -> Result<NonZeroUsize> {
        Ok(usize::from(self.at_once).try_into()?)
    }

    /// Ends when the work should. A real run is safe to kill at any point, and a dry run has forks
    /// to delete. So it also outlives its terminal, as under `nohup`.
    pub fn stop(&self) -> Result<BoxFuture<'static, ()>> {
        if !self.dry_run {
            return Ok(pending().boxed());
        }
        // Its handler stays for good.
        drop(signal(SignalKind::hangup())?);
        Ok(interruption()?.boxed())
    }
}

/// A line for each volume as it ends, and the totals.
pub struct Progress {
    out: Output,
    pub bar: ProgressBar,
    /// The states of success, each with its words in the totals.
    states: &'static [(&'static str, &'static str)],
    volumes: BTreeMap<&'static str, usize>,
    rows: Option<Counts>,
    /// The volumes whose rows could not be counted.
    uncounted: usize,
    is_dry_run: bool,
}

impl Progress {
    pub fn new(chain: &Chain, json: bool, states: &'static [(&str, &str)]) -> Result<Self> {
        let style = ProgressStyle::with_template(
            "{bar:30} {pos} of {len} volumes, {eta} left  {wide_msg}",
        )?;
        let bar = ProgressBar::hidden().with_style(style);
        let all = states.iter().map(|(state, _)| *state).chain(["failed", "unknown"]);
        let (out, volumes) = (Output::new(json), all.map(|state| (state, 0)).collect());
        Ok(Self { out, bar, states, volumes, rows: None, uncounted: 0, is_dry_run: chain.dry_run })
    }

    pub fn begin(&self, volumes: usize) {
        self.bar.set_length(volumes as u64);
        self.bar.reset();
        self.bar.set_draw_target(ProgressDrawTarget::stderr());
    }

    /// Prints a volume's state, and the rows that have changed there if they are known.
    pub fn add(
        &mut self,
        volume: &VolumeName,
        outcome: Result<&'static str>,
        rows: Option<Counts>,
    ) {
        let state = match &outcome {
            Ok(state) => state,
            Err(error) if error_code(error) == "outcome_unknown" => "unknown",
            Err(_) => "failed",
        };
        *self.volumes.entry(state).or_default() += 1;
        self.bar.set_message("");
        self.bar.inc(1);
        let (mut line, mut text) =
            (json!({"volume": volume.as_str(), "state": state}), format!("{volume}  {state}"));
        if let Err(error) = &outcome {
            let message = format!("{error:#}");
            text = format!("{text}: {}", printable(&message));
            (line["error"], line["message"]) = (error_code(error).into(), message.into());
        }
        if let Some(rows) = rows {
            *self.rows.get_or_insert_default() += rows;
            (line["rows"], text) = (as_json(rows), format!("{text}  rows: {rows}"));
        }
        self.print(line, text);
    }

    /// Tells why a volume's rows could not be counted. There is then no total of rows.
    pub fn miss_rows(&mut self, volume: &VolumeName, why: &anyhow::Error) {
        self.uncounted += 1;
        let why = format!("Warning: the rows that change in {volume} cannot be counted: {why:#}");
        self.bar.suspend(|| remark(printable(&why)));
    }

    pub fn count(&self, state: &str) -> usize {
        self.volumes[state]
    }

    /// The work goes on if nobody reads about it, so that exit code 0 always means that it is done.
    pub fn print(&mut self, line: Value, text: impl Display) {
        let Self { out, bar, .. } = self;
        bar.suspend(|| out.receipt(line, text));
    }

    /// Prints the totals. Fails unless every volume is known to be as `wanted`.
    pub fn finish(mut self, wanted: &str) -> Result<()> {
        self.bar.finish_and_clear();
        let (failed, unknown) = (self.count("failed"), self.count("unknown"));
        let each =
            self.states.iter().map(|(state, words)| format!("{} {words}, ", self.count(state)));
        let mut text = format!("{}{failed} failed, {unknown} unknown.", String::from_iter(each));
        let mut line = json!(self.volumes);
        if self.uncounted > 0 {
            text =
                format!("{text} Rows: no total, as {} volumes were not counted.", self.uncounted);
        } else if let Some(rows) = self.rows {
            (line["rows"], text) = (as_json(rows), format!("{text} Rows: {rows}."));
        }
        self.print(line, text);
        if self.is_dry_run && !self.out.json {
            remark("That was a dry run on forks, so no volume has changed.");
        }
        let message = format!(
            "{} of {} volumes are not known to be {wanted}; it is safe to run the command again",
            failed + unknown,
            self.volumes.values().sum::<usize>()
        );
        let code = if unknown > 0 { "outcome_unknown" } else { "incomplete" }.into();
        if failed + unknown > 0 { Err(Refusal { code, message }.into()) } else { Ok(()) }
    }
}

fn as_json(Counts { inserted, updated, deleted }: Counts) -> Value {
    json!({"inserted": inserted, "updated": updated, "deleted": deleted})
}
