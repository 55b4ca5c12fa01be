//! `fencepost migrate`: runs scripts on many volumes, once on each.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use fencepost::VolumeName;
pub use fencepost_migrate::dry_runs_fork;
use fencepost_migrate::{Migrated, Migration, Notice, Settings};

use super::connect::Connect;
use super::output::{printable, remark};
use super::progress::{Chain, Progress};

const STATES: [(&str, &str); 2] = [("migrated", "migrated"), ("current", "already current")];

#[derive(clap::Args)]
pub struct Args {
    /// SQL files, which run in this order. A folder stands for its .sql files, ordered by name.
    #[arg(required = true)]
    scripts: Vec<PathBuf>,
    #[command(flatten)]
    chain: Chain,
    /// How many indexes to build aside at once. Each needs a temporary copy of its volume.
    #[arg(long, env = "FENCEPOST_BUILDS", value_name = "N", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    builds: u16,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { scripts, chain, builds, connect }: Args) -> Result<()> {
    connect.block_on(async |client| {
        let mut progress = Progress::new(&chain, connect.json, &STATES)?;
        let (volumes, at_once, dry_run) = (chain.volumes(), chain.at_once()?, chain.dry_run);
        let builds = usize::from(builds).try_into()?;
        let settings = Settings { scripts, volumes, at_once, builds, dry_run };
        let bar = progress.bar.clone();
        let notify = Arc::new(move |notice| match notice {
            Notice::Warning(text) => {
                bar.suspend(|| remark(format_args!("Warning: {}", printable(&text))));
            }
            Notice::Progress(text) => bar.set_message(text),
        });
        let migration = Migration::plan(client, connect.nodes()?, settings, notify).await?;
        let stop = chain.stop()?;
        progress.begin(migration.listing().volumes.len());
        let on_end = |volume: &VolumeName, outcome: Result<Migrated>| {
            let (state, counts) = match outcome {
                Ok(it) => (Ok(if it.was_behind { "migrated" } else { "current" }), it.counts),
                Err(error) => (Err(error), None),
            };
            let rows =
                counts.and_then(|it| it.map_err(|why| progress.miss_rows(volume, &why)).ok());
            progress.add(volume, state, rows);
        };
        migration.run(stop, on_end).await?;
        let finished = progress.finish("current");
        migration.listing().check().and(finished)
    })
}
