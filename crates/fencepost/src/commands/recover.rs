//! `fencepost recover`.

use std::sync::Arc;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use fencepost_backup::{Progress, Recovery, Source};
use fencepost_bucket::refuse_nesting;
use fencepost_core::Timestamp;
use serde_json::json;

use super::backup::{show_progress, warn};
use super::{output::Output, store_options::StoreOptions};

#[derive(clap::Args)]
#[command(mut_arg("store", |store| {
    store.required(false).required_unless_present("dry_run").default_value_if("dry_run", "true", "")
}))]
pub struct Args {
    /// The backup. For another endpoint and other keys than the store's, set
    /// FENCEPOST_BACKUP_AWS_ENDPOINT_URL, FENCEPOST_BACKUP_AWS_ACCESS_KEY_ID and so on.
    #[arg(long, env = "FENCEPOST_RECOVER_FROM", value_name = "s3://BUCKET/PREFIX")]
    from: String,

    #[command(flatten)]
    store: StoreOptions,

    /// Take the state that the backup has of this time, with no commit after it, such as 2026-03-01T09:30:00Z.
    #[arg(long, env = "FENCEPOST_RECOVER_TIME")]
    time: Option<Timestamp>,

    /// Read and check all that the recovery needs, and write nothing. It needs no --store.
    #[arg(long, env = "FENCEPOST_RECOVER_DRY_RUN", value_parser = BoolishValueParser::new())]
    dry_run: bool,

    /// Print the result as one JSON object.
    #[arg(long, env = "FENCEPOST_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (backup, progress) = (args.store.open_backup(&args.from)?, Arc::<Progress>::default());
    let store = (!args.dry_run).then(|| args.store.open()).transpose()?;
    if store.is_some() {
        refuse_nesting(&args.store.s3()).await?;
    }
    tokio::spawn(show_progress(progress.clone(), false));
    let recovery = async {
        let source = Source::open(backup, args.time, progress.clone(), warn).await?;
        match &store {
            Some(store) => source.recover(store).await,
            None => source.check().await,
        }
    };
    let failure = || format!("cannot recover from {}", args.from);
    let Recovery { generation, as_of } = recovery.await.with_context(failure)?;
    let (state, next) = match args.dry_run {
        true => ("is whole", ""),
        false => (
            "is recovered",
            " Nodes can start now. Named consumers wait for `fencepost consumers --confirm-all`.",
        ),
    };
    Output::new(args.json).receipt(
        json!({
            "generation": generation,
            "as_of": as_of.to_string(),
            "copied_bytes": progress.copied_bytes(),
        }),
        format_args!(
            "Generation {generation} {state}, with every commit that was acknowledged before {as_of}.{next}"
        ),
    );
    Ok(())
}
