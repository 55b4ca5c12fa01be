//! `fencepost backup`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use fencepost_backup::{Backup, Options, Progress};
use fencepost_bucket::refuse_nesting;
use fencepost_core::Error;
use serde_json::json;
use tokio::{net::TcpListener, time::Instant, time::sleep};

use super::log_access::refuse_what_may_be_a_copy;
use super::output::{Output, printable, remark};
use super::{signals::interruption, store_options::StoreOptions, values};

/// How often a copy that takes long says how far it has come.
const PROGRESS_GAP: Duration = Duration::from_secs(5);
/// How often a backup that keeps up says so.
const STEADY_GAP: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// Where the backup goes. For another endpoint and other keys, set
    /// FENCEPOST_BACKUP_AWS_ENDPOINT_URL, FENCEPOST_BACKUP_AWS_ACCESS_KEY_ID and so on.
    #[arg(long, env = "FENCEPOST_BACKUP_TO", value_name = "s3://BUCKET/PREFIX")]
    to: String,

    /// Keep the backup up to date until stopped.
    #[arg(long, env = "FENCEPOST_BACKUP_FOLLOW", value_parser = BoolishValueParser::new())]
    follow: bool,

    /// With --follow, the time from one generation to the next.
    #[arg(long, env = "FENCEPOST_BACKUP_EVERY", default_value = "5s", value_parser = values::duration)]
    every: Duration,

    /// How far back a recovery can go. The newest generation always stays.
    /// [default: the longest that this backup was ever given, and at least 7d]
    #[arg(long, env = "FENCEPOST_BACKUP_KEEP", value_parser = values::period)]
    keep: Option<Duration>,

    /// Let this copy of the cluster feed the backup from now on, as after a recovery. It must have
    /// every commit that the backup has.
    #[arg(long, env = "FENCEPOST_BACKUP_TAKE_OVER", value_parser = BoolishValueParser::new())]
    take_over: bool,

    /// Serve /metrics for Prometheus on this address, such as 127.0.0.1:7390.
    #[arg(long, env = "FENCEPOST_BACKUP_METRICS", value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,

    /// Print the result as one JSON object.
    #[arg(long, env = "FENCEPOST_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    // A job that always took the backup over would do so from a drill's copy too.
    anyhow::ensure!(!(args.take_over && args.follow), "run --take-over once, without --follow");
    let target = args.store.open_backup(&args.to)?;
    let (source, _) = args.store.open_even_a_copy().await?;
    refuse_what_may_be_a_copy(&source).await?;
    refuse_nesting(&args.store.backup_s3(&args.to).0).await?;
    let progress = Arc::<Progress>::default();
    if let Some(address) = args.metrics {
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        tokio::spawn(progress.clone().serve(listener));
    }
    let place = args.store.s3().place()?;
    let backup = loop {
        let options = Options { place: place.clone(), keep: args.keep, takes_over: args.take_over };
        let ends = (source.clone(), target.clone());
        match Backup::open(ends, options, progress.clone(), warn).await {
            Err(fault) if args.follow && fault.is_transient() => warn(&fault),
            opened => break opened,
        }
        sleep(args.every.min(PROGRESS_GAP)).await;
    };
    let backup = backup.with_context(|| format!("cannot back up to {}", args.to))?;
    tokio::spawn(show_progress(progress.clone(), args.follow));
    match args.follow {
        true => drop(
            futures::future::select(Box::pin(backup.follow(args.every)), interruption()?).await,
        ),
        false => backup.once().await.context("the backup is not complete")?,
    }
    let (generation, as_of) = progress.newest().context("the first generation is not finished")?;
    let copied = progress.copied_bytes();
    Output::new(args.json).receipt(
        json!({"generation": generation, "as_of": as_of.to_string(), "copied_bytes": copied}),
        format_args!(
            "Generation {generation} has every commit that was acknowledged before {as_of}. Copied: {}.",
            ByteSize(copied)
        ),
    );
    Ok(())
}

pub fn warn(fault: &Error) {
    remark(format_args!("Warning: {}", printable(&fault.to_string())));
}

pub async fn show_progress(progress: Arc<Progress>, follows: bool) {
    let mut shown_at = None::<Instant>;
    loop {
        sleep(PROGRESS_GAP).await;
        let [copied, due] = [progress.copied_bytes(), progress.due_bytes()].map(ByteSize);
        match progress.newest().zip(progress.lag()).filter(|_| follows) {
            None => remark(format_args!("Copied {copied}, and about {due} to go.")),
            Some(_) if shown_at.is_some_and(|at| at.elapsed() < STEADY_GAP) => {}
            Some(((generation, _), lag)) => {
                shown_at = Some(Instant::now());
                remark(format_args!(
                    "Generation {generation} is {:.1} s behind. Copied {copied}, and about {due} to go.",
                    lag.as_secs_f64()
                ));
            }
        }
    }
}
